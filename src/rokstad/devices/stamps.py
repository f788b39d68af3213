"""The timestamps and time errors of unverified samples, from the anchors before and after them."""

from bisect import bisect_right
from typing import NamedTuple

from rokstad.devices.clock_mark import NO_SECOND, ClockMark
from rokstad.gateway.anchors import compute_max_drift
from rokstad.gateway.offsets import UNKNOWN_ERROR_US, Offset, classify_error, create_offset
from rokstad.protocol.link import MICROSECONDS

# A forward jump of the clock can exceed its gap by this, since a late sample is still taken.
JUMP_MARGIN_SECONDS = 2


class Span(NamedTuple):
    """True time minus the timeline is within `error_us` of `offset` before the second `end`.

    Its samples move by `shift_seconds`. Drift adds to their error with the distance from
    `anchor_second`, if the span has only that anchor.
    """

    end: int
    shift_seconds: int
    offset: Offset
    error_us: int
    anchor_second: int | None = None
    # Whether its gaps can be jumps, so that it has more seconds than have passed.
    has_jumps: bool = False

    def classify_second(self, mark: ClockMark, second: int) -> int:
        """Return the `time_error` of the sample of `second`."""
        distance = 0 if self.anchor_second is None else second - self.anchor_second
        error_us = self.offset.compute_error(self.shift_seconds * MICROSECONDS) + self.error_us
        return classify_error(error_us + mark.anchor.bound_drift(distance * MICROSECONDS))

    def find_class_end(self, mark: ClockMark, start: int) -> int:
        """Return the end of the seconds from `start` that have its class."""
        time_error, seconds = self.classify_second(mark, start), range(start, self.end)
        return start + bisect_right(
            seconds, 0, key=lambda each: self.classify_second(mark, each) != time_error
        )


def round_seconds(time_us: int) -> int:
    """Return the nearest whole second."""
    return (time_us + MICROSECONDS // 2) // MICROSECONDS


def list_spans(
    mark: ClockMark, residual: Offset, link_error_us: int, measured_end: int, end: int
) -> list[Span]:
    """Return the spans of the samples before `end`, oldest first.

    From `measured_end`, link time minus the timeline was within `residual`, and link time was
    within `link_error_us` of true time.
    """
    after = residual.add_interval(mark.input_offset)
    shift = round_seconds(after.midpoint_us)
    newest = Span(end, shift, after, link_error_us)
    last = Span(measured_end, shift, after, link_error_us, measured_end)
    if mark.verified_second == NO_SECOND:
        return [Span(mark.last_start, shift, after, UNKNOWN_ERROR_US), last, newest]

    before = mark.first_offset
    if mark.is_measured:
        before = create_offset(0, mark.anchor.error_us).add_interval(mark.input_offset)
    first = Span(mark.first_end, 0, before, mark.link_error_us, mark.verified_second)
    # A pause, a jump, a step of link time or a change of the drift can be anywhere between the
    # anchors. So can the downtime of a reboot, which the timeline omits.
    between = before.compute_hull(after)
    elapsed_us = (measured_end - mark.verified_second) * MICROSECONDS
    drift_us = mark.anchor.bound_drift(elapsed_us)
    min_error_us, error_us = sorted((mark.link_error_us, link_error_us))
    error_us = (
        min(error_us, min_error_us + drift_us) if mark.is_measured else error_us + MICROSECONDS
    )
    middle = Span(measured_end, min(round_seconds(between.midpoint_us), shift), between, error_us)
    if mark.is_measured and residual.compute_error(0) <= MICROSECONDS:
        # The second anchor confirms the prediction from the first.
        is_exact = between.compute_error(0) <= MICROSECONDS
        return [middle._replace(shift_seconds=0) if is_exact else middle, newest]
    middle = middle._replace(error_us=error_us + drift_us)

    # What the timeline has gained beyond any drift is a jump, and a long one leaves a gap.
    gain_us = -residual.high_us - compute_max_drift(elapsed_us)
    gaps_us = (mark.gap_seconds + mark.other_gap_seconds) * MICROSECONDS
    gap_shift = min(shift + mark.gap_seconds, 0)
    if gain_us <= JUMP_MARGIN_SECONDS * MICROSECONDS:
        if mark.is_measured:
            return [middle, newest]
        return [first, middle._replace(end=mark.last_start), last, newest]
    if mark.is_measured and gain_us <= gaps_us:
        # A short jump leaves no gap, and can be on either side.
        other_us = (mark.other_gap_seconds + JUMP_MARGIN_SECONDS) * MICROSECONDS
        other_us = min(other_us, -residual.low_us)
        first = first._replace(offset=before.add_interval(Offset(-other_us, 0)))
        last = last._replace(offset=after.add_interval(Offset(0, other_us)))
    else:
        first = last = middle._replace(error_us=middle.error_us + gaps_us * (not mark.is_measured))
    first = first._replace(end=mark.gap_start, shift_seconds=gap_shift, has_jumps=True)
    return [first, last._replace(has_jumps=True), newest]
