"""Array types and the decorators of Numba kernels.

The decorators import Numba, so that a client, which needs only the types, starts without it.
"""

from collections.abc import Callable
from typing import Annotated, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

BoolArray = NDArray[np.bool_]
ByteArray = NDArray[np.uint8]
IntArray = NDArray[np.int64]
FloatArray = NDArray[np.float64]
Float32Array = NDArray[np.float32]
# The field of a `compiled_struct` is 1-D, unless its annotation has a number of dimensions.
IntMatrix = Annotated[IntArray, 2]
FloatMatrix = Annotated[FloatArray, 2]
Float32Tables = Annotated[Float32Array, 4]
Float32Matrix = Annotated[Float32Array, 2]

_Function = TypeVar("_Function", bound=Callable[..., object])
_OPTIONS = {
    "error_model": "numpy",
    "fastmath": {"reassoc", "contract", "nsz", "arcp"},
    "no_cfunc_wrapper": True,
}
INLINE_OPTIONS = _OPTIONS | {"forceinline": True, "no_cpython_wrapper": True, "_nrt": False}


def _create_cached_kernel(function: _Function, **options: bool) -> _Function:
    import numba

    from rokstad.kernel_cache import KernelCache

    dispatcher = numba.njit(**(_OPTIONS | options))(function)
    # `cache=True` sets this attribute to Numba's own cache, and takes no other class.
    dispatcher._cache = KernelCache(function)
    return cast(_Function, dispatcher)


def kernel(function: _Function) -> _Function:
    """Compile `function` on first use, and cache the machine code on disk.

    Kernels have no bounds checks. Sums may be reassociated so that loops vectorize, but NaN and
    infinity keep their IEEE 754 semantics. Returning an array costs about 2 µs, so the kernels
    that run for every block write to an argument instead.
    """
    return _create_cached_kernel(function, _nrt=True)


def allocation_free_kernel(function: _Function) -> _Function:
    """Like `kernel`, for a `function` that allocates nothing. Its array views cost nothing."""
    return _create_cached_kernel(function, _nrt=False)


def exact_kernel(function: _Function) -> _Function:
    """Like `allocation_free_kernel`, with the results of NumPy's arithmetic."""
    return _create_cached_kernel(function, _nrt=False, fastmath=False)


def threaded_kernel(function: _Function) -> _Function:
    """Like `allocation_free_kernel`, with exact arithmetic. Other threads run during a call."""
    return _create_cached_kernel(function, _nrt=False, nogil=True, fastmath=False)


def inline_kernel(function: _Function) -> _Function:
    """Compile an allocation-free `function` into the kernels that call it.

    Array arguments are not reference-counted, which would dominate the cost of a small function.
    """
    import numba

    return cast(_Function, numba.njit(**INLINE_OPTIONS)(function))


def shared_function(function: _Function) -> _Function:
    """Like `inline_kernel`, for a `function` that Python calls too. Python interprets it."""
    from numba.extending import register_jitable

    return cast(_Function, register_jitable(**INLINE_OPTIONS)(function))
