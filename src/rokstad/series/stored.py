"""The state of every second of an installation, from the inventory and the durable summary.

An installation's series begins at `valid_from`, or without one at the device's first sample. It
includes every stored reading, also those after `valid_until` that were acknowledged before the
owner learned of that end, unless they follow a redated or final end. Then a successor provides
those seconds, and only a query of this installation alone returns them, as it does any before
`valid_from`. The seconds from `valid_from` to the first sample have no reading.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from rokstad.collector.coverage import resolve_preemption
from rokstad.collector.identity import get_inheritance_key
from rokstad.collector.undone_starts import get_undone_start
from rokstad.errors import UnavailableError
from rokstad.protocol.inventory import SensorInfo, get_preempted_start, is_collectable, is_retired
from rokstad.protocol.ranges import Range, find_gaps, subtract_ranges
from rokstad.protocol.records import LinkSummary, StateRecord
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND, format_time
from rokstad.series.register import get_installed_range
from rokstad.storage.coverage import clip_ranges
from rokstad.storage.summary import (
    RESTORE_KEY,
    create_confirmed_end,
    create_final_end,
    get_confirmed_end,
    get_final_end,
    get_horizon,
    get_restored_start,
    get_undone_range,
)


@dataclass(frozen=True, slots=True)
class SpanPlan:
    """A snapshot of the durable state of a span, for a reader on another thread.

    `uncovered` has no majority-durable block. It consists of `undecoded`, `lost`, and the seconds
    before the device's first sample.
    """

    sensor: SensorInfo
    start: int
    end: int
    uncovered: list[Range]
    undecoded: list[Range]
    lost: list[Range]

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


class LinkGaps(msgspec.Struct, array_like=True):
    """The gaps of a link's installations, and by address the end of each one that has ended."""

    gaps: list[GapReport]
    ends: dict[int, int] = {}


class StoredSeries:
    """A view of one installation in `summary`. It is valid until the summary changes."""

    def __init__(self, sensor: SensorInfo, summary: LinkSummary) -> None:
        self.sensor = sensor
        self._summary = summary
        if sensor.is_end_redated:
            self.sensor = sensor = resolve_preemption(sensor, summary, self.final_end)
        self.covered = self._device_covered = summary.covered.get(sensor.address, [])
        if self.covered and self.covered[0][0] < (valid_from := get_installed_range(sensor)[0]):
            self.covered = clip_ranges(self.covered, valid_from, MAX_SECOND)
        self._lost = summary.lost.get(sensor.address, [])
        # The newest reading of the installation, if it is ahead of the blocks. One after the end
        # stays a retired sensor's latest reading, so it extends that series as a block does.
        self.newest = summary.newest.get(sensor.address)
        if self.newest and (
            (self.newest.second >= get_installed_range(sensor)[1] and not is_retired(sensor))
            or (self.covered and self.newest.second < self.covered[-1][1])
        ):
            self.newest = None
        self.first_sample = summary.series_starts.get(sensor.address)
        self._horizon = max(MIN_SECOND, get_horizon(summary))
        # After a restore, the successor may have been sampling since long before this end.
        may_end_earlier = sensor.is_end_provisional and self.was_restored
        self._is_given_up = sensor.is_abandoned and not may_end_earlier

    @property
    def was_restored(self) -> bool:
        """Whether the link has ever been restored from a backup."""
        return RESTORE_KEY in self._summary.states

    @property
    def undone_range(self) -> Range:
        """The seconds from the newest restored reading of the link to its latest restore."""
        return get_undone_range(self._summary)

    @property
    def has_inherited_samples(self) -> bool:
        """Whether the first samples are from a flash that was reassigned after them."""
        return get_inheritance_key(self.sensor.address) in self._summary.states

    @property
    def final_end(self) -> int:
        """The recorded second from which a successor provides the series, or MAX_SECOND."""
        if self.sensor.valid_until is None:
            return MAX_SECOND
        return get_final_end(self._summary, self.sensor.address, self.sensor.valid_until)

    @property
    def confirmed_end(self) -> int:
        """The recorded end of an installation without a successor, or MAX_SECOND.

        A later reading, which a rollback or a restore can add, invalidates the record.
        """
        if self.sensor.valid_until is None:
            return MAX_SECOND
        end = get_confirmed_end(self._summary, self.sensor.address, self.sensor.valid_until)
        return end if self.get_stored_end() <= end else MAX_SECOND

    @property
    def end_limit(self) -> int:
        """The second from which stored readings are not part of the series, or MAX_SECOND."""
        return get_installed_range(self.sensor)[1] if self.sensor.is_end_redated else self.final_end

    @property
    def is_extensible(self) -> bool:
        """Whether a further block after `valid_until` would extend the series."""
        is_end_fixed = self.sensor.is_end_redated and get_preempted_start(self.sensor) is None
        return not is_end_fixed and self.final_end >= MAX_SECOND

    def build_final_end(self, epoch_number: int) -> StateRecord:
        """Return the record that sets `final_end` to the present end of an ended installation."""
        valid_until, end = self._get_ends()
        return create_final_end(self._summary, self.sensor.address, valid_until, end, epoch_number)

    def build_confirmed_end(self) -> StateRecord:
        """Return the record that sets `confirmed_end` to that end."""
        return create_confirmed_end(self.sensor.address, *self._get_ends())

    def find_hidden_start(self) -> int | None:
        """Return the `valid_from` of a restored backup, if the present one hides its samples."""
        start = get_restored_start(self._summary, self.sensor.address)
        first = self._device_covered[0][0] if self._device_covered else MAX_SECOND
        return start if max(start, first) < get_installed_range(self.sensor)[0] else None

    def find_undone_start(self) -> int | None:
        """Return the `valid_from` that this installation had until a restore, if it is known."""
        return get_undone_start(self._summary, self.sensor)

    def clamp_to_start(self, second: int) -> int:
        """Return the first second from `second` on that the series has, or may have."""
        first = self.first_sample if self.sensor.valid_from is None else self.sensor.valid_from
        return max(second, self._horizon, MIN_SECOND if first is None else first)

    def find_undelivered_second(self, start: int) -> int:
        """Return the first second from `start` on that is yet to be sent, or MAX_SECOND."""
        start = self.clamp_to_start(start)
        if self.first_sample is not None:
            start = max(start, self.first_sample)
        uncovered = find_gaps(self.covered, start, get_installed_range(self.sensor)[1])
        gaps = subtract_ranges(uncovered, self._lost)
        return gaps[0][0] if gaps else MAX_SECOND

    def get_start(self) -> int | None:
        """Return the first second, or None until the device has reported its first sample."""
        if self.sensor.valid_from is not None:
            return max(self.sensor.valid_from, self._horizon)
        if self.first_sample is None and self.sensor.is_abandoned:
            return self._estimate_start()
        return self.first_sample

    def get_stored_end(self) -> int:
        """Return the end of the last block, lost range or newest reading, or MIN_SECOND.

        It is at most `final_end`.
        """
        end = min(self._get_device_end(), self.final_end)
        return end if end > get_installed_range(self.sensor)[0] else MIN_SECOND

    def may_start_earlier(self) -> bool:
        """Return whether a provisional start has yet to move back, or may have to."""
        sensor = self.sensor
        first = self._horizon if self.first_sample is None else self.first_sample
        is_earlier = first < get_installed_range(sensor)[0]
        return sensor.is_start_provisional and is_earlier and is_collectable(sensor)

    def plan_span(self, start: int, end: int) -> SpanPlan:
        """Return the state of the seconds `[start, end)`, which are within the series."""
        if start < self._horizon:
            raise UnavailableError("the readings expired while the request was running")
        sampled = uncovered = find_gaps(self._device_covered, start, end)
        if self.first_sample is not None and start < self.first_sample:
            sampled = find_gaps(self._device_covered, self.first_sample, end)
        undecoded = [] if self._is_given_up else subtract_ranges(sampled, self._lost)
        if (valid_until := self.sensor.valid_until) is not None and valid_until < end:
            # No collector requests a second after both the end and the last stored reading.
            if not self.sensor.is_end_redated:
                valid_until = max(valid_until, self._get_device_end())
            undecoded = subtract_ranges(undecoded, [(valid_until, end)])
        lost = subtract_ranges(sampled, undecoded)
        return SpanPlan(self.sensor, start, end, uncovered, undecoded, lost)

    def find_extent(
        self,
        start: int,
        end: int,
        silent_before: int = MIN_SECOND,
        *,
        is_device_query: bool = False,
    ) -> Range:
        """Return the first second and the end of the whole series, for a query of `[start, end)`.

        Raises UnavailableError if that query depends on a first sample that the device has yet to
        report. A device with no reading since `silent_before` is not expected to report it, and one
        second stands for the unknown prefix. The extent is empty if its end is not after its start.
        It includes the device's seconds before `valid_from`, and with `is_device_query` those after
        `final_end`.
        """
        first, last = self.get_start(), self._get_device_end()
        if first is None:
            first = self._estimate_start()
            known_start = self._find_known_start()
            is_reporting = last > MIN_SECOND and last >= silent_before
            if is_reporting and max(start, self._horizon) < min(known_start, end):
                raise UnavailableError(
                    f"sensor {self.sensor.sensor_id!r} has not yet reported whether it has "
                    f"readings before {format_time(known_start)}; retry, or "
                    "use that as start"
                )
        if self.first_sample is not None:
            first = min(first, self.first_sample)
        if self.sensor.is_abandoned:
            last = max(last, get_installed_range(self.sensor)[1])
        return first, last if is_device_query else min(last, self.final_end)

    def is_fully_covered(self, start: int, end: int, *, is_device_query: bool = False) -> bool:
        """Return whether the answer for `[start, end)` is independent of any further record.

        Without `is_device_query`, the seconds that other installations provide need no block, and
        neither do those after a confirmed end.
        """
        if not is_device_query:
            start, end = self.clamp_to_start(start), min(end, self.end_limit, self.confirmed_end)
        elif self.first_sample is not None:
            start = max(start, self.first_sample)
        return not find_gaps(self._device_covered, start, end)

    def find_end(self, now: int) -> int:
        """Return the end of the seconds that the installation provides at link time `now`."""
        valid_until = get_installed_range(self.sensor)[1]
        if self.sensor.is_end_redated:
            return valid_until
        has_ended = valid_until <= now or self.sensor.is_abandoned
        return max(self.get_stored_end(), valid_until if has_ended else MIN_SECOND)

    def list_gaps(self, start: int, end: int, now: int = MIN_SECOND) -> list[GapReport]:
        """Return the undecoded and lost ranges of the series within `[start, end)`, in order.

        They reach the newest reading, or the end of an installation that has ended by the link
        time `now`. While the first second is unknown, the first gap begins at `start`.
        """
        first, last = self.get_start(), self.find_end(now)
        start, end = max(start, self._horizon if first is None else first), min(end, last)
        if start >= end:
            return []
        plan = self.plan_span(start, end)
        gaps = [GapReport(plan.address, *gap, is_lost=False) for gap in plan.undecoded]
        gaps += [GapReport(plan.address, *gap, is_lost=True) for gap in plan.lost]
        return sorted(gaps, key=lambda gap: gap.start)

    def has_backlog(self, now: int) -> bool:
        """Return whether the installation has ended by link time `now`, and streams wait for it."""
        valid_until = get_installed_range(self.sensor)[1]
        if valid_until > now or self.sensor.is_abandoned:
            return False
        return self.may_start_earlier() or not all(
            gap.is_lost for gap in self.list_gaps(MIN_SECOND, MAX_SECOND, now)
        )

    def is_waiting_for_successor(self) -> bool:
        """Return whether streams lack stored readings behind a gap that a successor may fill."""
        is_provisional = self.sensor.is_end_provisional
        return is_provisional and self.find_undelivered_second(MIN_SECOND) < self.get_stored_end()

    def _get_ends(self) -> tuple[int, int]:
        """Return `valid_until`, and the end that includes the readings stored after it."""
        valid_until = get_installed_range(self.sensor)[1]
        return valid_until, max(valid_until, self.get_stored_end())

    def _get_device_end(self) -> int:
        ends = [ranges[-1][1] for ranges in (self._device_covered, self._lost) if ranges]
        return max([*ends, self.newest.end if self.newest else MIN_SECOND])

    def _find_known_start(self) -> int:
        starts = [ranges[0][0] for ranges in (self.covered, self._lost) if ranges]
        return min([*starts, get_installed_range(self.sensor)[1]])

    def _estimate_start(self) -> int:
        """Return the second that stands for a prefix of unknown length."""
        return max(self._find_known_start() - 1, self._horizon)


def report_gaps(installations: Sequence[StoredSeries], start: int, end: int, now: int) -> LinkGaps:
    """Return the gaps of one link's `installations` within `[start, end)` at link time `now`."""
    return LinkGaps(
        [gap for series in installations for gap in series.list_gaps(start, end, now)],
        {
            series.sensor.address: series.find_end(now)
            for series in installations
            if series.sensor.valid_until is not None
        },
    )
