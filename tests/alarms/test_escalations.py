"""Acknowledgements of an alarm whose severity has risen within one occurrence."""

import pytest

from rokstad.alarms.model import Acknowledgement
from rokstad.alarms.rules import DeadLinkRule, LimitRule, RateOfChangeRule
from tests.alarms.test_health import run_link
from tests.alarms.test_severity import create_shared_link
from tests.support.alarms import NOW, MonitorHarness


@pytest.fixture(params=["value", "shared_link", "rule"])
def harness(request):
    if request.param == "value":
        harness = MonitorHarness([LimitRule(name="r", high_high=18)], valid_min=0, valid_max=100)
        harness.add_values(0, [-3])
        harness.add_values(1, [150])
    elif request.param == "shared_link":
        weak = DeadLinkRule(name="a", dam="dam", severity="warning", timeout_seconds=120)
        harness = create_shared_link([weak, DeadLinkRule(name="b", timeout_seconds=300)])
        run_link(harness, 0, 100, {0: 0})
        run_link(harness, 100, 450, {})
    else:
        fields = {"name": "r", "max_change": 5, "window_seconds": 10}
        harness = MonitorHarness([RateOfChangeRule(**fields)])
        harness.add_values(0, range(20))
        harness.set_rules([RateOfChangeRule(**fields, severity="critical")])
    return harness


def acknowledge_alarm(harness, user, severity=None):
    harness.commit_state()
    harness.fail_over()
    [alarm] = harness.get_open_alarms()
    [(_, outcome)] = harness.state.table.acknowledge_alarms(
        [alarm.id], Acknowledgement(user, NOW), {alarm.id: 1}, severity and {alarm.id: severity}
    )
    return outcome


def test_acknowledgement_needs_the_current_severity(harness):
    outcomes = [
        acknowledge_alarm(harness, "a", each) for each in ("warning", "warning", "critical")
    ]
    assert outcomes == ["raised_again", "raised_again", "acknowledged"]


def test_count_without_a_severity_is_refused_once_per_user(harness):
    outcomes = [acknowledge_alarm(harness, user) for user in "aba"]
    assert outcomes == ["raised_again", "raised_again", "acknowledged"]
