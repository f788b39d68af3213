"""A Numba disk cache that is keyed by every source file on which a kernel depends.

Numba checks only the file that defines a kernel. Its machine code also contains the kernels that
it calls and the values of the constants that it reads, which other files may define.
"""

import ast
import fcntl
import functools
import hashlib
import importlib.util
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from types import ModuleType

from numba.core import caching

# Hexadecimal digits of the source digest in a cache file's name.
_DIGEST_LENGTH = 20


@functools.cache
def _read_module(module: ModuleType) -> tuple[bytes, frozenset[str]]:
    """Return the digest of a module's source and the dotted names of its top-level imports."""
    source = Path(module.__file__).read_bytes() if module.__file__ else b""
    names: set[str] = set()
    for statement in ast.parse(source).body:
        if isinstance(statement, ast.Import):
            names.update(alias.name for alias in statement.names)
        elif isinstance(statement, ast.ImportFrom):
            relative_name = "." * statement.level + (statement.module or "")
            parent = importlib.util.resolve_name(relative_name, module.__package__)
            names.update([parent], (f"{parent}.{alias.name}" for alias in statement.names))
    return hashlib.sha256(source).digest(), frozenset(names)


@functools.cache
def _compute_source_digest(module: ModuleType) -> str:
    """Hash a module and the modules of its top-level package that it imports transitively."""
    package = module.__name__.partition(".")[0]
    digests: dict[str, bytes] = {}
    pending = [module.__name__]
    while pending:
        name = pending.pop()
        if name not in digests and name in sys.modules and name.partition(".")[0] == package:
            digests[name], imported_names = _read_module(sys.modules[name])
            pending.extend(imported_names)
    key = repr((module.__name__, sorted(digests.items())))
    return hashlib.sha256(key.encode()).hexdigest()[:_DIGEST_LENGTH]


class _SharedLocator(caching.UserProvidedCacheLocator):  # type: ignore[misc]
    """Uses the same subdirectory of `NUMBA_CACHE_DIR` for every installation."""

    @classmethod
    def get_suitable_cache_subpath(cls, _source_path: str) -> str:
        return "rokstad"

    def get_source_stamp(self) -> None:
        """Return no stamp, since the digest in the file name identifies the source."""


class _KernelCacheImpl(caching.CompileResultCacheImpl):  # type: ignore[misc]
    _locator_classes = (_SharedLocator, caching.InTreeCacheLocator, caching.UserWideCacheLocator)

    def __init__(self, function: Callable[..., object]) -> None:
        self._source_digest = _compute_source_digest(sys.modules[function.__module__])
        super().__init__(function)

    def get_filename_base(self, full_name: str, abi_flags: str) -> str:
        return f"{super().get_filename_base(full_name, abi_flags)}.{self._source_digest}"


class KernelCache(caching.FunctionCache):  # type: ignore[misc]
    """Names its files by the digest of the sources, so that different versions coexist."""

    _impl_class = _KernelCacheImpl

    def save_overload(self, signature: object, compile_result: object) -> None:
        """Save a compiled kernel if the disk allows it. Otherwise the next process compiles it."""
        with suppress(OSError):
            self._impl.locator.ensure_cache_path()
            # Two processes could otherwise give different signatures the same file.
            with Path(self.cache_path, "kernels.lock").open("wb") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                super().save_overload(signature, compile_result)
