"""Both sides of the handover of a moved series. `now` is wall-clock time."""

from collections.abc import Iterator

from rokstad.alarms.history import get_pairing_tolerance
from rokstad.alarms.model import Alarm
from rokstad.alarms.moves import Handover, HandoverRequest, OpenRun, is_unreported
from rokstad.alarms.persistence import Run
from rokstad.alarms.rule_updates import RuleUpdate
from rokstad.alarms.series import StoredRanges, has_ended
from rokstad.alarms.triggers import VALUE_CONDITIONS, list_value_triggers
from rokstad.alarms.values import ValueEvaluator
from rokstad.protocol.ranges import Range, add_range, add_ranges, find_gaps, subtract_ranges
from rokstad.storage.coverage import MIN_SECOND

# The runs enter the new link's state in the seconds this far before the move: first those that
# have raised an alarm, and then all, once the old link has its last readings.
_FIRST_OFFSET, _COMPLETE_OFFSET = 1, 2


class SeriesHandovers:
    """Exports the series that leave one link, and continues those that join it."""

    def __init__(self, update: RuleUpdate, stored: StoredRanges, values: ValueEvaluator) -> None:
        self._update, self._stored, self._values = update, stored, values
        self._state, self._progress = update.state, update.state.progress

    def create_request(self, address: int) -> HandoverRequest | None:
        """Return what the moved installation `address` still needs from its predecessor."""
        sensor, predecessor = self._update.sensors[address], self._state.predecessors[address]
        if (end := sensor.valid_from) is None or end > self._update.second or is_unreported(sensor):
            return None
        triggers, missing = self._update.triggers[address], list[Range]()
        start = (
            end - 1 - max((t.persistence_seconds for t in list_value_triggers(triggers)), default=0)
        )
        if trigger := triggers.get("rate_of_change"):
            reach = trigger.window_seconds + get_pairing_tolerance(sensor)
            uncompared = find_gaps(self._progress.compared[address].ranges, end, end + reach)
            if subtract_ranges(uncompared, self._stored.find_empty_ranges(sensor)):
                missing = find_gaps(predecessor.known_ranges, end - reach, end)
        if not missing and self._is_evaluated(address, end - _COMPLETE_OFFSET):
            return None
        return HandoverRequest(predecessor.sensor.address, end, start, missing)

    def export_series(self, request: HandoverRequest) -> Handover | None:
        """Return the handover without its blocks, or None if the series has not ended here."""
        address, update = request.address, self._update
        if (
            address >= len(update.sensors)
            or (sensor := update.sensors[address]).valid_until != request.end
            or not has_ended(sensor, update.second)
            or address in self._state.waiting_addresses
        ):
            return None
        empty = self._stored.find_empty_ranges(sensor)
        known = list(self._progress.evaluated.get(address, ()))
        add_ranges(known, empty)
        add_range(known, MIN_SECOND, sensor.valid_from or MIN_SECOND)
        missing = request.missing_ranges
        return Handover(
            request,
            list(self._find_open_runs(address, request.end, empty)),
            not find_gaps(known, request.start, request.end),
            subtract_ranges(missing, subtract_ranges(missing, known)),
        )

    def continue_series(self, address: int, handover: Handover, *, now: float) -> None:
        """Apply `handover` to the installation `address`. A repeated one has no effect."""
        end = handover.request.end
        if end != self._update.sensors[address].valid_from:
            return
        self._state.predecessors[address].add_blocks(handover.blocks, handover.ranges)
        raised = [each for each in handover.runs if each.alarm]
        steps = [(end - _FIRST_OFFSET, raised), (end - _COMPLETE_OFFSET, handover.runs)]
        for second, runs in steps[: 1 + handover.is_complete]:
            if not self._is_evaluated(address, second):
                self._values.continue_runs(address, second, runs, now=now)
                for each in runs if runs is raised else ():
                    self._copy_responses(address, each.alarm, now)

    def _find_open_runs(self, address: int, end: int, empty: list[Range]) -> Iterator[OpenRun]:
        for condition in (*VALUE_CONDITIONS, "invalid_value"):
            alarm = self._state.table.find_alarm(address, condition)
            runs = self._progress.runs.get(address, {}).get(condition)
            trigger = self._update.triggers[address].get(condition)
            if alarm and (alarm.cleared_at or end) >= end:
                first = alarm.last_raise
                peak = alarm.peak if alarm.peak.second >= first.second else first
                yield OpenRun(alarm.trigger, Run(end, end, (first, peak, peak), True), alarm)
            elif trigger and runs and not find_gaps(empty, runs[-1].end, end):
                yield OpenRun(trigger, runs[-1])

    def _copy_responses(self, address: int, old: Alarm | None, now: float) -> None:
        """Give the continuation of `old` its acknowledgement and its shelf."""
        table = self._state.table
        alarm = old and table.find_alarm(address, old.trigger.condition)
        if old and alarm and alarm.trigger.is_equivalent(old.trigger):
            if old.shelf and old.shelf.expiry_time > now and not alarm.shelf:
                table.shelve_alarms([alarm.id], old.shelf)
            if old.acknowledgement and not alarm.acknowledgement and alarm.occurrence_count == 1:
                table.acknowledge_alarms([alarm.id], old.acknowledgement)

    def _is_evaluated(self, address: int, second: int) -> bool:
        return not find_gaps(self._progress.evaluated.get(address, ()), second, second + 1)
