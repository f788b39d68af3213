"""Divides a frame's cells among its seconds, since no packet can cross a second."""

from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate

from msgspec.structs import replace

from rokstad.collector import tuning
from rokstad.protocol.grants import Grant, GrantKind, get_min_size
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.schedule import Airtime

# These packets can have any size, and more bytes make another packet less likely.
_FILLED_KINDS = (GrantKind.SYNDROME, GrantKind.INCREMENT, GrantKind.CONTINUATION)
# A bin is filled from the earliest items that fit it and this many more, if they suffice.
_LOOKAHEAD_ITEMS = 4


def assign_bins(sizes: Sequence[int], capacities: Sequence[int]) -> list[int] | None:
    """Return the bin of each item such that the bins have similar slack, or None if that fails.

    Each bin in turn takes the subset that is nearest to its share, and prefers the earlier items.
    """
    bins, remaining = [0] * len(sizes), list(range(len(sizes)))
    slack = sum(capacities) - sum(sizes)
    for bin_index, capacity in enumerate(capacities):
        # Bit `n` of `totals[k]` is set if some of the first `k` remaining items sum to `n`.
        item_sizes = (sizes[index] for index in remaining)
        totals = list(accumulate(item_sizes, lambda bits, size: bits | bits << size, initial=1))
        target = capacity - slack // (len(capacities) - bin_index)
        # A later item would overtake the blocks that predict it.
        fitting_count = bisect_right(totals, capacity + 1, key=int.bit_length)
        for bits in (totals[min(fitting_count + _LOOKAHEAD_ITEMS, len(remaining))], totals[-1]):
            candidates = [n for n in range(max(capacity - slack, 0), capacity + 1) if bits >> n & 1]
            if candidates:
                break
        else:
            return None
        total = min(candidates, key=lambda each: abs(each - target))
        slack -= capacity - total
        for at in reversed(range(len(remaining))):
            if not totals[at] >> total & 1:
                total -= sizes[remaining[at]]
                bins[remaining.pop(at)] = bin_index
    return bins


def fill_second(grants: Sequence[Grant], free_us: int, airtime: Airtime) -> list[Grant] | None:
    """Return `grants` with the sizes that take all of `free_us`, or None if they need far more."""
    filled, rest_us = [], free_us - sum(airtime.get_cell(grant.size) for grant in grants)
    total_size = sum(grant.size for grant in grants if grant.terms.kind in _FILLED_KINDS)
    for grant in grants:
        size = grant.size
        if grant.terms.kind in _FILLED_KINDS:
            # A cell is rounded up to a microsecond.
            byte_count = (rest_us - 1) * airtime.budget.bytes_per_second // MICROSECONDS
            change = min(byte_count * size // total_size, int(size * tuning.FILL_SHARE))
            size = max(size + max(change, -(size // 8)), get_min_size(grant.terms))
            size, total_size = min(size, airtime.max_size), total_size - grant.size
            rest_us -= airtime.get_cell(size) - airtime.get_cell(grant.size)
        filled.append(replace(grant, size=size))
    return filled if rest_us >= 0 else None
