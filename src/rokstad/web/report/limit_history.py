"""The limits that were in force during a period, derived from the log of rule changes."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

import msgspec

from rokstad.alarms.model import Trigger
from rokstad.alarms.rules import LIMIT_LABELS, LimitName, LimitRule, Rule
from rokstad.alarms.triggers import TriggerResolver
from rokstad.alarms.views import ActionView
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.series.register import get_installed_range

_RULE_ACTIONS = ("rule_created", "rule_changed", "rule_deleted")

Limits = Mapping[LimitName, Trigger]


@dataclass(frozen=True)
class LimitSpan:
    """The seconds `[start, end)` in which one installation had the same `limits`."""

    sensor: SensorInfo
    start: int
    end: int
    limits: Limits


class _RuleChange(NamedTuple):
    second: int
    old: Rule | None
    new: Rule | None


def get_addition_second(sensor: SensorInfo) -> int:
    """Return when `add-sensors` added the installation, or MIN_SECOND if it has another origin."""
    is_added = sensor.changes and sensor.changes[0].action == "added"
    return sensor.changes[0].recorded_at if is_added else MIN_SECOND


def date_addition(sensor: SensorInfo, first_sample: int | None) -> SensorInfo:
    """Return `sensor` as installed from its addition, or from an earlier `first_sample`.

    In the register it has no start, or begins where its id was retired.
    """
    start = min(get_addition_second(sensor), MAX_SECOND if first_sample is None else first_sample)
    return msgspec.structs.replace(sensor, valid_from=max(start, get_installed_range(sensor)[0]))


def list_limit_spans(
    sensors: Sequence[SensorInfo],
    period: Range,
    rules: Sequence[Rule],
    actions: Iterable[ActionView],
) -> list[LimitSpan]:
    """Divide the part of `period` in which each of `sensors` was installed, oldest span first.

    `rules` are the current ones, and `actions` has every change since the start of `period`.
    """
    indices_by_id: dict[str | None, list[int]] = defaultdict(list)
    for index, sensor in enumerate(sensors):
        indices_by_id[sensor.sensor_id].append(index)
        indices_by_id[None].append(index)
    resolver = TriggerResolver(rules)
    # Each sensor's limits, newest first, with the second at which they ended.
    histories = [[(period[1], _resolve_limits(resolver, sensor))] for sensor in sensors]
    for second, sensor_selectors, resolver in _undo_changes(rules, actions):
        for index in {index for selector in sensor_selectors for index in indices_by_id[selector]}:
            limits = _resolve_limits(resolver, sensors[index])
            if _get_values(limits) != _get_values(histories[index][-1][1]):
                histories[index].append((second, limits))
    spans = []
    for sensor, history in zip(sensors, histories, strict=True):
        installed_from, installed_until = get_installed_range(sensor)
        start = max(period[0], installed_from)
        for second, limits in reversed(history):
            if start < (end := min(second, period[1], installed_until)):
                spans.append(LimitSpan(sensor, start, end, limits))
                start = end
    return spans


def _undo_changes(
    rules: Sequence[Rule], actions: Iterable[ActionView]
) -> Iterator[tuple[int, set[str | None], TriggerResolver]]:
    """Yield each second at which limit rules changed, newest first.

    With it come the `sensor` selectors of those rules, and a resolver of the rules before it.
    """
    by_name = {rule.name: rule for rule in rules}
    changes_by_name: dict[str, list[_RuleChange]] = defaultdict(list)
    for action in sorted(actions, key=attrgetter("recorded_at")):
        if action.type in _RULE_ACTIONS:
            old, new = msgspec.convert((action.old, action.new), tuple[Rule | None, Rule | None])
            change = _RuleChange(math.ceil(action.recorded_at.timestamp()), old, new)
            changes_by_name[(action.old or action.new)["name"]].append(change)
    changes = [
        change
        for name, own_changes in changes_by_name.items()
        for change in _order_changes(by_name.get(name), own_changes)
    ]
    changes.sort(key=attrgetter("second"), reverse=True)
    for second, group in groupby(changes, attrgetter("second")):
        selectors: set[str | None] = set()
        for _, old, new in group:
            if old is not None:
                by_name[old.name] = old
            elif new is not None:
                by_name.pop(new.name, None)
            selectors |= {rule.sensor for rule in (old, new) if isinstance(rule, LimitRule)}
        if selectors:
            yield second, selectors, TriggerResolver(list(by_name.values()))


def _order_changes(rule: Rule | None, changes: Sequence[_RuleChange]) -> list[_RuleChange]:
    """Return the `changes` that led to `rule`, newest first. They are given in the order of time.

    Each has the time of the node that made it, so they are ordered as an Eulerian path through
    the rule's values. There is none if the rule was also changed while it applied to another dam.
    """
    by_result: dict[Rule | None, list[_RuleChange]] = defaultdict(list)
    for change in changes:
        by_result[change.new].append(change)
    stack: list[_RuleChange] = []
    path: list[_RuleChange] = []
    while (candidates := by_result[stack[-1].old if stack else rule]) or stack:
        if candidates:
            stack.append(candidates.pop())
        else:
            path.append(stack.pop())
    ordered, second = [], MAX_SECOND
    for change in reversed(path):
        if change.new == rule:
            rule, second = change.old, min(second, change.second)
            ordered.append(change._replace(second=second))
    return ordered if len(ordered) == len(changes) else list(reversed(changes))


def _resolve_limits(resolver: TriggerResolver, sensor: SensorInfo) -> Limits:
    triggers = resolver.get_triggers(sensor)
    return {name: triggers[name] for name in LIMIT_LABELS if name in triggers}


def _get_values(limits: Limits) -> dict[LimitName, float | None]:
    return {name: trigger.limit for name, trigger in limits.items()}
