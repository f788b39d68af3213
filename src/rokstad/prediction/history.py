"""A group's recent readings, and which of their seconds a model may be fitted to."""

import numpy as np

from rokstad.arrays import (
    BoolArray,
    Float32Array,
    FloatArray,
    IntArray,
    allocation_free_kernel,
    inline_kernel,
)
from rokstad.codec.path_model import is_index
from rokstad.codec.quantizer import INDEX_LIMIT
from rokstad.prediction.evidence import (
    CLEANED,
    COST,
    STARTS_GAP,
    TRACE_ROWS,
    WEIGHT,
    WEIGHTED_DEVIATION,
)
from rokstad.prediction.readings import Readings
from rokstad.prediction.sensor_model import (
    ACTIVITY_ROWS,
    GAP_STARTS,
    MISFIT,
    MISFIT_WEIGHT,
    READING_COUNT,
    TOTAL_COST,
)
from rokstad.prediction.window import ReadingWindow, TimeWindow
from rokstad.structs import compiled_struct

# A second is usable once this share of the sensors that were active around it is known.
_USABLE_SHARE = 0.85
# Bits per reading above the baseline from which a second counts toward a change of regime.
_CHANGE_BITS = 1.0
# The regime has changed once the excess over the newest usable seconds sums to this.
_CHANGE_CUSUM = 10.0
# A regime needs this many usable seconds before a change of it can be detected.
_MIN_BASELINE_SECONDS = 150
# The baseline is the mean of at least this many of the newest usable seconds.
_MIN_SETTLED_SECONDS = 40
# This many of a regime's first seconds may belong to the previous regime.
_TRANSITION_SECONDS = 40
# From this age of the regime on, those seconds are gradually dropped from the fit window.
_REGIME_WARM_UP_SECONDS = 110
# Of the recent, usual and peak cost, in blocks per sensor.
_COST_MEMORY_BLOCKS = (0.25, 16, 4)
# Without a model, a spike is this many median deviations from its block's median, or more.
_SPIKE_DEVIATIONS = 15
# In bits. One sensor's outlier must not pass for a change of regime.
_MAX_COUNTED_COST = 10.0
# One spike or step may be larger than this. A block with more such changes is not a measurement.
_MAX_PLAUSIBLE_STEPS = 1 << 17


def _remove_spikes(readings: FloatArray) -> FloatArray:
    """Return `readings` with NaN for spikes and for symbols that are not quantizer indices."""
    has_index = np.abs(readings) < INDEX_LIMIT
    if not has_index.any():
        return np.full(len(readings), np.nan)
    middle = np.count_nonzero(has_index) // 2
    deviations = np.abs(readings - np.sort(readings[has_index])[middle])
    limit = _SPIKE_DEVIATIONS * (np.sort(deviations[has_index])[middle] + 0.5)
    return np.where(has_index & (deviations < limit), readings, np.nan)


@inline_kernel
def has_implausible_jumps(symbols: IntArray) -> bool:
    """Return whether a block keeps jumping by more than any table's distribution spans."""
    if abs(float(symbols[0]) - float(symbols[-1])) < _MAX_PLAUSIBLE_STEPS // 16:
        return False
    jump_count, previous = 0, INDEX_LIMIT
    for symbol in symbols:
        if is_index(symbol):
            jump_count += is_index(previous) and abs(symbol - previous) > _MAX_PLAUSIBLE_STEPS
            previous = symbol
    return jump_count > 2


def create_trace(symbols: IntArray) -> FloatArray:
    """Return the trace of a block that no model has predicted."""
    trace = np.zeros((TRACE_ROWS, len(symbols)))
    trace[CLEANED] = _remove_spikes(symbols.astype(np.float64))
    return trace


@allocation_free_kernel
def _store_trace(
    trace: FloatArray, readings: Float32Array, activity: FloatArray, offset: int, column: int
) -> None:
    for time in range(trace.shape[1]):
        activity[GAP_STARTS, column + time] += trace[STARTS_GAP, time]
        if not np.isnan(readings[offset + time]):
            trace[WEIGHT, time] = trace[WEIGHTED_DEVIATION, time] = 0.0
        elif not np.isnan(trace[CLEANED, time]):
            readings[offset + time] = trace[CLEANED, time]
            activity[READING_COUNT, column + time] += 1
            activity[TOTAL_COST, column + time] += min(trace[COST, time], _MAX_COUNTED_COST)


@compiled_struct
class History:
    """The `rows` of `readings` that belong to one group, and its per-second activity."""

    head: int
    activity: TimeWindow
    regime_start: int
    # In bits per reading.
    recent_cost: float
    usual_cost: float
    _peak_cost: float
    _cost_gains: FloatArray
    _block_count: int
    _readings: ReadingWindow
    _first_row: int
    _length: int

    def __init__(self, readings: Readings, rows: slice) -> None:
        self.head = head = readings.head
        self.recent_seconds, self._length = readings.recent_seconds, readings.length
        self._readings, self._rows, sensor_count = readings.window, rows, rows.stop - rows.start
        self.activity = TimeWindow(ACTIVITY_ROWS, self._length, head, np.float64(0))
        self.regime_start = head - self._length - _TRANSITION_SECONDS
        self._first_row = rows.start
        self._cost_gains = np.minimum(1 / (np.array(_COST_MEMORY_BLOCKS) * sensor_count), 1.0)

    @property
    def is_steady(self) -> bool:
        """Whether recent blocks have cost about as much as those before them."""
        return not self.is_rising and self.recent_cost >= self._peak_cost - _CHANGE_BITS

    @property
    def is_rising(self) -> bool:
        """Whether recent blocks have cost clearly more than usual."""
        return self.recent_cost >= self.usual_cost + _CHANGE_BITS / 3

    def move_to(self, head: int) -> None:
        """Make `head` the newest block end."""
        if head < self.head:
            self.regime_start = head - self._length - _TRANSITION_SECONDS
        self.head = head
        self.activity.move_to(head)

    def get_readings(self, start: int, end: int) -> Float32Array:
        """Return a view [sensor, second], with NaN for unknown readings."""
        return self._readings.get_columns(start, end)[self._rows]

    def store_trace(self, index: int, start: int, trace: FloatArray) -> None:
        """Store the cleaned readings of a learned block. Those already known lose their weight."""
        readings, activity = self._readings, self.activity
        series = readings.values[self._first_row + index]
        _store_trace(
            trace, series, activity.values, start - readings.origin, start - activity.origin
        )

    def record_cost(self, bits_per_reading: float) -> None:
        """Average the costs of blocks, so that a steady field is not searched for a change."""
        recent_gain, usual_gain, peak_gain = self._cost_gains
        self._block_count += 1
        self.recent_cost += recent_gain * (bits_per_reading - self.recent_cost)
        self.usual_cost += max(usual_gain, 1 / self._block_count) * (
            bits_per_reading - self.usual_cost
        )
        excess = self._peak_cost - self.recent_cost
        self._peak_cost -= excess * peak_gain if excess > 0 else excess

    def forget_sensors(self, is_forgotten: BoolArray) -> None:
        """Drop the readings of some sensors, except their last few blocks."""
        end = self.head - self.recent_seconds // 2
        self.get_readings(self._readings.origin, end)[is_forgotten] = np.nan

    def clear_misfit(self) -> None:
        """Forget the misfit, which was relative to a model that is no longer in use."""
        self.activity.values[[MISFIT, MISFIT_WEIGHT]] = 0.0

    def get_fit_window(self) -> tuple[Float32Array, BoolArray]:
        """Return the readings of the current regime, and which of their seconds are usable."""
        spare_seconds = max(self.head - self.regime_start - _REGIME_WARM_UP_SECONDS, 0) // 4
        start = self.regime_start + min(spare_seconds, _TRANSITION_SECONDS)
        start = max(start, self.head - self._length)
        counts = self.activity.get_columns(self.head - self._length, self.head)[READING_COUNT]
        threshold = max(1.0, _USABLE_SHARE * counts[-self.recent_seconds :].max())
        return self.get_readings(start, self.head), counts[start - self.head :] >= threshold

    def find_change(self) -> tuple[int, float] | None:
        """Return the second since which readings cost far more, and their cost."""
        if self.is_steady:
            return None
        is_usable = self.get_fit_window()[1]
        start, columns = self.head - len(is_usable), np.flatnonzero(is_usable)
        if len(columns) < _MIN_BASELINE_SECONDS:
            return None
        activity = self.activity.get_columns(start, self.head)
        costs = activity[TOTAL_COST].take(columns) / activity[READING_COUNT].take(columns)
        # A regime's first seconds were costly for lack of a good model, or free for lack of any.
        settled = costs[min(_MIN_BASELINE_SECONDS, len(costs) - _MIN_SETTLED_SECONDS) :]
        baseline = settled.sum() / max(np.count_nonzero(settled), 1)
        cusum = np.cumsum(np.minimum(settled[::-1] - (baseline + _CHANGE_BITS), _CHANGE_BITS))
        duration = int(cusum.argmax()) + 1
        if cusum[duration - 1] < _CHANGE_CUSUM:
            return None
        return start + int(columns[-duration]), float(costs[-duration:].mean())
