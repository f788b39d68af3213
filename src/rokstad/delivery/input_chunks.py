"""The readings that a stream holds for formulas, and the rows that follow from many at once.

They stay packed until they are needed. A live block has about 56 rows, so a NumPy call per series
would cost more than its rows do.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise
from typing import Any, NamedTuple, cast

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.packing import find_symbol_range, unpack_symbols
from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.batches import expand_time_errors
from rokstad.delivery.messages import EntryBlock
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.formulas.expression import Program
from rokstad.formulas.register import Piece
from rokstad.formulas.rows import (
    INVALID,
    Rows,
    compute_many,
    compute_rows,
    concatenate_rows,
    convert_entries,
    convert_symbols,
    repeat_constants,
)
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block, TimeErrorRange


@dataclass(slots=True, eq=False)
class Chunk:
    """Rows of the installation `sensor`, which several formulas can share."""

    sensor: SensorInfo
    record: Block | EntryBlock
    time_errors: Sequence[TimeErrorRange] = ()

    def has_samples(self) -> bool:
        """Return whether any row has another state than `no_reading`."""
        if isinstance(self.record, EntryBlock):
            return True
        minimum, maximum = find_symbol_range(self.record.payload)
        return minimum <= maximum


class Task(NamedTuple):
    """The seconds `[start, end)` of `piece`. Each input's chunks are in order, and can overlap."""

    piece: Piece
    start: int
    end: int
    inputs: list[list[Chunk]]


# The rows of a task, and whether any row of its inputs is invalid.
Result = tuple[Rows, bool]


class _RadioRows:
    """The concatenated rows of radio blocks. Those of like sensors are converted together."""

    def __init__(self, chunks: Iterable[Chunk]) -> None:
        groups: dict[object, list[Chunk]] = defaultdict(list)
        for chunk in dict.fromkeys(chunks):
            if type(chunk.record) is Block:
                sensor = chunk.sensor
                groups[sensor.error_bound, sensor.valid_min, sensor.valid_max].append(chunk)
        # A row's index minus its second, by chunk.
        self.shifts: dict[Chunk, int] = {}
        parts, offset = [], 0
        for group in groups.values():
            starts = [each.record.start for each in group]
            counts = [each.record.end - each.record.start for each in group]
            for chunk, start, count in zip(group, starts, counts, strict=True):
                self.shifts[chunk], offset = offset - start, offset + count
            symbols = unpack_symbols([each.record.payload for each in group])
            parts.append(convert_symbols(group[0].sensor, _list_indices(starts, counts), symbols))
        self.rows = concatenate_rows(parts)

    def convert_chunk(self, chunk: Chunk) -> Rows:
        """Return the rows of one of the blocks, or of any entries."""
        sensor, record = chunk.sensor, chunk.record
        if isinstance(record, EntryBlock):
            return convert_entries(sensor, *record.unpack_rows())
        shift = self.shifts[chunk]
        rows = self.rows.select_rows(slice(record.start + shift, record.end + shift))
        if not chunk.time_errors:
            return rows
        run = sensor, record.start, record.end - record.start
        errors = expand_time_errors([run], {sensor.sensor_id: chunk.time_errors})
        return rows._replace(time_errors=errors)

    def locate_inputs(self, task: Task) -> list[list[int]] | None:
        """Return each input's (index, count) pairs, if it has a plain row for every second."""
        located = []
        for (sensor, max_age), chunks in zip(task.piece.inputs, task.inputs, strict=True):
            second, parts = task.start, list[int]()
            for chunk in chunks:
                record = chunk.record
                if second < (end := min(record.end, task.end)):
                    if second < record.start or chunk.time_errors or chunk not in self.shifts:
                        return None
                    parts += self.shifts[chunk] + second, end - second
                    second = end
            if second < task.end or (max_age and sensor.interval_seconds > 1):
                return None
            located.append(parts)
        return located


def compute_tasks(
    tasks: Sequence[Task], flags: AnnotationIndex | None, *, has_bounds: bool
) -> list[Result]:
    """Return the result of each of `tasks`. Flagged rows are invalid, and bounds can be NaN."""
    radio = _RadioRows(
        chunk
        for task in tasks
        for chunks in task.inputs
        for chunk in chunks
        if chunk.record.start < task.end
    )
    groups: dict[Program, dict[int, list[list[int]]]] = defaultdict(dict)
    others, results = [], dict[int, Result]()
    for index, task in enumerate(tasks):
        is_flagged = flags and any(
            flags.find_flagged_ranges(sensor, task.start - max_age, task.end)
            for sensor, max_age in task.piece.inputs
        )
        if not is_flagged and (located := radio.locate_inputs(task)):
            groups[task.piece.program][index] = located
        else:
            others.append((index, task, list(_join_inputs(task, radio, flags))))
    for group in groups.values():
        members = [tasks[index] for index in group]
        dense = _compute_dense(members, list(group.values()), radio.rows, has_bounds=has_bounds)
        results.update(zip(group, dense, strict=True))
    computed = compute_many([(t.piece, inputs, t.start, t.end) for _, t, inputs in others])
    for (index, _, inputs), rows in zip(others, computed, strict=True):
        results[index] = rows, any(INVALID in each.states for each in inputs)
    for index, task in enumerate(tasks) if flags else ():
        for sensor in task.piece.intermediates:
            assert flags is not None
            ranges = flags.find_flagged_ranges(sensor, task.start, task.end)
            results[index] = results[index][0].invalidate_ranges(ranges), results[index][1]
    return [results[index] for index in range(len(tasks))]


def _compute_dense(
    tasks: Sequence[Task], located: Sequence[list[list[int]]], source: Rows, *, has_bounds: bool
) -> Iterator[Result]:
    """Compute `tasks` of one program as one series, whose seconds are the indices of the rows."""
    counts = [each.end - each.start for each in tasks]
    offsets, inputs = list(accumulate(counts, initial=0)), []
    indices = np.arange(offsets[-1])
    parts = [each for column in zip(*located, strict=True) for task in column for each in task]
    seconds, values, bounds, states, _ = source.select_rows(_list_indices(parts[::2], parts[1::2]))
    for first in range(0, seconds.size, indices.size):
        part = slice(first, first + indices.size)
        own_bounds = bounds[part] if isinstance(bounds, np.ndarray) else bounds
        inputs.append(Rows(indices, values[part], own_bounds, states[part]))
    constants = repeat_constants([each.piece for each in tasks], counts)
    piece = tasks[0].piece._replace(constants=cast(Any, constants))
    _, values, bounds, states, _ = compute_rows(
        piece, inputs, 0, indices.size, has_bounds=has_bounds
    )
    has_invalid = INVALID in states
    for first, last in pairwise(offsets):
        part = slice(first, last)
        own_bounds = bounds[part] if isinstance(bounds, np.ndarray) else bounds
        yield (
            Rows(seconds[part], values[part], own_bounds, states[part]),
            has_invalid and any(INVALID in each.states[part] for each in inputs),
        )


def _join_inputs(task: Task, radio: _RadioRows, flags: AnnotationIndex | None) -> Iterator[Rows]:
    for (sensor, max_age), chunks in zip(task.piece.inputs, task.inputs, strict=True):
        parts, end = [], MIN_SECOND
        for chunk in (each for each in chunks if each.record.start < task.end):
            if (rows := radio.convert_chunk(chunk).clip_rows(end, MAX_SECOND)).seconds.size:
                parts.append(rows)
                end = int(rows.seconds[-1]) + 1
        ranges = flags.find_flagged_ranges(sensor, task.start - max_age, task.end) if flags else ()
        yield concatenate_rows(parts).invalidate_ranges(ranges)


def _list_indices(starts: Sequence[int], counts: Sequence[int]) -> IntArray:
    """Return the concatenation of `counts` consecutive integers from each of `starts`."""
    *offsets, total = accumulate(counts, initial=0)
    return np.arange(total) + np.subtract(starts, offsets).repeat(counts)
