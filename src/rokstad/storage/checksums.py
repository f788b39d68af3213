"""CRC-32 protection of stored values and files."""

import errno
import functools
import io
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, TypeVar

import msgspec

from rokstad.storage.errors import (
    DamagedDataError,
    StorageError,
    UnsupportedFormatError,
    translate_os_errors,
)
from rokstad.storage.files import evict_cached_pages

EXTENT_BYTES = 1 << 15

_CHECKSUM_BYTES = 4
# The CRC-32 of any data that is followed by its own.
_CRC_RESIDUE = 0x2144DF1C
# A gap of this size, such as the rest of a tile, is read in less time than another call takes.
_MAX_SKIPPED_BYTES = 1 << 17
# Other errors, such as EMFILE or EACCES, say nothing about the data.
_DAMAGE_ERRNOS = (errno.ENOENT, errno.EIO, errno.EBADMSG)
# The number of consecutive failures with EIO after which a read counts as a media error.
_READ_ATTEMPT_COUNT = 3

_Value = TypeVar("_Value")


class FileChecksums(msgspec.Struct, frozen=True):
    """A file's size, and the CRC-32 of each `EXTENT_BYTES` of it."""

    size: int
    extents: list[int]


def append_checksum(data: bytes) -> bytes:
    """Return `data` followed by its little-endian CRC-32."""
    return data + zlib.crc32(data).to_bytes(_CHECKSUM_BYTES, "little")


def strip_checksum(frame: bytes) -> bytes:
    """Return the non-empty data in `frame`, or raise `DamagedDataError`."""
    data = frame[:-_CHECKSUM_BYTES]
    if not data or zlib.crc32(data) != int.from_bytes(frame[-_CHECKSUM_BYTES:], "little"):
        raise DamagedDataError(f"checksum mismatch in a value of {len(frame)} bytes")
    return data


def encode_document(version: int, value: object) -> bytes:
    """Return `[version, value]` as MessagePack with a checksum."""
    return append_checksum(msgspec.msgpack.encode((version, value)))


def write_document(path: Path, version: int, value: object) -> None:
    """Write the result of `encode_document`. The file is not synced."""
    path.write_bytes(encode_document(version, value))


def read_document(path: Path, expected_version: int, value_type: type[_Value]) -> _Value:
    """Return the value that `write_document` wrote. `value_type` must fit earlier versions too."""
    with open_stored_file(path) as file:
        frame = file.read()
    return decode_document(frame, path, expected_version, value_type)


def decode_document(
    frame: bytes, origin: Path | str, expected_version: int, value_type: type[_Value]
) -> _Value:
    """Return the value of `encode_document`. An error's message names `origin`."""
    try:
        version, value = msgspec.msgpack.decode(strip_checksum(frame), type=tuple[int, msgspec.Raw])
        if not 1 <= version <= expected_version:
            raise UnsupportedFormatError(origin, version, expected_version)
        return msgspec.msgpack.decode(value, type=value_type)
    except (DamagedDataError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DamagedDataError(f"{origin}: {error}") from error


@contextmanager
def open_stored_file(path: Path) -> Iterator[BinaryIO]:
    """Open a file that must exist. Its absence and media errors raise `DamagedDataError`.

    An I/O error is a media error only if it repeats while another file of the directory is
    readable. If none is, the disk is unavailable, which raises `StorageError`.
    """
    with translate_os_errors():
        try:
            with _RetryingReader(_retry_read(path, lambda: path.open("rb", buffering=0))) as file:
                yield file
        except OSError as error:
            if error.errno in _DAMAGE_ERRNOS:
                raise DamagedDataError(f"{path}: {error.strerror}") from error
            raise


class _RetryingReader(io.BufferedReader):
    def read(self, size: int | None = -1, /) -> bytes:
        offset, read_bytes = self.tell(), super().read

        def read_from_offset() -> bytes:
            self.seek(offset)
            return read_bytes(size)

        return _retry_read(self.name, read_from_offset)


def _retry_read(path: Path | str, read_value: Callable[[], _Value]) -> _Value:
    for _ in range(_READ_ATTEMPT_COUNT - 1):
        try:
            return read_value()
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            if _is_disk_unavailable(Path(path)):
                raise StorageError(f"{path} and the files beside it: {error.strerror}") from error
    return read_value()


def _is_disk_unavailable(path: Path) -> bool:
    """Return whether `path` has non-empty siblings, and none of them can be read."""
    siblings = [
        each
        for each in path.parent.iterdir()
        if each != path and each.is_file() and each.stat().st_size
    ]
    for sibling in siblings:
        with suppress(OSError), sibling.open("rb") as file:
            evict_cached_pages(file)
            file.read(1)
            return False
    return bool(siblings)


def compute_file_checksums(path: Path) -> FileChecksums:
    """Read the whole file, from the disk and not the page cache where the platform allows."""
    with open_stored_file(path) as file:
        evict_cached_pages(file)
        extents = [zlib.crc32(extent) for extent in iter(lambda: file.read(EXTENT_BYTES), b"")]
        return FileChecksums(file.tell(), extents)


def read_verified_ranges(
    file: BinaryIO, checksums: FileChecksums, ranges: Sequence[Sequence[int]]
) -> list[memoryview]:
    """Return the bytes of each sorted `(start, end)` of `file`, or raise `DamagedDataError`.

    Nearby ranges share a read, and all share one computation of a CRC. Each such call releases
    the GIL, and regaining it from another thread takes longer than checking an extent.
    """
    parts: list[memoryview] = []
    extents: dict[int, memoryview] = {}
    while len(parts) < len(ranges):
        first = last = len(parts)
        while last + 1 < len(ranges) and ranges[last + 1][0] - ranges[last][1] < _MAX_SKIPPED_BYTES:
            last += 1
        start, end = ranges[first][0] - ranges[first][0] % EXTENT_BYTES, ranges[last][1]
        file.seek(start)
        size = min(end + -end % EXTENT_BYTES, checksums.size) - start
        if len(data := memoryview(file.read(size))) != size:
            raise DamagedDataError(f"{file.name}: the file ends before offset {start + size}")
        for part_start, part_end in ranges[first : last + 1]:
            parts.append(data[part_start - start : part_end - start])
            for index in range(part_start // EXTENT_BYTES, -(-part_end // EXTENT_BYTES)):
                extents[index] = data[index * EXTENT_BYTES - start :][:EXTENT_BYTES]
    if not verify_extents(checksums, extents):
        raise DamagedDataError(f"{file.name}: checksum mismatch from offset {ranges[0][0]} on")
    return parts


def split_extents(data: bytes | memoryview, offset: int = 0) -> dict[int, memoryview]:
    """Return the extents of the `data` at an aligned `offset` of a file, by their index."""
    view = memoryview(data)
    return {
        (offset + start) // EXTENT_BYTES: view[start : start + EXTENT_BYTES]
        for start in range(0, len(data), EXTENT_BYTES)
    }


def verify_extents(checksums: FileChecksums, extents: Mapping[int, memoryview]) -> bool:
    """Return whether `extents`, by their index in the file, match `checksums`."""
    # An extent that is followed by its adjusted CRC leaves the running CRC at `_CRC_RESIDUE`.
    chain: list[bytes | memoryview] = []
    for index, extent in extents.items():
        checksum = checksums.extents[index] ^ _compute_crc_adjustment(len(extent))
        chain += extent, checksum.to_bytes(_CHECKSUM_BYTES, "little")
    return zlib.crc32(b"".join(chain), _CRC_RESIDUE) == _CRC_RESIDUE


@functools.lru_cache(maxsize=256)
def _compute_crc_adjustment(size: int) -> int:
    """Return the XOR of the CRCs of any `size` bytes from the values 0 and `_CRC_RESIDUE`."""
    return zlib.crc32(bytes(size)) ^ zlib.crc32(bytes(size), _CRC_RESIDUE)


class VerifiedFile(io.RawIOBase):
    """A view of `file` that returns only bytes that match `checksums`.

    Parquet's own checksums omit the page headers and the footer. With this view, the Parquet
    decoder never sees a damaged byte.
    """

    def __init__(self, file: BinaryIO, checksums: FileChecksums) -> None:
        self._file = file
        self._checksums = checksums
        self._position = 0

    def readable(self) -> bool:
        """Return True, as PyArrow requires."""
        return True

    def tell(self) -> int:
        """Return the offset of the next read."""
        return self._position

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        """Set the offset of the next read."""
        self._position = offset + (0, self._position, self._checksums.size)[whence]
        return self._position

    def read(self, size: int = -1) -> bytes:
        """Return up to `size` bytes, or raise `DamagedDataError`."""
        start, file_size = self._position, self._checksums.size
        end = file_size if size < 0 else min(start + size, file_size)
        [data] = read_verified_ranges(self._file, self._checksums, [(start, end)])
        self._position = end
        return bytes(data)
