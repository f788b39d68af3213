"""What a group has learned about each of its sensors, and how that carries over to a new model."""

import math

import numpy as np

from rokstad.arrays import BoolArray, FloatArray, FloatMatrix, IntArray
from rokstad.codec import factor_path
from rokstad.codec import path_model as path
from rokstad.codec.distribution import QUANTIZER_VARIANCE
from rokstad.prediction import sensor_model
from rokstad.prediction.factor_fit import FactorModel, compute_means, estimate_factors
from rokstad.structs import compiled_struct

# A sensor that lacked neighbours for a while may have taken the signal for its own noise. It
# starts afresh if its online noise exceeds what a new fit finds by this factor.
_MAX_NOISE_RATIO = 4.0
_MAX_JUMP_COUNT = 0.5
# A sensor has left its neighbours if its level has moved by this many deviations since the fit.
_MAX_LEVEL_DEVIATIONS = 6.0
# With fewer reliable sensors, it is the model that has failed.
_MIN_RELIABLE_SHARE = 0.5


@compiled_struct
class SensorTable:
    """One row per sensor. `state_seconds` is the end of the block that `states` follows."""

    states: FloatMatrix
    state_seconds: IntArray
    parameters: FloatMatrix
    statistics: FloatMatrix

    def __init__(self, sensor_count: int, head: int) -> None:
        self.states = np.zeros((sensor_count, path.STATE_SIZE))
        self.state_seconds = np.full(sensor_count, head)
        self.parameters = np.zeros((sensor_count, factor_path.PARAMETER_COUNT))
        self.statistics = np.zeros((sensor_count, sensor_model.STATISTICS_SIZE))
        self._fitted_levels: FloatArray = np.zeros(sensor_count)
        self._fitted_noise: FloatArray = np.full(sensor_count, np.inf)

    def estimate_jump_probability(self, index: int, length: int) -> float:
        """Return the probability of a jump in `length` readings. One past jump predicts none."""
        rate = float(self.statistics[index, sensor_model.JUMP_RATE])
        rate -= 1 / sensor_model.JUMP_MEMORY_READINGS
        return 1 - math.exp(-length * rate) if rate > 0 else 0.0

    def find_changed_sensors(self) -> BoolArray:
        """Return the sensors whose level or noise has changed far more than the others' have."""
        ratios = self.statistics[:, sensor_model.NOISE] / self._fitted_noise
        common = max(float(np.median(ratios)), 1.0)
        shifts = (self.states[:, factor_path.LEVEL] - self._fitted_levels) ** 2 / self._fitted_noise
        return np.asarray(
            (ratios > _MAX_NOISE_RATIO * common) | (shifts > _MAX_LEVEL_DEVIATIONS**2 * common)
        )

    def find_reliable(self) -> BoolArray:
        """Return the sensors whose recent readings all agree with their present levels."""
        jump_counts = self.statistics[:, sensor_model.JUMP_RATE] * sensor_model.JUMP_MEMORY_READINGS
        is_reliable = ~self.find_changed_sensors() & (jump_counts < _MAX_JUMP_COUNT)
        return is_reliable | bool(is_reliable.mean() < _MIN_RELIABLE_SHARE)

    def adopt_model(
        self,
        model: FactorModel,
        previous: FactorModel | None,
        recent: FloatArray,
        is_reliable: BoolArray,
        is_idle: BoolArray,
    ) -> None:
        """Express the levels in the factors of `model`, which may continue `previous`."""
        levels, is_modelled = self.states[:, factor_path.LEVEL], np.isfinite(model.noise)
        new_levels, variances = _estimate_levels(model, model.centers, recent, is_reliable)
        is_reset = is_modelled
        if previous is not None:
            noise_limits = _MAX_NOISE_RATIO * np.fmax(variances, model.noise)
            is_new = is_modelled & (np.isinf(previous.noise) | is_idle)
            is_reset = is_new | (self.statistics[:, sensor_model.NOISE] > noise_limits)
            # The online levels are more exact than a mean of rounded readings, so only the
            # difference between the two models is applied.
            corrections = levels - _estimate_levels(previous, levels, recent, is_reliable)[0]
            new_levels += np.where(is_modelled & ~is_reset, corrections, 0.0)
        levels[:], self._fitted_levels, self._fitted_noise = new_levels, new_levels, model.noise
        self._reset_rows(is_reset, model.noise[is_reset])

    def _reset_rows(self, is_reset: BoolArray, noise: FloatArray) -> None:
        self.states[is_reset, factor_path.MEDIUM_AVERAGE :] = 0.0
        self.states[is_reset, path.PREVIOUS] = path.AFTER_INLIER
        self.parameters[is_reset] = sensor_model.INITIAL_PARAMETERS
        self.statistics[is_reset] = 0.0
        self.statistics[is_reset, sensor_model.FACTOR_SCALE] = 1.0
        self.statistics[is_reset, sensor_model.NOISE] = np.maximum(
            noise - QUANTIZER_VARIANCE, 0.5 * noise
        )


def _estimate_levels(
    model: FactorModel, initial: FloatArray, readings: FloatArray, is_reliable: BoolArray
) -> tuple[FloatArray, FloatArray]:
    """Return `initial` plus each sensor's mean residual, and the residuals' variance."""
    deviations = readings - initial[:, None]
    noise = np.where(is_reliable, model.noise, np.inf)
    factors = estimate_factors(model.loadings, noise, deviations, ~np.isnan(deviations))
    residuals = deviations - model.loadings @ factors
    means = np.nan_to_num(compute_means(residuals))
    return initial + means, compute_means((residuals - means[:, None]) ** 2)
