"""Simulation runs that measure the links of one candidate assignment."""

import dataclasses
import tempfile
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from rokstad.arrays import FloatArray
from rokstad.formats.scenario import RadioOutage
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from rokstad.simulation.planning.workload import Workload
from rokstad.simulation.report.timeline import Timeline, read_timeline
from rokstad.simulation.simulate import simulate_scenario

# Gets a run's description and number of rows. Its result gets each count of delivered rows.
ProgressFactory = Callable[[str, int], Callable[[int], None]]

# The late share of all seconds counts as this many samples in the estimate of that of the samples.
_PRIOR_SAMPLE_COUNT = 1000


class LinkPlan(msgspec.Struct, frozen=True):
    """One link's figures. `recovery_hours` is None if its backlog would not shrink.

    `headroom` is the unused share of the budget, and `peak_headroom` that of the busiest `max_age`.
    `spare_sensor_count` more sensors are still on time; it is less than `sensor_count`.
    """

    link: str
    dam: str
    sensor_count: int
    headroom: float
    peak_headroom: float
    p99_age: int
    late_fraction: float
    recovery_hours: float | None = None
    spare_sensor_count: int = 0


def estimate_late_fractions(timeline: Timeline, weights: FloatArray) -> FloatArray:
    """Return each link's late share of the samples, with `weights` for the bins.

    Slow instruments have too few samples to measure a share of 1%. The seconds between them arrive
    in the same way, and supply the prior. Without slow instruments, both shares are equal.
    """
    prior = timeline.late_second_counts @ weights / (timeline.second_counts @ weights)
    late_counts = timeline.late_counts @ weights + _PRIOR_SAMPLE_COUNT * prior
    return late_counts / (timeline.reading_counts @ weights + _PRIOR_SAMPLE_COUNT)


@dataclasses.dataclass(frozen=True)
class SimulationRunner:
    """Simulates the sensors of one dam on `workload`, from a cold start."""

    workload: Workload
    max_age: int
    start_progress: ProgressFactory

    def measure_links(self, sensors: list[SensorInfo], description: str) -> list[LinkPlan]:
        """Return the figures of each link, by name, without its recovery time."""
        summary, timeline = self._simulate(sensors, description)
        # The recording has one cold start, and the rest of it is at most as busy as the workload.
        bin_starts = np.arange(timeline.late_counts.shape[1]) * timeline.bin_seconds
        is_warm_up = bin_starts + timeline.bin_seconds <= self.workload.warm_up_seconds
        weights = np.where(is_warm_up, self.workload.share, 1)
        late_fractions = estimate_late_fractions(timeline, weights)
        peak_loads = timeline.budget_used[:, ~is_warm_up].max(axis=1)
        sensor_counts = Counter(sensor.link for sensor in sensors)
        return [
            LinkPlan(
                link=link,
                dam=sensors[0].dam,
                sensor_count=sensor_counts[link],
                headroom=1 - float(timeline.loads[index]),
                peak_headroom=1 - float(peak_loads[index]),
                p99_age=summary["links"][link]["age"]["p99"],
                late_fraction=float(late_fractions[index]),
            )
            for index, link in enumerate(timeline.links)
        ]

    def measure_recovery(self, sensors: list[SensorInfo], outage_hours: float) -> dict[str, float]:
        """Return the hours to recover from `outage_hours`, for each link whose backlog shrinks.

        A link that delivers a backlog of B seconds in D seconds gains B - D on the sensors.
        The backlog includes the blocks that overlap each end of the outage, by half on average.
        """
        start = self.workload.warm_up_seconds
        duration = (self.workload.scenario.row_count - start) // 2
        links = sorted({sensor.link for sensor in sensors})
        _, timeline = self._simulate(
            sensors, "an outage", *(RadioOutage(link, start, duration) for link in links)
        )
        backlog = duration + self.max_age
        return {
            recovery.link: outage_hours * seconds / (backlog - seconds)
            for recovery in timeline.recoveries
            if (seconds := recovery.backfill_seconds) < backlog
        }

    def _simulate(
        self, sensors: list[SensorInfo], description: str, *outages: RadioOutage
    ) -> tuple[dict[str, Any], Timeline]:
        scenario = dataclasses.replace(
            self.workload.scenario, sensors=assign_addresses(sensors), events=outages
        )
        report_progress = self.start_progress(
            f"Dam {sensors[0].dam!r}: simulating {description}",
            len(sensors) * scenario.row_count,
        )
        with tempfile.TemporaryDirectory(dir=scenario.path.parent) as directory:
            summary = simulate_scenario(
                scenario, Path(directory), max_age=self.max_age, report_progress=report_progress
            )
            return summary, read_timeline(scenario, Path(directory), self.max_age)
