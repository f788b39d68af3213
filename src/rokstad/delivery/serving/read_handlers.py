"""A node's answers to the requests of queries for stored readings."""

import asyncio
import time
from functools import partial

from msgspec.structs import replace

from rokstad.context.node_context import NodeContext
from rokstad.delivery import reader
from rokstad.delivery.entry_pages import read_sparse_page
from rokstad.delivery.messages import ReadRequest
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.owned import ServedLinks
from rokstad.delivery.serving.read_scheduler import ReadScheduler
from rokstad.delivery.serving.workers import WorkerPool
from rokstad.errors import UnavailableError
from rokstad.series.stored import SpanPlan, StoredSeries
from rokstad.series.view import SeriesView

# A plan takes time for each gap, so a read lets replication run at this interval.
_PLANNING_SLICE_SECONDS = 0.005
# The number of spans that are planned between two readings of the clock.
_PLANNED_SPAN_COUNT = 16


class ReadHandlers:
    """Serves readings. A durable block is right whoever serves it, so there is no barrier."""

    def __init__(
        self,
        context: NodeContext,
        served: ServedLinks,
        stream_workers: WorkerPool,
        scheduler: ReadScheduler,
    ) -> None:
        self._context = context
        self._store = context.store
        self._served = served
        self._stream_workers = stream_workers
        self._scheduler = scheduler
        calls.READ.register_handler(context.transport, self.answer_read)
        calls.LARGE_READ.register_handler(
            context.transport, partial(self.answer_read, is_large=True)
        )
        calls.STORED_ENDS.register_handler(context.transport, self._answer_stored_ends)

    async def _answer_stored_ends(self, links: list[str]) -> dict[str, list[int]]:
        inventory = self._context.configuration.links

        def read_ends(link: str) -> list[int]:
            stored = self._store.get_summary(link)
            summary = SeriesView(inventory[link], stored).select_summary(stored)
            return [StoredSeries(sensor, summary).get_stored_end() for sensor in inventory[link]]

        return {
            link: await self._stream_workers.run_function(read_ends, link)
            for link in inventory.keys() & links & set(self._store.get_links())
        }

    async def answer_read(self, request: ReadRequest, *, is_large: bool = False) -> bytes:
        if request.entry_revision is not None:
            entries = self._served.get_link(request.link).entries
            steps = read_sparse_page(await entries.create_reader(request.entry_revision), request)
            return await self._scheduler.execute_steps(request.read_id, steps, is_large=is_large)
        plans: list[SpanPlan] = []
        deadline = time.monotonic() + _PLANNING_SLICE_SECONDS
        for offset in range(0, len(request.spans), _PLANNED_SPAN_COUNT):
            if time.monotonic() >= deadline:
                await asyncio.sleep(0)
                deadline = time.monotonic() + _PLANNING_SLICE_SECONDS
            spans = request.spans[offset : offset + _PLANNED_SPAN_COUNT]
            plans += self._plan_read(replace(request, spans=spans))
        read = reader.PlannedRead(
            request.link, plans, request.grid, request.flagged, request.read_id
        )
        return await self._scheduler.execute_read(read, is_large=is_large)

    def _plan_read(self, request: ReadRequest) -> list[SpanPlan]:
        served = self._served.get_link(request.link)
        if not served.source.may_serve_rows(self._context.configuration):
            raise UnavailableError("its owner lacks the latest change of its devices")
        start = min((span[1] for span in request.spans), default=0)
        is_complete = served.owned.is_complete_from(start)
        return served.source.plan_spans(request, has_read_quorum=is_complete)
