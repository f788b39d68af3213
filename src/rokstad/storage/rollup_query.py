"""The state of one reduction: its totals, and the seconds that they do not include yet. No I/O."""

from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.quantizer import compute_step
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.storage import reduction
from rokstad.storage.coverage import HOUR_SECONDS, SensorRange, expand_runs
from rokstad.storage.range_arrays import build_range_array, clip_range_array
from rokstad.storage.reduction import STORED_COLUMN_COUNT, StoredRows, Totals
from rokstad.storage.segment import PAGE_ROWS
from rokstad.storage.statistics import STATISTIC_COUNT, build_validity_rules

MAX_ROLLUP_CELLS = 1 << 22
# The symbols that one read decodes, approximately.
_READ_SYMBOLS = 1_200_000


class RollupQuery:
    """Accumulates each included second exactly once, from a stored row or from its symbol.

    `ranges` are those of `storage.range_arrays`. A method that returns some has not added them.
    """

    def __init__(self, sensors: Sequence[SensorInfo], edges: IntArray) -> None:
        """`edges` has the first second of each interval, and the end of the last, in order."""
        shape = (len(sensors), edges.size - 1)
        if shape[0] * shape[1] > MAX_ROLLUP_CELLS:
            raise ValueError(f"result must have at most {MAX_ROLLUP_CELLS} cells, got {shape=}")
        self.sensors, self.edges = sensors, np.array(edges, np.int64)
        self.addresses = np.array([sensor.address for sensor in sensors], np.int64)
        self.rules = build_validity_rules(sensors)
        self.max_interval_seconds = int(np.diff(edges).max(initial=0))
        cells = np.zeros((STATISTIC_COUNT, *shape), np.int64)
        self._totals = Totals(self.edges, self.rules, cells, np.zeros(shape))

    def pack_ranges(self, included: Sequence[Sequence[Range]]) -> IntArray:
        """Return the seconds within the edges, given the sorted ranges of each sensor."""
        assert len(included) == len(self.sensors)
        return clip_range_array(build_range_array(included), self.edges[0], self.edges[-1])

    def add_stored_rows(self, stored: StoredRows, ranges: IntArray) -> IntArray:
        """Add the usable rows for `ranges`, which must be within the period of `stored`."""
        # Adjacent buckets share a range, so at most every second one begins another.
        bucket_count = int((ranges[:, 2] - ranges[:, 1]).sum()) // stored.bucket_seconds
        remaining = np.empty((bucket_count // 2 + 2 * len(ranges), 3), np.int64)
        # Numba compiles a kernel again for a writable array.
        stored.values.flags.writeable = False
        return remaining[: reduction.add_stored_rows(self._totals, stored, ranges, remaining)]

    def add_dense_rows(
        self, columns: IntArray, rows: IntArray, period: Range, ranges: IntArray, *, has_rules: bool
    ) -> IntArray:
        """Like `add_stored_rows`, for `columns` of shape [STORED_COLUMN_COUNT, rows, buckets].

        Without `has_rules`, the statistics include the invalid samples.
        """
        assert columns.shape[:2] == (STORED_COLUMN_COUNT, rows.size)
        bucket_count, row_count = columns.shape[2], columns[0].size
        first_rows = np.full(len(self.sensors), -1, np.int64)
        first_rows[rows] = np.arange(rows.size) * bucket_count
        stored = StoredRows(
            start=period[0],
            bucket_seconds=(period[1] - period[0]) // bucket_count,
            row_count=row_count,
            group_rows=row_count,
            group_offsets=np.zeros(1, np.int64),
            values=columns.ravel(),
            first_rows=first_rows,
            has_same_rule=np.full(first_rows.size, has_rules),
        )
        return self.add_stored_rows(stored, ranges)

    def iterate_reads(self, ranges: IntArray) -> Iterator[tuple[list[SensorRange], IntArray]]:
        """Divide `ranges` into reads of bounded cost, oldest hour first.

        Each has spans, which enclose a sensor's seconds in an hour, and the ranges within them.
        """
        first_hours = ranges[:, 1] // HOUR_SECONDS
        hour_counts = (ranges[:, 2] - 1) // HOUR_SECONDS + 1 - first_hours
        hours = expand_runs(first_hours * HOUR_SECONDS, hour_counts, HOUR_SECONDS)
        order = np.argsort(hours, kind="stable")
        parts, hours = ranges.repeat(hour_counts, axis=0)[order], hours[order]
        parts[:, 1] = np.maximum(parts[:, 1], hours)
        parts[:, 2] = np.minimum(parts[:, 2], hours + HOUR_SECONDS)
        firsts = np.append(_find_span_starts(parts), len(parts))
        # A span costs its sensor's hour, and the first one of an hour costs a whole page.
        is_new_hour = np.diff(hours[firsts[:-1]], prepend=hours[:1] - 1) != 0
        read_indices = np.cumsum(HOUR_SECONDS + PAGE_ROWS * is_new_hour) // _READ_SYMBOLS
        boundaries = np.flatnonzero(np.diff(read_indices, prepend=-1, append=-1))
        for first, last in pairwise(boundaries.tolist()):
            starts, ends = parts[firsts[first:last]], parts[firsts[first + 1 : last + 1] - 1]
            columns = self.addresses[starts[:, 0]], starts[:, 1], ends[:, 2]
            spans = list(zip(*(column.tolist() for column in columns), strict=True))
            yield spans, parts[firsts[first] : firsts[last]]

    def add_symbols(self, ranges: IntArray, symbols: IntArray) -> bool:
        """Add a read's `ranges`, given its spans' `symbols`. Return False if one is absent."""
        firsts = _find_span_starts(ranges)
        counts = np.diff(firsts, append=len(ranges))
        span_ends = ranges[firsts + counts - 1, 2]
        end_offsets = np.cumsum(span_ends - ranges[firsts, 1])
        assert end_offsets[-1] == symbols.size
        offsets = (end_offsets - span_ends).repeat(counts) + ranges[:, 1]
        return reduction.add_symbols(self._totals, ranges, offsets, symbols)

    def finish_statistics(self) -> IntArray:
        """End the query, and return an array of shape [STATISTIC_COUNT, sensors, intervals]."""
        steps = np.array([compute_step(sensor.error_bound) for sensor in self.sensors], np.float64)
        reduction.finish_totals(self._totals, steps)
        return self._totals.cells


def _find_span_starts(parts: IntArray) -> IntArray:
    """Return the indices at which the sensor or the hour changes."""
    is_new = np.ones(len(parts), np.bool_)
    is_new[1:] = (np.diff(parts[:, 0]) != 0) | (np.diff(parts[:, 1] // HOUR_SECONDS) != 0)
    return np.flatnonzero(is_new)
