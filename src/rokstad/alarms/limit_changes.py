"""What remains valid of the evaluated ranges' state after a change of their limit."""

from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np

from rokstad.alarms.boundaries import Boundary, RangeBoundaries
from rokstad.alarms.excursions import classify_values
from rokstad.alarms.history import BlockHistory, list_input_ranges
from rokstad.alarms.model import Alarm, Sample, Trigger
from rokstad.alarms.persistence import Run
from rokstad.alarms.revisions import RECENT_SECONDS
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, find_gaps
from rokstad.storage.coverage import SensorRange

# The seconds at the ends of one installation's ranges that are compared with a tighter limit.
# Next to a backlog, they extend as far as a reading can decide a late excursion.
_MAX_SCANNED_SECONDS = 3600


class LimitChange:
    """The change to `trigger` of an installation whose `ranges` have `former` boundaries.

    The alarms were derived under `former_limit`, and late blocks are compared with `trigger`. The
    boundaries and `runs` remain, so a change that gives every reading the same state has no effect.
    No reading between the two limits may separate occurrences. Under a tighter limit, a boundary
    that rests on one is found again. Under a looser one, a late reading must clear both limits.
    """

    def __init__(
        self,
        sensor: SensorInfo,
        trigger: Trigger,
        former_limit: float,
        ranges: Sequence[Range],
        former: RangeBoundaries,
        runs: Sequence[Run],
        alarms: Sequence[Alarm],
        lost: Sequence[Range],
    ) -> None:
        assert trigger.limit is not None
        self._sensor, self._trigger = sensor, trigger
        # How far the limit has moved in the direction in which it raises.
        self.level_change = trigger.compute_level(trigger.limit - former_limit)
        self._boundaries = {each: former.find_boundary([each]) for each in ranges}
        self._runs, self._alarms = runs, alarms
        gaps = ((earlier[1], later[0]) for earlier, later in pairwise(ranges))
        self._backlog_edges = {edge for gap in gaps if find_gaps(lost, *gap) for edge in gap}
        self._scan_seconds = max(2 * sensor.interval_seconds, _MAX_SCANNED_SECONDS // len(ranges))

    def find_input_ranges(self, series_start: float) -> Iterator[SensorRange]:
        """Yield the ranges of the readings that `find_boundaries` compares."""
        window = self._trigger.window_seconds
        for evaluated in self._boundaries:
            for start, end in filter(None, self._get_scanned_ranges(evaluated, series_start)):
                yield from list_input_ranges(self._sensor, start, window, end - start)

    def find_boundaries(
        self, history: BlockHistory, series_start: float
    ) -> dict[int, Boundary | None]:
        """Return the boundaries by start. No block can precede `series_start`."""
        return {
            evaluated[0]: boundary
            and self._find_boundary(history, evaluated, boundary, series_start)
            for evaluated, boundary in self._boundaries.items()
        }

    def is_run_valid(self, run: Run) -> bool:
        """Return whether `run` is raised already, or its raising readings still raise."""
        levels = (self._trigger.compute_level(each.value or 0.0) for each in run.samples or ())
        return run.is_raised or all(level >= self._trigger.raise_level for level in levels)

    def _find_boundary(
        self, history: BlockHistory, evaluated: Range, former: Boundary, series_start: float
    ) -> Boundary | None:
        """A reading is decisive if it clears the new limit, or has raised one of the alarms."""
        (start, end), (head, tail) = evaluated, self._get_scanned_ranges(evaluated, series_start)
        candidates, is_raised, alarms = [former.first], former.is_raised_at_end, self._alarms
        has_decisive_end = is_raised or tail is not None
        if head and (clearing := self._scan_readings(history, head, 1)) is not None:
            candidates = [Sample(second) for second in clearing]
            candidates += [
                Sample(second, alarm.last_raise.value)
                for alarm in alarms
                for second in (alarm.started_at, alarm.last_raise.second)
                if head[0] <= second < end
            ]
        if tail and (clearing := self._scan_readings(history, tail, -1)) is not None:
            last_second = clearing[0] if clearing else start
            is_raised = any(last_second < (each.cleared_at or last_second) < end for each in alarms)
            has_decisive_end = is_raised or bool(clearing)
        if not candidates and has_decisive_end:
            candidates = [Sample(end - 1, alarms[-1].peak.value if is_raised and alarms else None)]
        first = min(candidates, key=lambda each: each.second, default=None)
        return Boundary(first, is_raised) if first else None

    def _get_scanned_ranges(
        self, evaluated: Range, series_start: float
    ) -> tuple[Range | None, Range | None]:
        """Return the seconds at each end of `evaluated`, if a reading cleared the limit there."""
        (start, end), boundary = evaluated, self._boundaries[evaluated]
        if boundary is None or self.level_change >= 0:
            return None, None
        first, is_pending = (
            boundary.first,
            any(run.samples and run.start < end <= run.end for run in self._runs),
        )
        head_seconds = RECENT_SECONDS if start in self._backlog_edges else self._scan_seconds
        head = first.second, min(first.second + head_seconds, end)
        tail_start = end - self._scan_seconds
        ends = [e.cleared_at for e in self._alarms if e.cleared_at and start < e.cleared_at < end]
        if ends and end in self._backlog_edges:
            tail_start = max(min(tail_start, max(ends)), end - RECENT_SECONDS)
        tail = max(start, tail_start), end
        return (
            head if first.value is None and series_start < start <= first.second < end else None,
            None if boundary.is_raised_at_end or is_pending else tail,
        )

    def _scan_readings(self, history: BlockHistory, seconds: Range, step: int) -> list[int] | None:
        """Return the `seconds` that clear the limit, from the start, or the end if `step` is -1.

        Return None if no reading before the first of them contradicts the former boundary.
        """
        trigger, (start, end) = self._trigger, seconds
        values = history.compute_values(self._sensor.address, start, end, trigger.window_seconds)
        signal = classify_values(trigger, start, values)
        is_clearing = signal.is_decisive & ~signal.is_raising
        # At the end, readings within the hysteresis do not change the state.
        is_relevant = signal.is_decisive if step < 0 else np.arange(values.size) == 0
        indices = np.flatnonzero(is_relevant & ~np.isnan(values))[::step]
        if not indices.size or is_clearing[indices[0]]:
            return None
        return [start + int(index) for index in np.flatnonzero(is_clearing)[::step][:1]]
