"""Durable file operations, and the layout of a store's directory."""

import fcntl
import os
import shutil
import sys
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from rokstad.storage.errors import DiskFullError, StorageError

ARCHIVE_DIRECTORY = "archive"
DROPPED_DIRECTORY = "dropped"
ENTRIES_DIRECTORY = "entries"
QUARANTINE_DIRECTORY = "quarantine"
STAGING_DIRECTORY = "staging"
TIERS_DIRECTORY = "tiers"
# A store's directory, within a backup or a node's data directory.
STORE_DIRECTORY = "store"
# Beside it: backups of the records whose addresses were reassigned after a restore.
SUPERSEDED_DIRECTORY = "superseded"
# Background work leaves this much space to the log, so that it cannot cause a write to fail.
RESERVED_BYTES = 64 << 20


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


def evict_cached_pages(file: BinaryIO | int) -> None:
    """Start writing the file's dirty pages and drop its clean ones, where the platform allows."""
    if hasattr(os, "posix_fadvise"):
        descriptor = file if isinstance(file, int) else file.fileno()
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def create_directory(path: Path) -> None:
    """Create `path` and its missing parents, and sync their entries."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(exist_ok=True)
        sync_path(path.parent)


def require_free_space(directory: Path, purpose: str, byte_count: int) -> None:
    """Raise `DiskFullError` unless `byte_count` bytes fit beside `RESERVED_BYTES`."""
    required_bytes = RESERVED_BYTES + byte_count
    if (free_bytes := shutil.disk_usage(directory).free) < required_bytes:
        raise DiskFullError(f"{purpose} is postponed: {required_bytes=}, {free_bytes=}")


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


def is_directory_locked(directory: Path) -> bool:
    """Return whether a file of `lock_directory` is open."""
    try:
        with (directory / "lock").open("rb") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


@contextmanager
def block_deletions(store_directory: Path) -> Iterator[None]:
    """Hold the shared lock that excludes `acquire_deletion_lock`, in any process."""
    descriptor = os.open(store_directory, os.O_RDONLY)
    try:
        # No node runs on a file system without locks.
        with suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_SH)
        yield
    finally:
        os.close(descriptor)


@contextmanager
def acquire_deletion_lock(store_directory: Path | None) -> Iterator[bool]:
    """Yield whether the body may remove unexpired records, because no backup is reading them."""
    with ExitStack() as cleanup:
        is_acquired = True
        if store_directory is not None:
            descriptor = os.open(store_directory, os.O_RDONLY)
            cleanup.callback(os.close, descriptor)
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                is_acquired = False
        yield is_acquired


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
