"""Statistics of symbols as int64 columns: the form of the tiers, and of an owner's replies.

Integers compress well, and their sums are exact, so a result does not depend on which tiers or
which replica provided it.
"""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from rokstad.arrays import FloatArray, IntArray, inline_kernel
from rokstad.codec.quantizer import (
    INDEX_LIMIT,
    compute_step,
    compute_step_ratio,
    quantize_values,
    reconstruct_runs,
)
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.validity import ERROR_CODES, Validity, get_validity

# The column that counts the valid samples. Where it is 0, so are the extremes and the sum.
VALID_COUNT = 0
# The column that counts the invalid samples.
INVALID_COUNT = 1
# The column of the symbol of the least valid sample.
MINIMUM = 2
# The column of the symbol of the greatest valid sample.
MAXIMUM = 3
# The column of the sum of the valid symbols. If an extreme is no quantizer index, it has the bits
# of the float64 sum of their values times `SUM_SCALE`.
SUM = 4
STATISTIC_COUNT = 5
# Sums are scaled by a power of two, which is exact, so that the largest floats do not overflow.
SUM_SCALE = 2.0**-42

# A validity rule has the least and the greatest valid rank, then the error codes, highest first.
RULE_LENGTH = 2 + len(ERROR_CODES)
_MIN_INTEGER = -(1 << 63)


@inline_kernel
def convert_rank(symbol: int) -> int:
    """Return an integer that is ordered as the symbol's value. The function is its own inverse."""
    return symbol if symbol > -INDEX_LIMIT else _MIN_INTEGER - symbol


@inline_kernel
def has_float_sum(minimum: int, maximum: int) -> bool:
    """Return whether either extreme, as a symbol or a rank, is no quantizer index."""
    return not (-INDEX_LIMIT < minimum < INDEX_LIMIT and -INDEX_LIMIT < maximum < INDEX_LIMIT)


def build_validity_rules(sensors: Sequence[SensorInfo]) -> IntArray:
    """Return the rule of each sensor, with shape [sensors, RULE_LENGTH]."""
    rules = b"".join(_encode_rule(get_validity(each), each.error_bound) for each in sensors)
    return np.frombuffer(bytearray(rules), np.int64).reshape(-1, RULE_LENGTH)


def reconstruct_statistics(
    statistics: IntArray, error_bounds: Sequence[float], run_lengths: Sequence[int] | IntArray
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the minima, means and maxima of concatenated runs, with NaN where none is valid."""
    counts, sums = statistics[VALID_COUNT], statistics[SUM]
    minima = reconstruct_runs(statistics[MINIMUM], error_bounds, run_lengths)
    maxima = reconstruct_runs(statistics[MAXIMUM], error_bounds, run_lengths)
    ratios = np.array(list(map(compute_step_ratio, error_bounds))).reshape(-1, 2).T
    numerators, denominators = (
        ratios[:, :1] if (ratios == ratios[:, :1]).all() else ratios.repeat(run_lengths, axis=1)
    )
    indices = _find_float_sums(statistics[MINIMUM], statistics[MAXIMUM])
    with np.errstate(invalid="ignore", over="ignore"):
        # Both products are usually exact, so that a mean is correctly rounded.
        means = (sums * numerators) / (counts * denominators)
        means[indices] = sums[indices].view(np.float64) / counts[indices] / SUM_SCALE
    # Rounding could otherwise put the mean of equal values outside their range.
    np.clip(means, minima, maxima, out=means)
    empty_indices = np.flatnonzero(counts == 0)
    minima[empty_indices] = maxima[empty_indices] = np.nan
    return minima, means, maxima


def quantize_statistics(
    counts: IntArray, minima: FloatArray, means: FloatArray, maxima: FloatArray, error_bound: float
) -> IntArray:
    """Invert `reconstruct_statistics`, for intervals of at most an hour with no invalid count."""
    statistics = np.zeros((STATISTIC_COUNT, counts.size), np.int64)
    statistics[VALID_COUNT] = counts
    statistics[MINIMUM] = quantize_values(minima, error_bound)
    statistics[MAXIMUM] = quantize_values(maxima, error_bound)
    indices = _find_float_sums(statistics[MINIMUM], statistics[MAXIMUM])
    with np.errstate(invalid="ignore", over="ignore"):
        statistics[SUM] = np.rint(means * counts / compute_step(error_bound))
    statistics[SUM, indices] = (means[indices] * SUM_SCALE * counts[indices]).view(np.int64)
    statistics[:, counts == 0] = 0
    return statistics


def _find_float_sums(minima: IntArray, maxima: IntArray) -> IntArray:
    return np.flatnonzero(np.maximum(np.abs(minima), np.abs(maxima)) >= INDEX_LIMIT)


@lru_cache(maxsize=4096)
def _encode_rule(validity: Validity, error_bound: float) -> bytes:
    values = [validity.minimum, validity.maximum, *sorted(validity.error_codes, reverse=True)]
    symbols = quantize_values(np.array(values), error_bound)
    rule = np.full(RULE_LENGTH, _MIN_INTEGER, np.int64)
    rule[: symbols.size] = np.where(symbols > -INDEX_LIMIT, symbols, _MIN_INTEGER - symbols)
    return rule.tobytes()
