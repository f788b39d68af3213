"""What the rules mean for one sensor: merged limits, fitted to its error bound and interval."""

import math
from collections.abc import Mapping, Sequence
from typing import get_args

import msgspec
import numpy as np

from rokstad.alarms.model import LINK_ADDRESS, Condition, Trigger
from rokstad.alarms.rules import (
    LIMIT_LABELS,
    DeadLinkRule,
    DriftRule,
    LimitName,
    LimitRule,
    NoDataRule,
    RateOfChangeRule,
    Rule,
    RuleIndex,
    Severity,
)
from rokstad.codec.quantizer import (
    INDEX_LIMIT,
    MIN_ERROR_BOUND,
    compute_step,
    quantize_values,
    reconstruct_values,
)
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.rates import Limits
from rokstad.protocol.validity import ERROR_CODES
from rokstad.series.continuity import index_series
from rokstad.series.register import find_installation
from rokstad.storage.coverage import MIN_SECOND

# The conditions that compare values with a limit.
VALUE_CONDITIONS: tuple[Condition, ...] = (
    "low",
    "low_low",
    "high",
    "high_high",
    "rate_of_change",
)
# The conditions that a reading raises.
READING_CONDITIONS: tuple[Condition, ...] = (*VALUE_CONDITIONS, "invalid_value")
# The default hysteresis in error bounds: two steps, so that noise of one step cannot clear.
HYSTERESIS_BOUNDS = 4

# The value with which a formula that has no result for valid inputs raises `invalid_value`.
FORMULA_ERROR = ERROR_CODES[-1]

Triggers = Mapping[Condition, Trigger]
# Keyed by address.
LinkTriggers = Mapping[int, Triggers]


class TriggerResolver:
    """Resolves `rules` for any sensor. Sensors with equal results share one object."""

    def __init__(self, rules: Sequence[Rule]) -> None:
        self._limit_index = RuleIndex(LimitRule, rules)
        self._other_indexes = [
            RuleIndex[Rule](rule_type, rules)
            for rule_type in get_args(Rule)
            if rule_type is not LimitRule
        ]
        self._triggers: dict[tuple[object, ...], Triggers] = {}
        self._named_ids = {rule.sensor for rule in rules}
        self._triggers_by_scope: dict[tuple[object, ...], Triggers] = {}

    def find_limit_origins(self, sensor: SensorInfo) -> dict[LimitName, LimitRule]:
        """Return for each limit the most specific rule that sets it or switches it off."""
        rules = list(self._limit_index.find_matches(sensor))[::-1]
        return {name: rule for name in LIMIT_LABELS for rule in rules if rule.decides_limit(name)}

    def find_effective_rules(self, sensor: SensorInfo) -> list[Rule]:
        """Return the origins of the limits, and the most specific rule of each other type."""
        origins = self.find_limit_origins(sensor).values()
        return [
            *(rule for rule in self._limit_index.find_matches(sensor) if rule in origins),
            *(rule for index in self._other_indexes if (rule := index.find_match(sensor))),
        ]

    def get_triggers(self, sensor: SensorInfo) -> Triggers:
        """Return the conditions that the rules put in force for `sensor`."""
        name = sensor.sensor_id if sensor.sensor_id in self._named_ids else None
        scale = sensor.error_bound, sensor.interval_seconds, not sensor.formulas
        key = name, sensor.kind, sensor.link, sensor.dam, scale
        if (triggers := self._triggers_by_scope.get(key)) is None:
            triggers = self._triggers_by_scope[key] = self._resolve_triggers(sensor)
        return triggers

    def _resolve_triggers(self, sensor: SensorInfo) -> Triggers:
        rules = self.find_effective_rules(sensor)
        if not has_radio(sensor):
            # Entries without an interval cannot be overdue.
            has_schedule = sensor.interval_seconds > 1 or sensor.formulas
            types = LimitRule | RateOfChangeRule | (NoDataRule if has_schedule else LimitRule)
            sensor, rules = make_exact(sensor), [each for each in rules if isinstance(each, types)]
        key = (sensor.error_bound, sensor.interval_seconds, has_radio(sensor), *rules)
        if key not in self._triggers:
            triggers = _create_limit_triggers(self.find_limit_origins(sensor), sensor)
            for rule in rules:
                if rule.enabled and not isinstance(rule, LimitRule):
                    triggers.append(_create_trigger(rule, sensor))
            self._triggers[key] = {trigger.condition: trigger for trigger in triggers}
        return self._triggers[key]


def make_exact(sensor: SensorInfo) -> SensorInfo:
    """Return `sensor`, with a quantizer that keeps its values if they are entered or computed."""
    if has_radio(sensor):
        return sensor
    if sensor.formulas:  # The formula checks the valid range.
        sensor = msgspec.structs.replace(sensor, valid_min=None, valid_max=None)
    return msgspec.structs.replace(sensor, error_bound=MIN_ERROR_BOUND)


def resolve_link_triggers(
    sensors: Sequence[SensorInfo], rules: Sequence[Rule], second: int = MIN_SECOND
) -> LinkTriggers:
    """Return the triggers of one link at link time `second`.

    Each installation has those of its readings. The newest address of a series also has its drift
    trigger, and the timeouts of the installation that is in service.
    """
    resolver, triggers = TriggerResolver(rules), dict[int, Triggers]()
    for sensor, series in zip(sensors, index_series(sensors), strict=True):
        selected = list_value_triggers(resolver.get_triggers(sensor))
        if sensor is series[-1]:
            current = find_installation(series, second)
            selected += [
                trigger
                for condition, trigger in resolver.get_triggers(current or sensor).items()
                if condition == "drift" or (current and condition not in VALUE_CONDITIONS)
            ]
        triggers[sensor.address] = {each.condition: each for each in selected}
    return triggers


def list_triggers(triggers: LinkTriggers, address: int, condition: Condition) -> list[Trigger]:
    """Return the triggers of `condition`. `LINK_ADDRESS` has those of all its sensors' rules."""
    if address != LINK_ADDRESS:
        return [trigger] if (trigger := triggers.get(address, {}).get(condition)) else []
    selected = select_triggers(triggers, "drift" if condition == "link_change" else condition)
    distinct = dict.fromkeys(selected.values())
    return [msgspec.structs.replace(each, condition=condition) for each in distinct]


def select_triggers(triggers: LinkTriggers, condition: Condition) -> dict[int, Trigger]:
    """Return the trigger of `condition` for each address that has one."""
    return {address: each[condition] for address, each in triggers.items() if condition in each}


def list_value_triggers(triggers: Triggers) -> list[Trigger]:
    """Return the limits and the rate of change among `triggers`."""
    return [triggers[condition] for condition in VALUE_CONDITIONS if condition in triggers]


def compute_critical_indices(sensors: Sequence[SensorInfo], triggers: LinkTriggers) -> list[Limits]:
    """Return the quantizer indices of each address's LL and HH, or None where it has none.

    A sample whose index equals or lies beyond one of them raises that limit.
    """

    def compute_index(sensor: SensorInfo, condition: Condition) -> int | None:
        trigger = triggers[sensor.address].get(condition)
        if trigger is None or trigger.limit is None:
            return None
        return compute_limit_index(sensor, trigger.limit)

    return [(compute_index(each, "low_low"), compute_index(each, "high_high")) for each in sensors]


def compute_limit_index(sensor: SensorInfo, limit: float) -> int:
    """Return the quantizer index of `limit`, or outside its range the last one on that side."""
    index = limit / compute_step(sensor.error_bound)
    return round(min(max(index, 1 - INDEX_LIMIT), INDEX_LIMIT - 1))


def find_normal_range(limits: Mapping[LimitName, float]) -> tuple[float, float]:
    """Return the innermost lower and upper of `limits`, or an infinity where there is none."""
    return (
        max(limits.get("low_low", -math.inf), limits.get("low", -math.inf)),
        min(limits.get("high", math.inf), limits.get("high_high", math.inf)),
    )


def get_limits(origins: Mapping[LimitName, LimitRule]) -> dict[LimitName, float]:
    """Return the values of the limits that `origins` do not switch off."""
    limits = {name: rule.get_limit(name) for name, rule in origins.items()}
    return {name: float(limit) for name, limit in limits.items() if limit is not None}


def _create_limit_triggers(
    origins: dict[LimitName, LimitRule], sensor: SensorInfo
) -> list[Trigger]:
    limits, triggers, bound = get_limits(origins), [], sensor.error_bound
    lower, upper = find_normal_range(limits)
    for name, limit in limits.items():
        rule, level = origins[name], -limit if name in ("low", "low_low") else limit
        hysteresis = rule.hysteresis
        if hysteresis is None:
            # The middle of the normal range clears, as does 0, below which a flow cannot fall.
            distance = min(upper - lower, level if level > 0 else math.inf)
            hysteresis = max(min(HYSTERESIS_BOUNDS * bound, distance / 4), 0.0) * has_radio(sensor)
        # Quantization is monotonic and symmetric, so no sample beyond the limit is delivered lower.
        delivered = reconstruct_values(quantize_values(np.array([level]), bound), bound).item()
        severity: Severity = "warning" if name in ("low", "high") else "critical"
        triggers.append(
            Trigger(
                name,
                severity,
                rule.name,
                limit,
                hysteresis,
                persistence_seconds=rule.persistence_seconds,
                raise_level=min(level, delivered),
            )
        )
    return triggers


def _create_trigger(
    rule: RateOfChangeRule | NoDataRule | DeadLinkRule | DriftRule, sensor: SensorInfo
) -> Trigger:
    if isinstance(rule, NoDataRule | DeadLinkRule):
        condition: Condition = "no_data" if isinstance(rule, NoDataRule) else "dead_link"
        return Trigger(condition, rule.severity, rule.name, rule.timeout_seconds)
    if isinstance(rule, DriftRule):
        return Trigger(
            "drift", rule.severity, rule.name, persistence_seconds=rule.persistence_seconds
        )
    # Each of the two delivered values can err by the bound. Equal values never raise.
    step, interval = compute_step(sensor.error_bound), sensor.interval_seconds
    return Trigger(
        "rate_of_change",
        rule.severity,
        rule.name,
        rule.max_change,
        rule.hysteresis,
        window_seconds=math.ceil(rule.window_seconds / interval) * interval,
        persistence_seconds=rule.persistence_seconds,
        raise_level=max(rule.max_change - 2 * sensor.error_bound, step / 2),
    )
