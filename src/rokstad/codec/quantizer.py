"""Mapping between float64 samples and int64 symbols, for a sensor's `error_bound`.

A symbol is one of:

- a quantizer index, of magnitude below `INDEX_LIMIT`;
- `MISSING`: the sensor took no sample in that second;
- `ABSENT`: the second is before the sensor's first sample or after its newest one. It pads
  blocks on air and is never stored;
- `OVERWRITTEN`: the sensor's flash no longer holds that second. It is never stored either;
- the bit pattern of a float64 of magnitude `2e9 * error_bound` or more, including the
  infinities. As an int64, each such pattern has a magnitude of at least 2**52.
"""

import math
from collections.abc import Sequence
from fractions import Fraction
from functools import lru_cache

import numpy as np

from rokstad.arrays import FloatArray, IntArray

# The bound of a sensor that declares none.
ERROR_BOUND = 0.05
# The smallest bound that a sensor may declare.
MIN_ERROR_BOUND = 1e-12
# The largest bound that a sensor may declare.
MAX_ERROR_BOUND = 1e12
# The quantizer step of `ERROR_BOUND`.
STEP = 0.0999
# With `ERROR_BOUND`, a sample of this magnitude or more is kept exactly. It scales with the bound.
VALUE_LIMIT = 1e8
# The exclusive limit of the magnitude of a quantizer index.
INDEX_LIMIT = 1 << 30
MISSING = INDEX_LIMIT
ABSENT = INDEX_LIMIT + 1
OVERWRITTEN = INDEX_LIMIT + 2

# Half a step is 1e-3 bounds below the bound. Rounding errors are under 2e-6 bounds.
_STEP_PER_BOUND = Fraction(999, 500)


def compute_step(error_bound: float) -> float:
    """Return the difference between the values of adjacent quantizer indices."""
    numerator, denominator = compute_step_ratio(error_bound)
    return numerator / denominator


def quantize_values(values: FloatArray, error_bound: float = ERROR_BOUND) -> IntArray:
    """Return the symbol of each sample. NaN means no sample."""
    is_in_range = np.abs(values) < VALUE_LIMIT * (error_bound / ERROR_BOUND)
    indices = np.rint(np.where(is_in_range, values, 0.0) / compute_step(error_bound))
    return np.where(
        is_in_range,
        indices.astype(np.int64),
        np.where(np.isnan(values), MISSING, values.view(np.int64)),
    )


def reconstruct_values(symbols: IntArray, error_bound: float = ERROR_BOUND) -> FloatArray:
    """Return values within `error_bound` of the samples, with NaN for `MISSING`."""
    return _scale_symbols(symbols, *compute_step_ratio(error_bound))


def reconstruct_runs(
    symbols: IntArray, error_bounds: Sequence[float], run_lengths: Sequence[int] | IntArray
) -> FloatArray:
    """Like `reconstruct_values`, for concatenated runs that each have their own bound."""
    if len(set(error_bounds)) == 1:
        return reconstruct_values(symbols, error_bounds[0])
    ratios = np.array([compute_step_ratio(bound) for bound in error_bounds]).reshape(-1, 2)
    numerators, denominators = np.repeat(ratios.T, np.asarray(run_lengths, np.int64), axis=1)
    return _scale_symbols(symbols, numerators, denominators)


@lru_cache(maxsize=4096)
def compute_step_ratio(error_bound: float) -> tuple[float, float]:
    """Return the step as two integers, so that values print with few decimal digits."""
    step = Fraction(repr(float(error_bound))) * _STEP_PER_BOUND
    return float(step.numerator), float(step.denominator)


def _scale_symbols(
    symbols: IntArray, numerator: float | FloatArray, denominator: float | FloatArray
) -> FloatArray:
    values: FloatArray = np.multiply(symbols, numerator, dtype=np.float64)
    values /= denominator
    if symbols.max(initial=0) >= INDEX_LIMIT or symbols.min(initial=0) <= -INDEX_LIMIT:
        is_special = (symbols >= INDEX_LIMIT) | (symbols <= -INDEX_LIMIT)
        special = symbols[is_special]
        values[is_special] = np.where(special == MISSING, np.nan, special.view(np.float64))
    return values


def compute_decimal_count(error_bound: float) -> int:
    """Return the number of decimals at which a rounded reading stays within `error_bound`."""
    # Quantization leaves only a thousandth of the error bound for rounding.
    return max(math.ceil(math.log10(500 / error_bound)), 0)
