"""SIMD vectors of float64 for Numba kernels.

LLVM's loop vectorizer adds alias checks and scalar remainders, which cost more than the arithmetic
of a loop over a few dozen values. LLVM splits a `Vector` into the registers that the CPU has.
These functions can be called only from kernels, and take contiguous 1-D arrays of float64.
"""

import operator
from collections.abc import Callable
from typing import Any, Protocol

import numpy as np
from llvmlite import ir
from numba import extending
from numba.core import cgutils, types
from numba.core.typing import templates
from numpy.typing import NDArray

from rokstad.arrays import FloatArray, inline_kernel

LANE_COUNT = 8
_VALUE_BYTES = 8
_VECTOR_IR = ir.VectorType(ir.DoubleType(), LANE_COUNT)
_INT32_IR = ir.IntType(32)
_ZEROS = _VECTOR_IR([0.0] * LANE_COUNT)
_LANE_INDICES = ir.VectorType(ir.IntType(64), LANE_COUNT)(list(range(LANE_COUNT)))
_FLAGS = ("reassoc", "contract", "nsz")


class Vector(Protocol):
    """LANE_COUNT values. A scalar operand applies to every lane."""

    def __add__(self, other: "Vector | float") -> "Vector": ...
    def __sub__(self, other: "Vector | float") -> "Vector": ...
    def __mul__(self, other: "Vector | float") -> "Vector": ...
    def __truediv__(self, other: "Vector | float") -> "Vector": ...


class _VectorType(types.Type):  # type: ignore[misc]
    pass


_VECTOR, _ARRAY = _VectorType("Vector"), types.Array(types.float64, 1, "C")
_INT, _FLOAT = types.int64, types.float64
extending.register_model(_VectorType)(
    lambda manager, vector_type: extending.models.PrimitiveModel(manager, vector_type, _VECTOR_IR)
)


def _define_intrinsic(
    emit: Callable[..., ir.Value], result: types.Type, *parameters: types.Type, key: object = None
) -> Any:
    """Let kernels call `key`, or else `emit`, which takes an IR builder and the arguments' IR."""

    def generate_code(context: Any, builder: Any, _signature: Any, values: Any) -> ir.Value:
        arguments = (
            context.make_array(_ARRAY)(context, builder, value).data if each == _ARRAY else value
            for each, value in zip(parameters, values, strict=True)
        )
        value = emit(builder, *arguments)
        return context.get_dummy_value() if value is None else value

    key, signature = key or emit, templates.signature(result, *parameters)
    template = templates.make_concrete_template(emit.__name__, key, [signature])
    templates.infer_global(key, types.Function(template))
    extending.lower_builtin(key, *parameters)(generate_code)
    return key


def _call_llvm(builder: ir.IRBuilder, name: str, result: ir.Type, *values: ir.Value) -> ir.Value:
    function_type = ir.FunctionType(result, [value.type for value in values])
    function = cgutils.get_or_insert_function(builder.module, function_type, f"llvm.{name}")
    return builder.call(function, values, fastmath=_FLAGS if result == ir.DoubleType() else ())


def _shuffle_lanes(
    builder: ir.IRBuilder, scalar: ir.Value, vector: ir.Value | None, indices: list[int]
) -> ir.Value:
    """Select lanes by `indices`: 0 is `scalar`, and those from LANE_COUNT on are `vector`'s."""
    undefined = ir.VectorType(scalar.type, LANE_COUNT)(ir.Undefined)
    first = builder.insert_element(undefined, scalar, _INT32_IR(0))
    mask = ir.VectorType(_INT32_IR, LANE_COUNT)(indices)
    return builder.shuffle_vector(first, undefined if vector is None else vector, mask)


def _emit_broadcast(builder: ir.IRBuilder, value: ir.Value) -> ir.Value:
    return _shuffle_lanes(builder, value, None, [0] * LANE_COUNT)


def _compare_lanes(builder: ir.IRBuilder, comparison: str, lane: ir.Value) -> ir.Value:
    return builder.icmp_signed(comparison, _LANE_INDICES, _emit_broadcast(builder, lane))


def _get_pointer(builder: ir.IRBuilder, data: ir.Value, index: ir.Value) -> ir.Value:
    return builder.bitcast(builder.gep(data, [index]), _VECTOR_IR.as_pointer())


def _emit_load(builder: ir.IRBuilder, data: ir.Value, index: ir.Value) -> ir.Value:
    return builder.load(_get_pointer(builder, data, index), align=_VALUE_BYTES)


def _emit_store(builder: ir.IRBuilder, data: ir.Value, index: ir.Value, vector: ir.Value) -> None:
    builder.store(vector, _get_pointer(builder, data, index), align=_VALUE_BYTES)


def _emit_masked_load(
    builder: ir.IRBuilder, data: ir.Value, index: ir.Value, count: ir.Value
) -> ir.Value:
    return _call_llvm(
        builder, f"masked.load.v{LANE_COUNT}f64.p0", _VECTOR_IR, _get_pointer(builder, data, index),
        _INT32_IR(_VALUE_BYTES), _compare_lanes(builder, "<", count), _ZEROS,
    )  # fmt: skip


def _emit_masked_store(
    builder: ir.IRBuilder, data: ir.Value, index: ir.Value, count: ir.Value, vector: ir.Value
) -> None:
    _call_llvm(
        builder, f"masked.store.v{LANE_COUNT}f64.p0", ir.VoidType(), vector,
        _get_pointer(builder, data, index), _INT32_IR(_VALUE_BYTES),
        _compare_lanes(builder, "<", count),
    )  # fmt: skip


def _emit_replacement(
    builder: ir.IRBuilder, vector: ir.Value, lane: ir.Value, value: ir.Value
) -> ir.Value:
    is_replaced = _compare_lanes(builder, "==", lane)
    return builder.select(is_replaced, _emit_broadcast(builder, value), vector)


def _emit_shift(builder: ir.IRBuilder, vector: ir.Value, first: ir.Value) -> ir.Value:
    return _shuffle_lanes(builder, first, vector, [0, *range(LANE_COUNT, 2 * LANE_COUNT - 1)])


def _emit_sum(builder: ir.IRBuilder, vector: ir.Value) -> ir.Value:
    zero = ir.DoubleType()(0.0)
    return _call_llvm(builder, f"vector.reduce.fadd.v{LANE_COUNT}f64", zero.type, zero, vector)


def _emit_maximum(builder: ir.IRBuilder, left: ir.Value, right: ir.Value) -> ir.Value:
    return builder.select(builder.fcmp_ordered(">", left, right), left, right)


def _emit_prefetch(builder: ir.IRBuilder, address: ir.Value) -> None:
    pointer = builder.inttoptr(address, ir.IntType(8).as_pointer())
    # A read, into all levels of the cache, of data.
    _call_llvm(builder, "prefetch.p0", ir.VoidType(), pointer, *map(_INT32_IR, (0, 3, 1)))


def _define_operator(name: str, instruction: str) -> None:
    def emit_operation(builder: ir.IRBuilder, left: ir.Value, right: ir.Value) -> ir.Value:
        right = right if right.type == _VECTOR_IR else _emit_broadcast(builder, right)
        return getattr(builder, instruction)(left, right, flags=_FLAGS)

    for key in (getattr(operator, name), getattr(operator, f"i{name}")):
        for right_type in (_VECTOR, _FLOAT):
            _define_intrinsic(emit_operation, _VECTOR, _VECTOR, right_type, key=key)


_define_operator("add", "fadd")
_define_operator("sub", "fsub")
_define_operator("mul", "fmul")
_define_operator("truediv", "fdiv")

# (value) has `value` in every lane.
broadcast_value: Callable[[float], Vector]
broadcast_value = _define_intrinsic(_emit_broadcast, _VECTOR, _FLOAT)
# (array, index) reads LANE_COUNT values from `index` on.
load_vector: Callable[[FloatArray, int], Vector]
load_vector = _define_intrinsic(_emit_load, _VECTOR, _ARRAY, _INT)
# (array, index, vector) writes LANE_COUNT values from `index` on.
store_vector: Callable[[FloatArray, int, Vector], None]
store_vector = _define_intrinsic(_emit_store, types.none, _ARRAY, _INT, _VECTOR)
# (array, index, count) reads at most `count` values. The other lanes are zero.
load_prefix: Callable[[FloatArray, int, int], Vector]
load_prefix = _define_intrinsic(_emit_masked_load, _VECTOR, _ARRAY, _INT, _INT)
# (array, index, count, vector) writes at most `count` values.
store_prefix: Callable[[FloatArray, int, int, Vector], None]
store_prefix = _define_intrinsic(_emit_masked_store, types.none, _ARRAY, _INT, _INT, _VECTOR)
# (vector, lane, value) is `vector` with `value` in `lane`, if there is such a lane.
replace_lane: Callable[[Vector, int, float], Vector]
replace_lane = _define_intrinsic(_emit_replacement, _VECTOR, _VECTOR, _INT, _FLOAT)
# (vector, first) is `first`, followed by all lanes of `vector` but the last.
shift_lanes: Callable[[Vector, float], Vector]
shift_lanes = _define_intrinsic(_emit_shift, _VECTOR, _VECTOR, _FLOAT)
# (vector) is the sum of its lanes.
sum_lanes: Callable[[Vector], float]
sum_lanes = _define_intrinsic(_emit_sum, _FLOAT, _VECTOR)
# (left, right) has the larger value in each lane, and that of `right` if either is NaN.
select_larger: Callable[[Vector, Vector], Vector]
select_larger = _define_intrinsic(_emit_maximum, _VECTOR, _VECTOR, _VECTOR)
_prefetch_address = _define_intrinsic(_emit_prefetch, types.none, _INT)


@inline_kernel
def prefetch_row(matrix: NDArray[Any], row: int) -> None:
    """Begin to load both ends of `row` into the cache. A `row` out of range has no effect."""
    address = np.int64(matrix.ctypes.data) + row * matrix.strides[0]
    _prefetch_address(address)
    _prefetch_address(address + matrix.strides[0] - 1)


@inline_kernel
def pad_size(size: int) -> int:
    """Return the smallest multiple of LANE_COUNT that is at least `size`."""
    return (size + LANE_COUNT - 1) & -LANE_COUNT


@inline_kernel
def find_aligned_slice(buffer: FloatArray) -> slice:
    """Return a slice of all but LANE_COUNT values of `buffer`, aligned to the size of a vector."""
    first = -(np.int64(buffer.ctypes.data) // _VALUE_BYTES) % LANE_COUNT
    return slice(first, first + buffer.size - LANE_COUNT)


@inline_kernel
def add_multiple(target: FloatArray, factor: float, source: FloatArray) -> None:
    """Add `factor * source` to the start of `target`."""
    for index in range(0, source.size, LANE_COUNT):
        count = source.size - index
        total = load_prefix(target, index, count) + load_prefix(source, index, count) * factor
        store_prefix(target, index, count, total)


@inline_kernel
def compute_dot(left: FloatArray, right: FloatArray) -> float:
    """Return the dot product of `left` and the start of `right`."""
    total = broadcast_value(0.0)
    for index in range(0, left.size, LANE_COUNT):
        count = left.size - index
        total += load_prefix(left, index, count) * load_prefix(right, index, count)
    return sum_lanes(total)
