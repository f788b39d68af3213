"""`rokstad field`, whose accelerated links keep the nodes busy, and stop at a given second.

A link waits for each tick's answer but not for its commit, as real gateways do on an overloaded
node. A beacon is due a second after its tick, so the link simulates that second meanwhile.
Otherwise the field and the nodes would take turns, and each would be idle during the other's.
"""

import asyncio
import math
import os
import time
from pathlib import Path

import numpy as np

from rokstad.simulation.live import driver, workers

# The environment variable with the path of the file of `map_seconds`.
SECONDS_VARIABLE = "FIELD_SECONDS_PATH"
# As in real time, a link waits at most this long for its owner.
_MAX_ANSWER_SECONDS = 1.0
# The interval at which a stopped link reads the limit.
_POLL_SECONDS = 0.05


def map_seconds(path: Path, link_count: int, mode: str) -> np.ndarray:
    """Return the second at which links stop, and then each link's second, in the order of names.

    They count from the first reading. Only the benchmark writes the limit.
    """
    return np.memmap(path, np.int64, mode, shape=1 + link_count).view(np.ndarray)


class SaturatingDriver(driver.FieldDriver):
    def __init__(self, scenario, *arguments, speed: float, **options) -> None:
        # At speed 1, the gateways do not ask the owners to report each commit at once.
        super().__init__(scenario, *arguments, speed=1.0, **options)
        self._speed, self._arrivals = speed, {}
        links = sorted({sensor.link for sensor in scenario.sensors})
        self._indices = {link: index for index, link in enumerate(links, 1)}
        self._seconds = map_seconds(Path(os.environ[SECONDS_VARIABLE]), len(links), "r+")

    def _get_deadline(self, clock) -> float:
        gateways, links = self._gateways.host.gateways, clock.unfinished_links
        if self._seconds[self._indices[links[0]]] >= self._seconds[0]:
            return time.monotonic() + _POLL_SECONDS
        if any(gateways[link].unanswered_count for link in links):
            return clock.tick_time + _MAX_ANSWER_SECONDS
        return -math.inf

    def _advance_clock(self, clock) -> None:
        self._simulate_second(clock)
        clock.tick_time = time.monotonic()
        for link in list(clock.unfinished_links):
            field = self._fields[link]
            self._gateways.host.submit_tick(link, field.second, self._arrivals.pop(link))
            self._seconds[self._indices[link]] = field.second - self._scenario.start
            if field.is_finished:
                clock.unfinished_links.remove(link)
        # It runs once the ticks have been sent.
        asyncio.get_running_loop().call_soon(self._simulate_second, clock)

    def _simulate_second(self, clock) -> None:
        for link in clock.unfinished_links:
            if link not in self._arrivals:
                self._arrivals[link] = self._fields[link].run_second()
                self._record_log(self._configs[link], self._fields[link].drain_log())


# The field's worker processes import this module too.
workers.FieldDriver = SaturatingDriver

if __name__ == "__main__":
    from rokstad.cli.main import main

    main()
