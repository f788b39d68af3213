"""The path model of a sensor that is predicted from shared factors.

The residual is the index minus the neighbours' prediction. Its own past predicts it through a
slow level, two faster averages and lags, which are relative to the level. A residual is split into
the sensor's own part and the factors' part, in proportion to their variances.
"""

import math

from rokstad.arrays import Float32Array, FloatArray, inline_kernel
from rokstad.codec.distribution import (
    INNOVATION,
    INVERSE_DEVIATION,
    OUTLIER_DISTANCE,
    SCALE_SCORE,
    SUMMARY,
)
from rokstad.codec.path_model import (
    AFTER_ABSENT,
    AFTER_INLIER,
    AFTER_MISSING,
    AFTER_OUTLIER,
    MEAN,
    SCALE_INDEX,
    PathState,
    get_table_column,
    get_table_row,
    is_index,
)
from rokstad.codec.quantizer import ABSENT, INDEX_LIMIT

# Further columns of Prediction.side. UNCERTAINTY is the share of the variance that more neighbours
# would remove. MISFIT is the common noise ratio that the scale includes.
UNCERTAINTY, MISFIT = range(3, 5)
SIDE_COLUMNS = 5
# Further fields of a state.
LEVEL, MEDIUM_AVERAGE, _FAST_AVERAGE, _OWN_LAG_1, _OWN_LAG_2, _SCALE_TREND = range(1, 7)
FACTOR_LAG_1, FACTOR_LAG_2, SCALE_OFFSET = range(7, 10)
# Further fields of Prediction.parameters. From COEFFICIENTS on, there is one per feature.
SCALE_GAIN, COEFFICIENTS = range(3, 5)
FEATURE_COUNT = 6
PARAMETER_COUNT = COEFFICIENTS + FEATURE_COUNT

# The gain per reading of LEVEL.
_LEVEL_GAIN = 0.02
# The gain per reading of MEDIUM_AVERAGE.
_MEDIUM_GAIN = 0.07
# The gain per reading of _FAST_AVERAGE.
_FAST_GAIN = 0.3
# No motion of the factors explains an error this large, however few neighbours are known.
FAULT_DISTANCE = 60.0


@inline_kernel
def get_features(state: PathState, uncertainty: float) -> tuple[float, ...]:
    """Return the FEATURE_COUNT regressors of the next residual."""
    return (
        state[MEDIUM_AVERAGE],
        state[_FAST_AVERAGE],
        state[_OWN_LAG_1],
        state[_OWN_LAG_2],
        uncertainty * state[FACTOR_LAG_1],
        uncertainty * state[FACTOR_LAG_2],
    )


@inline_kernel
def predict_symbol(side: FloatArray, parameters: FloatArray, state: PathState) -> tuple[float, int]:
    """Return the next index's location and table row, from its row of `Prediction.side`."""
    features = get_features(state, side[UNCERTAINTY])
    location = side[MEAN] + state[LEVEL]
    for index in range(FEATURE_COUNT):
        location += parameters[COEFFICIENTS + index] * features[index]
    if not abs(location) < INDEX_LIMIT:
        location = 0.0
    return location, get_table_row(side[SCALE_INDEX] + state[SCALE_OFFSET])


@inline_kernel
def advance_state(
    table: Float32Array,
    state: PathState,
    symbol: int,
    side: FloatArray,
    location: float,
    row: int,
    gain: float,
) -> tuple[PathState, float, float]:
    """Return the state after `symbol`, its residual from the level, and its log-scale score."""
    previous, level, medium, fast, own_1, own_2, trend, factor_1, factor_2, offset = state
    residual = score = 0.0
    if not is_index(symbol):
        previous = AFTER_ABSENT if symbol == ABSENT else AFTER_MISSING
    else:
        error = symbol - location
        distance = abs(error) * table[row, SUMMARY, INVERSE_DEVIATION]
        column = get_table_column(distance)
        score = float(table[row, column, SCALE_SCORE])
        # The scale follows its score slowly, and quickly once the scores keep one sign.
        trend += (score - trend) / 12
        offset += (gain if -0.62 < trend < 1.1 else 0.8) * score

        residual, own_share = location - side[MEAN] - level, 1 - side[UNCERTAINTY]
        if distance < OUTLIER_DISTANCE:
            residual += math.copysign(table[row, column, INNOVATION], error)
            previous = AFTER_INLIER
        else:
            if distance > FAULT_DISTANCE:
                own_share = 1.0
            residual += (1 - own_share) * error
            if previous == AFTER_OUTLIER:
                level += own_share * error  # Consecutive outliers are a step.
            else:
                residual += own_share * 2 * error / distance  # A single outlier may be a spike.
            previous = AFTER_OUTLIER

        shift = _LEVEL_GAIN * own_share * residual
        level += shift
        medium += _MEDIUM_GAIN * own_share * (residual - medium) - shift
        fast += _FAST_GAIN * own_share * (residual - fast) - shift
        own_2, own_1 = own_1 - shift, own_share * residual - shift
        factor_2, factor_1 = factor_1, (1 - own_share) * residual
    state = previous, level, medium, fast, own_1, own_2, trend, factor_1, factor_2, offset
    return state, residual, score
