"""A sensor's local clock: the monotonic clock without the slews of a time daemon.

The raw clock alone would omit suspends, and the daemon's correction of the oscillator's drift.
"""

import threading
from typing import NamedTuple

from rokstad.gateway.stalls import compute_max_drift, compute_max_slew
from rokstad.machine_clocks import read_monotonic_us, read_raw_us, read_suspended_us

# The clocks' rates are compared over this interval, in which the error of a read is negligible.
_RATE_INTERVAL_US = 1_000_000


class ClockState(NamedTuple):
    """The sum of the slews until an instant, and the machine's clocks at that instant."""

    slew_us: int
    monotonic_us: int
    raw_us: int
    suspended_us: int


class LocalClock:
    """Starts at the monotonic time. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        # The first state, and that at the start of the current interval.
        self.initial_state = self.state = read_clock_state()

    def read_time_us(self) -> int:
        """Return the monotonic time minus the slews since this clock was created."""
        with self._lock:
            monotonic_us, raw_us = _read_clock_pair()
            elapsed_us = raw_us - self.state.raw_us
            gain_us = monotonic_us - self.state.monotonic_us - elapsed_us
            slew_us = self.state.slew_us + (gain_us if _is_slew(gain_us, elapsed_us) else 0)
            if _is_suspend(gain_us, elapsed_us) or elapsed_us >= _RATE_INTERVAL_US:
                self.state = ClockState(slew_us, monotonic_us, raw_us, read_suspended_us())
            return monotonic_us - slew_us


def read_clock_state() -> ClockState:
    """Return the state of a clock that starts now."""
    return ClockState(0, *_read_clock_pair(), read_suspended_us())


def compute_slew(earlier: ClockState, later: ClockState) -> int:
    """Return the slew between two states, over which a suspend is not evident from the rate."""
    elapsed_us = later.raw_us - earlier.raw_us
    gain_us = later.monotonic_us - earlier.monotonic_us - elapsed_us
    # The raw clock stops in a suspend on Linux. On macOS it continues, and `suspended_us` is 0.
    gain_us -= max(0, later.suspended_us - earlier.suspended_us)
    return gain_us if _is_slew(gain_us, elapsed_us) else 0


def _is_suspend(gain_us: int, elapsed_us: int) -> bool:
    return abs(gain_us) > 2 * compute_max_slew(elapsed_us)


def _is_slew(gain_us: int, elapsed_us: int) -> bool:
    return abs(gain_us) > compute_max_drift(elapsed_us) and not _is_suspend(gain_us, elapsed_us)


def _read_clock_pair() -> tuple[int, int]:
    """Return the monotonic and the raw time, from the least interrupted of three attempts."""
    attempts = [(read_raw_us(), read_monotonic_us(), read_raw_us()) for _ in range(3)]
    return min(attempts, key=lambda times_us: times_us[2] - times_us[0])[1:]
