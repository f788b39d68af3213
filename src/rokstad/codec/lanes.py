"""The syndrome and increments that have arrived for one block, as the search reads them."""

from functools import cache

import numpy as np

from rokstad.arrays import ByteArray, IntArray, inline_kernel, kernel
from rokstad.codec.hash_tree import Layout, count_symbol_bits, get_targets

# Fields of increments[lane - 1, symbol]. Only the low BIT_COUNT bits of BITS belong to the symbol.
BIT_COUNT, BITS = range(2)
WORD_BYTES = 8


@inline_kernel
def read_word(lane: ByteArray, position: int) -> int:
    """Return at least 32 bits of a padded `lane`, from bit `position` on."""
    word = 0
    for index in range(WORD_BYTES):
        word |= np.int64(lane[np.uint64((position >> 3) + index)]).item() << 8 * index
    return word >> (position & 7)


def _pad_lane(bits: int, bit_count: int) -> ByteArray:
    return np.frombuffer(bytearray(bits.to_bytes(bit_count // 8 + WORD_BYTES, "little")), np.uint8)


@kernel
def _split_bits(lane: ByteArray, targets: IntArray) -> IntArray:
    fields = np.zeros((1, targets.size, 2), np.int64)
    position = 0
    for index in range(targets.size):
        count = count_symbol_bits(targets, index, position, 0, 0)
        fields[0, index, BIT_COUNT], fields[0, index, BITS] = count, read_word(lane, position)
        position += count
    return fields


@cache
def get_no_increments(length: int) -> IntArray:
    """Return the `increments` of a block that has only its syndrome."""
    return np.empty((0, length, 2), np.int64)


class Lanes:
    """`syndrome` is lane 0, and `increments` are the others."""

    __slots__ = ("bit_count", "increments", "layout", "syndrome", "targets")

    def __init__(self, syndrome: int, layout: Layout, length: int) -> None:
        self.layout, self.bit_count = layout, layout.bit_count
        self.targets = get_targets(length, layout.bit_count, layout.profile)
        self.syndrome = _pad_lane(syndrome, layout.bit_count)
        self.increments = get_no_increments(length)

    def add_increment(self, bits: int, bit_count: int, profile: int) -> None:
        """Append the next lane."""
        targets = get_targets(len(self.targets), bit_count, profile)
        lane = _split_bits(_pad_lane(bits, bit_count), targets)
        self.increments = np.concatenate([self.increments, lane])
        self.bit_count += bit_count

    def estimate_symbol_bits(self) -> IntArray:
        """Return the bits per symbol over all lanes, if the block's activity is even."""
        bit_counts: IntArray = self.increments[:, :, BIT_COUNT].sum(axis=0) + self.targets
        bit_counts[1:] -= self.targets[:-1]
        return bit_counts
