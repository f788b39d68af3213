"""Both sides of the state transfer of a moved series. `now` is wall-clock time."""

from collections.abc import Iterable, Iterator

import numpy as np
from msgspec.structs import replace

from rokstad.alarms.history import BlockHistory, get_pairing_tolerance, list_input_ranges
from rokstad.alarms.model import Alarm, AlarmEvent, Condition, Sample, Trigger
from rokstad.alarms.moves import (
    OpenRun,
    Predecessor,
    Silence,
    StateTransfer,
    TransferRequest,
    awaits_seal,
)
from rokstad.alarms.persistence import Run
from rokstad.alarms.revisions import list_value_alarms
from rokstad.alarms.rule_updates import RuleUpdate
from rokstad.alarms.shelves import SeriesShelves
from rokstad.alarms.triggers import READING_CONDITIONS, list_value_triggers
from rokstad.alarms.values import ValueEvaluator
from rokstad.arrays import FloatArray
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range, add_ranges, find_gaps, subtract_ranges
from rokstad.protocol.records import SymbolRecord
from rokstad.series.continuity import StoredRanges
from rokstad.series.register import get_installed_range, has_ended, has_start
from rokstad.storage.coverage import MIN_SECOND, SensorRange, clip_ranges

_SHELVED_CONDITIONS: tuple[Condition, ...] = (*READING_CONDITIONS, "no_data", "drift")
# The old link's state enters the new link's as the seconds this far before the move. Each is
# evaluated once, and they have the order of the readings that they stand for. From the last:
# no reading, so that the `no_data` timeout starts at the move at the latest;
_MOVE_OFFSET = 1
# the runs that last until the move, once the old link has all their readings;
_COMPLETE_OFFSET = 2
# for each condition, the reading of the backlog that has cleared its provisional run;
_CLEAR_OFFSETS = {
    each: index for index, each in enumerate(READING_CONDITIONS, _COMPLETE_OFFSET + 1)
}
# the provisional runs, which have raised an alarm while the old link has a backlog.
_PROVISIONAL_OFFSET = max(_CLEAR_OFFSETS.values()) + 1


class SeriesTransfers:
    """Exports the series that leave one link, and continues those that join it."""

    def __init__(
        self, update: RuleUpdate, stored: StoredRanges, values: ValueEvaluator, max_age: int
    ) -> None:
        self._update, self._stored, self._values = update, stored, values
        self._state, self._progress = update.state, update.state.progress
        # A healthy sensor's newest reading can be this old.
        self._max_delay_seconds = 2 * max_age
        # Whether a threshold has become new, so that the rules must be applied again.
        self.needs_rule_update = False
        # Whether a shelf has arrived or ended, which need not cause an event. The caller resets it.
        self.needs_commit = False

    def observe_values(self, address: int, values: FloatArray) -> None:
        """Record that a value among `values` supersedes a silence before the series' move."""
        first = self._update.series[address][0]
        if self._needs_silence(first) and not np.isnan(values).all():
            self._progress.known_silence_addresses.append(first.address)

    def create_shelf_request(self, address: int) -> TransferRequest | None:
        """Return a request for only the shelves of the moved `address`, if they can change.

        They are followed from before the move, so that they apply to the first reading after it.
        """
        if not self._needs_shelves(self._update.sensors[address]):
            return None
        old = self._state.predecessors[address][-1].sensor
        return TransferRequest(
            old.address, get_installed_range(old)[1], None, [], needs_shelves=True
        )

    def create_request(self, address: int, predecessor: Predecessor) -> TransferRequest | None:
        """Return what the moved installation `address` still needs from `predecessor`."""
        sensor = self._update.sensors[address]
        is_last = predecessor is self._state.predecessors[address][-1]
        shelf_request = self.create_shelf_request(address) if is_last else None
        if not has_start(sensor) or (end := get_installed_range(sensor)[0]) > self._update.second:
            return shelf_request
        installed, missing, start = get_installed_range(predecessor.sensor), [], None
        if is_sealed := not awaits_seal(sensor, self._update.second):
            required = clip_ranges(self._find_required_ranges(address, end), *installed)
            missing = subtract_ranges(required, predecessor.known_ranges)
        if is_sealed and is_last and self._is_pending(sensor):
            triggers = list_value_triggers(self._update.triggers[address])
            start = end - 1 - max((each.persistence_seconds for each in triggers), default=0)
            continued = self._find_continued_alarms(address, end).values()
            start = min([start, *(each.started_at - 1 for each in continued)])
        needs_silence = is_last and self._needs_silence(sensor)
        samples, window = self._update.get_moved_samples(address), self._get_window(address)
        window = window if is_last and samples and window not in samples else 0
        if not (missing or needs_silence or window) and start is None:
            return shelf_request
        old_address, needs_shelves = predecessor.sensor.address, shelf_request is not None
        return TransferRequest(
            old_address, installed[1], start, missing, needs_silence, needs_shelves, window
        )

    def export_series(self, request: TransferRequest) -> StateTransfer | None:
        """Return the state transfer without its readings, or None if it would have nothing yet."""
        address, update = request.address, self._update
        if (
            address >= len(update.sensors)
            or get_installed_range(update.sensors[address])[1] != request.end
        ):
            return None
        shelves = self._export_shelves(address) if request.needs_shelves else None
        needs_final_end = request.start is not None or bool(request.missing_ranges)
        if not has_ended(update.sensors[address], update.second) or (
            needs_final_end and address in self._state.waiting_addresses
        ):
            partial = StateTransfer(request, [], [], False, [], shelves=shelves, has_ended=False)
            return partial if shelves else None
        series, empty, known = update.series[address], list[Range](), list[Range]()
        for each in series:
            evaluated = self._progress.evaluated.get(each.address, [])
            add_ranges(known, clip_ranges(evaluated, *get_installed_range(each)))
            add_ranges(empty, self._stored.find_empty_ranges(each))
        add_ranges(known, empty)
        if not self._is_pending(series[0]):
            add_range(known, MIN_SECOND, get_installed_range(series[0])[0])
        missing = request.missing_ranges
        ranges = subtract_ranges(missing, subtract_ranges(missing, known))
        silence = self._find_silence(address, request.end) if request.needs_silence else None
        transfer = StateTransfer(request, [], [], False, ranges, silence=silence, shelves=shelves)
        if request.start is None:
            return transfer
        runs = list(self._find_open_runs(address, request.end, empty))
        start = min([request.start, *(r.run.samples[0].second - 1 for r in runs if r.run.samples)])
        alarms = list_value_alarms(self._state.table, address)
        is_complete = not find_gaps(known, start, request.end)
        triggers = self._list_newest_triggers(address)
        return replace(
            transfer, runs=runs, alarms=alarms, is_complete=is_complete, newest_triggers=triggers
        )

    def find_newest_ranges(self, address: int, window: int = 0) -> list[SensorRange]:
        """Return the ranges whose blocks `compute_newest_samples` needs."""
        if (second := self._update.find_value_second(address)) is None:
            return []
        address = self._update.find_reporting_address(address)
        window = window or self._get_window(address)
        return list_input_ranges(self._update.sensors[address], second, window)

    def compute_newest_samples(
        self, address: int, blocks: Iterable[SymbolRecord], window: int = 0
    ) -> dict[int, Sample]:
        """Return the `newest_samples` of `address`, for `window` or its own window."""
        if (second := self._update.find_value_second(address)) is None:
            return self._update.get_moved_samples(address)
        address = self._update.find_reporting_address(address)
        history = BlockHistory(blocks, self._update.sensors)
        samples = {
            each: Sample(second, history.compute_value(address, second, each))
            for each in (0, window or self._get_window(address))
        }
        return {
            each: sample
            for each, sample in samples.items()
            if 0 < window == each or not np.isnan(sample.value or 0.0)
        }

    def continue_series(self, address: int, transfer: StateTransfer, *, now: float) -> None:
        """Apply `transfer` to installation `address`. A repetition has no effect."""
        if transfer.shelves:
            table = self._state.table
            self.needs_commit |= table.follow_shelves(address, transfer.shelves, now=now)
        if not transfer.has_ended:
            return
        if window := transfer.request.window_seconds:
            self._add_newest_change(address, window, transfer.newest_samples.get(window))
        sensor, end = self._update.sensors[address], transfer.request.end
        if transfer.silence and self._needs_silence(sensor):
            self._continue_silence(address, transfer.silence, now)
        if (
            transfer.request.start is None
            or end != get_installed_range(sensor)[0]
            or not self._is_pending(sensor)
        ):
            return
        self._add_runs(address, end - _MOVE_OFFSET, [], now)
        runs = transfer.runs
        if self._is_evaluated(address, end - _PROVISIONAL_OFFSET):
            runs = self._correct_provisional_runs(address, transfer, now)
        if transfer.is_complete:
            self._progress.moved_samples[address] = transfer.newest_samples
            runs = [*self._create_newest_runs(address, transfer), *runs]
            self._add_runs(address, end - _COMPLETE_OFFSET, runs, now)
        elif raised := [each for each in runs if each.alarm]:
            self._add_runs(address, end - _PROVISIONAL_OFFSET, raised, now)

    def _get_window(self, address: int) -> int:
        trigger = self._update.triggers[address].get("rate_of_change")
        return trigger.window_seconds if trigger else 0

    def _needs_shelves(self, sensor: SensorInfo) -> bool:
        """Return whether `sensor` has moved here, and its shelves on the old link can change."""
        return (
            sensor.address in self._state.predecessors
            and get_installed_range(sensor)[0] >= self._progress.legacy_end
            and self._progress.moved_shelves.get(sensor.address, SeriesShelves()).can_change
        )

    def _export_shelves(self, address: int) -> SeriesShelves:
        update, first = self._update, self._update.series[address][0]
        own = self._progress.moved_shelves.get(first.address, SeriesShelves())
        # An open alarm can be shelved at any time.
        alarms = (self._state.table.find_alarm(address, each) for each in _SHELVED_CONDITIONS)
        is_final = (
            has_ended(update.sensors[address], update.second)
            and address not in self._state.waiting_addresses
            and (own.is_final or not self._needs_shelves(first))
            and not any(alarm and alarm.is_open for alarm in alarms)
        )
        shelves = {
            condition: shelf
            for condition in _SHELVED_CONDITIONS
            if (shelf := self._state.table.find_shelf(address, condition))
        }
        return SeriesShelves(shelves, is_final)

    def _list_newest_triggers(self, address: int) -> list[Trigger]:
        """Return the triggers that apply to the newest value of the series of `address`."""
        former = self._progress.move_thresholds.get(self._update.series[address][0].address, ())
        if self._update.find_value_second(address) is not None:
            former = ()
        triggers = list_value_triggers(self._update.triggers[address])
        return [each for each in triggers if each.threshold not in former]

    def _add_newest_change(self, address: int, window: int, sample: Sample | None) -> None:
        """Store the newest change over `window`, and compare a limit set since the move with it."""
        samples = self._update.get_moved_samples(address)
        if not (samples and sample) or window in samples:
            return
        samples[window] = sample
        for trigger in self._list_newest_triggers(address):
            in_force = self._progress.threshold_addresses[trigger.threshold]
            if trigger.window_seconds == window and address in in_force:
                in_force.remove(address)
                self.needs_rule_update = True

    def _create_newest_runs(self, address: int, transfer: StateTransfer) -> Iterator[OpenRun]:
        """Yield the runs of the newest value, for limits set between the move and its transfer.

        Another limit of this link applies to that value only to continue an active alarm.
        """
        samples, end = self._update.get_moved_samples(address), transfer.request.end
        applicable = [*self._list_newest_triggers(address), *transfer.newest_triggers]
        active_conditions = {each.trigger.condition for each in transfer.runs if each.alarm}
        for trigger in list_value_triggers(self._update.triggers[address]):
            sample = samples.get(trigger.window_seconds)
            if (
                sample
                and (trigger in applicable or trigger.condition in active_conditions)
                and trigger.compute_level(sample.value or 0.0) >= trigger.raise_level
                and not self._update.has_persistence(address, trigger.condition)
                and not self._state.table.is_active(address, trigger.condition)
            ):
                yield OpenRun(trigger, Run(end, end, (sample, sample, sample), True))

    def _is_pending(self, sensor: SensorInfo) -> bool:
        """Return whether `sensor` has moved here, and lacks the complete transfer of its runs."""
        start = get_installed_range(sensor)[0]
        return (
            sensor.address in self._state.predecessors
            and start >= self._progress.legacy_end
            and not self._is_evaluated(sensor.address, start - _COMPLETE_OFFSET)
        )

    def _needs_silence(self, sensor: SensorInfo) -> bool:
        """Return whether `sensor` has moved here, and can still be in a silence of its old link."""
        return (
            sensor.address in self._state.predecessors
            and get_installed_range(sensor)[0] >= self._progress.legacy_end
            and sensor.address not in self._progress.known_silence_addresses
        )

    def _find_silence(self, address: int, end: int) -> Silence | None:
        """Return the silence that lasts until the move at `end`, or None while that is unknown."""
        if self._needs_silence(self._update.series[address][0]):
            return None
        start = self._progress.get_value_end(self._update.find_reporting_address(address))
        if start is None:
            return Silence()
        alarm = self._state.table.find_alarm(address, "no_data")
        # A backlog can deliver values after the move has cancelled the alarm.
        if (
            alarm
            and (alarm.is_active or alarm.is_cancelled)
            and (alarm.cleared_at or end) >= end
            and (start <= alarm.last_raise.second or end - start > (alarm.trigger.limit or 0))
        ):
            return Silence(start, alarm)
        # The sensors of a silent link have a full timeout to return.
        is_overdue = start < end - self._max_delay_seconds <= (self._progress.newest_end or start)
        return Silence(start if is_overdue else None)

    def _continue_silence(self, address: int, silence: Silence, now: float) -> None:
        self._progress.known_silence_addresses.append(address)
        if silence.start is None:
            return
        update, table, old = self._update, self._state.table, silence.alarm
        self._progress.silent_since[update.find_reporting_address(address)] = silence.start
        address = update.series[address][-1].address
        if not (old and (trigger := update.triggers[address].get("no_data"))):
            return
        # The old timeout has its extension for `max_age` and the sampling interval.
        old_timeout = old.trigger.limit or 0
        timeout = max(trigger.limit or 0, old_timeout)
        if timeout > max(old_timeout, update.second - silence.start):
            return
        sequence, first = self._state.log.next_sequence, old.last_raise
        if alarm := table.find_active_alarm(address, "no_data"):
            table.correct_start(alarm, first, first, now=now)
        else:
            table.raise_alarm(address, replace(trigger, limit=timeout), first.second, now=now)
        self._continue_responses(address, [old], sequence)

    def _find_required_ranges(self, address: int, end: int) -> list[Range]:
        """Return the seconds before the move at `end` on which uncompared readings depend."""
        required: list[Range] = []
        for sensor in self._update.series[address]:
            if trigger := self._update.triggers[sensor.address].get("rate_of_change"):
                reach = trigger.window_seconds + get_pairing_tolerance(sensor)
                first, last = get_installed_range(sensor)
                gaps = find_gaps(self._progress.compared[sensor.address].ranges, end, end + reach)
                uncompared = clip_ranges(gaps, max(first, self._progress.legacy_end), last)
                if subtract_ranges(uncompared, self._stored.find_empty_ranges(sensor)):
                    add_range(required, end - reach, end)
        return required

    def _add_runs(self, address: int, second: int, runs: list[OpenRun], now: float) -> None:
        if self._is_evaluated(address, second):
            return
        sequence = self._state.log.next_sequence
        self._values.continue_runs(address, second, runs, now=now)
        self._continue_responses(address, (each.alarm for each in runs), sequence)

    def _continue_responses(
        self, address: int, old_alarms: Iterable[Alarm | None], sequence: int
    ) -> None:
        """Copy the responses to `old_alarms`, which the events from `sequence` have continued."""
        log, table = self._state.log, self._state.table
        raised_ids = {
            each.alarm.id
            for each in log.get_entries(sequence, log.next_sequence)
            if isinstance(each, AlarmEvent) and each.type == "raised"
            if each.alarm.occurrence_count == 1
        }
        for old in filter(None, old_alarms):
            alarm = table.find_alarm(address, old.trigger.condition)
            if not (alarm and alarm.trigger.is_equivalent(old.trigger)):
                continue
            if alarm.shelf and alarm.id in raised_ids:
                # Its raise was silent, so this event tells the channels the new id.
                table.shelve_alarms([alarm.id], alarm.shelf)
            if old.acknowledgement and not alarm.acknowledgement and alarm.occurrence_count == 1:
                table.acknowledge_alarms([alarm.id], old.acknowledgement)

    def _find_continued_alarms(self, address: int, end: int) -> dict[Condition, Alarm]:
        """Return the alarms that began before the move at `end`."""
        return {
            alarm.trigger.condition: alarm
            for alarm in list_value_alarms(self._state.table, address)
            if alarm.started_at < end
        }

    def _correct_provisional_runs(
        self, address: int, transfer: StateTransfer, now: float
    ) -> list[OpenRun]:
        """Apply what the backlog has shown of the provisional runs, and return the other runs."""
        end, table = transfer.request.end, self._state.table
        runs = {each.trigger.condition: each for each in transfer.runs}
        continued = self._find_continued_alarms(address, end)
        for condition, offset in _CLEAR_OFFSETS.items():
            clear_seconds: dict[Condition, int] = {}
            if alarm := continued.get(condition):
                if (second := _find_clear_second(transfer, alarm)) is not None:
                    clear_seconds[condition] = second
                    if alarm.occurrence_count == 1 and self._is_evaluated(address, end - offset):
                        table.correct_end(alarm, second, now=now)
                else:
                    runs.pop(condition, None)
            is_decided = clear_seconds or transfer.is_complete
            if is_decided and not self._is_evaluated(address, end - offset):
                self._values.continue_runs(
                    address, end - offset, (), now=now, clear_seconds=clear_seconds
                )
        continued = self._find_continued_alarms(address, end)
        for old in transfer.alarms:
            alarm = continued.get(old.trigger.condition)
            if alarm and old.last_raise.second <= alarm.started_at < (old.cleared_at or end):
                table.correct_start(alarm, old.last_raise, _get_last_peak(old), now=now)
        return list(runs.values())

    def _find_open_runs(self, address: int, end: int, empty: list[Range]) -> Iterator[OpenRun]:
        for condition in READING_CONDITIONS:
            alarm = self._state.table.find_alarm(address, condition)
            runs = self._progress.runs.get(address, {}).get(condition)
            trigger = self._update.triggers[address].get(condition)
            if alarm and (alarm.cleared_at or end) >= end:
                first, peak = alarm.last_raise, _get_last_peak(alarm)
                yield OpenRun(alarm.trigger, Run(end, end, (first, peak, peak), True), alarm)
            elif trigger and runs and not find_gaps(empty, runs[-1].end, end):
                yield OpenRun(trigger, runs[-1])

    def _is_evaluated(self, address: int, second: int) -> bool:
        return not find_gaps(self._progress.evaluated.get(address, ()), second, second + 1)


def _get_last_peak(alarm: Alarm) -> Sample:
    """Return the known peak of the last occurrence of `alarm`."""
    return alarm.peak if alarm.peak.second >= alarm.last_raise.second else alarm.last_raise


def _find_clear_second(transfer: StateTransfer, continued: Alarm) -> int | None:
    """Return the second by which the first occurrence of `continued` had ended on the old link."""
    condition, end = continued.trigger.condition, transfer.request.end
    alarms = [each for each in transfer.alarms if each.trigger.condition == condition]
    # The alarm stays active until the complete state transfer raises the next occurrence.
    if not transfer.is_complete and any((each.cleared_at or end) >= end for each in alarms):
        return None
    # An alarm has only the end of its last occurrence, and that one's start bounds the others.
    seconds = (
        each.cleared_at if each.cleared_at and each.cleared_at < end else each.last_raise.second
        for each in alarms
    )
    return min((each for each in seconds if continued.started_at < each < end), default=None)
