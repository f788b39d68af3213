"""The payloads of the parts of `storage.entry_parts`, as immutable files.

The log has only their headers, so that neither a start nor a backup reads them with it. A file is
synced before its header. A tombstone has no file, and `series.part_deletion` deletes the part's.
"""

import functools
import secrets
from pathlib import Path

from rokstad.protocol.records import ENTRY_PART_PREFIX, ChunkHeader, LogChunk
from rokstad.storage.catalog import derive_directory_name
from rokstad.storage.checksums import encode_document, read_document
from rokstad.storage.derived_files import DerivedFiles
from rokstad.storage.errors import DamagedDataError, translate_os_errors
from rokstad.storage.files import DROPPED_DIRECTORY, ENTRIES_DIRECTORY
from rokstad.storage.private_files import write_private_file

_VERSION = 1


class PartFiles:
    """The files of the store in `store_directory`. With None, chunks keep their payloads."""

    def __init__(self, store_directory: Path | None) -> None:
        self._store_directory = store_directory
        self._get_directory = functools.cache(self._derive_directory)
        self.derived = DerivedFiles(
            (lambda link: self._get_directory(link) / "merged") if store_directory else None
        )

    def save_payload(self, link: str, chunk: LogChunk) -> LogChunk:
        """Sync the file of a part, and return what the log stores of `chunk`."""
        if (path := self._find_path(link, chunk.header.key)) is None:
            return chunk
        if not chunk.header.is_tombstone:
            with translate_os_errors():
                write_private_file(path, encode_document(_VERSION, chunk))
        return LogChunk(chunk.header, b"")

    def load_payload(self, link: str, logged: LogChunk) -> LogChunk:
        """Invert `save_payload`, or raise `DamagedDataError`."""
        saved = None if logged.header.is_tombstone else self.read_file(link, logged.header.key)
        # The file can have been written for another version of the same rows.
        return LogChunk(logged.header, saved.payload) if saved else logged

    def read_file(self, link: str, key: str) -> LogChunk | None:
        """Return a chunk, or None if no file can have it. Raise `DamagedDataError`."""
        if (path := self._find_path(link, key)) is None:
            return None
        if (chunk := read_document(path, _VERSION, LogChunk)).header.key != key:
            raise DamagedDataError(f"{path} has the part {chunk.header.key!r}")
        return chunk

    def is_missing(self, link: str, header: ChunkHeader) -> bool:
        """Return whether `header` is that of a part without a file."""
        path = None if header.is_tombstone else self._find_path(link, header.key)
        return path is not None and not path.exists()

    def list_keys(self, link: str) -> set[str]:
        """Return the keys of the parts that have a file."""
        paths = self._get_directory(link).glob("*.part") if self._store_directory else ()
        return {ENTRY_PART_PREFIX + path.stem for path in paths}

    def delete_file(self, link: str, key: str) -> None:
        if path := self._find_path(link, key):
            with translate_os_errors():
                path.unlink(missing_ok=True)

    def detach_link(self, link: str) -> None:
        """Move the link's files to the directory that the archiver deletes."""
        if self._store_directory and (directory := self._get_directory(link)).exists():
            (parent := self._store_directory / DROPPED_DIRECTORY).mkdir(exist_ok=True)
            directory.rename(parent / secrets.token_hex(8))

    def _derive_directory(self, link: str) -> Path:
        assert self._store_directory
        return self._store_directory / ENTRIES_DIRECTORY / derive_directory_name(link)

    def _find_path(self, link: str, key: str) -> Path | None:
        if self._store_directory is None or not key.startswith(ENTRY_PART_PREFIX):
            return None
        if not (digest := key.removeprefix(ENTRY_PART_PREFIX)).isalnum():
            raise ValueError(f"the digest of a part must be alphanumeric, got {digest[:60]!r}")
        return self._get_directory(link) / f"{digest}.part"
