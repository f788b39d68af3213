"""A subscriber's estimate of link time, from round trips to the gateway. It performs no I/O."""

import random

from rokstad.devices.datagram import (
    RANDOM_NONCE_BITS,
    REFERENCES_NONCE_PREFIX,
    Subscription,
    TimeReply,
    TimeReport,
)
from rokstad.gateway.offsets import Offset, measure_offset
from rokstad.gateway.stalls import compute_max_drift, compute_max_slew
from rokstad.protocol.link import MICROSECONDS

# A slower reply is ignored, whether the network or a stopped process delayed it.
MAX_ROUND_TRIP_US = 400_000
# A larger correction is a step, which needs the nodes' verification.
MAX_CORRECTION_US = 300_000
# After a longer interval between subscriptions, the local clock may have jumped. It is below the
# gap that closes a run of the flash, so that all unverified samples are in the open run.
_MAX_STALL_US = 400 * MICROSECONDS
# A gateway whose last vote is older reaches no node. Its own clock is then trusted.
_MAX_VOTE_AGE_US = 10 * MICROSECONDS


class RadioClock:
    """All `now_us` are monotonic.

    The clock is set or stepped only by two replies that agree, and only if the nodes verified the
    gateway's time between them. The estimate is a lower bound, since a sample's input is up to a
    second older than the sample.
    """

    def __init__(self, rng: random.Random, *, now_us: int) -> None:
        # When the newest subscription was created.
        self.sent_us = now_us
        # When the subscription of the newest proposal was created.
        self.contradicted_us = now_us
        # When the nodes had last verified the time that the clock was confirmed by. The gateway
        # may have paused together with this machine since.
        self.voted_us = now_us
        # The newest measurement.
        self.measured = Offset(0, 0)
        # The clock references of that measurement, and of the last one that confirmed the clock.
        self.references = self.confirmed_references = b""
        self._rng = rng
        self._offset_us: int | None = None
        self._is_confirmed = False
        # The most that the clock can have gained since the last vote, by jumps and by a slew.
        self._max_gain_us = 0
        self._is_report_due = False
        # The nonce of the unanswered subscription.
        self._nonce: int | None = None
        # The first measurement that contradicted the clock, and the gateway's time in its reply.
        self._proposal: tuple[Offset, int] | None = None

    @property
    def offset_us(self) -> int | None:
        """Link time minus monotonic time, or None while it is unknown or contradicted."""
        return self._offset_us if self._is_confirmed else None

    @property
    def is_verified(self) -> bool:
        """Whether the reply to the newest subscription has confirmed the clock."""
        return self._is_confirmed and self._nonce is None

    @property
    def is_contradicted(self) -> bool:
        """Whether `measured` waits for the nodes' verification."""
        return self._proposal is not None

    def get_reply_deadline(self) -> int:
        """Return the time from which no reply to the newest subscription is awaited."""
        return self.sent_us + (0 if self._nonce is None else MAX_ROUND_TRIP_US)

    def create_subscription(self, now_us: int) -> Subscription:
        """Return a subscription to send at once."""
        interval_us = now_us - self.sent_us
        self._max_gain_us += max(0, interval_us - MICROSECONDS) + compute_max_slew(interval_us)
        if interval_us > _MAX_STALL_US:
            self._is_confirmed = False
        random_bits = self._rng.getrandbits(RANDOM_NONCE_BITS)
        self._nonce = REFERENCES_NONCE_PREFIX << RANDOM_NONCE_BITS | random_bits
        self.sent_us = now_us
        return Subscription(self._nonce)

    def poll_report(self, now_us: int) -> TimeReport | None:
        """Return a report to send at once, after a reply that no gain of this clock explains."""
        is_due, self._is_report_due = self._is_report_due, False
        # A gateway that sends no references accepts no report.
        if not (is_due and self.references) or self._offset_us is None:
            return None
        return TimeReport(now_us + self._offset_us)

    def receive_reply(self, reply: TimeReply, now_us: int) -> None:
        """Apply the gateway's answer to the newest subscription. Ignore any other `reply`."""
        if reply.nonce != self._nonce or now_us >= self.get_reply_deadline():
            return
        self._nonce, self.references = None, reply.references
        self.measured = measured = measure_offset(reply.link_us, self.sent_us, now_us)
        if self._offset_us is not None:
            corrected_us = measured.clamp_estimate(
                self._offset_us - compute_max_drift(MICROSECONDS)
            )
            if abs(corrected_us - self._offset_us) <= MAX_CORRECTION_US:
                self._confirm_offset(corrected_us, reply)
                return
            # A jump of up to a second can fit between two subscriptions.
            lead_us = self._offset_us - measured.high_us
            self._is_report_due = lead_us > self._max_gain_us + MICROSECONDS
        self._is_confirmed = False
        proposal = self._proposal
        if proposal is None or measured.compute_distance(proposal[0]) > MAX_CORRECTION_US:
            self._proposal, self.contradicted_us = (measured, reply.link_us), self.sent_us
        elif proposal[1] < reply.verified_us <= reply.link_us:
            self._confirm_offset(measured.clamp_estimate(proposal[0].low_us), reply)

    def _confirm_offset(self, offset_us: int, reply: TimeReply) -> None:
        voted_us = reply.verified_us - offset_us
        self.voted_us = voted_us if self.sent_us - voted_us <= _MAX_VOTE_AGE_US else self.sent_us
        self._offset_us, self._is_confirmed, self._proposal = offset_us, True, None
        self.confirmed_references, self._is_report_due = reply.references, False
        self._max_gain_us = min(self._max_gain_us, reply.link_us - reply.verified_us)
