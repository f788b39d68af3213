"""Planned changes of owner. The present owner collects until its successor's predictor is warm."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping
from typing import NamedTuple

from rokstad.context.node_context import NodeContext
from rokstad.errors import RokstadError
from rokstad.net.calls import Call

# The request is a link. The reply is False while the node is training its predictor.
PREPARE_OWNERSHIP = Call("collection.prepare_ownership", str, bool)

# After this long, a link moves to a successor that is not warm.
_WARM_UP_TIMEOUT_SECONDS = 60.0
# The interval between requests to a successor.
_POLL_SECONDS = 0.25


class _Transfer(NamedTuple):
    owner: str
    successor: str
    warm_up: asyncio.Task[None]


class OwnershipTransfers:
    """The coordinator's pending transfers. `on_ready` is called when one may take effect."""

    def __init__(self, context: NodeContext, on_ready: Callable[[], None]) -> None:
        self._context, self._on_ready = context, on_ready
        self._transfers: dict[str, _Transfer] = {}

    def get_planned_owners(self) -> dict[str, str]:
        """Return the owners after the pending transfers."""
        owners = dict(self._context.owners)
        for link, transfer in self._transfers.items():
            if owners.get(link) == transfer.owner:
                owners[link] = transfer.successor
        return owners

    def defer_transfers(self, elected: Mapping[str, str]) -> dict[str, str]:
        """Return `elected`, except that a live owner keeps each link whose successor is cold."""
        context, owners = self._context, dict(elected)
        previous, self._transfers = self._transfers, {}
        for link, successor in elected.items():
            owner = context.owners.get(link, successor)
            can_collect = owner in context.live_nodes.intersection(
                context.configuration.placements[link].nodes
            )
            if owner == successor or not can_collect:
                continue
            if link in previous and previous[link][:2] == (owner, successor):
                transfer = previous.pop(link)
            else:
                warm_up = asyncio.create_task(self._warm_successor(link, successor))
                transfer = _Transfer(owner, successor, warm_up)
            self._transfers[link] = transfer
            if not transfer.warm_up.done():
                owners[link] = owner
        for transfer in previous.values():
            transfer.warm_up.cancel()
        return owners

    async def _warm_successor(self, link: str, successor: str) -> None:
        with contextlib.suppress(RokstadError, TimeoutError):
            async with asyncio.timeout(_WARM_UP_TIMEOUT_SECONDS):
                while not await PREPARE_OWNERSHIP.send_request(  # noqa: ASYNC110
                    self._context.transport, successor, link, _WARM_UP_TIMEOUT_SECONDS
                ):
                    await asyncio.sleep(_POLL_SECONDS)
        self._on_ready()
