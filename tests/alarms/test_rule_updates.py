"""Active alarms and the newest readings when the rules change."""

import math

import pytest
from msgspec.structs import replace

from rokstad.alarms.rules import LimitRule, RateOfChangeRule
from tests.support.alarms import MonitorHarness

KIND_RULE = LimitRule(name="kind", kind="strain", high=10, high_high=18)


def test_sensor_rule_with_only_a_high_limit_keeps_the_critical_alarm():
    harness = MonitorHarness([KIND_RULE])
    harness.add_values(0, [20])
    harness.set_rules([KIND_RULE, LimitRule(name="own", sensor="s0", high=14)])
    assert harness.get_events()[2:] == [("limit_changed", "high")]
    assert harness.state.table.active_conditions == {0: {"high", "high_high"}}


@pytest.mark.parametrize("is_failover", [False, True])
@pytest.mark.parametrize(
    ("limit", "expected"),
    [
        (10, []),
        (8, ["limit_changed"]),
        (12, ["limit_changed"]),
        (16, ["cancelled"]),
        ("off", ["cancelled"]),
    ],
)
def test_alarm_continues_while_the_newest_value_is_beyond_the_changed_limit(
    limit, expected, is_failover
):
    harness, rules = MonitorHarness([KIND_RULE]), [LimitRule(name="new", high=limit)]
    harness.add_values(0, [0, 17, 15, math.nan])
    harness.acknowledge_alarms()
    harness.commit_state()
    (before,) = harness.get_open_alarms()
    previewed = harness.prepare_update(rules).find_ending_alarms([before])
    harness.rules = rules
    harness.fail_over() if is_failover else harness.set_rules(rules)
    assert [event_type for event_type, _ in harness.get_events()[2:]] == expected
    assert bool(previewed) == (expected == ["cancelled"])
    if not previewed:
        (alarm,) = harness.get_open_alarms()
        assert (alarm.id, alarm.started_at, alarm.peak) == (before.id, 1, before.peak)
        assert (alarm.trigger.limit, alarm.acknowledgement) == (limit, before.acknowledgement)
        harness.add_values(4, [15, 0])
        assert harness.get_events()[2 + len(expected) :] == [("cleared", "high")]


@pytest.mark.parametrize(
    "rule",
    [LimitRule(name="r", high=8), RateOfChangeRule(name="r", max_change=5, window_seconds=900)],
)
def test_tightened_limit_raises_without_waiting_for_the_next_sample(rule):
    harness = MonitorHarness([KIND_RULE], interval_seconds=900)
    harness.series_starts = {0: 0}
    harness.add_values(0, [1, *[math.nan] * 899, 9, *[math.nan] * 899])
    harness.set_rules([rule])
    assert [(alarm.started_at, alarm.is_active) for alarm in harness.get_open_alarms()] == [
        (900, True)
    ]
    harness.add_values(1800, [7])
    assert [alarm.cleared_at for alarm in harness.get_open_alarms()] == [1800]


def test_alarm_stays_active_if_the_newest_reading_cannot_be_read():
    harness = MonitorHarness([KIND_RULE])
    harness.add_values(0, [15])
    harness.blocks.clear()
    harness.set_rules([LimitRule(name="r", high=12)])
    assert harness.state.table.is_active(0, "high")


def test_widened_valid_range_compares_the_newest_value_at_once():
    rules = [LimitRule(name="r", high=10)]
    harness = MonitorHarness(rules, valid_max=15)
    harness.add_values(0, [0, 20])
    harness.sensors[0] = replace(harness.sensors[0], valid_max=30)
    harness.commit_state()
    harness.fail_over()
    assert harness.get_events() == [
        ("raised", "invalid_value"),
        ("cancelled", "invalid_value"),
        ("raised", "high"),
    ]
    harness.add_values(2, [20, 0])
    alarm = harness.state.table.find_alarm(0, "high")
    assert (alarm.started_at, alarm.cleared_at, alarm.occurrence_count) == (1, 3, 1)
