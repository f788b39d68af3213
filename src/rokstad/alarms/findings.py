"""Alarms for conditions that other parts of a node detect.

A source reports all that it currently finds, as often as it likes. It keeps no record of what it
has reported, so neither a repeated report nor a failover raises an alarm twice.
"""

from collections.abc import Iterable, Sequence

import msgspec

from rokstad.alarms.model import LINK_ADDRESS, Condition, Trigger
from rokstad.alarms.rules import SEVERITY_RANKS, DriftRule, Rule, RuleIndex, Severity
from rokstad.alarms.state import LinkAlarmState
from rokstad.protocol.inventory import SensorInfo

# The value of an alarm's `rule` if no rule can change it or switch it off.
BUILT_IN_RULE = "(built in)"
# The reported conditions that no rule governs. The drift rules govern the others.
_BUILT_IN_SEVERITIES: dict[Condition, Severity] = {
    "clock_disagreement": "critical",
    "duplicate_device": "critical",
    "backlog_wait": "warning",
}


class Finding(msgspec.Struct, frozen=True, gc=False):
    """A condition that holds at `address`, or `LINK_ADDRESS`, from the link time `start`.

    `end` is None while it lasts. `message` is one line for operators, and may change meanwhile.
    """

    address: int
    start: int
    message: str
    end: int | None = None


class FindingEvaluator:
    """Keeps the alarms of one link equal to the findings. `now` is wall-clock time."""

    def __init__(
        self, sensors: Sequence[SensorInfo], rules: Sequence[Rule], state: LinkAlarmState
    ) -> None:
        self._progress, self._table = state.progress, state.table
        installed = [sensor for sensor in sensors if sensor.valid_until is None]
        self._drift_rules = RuleIndex(DriftRule, rules).resolve_rules(installed)
        if self._drift_rules:
            self._drift_rules[LINK_ADDRESS] = max(
                self._drift_rules.values(), key=lambda rule: SEVERITY_RANKS[rule.severity]
            )

    def find_trigger(self, address: int, condition: Condition) -> Trigger | None:
        """Return the trigger of a reported `condition`, or None if it is not in force."""
        if condition in _BUILT_IN_SEVERITIES:
            return Trigger(condition, _BUILT_IN_SEVERITIES[condition], BUILT_IN_RULE)
        if condition in ("drift", "link_change") and (rule := self._drift_rules.get(address)):
            return Trigger(condition, rule.severity, rule.name)
        return None

    def apply_findings(
        self, condition: Condition, findings: Iterable[Finding], *, now: float
    ) -> None:
        """Raise the new `findings`, and clear `condition` where none of them lasts."""
        table, starts = self._table, self._progress.finding_starts.setdefault(condition, {})
        ended = {address for address, each in table.active_conditions.items() if condition in each}
        for finding in sorted(findings, key=lambda finding: finding.start):
            address, start, message, end = msgspec.structs.astuple(finding)
            if (trigger := self.find_trigger(address, condition)) is None:
                continue
            if end is None or start > starts.get(address, start - 1):
                table.raise_alarm(address, trigger, start, now=now, message=message)
                starts[address] = start
            if end is None:
                ended.discard(address)
            elif start == starts[address]:
                table.clear_alarm(address, condition, end, now=now)
        for address in sorted(ended):
            table.clear_alarm(address, condition, self._progress.newest_end or 0, now=now)
