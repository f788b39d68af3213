"""Count, minimum, mean and maximum of readings per interval.

The archive stores a rollup for each aligned interval of `ROLLUP_SECONDS` that a segment covers in
full. A query uses those that lie within one of its steps and reads the symbols of the other
seconds, so that its result is the same for any alignment.

Stored rollups include invalid values, because a sensor's valid range can be edited. A query reads
the symbols of a rollup whose extremes show that it may mix valid and invalid values.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import chain, starmap
from operator import itemgetter, sub

import numpy as np

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.codec.quantizer import INDEX_LIMIT, compute_step, reconstruct_runs
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, subtract_ranges
from rokstad.protocol.validity import find_invalid_values, get_validity
from rokstad.storage.buffer import require_complete
from rokstad.storage.coverage import (
    HOUR_SECONDS,
    Coverage,
    SensorRange,
    clip_ranges,
    expand_runs,
    iterate_hourly_runs,
    split_symbols,
)

ROLLUP_SECONDS = 300
MAX_ROLLUP_CELLS = 1 << 22

# The symbols that one read accumulates.
_READ_SYMBOLS = 100_000
# The seconds that one read spans, with the gaps between those symbols.
_READ_SECONDS = 1_000_000
# Sums are scaled by a power of two, which is exact, so that the largest floats do not overflow.
_SUM_SCALE = 2.0**-42


@dataclass(frozen=True)
class Rollups:
    """Arrays of one shape. Where `count` is 0, the statistics are NaN.

    Neither `count` nor the statistics include missing samples or those of `invalid_count`.
    """

    count: IntArray
    minimum: FloatArray
    mean: FloatArray
    maximum: FloatArray
    invalid_count: IntArray

    def __getitem__(self, index: slice | BoolArray | IntArray) -> "Rollups":
        """Index all the arrays."""
        return Rollups(
            self.count[index],
            self.minimum[index],
            self.mean[index],
            self.maximum[index],
            self.invalid_count[index],
        )


def compute_rollups(
    runs: Sequence[SensorRange], symbols: IntArray, error_bounds: Sequence[float]
) -> tuple[IntArray, IntArray, Rollups]:
    """Return the address, first second and rollup of each interval that lies within a run.

    `error_bounds` is indexed by address.
    """
    addresses: list[int] = []
    starts: list[int] = []
    parts = []
    for (address, start, end), run_symbols in split_symbols(runs, symbols):
        skipped_count = -start % ROLLUP_SECONDS
        intervals = range(start + skipped_count, end - ROLLUP_SECONDS + 1, ROLLUP_SECONDS)
        addresses += [address] * len(intervals)
        starts += intervals
        parts.append(run_symbols[skipped_count:][: len(intervals) * ROLLUP_SECONDS])
    rollups = _summarize_rows(
        np.concatenate(parts).reshape(-1, ROLLUP_SECONDS),
        [error_bounds[address] for address in addresses],
    )
    return np.array(addresses, np.int64), np.array(starts, np.int64), rollups


class RollupQuery:
    """Accumulates each of the `covered` seconds exactly once, from a rollup or from its symbol."""

    def __init__(self, sensors: Sequence[SensorInfo], edges: IntArray, covered: Coverage) -> None:
        """`edges` has the first second of each interval, and the end of the last, in order."""
        shape = (len(sensors), edges.size - 1)
        if shape[0] * shape[1] > MAX_ROLLUP_CELLS:
            raise ValueError(f"result must have at most {MAX_ROLLUP_CELLS} cells, got {shape=}")
        self._sensors, self._edges = sensors, edges
        self.start, self.end = int(edges[0]), int(edges[-1])
        self.can_use_rollups = bool((np.diff(edges) >= ROLLUP_SECONDS).any())
        self.remaining = covered
        self._rows = {sensor.address: row for row, sensor in enumerate(sensors)}
        self._result_rows = np.array([self._rows[sensor.address] for sensor in sensors], np.int64)
        self._count = np.zeros(shape, np.int64)
        self._invalid_count = np.zeros(shape, np.int64)
        self._scaled_sum = np.zeros(shape)
        self._minimum = np.full(shape, np.nan)
        self._maximum = np.full(shape, np.nan)

    def add_rollups(self, address: int, starts: IntArray, rollups: Rollups) -> None:
        """Accumulate the stored rollups, in time order, that are remaining and within one step."""
        if not (starts.size and (remaining := self.remaining.get(address))):
            return
        nearby = slice(
            bisect_right(remaining, starts[0], key=itemgetter(1)),
            bisect_right(remaining, starts[-1], key=itemgetter(0)),
        )
        # An interval is within a range if its first and last seconds follow the same range start.
        edges = np.array(remaining[nearby], np.int64).ravel()
        last_seconds = starts + (ROLLUP_SECONDS - 1)
        edge_counts = edges.searchsorted(starts, "right")
        row, columns = self._rows[address], self._find_columns(starts)
        validity = get_validity(self._sensors[row])
        is_mixed = validity.may_contain_invalid(rollups.minimum, rollups.maximum)
        if is_mixed.any():
            is_invalid = validity.is_wholly_invalid(rollups.minimum, rollups.maximum)
            rollups, is_mixed = _mark_invalid(rollups, is_invalid), is_mixed & ~is_invalid
        is_usable = (
            (edge_counts % 2 == 1)
            & (edge_counts == edges.searchsorted(last_seconds, "right"))
            & (columns == self._find_columns(last_seconds))
            & ~is_mixed
        )
        starts = starts[is_usable]
        if starts.size:
            self._accumulate(row, columns[is_usable], rollups[is_usable])
            is_edge = np.concatenate(([True], np.diff(starts) != ROLLUP_SECONDS, [True]))
            ends = starts[is_edge[1:]] + ROLLUP_SECONDS
            used = list(zip(starts[is_edge[:-1]].tolist(), ends.tolist(), strict=True))
            remaining[nearby] = subtract_ranges(remaining[nearby], used)

    def iterate_remaining_spans(self) -> Iterator[dict[SensorRange, list[Range]]]:
        """Yield what no rollup has provided, oldest hour first, in bounded batches.

        A key is one read that encloses a sensor's ranges in an hour, and its value is those ranges.
        """
        batch: dict[SensorRange, list[Range]] = {}
        symbol_count = span_count = 0
        for span in iterate_hourly_runs(_enclose_ranges(self.remaining)):
            batch[span] = ranges = clip_ranges(self.remaining[span[0]], *span[1:])
            symbol_count -= sum(starmap(sub, ranges))
            span_count += span[2] - span[1]
            if symbol_count >= _READ_SYMBOLS or span_count >= _READ_SECONDS:
                yield batch
                batch, symbol_count, span_count = {}, 0, 0
        if batch:
            yield batch

    def add_symbols(self, batch: Mapping[SensorRange, list[Range]], symbols: IntArray) -> None:
        """Accumulate the ranges of `batch`, given the concatenated `symbols` of its keys."""
        addresses, span_starts, span_ends = np.array(list(batch)).T
        range_counts = np.array(list(map(len, batch.values())))
        starts, ends = np.array(list(chain.from_iterable(batch.values()))).T
        shifts = (np.cumsum(span_ends - span_starts) - span_ends).repeat(range_counts)
        seconds = expand_runs(starts, ends - starts, 1)
        rows = np.array([self._rows[address] for address in addresses.tolist()])
        sensors = [self._sensors[row] for row in rows.tolist()]
        if seconds.size < symbols.size:
            symbols = symbols[seconds + shifts.repeat(ends - starts)]
        require_complete(symbols, sensors[0].link)
        lengths = np.add.reduceat(ends - starts, np.cumsum(range_counts) - range_counts)
        values = reconstruct_runs(symbols, [sensor.error_bound for sensor in sensors], lengths)
        counts = (~np.isnan(values)).astype(np.int64)
        parts = Rollups(counts, values, values, values, np.zeros(counts.size, np.int64))
        if (is_invalid := find_invalid_values(values, sensors, lengths.tolist())).any():
            parts = _mark_invalid(parts, is_invalid)
        columns = self._find_columns(seconds)
        self._accumulate(rows.repeat(lengths), columns, parts)

    def compute_result(self) -> Rollups:
        """Return arrays of shape [sensors, intervals]."""
        rollups = _build_rollups(self._count, self._minimum, self._scaled_sum, self._maximum)
        return replace(rollups, invalid_count=self._invalid_count)[self._result_rows]

    def _find_columns(self, seconds: IntArray) -> IntArray:
        return self._edges[1:].searchsorted(seconds, "right")

    def _accumulate(self, rows: IntArray | int, columns: IntArray, parts: Rollups) -> None:
        indices = rows * self._count.shape[1] + columns
        offsets = np.flatnonzero(np.concatenate(([True], indices[1:] != indices[:-1])))
        cells = indices[offsets]
        sums = np.where(parts.count > 0, parts.mean, 0.0) * _SUM_SCALE * parts.count
        with np.errstate(invalid="ignore"):
            for function, totals, values in (
                (np.add, self._count, parts.count),
                (np.add, self._invalid_count, parts.invalid_count),
                (np.fmin, self._minimum, parts.minimum),
                (np.fmax, self._maximum, parts.maximum),
                (np.add, self._scaled_sum, sums),
            ):
                function.at(totals.ravel(), cells, function.reduceat(values, offsets))


def _enclose_ranges(coverage: Coverage) -> Iterator[SensorRange]:
    """Join each range with the later ones that start in the hour in which it ends."""
    for address, ranges in coverage.items():
        index = 0
        while index < len(ranges):
            start, end = ranges[index]
            index = bisect_left(ranges, (end + -end % HOUR_SECONDS,), index + 1)
            yield address, start, ranges[index - 1][1]


def _mark_invalid(rollups: Rollups, is_invalid: BoolArray) -> Rollups:
    """Return `rollups` with all the samples of the selected elements counted as invalid."""
    minimum, mean, maximum = (
        np.where(is_invalid, np.nan, statistic)
        for statistic in (rollups.minimum, rollups.mean, rollups.maximum)
    )
    return Rollups(rollups.count * ~is_invalid, minimum, mean, maximum, rollups.count * is_invalid)


def _summarize_rows(symbols: IntArray, error_bounds: Sequence[float]) -> Rollups:
    # Values are proportional to quantizer indices, so most rows need no conversion.
    lowest, highest = symbols.min(axis=1), symbols.max(axis=1)
    count = np.full(len(symbols), symbols.shape[1])
    minimum, maximum = (
        reconstruct_runs(extremes, error_bounds, np.ones_like(count))
        for extremes in (lowest, highest)
    )
    steps = np.array([compute_step(error_bound) for error_bound in error_bounds])
    scaled_sum = symbols.sum(axis=1) * (steps * _SUM_SCALE)
    rows = np.flatnonzero((lowest <= -INDEX_LIMIT) | (highest >= INDEX_LIMIT))
    row_bounds = [error_bounds[row] for row in rows.tolist()]
    values = reconstruct_runs(symbols[rows].ravel(), row_bounds, count[rows])
    values = values.reshape(-1, symbols.shape[1])
    count[rows] -= np.isnan(values).sum(axis=1)
    minimum[rows], maximum[rows] = np.fmin.reduce(values, axis=1), np.fmax.reduce(values, axis=1)
    with np.errstate(invalid="ignore"):
        scaled_sum[rows] = np.nansum(values * _SUM_SCALE, axis=1)
    return _build_rollups(count, minimum, scaled_sum, maximum)


def _build_rollups(
    count: IntArray, minimum: FloatArray, scaled_sum: FloatArray, maximum: FloatArray
) -> Rollups:
    with np.errstate(invalid="ignore", over="ignore"):
        # Rounding could otherwise put the mean of equal values outside their range.
        mean = np.clip(scaled_sum / count / _SUM_SCALE, minimum, maximum)
    return Rollups(count, minimum, mean, maximum, np.zeros_like(count))
