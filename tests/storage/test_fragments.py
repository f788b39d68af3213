"""Set operations and reads on fragmented series, against plain sets of seconds."""

import numpy as np
import pytest

from rokstad.codec.quantizer import ABSENT
from rokstad.protocol.ranges import add_range, add_ranges, subtract_ranges
from rokstad.replication.coverage import find_quorum_coverage
from rokstad.storage.buffer import ReadBuffer
from rokstad.storage.coverage import clip_ranges


def list_ranges(is_member):
    ranges = []
    for second in np.flatnonzero(is_member).tolist():
        add_range(ranges, second, second + 1)
    return ranges


@pytest.mark.parametrize("seed", range(40))
def test_operations_on_similar_copies_equal_those_on_sets(seed):
    rng = np.random.default_rng(seed)
    masks = (rng.random(80) < rng.choice([0, 0.3, 0.9])) ^ (rng.random((5, 80)) < seed % 4 * 0.04)
    first, second, *_ = copies = [list_ranges(mask) for mask in masks]
    coverages = {str(index): {0: ranges} for index, ranges in enumerate(copies)}
    quorum = find_quorum_coverage(coverages, lambda nodes: len(nodes) >= 3)
    assert quorum.get(0, []) == list_ranges(masks.sum(axis=0) >= 3)
    assert subtract_ranges(first, second) == list_ranges(masks[0] & ~masks[1])
    start, end = rng.integers(-5, 85, 2).tolist()
    is_within = (start <= np.arange(80)) & (np.arange(80) < end)
    assert clip_ranges(first, start, end) == list_ranges(masks[0] & is_within)
    add_ranges(first, second)
    assert first == list_ranges(masks[0] | masks[1])


@pytest.mark.parametrize("seed", range(10))
def test_buffer_fills_overlapping_ranges_in_any_order(seed):
    rng = np.random.default_rng(seed)
    is_stored = rng.random(80) < 0.5
    series = np.where(is_stored, np.arange(80), ABSENT)
    ranges = [(0, *bounds) for bounds in np.sort(rng.integers(0, 80, (12, 2))).tolist()]
    buffer = ReadBuffer(ranges)
    buffer.fill_runs(0, [(0, *each) for each in list_ranges(is_stored)], series[is_stored])
    assert buffer.symbols.tolist() == [
        each for _, start, end in ranges for each in series[start:end]
    ]
