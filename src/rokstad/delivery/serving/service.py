"""Streams and range queries over the links of all owners."""

import asyncio
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable, Sequence
from contextlib import closing
from itertools import chain
from typing import Literal

import pyarrow as pa

from rokstad.context.documents import Document, DocumentHandle
from rokstad.context.node_context import NodeContext
from rokstad.delivery.annotations import Annotation, AnnotationIndex, upgrade_annotations
from rokstad.delivery.batches import RowOptions
from rokstad.delivery.entry_pages import SharedIntervals, SparsePage
from rokstad.delivery.grids import Grid
from rokstad.delivery.messages import GatherRequest, ReadRequest
from rokstad.delivery.packed_readings import PACKED_SCHEMA
from rokstad.delivery.query import Page, QueryPlan, Segment, is_wide_query
from rokstad.delivery.schemas import READING_SCHEMA, State
from rokstad.delivery.selection import Catalog, SelectedDevice, group_addresses
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.computed_answers import ComputedAnswers
from rokstad.delivery.serving.computed_reads import ComputedReader
from rokstad.delivery.serving.entry_reads import EntryAnswers
from rokstad.delivery.serving.following import StreamFollower
from rokstad.delivery.serving.gather_handlers import GatherHandlers
from rokstad.delivery.serving.installation_reports import register_report_handler
from rokstad.delivery.serving.owned import ServedLinks
from rokstad.delivery.serving.poll_handler import PollHandler
from rokstad.delivery.serving.read_handlers import ReadHandlers
from rokstad.delivery.serving.read_scheduler import MAX_RUNNING_READS, ReadScheduler
from rokstad.delivery.serving.remote_reads import read_from_owner
from rokstad.delivery.serving.shared_streams import SharedStreams
from rokstad.delivery.serving.short_reads import register_short_read_handler
from rokstad.delivery.serving.workers import WorkerPool
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.processes import wait_for_period
from rokstad.protocol.inventory import SensorInfo, is_radio_link

# Each has up to a megabyte, and can be read by another owner or replica.
_PREFETCHED_PAGE_COUNT = 6
# Aggregates take as long to build as to encode, so the next page is built meanwhile.
_BUILT_PAGE_COUNT = 2
# Some are left when the most reads are running, to build and encode the pages that have been read.
_LARGE_QUERY_THREAD_COUNT = MAX_RUNNING_READS + 2
# A consumer takes a long silence for a failure, so a slow query has empty batches in between.
_QUERY_HEARTBEAT_SECONDS = 5.0


class AnnotationLog(Document, frozen=True):
    """All flags and notes, including undone ones, in the order of their creation."""

    annotations: tuple[Annotation, ...] = ()
    # In version 1, a sensor's annotation applied in every dam, and named only the newest one.
    version: Literal[1, 2] = 2  # type: ignore[assignment]

    def upgrade_entries(self, catalog: Catalog) -> tuple[Annotation, ...]:
        """Return `annotations` in the current version."""
        if self.version == 1:
            return tuple(upgrade_annotations(self.annotations, catalog.chains))
        return self.annotations


class DeliveryService:
    """Answers other nodes for the links owned here, and local consumers for all links."""

    def __init__(self, context: NodeContext, data_plane: DataPlaneService) -> None:
        # Separate pools, so that no number of queries delays a stream, and no large one another.
        self.stream_workers = WorkerPool("stream", 1)
        self.query_workers = WorkerPool("query", 2)
        self.large_query_workers = WorkerPool(
            "large-query", _LARGE_QUERY_THREAD_COUNT, self.query_workers
        )
        self._context = context
        self.served = ServedLinks(context, data_plane, self.query_workers)
        self._catalog = Catalog({}, 0)
        self._annotation_log = DocumentHandle(context, "annotations", AnnotationLog)
        self._indexed_log, self._annotation_index = AnnotationLog(), AnnotationIndex()
        self._indexed_catalog = self._catalog
        self.follow_stream = StreamFollower(
            context, self.stream_workers, self.get_catalog, self.get_annotations
        ).follow_stream
        self.shared_streams = SharedStreams(self.follow_stream)
        self._catalog_lock = asyncio.Lock()
        scheduler = ReadScheduler(context, data_plane, self.query_workers, self.large_query_workers)
        read_handlers = ReadHandlers(context, self.served, self.stream_workers, scheduler)
        PollHandler(context, self.served, self.stream_workers)
        register_report_handler(context, self.served)
        entries = EntryAnswers(self.query_workers)
        gather_handlers = GatherHandlers(
            context, data_plane, self.served, self.stream_workers, entries
        )
        register_short_read_handler(context, gather_handlers, read_handlers)
        self.computed = ComputedReader(context, self.query_workers, self.large_query_workers)
        self.answers = ComputedAnswers(self.computed, self.get_annotations)

    async def run(self) -> None:
        """Sample the state of the served links until cancelled."""
        with (
            closing(self.stream_workers),
            closing(self.query_workers),
            closing(self.large_query_workers),
        ):
            while True:
                self.served.sample_links()
                await wait_for_period(0.5)

    async def get_catalog(self) -> Catalog:
        """Return the index of the current inventory."""
        async with self._catalog_lock:
            configuration = self._context.configuration
            links, revision = configuration.links, configuration.register_revision
            if links is not self._catalog.links or revision != self._catalog.revision:
                restore_revision = max(
                    configuration.restore_revision, configuration.incarnation.number
                )
                arguments = configuration.generation, revision, restore_revision
                self._catalog = await self.stream_workers.run_function(Catalog, links, *arguments)
            return self._catalog

    def get_annotations(self) -> AnnotationIndex:
        """Return the flags and notes. Call `get_catalog` first."""
        log, catalog = self._annotation_log.get_value(), self._catalog
        if log is not self._indexed_log or catalog is not self._indexed_catalog:
            self._indexed_log, self._indexed_catalog = log, catalog
            self._annotation_index = AnnotationIndex(log.upgrade_entries(catalog))
        return self._annotation_index

    async def update_annotations(
        self, edit: Callable[[tuple[Annotation, ...]], tuple[Annotation, ...]]
    ) -> None:
        """Apply the pure function `edit` to the log, and return once a majority has stored it."""
        catalog = await self.get_catalog()
        await self._annotation_log.update_value(
            lambda log: AnnotationLog(annotations=edit(log.upgrade_entries(catalog)))
        )

    async def plan_query(
        self,
        sensors: Sequence[SensorInfo],
        start: int,
        end: int,
        grid: Grid | None,
        schema: pa.Schema = READING_SCHEMA,
        states: Sequence[State] = (),
        entry_revisions: dict[str, int] | None = None,
    ) -> QueryPlan:
        """Return the plan of a query, or raise UnavailableError if it has no full answer.

        With `grid`, the rows have `INTERVAL_SCHEMA`. Otherwise `schema` and `states` apply.
        """
        count = len(sensors)
        is_wide = is_wide_query(count, min(end, int(time.time())) - start)
        workers = self.large_query_workers if is_wide else self.query_workers
        addresses, computed = await workers.run_sized(_group_stored, sensors, sensor_count=count)
        request = GatherRequest(addresses, start, end, entry_revisions=entry_revisions)
        if count == 1 and isinstance(device := sensors[0], SelectedDevice):
            request.is_device_query, request.branch_id = True, device.branch_id
        options = RowOptions(schema, states, self.get_annotations())
        if count == 1 and not computed:
            page, link = Page([Segment(sensors[0], start, end)], grid, options, 0), sensors[0].link
            [request.read] = page.build_requests()
            reply = (await calls.gather_from_owners(self._context, calls.SHORT_READ, request))[link]
            plan = QueryPlan(
                sensors, {link: reply.ranges}, (start, end), grid, options, {link: reply}
            )
            plan.short_read = reply
            return plan
        replies = await calls.gather_from_owners(self._context, calls.EXTENTS, request)
        extents = {link: reply.ranges for link, reply in replies.items()}
        spans = await self.computed.plan_reads(computed, (start, end), entry_revisions)
        arguments = sensors, extents, (start, end), grid, options, replies
        return await workers.run_sized(
            QueryPlan, *arguments, spans if computed else None, sensor_count=count
        )

    def select_workers(self, plan: QueryPlan) -> WorkerPool:
        """Return the threads that build and encode the rows of `plan`."""
        return self.large_query_workers if plan.is_large else self.query_workers

    async def execute_query(
        self, plan: QueryPlan, *, is_packed: bool = False
    ) -> AsyncGenerator[pa.RecordBatch, None]:
        """Yield the rows of `plan`, or raise UnavailableError at the first unreadable page.

        With `is_packed`, a plan with no grid and no selection by state has `PACKED_SCHEMA`.
        """
        schema = PACKED_SCHEMA if is_packed else plan.schema
        shared, workers = await self._read_shared_intervals(plan), self.select_workers(plan)
        pages = chain[Page | SparsePage](
            plan.iterate_sparse_pages(),
            plan.iterate_pages(is_packed=is_packed, shared_intervals=shared),
        )
        reads: deque[tuple[Page | SparsePage, dict[str, asyncio.Task[bytes]]]] = deque()
        # For the first of `reads`. A batch is ten times the size of its replies.
        builds: deque[asyncio.Task[pa.RecordBatch]] = deque()

        async def build_page(
            page: Page | SparsePage, tasks: dict[str, asyncio.Task[bytes]]
        ) -> pa.RecordBatch:
            replies = {link: await task for link, task in tasks.items()}
            # Packing only wraps the replies.
            row_count = 0 if is_packed else page.row_count
            build_batch = page.build_packed_batch if is_packed else page.build_batch
            return await workers.run_sized(
                build_batch, replies, sensor_count=len(page.segments), row_count=row_count
            )

        try:
            while True:
                while len(reads) < _PREFETCHED_PAGE_COUNT and (page := next(pages, None)):
                    reads.append((page, self._request_page(plan, page)))
                if not reads:
                    return
                while len(builds) < min(len(reads), 1 if plan.grid is None else _BUILT_PAGE_COUNT):
                    builds.append(asyncio.create_task(build_page(*reads[len(builds)])))
                while not builds[0].done():
                    if not (await asyncio.wait([builds[0]], timeout=_QUERY_HEARTBEAT_SECONDS))[0]:
                        yield pa.RecordBatch.from_pylist([], schema)
                calls.discard_tasks(reads.popleft()[1].values())
                yield builds.popleft().result()
        finally:
            calls.discard_tasks([*builds, *(task for _, tasks in reads for task in tasks.values())])

    async def _read_shared_intervals(self, plan: QueryPlan) -> SharedIntervals:
        shared: SharedIntervals = {}
        for page in plan.iterate_shared_pages():
            [read] = self._request_page(plan, page).values()
            shared = {**shared, **page.index_intervals(await read)}
        return shared

    def _request_page(
        self, plan: QueryPlan, page: Page | SparsePage
    ) -> dict[str, asyncio.Task[bytes]]:
        async def read_spans(request: ReadRequest) -> bytes:
            if plan.short_read and plan.short_read.spans == request.spans:
                return plan.short_read.content
            if plan.computed and (request.link, request.spans[0][0]) in plan.computed.spans:
                return await self.computed.read_page(
                    plan.computed, request, page.options.annotations, is_large=plan.is_large
                )
            return await read_from_owner(self._context, request, is_large=plan.is_large)

        return {each.link: asyncio.create_task(read_spans(each)) for each in page.build_requests()}


def _group_stored(sensors: Sequence[SensorInfo]) -> tuple[dict[str, list[int]], list[SensorInfo]]:
    """Return the addresses of the stored ones of `sensors` by link, and the computed ones."""
    addresses = group_addresses(sensors)
    if all(map(is_radio_link, addresses)):
        return addresses, []
    stored = group_addresses(each for each in sensors if not each.formulas)
    return stored, [each for each in sensors if each.formulas]
