"""Runs the gateways of one process on real sockets."""

import asyncio
import contextlib
import os
import random
import socket
import time
from collections.abc import Callable, Collection, Mapping, Sequence

from rokstad.errors import UnavailableError
from rokstad.gateway.clock_messages import ClockQuery, ClockReport
from rokstad.gateway.host import GatewayHost
from rokstad.net.calls import Call
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.processes import run_concurrently, wait_for_event
from rokstad.protocol.link import Packet, RadioBudget
from rokstad.replication.messages import CHANNEL
from rokstad.replication.timers import TIMER_INTERVAL_SECONDS

# A request for a node's clocks.
READ_CLOCKS = Call(
    "clocks/2/read", ClockQuery, ClockReport, senders=(PeerKind.GATEWAY, PeerKind.NODE)
)

_ADDRESS_REFRESH_SECONDS = 60.0


class GatewayDriver:
    """The radio side calls `host.submit_tick` for any number of links, then `send_frames`."""

    def __init__(
        self,
        session: ClusterSession,
        budgets: Mapping[str, RadioBudget],
        transmit_beacon: Callable[[str, Packet], object],
        *,
        reports_commits: bool = False,
        edge_links: Collection[str] = (),
        send_to_edge: Callable[[bytes], object] = lambda _: None,
    ) -> None:
        """`transmit_beacon` returns False for a beacon whose time has passed.

        Frames about `edge_links` go to `send_to_edge`, and replies to `receive_edge_frame`.
        """
        self.name = f"{socket.gethostname():.64} (process {os.getpid()})"
        self.host = GatewayHost(
            budgets,
            list(session.nodes),
            random.Random(),
            name=self.name,
            reports_commits=reports_commits,
            edge_links=edge_links,
        )
        # Set whenever a node or the edge collector replies.
        self.reply_event = asyncio.Event()
        self._session = session
        self._transmit_beacon, self._send_to_edge = transmit_beacon, send_to_edge
        self._unknown_node_event = asyncio.Event()
        session.transport.register_message_handler(CHANNEL, self._receive_frame)

    async def run(self) -> None:
        """Run the timers and follow the cluster's nodes, until cancelled."""
        await run_concurrently(self._run_timers(), self._refresh_addresses())

    def send_frames(self) -> None:
        for node, frame in self.host.drain_frames():
            if node not in self._session.nodes:
                self._unknown_node_event.set()
            self.send_node_frame(node, frame)
        if edge_frame := self.host.drain_edge_frame():
            self._send_to_edge(edge_frame)

    def send_node_frame(self, node: str, frame: bytes) -> None:
        self._session.transport.send_message(node, CHANNEL, frame)

    def receive_edge_frame(self, _peer: str, frame: bytes) -> None:
        self._transmit_beacons(self.host.receive_edge_frame(frame))

    def _receive_frame(self, node: str, frame: bytes) -> None:
        self._transmit_beacons(self.host.receive_frame(node, frame))

    def _transmit_beacons(self, beacons: Sequence[tuple[str, Packet]]) -> None:
        for link, beacon in beacons:
            is_late = self._transmit_beacon(link, beacon) is False
            self.host.gateways[link].record_transmission(beacon, is_late=is_late)
        self.send_frames()
        self.reply_event.set()

    async def _run_timers(self) -> None:
        while True:
            self.host.advance_time(time.monotonic())
            self.send_frames()
            await asyncio.sleep(TIMER_INTERVAL_SECONDS)

    async def _refresh_addresses(self) -> None:
        while True:
            await asyncio.sleep(0.5)
            await wait_for_event(self._unknown_node_event, _ADDRESS_REFRESH_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self._session.fetch_configuration(has_inventory=False, needs_majority=False)
                self.host.set_nodes(list(self._session.nodes))
