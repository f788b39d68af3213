"""Rows of series that have no row for most seconds: their encoding, aggregates and batches."""

from collections.abc import Sequence
from functools import partial
from itertools import accumulate, pairwise
from typing import Any, NamedTuple, cast

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.delivery.batches import (
    RowOptions,
    build_id_column,
    finish_interval_batch,
    finish_reading_batch,
)
from rokstad.delivery.intervals import Intervals
from rokstad.delivery.schemas import TIMESTAMP_TYPE
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.validity import get_exact_validity
from rokstad.storage.columns import decode_columns, encode_columns


class SparseRows(NamedTuple):
    """The concatenated rows of some spans, each sorted by second. NaN is no value.

    `states` indexes `STATES`. An optional column is None if all its elements are 0.
    """

    row_counts: Sequence[int]
    seconds: IntArray
    values: FloatArray
    states: NDArray[np.int8] | None = None
    error_bounds: FloatArray | None = None
    time_errors: IntArray | None = None


class SparseIntervals(NamedTuple):
    """The concatenated aggregates of some spans, for the intervals that begin at `starts`."""

    row_counts: Sequence[int]
    starts: IntArray
    intervals: Intervals


# The row counts, the integer columns, and the bytes of the others.
_decoder = msgspec.msgpack.Decoder(tuple[list[int], bytes, list[bytes | None]])


def encode_rows(rows: SparseRows) -> bytes:
    """Return `rows` as the reply to a read."""
    integers = [rows.seconds] if rows.time_errors is None else [rows.seconds, rows.time_errors]
    return _encode_table(rows.row_counts, integers, [rows.values, rows.states, rows.error_bounds])


def decode_rows(data: bytes) -> SparseRows:
    """Invert `encode_rows`."""
    row_counts, integers, (values, states, error_bounds) = _decoder.decode(data)
    seconds, *time_errors = decode_columns(integers)
    return SparseRows(
        row_counts,
        seconds,
        np.frombuffer(values or b""),
        None if states is None else np.frombuffer(states, np.int8),
        None if error_bounds is None else np.frombuffer(error_bounds),
        *time_errors,
    )


def encode_intervals(rows: SparseIntervals) -> bytes:
    """Return `rows` as the reply to a read with a grid."""
    return _encode_table(rows.row_counts, [rows.starts, *rows.intervals[3:]], rows.intervals[:3])


def decode_sparse_intervals(data: bytes) -> SparseIntervals:
    """Invert `encode_intervals`."""
    row_counts, integers, statistics = _decoder.decode(data)
    starts, *counts = decode_columns(integers)
    columns: list[Any] = [*(np.frombuffer(each or b"").copy() for each in statistics), *counts]
    return SparseIntervals(row_counts, starts, Intervals(*columns))


def aggregate_values(values: FloatArray, is_invalid: BoolArray, first_rows: IntArray) -> Intervals:
    """Return the aggregates of the non-empty groups of `values` that begin at `first_rows`."""
    counts = np.diff(first_rows, append=values.size)
    zeros = np.zeros((6, counts.size), np.int64)
    invalid_counts, terms = zeros[3], values
    if is_invalid.any():
        invalid_counts = np.add.reduceat(is_invalid, first_rows, dtype=np.int64)
        values, terms = np.where(is_invalid, np.nan, values), np.where(is_invalid, 0.0, values)
    minima, maxima = np.fmin.reduceat(values, first_rows), np.fmax.reduceat(values, first_rows)
    with np.errstate(invalid="ignore", over="ignore", divide="ignore"):
        valid_counts = counts - invalid_counts
        means = np.add.reduceat(terms, first_rows) / valid_counts
        if (has_overflow := ~np.isfinite(means) & (valid_counts > 0)).any():
            shares = np.add.reduceat(terms / np.repeat(valid_counts, counts), first_rows)
            means[has_overflow] = shares[has_overflow]
    # Rounding could otherwise put the mean of equal values outside their range.
    means = np.clip(means, minima, maxima)
    return Intervals(
        minima, means, maxima, counts, zeros[0], zeros[1], zeros[2], invalid_counts, *zeros[4:]
    )


def concatenate_intervals(parts: Sequence[Intervals]) -> Intervals:
    """Return a copy of the rows of one or more tables."""
    return Intervals(*map(np.concatenate, zip(*cast(Any, parts), strict=True)))


def merge_repeated_rows(intervals: Intervals, is_repeated: BoolArray) -> Intervals:
    """Return `intervals` after adding each row that `is_repeated` to the one before it."""
    if not is_repeated.any():
        return intervals
    first_rows, counts = np.flatnonzero(~is_repeated), intervals.ok_count - intervals.invalid_count
    minima = np.fmin.reduceat(intervals.minimum, first_rows)
    maxima = np.fmax.reduceat(intervals.maximum, first_rows)
    totals = np.add.reduceat(counts, first_rows)[np.cumsum(~is_repeated) - 1]
    with np.errstate(invalid="ignore", over="ignore"):
        # Weights instead of sums, which would overflow for huge values.
        shares = np.where(counts, intervals.mean * (counts / totals), 0)
        means = np.add.reduceat(shares, first_rows).clip(minima, maxima)
    sums = (np.add.reduceat(each, first_rows) for each in intervals[3:-1])
    time_errors = np.maximum.reduceat(intervals.time_error, first_rows)
    return Intervals._make([minima, means, maxima, *sums, time_errors])


def merge_installations(sensors: Sequence[SensorInfo], rows: SparseIntervals) -> SparseIntervals:
    """Merge the rows of an interval in which a sensor changed. Two units have no statistics."""
    span_indices = np.repeat(np.arange(len(sensors)), rows.row_counts)
    is_repeated, mixed_rows = np.zeros(span_indices.size, np.bool_), []
    first_row, units = 0, set[str]()
    for row in (np.flatnonzero(rows.starts[1:] == rows.starts[:-1]) + 1).tolist():
        if sensors[span_indices[row]].sensor_id == sensors[span_indices[row - 1]].sensor_id:
            is_repeated[row] = True
            if not is_repeated[row - 1]:
                first_row, units = row - 1, set()
            valid_rows = filter(rows.intervals.count_valid, (row - 1, row))
            units.update(sensors[span_indices[each]].unit for each in valid_rows)
            mixed_rows += [first_row] * (len(units) > 1)
    if not is_repeated.any():
        return rows
    intervals = merge_repeated_rows(rows.intervals, is_repeated)
    for row in np.cumsum(~is_repeated)[mixed_rows]:
        intervals.clear_statistics(row - 1)
    row_counts = np.bincount(span_indices[~is_repeated], minlength=len(sensors)).tolist()
    return SparseIntervals(row_counts, rows.starts[~is_repeated], intervals)


def build_sparse_batch(
    sensors: Sequence[SensorInfo], rows: SparseRows, options: RowOptions
) -> pa.RecordBatch:
    """Return those of `rows` that are in `options.states`. `sensors` has one per span."""
    if not rows.seconds.size:
        return pa.RecordBatch.from_pylist([], options.schema)
    offsets = pairwise(accumulate(rows.row_counts, initial=0))
    spans = [(sensor, *each) for sensor, each in zip(sensors, offsets, strict=True)]

    def find_invalid() -> BoolArray:
        return np.concatenate(
            [get_exact_validity(each).find_invalid(rows.values[i:j]) for each, i, j in spans]
        )

    def find_row(first: int, last: int, second: int) -> int:
        return first + int(rows.seconds[first:last].searchsorted(second))

    return finish_reading_batch(
        _build_key_columns(sensors, rows.row_counts, rows.seconds),
        rows.values,
        np.zeros(rows.seconds.size, np.int8) if rows.states is None else rows.states,
        np.isnan(rows.values),
        rows.time_errors,
        options,
        list_spans=lambda: (
            (sensor, int(rows.seconds[i]), int(rows.seconds[j - 1]) + 1, partial(find_row, i, j))
            for sensor, i, j in spans
            if i < j
        ),
        find_invalid=find_invalid,
        list_error_bounds=lambda: (
            np.zeros(rows.seconds.size) if rows.error_bounds is None else rows.error_bounds
        ),
    )


def build_sparse_interval_batch(
    sensors: Sequence[SensorInfo], rows: SparseIntervals
) -> pa.RecordBatch:
    """Return a row per row of `rows`. `sensors` has one per span."""
    keys = _build_key_columns(sensors, rows.row_counts, rows.starts)
    return finish_interval_batch(keys, rows.intervals)


def _build_key_columns(
    sensors: Sequence[SensorInfo], row_counts: Sequence[int], seconds: IntArray
) -> list[pa.Array]:
    ids = build_id_column(sensors, np.array(row_counts, np.int64))
    return [ids, pa.array(seconds * MICROSECONDS, TIMESTAMP_TYPE)]


def _encode_table(
    row_counts: Sequence[int], integers: Sequence[IntArray], others: Sequence[NDArray[Any] | None]
) -> bytes:
    buffers = [None if each is None else np.ascontiguousarray(each).data for each in others]
    return msgspec.msgpack.encode((row_counts, encode_columns(integers), buffers))
