"""How far a node's repair has come, and how long the rest takes."""

from collections import deque
from datetime import timedelta
from typing import NamedTuple

from rokstad.storage.coverage import MIN_SECOND

# The rate is that of this long, and a longer pause ends a repair. At 1 Gbit/s a node installs a
# segment about every 2 s.
_WINDOW_SECONDS = 120


class RepairBacklog(NamedTuple):
    """What a replica has yet to copy. `missing_readings` is a lower bound."""

    missing_readings: int = 0
    # Segments are still to arrive before this second.
    incomplete_end: int = MIN_SECOND


class RepairRate:
    """The readings that a node's current repair has stored."""

    def __init__(self) -> None:
        # (time, readings so far), at most one a second.
        self._samples: deque[tuple[float, int]] = deque(maxlen=_WINDOW_SECONDS)
        self._reading_count = 0

    def add_readings(self, count: int, now: float) -> None:
        if self._samples and now - self._samples[-1][0] > _WINDOW_SECONDS:
            self._samples.clear()
            self._reading_count = 0
        self._reading_count += count
        if not self._samples or now >= self._samples[-1][0] + 1:
            self._samples.append((now, self._reading_count))

    def describe_progress(self, missing_readings: int, now: float) -> str | None:
        """Return the share that is copied and the time left, if there is a recent rate."""
        for time, count in self._samples:
            if now - time <= _WINDOW_SECONDS and count < self._reading_count:
                seconds = missing_readings * (now - time) / (self._reading_count - count)
                percentage = 100 * self._reading_count // (self._reading_count + missing_readings)
                return f"{percentage}% copied, {timedelta(seconds=round(seconds))} left"
        return None
