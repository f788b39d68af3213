"""What past blocks cost in each mode, per sensor and per kind of sensor."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from rokstad.arrays import shared_function
from rokstad.collector import tuning
from rokstad.collector.activity_timeline import ActivityTimeline
from rokstad.protocol.beacon import BIAS_GROUP_BITS
from rokstad.protocol.inventory import SensorInfo
from rokstad.structs import compiled_struct

# The bits of a body that do not grow with its length.
_BODY_HEADER_BITS = 8
# The magnitude of a symbol that is assumed before a sensor has delivered one. It leaves room for
# the marker that precedes a series.
_INITIAL_MAGNITUDE = 1 << 32
# The size of a body that is assumed before any is known.
_INITIAL_BITS_PER_SYMBOL = 6.0
# The mean absolute deviation of a block's code length under a correct model, over the square
# root of its number of symbols.
NATURAL_DEVIATION = 0.8
_CLIP_DEVIATIONS = 4.0
# The gain per block of a sensor's means and mean absolute error.
_MEAN_GAIN = 0.06
# The gain per block of a sensor's second moments.
_MOMENT_GAIN = 0.03
# The gain per block of the deviation that a kind's sensors share.
_KIND_GAIN = 0.01
# More failed syndromes than this share are not coincidences.
_MODEL_FAILURE_SHARE = 0.3
# In bits per symbol.
_MAX_SLOW_ACTIVITY = 1.7
# The prior bits of code length per bit of activity, for a sensor that `is_slow`.
_SLOW_SLOPE = 0.9
# The same prior for any other sensor.
_FAST_SLOPE = 0.2
# The weight of the prior slope, as a variance of the activity.
_SLOPE_PRIOR_VARIANCE = 10.0


class Forecast(NamedTuple):
    """A block's entropy in bits, its estimation error in natural deviations, and its regime."""

    bits: float
    estimation_error: float
    regime_start: int = 0


@compiled_struct
class Average:
    """A running mean and mean absolute deviation. The initial mean counts as `weight` samples."""

    mean: float
    deviation: float
    weight: float
    _min_gain: float

    def __init__(self, mean: float, deviation: float, weight: float, min_gain: float) -> None:
        self.mean, self.deviation, self.weight, self._min_gain = mean, deviation, weight, min_gain

    def restart(self, mean: float, deviation: float, weight: float) -> None:
        """Forget all samples."""
        self.mean, self.deviation, self.weight = mean, deviation, weight

    def add_sample(self, value: float, weight: float = 1.0) -> None:
        """Add `value`. Once the mean is established, one outlier moves it little."""
        error = value - self.mean
        if self.weight >= 2:
            error = _clip_error(error, self.deviation)
            gain = max(self._min_gain / 2, 1 / (self.weight + 1))
            self.deviation += (abs(error) - self.deviation) * weight * gain
        self.weight += weight
        self.mean += error * weight * max(self._min_gain, 1 / self.weight)

    def add_total(self, total: float, count: float, weight: float = 1.0) -> None:
        """Add the sum of `count` independent values as one sample."""
        self.add_sample(self.mean + (total - count * self.mean) / math.sqrt(count), weight)


@shared_function
def _clip_error(error: float, deviation: float) -> float:
    limit = _CLIP_DEVIATIONS * deviation + 1
    return error if -limit < error < limit else math.copysign(limit, error)


@compiled_struct
class KindCosts:
    """What the sensors of one kind share. Together they show a change long before each one does."""

    block_length: int
    sensor_count: int
    bias_group: int
    # The `bias` that the sensors of `bias_group` were last told. Group 0 is told none.
    announced_bias: int
    bias: float
    bias_variance: float
    deviation: float
    covariance: float
    activity_variance: float
    retry_bits: float
    body: Average
    timeline: ActivityTimeline
    # A message's bits per symbol minus their estimate from the timeline.
    message_error: Average
    # A granted block's code length minus the entropy from which it was sized, and minus its
    # activity.
    grant_error: Average
    activity_error: Average
    # Extra margin in spreads, which keeps failures at their intended share.
    grant_caution: float
    periodic_caution: float
    # The share of the recent syndromes that needed a retry.
    failure_share: float
    # The share of the recent blocks whose model had settled, or that will never have one.
    settled_share: float
    # The share of the recent increments that sufficed, and the extra bits of a first one.
    increment_success: float
    increment_step: float
    # The start of the model's regime, to which the errors and the failures belong.
    regime_start: int

    def __init__(self, block_length: int, bias_group: int = 0) -> None:
        self.block_length, self.bias_group = block_length, bias_group
        self.deviation = NATURAL_DEVIATION * math.sqrt(block_length)
        self.timeline, self.message_error = ActivityTimeline(), Average(0.0, 0.25, 0.0, 0.15)
        self.body = Average(_INITIAL_BITS_PER_SYMBOL, 0.4, 0.0, 0.2)
        self.grant_error, self.activity_error = Average(0, 0, 0, 0.08), Average(0, 0, 0, 0.08)
        self.start_regime(0)

    def start_regime(self, regime_start: int) -> None:
        """Forget how the forecasts of the earlier regime erred."""
        deviation = NATURAL_DEVIATION * math.sqrt(self.block_length)
        self.grant_error.restart(0.0, 1.5 * deviation, 8.0)
        self.activity_error.restart(2 * deviation, 2 * deviation, 2.0)
        self.grant_caution, self.increment_success, self.increment_step = 1.0, 0.75, 2.0
        self.regime_start, self.failure_share = regime_start, 0.0

    @property
    def is_failing(self) -> bool:
        """Whether so many syndromes fail that the model is the cause, rather than one sensor."""
        return self.failure_share > _MODEL_FAILURE_SHARE


@compiled_struct
class SensorCosts:
    """A sensor's code length under the model, in bits per block, as a line over its activity.

    `body` is in bits per symbol of the self-contained code, above the kind's level of activity.
    """

    kind: KindCosts
    body: Average
    # A slow sensor's body lists its samples, whose last `magnitude` decides its size.
    interval_seconds: int
    magnitude: int
    # All blocks with a sample, and the end of the newest.
    decoded_count: int
    decoded_end: int
    # The blocks to which the line is fitted.
    block_count: int
    mean_cost: float
    mean_activity: float
    last_activity: int
    # The level of the kind's `timeline` in its last block, and its usual activity above that.
    last_level: float
    relative_activity: float
    # By how much the sensor's blocks cost more than their entropy under the model.
    excess_bits: float
    # The probability that the next block has a spike or step, which takes several increments.
    jump_probability: float
    # Whether the last block took several retries.
    is_erratic: bool
    # Whether the last block had a raw float64, which no search can find.
    has_raw_symbols: bool
    _was_outlier: bool
    _body_excess: Average
    _deviation: float
    _covariance: float
    _activity_variance: float
    _retry_bits: float

    def __init__(self, kind: KindCosts, interval_seconds: int = 1) -> None:
        self.interval_seconds, self.magnitude = interval_seconds, _INITIAL_MAGNITUDE
        self.kind, self._deviation, self.decoded_end = kind, kind.deviation, -(1 << 62)
        self.body, self._body_excess = Average(0.0, 0.25, 0.0, 0.3), Average(0.0, 0.25, 0.0, 0.2)
        kind.sensor_count += 1

    def record_body_size(self, body_size: int, sample_count: int, activity: int) -> None:
        """Note the size in bytes of a block's self-contained code."""
        bits_per_symbol = max(8 * body_size - _BODY_HEADER_BITS, 0) / sample_count
        weight = min(sample_count / self.kind.block_length, 1.0)
        self.body.add_sample(bits_per_symbol - self.last_level, weight)
        self.kind.body.add_sample(bits_per_symbol, weight)
        self._body_excess.add_sample(bits_per_symbol - activity / sample_count, weight)

    def record_level(self, activity: int, sample_count: int, level: float, body_size: int) -> None:
        """Note a block's `activity`, the kind's `level` in it, and any size as a message."""
        if body_size >= 0 and self._knows_body:
            error = (8 * body_size - self.estimate_body_bits(sample_count, level)) / sample_count
            weight = min(sample_count / self.kind.block_length, 1.0)
            self.kind.message_error.add_sample(self.kind.message_error.mean + error, weight)
        gain = 1.0 if self.decoded_count == 1 else min(sample_count / self.kind.block_length, 1) / 2
        self.relative_activity += gain * (activity / sample_count - level - self.relative_activity)
        self.last_level = level

    def restart_line(self, activity: int) -> None:
        """Forget the code lengths, since the model or the sensor has changed."""
        self.block_count, self.mean_activity, self.last_activity = 0, activity, activity

    def record_cost(self, cost_bits: float, activity: int) -> None:
        """Note a full block's code length under a settled model."""
        kind, change, self.last_activity = self.kind, activity - self.mean_activity, activity
        explained = self.get_slope() * change
        error = cost_bits - self.mean_cost - explained
        clipped = _clip_error(error, self._deviation + 1)
        if not self.block_count or (clipped != error and self._was_outlier):
            self.block_count, self.mean_cost, self.mean_activity = 1, cost_bits, activity
            self._covariance, self._activity_variance, self._was_outlier = 0.0, 0.0, False
            return
        self.block_count, self._was_outlier = self.block_count + 1, clipped != error
        gain = max(_MEAN_GAIN, 1 / self.block_count)
        self.mean_cost += gain * (explained + clipped)
        self.mean_activity += gain * change
        product, square = change * (explained + clipped), change * change
        self._covariance += _MOMENT_GAIN * (product - self._covariance)
        self._activity_variance += _MOMENT_GAIN * (square - self._activity_variance)
        residual = clipped - kind.bias
        self._deviation += _MEAN_GAIN * (abs(residual) - self._deviation)
        if not self._was_outlier:
            kind.covariance += _KIND_GAIN / 8 * (product - kind.covariance)
            kind.activity_variance += _KIND_GAIN / 8 * (square - kind.activity_variance)
        kind.deviation += _KIND_GAIN * (abs(residual) - kind.deviation)
        kind.bias += tuning.BIAS_GAIN * residual
        kind.bias_variance += _KIND_GAIN / 8 * (kind.bias**2 - kind.bias_variance)

    def record_grant(
        self, cost_bits: float, forecast: Forecast, activity: int, count: float
    ) -> None:
        """Note the code length of `count` blocks whose grant was sized from `forecast`."""
        kind = self.kind
        if forecast.regime_start != kind.regime_start:
            return
        error = cost_bits - forecast.bits - count * self.excess_bits
        weight = 1 / (1 + forecast.estimation_error) ** 2
        own_error = _clip_error(error / count - kind.grant_error.mean, kind.deviation)
        self.excess_bits += weight * _MEAN_GAIN * own_error
        if self.jump_probability:
            return
        kind.grant_error.add_total(error, count, weight / math.sqrt(max(count, 1)))
        if self.is_slow:
            kind.activity_error.add_total(cost_bits - activity, count)

    def record_retries(self, retry_bits: float) -> None:
        """Note the bits that followed a periodic syndrome."""
        kind = self.kind
        self._retry_bits += 0.08 * (retry_bits - self._retry_bits)
        kind.retry_bits += (retry_bits - kind.retry_bits) / (20 + 2 * kind.sensor_count)

    def fade_retries(self, share: float) -> None:
        """Forget a `share` of the past failures, so that syndromes are tried again one day."""
        self._retry_bits *= 1 - share
        self.kind.retry_bits *= 1 - share / self.kind.sensor_count

    def get_retry_bits(self) -> float:
        """Return what the retries of a syndrome have lately cost on average."""
        return (self._retry_bits + self.kind.retry_bits) / 2

    def get_deviation(self) -> float:
        """Return the mean absolute deviation of the code length from its line."""
        return (self._deviation + self.kind.deviation) / 2

    def get_activity_variance(self) -> float:
        """Return the variance of the activity from block to block."""
        return (self._activity_variance + self.kind.activity_variance) / 2 + _SLOPE_PRIOR_VARIANCE

    @property
    def is_slow(self) -> bool:
        """Whether the sensor's changes are its information, rather than what neighbours explain."""
        is_known = self.body.weight > 0
        return is_known and self.mean_activity <= _MAX_SLOW_ACTIVITY * self.kind.block_length

    def get_slope(self) -> float:
        """Return the bits of code length per bit of activity."""
        prior = _SLOPE_PRIOR_VARIANCE * (_SLOW_SLOPE if self.is_slow else _FAST_SLOPE)
        covariance = (self._covariance + self.kind.covariance) / 2 + prior
        return covariance / self.get_activity_variance()

    @property
    def _knows_body(self) -> bool:
        return self.body.weight >= 0.5

    def get_body(self) -> Average:
        """Return the best estimate of the bits per symbol of the self-contained code."""
        return self.body if self._knows_body else self.kind.body

    def estimate_mean_body_bits(self) -> float:
        """Return the expected size of the self-contained code of a block of the mean activity."""
        excess_bits = self.kind.block_length * self._body_excess.mean
        return _BODY_HEADER_BITS + max(self.mean_activity + excess_bits, 0.0)

    def estimate_body_bits(self, length: int, level: float = math.nan) -> float:
        """Return the expected size of the self-contained code of `length` samples.

        `level` is that of the kind's `timeline` in their seconds, if it is known.
        """
        if not self._knows_body:
            return _BODY_HEADER_BITS + length * self.kind.body.mean
        # The last body may be 16 blocks old, but every block tells its activity.
        activity = (2 * self.last_activity + self.mean_activity) / 3 / self.kind.block_length
        if not math.isnan(level):
            activity = level + self.relative_activity + self.kind.message_error.mean
        return _BODY_HEADER_BITS + length * max(activity + self._body_excess.mean, 0.0)


def create_costs(sensors: Sequence[SensorInfo], block_length: int) -> list[SensorCosts]:
    """Return an empty history for each of a link's sensors, by address."""
    counts = Counter(sensor.kind for sensor in sensors).most_common()
    kinds = {
        kind: KindCosts(block_length, group * (group < 1 << BIAS_GROUP_BITS))
        for group, (kind, _) in enumerate(counts, 1)
    }
    return [SensorCosts(kinds[sensor.kind], sensor.interval_seconds) for sensor in sensors]
