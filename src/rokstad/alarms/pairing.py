"""The pairs of readings that a rate of change compares, across a series' installations.

A replacing device can have another offset. The step between the old device's last value and the
new one's first is therefore subtracted from each change that spans the replacement.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise

import numpy as np

from rokstad.alarms.history import BlockHistory, compute_changes, get_pairing_tolerance
from rokstad.alarms.state import LinkAlarmState
from rokstad.arrays import FloatArray
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range, add_ranges, find_gaps, subtract_ranges
from rokstad.protocol.records import SymbolRecord
from rokstad.series.continuity import Series, StoredRanges, has_same_offset
from rokstad.series.register import get_installed_range, has_start
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND, SensorRange, clip_ranges

_Coverage = Mapping[int, list[Range]]


class SeriesPairing:
    """Pairs each reading of `sensor` with the one of its `series` a window earlier."""

    def __init__(
        self, sensor: SensorInfo, series: Series, state: LinkAlarmState, stored: StoredRanges
    ) -> None:
        self._sensor, self._progress, self._stored = sensor, state.progress, stored
        self._predecessors = state.predecessors.get(series[0].address, [])
        self._compared = state.progress.compared[sensor.address]
        self._window, self._tolerance = self._compared.window_seconds, get_pairing_tolerance(sensor)
        earlier = series[: series.index(sensor)]
        # Each installation with its seconds. A device can have stored readings after its end.
        self._parts = [(each, *get_installed_range(each)) for each in earlier]
        self._parts.append((sensor, get_installed_range(sensor)[0], MAX_SECOND))
        moved = [each.sensor for each in self._predecessors]
        # The step at each replacement, by its second. None until the readings around it are known.
        self._steps: dict[int, float | None] = {
            get_installed_range(new)[0]: None
            for old, new in pairwise([*moved, *earlier, sensor])
            if not has_same_offset(old, new)
        }

    def find_uncompared_ranges(self, covered: _Coverage) -> list[Range]:
        """Return the uncompared seconds that `covered` decides, whatever their values are."""
        known = self._find_known_ranges(covered)
        return self._select_later_ranges(covered, known, -self._tolerance)

    def find_history_ranges(self, block: SymbolRecord) -> Iterator[SensorRange]:
        """Yield the evaluated ranges that the pairs of `block`, of any installation, depend on."""
        window, tolerance, ranges = self._window, self._tolerance, list[Range]()
        for offset in (-window, window):
            add_range(ranges, block.start + offset - tolerance, block.end + offset + tolerance)
        if tolerance:
            add_range(ranges, block.start - 2 * tolerance, block.end + 2 * tolerance)
        for second, step in self._steps.items():
            if step is None and self._is_step_required(second, block):
                add_range(ranges, second - window - tolerance, second + window + tolerance)
        for sensor, _, _ in self._parts:
            if evaluated := self._progress.evaluated.get(sensor.address):
                for start, end in clip_ranges(ranges, evaluated[0][0], evaluated[-1][1]):
                    yield sensor.address, start, end

    def compare_readings(self, history: BlockHistory) -> Iterator[tuple[int, FloatArray]]:
        """Mark each range that `history` decides as compared, and yield its start and changes."""
        window, tolerance = self._window, self._tolerance
        known = self._find_known_ranges(history.ranges)
        for second, step in self._steps.items():
            if step is None:
                self._steps[second] = self._measure_step(second, history, known)
        for start, end in self._select_later_ranges(history.ranges, known, tolerance):
            later = history.get_values(self._sensor.address, start, end)
            first = start - window - tolerance
            earlier = self._get_values(history, first, end - window + tolerance)
            for second, step in self._steps.items():
                if step is not None and first < second:
                    earlier[: second - first] += step
            changes, undecided = compute_changes(later, earlier, tolerance), list[Range]()
            for index in np.flatnonzero(~np.isnan(later)).tolist() if tolerance else ():
                # A second that has not arrived can have a nearer reading.
                offsets = np.flatnonzero(~np.isnan(earlier[index : index + 2 * tolerance + 1]))
                distance = int(np.abs(offsets - tolerance).min(initial=tolerance))
                target = start + index - window
                if find_gaps(known, target - distance, target + distance + 1):
                    add_range(undecided, start + index, start + index + 1)
            for part_start, part_end in find_gaps(undecided, start, end):
                add_range(self._compared.ranges, part_start, part_end)
                yield part_start, changes[part_start - start : part_end - start]

    def _find_known_ranges(self, covered: _Coverage) -> list[Range]:
        """Return the seconds of the series that are `covered`, or that will have no reading."""
        known: list[Range] = []
        first = self._predecessors[0].sensor if self._predecessors else self._parts[0][0]
        add_range(known, MIN_SECOND, get_installed_range(first)[0])
        for predecessor in self._predecessors:
            add_ranges(known, predecessor.known_ranges)
        for sensor, start, end in self._parts:
            if start < end:
                add_ranges(known, clip_ranges(covered.get(sensor.address, []), start, end))
                add_ranges(known, self._stored.find_empty_ranges(sensor))
        return known

    def _select_later_ranges(
        self, covered: _Coverage, known: Sequence[Range], margin: int
    ) -> list[Range]:
        """Return the uncompared seconds a window after `known`, which is widened by `margin`."""
        ranges = subtract_ranges(covered.get(self._sensor.address, []), self._compared.ranges)
        shifted: list[Range] = []
        for start, end in known:
            add_range(shifted, start + self._window - margin, end + self._window + margin)
        second = get_installed_range(self._sensor)[0]
        if has_start(self._sensor) and second < self._progress.legacy_end:
            legacy_range = second, min(second + self._window, self._progress.legacy_end)
            shifted = subtract_ranges(shifted, [legacy_range])
        for second, step in self._steps.items():
            if step is None:
                shifted = subtract_ranges(shifted, [self._get_spanning_range(second)])
        return subtract_ranges(ranges, subtract_ranges(ranges, shifted))

    def _get_spanning_range(self, second: int) -> Range:
        """Return the later seconds of the pairs that can span a replacement at `second`."""
        return second, second + self._window + self._tolerance

    def _is_step_required(self, second: int, block: SymbolRecord) -> bool:
        """Return whether uncompared pairs span `second`, and its step may be measurable."""
        evaluated = self._progress.evaluated
        covered = {
            each.address: list(evaluated.get(each.address, ())) for each, _, _ in self._parts
        }
        add_range(covered[block.stream_id], block.start, block.end)
        spanning = clip_ranges(covered[self._sensor.address], *self._get_spanning_range(second))
        if not subtract_ranges(spanning, self._compared.ranges):
            return False
        gaps = find_gaps(self._find_known_ranges(covered), second - 1, second + 1)
        # The same batch can have the other device's block.
        return not gaps or block.start <= second <= block.end

    def _measure_step(
        self, second: int, history: BlockHistory, known: Sequence[Range]
    ) -> float | None:
        """Return the step at `second`, NaN if no pair spans it, or None if it is unknown."""
        reach = self._window + self._tolerance
        for start, end in clip_ranges(list(known), second - reach, second + reach):
            if start < second < end:
                values = self._get_values(history, start, end)
                seconds = start + np.flatnonzero(np.isfinite(values))
                before, after = seconds[seconds < second], seconds[seconds >= second]
                if before.size and after.size:
                    # After a device without values, the earlier replacement has the whole step.
                    if any(before[-1] < other < second for other in self._steps):
                        return 0.0
                    return float(values[after[0] - start]) - float(values[before[-1] - start])
                if (not before.size and start == second - reach) or (
                    not after.size and end == second + reach
                ):
                    return math.nan
        return None

    def _get_values(self, history: BlockHistory, start: int, end: int) -> FloatArray:
        values = np.full(end - start, np.nan)
        sources = [
            (each.history, 0, *get_installed_range(each.sensor)) for each in self._predecessors
        ]
        sources += [(history, sensor.address, first, last) for sensor, first, last in self._parts]
        for source, address, part_start, part_end in sources:
            if (first := max(start, part_start)) < (last := min(end, part_end)):
                part = source.get_values(address, first, last)
                values[first - start : last - start] = part
        return values
