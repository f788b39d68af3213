"""The gateways of one process, without I/O. Their messages to a node share one frame."""

import random
from collections.abc import Collection, Mapping, Sequence
from functools import partial

import msgspec

from rokstad.gateway.edge_messages import REPLY_DECODER, EdgeRequest, decode_entries
from rokstad.gateway.link import Gateway
from rokstad.protocol.link import Packet, RadioBudget
from rokstad.replication.frames import GATEWAY_REPLY_DECODER, Outbox, decode_frame
from rokstad.replication.timers import Clock


class GatewayHost:
    """After any other calls, the driver sends the result of `drain_frames`."""

    def __init__(
        self,
        budgets: Mapping[str, RadioBudget],
        nodes: Sequence[str],
        rng: random.Random,
        *,
        name: str = "gateway",
        reports_commits: bool = False,
        edge_links: Collection[str] = (),
    ) -> None:
        """Create a gateway for each link of `budgets`. `rng` must differ between process starts.

        `name` identifies the process to operators.
        With `reports_commits`, owners report each commit at once instead of with the next tick,
        so that accelerated link time can wait for `Gateway.uncommitted_count` to reach zero.
        `edge_links` have an edge collector, to which the driver sends `drain_edge_frame`.
        """
        self._nodes = list(nodes)
        self._name = name
        self._clock = Clock()
        self._outbox = Outbox()
        self.malformed_frame_count = 0
        self._budgets, self._rng, self._reports_commits = budgets, rng, reports_commits
        self._edge_links = edge_links
        self._edge_requests: list[tuple[str, EdgeRequest]] = []
        self.gateways: dict[str, Gateway] = {}
        for link in budgets:
            self.start_session(link)

    def start_session(self, link: str) -> None:
        """Drop the buffered ticks of `link`. Its next tick may have any second."""
        previous = self.gateways.get(link)
        self.gateways[link] = Gateway(
            link,
            self._budgets[link],
            name=self._name,
            outbox=self._outbox,
            clock=self._clock,
            rng=self._rng,
            reports_commits=self._reports_commits,
            send_to_edge=partial(self._queue_request, link) if link in self._edge_links else None,
        )
        if previous:
            self.gateways[link].witness = previous.witness

    def set_nodes(self, nodes: Sequence[str]) -> None:
        self._nodes = list(nodes)

    def submit_tick(self, link: str, second: int, arrivals: Sequence[Packet]) -> None:
        """Report that link time has reached `second`, with the packets since the previous tick."""
        self.gateways[link].submit_tick(second, arrivals)

    def receive_frame(self, node: str, frame: bytes) -> list[tuple[str, Packet]]:
        """Return the (link, beacon) pairs to transmit."""
        entries = decode_frame(frame, GATEWAY_REPLY_DECODER)
        if entries is None:
            self.malformed_frame_count += 1
        beacons = []
        for link, _, reply in entries or ():
            if gateway := self.gateways.get(link):
                packets = gateway.receive_reply(node, reply)
                beacons += [(link, beacon, gateway.epoch) for beacon in packets]
        # A later entry of the frame can reveal a higher epoch.
        return [(link, each) for link, each, epoch in beacons if epoch == self.gateways[link].epoch]

    def receive_edge_frame(self, frame: bytes) -> list[tuple[str, Packet]]:
        """Return the (link, beacon) pairs to transmit."""
        return [
            (link, beacon)
            for link, reply in decode_entries(frame, REPLY_DECODER)
            if link in self.gateways
            for beacon in self.gateways[link].receive_edge_reply(reply)
        ]

    def advance_time(self, now: float) -> None:
        """Run the timers. `now` is the machine's monotonic time in seconds."""
        self._clock.advance_time(now)
        for gateway in self.gateways.values():
            gateway.advance_time(self._nodes)

    def drain_frames(self) -> list[tuple[str, bytes]]:
        """Return the (node, frame) pairs to send."""
        return self._outbox.drain_frames()

    def drain_edge_frame(self) -> bytes | None:
        """Return the frame to send to the edge collector, if there is one."""
        requests, self._edge_requests = self._edge_requests, []
        return msgspec.msgpack.encode(requests) if requests else None

    def _queue_request(self, link: str, request: EdgeRequest) -> None:
        self._edge_requests.append((link, request))
