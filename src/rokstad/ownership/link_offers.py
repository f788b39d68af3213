"""Finds a replica with spare time for each link that an overloaded owner offers."""

import asyncio
import contextlib
import random
from collections.abc import Callable

import structlog

from rokstad.context.node_context import NodeContext
from rokstad.errors import RokstadError
from rokstad.net.calls import Call

# The reply is whether the node takes the link.
_OFFER_LINK = Call("collection.offer_link", str, bool)
_TIMEOUT_SECONDS = 2.0

_logger = structlog.get_logger()


class LinkOffers:
    """Adds the accepted links to `context.shed_links`. `accept_link` answers the others' offers."""

    def __init__(self, context: NodeContext, accept_link: Callable[[str], bool]) -> None:
        self._context, self._accept_link = context, accept_link
        # By node: the offer that it has yet to answer.
        self._offers: dict[str, asyncio.Task[None]] = {}
        _OFFER_LINK.register_handler(context.transport, self._answer_offer)

    def offer_link(self, link: str) -> None:
        """Ask one of the link's other replicas, unless each has an outstanding offer."""
        context = self._context
        candidates = context.live_nodes.intersection(
            context.configuration.placements[link].owner_candidates
        )
        if nodes := sorted(candidates - self._offers.keys() - {context.name}):
            node = random.choice(nodes)
            task = self._offers[node] = asyncio.create_task(self._send_offer(link, node))
            task.add_done_callback(lambda _: self._offers.pop(node))

    async def _send_offer(self, link: str, node: str) -> None:
        with contextlib.suppress(RokstadError):
            if await _OFFER_LINK.send_request(
                self._context.transport, node, link, _TIMEOUT_SECONDS
            ):
                _logger.warning("link_shed", link=link, successor=node)
                self._context.shed_links[link] = node

    async def _answer_offer(self, link: str) -> bool:
        return self._accept_link(link)
