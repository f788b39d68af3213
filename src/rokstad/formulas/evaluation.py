"""Evaluation of a program on arrays, with error bounds by interval arithmetic.

All operands broadcast, so one call can evaluate many sensors that share a program. An input that
is NaN gives NaN, and so does a value that is out of a domain, overflows or has no finite bound.
Constants, and operations on constants alone, count as their float64 values.
"""

from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import NamedTuple, TypeVar

import numpy as np

from rokstad.arrays import FloatArray
from rokstad.formulas.expression import CONSTANT, Program
from rokstad.formulas.intervals import OPERATIONS, RELATIVE_ROUNDING, Ends, Operand, round_outward

_Node = TypeVar("_Node")

# The functions that can have a pole, or overflow, near an argument at which they are finite.
_SINGULAR_FUNCTIONS = ("ln", "log10", "tan", "exp", "sinh")


class _Enclosure(NamedTuple):
    """A computed value, and the interval of the true one. A constant is both its own ends."""

    value: Operand
    ends: Ends


def evaluate_program(
    program: Program,
    constants: Sequence[Operand],
    values: Sequence[FloatArray],
    bounds: Sequence[Operand],
) -> tuple[FloatArray, FloatArray]:
    """Return the results and their error bounds, given the `values` and `bounds` of each input."""
    with np.errstate(all="ignore"):
        inputs = [
            _Enclosure(value, round_outward(value - bound, value + bound))
            for value, bound in zip(values, bounds, strict=True)
        ]
        exact = [_Enclosure(each, (each, each)) for each in constants]
        result, (lower, upper) = run_program(program, exact, inputs, _enclose_operation)
        errors = np.maximum(upper - result, result - lower) * (1 + RELATIVE_ROUNDING)
        is_valid = np.isfinite(errors)
        return np.where(is_valid, result, np.nan), np.where(is_valid, errors, np.nan)


def compute_values(
    program: Program,
    constants: Sequence[Operand],
    values: Sequence[FloatArray],
    bounds: Sequence[Operand],
) -> FloatArray:
    """Like `evaluate_program`, without the bounds, which take ten times as long."""
    if has_poles(program, constants):
        return evaluate_program(program, constants, values, bounds)[0]
    with np.errstate(all="ignore"):
        result = np.asarray(run_program(program, constants, values, _compute_operation))
        is_infinite = np.isinf(result)
        return np.where(is_infinite, np.nan, result) if is_infinite.any() else result


@lru_cache(maxsize=1024)
def is_affine(program: Program) -> bool:
    """Return whether `program` scales and shifts its only input, so that it commutes with means."""

    def compute_degree(name: str, degrees: list[int]) -> int:
        if name in ("add", "subtract", "negate", "degrees", "radians", "check_range"):
            return max(degrees)
        if name == "multiply" or (name == "divide" and not degrees[1]):
            return sum(degrees)
        return 2 * any(degrees)

    if {step for step in program if isinstance(step, int)} != {0}:
        return False
    return run_program(program, [0] * program.count(CONSTANT), [1], compute_degree) == 1


def run_program(
    program: Program,
    constants: Sequence[_Node],
    inputs: Sequence[_Node],
    apply_operation: Callable[[str, list[_Node]], _Node],
) -> _Node:
    stack: list[_Node] = []
    unused_constants = iter(constants)
    for step in program:
        if isinstance(step, int):
            stack.append(inputs[step])
        elif step == CONSTANT:
            stack.append(next(unused_constants))
        else:
            arguments = slice(-OPERATIONS[step].arity, None)
            stack[arguments] = [apply_operation(step, stack[arguments])]
    return stack[0]


def _compute_operation(name: str, arguments: list[Operand]) -> Operand:
    result: Operand = OPERATIONS[name].compute(*arguments)
    return result


def _enclose_operation(name: str, arguments: list[_Enclosure]) -> _Enclosure:
    value = _compute_operation(name, [each.value for each in arguments])
    if all(each.ends[0] is each.ends[1] for each in arguments):
        return _Enclosure(value, (value, value))
    ends = OPERATIONS[name].enclose(*(each.ends for each in arguments))
    return _Enclosure(value, round_outward(*ends))


def has_poles(program: Program, constants: Sequence[Operand]) -> bool:
    """Return whether a finite value can have an infinite bound."""
    poles = []

    def fold_constants(name: str, arguments: list[Operand | None]) -> Operand | None:
        known = [each for each in arguments if each is not None]
        if len(known) == len(arguments):
            return _compute_operation(name, known)
        last = arguments[-1]
        if name == "divide":
            poles.append(last is None or not np.all(last))
        elif name == "power":
            poles.append(last is None or bool(np.any(last < 0)))
        else:
            poles.append(name in _SINGULAR_FUNCTIONS)
        return None

    with np.errstate(all="ignore"):
        run_program(program, constants, [None] * len(program), fold_constants)
    return any(poles)
