"""A TLS context that follows its files, so that certificates change without a restart."""

import contextlib
import ssl
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Self


class ReloadingContext(ssl.SSLContext):
    """Makes each connection with the result of `create_context` for the current `paths`.

    OpenSSL cannot remove an authority from a context, so a change needs a new one. While the files
    cannot be loaded, as in the middle of a copy, the previous context stays in use.
    """

    def __new__(cls, *_: object) -> Self:
        return super().__new__(cls, ssl.PROTOCOL_TLS_CLIENT)

    def __init__(self, create_context: Callable[[], ssl.SSLContext], paths: Sequence[Path]) -> None:
        self._create_context, self._paths = create_context, paths
        self._loaded = self._read_files(), create_context()

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        return self._get_context().wrap_bio(*arguments, **options)

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        return self._get_context().wrap_socket(*arguments, **options)

    def _get_context(self) -> ssl.SSLContext:
        with contextlib.suppress(OSError):
            if (contents := self._read_files()) != self._loaded[0]:
                self._loaded = contents, self._create_context()
        return self._loaded[1]

    def _read_files(self) -> list[bytes]:
        return [path.read_bytes() for path in self._paths]
