"""The boundaries of evaluated ranges that remain valid after a change of their limit."""

from collections.abc import Iterator, Sequence

from rokstad.alarms.boundaries import Boundary, RangeBoundaries
from rokstad.alarms.excursions import classify_values, find_boundary
from rokstad.alarms.history import BlockHistory, list_input_ranges
from rokstad.alarms.model import Trigger
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.storage.coverage import SensorRange


class LimitChange:
    """The change to `trigger` of an installation whose `ranges` have `former` boundaries.

    The alarms were derived under `former_limit`, and late blocks are compared with `trigger`.
    A boundary therefore remains only if its first reading has the same state under both,
    and its last samples do not have another one.
    """

    def __init__(
        self,
        sensor: SensorInfo,
        trigger: Trigger,
        former_limit: float,
        ranges: Sequence[Range],
        former: RangeBoundaries,
    ) -> None:
        assert trigger.limit is not None
        self._sensor, self._trigger = sensor, trigger
        self._is_tighter = trigger.compute_level(trigger.limit) < trigger.compute_level(
            former_limit
        )
        self._boundaries = {
            each: boundary for each in ranges if (boundary := former.find_boundary([each]))
        }

    def find_input_ranges(self) -> Iterator[SensorRange]:
        """Yield the ranges of the readings that `select_boundaries` compares."""
        window = self._trigger.window_seconds
        for evaluated, boundary in self._boundaries.items():
            if boundary.first.value is None and self._is_tighter:
                yield from list_input_ranges(self._sensor, boundary.first.second, window)
            if boundary.is_raised_at_end != self._is_tighter:
                start, end = self._get_tail_range(evaluated)
                yield from list_input_ranges(self._sensor, start, window, end - start)

    def select_boundaries(self, history: BlockHistory, series_start: float) -> dict[int, Boundary]:
        """Return the remaining boundaries, by start. No block can precede `series_start`."""
        return {
            start: boundary
            for (start, end), boundary in self._boundaries.items()
            if (start <= series_start or self._has_same_start(history, boundary))
            and self._has_same_end(history, boundary, (start, end))
        }

    def _has_same_start(self, history: BlockHistory, boundary: Boundary) -> bool:
        second, value = boundary.first.second, boundary.first.value
        if value is not None:
            return self._trigger.compute_level(value) >= self._trigger.raise_level
        if not self._is_tighter:
            return True
        value = history.compute_value(self._sensor.address, second, self._trigger.window_seconds)
        return self._trigger.compute_level(value) < self._trigger.clear_level

    def _has_same_end(self, history: BlockHistory, boundary: Boundary, evaluated: Range) -> bool:
        # A tighter limit clears no raised end, and a looser one raises no cleared end.
        if boundary.is_raised_at_end == self._is_tighter:
            return True
        start, end = self._get_tail_range(evaluated)
        values = history.compute_values(
            self._sensor.address, start, end, self._trigger.window_seconds
        )
        # A newest reading is evaluated before a block stores it.
        if boundary.first.value is not None and start <= boundary.first.second < end:
            values[boundary.first.second - start] = boundary.first.value
        last = find_boundary(classify_values(self._trigger, start, values))
        # A sample that is missing or within the hysteresis does not change the state.
        return last is None or last.is_raised_at_end == boundary.is_raised_at_end

    def _get_tail_range(self, evaluated: Range) -> Range:
        """Return the end of `evaluated` that has its last sample, even if that is due again."""
        start, end = evaluated
        return max(start, end - 2 * self._sensor.interval_seconds), end
