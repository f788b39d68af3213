"""What a formula's values are in a period, given only its inputs' minima, means and maxima.

By the mean value theorem, the interval of each partial derivative bounds how far the mean of the
values is from the value of the means. Its sign says at which corner the extremes are bounded.
"""

from collections.abc import Callable, Sequence
from functools import reduce
from typing import Any, NamedTuple

import numpy as np

from rokstad.arrays import BoolArray, FloatArray
from rokstad.formulas.evaluation import compute_values, evaluate_program, has_poles, run_program
from rokstad.formulas.expression import Program, parse_expression
from rokstad.formulas.intervals import OPERATIONS, Ends, Operand

# The greatest error of a mean, as a fraction of the error bound of the values.
MEAN_TOLERANCE = 0.01


class Summary(NamedTuple):
    """The minimum is in `[lowest, minimum]`, and the maximum in `[maximum, highest]`.

    The other fields mean nothing unless `is_known`, which implies that every row has a value.
    """

    is_known: BoolArray
    lowest: FloatArray
    minimum: FloatArray
    mean: FloatArray
    maximum: FloatArray
    highest: FloatArray


class _Node(NamedTuple):
    """The interval of a subexpression, and those of its partial derivatives by input index."""

    ends: Ends
    slopes: dict[int, Ends]


def summarize_values(
    program: Program,
    constants: Sequence[Operand],
    statistics: Sequence[tuple[FloatArray, FloatArray, FloatArray]],
    bounds: Sequence[Operand],
) -> Summary:
    """`statistics` has each input's minima, means and maxima, over the same seconds."""
    with np.errstate(all="ignore"):
        slopes = _differentiate_program(program, constants, [e[::2] for e in statistics]).slopes
        is_known = np.ones(statistics[0][0].shape, np.bool_)
        error, tolerance, step = np.zeros((3, is_known.size))
        corners = []
        for index, (minimum, mean, maximum) in enumerate(statistics):
            (lower, upper), spread = slopes[index], maximum - minimum
            is_known &= (lower >= 0) | (upper <= 0)
            magnitude = np.minimum(np.abs(lower), np.abs(upper))
            # The greatest mean absolute deviation that the statistics allow.
            deviation = np.where(spread, 2 * (maximum - mean) * (mean - minimum) / spread, 0)
            error += (upper - lower) / 2 * deviation
            tolerance += MEAN_TOLERANCE * magnitude * bounds[index]
            # Some row has this input's extreme, whatever the others are.
            step = np.maximum(step, magnitude * spread)
            first, last = (
                np.where(lower >= 0, *e) for e in ((minimum, maximum), (maximum, minimum))
            )
            corners.append(np.array([first, mean, last]))
        lowest, mean, highest = compute_values(program, constants, corners, bounds)
        is_known &= (error <= tolerance) & ~np.isnan(lowest + mean + highest)
        if has_poles(program, constants):
            centres = [(each[0] + each[2]) / 2 for each in statistics]
            radii = [(e[2] - e[0]) / 2 + bound for e, bound in zip(statistics, bounds, strict=True)]
            is_known &= ~np.isnan(evaluate_program(program, constants, centres, radii)[0])
        mean = mean.clip(lowest, highest)
        if len(statistics) == 1:
            return Summary(is_known, lowest, lowest, mean, highest, highest)
        minimum = np.minimum(highest - step, mean + error).clip(lowest, highest)
        maximum = np.maximum(lowest + step, mean - error).clip(lowest, highest)
        return Summary(is_known, lowest, minimum, mean, maximum, highest)


def enclose_values(program: Program, constants: Sequence[Operand], inputs: Sequence[Ends]) -> Ends:
    """Return the interval of the values for those of `inputs`, or NaN where some may have none."""
    with np.errstate(all="ignore"):
        node = _differentiate_program(program, constants, inputs)
        return _require(np.isfinite(sum(map(sum, node.slopes.values()))), node.ends)


def _differentiate_program(
    program: Program, constants: Sequence[Operand], inputs: Sequence[Ends]
) -> _Node:
    nodes = [_Node(each, {index: (1.0, 1.0)}) for index, each in enumerate(inputs)]
    exact = [_Node((each, each), {}) for each in constants]
    return run_program(program, exact, nodes, _differentiate_operation)


def _differentiate_operation(name: str, arguments: list[_Node]) -> _Node:
    intervals = [each.ends for each in arguments]
    slopes: dict[int, Ends] = {}
    for argument, derivative in zip(arguments, _DERIVATIVES[name], strict=False):
        factor = derivative(*intervals) if argument.slopes else (0.0, 0.0)
        for index, slope in argument.slopes.items():
            term = _enclose_operation("multiply", [factor, slope])
            slopes[index] = _enclose_operation("add", [slopes.get(index, (0.0, 0.0)), term])
    return _Node(_enclose_operation(name, intervals), slopes)


def _enclose_operation(name: str, arguments: list[Ends]) -> Ends:
    """Without outward rounding, which is far below the tolerance and would hide exact zeros."""
    if all(lower is upper for lower, upper in arguments):
        value = OPERATIONS[name].compute(*(lower for lower, _ in arguments))
        return value, value
    return OPERATIONS[name].enclose(*arguments)


def _parse_derivative(text: str) -> Callable[..., Ends]:
    """Return the enclosure of an expression in the arguments `"x"` and `"y"`."""
    program, numbers, names = parse_expression(text)
    constants: list[Any] = [(each, each) for each in numbers]

    def enclose(*arguments: Ends) -> Ends:
        inputs = [arguments["xy".index(name)] for name in names]
        return run_program(program, constants, inputs, _enclose_operation)

    return enclose


def _require(condition: Any, ends: Ends) -> Ends:
    """Return `ends`, or NaN where some row may have no value."""
    return np.where(condition, ends[0], np.nan), np.where(condition, ends[1], np.nan)


def _enclose_selection(greater: Ends, less: Ends) -> Ends:
    """Enclose the derivative that is 1 where one argument is the greater, and else 0."""
    lower = np.where(greater[0] > less[1], 1.0, 0.0)
    return _require(
        ~np.isnan(reduce(np.add, (*greater, *less))),
        (lower, np.where(greater[1] >= less[0], 1.0, 0.0)),
    )


def _enclose_base_derivative(base: Ends, exponent: Ends) -> Ends:
    is_integer = (exponent[0] is exponent[1]) & (exponent[0] == np.rint(exponent[0]))
    return _require(is_integer | (base[0] >= 0), _BASE_DERIVATIVE(base, exponent))


_BASE_DERIVATIVE = _parse_derivative('"y" * "x" ^ ("y" - 1)')
# By operation: the derivative with respect to each argument. One that has a pole at the edge of
# the operation's domain is NaN for an interval that leaves it.
_DERIVATIVES: dict[str, Sequence[Callable[..., Ends]]] = {
    name: list(map(_parse_derivative, texts))
    for name, *texts in (
        ("add", "1", "1"),
        ("subtract", "1", "-1"),
        ("multiply", '"y"', '"x"'),
        ("divide", '1 / "y"', '-"x" / "y" ^ 2'),
        ("negate", "-1"),
        ("hypot", '"x" / hypot("x", "y")', '"y" / hypot("x", "y")'),
        ("sqrt", '0.5 / sqrt("x")'),
        ("cbrt", '1 / 3 / cbrt("x") ^ 2'),
        ("exp", 'exp("x")'),
        ("ln", '1 / "x"'),
        ("log10", '1 / ln(10) / "x"'),
        ("sin", 'cos("x")'),
        ("cos", '-sin("x")'),
        ("tan", '1 + tan("x") ^ 2'),
        ("asin", '1 / sqrt(1 - "x" ^ 2)'),
        ("acos", '-1 / sqrt(1 - "x" ^ 2)'),
        ("atan", '1 / (1 + "x" ^ 2)'),
        ("sinh", 'hypot(1, sinh("x"))'),
        ("tanh", '1 - tanh("x") ^ 2'),
        ("degrees", "degrees(1)"),
        ("radians", "radians(1)"),
    )
} | {
    "power": (_enclose_base_derivative, _parse_derivative('ln("x") * "x" ^ "y"')),
    "abs": (lambda x: (np.sign(x[0]), np.sign(x[1])),),
    "max": (_enclose_selection, lambda x, y: _enclose_selection(y, x)),
    "min": (lambda x, y: _enclose_selection(y, x), _enclose_selection),
    "check_range": (lambda x, low, high: _require((low[0] <= x[0]) & (x[1] <= high[0]), (1, 1)),),
}
