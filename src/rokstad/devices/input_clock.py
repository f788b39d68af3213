"""The lines of a live instrument as a clock that continues while the sensor's machine is paused.

The lines of the pause arrive in a burst, which puts their count ahead of the local clock.
"""

from collections import deque
from typing import NamedTuple

# The line rate is compared over intervals of at least this length, each of which ends at a line.
_MIN_INTERVAL_US = 500_000
# An interval is regular if its lines, at their mean period, take its length within this time.
_MAX_JITTER_US = 300_000
# The mean period needs this many regular intervals.
_MIN_REGULAR_COUNT = 5
# After this many irregular intervals in a row, the period has changed.
_MAX_IRREGULAR_COUNT = 60
# A smaller gain is no burst.
_MIN_GAIN_US = 600_000


class Burst(NamedTuple):
    """After the local time `start_us`, the lines gained `gain_us` on the local clock."""

    start_us: int
    gain_us: int


class InputClock:
    """A burst is appended to `bursts` once the input is regular again. Any thread may remove it.

    Lines that catch up after a delay gain nothing, so they are no burst.
    """

    def __init__(self) -> None:
        self.bursts: deque[Burst] = deque()
        # The start of the current interval, and the number of lines until then.
        self._start_us = self._start_line_count = 0
        # The totals of the regular intervals.
        self._regular_count = self._regular_us = self._regular_line_count = 0
        # The irregular intervals since the last regular one.
        self._irregular_count, self._burst = 0, Burst(0, 0)

    def record_lines(self, total_count: int, *, now_us: int) -> None:
        """Note that the line number `total_count` has just arrived."""
        if self._start_line_count:
            if now_us - self._start_us < _MIN_INTERVAL_US:
                return
            self._add_interval(total_count - self._start_line_count, now_us - self._start_us)
        self._start_us, self._start_line_count = now_us, total_count

    def _add_interval(self, line_count: int, elapsed_us: int) -> None:
        gain_us = 0
        if self._regular_count:
            gain_us = line_count * self._regular_us // self._regular_line_count - elapsed_us
        if abs(gain_us) <= _MAX_JITTER_US:
            if self._irregular_count and self._burst.gain_us >= _MIN_GAIN_US:
                self.bursts.append(self._burst)
            self._irregular_count = 0
            self._regular_count += 1
            self._regular_us += elapsed_us
            self._regular_line_count += line_count
        elif (
            self._regular_count < _MIN_REGULAR_COUNT
            or self._irregular_count == _MAX_IRREGULAR_COUNT
        ):
            self._regular_count = self._regular_us = self._regular_line_count = 0
            self._irregular_count = 0
        else:
            burst = self._burst if self._irregular_count else Burst(self._start_us, 0)
            self._burst = Burst(burst.start_us, burst.gain_us + gain_us)
            self._irregular_count += 1
