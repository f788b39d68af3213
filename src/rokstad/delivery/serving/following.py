"""Drives the ordered streams of a node's consumers, through changes of the inventory."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import replace

import pyarrow as pa

from rokstad.context.node_context import NodeContext
from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.batches import RowOptions
from rokstad.delivery.cursor import Cursor
from rokstad.delivery.messages import LinkDelta
from rokstad.delivery.schemas import READING_SCHEMA
from rokstad.delivery.selection import Catalog
from rokstad.delivery.serving.polling import OwnerPoller, resolve_latest_positions
from rokstad.delivery.serving.shared_streams import CheckpointedBatch
from rokstad.delivery.serving.workers import WorkerPool
from rokstad.delivery.stream import OrderedStream
from rokstad.delivery.times import MIN_SECOND

# Slightly longer than the tick of a link, so that a live stream needs no empty batches.
_HEARTBEAT_SECONDS = 1.1


class StreamFollower:
    """Opens streams, which share a budget of rows."""

    def __init__(
        self,
        context: NodeContext,
        workers: WorkerPool,
        get_catalog: Callable[[], Awaitable[Catalog]],
        get_annotations: Callable[[], AnnotationIndex],
    ) -> None:
        self._context, self._workers = context, workers
        self._get_catalog, self._get_annotations = get_catalog, get_annotations
        self._stream_count = 0

    async def follow_stream(
        self, cursor: Cursor, schema: pa.Schema = READING_SCHEMA
    ) -> AsyncGenerator[CheckpointedBatch, None]:
        """Yield the readings after `cursor` indefinitely.

        The first batch is empty, and waits only for the nodes that must resolve a position
        LATEST. An idle stream has an empty batch per second. `schema` can be `PACKED_SCHEMA`.
        """
        unavailable_links: set[str] = set()
        previous: OrderedStream | None = None
        request_time, is_new_request = time.monotonic(), cursor.request_second is None
        if cursor.request_second is None:
            cursor = replace(cursor, request_second=int(time.time()))
        else:
            request_time -= max(time.time() - cursor.request_second, 0)
        while True:
            catalog = await self._get_catalog()
            stream = await self._workers.run_function(OrderedStream, cursor, catalog)
            if previous:
                stream.copy_waiting_sensors(previous)
            previous = stream
            if is_new_request:
                await resolve_latest_positions(self._context, stream)
            is_new_request, unresolved_links = False, stream.list_unresolved_links()
            unavailable_links = {
                link
                for link in stream.links
                if link in unavailable_links or link not in self._context.owners
            }.union(unresolved_links)
            readings = pa.RecordBatch.from_pylist([], schema)
            checkpoint = stream.build_checkpoint(unavailable_links)
            yield CheckpointedBatch(readings, checkpoint, stream.count_positions())
            with closing(OwnerPoller(self._context, stream)) as poller, self._count_stream():
                poller.unavailable_links = unavailable_links
                heartbeat_at = time.monotonic() + _HEARTBEAT_SECONDS
                while catalog is await self._get_catalog():
                    if stream.has_ready_rows:
                        deltas = await asyncio.sleep(0, dict[str, LinkDelta]())
                    else:
                        deltas = await poller.fetch_deltas(heartbeat_at, self._stream_count)
                    if late_links := deltas.keys() & unresolved_links:
                        # The link may have been collected while this node could not reach it.
                        rewind_seconds = math.ceil(time.monotonic() - request_time)
                        rewind_seconds += 2 * self._context.configuration.max_age
                        for link in late_links:
                            start = max(deltas[link].link_second - rewind_seconds, MIN_SECOND)
                            stream.resolve_positions(link, deltas[link], start)
                        # A new stream finds the installation that has each of these positions.
                        break
                    options = RowOptions(schema, annotations=self._get_annotations())
                    if cursor.max_entry_age is not None:
                        stream.first_entry_second = int(time.time()) - cursor.max_entry_age
                    readings = stream.apply_deltas(deltas, options)
                    if (
                        readings.num_rows
                        or stream.has_changed_ranges
                        or time.monotonic() >= heartbeat_at
                    ):
                        heartbeat_at = time.monotonic() + _HEARTBEAT_SECONDS
                        checkpoint = stream.build_checkpoint(poller.unavailable_links)
                        yield CheckpointedBatch(readings, checkpoint)
            if (cursor := stream.get_cursor()).request_second is None:
                # A computed sensor that the next inventory adds is to begin now.
                cursor = replace(cursor, request_second=int(time.time()))
                request_time = time.monotonic()

    @contextmanager
    def _count_stream(self) -> Iterator[None]:
        self._stream_count += 1
        try:
            yield
        finally:
            self._stream_count -= 1
