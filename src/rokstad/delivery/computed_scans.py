"""The reads from which computed rows follow, and their evaluation. No I/O.

A `Scan` evaluates every row. A `TierRead` maps the aggregates of an affine formula's input, which
the tiers of the archive provide without a scan.
"""

import heapq
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.computed_rows import aggregate_rows
from rokstad.delivery.computed_spans import ComputedSpan
from rokstad.delivery.grids import Grid, find_indices
from rokstad.delivery.intervals import Intervals, decode_intervals
from rokstad.delivery.messages import ReadRequest
from rokstad.delivery.sparse_rows import (
    SparseIntervals,
    concatenate_intervals,
    decode_rows,
    decode_sparse_intervals,
    merge_repeated_rows,
)
from rokstad.formulas.evaluation import compute_values, is_affine
from rokstad.formulas.expression import Program
from rokstad.formulas.rows import (
    Rows,
    compute_many,
    compute_rows,
    concatenate_rows,
    convert_entries,
    convert_symbols,
    repeat_constants,
)
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range
from rokstad.storage.columns import decode_columns
from rokstad.storage.coverage import HOUR_SECONDS

# The number of readings in one scan, which takes about 40 bytes for each.
_SCAN_READINGS = 1 << 20
# The number of inputs that are read hour by hour, as the archive stores them.
_GROUP_INPUT_COUNT = 64
# The work of an input's span, in readings.
_SPAN_OVERHEAD_READINGS = 1000
# Spans with fewer rows than this on average are evaluated together.
_MAX_BATCHED_ROWS = 2000
# The number of intervals in one read of the tiers.
_TIER_READ_INTERVALS = 100_000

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
        requests: dict[tuple[str, bool], ReadRequest] = {}
        for key in sorted(sensors):
            link, _, start, end, is_entered = key
            if (link, is_entered) not in requests:
                revision = entry_revisions[link] if is_entered else None
                requests[link, is_entered] = ReadRequest(link, [], None, entry_revision=revision)
            requests[link, is_entered].add_span(sensors[key], start, end, flags)
        self.requests = list(requests.values())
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
            results = compute_many(arguments)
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
        parts, results = [], self.compute_valid_rows(replies, has_bounds=False)
        for (index, _), rows in zip(self.tasks, results, strict=True):
            if rows.seconds.size:
                starts, intervals = aggregate_rows(rows, grid)
                parts.append(IntervalPart(np.full(starts.size, index), starts, intervals))
        return parts


class TierRead(NamedTuple):
    """The `request` of the aggregates of the only inputs of `tasks`, which are on one link."""

    tasks: list[Task]
    request: ReadRequest

    def map_intervals(self, reply: bytes, grid: Grid) -> tuple[IntervalPart, list[Task]]:
        """Return the computed aggregates, and the tasks of the intervals that need a scan.

        Those have an extreme that gives no value, so that only some of their readings may be valid.
        """
        spans = [span for _, span in self.tasks]
        if self.request.entry_revision is None:
            indices = [find_indices(grid, span.start, span.end) for span in spans]
            counts: Sequence[int] = list(map(len, indices))
            starts = grid.list_starts(np.array([each.start for each in indices]), np.array(counts))
            bounds = [span.piece.inputs[0].sensor.error_bound for span in spans]
            intervals = decode_intervals([reply], bounds, counts)
        else:
            counts, starts, intervals = decode_sparse_intervals(reply)
        task_indices = np.repeat(np.arange(len(spans)), counts)
        first, mean, last = _map_statistics(spans, counts, task_indices, intervals)
        minimum, maximum = np.minimum(first, last), np.maximum(first, last)
        mapped = Intervals(minimum, mean.clip(minimum, maximum), maximum, *intervals[3:])
        span_indices = np.array([index for index, _ in self.tasks])[task_indices]
        needs_scan = np.isnan(mapped.mean) & (intervals.ok_count > intervals.invalid_count)
        if not needs_scan.any():
            return IntervalPart(span_indices, starts, mapped), []
        ranges: dict[int, list[Range]] = defaultdict(list)
        for task, start in zip(task_indices[needs_scan], starts[needs_scan].tolist(), strict=True):
            add_range(ranges[task], start, grid.get_start(grid.find_index(start) + 1))
        tasks = [
            (self.tasks[task][0], spans[task].clip_span(*each))
            for task, own_ranges in ranges.items()
            for each in own_ranges
        ]
        rows = np.flatnonzero(~needs_scan)
        return IntervalPart(span_indices[rows], starts[rows], mapped.select_rows(rows)), tasks


def find_flagged_ranges(
    flags: AnnotationIndex, span: ComputedSpan, sensors: Iterable[SensorInfo]
) -> list[Range]:
    """Return the seconds of `span` at which any of `sensors` is flagged."""
    ranges: list[Range] = []
    for sensor in sensors if flags.log else ():
        for each in flags.find_flagged_ranges(sensor, span.start, span.end):
            add_range(ranges, *each)
    return ranges


def plan_tier_reads(
    tasks: Iterable[Task], grid: Grid, flags: AnnotationIndex, entry_revisions: Mapping[str, int]
) -> tuple[list[TierRead], list[Task]]:
    """Return the reads of the affine `tasks`, and the other tasks."""
    reads, others = [], []
    # The reads that can take further spans, and their numbers of intervals.
    open_reads: dict[object, tuple[TierRead, int]] = {}
    for index, whole in tasks:
        if not is_affine(whole.piece.program):
            others.append((index, whole))
            continue
        sensor, radio_start = whole.piece.inputs[0].sensor, whole.radio_start
        # A request has one set of flags for an address, which other sensors may share.
        flagged = find_flagged_ranges(flags, whole, (whole.sensor, *whole.piece.intermediates))
        for start, end, is_entered in (
            (whole.start, radio_start, True),
            (radio_start, whole.end, False),
        ):
            if start >= end:
                continue
            key = sensor.link, is_entered, (flagged and tuple(flagged)) or None
            read, interval_count = open_reads.get(key, (None, _TIER_READ_INTERVALS))
            if read is None or interval_count >= _TIER_READ_INTERVALS:
                revision = entry_revisions[sensor.link] if is_entered else None
                read = TierRead([], ReadRequest(sensor.link, [], grid, entry_revision=revision))
                reads.append(read)
                interval_count = 0
            read.tasks.append((index, whole.clip_span(start, end)))
            read.request.add_span(sensor, start, end, flags)
            for each in flagged:
                add_range(read.request.flagged.setdefault(sensor.address, []), *each)
            open_reads[key] = read, interval_count + len(find_indices(grid, start, end))
    return reads, others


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
    offsets = accumulate((end - start for _, start, end in request.spans), initial=0)
    seconds: dict[Range, IntArray] = {}
    for (address, start, end), (first, last) in zip(request.spans, pairwise(offsets), strict=True):
        if (start, end) not in seconds:
            seconds[start, end] = np.arange(start, end)
        yield convert_symbols(
            request.sensors[address],
            seconds[start, end],
            symbols[first:last],
            request.flagged.get(address, ()),
            time_errors[0][first:last] if time_errors else None,
        )


def _decode_entries(request: ReadRequest, reply: bytes) -> Iterator[Rows]:
    rows = decode_rows(reply)
    offsets = pairwise(accumulate(rows.row_counts, initial=0))
    for (address, _, _), (first, last) in zip(request.spans, offsets, strict=True):
        columns = rows.seconds[first:last], rows.values[first:last]
        yield convert_entries(request.sensors[address], *columns, request.flagged.get(address, ()))


def _map_statistics(
    spans: Sequence[ComputedSpan], counts: Sequence[int], task_indices: IntArray, raw: Intervals
) -> FloatArray:
    """Return the formulas' values at the minima, means and maxima, with shape [3, intervals]."""
    groups: dict[Program, list[int]] = defaultdict(list)
    for index, span in enumerate(spans):
        groups[span.piece.program].append(index)
    statistics = np.array(raw[:3])
    for program, members in groups.items():
        rows = slice(None) if len(groups) == 1 else np.isin(task_indices, members)
        constants = repeat_constants(
            [spans[each].piece for each in members], [counts[each] for each in members]
        )
        statistics[:, rows] = compute_values(program, constants, [statistics[:, rows]], [0.0])
    return statistics
