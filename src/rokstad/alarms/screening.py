"""Tells the records that may cause an event from those that can wait for a batch.

It runs for every commit, in a process that has just woken up. There a NumPy call costs over ten
times as much as a compiled call without arrays, so it compares symbols and decodes nothing.
"""

from collections.abc import Callable, Container, Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from rokstad.codec.packing import find_symbol_range
from rokstad.codec.quantizer import INDEX_LIMIT, compute_step, reconstruct_values
from rokstad.protocol.records import Block, Envelope, NewestReading, Record
from rokstad.protocol.value_batches import ValueRecord


class RecordScreen(NamedTuple):
    """`symbol_ranges` has the least and the greatest normal symbol of each address.

    At one of `watched_addresses`, or if its record `is_late`, a normal symbol can matter too.
    """

    symbol_ranges: Sequence[tuple[int, int]] = ()
    watched_addresses: Container[int] = ()
    is_late: Callable[[ValueRecord], bool] = lambda _: True

    def may_cause_event(self, records: Iterable[Record]) -> bool:
        for record in records:
            if type(record) is Block:
                minimum, maximum = find_symbol_range(record.payload)
            elif type(record) is NewestReading:
                minimum = maximum = record.symbol
            elif type(record) is Envelope:
                minimum, maximum = record.minimum, record.maximum
            else:
                continue
            address = record.stream_id
            if address >= len(self.symbol_ranges) or address in self.watched_addresses:
                return True
            low, high = self.symbol_ranges[address]
            if minimum < low or maximum > high or self.is_late(record):
                return True
        return False


@lru_cache(maxsize=4096)
def compute_symbol_range(error_bound: float, lower: float, upper: float) -> tuple[int, int]:
    """Return the least and the greatest quantizer index whose value is in `(lower, upper)`."""
    step, limit = compute_step(error_bound), INDEX_LIMIT - 2
    indices = np.array([round(min(max(each / step, -limit), limit)) for each in (lower, upper)])
    first, last = reconstruct_values(indices, error_bound).tolist()
    return int(indices[0]) + (first <= lower), int(indices[1]) - (last >= upper)
