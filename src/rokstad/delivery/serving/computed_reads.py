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
    plan_tier_reads,
)
from rokstad.delivery.computed_spans import ComputedPlan, build_extent_request, clip_spans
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

# The scans that a node runs at once for large queries. Each holds up to 80 MB.
_MAX_RUNNING_SCANS = 6


class ComputedReader:
    """Plans and reads computed sensors. It keeps nothing between calls."""

    def __init__(
        self, context: NodeContext, small_workers: WorkerPool, large_workers: WorkerPool
    ) -> None:
        self.context = context
        self.workers, self._large_workers = small_workers, large_workers
        self._large_slots = asyncio.Semaphore(_MAX_RUNNING_SCANS)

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

    async def run_scans(
        self,
        plan: ComputedPlan,
        tasks: Iterable[Task],
        flags: AnnotationIndex,
        evaluate: Callable[[Scan, Sequence[bytes]], _Result],
        is_large: bool,
    ) -> AsyncIterator[tuple[Scan, _Result]]:
        """Yield the scans of `tasks` in order, each with the result of `evaluate`."""
        workers = self._large_workers if is_large else self.workers

        async def run_scan(scan_tasks: list[Task]) -> tuple[Scan, _Result]:
            async with self._acquire_slot(is_large):
                arguments = scan_tasks, flags, plan.entry_revisions
                scan = await workers.run_sized(Scan, *arguments, sensor_count=len(scan_tasks))
                replies = await self._read_inputs(scan.requests, is_large)
                sizes = {"sensor_count": len(scan_tasks), "row_count": scan.row_count}
                return scan, await workers.run_sized(evaluate, scan, replies, **sizes)

        running: deque[asyncio.Task[tuple[Scan, _Result]]] = deque()
        try:
            for scan_tasks in divide_tasks(tasks):
                running.append(asyncio.create_task(run_scan(scan_tasks)))
                if len(running) >= _MAX_RUNNING_SCANS:
                    yield await running[0]
                    running.popleft()
            while running:
                yield await running[0]
                running.popleft()
        finally:
            calls.discard_tasks(running)

    async def _read_intervals(
        self,
        plan: ComputedPlan,
        tasks: list[Task],
        grid: Grid,
        flags: AnnotationIndex,
        is_large: bool,
    ) -> list[IntervalPart]:
        workers, parts = self._large_workers if is_large else self.workers, []
        reads, tasks = await workers.run_sized(
            plan_tier_reads, tasks, grid, flags, plan.entry_revisions, sensor_count=len(tasks)
        )
        replies = await self._read_inputs([each.request for each in reads], is_large)
        for read, reply in zip(reads, replies, strict=True):
            part, others = await workers.run_sized(
                read.map_intervals, reply, grid, row_count=len(reply) // 8
            )
            parts.append(part)
            tasks += others
        evaluate = partial(Scan.compute_intervals, grid=grid)
        async for _, scanned in self.run_scans(plan, tasks, flags, evaluate, is_large):
            parts += scanned
        return parts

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
