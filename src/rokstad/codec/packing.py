"""Byte-aligned symbol format of replicated blocks: LEB128 of zigzag-coded differences.

Differences wrap modulo 2**64, and the first symbol is a difference from zero.
"""

from collections.abc import Sequence

import numpy as np

from rokstad.arrays import ByteArray, IntArray, allocation_free_kernel, inline_kernel, kernel
from rokstad.codec.quantizer import MISSING

MAX_SYMBOL_BYTES = 10


@allocation_free_kernel
def write_symbols(symbols: IntArray, output: ByteArray) -> int:
    """Write the payload of a block to the start of `output`, and return its size."""
    size = previous = 0
    for symbol in symbols:
        difference = symbol - previous
        previous = symbol
        value = np.uint64((difference << 1) ^ (difference >> 63))
        while value >= np.uint64(0x80):
            output[size] = (value & np.uint64(0x7F)) | np.uint64(0x80)
            value >>= np.uint64(7)
            size += 1
        output[size] = value
        size += 1
    return size


@inline_kernel
def _read_difference(data: bytes, offset: int, end: int) -> tuple[int, int]:
    """Return the difference at `offset` and the offset after it, or `end + 1` if it is cut off."""
    value = shift = 0
    for index in range(offset, end):
        value |= (data[index] & 0x7F) << (shift & 63)
        shift += 7
        if data[index] < 0x80:
            return ((value >> 1) & 0x7FFF_FFFF_FFFF_FFFF) ^ -(value & 1), index + 1
    return 0, end + 1


@kernel
def _unpack_symbols(data: bytes, payload_sizes: IntArray) -> IntArray:
    symbols = np.empty(len(data), np.int64)
    count = end = 0
    for payload_size in payload_sizes:
        symbol, offset, end = 0, end, end + payload_size
        while offset < end:
            difference, offset = _read_difference(data, offset, end)
            symbols[count] = symbol = symbol + difference
            count += offset <= end
    return symbols[:count]


@allocation_free_kernel
def find_symbol_range(payload: bytes) -> tuple[int, int]:
    """Return the least and the greatest symbol but `MISSING`, or an empty range without one."""
    minimum, maximum, symbol, offset = MISSING, -MISSING, 0, 0
    while offset < len(payload):
        difference, offset = _read_difference(payload, offset, len(payload))
        symbol += difference
        if symbol != MISSING:
            minimum, maximum = min(minimum, symbol), max(maximum, symbol)
    return minimum, maximum


def pack_symbols(symbols: IntArray) -> bytes:
    """Return the payload of a block."""
    output = np.empty(MAX_SYMBOL_BYTES * len(symbols), np.uint8)
    return output[: write_symbols(np.ascontiguousarray(symbols), output)].tobytes()


def unpack_symbols(payloads: Sequence[bytes]) -> IntArray:
    """Return the concatenated symbols of `payloads`."""
    sizes = np.fromiter(map(len, payloads), np.int64, len(payloads))
    return _unpack_symbols(b"".join(payloads), sizes)
