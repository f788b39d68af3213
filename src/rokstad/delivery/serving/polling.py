"""The outstanding long polls of one stream: one per owner, so a failed node delays no other."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import starmap, zip_longest
from typing import Protocol

from rokstad.context.node_context import NodeContext
from rokstad.delivery.messages import LinkDelta, LinkPoll, PollRequest
from rokstad.delivery.serving import calls
from rokstad.delivery.stream import OrderedStream
from rokstad.delivery.times import MIN_SECOND
from rokstad.errors import UnavailableError
from rokstad.protocol.inventory import is_radio_link

# A stream that keeps up polls at most this often, which bounds its CPU cost at any data rate.
_POLL_INTERVAL_SECONDS = 0.2
# Half a unit of the archive. A row has about 1 byte in a reply, and 21 bytes in a batch.
MAX_POLL_ROWS = 57_600
# The streams of a node share this many rows, since a stalled consumer keeps its batch in memory.
_SHARED_POLL_ROWS = 600_000
# A batch takes no further reply once it has this many rows.
_BATCH_ROWS = 32_768
# Longer than the tick of a link, so that a live link answers before the wait ends.
_POLL_WAIT_SECONDS = 1.5
# The period of deferrable polls.
DEFERRAL_SECONDS = 5
# The time that an owner has after the wait.
_POLL_TIMEOUT_SECONDS = 2.5
# The owners and then the replicas can time out before the client leaves a silent stream.
_RESOLUTION_TIMEOUT_SECONDS = 1.5
# A batch's cursor costs more with each position, so a wide stream waits longer for its last owner.
# An urgent commit somewhere in a fleet would otherwise start a second batch in most seconds.
_COALESCING_SECONDS_PER_POSITION = 1e-5
_MAX_COALESCING_SECONDS = 0.5


class PolledStream(Protocol):
    """What `OwnerPoller` needs of an `OrderedStream`."""

    @property
    def links(self) -> Sequence[str]: ...

    def count_positions(self) -> int: ...

    def build_poll(self, link: str) -> LinkPoll: ...


@dataclass(frozen=True)
class _Poll:
    links: list[str]
    task: asyncio.Task[dict[str, LinkDelta]]


async def resolve_latest_positions(context: NodeContext, stream: OrderedStream) -> None:
    """Replace each position LATEST of `stream` by a second from its owner or another replica.

    It remains on a link of which no replica answers. Raises UnavailableError if all links are such.
    """

    async def poll_node(node: str, links: list[str]) -> Iterable[str]:
        deltas = await _probe_node(context, node, {link: stream.build_poll(link) for link in links})
        for link, delta in deltas.items():
            stream.resolve_positions(link, delta)
        return deltas

    ends: dict[str, list[int]] = {}
    ownerless: set[str] = set()
    # An installation without readings passes the position to its predecessor.
    while links := set(stream.list_unresolved_links()) - (ownerless - ends.keys()):
        missing = await calls.request_from_owners(
            context, links - ownerless, poll_node, is_partial=True
        )
        ownerless.update(missing)
        ends |= await fetch_stored_ends(context, filter(is_radio_link, missing))
        for link in links & ends.keys():
            stream.resolve_from_ends(link, ends[link])
        for link in ownerless - ends.keys():
            stream.skip_scheduled_installations(link, int(time.time()))
    if ownerless and not ends and ownerless == set(stream.links):
        raise UnavailableError(f"no replica of a selected link answers, such as {min(ownerless)!r}")


async def _probe_node(
    context: NodeContext, node: str, polls: dict[str, LinkPoll]
) -> dict[str, LinkDelta]:
    request = PollRequest(polls, max_rows=0, wait_seconds=0.0)
    return await calls.POLL.send_request(
        context.transport, node, request, _RESOLUTION_TIMEOUT_SECONDS
    )


async def fetch_stored_ends(context: NodeContext, links: Iterable[str]) -> dict[str, list[int]]:
    """Return the latest end of each series on any replica, for those of `links` that answer."""
    ends: dict[str, list[int]] = {}

    async def request_ends(node: str, node_links: list[str]) -> None:
        with suppress(UnavailableError):
            reply = await calls.STORED_ENDS.send_request(
                context.transport, node, node_links, _RESOLUTION_TIMEOUT_SECONDS
            )
            for link, seconds in reply.items():
                pairs = zip_longest(ends.get(link, ()), seconds, fillvalue=MIN_SECOND)
                ends[link] = [max(pair) for pair in pairs]

    links_by_node = defaultdict(list)
    for link in links:
        for node in context.configuration.placements[link].nodes:
            links_by_node[node].append(link)
    await asyncio.gather(*starmap(request_ends, links_by_node.items()))
    return ends


class OwnerPoller:
    """Fetches the deltas of a stream. Polls are sent only when the consumer asks for a batch.

    If `is_deferrable`, an owner answers only every few seconds, and at a crossing or an entry.
    """

    def __init__(
        self, context: NodeContext, stream: PolledStream, *, is_deferrable: bool = False
    ) -> None:
        self._is_deferrable = is_deferrable
        # Until this monotonic time no poll waits, since a backlog of one input moves the others.
        self._catch_up_time = 0.0
        self.unavailable_links: set[str] = set()
        # The owners that have more readings than their last reply held.
        self._backlogged_nodes: set[str] = set()
        self._next_poll_time = 0.0
        self._context = context
        self._stream = stream
        # Each batch has a cursor, which must not cost more than its rows.
        self._batch_rows = max(_BATCH_ROWS, stream.count_positions())
        self._coalescing_seconds = min(
            calls.COALESCING_SECONDS + _COALESCING_SECONDS_PER_POSITION * stream.count_positions(),
            _MAX_COALESCING_SECONDS,
        )
        self._polls: dict[str, _Poll] = {}

    def close(self) -> None:
        """Cancel the outstanding polls."""
        calls.discard_tasks(poll.task for poll in self._polls.values())

    async def fetch_deltas(self, deadline: float, stream_count: int) -> dict[str, LinkDelta]:
        """Return the next replies. Apply them to the stream before the next call.

        The wait for a reply ends at the monotonic time `deadline`. `stream_count` is the number
        of open streams on this node.
        """
        has_reply = any(poll.task.done() for poll in self._polls.values())
        has_backlog = has_reply or bool(self._backlogged_nodes)
        if has_backlog or time.monotonic() < self._next_poll_time:
            await asyncio.sleep(0 if has_backlog else self._next_poll_time - time.monotonic())
        is_due = not has_backlog or time.monotonic() >= self._next_poll_time
        if is_due:
            self._next_poll_time = time.monotonic() + _POLL_INTERVAL_SECONDS
        self._send_polls(min(MAX_POLL_ROWS, _SHARED_POLL_ROWS // stream_count), is_due=is_due)
        if self.unavailable_links or not is_due:
            deadline = self._next_poll_time
        tasks = [poll.task for poll in self._polls.values()]
        if tasks:
            done, pending = await asyncio.wait(
                tasks, timeout=deadline - time.monotonic(), return_when=asyncio.FIRST_COMPLETED
            )
            if done and pending and not has_backlog:
                await asyncio.wait(pending, timeout=self._coalescing_seconds)
        return self._collect_replies()

    def _send_polls(self, max_rows: int, *, is_due: bool) -> None:
        owners = self._context.owners
        self.unavailable_links.update(link for link in self._stream.links if link not in owners)
        groups = calls.group_by_owner(self._stream.links, owners)
        for node, poll in list(self._polls.items()):
            if poll.links != groups.get(node):
                calls.discard_tasks([self._polls.pop(node).task])
        for node, links in groups.items():
            if node not in self._polls and (is_due or node in self._backlogged_nodes):
                polls = {link: self._stream.build_poll(link) for link in links}
                request = PollRequest(
                    polls, max_rows, self._get_wait_seconds(), self._is_deferrable
                )
                self._polls[node] = _Poll(
                    links, asyncio.create_task(self._poll_node(node, request))
                )
        self._backlogged_nodes.intersection_update(groups)

    def _get_wait_seconds(self) -> float:
        if time.monotonic() < self._catch_up_time:
            return 0.0
        # Deferred answers then arrive together.
        return -time.monotonic() % DEFERRAL_SECONDS if self._is_deferrable else _POLL_WAIT_SECONDS

    async def _poll_node(self, node: str, request: PollRequest) -> dict[str, LinkDelta]:
        timeout_seconds = max(request.wait_seconds, _POLL_WAIT_SECONDS) + _POLL_TIMEOUT_SECONDS
        try:
            return await calls.POLL.send_request(
                self._context.transport, node, request, timeout_seconds
            )
        except UnavailableError:
            return {}

    def _collect_replies(self) -> dict[str, LinkDelta]:
        deltas: dict[str, LinkDelta] = {}
        row_count = 0
        # Oldest poll first, so that a reply that did not fit is in the next batch.
        for node, poll in list(self._polls.items()):
            if poll.task.done() and row_count < self._batch_rows:
                reply = self._polls.pop(node).task.result()
                self.unavailable_links.update(poll.links)
                self.unavailable_links -= reply.keys()
                deltas |= reply
                for delta in reply.values():
                    row_count += sum(block.end - block.start for block in delta.blocks)
                    row_count += sum(len(block.payload) for block in delta.entries)
                    if delta.changes or (delta.inputs and delta.inputs.has_more):
                        self._catch_up_time = time.monotonic() + 2 * _POLL_INTERVAL_SECONDS
                if any(delta.has_more for delta in reply.values()):
                    self._backlogged_nodes.add(node)
                else:
                    self._backlogged_nodes.discard(node)
        return deltas
