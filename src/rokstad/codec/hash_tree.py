"""Hash-tree binning: the syndrome encoder, in integer arithmetic.

A keyed running hash absorbs each symbol. Lane 0, the syndrome, emits the low bits of
`symbol + hash of the earlier symbols`, so that neighbouring values of one symbol never share a
bin. Lanes 1 and up, the increments, emit independent hashes that include the symbol. Any subset
of increments can be combined with the syndrome.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from rokstad.arrays import ByteArray, IntArray, inline_kernel, kernel
from rokstad.codec.activity import UNITS_PER_BIT, measure_change

MAX_SYMBOL_BITS = 32
MAX_INCREMENTS = 4
# A profile moves a share of the bits, in 64ths, toward the end of the block, where fewer
# neighbours are known. Its shape is a hyperbola or a ramp, with a width in 64ths of the block.
_SHARES = (0, 6, 11, 16, 22, 30, 42, 58)
# The widths of the hyperbolic profiles.
_HYPERBOLA_WIDTHS = (1, 4)
# The widths of the linear profiles.
_RAMP_WIDTHS = (14, 40)
_WIDTHS = _HYPERBOLA_WIDTHS + _RAMP_WIDTHS
# These profiles scale with the block.
SCALED_PROFILE_COUNT = len(_SHARES) * len(_WIDTHS)
# The other profiles move a number of bits, since the tail of a long block is short and steep.
# Half of them go to one of these numbers of last symbols.
_HALF_WIDTHS = (5, 10, 20, 48)
PROFILE_COUNT = 128
# The bits that each of those profiles moves, and its half width.
TAILS = np.array(
    [((size + 4) ** 2 // 2, width) for size in range(24) for width in _HALF_WIDTHS], np.int64
)
# Held for the last symbol, since no later bits check the paths that diverge near the end.
TERMINAL_BITS = 5
WEIGHT_UNIT = 7


def get_cumulative_weights(length: int, profile: int) -> IntArray:
    """Return a scaled profile's total weight of the first 0, 1, ... `length` symbols."""
    share, width_code = _SHARES[profile // len(_WIDTHS)], _WIDTHS[profile % len(_WIDTHS)]
    width, distances = max(1, length * width_code // 64), np.arange(length, -1, -1)
    if width_code in _RAMP_WIDTHS:
        shape = np.maximum(width - distances, 0)
    else:
        shape = 65536 // (distances + width + np.maximum(distances, width))
    totals = np.cumsum(shape - shape[0])
    weights: IntArray = (64 - share) * distances[::-1] * totals[-1] + share * totals * length
    return weights


class Layout(NamedTuple):
    """How the `bit_count` bits of a lane are distributed over a block.

    `paced_bits` of them follow the activity, at `activity_weight / WEIGHT_UNIT` bits per bit, so
    that they are emitted where the information is.
    """

    bit_count: int
    profile: int
    activity_weight: int = 0
    paced_bits: int = 0


@lru_cache(maxsize=4096)
def get_targets(length: int, bit_count: int, profile: int) -> IntArray:
    """Return how many bits the first 1, 2, ... `length` symbols emit. Do not modify it."""
    spread_count = bit_count - min(TERMINAL_BITS, bit_count // 8)
    if profile < SCALED_PROFILE_COUNT:
        weights = get_cumulative_weights(length, profile)
        targets: IntArray = spread_count * weights // weights[-1]
    else:
        (moved_count, width), counts = TAILS[profile - SCALED_PROFILE_COUNT], np.arange(length + 1)
        tails = 256 * min(moved_count, spread_count) * counts // (counts + width)
        targets = (256 * spread_count - tails[-1]) * counts // length + tails[-1] - tails[::-1] >> 8
    targets[-1] = bit_count
    return targets[1:]


@inline_kernel
def count_symbol_bits(
    targets: IntArray, index: int, position: int, weighted_activity: int, paced_bits: int
) -> int:
    """Return how many bits symbol `index` emits, after the activity and bits of those before it."""
    target = targets[index]
    if index < targets.size - 1:
        shift = weighted_activity // (WEIGHT_UNIT * UNITS_PER_BIT)
        shift -= paced_bits * index // (targets.size - 1) if paced_bits else 0
        target = min(target + shift, targets[targets.size - 2])
    return int(min(max(target - position, 0), MAX_SYMBOL_BITS))


@inline_kernel
def absorb_symbol(state: int, symbol: int) -> int:
    """Return the next hash state. Arithmetic wraps modulo 2**64."""
    state = (state ^ symbol) * 0x2545F4914F6CDD1D + 1
    state = (state ^ ((state >> 32) & 0xFFFFFFFF)) * 0x5851F42D4C957F2D
    return state ^ ((state >> 32) & 0xFFFFFFFF)


@kernel
def _emit_bits(
    symbols: IntArray, targets: IntArray, weight: int, paced_bits: int, seed: int, lane: int
) -> ByteArray:
    output = np.zeros(4 * symbols.size, np.uint8)
    state, position, activity, run, previous = seed, 0, 0, 0, 0
    for index, symbol in enumerate(symbols):
        word = state + symbol
        state = absorb_symbol(state, symbol)
        if lane:
            word = absorb_symbol(state, lane)
        for bit in range(count_symbol_bits(targets, index, position, activity, paced_bits)):
            output[position >> 3] |= ((word >> bit) & 1) << (position & 7)
            position += 1
        units, run = measure_change(previous, symbol, run)
        activity, previous = activity + weight * units, symbol
    return output[: (position + 7) >> 3]


def encode_lane(symbols: IntArray, layout: Layout, *, seed: int, lane: int) -> int:
    """Return the bits of a lane, with the first emitted bit as the least significant."""
    targets = get_targets(len(symbols), layout.bit_count, layout.profile)
    output = _emit_bits(symbols, targets, layout.activity_weight, layout.paced_bits, seed, lane)
    return int.from_bytes(output.tobytes(), "little")
