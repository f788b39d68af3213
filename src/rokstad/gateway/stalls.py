"""An upper bound of a monotonic clock's forward jumps, which look like stalls of the process."""

# The interval at which a driver reads its monotonic clock.
POLL_INTERVAL_SECONDS = 0.2
# The part of an interval between two reads that exceeds this is a stall.
_MAX_INTERVAL_US = 300_000
# The largest rate error of a monotonic clock, which a time daemon may be slewing.
_MAX_SLEW_PERCENT = 10
# The largest rate error of an oscillator.
_MAX_DRIFT_PPM = 200


def compute_max_drift(elapsed_us: int) -> int:
    """Return the microseconds that an oscillator can gain or lose in `elapsed_us`."""
    return elapsed_us * _MAX_DRIFT_PPM // 1_000_000


def compute_max_slew(elapsed_us: int) -> int:
    """Return the microseconds that a monotonic clock can gain in `elapsed_us` without a stall."""
    return elapsed_us * _MAX_SLEW_PERCENT // 100


class StallCounter:
    """Whatever the clock advances beyond the growth of `total_us` has really elapsed."""

    def __init__(self, *, now_us: int) -> None:
        self.total_us = 0
        self._read_us = now_us

    def record_read(self, now_us: int) -> int:
        """Account for a read of the clock, and return the interval since the previous one."""
        interval_us, self._read_us = now_us - self._read_us, now_us
        self.total_us += max(0, interval_us - _MAX_INTERVAL_US)
        return interval_us
