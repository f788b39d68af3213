"""The backhaul outages of a scenario, and its edge collectors, against a real cluster."""

import contextlib
import random
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

from rokstad.admin.administrator import Administrator
from rokstad.admin.edges import register_edge
from rokstad.configuration.edges import RevokeEdge
from rokstad.configuration.register import Author
from rokstad.edge.driver import EdgeDriver
from rokstad.edge.host import EdgeHost
from rokstad.edge.process import SPOOL_FILE
from rokstad.edge.spool import Spool
from rokstad.formats.scenario import Scenario
from rokstad.net.gateway_driver import GatewayDriver
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.protocol.link import LinkConfig
from rokstad.replication.frames import GATEWAY_REQUEST_DECODER, Outbox, decode_frame
from rokstad.simulation.outages import OutageSchedule, filter_edge_frame

_USER = "rokstad field"


class EdgeSite(NamedTuple):
    """The keys of a registered edge's links, and the directory of its credentials and spool."""

    master_keys: dict[str, bytes]
    directory: Path


@contextlib.contextmanager
def register_edges(
    scenario: Scenario,
    configs: Mapping[str, LinkConfig],
    cluster_directory: Path,
    *,
    is_enabled: bool,
) -> Iterator[Sequence[EdgeSite]]:
    """Register an edge for the `configs` of each dam with an outage, until the body has ended."""

    def revoke_edge(name: str) -> None:
        with Administrator(cluster_directory) as administrator:
            author = Author(_USER, int(time.time()))
            administrator.execute_command(RevokeEdge(name, author, keeps_keys=True))

    with contextlib.ExitStack() as stack:
        sites = []
        for links in OutageSchedule(scenario).group_links(configs).values() if is_enabled else ():
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="rokstad-")))
            name, author = f"field-{min(links):.200}", Author(_USER, int(time.time()))
            register_edge(cluster_directory, name, list(links), directory, author)
            stack.callback(revoke_edge, name)
            sites.append(EdgeSite({link: links[link].master_key for link in links}, directory))
        yield sites


class SimulatedGateways(GatewayDriver):
    """Gateways whose requests about `cut_links` are lost."""

    @cached_property
    def cut_links(self) -> set[str]:
        return set()

    def send_node_frame(self, node: str, frame: bytes) -> None:
        frames = [(node, frame)]
        if self.cut_links:
            outbox = Outbox()
            for link, _, request in decode_frame(frame, GATEWAY_REQUEST_DECODER) or ():
                if link not in self.cut_links:
                    outbox.add_message(node, link, request)
            frames = outbox.drain_frames()
        for _, kept in frames:
            super().send_node_frame(node, kept)


class SimulatedEdge(EdgeDriver):
    """An edge collector in the field's process. It reaches nodes while a link `is_connected`."""

    def __init__(
        self,
        site: EdgeSite,
        is_connected: Callable[[str], bool],
        send_to_gateway: Callable[[str, bytes], object],
    ) -> None:
        self._session, self._is_connected = (
            ClusterSession(site.directory, PeerKind.EDGE),
            is_connected,
        )
        spool = Spool(site.directory / SPOOL_FILE)
        host = EdgeHost(site.master_keys, spool, self._session.nodes, random.Random())
        super().__init__(host, self._session.transport, send_to_gateway)

    @property
    def is_ready(self) -> bool:
        """Whether it could take over each of its links."""
        return all(link.has_current_key for link in self.host.links.values())

    async def run(self) -> None:
        with contextlib.closing(self.host.spool):
            async with contextlib.aclosing(self._session):
                await super().run()

    def receive_node_frame(self, node: str, frame: bytes) -> None:
        if kept := filter_edge_frame(frame, self._is_connected):
            super().receive_node_frame(node, kept)

    def send_node_frame(self, node: str, frame: bytes) -> None:
        if kept := filter_edge_frame(frame, self._is_connected):
            super().send_node_frame(node, kept)
