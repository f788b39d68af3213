"""A disk model for a node process: unsynced writes, a stalled sync and a full disk.

In the node, `DiskModel` wraps SQLite's VFS and `os.fsync`, below all product code. It keeps an undo
log of each SQLite file's writes since its last sync, and the synced size of every other file. After
the node is killed, `drop_unsynced_writes` applies them. Directory entries and etcd's files are
treated as synced.
"""

import _sqlite3
import ctypes
import os
import pickle
import random
import shutil
import time
from collections.abc import Callable
from contextlib import suppress
from ctypes import CFUNCTYPE, POINTER, c_int, c_int64, c_void_p
from pathlib import Path

STALLED_FLAG = "stalled"
FULL_FLAG = "full"
SQLITE_FULL = 13

Open = CFUNCTYPE(c_int, c_void_p, c_void_p, c_void_p, c_int, c_void_p)
Read = Write = CFUNCTYPE(c_int, c_void_p, c_void_p, c_int, c_int64)
Sync = CFUNCTYPE(c_int, c_void_p, c_int)
FileSize = CFUNCTYPE(c_int, c_void_p, POINTER(c_int64))


class Vfs(ctypes.Structure):
    """The start of `sqlite3_vfs`."""

    _fields_ = (("integers", c_int * 3), ("pointers", c_void_p * 3), ("open", Open))


class IoMethods(ctypes.Structure):
    """`sqlite3_io_methods`, version 3."""

    _fields_ = (
        ("version", c_int),
        ("close", c_void_p),
        ("read", Read),
        ("write", Write),
        ("truncate", c_void_p),
        ("sync", Sync),
        ("file_size", FileSize),
        ("other_methods", c_void_p * 12),
    )


class DiskModel:
    def __init__(self, state_directory: Path) -> None:
        self._state_directory = state_directory
        # By `sqlite3_file` address: the path, the original methods and the replacement methods.
        self._files: dict[int, tuple[Path, IoMethods, IoMethods]] = {}
        library = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
        library.sqlite3_vfs_find.restype = POINTER(Vfs)
        self._vfs = library.sqlite3_vfs_find(None).contents
        self._original_vfs = Vfs.from_buffer_copy(self._vfs)

    def install_hooks(self) -> None:
        self._vfs.open = Open(self._open_file)
        os.fsync = self._wrap_fsync(os.fsync)
        os.fdatasync = self._wrap_fsync(os.fdatasync)

    def _wrap_fsync(self, fsync: Callable[[int], None]) -> Callable[[int], None]:
        def sync_descriptor(descriptor) -> None:
            status = os.fstat(descriptor if isinstance(descriptor, int) else descriptor.fileno())
            fsync(descriptor)
            _record_synced_size(self._state_directory, status)

        return sync_descriptor

    def _open_file(self, vfs: int, name: int | None, file: int, flags: int, out_flags: int) -> int:
        result = self._original_vfs.open(vfs, name, file, flags, out_flags)
        if result == 0 and name:
            methods_pointer = c_void_p.from_address(file)
            original = IoMethods.from_address(methods_pointer.value)
            methods = IoMethods.from_buffer_copy(original)
            methods.write, methods.sync = Write(self._write_file), Sync(self._sync_file)
            self._files[file] = Path(os.fsdecode(ctypes.string_at(name))), original, methods
            methods_pointer.value = ctypes.addressof(methods)
        return result

    def _write_file(self, file: int, data: int, byte_count: int, offset: int) -> int:
        if (self._state_directory / FULL_FLAG).exists():
            return SQLITE_FULL
        path, original, _ = self._files[file]
        size, previous = c_int64(), ctypes.create_string_buffer(byte_count)
        original.file_size(file, size)
        original.read(file, previous, byte_count, offset)
        with self._get_undo_path(path).open("ab") as undo_log:
            undo_log.write(pickle.dumps((str(path), size.value, offset, previous.raw)))
        return original.write(file, data, byte_count, offset)

    def _sync_file(self, file: int, flags: int) -> int:
        while (self._state_directory / STALLED_FLAG).exists():
            time.sleep(0.05)
        path, original, _ = self._files[file]
        result = original.sync(file, flags)
        self._get_undo_path(path).unlink(missing_ok=True)
        return result

    def _get_undo_path(self, path: Path) -> Path:
        return self._state_directory / f"{path.name}.undo"


def reset_disk_model(state_directory: Path, data_directory: Path) -> None:
    """Treat everything in the stopped node's `data_directory` as synced, and clear the flags."""
    shutil.rmtree(state_directory, ignore_errors=True)
    state_directory.mkdir(parents=True)
    for path in _list_files(data_directory):
        _record_synced_size(state_directory, path.stat())


def drop_unsynced_writes(state_directory: Path, data_directory: Path) -> int:
    """Revert the killed node's files to their last sync. Return the number of reverted writes."""
    records = []
    for undo_path in state_directory.glob("*.undo"):
        # If the kill truncated the last record, its write had not begun.
        with undo_path.open("rb") as undo_log, suppress(EOFError, pickle.UnpicklingError):
            while True:
                records.append(pickle.load(undo_log))
    for name, size, offset, previous in reversed(records):
        with suppress(FileNotFoundError), Path(name).open("r+b") as file:
            os.pwrite(file.fileno(), previous, offset)
            file.truncate(size)
    write_count = len(records)
    for path in _list_files(data_directory):
        if ".sqlite" in path.name or path.is_relative_to(data_directory / "etcd"):
            continue
        size_path = state_directory / f"{path.stat().st_ino}.size"
        synced_size = size_path.stat().st_size if size_path.exists() else 0
        if path.stat().st_size > synced_size:
            os.truncate(path, synced_size)
            write_count += 1
    return write_count


def corrupt_files(data_directory: Path, rng: random.Random) -> set[Path]:
    """Flip up to three bits in each file, before any zeros at its end. Return those changed."""
    changed_paths = set()
    for path in _list_files(data_directory):
        with path.open("r+b") as file:
            content = file.read(8 << 20).rstrip(b"\0")
            for offset in rng.sample(range(len(content)), min(len(content), rng.randrange(4))):
                os.pwrite(file.fileno(), bytes([content[offset] ^ 1 << rng.randrange(8)]), offset)
                changed_paths.add(path)
    return changed_paths


def _record_synced_size(state_directory: Path, status: os.stat_result) -> None:
    # The length of a sparse file holds the value, so that a kill cannot leave a partial update.
    with (state_directory / f"{status.st_ino}.size").open("ab") as file:
        file.truncate(status.st_size)


def _list_files(directory: Path) -> list[Path]:
    return sorted(path for path in directory.rglob("*") if path.is_file())
