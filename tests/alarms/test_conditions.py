"""Conditions that other parts of a node report."""

import math

from rokstad.alarms.conditions import AlarmCondition, continue_link_alarm
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.alarms.rules import DEFAULT_RULES, DriftRule
from rokstad.alarms.views import create_alarm_view
from tests.support.alarms import NOW, MonitorHarness


def test_condition_raises_once_across_failover_and_clears_when_it_is_no_longer_listed():
    harness = MonitorHarness([])
    for message in ("30 s behind", "31 s behind"):
        alarm_conditions = [AlarmCondition(LINK_ADDRESS, 100, message)]
        harness.monitor.apply_conditions("clock_disagreement", alarm_conditions, now=NOW)
        assert harness.get_events() == [("raised", "clock_disagreement")]
        harness.fail_over()
    harness.add_values(200, [0])
    harness.monitor.apply_conditions("clock_disagreement", [], now=NOW)
    (alarm,) = harness.get_open_alarms()
    assert (alarm.started_at, alarm.cleared_at, alarm.is_cancelled) == (100, 201, False)
    assert create_alarm_view(alarm, harness.sensors).message == "31 s behind"


def test_conditions_that_ended_between_polls_are_raised_once():
    harness = MonitorHarness(DEFAULT_RULES)
    alarm_conditions = [
        AlarmCondition(0, 300, "c"),
        AlarmCondition(0, 100, "a", end=110),
        AlarmCondition(0, 200, "b", end=210),
    ]
    for _ in range(2):
        harness.monitor.apply_conditions("drift", alarm_conditions, now=NOW)
        assert [name for name, _ in harness.get_events()] == ["raised", "cleared"] * 2 + ["raised"]
        harness.fail_over()


def test_drift_rules_govern_link_change():
    harness = MonitorHarness([DriftRule(name="drift", severity="warning")])
    alarm_conditions = [AlarmCondition(LINK_ADDRESS, 100, "moved")]
    harness.monitor.apply_conditions("link_change", alarm_conditions, now=NOW)
    assert [alarm.trigger.severity for alarm in harness.get_open_alarms()] == ["warning"]
    harness.set_rules([])
    harness.monitor.apply_conditions("link_change", alarm_conditions, now=NOW)
    assert harness.get_events() == [("raised", "link_change"), ("cancelled", "link_change")]


def test_condition_says_when_its_persistence_time_is_complete():
    harness = MonitorHarness([DriftRule(name="drift", persistence_seconds=60)])
    for second, expected in ((120, 160), (160, math.inf)):
        harness.add_values(second - 1, [0])
        due = harness.monitor.apply_conditions("drift", [AlarmCondition(0, 100, "")], now=NOW)
        assert (due, len(harness.get_open_alarms())) == (expected, second == 160)


def test_link_alarm_continues_until_it_is_repeated():
    harness, condition = MonitorHarness([]), "site_unavailable"
    for second, is_repeated in ((10, False), (20, False), (30, True), (40, False)):
        active = harness.state.table.find_active_alarm(LINK_ADDRESS, condition)
        alarm_conditions = continue_link_alarm(
            active, second, f"at {second}", is_repeated=is_repeated
        )
        harness.monitor.apply_conditions(condition, alarm_conditions, now=NOW)
    assert [each for each, _ in harness.get_events()] == ["raised", "cleared", "raised"]
    [alarm] = harness.get_open_alarms()
    assert (alarm.is_active, alarm.last_raise.second, alarm.message) == (True, 30, "at 40")
