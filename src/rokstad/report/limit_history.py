"""The limits that were in force during a period, derived from the log of rule changes."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import groupby
from operator import attrgetter

import msgspec

from rokstad.alarms.model import Trigger
from rokstad.alarms.rules import LIMIT_LABELS, LimitName, LimitRule, Rule
from rokstad.alarms.triggers import TriggerResolver
from rokstad.alarms.views import ActionView
from rokstad.delivery.selection import get_installed_range
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range

_RULE_ACTIONS = ("rule_created", "rule_changed", "rule_deleted")

Limits = Mapping[LimitName, Trigger]


@dataclass(frozen=True)
class LimitSpan:
    """The seconds `[start, end)` in which one installation had the same `limits`."""

    sensor: SensorInfo
    start: int
    end: int
    limits: Limits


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
    changes = [action for action in actions if action.type in _RULE_ACTIONS]
    changes.sort(key=attrgetter("recorded_at"), reverse=True)
    for second, group in groupby(changes, lambda each: math.ceil(each.recorded_at.timestamp())):
        selectors: set[str | None] = set()
        for action in group:
            old, new = msgspec.convert((action.old, action.new), tuple[Rule | None, Rule | None])
            if old is not None:
                by_name[old.name] = old
            elif new is not None:
                by_name.pop(new.name, None)
            selectors |= {rule.sensor for rule in (old, new) if isinstance(rule, LimitRule)}
        if selectors:
            yield second, selectors, TriggerResolver(list(by_name.values()))


def _resolve_limits(resolver: TriggerResolver, sensor: SensorInfo) -> Limits:
    triggers = resolver.get_triggers(sensor)
    return {name: triggers[name] for name in LIMIT_LABELS if name in triggers}


def _get_values(limits: Limits) -> dict[LimitName, float | None]:
    return {name: trigger.limit for name, trigger in limits.items()}
