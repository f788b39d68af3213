"""Tells from the roughness of verified readings when a link's sensors shake, and when they stop.

A unit of roughness is half an octave. Each sensor is compared with its own usual roughness.
"""

from typing import NamedTuple

import numpy as np

from rokstad.arrays import FloatArray, IntArray, allocation_free_kernel
from rokstad.protocol.envelopes import ROUGHNESS_SECONDS
from rokstad.structs import compiled_struct, interpreted_method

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


class DetectorState(NamedTuple):
    """What a new owner inherits. Shaking blocks cannot teach it the usual roughness."""

    # A byte per address: the rounded usual roughness, or 0 if that is unknown.
    usual: bytes = b""
    is_shaking: bool = False
    indicators: tuple[tuple[int, float], ...] = ()
    recent_start: int = 0


@compiled_struct
class ShakingDetector:
    """While it `is_shaking`, only recent observations of the `indicators` can end that."""

    is_shaking: bool
    # Whether the link has just begun to fall behind, or an aftershock is likely.
    is_disrupted: bool
    # Both are by address.
    _usual: FloatArray
    _block_counts: IntArray
    # A bit for each of the last observations, which is set if it was rough.
    _outcomes: int
    # An observation that ends before this second is outdated. It is 0 before the first one.
    _recent_start: int

    def __init__(self, sensor_count: int, state: DetectorState) -> None:
        # By address: the greatest excess during the last shaking.
        self.indicators = {key: excess for key, excess in state.indicators if key < sensor_count}
        self.is_shaking = state.is_shaking and bool(self.indicators)
        usual = np.frombuffer(state.usual.ljust(sensor_count, b"\0"), np.uint8, sensor_count)
        self._usual = np.maximum(usual.astype(np.float64), _MIN_USUAL_ROUGHNESS)
        self._block_counts = _INITIAL_BLOCKS * (usual > 0).astype(np.int64)
        self._calm_count, self._recent_start = 0, state.recent_start

    def get_state(self) -> DetectorState:
        """Return the state from which a new detector continues."""
        usual = np.rint(self._usual) * (self._block_counts >= _INITIAL_BLOCKS)
        indicators = tuple(self.indicators.items())
        return DetectorState(
            usual.astype(np.uint8).tobytes(), self.is_shaking, indicators, self._recent_start
        )

    def has_departed_from(self, state: DetectorState) -> bool:
        """Return whether the usual roughness in `state` could misjudge a calm sensor."""
        current = np.frombuffer(self.get_state().usual, np.uint8).astype(np.int64)
        saved = np.frombuffer(state.usual.ljust(len(current), b"\0"), np.uint8, len(current))
        return bool((np.abs(current - saved) >= _CALM_EXCESS).any())

    def has_reference(self, address: int) -> bool:
        """Return whether the sensor's usual roughness is known."""
        return bool(self._block_counts[address] >= _INITIAL_BLOCKS)

    @allocation_free_kernel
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
        is_recent = end >= first
        if is_recent:
            self._recent_start = max(first, end - ROUGHNESS_SECONDS)
            self._outcomes = (2 * self._outcomes + int(is_rough)) % (1 << _OBSERVATION_COUNT)
        if self.is_shaking or (is_recent and is_rough):
            return self._follow_shaking(address, end, float(excess), is_recent)
        return False

    @interpreted_method
    def _follow_shaking(self, address: int, end: int, excess: float, is_recent: bool) -> bool:
        """Continue `record_observation` for a rough one, or for any during shaking."""
        if not self.is_shaking:
            if self._outcomes.bit_count() < _ONSET_COUNT:
                return True
            self.is_shaking, self.indicators = True, {}
        if is_recent and address in self.indicators:
            self._calm_count = (self._calm_count + 1) * (excess < _CALM_EXCESS)
        if self._calm_count >= _END_COUNT:
            self.is_shaking, self._calm_count = False, 0
            self._outcomes, self._recent_start = 0, end
        elif excess >= _DISRUPTIVE_EXCESS:
            self._rank_indicator(address, excess)
        return False

    def _rank_indicator(self, address: int, excess: float) -> None:
        indicators = self.indicators
        indicators[address] = max(excess, indicators.get(address, 0.0))
        if len(indicators) > _INDICATOR_COUNT:
            del indicators[min(indicators, key=indicators.__getitem__)]
