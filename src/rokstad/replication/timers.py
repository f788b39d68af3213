"""Time for retries and timeouts. Safety depends on none of it."""

import math

# Drivers call `advance_time` at this interval.
TIMER_INTERVAL_SECONDS = 0.1
# Routine writes wait this long for a shared frame, and again for a shared fsync. Each wait ends
# with the second call of `advance_time`, after 0.1 to 0.2 s.
BATCH_DELAY_SECONDS = 1.5 * TIMER_INTERVAL_SECONDS
_MAX_STEP_SECONDS = 0.5


class Clock:
    """The seconds for which a process has been running.

    A pause or a clock jump counts as one short step, so that it cannot expire all timeouts before
    the peers have had a chance to answer.
    """

    def __init__(self) -> None:
        self.now = 0.0
        self._previous_reading = math.inf

    def advance_time(self, reading: float) -> None:
        """Account for a new `reading` of the machine's monotonic clock."""
        self.now += min(max(reading - self._previous_reading, 0.0), _MAX_STEP_SECONDS)
        self._previous_reading = reading


class RetryTimer:
    """A periodic timer whose interval doubles up to a maximum. It is initially due."""

    __slots__ = ("_clock", "_deadline", "_initial_seconds", "_interval_seconds", "_max_seconds")

    def __init__(self, clock: Clock, initial_seconds: float, max_seconds: float = 0.0) -> None:
        self._clock = clock
        self._initial_seconds = self._interval_seconds = initial_seconds
        self._max_seconds = max(initial_seconds, max_seconds)
        self._deadline = 0.0

    def restart_interval(self, extra_seconds: float = 0.0) -> None:
        """Become due after the initial interval plus `extra_seconds`."""
        self._interval_seconds = self._initial_seconds
        self._deadline = self._clock.now + self._initial_seconds + extra_seconds

    def poll_expiry(self) -> bool:
        """Return whether the timer is due, and if so begin the next interval."""
        if self._clock.now < self._deadline:
            return False
        self._deadline = self._clock.now + self._interval_seconds
        self._interval_seconds = min(2 * self._interval_seconds, self._max_seconds)
        return True
