"""Queries of computed sensors, which the consumer's node evaluates from the inputs' owners."""

import asyncio
import sys
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext
from functools import partial
from typing import TypeVar

from rokstad.context.node_context import NodeContext
from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.computed_rows import convert_rows
from rokstad.delivery.computed_scans import (
    IntervalPart,
    Scan,
    Task,
    divide_tasks,
    merge_intervals,
)
from rokstad.delivery.computed_spans import ComputedPlan, build_extent_request, clip_spans
from rokstad.delivery.computed_tiers import TierRead, divide_cells, list_cell_grids, select_tasks
from rokstad.delivery.grids import Grid
from rokstad.delivery.messages import ReadRequest
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.remote_reads import read_from_owner
from rokstad.delivery.serving.workers import WorkerPool
from rokstad.delivery.sparse_rows import encode_intervals, encode_rows
from rokstad.formulas.register import Piece, get_formula_index
from rokstad.formulas.rows import Rows, concatenate_rows
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range

_Result = TypeVar("_Result")
_Read = TypeVar("_Read", Scan, TierRead)

# The reads of inputs that a node runs at once for large queries. Each holds up to 40 MB.
_MAX_RUNNING_READS = 6


class ComputedReader:
    """Plans and reads computed sensors. It keeps nothing between calls."""

    def __init__(
        self, context: NodeContext, small_workers: WorkerPool, large_workers: WorkerPool
    ) -> None:
        self.context = context
        self.workers, self._large_workers = small_workers, large_workers
        self._large_slots = asyncio.Semaphore(_MAX_RUNNING_READS)

    async def plan_reads(
        self,
        sensors: Sequence[SensorInfo],
        period: Range,
        entry_revisions: dict[str, int] | None = None,
    ) -> ComputedPlan:
        """Return the spans of `sensors`, or raise UnavailableError unless all inputs answer."""
        pieces = await self.list_pieces(sensors)
        run_sized = partial(self.workers.run_sized, sensor_count=len(sensors))
        request = await run_sized(build_extent_request, sensors, pieces, period)
        request.entry_revisions = entry_revisions
        replies = await calls.gather_from_owners(self.context, calls.EXTENTS, request)
        return await run_sized(ComputedPlan, sensors, pieces, replies, period)

    async def list_pieces(self, sensors: Sequence[SensorInfo]) -> list[Sequence[Piece]]:
        """Return the pieces of each of `sensors`. The first use of an index scans the inventory."""
        index = get_formula_index(self.context.configuration.links)
        return await self.workers.run_sized(
            lambda: list(map(index.list_pieces, sensors)),
            sensor_count=len(sensors) if all(map(index.is_resolved, sensors)) else sys.maxsize,
        )

    async def read_page(
        self, plan: ComputedPlan, request: ReadRequest, flags: AnnotationIndex, *, is_large: bool
    ) -> bytes:
        """Return the reply that an owner would give if it stored the computed rows."""
        tasks = [
            (index, span)
            for index, (address, start, end) in enumerate(request.spans)
            for span in clip_spans(plan.spans[request.link, address], start, end)
        ]
        workers = self._large_workers if is_large else self.workers
        if request.grid is not None:
            parts = await self._read_intervals(plan, tasks, request.grid, flags, is_large)
            return await workers.run_sized(
                lambda: encode_intervals(merge_intervals(parts, len(request.spans))),
                sensor_count=len(parts),
                row_count=sum(each.starts.size for each in parts),
            )
        spans: list[list[Rows]] = [[] for _ in request.spans]
        async for scan, results in self.run_scans(plan, tasks, flags, Scan.compute_rows, is_large):
            for (index, _), rows in zip(scan.tasks, results, strict=True):
                spans[index].append(rows)
        return await workers.run_sized(
            lambda: encode_rows(convert_rows(list(map(concatenate_rows, spans)))),
            row_count=sum(rows.seconds.size for span in spans for rows in span),
        )

    def run_scans(
        self,
        plan: ComputedPlan,
        tasks: Iterable[Task],
        flags: AnnotationIndex,
        evaluate: Callable[[Scan, Sequence[bytes]], _Result],
        is_large: bool,
    ) -> AsyncIterator[tuple[Scan, _Result]]:
        """Yield the scans of `tasks` in order, each with the result of `evaluate`."""
        create_scan = partial(Scan, flags=flags, entry_revisions=plan.entry_revisions)
        return self._run_reads(divide_tasks(tasks), create_scan, evaluate, is_large)

    async def _read_intervals(
        self,
        plan: ComputedPlan,
        tasks: list[Task],
        grid: Grid,
        flags: AnnotationIndex,
        is_large: bool,
    ) -> list[IntervalPart]:
        workers, parts = self._large_workers if is_large else self.workers, []
        settle_cells = partial(TierRead.settle_cells, grid=grid)
        for cells in list_cell_grids(grid):
            selected, tasks = await workers.run_sized(
                select_tasks, tasks, grid, cells, sensor_count=len(tasks)
            )
            create_read = partial(
                TierRead, cells, flags=flags, entry_revisions=plan.entry_revisions
            )
            async for _, (settled, others) in self._run_reads(
                divide_cells(selected, cells), create_read, settle_cells, is_large
            ):
                parts += settled
                tasks += others
        evaluate = partial(Scan.compute_intervals, grid=grid)
        async for _, scanned in self.run_scans(plan, tasks, flags, evaluate, is_large):
            parts += scanned
        return parts

    async def _run_reads(
        self,
        batches: Iterable[list[Task]],
        create_read: Callable[[list[Task]], _Read],
        evaluate: Callable[[_Read, Sequence[bytes]], _Result],
        is_large: bool,
    ) -> AsyncIterator[tuple[_Read, _Result]]:
        workers = self._large_workers if is_large else self.workers

        async def run_read(tasks: list[Task]) -> tuple[_Read, _Result]:
            async with self._acquire_slot(is_large):
                read = await workers.run_sized(create_read, tasks, sensor_count=len(tasks))
                replies = await self._read_inputs(read.requests, is_large)
                sizes = {"sensor_count": len(tasks), "row_count": read.row_count}
                return read, await workers.run_sized(evaluate, read, replies, **sizes)

        running: deque[asyncio.Task[tuple[_Read, _Result]]] = deque()
        try:
            for tasks in batches:
                running.append(asyncio.create_task(run_read(tasks)))
                if len(running) >= _MAX_RUNNING_READS:
                    yield await running[0]
                    running.popleft()
            while running:
                yield await running[0]
                running.popleft()
        finally:
            calls.discard_tasks(running)

    async def _read_inputs(self, requests: Sequence[ReadRequest], is_large: bool) -> list[bytes]:
        reads = [
            asyncio.create_task(read_from_owner(self.context, each, is_large=is_large))
            for each in requests
        ]
        try:
            return [await each for each in reads]
        finally:
            calls.discard_tasks(reads)

    def _acquire_slot(self, is_large: bool) -> AbstractAsyncContextManager[None]:
        return self._large_slots if is_large else nullcontext()
