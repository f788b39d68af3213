"""A ring of fixed-size records in NOR flash, which spreads erases evenly over its sectors.

A slot holds two copies of: a sequence number, the record, and the checksum of both. A record
exists if either copy is intact, so a write is atomic and a flipped bit changes nothing.
"""

from collections.abc import Iterator

from rokstad.sensor.nor import (
    CHECKSUM_BYTES,
    ERASED_BYTE,
    ERASED_SECTOR,
    SECTOR_BYTES,
    NorDevice,
    compute_checksum,
)

# A little-endian sequence number of this size lasts 136 years at one record per second.
_SEQUENCE_BYTES = 4


class Journal:
    """Records of `record_bytes` in `sectors`. Call `recover_record` first, unless all are erased.

    Without `keeps_history`, only the newest record is needed.
    """

    __slots__ = ("_copy_bytes", "_device", "_keeps_history", "_sectors", "_sequence", "_slot")

    def __init__(
        self, device: NorDevice, sectors: range, record_bytes: int, *, keeps_history: bool = False
    ) -> None:
        self._device, self._sectors, self._keeps_history = device, sectors, keeps_history
        self._copy_bytes = _SEQUENCE_BYTES + record_bytes + CHECKSUM_BYTES
        # The sequence number and the slot index of the next record.
        self._sequence = self._slot = 0

    def recover_record(self) -> bytes | None:
        """Find the next free slot, and return the newest record if there is one."""
        newest = max(self._scan_slots(), default=None)
        if newest is None:
            return None
        sequence, slot, record = newest
        self._sequence, self._slot = sequence + 1, slot + 1
        # Skip the slots of interrupted writes. The first slot of a sector follows an erase.
        while True:
            index, offset = self._locate_slot()
            data = self._device.read_bytes(self._sectors[index], offset, 2 * self._copy_bytes)
            if offset == 0 or not data.strip(ERASED_BYTE):
                return record
            self._slot += 1

    def iterate_records(self) -> Iterator[bytes]:
        """Yield the intact records, in no particular order."""
        return (record for _, _, record in self._scan_slots())

    def find_record(self, depth: int) -> bytes | None:
        """Return the record that precedes the newest by `depth`, if it is intact."""
        sequence = self._sequence - 1 - depth
        return next((record for each, _, record in self._scan_slots() if each == sequence), None)

    def append_record(self, record: bytes) -> None:
        """Write `record`. When a sector is full, the one with the oldest records is erased."""
        index, offset = self._locate_slot()
        if offset == 0:
            self._device.erase_sector(self._sectors[index])
        body = self._sequence.to_bytes(_SEQUENCE_BYTES, "little") + record
        self._device.program_bytes(
            self._sectors[index], offset, 2 * (body + compute_checksum(body))
        )
        if offset == 0 and self._slot and not self._keeps_history:
            self._device.discard_sector(self._sectors[index - 1])
        self._sequence += 1
        self._slot += 1

    def _locate_slot(self) -> tuple[int, int]:
        """Return the next slot's index into the sectors, and its byte offset."""
        slot_bytes = 2 * self._copy_bytes
        index, slot = divmod(self._slot, SECTOR_BYTES // slot_bytes)
        return index % len(self._sectors), slot * slot_bytes

    def _scan_slots(self) -> Iterator[tuple[int, int, bytes]]:
        """Yield the sequence number, slot index and record of each slot with an intact copy."""
        size = self._copy_bytes
        slot_count = SECTOR_BYTES // (2 * size)
        for index, sector in enumerate(self._sectors):
            content = self._device.read_bytes(sector, 0, SECTOR_BYTES)
            if content == ERASED_SECTOR:
                continue
            for slot in range(slot_count):
                for offset in (2 * slot * size, (2 * slot + 1) * size):
                    body = content[offset : offset + size - CHECKSUM_BYTES]
                    if content.startswith(compute_checksum(body), offset + len(body)):
                        sequence = int.from_bytes(body[:_SEQUENCE_BYTES], "little")
                        yield sequence, index * slot_count + slot, body[_SEQUENCE_BYTES:]
                        break
