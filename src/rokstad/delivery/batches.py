"""Conversion of symbols and aggregates to Arrow record batches, with no Python code per row."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import pairwise

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.codec.quantizer import MISSING, reconstruct_runs
from rokstad.delivery.annotations import AnnotationIndex, AnnotationType
from rokstad.delivery.grids import SECONDS, Grid
from rokstad.delivery.intervals import TIME_ERROR_SECONDS, Intervals
from rokstad.delivery.schemas import INTERVAL_SCHEMA, READING_SCHEMA, STATES, TIMESTAMP_TYPE, State
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.records import TimeErrorRange
from rokstad.protocol.validity import find_invalid_values
from rokstad.storage.time_errors import clip_time_errors

# Symbols that exist only in delivery. With MISSING, they are consecutive in the order of STATES.
UNDECODED = MISSING + 1
# The symbol of a reading in a `LostRange`.
LOST = MISSING + 2

# (installation, index of the first row in its grid, row count). A reading's index is its second.
Run = tuple[SensorInfo, int, int]
# (installation, start, end, the function from a second to the first row at or after it)
RowSpan = tuple[SensorInfo, int, int, Callable[[int], int]]

_STATE_DICTIONARY = pa.array(STATES)


@dataclass(frozen=True)
class RowOptions:
    """The columns of readings, the `states` to keep (all if empty), and the flags and notes."""

    schema: pa.Schema = READING_SCHEMA
    states: Sequence[State] = ()
    annotations: AnnotationIndex = field(default_factory=AnnotationIndex)


# Every row, with no optional column.
DEFAULT_ROW_OPTIONS = RowOptions()


def build_reading_batch(
    runs: Sequence[Run],
    symbols: IntArray,
    options: RowOptions = DEFAULT_ROW_OPTIONS,
    time_errors: IntArray | None = None,
) -> pa.RecordBatch:
    """Return a row per symbol in one of `options.states`.

    `symbols` concatenates `runs`, and so does `time_errors` unless all are 0.
    """
    if not runs:
        return pa.RecordBatch.from_pylist([], options.schema)
    sensors, _, row_counts = zip(*runs, strict=True)
    error_bounds = [sensor.error_bound for sensor in sensors]
    values = reconstruct_runs(symbols, error_bounds, row_counts)
    states = np.zeros(symbols.size, np.int8)
    is_null = symbols >= MISSING
    if is_null.any():
        is_null &= symbols <= LOST
        states[is_null] = symbols[is_null] - (MISSING - 1)
    return finish_reading_batch(
        _build_key_columns(runs, SECONDS),
        values,
        states,
        is_null,
        time_errors,
        options,
        list_spans=lambda: (
            (sensor, start, end, shift.__add__) for sensor, start, end, shift in _locate_rows(runs)
        ),
        find_invalid=lambda: find_invalid_values(values, sensors, row_counts),
        list_error_bounds=lambda: np.repeat(np.array(error_bounds, np.float64), row_counts),
    )


def finish_reading_batch(
    keys: list[pa.Array],
    values: FloatArray,
    states: NDArray[np.int8],
    is_null: BoolArray,
    time_errors: IntArray | None,
    options: RowOptions,
    *,
    list_spans: Callable[[], Iterable[RowSpan]],
    find_invalid: Callable[[], BoolArray],
    list_error_bounds: Callable[[], FloatArray],
) -> pa.RecordBatch:
    """Return the rows in one of `options.states`. The functions run only for optional columns."""
    if time_errors is not None:
        time_errors = np.where(is_null, 0, time_errors)
        states = np.where(time_errors > 0, np.int8(STATES.index("uncertain")), states)
    columns = [
        *keys,
        pa.array(values, mask=is_null if is_null.any() else None),
        pa.DictionaryArray.from_arrays(pa.array(states), _STATE_DICTIONARY, safe=False),
    ]
    for name in options.schema.names[len(columns) :]:
        if name == "is_invalid":
            is_invalid = find_invalid()
            _mark_flagged_rows(is_invalid, list_spans(), options.annotations)
            # Arrow converts Booleans one at a time.
            bits = pa.py_buffer(np.packbits(is_invalid & ~is_null, bitorder="little"))
            columns.append(pa.Array.from_buffers(pa.bool_(), values.size, [None, bits]))
        elif name == "time_error_seconds":
            columns.append(_build_time_error_column(time_errors, values.size))
        elif name == "error_bound":
            columns.append(_build_float_column(list_error_bounds()))
        else:
            columns.append(_build_text_column(list_spans(), name, options.annotations, values.size))
    batch = pa.RecordBatch.from_arrays(columns, schema=options.schema)
    if options.states:
        return batch.filter(np.isin(states, [STATES.index(state) for state in options.states]))
    return batch


def build_interval_batch(runs: Sequence[Run], intervals: Intervals, grid: Grid) -> pa.RecordBatch:
    """Return a row per row of `intervals`."""
    return finish_interval_batch(_build_key_columns(runs, grid), intervals)


def finish_interval_batch(keys: list[pa.Array], intervals: Intervals) -> pa.RecordBatch:
    """Return `intervals` with the columns of their sensor ids and timestamps."""
    columns = keys.copy()
    columns += map(_build_float_column, intervals[:3])
    columns += map(pa.array, intervals[3:-1])
    columns.append(_build_time_error_column(intervals.time_error, intervals.time_error.size))
    return pa.RecordBatch.from_arrays(columns, schema=INTERVAL_SCHEMA)


def build_id_column(sensors: Sequence[SensorInfo], row_counts: IntArray) -> pa.Array:
    """Return the ids of `sensors`, each repeated for its rows."""
    encoded_ids = pa.array([each.sensor_id for each in sensors], pa.string()).dictionary_encode()
    indices = (
        np.zeros(row_counts.sum(), np.int32)
        if len(encoded_ids.dictionary) == 1
        else np.repeat(encoded_ids.indices.to_numpy(), row_counts)
    )
    return pa.DictionaryArray.from_arrays(pa.array(indices), encoded_ids.dictionary, safe=False)


def expand_time_errors(
    runs: Sequence[Run], ranges: Mapping[str, Sequence[TimeErrorRange]]
) -> IntArray | None:
    """Return the `time_error` of each row, given sorted `ranges` by sensor id, or None."""
    if not ranges:
        return None
    time_errors = np.zeros(sum(run[2] for run in runs), np.int64)
    for sensor, start, end, shift in _locate_rows(runs):
        for each in clip_time_errors(ranges.get(sensor.sensor_id, ()), start, end):
            time_errors[each.start + shift : each.end + shift] = each.time_error
    return time_errors


def _build_float_column(values: FloatArray) -> pa.Array:
    is_null = np.isnan(values)
    return pa.array(values, mask=is_null if is_null.any() else None)


def _build_time_error_column(time_errors: IntArray | None, row_count: int) -> pa.Array:
    if time_errors is None or not time_errors.any():
        return pa.nulls(row_count, pa.float64())
    return pa.array(TIME_ERROR_SECONDS[time_errors], mask=time_errors == 0)


def _build_key_columns(runs: Sequence[Run], grid: Grid) -> list[pa.Array]:
    sensors, first_indices, row_counts = zip(*runs, strict=True)
    counts = np.array(row_counts, np.int64)
    timestamps = grid.list_starts(np.array(first_indices, np.int64), counts, MICROSECONDS)
    return [build_id_column(sensors, counts), pa.array(timestamps, TIMESTAMP_TYPE)]


def _locate_rows(runs: Sequence[Run]) -> Iterator[tuple[SensorInfo, int, int, int]]:
    """Yield each run's installation, start and end, and its row index minus its second."""
    offset = 0
    for sensor, start, row_count in runs:
        yield sensor, start, start + row_count, offset - start
        offset += row_count


def _mark_flagged_rows(
    mask: BoolArray, spans: Iterable[RowSpan], annotations: AnnotationIndex
) -> None:
    for sensor, start, end, find_row in spans:
        for flag_start, flag_end in annotations.find_flagged_ranges(sensor, start, end):
            mask[find_row(flag_start) : find_row(flag_end)] = True


def _build_text_column(
    spans: Iterable[RowSpan],
    annotation_type: AnnotationType,
    index: AnnotationIndex,
    row_count: int,
) -> pa.Array:
    """Return the joined texts of the annotations that cover each row, which may be empty."""
    codes, indices = {"": 0}, np.zeros(row_count, np.int32)
    for sensor, start, end, find_row in spans:
        matches = index.find_annotations(annotation_type, sensor, start, end)
        edges = {edge for each in matches for edge in (max(start, each.start), min(end, each.end))}
        for first, last in pairwise(sorted(edges)):
            text = "; ".join(each.text for each in matches if each.start <= first < each.end)
            indices[find_row(first) : find_row(last)] = codes.setdefault(text, len(codes))
    return pa.DictionaryArray.from_arrays(pa.array(indices), pa.array(list(codes)), safe=False)
