"""A short query of one installation, whose owner returns its extent and its rows together."""

import asyncio
import random
from contextlib import suppress

from msgspec.structs import replace

from rokstad.context.node_context import NodeContext
from rokstad.delivery.messages import GatherRequest, LinkExtents
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.gather_handlers import GatherHandlers
from rokstad.delivery.serving.read_handlers import ReadHandlers
from rokstad.errors import UnavailableError
from rokstad.storage.coverage import DAY_SECONDS

# The longest span that is read at once. It is one page of a result.
_MAX_SPAN_SECONDS = DAY_SECONDS
# A slower read is left to a request of its own, which has no timeout while it advances.
_READ_TIMEOUT_SECONDS = calls.GATHER_TIMEOUT_SECONDS / 6


def register_short_read_handler(
    context: NodeContext, gather_handlers: GatherHandlers, read_handlers: ReadHandlers
) -> None:
    """Answer `SHORT_READ` as `EXTENTS`, followed by `READ` for the part of its span that exists."""

    async def answer_request(request: GatherRequest) -> dict[str, LinkExtents]:
        extents, read = await gather_handlers.answer_extents(request), request.read
        if read is None or read.link not in extents:
            return {}
        [(address, start, end)] = read.spans
        reply = extents[read.link]
        first, last = reply.ranges[address]
        span = address, max(start, first), min(end, last)
        if 0 < span[2] - span[1] <= _MAX_SPAN_SECONDS:
            read = replace(read, spans=[span], read_id=random.getrandbits(63))
            with suppress(TimeoutError, UnavailableError):
                async with asyncio.timeout(_READ_TIMEOUT_SECONDS):
                    reply.content = await read_handlers.answer_read(read)
                reply.spans = [span]
        return {read.link: reply}

    calls.SHORT_READ.register_handler(context.transport, answer_request)
