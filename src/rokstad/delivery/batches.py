"""Conversion of symbols and aggregates to Arrow record batches, with no Python code per row."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise

import numpy as np
import pyarrow as pa

from rokstad.arrays import BoolArray, IntArray
from rokstad.codec.quantizer import MISSING, reconstruct_runs
from rokstad.delivery.annotations import AnnotationIndex, AnnotationType
from rokstad.delivery.grids import SECONDS, Grid
from rokstad.delivery.intervals import Intervals
from rokstad.delivery.schemas import INTERVAL_SCHEMA, READING_SCHEMA, STATES, TIMESTAMP_TYPE, State
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.validity import find_invalid_values

# Symbols that exist only in delivery. With MISSING, they are consecutive in the order of STATES.
UNDECODED = MISSING + 1
# The symbol of a reading in a `LostRange`.
LOST = MISSING + 2

# (installation, index of the first row in its grid, row count). A reading's index is its second.
Run = tuple[SensorInfo, int, int]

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
    runs: Sequence[Run], symbols: IntArray, options: RowOptions = DEFAULT_ROW_OPTIONS
) -> pa.RecordBatch:
    """Return a row per symbol in one of `options.states`. `symbols` concatenates `runs`."""
    if not runs:
        return pa.RecordBatch.from_pylist([], options.schema)
    sensors, _, row_counts = zip(*runs, strict=True)
    error_bounds = [sensor.error_bound for sensor in sensors]
    values = reconstruct_runs(symbols, error_bounds, row_counts)
    states = np.zeros(symbols.size, np.int8)
    is_null = symbols >= MISSING
    if has_nulls := is_null.any():
        is_null &= symbols <= LOST
        states[is_null] = symbols[is_null] - (MISSING - 1)
    columns = [
        *_build_key_columns(runs, SECONDS),
        pa.array(values, mask=is_null if has_nulls else None),
        pa.DictionaryArray.from_arrays(pa.array(states), _STATE_DICTIONARY, safe=False),
    ]
    for name in options.schema.names[len(columns) :]:
        if name == "is_invalid":
            is_invalid = find_invalid_values(values, sensors, row_counts)
            _mark_flagged_rows(is_invalid, runs, options.annotations)
            # Arrow converts Booleans one at a time.
            bits = pa.py_buffer(np.packbits(is_invalid & ~is_null, bitorder="little"))
            columns.append(pa.Array.from_buffers(pa.bool_(), symbols.size, [None, bits]))
        elif name == "error_bound":
            columns.append(pa.array(np.repeat(np.array(error_bounds, np.float64), row_counts)))
        else:
            columns.append(_build_text_column(runs, name, options.annotations, symbols.size))
    batch = pa.RecordBatch.from_arrays(columns, schema=options.schema)
    if options.states:
        return batch.filter(np.isin(states, [STATES.index(state) for state in options.states]))
    return batch


def build_interval_batch(runs: Sequence[Run], intervals: Intervals, grid: Grid) -> pa.RecordBatch:
    """Return a row per row of `intervals`."""
    columns = _build_key_columns(runs, grid)
    for column in intervals[:3]:
        is_null = np.isnan(column)
        columns.append(pa.array(column, mask=is_null if is_null.any() else None))
    return pa.RecordBatch.from_arrays(
        [*columns, *map(pa.array, intervals[3:])], schema=INTERVAL_SCHEMA
    )


def _build_key_columns(runs: Sequence[Run], grid: Grid) -> list[pa.Array]:
    sensors, first_indices, row_counts = zip(*runs, strict=True)
    counts = np.array(row_counts, np.int64)
    encoded_ids = pa.array([each.sensor_id for each in sensors], pa.string()).dictionary_encode()
    indices = (
        np.zeros(counts.sum(), np.int32)
        if len(encoded_ids.dictionary) == 1
        else np.repeat(encoded_ids.indices.to_numpy(), counts)
    )
    timestamps = grid.list_starts(np.array(first_indices, np.int64), counts, MICROSECONDS)
    return [
        pa.DictionaryArray.from_arrays(pa.array(indices), encoded_ids.dictionary, safe=False),
        pa.array(timestamps, TIMESTAMP_TYPE),
    ]


def _locate_rows(runs: Sequence[Run]) -> Iterator[tuple[SensorInfo, int, int, int]]:
    """Yield each run's installation, start and end, and its row index minus its second."""
    offset = 0
    for sensor, start, row_count in runs:
        yield sensor, start, start + row_count, offset - start
        offset += row_count


def _mark_flagged_rows(mask: BoolArray, runs: Sequence[Run], annotations: AnnotationIndex) -> None:
    for sensor, start, end, shift in _locate_rows(runs):
        for flag_start, flag_end in annotations.find_flagged_ranges(sensor, start, end):
            mask[flag_start + shift : flag_end + shift] = True


def _build_text_column(
    runs: Sequence[Run], annotation_type: AnnotationType, index: AnnotationIndex, row_count: int
) -> pa.Array:
    """Return the joined texts of the annotations that cover each row, which may be empty."""
    codes, indices = {"": 0}, np.zeros(row_count, np.int32)
    for sensor, start, end, shift in _locate_rows(runs):
        matches = index.find_annotations(annotation_type, sensor, start, end)
        edges = {edge for each in matches for edge in (max(start, each.start), min(end, each.end))}
        for first, last in pairwise(sorted(edges)):
            text = "; ".join(each.text for each in matches if each.start <= first < each.end)
            indices[first + shift : last + shift] = codes.setdefault(text, len(codes))
    return pa.DictionaryArray.from_arrays(pa.array(indices), pa.array(list(codes)), safe=False)
