"""The operations of formulas, on values and on the intervals that enclose the true values.

An interval is limited to its operation's domain, since the formula has no true value elsewhere.
One that contains a pole has NaN ends.
"""

import math
import sys
from collections.abc import Callable
from functools import reduce
from typing import Any, NamedTuple

import numpy as np

from rokstad.arrays import FloatArray

Operand = float | FloatArray
Ends = tuple[Operand, Operand]

# 8 to 16 units in the last place. NumPy's transcendental functions err by at most 4.
RELATIVE_ROUNDING = 2.0**-49
# Covers a result that underflows.
_ABSOLUTE_ROUNDING = 2.0**-1022
# Beyond this many radians, float64 cannot locate an extreme or a pole within `_PHASE_MARGIN`.
_MAX_ANGLE, _PHASE_MARGIN = 1e6, 1e-9


class Operation(NamedTuple):
    """`enclose` takes the ends of `arity` arguments, and returns those of the result."""

    arity: int
    compute: Callable[..., Any]
    enclose: Callable[..., Ends]


def round_outward(lower: Operand, upper: Operand) -> Ends:
    """Return an interval that also contains the rounding errors of its ends."""
    smaller, larger = 1 - RELATIVE_ROUNDING, 1 + RELATIVE_ROUNDING
    # An end that has overflowed stands for a finite number.
    lower, upper = np.minimum(lower, sys.float_info.max), np.maximum(upper, -sys.float_info.max)
    return (
        np.minimum(lower * smaller, lower * larger) - _ABSOLUTE_ROUNDING,
        np.maximum(upper * smaller, upper * larger) + _ABSOLUTE_ROUNDING,
    )


def _enclose_corners(function: Callable[..., Any], left: Ends, right: Ends) -> Ends:
    """Enclose a function that is monotonic in each argument. A constant has identical ends."""
    lefts, rights = (ends[:1] if ends[0] is ends[1] else ends for ends in (left, right))
    corners = [function(x, y) for x in lefts for y in rights]
    return reduce(np.minimum, corners), reduce(np.maximum, corners)


def _remove_poles(ends: Ends, has_pole: Any) -> Ends:
    if not np.any(has_pole):
        return ends
    return np.where(has_pole, np.nan, ends[0]), np.where(has_pole, np.nan, ends[1])


def _contains_zero(ends: Ends) -> Any:
    return (ends[0] <= 0) & (ends[1] >= 0)


def _contains_angle(ends: Ends, angle: float, period: float) -> Any:
    """Return whether the interval may contain `angle` plus a multiple of `period`."""
    lower, upper = ends
    first = np.ceil((lower - angle) / period - _PHASE_MARGIN)
    is_huge = (lower < -_MAX_ANGLE) | (upper > _MAX_ANGLE)
    return is_huge | (first <= (upper - angle) / period + _PHASE_MARGIN)


def _enclose_quotient(left: Ends, right: Ends) -> Ends:
    return _remove_poles(_enclose_corners(np.divide, left, right), _contains_zero(right))


def _enclose_magnitude(ends: Ends) -> Ends:
    return np.maximum(np.maximum(ends[0], -ends[1]), 0), np.maximum(-ends[0], ends[1])


def _compute_power(base: Operand, exponent: Operand) -> Any:
    """`pow` takes 20 times as long as a product, and may round a square differently."""
    if np.ndim(exponent) == 0 and exponent in (2, 3):
        return base * base if exponent == 2 else base * base * base
    # IEEE 754 gives 1 for both NaN ** 0 and 1 ** NaN.
    result = np.where(np.isnan(base) | np.isnan(exponent), np.nan, np.power(base, exponent))
    for degree in (2, 3) if np.ndim(exponent) else ():
        result = np.where(exponent == degree, _compute_power(base, degree), result)
    return result


def _enclose_power(base: Ends, exponent: Ends) -> Ends:
    is_integer = (exponent[0] is exponent[1]) & (exponent[0] == np.rint(exponent[0]))
    if not np.all(is_integer):
        # A negative base has a power only for an integer, which an uncertain exponent may be.
        is_undefined = (exponent[0] is not exponent[1]) & (base[0] < 0)
        clipped = np.where(is_integer, base[0], np.maximum(base[0], 0)), base[1]
        base = _remove_poles(clipped, is_undefined)
    lower, upper = _enclose_corners(_compute_power, base, exponent)
    if np.any(has_zero := _contains_zero(base)):
        ends = np.where(has_zero, np.minimum(lower, 0), lower), upper
        return _remove_poles(ends, has_zero & (exponent[0] < 0))
    return lower, upper


def _enclose_tangent(ends: Ends) -> Ends:
    has_pole = _contains_angle(ends, math.pi / 2, math.pi)
    return _remove_poles((np.tan(ends[0]), np.tan(ends[1])), has_pole)


def _define_wave(function: np.ufunc, peak_angle: float) -> Operation:
    def enclose(ends: Ends) -> Ends:
        first, last = function(ends[0]), function(ends[1])
        has_minimum = _contains_angle(ends, peak_angle + math.pi, math.tau)
        has_maximum = _contains_angle(ends, peak_angle, math.tau)
        return (
            np.where(has_minimum, -1, np.minimum(first, last)),
            np.where(has_maximum, 1, np.maximum(first, last)),
        )

    return Operation(1, function, enclose)


def _define_monotonic(
    function: np.ufunc, domain: tuple[float, float] | None = None, *, is_increasing: bool = True
) -> Operation:
    def enclose(*arguments: Ends) -> Ends:
        if domain:
            arguments = ((np.clip(arguments[0][0], *domain), np.clip(arguments[0][1], *domain)),)
        first, last = (function(*ends) for ends in zip(*arguments, strict=True))
        return (first, last) if is_increasing else (last, first)

    return Operation(function.nin, function, enclose)


def _define_logarithm(function: np.ufunc) -> Operation:
    return Operation(
        1, function, lambda x: _remove_poles((function(x[0]), function(x[1])), x[0] <= 0)
    )


def _check_range(value: Operand, minimum: Operand, maximum: Operand) -> Any:
    return np.where((minimum <= value) & (value <= maximum), value, np.nan)


OPERATIONS = {
    "add": _define_monotonic(np.add),
    "subtract": Operation(2, np.subtract, lambda x, y: (x[0] - y[1], x[1] - y[0])),
    "multiply": Operation(2, np.multiply, lambda x, y: _enclose_corners(np.multiply, x, y)),
    "divide": Operation(2, np.divide, _enclose_quotient),
    "power": Operation(2, _compute_power, _enclose_power),
    "negate": _define_monotonic(np.negative, is_increasing=False),
    "abs": Operation(1, np.abs, _enclose_magnitude),
    "min": _define_monotonic(np.minimum),
    "max": _define_monotonic(np.maximum),
    "hypot": Operation(
        2,
        lambda x, y: np.where(np.isnan(x) | np.isnan(y), np.nan, np.hypot(x, y)),
        lambda x, y: _define_monotonic(np.hypot).enclose(*map(_enclose_magnitude, (x, y))),
    ),
    "sqrt": _define_monotonic(np.sqrt, (0, math.inf)),
    "cbrt": _define_monotonic(np.cbrt),
    "exp": _define_monotonic(np.exp),
    "ln": _define_logarithm(np.log),
    "log10": _define_logarithm(np.log10),
    "sin": _define_wave(np.sin, math.pi / 2),
    "cos": _define_wave(np.cos, 0),
    "tan": Operation(1, np.tan, _enclose_tangent),
    "asin": _define_monotonic(np.arcsin, (-1, 1)),
    "acos": _define_monotonic(np.arccos, (-1, 1), is_increasing=False),
    "atan": _define_monotonic(np.arctan),
    "sinh": _define_monotonic(np.sinh),
    "tanh": _define_monotonic(np.tanh),
    "degrees": _define_monotonic(np.degrees),
    "radians": _define_monotonic(np.radians),
    # A computed sensor's value, with its `valid_min` and `valid_max`. No expression can name it.
    "check_range": Operation(3, _check_range, lambda value, minimum, maximum: value),
}
