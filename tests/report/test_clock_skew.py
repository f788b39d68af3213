"""A report from log entries that nodes with different clocks have recorded."""

import random

import pytest

from rokstad.alarms.model import Acknowledgement, Trigger
from rokstad.alarms.rule_edits import list_rule_actions
from rokstad.alarms.rules import DEFAULT_RULES, LimitRule
from rokstad.alarms.views import EventList, create_action_view, create_event_view
from rokstad.delivery.times import convert_to_datetime
from rokstad.protocol.inventory import SensorInfo
from rokstad.web.report.alarm_history import AlarmHistory
from rokstad.web.report.limit_history import list_limit_spans
from tests.support.alarms import NOW, MonitorHarness

SENSORS = [SensorInfo("a", "dam", "link", "strain", address=0)]


def test_closed_alarm_stays_closed_if_its_raise_has_a_later_time():
    harness = MonitorHarness(DEFAULT_RULES)
    table = harness.state.table
    table.raise_alarm(0, Trigger("no_data", "warning", "rule", 600), 10, now=NOW)
    table.clear_alarm(0, "no_data", 20, now=NOW)
    table.acknowledge_alarms(
        [table.find_alarm(0, "no_data").id], Acknowledgement(user="kari", wall_time=NOW, comment="")
    )
    harness.commit_state()
    events = [create_event_view(each, SENSORS) for each in harness.state.log.get_committed_events()]
    events[0].recorded_at = convert_to_datetime(int(NOW) + 120)
    history = AlarmHistory((0, 100))
    history.add_page(EventList(events))
    (alarm,) = history.list_alarms()
    assert (alarm.is_active, alarm.acknowledged_by) == (False, "kari")


@pytest.mark.parametrize("seed", range(20))
def test_limit_before_all_changes_does_not_depend_on_their_times(seed):
    generator, rules, actions = random.Random(seed), [LimitRule(name="rule", high=1)], []
    for second in generator.sample(range(100, 200), 6):
        high = generator.randint(0, 3)
        edited = [LimitRule(name="rule", high=high)] if high else []
        actions += map(create_action_view, list_rule_actions(rules, edited, "kari", now=second))
        rules = edited
    (span,) = list_limit_spans(SENSORS, (0, 100), rules, actions)
    assert span.limits["high"].limit == 1
