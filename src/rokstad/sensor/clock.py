"""A sensor's estimate of link time, from its oscillator and the arrival times of beacons."""

from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.schedule import CLOCK_ERROR_US

BILLION = 1_000_000_000
# The largest rate error of an oscillator.
_MAX_DRIFT_PPB = 200_000
# Two clocks that differ by no more than this, the jitter and the drift, agree.
_MIN_TOLERANCE_US = 1000
# Two clocks that differ by more than this never agree.
_MAX_TOLERANCE_US = 100_000
# The drift is measured over between half of this time and all of it.
_DRIFT_BASELINE_US = 600 * MICROSECONDS
# The rate error that is expected before any is measured.
_USUAL_DRIFT_PPM = 25


class LinkClock:
    """Converts between local and link time, both in microseconds.

    A delayed or replayed beacon is authentic but shows a wrong time. The clock therefore steps
    only when two consecutive sync beacons agree with each other. A beacon that is only slightly
    late can show drift or a delay, so it counts only if the previous one was late too.
    """

    def __init__(self, jitter_us: int) -> None:
        self.is_set, self._jitter_us = False, jitter_us
        self._local_us = self._link_us = self._drift_ppb = 0
        self._anchor = (0, 0)
        self._proposal: tuple[int, int] | None = None
        self._was_late = False

    def to_link_time(self, local_us: int) -> int:
        """Return the link time at `local_us`. It is meaningful only if `is_set`."""
        elapsed_us = local_us - self._local_us
        return self._link_us + elapsed_us - elapsed_us * self._drift_ppb // BILLION

    def to_local_time(self, link_us: int) -> int:
        """Return the local time at `link_us`."""
        elapsed_us = link_us - self._link_us
        return self._local_us + elapsed_us + elapsed_us * self._drift_ppb // BILLION

    def synchronize(self, local_us: int, link_us: int) -> bool:
        """Take the time of an authentic beacon, and return whether the clock now agrees with it."""
        error_us = self.to_link_time(local_us) - link_us
        was_late, self._was_late = self._was_late, False
        if not self.is_set or (
            error_us and not self._is_within_tolerance(error_us, link_us - self._link_us)
        ):
            proposal, self._proposal = self._proposal, (local_us, link_us)
            if proposal is None or link_us <= proposal[1]:
                return False
            elapsed_us = link_us - proposal[1]
            if not self._is_within_tolerance(local_us - proposal[0] - elapsed_us, elapsed_us):
                return False
            self.is_set, self._anchor = True, proposal
        elif error_us > 0 and not was_late and self._is_late(error_us, link_us - self._link_us):
            self._proposal, self._was_late = (local_us, link_us), True
            return False
        self._local_us, self._link_us, self._proposal = local_us, link_us, None
        if error_us:
            self._estimate_drift()
        return True

    def _is_within_tolerance(self, error_us: int, elapsed_us: int) -> bool:
        tolerance_us = _MIN_TOLERANCE_US + elapsed_us * _MAX_DRIFT_PPB // BILLION
        return abs(error_us) <= min(tolerance_us, _MAX_TOLERANCE_US) + 2 * self._jitter_us

    def _is_late(self, error_us: int, elapsed_us: int) -> bool:
        """Return whether a delay of `error_us` would move a packet out of its cell."""
        # The jitter affects both beacons, and the drift estimate.
        baseline_us = max(1, self._link_us - self._anchor[1])
        noise_us = 2 * self._jitter_us * (baseline_us + elapsed_us) // baseline_us
        return error_us > noise_us + CLOCK_ERROR_US

    def _estimate_drift(self) -> None:
        local_us, link_us = self._anchor
        elapsed_us = max(1, self._link_us - link_us)
        drift_ppb = (self._local_us - local_us - elapsed_us) * BILLION // elapsed_us
        # Over a short baseline, jitter would pass for drift.
        baseline = (elapsed_us // MICROSECONDS + 1) ** 2
        drift_ppb = drift_ppb * baseline // (baseline + (self._jitter_us // _USUAL_DRIFT_PPM) ** 2)
        self._drift_ppb = max(-_MAX_DRIFT_PPB, min(drift_ppb, _MAX_DRIFT_PPB))
        if elapsed_us > _DRIFT_BASELINE_US:
            self._anchor = ((local_us + self._local_us) // 2, (link_us + self._link_us) // 2)
