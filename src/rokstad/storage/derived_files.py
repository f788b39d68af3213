"""A replica's files that are derived from a link's entries. They are neither synced nor copied."""

import shutil
import threading
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from rokstad.storage.checksums import append_checksum, open_stored_file, strip_checksum
from rokstad.storage.errors import DamagedDataError, translate_os_errors
from rokstad.storage.files import require_free_space


class DerivedFiles:
    """Files by link and name, in memory without `get_directory`. A writer holds the link's lock."""

    def __init__(self, get_directory: Callable[[str], Path] | None) -> None:
        self._get_directory = get_directory
        self._contents: dict[str, dict[str, bytes]] = defaultdict(dict)
        self._locks: dict[str, threading.Lock] = {}
        # By link: the number of commits in the checkpoint that this process has last written.
        self.merged_counts: dict[str, int] = {}

    def get_lock(self, link: str) -> threading.Lock:
        return self._locks.setdefault(link, threading.Lock())

    def read_file(self, link: str, name: str) -> bytes:
        """Return the content, or raise `DamagedDataError` if the file is missing or damaged."""
        if self._get_directory:
            with open_stored_file(self._get_directory(link) / name) as file:
                return strip_checksum(file.read())
        if (content := self._contents[link].get(name)) is None:
            raise DamagedDataError(f"link {link!r} has no derived file {name!r}")
        return content

    def write_file(self, link: str, name: str, content: bytes) -> None:
        """Replace a file atomically, or raise `StorageError`."""
        if self._get_directory is None:
            self._contents[link][name] = content
            return
        with translate_os_errors():
            (directory := self._get_directory(link)).mkdir(0o700, parents=True, exist_ok=True)
            require_free_space(directory, "the merge of entries", len(content))
            (directory / ".tmp").write_bytes(append_checksum(content))
            (directory / ".tmp").replace(directory / name)

    def delete_files(self, link: str) -> None:
        self._contents.pop(link, None)
        if self._get_directory:
            shutil.rmtree(self._get_directory(link), ignore_errors=True)
