"""The limit on the emails of one channel. `now` is monotonic time in seconds."""

import math

from rokstad.alarms.rules import Severity

BURST_EMAIL_COUNT = 5
MAX_CRITICAL_INTERVAL_SECONDS = 60


class EmailRateLimit:
    """A token bucket per urgency, so that less urgent events never delay more urgent ones.

    Each holds `BURST_EMAIL_COUNT` tokens, and gains one every `digest_seconds`.
    """

    def __init__(self, digest_seconds: int) -> None:
        self._intervals: dict[Severity, int] = {
            "advisory": digest_seconds,
            "warning": digest_seconds,
            "critical": min(digest_seconds, MAX_CRITICAL_INTERVAL_SECONDS),
        }
        # The time at which each bucket is full again.
        self._full_times = dict.fromkeys(self._intervals, -math.inf)

    def acquire_token(self, urgency: Severity, *, now: float) -> float:
        """Take a token and return 0, or return the seconds until one is available."""
        interval, full_time = self._intervals[urgency], max(self._full_times[urgency], now)
        if (delay := full_time - now - (BURST_EMAIL_COUNT - 1) * interval) > 0:
            return delay
        self._full_times[urgency] = full_time + interval
        return 0.0

    def release_token(self, urgency: Severity) -> None:
        """Return the token of an email that was not delivered."""
        self._full_times[urgency] -= self._intervals[urgency]
