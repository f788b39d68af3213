"""A Markov chain of a sensor's missing samples, which both predictors learn."""

import math

import numpy as np

from rokstad.arrays import FloatArray, inline_kernel
from rokstad.codec import path_model as path
from rokstad.codec.quantizer import MISSING
from rokstad.prediction.evidence import CLEANED, STARTS_GAP

# Fields of a sensor's decayed counts.
_PRESENT, _GAP_STARTS, _MISSING, _GAP_ENDS = range(4)
COUNT_FIELDS = 4
# The first fields of Prediction.parameters, before any block has been seen.
INITIAL_COSTS = (12.0, 0.6, 1.6)
# Per block.
_COUNT_DECAY = 0.975
# In bits. It stands for an index after ABSENT, which the search never proposes.
_MAX_TRANSITION_COST = 16.0


@inline_kernel
def record_transition(
    side: FloatArray,
    parameters: FloatArray,
    state: path.PathState,
    symbol: int,
    counts: FloatArray,
    trace: FloatArray,
    time: int,
) -> float:
    """Note the class of `symbol` in `counts` and `trace`, and return its code length in bits."""
    is_after_gap = state[path.PREVIOUS] == path.AFTER_MISSING
    counts[_MISSING if is_after_gap else _PRESENT] += 1
    counts[_GAP_ENDS if is_after_gap else _GAP_STARTS] += (symbol == MISSING) != is_after_gap
    trace[CLEANED, time] = symbol
    if not path.is_index(symbol):
        trace[CLEANED, time] = np.nan
        trace[STARTS_GAP, time] = state[path.PREVIOUS] < path.AFTER_MISSING
    cost = path.get_transition_cost(side[time], parameters, state, symbol)
    return min(cost, _MAX_TRANSITION_COST)


@inline_kernel
def finish_block(counts: FloatArray, parameters: FloatArray, state: FloatArray) -> None:
    """Set the costs in `parameters` from `counts`, and let the series continue after `state`."""
    if state[path.PREVIOUS] == path.AFTER_ABSENT:
        state[path.PREVIOUS] = path.AFTER_INLIER
    for field in range(COUNT_FIELDS):
        counts[field] *= _COUNT_DECAY
    gap_start = (counts[_GAP_STARTS] + 0.02) / (counts[_PRESENT] + 100)
    gap_end = (counts[_GAP_ENDS] + 0.5) / (counts[_MISSING] + 1.5)
    parameters[path.GAP_START_COST] = -math.log2(gap_start)
    parameters[path.GAP_END_COST] = -math.log2(gap_end)
    parameters[path.GAP_CONTINUE_COST] = -math.log2(1 - gap_end)
