"""Reads on other nodes, which may take any time as long as they advance."""

import asyncio
import math
import random
import time
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from msgspec.structs import replace

from rokstad.context.node_context import NodeContext
from rokstad.delivery.messages import ReadRequest
from rokstad.delivery.reader import PlannedRead
from rokstad.delivery.serving import calls
from rokstad.errors import UnavailableError
from rokstad.net.calls import Call

_Read = TypeVar("_Read", ReadRequest, PlannedRead)

_PROGRESS_INTERVAL_SECONDS = 1.0


async def send_read(
    context: NodeContext,
    node: str,
    call: Call[_Read, bytes],
    request: _Read,
    note_progress: Callable[[], None],
) -> bytes:
    """Return the reply of `node`, or raise UnavailableError once it reports no progress."""
    request = replace(request, read_id=random.getrandbits(63))

    async def watch_progress() -> None:
        previous, progress_time = None, time.monotonic()
        while (remaining := progress_time + calls.FAILOVER_TIMEOUT_SECONDS - time.monotonic()) > 0:
            await asyncio.sleep(min(_PROGRESS_INTERVAL_SECONDS, remaining))
            remaining = max(remaining - _PROGRESS_INTERVAL_SECONDS, _PROGRESS_INTERVAL_SECONDS)
            with suppress(UnavailableError):
                progress = await calls.READ_PROGRESS.send_request(
                    context.transport, node, request.read_id, remaining
                )
                if progress != previous:
                    previous, progress_time = progress, time.monotonic()
                    note_progress()

    reply = asyncio.create_task(call.send_request(context.transport, node, request, math.inf))
    tasks = reply, asyncio.create_task(watch_progress())
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        if not reply.done():
            raise UnavailableError(
                f"{node} made no progress in {calls.FAILOVER_TIMEOUT_SECONDS:g} s"
            )
        return reply.result()
    finally:
        calls.discard_tasks(tasks)


async def read_from_owner(context: NodeContext, request: ReadRequest, *, is_large: bool) -> bytes:
    """Return the reply of the link's owner, or of its successor."""
    call = calls.LARGE_READ if is_large else calls.READ
    replies: list[bytes] = []
    progress_times = [-math.inf]

    def note_progress() -> None:
        progress_times[0] = time.monotonic()

    async def read_from_node(node: str, links: list[str]) -> list[str]:
        replies.append(await send_read(context, node, call, request, note_progress))
        return links

    await calls.request_from_owners(
        context, [request.link], read_from_node, get_progress_time=lambda: progress_times[0]
    )
    return replies[0]
