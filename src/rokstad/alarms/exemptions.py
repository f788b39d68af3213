"""Rules that switch off the limit of a broader rule."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from rokstad.alarms.rule_effects import group_sensors
from rokstad.alarms.rules import LIMIT_LABELS, LimitName, LimitRule, Rule, RuleIndex
from rokstad.protocol.inventory import SensorInfo
from rokstad.series.register import has_ended
from rokstad.storage.coverage import MAX_SECOND


@dataclass(slots=True)
class Exemption:
    """`rule` switches off the limit `condition` that `broader_rule` would give to some sensors."""

    rule: str
    condition: LimitName
    broader_rule: str
    sensor_count: int
    message: str


def list_exemptions(
    rules: Sequence[Rule], sensors: Iterable[SensorInfo], second: int = MAX_SECOND
) -> list[Exemption]:
    """Return the exemptions of the `sensors` that have not ended by `second`, by rule name."""
    index = RuleIndex(LimitRule, rules)
    sensor_ids: dict[tuple[str, LimitName, str], set[str]] = defaultdict(set)
    for group in group_sensors((each for each in sensors if not has_ended(each, second)), rules):
        matches = list(index.find_matches(group[0]))
        for name in LIMIT_LABELS:
            deciding = [rule for rule in matches if rule.decides_limit(name)]
            broader = next((rule for rule in deciding if rule.get_limit(name) is not None), None)
            if broader and broader is not deciding[0]:
                sensor_ids[deciding[0].name, name, broader.name] |= {s.sensor_id for s in group}
    counts = {key: len(ids) for key, ids in sensor_ids.items()}
    return [
        Exemption(
            rule,
            name,
            broader,
            count,
            f"Rule {rule} switches off the {LIMIT_LABELS[name]} limit of rule {broader} "
            f"for {count:,} sensor{'s' * (count > 1)}",
        )
        for (rule, name, broader), count in sorted(counts.items())
    ]


def make_exemptions_explicit(
    rules: Sequence[Rule], sensors: Iterable[SensorInfo]
) -> tuple[Rule, ...]:
    """Return rules that inherit nothing for `sensors`, as `rules` did in version 1."""
    index = RuleIndex(LimitRule, rules)
    fields: dict[str, dict[str, str]] = defaultdict(dict)
    for group in group_sensors(sensors, rules):
        matches = list(index.find_matches(group[0]))
        for name in LIMIT_LABELS:
            has_limit = any(rule.get_limit(name) is not None for rule in matches)
            if has_limit and not matches[0].decides_limit(name):
                fields[matches[0].name][name] = "off"
    return tuple(replace(rule, **fields[rule.name]) for rule in rules)
