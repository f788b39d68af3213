"""A dam's gateways, its edge collector and its backhaul, in virtual time."""

import heapq
import itertools
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from rokstad.collector.link import Step
from rokstad.edge.host import EdgeHost
from rokstad.edge.spool import Spool
from rokstad.errors import RokstadError
from rokstad.gateway.host import GatewayHost
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.simulation.ideal_node import NODE, IdealNode
from rokstad.simulation.outages import OutageSchedule, filter_edge_frame
from rokstad.simulation.runner import LocalLink

_TIMER_INTERVAL_SECONDS = 0.25
# The processes start this long before the first reading, so that they have found each other.
_LEAD_SECONDS = 3
# What is committed this long after a tick counts for the tick's second.
_RESPONSE_SECONDS = 0.05
# What TCP, TLS and IP add to a frame.
_FRAME_OVERHEAD_BYTES = 90


class BackhaulSettings(NamedTuple):
    """The capacity of each direction, which all links of a dam share."""

    bits_per_second: float = 10e6
    round_trip_seconds: float = 0.0


class DamSite:
    """Connects the radios of one dam to its `links` in the cluster, through the production code."""

    def __init__(
        self,
        links: Mapping[str, LocalLink],
        schedule: OutageSchedule,
        start: int,
        *,
        has_edge: bool,
        settings: BackhaulSettings,
    ) -> None:
        self._schedule, self._start, self._settings = schedule, start, settings
        # Seconds from the first reading.
        self._now = float(-_LEAD_SECONDS)
        self._actions: list[tuple[float, int, Callable[[], None]]] = []
        self._sequence = itertools.count()
        # When the backhaul has sent what is queued, by whether that is toward the cluster.
        self._idle_times = {False: self._now, True: self._now}
        self._beacons: dict[str, list[Packet]] = defaultdict(list)
        self._node = IdealNode(links, lambda: self._now)
        rng = random.Random(start)
        self.gateways = {
            link: GatewayHost(
                {link: local.config.budget}, [NODE.name], rng, edge_links=[link] * has_edge
            )
            for link, local in links.items()
        }
        self.edge: EdgeHost | None = None
        if has_edge:
            keys = {link: local.config.master_key for link, local in links.items()}
            self.edge = EdgeHost(keys, Spool(None), self._node.get_nodes(), rng)
            self.edge.has_side_information = all(each.neighbourhood for each in links.values())
        self._run_timers()

    def close(self) -> None:
        if self.edge:
            self.edge.spool.close()

    def advance(self, second: int, arrivals: Mapping[str, Sequence[Packet]]) -> dict[str, Step]:
        """Process a tick of each link of this dam that is in `arrivals`.

        A step has the records that the cluster has committed since the previous one.
        """
        self._run_until(second - self._start)
        links = [link for link in self.gateways if link in arrivals]
        for link in links:
            self.gateways[link].submit_tick(link, second, arrivals[link])
        self._send_frames()
        self._run_until(self._now + _RESPONSE_SECONDS)
        return {
            link: Step(self._node.records.pop(link, []), self._beacons.pop(link, []))
            for link in links
        }

    def is_uploading(self, link: str) -> bool:
        """Return whether the cluster lacks older readings of `link` than it may get next."""
        edge_link = self.edge and self.edge.links.get(link)
        return bool(edge_link and edge_link.state.find_backlog_start() is not None)

    def count_edge_events(self, link: str) -> Counter[str]:
        """Return the sums of `LinkStatus.counters` over the edge's collectors of `link`."""
        return self.edge.links[link].sum_counters() if self.edge else Counter()

    def _is_connected(self, link: str) -> bool:
        return self._schedule.is_connected(link, int(self._now // 1))

    def _run_until(self, time: float) -> None:
        while self._actions and self._actions[0][0] <= time:
            self._now, _, action = heapq.heappop(self._actions)
            action()
            self._send_frames()
        self._now = time

    def _run_timers(self) -> None:
        self._schedule_action(self._now + _TIMER_INTERVAL_SECONDS, self._run_timers)
        for host in self.gateways.values():
            host.advance_time(self._now)
        if self.edge:
            self.edge.advance_time(self._now)

    def _schedule_action(self, time: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._actions, (time, next(self._sequence), action))

    def _transmit_frame(
        self, frame: bytes, receive: Callable[[bytes], None], *, is_upstream: bool
    ) -> None:
        bits_per_second, round_trip_seconds = self._settings
        end_time = max(self._now, self._idle_times[is_upstream])
        end_time += 8 * (len(frame) + _FRAME_OVERHEAD_BYTES) / bits_per_second
        self._idle_times[is_upstream] = end_time
        self._schedule_action(end_time + round_trip_seconds / 2, partial(receive, frame))

    def _send_frames(self) -> None:
        for link, host in self.gateways.items():
            while self.edge and (request := host.drain_edge_frame()):
                self.edge.receive_gateway_frame(link, request)
                for _, reply in self.edge.drain_gateway_frames():
                    self._add_beacons(host.receive_edge_frame(reply))
            for _, frame in host.drain_frames():
                if self._is_connected(link):
                    self._transmit_frame(
                        frame, partial(self._answer_gateway, link), is_upstream=True
                    )
        if edge := self.edge:
            if edge.failures:
                raise RokstadError("the edge collector of link {!r}: {}".format(*edge.failures[0]))
            edge.crossings.clear()
            for _, frame in edge.drain_node_frames():
                if kept := filter_edge_frame(frame, self._is_connected):
                    receive = partial(self._node.intake.receive_frame, "edge")
                    self._transmit_frame(kept, receive, is_upstream=True)
            for _, frame in self._node.intake.drain_frames():
                if kept := filter_edge_frame(frame, self._is_connected):
                    self._transmit_frame(kept, partial(self._answer_edge, edge), is_upstream=False)

    def _answer_gateway(self, link: str, request: bytes) -> None:
        def receive_reply(frame: bytes) -> None:
            self._add_beacons(self.gateways[link].receive_frame(NODE.name, frame))

        for frame in self._node.answer_gateway(request):
            self._transmit_frame(frame, receive_reply, is_upstream=False)

    def _answer_edge(self, edge: EdgeHost, frame: bytes) -> None:
        edge.receive_node_frame(NODE.name, frame, self._now)

    def _add_beacons(self, beacons: Sequence[tuple[str, Packet]]) -> None:
        for link, beacon in beacons:
            is_late = beacon.time_us < (self._start + self._now) * MICROSECONDS
            self.gateways[link].gateways[link].record_transmission(beacon, is_late=is_late)
            if not is_late:
                self._beacons[link].append(beacon)
