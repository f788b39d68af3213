"""Immutable files named by their digests, which hold the older parts of the links' alarm logs."""

import hashlib
from collections.abc import Iterable
from pathlib import Path

from rokstad.storage.checksums import open_stored_file
from rokstad.storage.errors import DamagedDataError, translate_os_errors
from rokstad.storage.files import create_directory, create_staging_directory, sync_path

# Within a store's directory.
_BLOB_DIRECTORY = "alarm-log"


def compute_digest(data: bytes) -> str:
    """Return the name of the blob that holds `data`."""
    return hashlib.blake2s(data, digest_size=16).hexdigest()


class BlobStore:
    """The blobs of the store in `store_directory`. Every method uses the disk, in any thread."""

    def __init__(self, store_directory: Path) -> None:
        self._store_directory = store_directory

    def list_digests(self, links: Iterable[str]) -> dict[str, set[str]]:
        """Return the names of the blobs of each of `links`, intact or not."""
        return {link: {path.name for path in self._get_directory(link).glob("*")} for link in links}

    def write_blob(self, link: str, data: bytes) -> None:
        """Store and sync `data`, in place of a damaged copy if there is one."""
        self._write_file(self._get_directory(link), data)

    def read_blob(self, link: str, digest: str) -> bytes | None:
        """Return a blob, or None if it is missing or damaged."""
        return _read_file(self._get_directory(link) / digest)

    def delete_blob(self, link: str, digest: str) -> None:
        """Delete a blob, if it exists."""
        with translate_os_errors():
            (self._get_directory(link) / digest).unlink(missing_ok=True)

    def merge_blobs(self, source_directory: Path) -> list[Path]:
        """Copy the missing blobs from the store in `source_directory`. Return its damaged files."""
        damaged_paths = []
        for source in sorted(source_directory.glob(f"{_BLOB_DIRECTORY}/*/*")):
            destination = self._store_directory / source.relative_to(source_directory)
            if _read_file(destination) is not None:
                continue
            if (data := _read_file(source)) is not None:
                self._write_file(destination.parent, data)
            elif source.exists():
                damaged_paths.append(source)
        return damaged_paths

    def _get_directory(self, link: str) -> Path:
        return self._store_directory / _BLOB_DIRECTORY / compute_digest(link.encode())

    def _write_file(self, directory: Path, data: bytes) -> None:
        with translate_os_errors(), create_staging_directory(self._store_directory) as staging:
            path = staging / compute_digest(data)
            path.write_bytes(data)
            sync_path(path)
            create_directory(directory)
            path.rename(directory / path.name)
            sync_path(directory)


def _read_file(path: Path) -> bytes | None:
    try:
        with open_stored_file(path) as file:
            data = file.read()
    except DamagedDataError:
        return None
    return data if compute_digest(data) == path.name else None
