"""Runs a node's `EdgeIntake` on asyncio, its transport and its data plane."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Mapping
from functools import partial

from rokstad.configuration.edges import EDGES_KEY, EdgeRegister, read_edges, record_return
from rokstad.configuration.model import NodeInfo
from rokstad.configuration.register import Author
from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.net.edge_identity import get_credential
from rokstad.net.transport import PeerKind
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.edge_intake import EdgeIntake
from rokstad.ownership.edge_messages import NODE_CHANNEL, SpoolStatus
from rokstad.ownership.events import LinkEvent, OwnedLink, RecordsCommitted
from rokstad.processes import wait_for_event, wait_for_period
from rokstad.protocol.link import LinkConfig, RadioBudget
from rokstad.protocol.records import Record
from rokstad.storage.coverage import MIN_SECOND

_CHECK_INTERVAL_SECONDS = 2.0


class EdgeService:
    """The node of `intake`. `names` has the edge collector of each link that has one."""

    def __init__(self, context: NodeContext, data_plane: DataPlaneService) -> None:
        self.intake = EdgeIntake(self, random.Random())
        self.register = EdgeRegister()
        self.names: dict[str, str] = {}
        self._context, self._data_plane = context, data_plane
        self._document: bytes | None = None
        self._writes: list[tuple[str, list[Record], Callable[[bool], None]]] = []
        self._has_work = asyncio.Event()
        self._apply_configuration()
        context.add_listener(self._apply_configuration)
        data_plane.add_listener(self._handle_event)
        context.transport.register_message_handler(
            NODE_CHANNEL, self._receive_frame, senders=(PeerKind.EDGE,)
        )

    @property
    def owned_links(self) -> Mapping[str, OwnedLink]:
        return self._data_plane.owned_links

    async def run(self) -> None:
        """Work until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._record_returns())
            while True:
                while self._writes:
                    tasks.create_task(self._replicate_records(*self._writes.pop(0)))
                for peer, frame in self.intake.drain_frames():
                    self._context.transport.send_message(peer, NODE_CHANNEL, frame)
                await wait_for_event(self._has_work, _CHECK_INTERVAL_SECONDS)

    def get_status(self, link: str) -> SpoolStatus | None:
        """Return the recent report of the edge of a link that this node owns."""
        subscription = self.intake.get_subscription(link)
        return subscription.report.status if subscription else None

    def collect_statuses(self) -> dict[str, SpoolStatus]:
        """Return those reports by link."""
        return {link: status for link in self.owned_links if (status := self.get_status(link))}

    def is_spool_awaited(self, link: str) -> bool:
        """Return whether the link's edge may hold readings that this node knows nothing of."""
        status = self.get_status(link)
        return link in self._data_plane.drained_seconds and not (status and status.is_drained)

    def get_time(self) -> float:
        return time.monotonic()

    def get_nodes(self) -> dict[str, NodeInfo]:
        return self._context.configuration.nodes

    def get_elected_owner(self, link: str) -> str | None:
        return self._context.owners.get(link)

    def build_link_config(self, link: str) -> LinkConfig:
        context = self._context
        return context.configuration.build_link_config(link, context.radio_key, RadioBudget())

    def authorize_edge(self, peer: str, link: str) -> str | None:
        if not self._context.is_configuration_current:
            return f"{self._context.name} has not confirmed its configuration"
        name = self.names.get(link)
        if name is None or self.register.edges[name].credential != get_credential(peer):
            return f"this edge collector is not registered for link {link[:80]!r}"
        if self.register.edges[name].is_suspended:
            return "this edge collector is suspended, since the cluster was restored or recovered"
        return None

    def write_records(
        self, link: str, records: list[Record], on_result: Callable[[bool], None]
    ) -> None:
        self._writes.append((link, records, on_result))

    def record_drained_spool(self, link: str, second: int) -> None:
        if link in self._data_plane.drained_seconds:
            self._data_plane.drained_seconds[link] = second

    def _apply_configuration(self) -> None:
        configuration, drained = self._context.configuration, self._data_plane.drained_seconds
        if (document := configuration.documents.get(EDGES_KEY)) == self._document:
            return
        self._document, self.register = document, read_edges(configuration)
        self.names = self.register.index_links()
        drained.clear()
        for edge in self.register.edges.values():
            drained.update(dict.fromkeys(() if edge.is_abandoned else edge.links, MIN_SECOND))

    def _receive_frame(self, peer: str, frame: bytes) -> None:
        self.intake.receive_frame(peer, frame)
        self._has_work.set()

    def _handle_event(self, event: LinkEvent) -> None:
        if event.link in self.names and isinstance(event, RecordsCommitted):
            self.intake.publish_records(event.link, event.records)
            self._has_work.set()

    async def _replicate_records(
        self, link: str, records: list[Record], on_result: Callable[[bool], None]
    ) -> None:
        try:
            await self._data_plane.write_spooled_records(link, records)
        except UnavailableError:
            on_result(False)
        else:
            on_result(True)
        self._has_work.set()

    async def _record_returns(self) -> None:
        while True:
            await wait_for_period(_CHECK_INTERVAL_SECONDS)
            oldest_time = time.monotonic() - _CHECK_INTERVAL_SECONDS
            for name, edge in self.register.edges.items():
                reports = filter(None, map(self.intake.get_subscription, edge.links))
                if edge.is_abandoned and any(each.report_time > oldest_time for each in reports):
                    author = Author(self._context.name, int(time.time()))
                    with contextlib.suppress(UnavailableError):
                        edit = partial(record_return, name=name, author=author)
                        await self._context.update_configuration(edit)
