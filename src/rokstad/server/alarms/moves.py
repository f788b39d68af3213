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


class HandoverFetcher:
    """Requests run in `group`, so that an unavailable link delays no alarm of another."""

    def __init__(
        self, context: NodeContext, link: str, state: LinkAlarmState, group: asyncio.TaskGroup
    ) -> None:
        self._context, self._link, self._state, self._group = context, link, state, group
        self._inventory: object = None
        self._moves = LinkMoves({}, frozenset())
        self._tasks: dict[str, asyncio.Task[None]] = {}
        # The answers that are not yet applied, by the successor's address.
        self._received: dict[int, Handover] = {}

    def update_moves(self) -> bool:
        """Give the state the moves of the current inventory, and return whether they changed."""
        configuration, previous = self._context.configuration, self._moves
        if configuration.links is self._inventory:
            return False
        self._inventory, self._moves = configuration.links, find_moves(configuration, self._link)
        if self._moves == previous:
            return False
        sensors, self._state.waiting_addresses = self._moves
        self._state.predecessors = {address: Predecessor(each) for address, each in sensors.items()}
        return True

    def poll_handovers(self, handovers: SeriesHandovers) -> bool:
        """Apply the answers, request what is missing, and return whether readings have arrived."""
        received, self._received = self._received, {}
        requests: dict[str, dict[int, HandoverRequest]] = defaultdict(dict)
        for address, predecessor in self._state.predecessors.items():
            if handover := received.get(address):
                handovers.continue_series(address, handover, now=time.time())
            if request := handovers.create_request(address):
                requests[predecessor.sensor.link][address] = request
        for link, by_address in requests.items():
            if link not in self._tasks or self._tasks[link].done():
                self._tasks[link] = self._group.create_task(self._fetch_handovers(link, by_address))
        return any(each.ranges for each in received.values())

    async def _fetch_handovers(self, link: str, requests: dict[int, HandoverRequest]) -> None:
        successors = {request.address: address for address, request in requests.items()}
        with suppress(UnavailableError):
            directory = AlarmDirectory(self._context)
            for handover in await directory.fetch_handovers(link, list(requests.values())):
                self._received[successors[handover.request.address]] = handover
        await asyncio.sleep(_POLL_SECONDS)
