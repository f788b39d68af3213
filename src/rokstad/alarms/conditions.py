"""Alarms for conditions that other parts of a node detect.

A source reports all that it currently finds, as often as it likes. It keeps no record of what it
has reported, so neither a repeated report nor a failover raises an alarm twice.
"""

import math
from collections.abc import Collection, Iterable

import msgspec

from rokstad.alarms.model import BUILT_IN_RULE, LINK_ADDRESS, Alarm, Condition, Trigger
from rokstad.alarms.rules import Severity
from rokstad.alarms.state import LinkAlarmState
from rokstad.alarms.triggers import LinkTriggers, list_triggers

# The reported conditions that no rule governs. The drift rules govern the others.
_BUILT_IN_SEVERITIES: dict[Condition, Severity] = {
    "clock_disagreement": "critical",
    "duplicate_device": "critical",
    "duplicate_gateway": "warning",
    "backlog_wait": "warning",
    "excluded_readings": "advisory",
    "evaluation_failure": "critical",
    "notification_refused": "critical",
    "collector_failure": "critical",
    "replica_wait": "critical",
    "site_unavailable": "critical",
    "edge_unavailable": "warning",
    "edge_spool": "critical",
}


class AlarmCondition(msgspec.Struct, frozen=True, gc=False):
    """A condition that holds at `address`, or `LINK_ADDRESS`, from the link time `start`.

    `end` is None while it lasts. `message` is one line for operators, and may change meanwhile.
    """

    address: int
    start: int
    message: str
    end: int | None = None


def continue_link_alarm(
    active: Alarm | None, second: int, message: str, *, is_repeated: bool
) -> list[AlarmCondition]:
    """Continue a link's `active` alarm. Without one, or if `is_repeated`, raise it at `second`."""
    if active is None:
        return [AlarmCondition(LINK_ADDRESS, second, message)]
    start = active.last_raise.second
    if not is_repeated:
        return [AlarmCondition(LINK_ADDRESS, start, message)]
    second = max(second, start + 1)
    return [
        AlarmCondition(LINK_ADDRESS, start, "", second),
        AlarmCondition(LINK_ADDRESS, second, message),
    ]


def apply_conditions(
    state: LinkAlarmState,
    triggers: LinkTriggers,
    condition: Condition,
    alarm_conditions: Iterable[AlarmCondition],
    *,
    now: float,
    retired_addresses: Collection[int] = (),
) -> float:
    """Raise the new `alarm_conditions`, and clear `condition` where none of them lasts.

    An alarm of `retired_addresses` is cancelled instead of cleared. Return the link time at which
    the next persistence time is complete, or infinity.
    """
    table, newest_end = state.table, state.progress.newest_end or 0
    starts = state.progress.condition_starts.setdefault(condition, {})
    ended = {address for address, each in table.active_conditions.items() if condition in each}
    due_second = math.inf
    for alarm_condition in sorted(
        alarm_conditions, key=lambda alarm_condition: alarm_condition.start
    ):
        address = table.get_key(alarm_condition.address, condition)[0]
        start, end = alarm_condition.start, alarm_condition.end
        if not (in_force := _list_triggers(triggers, address, condition)):
            continue
        duration = max((newest_end if end is None else end) - start, 0)
        is_new = end is None or start > starts.get(address, start - 1)
        if is_new and (due := [each for each in in_force if duration >= each.persistence_seconds]):
            table.raise_most_severe(
                address, due, in_force, start, now=now, message=alarm_condition.message
            )
            starts[address] = start
        if end is None:
            ended.discard(address)
            times = (each.persistence_seconds for each in in_force)
            due_second = min([due_second, *(start + each for each in times if each > duration)])
        elif start == starts.get(address):
            table.clear_alarm(address, condition, end, now=now)
    for address in sorted(ended):
        is_cancelled = address in retired_addresses and condition not in _BUILT_IN_SEVERITIES
        table.clear_alarm(address, condition, newest_end, now=now, is_cancelled=is_cancelled)
    return due_second


def _list_triggers(triggers: LinkTriggers, address: int, condition: Condition) -> list[Trigger]:
    if condition in _BUILT_IN_SEVERITIES:
        return [Trigger(condition, _BUILT_IN_SEVERITIES[condition], BUILT_IN_RULE)]
    return list_triggers(triggers, address, condition)
