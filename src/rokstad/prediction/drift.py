"""Detection of a sensor that stops agreeing with its neighbours.

The coding model follows a drifting sensor within seconds, so the detector keeps its own slow
reference level and variance. A CUSUM counts the readings that are far from that reference,
or whose recent mean is. A single spike adds at most one to it, however large.
"""

import math

from rokstad.arrays import BoolArray, FloatArray, IntArray, allocation_free_kernel
from rokstad.codec.factor_path import FACTOR_VARIANCE, MISFIT
from rokstad.codec.path_model import MEAN, is_index

# Fields of a sensor's detector. SCORE is the last block's RMS deviation, in standard deviations.
LEVEL, VARIANCE, _CUSUM, READING_COUNT, IS_DRIFTING, SCORE = range(6)
# The mean deviation of the last few readings, and its usual variance.
_SHIFT, _SHIFT_VARIANCE = 6, 7
DETECTOR_SIZE = 8

_WARM_UP_READINGS = 120
# After these, an isolated spike moves the reference no more than a reading at the limit does.
_UNCLIPPED_READINGS = 4
# Errors of the factors persist for many seconds, and their variance is only an estimate.
_FACTOR_VARIANCE_WEIGHT = 3.0
_LIMIT_DEVIATIONS, _MIN_LIMIT_STEPS = 3.0, 1.25
# The limit of the recent mean: in its own deviations and in those of one reading.
_SHIFT_GAIN, _SHIFT_DEVIATIONS, _MIN_SHIFT_DEVIATIONS = 0.2, 4.0, 1.5
# Rounding alone shifts a sensor by up to a step, unless its noise has this variance or more.
_ROUNDING_SHIFT_VARIANCE, _DITHER_VARIANCE = 1.6, 0.28
_TOLERATED_FRACTION = 0.25
_SUSPECT_CUSUM, _DEPARTED_CUSUM, _ALARM_CUSUM, _MAX_CUSUM = 2.0, 6.0, 27.0, 60.0
# A rise in the noise of all sensors raises the limit, but not so far that it hides a whole link.
_MAX_MISFIT = 2.0
# While a sensor drifts, its reference adopts the new behaviour over about half an hour.
_DRIFTING_GAIN = 1 / 1800


def find_unsuspected(detectors: FloatArray) -> BoolArray:
    """Return which sensors have lately been near their references."""
    return (detectors[:, _CUSUM] <= _SUSPECT_CUSUM) & (detectors[:, IS_DRIFTING] < 1)


def get_verdict(detectors: FloatArray, index: int) -> tuple[bool, bool, float]:
    """Return whether a sensor is drifting, whether it is still far off, and its SCORE."""
    fields = detectors[index].tolist()
    return fields[IS_DRIFTING] > 0, fields[_CUSUM] >= _DEPARTED_CUSUM, fields[SCORE]


def find_departed(detectors: FloatArray) -> BoolArray:
    """Return which sensors are drifting, or are well on the way to being reported."""
    return (detectors[:, _CUSUM] >= _DEPARTED_CUSUM) | (detectors[:, IS_DRIFTING] > 0)


@allocation_free_kernel
def update_detector(detector: FloatArray, symbols: IntArray, side: FloatArray) -> None:
    """Update `detector` with a verified block."""
    total = count = 0.0
    for time in range(symbols.size):
        if not is_index(symbols[time]):
            continue
        deviation = symbols[time] - side[time, MEAN] - detector[LEVEL]
        misfit = min(max(side[time, MISFIT], 1.0), _MAX_MISFIT)
        variance = (
            detector[VARIANCE] * misfit + _FACTOR_VARIANCE_WEIGHT * side[time, FACTOR_VARIANCE]
        )
        limit = max(_LIMIT_DEVIATIONS**2 * variance, _MIN_LIMIT_STEPS**2)
        total, count = total + deviation**2 / variance, count + 1
        clipped = min(max(deviation, -math.sqrt(limit)), math.sqrt(limit))
        share = detector[VARIANCE] / (detector[VARIANCE] + side[time, FACTOR_VARIANCE])
        detector[_SHIFT] += _SHIFT_GAIN * share * (clipped - detector[_SHIFT])
        shift_limit = max(
            _SHIFT_DEVIATIONS**2 * detector[_SHIFT_VARIANCE],
            _MIN_SHIFT_DEVIATIONS**2 * (variance - detector[VARIANCE] * (misfit - 1)),
            _ROUNDING_SHIFT_VARIANCE * (1 - detector[VARIANCE] / _DITHER_VARIANCE),
        )
        detector[READING_COUNT] += 1
        if detector[READING_COUNT] > _WARM_UP_READINGS:
            is_far = deviation**2 > limit or detector[_SHIFT] ** 2 > shift_limit
            cusum = detector[_CUSUM] + is_far - _TOLERATED_FRACTION
            detector[_CUSUM] = min(max(cusum, 0.0), _MAX_CUSUM)
            if cusum >= _ALARM_CUSUM and not detector[IS_DRIFTING]:
                detector[IS_DRIFTING], detector[_CUSUM] = 1.0, _MAX_CUSUM
            elif cusum <= 0:
                detector[IS_DRIFTING] = 0.0

        level_gain, variance_gain = 0.01, max(0.002, 1 / detector[READING_COUNT])
        if detector[_CUSUM] > _SUSPECT_CUSUM:
            level_gain = variance_gain = _DRIFTING_GAIN
        elif detector[READING_COUNT] > _UNCLIPPED_READINGS:
            deviation = clipped
        detector[LEVEL] += max(level_gain, variance_gain) * share * deviation
        excess = min(deviation**2, 2 * limit) * share - detector[VARIANCE]
        detector[VARIANCE] = max(detector[VARIANCE] + variance_gain * excess, 0.05)
        excess = min(detector[_SHIFT] ** 2, shift_limit / 2) - detector[_SHIFT_VARIANCE]
        detector[_SHIFT_VARIANCE] += variance_gain * excess
    if count:
        detector[SCORE] = math.sqrt(total / count)
