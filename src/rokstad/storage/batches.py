"""Blocks in columns, so that a replica stores them without running Python code per block.

The owner validates and packs its blocks once. The same bytes are sent to each replica and appended
to its log, and are next examined by array operations over many batches.
"""

import struct
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple, Self, cast

import msgspec
import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.packing import unpack_symbols
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES
from rokstad.protocol.records import Block, Record
from rokstad.protocol.streams import MIN_BRANCH_ID, get_address
from rokstad.storage.coverage import HOUR_SECONDS, MAX_SECOND, MIN_SECOND, SensorRange

ADDRESS_MASK_BITS = 63

_ADDRESS_BITS = [1 << (address % ADDRESS_MASK_BITS) for address in range(MAX_LINK_ADDRESSES)]
_HEADER = struct.Struct("<HqII")
_HEADER_TYPE = np.dtype([("address", "<u2"), ("start", "<i8"), ("length", "<u4"), ("size", "<u4")])
HEADER_BYTES = _HEADER.size
# Each symbol of a payload has exactly one byte without the continuation bit.
_CONTINUATION_BYTES = bytes(range(0x80, 0x100))


class BlockBatch(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=5):
    """Valid blocks that intersect an hour. The batch provides only their seconds within it.

    `start`, `end` and `address_mask` bound the blocks. `headers` has a `_HEADER` per block.
    A block's `stream_id` is the address in its header plus `id_offset`.
    """

    hour: int
    start: int
    end: int
    address_mask: int
    headers: bytes
    payloads: bytes
    id_offset: int = 0


PackedRecord = Record | BlockBatch


def compute_address_mask(stream_ids: Iterable[int]) -> int:
    """Return a one-hash Bloom filter of the addresses of `stream_ids`."""
    return sum({_ADDRESS_BITS[get_address(each)] for each in stream_ids})


def pack_records(records: Iterable[PackedRecord]) -> list[PackedRecord]:
    """Replace the blocks among `records` by a batch per hour. Raise `ValueError` if invalid."""
    packed: list[PackedRecord] = []
    groups: dict[tuple[int, int], list[Block]] = defaultdict(list)
    for record in records:
        if type(record) is not Block:
            packed.append(record)
            continue
        stream_id, start, end = record.stream_id, record.start, record.end
        id_offset = stream_id - stream_id % MAX_LINK_ADDRESSES
        is_valid_id = not id_offset or MIN_BRANCH_ID <= id_offset < 2 * MIN_BRANCH_ID
        if not (is_valid_id and MIN_SECOND <= start <= end <= MAX_SECOND):
            raise ValueError(f"block is out of range: {stream_id=}, {start=}, {end=}")
        payload = record.payload
        symbol_count = len(
            payload if payload.isascii() else payload.translate(None, _CONTINUATION_BYTES)
        )
        if symbol_count != end - start:
            raise ValueError(f"payload must hold {end - start} symbols, got {symbol_count}")
        hour = start - start % HOUR_SECONDS
        while hour < end:
            groups[hour, id_offset].append(record)
            hour += HOUR_SECONDS
    for (hour, id_offset), blocks in groups.items():
        packed.append(_pack_blocks(hour, id_offset, blocks))
    return packed


def unpack_records(records: Iterable[PackedRecord]) -> list[Record]:
    """Replace the batches among `records` by their blocks.

    A block that several batches have, because it crosses an hour, is returned once.
    """
    unpacked: list[Record] = []
    crossing: set[Block] = set()
    for record in records:
        if type(record) is not BlockBatch:
            unpacked.append(cast(Record, record))
            continue
        offset, payloads, hour = 0, record.payloads, record.hour
        for address, start, length, size in _HEADER.iter_unpack(record.headers):
            payload = payloads[offset : offset + size]
            block = Block(record.id_offset + address, start, start + length, payload)
            offset += size
            if start < hour or start + length > hour + HOUR_SECONDS:
                if block in crossing:
                    continue
                crossing.add(block)
            unpacked.append(block)
    return unpacked


def unpack_blocks(records: Iterable[PackedRecord]) -> list[Block]:
    """Return the blocks among `unpack_records(records)`."""
    return [record for record in unpack_records(records) if type(record) is Block]


def count_records(records: Iterable[PackedRecord]) -> int:
    """Return the number of `records`, with a batch counted as its blocks."""
    return sum(
        [len(each.headers) // HEADER_BYTES if type(each) is BlockBatch else 1 for each in records]
    )


class BlockTable(NamedTuple):
    """Blocks ordered by address and start. They may overlap.

    The rows of `columns` are the address, start, end, and the first and end index in `payloads`.
    """

    columns: IntArray
    payloads: bytes

    @classmethod
    def from_headers(
        cls, headers: bytes | bytearray, payloads: bytes = b"", id_offsets: IntArray | int = 0
    ) -> Self:
        """Parse the concatenated fields of batches. Only `unpack_symbols` needs `payloads`."""
        fields = np.frombuffer(headers, _HEADER_TYPE)
        addresses = fields["address"].astype(np.int64) + id_offsets
        starts, sizes = fields["start"], fields["size"]
        offsets = np.cumsum(sizes, dtype=np.int64)
        columns = np.stack([addresses, starts, starts + fields["length"], offsets - sizes, offsets])
        return cls(columns[:, np.lexsort((starts, addresses))], payloads)

    @classmethod
    def from_batches(cls, batches: Sequence[BlockBatch]) -> Self:
        """Return all blocks of `batches`."""
        headers = b"".join([batch.headers for batch in batches])
        id_offsets = np.array([batch.id_offset for batch in batches], np.int64)
        counts = np.array([len(batch.headers) // HEADER_BYTES for batch in batches], np.int64)
        payloads = b"".join([batch.payloads for batch in batches])
        return cls.from_headers(headers, payloads, id_offsets.repeat(counts))

    def select_addresses(self, addresses: Iterable[int]) -> "BlockTable":
        """Return the blocks of `addresses`."""
        return BlockTable(self.columns[:, np.isin(self.columns[0], list(addresses))], self.payloads)

    def list_runs(self) -> list[SensorRange]:
        """Return the ranges of the blocks, with consecutive blocks of a sensor as one range."""
        addresses, starts, ends = self.columns[:3]
        is_boundary = np.ones(addresses.size + 1, np.bool_)
        is_boundary[1:-1] = (addresses[1:] != addresses[:-1]) | (starts[1:] != ends[:-1])
        is_first, is_last = is_boundary[:-1], is_boundary[1:]
        columns = addresses[is_first].tolist(), starts[is_first].tolist(), ends[is_last].tolist()
        return list(zip(*columns, strict=True))

    def unpack_symbols(self) -> IntArray:
        """Return the concatenated symbols of `list_runs()`."""
        payloads, bounds = self.payloads, zip(*self.columns[3:].tolist(), strict=True)
        return unpack_symbols([payloads[first:end] for first, end in bounds])


def _pack_blocks(hour: int, id_offset: int, blocks: Sequence[Block]) -> BlockBatch:
    first_start, last_end, address_mask = MAX_SECOND, MIN_SECOND, 0
    headers, payloads = [], []
    for block in blocks:
        address, start, end, payload = (
            block.stream_id - id_offset,
            block.start,
            block.end,
            block.payload,
        )
        if start < first_start:
            first_start = start
        if end > last_end:
            last_end = end
        address_mask |= _ADDRESS_BITS[address]
        headers.append(_HEADER.pack(address, start, end - start, len(payload)))
        payloads.append(payload)
    return BlockBatch(
        hour, first_start, last_end, address_mask, b"".join(headers), b"".join(payloads), id_offset
    )
