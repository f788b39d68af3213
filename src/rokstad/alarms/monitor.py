"""The alarm state machine of one link. It evaluates each verified second exactly once."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import accumulate
from operator import attrgetter

import numpy as np

from rokstad.alarms.findings import Finding, FindingEvaluator
from rokstad.alarms.health import HealthEvaluator
from rokstad.alarms.model import Condition
from rokstad.alarms.rules import Rule
from rokstad.alarms.state import LinkAlarmState
from rokstad.alarms.values import BlockHistory, ValueEvaluator
from rokstad.arrays import FloatArray
from rokstad.cluster.drift_records import decode_drift_reports
from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import reconstruct_values
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range, find_gaps, subtract_ranges
from rokstad.protocol.records import Block, StateRecord

# (address, start, end)
SensorRange = tuple[int, int, int]


class LinkMonitor:
    """Updates `state` from blocks, drift reports and link time. `now` is wall-clock time."""

    def __init__(
        self,
        state: LinkAlarmState,
        sensors: Sequence[SensorInfo],
        rules: Sequence[Rule],
        *,
        max_age: int,
        series_starts: Mapping[int, int],
        now: float,
    ) -> None:
        self._state, self._progress, self._table = state, state.progress, state.table
        self._health = HealthEvaluator(state, max_age)
        self.set_rules(sensors, rules, series_starts=series_starts, now=now)

    @property
    def has_value_rules(self) -> bool:
        """Whether a limit or rate-of-change rule applies to any sensor."""
        return bool(self._values.limits or self._values.rate_rules)

    def set_rules(
        self,
        sensors: Sequence[SensorInfo],
        rules: Sequence[Rule],
        *,
        series_starts: Mapping[int, int],
        now: float,
    ) -> None:
        """Apply `rules` to later blocks, and cancel the alarms that they no longer support.

        `series_starts` has the first timestamp of each address for which it is known.
        """
        self._values = ValueEvaluator(sensors, rules, self._state, series_starts)
        self._health.set_rules(sensors, rules)
        self._findings = FindingEvaluator(sensors, rules, self._state)
        for alarm in self._table.get_alarms():
            key = alarm.address, alarm.trigger.condition
            if self._findings.find_trigger(*key):
                continue
            has_rule = self._values.has_limit(
                alarm.address, alarm.trigger
            ) or self._health.has_rule(*key)
            if alarm.address in self._values.retired or not has_rule:
                second = max(alarm.last_raise.second + 1, self._progress.newest_end or 0)
                self._table.clear_alarm(*key, second, now=now, is_cancelled=True)

    def find_unevaluated_ranges(self, covered: Mapping[int, list[Range]]) -> Iterator[SensorRange]:
        """Yield the `covered` ranges, by address, whose readings or changes are unevaluated."""
        for address, ranges in covered.items():
            pending = subtract_ranges(ranges, self._progress.evaluated.get(address, []))
            for start, end in self._values.find_uncompared_ranges(address, ranges):
                add_range(pending, start, end)
            for start, end in pending:
                yield address, start, end

    def find_history_ranges(self, blocks: Iterable[Block]) -> Iterator[SensorRange]:
        """Yield the stored ranges with which rate-of-change rules compare `blocks`."""
        for block in blocks if self._values.rate_rules else ():
            rule = self._values.rate_rules.get(block.address)
            if rule and (evaluated := self._progress.evaluated.get(block.address)):
                for offset in (-rule.window_seconds, rule.window_seconds):
                    start = max(block.start + offset, evaluated[0][0])
                    end = min(block.end + offset, evaluated[-1][1])
                    if start < end:
                        yield block.address, start, end

    def evaluate_blocks(
        self, blocks: Sequence[Block], history_blocks: Sequence[Block] = (), *, now: float
    ) -> None:
        """Evaluate the new seconds of `blocks`, which may overlap and come in any order.

        `history_blocks` must cover the stored part of `find_history_ranges(blocks)`.
        """
        if not blocks:
            return
        blocks = sorted(blocks, key=attrgetter("end"))
        values = reconstruct_values(unpack_symbols([block.payload for block in blocks]))
        offsets = list(accumulate((block.end - block.start for block in blocks), initial=0))
        addresses_near_limit = self._find_addresses_near_limit(blocks, values, offsets)
        progress = self._progress
        for block, offset in zip(blocks, offsets, strict=False):
            address, origin = block.address, block.start - offset
            self._health.observe_newest_end(block.end)
            evaluated = progress.evaluated.setdefault(address, [])
            previous_end = evaluated[-1][1] if evaluated else block.start
            for start, end in _add_new_ranges(evaluated, block.start, block.end):
                part = values[start - origin : end - origin]
                if address in progress.silent_since or (
                    end > previous_end and math.isnan(part[-1])
                ):
                    progress.silent_since.setdefault(address, previous_end)
                    self._track_silence(address, start, part)
                if address in addresses_near_limit:
                    self._values.evaluate_limits(address, start, part, now=now)
        if rate_rules := self._values.rate_rules:
            history = BlockHistory([*history_blocks, *blocks])
            for address in sorted(rate_rules.keys() & history.ranges.keys()):
                self._values.evaluate_changes(address, history, now=now)

    def observe_drift(
        self, records: Iterable[StateRecord], *, epoch_number: int, now: float
    ) -> None:
        """Apply the new drift reports among `records`. `epoch_number` is the current owner's."""
        for revision, report in decode_drift_reports(records):
            applied = self._progress.drift_revisions.get(report.address)
            if applied is None or revision > applied:
                self._progress.drift_revisions[report.address] = revision
                self._health.observe_drift(report, is_inherited=revision[0] < epoch_number, now=now)

    def apply_findings(
        self, condition: Condition, findings: Iterable[Finding], *, now: float
    ) -> None:
        """Make the alarms of `condition` equal to `findings`, which are all that the link has."""
        self._findings.apply_findings(condition, findings, now=now)

    def check_timeouts(self, second: int, *, now: float, is_link_time: bool = True) -> None:
        """Raise and clear the dead-link and no-data alarms.

        `second` is link time, or wall-clock time until the gateway has connected.
        """
        self._health.check_timeouts(second, now=now, is_link_time=is_link_time)

    def _find_addresses_near_limit(
        self, blocks: Sequence[Block], values: FloatArray, offsets: list[int]
    ) -> set[int]:
        """Return the addresses for which `blocks` can change a limit alarm or a boundary."""
        if not self._values.limits:
            return set()
        starts = np.array(offsets[:-1])
        minima = np.minimum.reduceat(values, starts).tolist()
        maxima = np.maximum.reduceat(values, starts).tolist()
        return {
            block.address
            for block, minimum, maximum in zip(blocks, minima, maxima, strict=True)
            if (limits := self._values.limits.get(block.address))
            and (
                not limits.lower < minimum <= maximum < limits.upper
                or block.address in self._progress.boundaries
            )
        }

    def _track_silence(self, address: int, start: int, values: FloatArray) -> None:
        """Advance `silent_since` past the newest of `values`, which have just become evaluated."""
        silent_since = self._progress.silent_since
        if (indices := np.flatnonzero(~np.isnan(values))).size:
            value_end = start + int(indices[-1]) + 1
            silent_since[address] = max(value_end, silent_since[address])
            if value_end == self._progress.evaluated[address][-1][1]:
                del silent_since[address]


def _add_new_ranges(ranges: list[Range], start: int, end: int) -> Iterator[Range]:
    """Add each part of `[start, end)` that `ranges` lacks, and yield it after adding it."""
    if ranges and ranges[-1][1] == start:
        ranges[-1] = ranges[-1][0], end
        yield start, end
        return
    for gap in find_gaps(ranges, start, end):
        add_range(ranges, *gap)
        yield gap
