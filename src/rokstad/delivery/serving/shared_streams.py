"""Lets the consumers that have reached the same cursor share their next batches.

A cursor determines the rows that follow it, so it does not matter whose stream fetches them.
Consumers of one selection that keep up soon have equal cursors. A stream keeps only its newest
batch, and a consumer that misses one continues by itself, so it delays no other.
"""

import asyncio
from collections.abc import AsyncGenerator, Callable
from dataclasses import dataclass, field

import pyarrow as pa

from rokstad.delivery.cursor import Cursor, decode_cursor
from rokstad.delivery.views import Checkpoint

# The text of a cursor, and the names of the columns.
_Key = tuple[str, tuple[str, ...]]


@dataclass(frozen=True)
class CheckpointedBatch:
    """Readings of a stream, and the state of the stream after them."""

    readings: pa.RecordBatch
    checkpoint: Checkpoint
    # The number of addresses on the selected links, which the stream's memory follows.
    position_count: int = 0
    # By format and compression: the bytes that the first of its consumers has encoded.
    encodings: dict[tuple[str, str | None], bytes] = field(default_factory=dict)


_Batches = AsyncGenerator[CheckpointedBatch, None]


@dataclass(eq=False)
class _Stream:
    batches: _Batches
    key: _Key | None = None
    newest_batch: CheckpointedBatch | None = None
    batch_count: int = 0
    consumer_count: int = 1
    # Held by the consumer that waits for the next batch. The others then resume one at a time.
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class SharedStreams:
    """The open streams of a node. `open_stream` is `DeliveryService.follow_stream`."""

    def __init__(self, open_stream: Callable[[Cursor, pa.Schema], _Batches]) -> None:
        self._open_stream = open_stream
        self._streams: dict[_Key, _Stream] = {}

    async def follow_stream(self, cursor: Cursor, schema: pa.Schema) -> _Batches:
        """Yield batches like `open_stream`, which other consumers may get too."""
        stream, batch_count = _Stream(self._open_stream(cursor, schema)), 0
        columns = tuple(schema.names)
        try:
            while True:
                if stream.batch_count == batch_count:
                    await self._fetch_batch(stream, batch_count, columns)
                if stream.batch_count == batch_count + 1 and (batch := stream.newest_batch):
                    batch_count, key = stream.batch_count, (batch.checkpoint.cursor, columns)
                    yield batch
                elif key not in self._streams:
                    batches = self._open_stream(decode_cursor(key[0]), schema)
                    self._streams[key] = _Stream(batches, key, consumer_count=0)
                if (successor := self._streams.get(key, stream)) is not stream:
                    successor.consumer_count += 1
                    previous, stream, batch_count = stream, successor, successor.batch_count
                    await self._release_stream(previous)
        finally:
            await self._release_stream(stream)

    async def _fetch_batch(
        self, stream: _Stream, batch_count: int, columns: tuple[str, ...]
    ) -> None:
        """Wait for the batch after the first `batch_count`, or for the end of `stream`."""
        async with stream.lock:
            if stream.batch_count != batch_count:
                return
            batch = None
            try:
                batch = await anext(stream.batches)
            finally:
                # An error or a cancellation ends the generator. Its other consumers open a new one.
                stream.newest_batch, stream.batch_count = batch, batch_count + 1
                self._unlist_stream(stream)
            stream.key = batch.checkpoint.cursor, columns
            self._streams.setdefault(stream.key, stream)

    async def _release_stream(self, stream: _Stream) -> None:
        stream.consumer_count -= 1
        if not stream.consumer_count:
            self._unlist_stream(stream)
            await stream.batches.aclose()

    def _unlist_stream(self, stream: _Stream) -> None:
        if stream.key and self._streams.get(stream.key) is stream:
            del self._streams[stream.key]
