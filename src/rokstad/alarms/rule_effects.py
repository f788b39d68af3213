"""What a change of the rules does to the sensors of a fleet, and whether they can resolve it."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise

from rokstad.alarms.model import Condition, Trigger
from rokstad.alarms.rules import LIMIT_LABELS, Rule, Severity, find_matched_scopes
from rokstad.alarms.triggers import TriggerResolver, Triggers, make_exact
from rokstad.codec.quantizer import compute_step
from rokstad.errors import InvalidFieldError
from rokstad.protocol.inventory import SensorInfo
from rokstad.series.register import has_ended
from rokstad.storage.coverage import MAX_SECOND

# The sensors that a change names.
_MAX_NAMED_SENSORS = 20

SELECTOR_NAMES = ("sensor", "kind", "link", "dam")
_CONDITION_LABELS: dict[str, str] = {
    **{name: f"{label} limit" for name, label in LIMIT_LABELS.items()},
    "rate_of_change": "rate-of-change limit",
    "no_data": "no-data timeout",
    "dead_link": "dead-link timeout",
    "drift": "drift alarm",
}


@dataclass(frozen=True, slots=True)
class LimitView:
    """A limit or timeout in force, and the rule that it comes from."""

    value: float | None
    rule: str
    severity: Severity | None = None
    hysteresis: float | None = None
    window_seconds: int = 0
    persistence_seconds: int = 0


@dataclass(slots=True)
class LimitChange:
    """A change of one condition for `sensor_count` sensors. `new` is None if they lose it."""

    condition: Condition
    old: LimitView | None
    new: LimitView | None
    sensor_count: int
    sensors: list[str]
    message: str
    # For a critical limit of computed sensors that no gauge reports at once: how late it raises.
    delay: str = ""


def create_limit_view(trigger: Trigger) -> LimitView:
    """Return `trigger` as the API presents it."""
    return LimitView(
        trigger.limit,
        trigger.rule,
        trigger.severity,
        trigger.hysteresis,
        trigger.window_seconds,
        trigger.persistence_seconds,
    )


def group_sensors(
    sensors: Iterable[SensorInfo], rules: Iterable[Rule], second: int = MAX_SECOND
) -> list[list[SensorInfo]]:
    """Return groups of `sensors` that are equal for `rules`, and in having ended by `second`."""
    named_ids = {rule.sensor for rule in rules}
    groups: dict[object, list[SensorInfo]] = defaultdict(list)
    for each in sensors:
        scope = each.sensor_id in named_ids and each.sensor_id, each.kind, each.link, each.dam
        scale = each.error_bound, each.interval_seconds, bool(each.formulas)
        groups[scope, scale, has_ended(each, second)].append(each)
    return list(groups.values())


def check_rule_change(
    old_rules: Sequence[Rule],
    new_rules: Sequence[Rule],
    sensors: Iterable[SensorInfo],
    second: int = MAX_SECOND,
    describe_delay: Callable[[SensorInfo, Trigger], str] = lambda _sensor, _trigger: "",
) -> list[LimitChange]:
    """Return the changes for the `sensors` that have not ended by `second`, losses first.

    Raise `InvalidFieldError` for a fault that `new_rules` have and `old_rules` do not.
    """
    groups = group_sensors(sensors, [*old_rules, *new_rules], second)
    changed_rules = set(old_rules) ^ set(new_rules)
    _validate_selectors([rule for rule in new_rules if rule in changed_rules], groups)
    old_resolver, new_resolver = TriggerResolver(old_rules), TriggerResolver(new_rules)
    changes: dict[tuple[Condition, LimitView | None, LimitView | None, str], list[str]]
    changes = defaultdict(list)
    for group in (group for group in groups if not has_ended(group[0], second)):
        sensor = make_exact(group[0])
        if old_resolver.find_effective_rules(sensor) == new_resolver.find_effective_rules(sensor):
            continue
        old, new = old_resolver.get_triggers(sensor), new_resolver.get_triggers(sensor)
        old_faults = set(_find_faults(old, sensor))
        for field, message in _find_faults(new, sensor):
            if (field, message) not in old_faults:
                raise InvalidFieldError(field, f"sensor {sensor.sensor_id!r}: {message}")
        for condition in sorted({*old, *new}):
            before, after = (
                create_limit_view(each[condition]) if condition in each else None
                for each in (old, new)
            )
            can_be_late = sensor.formulas and after and condition in ("low_low", "high_high")
            for each in group if before != after else ():
                delay = describe_delay(each, new[condition]) if can_be_late else ""
                changes[condition, before, after, delay].append(each.sensor_id)
    changes = {key: list(dict.fromkeys(ids)) for key, ids in changes.items()}
    result = [
        LimitChange(
            *key[:3], len(ids), ids[:_MAX_NAMED_SENSORS], _describe_change(*key, len(ids)), key[3]
        )
        for key, ids in changes.items()
    ]
    return sorted(result, key=lambda change: (change.new is not None, -change.sensor_count))


def _validate_selectors(rules: Sequence[Rule], groups: Sequence[Sequence[SensorInfo]]) -> None:
    """Refuse a rule that covers no sensor, since a mistyped selector would never raise."""
    scopes = find_matched_scopes([rule.scope for rule in rules], (group[0] for group in groups))
    for rule in rules:
        selectors = {
            name: value
            for name, value in zip(SELECTOR_NAMES, rule.scope, strict=True)
            if value is not None
        }
        if selectors and rule.scope not in scopes:
            text = ", ".join(f"{name}={value!r}" for name, value in selectors.items())
            raise InvalidFieldError(
                next(iter(selectors)), f"no sensor matches rule {rule.name!r}: {text}"
            )


def _find_faults(triggers: Triggers, sensor: SensorInfo) -> Iterator[tuple[str, str]]:
    """Yield the field and the description of each fault in the merged `triggers` of `sensor`."""
    bound, step = sensor.error_bound, compute_step(sensor.error_bound)
    resolution = f"its error bound of {bound:g}"
    limits = [triggers[name] for name in LIMIT_LABELS if name in triggers]
    for lower, upper in pairwise(limits):
        assert lower.limit is not None and upper.limit is not None
        distance, pair = upper.limit - lower.limit, f"{_name_limit(lower)} and {_name_limit(upper)}"
        # Two limits need different delivered values, and a normal range needs one between them.
        is_normal_range = lower.compute_level(1.0) != upper.compute_level(1.0)
        step_count = 2 if is_normal_range else 1
        if distance <= 0:
            yield lower.condition, f"{_name_limit(lower)} must be below {_name_limit(upper)}"
        elif distance < step_count * step:
            yield (
                lower.condition,
                f"with {resolution}, {pair} must be at least {2 * step_count * bound:g} apart",
            )
        elif (
            is_normal_range and (hysteresis := max(lower.hysteresis, upper.hysteresis)) >= distance
        ):
            yield (
                "hysteresis",
                f"the hysteresis ({hysteresis:g}) must be less than the distance between {pair}",
            )
    for limit in limits:
        if limit.raise_level <= 0 < limit.compute_level(limit.limit or 0.0):
            yield limit.condition, f"with {resolution}, {_name_limit(limit)} cannot be told from 0"
    rate = triggers.get("rate_of_change")
    if rate and rate.raise_level <= step:
        yield (
            "max_change",
            f"with {resolution}, the maximum change must be at least {4 * bound:g}, "
            f"got {rate.limit:g}",
        )


def _name_limit(trigger: Trigger) -> str:
    label = _CONDITION_LABELS[trigger.condition].removesuffix(" limit")
    return f"{label} ({trigger.limit:.10g}, from rule {trigger.rule!r})"


def _describe_change(
    condition: Condition,
    old: LimitView | None,
    new: LimitView | None,
    delay: str,
    sensor_count: int,
) -> str:
    verb = "change" if old and new else "lose" if old else "gain"
    subject = f"1 sensor {verb}s" if sensor_count == 1 else f"{sensor_count:,} sensors {verb}"
    values = " to ".join(_describe_limit(condition, each) for each in (old, new) if each)
    text = f"{subject} the {_CONDITION_LABELS[condition]} {'from ' if old and new else ''}{values}"
    return f"{text}; {delay}" if delay else text


def _describe_limit(condition: Condition, limit: LimitView) -> str:
    details = [f"rule {limit.rule}"]
    if condition not in LIMIT_LABELS:
        details.append(f"{limit.severity}")
    if limit.hysteresis:
        details.append(f"hysteresis {limit.hysteresis:.10g}")
    if limit.persistence_seconds:
        details.append(f"after {limit.persistence_seconds} s")
    value = "" if limit.value is None else f"{limit.value:.10g} "
    if limit.window_seconds:
        value += f"in {limit.window_seconds} s "
    elif condition in ("no_data", "dead_link"):
        value += "s "
    return f"{value}({', '.join(details)})"
