"""The alarm state machine of one link. It evaluates each verified second exactly once."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import accumulate
from operator import attrgetter

from rokstad.alarms.findings import Finding, apply_findings
from rokstad.alarms.health import HealthEvaluator
from rokstad.alarms.history import BlockHistory, get_pairing_tolerance
from rokstad.alarms.model import Condition
from rokstad.alarms.rule_updates import RuleUpdate
from rokstad.alarms.triggers import compute_critical_indices
from rokstad.alarms.values import ValueEvaluator
from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import reconstruct_runs
from rokstad.protocol.ranges import Range, add_range, find_gaps, subtract_ranges
from rokstad.protocol.records import NewestReading, SymbolRecord
from rokstad.storage.coverage import SensorRange


class LinkMonitor:
    """Updates `state` from blocks, findings and link time. `now` is wall-clock time."""

    def __init__(
        self, update: RuleUpdate, *, max_age: int, series_starts: Mapping[int, int], now: float
    ) -> None:
        self._state, self._progress = update.state, update.state.progress
        self._health = HealthEvaluator(update.state, max_age)
        self.apply_update(update, series_starts=series_starts, now=now)

    @property
    def has_value_rules(self) -> bool:
        """Whether a limit or rate-of-change rule applies to any sensor."""
        return bool(self._values.limits or self._values.rate_triggers)

    def apply_update(
        self, update: RuleUpdate, *, series_starts: Mapping[int, int], now: float
    ) -> None:
        """Apply the rules of `update` to each sensor's newest reading, and to later blocks.

        `series_starts` has the first timestamp of each address for which it is known.
        """
        self._sensors, self._triggers = update.sensors, update.triggers
        # The limits whose crossing each sensor reports at once, by address.
        self.critical_indices = compute_critical_indices(self._sensors, self._triggers)
        update.apply_to_state(series_starts, now=now)
        self._values = ValueEvaluator(self._sensors, self._triggers, self._state)
        self._health.set_triggers(self._sensors, self._triggers)

    def find_unevaluated_ranges(self, covered: Mapping[int, list[Range]]) -> Iterator[SensorRange]:
        """Yield the `covered` ranges, by address, whose readings or changes are unevaluated."""
        for address, ranges in covered.items():
            pending = subtract_ranges(ranges, self._progress.evaluated.get(address, []))
            for start, end in self._values.find_uncompared_ranges(address, ranges):
                add_range(pending, start, end)
            for start, end in pending:
                yield address, start, end

    def find_urgent_starts(self) -> dict[int, int]:
        """Return, by address, the second from which readings would decide a persistence time."""
        starts: dict[int, int] = {}
        for address, by_condition in self._progress.runs.items():
            for condition, runs in by_condition.items():
                ranges = self._progress.get_ranges(address, condition)
                is_pending = runs and runs[-1].samples and runs[-1].end == ranges[-1][1]
                if is_pending and not self._state.table.is_active(address, condition):
                    trigger = self._triggers[address][condition]
                    start = runs[-1].end - trigger.persistence_seconds - trigger.window_seconds
                    starts[address] = min(start, starts.get(address, start))
        return starts

    def find_history_ranges(self, blocks: Iterable[SymbolRecord]) -> Iterator[SensorRange]:
        """Yield the stored ranges with which rate-of-change rules compare `blocks`."""
        for block in blocks if self._values.rate_triggers else ():
            trigger = self._values.rate_triggers.get(block.address)
            if trigger and (evaluated := self._progress.evaluated.get(block.address)):
                tolerance = get_pairing_tolerance(self._sensors[block.address])
                for offset in (-trigger.window_seconds, trigger.window_seconds):
                    start = max(block.start + offset - tolerance, evaluated[0][0])
                    end = min(block.end + offset + tolerance, evaluated[-1][1])
                    if start < end:
                        yield block.address, start, end

    def evaluate_blocks(
        self,
        blocks: Sequence[SymbolRecord],
        history_blocks: Sequence[SymbolRecord] = (),
        *,
        now: float,
    ) -> None:
        """Evaluate the new seconds of `blocks`, which may overlap and come in any order.

        `history_blocks` must cover the stored part of `find_history_ranges(blocks)`.
        """
        if not blocks:
            return
        blocks = sorted(blocks, key=attrgetter("end"))
        lengths = [block.end - block.start for block in blocks]
        values = reconstruct_runs(
            unpack_symbols([block.payload for block in blocks]),
            [self._sensors[block.address].error_bound for block in blocks],
            lengths,
        )
        offsets = list(accumulate(lengths[:-1], initial=0))
        abnormal_addresses = self._values.find_abnormal_addresses(blocks, values, offsets)
        progress, active_conditions = self._progress, self._state.table.active_conditions
        for block, offset in zip(blocks, offsets, strict=True):
            address, origin = block.address, block.start - offset
            self._health.observe_newest_end(block.end)
            evaluated = progress.evaluated.setdefault(address, [])
            previous_end = evaluated[-1][1] if evaluated else block.start
            for start, end in _add_new_ranges(evaluated, block.start, block.end):
                self._health.observe_delivery()
                part = values[start - origin : end - origin]
                if end > previous_end and math.isnan(part[-1]):
                    progress.silent_since.setdefault(address, previous_end)
                if (
                    address in progress.silent_since
                    or address in progress.return_seconds
                    or "no_data" in active_conditions.get(address, ())
                ):
                    self._health.observe_values(address, start, part, now=now)
                if address in abnormal_addresses:
                    self._values.evaluate_readings(address, start, part, now=now)
        if rate_triggers := self._values.rate_triggers:
            history = BlockHistory([*history_blocks, *blocks], self._sensors)
            for address in sorted(rate_triggers.keys() & history.ranges.keys()):
                self._values.evaluate_changes(address, history, now=now)
        for block in blocks:
            if type(block) is NewestReading:
                progress.replace_newest_reading(block.address, block.second)

    def apply_findings(
        self, condition: Condition, findings: Iterable[Finding], *, now: float
    ) -> None:
        """Make the alarms of `condition` equal to `findings`, which are all that the link has."""
        apply_findings(self._state, self._triggers, condition, findings, now=now)

    def check_timeouts(self, second: int, *, now: float, is_link_time: bool = True) -> None:
        """Raise and clear the dead-link and no-data alarms.

        `second` is link time, or wall-clock time until the gateway has connected.
        """
        self._health.check_timeouts(second, now=now, is_link_time=is_link_time)


def _add_new_ranges(ranges: list[Range], start: int, end: int) -> Iterator[Range]:
    """Add each part of `[start, end)` that `ranges` lacks, and yield it after adding it."""
    if ranges and ranges[-1][1] == start:
        ranges[-1] = ranges[-1][0], end
        yield start, end
        return
    for gap in find_gaps(ranges, start, end):
        add_range(ranges, *gap)
        yield gap
