"""Fetches the state of the series that have moved to a link from their former links' owners."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress

from rokstad.alarms.moves import LinkMoves, Predecessor, StateTransfer, TransferRequest, find_moves
from rokstad.alarms.request_router import AlarmRequestRouter
from rokstad.alarms.state import LinkAlarmState
from rokstad.alarms.state_transfers import SeriesTransfers
from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError

# The least time between two requests for the same state transfer.
_POLL_SECONDS = 2.0

# A request, and an answer, with the successor's address.
_PendingRequest = tuple[int, Predecessor, TransferRequest]
_Answer = tuple[int, Predecessor, StateTransfer]


class TransferFetcher:
    """Requests run in `group`, so that an unavailable link delays no alarm of another."""

    def __init__(
        self, context: NodeContext, link: str, state: LinkAlarmState, group: asyncio.TaskGroup
    ) -> None:
        self._context, self._link, self._state, self._group = context, link, state, group
        self._inventory: object = None
        self._moves = LinkMoves({}, frozenset())
        self._tasks: dict[str, asyncio.Task[None]] = {}
        # The answers that are not yet applied.
        self._received: list[_Answer] = []
        # A refresh outdates the shelves of every answer that was requested before its end.
        self._refresh_lock, self._refresh_count = asyncio.Lock(), 0
        # Whether the last poll has left nothing to request or to wait for.
        self.is_idle = False

    @property
    def valid_until(self) -> int:
        """The link time at which the moves change."""
        return self._moves.valid_until

    def update_moves(self, second: int) -> bool:
        """Give the state the moves at link time `second`, and return whether they changed."""
        configuration, previous = self._context.configuration, self._moves
        if configuration.links is self._inventory and second < previous.valid_until:
            return False
        self._inventory = configuration.links
        self._moves = find_moves(configuration, self._link, second)
        if self._moves == previous:
            return False
        sensors, self._state.waiting_addresses, _ = self._moves
        self._state.predecessors = {
            address: list(map(Predecessor, each)) for address, each in sensors.items()
        }
        return True

    def poll_transfers(self, transfers: SeriesTransfers) -> bool:
        """Apply the answers, request what is missing, and return whether readings have arrived."""
        received, self._received = self._received, []
        for address, predecessor, transfer in received:
            predecessor.add_blocks(transfer.blocks, transfer.ranges)
            transfers.continue_series(address, transfer, now=time.time())
        requests: dict[str, list[_PendingRequest]] = defaultdict(list)
        for address, predecessors in self._state.predecessors.items():
            for predecessor in predecessors:
                if request := transfers.create_request(address, predecessor):
                    requests[predecessor.sensor.link].append((address, predecessor, request))
        for link, pending in requests.items():
            if link not in self._tasks or self._tasks[link].done():
                self._tasks[link] = self._group.create_task(self._fetch_transfers(link, pending))
        self.is_idle = not requests and all(task.done() for task in self._tasks.values())
        return any(transfer.ranges for _, _, transfer in received)

    async def refresh_shelves(
        self, transfers: SeriesTransfers, sensor_ids: Collection[str]
    ) -> None:
        """Fetch and apply the shelves of `sensor_ids` now, or raise `UnavailableError`."""
        async with self._refresh_lock:
            requests: dict[str, list[_PendingRequest]] = defaultdict(list)
            for address, (*_, last) in self._state.predecessors.items():
                request = transfers.create_shelf_request(address)
                if request and last.sensor.sensor_id in sensor_ids:
                    requests[last.sensor.link].append((address, last, request))
            for link, pending in requests.items():
                answers = await self._request_transfers(link, pending)
                if len(answers) < len(pending):
                    raise UnavailableError(f"link {link!r} has not reported its shelves")
                self._refresh_count += 1
                _discard_shelves(self._received)
                for address, _, transfer in answers:
                    transfers.continue_series(address, transfer, now=time.time())

    async def _fetch_transfers(self, link: str, pending: list[_PendingRequest]) -> None:
        refresh_count = self._refresh_count
        with suppress(UnavailableError):
            answers = await self._request_transfers(link, pending)
            if refresh_count != self._refresh_count:
                _discard_shelves(answers)
            self._received += answers
        await asyncio.sleep(_POLL_SECONDS)

    async def _request_transfers(self, link: str, pending: list[_PendingRequest]) -> list[_Answer]:
        by_address: dict[int, list[_PendingRequest]] = defaultdict(list)
        for address, predecessor, request in pending:
            by_address[request.address].append((address, predecessor, request))
        requests = [request for _, _, request in pending]
        return [
            (address, predecessor, transfer)
            for transfer in await AlarmRequestRouter(self._context).fetch_transfers(link, requests)
            for address, predecessor, request in by_address[transfer.request.address]
            if request == transfer.request
        ]


def _discard_shelves(answers: list[_Answer]) -> None:
    for _, _, transfer in answers:
        transfer.shelves = None
