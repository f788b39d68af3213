"""A subscriber's estimate of link time, from round trips to the gateway. It performs no I/O."""

import random

from rokstad.devices.datagram import SUBSCRIBE_INTERVAL_SECONDS, Subscription, TimeReply
from rokstad.gateway.offsets import Offset, measure_offset
from rokstad.protocol.link import MICROSECONDS

# A slower reply is ignored, whether the network or a stopped process delayed it.
MAX_ROUND_TRIP_US = 400_000
# A larger correction is a step, which needs the nodes' verification.
_MAX_CORRECTION_US = 300_000
# The interval between subscriptions while link time is unknown.
_SEARCH_INTERVAL_US = 700_000
# After a longer interval between subscriptions, the local clock may have jumped.
_MAX_STALL_US = 600 * MICROSECONDS


class RadioClock:
    """All `now_us` are monotonic.

    The clock is set or stepped only by two replies that agree, and only if the nodes verified the
    gateway's time between them.
    """

    def __init__(self, rng: random.Random, *, now_us: int) -> None:
        # When `poll_subscription` is due.
        self.deadline_us = now_us
        self._rng = rng
        self._offset_us: int | None = None
        self._is_confirmed = False
        # The nonce of the unanswered subscription, and when it was created.
        self._request: tuple[int, int] | None = None
        # The first measurement that contradicted the clock, and the gateway's time in its reply.
        self._proposal: tuple[Offset, int] | None = None

    def read_offset(self, now_us: int) -> int | None:
        """Return link time minus monotonic time, or None while it is unknown or contradicted."""
        if now_us - self.deadline_us > _MAX_STALL_US:
            self._is_confirmed = False
        return self._offset_us if self._is_confirmed else None

    def poll_subscription(self, now_us: int) -> Subscription | None:
        """Return a subscription to send at once, if one is due."""
        if now_us < self.deadline_us:
            return None
        is_known = self.read_offset(now_us) is not None
        interval_us = SUBSCRIBE_INTERVAL_SECONDS * MICROSECONDS if is_known else _SEARCH_INTERVAL_US
        self.deadline_us = now_us + interval_us
        self._request = self._rng.getrandbits(63), now_us
        return Subscription(self._request[0])

    def receive_reply(self, reply: TimeReply, now_us: int) -> None:
        """Apply the gateway's answer to the newest subscription. Ignore any other `reply`."""
        if self._request is None or reply.nonce != self._request[0]:
            return
        (_, sent_us), self._request = self._request, None
        if now_us - sent_us > MAX_ROUND_TRIP_US:
            return
        measured = measure_offset(reply.link_us, sent_us, now_us)
        if self._offset_us is not None:
            corrected_us = measured.clamp_estimate(self._offset_us)
            if abs(corrected_us - self._offset_us) <= _MAX_CORRECTION_US:
                self._confirm_offset(corrected_us)
                return
        self._is_confirmed = False
        proposal = self._proposal
        if proposal is None or measured.compute_distance(proposal[0]) > _MAX_CORRECTION_US:
            self._proposal = measured, reply.link_us
        elif proposal[1] < reply.verified_us <= reply.link_us:
            self._confirm_offset(measured.midpoint_us)

    def _confirm_offset(self, offset_us: int) -> None:
        self._offset_us, self._is_confirmed, self._proposal = offset_us, True, None
