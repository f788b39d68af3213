"""Tells from the roughness of verified readings when a link's sensors shake, and when they stop.

A unit of roughness is half an octave. Each sensor is compared with its own usual roughness.
"""

from collections import deque

from rokstad.protocol.envelopes import ROUGHNESS_SECONDS

# A sensor is rough from this excess over its usual roughness, which a storm does not reach.
_ROUGH_EXCESS = 8
# This excess suffices if it is sudden, and delays the blocks.
_DISRUPTIVE_EXCESS = 5
# A sensor is calm below this excess.
_CALM_EXCESS = 3
# A lower usual roughness is that of rounding, which varies too much for a comparison.
_MIN_USUAL_ROUGHNESS = 7.0
# The usual roughness starts as the greatest of this many blocks'.
_INITIAL_BLOCKS = 3
# A later block lowers or raises it by at most these steps, so it is exceeded a third of the time.
_USUAL_STEPS = -0.25, 0.5
# Shaking begins once this many of the last observations are rough. Spikes are independent.
_ONSET_COUNT, _OBSERVATION_COUNT = 5, 16
# The sensors that show the shaking best, of which this many consecutive calm ones end it.
_INDICATOR_COUNT, _END_COUNT = 8, 3


class ShakingDetector:
    """While it `is_shaking`, only recent observations of the `indicators` can end that."""

    def __init__(self, sensor_count: int) -> None:
        self.is_shaking = False
        # Whether the link has just begun to fall behind, or an aftershock is likely.
        self.is_disrupted = False
        # By address: the greatest excess during the last shaking.
        self.indicators: dict[int, float] = {}
        self._usual, self._block_counts = [_MIN_USUAL_ROUGHNESS] * sensor_count, [0] * sensor_count
        self._outcomes: deque[bool] = deque(maxlen=_OBSERVATION_COUNT)
        # An observation that ends before this second is outdated.
        self._recent_start: int | None = None
        self._calm_count = 0

    def has_reference(self, address: int) -> bool:
        """Return whether the sensor's usual roughness is known."""
        return self._block_counts[address] >= _INITIAL_BLOCKS

    def record_block(self, address: int, end: int, roughness: int) -> None:
        """Observe the last seconds of a block, and learn the sensor's usual roughness."""
        step = max(roughness - self._usual[address], 0.0)
        if self.has_reference(address):
            self.record_observation(address, end, roughness)
            step = min(max(roughness - self._usual[address], _USUAL_STEPS[0]), _USUAL_STEPS[1])
        self._usual[address] = max(self._usual[address] + step, _MIN_USUAL_ROUGHNESS)
        self._block_counts[address] += 1

    def record_observation(self, address: int, end: int, roughness: int) -> bool:
        """Note the `roughness` before `end`. Return whether it suggests undetected shaking."""
        if not self.has_reference(address):
            return False
        excess, first = roughness - self._usual[address], self._recent_start or end
        is_rough = excess >= (_DISRUPTIVE_EXCESS if self.is_disrupted else _ROUGH_EXCESS)
        if is_recent := end >= first:
            self._recent_start = max(first, end - ROUGHNESS_SECONDS)
            self._outcomes.append(is_rough)
            if is_rough and not self.is_shaking and sum(self._outcomes) >= _ONSET_COUNT:
                self.is_shaking, self.indicators = True, {}
        if not self.is_shaking:
            return is_recent and is_rough
        if is_recent and address in self.indicators:
            self._calm_count = (self._calm_count + 1) * (excess < _CALM_EXCESS)
        if self._calm_count >= _END_COUNT:
            self.is_shaking, self._calm_count = False, 0
            self._outcomes.clear()
            self._recent_start = end
        elif excess >= _DISRUPTIVE_EXCESS:
            self._rank_indicator(address, excess)
        return False

    def _rank_indicator(self, address: int, excess: float) -> None:
        indicators = self.indicators
        indicators[address] = max(excess, indicators.get(address, 0.0))
        if len(indicators) > _INDICATOR_COUNT:
            del indicators[min(indicators, key=indicators.__getitem__)]
