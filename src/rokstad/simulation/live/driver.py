"""Paces simulated links in wall-clock time, and connects their gateways to a cluster.

Up to speed 1, link time follows the wall clock exactly. Above it, the speed is an upper bound: a
second of link time also waits for the owner's answer, but for no longer than a real second. So
the owner never has less time to answer than it needs, nor more than it would have in real time.
"""

import asyncio
import time
from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import dataclass

from rokstad.formats.scenario import Scenario
from rokstad.net.session import ClusterSession
from rokstad.prediction.neighbourhood import plan_neighbourhoods
from rokstad.processes import run_until_first_result, wait_for_event
from rokstad.protocol.link import MICROSECONDS, LinkConfig, Packet
from rokstad.simulation.field import FieldLog, LinkField, create_field
from rokstad.simulation.live.edges import EdgeSite, SimulatedEdge, SimulatedGateways
from rokstad.simulation.outages import OutageSchedule

_MAX_ANSWER_SECONDS = 1.0
# Accelerated time makes up for at most this much delay, which covers the timers' resolution.
_MAX_CATCH_UP_SECONDS = 0.05
# Link time starts once every link has an owner and any edge is ready, or after this long.
_ATTACH_SECONDS = 30.0
_LINKS_PER_FRAME = 32


@dataclass
class _LinkClock:
    """The time of links that share side information, and so must advance together."""

    unfinished_links: list[str]
    tick_time: float
    due_time: float


class FieldDriver:
    """Runs the links of `configs` until all their readings are acknowledged."""

    def __init__(
        self,
        scenario: Scenario,
        configs: Mapping[str, LinkConfig],
        session: ClusterSession,
        *,
        speed: float,
        record_log: Callable[[LinkConfig, FieldLog], None],
        edge_sites: Sequence[EdgeSite] = (),
        continued_ids: Container[str] = (),
        report_event: Callable[[str], None] = lambda _: None,
    ) -> None:
        """`report_event` gets a sentence for each change of a backhaul or of a link's collector.

        The sensors with `continued_ids` have readings from before the run.
        """
        self._report_event, self._continued_ids = report_event, continued_ids
        self.late_beacon_count = 0
        self._scenario, self._configs = scenario, configs
        self._speed, self._record_log = speed, record_log
        self._fields: dict[str, LinkField] = {}
        self._clocks: dict[str, _LinkClock] = {}
        self._schedule, self._start = OutageSchedule(scenario), scenario.start
        self._edge_links = {link for site in edge_sites for link in site.master_keys}
        self._gateways = SimulatedGateways(
            session,
            {link: config.budget for link, config in configs.items()},
            self._transmit_beacon,
            reports_commits=speed > 1,
            edge_links=self._edge_links,
            send_to_edge=self._send_to_edges,
        )
        self.edges = [
            SimulatedEdge(site, self._is_connected, self._gateways.receive_edge_frame)
            for site in edge_sites
        ]

    def get_link_time_us(self, link: str) -> int:
        """Return the current time of a running link. Any thread may call this."""
        # Read in this order, a concurrent tick cannot make `elapsed` negative.
        tick_time, second = self._clocks[link].tick_time, self._fields[link].second
        elapsed = time.monotonic() - tick_time
        fraction = min(elapsed * self._speed, max(elapsed, 1.0))
        return second * MICROSECONDS + int(fraction * MICROSECONDS)

    async def run(self, choose_start: Callable[[], int | None] = lambda: None) -> None:
        """`choose_start` may block, and may return the wall-clock second of the first reading."""
        edges = (edge.run() for edge in self.edges)
        await run_until_first_result(self._run_fields(choose_start), self._gateways.run(), *edges)

    def _is_connected(self, link: str) -> bool:
        return link not in self._gateways.cut_links

    def _is_ready(self) -> bool:
        gateways = self._gateways.host.gateways.values()
        return all(each.is_attached for each in gateways) and all(e.is_ready for e in self.edges)

    def _send_to_edges(self, frame: bytes) -> None:
        for edge in self.edges:
            asyncio.get_running_loop().call_soon(edge.receive_gateway_frame, "gateway", frame)

    async def _run_fields(self, choose_start: Callable[[], int | None]) -> None:
        deadline = time.monotonic() + _ATTACH_SECONDS
        while time.monotonic() < deadline and not self._is_ready():
            await wait_for_event(self._gateways.reply_event, 1.0)
        clocks = self._start_fields(await asyncio.to_thread(choose_start))
        while clocks:
            now, unsent_count = time.monotonic(), 0
            for clock in (clock for clock in clocks if self._get_deadline(clock) <= now):
                unsent_count += len(clock.unfinished_links)
                self._advance_clock(clock)
                if unsent_count >= _LINKS_PER_FRAME:
                    self._gateways.send_frames()
                    unsent_count = 0
                    await asyncio.sleep(0)
            self._gateways.send_frames()
            clocks = [clock for clock in clocks if clock.unfinished_links]
            deadline = min(map(self._get_deadline, clocks), default=now)
            await wait_for_event(self._gateways.reply_event, max(0.0, deadline - time.monotonic()))

    def _start_fields(self, start_second: int | None) -> list[_LinkClock]:
        start_time, time_shift = time.monotonic(), 0
        if start_second is not None:
            start_time += start_second - time.time()
            time_shift, self._start = start_second - self._scenario.start, start_second
        clocks = []
        for links in plan_neighbourhoods({link: c.sensors for link, c in self._configs.items()}):
            clocks.append(_LinkClock(list(links), start_time, start_time + 1 / self._speed))
            for link in links:
                config = self._configs[link]
                self._fields[link] = create_field(self._scenario, config, time_shift=time_shift)
                for sensor, device in zip(config.sensors, self._fields[link].devices, strict=True):
                    if sensor.sensor_id in self._continued_ids:
                        device.continue_series()
                self._clocks[link] = clocks[-1]
        return clocks

    def _get_deadline(self, clock: _LinkClock) -> float:
        if self._speed > 1 and any(map(self._is_waiting, clock.unfinished_links)):
            return clock.tick_time + _MAX_ANSWER_SECONDS
        return clock.due_time

    def _is_waiting(self, link: str) -> bool:
        """An upload runs in real time. A link that is cut off waits only for its edge."""
        gateway = self._gateways.host.gateways[link]
        if self._is_connected(link):
            return gateway.uncommitted_count > 0 or gateway.uses_edge
        return gateway.uncommitted_count > 0 and link in self._edge_links

    def _advance_clock(self, clock: _LinkClock) -> None:
        for link in list(clock.unfinished_links):
            field = self._fields[link]
            arrivals = field.run_second()
            clock.tick_time = time.monotonic()
            self._submit_tick(link, field.second, arrivals)
            self._record_log(field.config, field.drain_log())
            if field.is_finished:
                clock.unfinished_links.remove(link)
        if self._speed > 1:
            clock.due_time = max(clock.due_time, clock.tick_time - _MAX_CATCH_UP_SECONDS)
        else:
            clock.tick_time = clock.due_time
        clock.due_time += 1 / self._speed

    def _submit_tick(self, link: str, second: int, arrivals: Sequence[Packet]) -> None:
        is_connected = self._schedule.is_connected(link, second - self._start)
        if is_connected != self._is_connected(link):
            self._gateways.cut_links ^= {link}
            self._report_event(f"The backhaul of {link} is {'back' if is_connected else 'cut'}.")
        gateway = self._gateways.host.gateways[link]
        used_edge = gateway.uses_edge
        gateway.submit_tick(second, arrivals)
        if gateway.uses_edge and not used_edge:
            self._report_event(f"The edge collector has taken over {link}.")
        elif used_edge and not gateway.uses_edge:
            self._report_event(f"The edge collector has handed {link} back.")

    def _transmit_beacon(self, link: str, beacon: Packet) -> bool:
        is_on_time = self._fields[link].transmit_beacon(beacon)
        self.late_beacon_count += not is_on_time
        return is_on_time
