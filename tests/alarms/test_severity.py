"""Active alarms whose severity or trigger changes."""

import pytest
from msgspec.structs import replace

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.conditions import AlarmCondition
from rokstad.alarms.model import LINK_ADDRESS, Acknowledgement, Shelf
from rokstad.alarms.rules import DeadLinkRule, DriftRule, LimitRule, NoDataRule, RateOfChangeRule
from rokstad.notifications.digest import get_urgency
from tests.alarms.test_health import run_link
from tests.alarms.test_moved_state import SHELF
from tests.support.alarms import NOW, MonitorHarness


def create_shared_link(rules):
    harness = MonitorHarness([], 2)
    harness.sensors[1] = replace(harness.sensors[1], dam="other")
    harness.set_rules(rules)
    return harness


@pytest.mark.parametrize("timeout_seconds", [120, 300, 5000])
def test_one_dam_cannot_weaken_the_dead_link_alarm_of_another(timeout_seconds):
    weak = DeadLinkRule(name="a", dam="dam", severity="advisory", timeout_seconds=timeout_seconds)
    harness = create_shared_link([weak, DeadLinkRule(name="b", timeout_seconds=300)])
    run_link(harness, 0, 100, {0: 0})
    run_link(harness, 100, 400, {})
    harness.acknowledge_alarms()
    run_link(harness, 400, 450, {})
    (alarm,) = harness.get_open_alarms()
    assert (alarm.trigger.rule, alarm.acknowledgement, alarm.occurrence_count) == ("b", None, 1)


def test_one_dam_cannot_delay_the_link_change_alarm_of_another():
    slow = DriftRule(name="a", dam="dam", severity="critical", persistence_seconds=5000)
    harness = create_shared_link([slow, DriftRule(name="b")])
    harness.monitor.apply_conditions("link_change", [AlarmCondition(LINK_ADDRESS, 0, "")], now=NOW)
    assert [each.trigger.rule for each in harness.get_open_alarms()] == ["b"]


@pytest.mark.parametrize(
    "rule",
    [
        NoDataRule(name="r", sensor="s1"),
        DeadLinkRule(name="r", severity="warning"),
        DriftRule(name="r"),
        RateOfChangeRule(name="r", max_change=5, window_seconds=100),
    ],
)
def test_rule_that_becomes_critical_is_notified_despite_a_shelf(rule):
    harness = MonitorHarness([rule], 2)
    run_link(harness, 0, 800, {0: 0})
    run_link(harness, 800, 850, {0: 10})
    run_link(harness, 850, 1200, {})
    harness.monitor.apply_conditions("drift", [AlarmCondition(0, 800, "")], now=NOW)
    (alarm,) = harness.get_open_alarms()
    harness.state.table.shelve_alarms([alarm.id], Shelf(Acknowledgement("kari", NOW), NOW + 60))
    harness.set_rules([replace(rule, severity="critical")])
    harness.monitor.apply_conditions("drift", [AlarmCondition(0, 800, "")], now=NOW)
    assert [each for each, _ in harness.get_events()] == ["raised", "shelved", "limit_changed"]
    event = harness.state.log.get_committed_events()[-1]
    assert (event.alarm.trigger.severity, event.is_silent) == ("critical", False)


@pytest.mark.parametrize("fields", [{"high": 12}, {"persistence_seconds": 0}])
def test_active_alarm_keeps_its_later_peak_after_a_change_of_its_rule(fields):
    rule = LimitRule(name="r", high=13, persistence_seconds=30)
    harness = MonitorHarness([replace(rule, **fields)])
    harness.add_values(0, [15] * 40)
    harness.set_rules([rule])
    harness.add_values(40, [15, 50])
    harness.add_values(42, [0])
    (alarm,) = harness.get_open_alarms()
    assert (alarm.started_at, alarm.peak.second, alarm.cleared_at) == (0, 41, 42)


def test_invalid_value_that_becomes_critical_is_one_occurrence():
    harness = MonitorHarness([LimitRule(name="r", high_high=18)], valid_min=-100, valid_max=100)
    harness.add_values(0, [-500])
    harness.add_values(1, [500])
    (alarm,) = harness.get_open_alarms()
    assert (alarm.trigger.severity, alarm.occurrence_count) == ("critical", 1)


def change_severity(old, new):
    """Return the harness and the events of an alarm that changes its severity, and then clears."""
    harness = MonitorHarness([DriftRule(name="a", severity=old)])
    for severity, alarm_conditions in ((old, 1), (new, 1), (new, 0)):
        harness.set_rules([DriftRule(name="a", severity=severity)])
        harness.monitor.apply_conditions(
            "drift", [AlarmCondition(0, 0, "")] * alarm_conditions, now=NOW
        )
    assert [each for each, _ in harness.get_events()] == ["raised", "limit_changed", "cleared"]
    return harness, harness.state.log.get_committed_events()


def test_change_to_critical_is_as_urgent_as_a_critical_raise():
    _, events = change_severity("warning", "critical")
    assert [get_urgency(each.type, each.alarm.trigger.severity) for each in events] == [
        "warning",
        "critical",
        "advisory",
    ]


def test_channel_that_got_an_alarm_gets_its_end_at_a_lower_severity():
    harness, events = change_severity("critical", "warning")
    channel = WebhookChannel(name="hook", url="http://127.0.0.1/", min_severity="critical")
    assert all(channel.is_subscribed(each.alarm, harness.sensors) for each in events)


@pytest.mark.parametrize("is_acknowledged", [True, False])
def test_critical_channel_omits_an_occurrence_under_a_lowered_rule(is_acknowledged):
    harness = MonitorHarness([])
    for second, severity in ((0, "critical"), (100, "advisory")):
        harness.set_rules([DriftRule(name="a", severity=severity)])
        for alarm_conditions in ([AlarmCondition(0, second, "")], []):
            harness.monitor.apply_conditions("drift", alarm_conditions, now=NOW)
        if is_acknowledged:
            harness.acknowledge_alarms()
    harness.commit_state()
    channel = WebhookChannel(name="hook", url="http://127.0.0.1/", min_severity="critical")
    assert [
        (each.alarm.trigger.severity, channel.is_subscribed(each.alarm, harness.sensors))
        for each in harness.state.log.get_committed_events()
        if each.type == "raised"
    ] == [("critical", True), ("advisory", False)]


def test_critical_channel_gets_the_end_of_a_shelved_alarm_that_recurred_under_a_lowered_rule():
    harness = MonitorHarness([])
    for second, severity in ((0, "critical"), (100, "advisory")):
        harness.set_rules([DriftRule(name="a", severity=severity)])
        harness.monitor.apply_conditions("drift", [AlarmCondition(0, second, "")], now=NOW)
        (alarm,) = harness.get_open_alarms()
        if severity == "critical":
            harness.state.table.shelve_alarms([alarm.id], SHELF)
        harness.monitor.apply_conditions("drift", [], now=NOW)
    harness.state.table.shelve_alarms([alarm.id], replace(SHELF, expiry_time=NOW))
    harness.commit_state()
    channel = WebhookChannel(name="hook", url="http://127.0.0.1/", min_severity="critical")
    event = harness.state.log.get_committed_events()[-1]
    assert event.type == "unshelved" and channel.is_subscribed(event.alarm, harness.sensors)
