"""Typed requests to the owners of links."""

import asyncio
import math
import time
import zlib
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterable, Mapping, Sequence
from itertools import accumulate, starmap
from typing import Any, TypeVar

import msgspec

from rokstad.context.node_context import NodeContext
from rokstad.delivery import messages
from rokstad.delivery.extremes import ExtremesReport
from rokstad.delivery.health import NodeHealth
from rokstad.delivery.reader import PlannedRead
from rokstad.errors import UnavailableError
from rokstad.net.calls import Call
from rokstad.ownership.side_information import remove_editable_fields
from rokstad.protocol.inventory import SensorInfo
from rokstad.series.stored import GapReport

_Request = TypeVar("_Request")
_Reply = TypeVar("_Reply")

# How long a query waits for a link's next owner before it fails.
FAILOVER_TIMEOUT_SECONDS = 10.0
GATHER_TIMEOUT_SECONDS = 3.0
# An owner is asked for about this many sensors at a time. Extremes take it up to 0.5 ms for each.
_BATCH_SENSOR_COUNT, _EXTREMES_BATCH_SENSOR_COUNT = 4096, 1024
# Links commit once a second, within about this time. A poll's owner waits this long for its other
# links, and a stream for its other owners, so that a second makes one reply and one batch.
COALESCING_SECONDS = 0.12
_RETRY_DELAY_SECONDS = 0.25


NODE_HEALTH = Call("node.health", type(None), NodeHealth)
POLL = Call("delivery/2/poll", messages.PollRequest, dict[str, messages.LinkDelta])
READ = Call("delivery/2/read", messages.ReadRequest, bytes)
# The same for a large query, whose replies must not queue before those of a small one.
LARGE_READ = Call("delivery/1/large-read", messages.ReadRequest, bytes, is_bulk=True)
# An owner sends it to another replica of the link.
PLANNED_READ = Call("delivery/1/planned-read", PlannedRead, bytes, is_bulk=True)
# The reply is a number that changes while a `read_id` advances. It fails for an unknown one.
READ_PROGRESS = Call("delivery/1/read-progress", int, int)
EXTENTS = Call("delivery/2/extents", messages.GatherRequest, dict[str, messages.LinkExtents])
SHORT_READ = Call("delivery/1/short-read", messages.GatherRequest, dict[str, messages.LinkExtents])
GAPS = Call("delivery/3/gaps", messages.GatherRequest, dict[str, list[GapReport]])
EXTREMES = Call("delivery/1/extremes", messages.GatherRequest, dict[str, dict[int, ExtremesReport]])
LATEST = Call(
    "delivery/2/latest", messages.GatherRequest, dict[str, dict[int, messages.LatestReport]]
)
SENSORS = Call(
    "delivery/2/sensors", messages.GatherRequest, dict[str, dict[int, messages.SensorReport]]
)
# Any replica answers it, with the end of each stored series by address.
STORED_ENDS = Call("delivery/2/ends", list[str], dict[str, list[int]])
# The request has the dams whose sensors are reported, or none for all.
NODE = Call("delivery/3/node", tuple[str, ...], messages.NodeReport)


def group_by_owner(links: Iterable[str], owners: Mapping[str, str]) -> dict[str, list[str]]:
    """Return the links that have an owner, by node."""
    groups = defaultdict(list)
    for link in links:
        if link in owners:
            groups[owners[link]].append(link)
    return groups


def compute_inventory_checksum(sensors: Sequence[SensorInfo], addresses: Iterable[int]) -> int:
    """Return a checksum of the fields on which a gather request of `addresses` depends."""
    selected = remove_editable_fields([sensors[address] for address in addresses])
    return zlib.crc32(msgspec.msgpack.encode(selected))


def discard_tasks(tasks: Iterable[asyncio.Future[Any]]) -> None:
    """Cancel `tasks`, and mark their exceptions as retrieved."""
    for task in tasks:
        task.cancel()
        task.add_done_callback(lambda done: done.cancelled() or done.exception())


async def request_from_owners(
    context: NodeContext,
    links: Iterable[str],
    send_request: Callable[[str, list[str]], Coroutine[Any, Any, Iterable[str]]],
    *,
    is_partial: bool = False,
    get_progress_time: Callable[[], float] = lambda: -math.inf,
) -> list[str]:
    """Call `send_request` with each owner and its `links`. It returns those that were answered.

    With `is_partial` there is one attempt, and the unanswered links are returned. Otherwise they
    are retried until `FAILOVER_TIMEOUT_SECONDS` after the call or after the monotonic time of
    `get_progress_time`, and then raise UnavailableError.
    """
    missing = set(links)
    errors: dict[str, str] = {}

    async def request_from_node(node: str, owned: list[str]) -> None:
        task = asyncio.create_task(send_request(node, owned))
        try:
            # A slow owner and a paused one differ only in that the latter gets replaced.
            while not task.done() and node in map(context.owners.get, owned):
                await asyncio.wait([task], timeout=_RETRY_DELAY_SECONDS)
            missing.difference_update(task.result() if task.done() else ())
        except UnavailableError as error:
            errors.update(dict.fromkeys(owned, str(error)))
        finally:
            discard_tasks([task])

    start_time = time.monotonic()
    while True:
        errors.clear()
        groups = group_by_owner(sorted(missing), context.owners)
        await asyncio.gather(*starmap(request_from_node, groups.items()))
        if not missing or is_partial:
            return sorted(missing)
        if time.monotonic() >= max(start_time, get_progress_time()) + FAILOVER_TIMEOUT_SECONDS:
            reason = errors.get(
                min(missing),
                "no owner with a recovered majority of replicas and the same, sealed inventory",
            )
            raise UnavailableError(
                f"{len(missing)} selected link(s) have no answer, among them {min(missing)!r}: "
                f"{reason}"
            )
        await asyncio.sleep(_RETRY_DELAY_SECONDS)


async def gather_from_owners(
    context: NodeContext,
    call: Call[messages.GatherRequest, dict[str, _Reply]],
    request: messages.GatherRequest,
) -> dict[str, _Reply]:
    """Return the reply for each link of `request`. With `is_partial`, links can be missing."""
    replies: dict[str, _Reply] = {}
    progress_time = -math.inf
    sensor_count = _EXTREMES_BATCH_SENSOR_COUNT if call is EXTREMES else _BATCH_SENSOR_COUNT

    async def gather_batch(node: str, addresses: dict[str, list[int]]) -> dict[str, _Reply]:
        # Computed for each attempt, since this node can be the one whose inventory is older.
        checksums = {
            link: compute_inventory_checksum(context.configuration.links[link], addresses[link])
            for link in addresses
            if not request.is_partial
        }
        node_request = msgspec.structs.replace(request, addresses=addresses, checksums=checksums)
        return await call.send_request(
            context.transport, node, node_request, GATHER_TIMEOUT_SECONDS
        )

    async def gather_node_report(node: str, links: list[str]) -> Iterable[str]:
        nonlocal progress_time
        pending = {link: request.addresses[link] for link in links if link not in replies}
        for addresses in _divide_addresses(pending, sensor_count):
            if reply := await gather_batch(node, addresses):
                replies.update(reply)
                progress_time = time.monotonic()
        return replies.keys() & links

    await request_from_owners(
        context,
        request.addresses,
        gather_node_report,
        is_partial=request.is_partial,
        get_progress_time=lambda: progress_time,
    )
    return replies


def _divide_addresses(
    addresses: Mapping[str, list[int]], sensor_count: int
) -> list[dict[str, list[int]]]:
    """Return batches of whole links, with about `sensor_count` addresses each."""
    batches = defaultdict[int, dict[str, list[int]]](dict)
    offsets = accumulate(map(len, addresses.values()), initial=0)
    for (link, own), offset in zip(addresses.items(), offsets, strict=False):
        batches[offset // sensor_count][link] = own
    return list(batches.values())


async def call_owner(
    context: NodeContext,
    link: str,
    call: Call[_Request, _Reply],
    request: _Request,
    timeout_seconds: float = FAILOVER_TIMEOUT_SECONDS,
) -> _Reply:
    """Return the reply of the owner of `link` to an idempotent `request`."""
    replies = []

    async def call_node(node: str, links: list[str]) -> list[str]:
        replies.append(await call.send_request(context.transport, node, request, timeout_seconds))
        return links

    await request_from_owners(context, [link], call_node)
    return replies[0]
