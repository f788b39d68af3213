"""The extremes of each span of limits, and the state of every second of each installation."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import groupby

import msgspec

from rokstad.alarms.rules import LimitName
from rokstad.delivery.times import MIN_SECOND
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.web.report.limit_history import LimitSpan

# Every second of the period has exactly one of these states for each installation.
SECOND_STATES = {
    "valid": "Valid",
    "invalid": "Invalid",
    "no_reading": "No sample",
    "undecoded": "Undecoded",
    "lost": "Lost",
    "expired": "Expired",
    "before_series": "Before first reading",
    "not_received": "Not received",
    "not_due": "Not yet due",
    "not_installed": "Not installed",
}


class Aggregate(msgspec.Struct, frozen=True):
    """A row of `INTERVAL_SCHEMA`. The default is that of a range outside the sensor's series."""

    min: float | None = None
    mean: float | None = None
    max: float | None = None
    ok_count: int = 0
    no_reading_count: int = 0
    undecoded_count: int = 0
    lost_count: int = 0
    invalid_count: int = 0


@dataclass(frozen=True)
class SpanReadings:
    """The `aggregate` of a `span`. `extent` is the range of the installation's whole series.

    The retention has deleted the seconds before `horizon`.
    """

    span: LimitSpan
    aggregate: Aggregate
    extent: Range
    horizon: int = MIN_SECOND

    def list_reached_limits(self) -> list[LimitName]:
        """Return the limits that a valid reading reached, by the criterion of the alarms."""
        extremes = [each for each in (self.aggregate.min, self.aggregate.max) if each is not None]
        return [
            name
            for name, trigger in self.span.limits.items()
            if any(trigger.compute_level(value) >= trigger.raise_level for value in extremes)
        ]

    def count_seconds(self, due_end: int) -> Counter[str]:
        """Return the number of the span's seconds in each of `SECOND_STATES`."""
        aggregate, (first, last) = self.aggregate, self.extent
        counts = Counter(
            valid=aggregate.ok_count - aggregate.invalid_count,
            invalid=aggregate.invalid_count,
            no_reading=aggregate.no_reading_count,
            undecoded=aggregate.undecoded_count,
            lost=aggregate.lost_count,
        )
        outside_count = self.span.end - self.span.start - counts.total()
        counts["expired"] = min(max(self.horizon - self.span.start, 0), outside_count)
        outside_count -= counts["expired"]
        if first < last:
            retained_start = self.span.start + counts["expired"]
            counts["before_series"] = min(max(first - retained_start, 0), outside_count)
        later_count = outside_count - counts["before_series"]
        counts["not_due"] = min(max(self.span.end - due_end, 0), later_count)
        counts["not_received"] = later_count - counts["not_due"]
        return counts


@dataclass(frozen=True)
class Completeness:
    """The `seconds` of the period by state, for the installation `sensor`."""

    sensor: SensorInfo
    installed: Range
    seconds: Counter[str]

    @property
    def expected_count(self) -> int:
        """The number of samples that the installation's interval has called for, unless expired."""
        start, end = self.installed
        excluded_count = self.seconds["not_due"] + self.seconds["expired"]
        return (end - start - excluded_count) // self.sensor.interval_seconds

    @property
    def missing_count(self) -> int:
        """The number of expected samples that have no valid reading."""
        return max(self.expected_count - self.seconds["valid"], 0)


def compute_completeness(
    readings: Iterable[SpanReadings], period: Range, due_end: int
) -> list[Completeness]:
    """Return a row per installation. Its `readings` must be adjacent and in time order.

    A reading of `due_end` or later is not missing yet.
    """
    rows = []
    for sensor, group in groupby(readings, lambda each: each.span.sensor):
        members = list(group)
        seconds = sum((each.count_seconds(due_end) for each in members), Counter[str]())
        start, end = members[0].span.start, members[-1].span.end
        seconds["not_installed"] = (start - period[0]) + (period[1] - end)
        rows.append(Completeness(sensor, (start, end), seconds))
    return rows
