"""Paces simulated links in wall-clock time, and connects their gateways to a cluster.

Up to speed 1, link time follows the wall clock exactly. Above it, the speed is an upper bound: a
second of link time also waits for the owner's answer, but for no longer than a real second. So
the owner never has less time to answer than it needs, nor more than it would have in real time.
"""

import asyncio
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from rokstad.formats.scenario import Scenario
from rokstad.net.gateway_driver import GatewayDriver
from rokstad.net.session import ClusterSession
from rokstad.prediction.neighbourhood import plan_neighbourhoods
from rokstad.processes import run_until_first_result, wait_for_event
from rokstad.protocol.link import MICROSECONDS, LinkConfig, Packet
from rokstad.simulation.field import FieldLog, LinkField, create_field

_MAX_ANSWER_SECONDS = 1.0
# Accelerated time makes up for at most this much delay, which covers the timers' resolution.
_MAX_CATCH_UP_SECONDS = 0.05
# Link time starts once every link has an owner, or after this long.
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
    ) -> None:
        self.late_beacon_count = 0
        self._scenario, self._configs = scenario, configs
        self._speed, self._record_log = speed, record_log
        self._fields: dict[str, LinkField] = {}
        self._clocks: dict[str, _LinkClock] = {}
        self._gateways = GatewayDriver(
            session,
            {link: config.budget for link, config in configs.items()},
            self._transmit_beacon,
            reports_commits=speed > 1,
        )

    def get_link_time_us(self, link: str) -> int:
        """Return the current time of a running link. Any thread may call this."""
        # Read in this order, a concurrent tick cannot make `elapsed` negative.
        tick_time, second = self._clocks[link].tick_time, self._fields[link].second
        elapsed = time.monotonic() - tick_time
        fraction = min(elapsed * self._speed, max(elapsed, 1.0))
        return second * MICROSECONDS + int(fraction * MICROSECONDS)

    async def run(self, choose_start: Callable[[], int | None] = lambda: None) -> None:
        """`choose_start` may block, and may return the wall-clock second of the first reading."""
        await run_until_first_result(self._run_fields(choose_start), self._gateways.run())

    async def _run_fields(self, choose_start: Callable[[], int | None]) -> None:
        gateways, deadline = self._gateways.host.gateways, time.monotonic() + _ATTACH_SECONDS
        while time.monotonic() < deadline and not all(g.is_attached for g in gateways.values()):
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
            time_shift = start_second - self._scenario.start
        clocks = []
        for links in plan_neighbourhoods({link: c.sensors for link, c in self._configs.items()}):
            clocks.append(_LinkClock(list(links), start_time, start_time + 1 / self._speed))
            for link in links:
                config = self._configs[link]
                self._fields[link] = create_field(self._scenario, config, time_shift=time_shift)
                self._clocks[link] = clocks[-1]
        return clocks

    def _get_deadline(self, clock: _LinkClock) -> float:
        gateways = self._gateways.host.gateways
        if self._speed > 1 and any(
            gateways[link].uncommitted_count for link in clock.unfinished_links
        ):
            return clock.tick_time + _MAX_ANSWER_SECONDS
        return clock.due_time

    def _advance_clock(self, clock: _LinkClock) -> None:
        for link in list(clock.unfinished_links):
            field = self._fields[link]
            arrivals = field.run_second()
            clock.tick_time = time.monotonic()
            self._gateways.host.submit_tick(link, field.second, arrivals)
            self._record_log(field.config, field.drain_log())
            if field.is_finished:
                clock.unfinished_links.remove(link)
        if self._speed > 1:
            clock.due_time = max(clock.due_time, clock.tick_time - _MAX_CATCH_UP_SECONDS)
        else:
            clock.tick_time = clock.due_time
        clock.due_time += 1 / self._speed

    def _transmit_beacon(self, link: str, beacon: Packet) -> None:
        self.late_beacon_count += not self._fields[link].transmit_beacon(beacon)
