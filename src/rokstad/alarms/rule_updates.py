"""The transition of a link's alarm state to other rules or another inventory."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence

from rokstad.alarms.boundaries import Boundary, RangeBoundaries
from rokstad.alarms.excursions import Excursion, classify_values, find_boundary
from rokstad.alarms.history import BlockHistory, get_pairing_tolerance
from rokstad.alarms.model import BUILT_IN_RULE, Alarm, Condition, Sample, Trigger
from rokstad.alarms.rules import Rule
from rokstad.alarms.state import ComparedRanges, LinkAlarmState
from rokstad.alarms.triggers import list_value_triggers, resolve_link_triggers, select_triggers
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import SymbolRecord
from rokstad.storage.coverage import SensorRange

# (address, condition)
_Key = tuple[int, Condition]


class RuleUpdate:
    """What `rules` and `sensors` change in `state`. Only `apply_to_state` modifies it.

    A new threshold is compared with its sensor's newest reading. Pass the stored blocks of
    `find_newest_ranges` to `set_newest_blocks`; without them, an active alarm stays active.
    """

    def __init__(
        self, state: LinkAlarmState, sensors: Sequence[SensorInfo], rules: Sequence[Rule]
    ) -> None:
        self.state, self.sensors = state, tuple(sensors)
        self.triggers = resolve_link_triggers(self.sensors, rules)
        self._progress, self._table = state.progress, state.table
        self._history = BlockHistory((), self.sensors)
        self._value_triggers: dict[_Key, Trigger] = {
            (address, trigger.condition): trigger
            for address, triggers in self.triggers.items()
            for trigger in list_value_triggers(triggers)
        }
        in_force = {key: set(each) for key, each in state.progress.threshold_addresses.items()}
        self._new_triggers = {
            key: trigger
            for key, trigger in self._value_triggers.items()
            if key[0] not in in_force.get(trigger.threshold, ())
        }
        # The second of the newest value of each sensor that has a new threshold.
        self._newest_seconds = {
            address: end - 1
            for address, _ in self._new_triggers
            if (end := state.progress.get_value_end(address)) is not None
        }

    def find_newest_ranges(self) -> Iterator[SensorRange]:
        """Yield the ranges of the readings with which the new thresholds are compared."""
        for address, second in self._newest_seconds.items():
            if trigger := self._new_triggers.get((address, "rate_of_change")):
                earlier = second - trigger.window_seconds
                tolerance = get_pairing_tolerance(self.sensors[address])
                yield address, earlier - tolerance, earlier + tolerance + 1
            yield address, second, second + 1

    def set_newest_blocks(self, blocks: Iterable[SymbolRecord]) -> None:
        """Supply the stored part of `find_newest_ranges`, and the newest readings."""
        self._history = BlockHistory(blocks, self.sensors)

    def find_ending_alarms(self, alarms: Iterable[Alarm]) -> list[Alarm]:
        """Return those of `alarms` that are active, and that the update cancels."""
        return [alarm for alarm in alarms if alarm.is_active and not self._is_supported(alarm)]

    def apply_to_state(self, series_starts: Mapping[int, int], *, now: float) -> None:
        """Cancel, continue and raise alarms. `series_starts` has the known first timestamps."""
        progress, table = self._progress, self._table
        for alarm in self.find_ending_alarms(table.get_alarms()):
            second = max(alarm.last_raise.second + 1, progress.newest_end or 0)
            table.clear_alarm(*_get_key(alarm), second, now=now, is_cancelled=True)
        for alarm in table.get_alarms():
            if alarm.is_active and (trigger := self._value_triggers.get(_get_key(alarm))):
                table.change_trigger(alarm, trigger, now=now)
        self._reset_progress()
        for (address, _), trigger in self._new_triggers.items():
            self._start_threshold(address, trigger, series_starts.get(address, -math.inf), now)

    def _is_supported(self, alarm: Alarm) -> bool:
        address, condition = key = _get_key(alarm)
        if alarm.peak.value is not None and self.sensors[address].valid_until is not None:
            return False
        if (trigger := self._new_triggers.get(key)) is None:
            return alarm.trigger.rule == BUILT_IN_RULE or condition in self.triggers[address]
        assert alarm.peak.value is not None
        newest = self._compare_newest_reading(address, trigger)
        has_reached = trigger.compute_level(alarm.peak.value) >= trigger.raise_level
        return newest.is_raised_at_end if newest else has_reached

    def _compare_newest_reading(self, address: int, trigger: Trigger) -> Boundary | None:
        """Return the boundary of the newest reading, if that is known and decisive."""
        if (second := self._newest_seconds.get(address)) is None:
            return None
        if window := trigger.window_seconds:
            values = self._history.compute_changes(address, second, second + 1, window)
        else:
            values = self._history.get_values(address, second, second + 1)
        return find_boundary(classify_values(trigger, second, values))

    def _needs_several_readings(self, address: int, trigger: Trigger) -> bool:
        return trigger.persistence_seconds > self.sensors[address].interval_seconds

    def _reset_progress(self) -> None:
        """Drop what belongs to former thresholds. A new window skips the evaluated seconds."""
        progress = self._progress
        unchanged = self._value_triggers.keys() - self._new_triggers.keys()
        for address, by_condition in list(progress.boundaries.items()):
            for condition in list(by_condition):
                if (address, condition) not in unchanged and condition != "invalid_value":
                    del by_condition[condition]
            if not by_condition:
                del progress.boundaries[address]
        previous_runs, progress.runs, progress.threshold_addresses = progress.runs, {}, {}
        for (address, condition), trigger in self._value_triggers.items():
            progress.threshold_addresses.setdefault(trigger.threshold, []).append(address)
            if (address, condition) in unchanged and self._needs_several_readings(address, trigger):
                runs = previous_runs.get(address, {}).get(condition, [])
                progress.runs.setdefault(address, {})[condition] = runs
        previous, progress.compared = progress.compared, {}
        for address, trigger in select_triggers(self.triggers, "rate_of_change").items():
            compared = previous.get(address)
            if compared is None or compared.window_seconds != trigger.window_seconds:
                evaluated = list(progress.evaluated.get(address, ()))
                compared = ComparedRanges(trigger.window_seconds, evaluated)
            progress.compared[address] = compared

    def _start_threshold(
        self, address: int, trigger: Trigger, series_start: float, now: float
    ) -> None:
        """Apply the newest reading. The other evaluated ones end no backfilled excursion."""
        ranges = self._progress.get_ranges(address, trigger.condition)
        by_start: dict[int, Boundary | None] = {
            start: None
            for start, _ in ranges
            # No backfill can precede the series' first range, so that one needs no entry.
            if start > series_start + trigger.window_seconds
        }
        second = self._newest_seconds.get(address, -math.inf)
        for start, end in ranges:
            if start <= second < end:
                boundary = self._apply_newest_reading(address, trigger, start, now)
                if boundary and (boundary.is_raised_at_end or start in by_start):
                    by_start[start] = boundary
        if by_start:
            by_condition = self._progress.boundaries.setdefault(address, {})
            by_condition[trigger.condition] = RangeBoundaries(by_start=by_start)

    def _apply_newest_reading(
        self, address: int, trigger: Trigger, range_start: int, now: float
    ) -> Boundary | None:
        """Return the boundary of the evaluated range from `range_start`, which has that reading."""
        alarm = self._table.find_alarm(address, trigger.condition)
        if alarm and alarm.is_active:
            second = max(alarm.last_raise.second, range_start)
            return Boundary(Sample(second, alarm.last_raise.value), True)
        boundary = self._compare_newest_reading(address, trigger)
        if boundary and boundary.is_raised_at_end:
            is_retired = self.sensors[address].valid_until is not None
            if is_retired or self._needs_several_readings(address, trigger):
                return None
            excursion = Excursion(boundary.first, boundary.first)
            self._table.apply_newest_excursions(address, trigger, [excursion], now=now)
        return boundary


def _get_key(alarm: Alarm) -> _Key:
    return alarm.address, alarm.trigger.condition
