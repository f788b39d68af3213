"""The symbols from which the next self-contained blocks of a link can continue."""

from typing import Annotated

import numpy as np

from rokstad.arrays import IntArray, allocation_free_kernel
from rokstad.structs import compiled_struct

# A sensor's live blocks, its backlog and its urgent blocks each need up to two.
_MAX_ANCHORS = 6
# Fields of an anchor: the second after its symbol, and that symbol.
_SECOND, _SYMBOL = range(2)


@compiled_struct
class Anchors:
    """Keeps a block's last symbol and the one before its last boundary, until they are passed.

    The boundaries of an address are congruent to its entry in `phases`.
    """

    # [address, anchor, field], oldest first, and their number by address.
    _anchors: Annotated[IntArray, 3]
    _counts: IntArray
    _phases: IntArray
    _block_length: int

    def __init__(self, phases: list[int], block_length: int) -> None:
        self._phases, self._block_length = np.array(phases, np.int64), block_length
        self._anchors = np.zeros((len(phases), _MAX_ANCHORS + 2, 2), np.int64)
        self._counts = np.zeros(len(phases), np.int64)

    @allocation_free_kernel
    def record_symbols(self, address: int, start: int, symbols: IntArray) -> None:
        """Note verified `symbols`."""
        anchors, count, end = self._anchors[address], self._counts[address], start + len(symbols)
        self._counts[address], remaining_count = 0, count
        for index in range(count):
            second = anchors[index, _SECOND]
            if start - self._block_length < second < end or remaining_count > _MAX_ANCHORS:
                remaining_count -= 1
            else:
                self._set_anchor(address, second, anchors[index, _SYMBOL])
        boundary = end - (end - self._phases[address]) % self._block_length
        if start < boundary < end:
            self._set_anchor(address, boundary, symbols[boundary - start - 1])
        if start < end:
            self._set_anchor(address, end, symbols[-1])

    @allocation_free_kernel
    def get_previous(self, address: int, start: int) -> int | None:
        """Return the symbol before the second `start`, if it is known."""
        index = self._find_anchor(address, start)
        if index == self._counts[address]:
            return None
        return int(self._anchors[address, index, _SYMBOL])

    def _find_anchor(self, address: int, second: int) -> int:
        index = 0
        while index < self._counts[address] and self._anchors[address, index, _SECOND] != second:
            index += 1
        return index

    def _set_anchor(self, address: int, second: int, symbol: int) -> None:
        index = self._find_anchor(address, second)
        anchor = self._anchors[address, index]
        anchor[_SECOND], anchor[_SYMBOL] = second, symbol
        self._counts[address] = max(self._counts[address], index + 1)
