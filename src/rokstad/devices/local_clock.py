"""A sensor's local clock: the monotonic clock without the slews of a time daemon.

The raw clock alone would omit suspends, and the daemon's correction of the oscillator's drift.
"""

import threading

from rokstad.gateway.stalls import compute_max_drift, compute_max_slew
from rokstad.machine_clocks import read_monotonic_us, read_raw_us

# The clocks' rates are compared over this interval, in which the error of a read is negligible.
_RATE_INTERVAL_US = 1_000_000


class LocalClock:
    """Starts at the monotonic time. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        # The monotonic and the raw time at the start of the current interval.
        self._interval_start = _read_clock_pair()
        # The sum of the slews before that interval.
        self.slew_us = 0

    def read_time_us(self) -> int:
        """Return the monotonic time minus the slews since this clock was created."""
        with self._lock:
            monotonic_us, raw_us = _read_clock_pair()
            elapsed_us = raw_us - self._interval_start[1]
            gain_us = monotonic_us - self._interval_start[0] - elapsed_us
            is_suspend = abs(gain_us) > 2 * compute_max_slew(elapsed_us)
            is_slew = not is_suspend and abs(gain_us) > compute_max_drift(elapsed_us)
            slew_us = self.slew_us + (gain_us if is_slew else 0)
            if is_suspend or elapsed_us >= _RATE_INTERVAL_US:
                self._interval_start, self.slew_us = (monotonic_us, raw_us), slew_us
            return monotonic_us - slew_us


def _read_clock_pair() -> tuple[int, int]:
    """Return the monotonic and the raw time, from the least interrupted of three attempts."""
    attempts = [(read_raw_us(), read_monotonic_us(), read_raw_us()) for _ in range(3)]
    return min(attempts, key=lambda times_us: times_us[2] - times_us[0])[1:]
