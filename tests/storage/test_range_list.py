"""A packed list of ranges behaves as the plain list that it replaces."""

import random

import pytest

from rokstad.protocol.ranges import add_range, add_ranges, find_gaps, subtract_ranges
from rokstad.storage.coverage import clip_ranges
from rokstad.storage.range_list import (
    RangeList,
    collapse_history,
    pack_long_lists,
    remove_seconds_before,
)


@pytest.mark.parametrize("seed", range(20))
def test_range_operations_agree_with_a_list(seed):
    rng = random.Random(seed)
    expected = [(start, start + 4) for start in range(0, 2000, 10)]
    coverage, twin = {7: expected.copy()}, {7: expected.copy()}
    original = twin[7].copy()
    pack_long_lists(coverage, twin)
    assert type(coverage[7]) is RangeList and coverage[7].head is twin[7].head
    for _ in range(100):
        actual, start = coverage[7], rng.randrange(-20, 2100)
        bounds = start, start + rng.choice((1, 6, 30))
        index = rng.randrange(-len(expected), len(expected))
        assert (actual[index], actual[index:], actual[:index]) == (
            expected[index], expected[index:], expected[:index],
        )  # fmt: skip
        assert clip_ranges(actual, *bounds) == clip_ranges(expected, *bounds)
        assert find_gaps(actual, *bounds) == find_gaps(expected, *bounds)
        assert subtract_ranges([bounds], actual) == subtract_ranges([bounds], expected)
        assert subtract_ranges(actual, [bounds]) == subtract_ranges(expected, [bounds])
        copy, before = actual.copy(), expected.copy()
        operation = rng.randrange(5)
        for ranges in (actual, expected):
            if operation == 0:
                add_range(ranges, *bounds)
            elif operation == 1:
                add_ranges(ranges, [bounds])
            elif operation == 2:
                del ranges[index]
            elif operation == 3:
                remove_seconds_before(ranges, start // 4)
            else:
                ranges[index] = ranges[index][0], ranges[index][0] + 1
        assert (actual, list(actual), copy) == (expected, expected, before)
        pack_long_lists(coverage, {})
    assert twin == {7: original}


def test_collapsed_history_has_the_same_union_in_few_ranges():
    covered = {1: [(start, start + 7) for start in range(0, 1000, 10)], 2: [(0, 5)]}
    lost = {1: [(start + 6, start + 10) for start in range(0, 1000, 10) if start != 500]}
    newest = covered[1][-1]
    pack_long_lists(covered, {})
    covered, lost = collapse_history(covered, lost)
    assert lost == {1: [(0, 507), (510, 1000)]}
    assert (type(covered[1]), covered[1][-1], covered[2]) == (list, newest, [(0, 5)])
