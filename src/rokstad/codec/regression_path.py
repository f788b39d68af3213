"""The path model of a sensor that is regressed on its own lags and on a few neighbours.

The coefficients change along the block, as the neighbours' known readings end. The variance is a
weighted sum of terms that follow a burst within a second: the path's recent squared errors, how
unusual the neighbours' readings are, and the square of the predicted change.
"""

from rokstad.arrays import FloatArray, inline_kernel
from rokstad.codec import path_model as path
from rokstad.codec.quantizer import ABSENT, INDEX_LIMIT

LAG_COUNT = 6
# Further columns of Prediction.side. USUAL_VARIANCE is that of the regression's errors. ENERGY is
# the mean square of the neighbours' whitened readings, and RELEVANT_ENERGY weights each by what it
# tells of this sensor. From COEFFICIENTS on, there is one per lag.
USUAL_VARIANCE, ENERGY, RELEVANT_ENERGY, COEFFICIENTS = range(3, 7)
# Any columns from this one on weight the earlier symbols of the block, and add to MEAN.
SIDE_COLUMNS = COEFFICIENTS + LAG_COUNT
# Further fields of a state: two averages of the squared error over USUAL_VARIANCE, an average of
# its ratio to ENERGY, and the latest indices.
FAST_ERROR, SLOW_ERROR, ENERGY_RATIO, LAGS = range(1, 5)
# The gain per reading of FAST_ERROR.
_FAST_GAIN = 0.7
# The gain per reading of SLOW_ERROR.
_SLOW_GAIN = 0.12
# The gain per reading of ENERGY_RATIO.
_RATIO_GAIN = 0.04
# From this field of Prediction.parameters on, there is one weight per term of the variance.
TERM_WEIGHTS = 3
TERM_COUNT = 7
# The part of a large error variance that is due to rounding.
ROUNDING_VARIANCE = 0.1
# In multiples of the slow average. A spike must not widen the distribution for a whole block.
_MAX_ERROR_GROWTH = 30.0


@inline_kernel
def get_variance_terms(side: FloatArray, state: path.PathState, change: float) -> tuple[float, ...]:
    """Return the TERM_COUNT terms of the variance of an index that is predicted to `change`."""
    usual = side[USUAL_VARIANCE]
    return (
        ROUNDING_VARIANCE,
        usual,
        usual * side[RELEVANT_ENERGY],
        usual * side[ENERGY] * state[ENERGY_RATIO],
        usual * state[SLOW_ERROR],
        usual * state[FAST_ERROR],
        change**2 / 16,
    )


@inline_kernel
def sum_terms(terms: tuple[float, ...], parameters: FloatArray) -> float:
    """Return the variance of an index's error."""
    variance = 0.0
    for index in range(TERM_COUNT):
        variance += parameters[TERM_WEIGHTS + index] * terms[index]
    return variance


@inline_kernel
def get_scale_index(variance: float) -> float:
    """Return the fractional table row of an error `variance` that includes rounding."""
    return path.get_scale_index(variance**2 / (variance + ROUNDING_VARIANCE))


@inline_kernel
def predict_symbol(
    side: FloatArray, parameters: FloatArray, state: path.PathState
) -> tuple[float, int]:
    """Return the next index's location and table row, from its row of `Prediction.side`."""
    location = side[path.MEAN]
    for lag in range(LAG_COUNT):
        location += side[COEFFICIENTS + lag] * state[LAGS + lag]
    if not abs(location) < INDEX_LIMIT:
        location = 0.0
    variance = sum_terms(get_variance_terms(side, state, location - state[LAGS]), parameters)
    return location, path.get_table_row(get_scale_index(variance))


@inline_kernel
def advance_state(
    state: path.PathState, symbol: int, side: FloatArray, location: float
) -> path.PathState:
    """Return the state after `symbol`. A second without an index repeats the latest one."""
    _, fast, slow, ratio, lag_1, lag_2, lag_3, lag_4, lag_5, _ = state
    previous, value = path.AFTER_ABSENT if symbol == ABSENT else path.AFTER_MISSING, lag_1
    if path.is_index(symbol):
        previous, value = path.AFTER_INLIER, float(symbol)
        square = (value - location) ** 2 / side[USUAL_VARIANCE]
        clipped = min(square, _MAX_ERROR_GROWTH * (1 + slow))
        fast += _FAST_GAIN * (square - fast)
        slow += _SLOW_GAIN * (clipped - slow)
        ratio += _RATIO_GAIN * (clipped / side[ENERGY] - ratio)
    return previous, fast, slow, ratio, value, lag_1, lag_2, lag_3, lag_4, lag_5
