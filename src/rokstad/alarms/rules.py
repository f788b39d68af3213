"""Alarm rules, and the choice of the rule that applies to each sensor."""

import math
from collections.abc import Collection, Iterable, Sequence
from itertools import pairwise
from typing import Annotated, Generic, Literal, TypeVar

import msgspec

from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo

MAX_RULE_COUNT = 2000
MAX_WINDOW_SECONDS = 7 * 86_400
MAX_TIMEOUT_SECONDS = 30 * 86_400

Severity = Literal["advisory", "warning", "critical"]
SEVERITY_RANKS: dict[Severity, int] = {"advisory": 0, "warning": 1, "critical": 2}

Name = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$(?!\n)")]
Timeout = Annotated[int, msgspec.Meta(ge=1, le=MAX_TIMEOUT_SECONDS)]
_Selector = Annotated[str, msgspec.Meta(max_length=1000)] | None
Scope = tuple[str | None, ...]


class _Rule(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="type"
):
    """A rule covers the sensors that match all of its selectors.

    A rule that is not `enabled` exempts its sensors from less specific rules of its type.
    """

    name: Name
    sensor: _Selector = None
    kind: _Selector = None
    link: _Selector = None
    dam: _Selector = None
    enabled: bool = True

    @property
    def scope(self) -> Scope:
        """The selectors, in order of precedence."""
        return self.sensor, self.kind, self.link, self.dam


class LimitRule(_Rule, frozen=True, kw_only=True, tag="limit"):
    """Raises at a limit or beyond it, and clears more than `hysteresis` inside the limit."""

    low_low: float | None = None
    low: float | None = None
    high: float | None = None
    high_high: float | None = None
    hysteresis: float = 0.2

    def __post_init__(self) -> None:
        levels = (self.low_low, self.low, self.high, self.high_high)
        limits = [limit for limit in levels if limit is not None]
        if self.enabled and not limits:
            raise InvalidInputError("one of low_low, low, high and high_high must be set")
        if not all(map(math.isfinite, limits)) or any(a >= b for a, b in pairwise(limits)):
            raise InvalidInputError(
                f"limits must be finite with low_low < low < high < high_high, got {levels}"
            )
        lower = max((limit for limit in levels[:2] if limit is not None), default=-math.inf)
        upper = min((limit for limit in levels[2:] if limit is not None), default=math.inf)
        _validate_hysteresis(self.hysteresis, upper - lower)


class RateOfChangeRule(_Rule, frozen=True, kw_only=True, tag="rate_of_change"):
    """Raises when two readings `window_seconds` apart differ by `max_change` or more."""

    max_change: float
    window_seconds: Annotated[int, msgspec.Meta(ge=1, le=MAX_WINDOW_SECONDS)]
    hysteresis: float = 0.0
    severity: Severity = "warning"

    def __post_init__(self) -> None:
        if not 0 < self.max_change < math.inf:
            raise InvalidInputError(f"max_change must be finite and > 0, got {self.max_change}")
        _validate_hysteresis(self.hysteresis, self.max_change)


class NoDataRule(_Rule, frozen=True, kw_only=True, tag="no_data"):
    """Raises when a sensor's newest value is `timeout_seconds` behind the rest of its link."""

    timeout_seconds: Timeout = 600
    severity: Severity = "warning"


class DeadLinkRule(_Rule, frozen=True, kw_only=True, tag="dead_link"):
    """Raises one alarm when the newest reading of a whole link is `timeout_seconds` old."""

    timeout_seconds: Timeout = 180
    severity: Severity = "critical"

    def __post_init__(self) -> None:
        if self.sensor is not None or self.kind is not None:
            raise InvalidInputError(
                f"a dead_link rule selects by link or dam, got sensor={self.sensor!r}, "
                f"kind={self.kind!r}"
            )


class DriftRule(_Rule, frozen=True, kw_only=True, tag="drift"):
    """Raises when a sensor disagrees with the prediction from its neighbours."""

    severity: Severity = "advisory"


Rule = LimitRule | RateOfChangeRule | NoDataRule | DeadLinkRule | DriftRule

DEFAULT_RULES: tuple[Rule, ...] = (
    DeadLinkRule(name="default-dead-link"),
    NoDataRule(name="default-no-data"),
    DriftRule(name="default-drift"),
)

_RuleType = TypeVar("_RuleType", bound=_Rule)


def _validate_hysteresis(hysteresis: float, upper_bound: float) -> None:
    if not 0 <= hysteresis < upper_bound:
        raise InvalidInputError(f"hysteresis must be in [0, {upper_bound}), got {hysteresis}")


class RuleIndex(Generic[_RuleType]):
    """The rules of one type, with constant-time lookup by sensor."""

    def __init__(self, rule_type: type[_RuleType], rules: Iterable[Rule]) -> None:
        self._rules: dict[Scope, _RuleType] = {
            rule.scope: rule for rule in rules if isinstance(rule, rule_type)
        }
        self._masks = sorted(set(map(_get_mask, self._rules)), reverse=True)

    def find_match(self, sensor: SensorInfo) -> _RuleType | None:
        """Return the most specific rule that covers `sensor`, enabled or not."""
        for mask in self._masks:
            if rule := self._rules.get(_get_scope(sensor, mask)):
                return rule
        return None

    def resolve_rules(self, sensors: Iterable[SensorInfo]) -> dict[int, _RuleType]:
        """Return the rule in force for each address of one link that has one."""
        matches = ((sensor.address, self.find_match(sensor)) for sensor in sensors)
        return {address: rule for address, rule in matches if rule is not None and rule.enabled}


def find_effective_rules(rules: Sequence[Rule], sensor: SensorInfo) -> list[Rule]:
    """Return the most specific rule of each type that covers `sensor`."""
    rule_types = dict.fromkeys(type(rule) for rule in rules)
    matches = (RuleIndex[Rule](rule_type, rules).find_match(sensor) for rule_type in rule_types)
    return [rule for rule in matches if rule is not None]


def put_rules(rules: Sequence[Rule], added: Sequence[Rule]) -> tuple[Rule, ...]:
    """Return `rules` and `added`, of which each replaces any earlier rule of the same name."""
    by_name = {rule.name: rule for rule in added}
    result = (*(rule for rule in rules if rule.name not in by_name), *by_name.values())
    if len(result) > MAX_RULE_COUNT:
        raise InvalidInputError(f"at most {MAX_RULE_COUNT} rules are allowed, got {len(result)}")
    by_scope: dict[tuple[type[Rule], Scope], Rule] = {}
    for rule in result:
        if (other := by_scope.setdefault((type(rule), rule.scope), rule)) is not rule:
            raise InvalidInputError(
                f"rule {other.name!r} has the same type and selectors as {rule.name!r}; "
                "change or delete that rule"
            )
    return result


def validate_selectors(rules: Sequence[Rule], sensors: Sequence[SensorInfo]) -> None:
    """Refuse a rule that covers no sensor, since a mistyped selector would never raise."""
    scopes = find_matched_scopes([rule.scope for rule in rules], sensors)
    for rule in rules:
        if rule.scope not in scopes:
            raise InvalidInputError(
                f"no sensor matches rule {rule.name!r}: sensor={rule.sensor!r}, "
                f"kind={rule.kind!r}, link={rule.link!r}, dam={rule.dam!r}"
            )


def find_matched_scopes(scopes: Collection[Scope], sensors: Iterable[SensorInfo]) -> set[Scope]:
    """Return those of `scopes` that cover any of `sensors`."""
    masks = set(map(_get_mask, scopes))
    return {_get_scope(sensor, mask) for sensor in sensors for mask in masks}.intersection(scopes)


def _get_mask(scope: Scope) -> tuple[bool, ...]:
    """Return which selectors of `scope` are set."""
    return tuple(selector is not None for selector in scope)


def _get_scope(sensor: SensorInfo, mask: tuple[bool, ...]) -> Scope:
    """Return the scope that covers `sensor` and has the selectors of `mask`."""
    values = (sensor.sensor_id, sensor.kind, sensor.link, sensor.dam)
    return tuple(value if is_set else None for value, is_set in zip(values, mask, strict=True))
