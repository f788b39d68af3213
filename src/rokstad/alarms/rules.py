"""Alarm rules, and the lookup of those that cover a sensor."""

import hashlib
import math
from collections.abc import Collection, Iterable, Iterator
from itertools import pairwise
from typing import Annotated, Generic, Literal, TypeVar

import msgspec

from rokstad.errors import InvalidFieldError
from rokstad.protocol.inventory import SensorInfo

# The longest window of a rate of change, and the longest persistence time.
MAX_WINDOW_SECONDS = 7 * 86_400
# The longest silence that a rule can tolerate.
MAX_TIMEOUT_SECONDS = 30 * 86_400

LimitName = Literal["low_low", "low", "high", "high_high"]
# The abbreviation of each limit, in ascending order of the limits.
LIMIT_LABELS: dict[LimitName, str] = {"low_low": "LL", "low": "L", "high": "H", "high_high": "HH"}

Severity = Literal["advisory", "warning", "critical"]
SEVERITY_RANKS: dict[Severity, int] = {"advisory": 0, "warning": 1, "critical": 2}

Name = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$(?!\n)")]
Timeout = Annotated[int, msgspec.Meta(ge=1, le=MAX_TIMEOUT_SECONDS)]
_Selector = Annotated[str, msgspec.Meta(max_length=1000)] | None
Scope = tuple[str | None, ...]
_Limit = float | Literal["off"] | None
_Persistence = Annotated[int, msgspec.Meta(ge=0, le=MAX_WINDOW_SECONDS)]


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

    @property
    def revision(self) -> str:
        """A hash of the rule, with which an edit names the version that it started from."""
        # The round trip turns an integer in a float field into a float, as storing the rule does.
        stored = msgspec.msgpack.decode(msgspec.msgpack.encode(self), type=type(self))
        return hashlib.blake2s(msgspec.msgpack.encode(stored), digest_size=8).hexdigest()


class LimitRule(_Rule, frozen=True, kw_only=True, tag="limit"):
    """Raises at a limit or beyond it, and clears more than `hysteresis` inside the limit.

    A limit that is None is inherited from the next broader rule, with that rule's `hysteresis` and
    `persistence_seconds`. A `hysteresis` of None is derived from each sensor's error bound.
    """

    low_low: _Limit = None
    low: _Limit = None
    high: _Limit = None
    high_high: _Limit = None
    hysteresis: float | None = None
    persistence_seconds: _Persistence = 0

    def __post_init__(self) -> None:
        if not any(map(self.decides_limit, LIMIT_LABELS)):
            raise InvalidFieldError(
                "high", "at least one of the limits LL, L, H and HH must be set or switched off"
            )
        levels = {name: getattr(self, name) for name in LIMIT_LABELS}
        names = [name for name, level in levels.items() if level not in (None, "off")]
        for name in names:
            if not math.isfinite(levels[name]):
                raise InvalidFieldError(
                    name, f"{LIMIT_LABELS[name]} must be a finite number, got {levels[name]}"
                )
        for lower, upper in pairwise(names):
            if levels[lower] >= levels[upper]:
                raise InvalidFieldError(
                    lower,
                    f"{LIMIT_LABELS[lower]} ({levels[lower]:.10g}) must be below "
                    f"{LIMIT_LABELS[upper]} ({levels[upper]:.10g})",
                )
        _validate_hysteresis(self.hysteresis or 0.0)

    def decides_limit(self, name: LimitName) -> bool:
        """Return whether this rule sets the limit `name` or switches it off."""
        return not self.enabled or getattr(self, name) is not None

    def get_limit(self, name: LimitName) -> float | None:
        """Return the limit `name`, or None if it is inherited or switched off."""
        limit: _Limit = getattr(self, name)
        return None if limit == "off" or not self.enabled else limit


class RateOfChangeRule(_Rule, frozen=True, kw_only=True, tag="rate_of_change"):
    """Raises when two samples `window_seconds` apart differ by `max_change` or more."""

    max_change: float
    window_seconds: Annotated[int, msgspec.Meta(ge=1, le=MAX_WINDOW_SECONDS)]
    hysteresis: float = 0.0
    severity: Severity = "warning"
    persistence_seconds: _Persistence = 0

    def __post_init__(self) -> None:
        if not 0 < self.max_change < math.inf:
            raise InvalidFieldError(
                "max_change",
                f"the maximum change must be a finite number above 0, got {self.max_change:.10g}",
            )
        _validate_hysteresis(self.hysteresis)
        if self.hysteresis >= self.max_change:
            raise InvalidFieldError(
                "hysteresis",
                f"the hysteresis ({self.hysteresis:.10g}) must be below the maximum change "
                f"({self.max_change:.10g}), or the alarm could never clear",
            )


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
            field = "kind" if self.sensor is None else "sensor"
            raise InvalidFieldError(
                field,
                f"a dead-link rule selects by link or dam, got {field} {getattr(self, field)!r}",
            )


class DriftRule(_Rule, frozen=True, kw_only=True, tag="drift"):
    """Raises when a sensor disagrees with the prediction from its neighbours."""

    severity: Severity = "advisory"
    persistence_seconds: _Persistence = 0


Rule = LimitRule | RateOfChangeRule | NoDataRule | DeadLinkRule | DriftRule

DEFAULT_RULES: tuple[Rule, ...] = (
    DeadLinkRule(name="default-dead-link"),
    NoDataRule(name="default-no-data"),
    DriftRule(name="default-drift"),
)

_RuleType = TypeVar("_RuleType", bound=_Rule)


def _validate_hysteresis(hysteresis: float) -> None:
    if not 0 <= hysteresis < math.inf:
        raise InvalidFieldError(
            "hysteresis",
            f"the hysteresis must be a finite number, 0 or more, got {hysteresis:.10g}",
        )


class RuleIndex(Generic[_RuleType]):
    """The rules of one type, with constant-time lookup by sensor."""

    def __init__(self, rule_type: type[_RuleType], rules: Iterable[Rule]) -> None:
        self._rules: dict[Scope, _RuleType] = {
            rule.scope: rule for rule in rules if isinstance(rule, rule_type)
        }
        self._masks = sorted(set(map(_get_mask, self._rules)), reverse=True)

    def find_matches(self, sensor: SensorInfo) -> Iterator[_RuleType]:
        """Yield the rules that cover `sensor`, enabled or not, most specific first."""
        for mask in self._masks:
            if rule := self._rules.get(_get_scope(sensor, mask)):
                yield rule

    def find_match(self, sensor: SensorInfo) -> _RuleType | None:
        """Return the most specific rule that covers `sensor`, enabled or not."""
        return next(self.find_matches(sensor), None)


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
