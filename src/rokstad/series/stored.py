"""The state of every second of an installation, from the register and the durable summary.

An installation supplies the seconds from `valid_from`, or without one from the device's first
sample, until `valid_until`. Those before the first sample have no reading. Its device's readings
outside that range or in a sealed gap are excluded: only a query of the device returns them. So are
the late readings, which an abandoned spool has supplied for lost seconds.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property

import msgspec

from rokstad.errors import UnavailableError
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.ranges import Range, add_range, add_ranges, find_gaps, subtract_ranges
from rokstad.protocol.records import Envelope, LinkSummary, NewestReading, TimeErrorRange
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND, format_time
from rokstad.series.register import (
    get_installed_range,
    has_bounds,
    has_ended,
    has_unsealed_gaps,
)
from rokstad.series.view import SeriesView, Source, clip_sources
from rokstad.storage.coverage import Coverage, clip_ranges
from rokstad.storage.summary import LATE_UPLOAD_KEY, get_horizon
from rokstad.storage.time_errors import clip_time_errors

_PLAIN_VIEW = SeriesView((), LinkSummary())


@dataclass(frozen=True, slots=True)
class SpanPlan:
    """A snapshot of the durable state of a span, for a reader on another thread.

    `uncovered` has no reading of the series. It consists of `undecoded`, `lost`, and the seconds
    before the device's first sample.
    """

    sensor: SensorInfo
    start: int
    end: int
    uncovered: list[Range]
    undecoded: list[Range]
    lost: list[Range]
    # The branches under which its seconds are stored.
    sources: list[Source]
    # Disjoint. They can include seconds without a reading.
    time_errors: list[TimeErrorRange]

    @property
    def address(self) -> int:
        return self.sensor.address

    def list_covered(self) -> list[Range]:
        """Return the seconds of the span that have a majority-durable block."""
        return find_gaps(self.uncovered, self.start, self.end)


class GapReport(msgspec.Struct, array_like=True):
    """An undecoded or lost range of one installation."""

    address: int
    start: int
    end: int
    is_lost: bool


class StoredSeries:
    """A view of one installation in `summary`. It is valid until the summary changes.

    `summary` is the part of the stored one that `view` selects. The installation supplies
    `[start, end)`. With `is_device_query`, no reading is excluded.
    """

    def __init__(
        self,
        sensor: SensorInfo,
        summary: LinkSummary,
        view: SeriesView | None = None,
        *,
        is_device_query: bool = False,
    ) -> None:
        self.sensor, self._is_device_query = sensor, is_device_query
        stream_id, (self.start, self._valid_until) = sensor.address, get_installed_range(sensor)
        self.view = view or _PLAIN_VIEW
        self.end = self._valid_until
        self.horizon = max(MIN_SECOND, get_horizon(summary))
        self.first_sample = summary.series_starts.get(stream_id)
        self._stored = summary.covered.get(stream_id, [])
        self._lost = summary.lost.get(stream_id, [])
        self._newest = summary.newest.get(stream_id)
        self._envelopes = summary.envelopes.get(stream_id, ())
        self._time_errors = summary.time_errors.get(stream_id, ())
        # The rows from this second on depend on a seal that `sensor` lacks.
        self.hidden_second = MAX_SECOND
        self._recovered = sensor.recovered_ranges
        self._has_late_upload = LATE_UPLOAD_KEY in summary.states
        self._sealed_gaps: tuple[Range, ...] = ()
        if (gaps := sensor.sealed_gaps) and not (is_device_query and self.first_sample is not None):
            self.first_sample = max(gaps.first_sample, self.horizon)
        if is_device_query:
            self.start, self.end = MIN_SECOND, MAX_SECOND
        elif gaps:
            self._sealed_gaps = gaps.ranges

    @cached_property
    def covered(self) -> Sequence[Range]:
        """The seconds for which the installation supplies a stored reading."""
        return subtract_ranges(self.installed, late) if (late := self.late) else self.installed

    @cached_property
    def late(self) -> list[Range]:
        """The lost seconds whose readings are excluded until an operator includes them."""
        is_excluded = self._has_late_upload and not self._is_device_query
        return self._list_lost_readings(self._stored) if is_excluded else []

    @cached_property
    def installed(self) -> Sequence[Range]:
        """The stored seconds that no boundary or sealed gap excludes."""
        covered = self._stored
        if covered and (covered[0][0] < self.start or covered[-1][1] > self.end):
            covered = clip_ranges(covered, self.start, self.end)
        return subtract_ranges(covered, self._sealed_gaps) if self._sealed_gaps else covered

    def is_sealed(self, start: int, end: int) -> bool:
        """Return whether no pending seal or revision can change a row in `[start, end)`."""
        sensor = self.sensor
        if sensor.address in self.view.provisional and end > self.start:
            return False
        if self._is_device_query or end <= self.start:
            return True
        if end > self.hidden_second:
            return False
        if (sensor.is_end_unsealed and end > self.end) or self.list_recoveries(start, end):
            return False
        if sensor.is_start_unsealed and (sensor.is_abandoned or self.get_stored_end() > self.start):
            return False
        return not (has_unsealed_gaps(sensor) and start < self.end)

    def list_recoveries(self, start: int = MIN_SECOND, end: int = MAX_SECOND) -> list[Range]:
        """Return the imported readings of `[start, end)` that were `lost`, and lack a revision."""
        if self._has_late_upload or not self._lost:
            return []
        return self._list_lost_readings(self.installed, start, end)

    def list_excluded(self) -> list[Range]:
        """Return the device's stored seconds that are late, or outside a sealed boundary."""
        outside = list(self.late)
        if not self.sensor.is_start_unsealed:
            add_range(outside, MIN_SECOND, self.start)
        add_ranges(outside, self._sealed_gaps)
        if not self.sensor.is_end_unsealed:
            add_range(outside, self.end, MAX_SECOND)
        return intersect_ranges(self._stored, outside)

    def list_envelopes(self) -> list[Envelope]:
        """Return the stored envelopes that have only seconds of the series."""
        return [each for each in self._envelopes if self._includes_range(each.start, each.end)]

    def get_newest_reading(self) -> NewestReading | None:
        """Return the series' last reading that arrived ahead of its block."""
        newest = self._newest
        return newest if newest and self._includes_range(newest.start, newest.end) else None

    def clamp_to_start(self, second: int) -> int:
        """Return the first second from `second` on that the series has, or may have."""
        first = self.get_start()
        return max(second, self.horizon if first is None else first)

    def get_start(self) -> int | None:
        """Return the first second, or None until the device has reported its first sample."""
        return self.first_sample if self.start == MIN_SECOND else max(self.start, self.horizon)

    def get_entry_range(self) -> Range:
        """Return the seconds that entries supply: those before a device or a formula does."""
        end = self._valid_until
        if self._is_device_query or (has_radio(self.sensor) and self.start > MIN_SECOND):
            return MIN_SECOND, MIN_SECOND
        if has_radio(self.sensor):
            end = min(
                end, self.estimate_start() if self.first_sample is None else self.first_sample
            )
        for formula in self.sensor.formulas[:1]:
            end = min(end, MIN_SECOND if formula.start is None else formula.start)
        return self.start, end

    def get_device_end(self, *, includes_newest: bool = True) -> int:
        """Return the end of the device's last block, lost range or newest reading."""
        ends = [ranges[-1][1] for ranges in (self._stored, self._lost) if ranges]
        newest = self._newest
        if newest and (includes_newest or newest.second < self._valid_until):
            ends.append(newest.end)
        return max(ends, default=MIN_SECOND)

    def get_stored_end(self) -> int:
        """Return the end of what the device has stored within the series, or MIN_SECOND."""
        end = min(self.get_device_end(includes_newest=self._is_device_query), self.end)
        return end if end > self.start else MIN_SECOND

    def plan_span(self, start: int, end: int) -> SpanPlan:
        """Return the state of the seconds `[start, end)`, which are within the series."""
        if start < self.horizon:
            raise UnavailableError("the readings expired while the request was running")
        sampled = uncovered = find_gaps(self.covered, start, end)
        if self.first_sample is not None and start < self.first_sample:
            sampled = find_gaps(self.covered, self.first_sample, end)
        undecoded = [] if self.sensor.sealed_gaps else subtract_ranges(sampled, self._lost)
        if self._valid_until < end:  # No collector requests these seconds.
            undecoded = clip_ranges(undecoded, start, self._valid_until)
        lost = subtract_ranges(sampled, undecoded)
        sources = clip_sources(self.view.get_sources(self.sensor.address), start, end)
        return SpanPlan(
            self.sensor,
            start,
            end,
            uncovered,
            undecoded,
            lost,
            sources,
            self.list_time_errors(start, end),
        )

    def list_time_errors(self, start: int, end: int) -> list[TimeErrorRange]:
        """Return the disjoint parts of `[start, end)` whose timestamps are uncertain."""
        return clip_time_errors(self._time_errors, start, end) if self._time_errors else []

    def list_unsealed_gaps(self, start: int, end: int) -> list[Range]:
        """Return the seconds of `[start, end)` for which an absent replica may have a block."""
        return subtract_ranges(find_gaps(self.covered, start, end), self._sealed_gaps)

    def find_extent(self, start: int, end: int, silent_before: int = MIN_SECOND) -> Range:
        """Return the first second and the end of the whole series, for a query of `[start, end)`.

        Raises UnavailableError if that query depends on a first sample that the device has yet to
        report. A device with no reading since `silent_before` is not expected to report it, and one
        second stands for the unknown prefix. The extent is empty if its end is not after its start.
        """
        if not has_radio(self.sensor):
            return self.start, MIN_SECOND
        first, last = self.get_start(), self.get_stored_end()
        if first is None:
            first, known_start = self.estimate_start(), self._find_known_start()
            is_reporting = last > MIN_SECOND and last >= silent_before
            if is_reporting and max(start, self.horizon) < min(known_start, end):
                raise UnavailableError(
                    f"sensor {self.sensor.sensor_id!r} has not yet reported whether it has "
                    f"readings before {format_time(known_start)}; retry, or "
                    "use that as start"
                )
        return first, max(last, self._valid_until) if self.sensor.is_abandoned else last

    def is_fully_covered(self, start: int, end: int) -> bool:
        """Return whether the answer for `[start, end)` is independent of any further record."""
        first, last = self.get_entry_range()
        if max(start, first) < min(end, last):
            return False
        return not self.list_unsealed_gaps(self.clamp_to_start(start), min(end, self.end))

    def list_gaps(self, start: int, end: int, now: int = MIN_SECOND) -> list[GapReport]:
        """Return the undecoded and lost ranges of the series within `[start, end)`, in order.

        They reach the newest reading, or the end of an installation that has ended by the link
        time `now`. While the first second is unknown, the first gap begins at `start`.
        """
        is_complete = has_ended(self.sensor, now) or self.sensor.is_abandoned
        start = self.clamp_to_start(start)
        end = min(end, self.end if is_complete else self.get_stored_end())
        if start >= end or not has_radio(self.sensor):
            return []
        plan = self.plan_span(start, end)
        gaps = [GapReport(plan.address, *gap, is_lost=False) for gap in plan.undecoded]
        gaps += [GapReport(plan.address, *gap, is_lost=True) for gap in plan.lost]
        return sorted(gaps, key=lambda gap: gap.start)

    def has_backlog(self, now: int) -> bool:
        """Return whether the installation has ended by link time `now`, and streams wait for it."""
        if not has_ended(self.sensor, now) or self.sensor.is_abandoned:
            return False
        return not all(gap.is_lost for gap in self.list_gaps(MIN_SECOND, MAX_SECOND, now))

    def estimate_start(self) -> int:
        """Return the second that stands for a prefix of unknown length."""
        return max(self._find_known_start() - 1, self.horizon)

    def _includes_range(self, start: int, end: int) -> bool:
        is_installed = self.start <= start and end <= self.end
        return is_installed and not clip_ranges(self._sealed_gaps, start, end)

    def _list_lost_readings(
        self, stored: Sequence[Range], start: int = MIN_SECOND, end: int = MAX_SECOND
    ) -> list[Range]:
        lost = intersect_ranges(stored, clip_ranges(self._lost, start, end))
        return subtract_ranges(lost, self._recovered)

    def _find_known_start(self) -> int:
        starts = [ranges[0][0] for ranges in (self.covered, self._lost) if ranges]
        return min([*starts, self._valid_until])


def intersect_ranges(ranges: Sequence[Range], selected: Iterable[Range]) -> list[Range]:
    """Return the parts of `ranges` within `selected`. Both are sorted and disjoint."""
    return [part for each in selected for part in clip_ranges(ranges, *each)]


def find_series_coverage(sensors: Iterable[SensorInfo], summary: LinkSummary) -> Coverage:
    """Return `summary.covered` without what the boundaries of a link's `sensors` exclude.

    Late readings remain: their device is not in doubt, so alarms evaluate them.
    """
    covered = summary.covered.copy()
    for sensor in filter(has_bounds, sensors):
        covered.pop(sensor.address, None)
        if ranges := StoredSeries(sensor, summary).installed:
            covered[sensor.address] = list(ranges)
    return covered
