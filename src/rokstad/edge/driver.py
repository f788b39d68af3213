"""Runs an `EdgeHost` on asyncio, with real connections to the nodes."""

import asyncio
import time
from collections.abc import Callable

import structlog

from rokstad.edge.host import EdgeHost
from rokstad.edge.readings import Crossing
from rokstad.net.transport import Transport
from rokstad.ownership.edge_messages import NODE_CHANNEL
from rokstad.replication.timers import TIMER_INTERVAL_SECONDS

_logger = structlog.get_logger()


class EdgeDriver:
    """`send_to_gateway` gets (peer, frame), and `report_crossing` must not block."""

    def __init__(
        self,
        host: EdgeHost,
        transport: Transport,
        send_to_gateway: Callable[[str, bytes], object],
        report_crossing: Callable[[Crossing], None] = lambda _: None,
    ) -> None:
        self.host, self._transport = host, transport
        self._send_to_gateway, self._report_crossing = send_to_gateway, report_crossing
        self._error: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        transport.register_message_handler(NODE_CHANNEL, self.receive_node_frame)

    async def run(self) -> None:
        """Run the timers until cancelled. An error of the spool is raised here."""
        try:
            while not self._error.done():
                self._apply_input(lambda: self.host.advance_time(time.monotonic()))
                await asyncio.sleep(TIMER_INTERVAL_SECONDS)
        except asyncio.CancelledError:
            self.host.sync_spool()
            raise
        self._error.result()

    def receive_gateway_frame(self, peer: str, frame: bytes) -> None:
        self._apply_input(lambda: self.host.receive_gateway_frame(peer, frame))

    def receive_node_frame(self, node: str, frame: bytes) -> None:
        self._apply_input(lambda: self.host.receive_node_frame(node, frame, time.monotonic()))

    def send_node_frame(self, node: str, frame: bytes) -> None:
        self._transport.send_message(node, NODE_CHANNEL, frame)

    def _apply_input(self, apply_input: Callable[[], None]) -> None:
        """After an exception the spool may differ from its index, so no further input applies."""
        if self._error.done():
            return
        try:
            apply_input()
        except Exception as error:  # noqa: BLE001
            self._error.set_exception(error)
            return
        host = self.host
        for peer, frame in host.drain_gateway_frames():
            self._send_to_gateway(peer, frame)
        self._transport.set_nodes(host.nodes)
        for node, frame in host.drain_node_frames():
            self.send_node_frame(node, frame)
        crossings, host.crossings = host.crossings, []
        for crossing in crossings:
            self._report_crossing(crossing)
        while host.failures:
            link, traceback = host.failures.pop()
            _logger.error("collector_failed", link=link, traceback=traceback)
