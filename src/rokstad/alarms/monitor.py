"""The alarm state machine of one link. It evaluates each verified second exactly once."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from rokstad.alarms.conditions import AlarmCondition, apply_conditions
from rokstad.alarms.health import HealthEvaluator
from rokstad.alarms.history import BlockHistory
from rokstad.alarms.model import LINK_ADDRESS, Alarm, AlarmEvent, Condition
from rokstad.alarms.revisions import RECENT_SECONDS, find_invalid_start, find_revised_ranges
from rokstad.alarms.rule_updates import RuleUpdate
from rokstad.alarms.screening import RecordScreen
from rokstad.alarms.state_transfers import SeriesTransfers
from rokstad.alarms.triggers import compute_critical_indices
from rokstad.alarms.values import ValueEvaluator
from rokstad.arrays import FloatArray
from rokstad.codec.packing import unpack_symbols
from rokstad.protocol.ranges import Range, add_range, find_gaps
from rokstad.protocol.records import Envelope, NewestReading, SymbolRecord
from rokstad.protocol.value_batches import ValueBatch, ValueRecord, decode_blocks
from rokstad.series.continuity import StoredRanges
from rokstad.series.register import has_end, has_ended, list_boundaries
from rokstad.series.stored import intersect_ranges
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND, SensorRange

# For this long, a new owner waits for link time before the wall clock ends an installation.
_LINK_TIME_TIMEOUT_SECONDS = 5
# The seconds before a repeated crossing that are fetched at a time. One urgent block holds them.
_RECOVERY_SECONDS = 4
# Lost seconds are forgotten at this age, twice that of an edge's oldest reading. Otherwise each
# would stay in the checkpoint. The link's gaps are checked for that at the second interval.
_SETTLED_SECONDS = 60 * 86_400
_SETTLING_INTERVAL_SECONDS = 86_400


class LinkMonitor:
    """Updates `state` from blocks, alarm conditions and link time. `now` is wall-clock time."""

    def __init__(
        self,
        update: RuleUpdate,
        *,
        max_age: int,
        series_starts: Mapping[int, int],
        now: float,
        covered: Mapping[int, list[Range]] | None = None,
        lost: Mapping[int, list[Range]] | None = None,
    ) -> None:
        """`covered` and `lost` are live views of the store's ranges, by address."""
        self._state, self._progress = update.state, update.state.progress
        self._covered = self._progress.evaluated if covered is None else covered
        self._lost = {} if lost is None else lost
        self._health = HealthEvaluator(update.state, max_age)
        # The link time of the last check, and the wall-clock time of the first without one.
        self._second: int | None = None
        self._first_wall_second: int | None = None
        self._max_age, self._settling_second = max_age, MIN_SECOND
        # The newest block of one second, as which a critical crossing arrives, by address.
        self._alert_seconds: dict[int, int] = {}
        self.apply_update(update, series_starts=series_starts, now=now)

    def apply_update(
        self, update: RuleUpdate, *, series_starts: Mapping[int, int], now: float
    ) -> None:
        """Apply the rules of `update` to each sensor's newest reading, and to later blocks.

        `series_starts` has the first timestamp of each address for which it is known.
        """
        self.sensors, self.triggers = update.sensors, update.triggers
        # The limits whose crossing each sensor reports at once, by address.
        self.critical_indices = compute_critical_indices(self.sensors, self.triggers)
        second = self._estimate_second(update, now)
        update.apply_to_state(series_starts, second=second, now=now)
        self._update, self._stored = update, StoredRanges(series_starts, self._covered, self._lost)
        self.values = ValueEvaluator(update, self._stored)
        self.transfers = SeriesTransfers(update, self._stored, self.values, self._max_age)
        self._health.apply_update(update, second=second, now=now)
        self._change_seconds = list_boundaries(self.sensors)
        self._ending_addresses = {each.address for each in self.sensors if has_end(each)}
        self._moved_addresses = {
            each.address for address in self._state.predecessors for each in update.series[address]
        }
        self._retired_addresses = {
            each.address for each in self.sensors if has_ended(each, update.second)
        }

    def find_ending_alarms(
        self, update: RuleUpdate, alarms: Sequence[Alarm], *, now: float
    ) -> list[Alarm]:
        """Return those of `alarms` that `apply_update` would cancel."""
        ending = self._health.find_ending_alarms(update, alarms, self._estimate_second(update, now))
        return list(dict.fromkeys([*update.find_ending_alarms(alarms), *ending]))

    def find_unevaluated_ranges(self, covered: Mapping[int, list[Range]]) -> Iterator[SensorRange]:
        """Yield the `covered` ranges, by address, whose readings or changes are unevaluated."""
        for address, ranges in covered.items():
            gaps = find_gaps(self._progress.evaluated.get(address, ()), MIN_SECOND, MAX_SECOND)
            pending = intersect_ranges(ranges, gaps)
            if pairing := self.values.pairings.get(address):
                for start, end in pairing.find_uncompared_ranges(covered):
                    add_range(pending, start, end)
            for start, end in pending:
                yield address, start, end

    def find_urgent_starts(self) -> dict[int, int]:
        """Return, by address, the second from which readings would decide an occurrence."""
        starts = self._find_recovery_starts()
        for newest_address, by_condition in self._progress.runs.items():
            for condition, runs in by_condition.items():
                if not (runs and runs[-1].samples):
                    continue
                address = self._update.find_reporting_address(newest_address)
                ranges = self._update.get_ranges(address, condition)
                is_pending = ranges and runs[-1].end == ranges[-1][1]
                if is_pending and not self._state.table.is_active(address, condition):
                    trigger = self.triggers[address][condition]
                    start = runs[-1].end - trigger.persistence_seconds - trigger.window_seconds
                    starts[address] = min(start, starts.get(address, start))
        return starts

    def find_history_ranges(self, records: Iterable[ValueRecord]) -> Iterator[SensorRange]:
        """Yield the stored ranges with which rate-of-change rules compare `records`."""
        for block in map(_get_readings, records) if self.values.rate_triggers else ():
            if self.values.is_steady(block):
                continue
            for sensor in self._update.series[block.stream_id]:
                pairing = self.values.pairings.get(sensor.address)
                if pairing and sensor.address >= block.stream_id:
                    yield from pairing.find_history_ranges(block)

    def list_revalidated_addresses(self) -> list[int]:
        """Return the addresses whose edited valid range `revalidate_readings` has yet to apply."""
        current = {
            each.address: (each.valid_min, each.valid_max)
            for each in self.sensors
            if (each.valid_min, each.valid_max) != (None, None)
        }
        if (former := self._progress.valid_ranges) is None:
            former = self._progress.valid_ranges = current
        addresses = {address for address, _ in former.items() ^ current.items()}
        return sorted(each for each in addresses if each < len(self.sensors))

    def find_revalidated_ranges(self, address: int) -> list[Range]:
        """Return the seconds to which the edited valid range of `address` is applied."""
        evaluated, state = self._progress.evaluated.get(address), self._state
        is_reporting = address == self._update.find_reporting_address(address)
        if not (evaluated and is_reporting) or address in self._retired_addresses:
            return []
        min_start = evaluated[-1][1] - RECENT_SECONDS
        start = find_invalid_start(state, address)
        return find_revised_ranges(state, address, self.triggers[address], start, min_start)

    def revalidate_readings(
        self, address: int, ranges: Sequence[Range], blocks: Sequence[SymbolRecord], *, now: float
    ) -> None:
        """Apply the edited valid range of `address`, given the blocks of `list_revision_inputs`."""
        sensor, progress = self.sensors[address], self._progress
        history = BlockHistory([*progress.newest_readings.get(address, ()), *blocks], self.sensors)
        self.values.revise_readings(address, ranges, history, now=now)
        assert progress.valid_ranges is not None
        progress.valid_ranges[address] = sensor.valid_min, sensor.valid_max
        if progress.valid_ranges[address] == (None, None):
            del progress.valid_ranges[address]

    def evaluate_blocks(
        self,
        records: Sequence[ValueRecord],
        history_blocks: Sequence[SymbolRecord] = (),
        *,
        now: float,
        bounds: Mapping[SymbolRecord, FloatArray | None] | None = None,
    ) -> None:
        """Evaluate the new seconds of `records`, which may overlap and come in any order.

        `history_blocks` must cover the stored part of `find_history_ranges(records)`. `bounds` has
        the error bounds of each record of computed values.
        """
        self.values.join_runs(now=now)
        if not records:
            return
        blocks = sorted(map(_get_readings, records), key=attrgetter("end"))
        evaluated, sequence = self._progress.evaluated, self._state.log.next_sequence
        newest_readings: list[NewestReading] = []
        for each in dict.fromkeys(each for each in blocks if each.end - each.start == 1):
            if not isinstance(each, NewestReading):
                self._alert_seconds[each.stream_id] = each.start
            elif find_gaps(evaluated.get(each.stream_id, ()), each.start, each.end):
                newest_readings.append(each)
        rate_triggers = self.values.rate_triggers
        unsteady_addresses = self.values.skip_steady_blocks(blocks) if rate_triggers else set()
        error_bounds = [self.sensors[each.stream_id].error_bound for each in blocks]
        batch = decode_blocks(blocks, error_bounds)
        if bounds:
            columns = ((bounds.get(each), each.end - each.start) for each in blocks)
            parts = [np.zeros(size) if column is None else column for column, size in columns]
            batch = batch._replace(bounds=np.concatenate(parts))
        self.evaluate_batch(batch, now=now)
        if unsteady_addresses:
            history = BlockHistory([*history_blocks, *blocks], self.sensors)
            unsteady_addresses.update(each.stream_id for each in history_blocks)
            for address in sorted(rate_triggers.keys() & unsteady_addresses):
                self.values.evaluate_changes(address, history, now=now)
        envelopes = [each for each in records if type(each) is Envelope]
        for envelope in sorted(envelopes, key=attrgetter("end")):
            self.values.evaluate_envelope(envelope, now=now)
        self._attach_readings(blocks, sequence)
        self._replace_newest_readings(newest_readings, blocks)
        self._retain_newest_readings(newest_readings, blocks)
        self._update_service(max(blocks[-1].end, self._update.second), now)
        if (second := blocks[-1].end) >= self._settling_second:
            self._settling_second = second + _SETTLING_INTERVAL_SECONDS
            self.values.settle_lost_ranges(second - _SETTLED_SECONDS)

    def evaluate_batch(self, batch: ValueBatch, *, now: float) -> None:
        """Check the validity, the limits and the silence in the new seconds of `batch`.

        Its indices are addresses, and its runs are in the order of their ends.
        """
        abnormal_addresses = self.values.find_abnormal_addresses(batch)
        progress, health = self._progress, self._health
        special_addresses = abnormal_addresses.union(
            progress.silent_since, progress.return_seconds, self._moved_addresses
        )
        for address, run_start, run_end, offset in zip(*batch[:4], strict=True):
            health.observe_newest_end(run_end)
            evaluated = progress.evaluated.setdefault(address, [])
            has_boundaries = address in progress.boundaries
            if (
                address not in special_addresses
                and evaluated
                and evaluated[-1][1] == run_start
                and (not has_boundaries or self.values.is_clear_at_end(address))
            ):
                evaluated[-1] = evaluated[-1][0], run_end
                health.observe_delivery()
                continue
            previous_end = evaluated[-1][1] if evaluated else run_start
            for start, end in find_gaps(evaluated, run_start, run_end):
                add_range(evaluated, start, end)
                health.observe_delivery()
                rows = slice(offset + start - run_start, offset + end - run_start)
                values = batch.values[rows]
                self.transfers.observe_values(address, values)
                if end > previous_end and math.isnan(values[-1]):
                    progress.silent_since.setdefault(address, previous_end)
                if (
                    address in progress.silent_since
                    or address in progress.return_seconds
                    or self._state.table.is_active(address, "no_data")
                ):
                    health.observe_values(address, start, values, now=now)
                if has_boundaries or address in abnormal_addresses:
                    bounds = None if batch.bounds is None else batch.bounds[rows]
                    self.values.evaluate_readings(address, start, values, bounds, now=now)

    def find_normal_range(self, address: int, start: int) -> tuple[float, float] | None:
        """Return an open interval in which the values from second `start` on cause nothing."""
        progress, table = self._progress, self._state.table
        evaluated = progress.evaluated.get(address)
        is_normal = (
            evaluated
            and evaluated[-1][1] == start
            and address not in progress.silent_since
            and address not in progress.return_seconds
            and address not in self.values.rate_triggers
            and address not in table.active_conditions
            and address not in table.estimated_addresses
            and len(self._update.series[address]) == 1
            and self.values.is_clear_at_end(address)
        )
        return self.values.normal_ranges[address] if is_normal else None

    def skip_normal_values(self, address: int, end: int) -> None:
        """Count the seconds until `end` as evaluated. Their values are in `find_normal_range`."""
        evaluated = self._progress.evaluated[address]
        evaluated[-1] = evaluated[-1][0], end
        self._health.observe_newest_end(end)

    def create_screen(self) -> RecordScreen:
        """Return the screen that is valid until the next call of any other method."""
        if self._health.is_link_alarmed():
            return RecordScreen()
        watched_addresses = self.values.find_watched_addresses() | self._ending_addresses
        return RecordScreen(self.values.symbol_ranges, watched_addresses, self.values.is_late)

    def get_timeout_second(self) -> float:
        """Return a link time before which `check_timeouts` raises nothing, and begins nothing."""
        index = bisect_right(self._change_seconds, self._update.second)
        return min([self._health.get_timeout_second(), *self._change_seconds[index : index + 1]])

    def apply_conditions(
        self, condition: Condition, alarm_conditions: Iterable[AlarmCondition], *, now: float
    ) -> float:
        """Make the alarms of `condition` equal to `alarm_conditions`. See `apply_conditions`."""
        return apply_conditions(
            self._state,
            self.triggers,
            condition,
            alarm_conditions,
            now=now,
            retired_addresses=self._retired_addresses,
        )

    def is_change_due(self, second: int) -> bool:
        """Return whether other installations are in service at link time `second`."""
        changes = self._change_seconds
        return bisect_right(changes, second) != bisect_right(changes, self._update.second)

    def check_timeouts(
        self,
        second: int,
        *,
        now: float,
        is_link_time: bool = True,
        voted_second: int | None = None,
        link_second: int | None = None,
        delivery_age: int = 0,
    ) -> None:
        """Begin and end scheduled installations, and raise and clear the alarms of silence.

        `second` is link time, or wall-clock time until the gateway has connected. `voted_second`
        replaces it in deciding which installations are in service, and `link_second` in measuring
        the age of the link's newest reading, which has waited `delivery_age` seconds for this call.
        """
        if not is_link_time and self._first_wall_second is None:
            self._first_wall_second = second
        if is_link_time or second - (self._first_wall_second or 0) >= _LINK_TIME_TIMEOUT_SECONDS:
            estimate = second if voted_second is None else voted_second
            self._second = max(estimate, self._progress.newest_end or estimate)
            self._update_service(self._second, now)
        link_second = second if link_second is None else link_second
        self._health.check_timeouts(
            second,
            now=now,
            is_link_time=is_link_time,
            link_second=link_second,
            delivery_age=delivery_age,
        )

    def _estimate_second(self, update: RuleUpdate, now: float) -> int:
        """Return the link time at which `update` takes effect."""
        second = self._second
        if second is None:
            # The newest reading of a dead link is no estimate of its time.
            is_dead = self._state.table.is_active(LINK_ADDRESS, "dead_link")
            second = int(now) if is_dead else update.second
        return max(second, update.second)

    def _attach_readings(self, blocks: Sequence[SymbolRecord], sequence: int) -> None:
        """Give each event from `sequence` the readings of `blocks` that have caused it."""
        log, series = self._state.log, self._update.series
        if sequence == log.next_sequence:
            return
        by_series: dict[int, list[SymbolRecord]] = defaultdict(list)
        for block in blocks:
            by_series[series[block.stream_id][-1].address].append(block)
        for event in log.take_new_entries(sequence):
            assert isinstance(event, AlarmEvent)
            if event.sample and event.alarm.peak.value is not None:
                candidates = by_series[series[event.alarm.address][-1].address]
                event = replace(event, reading=_find_reading(candidates, event))
            log.append_event(event)

    def _replace_newest_readings(
        self, readings: Sequence[NewestReading], records: Sequence[SymbolRecord]
    ) -> None:
        """Forget the predecessors of the new `readings`, except one whose block has arrived."""
        # A reading within a longer block is no range of its own, so it is never forgotten.
        stored = {
            (each.stream_id, each.start)
            for each in records
            if each.end - each.start == 1 and type(each) is not NewestReading
        }
        newest_seconds = self._progress.newest_seconds
        for address, second in stored:
            if newest_seconds.get(address) == second:
                del newest_seconds[address]
        for each in readings:
            is_stored = (each.stream_id, each.second) in stored
            # The reading at the end of an estimate separates it from later occurrences.
            ends = self._list_estimate_ends(each.stream_id)
            if newest_seconds.get(each.stream_id) in ends:
                del newest_seconds[each.stream_id]
            is_kept = is_stored or each.second in ends
            if not is_kept and self.values.is_independent(each.stream_id):
                self._progress.replace_newest_reading(each.stream_id, each.second)

    def _list_estimate_ends(self, address: int) -> list[int]:
        return [
            estimate.end
            for trigger in self.values.limits.get(address, ())
            for alarm in self._state.table.list_alarms(address, trigger.condition)
            for estimate in alarm.estimates
        ]

    def _retain_newest_readings(
        self, readings: Sequence[NewestReading], records: Sequence[SymbolRecord]
    ) -> None:
        """Keep each of `readings` for as long as it is at an end of an evaluated range."""
        retained = self._progress.newest_readings
        for each in readings if self.values.limits or self.values.rate_triggers else ():
            retained.setdefault(each.stream_id, []).append(each)
        for address in retained.keys() & {each.stream_id for each in records} if retained else ():
            ranges = self._progress.evaluated[address]
            remaining = [
                each
                for each in retained.pop(address)
                if find_gaps(ranges, each.start - 1, each.end + 1)
                and not find_gaps(ranges, each.start, each.end)
            ]
            if remaining:
                retained[address] = remaining

    def _find_recovery_starts(self) -> dict[int, int]:
        """Return from when readings can separate each new crossing from an active occurrence."""
        starts = {}
        for address, second in self._alert_seconds.items():
            gaps = find_gaps(self._progress.evaluated[address], second - self._max_age, second)
            for condition in ("low_low", "high_high"):
                alarm = self._state.table.find_active_alarm(address, condition)
                if alarm and gaps and alarm.last_raise.second < gaps[-1][0]:
                    starts[address] = max(gaps[-1][0], gaps[-1][1] - _RECOVERY_SECONDS)
        self._alert_seconds = {address: self._alert_seconds[address] for address in starts}
        return starts

    def _update_service(self, second: int, now: float) -> None:
        """Apply the rules again if other installations are in service at link time `second`."""
        if self.is_change_due(second) or self.transfers.needs_rule_update:
            self._progress.service_second = second
            update = RuleUpdate(self._state, self.sensors, self._update.rules)
            self.apply_update(update, series_starts=self._stored.series_starts, now=now)


def _get_readings(record: ValueRecord) -> SymbolRecord:
    """Return `record`, or the only reading of an envelope whose time is known."""
    if isinstance(record, Envelope):
        return NewestReading(record.stream_id, record.last_second, record.last)
    return record


def _find_reading(blocks: Iterable[SymbolRecord], event: AlarmEvent) -> SymbolRecord | None:
    """Return the reading of `event`, or its whole block if it may report several occurrences."""
    assert event.sample is not None
    second = event.sample.second
    for block in blocks:
        if block.start <= second < block.end:
            if event.type == "raised" and event.alarm.last_raise.second != second:
                return block
            symbol = unpack_symbols([block.payload])[second - block.start]
            return NewestReading(block.stream_id, second, int(symbol))
    return None
