"""Evaluation of the limits, the rates of change and the validity of readings."""

import math
from collections.abc import Mapping, Sequence
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from rokstad.alarms.boundaries import Boundary, RangeBoundaries
from rokstad.alarms.estimates import add_estimate, bound_estimates, replace_estimate
from rokstad.alarms.excursions import (
    Excursion,
    Signal,
    classify_values,
    find_boundary,
    find_excursions,
)
from rokstad.alarms.history import BlockHistory, list_input_ranges
from rokstad.alarms.model import BUILT_IN_RULE, Condition, Sample, Trigger
from rokstad.alarms.moves import OpenRun
from rokstad.alarms.pairing import SeriesPairing
from rokstad.alarms.persistence import (
    Persistence,
    Run,
    correct_following_reading,
    extend_excursions,
)
from rokstad.alarms.recent_extremes import RecentExtremes
from rokstad.alarms.revisions import revise_alarms
from rokstad.alarms.rule_updates import RuleUpdate
from rokstad.alarms.screening import compute_symbol_range
from rokstad.alarms.table import select_most_severe
from rokstad.alarms.triggers import (
    HYSTERESIS_BOUNDS,
    READING_CONDITIONS,
    list_value_triggers,
    select_triggers,
)
from rokstad.arrays import FloatArray
from rokstad.codec.quantizer import INDEX_LIMIT, compute_step, reconstruct_values
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.ranges import (
    Range,
    add_range,
    add_ranges,
    find_gaps,
    subtract_ranges,
)
from rokstad.protocol.records import Block, Envelope, SymbolRecord
from rokstad.protocol.validity import get_validity
from rokstad.protocol.value_batches import ValueBatch, ValueRecord
from rokstad.series.continuity import StoredRanges
from rokstad.series.register import find_installation
from rokstad.series.stored import intersect_ranges
from rokstad.storage.coverage import SensorRange

_CLEARED_BY_READINGS = frozenset({*READING_CONDITIONS, "no_data"})


class ValueEvaluator:
    """Compares the readings of one link with their triggers. `now` is wall-clock time."""

    def __init__(self, update: RuleUpdate, stored: StoredRanges) -> None:
        sensors, triggers = update.sensors, update.triggers
        self._update, self._stored = update, stored
        self._sensors, self._series = sensors, update.series
        self._progress, self._table = update.state.progress, update.state.table
        self.rate_triggers = select_triggers(triggers, "rate_of_change")
        self.pairings = {
            address: SeriesPairing(sensors[address], self._series[address], update.state, stored)
            for address in self.rate_triggers
        }
        self.limits = {
            address: limits
            for address, each in triggers.items()
            if (
                limits := [limit for limit in list_value_triggers(each) if not limit.window_seconds]
            )
        }
        # By address: an open interval of values that are valid and clear all limits.
        self.normal_ranges = [
            _compute_normal_range(sensor, self.limits.get(sensor.address, ())) for sensor in sensors
        ]
        # A pair of other sensors can span installations, or miss its window.
        self._recent_extremes = {
            address: _create_recent_extremes(sensors[address], trigger)
            for address, trigger in self.rate_triggers.items()
            if len(self._series[address]) == 1
            and address not in update.state.predecessors
            and sensors[address].interval_seconds == 1
            and has_radio(sensors[address])
        }
        self._paired_addresses = self.rate_triggers.keys() - self._recent_extremes.keys()
        # See `RecordScreen`.
        self.symbol_ranges = [self._compute_symbol_range(each.address) for each in sensors]

    def is_clear_at_end(self, address: int) -> bool:
        """Return whether the newest range has cleared every condition, as normal values do."""
        progress = self._progress
        for condition, boundaries in progress.boundaries.get(address, {}).items():
            boundary = boundaries.find_boundary(progress.get_ranges(address, condition)[-1:])
            if boundary is None or boundary.is_raised_at_end:
                return False
        end = progress.evaluated[address][-1][1]
        by_condition = progress.runs.get(address, {})
        return not any(runs and runs[-1].end >= end for runs in by_condition.values())

    def is_steady(self, block: SymbolRecord) -> bool:
        """Return whether the changes of `block` are known to neither raise nor clear anything."""
        address = block.stream_id
        if type(block) is not Block or (recent := self._recent_extremes.get(address)) is None:
            return False
        ranges = self._progress.compared[address].ranges
        return (
            bool(ranges)
            and ranges[-1][1] == block.start == self._progress.evaluated[address][-1][1]
            and self.is_clear_at_end(address)
            and not self._table.is_active(address, "rate_of_change")
            and recent.is_steady(block)
        )

    def skip_steady_blocks(self, blocks: Sequence[SymbolRecord]) -> set[int]:
        """Count the steady `blocks` as compared, and return the addresses of the others.

        Call it before the blocks are evaluated.
        """
        addresses = set()
        for block, is_steady in [(each, self.is_steady(each)) for each in blocks]:
            if is_steady:
                add_range(self._progress.compared[block.stream_id].ranges, block.start, block.end)
            else:
                addresses.add(block.stream_id)
            if type(block) is Block and (recent := self._recent_extremes.get(block.stream_id)):
                recent.add_block(block)
                self.symbol_ranges[block.stream_id] = self._compute_symbol_range(block.stream_id)
        return addresses

    def find_abnormal_addresses(self, batch: ValueBatch) -> set[int]:
        """Return a superset of the addresses at which `batch` matters without a boundary."""
        ranges = self.normal_ranges
        rows = batch.compute_extremes()
        if batch.bounds is not None:
            margins = HYSTERESIS_BOUNDS * np.fmax.reduceat(batch.bounds, batch.offsets)
            rows = (np.array(rows) + np.outer(np.nan_to_num(margins), (-1, 1, 0))).tolist()
        extremes = zip(batch.indices, rows, strict=True)
        addresses = {
            address
            for address, (minimum, maximum, nan_count) in extremes
            if nan_count or minimum <= ranges[address][0] or maximum >= ranges[address][1]
        }
        addresses.update(self._table.estimated_addresses, self._list_alarmed_addresses())
        addresses.update(e for e in self._progress.boundaries if len(self._series[e]) > 1)
        return self._expand_to_series(addresses)

    def find_watched_addresses(self) -> set[int]:
        """Return the addresses at which a value within its normal range can cause an event."""
        return self._expand_to_series({*self._list_alarmed_addresses(), *self._paired_addresses})

    def is_late(self, record: ValueRecord) -> bool:
        """Return whether `record` precedes readings whose occurrences a normal value can change."""
        address, progress = record.stream_id, self._progress
        if address not in progress.boundaries and address not in self.rate_triggers:
            return False
        ranges = progress.evaluated.get(address)
        return not ranges or record.start < ranges[-1][1]

    def _compute_symbol_range(self, address: int) -> tuple[int, int]:
        error_bound = self._sensors[address].error_bound
        low, high = compute_symbol_range(error_bound, *self.normal_ranges[address])
        if recent := self._recent_extremes.get(address):
            steady_low, steady_high = recent.get_steady_range()
            return max(low, steady_low), min(high, steady_high)
        return low, high

    def _list_alarmed_addresses(self) -> list[int]:
        """Return the addresses that have an active alarm which a reading can clear."""
        active = self._table.active_conditions.items()
        return [address for address, each in active if not each.isdisjoint(_CLEARED_BY_READINGS)]

    def _expand_to_series(self, addresses: set[int]) -> set[int]:
        return {each.address for address in addresses for each in self._series[address]}

    def is_independent(self, address: int) -> bool:
        """Return whether no other installation affects the conditions of `address`."""
        *earlier, newest = self._series[address]
        return newest.address == address and not any(
            boundary and boundary.is_raised_at_end
            for each in earlier
            for boundaries in self._progress.boundaries.get(each.address, {}).values()
            for boundary in boundaries.by_start.values()
        )

    def evaluate_readings(
        self,
        address: int,
        start: int,
        values: FloatArray,
        bounds: FloatArray | None = None,
        *,
        now: float,
    ) -> None:
        """Check the validity and the limits of `values`, which have just become evaluated."""
        is_invalid = get_validity(self._sensors[address]).find_invalid(values)
        # A range without a boundary is taken to clear the condition in its first second.
        if (
            (is_invalid | np.isinf(values)).any()
            or math.isnan(values[0])
            or self._table.is_active(address, "invalid_value")
            or any(
                "invalid_value" in self._progress.boundaries.get(each.address, ())
                for each in self._series[address]
            )
        ):
            self._apply_signal(address, *self._classify_validity(address, start, values), now)
            values = np.where(is_invalid, np.nan, values)
        for trigger in self.limits.get(address, ()):
            signal = self._classify_values(address, trigger, start, values, bounds)
            self._apply_signal(address, trigger, signal, now)

    def evaluate_envelope(self, envelope: Envelope, *, now: float) -> None:
        """Compare the extremes with the limits. The last reading must have been evaluated.

        They prove no persistence time and no rate of change.
        """
        address, sensor = envelope.stream_id, self._sensors[envelope.stream_id]
        low, high = self.symbol_ranges[address]
        if address not in self.limits or low <= envelope.minimum <= envelope.maximum <= high:
            return
        gaps = find_gaps(self._progress.evaluated[address], envelope.start, envelope.last_second)
        if not (gaps := subtract_ranges(gaps, self._stored.find_empty_ranges(sensor))):
            return
        symbols = np.array([envelope.minimum, envelope.maximum, envelope.last], np.int64)
        values = reconstruct_values(symbols, sensor.error_bound)
        values[get_validity(sensor).find_invalid(values)] = np.nan
        for trigger in self.limits[address]:
            if not self._update.has_persistence(address, trigger.condition):
                add_estimate(self._table, trigger, envelope, values, start=gaps[0][0], now=now)

    def evaluate_changes(self, address: int, history: BlockHistory, *, now: float) -> None:
        """Evaluate the new pairs of `history`. A change has the time of its later reading."""
        trigger = self.rate_triggers[address]
        for start, changes in self.pairings[address].compare_readings(history):
            signal = self._classify_values(address, trigger, start, changes)
            self._apply_signal(address, trigger, signal, now)

    def continue_runs(
        self,
        address: int,
        second: int,
        runs: Sequence[OpenRun],
        *,
        now: float,
        clear_seconds: Mapping[Condition, int] | None = None,
    ) -> None:
        """Evaluate `second`, which has no reading, as the end of the `runs` of another link.

        For each condition of `clear_seconds`, it stands for the reading that cleared it there.
        """
        by_threshold = {each.trigger.threshold: each for each in runs}
        validity = Trigger("invalid_value", "warning", BUILT_IN_RULE)
        if invalid := by_threshold.get(validity.threshold):
            validity = invalid.trigger
        signal = Signal(second, np.full(1, np.nan), np.zeros(1, bool), np.zeros(1, bool))
        self._progress.evaluated.setdefault(address, [])
        for trigger in (validity, *list_value_triggers(self._update.triggers[address])):
            add_range(self._progress.get_ranges(address, trigger.condition), second, second + 1)
            each = by_threshold.get(trigger.threshold)
            run = replace(each.run, start=second, end=second) if each else None
            if (clear_second := (clear_seconds or {}).get(trigger.condition)) is None:
                self._apply_signal(address, trigger, signal, now, run)
                continue
            by_condition = self._progress.runs.get(self._series[address][-1].address, {})
            if known_runs := by_condition.get(trigger.condition):
                known_runs[:] = [known for known in known_runs if known.end > second]
            clearing = signal._replace(is_decisive=np.ones(1, bool))
            self._apply_signal(address, trigger, clearing, now, clear_second=clear_second)

    def join_runs(self, *, now: float) -> None:
        """Join the runs around each gap for which it has become known that no block will arrive."""
        for newest_address, by_condition in self._progress.runs.items():
            for runs in by_condition.values():
                for earlier, later in pairwise(list(runs)):
                    second = earlier.end
                    if find_gaps(self._find_empty_ranges(newest_address), second, later.start):
                        continue
                    if (
                        sensor := find_installation(self._series[newest_address], second)
                    ) and find_gaps(
                        self._progress.evaluated.get(sensor.address, ()), second, second + 1
                    ):
                        self.continue_runs(sensor.address, second, (), now=now)

    def settle_lost_ranges(self, end: int) -> None:
        """Count the gaps before second `end` as evaluated if they are lost, to forget them."""
        progress = self._progress
        for address, evaluated in progress.evaluated.items():
            if len(evaluated) < 2 or evaluated[1][0] > end or address >= len(self._sensors):
                continue
            empty = self._stored.find_empty_ranges(self._sensors[address])
            compared = progress.compared.get(address)
            for ranges in (evaluated, compared.ranges) if compared else (evaluated,):
                gaps = [(first[1], second[0]) for first, second in pairwise(ranges)]
                for gap in gaps:
                    if gap[1] <= end and not find_gaps(empty, *gap):
                        progress.fill_gap(address, ranges, gap)
            series = self._series[address]
            for condition, runs in progress.runs.get(series[-1].address, {}).items():
                ranges = self._update.merge_ranges(address, condition)
                runs[:] = [run for run in runs if find_gaps(ranges, run.start - 1, run.end + 1)]

    def skip_seconds(self, address: int, start: int, end: int) -> None:
        """Count the seconds `[start, end)` as evaluated. Those that were not have no sample."""
        progress = self._progress
        evaluated = progress.evaluated.setdefault(address, [])
        if not (gap_ends := dict(find_gaps(evaluated, start, end))):
            return
        compared = progress.compared.get(address)
        for ranges in (evaluated, compared.ranges) if compared else (evaluated,):
            for gap in find_gaps(ranges, start, end):
                progress.fill_gap(address, ranges, gap)
        for runs in progress.runs.get(self._series[address][-1].address, {}).values():
            extended = (replace(run, end=gap_ends.get(run.end, run.end)) for run in runs)
            runs[:] = [run for run in extended if find_gaps(evaluated, run.start - 1, run.end + 1)]

    def list_revision_inputs(self, address: int, ranges: Sequence[Range]) -> list[SensorRange]:
        """Return the disjoint ranges whose blocks `revise_readings` needs for `ranges`."""
        trigger, inputs = self.rate_triggers.get(address), list[Range]()
        sensor, window = self._sensors[address], trigger.window_seconds if trigger else 0
        for start, end in ranges:
            for _, *seconds in list_input_ranges(sensor, start, window, end - start):
                add_range(inputs, *seconds)
        evaluated = self._progress.evaluated.get(address, ())
        return [(address, *each) for each in intersect_ranges(evaluated, inputs)]

    def revise_readings(
        self,
        address: int,
        ranges: Sequence[Range],
        history: BlockHistory,
        bounds: Mapping[SymbolRecord, FloatArray | None] | None = None,
        gaps: Sequence[Range] = (),
        *,
        now: float,
    ) -> None:
        """Evaluate again those of the evaluated `ranges` that `history` has. See `revisions`.

        `history` omits the `gaps`, which have no reading.
        """
        add_ranges(known := history.ranges[address].copy(), gaps)
        if not (ranges := intersect_ranges(known, ranges)):
            return
        # Each range keeps its first and its last second.
        gaps = intersect_ranges(gaps, [(e[0] + 1, e[1] - 1) for e in ranges if e[1] - e[0] > 2])
        ranges = subtract_ranges(ranges, gaps)
        parts = [(start, history.get_raw_values(address, start, end)) for start, end in ranges]
        triggers, signals = zip(*(self._classify_validity(address, *e) for e in parts), strict=True)
        self._revise_signals(address, select_most_severe(triggers), signals, gaps, now)
        end, gap_ends, index = ranges[-1][1], {each[1] for each in gaps}, len(signals) - 1
        while index and ranges[index][0] in gap_ends and not signals[index].is_decisive.any():
            index -= 1
        start, (indices,) = ranges[index][0], signals[index].is_decisive.nonzero()
        if end == self._progress.evaluated[address][-1][1]:
            since = self._progress.silent_since.pop(address, end)
            value_end = start + int(indices[-1]) + 1 if indices.size else min(since, start)
            if value_end < end:
                self._progress.silent_since[address] = value_end
        validity, columns = get_validity(self._sensors[address]), []
        for seconds, (start, values) in zip(ranges, parts, strict=True):
            errors = history.join_columns(address, seconds, bounds.get) if bounds else None
            valid_values = np.where(validity.find_invalid(values), np.nan, values)
            columns.append((start, valid_values, errors if errors is None else np.fmax(errors, 0)))
        for trigger in self.limits.get(address, ()):
            limit_signals = [self._classify_values(address, trigger, *each) for each in columns]
            self._revise_signals(address, trigger, limit_signals, gaps, now)
        if rate := self.rate_triggers.get(address):
            changes = [
                (start, history.compute_changes(address, start, end, rate.window_seconds))
                for start, end in intersect_ranges(self._progress.compared[address].ranges, ranges)
            ]
            if rate_signals := [self._classify_values(address, rate, *each) for each in changes]:
                self._revise_signals(address, rate, rate_signals, gaps, now)

    def _revise_signals(
        self,
        address: int,
        trigger: Trigger,
        signals: Sequence[Signal],
        gaps: Sequence[Range],
        now: float,
    ) -> None:
        """Replace what the seconds of `signals`, which are in order, have caused for `trigger`."""
        condition, excursions, revised = trigger.condition, list[Excursion](), list[Range]()
        evaluated = self._progress.get_ranges(address, condition)
        by_condition = self._progress.boundaries.setdefault(address, {})
        boundaries = by_condition.pop(condition, None) or RangeBoundaries()
        alarm = self._table.find_active_alarm(address, condition)
        saved = self._progress.runs.get(self._series[address][-1].address, {}).get(condition, [])
        if gaps:
            saved.clear()  # No reading of such a sensor needs another one to persist.
        gap_starts, boundary = {end: start for start, end in gaps}, None
        for signal in signals:
            start, end = signal.start, signal.start + signal.values.size
            # One reading cannot show the persistence time that has raised an alarm.
            is_raise = alarm and start == alarm.last_raise.second == end - 1
            preceding = Run(start, start, is_raised=True) if is_raise else None
            saved[:] = [e for e in saved if not (e.samples and start <= e.samples[0].second < end)]
            signal, runs = self._apply_persistence(address, trigger, signal, preceding)
            is_active = bool(excursions) and excursions[-1].end is None
            added = extend_excursions(find_excursions(trigger, signal, is_active=is_active), runs)
            if is_active:
                last = excursions.pop()
                peak = trigger.select_peak(last.peak, added[0].peak)
                added[0] = Excursion(last.first, peak, added[0].end)
            excursions += added
            earlier, boundary = boundary, find_boundary(signal)
            if revised and gap_starts.get(start) == revised[-1][1]:
                start = revised[-1][0]
                if earlier:
                    boundary = Boundary(earlier.first, (boundary or earlier).is_raised_at_end)
            add_range(revised, start, end)
            boundaries.revise_range(evaluated, start, end, boundary)
        following = boundaries.find_boundary(each for each in evaluated if each[0] >= end)
        if following and excursions and excursions[-1].end is None:
            excursions[-1] = replace(excursions[-1], end=following.first.second)
        add_ranges(revised, find_gaps(evaluated, revised[0][0], end))
        table, is_newest = self._table, following is None
        revise_alarms(table, address, trigger, excursions, revised, is_newest=is_newest, now=now)
        if is_newest:
            state = Boundary(Sample(end - 1), table.is_active(address, condition))
            boundaries.revise_range(evaluated, end, end, state)
        if boundaries.by_start:
            by_condition[condition] = boundaries
        elif not by_condition:
            del self._progress.boundaries[address]

    def _classify_values(
        self,
        address: int,
        trigger: Trigger,
        start: int,
        values: FloatArray,
        bounds: FloatArray | None = None,
    ) -> Signal:
        """A reading from before its limit was loosened clears only if it clears the former too."""
        signal = classify_values(trigger, start, values, bounds)
        if former := self._progress.former_clear_levels.get(address, {}).get(trigger.condition):
            part = slice(max(former[0] - start, 0))
            is_clearing = trigger.compute_level(values[part]) < former[1]
            signal.is_decisive[part] &= signal.is_raising[part] | is_clearing
        return signal

    def _find_empty_ranges(self, address: int) -> list[Range]:
        ranges: list[Range] = []
        for sensor in self._series[address]:
            add_ranges(ranges, self._stored.find_empty_ranges(sensor))
        return ranges

    def _classify_validity(
        self, address: int, start: int, values: FloatArray
    ) -> tuple[Trigger, Signal]:
        """An invalid value may be real, so it is as severe as the limits that it passes.

        An infinite one is valid. It gives no formula a value, so it raises unless a limit does.
        """
        sensor, is_critical, is_unnoticed = self._sensors[address], False, np.isinf(values)
        is_invalid = get_validity(sensor).find_invalid(values)
        for limit in self.limits.get(address, ()):
            is_raising = classify_values(limit, start, values).is_raising
            is_unnoticed &= ~is_raising
            if limit.severity == "critical" and not sensor.formulas:
                is_critical |= bool(is_raising[is_invalid].any())
        trigger = Trigger("invalid_value", "critical" if is_critical else "warning", BUILT_IN_RULE)
        return trigger, Signal(start, values, is_invalid | is_unnoticed, ~np.isnan(values))

    def _apply_persistence(
        self, address: int, trigger: Trigger, signal: Signal, preceding: Run | None
    ) -> tuple[Signal, list[Run]]:
        if not self._update.has_persistence(address, trigger.condition):
            if preceding and preceding.is_raised:
                return Persistence(trigger, 1, ()).filter_signal(signal, [preceding], ())
            return signal, []
        series, empty_ranges = self._series[address], self._find_empty_ranges(address)
        by_condition = self._progress.runs.setdefault(series[-1].address, {})
        persistence = Persistence(trigger, self._sensors[address].interval_seconds, empty_ranges)
        runs = by_condition.setdefault(trigger.condition, [])
        runs += [preceding] if preceding else []
        return persistence.filter_signal(
            signal, runs, self._update.merge_ranges(address, trigger.condition)
        )

    def _find_adjacent_boundary(
        self, address: int, condition: Condition, step: int
    ) -> Boundary | None:
        """Return the nearest boundary of the later installations, or earlier if `step` is -1."""
        for sensor in self._series[address][::step]:
            if (sensor.address - address) * step > 0:
                ranges = self._update.get_ranges(sensor.address, condition)
                boundaries = self._progress.boundaries.get(sensor.address, {}).get(condition)
                if boundary := (boundaries or RangeBoundaries()).find_boundary(ranges[::step]):
                    return boundary
        return None

    def _apply_signal(
        self,
        address: int,
        trigger: Trigger,
        signal: Signal,
        now: float,
        preceding: Run | None = None,
        clear_second: int | None = None,
    ) -> None:
        """Apply `signal`, whose range has just been added to the progress."""
        condition = trigger.condition
        ranges = self._progress.get_ranges(address, condition)
        signal, runs = self._apply_persistence(address, trigger, signal, preceding)
        boundary, end = find_boundary(signal), signal.start + signal.values.size
        by_condition = self._progress.boundaries.pop(address, {})
        boundaries = by_condition.pop(trigger.condition, None) or RangeBoundaries()
        before, after = boundaries.insert_range(ranges, signal.start, end, boundary)
        if boundaries.by_start:
            by_condition[trigger.condition] = boundaries
        if by_condition:
            self._progress.boundaries[address] = by_condition
        if boundary is None:
            return
        before = before or self._find_adjacent_boundary(address, condition, -1)
        after = after or self._find_adjacent_boundary(address, condition, 1)
        is_active = bool(before and before.is_raised_at_end)
        following = after.first if after else self._update.find_end(address, condition)
        if following and following.second < end:
            # A device can have delivered seconds after the end of its installation.
            following = Sample(end, following.value)
        if following is None:
            is_active = self._table.is_active(address, trigger.condition)
        excursions = find_excursions(trigger, signal, is_active=is_active)
        if runs:
            excursions = extend_excursions(excursions, runs)
            following = following and correct_following_reading(following, runs, end)
        if clear_second is not None and excursions:
            last = Sample(clear_second - 1)
            excursions = [Excursion(last, last, clear_second)]
        if alarms := [e for e in self._table.list_alarms(address, condition) if e.estimates]:
            bound_estimates(self._table, alarms, signal)
            if (excursions and not is_active) and replace_estimate(
                self._table, address, trigger, excursions, following, now=now
            ):
                return
        if following is None:
            self._table.apply_newest_excursions(address, trigger, excursions, now=now)
        elif excursions:
            self._table.apply_late_excursions(
                address,
                trigger,
                excursions,
                is_continued=is_active,
                following=following,
                is_series_end=after is None,
                now=now,
            )
        if len(excursions) > is_active:
            evaluated = self._update.merge_ranges(address, condition)
            self._table.remove_complete_alarms(address, condition, evaluated)


def _create_recent_extremes(sensor: SensorInfo, trigger: Trigger) -> RecentExtremes:
    """A change within the spread clears `trigger` by half a step, despite rounding."""
    step_count = trigger.clear_level / compute_step(sensor.error_bound) - 0.5
    max_spread = math.floor(min(max(step_count, -1), INDEX_LIMIT))
    return RecentExtremes(trigger.window_seconds, max_spread)


def _compute_normal_range(sensor: SensorInfo, limits: Sequence[Trigger]) -> tuple[float, float]:
    lower, upper = get_validity(sensor).compute_inner_range()
    for limit in limits:
        if limit.condition in ("low", "low_low"):
            lower = max(lower, -limit.clear_level)
        else:
            upper = min(upper, limit.clear_level)
    return lower, upper
