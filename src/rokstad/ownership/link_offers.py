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
        # By node: the task that offers it links, and the links that have yet to be offered.
        self._offers: dict[str, tuple[asyncio.Task[None], list[str]]] = {}
        _OFFER_LINK.register_handler(context.transport, self._answer_offer)

    def offer_link(self, link: str) -> None:
        """Queue `link` for one of its other replicas, unless it is queued or accepted."""
        context = self._context
        if link in context.shed_links or any(link in links for _, links in self._offers.values()):
            return
        candidates = context.live_nodes.intersection(
            context.configuration.placements[link].owner_candidates
        )
        if nodes := sorted(candidates - {context.name}):
            if (node := random.choice(nodes)) not in self._offers:
                self._offers[node] = asyncio.create_task(self._send_offers(node)), []
            self._offers[node][1].append(link)

    async def _send_offers(self, node: str) -> None:
        """Offer the queued links one at a time, and drop the others at the first refusal."""
        links, transport = self._offers[node][1], self._context.transport
        with contextlib.suppress(RokstadError):
            while links and await _OFFER_LINK.send_request(
                transport, node, links[0], _TIMEOUT_SECONDS
            ):
                _logger.warning("link_shed", link=links[0], successor=node)
                self._context.shed_links[links.pop(0)] = node
        del self._offers[node]

    async def _answer_offer(self, link: str) -> bool:
        return self._accept_link(link)
