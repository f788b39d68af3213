"""A sensor's flash as a file: the image of a NOR chip, with a label in sector 0."""

import fcntl
import hashlib
import os
import random
import struct
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import BinaryIO

from rokstad.devices.flash_migration import SQLITE_MAGIC, copy_version_1_samples
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.sensor.flash import Flash, UnformattedFlashError, count_sectors, create_memory_flash
from rokstad.sensor.journal import Journal
from rokstad.sensor.nor import ERASED_BYTE, ERASED_SECTOR, SECTOR_BYTES, NorDevice, clear_bits
from rokstad.server.private_files import write_private_file
from rokstad.storage.files import sync_descriptor

# The version of the label and of the layout in `sensor.flash`.
FORMAT_VERSION = 2

# Identifies a flash file.
_MAGIC = b"RKfl"
# The magic, the version, the installation's SHA-256, and a prefix of its text for error messages.
_LABEL_RECORD = struct.Struct("<4sB32s256p")


class FileDevice:
    """Implements `NorDevice`. Each change is synced before the call returns."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file

    def read_bytes(self, sector: int, offset: int, size: int) -> bytes:
        """Return `size` bytes from `offset`. Those that a truncated file lacks read as erased."""
        data = os.pread(self._file.fileno(), size, sector * SECTOR_BYTES + offset)
        return data.ljust(size, ERASED_BYTE)

    def program_bytes(self, sector: int, offset: int, data: bytes) -> None:
        """Clear the bits from `offset` that are zero in `data`."""
        stored = self.read_bytes(sector, offset, len(data))
        self._write_bytes(sector, offset, clear_bits(stored, data))

    def erase_sector(self, sector: int) -> None:
        """Set every bit of `sector`."""
        self._write_bytes(sector, 0, ERASED_SECTOR)

    def discard_sector(self, sector: int) -> None:
        """Keep the content of `sector`, as a chip does."""

    def _write_bytes(self, sector: int, offset: int, data: bytes) -> None:
        self._file.seek(sector * SECTOR_BYTES + offset)
        self._file.write(data)
        self._file.flush()
        sync_descriptor(self._file.fileno())


@contextmanager
def open_flash(path: Path, installation: str, rng: random.Random) -> Iterator[Flash]:
    """Create, migrate or open the flash of `installation`, and lock it against other processes."""
    try:
        with ExitStack() as stack:
            device = FileDevice(stack.enter_context(_lock_file(path)))
            is_version_1 = device.read_bytes(0, 0, len(SQLITE_MAGIC)) == SQLITE_MAGIC
            if is_version_1 or path.stat().st_size == 0:
                flash = create_memory_flash(rng)
                if is_version_1:
                    copy_version_1_samples(path, installation, flash)
                write_private_file(path.resolve(), _build_image(flash, installation))
                device = FileDevice(stack.enter_context(_lock_file(path)))
            _validate_label(path, device, installation)
            yield Flash(device)
    except BlockingIOError as error:
        raise RokstadError(f"{path}: the flash file is locked by another process") from error
    except (OSError, UnformattedFlashError) as error:
        raise RokstadError(f"{path}: cannot use the flash file: {error}") from error


@contextmanager
def _lock_file(path: Path) -> Iterator[BinaryIO]:
    """Open or create `path`. Raise `BlockingIOError` if another process has it or replaced it."""
    with os.fdopen(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if not os.path.samestat(os.fstat(file.fileno()), path.stat()):
            raise BlockingIOError
        if not path.is_file():
            raise InvalidInputError(f"{path}: the flash must be a regular file")
        yield file


def _open_label(device: NorDevice) -> Journal:
    return Journal(device, range(1), _LABEL_RECORD.size)


def _build_image(flash: Flash, installation: str) -> bytes:
    text = installation.encode()
    label = _LABEL_RECORD.pack(_MAGIC, FORMAT_VERSION, hashlib.sha256(text).digest(), text)
    _open_label(flash.device).append_record(label)
    sectors = range(count_sectors(flash.capacity))
    return b"".join(flash.device.read_bytes(sector, 0, SECTOR_BYTES) for sector in sectors)


def _validate_label(path: Path, device: NorDevice, installation: str) -> None:
    record = _open_label(device).recover_record() or bytes(_LABEL_RECORD.size)
    magic, version, digest, text = _LABEL_RECORD.unpack(record)
    if (magic, version) != (_MAGIC, FORMAT_VERSION):
        raise InvalidInputError(f"{path}: not a flash file of version 1 or {FORMAT_VERSION}")
    if digest != hashlib.sha256(installation.encode()).digest():
        owner = text.decode(errors="replace")
        raise InvalidInputError(f"{path}: the flash belongs to {owner}, not to {installation}")
