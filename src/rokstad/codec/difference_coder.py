"""The self-contained model for a sensor that mostly moves by one step or not at all.

Each difference is a few binary decisions, whose probabilities adapt within the block. The model
needs no header, which would be a tenth of such a block.
"""

import numpy as np

from rokstad.arrays import ByteArray, IntArray, kernel
from rokstad.codec.escapes import code_escape
from rokstad.codec.path_model import is_index
from rokstad.codec.range_coder import IS_DECODING, TOTAL, code_bits, code_interval, get_target

# The first context of "the index changes". There is one per level of the change rate.
_CHANGE = 0
# The context of "the symbol needs an escape".
_ESCAPE = 5
# The first of the two contexts of "the sign of the change reverses".
_REVERSAL = 6
# The first context of "the magnitude has another bit", by usual width and current width.
_WIDER = 8
_RATE_LIMITS = (10, 30, 77, 140)
# Mean widths of this many bits or more share their contexts.
_MAX_USUAL_WIDTH = 3
# Current widths of this many bits or more share a context.
_MAX_CONTEXT_WIDTH = 4
# A magnitude with more bits than this after its leading one needs an escape.
_MAX_WIDTH = 8
# Each context's initial probability in 64ths, and its weight in decisions.
_PRIORS = np.array(
    [(1, 12), (5, 12), (13, 12), (27, 12), (44, 12), (1, 12), (44, 6), (44, 6)]
    + [
        (38 if width < usual else 19 if usual or width else 9, 4)
        for usual in range(_MAX_USUAL_WIDTH + 1)
        for width in range(_MAX_CONTEXT_WIDTH + 1)
    ],
    np.int64,
) * (TOTAL // 64, 1)
# A context's probability is an average over at most this many decisions.
_MAX_WEIGHT = 24
# The probability, out of TOTAL, toward which the outcome that did not occur decays.
_MIN_PROBABILITY = 256


@kernel
def _code_decision(coder: IntArray, data: ByteArray, context: IntArray, is_true: bool) -> bool:
    split = context[0]
    if coder[IS_DECODING]:
        is_true = get_target(coder) < split
    code_interval(coder, data, 0 if is_true else split, split if is_true else TOTAL)
    context[1] = min(context[1] + 1, _MAX_WEIGHT)
    target = TOTAL - _MIN_PROBABILITY if is_true else _MIN_PROBABILITY
    context[0] += (target - split) // context[1]
    return is_true


@kernel
def code_differences(coder: IntArray, data: ByteArray, symbols: IntArray, previous: int) -> None:
    """Code `symbols`. `rate` and `mean_width` are running means with eight fractional bits."""
    contexts = _PRIORS.copy()
    index = run = mean_width = 0
    rate, sign, has_index = 64, 1, is_index(previous)
    last = previous if has_index else 0
    while index < symbols.size:
        change, count, level = symbols[index] - last, 1, 0
        for limit in _RATE_LIMITS:
            level += rate >= limit
        is_far = not is_index(symbols[index]) or abs(change) >> _MAX_WIDTH > 1
        if has_index and not _code_decision(coder, data, contexts[_CHANGE + level], change != 0):
            symbols[index], run = last, run + 1
            rate, mean_width = rate + -rate // 6, mean_width * 7 // 8
        elif not has_index or _code_decision(coder, data, contexts[_ESCAPE], is_far):
            count = code_escape(coder, data, symbols, index, last)
        else:
            if _code_decision(coder, data, contexts[_REVERSAL + (run > 1)], change * sign < 0):
                sign = -sign
            first = _WIDER + min(mean_width >> 8, _MAX_USUAL_WIDTH) * (_MAX_CONTEXT_WIDTH + 1)
            width, size = 0, abs(change)
            while width < _MAX_WIDTH and _code_decision(
                coder, data, contexts[first + min(width, _MAX_CONTEXT_WIDTH)], size >> width > 1
            ):
                width += 1
            symbols[index], run = (
                last + sign * (1 << width | code_bits(coder, data, size, width)),
                0,
            )
            rate += ((384 if width else 256) - rate) // 6
            mean_width += (384 * width + 115 - mean_width) * 2 // 5
        if is_index(symbols[index]):
            last, has_index = symbols[index], True
        index += count
