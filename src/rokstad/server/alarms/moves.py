"""Fetches the state of the series that have moved to a link from their former links' owners."""

import asyncio
import time
from collections import defaultdict
from contextlib import suppress

from rokstad.alarms.handovers import SeriesHandovers
from rokstad.alarms.moves import Handover, HandoverRequest, LinkMoves, Predecessor, find_moves
from rokstad.alarms.state import LinkAlarmState
from rokstad.errors import UnavailableError
from rokstad.server.alarms.directory import AlarmDirectory
from rokstad.server.context import NodeContext

# The least time between two requests for the same handover.
_POLL_SECONDS = 2.0

# A request with the successor's address.
_PendingRequest = tuple[int, Predecessor, HandoverRequest]


class HandoverFetcher:
    """Requests run in `group`, so that an unavailable link delays no alarm of another."""

    def __init__(
        self, context: NodeContext, link: str, state: LinkAlarmState, group: asyncio.TaskGroup
    ) -> None:
        self._context, self._link, self._state, self._group = context, link, state, group
        self._inventory: object = None
        self._moves = LinkMoves({}, frozenset())
        self._tasks: dict[str, asyncio.Task[None]] = {}
        # The answers that are not yet applied, each with the successor's address.
        self._received: list[tuple[int, Predecessor, Handover]] = []

    def update_moves(self) -> bool:
        """Give the state the moves of the current inventory, and return whether they changed."""
        configuration, previous = self._context.configuration, self._moves
        if configuration.links is self._inventory:
            return False
        self._inventory, self._moves = configuration.links, find_moves(configuration, self._link)
        if self._moves == previous:
            return False
        sensors, self._state.waiting_addresses = self._moves
        self._state.predecessors = {
            address: list(map(Predecessor, each)) for address, each in sensors.items()
        }
        return True

    def poll_handovers(self, handovers: SeriesHandovers) -> bool:
        """Apply the answers, request what is missing, and return whether readings have arrived."""
        received, self._received = self._received, []
        for address, predecessor, handover in received:
            predecessor.add_blocks(handover.blocks, handover.ranges)
            handovers.continue_series(address, handover, now=time.time())
        requests: dict[str, list[_PendingRequest]] = defaultdict(list)
        for address, predecessors in self._state.predecessors.items():
            for predecessor in predecessors:
                if request := handovers.create_request(address, predecessor):
                    requests[predecessor.sensor.link].append((address, predecessor, request))
        for link, pending in requests.items():
            if link not in self._tasks or self._tasks[link].done():
                self._tasks[link] = self._group.create_task(self._fetch_handovers(link, pending))
        return any(handover.ranges for _, _, handover in received)

    async def _fetch_handovers(self, link: str, pending: list[_PendingRequest]) -> None:
        by_address: dict[int, list[_PendingRequest]] = defaultdict(list)
        for address, predecessor, request in pending:
            by_address[request.address].append((address, predecessor, request))
        with suppress(UnavailableError):
            requests = [request for _, _, request in pending]
            for handover in await AlarmDirectory(self._context).fetch_handovers(link, requests):
                self._received += [
                    (address, predecessor, handover)
                    for address, predecessor, request in by_address[handover.request.address]
                    if request == handover.request
                ]
        await asyncio.sleep(_POLL_SECONDS)
