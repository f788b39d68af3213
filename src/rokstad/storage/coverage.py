"""Sets of (address, second) pairs, and their division into aligned periods."""

import heapq
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from operator import itemgetter

import numpy as np

from rokstad.arrays import IntArray
from rokstad.protocol.ranges import Range, add_range, add_ranges, subtract_ranges

HOUR_SECONDS = 3600
DAY_SECONDS = 24 * HOUR_SECONDS
# The earliest start of a stored block.
MIN_SECOND = -(1 << 40)
# The latest end of a stored block.
MAX_SECOND = 1 << 40

# Sorted, disjoint ranges by address.
Coverage = dict[int, list[Range]]
# (address, start, end)
SensorRange = tuple[int, int, int]
# Pairs of address ranges and the time ranges that they share. A link without gaps needs one pair.
PackedCoverage = tuple[tuple[tuple[Range, ...], tuple[Range, ...]], ...]


def clip_ranges(ranges: Sequence[Range], start: int, end: int) -> list[Range]:
    """Return the parts of `ranges` within `[start, end)`."""
    if ranges and ranges[-1][0] <= start < end <= ranges[-1][1]:
        return [(start, end)]
    first = bisect_right(ranges, start, key=itemgetter(1))
    clipped = list(ranges[first : bisect_left(ranges, end, key=itemgetter(0))])
    if start >= end or not clipped:
        return []
    clipped[0] = max(clipped[0][0], start), clipped[0][1]
    clipped[-1] = clipped[-1][0], min(clipped[-1][1], end)
    return clipped


def list_periods(start: int, end: int, period: int = HOUR_SECONDS) -> range:
    """Return the first second of each aligned period that intersects `[start, end)`."""
    return range(start - start % period, end, period) if start < end else range(0)


def split_range(start: int, end: int, period: int = HOUR_SECONDS) -> Iterator[Range]:
    """Split `[start, end)` at the multiples of `period`."""
    for period_start in list_periods(start, end, period):
        yield max(start, period_start), min(end, period_start + period)


def subtract_coverage(coverage: Coverage, removed: Coverage) -> Coverage:
    """Return the part of `coverage` outside `removed`, without empty addresses."""
    return {
        address: remaining
        for address, ranges in coverage.items()
        if ranges != removed.get(address)
        and (remaining := subtract_ranges(ranges, removed.get(address, ())))
    }


def iterate_hourly_runs(ranges: Iterable[SensorRange]) -> Iterator[SensorRange]:
    """Yield the parts of the non-empty `ranges` in each hour, ordered by hour and address."""
    heap = [(start // HOUR_SECONDS, address, start, end) for address, start, end in ranges]
    heapq.heapify(heap)
    while heap:
        hour_index, address, start, end = heapq.heappop(heap)
        hour_end = (hour_index + 1) * HOUR_SECONDS
        yield address, start, min(end, hour_end)
        if end > hour_end:
            heapq.heappush(heap, (hour_index + 1, address, hour_end, end))


def select_oldest_ranges(ranges: Iterable[SensorRange], max_seconds: int) -> list[SensorRange]:
    """Return the first `max_seconds` seconds of `iterate_hourly_runs(ranges)`."""
    runs = []
    for address, start, end in iterate_hourly_runs(ranges):
        if max_seconds <= 0:
            break
        runs.append((address, start, min(end, start + max_seconds)))
        max_seconds -= end - start
    return runs


def split_symbols(
    runs: Iterable[SensorRange], symbols: IntArray
) -> Iterator[tuple[SensorRange, IntArray]]:
    """Yield each run with its slice of the concatenated `symbols`."""
    offset = 0
    for run in runs:
        next_offset = offset + run[2] - run[1]
        yield run, symbols[offset:next_offset]
        offset = next_offset


def expand_runs(starts: IntArray, lengths: IntArray, step: int) -> IntArray:
    """Return the concatenated sequences that count from `starts` in `lengths` values of `step`."""
    values = np.repeat(starts - (np.cumsum(lengths) - lengths) * step, lengths)
    values += np.arange(0, values.size * step, step)
    return values


def pack_coverage(coverage: Coverage) -> PackedCoverage:
    """Group the addresses of `coverage` that have equal ranges."""
    groups: dict[tuple[Range, ...], list[Range]] = defaultdict(list)
    for address, ranges in sorted(coverage.items()):
        if ranges:
            add_range(groups[tuple(ranges)], address, address + 1)
    return tuple((tuple(addresses), ranges) for ranges, addresses in groups.items())


def unpack_coverage(*parts: PackedCoverage) -> Coverage:
    """Return the union of `parts`. Equal address ranges are merged before they are expanded."""
    groups: dict[Range, list[Range]] = defaultdict(list)
    for part in parts:
        for address_ranges, ranges in part:
            for address_range in address_ranges:
                add_ranges(groups[address_range], ranges)
    coverage: Coverage = {}
    for address_range, merged_ranges in groups.items():
        for address in range(*address_range):
            if merged_ranges:
                add_ranges(coverage.setdefault(address, []), merged_ranges)
    return coverage
