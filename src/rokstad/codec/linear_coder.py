"""The self-contained model for a sensor that moves by several steps a second.

The header selects a two-lag predictor around a running level, an initial scale, and one of two
error models: near-Gaussian with a slow scale, or heavy-tailed with a fast one. An escape codes
the first index, outliers, exact values and runs of marker symbols. Locations and scales have
eight fractional bits.
"""

import numpy as np

from rokstad.arrays import ByteArray, IntArray, inline_kernel, kernel
from rokstad.codec.escapes import code_escape, count_bits
from rokstad.codec.path_model import is_index
from rokstad.codec.range_coder import (
    IS_DECODING,
    TOTAL,
    code_bits,
    code_interval,
    get_target,
)

# Header bits that select the predictor.
_PREDICTOR_BITS = 6
# Header bits that select the initial scale.
_SCALE_BITS = 5
_SECOND_LAG_SIXTEENTHS = (0, 4, -7, -14)
# Each model's mass, out of _HALF_MASS, between zero and 0, 1/2, 1, ... 8 mean absolute errors.
_HALF_MASS = 32_000
_CUMULATIVE_MASS = np.array([
    [0, 9990, 18430, 24520, 28290, 30340, 31330, 31750, 31910, 31965, 31984, 31992, 31996, 31998,
     31999, 32000, 32000],
    [0, 11300, 19200, 23900, 26700, 28400, 29500, 30230, 30730, 31080, 31330, 31520, 31660, 31770,
     31860, 31935, 32000],
], np.int64)  # fmt: skip
_SCALE_SHIFTS = (5, 2)
# The lowest scale with which an index is coded, in 256ths of a step.
_MIN_SCALE = 20
# From this scale on, in 256ths of a step, a cell holds several indices.
_MAX_CELL_SCALE = 16 << 8


@inline_kernel
def _get_initial_scale(code: int) -> int:
    return (10 + 4 * (code & 1)) << ((code >> 1) + 1)


@inline_kernel
def _predict_index(predictor: int, level: int, last: int, second_last: int) -> int:
    first_term = 4 * ((predictor & 15) - 7) * (last - level)
    second_term = _SECOND_LAG_SIXTEENTHS[predictor >> 4] * (second_last - level)
    return level + ((first_term + second_term) >> 4)


@inline_kernel
def _advance_history(symbol: int, count: int, level: int, last: int) -> tuple[int, int, int]:
    """Return (level, last, second last) after the block's `count`-th index, counted from one."""
    value = symbol << 8
    return level + (value - level) // min(count, 16), value, last if count > 1 else value


@inline_kernel
def _get_cumulative(model: int, cell: int, radius: int, offset: int, scale: int) -> int:
    """Return the lower end of a cell's interval. No cell within the radius is empty."""
    edge = (cell << 8) - 128 - offset
    position = min((abs(edge) << 9) // scale, (16 << 8) - 1)
    masses, segment = _CUMULATIVE_MASS[model], position >> 8
    mass = masses[segment] + ((masses[segment + 1] - masses[segment]) * (position & 255) >> 8)
    return int((_HALF_MASS + (mass if edge > 0 else -mass)) * 65 // 64 + cell + radius)


@kernel
def _code_index(
    coder: IntArray, data: ByteArray, symbol: int, model: int, location: int, scale: int
) -> tuple[bool, int]:
    """Code `symbol` near `location`, or an escape. Return (is coded, symbol)."""
    # At large scales a cell holds 2**shift indices, which are coded uniformly.
    shift = count_bits(scale // _MAX_CELL_SCALE)
    scale >>= shift
    position = (location + 128) >> shift
    center, offset, radius = position >> 8, (position & 255) - 128, (scale >> 5) + 1
    cell = (symbol >> shift) - center
    if coder[IS_DECODING]:
        target, cell, upper = get_target(coder), -radius, radius + 1
        while cell < upper:
            middle = (cell + upper + 1) >> 1
            if _get_cumulative(model, middle, radius, offset, scale) <= target:
                cell = middle
            else:
                upper = middle - 1
    elif not is_index(symbol) or abs(cell) > radius:
        cell = radius + 1
    end = TOTAL if cell > radius else _get_cumulative(model, cell + 1, radius, offset, scale)
    code_interval(coder, data, _get_cumulative(model, cell, radius, offset, scale), end)
    if cell > radius:
        return False, symbol
    return True, ((center + cell) << shift) + code_bits(coder, data, symbol, shift)


@kernel
def code_linear_block(
    coder: IntArray, data: ByteArray, symbols: IntArray, previous: int, header: int
) -> None:
    """Code `header` and `symbols`."""
    header = code_bits(coder, data, header, np.int64(_PREDICTOR_BITS + _SCALE_BITS + 1).item())
    predictor, model = header >> (_SCALE_BITS + 1), header & 1
    scale = _get_initial_scale((header >> 1) % (1 << _SCALE_BITS))
    index, count = 0, int(is_index(previous))
    level = last = second_last = count * previous << 8
    while index < symbols.size:
        location = _predict_index(predictor, level, last, second_last)
        is_coded = False
        if count:
            is_coded, symbols[index] = _code_index(
                coder, data, symbols[index], model, location, max(scale, _MIN_SCALE)
            )
        coded_count = 1 if is_coded else code_escape(coder, data, symbols, index, last >> 8)
        symbol = symbols[index]
        index += coded_count
        if is_index(symbol):
            if count:
                error = min(abs((symbol << 8) - location), 16 * scale + 256)
                scale += (error - scale) >> _SCALE_SHIFTS[model]
            count += 1
            level, last, second_last = _advance_history(symbol, count, level, last)


@kernel
def choose_header(symbols: IntArray) -> int:
    """Return the header, with model 0, of the predictor with the least absolute error."""
    errors = np.zeros(1 << _PREDICTOR_BITS, np.int64)
    count = level = last = second_last = 0
    for symbol in symbols:
        if is_index(symbol):
            for predictor in range(errors.size if count else 0):
                location = _predict_index(predictor, level, last, second_last)
                errors[predictor] += abs((symbol << 8) - location)
            count += 1
            level, last, second_last = _advance_history(symbol, count, level, last)
    best = scale_code = 0
    for predictor in range(errors.size):
        if errors[predictor] < errors[best]:
            best = predictor
    while scale_code < 31 and 6 * _get_initial_scale(scale_code) * (count - 1) < 5 * errors[best]:
        scale_code += 1
    return (best << _SCALE_BITS | scale_code) << 1
