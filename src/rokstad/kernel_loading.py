"""Compiles or loads the Numba kernels of a link before a process has deadlines to meet.

Numba needs a kernel's argument types. `simulation.kernel_recording` writes them to a file.
"""

import fcntl
import functools
import json
import os
import pkgutil
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import structlog
from numba import typeof
from numba.core import errors, event, types

from rokstad.processes import start_process
from rokstad.struct_types import StructType

# Each line is a JSON array of a kernel's name and its argument types.
SIGNATURE_PATH = Path(__file__).with_name("kernel_signatures.jsonl")
# The command that writes that file.
RECORDING_COMMAND = "python -m rokstad.simulation.kernel_recording"
# The most processes that compile at once. Each takes about 400 MiB.
_MAX_COMPILERS = 4


class _CacheMissError(Exception):
    pass


class _CompilerGuard(event.Listener):  # type: ignore[misc]
    """Raises `_CacheMissError` instead of compiling."""

    def on_start(self, _event: object) -> None:
        raise _CacheMissError

    def on_end(self, _event: object) -> None:
        """Do nothing, since no compilation has started."""


def call_with_cached_kernels(function: Callable[[], None]) -> None:
    """Call a module-level `function`. After a cache miss, a child process calls it first.

    A process that compiles the kernels keeps about 85 MiB more than one that loads them. If the
    child fails, this process compiles them, and reports any error.
    """
    try:
        with event.install_listener("numba:compile", _CompilerGuard()):
            return function()
    except _CacheMissError:
        _call_in_children(function, [()])
    return function()


def _call_in_children(function: Callable[..., None], calls: list[tuple[int, ...]]) -> None:
    """Call a module-level `function` with each of `calls` in its own process, and wait for all."""
    program = f"from {function.__module__} import {function.__name__}; {function.__name__}"
    with Path(os.devnull).open("wb") as output:
        children = [
            start_process([sys.executable, "-P", "-c", f"{program}{arguments}"], output=output)
            for arguments in calls
        ]
    for child in children:
        child.wait()


@functools.cache
def compile_kernels() -> None:
    """Load each recorded signature. After a cache miss, child processes compile them first.

    Callers take turns for that, so that the others only load the machine code.
    """
    count = min(len(os.sched_getaffinity(0)), _MAX_COMPILERS)
    if not _load_signatures():
        with SIGNATURE_PATH.open("rb") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not _load_signatures():
                _call_in_children(_compile_signatures, [(index, count) for index in range(count)])
                _compile_signatures(0, 1)


def _load_signatures() -> bool:
    """Return whether the cache had all signatures."""
    try:
        with event.install_listener("numba:compile", _CompilerGuard()):
            _compile_signatures(0, 1)
    except _CacheMissError:
        return False
    return True


def _compile_signatures(index: int, count: int) -> None:
    """Compile or load part `index` of `count`. Adjacent kernels share much of their code."""
    lines = SIGNATURE_PATH.read_text().splitlines()
    for line in lines[index * len(lines) // count : (index + 1) * len(lines) // count]:
        name, *arguments = json.loads(line)
        try:
            pkgutil.resolve_name(name).compile(tuple(map(decode_type, arguments)))
        except (AttributeError, ImportError, TypeError, errors.NumbaError):
            # The kernel was edited since the recording. Its first call compiles it.
            structlog.get_logger().warning("outdated_kernel", name=name, run=RECORDING_COMMAND)


def encode_type(argument_type: types.Type) -> object:
    """Return a kernel's `argument_type` as a JSON value."""
    if isinstance(argument_type, types.Array):
        shape = argument_type.ndim, argument_type.layout
        return ["array", encode_type(argument_type.dtype), *shape, not argument_type.mutable]
    if isinstance(argument_type, types.BaseTuple):
        tuple_class = getattr(argument_type, "instance_class", tuple)
        return [
            f"{tuple_class.__module__}:{tuple_class.__name__}",
            *map(encode_type, argument_type),
        ]
    if isinstance(argument_type, StructType):
        return ["struct", argument_type.class_path]
    if isinstance(argument_type, types.Bytes):
        return "bytes"
    name = "boolean" if argument_type == types.boolean else str(argument_type)
    if getattr(types, name, None) != argument_type:
        raise TypeError(f"a signature cannot have an argument of type {argument_type}")
    return name


def decode_type(value: Any) -> types.Type:
    """Invert `encode_type`."""
    if isinstance(value, str):
        return typeof(b"") if value == "bytes" else getattr(types, value)
    name, *fields = value
    if name == "array":
        return types.Array(decode_type(fields[0]), *fields[1:])
    if name == "struct":
        return pkgutil.resolve_name(fields[0]).NumbaType()
    return types.BaseTuple.from_types(list(map(decode_type, fields)), pkgutil.resolve_name(name))
