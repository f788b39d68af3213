"""JSON and chunked responses."""

import asyncio
import math
from collections.abc import AsyncGenerator, AsyncIterator, Mapping
from contextlib import aclosing

import msgspec
import structlog
from fastapi.responses import Response, StreamingResponse
from starlette.types import Receive, Scope, Send

from rokstad.delivery.formats import Chunk
from rokstad.delivery.serving.calls import discard_tasks
from rokstad.errors import UnavailableError

# The HTTP and TLS layers each copy what they are given, and a stalled consumer pins the copies.
_MAX_CHUNK_BYTES = 256 << 10

_logger = structlog.get_logger()


def encode_json_response(body: object, status_code: int = 200) -> Response:
    """Return a response with anything that msgspec can encode."""
    return Response(msgspec.json.encode(body), status_code, media_type="application/json")


class ChunkedResponse(StreamingResponse):
    """A response whose next chunk is produced only when the consumer has accepted the last one.

    After a failure the connection closes without the terminating chunk. Every HTTP client reports
    that as an error, so a truncated CSV body cannot pass for a complete one.
    """

    def __init__(
        self,
        chunks: AsyncGenerator[Chunk, None],
        media_type: str,
        headers: Mapping[str, str] | None = None,
    ) -> None:
        super().__init__(_split_chunks(chunks), headers=headers, media_type=media_type)
        self._chunks = chunks

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        try:
            async with aclosing(self._chunks):
                await super().__call__(scope, receive, send)
        except (UnavailableError, TimeoutError) as error:
            _logger.warning("response_aborted", path=scope["path"], reason=repr(error))


async def prefetch_chunks(
    chunks: AsyncGenerator[Chunk, None], max_bytes: int
) -> AsyncGenerator[Chunk, None]:
    """Produce `max_bytes`, rounded up to whole chunks, ahead of the chunk that is being sent."""
    queue: asyncio.Queue[Chunk | None] = asyncio.Queue()
    capacity = asyncio.Semaphore(math.ceil(max_bytes / _MAX_CHUNK_BYTES))

    async def produce_chunks() -> None:
        async with aclosing(chunks):
            async for chunk in _split_chunks(chunks):
                await capacity.acquire()
                queue.put_nowait(chunk)

    producer = asyncio.create_task(produce_chunks())
    producer.add_done_callback(lambda _: queue.put_nowait(None))
    try:
        while (chunk := await queue.get()) is not None:
            capacity.release()
            yield chunk
            await asyncio.sleep(0)  # Sending to a fast consumer never suspends this task.
        producer.result()
    finally:
        discard_tasks([producer])


async def _split_chunks(chunks: AsyncIterator[Chunk]) -> AsyncIterator[Chunk]:
    async for chunk in chunks:
        for offset in range(0, len(chunk), _MAX_CHUNK_BYTES):
            # A slice of `bytes` is a copy, so a stalled consumer does not pin a whole Arrow batch.
            yield chunk[offset : offset + _MAX_CHUNK_BYTES]
