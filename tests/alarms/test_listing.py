"""The order, the counts and the search of open alarms."""

import pytest
from msgspec.structs import replace

from rokstad.alarms.listing import list_alarms, merge_alarm_lists
from rokstad.alarms.model import BUILT_IN_RULE, LINK_ADDRESS, Trigger
from rokstad.alarms.rules import LimitRule
from rokstad.delivery.selection import Selection
from tests.support.alarms import NOW, MonitorHarness


@pytest.fixture
def harness():
    """s0 of "north" is active and acknowledged, and 150 other sensors have ended alarms."""
    harness = MonitorHarness([LimitRule(name="limit", high_high=10)], 151)
    harness.sensors[0] = replace(harness.sensors[0], dam="north")
    harness.add_values(0, [20])
    harness.acknowledge_alarms()
    for address in range(1, 151):
        harness.add_values(5, [20, 0], address)
    return harness


def list_link_alarms(harness, *arguments):
    alarms, inventory = {"link": harness.get_open_alarms()}, {"link": harness.sensors}
    return merge_alarm_lists([list_alarms(alarms, inventory, Selection(), 100, *arguments)], 100)


def test_active_alarm_is_first_and_has_counts_of_its_own(harness):
    result = list_link_alarms(harness)
    assert result.alarms[0].sensor_id == "s0"
    assert result.active_dam_counts == {"north": {"critical": 1, "unacknowledged": 0}}


@pytest.mark.parametrize(
    ("search", "count"),
    [
        ("ACTIVE", 1),
        ("cleared", 150),
        ("unacknowledged s150", 1),
        ("north cleared", 0),
        ("hh", 151),
    ],
)
def test_search_covers_every_alarm_and_its_state(harness, search, count):
    result = list_link_alarms(harness, search)
    assert (result.match_count, len(result.alarms)) == (count, min(count, 100))
    assert result.counts["critical"] == 151


@pytest.mark.parametrize(("visible_dams", "count"), [((), 1), (("north",), 0)])
def test_search_reveals_no_withheld_message(harness, visible_dams, count):
    trigger = Trigger("notification_refused", "critical", BUILT_IN_RULE)
    harness.state.table.raise_alarm(LINK_ADDRESS, trigger, 0, now=NOW, message="channel secret")
    assert list_link_alarms(harness, "secret", visible_dams).match_count == count
