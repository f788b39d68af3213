"""The error bound that a recorded series needs to keep its detail."""

import numpy as np

from rokstad.arrays import FloatArray
from rokstad.codec.quantizer import ERROR_BOUND, MIN_ERROR_BOUND

# The bound's share of the range of a series, which gives that range at least 100 levels.
_RANGE_SHARE = 0.005
# Smaller differences, relative to the values, are the rounding errors of a logger's float32.
_MIN_RELATIVE_BOUND = 1e-7


def propose_error_bound(values: FloatArray) -> float:
    """Return 1, 2 or 5 times a power of ten, and at most the default bound.

    The range omits the highest and lowest 1% of the distinct values, so that spikes do not widen
    it. A bound below half the recorded resolution would cost bits and add no detail.
    """
    levels = np.unique(values[np.isfinite(values)])
    if not levels.any():
        return ERROR_BOUND
    trimmed_count = len(levels) // 100
    levels = levels[trimmed_count : len(levels) - trimmed_count]
    low, high = float(levels[0]), float(levels[-1])
    bound = max(
        _RANGE_SHARE * (high - low or abs(high)),
        _MIN_RELATIVE_BOUND * max(-low, high),
        MIN_ERROR_BOUND,
    )
    if bound >= ERROR_BOUND:
        return ERROR_BOUND
    if len(levels) > 1:
        bound = max(bound, float(np.diff(levels).min()) / 2)
    mantissa, exponent = f"{bound:.3e}".split("e")
    digit = max(digit for digit in (1, 2, 5) if digit <= float(mantissa))
    return min(float(f"{digit}e{exponent}"), ERROR_BOUND)
