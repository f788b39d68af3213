"""The destination of a read, which the log and the archive both fill."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Sequence
from itertools import accumulate
from operator import itemgetter

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.quantizer import ABSENT
from rokstad.storage.batches import BlockTable
from rokstad.storage.coverage import HOUR_SECONDS, MIN_SECOND, SensorRange, split_range
from rokstad.storage.errors import DamagedDataError

MAX_READ_SYMBOLS = 1 << 24


class ReadBuffer:
    """The concatenated symbols of `ranges`. Seconds before `horizon` stay `ABSENT`.

    Overlapping blocks hold the same verified symbols, so the order of the fills is irrelevant.
    """

    def __init__(self, ranges: Sequence[SensorRange], horizon: int = MIN_SECOND) -> None:
        symbol_count = sum(max(end - start, 0) for _, start, end in ranges)
        if symbol_count > MAX_READ_SYMBOLS:
            raise ValueError(f"ranges must span at most {MAX_READ_SYMBOLS} s, got {symbol_count}")
        self.symbols: IntArray = np.full(symbol_count, ABSENT, np.int64)
        # (start, end, index in `symbols` minus second), by hour and address.
        self.targets: dict[int, dict[int, list[tuple[int, int, int]]]] = defaultdict(dict)
        offset = 0
        for address, start, end in ranges:
            for part_start, part_end in split_range(max(start, horizon), end):
                addresses = self.targets[part_start - part_start % HOUR_SECONDS]
                addresses.setdefault(address, []).append((part_start, part_end, offset - start))
            offset += max(end - start, 0)
        # The running maximum of the ends of each sorted list of several targets, which may overlap.
        self._max_ends: dict[tuple[int, int], list[int]] = {}
        for hour, addresses in self.targets.items():
            for address, parts in addresses.items():
                if len(parts) > 1:
                    parts.sort()
                    self._max_ends[hour, address] = list(accumulate(map(itemgetter(1), parts), max))

    def fill_runs(self, hour: int, runs: Sequence[SensorRange], symbols: IntArray) -> None:
        """Copy the requested seconds of `hour` from the concatenated `symbols` of `runs`."""
        targets = self.targets[hour]
        # A copy between arrays would release the GIL for each run, and wait for the event loop.
        source, destination = symbols.data, self.symbols.data
        offset = 0
        for address, run_start, run_end in runs:
            parts = targets.get(address, [])
            if len(parts) > 1:
                first = bisect_right(self._max_ends[hour, address], run_start)
                parts = parts[first : bisect_left(parts, (run_end,))]
            for target_start, target_end, shift in parts:
                start, end = max(run_start, target_start), min(run_end, target_end)
                if start < end:
                    first = offset + start - run_start
                    destination[start + shift : end + shift] = source[first : first + end - start]
            offset += run_end - run_start

    def fill_blocks(self, hour: int, blocks: BlockTable) -> None:
        """Copy the requested seconds of `hour` from `blocks`."""
        matches = blocks.select_addresses(self.targets[hour])
        self.fill_runs(hour, matches.list_runs(), matches.unpack_symbols())


def require_complete(symbols: IntArray, link: str) -> IntArray:
    """Return `symbols`, read from covered ranges, or raise if their coverage has since shrunk."""
    if (symbols == ABSENT).any():
        raise DamagedDataError(f"readings of {link=} were removed during the read")
    return symbols
