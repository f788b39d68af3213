"""The transition of a link's alarm state to other rules or another inventory."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence

import numpy as np

from rokstad.alarms.boundaries import Boundary, RangeBoundaries, create_clear_boundary
from rokstad.alarms.excursions import Excursion, classify_values, find_boundary
from rokstad.alarms.history import BlockHistory, list_input_ranges
from rokstad.alarms.limit_changes import LimitChange
from rokstad.alarms.model import BUILT_IN_RULE, LINK_ADDRESS, Alarm, Condition, Sample, Trigger
from rokstad.alarms.persistence import Run
from rokstad.alarms.rules import Rule
from rokstad.alarms.series import find_installation, has_ended, index_series
from rokstad.alarms.state import ComparedRanges, LinkAlarmState
from rokstad.alarms.triggers import (
    list_triggers,
    list_value_triggers,
    resolve_link_triggers,
    select_triggers,
)
from rokstad.configuration.sensor_changes import is_scheduled
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range, add_ranges, find_gaps
from rokstad.protocol.records import SymbolRecord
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
        self.state, self.sensors, self.rules = state, tuple(sensors), rules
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
                self._newest_seconds[address] = (self.sensors[address].valid_from or 0) - 1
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
        end, start = self._progress.get_value_end(address), self.sensors[address].valid_from
        if end is None or (start is not None and end <= start):
            return None
        return (
            None if find_gaps(self._progress.evaluated.get(address, ()), end - 1, end) else end - 1
        )

    def get_moved_samples(self, address: int) -> dict[int, Sample]:
        """Return the `Handover.newest_samples` of a series that has no value since its move."""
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
            each.valid_until or 0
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
        for change in self._index_limit_changes().values():
            inputs += change.find_input_ranges()
        by_address: dict[int, list[Range]] = {}
        for address, start, end in inputs:
            add_range(by_address.setdefault(address, []), start, end)
        for address, ranges in by_address.items():
            yield from ((address, *each) for each in ranges)

    def set_newest_blocks(self, blocks: Iterable[SymbolRecord]) -> None:
        """Supply the stored part of `find_newest_ranges`, and the newest readings."""
        self._history = BlockHistory(blocks, self.sensors)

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
        self._reset_progress()
        self._update_move_thresholds(second)
        for alarm in table.get_alarms():
            if alarm.is_active and alarm.peak.value is not None:
                self._continue_alarm(alarm, now)
        for key, trigger in self._new_triggers.items():
            series_start = series_starts.get(key[0], -math.inf)
            self._start_threshold(key[0], trigger, changes.get(key), series_start, now)

    def _index_limit_changes(self) -> dict[_Key, LimitChange]:
        """Return the changed limits of the series that have a gap and no persistence time."""
        changes, progress = {}, self._progress
        for key, limit in self._former_limits.items():
            address, condition = key
            series = self.series[address]
            if self.has_persistence(*key) or any(
                condition in progress.runs.get(each.address, ()) for each in series
            ):
                continue
            ranges = progress.get_ranges(*key)
            if len(ranges) > 1 or len(series) > 1:
                former = progress.boundaries.get(address, {}).get(condition) or RangeBoundaries()
                changes[key] = LimitChange(
                    self.sensors[address], self._new_triggers[key], limit, ranges, former
                )
        return changes

    def _is_compared(self, address: int, condition: Condition) -> bool:
        return condition == "invalid_value" or (address, condition) in self._value_triggers

    def _find_cancellation_second(self, alarm: Alarm, second: int) -> int:
        """Return `second`, or the end of the alarm's series if that is earlier."""
        end = None if alarm.address == LINK_ADDRESS else self.series[alarm.address][-1].valid_until
        return second if end is None else min(second, end)

    def _continue_alarm(self, alarm: Alarm, now: float) -> None:
        """Give an active alarm its new trigger. Its persistence time does not start again."""
        address, condition = self.find_reporting_address(alarm.address), alarm.trigger.condition
        if trigger := self._value_triggers.get((address, condition)):
            self._table.change_trigger(alarm, trigger, now=now)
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
        window = trigger.window_seconds
        own_sample = Sample(second, self._history.compute_value(address, second, window))
        sample = self.get_moved_samples(address).get(window, own_sample)
        return find_boundary(classify_values(trigger, sample.second, np.array([sample.value])))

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
            if self.has_persistence(address, condition):
                series = self.series[address]
                is_kept = any((each.address, condition) in unchanged for each in series)
                progress.runs.setdefault(series[-1].address, {})[condition] = [
                    run
                    for each in (series if is_kept else ())
                    for run in previous_runs.get(each.address, {}).get(condition, ())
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

    def _update_move_thresholds(self, second: int) -> None:
        """Record the thresholds that have been in force since before each series' start."""
        previous, self._progress.move_thresholds = self._progress.move_thresholds, {}
        for sensor in self.sensors:
            address = sensor.address
            if sensor.valid_from is None or sensor is not self.series[address][0]:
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
        self,
        address: int,
        trigger: Trigger,
        change: LimitChange | None,
        series_start: float,
        now: float,
    ) -> None:
        """Apply the newest reading. Other readings are decisive only if `change` retains them."""
        ranges = self._progress.get_ranges(address, trigger.condition)
        if len(self.series[address]) > 1:
            series_start = -math.inf
        by_start: dict[int, Boundary | None] = {
            start: None
            for start, _ in ranges
            # No backfill can precede the series' first range, so that one needs no entry.
            if start > series_start
        }
        retained = change.select_boundaries(self._history, series_start) if change else {}
        second = self._newest_seconds.get(address, -math.inf)
        for start, end in ranges:
            if start <= second < end:
                boundary = self._apply_newest_reading(address, trigger, start, now)
                if boundary and (boundary.is_raised_at_end or start in by_start):
                    by_start[start] = boundary
                is_raised = bool(boundary and boundary.is_raised_at_end)
                if start in retained and retained[start].is_raised_at_end != is_raised:
                    del retained[start]
        for start, boundary in retained.items():
            by_start[start] = boundary
            if boundary == create_clear_boundary(start):
                del by_start[start]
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
