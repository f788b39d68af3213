"""The extremes of each span of limits, and the state of every second of each installation."""

import math
from collections import Counter
from collections.abc import Sequence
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
    "between_samples": "Between samples",
}
# The states of a second in which a sample was due, but that has no reading.
_MISSING_STATES = ("undecoded", "lost", "not_received", "no_reading")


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
    uncertain_count: int = 0
    time_error_seconds: float | None = None


@dataclass(frozen=True)
class SpanReadings:
    """The `aggregate` of a `span`. `extent` is the range of the installation's whole series.

    The retention has deleted the seconds before `horizon`.
    """

    span: LimitSpan
    aggregate: Aggregate
    extent: Range
    horizon: int = MIN_SECOND
    # Whether only entries supply its rows.
    is_sparse: bool = False

    def list_reached_limits(self) -> list[LimitName]:
        """Return the limits that a valid reading reached, by the criterion of the alarms."""
        extremes = [each for each in (self.aggregate.min, self.aggregate.max) if each is not None]
        return [
            name
            for name, trigger in self.span.limits.items()
            if any(trigger.compute_level(value) >= trigger.raise_level for value in extremes)
        ]

    def count_seconds(self, due: Range) -> Counter[str]:
        """Return the number of the span's seconds in each state, as if each had a sample."""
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
        # Nothing shows when a device without any reading began, except the rest of its dam.
        first = first if first < last else due[0]
        retained_start = self.span.start + counts["expired"]
        counts["before_series"] = min(max(first - retained_start, 0), outside_count)
        later_count = outside_count - counts["before_series"]
        counts["not_due"] = min(max(self.span.end - due[1], 0), later_count)
        # Entries are due only at a declared interval.
        is_irregular = self.is_sparse and self.span.sensor.interval_seconds == 1
        counts["between_samples" if is_irregular else "not_received"] = (
            later_count - counts["not_due"]
        )
        return counts


@dataclass(frozen=True)
class Completeness:
    """The `seconds` of the period by state, for the installation `sensor`."""

    sensor: SensorInfo
    installed: Range
    seconds: Counter[str]

    @property
    def expected_count(self) -> int:
        """The number of samples that were due, and have not expired."""
        return sum(self.seconds[state] for state in ("valid", "invalid", *_MISSING_STATES))

    @property
    def missing_count(self) -> int:
        """The number of expected samples that have no valid reading."""
        return self.expected_count - self.seconds["valid"]


def compute_completeness(
    readings: Sequence[SpanReadings], period: Range, due_end: int
) -> list[Completeness]:
    """Return a row per installation. Its `readings` must be adjacent and in time order.

    A reading of `due_end` or later is not missing yet.
    """
    rows, due = [], (_find_first_second(readings), due_end)
    for sensor, group in groupby(readings, lambda each: each.span.sensor):
        members = list(group)
        seconds = sum((each.count_seconds(due) for each in members), Counter[str]())
        _separate_pauses(seconds, sensor.interval_seconds)
        start, end = members[0].span.start, members[-1].span.end
        seconds["not_installed"] = (start - period[0]) + (period[1] - end)
        rows.append(Completeness(sensor, (start, end), seconds))
    return rows


def find_plotted_period(readings: Sequence[SpanReadings], period: Range, now: int) -> Range:
    """Return `period` without the time before the dam's first reading, and after the present."""
    start = max(period[0], _find_first_second(readings))
    end = min(period[1], find_present_second(readings, now))
    return (start, end) if start < end else period


def find_present_second(readings: Sequence[SpanReadings], now: int) -> int:
    """Return the wall clock's `now`, or a link's time if that is ahead."""
    return max([now, *(each.extent[1] for each in readings if not each.span.sensor.is_abandoned)])


def _find_first_second(readings: Sequence[SpanReadings]) -> int:
    starts = (first for first, last in (each.extent for each in readings) if first < last)
    return min(starts, default=MIN_SECOND)


def _separate_pauses(seconds: Counter[str], interval_seconds: int) -> None:
    """Leave a second in `_MISSING_STATES` for each sample that was due, and move the others."""
    sample_count = seconds["valid"] + seconds["invalid"]
    second_count = sample_count + sum(seconds[state] for state in _MISSING_STATES)
    missing_count = max(second_count // interval_seconds - sample_count, 0)
    for state in _MISSING_STATES:
        count = min(missing_count, seconds[state])
        if state != "no_reading":
            count = min(count, math.ceil(seconds[state] / interval_seconds))
        if count < seconds[state]:
            seconds["between_samples"] += seconds[state] - count
            seconds[state] = count
        missing_count -= count
