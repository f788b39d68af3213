"""The interface of a NOR flash chip, and an implementation in memory."""

import zlib
from typing import Protocol

# The unit of an erase.
SECTOR_BYTES = 4096
# The value of each byte after an erase.
ERASED_BYTE = b"\xff"
# The content of a sector after an erase.
ERASED_SECTOR = ERASED_BYTE * SECTOR_BYTES
# The size of a stored checksum, which is little-endian.
CHECKSUM_BYTES = 4
# The top bit of a checksum is zero, so erased bytes never match.
CHECKSUM_MASK = 0x7FFF_FFFF


def compute_checksum(data: bytes) -> bytes:
    """Return the low 31 bits of the CRC-32 of `data`."""
    return (zlib.crc32(data) & CHECKSUM_MASK).to_bytes(CHECKSUM_BYTES, "little")


def clear_bits(stored: bytes, data: bytes) -> bytes:
    """Return the result of programming `data` over `stored`, which has the same length."""
    return (int.from_bytes(stored) & int.from_bytes(data)).to_bytes(len(data))


class NorDevice(Protocol):
    """A completed call is durable. A power loss applies any subset of a call's bit changes.

    No byte range crosses the end of its sector.
    """

    def read_bytes(self, sector: int, offset: int, size: int) -> bytes:
        """Return `size` bytes from `offset`."""

    def program_bytes(self, sector: int, offset: int, data: bytes) -> None:
        """Clear the bits from `offset` that are zero in `data`."""

    def erase_sector(self, sector: int) -> None:
        """Set every bit of `sector`."""

    def discard_sector(self, sector: int) -> None:
        """Declare the content of `sector` obsolete. The device may keep or erase it."""

    def overwrite_bytes(self, sector: int, offset: int, data: bytes) -> None:
        """Replace the bytes from `offset`. No chip can, so only a file's marks need this."""


class MemoryDevice:
    """The chip of a simulated sensor. It allocates only the programmed prefix of each sector."""

    __slots__ = ("_sectors",)

    def __init__(self) -> None:
        self._sectors: dict[int, bytes] = {}

    def read_bytes(self, sector: int, offset: int, size: int) -> bytes:
        """Return `size` bytes from `offset`."""
        content = self._sectors.get(sector, ERASED_SECTOR)
        return content[offset : offset + size].ljust(size, ERASED_BYTE)

    def program_bytes(self, sector: int, offset: int, data: bytes) -> None:
        """Clear the bits from `offset` that are zero in `data`."""
        content = self._sectors.get(sector, b"")
        if len(content) <= offset:
            self._sectors[sector] = content.ljust(offset, ERASED_BYTE) + data
        else:
            end = offset + len(data)
            data = clear_bits(content[offset:end].ljust(len(data), ERASED_BYTE), data)
            self._sectors[sector] = content[:offset] + data + content[end:]

    def erase_sector(self, sector: int) -> None:
        """Set every bit of `sector`, and release its memory."""
        self._sectors.pop(sector, None)

    discard_sector = erase_sector

    def overwrite_bytes(self, sector: int, offset: int, data: bytes) -> None:
        """Replace the bytes from `offset`."""
        content = self._sectors.get(sector, b"").ljust(offset, ERASED_BYTE)
        self._sectors[sector] = content[:offset] + data + content[offset + len(data) :]
