"""Sets of seconds as arrays of shape [ranges, 3]: a sensor's row, a start and an end, sorted."""

from collections.abc import Sequence
from itertools import chain

import numpy as np

from rokstad.arrays import IntArray
from rokstad.protocol.ranges import Range
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND


def build_range_array(ranges_by_row: Sequence[Sequence[Range]]) -> IntArray:
    """Return the array of each row's sorted, disjoint ranges."""
    counts = np.fromiter(map(len, ranges_by_row), np.int64, len(ranges_by_row))
    bounds = np.fromiter(chain.from_iterable(chain.from_iterable(ranges_by_row)), np.int64)
    return np.column_stack([np.arange(counts.size).repeat(counts), bounds.reshape(-1, 2)])


def clip_range_array(ranges: IntArray, start: int, end: int) -> IntArray:
    """Return the parts of `ranges` within `[start, end)`."""
    clipped: IntArray = ranges[(ranges[:, 1] < end) & (ranges[:, 2] > start)]
    np.maximum(clipped[:, 1], start, out=clipped[:, 1])
    np.minimum(clipped[:, 2], end, out=clipped[:, 2])
    return clipped


def split_range_array(ranges: IntArray, start: int, end: int) -> tuple[list[IntArray], IntArray]:
    """Return the parts of `ranges` before and after `[start, end)`, and those within it."""
    outside = [clip_range_array(ranges, *each) for each in ((MIN_SECOND, start), (end, MAX_SECOND))]
    return outside, clip_range_array(ranges, start, end)


def join_range_arrays(parts: Sequence[IntArray]) -> IntArray:
    """Return the union of disjoint sets of ranges."""
    ranges = np.concatenate(parts)
    return ranges[np.lexsort((ranges[:, 1], ranges[:, 0]))]


def find_period(ranges: IntArray) -> Range:
    """Return the range that encloses `ranges`, which is empty if there are none."""
    return int(ranges[:, 1].min(initial=MAX_SECOND)), int(ranges[:, 2].max(initial=MIN_SECOND))


def count_seconds(ranges: Sequence[Range], edges: IntArray) -> IntArray:
    """Return how many seconds of the sorted, disjoint `ranges` are between adjacent `edges`."""
    if not ranges:
        return np.zeros(edges.size - 1, np.int64)
    bounds = np.fromiter(chain.from_iterable(ranges), np.float64, 2 * len(ranges))
    # The number of seconds before a time is linear between the bounds of the ranges.
    totals = np.zeros(bounds.size)
    totals[1::2] = bounds[1::2] - bounds[::2]
    counts: IntArray = np.interp(edges, bounds, totals.cumsum()).astype(np.int64)
    return counts[1:] - counts[:-1]
