"""The prediction of a remote clock from its last measurement and the local oscillator's drift."""

from typing import NamedTuple

from rokstad.gateway.offsets import Offset, create_offset
from rokstad.protocol.link import MICROSECONDS

# The largest rate error of an oscillator.
_MAX_DRIFT_PPB = 200_000
# The largest difference between an oscillator's measured rate and its later mean rate.
_MAX_WANDER_PPB = 2000
# The remote clock's own corrections add this much to the error of each measurement.
_JITTER_US = 20_000
# The drift is measured anew after this time, so that it follows the seasons.
_MAX_BASELINE_US = 2 * 86_400 * MICROSECONDS


class Anchor(NamedTuple):
    """At `local_us`, the remote clock minus the local one was within `error_us` of `offset_us`.

    That offset grows by `drift_ppb`, which is measured against the earlier `base_` measurement.
    """

    local_us: int
    offset_us: int
    error_us: int
    base_local_us: int
    base_offset_us: int
    base_error_us: int
    drift_ppb: int = 0
    drift_error_ppb: int = _MAX_DRIFT_PPB

    def predict_offset(self, local_us: int) -> int:
        """Return the expected offset at `local_us`."""
        return self.offset_us + _scale_time(local_us - self.local_us, self.drift_ppb)

    def bound_drift(self, elapsed_us: int) -> int:
        """Return the most that the error of `predict_offset` can grow in `elapsed_us`."""
        return _scale_time(abs(elapsed_us), self.drift_error_ppb + _MAX_WANDER_PPB)

    def reset_offset(self, measured: Offset, local_us: int) -> "Anchor":
        """Return an anchor with this drift, for a clock that has stepped or restarted."""
        return create_anchor(measured, local_us)._replace(
            drift_ppb=self.drift_ppb, drift_error_ppb=self.drift_error_ppb
        )

    def add_measurement(self, measured: Offset, local_us: int) -> "Anchor":
        """Return the anchor at `local_us`. Its offset moves no further than `measured` requires."""
        offset_us = measured.clamp_estimate(self.predict_offset(local_us))
        anchor = self._replace(
            local_us=local_us, offset_us=offset_us, error_us=measured.compute_error(offset_us)
        )
        baseline_us = max(local_us - self.base_local_us, MICROSECONDS)
        expected = create_offset(
            self.base_offset_us + _scale_time(baseline_us, self.drift_ppb),
            self.base_error_us + self.bound_drift(baseline_us) + 2 * _JITTER_US,
        )
        if measured.compute_distance(expected):
            # Either a clock has stepped, or the drift is wrong.
            max_error_ppb = _MAX_DRIFT_PPB + abs(self.drift_ppb)
            return anchor._replace(drift_error_ppb=max_error_ppb)._restart_baseline()
        error_us = self.base_error_us + measured.compute_error(measured.midpoint_us)
        error_ppb = _compute_rate(error_us + 2 * _JITTER_US, baseline_us)
        is_complete = baseline_us >= _MAX_BASELINE_US
        if is_complete or error_ppb < min(self.drift_error_ppb, _MAX_DRIFT_PPB):
            drift_ppb = _compute_rate(measured.midpoint_us - self.base_offset_us, baseline_us)
            anchor = anchor._replace(drift_ppb=drift_ppb, drift_error_ppb=error_ppb)
        return anchor._restart_baseline() if is_complete else anchor

    def _restart_baseline(self) -> "Anchor":
        return self._replace(
            base_local_us=self.local_us, base_offset_us=self.offset_us, base_error_us=self.error_us
        )


def create_anchor(measured: Offset, local_us: int) -> Anchor:
    """Return the anchor of a first measurement, whose drift is unknown."""
    fields = local_us, measured.midpoint_us, measured.compute_error(measured.midpoint_us)
    return Anchor(*fields, *fields)


def compute_max_drift(elapsed_us: int) -> int:
    """Return the microseconds that any oscillator can gain or lose in `elapsed_us`."""
    return _scale_time(abs(elapsed_us), _MAX_DRIFT_PPB)


def _scale_time(elapsed_us: int, rate_ppb: int) -> int:
    # Whole milliseconds keep the product within the 64 bits of the C sensor.
    return elapsed_us // 1000 * rate_ppb // 1_000_000


def _compute_rate(change_us: int, elapsed_us: int) -> int:
    return change_us * 1_000_000 // (elapsed_us // 1000)
