"""Durable file operations, and the layout of a store's directory."""

import fcntl
import os
import sys
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from rokstad.storage.errors import StorageError

ARCHIVE_DIRECTORY = "archive"
DROPPED_DIRECTORY = "dropped"
QUARANTINE_DIRECTORY = "quarantine"
STAGING_DIRECTORY = "staging"


def sync_descriptor(descriptor: int) -> None:
    """Flush the content of the open file `descriptor` to the disk."""
    os.fsync(descriptor)
    if sys.platform == "darwin":
        # On macOS, fsync does not flush the drive's cache. Some file systems lack F_FULLFSYNC.
        with suppress(OSError):
            fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)


def sync_path(path: Path) -> None:
    """Flush a file's content, or a directory's entries, to the disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        sync_descriptor(descriptor)
    finally:
        os.close(descriptor)


def evict_cached_pages(file: BinaryIO) -> None:
    """Start writing the file's dirty pages and drop its clean ones, where the platform allows."""
    if hasattr(os, "posix_fadvise"):
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def create_directory(path: Path) -> None:
    """Create `path` and its missing parents, and sync their entries."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(exist_ok=True)
        sync_path(path.parent)


def lock_directory(directory: Path) -> BinaryIO:
    """Create a store's directory, and return a file that locks it until it is closed."""
    create_directory(directory)
    lock_file = (directory / "lock").open("ab")
    try:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        lock_file.close()
        raise StorageError(f"{directory} is in use by a running node") from None
    return lock_file


@contextmanager
def create_staging_directory(store_directory: Path) -> Iterator[Path]:
    """Yield a temporary directory from which files can be renamed into the store."""
    with tempfile.TemporaryDirectory(dir=store_directory / STAGING_DIRECTORY) as name:
        yield Path(name)


def quarantine_files(store_directory: Path, paths: Iterable[Path]) -> Path:
    """Move those of `paths` that exist to a new quarantine directory, and return it."""
    create_directory(store_directory / QUARANTINE_DIRECTORY)
    destination = Path(tempfile.mkdtemp(prefix="", dir=store_directory / QUARANTINE_DIRECTORY))
    for path in paths:
        if path.exists():
            path.rename(destination / path.name)
    return destination
