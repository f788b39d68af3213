"""The order of an alarm's events in the log, if the nodes' clocks differ."""

from rokstad.alarms.log_query import LogQuery, LogScan, merge_log_parts
from rokstad.alarms.model import Trigger
from rokstad.alarms.rules import DEFAULT_RULES
from rokstad.delivery.selection import Selection
from tests.support.alarms import NOW, MonitorHarness
from tests.support.delivery import create_sensor


def test_events_of_an_alarm_keep_their_order_after_an_owner_with_a_fast_clock():
    harness, trigger = MonitorHarness(DEFAULT_RULES), Trigger("no_data", "warning", "rule", 600)
    harness.state.table.raise_alarm(0, trigger, 10, now=NOW + 120)
    harness.state.table.clear_alarm(0, "no_data", 20, now=NOW + 130)
    harness.commit_state()
    harness.fail_over()
    harness.state.table.raise_alarm(0, trigger, 30, now=NOW + 20)
    harness.state.table.raise_alarm(1, trigger, 40, now=NOW + 30)
    harness.commit_state()
    scan = LogScan(LogQuery(Selection()))
    sensors = [create_sensor(name, "link", address) for address, name in enumerate("ab")]
    scan.add_entries(harness.state.log.get_committed_entries(), sensors)
    *events, other = merge_log_parts([scan.create_part()], 10).events
    assert [event.sampled_at.timestamp() for event in events] == [30, 20, 10]
    assert other.recorded_at.timestamp() == NOW + 30
