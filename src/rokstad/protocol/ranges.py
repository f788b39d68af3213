"""Sets of seconds, as sorted lists of disjoint, non-adjacent `(start, end)` ranges."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import filterfalse
from operator import itemgetter

Range = tuple[int, int]

_get_start, _get_end = itemgetter(0), itemgetter(1)


def add_range(ranges: list[Range], start: int, end: int) -> None:
    """Add `[start, end)` to `ranges` in place."""
    if start >= end:
        return
    if ranges and ranges[-1][0] <= start <= ranges[-1][1]:  # A series usually grows at its end.
        if end > ranges[-1][1]:
            ranges[-1] = ranges[-1][0], end
        return
    first = bisect_left(ranges, start, key=_get_end)
    last = bisect_right(ranges, end, key=_get_start)
    if first < last:
        start, end = min(start, ranges[first][0]), max(end, ranges[last - 1][1])
    ranges[first:last] = [(start, end)]


def add_ranges(ranges: list[Range], added: Sequence[Range]) -> None:
    """Add the set `added` to `ranges` in place."""
    if added and (not ranges or ranges[-1][1] < added[0][0]):
        ranges += added
    else:
        for start, end in subtract_ranges(added, ranges):
            add_range(ranges, start, end)


def remove_range(ranges: list[Range], start: int, end: int) -> int:
    """Remove `[start, end)` from `ranges` in place, and return how many elements that were."""
    first = bisect_right(ranges, start, key=_get_end)
    last = bisect_left(ranges, end, key=_get_start)
    if start >= end or first >= last:
        return 0
    count = sum(min(each[1], end) - max(each[0], start) for each in ranges[first:last])
    parts = (ranges[first][0], start), (end, ranges[last - 1][1])
    ranges[first:last] = [part for part in parts if part[0] < part[1]]
    return count


def has_second(ranges: Sequence[Range], second: int) -> bool:
    """Return whether `ranges` covers `second`."""
    index = bisect_right(ranges, second, key=_get_start)
    return index > 0 and second < ranges[index - 1][1]


def find_gaps(ranges: Sequence[Range], start: int, end: int) -> list[Range]:
    """Return the parts of `[start, end)` that `ranges` does not cover."""
    if not ranges or ranges[-1][1] <= start:
        return [(start, end)] if start < end else []
    gaps = []
    for index in range(bisect_right(ranges, start, key=_get_end), len(ranges)):
        range_start, range_end = ranges[index]
        if range_start >= end:
            break
        if range_start > start:
            gaps.append((start, range_start))
        start = range_end
    if start < end:
        gaps.append((start, end))
    return gaps


def subtract_ranges(ranges: Sequence[Range], removed: Sequence[Range]) -> list[Range]:
    """Return the parts of `ranges` that `removed` does not cover."""
    if not removed:
        return [each for each in ranges if each[0] < each[1]]
    if len(ranges) > 1 and len(removed) < 4 * len(ranges):
        # Copies of a fragmented series share most ranges, and hashing one is cheaper than a search.
        ranges = () if ranges == removed else list(filterfalse(set(removed).__contains__, ranges))
    return [gap for start, end in ranges for gap in find_gaps(removed, start, end)]
