"""The dams of a link's alarms, and responses to a repeated outage."""

import pytest
from msgspec.structs import replace

from rokstad.alarms.model import BUILT_IN_RULE, LINK_ADDRESS, Acknowledgement, Shelf, Trigger
from rokstad.alarms.state import LinkAlarmState
from rokstad.alarms.views import list_dams
from tests.support.alarms import NOW, MonitorHarness, create_sensors


def create_outage_events(start, sensors=()):
    state = LinkAlarmState("link", {})
    state.table.set_series([(each,) for each in sensors])
    trigger = Trigger("link_unavailable", "critical", BUILT_IN_RULE)
    state.table.raise_alarm(LINK_ADDRESS, trigger, start, now=NOW)
    state.table.clear_alarm(LINK_ADDRESS, trigger.condition, start + 50, now=NOW)
    return state.log.take_new_entries(0)


@pytest.mark.parametrize(
    ("start", "last_end", "expected"),
    [(99, None, ["dam", "former"]), (100, None, ["dam"]), (300, 200, ["dam"])],
)
def test_link_alarm_omits_a_dam_that_had_left(start, last_end, expected):
    first, second = create_sensors(2, valid_until=last_end)
    sensors = [first, replace(second, dam="former", valid_until=100)]
    for event in create_outage_events(start, sensors):
        assert list_dams(event.alarm, sensors) == expected


@pytest.mark.parametrize("move_second", [50, 100])
def test_backdated_move_does_not_remove_a_dam_from_a_raised_alarm(move_second):
    first, second = create_sensors(2)
    second = replace(second, dam="former")
    events = create_outage_events(100, [first, second])
    sensors = [first, replace(second, valid_until=move_second)]
    assert [list_dams(each.alarm, sensors) for each in events] == [["dam", "former"]] * 2


def test_id_of_an_earlier_outage_denotes_the_alarm_that_continues_it():
    harness, response = MonitorHarness([]), Acknowledgement("kari", NOW)
    table = harness.state.table
    table.add_notified_events(events := create_outage_events(100))
    first_id = events[0].alarm.id
    [(alarm, outcome)] = table.shelve_alarms([first_id], Shelf(response, NOW + 60))
    assert (alarm.shelf, outcome) == (None, "not_shelvable")
    table.add_notified_events(create_outage_events(200))
    harness.commit_state()
    assert table.acknowledge_alarms([first_id], response, {first_id: 1})[0][1] == "raised_again"
    [(alarm, outcome)] = table.acknowledge_alarms([first_id], response)
    assert (alarm.id, outcome, harness.get_open_alarms()) == (first_id, "acknowledged", [])
