"""The symbols from which the next self-contained blocks of a link can continue."""

from collections import defaultdict

from rokstad.arrays import IntArray
from rokstad.protocol.schedule import BlockGrid

# A sensor's live blocks, its backlog and its urgent blocks each need up to two.
_MAX_ANCHORS = 6


class Anchors:
    """Keeps a block's last symbol and the one before its last boundary, until they are passed."""

    def __init__(self, grid: BlockGrid) -> None:
        self._grid = grid
        # By address and by the second after it.
        self._symbols: dict[int, dict[int, int]] = defaultdict(dict)

    def record_symbols(self, address: int, start: int, symbols: IntArray) -> None:
        """Note verified `symbols`."""
        anchors, end = self._symbols[address], start + len(symbols)
        oldest = start - self._grid.block_length
        for second in list(anchors):
            if oldest < second < end or len(anchors) > _MAX_ANCHORS:
                del anchors[second]
        if start < (boundary := self._grid.get_boundary(address, end)) < end:
            anchors[boundary] = symbols.item(boundary - start - 1)
        if start < end:
            anchors[end] = symbols.item(-1)

    def get_previous(self, address: int, start: int) -> int | None:
        """Return the symbol before the second `start`, if it is known."""
        return self._symbols[address].get(start)
