"""Scans, which read the inputs of computed sensors and evaluate every row. No I/O."""

import heapq
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cache
from itertools import accumulate, pairwise
from operator import itemgetter
from typing import NamedTuple

import numpy as np

from rokstad.arrays import IntArray
from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.computed_rows import aggregate_rows
from rokstad.delivery.computed_spans import ComputedSpan
from rokstad.delivery.grids import Grid
from rokstad.delivery.intervals import Intervals
from rokstad.delivery.messages import ReadRequest
from rokstad.delivery.sparse_rows import (
    SparseIntervals,
    concatenate_intervals,
    decode_rows,
    merge_repeated_rows,
)
from rokstad.formulas.rows import (
    Rows,
    compute_many,
    compute_rows,
    concatenate_rows,
    convert_entries,
    convert_runs,
)
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range
from rokstad.storage.columns import decode_columns
from rokstad.storage.coverage import HOUR_SECONDS

# The number of readings in one scan. A node maps an array of 4 MiB anew each time, page by page.
_SCAN_READINGS = 500_000
# The number of inputs that are read hour by hour, as the archive stores them.
_GROUP_INPUT_COUNT = 64
# The work of an input's span, in readings.
_SPAN_OVERHEAD_READINGS = 1000
# Spans with fewer rows than this on average are evaluated together.
_MAX_BATCHED_ROWS = 50_000

# The index of a span in a page, and a part of that span.
Task = tuple[int, ComputedSpan]
# An input's link, address, start and end, and whether its entries are read.
_ReadKey = tuple[str, int, int, int, bool]


class IntervalPart(NamedTuple):
    """Some aggregates of a page, each with the index of its span and its interval's start."""

    span_indices: IntArray
    starts: IntArray
    intervals: Intervals


class Scan:
    """Reads the inputs of `tasks`. `entry_revisions` is by link."""

    def __init__(
        self, tasks: Sequence[Task], flags: AnnotationIndex, entry_revisions: Mapping[str, int]
    ) -> None:
        self.tasks, self._flags = tasks, flags
        # By task and input.
        self._keys = [list(_list_read_keys(span)) for _, span in tasks]
        sensors = {
            key: each.sensor
            for (_, span), task_keys in zip(tasks, self._keys, strict=True)
            for each, keys in zip(span.piece.inputs, task_keys, strict=True)
            for key in keys
        }
        self.requests = build_requests(sensors, None, flags, entry_revisions)
        self.row_count = sum(span.count_rows() * len(span.extents) for _, span in tasks)

    def compute_rows(self, replies: Sequence[bytes], *, has_bounds: bool = True) -> list[Rows]:
        """Return the rows of each task, given the reply to each of `requests`."""
        inputs: dict[_ReadKey, Rows] = {}
        for request, reply in zip(self.requests, replies, strict=True):
            is_entered = request.entry_revision is not None
            spans = (_decode_entries if is_entered else _decode_readings)(request, reply)
            for span, rows in zip(request.spans, spans, strict=True):
                inputs[(request.link, *span, is_entered)] = rows
        arguments = [
            (piece, [concatenate_rows([inputs[k] for k in keys]) for keys in task_keys], start, end)
            for (_, (_, start, end, piece, _)), task_keys in zip(
                self.tasks, self._keys, strict=True
            )
        ]
        if sum(each.seconds.size for each in inputs.values()) < _MAX_BATCHED_ROWS * len(inputs):
            results = compute_many(arguments, has_bounds=has_bounds)
        else:
            results = [compute_rows(*each, has_bounds=has_bounds) for each in arguments]
        return [
            rows.invalidate_ranges(find_flagged_ranges(self._flags, span, span.piece.intermediates))
            for (_, span), rows in zip(self.tasks, results, strict=True)
        ]

    def compute_valid_rows(self, replies: Sequence[bytes], *, has_bounds: bool) -> list[Rows]:
        """Like `compute_rows`, with the flags of the computed sensors themselves applied too."""
        results = self.compute_rows(replies, has_bounds=has_bounds)
        return [
            rows.invalidate_ranges(find_flagged_ranges(self._flags, span, [span.sensor]))
            for (_, span), rows in zip(self.tasks, results, strict=True)
        ]

    def compute_intervals(self, replies: Sequence[bytes], grid: Grid) -> list[IntervalPart]:
        """Like `compute_rows`, as aggregates."""
        results = self.compute_valid_rows(replies, has_bounds=False)
        tasks = [
            (i, rows) for (i, _), rows in zip(self.tasks, results, strict=True) if rows.seconds.size
        ]
        if not tasks:
            return []
        span_indices, parts = zip(*tasks, strict=True)
        counts, starts, intervals = aggregate_rows(parts, grid)
        return [IntervalPart(np.repeat(span_indices, counts), starts, intervals)]


def build_requests(
    sensors: Mapping[_ReadKey, SensorInfo],
    grid: Grid | None,
    flags: AnnotationIndex,
    entry_revisions: Mapping[str, int],
) -> list[ReadRequest]:
    """Return the requests of the keys of `sensors`: for each link, one of each kind of rows."""
    requests: dict[tuple[str, bool], ReadRequest] = {}
    for key in sorted(sensors, key=itemgetter(2, 3, 1)):
        link, _, start, end, is_entered = key
        if (link, is_entered) not in requests:
            revision = entry_revisions[link] if is_entered else None
            requests[link, is_entered] = ReadRequest(link, [], grid, entry_revision=revision)
        requests[link, is_entered].add_span(sensors[key], start, end, flags)
    return list(requests.values())


def find_flagged_ranges(
    flags: AnnotationIndex, span: ComputedSpan, sensors: Iterable[SensorInfo]
) -> list[Range]:
    """Return the seconds of `span` at which any of `sensors` is flagged."""
    ranges: list[Range] = []
    for sensor in sensors if flags.log else ():
        for each in flags.find_flagged_ranges(sensor, span.start, span.end):
            add_range(ranges, *each)
    return ranges


def divide_tasks(tasks: Iterable[Task]) -> Iterator[list[Task]]:
    """Yield the tasks of scans of bounded size. The parts of each task stay in time order."""
    scan: list[Task] = []
    reading_count = 0
    for group, input_count in _group_tasks(tasks):
        window = max(_SCAN_READINGS // (input_count * HOUR_SECONDS), 1) * HOUR_SECONDS
        parts = (_split_task(task, window) for task in group)
        last_window_index = None
        for window_index, task, row_count in heapq.merge(*parts, key=lambda part: part[0]):
            weight = (row_count + _SPAN_OVERHEAD_READINGS) * len(task[1].piece.inputs)
            limit = _SCAN_READINGS * (2 if window_index == last_window_index else 1)
            if scan and reading_count + weight > limit:
                yield scan
                scan, reading_count = [], 0
            scan.append(task)
            reading_count, last_window_index = reading_count + weight, window_index
    if scan:
        yield scan


def merge_intervals(parts: Sequence[IntervalPart], span_count: int) -> SparseIntervals:
    """Return the rows of a page. Several of `parts` can contribute to one."""
    if len(parts) == 1:
        span_indices, starts, intervals = parts[0]
    else:
        no_rows = np.empty(0, np.int64)
        span_indices = np.concatenate([no_rows, *(each.span_indices for each in parts)])
        starts = np.concatenate([no_rows, *(each.starts for each in parts)])
        empty = Intervals(np.empty(0), np.empty(0), np.empty(0), *[no_rows] * 7)
        intervals = concatenate_intervals([empty, *(each.intervals for each in parts)])
    index_steps, start_steps = np.diff(span_indices), np.diff(starts)
    if ((index_steps < 0) | ((index_steps == 0) & (start_steps <= 0))).any():
        order = np.lexsort((starts, span_indices))
        span_indices, starts = span_indices[order], starts[order]
        is_repeated = np.append(False, (np.diff(span_indices) == 0) & (np.diff(starts) == 0))
        intervals = merge_repeated_rows(intervals.select_rows(order), is_repeated)
        span_indices, starts = span_indices[~is_repeated], starts[~is_repeated]
    row_counts = np.bincount(span_indices, minlength=span_count).tolist()
    return SparseIntervals(row_counts, starts, intervals)


def _group_tasks(tasks: Iterable[Task]) -> Iterator[tuple[list[Task], int]]:
    group: list[Task] = []
    input_count = 0
    for task in tasks:
        if input_count >= _GROUP_INPUT_COUNT:
            yield group, input_count
            group, input_count = [], 0
        group.append(task)
        input_count += len(task[1].piece.inputs)
    if group:
        yield group, input_count


def _split_task(task: Task, window: int) -> Iterator[tuple[int, Task, int]]:
    index, span = task
    for start, end, row_count in span.split_span(window):
        yield start // window, (index, span.clip_span(start, end)), row_count


def _list_read_keys(span: ComputedSpan) -> Iterator[list[_ReadKey]]:
    for (sensor, max_age), (radio_start, entries) in zip(
        span.piece.inputs, span.extents, strict=True
    ):
        keys, start = [], span.start - max_age
        if sensor.interval_seconds == 1 and radio_start <= span.start:
            start = span.start
        if entries and (first := max(start, entries[0].start)) < (
            last := min(span.end, entries[-1].end)
        ):
            keys.append((sensor.link, sensor.address, first, last, True))
        if (first := max(start, radio_start)) < span.end:
            keys.append((sensor.link, sensor.address, first, span.end, False))
        yield keys


def _decode_readings(request: ReadRequest, reply: bytes) -> Iterator[Rows]:
    symbols, *time_errors = decode_columns(reply)
    list_seconds = cache(np.arange)
    runs = [(request.sensors[address], list_seconds(*period)) for address, *period in request.spans]
    parts = convert_runs(runs, symbols, time_errors[0] if time_errors else None)
    for (sensor, _), rows in zip(runs, parts, strict=True):
        yield rows.invalidate_ranges(request.flagged.get(sensor.address, ()))


def _decode_entries(request: ReadRequest, reply: bytes) -> Iterator[Rows]:
    rows = decode_rows(reply)
    offsets = pairwise(accumulate(rows.row_counts, initial=0))
    for (address, _, _), (first, last) in zip(request.spans, offsets, strict=True):
        columns = rows.seconds[first:last], rows.values[first:last]
        yield convert_entries(request.sensors[address], *columns, request.flagged.get(address, ()))
