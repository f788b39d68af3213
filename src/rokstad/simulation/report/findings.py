"""What a run shows about each link: whether it fits its radio, and its spare budget."""

from collections import Counter
from dataclasses import dataclass
from typing import Any

import numpy as np

from rokstad.formats.scenario import Scenario
from rokstad.simulation.report.timeline import Timeline

# A link is on time if at most this share of its readings is older than `max_age`.
MAX_LATE_FRACTION = 0.01
# A link is stable if its traffic fits this share of its budget.
_MAX_STABLE_LOAD = 0.8
# The share of the budget that is effective in a backfill, net of idle time and grants.
# journal/063-report.md has its calibration.
BACKFILL_BUDGET_SHARE = 0.8


@dataclass(frozen=True)
class LinkFinding:
    """`budget_used` and `late_fraction` exclude outages. They are None if nothing else remains."""

    link: str
    sensor_count: int
    bits_per_reading: float
    p99_age: int
    load: float
    budget_used: float | None
    peak_budget_used: float
    late_fraction: float | None

    @property
    def is_late(self) -> bool:
        """Whether the p99 age exceeds `max_age` outside outages."""
        return (self.late_fraction or 0) > MAX_LATE_FRACTION

    @property
    def sensor_capacity(self) -> int:
        """The number of these sensors whose measured traffic a stable link can carry."""
        return int(self.sensor_count * _MAX_STABLE_LOAD / self.load)

    @property
    def recovery_ratio(self) -> float | None:
        """The projected seconds of backfill per second of outage, if the link has spare budget."""
        if self.budget_used is None or self.is_late or self.budget_used >= BACKFILL_BUDGET_SHARE:
            return None
        return self.budget_used / (BACKFILL_BUDGET_SHARE - self.budget_used)


def assess_links(
    scenario: Scenario, summary: dict[str, Any], timeline: Timeline
) -> list[LinkFinding]:
    """Return the findings, with late links first and then the busiest."""
    sensor_counts = Counter(sensor.link for sensor in scenario.sensors)
    bin_starts = np.arange(0, scenario.row_count, timeline.bin_seconds)
    bin_widths = np.diff(bin_starts, append=scenario.row_count)
    findings = []
    for index, link in enumerate(timeline.links):
        normal_bins = (index, timeline.is_normal[index])
        budget_used = late_fraction = None
        if reading_count := timeline.reading_counts[normal_bins].sum():
            weights = bin_widths[timeline.is_normal[index]]
            budget_used = float(np.average(timeline.budget_used[normal_bins], weights=weights))
            late_fraction = float(timeline.late_counts[normal_bins].sum() / reading_count)
        findings.append(
            LinkFinding(
                link=link,
                sensor_count=sensor_counts[link],
                bits_per_reading=summary["links"][link]["bits_per_reading"],
                p99_age=summary["links"][link]["age"]["p99"],
                load=float(timeline.loads[index]),
                budget_used=budget_used,
                peak_budget_used=float(timeline.budget_used[index].max()),
                late_fraction=late_fraction,
            )
        )
    return sorted(findings, key=lambda finding: (not finding.is_late, -(finding.budget_used or 0)))
