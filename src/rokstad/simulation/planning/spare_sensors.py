"""The number of sensors that each planned link could still take on time."""

import dataclasses
import math
import tempfile
from collections import defaultdict
from pathlib import Path

from msgspec.structs import replace

from rokstad.protocol.inventory import MAX_LINK_ADDRESSES, SensorInfo
from rokstad.simulation.planning.simulations import LinkPlan, SimulationRunner
from rokstad.simulation.planning.workload import write_doubled_workload
from rokstad.simulation.report.findings import MAX_LATE_FRACTION

# Each simulation halves the uncertainty for all links of a dam.
_MAX_SIMULATIONS = 4
# The largest link that is on time varies by a few percent between readings of the same kind.
_SIZE_MARGIN = 0.05


class _Bisection:
    """`on_time_count` added sensors were on time, and `next_count` are tried next."""

    def __init__(self, link: LinkPlan) -> None:
        max_count = min(link.sensor_count, MAX_LINK_ADDRESSES - link.sensor_count)
        load = max(1 - link.headroom, 0.5)
        # Sensors of the present cost would fill the budget at this count.
        full_count = math.floor(link.sensor_count * (1 - load) / load)
        self._sensor_count = link.sensor_count
        self.on_time_count, self._late_count = 0, min(max_count, full_count) + 1
        self.next_count = max_count if max_count <= full_count else self._late_count // 2

    def record_simulation(self, *, is_on_time: bool) -> None:
        if is_on_time:
            self.on_time_count = self.next_count
        else:
            self._late_count = self.next_count
        self.next_count = (self.on_time_count + self._late_count) // 2

    def compute_spare_count(self) -> int:
        size = (self._sensor_count + self.on_time_count) * (1 - _SIZE_MARGIN)
        return max(math.floor(size) - self._sensor_count, 0)


def measure_spare_sensors(
    runner: SimulationRunner, sensors: list[SensorInfo], links: list[LinkPlan]
) -> dict[str, int]:
    """Return the sensors that each of one dam's `links` can add on time, with `_SIZE_MARGIN`."""
    searches = {link.link: _Bisection(link) for link in links}
    link_indices = defaultdict(list)
    for index, sensor in enumerate(sensors):
        link_indices[sensor.link].append(index)
    with tempfile.TemporaryDirectory(dir=runner.workload.scenario.path.parent) as directory:
        workload = write_doubled_workload(runner.workload, sensors, Path(directory))
        runner = dataclasses.replace(runner, workload=workload)
        for simulation_index in range(_MAX_SIMULATIONS):
            if all(search.next_count == search.on_time_count for search in searches.values()):
                break
            indices = list(range(len(sensors)))
            for name, members in link_indices.items():
                count = searches[name].next_count
                indices += [
                    len(sensors) + members[rank * len(members) // count] for rank in range(count)
                ]
            enlarged = [
                replace(sensors[index % len(sensors)], sensor_id=str(index)) for index in indices
            ]
            description = (
                f"more sensors, simulation {simulation_index + 1} of at most {_MAX_SIMULATIONS}"
            )
            for link in runner.measure_links(enlarged, description):
                searches[link.link].record_simulation(
                    is_on_time=link.late_fraction <= MAX_LATE_FRACTION
                )
    return {name: search.compute_spare_count() for name, search in searches.items()}
