"""Validation and precedence of alarm rules."""

import contextlib
import random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from rokstad.alarms.exemptions import list_exemptions
from rokstad.alarms.rule_edits import RuleEdit, convert_decoding_error, list_rule_actions
from rokstad.alarms.rule_effects import check_rule_change
from rokstad.alarms.rules import (
    LIMIT_LABELS,
    DriftRule,
    LimitRule,
    RateOfChangeRule,
    Rule,
    RuleIndex,
)
from rokstad.alarms.settings import AlarmSettings
from rokstad.alarms.triggers import TriggerResolver
from rokstad.errors import ConflictError, InvalidFieldError, InvalidInputError
from tests.support.alarms import MonitorHarness, create_sensors

SENSORS = create_sensors(2)
KIND_RULE = LimitRule(name="kind", kind="strain", high=12.0, high_high=18.0)


def get_limits(rules, sensor):
    triggers = TriggerResolver(rules).get_triggers(sensor)
    return {condition: (each.limit, each.rule) for condition, each in triggers.items()}


def test_most_specific_rule_applies():
    scopes = [
        {},
        {"dam": "dam"},
        {"link": "link"},
        {"kind": "strain"},
        {"kind": "strain", "dam": "dam"},
        {"sensor": "s0"},
    ]
    rules = [DriftRule(name="other", kind="seepage")]
    for index, scope in enumerate(scopes):
        rules.insert(index % 2, rule := DriftRule(name=f"r{index}", **scope))
        assert RuleIndex(DriftRule, rules).find_match(SENSORS[0]) == rule


def test_disabled_rule_exempts_its_sensors():
    rules = [DriftRule(name="all"), DriftRule(name="exempt", sensor="s0", enabled=False)]
    rules += [KIND_RULE, LimitRule(name="none", sensor="s0", enabled=False)]
    assert [len(get_limits(rules, sensor)) for sensor in SENSORS] == [0, 3]


def test_each_limit_is_inherited_unless_it_is_switched_off():
    rule = LimitRule(name="own", sensor="s0", high=14)
    assert get_limits([KIND_RULE, rule], SENSORS[0]) == {
        "high": (14, "own"),
        "high_high": (18, "kind"),
    }
    rules = [KIND_RULE, replace(rule, high_high="off")]
    assert get_limits(rules, SENSORS[0]) == {"high": (14, "own")}
    assert [each.message for each in list_exemptions(rules, SENSORS)] == [
        "Rule own switches off the HH limit of rule kind for 1 sensor"
    ]


def test_rules_of_version_1_keep_their_effect():
    rng, exemption_count = random.Random(1), 0
    sensors = [
        replace(each, kind=f"k{each.address % 2}", dam=f"d{each.address % 3}")
        for each in create_sensors(8)
    ]
    scopes = [
        {},
        {"dam": "d0"},
        {"kind": "k0"},
        {"kind": "k1", "dam": "d1"},
        {"sensor": "s0"},
        {"sensor": "s3"},
    ]
    for _ in range(100):
        stored = [
            {"type": "limit", "name": f"r{index}", "enabled": rng.random() < 0.9, "hysteresis": 0.2}
            | scope
            | dict(rng.sample(list(zip(LIMIT_LABELS, range(index, 99, 10), strict=False)), 2))
            for index, scope in enumerate(rng.sample(scopes, 4))
        ]
        settings = msgspec.convert({"version": 1, "rules": stored}, AlarmSettings)
        rules = settings.upgrade_rules({"link": sensors})
        for sensor in sensors:
            rule = RuleIndex(LimitRule, settings.rules).find_match(sensor)
            assert get_limits(rules, sensor) == get_limits([rule] if rule else [], sensor)
        listed = {each.rule for each in list_exemptions(rules, sensors)}
        assert {rule.name for rule in set(rules) - set(settings.rules)} <= listed
        exemption_count += len(listed)
    assert exemption_count > 100


@pytest.mark.parametrize(
    ("fields", "field", "message"),
    [
        ({"type": "limit"}, "high", "must be set"),
        ({"type": "limit", "low": 5, "high": 4}, "low", "L (5) must be below H (4)"),
        ({"type": "limit", "high": float("nan")}, "high", "finite"),
        ({"type": "limit", "high": "17,5"}, "high", 'H must be a number or "off"'),
        ({"type": "limit", "high": 1, "hysteresis": -1}, "hysteresis", "0 or more"),
        ({"type": "limit", "hihg": 1}, "hihg", "no setting 'hihg'"),
        ({"type": "rate_of_change", "max_change": 0, "window_seconds": 1}, "max_change", "above 0"),
        (
            {"type": "rate_of_change", "max_change": 1, "window_seconds": 0},
            "window_seconds",
            "1 to",
        ),
        ({"type": "rate_of_change", "window_seconds": 1}, "max_change", "must be a number"),
        ({"type": "dead_link", "kind": "strain"}, "kind", "link or dam"),
        ({"type": "drift", "name": "a/b"}, "name", "letters"),
        ({"type": "drift", "name": "a\n"}, "name", "letters"),
        ({"type": "other"}, "type", "must be limit"),
    ],
)
def test_invalid_rule_is_refused_with_its_field(fields, field, message):
    with pytest.raises(msgspec.ValidationError) as failure:
        msgspec.convert({"put": [{"name": "rule"} | fields]}, RuleEdit)
    error = convert_decoding_error(failure.value)
    assert error.field == field and message in str(error) and "`" not in str(error)


@pytest.mark.parametrize(
    ("fields", "field", "message"),
    [
        ({"high": 20}, "high", "H (20, from rule 'own') must be below HH (18, from rule 'kind')"),
        ({"high": 0.03, "high_high": 0.04}, "high", "at least 0.1 apart"),
        ({"high": 0.03}, "high", "cannot be told from 0"),
        ({"low": 11.9}, "low", "at least 0.2 apart"),
        ({"low": 11, "hysteresis": 1}, "hysteresis", "less than the distance"),
        ({"low": 0, "sensor": "S0"}, "sensor", "no sensor matches rule 'own': sensor='S0'"),
    ],
)
def test_merged_limits_are_validated(fields, field, message):
    rule = LimitRule(name="own", **{"sensor": "s0"} | fields)
    with pytest.raises(InvalidFieldError) as failure:
        check_rule_change([KIND_RULE], [KIND_RULE, rule], SENSORS)
    assert failure.value.field == field and message in str(failure.value)


def test_resolution_depends_on_the_sensor_and_a_stored_fault_blocks_no_other_change():
    fine = LimitRule(name="fine", high=0.03, high_high=0.04)
    rate = RateOfChangeRule(name="rate", max_change=0.15, window_seconds=60)
    assert len(check_rule_change([], [fine, rate], create_sensors(1, error_bound=0.005))) == 3
    assert len(check_rule_change([fine], [fine, replace(rate, max_change=0.2)], SENSORS)) == 1
    with pytest.raises(InvalidFieldError, match=r"at least 0\.2"):
        check_rule_change([], [rate], SENSORS)


def test_deletion_lists_the_sensors_that_lose_each_limit():
    own = LimitRule(name="own", sensor="s0", high=14)
    changes = check_rule_change([KIND_RULE, own], [own], SENSORS)
    assert [(each.message, each.sensors) for each in changes] == [
        ("2 sensors lose the HH limit 18 (rule kind, hysteresis 0.2)", ["s0", "s1"]),
        ("1 sensor loses the H limit 12 (rule kind, hysteresis 0.2)", ["s1"]),
    ]


def test_edit_refuses_ambiguous_rules_and_stale_revisions():
    changed, revisions = replace(KIND_RULE, high=13), {"kind": KIND_RULE.revision}
    assert RuleEdit([changed], revisions=revisions).apply_to([KIND_RULE]) == (changed,)
    with pytest.raises(InvalidInputError, match="same type and selectors"):
        RuleEdit([replace(changed, name="other")]).apply_to([KIND_RULE])
    for rules, message in (([changed], "was changed"), ([], "was deleted")):
        with pytest.raises(ConflictError, match=message):
            RuleEdit([replace(KIND_RULE, high=11)], revisions=revisions).apply_to(rules)
    with pytest.raises(ConflictError, match="exists already"):
        RuleEdit([changed], revisions={"kind": "new"}).apply_to([KIND_RULE])


def test_change_is_logged_with_its_values_for_the_old_and_the_new_sensors():
    old, new = replace(KIND_RULE, dam="a"), replace(KIND_RULE, dam="b", high=13.5)
    (action,) = list_rule_actions([old], [new], "kari", now=1.0)
    assert action.message == "Rule kind changed: dam from a to b, high from 12 to 13.5"
    assert [msgspec.convert(each, Rule) for each in (action.old, action.new)] == [old, new]
    assert action.scope == (None, "strain", None, None)


@settings(derandomize=True, deadline=None, max_examples=150)
@given(
    st.dictionaries(
        st.sampled_from(["low_low", "low", "high", "high_high", "hysteresis"]),
        st.none() | st.floats() | st.integers() | st.text(max_size=2),
    )
)
def test_accepted_limit_rule_raises_each_of_its_limits(fields):
    with contextlib.suppress(msgspec.ValidationError):
        harness = MonitorHarness([msgspec.convert({"type": "limit", "name": "r"} | fields, Rule)])
        harness.add_values(0, [float("inf"), float("-inf")])
        expected = {name for name, value in fields.items() if value is not None} - {"hysteresis"}
        assert {each.trigger.condition for each in harness.get_open_alarms()} - {
            "invalid_value"
        } == expected


def test_new_sensor_rule_is_refused_behind_one_that_adds_only_the_dam():
    limited = LimitRule(name="local", sensor="s0", dam="dam-0", high_high=40)
    central = LimitRule(name="central", sensor="s0", high_high=18)
    with pytest.raises(InvalidInputError, match="'local' would take precedence"):
        RuleEdit([central]).apply_to([limited])
    assert RuleEdit([limited, central]).apply_to([]) == (limited, central)
    assert RuleEdit([central]).apply_to([limited, central]) == (limited, central)
    low = LimitRule(name="low", sensor="s0", low=1)
    assert RuleEdit([low]).apply_to([limited]) == (limited, low)


def test_limited_token_cannot_override_a_sensor_rule_through_the_added_dam():
    limited = LimitRule(name="local", sensor="s0", dam="dam-0", high_high=40)
    central = LimitRule(name="central", sensor="s0", high_high=18)
    with pytest.raises(InvalidInputError, match="over 'central'"):
        RuleEdit([limited]).validate_added_dams([central])
    RuleEdit([limited]).validate_added_dams([central, limited])
    RuleEdit([replace(limited, name="central")]).validate_added_dams([central])
