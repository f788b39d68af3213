"""A ring of checksummed symbols in NOR flash, addressed by the count of earlier symbols.

A sector has the checksums of its 31 groups, and then their 16 cells each. A group's CRC starts
from the group's number, so cells from an earlier pass of the ring do not match. The CRC of the
incomplete last group is `open_crc`, which the caller stores with `next_index` after each write.
"""

import struct
from zlib import crc32

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.quantizer import OVERWRITTEN
from rokstad.sensor.nor import CHECKSUM_BYTES, CHECKSUM_MASK, ERASED_BYTE, SECTOR_BYTES, NorDevice

# A cell is a little-endian symbol XOR `_CELL_MASK`.
_CELL_BYTES = 8
# Any cell can be programmed to zero, which is then OVERWRITTEN. An erased cell is no symbol.
_CELL_MASK = np.array(OVERWRITTEN, "<i8")
# The cells under one checksum, and so the readings that a flipped bit costs.
GROUP_CELLS = 16
# The size of a group's cells.
_GROUP_BYTES = GROUP_CELLS * _CELL_BYTES
# The groups that fit a sector with their checksums.
_SECTOR_GROUPS = SECTOR_BYTES // (_GROUP_BYTES + CHECKSUM_BYTES)
# The cells of a sector.
SECTOR_CELLS = _SECTOR_GROUPS * GROUP_CELLS
# The byte offset of a sector's first cell.
_CELLS_OFFSET = _SECTOR_GROUPS * CHECKSUM_BYTES


def count_ring_sectors(capacity: int) -> int:
    """Return the number of sectors that hold `capacity` cells while one of them is erased."""
    return -(-capacity // SECTOR_CELLS) + 1


class CellRing:
    """The cells in `sectors`. A cell that fails its checksum is read as OVERWRITTEN."""

    __slots__ = ("_device", "_sectors", "next_index", "open_crc")

    def __init__(self, device: NorDevice, sectors: range, next_index: int, open_crc: int) -> None:
        self._device, self._sectors = device, sectors
        self.next_index, self.open_crc = next_index, open_crc

    def write_symbols(self, symbols: IntArray) -> int:
        """Append the prefix of `symbols` that fits the current sector, and return its length."""
        part = symbols[: SECTOR_CELLS - self.next_index % SECTOR_CELLS]
        self._write_cells((part ^ _CELL_MASK).tobytes())
        return len(part)

    def read_symbols(self, start: int, end: int) -> IntArray:
        """Return the symbols with the indices `[start, end)`, where `end <= next_index`."""
        data = b""
        while start < end:
            stop = min(end, start - start % SECTOR_CELLS + SECTOR_CELLS)
            data += self._read_cells(start, stop)
            start = stop
        symbols: IntArray = np.frombuffer(data, np.int64) ^ _CELL_MASK
        return symbols

    def complete_write(self) -> bool:
        """Append the cells of a write that a power loss interrupted. Return False if none exist.

        A checksum is programmed after its cells, so a group that has any part of one is complete.
        Other cells may be partly programmed, and become OVERWRITTEN.
        """
        sector, cell = self._locate_cell(self.next_index)
        if cell == 0:
            return False
        offset, group = _CELLS_OFFSET + cell * _CELL_BYTES, cell // GROUP_CELLS
        cell_count = self._count_programmed(sector, offset, _CELL_BYTES, SECTOR_CELLS - cell)
        if cell_count == 0:
            return False
        group_count = self._count_programmed(
            sector, group * CHECKSUM_BYTES, CHECKSUM_BYTES, _SECTOR_GROUPS - group
        )
        end_group = min(group + group_count, (cell + cell_count) // GROUP_CELLS)
        intact_count = max(0, end_group * GROUP_CELLS - cell)
        data = self._device.read_bytes(sector, offset, intact_count * _CELL_BYTES)
        self._write_cells(data.ljust(cell_count * _CELL_BYTES, b"\0"))
        return True

    def _locate_cell(self, index: int) -> tuple[int, int]:
        """Return the sector of the cell `index`, and the cell's index within it."""
        sector_count, cell = divmod(index, SECTOR_CELLS)
        return self._sectors[sector_count % len(self._sectors)], cell

    def _count_programmed(self, sector: int, offset: int, size: int, limit: int) -> int:
        """Count the items of `size` bytes from `offset` to the first erased one, up to `limit`."""
        for count in range(limit):
            if self._device.read_bytes(sector, offset + count * size, size) == ERASED_BYTE * size:
                return count
        return limit

    def _write_cells(self, data: bytes) -> None:
        sector, cell = self._locate_cell(self.next_index)
        if cell == 0:
            self._device.erase_sector(sector)
        self._device.program_bytes(sector, _CELLS_OFFSET + cell * _CELL_BYTES, data)
        group, crc, start, checksums = self.next_index // GROUP_CELLS, self.open_crc, 0, []
        first_end = _GROUP_BYTES - cell % GROUP_CELLS * _CELL_BYTES
        for end in range(first_end, len(data) + 1, _GROUP_BYTES):
            checksums.append(crc32(data[start:end], crc) & CHECKSUM_MASK)
            crc = group = group + 1
            start = end
        if checksums:
            packed = struct.pack(f"<{len(checksums)}I", *checksums)
            self._device.program_bytes(sector, cell // GROUP_CELLS * CHECKSUM_BYTES, packed)
        self.open_crc = crc32(data[start:], crc)
        self.next_index += len(data) // _CELL_BYTES

    def _read_cells(self, start: int, end: int) -> bytes:
        """Return the cells `[start, end)` of one sector, with zeros for each damaged group."""
        group, skipped_count = divmod(start, GROUP_CELLS)
        sector, cell = self._locate_cell(start - skipped_count)
        size = (min(end + -end % GROUP_CELLS, self.next_index) - group * GROUP_CELLS) * _CELL_BYTES
        data = self._device.read_bytes(sector, _CELLS_OFFSET + cell * _CELL_BYTES, size)
        complete_count = size // _GROUP_BYTES
        packed = self._device.read_bytes(
            sector, cell // GROUP_CELLS * CHECKSUM_BYTES, complete_count * CHECKSUM_BYTES
        )
        checksums = struct.unpack(f"<{complete_count}I", packed)
        if size % _GROUP_BYTES:
            checksums += (self.open_crc & CHECKSUM_MASK,)
        offset = 0
        for number, checksum in enumerate(checksums, group):
            cells = data[offset : offset + _GROUP_BYTES]
            if crc32(cells, number) & CHECKSUM_MASK != checksum:
                data = data[:offset] + bytes(len(cells)) + data[offset + _GROUP_BYTES :]
            offset += _GROUP_BYTES
        return data[skipped_count * _CELL_BYTES : (skipped_count + end - start) * _CELL_BYTES]
