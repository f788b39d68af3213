"""The transition of a link's alarm state to other rules or another inventory."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain

import numpy as np

from rokstad.alarms.boundaries import Boundary, RangeBoundaries, create_clear_boundary
from rokstad.alarms.excursions import Excursion, classify_values, find_boundary
from rokstad.alarms.history import BlockHistory, list_input_ranges
from rokstad.alarms.limit_changes import LimitChange
from rokstad.alarms.model import BUILT_IN_RULE, LINK_ADDRESS, Alarm, Condition, Sample, Trigger
from rokstad.alarms.persistence import Run
from rokstad.alarms.rules import Rule
from rokstad.alarms.state import ComparedRanges, LinkAlarmState
from rokstad.alarms.triggers import (
    list_triggers,
    list_value_triggers,
    make_exact,
    resolve_link_triggers,
    select_triggers,
)
from rokstad.configuration.sensor_changes import is_scheduled
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range, add_ranges, find_gaps
from rokstad.protocol.records import SymbolRecord
from rokstad.series.continuity import index_series
from rokstad.series.register import find_installation, get_installed_range, has_ended, has_start
from rokstad.storage.coverage import MIN_SECOND, SensorRange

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
        self.state, self.sensors, self.rules = state, tuple(map(make_exact, sensors)), rules
        self._progress, self._table = state.progress, state.table
        self.series = index_series(self.sensors)
        seconds = state.progress.service_second, state.progress.newest_end
        # The link time that decides which installations are in service.
        self.second = max((each for each in seconds if each is not None), default=MIN_SECOND)
        self.triggers = resolve_link_triggers(self.sensors, rules, self.second)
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
            and address == self.find_reporting_address(address)
        }
        for address in self._newest_seconds:
            if self.get_moved_samples(address):
                # The second before the move stands for the old link's readings.
                self._newest_seconds[address] = get_installed_range(self.sensors[address])[0] - 1
        self._former_limits = {
            (address, condition): limit
            for (condition, limit, window), addresses in in_force.items()
            for address in addresses
            if (new := self._new_triggers.get((address, condition)))
            and new.window_seconds == window
            and limit is not None
        }

    def find_value_second(self, address: int) -> int | None:
        """Return the second of the newest value that the series of `address` has on this link."""
        address = self.find_reporting_address(address)
        end = self._progress.get_value_end(address)
        if end is None or end <= get_installed_range(self.sensors[address])[0]:
            return None
        return (
            None if find_gaps(self._progress.evaluated.get(address, ()), end - 1, end) else end - 1
        )

    def get_moved_samples(self, address: int) -> dict[int, Sample]:
        """Return the `StateTransfer.newest_samples` of a series with no value since its move."""
        samples = self._progress.moved_samples.get(self.series[address][0].address)
        return samples if samples and self.find_value_second(address) is None else {}

    def find_reporting_address(self, address: int) -> int:
        """Return the address that has the newest value of the series of `address`."""
        evaluated, series = self._progress.evaluated, self.series[address]
        addresses = [each.address for each in series if evaluated.get(each.address)]
        for each in reversed(addresses):
            if self._progress.get_value_end(each) != evaluated[each][0][0]:
                return each
        return addresses[0] if addresses else series[0].address

    def find_end(self, address: int, condition: Condition) -> Sample | None:
        """Return the second from which no reading can clear `condition`, if that has passed."""
        series = self.series[address]
        if series[-1].address in self.state.waiting_addresses:
            return None
        current = find_installation(series, self.second)
        if not has_ended(self.sensors[address], self.second) or (
            current and self._is_compared(current.address, condition)
        ):
            return None
        ends = (
            get_installed_range(each)[1]
            for each in series
            if has_ended(each, self.second) and self._is_compared(each.address, condition)
        )
        return Sample(max(ends, default=self.second))

    def get_ranges(self, address: int, condition: Condition) -> list[Range]:
        """Return the evaluated ranges of an installation, if `condition` applies to it."""
        is_compared = self._is_compared(address, condition)
        return self._progress.get_ranges(address, condition) if is_compared else []

    def merge_ranges(self, address: int, condition: Condition) -> list[Range]:
        """Return the union of `get_ranges` over the series of `address`."""
        ranges: list[Range] = []
        for sensor in self.series[address]:
            add_ranges(ranges, self.get_ranges(sensor.address, condition))
        return ranges

    def has_persistence(self, address: int, condition: Condition) -> bool:
        """Return whether `condition` needs several readings in the series of `address`."""
        return any(
            trigger.persistence_seconds > each.interval_seconds
            for each in self.series[address]
            if (trigger := self._value_triggers.get((each.address, condition)))
        )

    def find_newest_ranges(self) -> Iterator[SensorRange]:
        """Yield the disjoint ranges of the readings with which the new thresholds are compared."""
        inputs: list[SensorRange] = []
        for address, second in self._newest_seconds.items():
            trigger = self._new_triggers.get((address, "rate_of_change"))
            window = trigger.window_seconds if trigger else 0
            inputs += list_input_ranges(self.sensors[address], second, window)
        for (address, _), change in self._index_limit_changes().items():
            inputs += change.find_input_ranges(self._get_series_start(address))
        by_address: dict[int, list[Range]] = {}
        for address, start, end in inputs:
            add_range(by_address.setdefault(address, []), start, end)
        for address, ranges in by_address.items():
            yield from ((address, *each) for each in ranges)

    def set_newest_blocks(self, blocks: Iterable[SymbolRecord]) -> None:
        """Supply the stored part of `find_newest_ranges`, and the newest readings."""
        readings = chain.from_iterable(self._progress.newest_readings.values())
        self._history = BlockHistory([*readings, *blocks], self.sensors)

    def find_ending_alarms(self, alarms: Iterable[Alarm]) -> list[Alarm]:
        """Return those of `alarms` that are active, and that the update cancels."""
        return [alarm for alarm in alarms if alarm.is_active and not self._is_supported(alarm)]

    def apply_to_state(self, series_starts: Mapping[int, int], *, second: int, now: float) -> None:
        """Cancel, continue and raise alarms at link time `second`.

        `series_starts` has the known first timestamps.
        """
        table, self.state.series_starts = self._table, series_starts
        table.set_series(self.series)
        for alarm in self.find_ending_alarms(table.get_alarms()):
            end = max(alarm.last_raise.second + 1, self._find_cancellation_second(alarm, second))
            table.clear_alarm(*_get_key(alarm), end, now=now, is_cancelled=True)
        changes = self._index_limit_changes()
        self._reset_progress(changes)
        self._update_clear_levels(changes)
        self._update_move_thresholds(second)
        continued = [e for e in table.get_alarms() if e.is_active and e.peak.value is not None]
        for alarm in continued:
            address, condition = self.find_reporting_address(alarm.address), alarm.trigger.condition
            if trigger := self._value_triggers.get((address, condition)):
                table.change_trigger(alarm, trigger, now=now)
        for key, trigger in self._new_triggers.items():
            self._start_threshold(key[0], trigger, changes.get(key), now)
        for alarm in continued:
            self._continue_run(alarm)

    def _index_limit_changes(self) -> dict[_Key, LimitChange]:
        """Return the changed limits of the installations that have evaluated readings."""
        changes, progress = {}, self._progress
        for key, limit in self._former_limits.items():
            address, condition = key
            if ranges := progress.get_ranges(*key):
                former = progress.boundaries.get(address, {}).get(condition) or RangeBoundaries()
                runs = [
                    run
                    for each in self.series[address]
                    for run in progress.runs.get(each.address, {}).get(condition, ())
                ]
                sensor, trigger = self.sensors[address], self._new_triggers[key]
                alarms = self._table.list_alarms(*key)
                lost = self._table.summary.lost.get(address, ())
                changes[key] = LimitChange(
                    sensor, trigger, limit, ranges, former, runs, alarms, lost
                )
        return changes

    def _get_series_start(self, address: int) -> float:
        """Return a second before which no block of the series of `address` can arrive."""
        is_single = len(self.series[address]) == 1
        return self.state.series_starts.get(address, -math.inf) if is_single else -math.inf

    def _is_compared(self, address: int, condition: Condition) -> bool:
        return condition == "invalid_value" or (address, condition) in self._value_triggers

    def _find_cancellation_second(self, alarm: Alarm, second: int) -> int:
        """Return `second`, or the end of the alarm's series if that is earlier."""
        if alarm.address == LINK_ADDRESS:
            return second
        return min(second, get_installed_range(self.series[alarm.address][-1])[1])

    def _continue_run(self, alarm: Alarm) -> None:
        """Keep the persistence time of an active alarm from starting again."""
        address, condition = self.find_reporting_address(alarm.address), alarm.trigger.condition
        ranges = self.merge_ranges(address, condition)
        if ranges and self.has_persistence(address, condition):
            runs = self._progress.runs[self.series[address][-1].address][condition]
            if not any(run.is_raised and run.end > alarm.last_raise.second for run in runs):
                first = alarm.last_raise
                start, end = max(first.second, ranges[-1][0]), ranges[-1][1]
                runs[:] = [run for run in runs if run.end <= start]
                runs.append(Run(min(start, end), end, (first, first, first), is_raised=True))

    def _is_supported(self, alarm: Alarm) -> bool:
        address, condition = _get_key(alarm)
        if alarm.peak.value is None:
            address = address if address == LINK_ADDRESS else self.series[address][-1].address
            is_built_in = alarm.trigger.rule == BUILT_IN_RULE
            return is_built_in or bool(list_triggers(self.triggers, address, condition))
        address = self.find_reporting_address(address)
        if self.find_end(address, condition) or not self._is_compared(address, condition):
            return False
        if (trigger := self._new_triggers.get((address, condition))) is None:
            return True
        assert alarm.peak.value is not None
        newest = self._compare_newest_reading(address, trigger)
        has_reached = trigger.compute_level(alarm.peak.value) >= trigger.raise_level
        return newest.is_raised_at_end if newest else has_reached

    def _compare_newest_reading(self, address: int, trigger: Trigger) -> Boundary | None:
        """Return the boundary of the newest reading, if that is known and decisive."""
        if (second := self._newest_seconds.get(address)) is None:
            return None
        key, window = (address, trigger.condition), trigger.window_seconds
        if (
            key in self._former_limits
            and not self.get_moved_samples(address)
            and find_gaps(self._progress.get_ranges(*key), second, second + 1)
        ):
            return None  # Its pair of readings has yet to be compared, which the new limit will do.
        own_sample = Sample(second, self._history.compute_value(address, second, window))
        sample = self.get_moved_samples(address).get(window, own_sample)
        return find_boundary(classify_values(trigger, sample.second, np.array([sample.value])))

    def _reset_progress(self, changes: Mapping[_Key, LimitChange]) -> None:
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
            if self.has_persistence(address, condition):
                series = self.series[address]
                keys = [(each.address, condition) for each in series]
                is_kept = any(key in unchanged or key in changes for key in keys)
                progress.runs.setdefault(series[-1].address, {})[condition] = [
                    run
                    for each in (series if is_kept else ())
                    for run in previous_runs.get(each.address, {}).get(condition, ())
                    if all(changes[key].is_run_valid(run) for key in keys if key in changes)
                ]
        starts = progress.threshold_starts | {
            trigger.threshold: progress.newest_end or MIN_SECOND
            for (address, _), trigger in self._new_triggers.items()
            if progress.evaluated.get(address)
        }
        progress.threshold_starts = {
            each: start for each, start in starts.items() if each in progress.threshold_addresses
        }
        previous, progress.compared = progress.compared, {}
        for address, trigger in select_triggers(self.triggers, "rate_of_change").items():
            compared = previous.get(address)
            if compared is None or compared.window_seconds != trigger.window_seconds:
                evaluated = list(progress.evaluated.get(address, ()))
                compared = ComparedRanges(trigger.window_seconds, evaluated)
            progress.compared[address] = compared

    def _update_clear_levels(self, changes: Mapping[_Key, LimitChange]) -> None:
        """Record the former level of each loosened limit, and forget those without a backlog."""
        progress = self._progress
        levels = {
            (address, condition): each
            for address, by_condition in progress.former_clear_levels.items()
            for condition, each in by_condition.items()
            if (address, condition) in changes or (address, condition) not in self._new_triggers
        }
        for address, condition in (key for key, each in changes.items() if each.level_change > 0):
            level = self._new_triggers[address, condition].clear_level
            level -= changes[address, condition].level_change
            ranges = self.merge_ranges(address, condition)
            for key in ((each.address, condition) for each in self.series[address]):
                levels[key] = ranges[-1][1], min(level, levels.get(key, (0, level))[1])
        progress.former_clear_levels = {}
        for (address, condition), (end, level) in levels.items():
            start = self.state.series_starts.get(address, MIN_SECOND)
            if self._is_compared(address, condition) and find_gaps(
                self.get_ranges(address, condition), start, end
            ):
                progress.former_clear_levels.setdefault(address, {})[condition] = end, level

    def _update_move_thresholds(self, second: int) -> None:
        """Record the thresholds that have been in force since before each series' start."""
        previous, self._progress.move_thresholds = self._progress.move_thresholds, {}
        for sensor in self.sensors:
            address = sensor.address
            if not has_start(sensor) or sensor is not self.series[address][0]:
                continue
            if self.find_value_second(address) is None:
                thresholds = [
                    each.threshold for each in list_value_triggers(self.triggers[address])
                ]
                if address in previous and (
                    second == MIN_SECOND or not is_scheduled(sensor, second)
                ):
                    thresholds = [each for each in thresholds if each in previous[address]]
                self._progress.move_thresholds[address] = thresholds

    def _start_threshold(
        self, address: int, trigger: Trigger, change: LimitChange | None, now: float
    ) -> None:
        """Apply the newest reading. Other readings are decisive only if `change` retains them."""
        key, series_start = (address, trigger.condition), self._get_series_start(address)
        ranges = self._progress.get_ranges(*key)
        # No backfill can precede the series' first range, so that one needs no entry.
        by_start: dict[int, Boundary | None] = {s: None for s, _ in ranges if s > series_start}
        if change:
            by_start = change.find_boundaries(self._history, series_start)
        second = self._newest_seconds.get(address, -math.inf)
        for start, end in ranges if not (change and self._table.is_active(*key)) else ():
            if start <= second < end and (
                boundary := self._apply_newest_reading(address, trigger, start, now)
            ):
                former = by_start.get(start)
                if former and former.first.second < boundary.first.second:
                    by_start[start] = Boundary(former.first, boundary.is_raised_at_end)
                elif boundary.is_raised_at_end or start in by_start:
                    by_start[start] = boundary
        by_start = {s: each for s, each in by_start.items() if each != create_clear_boundary(s)}
        if by_start:
            by_condition = self._progress.boundaries.setdefault(address, {})
            by_condition[trigger.condition] = RangeBoundaries(by_start=by_start)

    def _lasts_until_end(self, alarm: Alarm, address: int, newest: Boundary | None) -> bool:
        """Return whether only its series' end has cancelled `alarm`, so a backlog continues it."""
        end = self.find_end(address, alarm.trigger.condition)
        is_ended = end is not None and alarm.is_cancelled and (alarm.cleared_at or 0) >= end.second
        return is_ended and newest is not None and newest.is_raised_at_end

    def _apply_newest_reading(
        self, address: int, trigger: Trigger, range_start: int, now: float
    ) -> Boundary | None:
        """Return the boundary of the evaluated range from `range_start`, which has that reading."""
        alarm = self._table.find_alarm(address, trigger.condition)
        boundary = self._compare_newest_reading(address, trigger)
        if alarm and (alarm.is_active or self._lasts_until_end(alarm, address, boundary)):
            second = max(alarm.last_raise.second, range_start)
            return Boundary(Sample(second, alarm.last_raise.value), True)
        if boundary and boundary.is_raised_at_end:
            key = address, trigger.condition
            if self.find_end(*key) or self.has_persistence(*key):
                return None
            excursion = Excursion(boundary.first, boundary.first)
            self._table.apply_newest_excursions(address, trigger, [excursion], now=now)
        if boundary and boundary.first.second < range_start:
            return Boundary(Sample(range_start, boundary.first.value), boundary.is_raised_at_end)
        return boundary


def _get_key(alarm: Alarm) -> _Key:
    return alarm.address, alarm.trigger.condition
