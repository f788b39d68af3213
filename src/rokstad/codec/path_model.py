"""What the path models share. Each gives the distribution of a block's next symbol.

`factor_path` and `regression_path` condition it on side information and on the block's earlier
symbols. The search and the learning pass run the same path model.
"""

from functools import cache

import numpy as np

from rokstad.arrays import Float32Array, Float32Tables, FloatArray, FloatMatrix, inline_kernel
from rokstad.codec.distribution import (
    COLUMNS_PER_DISTANCE,
    COST,
    INDICES_PER_OCTAVE,
    INVERSE_DEVIATION,
    MAX_DISTANCE,
    MIN_SCALE,
    SCALE_COUNT,
    SUMMARY,
    get_tables,
)
from rokstad.codec.quantizer import ABSENT, INDEX_LIMIT
from rokstad.structs import compiled_struct

# The first columns of Prediction.side. MEAN is the neighbours' part of the location. MARKER_COST
# is the code length of a gap or a series' end that begins where those of the neighbours do.
# SCALE_INDEX is the table row that is expected before any symbol of the block is known.
MEAN, MARKER_COST, SCALE_INDEX = range(3)
# The first fields of Prediction.parameters, in bits.
GAP_START_COST, GAP_CONTINUE_COST, GAP_END_COST = range(3)
# The first field of a state is the class of the previous symbol.
PREVIOUS = 0
# The previous symbol was an index near its prediction.
AFTER_INLIER = 0.0
# The previous symbol was an index far from its prediction.
AFTER_OUTLIER = 1.0
# The previous symbol was in a gap.
AFTER_MISSING = 2.0
# The previous symbol was ABSENT, so all later ones are too.
AFTER_ABSENT = 3.0
STATE_SIZE = 10

_ABSENT_COST = 12.0
IMPOSSIBLE_COST = 1e6
# With this quadratic term, `estimate_log2` is exact to 0.008.
_LOG2_CURVATURE = 0.347

# What a path remembers. Unlike an array, a tuple stays in registers.
PathState = tuple[float, ...]


@compiled_struct
class Prediction:
    """A block's model: `side[symbol, column]`, the initial state and the distribution's shape.

    It is valid until its group predicts or learns again.
    """

    side: FloatMatrix
    parameters: FloatArray
    state: FloatArray
    shape: int
    is_regression: bool
    # Whether it is a regression that is fitted along the block itself.
    is_adaptive: bool
    tables: Float32Tables

    def __init__(
        self, side: FloatArray, parameters: FloatArray, state: FloatArray, shape: int,
        *, is_regression: bool, is_adaptive: bool = False,
    ) -> None:  # fmt: skip
        self.side, self.parameters, self.state = side, parameters, state
        self.shape, self.tables = shape, get_tables()
        self.is_regression, self.is_adaptive = is_regression, is_adaptive

    @property
    def table(self) -> Float32Array:
        """The table of the distribution."""
        table: Float32Array = self.tables[self.shape]
        return table


@cache
def get_empty_prediction() -> Prediction:
    """Return a prediction of no symbols."""
    return Prediction(np.empty((0, 0)), np.empty(0), np.empty(0), 0, is_regression=False)


@inline_kernel
def is_index(symbol: int) -> bool:
    """Return whether `symbol` is a quantizer index."""
    return -INDEX_LIMIT < symbol < INDEX_LIMIT


@inline_kernel
def estimate_log2(value: float) -> float:
    """Return log2 of a positive `value`, exact at powers of two and linear between them."""
    return np.float64(value).view(np.int64).item() * 2.0**-52 - 1023


@inline_kernel
def load_state(row: FloatArray) -> PathState:
    """Return the state at the start of `row`."""
    return row[0], row[1], row[2], row[3], row[4], row[5], row[6], row[7], row[8], row[9]


@inline_kernel
def store_state(row: FloatArray, state: PathState) -> None:
    """Write `state` to the start of `row`."""
    row[0], row[1], row[2], row[3], row[4], row[5], row[6], row[7], row[8], row[9] = state


@inline_kernel
def get_scale_index(variance: float) -> float:
    """Return the fractional table row of a positive `variance` before quantization."""
    octaves = estimate_log2(variance / MIN_SCALE**2)
    fraction = octaves - float(np.floor(octaves))
    return INDICES_PER_OCTAVE / 2 * (octaves + _LOG2_CURVATURE * fraction * (1 - fraction))


@inline_kernel
def get_table_column(distance: float) -> np.uint64:
    """Return the column of a distribution table that holds `distance`, or the last one."""
    return np.uint64(min(int(distance * COLUMNS_PER_DISTANCE), SUMMARY - 1))


@inline_kernel
def get_table_row(scale_index: float) -> int:
    """Return the nearest row of a distribution table."""
    return min(max(int(scale_index + 0.5), 0), SCALE_COUNT - 1)


@inline_kernel
def get_error_cost(table: Float32Array, row: int, error: float) -> float:
    """Return the code length in bits of an index that is `error` steps from its location."""
    distance = abs(error) * table[row, SUMMARY, INVERSE_DEVIATION]
    if distance < MAX_DISTANCE:
        return float(table[row, np.uint64(int(distance * COLUMNS_PER_DISTANCE)), COST])
    return float(table[row, SUMMARY - 1, COST]) + 2 * estimate_log2(distance / MAX_DISTANCE)


@inline_kernel
def get_transition_cost(
    side: FloatArray, parameters: FloatArray, state: PathState, symbol: int
) -> float:
    """Return the code length in bits of the symbol's class: index, missing or absent."""
    if state[PREVIOUS] == AFTER_ABSENT:
        return 0.0 if symbol == ABSENT else IMPOSSIBLE_COST
    if symbol == ABSENT:
        return float(min(_ABSENT_COST, side[MARKER_COST]))
    if state[PREVIOUS] == AFTER_MISSING:
        return float(parameters[GAP_END_COST if is_index(symbol) else GAP_CONTINUE_COST])
    return 0.0 if is_index(symbol) else float(min(parameters[GAP_START_COST], side[MARKER_COST]))
