"""A sensor's flash as a file: the image of a NOR chip, with a label in sector 0."""

import fcntl
import hashlib
import os
import random
import struct
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import BinaryIO, NamedTuple

from rokstad.codec.quantizer import ERROR_BOUND
from rokstad.devices.clock_mark import read_clock_mark, write_clock_mark
from rokstad.devices.flash_migration import SQLITE_MAGIC, copy_version_1_samples
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.protocol.streams import NONCE_BITS
from rokstad.sensor.flash import (
    Flash,
    UnformattedFlashError,
    count_sectors,
    create_memory_flash,
)
from rokstad.sensor.journal import Journal
from rokstad.sensor.nor import (
    ERASED_BYTE,
    ERASED_SECTOR,
    SECTOR_BYTES,
    MemoryDevice,
    NorDevice,
    clear_bits,
)
from rokstad.storage.files import sync_descriptor
from rokstad.storage.private_files import write_private_file

# The version of the label and of the layout in `sensor.flash`.
FORMAT_VERSION = 4

# Identifies a flash file.
_MAGIC = b"RKfl"
# The magic, the version, the fields of `Installation` with each text as its SHA-256, and a prefix
# of the description for error messages.
_LABEL_RECORD = struct.Struct("<4sB32s32sd256p")


class Installation(NamedTuple):
    """The owner of a flash. `description` names the sensor, its link and its address."""

    description: str
    sensor_id: str
    error_bound: float = ERROR_BOUND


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
        self.overwrite_bytes(sector, offset, clear_bits(stored, data))

    def erase_sector(self, sector: int) -> None:
        """Set every bit of `sector`."""
        self.overwrite_bytes(sector, 0, ERASED_SECTOR)

    def discard_sector(self, sector: int) -> None:
        """Keep the content of `sector`, as a chip does."""

    def overwrite_bytes(self, sector: int, offset: int, data: bytes) -> None:
        """Replace the bytes from `offset`."""
        self._file.seek(sector * SECTOR_BYTES + offset)
        self._file.write(data)
        self._file.flush()
        sync_descriptor(self._file.fileno())


@contextmanager
def open_flash(
    path: Path,
    installation: Installation,
    rng: random.Random,
    *,
    may_reassign: bool = False,
) -> Iterator[Flash]:
    """Create, migrate or open the flash of `installation`, and lock it against other processes.

    With `may_reassign`, take over the samples of the same sensor's former address or link.
    """
    try:
        with ExitStack() as stack:
            device = FileDevice(stack.enter_context(_lock_file(path)))
            source = _prepare_replacement(path, device, installation, rng, may_reassign)
            if source:
                write_private_file(path.resolve(), _build_image(source, installation))
                device = FileDevice(stack.enter_context(_lock_file(path)))
            _upgrade_label(device)
            yield Flash(device, rng.getrandbits(NONCE_BITS))
    except BlockingIOError as error:
        raise RokstadError(f"{path}: the flash file is locked by another process") from error
    except (OSError, UnformattedFlashError) as error:
        raise RokstadError(f"{path}: cannot use the flash file: {error}") from error


def _upgrade_label(device: FileDevice) -> None:
    """Versions 2 and 3 are subsets of `FORMAT_VERSION`, so only the label changes."""
    label = _open_label(device)
    magic, version, *fields = _LABEL_RECORD.unpack(label.recover_record() or b"")
    if version != FORMAT_VERSION:
        label.append_record(_LABEL_RECORD.pack(magic, FORMAT_VERSION, *fields))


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


def _hash_text(text: str) -> bytes:
    return hashlib.sha256(text.encode()).digest()


def _build_image(flash: Flash, installation: Installation) -> bytes:
    description, sensor_id, error_bound = installation
    fields = _hash_text(description), _hash_text(sensor_id), error_bound, description.encode()
    label = MemoryDevice()
    _open_label(label).append_record(_LABEL_RECORD.pack(_MAGIC, FORMAT_VERSION, *fields))
    if mark := read_clock_mark(flash.device):
        write_clock_mark(label, mark)
    return b"".join(
        (flash.device if sector else label).read_bytes(sector, 0, SECTOR_BYTES)
        for sector in range(count_sectors(flash.capacity))
    )


def _prepare_replacement(
    path: Path,
    device: FileDevice,
    installation: Installation,
    rng: random.Random,
    may_reassign: bool,
) -> Flash | None:
    """Return the content of a new file at `path`, or None if `device` can be used as it is."""
    if path.stat().st_size == 0:
        return create_memory_flash(rng)
    if device.read_bytes(0, 0, len(SQLITE_MAGIC)) == SQLITE_MAGIC:
        _validate_error_bound(path, ERROR_BOUND, installation)
        flash = create_memory_flash(rng)
        copy_version_1_samples(path, installation.description, flash)
        return flash
    record = _open_label(device).recover_record() or bytes(_LABEL_RECORD.size)
    magic, version, description_hash, sensor_hash, error_bound, text = _LABEL_RECORD.unpack(record)
    if magic != _MAGIC or not 2 <= version <= FORMAT_VERSION:
        raise InvalidInputError(f"{path}: not a flash file of version 1 to {FORMAT_VERSION}")
    owner = text.decode(errors="replace")
    mismatch = f"{path}: the flash belongs to {owner}, not to {installation.description}"
    if sensor_hash != _hash_text(installation.sensor_id):
        raise InvalidInputError(mismatch)
    _validate_error_bound(path, error_bound, installation)
    if description_hash == _hash_text(installation.description):
        return None
    if not may_reassign:
        raise InvalidInputError(
            f"{mismatch}; use a new file, or pass --reassign-flash if a restore changed the address"
        )
    flash = Flash(device, rng.getrandbits(NONCE_BITS))
    flash.write_settings(b"")
    return flash


def _validate_error_bound(path: Path, error_bound: float, installation: Installation) -> None:
    if error_bound != installation.error_bound:
        raise InvalidInputError(
            f"{path}: the flash has samples with error_bound {error_bound}, not "
            f"{installation.error_bound}; use a new file"
        )
