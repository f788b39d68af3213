"""The raw value at which a calibration of one gauge reaches a limit.

A sensor compares its samples with raw limits only to send them early. The collector still decides
on the computed value, so the search can be numerical.
"""

from typing import NamedTuple

import numpy as np

from rokstad.arrays import FloatArray
from rokstad.formulas.evaluation import compute_values
from rokstad.formulas.register import Piece

# Samples of every scale and sign, about 5% apart, in multiples of the gauge's error bound.
_MAGNITUDES = np.geomspace(0.1, 1e12, 600)
_SCALES = np.concatenate([-_MAGNITUDES[::-1], [0], _MAGNITUDES])
_FRACTIONS = np.linspace(0, 1, 257)
# Each round narrows the crossing by a factor of 256.
_REFINEMENT_COUNT = 4
# A gauge without a valid range is assumed not to reach a crossing that is this much more distant
# than the nearest, such as the one beyond the vertex of its calibration's parabola.
_DISTANCE_RATIO = 10


class RawLimit(NamedTuple):
    """The computed value is beyond its limit above the raw `value` if `is_upper`, else below."""

    value: float
    is_upper: bool


def invert_limit(
    piece: Piece, limit: float, *, is_upper: bool, near: float = 0.0
) -> RawLimit | None:
    """Return the raw limit, or None unless `piece` has one input and crosses `limit` once.

    `near` is a typical raw value.
    """
    if len(piece.inputs) != 1:
        return None
    sensor = piece.inputs[0].sensor
    minimum, maximum = sensor.valid_min, sensor.valid_max
    samples = _SCALES * sensor.error_bound
    if has_range := minimum is not None and maximum is not None:
        samples = np.concatenate([samples, np.interp(_FRACTIONS, (0, 1), (minimum, maximum))])
    if minimum is not None or maximum is not None:
        samples = np.unique(samples.clip(minimum, maximum))

    def find_crossings(raw: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the raw and the computed values around each crossing, with shape [n, 2]."""
        values = compute_values(piece.program, piece.constants, [raw], [0.0])
        raw, values = raw[~np.isnan(values)], values[~np.isnan(values)]
        is_beyond = values >= limit if is_upper else values <= limit
        indices = np.flatnonzero(is_beyond[:-1] != is_beyond[1:])[:, None] + (0, 1)
        return raw[indices], values[indices]

    brackets, values = find_crossings(samples)
    distances = np.abs(brackets - near).max(axis=1)
    reach = np.inf if has_range else _DISTANCE_RATIO * distances.min(initial=np.inf)
    if np.count_nonzero(distances <= reach) != 1:
        return None
    bracket, (first, last) = brackets[distances.argmin()], values[distances.argmin()]
    for _ in range(_REFINEMENT_COUNT):
        brackets, values = find_crossings(np.interp(_FRACTIONS, (0, 1), bracket))
        # The values around a pole diverge.
        if len(brackets) != 1 or np.ptp(values) > abs(last - first):
            return None
        bracket = brackets[0]
    is_raw_upper = bool(first < last) == is_upper
    return RawLimit(float(bracket[0 if is_raw_upper else 1]), is_raw_upper)
