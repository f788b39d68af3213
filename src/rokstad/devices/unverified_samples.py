"""The timestamps of the samples that no round trip has followed yet.

Their clock may have drifted, paused or jumped, which only the next verified link time shows.
Seconds are those of the monotonic clock. `docs/time.md` has the rules.
"""

import struct
from typing import NamedTuple

from rokstad.devices.radio_clock import MAX_ROUND_TRIP_US, compute_max_drift
from rokstad.gateway.offsets import Offset
from rokstad.protocol.link import MICROSECONDS
from rokstad.sensor.flash import Flash
from rokstad.sensor.nor import CHECKSUM_BYTES, ERASED_BYTE, NorDevice, compute_checksum

# An oscillator that is 200 ppm fast gains less than this in a 72-hour outage.
MAX_REPEATED_SECONDS = 60

# The fields of `ClockMark`.
_MARK = struct.Struct("<Q6q")
# The byte offset of the mark in sector 0.
_MARK_OFFSET = 4000
# A timestamp stays if it is certainly within this time of its sample.
_MAX_ERROR_US = 900_000
# The largest step of the nodes' clocks that a running gateway follows, plus the measurement error.
_MAX_LINK_STEP_US = 5 * MICROSECONDS + MAX_ROUND_TRIP_US
# The `trusted_end` while the samples are stored with link time.
_NO_END = 1 << 62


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
        self.mark = read_clock_mark(flash.device)
        if self.mark and self.mark.clock_id != clock_id:
            if flash.clock_id == self.mark.clock_id:
                flash.stamp_samples_before(self.mark.trusted_end, self.mark.shift_seconds)
            self.clear_mark()
        self.unstamp_samples()

    def add_sample(self, second: int, offset_us: int) -> None:
        """Note an unverified sample, before it is stored."""
        self._save_mark(self.mark or ClockMark(self._clock_id, offset_us, second))

    def record_stall(self, start: int, end: int) -> None:
        """Note that the samples of `[start, end)` were late, as after a jump of the clock."""
        if mark := self.mark:
            other_seconds = max(mark.other_stall_seconds, min(mark.stall_seconds, end - start))
            if end - start > mark.stall_seconds:
                mark = mark._replace(stall_start=start, stall_seconds=end - start)
            self._save_mark(mark._replace(other_stall_seconds=other_seconds))

    def record_contradiction(self, end: int, offset: Offset) -> None:
        """Note an `offset` before the second `end` that the nodes have not verified yet."""
        mark = self.mark
        if mark and not (_is_link_step(mark, offset) or _is_drift(mark, end, offset)):
            self._save_mark(mark._replace(trusted_end=mark.start))

    def unstamp_samples(self) -> None:
        """Move the samples to the local clock, under which the next ones are stored."""
        mark, flash = self.mark, self._flash
        if mark and flash.bounds and not flash.has_unstamped_samples:
            end = flash.bounds.next_second - mark.shift_seconds
            self._save_mark(mark._replace(trusted_end=min(mark.trusted_end, end)))
            flash.unstamp_samples(mark.clock_id, mark.start, mark.shift_seconds)

    def resolve_samples(self, end: int, offset: Offset) -> None:
        """Stamp or give up the unstamped samples before `end`, from which `offset` is verified."""
        if (mark := self.mark) is None:
            return
        flash, step_us = self._flash, offset.low_us - mark.offset_us
        is_drift = _is_drift(mark, end, offset)
        min_error_us = offset.compute_distance(Offset(mark.offset_us, mark.offset_us))
        # A forward jump looks like a stall of about its length.
        jump_seconds = max(round(-step_us / MICROSECONDS) - 1, 1)
        if _is_close(mark, offset) and not (is_drift and min_error_us > MICROSECONDS // 2):
            flash.stamp_samples_before(end, mark.shift_seconds)
        elif is_drift:
            direction = 1 if step_us > 0 else -1
            for count, error_us in enumerate(range(MICROSECONDS // 2, abs(step_us), MICROSECONDS)):
                part_end = mark.start + (end - mark.start) * error_us // abs(step_us)
                flash.stamp_samples_before(part_end, mark.shift_seconds + direction * count)
            flash.stamp_samples_before(end, mark.shift_seconds + round(step_us / MICROSECONDS))
        elif step_us < 0 and mark.other_stall_seconds < jump_seconds <= mark.stall_seconds:
            flash.stamp_samples_before(mark.stall_start + 1, mark.shift_seconds)
            if not _is_link_step(mark, offset):
                flash.abandon_samples(mark.stall_start + mark.stall_seconds - 1)
        elif _is_link_step(mark, offset):
            flash.stamp_samples_before(min(end - 1, mark.trusted_end), mark.shift_seconds)
            if step_us > 0 and end <= mark.trusted_end:
                # Without an outage, a pause of the clock is adjacent to the last sample.
                flash.abandon_samples(end)
        else:
            flash.abandon_samples(end)
        self.clear_mark()

    def clear_mark(self) -> None:
        """Declare all samples verified."""
        self._save_mark(None)

    def _save_mark(self, mark: ClockMark | None) -> None:
        if mark != self.mark:
            write_clock_mark(self._flash.device, mark)
            self.mark = mark


def _is_close(mark: ClockMark, offset: Offset) -> bool:
    return all(abs(bound_us - mark.offset_us) <= _MAX_ERROR_US for bound_us in offset)


def _is_link_step(mark: ClockMark, offset: Offset) -> bool:
    """Return whether a step of link time is a plausible cause of the change to `offset`.

    The local clock cannot decrease the offset without a stall.
    """
    max_decrease_us = (
        _MAX_LINK_STEP_US if mark.stall_seconds else MAX_REPEATED_SECONDS * MICROSECONDS
    )
    return -max_decrease_us <= offset.low_us - mark.offset_us <= _MAX_LINK_STEP_US


def _is_drift(mark: ClockMark, end: int, offset: Offset) -> bool:
    max_drift_us = compute_max_drift((end - mark.start) * MICROSECONDS)
    return abs(offset.low_us - mark.offset_us) <= max_drift_us + MAX_ROUND_TRIP_US
