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

import structlog
from msgspec.structs import replace

from rokstad.codec.quantizer import ERROR_BOUND
from rokstad.devices.flash_migration import SQLITE_MAGIC, copy_version_1_samples
from rokstad.devices.hardware_mark import (
    create_hardware_mark,
    is_other_machine,
    update_hardware_mark,
)
from rokstad.devices.local_clock import read_clock_state
from rokstad.devices.slew_mark import read_slew, read_slew_mark, save_slew_mark
from rokstad.devices.unverified_samples import UnverifiedSamples, read_clock_mark, write_clock_mark
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.machine_clocks import derive_clock_id, read_monotonic_us, read_system_us
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.rates import INITIAL_RATE
from rokstad.sensor.flash import (
    Flash,
    ForkPoint,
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
    compute_checksum,
)
from rokstad.sensor.settings import Admission, decode_settings, encode_settings
from rokstad.storage.files import sync_descriptor
from rokstad.storage.private_files import write_private_file

# The version of the label and of the layout in `sensor.flash`.
FORMAT_VERSION = 3

# Identifies a flash file.
_MAGIC = b"RKfl"
# The magic, the version, the fields of `Installation` with each text as its SHA-256, and a prefix
# of the description for error messages.
_LABEL_RECORD = struct.Struct("<4sB32s32sd256p")
# The file's inode number, and the system time in microseconds of the sensor's last write.
_WRITE_MARK = struct.Struct("<Qq")
# The write mark ends sector 0, and is overwritten in place.
_WRITE_MARK_OFFSET = SECTOR_BYTES - _WRITE_MARK.size
# `Flash.inherited_count` and its checksum. Without a valid checksum, the count is 0.
_FORK_MARK = struct.Struct("<4s4s")
# The fork mark precedes the write mark, and is overwritten in place too.
_FORK_MARK_OFFSET = _WRITE_MARK_OFFSET - _FORK_MARK.size
# A copy of the write mark precedes the fork mark. It is erased in a file of version 2.
_WRITE_MARK_OFFSETS = (_WRITE_MARK_OFFSET, _FORK_MARK_OFFSET - _WRITE_MARK.size)
# The fields of `ForkPoint`. With their checksum they are the origin mark.
_FORK_POINT = struct.Struct("<II")
_ORIGIN_MARK = struct.Struct(f"<{_FORK_POINT.size}s4s")
# The origin mark precedes the slew mark.
_ORIGIN_MARK_OFFSET = 3868
# Writes within this time share one mark.
_WRITE_MARK_INTERVAL_US = 500_000
# A file's status change time minus its mark, if only the sensor has changed it. The lower limit
# allows for a power loss before the inode was written.
_OWN_CHANGE_DELAYS_US = range(-60 * MICROSECONDS, MICROSECONDS)
_logger = structlog.get_logger()


class Installation(NamedTuple):
    """The owner of a flash. `description` names the sensor, its link and its address."""

    description: str
    sensor_id: str
    error_bound: float = ERROR_BOUND


class FileDevice:
    """Implements `NorDevice`. Each change is synced before the call returns."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        # The time in the write mark, or None while writes leave the mark unchanged.
        self._marked_us: int | None = None

    def read_status(self) -> os.stat_result:
        """Return the file's metadata."""
        return os.fstat(self._file.fileno())

    def was_replaced(self, status: os.stat_result, newest_sample_us: int) -> bool:
        """Return whether another program has copied or changed the file since the last write.

        A file without a mark was last written at about `newest_sample_us`. One matching copy of
        the mark suffices, since the other can be damaged.
        """
        copies = [self.read_bytes(0, offset, _WRITE_MARK.size) for offset in _WRITE_MARK_OFFSETS]
        marks = [(status.st_ino, newest_sample_us)]
        if copies[0].strip(ERASED_BYTE):
            marks = list(map(_WRITE_MARK.unpack, copies))
        changed_us = status.st_ctime_ns // 1000
        return not any(
            inode == status.st_ino and changed_us - written_us in _OWN_CHANGE_DELAYS_US
            for inode, written_us in marks
        )

    def write_mark(self) -> None:
        """Declare the file's content current. Later writes renew the mark."""
        descriptor, self._marked_us = self._file.fileno(), read_system_us()
        mark = _WRITE_MARK.pack(os.fstat(descriptor).st_ino, self._marked_us)
        for offset in _WRITE_MARK_OFFSETS:
            os.pwrite(descriptor, mark, offset)

    def read_inherited_count(self) -> int:
        """Return the count in the fork mark."""
        count, checksum = _FORK_MARK.unpack(self.read_bytes(0, _FORK_MARK_OFFSET, _FORK_MARK.size))
        return int.from_bytes(count, "little") if checksum == compute_checksum(count) else 0

    def write_inherited_count(self, inherited_count: int) -> None:
        """Replace the fork mark."""
        self.overwrite_bytes(0, _FORK_MARK_OFFSET, _encode_fork_mark(inherited_count))

    def read_fork_point(self) -> ForkPoint | None:
        """Return the content of the origin mark, if its checksum is valid."""
        mark = self.read_bytes(0, _ORIGIN_MARK_OFFSET, _ORIGIN_MARK.size)
        data, checksum = _ORIGIN_MARK.unpack(mark)
        return ForkPoint(*_FORK_POINT.unpack(data)) if checksum == compute_checksum(data) else None

    def write_fork_point(self, point: ForkPoint) -> None:
        """Replace the origin mark."""
        data = _FORK_POINT.pack(*point)
        self.overwrite_bytes(0, _ORIGIN_MARK_OFFSET, data + compute_checksum(data))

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
        marked_us = self._marked_us
        if marked_us is not None and abs(read_system_us() - marked_us) > _WRITE_MARK_INTERVAL_US:
            self.write_mark()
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
    start_us: int | None = None,
) -> Iterator[Flash]:
    """Create, migrate or open the flash of `installation`, and lock it against other processes.

    With `may_reassign`, take over the samples of the same sensor's former address or link.
    `start_us` is the monotonic time at which sampling began, by default now.
    """
    start_us = read_monotonic_us() if start_us is None else start_us
    try:
        with ExitStack() as stack:
            device = FileDevice(stack.enter_context(_lock_file(path)))
            source = _prepare_replacement(path, device, installation, rng, may_reassign, start_us)
            if source:
                write_private_file(path.resolve(), _build_image(source, installation))
                device = FileDevice(stack.enter_context(_lock_file(path)))
            yield _mount_flash(device, rng, start_us, is_new=source is not None)
    except BlockingIOError as error:
        raise RokstadError(f"{path}: the flash file is locked by another process") from error
    except (OSError, UnformattedFlashError) as error:
        raise RokstadError(f"{path}: cannot use the flash file: {error}") from error


def _mount_flash(
    device: FileDevice, rng: random.Random, start_us: int, *, is_new: bool = False
) -> Flash:
    """Mount the flash. A copy begins a new series, and its downtime until `start_us` is lost."""
    status = device.read_status()
    flash = Flash(device, device.read_inherited_count(), device.read_fork_point())
    newest_sample_us = flash.bounds.next_second * MICROSECONDS if flash.bounds else 0
    own_mark = create_hardware_mark()
    is_copy = device.was_replaced(status, newest_sample_us) or is_other_machine(device, own_mark)
    if is_copy and not is_new:
        _logger.warning("the flash file was restored or changed; the downtime is reported as lost")
        # The unverified samples must leave the open run before the rollback closes it.
        UnverifiedSamples(flash, derive_clock_id())
        local_us = start_us - read_slew(device, derive_clock_id(), read_clock_state())
        point = ForkPoint(flash.series_id, flash.cell_count)
        flash.record_rollback(derive_clock_id(), local_us // MICROSECONDS + 1)
        _fork_copy(device, flash, point, rng)
    device.write_mark()
    update_hardware_mark(device, own_mark)
    _upgrade_label(device)
    return flash


def _upgrade_label(device: FileDevice) -> None:
    """Version 2 is a subset of `FORMAT_VERSION`, so only the label changes."""
    label = _open_label(device)
    magic, version, *fields = _LABEL_RECORD.unpack(label.recover_record() or b"")
    if version != FORMAT_VERSION:
        label.append_record(_LABEL_RECORD.pack(magic, FORMAT_VERSION, *fields))


def _fork_copy(device: FileDevice, flash: Flash, point: ForkPoint, rng: random.Random) -> None:
    """Give up the series id and the admission of the original, which may still be running."""
    settings = decode_settings(flash.settings)
    # The samples of a displaced or never admitted series are stored only if it has taken over since
    # the copy was made. The collector can tell that only by the unchanged series id.
    is_unadmitted_fork = flash.inherited_count and not settings.rate.admission_id
    if is_unadmitted_fork or settings.admission is Admission.DISPLACED:
        return
    data = encode_settings(replace(settings, rate=INITIAL_RATE, admission=Admission.UNKNOWN))
    device.write_inherited_count(flash.cell_count)
    device.write_fork_point(point)
    flash.fork_series(rng, data if flash.settings else b"", is_reassigned=False, fork_point=point)


def _encode_fork_mark(inherited_count: int) -> bytes:
    count = inherited_count.to_bytes(4, "little")
    return _FORK_MARK.pack(count, compute_checksum(count))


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
    if flash.inherited_count:
        label.program_bytes(0, _FORK_MARK_OFFSET, _encode_fork_mark(flash.inherited_count))
    write_clock_mark(label, read_clock_mark(flash.device))
    if clock_state := read_slew_mark(flash.device, derive_clock_id()):
        save_slew_mark(label, derive_clock_id(), clock_state)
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
    start_us: int,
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
    if magic != _MAGIC or version not in (2, FORMAT_VERSION):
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
    flash = _mount_flash(device, rng, start_us)
    device.write_inherited_count(flash.cell_count)
    flash.fork_series(rng, b"", is_reassigned=True)
    return flash


def _validate_error_bound(path: Path, error_bound: float, installation: Installation) -> None:
    if error_bound != installation.error_bound:
        raise InvalidInputError(
            f"{path}: the flash has samples with error_bound {error_bound}, not "
            f"{installation.error_bound}; use a new file"
        )
