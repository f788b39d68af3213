"""The seconds under which a sensor stores its samples, and their later timestamps.

The *timeline* is link time as predicted from the last anchor. It omits the downtime of a reboot.
A sample is *verified* once a later measurement of link time has bounded its error. Until then the
host must transmit nothing, so that no second changes after it was on air.
"""

from itertools import count
from typing import NamedTuple

from rokstad.devices.clock_mark import (
    NO_INPUT,
    NO_SECOND,
    ClockMark,
    read_clock_mark,
    write_clock_mark,
)
from rokstad.devices.stamps import JUMP_MARGIN_SECONDS, Span, list_spans, round_seconds
from rokstad.errors import RokstadError
from rokstad.gateway.anchors import compute_max_drift, create_anchor
from rokstad.gateway.clock_messages import SensorTime
from rokstad.gateway.offsets import UNKNOWN_ERROR_US, Offset, classify_error, create_offset
from rokstad.protocol.link import MICROSECONDS
from rokstad.sensor.flash import LINK_CLOCK_ID, Flash

# An oscillator that is 200 ppm fast gains less than this in a 72-hour outage.
MAX_REPEATED_SECONDS = 60

# The flash's `clock_id` of the timeline.
_TIMELINE_ID = 1
# A larger correction is a step, which a vote must confirm.
_MAX_CORRECTION_US = 300_000
# The saved anchor is replaced at this age, and after a larger change of the timeline.
_MAX_SAVED_AGE_SECONDS = 60
_MAX_UNSAVED_CHANGE_US = 50_000
# The bounds of the input's offsets grow by at least this, so that few samples rewrite the mark.
_INPUT_RESOLUTION_US = 10_000
# A shorter gap in the samples is taken for a stall of the process.
_MIN_SNAPSHOT_SECONDS = 5
# Each gap that is closed costs a run record, so the least such gap doubles after this many.
_BURSTS_PER_DOUBLING = 32


class Measurement(NamedTuple):
    """A round trip that began at the local time `sent_us`. The other fields are of its reply."""

    sent_us: int
    offset: Offset
    link_us: int
    verified_us: int
    error_us: int


class Timeline:
    """For each second, call `add_sample` if it has one, store that, and call `advance_second`.

    `clock_id` is nonzero, and equal in two processes only if their `now_us` are of one clock.
    """

    def __init__(self, flash: Flash, clock_id: int, *, now_us: int, system_us: int) -> None:
        self._flash, self._system_offset_us = flash, system_us - now_us
        saved = read_clock_mark(flash.device)
        self._saved = self._mark = saved or ClockMark(0, create_anchor(Offset(0, 0), 0))
        self._unstamp_tail()
        # The class of the samples that are stored as link time.
        self.time_error = 0
        # Whether this process has measured link time, and nothing has contradicted it since.
        self.is_synchronized = False
        # The first measurement that contradicted the timeline.
        self._proposal: Measurement | None = None
        self._has_unverified_samples = flash.has_unstamped_samples
        mark = self._mark
        end = max(self._get_flash_end(), mark.verified_second)
        is_stale = mark.anchor.bound_drift(now_us - mark.anchor.local_us) > _MAX_CORRECTION_US
        if (
            mark.clock_id != clock_id
            or self.convert_to_link_time(now_us) < (end - 2) * MICROSECONDS
            or (is_stale and not flash.has_unstamped_samples)
        ):
            self._restart_clock(clock_id, end, now_us, system_us)
        # The second of the next sample, and the end of the last one.
        self.second = self.convert_to_link_time(now_us) // MICROSECONDS + 1
        self._sample_end = self.second if end == NO_SECOND else end

    @property
    def flash_clock_id(self) -> int:
        """The `clock_id` under which the flash stores the next sample."""
        return LINK_CLOCK_ID if self.is_synchronized else self._flash.clock_id or _TIMELINE_ID

    def convert_to_link_time(self, local_us: int) -> int:
        return local_us + self._mark.anchor.predict_offset(local_us)

    def get_sample_time(self) -> int:
        """Return the local time of `second`."""
        anchor, time_us = self._mark.anchor, self.second * MICROSECONDS
        estimate_us = time_us - anchor.predict_offset(time_us - anchor.offset_us)
        return time_us - anchor.predict_offset(estimate_us)

    def estimate_time(self, now_us: int) -> SensorTime:
        """Return what a gateway that restarts can learn from this sensor."""
        mark, link_us = self._mark, self.convert_to_link_time(now_us)
        if mark.verified_second == NO_SECOND:
            bounds = self._flash.bounds
            return SensorTime(
                bounds.next_second * MICROSECONDS if bounds else 0, 0, UNKNOWN_ERROR_US
            )
        open_gap_seconds = link_us // MICROSECONDS - self._sample_end
        gap_seconds = max(mark.gap_seconds - JUMP_MARGIN_SECONDS, open_gap_seconds, 0)
        elapsed_us = link_us - mark.verified_second * MICROSECONDS
        min_link_us = link_us - gap_seconds * MICROSECONDS - compute_max_drift(elapsed_us)
        error_us = mark.link_error_us + mark.anchor.error_us + mark.anchor.bound_drift(elapsed_us)
        return SensorTime(min_link_us, link_us, error_us if mark.is_measured else UNKNOWN_ERROR_US)

    def record_system_time(self, system_us: int, now_us: int) -> None:
        """Note a step forward, which is the only trace of a pause if the machine then reboots."""
        mark, self._system_offset_us = self._mark, system_us - now_us
        step_us = self._system_offset_us - mark.system_offset_us
        min_step_us = _MAX_CORRECTION_US + compute_max_drift(now_us - mark.anchor.local_us)
        if mark.is_measured and step_us > mark.first_offset.high_us + min_step_us:
            self._record_fault(create_offset(step_us))

    def record_clone(self) -> None:
        """Stamp the unverified and later samples in a new stream, since a clone has this one."""
        self._desynchronize()

    def add_sample(self, input_offset: Offset | None, measurement: Measurement | None) -> None:
        """Prepare to store the sample of `second`, whose time minus that second is `input_offset`.

        That is None for "no reading". `measurement` is from a round trip after the sample.
        """
        gap_start, self._sample_end = self._sample_end, self.second + 1
        is_current = self.is_synchronized and not self._has_unverified_samples
        end = self._get_flash_end()
        was_stopped = self.second - end >= _MIN_SNAPSHOT_SECONDS
        if is_current and measurement and self._is_consistent(measurement):
            if was_stopped:
                self._renew_stream(measurement)
            offset = self._measure_residual(measurement).add_interval(input_offset or Offset(0, 0))
            self._update_time_error(offset.compute_error(0), measurement)
            return
        self._has_unverified_samples = True
        if was_stopped:
            # The flash could also close the run, and only its open run can be unstamped.
            self._desynchronize()
        mark = self._mark
        if self.is_synchronized and mark.tail_start == NO_SECOND:
            mark = mark._replace(tail_start=end)
        if gap_start < self.second:
            gap_seconds = self.second - gap_start + JUMP_MARGIN_SECONDS
            other_seconds = mark.other_gap_seconds + min(gap_seconds, mark.gap_seconds)
            if gap_seconds > mark.gap_seconds:
                mark = mark._replace(gap_start=gap_start, gap_seconds=gap_seconds)
            mark = mark._replace(other_gap_seconds=other_seconds)
        if input_offset:
            low_us, high_us = input_offset
            inputs = Offset(
                low_us - low_us % _INPUT_RESOLUTION_US, high_us + -high_us % _INPUT_RESOLUTION_US
            )
            if mark.input_offset != NO_INPUT:
                inputs = inputs.compute_hull(mark.input_offset)
            mark = mark._replace(input_offset=inputs)
        self._save_mark(mark)

    def advance_second(self, measurement: Measurement | None) -> bool:
        """Apply the round trip after `second`. Return whether all samples are now verified."""
        self.second += 1
        if measurement is None:
            return False
        first, link_second = measurement, self.second
        if not self._is_consistent(measurement):
            self._desynchronize()
            first = self._proposal or measurement
            if first.offset.compute_distance(measurement.offset) > _MAX_CORRECTION_US:
                first = measurement
            if first is measurement and self._mark.is_measured:
                self._record_fault(self._measure_residual(measurement))
            self._proposal = first
            # A gateway learns of its own pause or jump, and of this sensor's time, in a vote.
            if not first.link_us < measurement.verified_us <= measurement.link_us:
                return False
            link_second += round_seconds(self._measure_residual(measurement).midpoint_us)
        if not self._validate_series_end(link_second, measurement):
            return False
        if not self.is_synchronized:
            self._renew_stream(measurement)
        if self._has_unverified_samples:
            residual = self._measure_residual(first).compute_hull(
                self._measure_residual(measurement)
            )
            # A line that arrived during the round trip belongs to the next sample.
            measured_end = self.convert_to_link_time(first.sent_us) // MICROSECONDS + 2
            self._stamp_samples(residual, measurement, min(measured_end, self.second))
        self._adopt_measurement(measurement, link_second)
        return True

    def _renew_stream(self, measurement: Measurement) -> None:
        """The machine may have been cloned while it was stopped. Each clone has its own reply."""
        self._flash.renew_stream(measurement.link_us)

    def _record_fault(self, residual: Offset) -> None:
        """Keep the evidence of a fault, since a reboot would leave its samples with one anchor."""
        mark = self._mark
        self._save_mark(mark._replace(first_offset=mark.first_offset.compute_hull(residual)))

    def _is_consistent(self, measurement: Measurement) -> bool:
        distance_us = self._measure_residual(measurement).compute_distance(Offset(0, 0))
        return self._mark.is_measured and distance_us <= _MAX_CORRECTION_US

    def _measure_residual(self, measurement: Measurement) -> Offset:
        """Return link time minus the timeline."""
        predicted_us = self._mark.anchor.predict_offset(measurement.sent_us)
        return measurement.offset.add_interval(create_offset(-predicted_us))

    def _update_time_error(self, own_error_us: int, measurement: Measurement) -> None:
        time_error = classify_error(own_error_us + measurement.error_us)
        # While link time's error grows, the class never falls, so that streams are few.
        is_growing = 0 < self._mark.link_error_us <= measurement.error_us
        self.time_error = max(time_error, self.time_error * is_growing)

    def _validate_series_end(self, link_second: int, measurement: Measurement) -> bool:
        """Refuse to discard samples for as long as the flash already has their seconds."""
        bounds = self._flash.bounds
        if not bounds or bounds.next_second - link_second <= MAX_REPEATED_SECONDS:
            return True
        if classify_error(measurement.error_us):
            return False
        raise RokstadError(
            f"the flash holds timestamps up to {bounds.next_second - link_second:,} s after "
            "link time, so new samples cannot be stored; if the nodes' clocks are right, run "
            "`rokstad cluster replace-sensors`, provision again and use a new flash file"
        )

    def _stamp_samples(self, residual: Offset, measurement: Measurement, measured_end: int) -> None:
        flash, mark = self._flash, self._mark
        # The shift and the class of the samples before `start` that have yet to be stamped.
        start, pending = mark.verified_second, (0, -1)
        spans = list_spans(mark, residual, measurement.error_us, measured_end, self.second)
        for span in spans:
            if span.has_jumps:
                self._stamp_before(start, *pending)
                self._close_gaps(span, measured_end + spans[-1].shift_seconds)
            while start < span.end:
                if (stamp := (span.shift_seconds, span.classify_second(mark, start))) != pending:
                    self._stamp_before(start, *pending)
                start, pending = span.find_class_end(mark, start), stamp
        if not (self.is_synchronized and pending == (0, self.time_error)):
            self._desynchronize()
            flash.stamp_samples(self.flash_clock_id, 0, *pending)

    def _stamp_before(self, end: int, shift_seconds: int, time_error: int) -> None:
        if time_error >= 0:
            self._desynchronize()
            self._flash.stamp_samples_before(end, shift_seconds, time_error)

    def _close_gaps(self, span: Span, link_end: int) -> None:
        """Stamp without gaps the samples of `span` that its shift would move onto earlier ones.

        No sample gets a second from `link_end` on.
        """
        flash = self._flash
        for index in count():
            burst = flash.find_unstamped_burst(span.end, 1 << index // _BURSTS_PER_DOUBLING)
            if not (burst and flash.bounds):
                return
            shift_seconds = min(flash.bounds.next_second - burst.start, link_end - burst.stop)
            if shift_seconds <= span.shift_seconds:
                return
            part = span._replace(shift_seconds=shift_seconds)
            time_error = max(
                part.classify_second(self._mark, each) for each in (burst[0], burst[-1])
            )
            flash.stamp_samples_before(burst.stop, shift_seconds, time_error)

    def _adopt_measurement(self, measurement: Measurement, link_second: int) -> None:
        mark, saved, local_us = self._mark, self._saved, measurement.sent_us
        apply = mark.anchor.add_measurement if mark.is_measured else mark.anchor.reset_offset
        if not self.is_synchronized:
            self.time_error = classify_error(measurement.error_us)
        self._mark = ClockMark(
            mark.clock_id,
            apply(measurement.offset, local_us),
            verified_second=link_second - 1,
            link_error_us=measurement.error_us,
            system_offset_us=self._system_offset_us,
        )
        change_us = max(
            abs(self._mark.anchor.offset_us - saved.anchor.predict_offset(local_us)),
            abs(measurement.error_us - saved.link_error_us),
            abs(self._system_offset_us - saved.system_offset_us),
        )
        if (
            self._has_unverified_samples
            or not self.is_synchronized
            or link_second - saved.verified_second > _MAX_SAVED_AGE_SECONDS
            or change_us + saved.first_offset.compute_error(0) > _MAX_UNSAVED_CHANGE_US
        ):
            self._save_mark(self._mark)
        self.second = self._sample_end = link_second
        self._proposal = None
        self.is_synchronized, self._has_unverified_samples = True, False

    def _restart_clock(self, clock_id: int, end: int, now_us: int, system_us: int) -> None:
        """Continue the timeline at the second `end`. The system clock supplies only its phase."""
        mark, link_us = self._mark, system_us
        if end != NO_SECOND:
            link_us = (end - 1) * MICROSECONDS + system_us % MICROSECONDS
        if mark.is_measured:
            offset = create_offset(0, mark.anchor.error_us).add_interval(mark.first_offset)
            offset = offset.add_interval(mark.input_offset)
            mark = mark._replace(first_end=end, first_offset=offset)
        anchor = mark.anchor.reset_offset(create_offset(link_us - now_us), now_us)
        self._mark = mark._replace(
            clock_id=clock_id,
            anchor=anchor,
            input_offset=NO_INPUT,
            last_start=link_us // MICROSECONDS + 1,
        )

    def _get_flash_end(self) -> int:
        flash = self._flash
        return flash.get_end() if flash.bounds or flash.has_unstamped_samples else NO_SECOND

    def _desynchronize(self) -> None:
        self.is_synchronized = False
        self._unstamp_tail()

    def _unstamp_tail(self) -> None:
        if self._mark.tail_start != NO_SECOND:
            if self._flash.bounds and not self._flash.has_unstamped_samples:
                self._flash.unstamp_samples(_TIMELINE_ID, self._mark.tail_start, 0)
            self._save_mark(self._mark._replace(tail_start=NO_SECOND))

    def _save_mark(self, mark: ClockMark) -> None:
        if mark != self._saved:
            write_clock_mark(self._flash.device, mark)
        self._saved = self._mark = mark
