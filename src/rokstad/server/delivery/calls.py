"""Typed requests to the owners of links."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any, TypeVar

import msgspec

from rokstad.delivery import messages
from rokstad.errors import UnavailableError
from rokstad.net.calls import Call
from rokstad.protocol.ranges import Range
from rokstad.server.context import NodeContext

_Reply = TypeVar("_Reply")

# How long a query waits for a link's next owner before it fails.
FAILOVER_TIMEOUT_SECONDS = 10.0
SURVEY_TIMEOUT_SECONDS = 3.0
_RETRY_DELAY_SECONDS = 0.25


POLL = Call("delivery/2/poll", messages.PollRequest, dict[str, messages.LinkDelta])
READ = Call("delivery/2/read", messages.ReadRequest, bytes)
EXTENTS = Call("delivery/2/extents", messages.SurveyRequest, dict[str, dict[int, Range]])
ENDS = Call("delivery/2/ends", messages.SurveyRequest, dict[str, dict[int, messages.EndReport]])
GAPS = Call("delivery/2/gaps", messages.SurveyRequest, dict[str, list[messages.GapReport]])
LATEST = Call(
    "delivery/2/latest", messages.SurveyRequest, dict[str, dict[int, messages.LatestReport]]
)
SENSORS = Call(
    "delivery/2/sensors", messages.SurveyRequest, dict[str, dict[int, messages.SensorReport]]
)
# The request has the dams whose sensors are reported, or none for all.
NODE = Call("delivery/3/node", tuple[str, ...], messages.NodeReport)


def group_by_owner(links: Iterable[str], owners: Mapping[str, str]) -> dict[str, list[str]]:
    """Return the links that have an owner, by node."""
    groups = defaultdict(list)
    for link in links:
        if link in owners:
            groups[owners[link]].append(link)
    return groups


def discard_tasks(tasks: Iterable[asyncio.Future[Any]]) -> None:
    """Cancel `tasks`, and mark their exceptions as retrieved."""
    for task in tasks:
        task.cancel()
        task.add_done_callback(lambda done: done.cancelled() or done.exception())


async def survey_owners(
    context: NodeContext,
    call: Call[messages.SurveyRequest, dict[str, _Reply]],
    request: messages.SurveyRequest,
) -> dict[str, _Reply]:
    """Return the reply for each link of `request`, with one request per owner.

    With `request.is_partial` there is one attempt, and links with no reply are omitted.
    Otherwise such links are retried through a failover, and then raise UnavailableError.
    """
    replies: dict[str, _Reply] = {}
    errors: dict[str, str] = {}

    async def survey_node(node: str, links: list[str]) -> None:
        addresses = {link: request.addresses[link] for link in links}
        node_request = msgspec.structs.replace(request, addresses=addresses)
        try:
            reply = await call.send_request(
                context.transport, node, node_request, SURVEY_TIMEOUT_SECONDS
            )
        except UnavailableError as error:
            errors.update(dict.fromkeys(links, str(error)))
            return
        replies.update(reply)

    deadline = time.monotonic() + FAILOVER_TIMEOUT_SECONDS
    missing = set(request.addresses)
    while True:
        errors.clear()
        groups = group_by_owner(missing, context.owners)
        await asyncio.gather(*(survey_node(node, links) for node, links in groups.items()))
        missing -= replies.keys()
        if not missing or request.is_partial:
            return replies
        if time.monotonic() >= deadline:
            reason = errors.get(min(missing), "no owner with a recovered majority of replicas")
            raise UnavailableError(
                f"{len(missing)} selected link(s) have no answer, among them {min(missing)!r}: "
                f"{reason}"
            )
        await asyncio.sleep(_RETRY_DELAY_SECONDS)


async def read_from_owner(context: NodeContext, request: messages.ReadRequest) -> bytes:
    """Return the reply of the link's owner, following a failover."""
    deadline = time.monotonic() + FAILOVER_TIMEOUT_SECONDS
    reason = "it has no owner"
    while (remaining_seconds := deadline - time.monotonic()) > 0:
        if (owner := context.owners.get(request.link)) is not None:
            task = asyncio.create_task(
                READ.send_request(context.transport, owner, request, remaining_seconds)
            )
            try:
                # A slow owner and a paused one differ only in that the latter gets replaced.
                while context.owners.get(request.link) == owner:
                    await asyncio.wait([task], timeout=_RETRY_DELAY_SECONDS)
                    if task.done():
                        return task.result()
            except UnavailableError as error:
                reason = str(error)
            finally:
                discard_tasks([task])
        await asyncio.sleep(_RETRY_DELAY_SECONDS)
    raise UnavailableError(f"link {request.link!r} cannot be read: {reason}")
