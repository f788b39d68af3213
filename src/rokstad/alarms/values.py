"""Evaluation of the limits, the rates of change and the validity of readings."""

import math
from collections.abc import Sequence

import numpy as np

from rokstad.alarms.boundaries import RangeBoundaries
from rokstad.alarms.excursions import Signal, classify_values, find_boundary, find_excursions
from rokstad.alarms.history import BlockHistory
from rokstad.alarms.model import BUILT_IN_RULE, Sample, Trigger
from rokstad.alarms.persistence import (
    Persistence,
    Run,
    correct_following_reading,
    extend_excursions,
)
from rokstad.alarms.state import LinkAlarmState
from rokstad.alarms.triggers import LinkTriggers, list_value_triggers, select_triggers
from rokstad.arrays import BoolArray, FloatArray
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range, subtract_ranges
from rokstad.protocol.records import SymbolRecord
from rokstad.protocol.validity import get_validity


class ValueEvaluator:
    """Compares the readings of one link with their triggers. `now` is wall-clock time."""

    def __init__(
        self, sensors: Sequence[SensorInfo], triggers: LinkTriggers, state: LinkAlarmState
    ) -> None:
        self._sensors = sensors
        self._progress, self._table = state.progress, state.table
        self.rate_triggers = select_triggers(triggers, "rate_of_change")
        self.limits = {
            address: limits
            for address, each in triggers.items()
            if (
                limits := [limit for limit in list_value_triggers(each) if not limit.window_seconds]
            )
        }
        self._normal_ranges = [
            _compute_normal_range(sensor, self.limits.get(sensor.address, ())) for sensor in sensors
        ]

    def find_abnormal_addresses(
        self, blocks: Sequence[SymbolRecord], values: FloatArray, offsets: list[int]
    ) -> set[int]:
        """Return the addresses for which `blocks`, at `offsets` in `values`, can matter."""
        starts = np.array(offsets)
        minima = np.minimum.reduceat(values, starts).tolist()
        maxima = np.maximum.reduceat(values, starts).tolist()
        addresses = set()
        for block, minimum, maximum in zip(blocks, minima, maxima, strict=True):
            lower, upper = self._normal_ranges[block.address]
            if not lower < minimum <= maximum < upper or block.address in self._progress.boundaries:
                addresses.add(block.address)
        return addresses

    def find_uncompared_ranges(self, address: int, available: Sequence[Range]) -> list[Range]:
        """Return the later seconds of the unevaluated pairs that have both readings `available`."""
        if (compared := self._progress.compared.get(address)) is None:
            return []
        window = compared.window_seconds
        uncompared = subtract_ranges(available, compared.ranges)
        shifted = [(start + window, end + window) for start, end in available]
        return subtract_ranges(uncompared, subtract_ranges(uncompared, shifted))

    def evaluate_readings(
        self, address: int, start: int, values: FloatArray, *, now: float
    ) -> None:
        """Check the validity and the limits of `values`, which have just become evaluated."""
        is_invalid = get_validity(self._sensors[address]).find_invalid(values)
        if is_invalid.any() or "invalid_value" in self._progress.boundaries.get(address, ()):
            self._evaluate_validity(address, start, values, is_invalid, now)
            values = np.where(is_invalid, np.nan, values)
        for trigger in self.limits.get(address, ()):
            self._apply_signal(address, trigger, classify_values(trigger, start, values), now)

    def evaluate_changes(self, address: int, history: BlockHistory, *, now: float) -> None:
        """Evaluate the new pairs of `history`. A change has the time of its later reading."""
        trigger = self.rate_triggers[address]
        for start, end in self.find_uncompared_ranges(address, history.ranges[address]):
            changes = history.compute_changes(address, start, end, trigger.window_seconds)
            add_range(self._progress.compared[address].ranges, start, end)
            self._apply_signal(address, trigger, classify_values(trigger, start, changes), now)

    def _evaluate_validity(
        self, address: int, start: int, values: FloatArray, is_invalid: BoolArray, now: float
    ) -> None:
        """An invalid value may be real, so it is as severe as the limits that it passes."""
        is_critical = any(
            limit.severity == "critical"
            and classify_values(limit, start, values).is_raising[is_invalid].any()
            for limit in self.limits.get(address, ())
        )
        trigger = Trigger("invalid_value", "critical" if is_critical else "warning", BUILT_IN_RULE)
        self._apply_signal(
            address, trigger, Signal(start, values, is_invalid, ~np.isnan(values)), now
        )

    def _apply_persistence(
        self, address: int, trigger: Trigger, signal: Signal, ranges: Sequence[Range]
    ) -> tuple[Signal, list[Run]]:
        # A reading stands for one sampling interval.
        min_span = trigger.persistence_seconds - self._sensors[address].interval_seconds
        if min_span <= 0:
            return signal, []
        runs = self._progress.runs.setdefault(address, {}).setdefault(trigger.condition, [])
        return Persistence(trigger, min_span).filter_signal(signal, runs, ranges)

    def _apply_signal(self, address: int, trigger: Trigger, signal: Signal, now: float) -> None:
        """Apply `signal`, whose range has just been added to the progress."""
        ranges = self._progress.get_ranges(address, trigger.condition)
        signal, runs = self._apply_persistence(address, trigger, signal, ranges)
        boundary, end = find_boundary(signal), signal.start + signal.values.size
        by_condition = self._progress.boundaries.pop(address, {})
        boundaries = by_condition.pop(trigger.condition, None) or RangeBoundaries()
        is_active, following = boundaries.insert_range(ranges, signal.start, end, boundary)
        if boundaries.by_start:
            by_condition[trigger.condition] = boundaries
        if by_condition:
            self._progress.boundaries[address] = by_condition
        if boundary is None:
            return
        if following is None and self._sensors[address].valid_until is not None:
            # No later reading could clear an active alarm of a retired sensor.
            following = Sample(ranges[-1][1])
        if following is None:
            is_active = self._table.is_active(address, trigger.condition)
        excursions = find_excursions(trigger, signal, is_active=is_active)
        if runs:
            excursions = extend_excursions(excursions, runs)
            following = following and correct_following_reading(following, runs, end)
        if following is None:
            self._table.apply_newest_excursions(address, trigger, excursions, now=now)
        elif excursions:
            self._table.apply_late_excursions(
                address, trigger, excursions, is_continued=is_active, following=following, now=now
            )


def _compute_normal_range(sensor: SensorInfo, limits: Sequence[Trigger]) -> tuple[float, float]:
    """Return an open interval of values that are valid and clear all `limits`."""
    validity = get_validity(sensor)
    lower = max([math.nextafter(validity.minimum, -math.inf), *validity.error_codes])
    upper = math.nextafter(validity.maximum, math.inf)
    for limit in limits:
        if limit.condition in ("low", "low_low"):
            lower = max(lower, -limit.clear_level)
        else:
            upper = min(upper, limit.clear_level)
    return lower, upper
