"""The expected on-air cost of a syndrome, and the size and profile that minimize it."""

import math
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from rokstad.arrays import FloatArray, allocation_free_kernel, shared_function
from rokstad.codec.hash_tree import (
    SCALED_PROFILE_COUNT,
    TAILS,
    TERMINAL_BITS,
    get_cumulative_weights,
)
from rokstad.collector import tuning
from rokstad.protocol.fields import get_min_packet_size
from rokstad.structs import compiled_tuple

# Up to this length, the margin for a block's fluctuations also serves the search.
SHORT_BLOCK_SYMBOLS = 60
# The part of the demand's spread that is the randomness of the search.
_SEARCH_SPREAD_BITS = 2.8
# The median is below the code length, since a failed search is repeated with more neighbours.
_DISCOUNT_BITS = 2.0
# A deviation from the ideal allocation costs little up to about this many bits.
_TOLERATED_BITS = 3.0
# Late bits still check early symbols, so this much of the margin ideally grows along the block.
_GROWING_MARGIN_BITS = 10.0
# Half of the tail margin of a long block goes to this many last symbols.
_TAIL_MARGIN_WIDTH = 8

shared_function(get_min_packet_size)


@compiled_tuple
class Demand(NamedTuple):
    """The logistic law of the number of bits that decode a block."""

    median_bits: float
    spread_bits: float

    def get_best_bits(self, retry_bits: float) -> float:
        """Return the bit count at which one more bit saves one bit of expected retries."""
        return self.median_bits + self.spread_bits * math.log(
            max(retry_bits / self.spread_bits - 2, 1.5)
        )

    def estimate_retry_cost(self, bit_count: float, retry_bits: float) -> float:
        """Return the expected bits of the retries that follow a packet of `bit_count` bits."""
        margin = (bit_count - self.median_bits) / self.spread_bits
        return retry_bits / (1 + math.exp(min(margin, 50.0))) + max(-margin, 0.0) * self.spread_bits


@shared_function
def create_demand(cost_bits: float, deviation: float, length: int, caution: float) -> Demand:
    """Return the demand of a block, from its code length's mean and mean absolute deviation.

    `caution` moves the median by that many spreads.
    """
    spread = math.hypot(tuning.DEMAND_SPREAD * deviation, _SEARCH_SPREAD_BITS)
    search_bits = tuning.SEARCH_BITS_PER_SYMBOL * max(0, length - SHORT_BLOCK_SYMBOLS)
    return Demand(cost_bits + search_bits - _DISCOUNT_BITS + caution * spread, spread)


@shared_function
def get_packet_size(bit_count: float, tag_bits: int) -> int:
    """Return the size in bytes of a first packet with about `bit_count` bits after its tag."""
    return max(round((1 + tag_bits + bit_count) / 8), get_min_packet_size(tag_bits))


def compute_tail_margins(length: int, block_length: int) -> FloatArray:
    """Return the part of a long block's margin that goes to its end, where no deficit recovers."""
    counts = np.arange(length, -1, -1)
    shares: FloatArray = -np.diff(counts / (counts + _TAIL_MARGIN_WIDTH))
    return shares * tuning.TAIL_MARGIN_BITS * (length - block_length)


@lru_cache(maxsize=512)
def get_profile_shares(length: int) -> FloatArray:
    """Return each scaled profile's share of the bits at each symbol, as [symbol, profile]."""
    weights = np.array(
        [get_cumulative_weights(length, index) for index in range(SCALED_PROFILE_COUNT)]
    )
    return np.ascontiguousarray((np.diff(weights) / weights[:, -1:]).T)


@allocation_free_kernel
def fill_penalties(
    needs: FloatArray, total_bits: int, shares: FloatArray, rows: FloatArray
) -> None:
    """Set row 1 of the zero `rows` [2, profile] to the result of `compute_penalties`."""
    margin = bit_count = float(total_bits - TERMINAL_BITS)
    length = needs.size
    for need in needs:
        margin -= need
    growing = min(max(margin, 0.0), _GROWING_MARGIN_BITS)
    even, slope = (margin - growing) / length, growing / (length * (length + 1) / 2)
    # Walking back from the end, `surplus` is what a profile emits in excess of the ideal.
    surplus, penalties, ideal_total = rows[0], rows[1], 0.0
    for index in range(length - 1, -1, -1):
        ideal = needs[index] + even + slope * (index + 1)
        ideal_total, count = ideal_total + ideal, length - index
        for profile in range(SCALED_PROFILE_COUNT):
            surplus[profile] += shares[index, profile] * bit_count - ideal
        for profile in range(SCALED_PROFILE_COUNT, penalties.size):
            moved_count, width = TAILS[profile - SCALED_PROFILE_COUNT]
            tail_share = count / (count + width) - count / (length + width)
            surplus[profile] = min(moved_count, bit_count) * tail_share - ideal_total
            surplus[profile] += bit_count * count / length
        for profile in range(penalties.size):
            penalties[profile] = max(penalties[profile], abs(surplus[profile]))
    for profile in range(penalties.size):
        penalties[profile] = penalties[profile] ** 2 / (penalties[profile] + _TOLERATED_BITS)


def compute_penalties(
    needs: FloatArray, bit_count: int, profile_count: int = SCALED_PROFILE_COUNT
) -> FloatArray:
    """Return how many of `bit_count` bits each profile wastes on symbols that need `needs`."""
    rows = np.zeros((2, profile_count))
    fill_penalties(needs, bit_count, get_profile_shares(len(needs)), rows)
    penalties: FloatArray = rows[1]
    return penalties
