"""The timestamps of the samples that no round trip has followed yet.

Their clock may have drifted, paused or jumped, which only the next verified link time shows.
Seconds are those of the monotonic clock. `docs/time.md` has the rules.
"""

import struct
from statistics import median_low
from typing import NamedTuple

from rokstad.devices.radio_clock import MAX_CORRECTION_US, MAX_ROUND_TRIP_US
from rokstad.gateway.offsets import Offset
from rokstad.gateway.reference_clocks import REFERENCES_BYTES, measure_offset_changes
from rokstad.gateway.stalls import compute_max_drift
from rokstad.protocol.link import MICROSECONDS
from rokstad.sensor.flash import Flash
from rokstad.sensor.nor import CHECKSUM_BYTES, ERASED_BYTE, NorDevice, compute_checksum

# An oscillator that is 200 ppm fast gains less than this in a 72-hour outage.
MAX_REPEATED_SECONDS = 60

# The fields of `ClockMark`.
_MARK = struct.Struct(f"<Q10q{REFERENCES_BYTES}s")
# The byte offset of the mark in sector 0.
_MARK_OFFSET = 3600
# A timestamp stays if it is certainly within this time of its sample.
_MAX_ERROR_US = 900_000
# Two clocks agree unless they certainly differ by more than this.
_TOLERANCE_US = 500_000
# The largest step of the nodes' clocks that a running gateway follows, plus the measurement error.
_MAX_LINK_STEP_US = 5 * MICROSECONDS + MAX_ROUND_TRIP_US
# The `trusted_end` while the samples are stored with link time.
_NO_END = 1 << 62
# A saved offset is rewritten at this age, or after a larger change.
_MAX_SAVED_AGE_SECONDS = 60
_MAX_UNSAVED_CHANGE_US = 100_000


class ClockMark(NamedTuple):
    """The samples from `start` are unverified. Before them, `clock_id` had `offset_us`."""

    clock_id: int
    offset_us: int
    start: int
    # The samples before this second keep `offset_us` if the clock stops for good.
    trusted_end: int = _NO_END
    # The seconds that the longest stall delayed, and the length of the second longest one.
    stall_start: int = 0
    stall_seconds: int = 0
    other_stall_seconds: int = 0
    # The first samples, which the gateway confirmed after its last vote.
    confirmed_count: int = 0
    # System time minus local time, and the second since which it has had that value.
    system_offset_us: int = 0
    system_start: int = -_NO_END
    # The end of the samples before the first subscription of a process that began with all samples
    # verified. It is `_NO_END` until such a process samples, and `-_NO_END` for any other mark.
    restart_end: int = -_NO_END
    # The clock references that `offset_us` was confirmed with.
    references: bytes = b""

    @property
    def is_saved_offset(self) -> bool:
        """Whether `offset_us` is only for comparison, since no sample from `start` has used it."""
        return self.restart_end != -_NO_END

    @property
    def has_system_step(self) -> bool:
        """Whether the system clock has stepped since `start`."""
        return self.system_start > self.start

    @property
    def shift_seconds(self) -> int:
        """A sample's second of link time minus its local second, according to `offset_us`."""
        return round(self.offset_us / MICROSECONDS)


def read_clock_mark(device: NorDevice) -> ClockMark | None:
    """Return the mark, or None if it has no valid checksum."""
    data = device.read_bytes(0, _MARK_OFFSET, _MARK.size + CHECKSUM_BYTES)
    body = data[: _MARK.size]
    return ClockMark(*_MARK.unpack(body)) if data.endswith(compute_checksum(body)) else None


def write_clock_mark(device: NorDevice, mark: ClockMark | None) -> None:
    """Replace the mark, or delete it if `mark` is None."""
    body = _MARK.pack(*mark) if mark else b""
    data = body + compute_checksum(body) if mark else ERASED_BYTE * (_MARK.size + CHECKSUM_BYTES)
    device.overwrite_bytes(0, _MARK_OFFSET, data)


class UnverifiedSamples:
    """Continues the mark of an earlier process, if that had the same `clock_id`.

    The samples are stored with link time for as long as possible, so that a lost reply costs no
    record of the run journal.
    """

    def __init__(self, flash: Flash, clock_id: int) -> None:
        self._flash, self._clock_id = flash, clock_id
        self._stored = stored = read_clock_mark(flash.device)
        if stored and stored.clock_id != clock_id:
            if stored.trusted_end != _NO_END:
                self.unstamp_samples()
            if flash.clock_id == stored.clock_id:
                flash.stamp_samples_before(stored.trusted_end, stored.shift_seconds)
            self._save_mark(None)
        self._system_offset_us = self._stored.system_offset_us if self._stored else 0
        self._system_start = self._stored.system_start if self._stored else -_NO_END
        self.unstamp_samples()

    @property
    def mark(self) -> ClockMark | None:
        """The stored mark, or None while no sample is unverified."""
        return self._stored if self._stored and self._stored.restart_end != _NO_END else None

    def save_offset(self, second: int, offset_us: int, references: bytes) -> None:
        """Declare the samples up to `second` verified, and keep their offset for a restart."""
        stored = self._stored
        if (
            stored is None
            or self.mark
            or second - stored.start >= _MAX_SAVED_AGE_SECONDS
            or abs(offset_us - stored.offset_us) > _MAX_UNSAVED_CHANGE_US
            or stored.system_offset_us != self._system_offset_us
        ):
            mark = self._create_mark(second, offset_us, references)
            self._save_mark(mark._replace(trusted_end=second, restart_end=_NO_END))

    def record_restart(self, start: int, end: int) -> None:
        """Note the samples `[start, end)` without link time, and continue any saved offset."""
        if self._stored and not self.mark:
            self._system_start = min(self._system_start, start)
            self._save_mark(
                self._stored._replace(
                    system_offset_us=self._system_offset_us,
                    system_start=self._system_start,
                    restart_end=end,
                )
            )

    def add_sample(
        self, start: int, offset_us: int, references: bytes = b"", confirmed_count: int = 0
    ) -> None:
        """Note an unverified sample, before it is stored. The arguments are those of a new mark."""
        if not self.mark:
            mark = self._create_mark(start, offset_us, references)
            self._save_mark(mark._replace(confirmed_count=confirmed_count))

    def record_system_offset(self, second: int, offset_us: int) -> None:
        """Note that system time minus local time was `offset_us` just before `second`."""
        if abs(offset_us - self._system_offset_us) > MAX_CORRECTION_US:
            self._system_offset_us, self._system_start = offset_us, second
            if mark := self.mark:
                if _is_corrected_pause(mark, second, offset_us):
                    mark = mark._replace(trusted_end=mark.start)
                self._save_mark(mark._replace(system_offset_us=offset_us, system_start=second))

    def record_stall(self, start: int, end: int) -> None:
        """Note that the samples of `[start, end)` were late, as after a jump of the clock."""
        # The start-up of a process, until `restart_end`, is part of its downtime.
        if (mark := self.mark) and end > mark.restart_end:
            other_seconds = max(mark.other_stall_seconds, min(mark.stall_seconds, end - start))
            if end - start > mark.stall_seconds:
                mark = mark._replace(stall_start=start, stall_seconds=end - start)
            self._save_mark(mark._replace(other_stall_seconds=other_seconds))

    def record_contradiction(self, end: int, offset: Offset, references: bytes) -> None:
        """Note an `offset` before the second `end` that the nodes have not verified yet."""
        mark = self.mark
        if mark and not _is_steady(mark, end, _subtract_link_step(mark, end, offset, references)):
            self._save_mark(mark._replace(trusted_end=mark.start))

    def unstamp_samples(self) -> None:
        """Move the samples to the local clock, under which the next ones are stored."""
        mark, flash = self.mark, self._flash
        if mark and not mark.is_saved_offset and flash.bounds and not flash.has_unstamped_samples:
            end = flash.bounds.next_second - mark.shift_seconds
            self._save_mark(mark._replace(trusted_end=min(mark.trusted_end, end)))
            flash.unstamp_samples(mark.clock_id, mark.start, mark.shift_seconds)

    def resolve_samples(
        self, end: int, offset: Offset, references: bytes = b"", *, has_early_line: bool = False
    ) -> None:
        """Stamp or give up the samples to which `offset`, verified from `end`, does not apply.

        With `has_early_line`, the line of the sample at `end` arrived before `offset` was measured.
        """
        if (mark := self.mark) is None:
            return
        flash = self._flash
        local = _subtract_link_step(mark, end, offset, references)
        changes_us = measure_offset_changes(mark.references, references)
        confirmed_end = mark.start + mark.confirmed_count
        system = Offset(mark.system_offset_us, mark.system_offset_us)
        # The second since which the system clock has agreed with the new link time.
        agreed_start = _NO_END
        if offset.compute_distance(system) <= _TOLERANCE_US:
            agreed_start = max(mark.system_start, confirmed_end)
        is_steady = _is_steady(mark, end, offset) or _is_steady(mark, end, local)
        if mark.is_saved_offset and (is_steady or end <= mark.restart_end):
            # The clock had no fault since the restart. An agreeing system clock rules out drift.
            drift_end = min(agreed_start, end)
            if drift_end > mark.restart_end:
                self._stamp_restarted_samples(mark, drift_end, offset)
        elif _is_steady(mark, end, offset):
            self._stamp_steady_samples(mark, end, offset, end)
        elif _is_steady(mark, end, local):
            # After a longer step back, the earlier time would leave no second for new samples.
            if local.low_us - offset.low_us <= MAX_REPEATED_SECONDS * MICROSECONDS:
                # The reply to the last sample had the new time.
                self._stamp_steady_samples(mark, end, local, min(agreed_start, end - 1))
            if offset > local and not references and end <= mark.trusted_end:
                # The step may instead be a pause of the clock, adjacent to the last sample.
                flash.abandon_samples(end)
        elif _is_jump(mark, local):
            flash.stamp_samples_before(mark.stall_start + 1, mark.shift_seconds)
            if mark.offset_us - local.low_us > _MAX_LINK_STEP_US:
                flash.abandon_samples(mark.stall_start + mark.stall_seconds - 1)
        else:
            if 0 in changes_us and abs(changes_us[0]) <= _TOLERANCE_US:
                # The gateway did not pause together with this machine.
                flash.stamp_samples_before(confirmed_end, mark.shift_seconds)
            # An early line may have been written in the pause.
            lost_end = end + 1 if has_early_line else end
            if _is_jump_possible_in_downtime(mark, local):
                # The samples after the last interval that is long enough follow the jump.
                if not _is_jump_possible(mark, local, mark.stall_seconds):
                    lost_end = mark.start
                elif not _is_jump_possible(mark, local, mark.other_stall_seconds):
                    lost_end = mark.stall_start + mark.stall_seconds - 1
            flash.abandon_samples(min(agreed_start, lost_end) if mark.has_system_step else lost_end)
        self._save_mark(None)

    def _create_mark(self, start: int, offset_us: int, references: bytes) -> ClockMark:
        return ClockMark(
            self._clock_id,
            offset_us,
            start,
            system_offset_us=self._system_offset_us,
            system_start=self._system_start,
            references=references,
        )

    def _stamp_steady_samples(self, mark: ClockMark, end: int, offset: Offset, limit: int) -> None:
        """Stamp the samples before `limit` for a clock that has drifted to `offset` by `end`."""
        drift_us, shift_seconds = offset.low_us - mark.offset_us, mark.shift_seconds
        min_error_us = offset.compute_distance(Offset(mark.offset_us, mark.offset_us))
        if _is_drift(mark, end, drift_us) and min_error_us > MICROSECONDS // 2:
            for error_us in range(MICROSECONDS // 2, abs(drift_us), MICROSECONDS):
                part_end = mark.start + (end - mark.start) * error_us // abs(drift_us)
                self._flash.stamp_samples_before(min(part_end, limit), shift_seconds)
                shift_seconds += 1 if drift_us > 0 else -1
        self._flash.stamp_samples_before(limit, shift_seconds)

    def _stamp_restarted_samples(self, mark: ClockMark, end: int, offset: Offset) -> None:
        """Stamp the samples after a restart, if their share of the drift exceeds half a second."""
        drift_us, duration_seconds = offset.low_us - mark.offset_us, end - mark.restart_end
        share_us = drift_us * duration_seconds // (end - mark.start)
        if abs(share_us) <= _TOLERANCE_US or not _is_drift(mark, end, drift_us):
            return
        # These samples were taken on whole local seconds, so their offset is rounded.
        first_us, direction = offset.midpoint_us - share_us, 1 if share_us > 0 else -1
        for shift_seconds in range(
            round(first_us / MICROSECONDS), round(offset.midpoint_us / MICROSECONDS), direction
        ):
            change_us = shift_seconds * MICROSECONDS + direction * MICROSECONDS // 2 - first_us
            part_end = mark.restart_end + duration_seconds * change_us // share_us
            self._flash.stamp_samples_before(part_end, shift_seconds)

    def _save_mark(self, mark: ClockMark | None) -> None:
        if mark != self._stored:
            write_clock_mark(self._flash.device, mark)
            self._stored = mark


def _subtract_link_step(mark: ClockMark, end: int, offset: Offset, references: bytes) -> Offset:
    """Return what `offset` would be if link time had not stepped since `mark`."""
    change_us, unchanged = offset.low_us - mark.offset_us, Offset(mark.offset_us, mark.offset_us)
    if changes_us := measure_offset_changes(mark.references, references):
        # A pause of a reference's machine only increases its change.
        step_us = median_low(changes_us.values())
        local = Offset(offset.low_us - step_us, offset.high_us - step_us)
        if abs(step_us) > MAX_CORRECTION_US and _is_steady(mark, end, local):
            return local
        if not _is_drift(mark, end, step_us):
            return local
    elif not _is_jump(mark, offset):
        # Every machine that link time comes from has rebooted, and has set its clock again.
        is_reset = any(mark.references) and any(references) and not mark.has_system_step
        if abs(change_us) <= _MAX_LINK_STEP_US or is_reset:
            return unchanged
    # The local clock cannot decrease the offset without a stall.
    is_step_back = -MAX_REPEATED_SECONDS * MICROSECONDS <= change_us < 0 and not mark.stall_seconds
    return unchanged if is_step_back else offset


def _is_steady(mark: ClockMark, end: int, offset: Offset) -> bool:
    """Return whether the change to `offset` is negligible, or slow enough for drift."""
    is_close = all(abs(bound_us - mark.offset_us) <= _MAX_ERROR_US for bound_us in offset)
    return is_close or _is_drift(mark, end, offset.low_us - mark.offset_us)


def _is_drift(mark: ClockMark, end: int, change_us: int) -> bool:
    return (
        abs(change_us) <= compute_max_drift((end - mark.start) * MICROSECONDS) + MAX_ROUND_TRIP_US
    )


def _is_corrected_pause(mark: ClockMark, end: int, system_offset_us: int) -> bool:
    """Return whether a system clock that agreed with link time has stepped as after a pause."""
    step_us = system_offset_us - mark.system_offset_us
    had_agreed = abs(mark.system_offset_us - mark.offset_us) <= _TOLERANCE_US
    return had_agreed and step_us > _MAX_ERROR_US and not _is_drift(mark, end, step_us)


def _is_jump(mark: ClockMark, offset: Offset) -> bool:
    """Return whether only the longest stall can contain a forward jump to `offset`."""
    return (
        _is_jump_possible(mark, offset, mark.stall_seconds)
        and not _is_jump_possible(mark, offset, mark.other_stall_seconds)
        and not _is_jump_possible_in_downtime(mark, offset)
    )


def _is_jump_possible(mark: ClockMark, offset: Offset, duration_seconds: int) -> bool:
    """Return whether an interval of `duration_seconds` can contain a forward jump to `offset`."""
    jump_us = mark.offset_us - offset.low_us
    return jump_us > 0 and duration_seconds >= max(round(jump_us / MICROSECONDS) - 1, 1)


def _is_jump_possible_in_downtime(mark: ClockMark, offset: Offset) -> bool:
    return mark.is_saved_offset and _is_jump_possible(mark, offset, mark.restart_end - mark.start)
