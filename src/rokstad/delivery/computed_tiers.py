"""Aggregates of computed sensors from those of their inputs, which the tiers hold. No I/O.

A read divides its spans into cells. A cell is settled if its inputs' statistics imply its counts
and its mean, and if it cannot hide an extreme of its interval. The others are left to a finer read,
or to a scan.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from rokstad.arrays import BoolArray, IntArray
from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.computed_scans import IntervalPart, Task, build_requests, find_flagged_ranges
from rokstad.delivery.computed_spans import ComputedSpan
from rokstad.delivery.grids import FixedGrid, Grid, find_indices, list_edges
from rokstad.delivery.intervals import Intervals, decode_intervals
from rokstad.delivery.messages import ReadRequest
from rokstad.delivery.sparse_rows import (
    SparseIntervals,
    concatenate_intervals,
    decode_sparse_intervals,
    merge_repeated_rows,
)
from rokstad.formulas.evaluation import is_affine
from rokstad.formulas.expression import Program
from rokstad.formulas.rows import repeat_constants
from rokstad.formulas.summaries import summarize_values
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS, expand_runs, split_range
from rokstad.storage.range_arrays import count_seconds
from rokstad.storage.rollups import ROLLUP_SECONDS

# The number of inputs' cells in one read.
_READ_CELLS = 100_000
# A page with fewer readings than this takes under 0.2 s to scan, which gives exact means.
_MAX_SCANNED_READINGS = 4_000_000
# A shorter span is scanned, since a read of the tiers has the overhead of such a scan.
_MIN_SPAN_SECONDS = 6 * HOUR_SECONDS
# A scan takes less time for this many further seconds than for a further span.
_MAX_RESCANNED_SECONDS = HOUR_SECONDS
# With several inputs, each interval has a few spans that are scanned for its extremes. They are
# worth finding from the first of these steps on, and hourly cells suffice from the second on.
_MIN_PRUNED_STEP, _MIN_HOURLY_STEP = 4 * HOUR_SECONDS, 10 * DAY_SECONDS


def list_cell_grids(grid: Grid) -> list[Grid]:
    """Return the cells of the successive reads for a query with `grid`."""
    steps = (step for step in (HOUR_SECONDS, ROLLUP_SECONDS) if step < grid.step)
    return [grid, *map(FixedGrid, steps)]


def select_tasks(tasks: Sequence[Task], grid: Grid, cells: Grid) -> tuple[list[Task], list[Task]]:
    """Return the parts of `tasks` that gain from a read of `cells`, and the others."""
    selected: list[Task] = []
    others: list[Task] = []
    reading_count = sum((span.end - span.radio_start) * len(span.extents) for _, span in tasks)
    for index, span in tasks:
        is_mapped = cells is grid and is_affine(span.piece.program)
        # From this second on, every input has a row for each second.
        start = max(span.start, *(min(each.radio_start, span.end) for each in span.extents))
        if start > span.start:
            (selected if is_mapped else others).append((index, span.clip_span(span.start, start)))
        if start == span.end:
            continue
        if len(inputs := span.piece.inputs) == 1:
            is_useful = cells.step <= DAY_SECONDS
        else:
            has_hours = grid.step >= _MIN_HOURLY_STEP
            is_useful = cells is not grid and cells.step == (
                HOUR_SECONDS if has_hours else ROLLUP_SECONDS
            )
            is_useful &= grid.step >= _MIN_PRUNED_STEP
            is_useful &= all(sensor.interval_seconds == 1 for sensor, _ in inputs)
        is_long = reading_count > _MAX_SCANNED_READINGS and span.end - start >= _MIN_SPAN_SECONDS
        is_selected = is_mapped or (is_useful and is_long and cells.step >= ROLLUP_SECONDS)
        (selected if is_selected else others).append((index, span.clip_span(start, span.end)))
    return selected, others


def divide_cells(tasks: Iterable[Task], cells: Grid) -> Iterator[list[Task]]:
    """Yield the tasks of reads of bounded size."""
    read: list[Task] = []
    cell_count = 0
    for index, span in tasks:
        input_count = len(span.extents)
        length = max(_READ_CELLS // input_count, 1) * cells.step
        is_short = span.end - span.start <= length or span.start < span.radio_start
        for start, end in [span[1:3]] if is_short else split_range(span.start, span.end, length):
            if cell_count >= _READ_CELLS:
                yield read
                read, cell_count = [], 0
            read.append((index, span.clip_span(start, end)))
            cell_count += ((end - start) // cells.step + 1) * input_count
    if read:
        yield read


class _Cells(NamedTuple):
    """The cells of some tasks, and for each input its aggregates in them."""

    task_indices: IntArray
    starts: IntArray
    ends: IntArray
    inputs: list[Intervals]


class TierRead:
    """Reads the aggregates of the inputs of `tasks`, per cell."""

    def __init__(
        self,
        cells: Grid,
        tasks: Sequence[Task],
        flags: AnnotationIndex,
        entry_revisions: Mapping[str, int],
    ) -> None:
        self.tasks, self._cells, self._flags = tasks, cells, flags
        # By task and input.
        self._keys = [
            [
                (sensor.link, sensor.address, span.start, span.end, span.start < span.radio_start)
                for sensor, _ in span.piece.inputs
            ]
            for _, span in tasks
        ]
        sensors = {
            key: sensor
            for (_, span), keys in zip(tasks, self._keys, strict=True)
            for (sensor, _), key in zip(span.piece.inputs, keys, strict=True)
        }
        self.requests = build_requests(sensors, cells, flags, entry_revisions)
        self.row_count = sum((end - start) // cells.step for _, _, start, end, _ in sensors)

    def settle_cells(
        self, replies: Sequence[bytes], grid: Grid
    ) -> tuple[list[IntervalPart], list[Task]]:
        """Return the aggregates of the settled cells per interval, and the tasks of the others."""
        tables = [self._decode_reply(*each) for each in zip(self.requests, replies, strict=True)]
        keys = (
            (r.link, *span, r.entry_revision is not None) for r in self.requests for span in r.spans
        )
        counts = [count for table in tables for count in table.row_counts]
        locations = dict(
            zip(keys, zip(accumulate(counts, initial=0), counts, strict=False), strict=True)
        )
        all_starts = np.concatenate([each.starts for each in tables])
        table = concatenate_intervals([each.intervals for each in tables])
        groups: dict[Program, list[int]] = defaultdict(list)
        for index, (_, span) in enumerate(self.tasks):
            groups[span.piece.program].append(index)
        parts, remaining = [], list[Task]()
        for members in groups.values():
            # With shape [2, inputs, tasks].
            firsts, lengths = np.array([[locations[k] for k in self._keys[i]] for i in members]).T
            rows = [expand_runs(each, lengths[0], 1) for each in firsts]
            if not rows[0].size:
                continue
            task_indices, starts = np.repeat(members, lengths[0]), all_starts[rows[0]]
            span_starts, span_ends = np.array([each[1][1:3] for each in self.tasks])[task_indices].T
            ends = np.minimum(_find_interval_edges(self._cells, starts)[1], span_ends)
            starts, inputs = np.maximum(starts, span_starts), list(map(table.select_rows, rows))
            cells = _Cells(task_indices, starts, ends, inputs)
            part, is_settled = self._settle_group(members, lengths[0], cells, grid)
            parts.append(part)
            remaining += self._list_tasks(cells, ~is_settled)
        return parts, remaining

    def _decode_reply(self, request: ReadRequest, reply: bytes) -> SparseIntervals:
        if request.entry_revision is not None:
            return decode_sparse_intervals(reply)
        indices = [find_indices(self._cells, start, end) for _, start, end in request.spans]
        counts = list(map(len, indices))
        starts = self._cells.list_starts(np.array([e.start for e in indices]), np.array(counts))
        bounds = [request.sensors[address].error_bound for address, _, _ in request.spans]
        return SparseIntervals(counts, starts, decode_intervals([reply], bounds, counts))

    def _settle_group(
        self, members: list[int], counts: IntArray, cells: _Cells, grid: Grid
    ) -> tuple[IntervalPart, BoolArray]:
        """`members` are the tasks of one program, and `counts` their numbers of cells."""
        spans, first = [self.tasks[each][1] for each in members], cells.inputs[0]
        bounds = np.array([_list_bounds(span) for span in spans]).T.repeat(counts, axis=1)
        constants = repeat_constants([span.piece for span in spans], counts.tolist())
        statistics = [(each.minimum, each.mean, each.maximum) for each in cells.inputs]
        summary = summarize_values(spans[0].piece.program, constants, statistics, list(bounds))
        seconds, void_seconds = (
            cells.ends - cells.starts,
            self._count_void_seconds(spans, counts, cells),
        )
        is_empty = (first.ok_count == first.invalid_count) | (void_seconds == seconds)
        is_settled = is_empty | (summary.is_known & (void_seconds == 0))
        for each in cells.inputs if len(cells.inputs) > 1 else ():
            is_settled &= (each.ok_count - each.invalid_count == seconds) & (each.time_error == 0)
        starts, ends = _find_interval_edges(grid, cells.starts)
        is_settled &= cells.ends <= ends
        is_first = (np.diff(starts, prepend=0) != 0) | (
            np.diff(cells.task_indices, prepend=-1) != 0
        )
        columns = np.where(is_settled & ~is_empty, summary[1:], np.nan)
        lowest, minimum, mean, maximum, highest = columns
        if len(cells.inputs) > 1:
            first_rows, group_indices = np.flatnonzero(is_first), np.cumsum(is_first) - 1
            is_settled &= ~(lowest < np.fmin.reduceat(minimum, first_rows)[group_indices])
            is_settled &= ~(highest > np.fmax.reduceat(maximum, first_rows)[group_indices])
        if not is_settled.all() and not is_affine(spans[0].piece.program):
            is_settled &= _measure_settled_runs(cells, is_settled) > _MAX_RESCANNED_SECONDS
        # Those of a settled cell are exact, or within the extremes of another cell.
        invalid_count = np.where(is_empty, first.ok_count, first.invalid_count)
        intervals = first._replace(
            minimum=lowest, mean=mean, maximum=highest, invalid_count=invalid_count
        )
        span_indices = np.array([index for index, _ in self.tasks])[cells.task_indices]
        if not is_settled.all():
            rows = np.flatnonzero(is_settled)
            span_indices, starts, intervals = (
                span_indices[rows],
                starts[rows],
                intervals.select_rows(rows),
            )
        is_repeated = (np.diff(span_indices, prepend=-1) == 0) & (np.diff(starts, prepend=0) == 0)
        intervals = merge_repeated_rows(intervals, is_repeated)
        return IntervalPart(span_indices[~is_repeated], starts[~is_repeated], intervals), is_settled

    def _count_void_seconds(
        self, spans: Sequence[ComputedSpan], counts: IntArray, cells: _Cells
    ) -> IntArray:
        """Return the seconds of each cell at which a flag or a missing constant voids a value."""
        void_seconds = np.zeros_like(cells.starts)
        for span, end, count in zip(spans, counts.cumsum().tolist(), counts.tolist(), strict=True):
            ranges = find_flagged_ranges(
                self._flags, span, (span.sensor, *span.piece.intermediates)
            )
            if any(map(math.isnan, span.piece.constants)):
                ranges = [(span.start, span.end)]
            if ranges and count:
                rows = slice(end - count, end)
                edges = np.column_stack([cells.starts[rows], cells.ends[rows]]).ravel()
                void_seconds[rows] = count_seconds(ranges, edges)[::2]
        return void_seconds

    def _list_tasks(self, cells: _Cells, is_selected: BoolArray) -> Iterator[Task]:
        """Yield a task for each run of selected cells."""
        tasks, starts, ends = (each[is_selected] for each in cells[:3])
        is_first = (np.diff(tasks, prepend=-1) != 0) | (starts != np.roll(ends, 1))
        runs = tasks[is_first], starts[is_first], ends[np.roll(is_first, -1)]
        for task, start, end in zip(*(each.tolist() for each in runs), strict=True):
            yield self.tasks[task][0], self.tasks[task][1].clip_span(start, end)


def _measure_settled_runs(cells: _Cells, is_settled: BoolArray) -> IntArray:
    """Return the seconds of the run of settled cells that each settled cell is in."""
    is_first = (
        ~is_settled | ~np.roll(is_settled, 1) | (np.diff(cells.task_indices, prepend=-1) != 0)
    )
    lengths = np.add.reduceat(cells.ends - cells.starts, np.flatnonzero(is_first))
    return np.asarray(lengths[np.cumsum(is_first) - 1])


def _list_bounds(span: ComputedSpan) -> list[float]:
    return [each.error_bound * (span.radio_start == span.start) for each, _ in span.piece.inputs]


def _find_interval_edges(grid: Grid, seconds: IntArray) -> tuple[IntArray, IntArray]:
    """Return the start and the end of the interval of each of `seconds`."""
    if isinstance(grid, FixedGrid):
        starts = seconds - (seconds - grid.origin) % grid.step
        return starts, starts + grid.step
    edges = list_edges(grid, find_indices(grid, int(seconds.min()), int(seconds.max()) + 1))
    indices = edges.searchsorted(seconds, "right")
    return edges[indices - 1], edges[indices]
