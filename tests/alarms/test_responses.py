"""Concurrent acknowledgements, shelving and reminders."""

from rokstad.alarms.listing import list_alarms
from rokstad.alarms.model import Acknowledgement, Shelf
from rokstad.alarms.rules import LimitRule
from rokstad.alarms.views import create_event_view
from rokstad.delivery.selection import Selection
from rokstad.notifications.reminders import create_reminders
from tests.support.alarms import NOW, MonitorHarness

RESPONSE = Acknowledgement("ola", NOW, "called the dam keeper")


def create_alarmed_link():
    harness = MonitorHarness([LimitRule(name="limit", high_high=10)])
    harness.add_values(0, [11])
    return harness, harness.get_open_alarms()[0].id


def test_second_acknowledgement_is_told_so_and_its_comment_is_logged_once():
    harness, alarm_id = create_alarmed_link()
    harness.acknowledge_alarms()
    harness.add_values(1, [0, 11])
    harness.commit_state()
    for _ in range(2):
        ((alarm, outcome),) = harness.state.table.acknowledge_alarms({alarm_id}, RESPONSE)
        assert (outcome, alarm.acknowledgement.user) == ("already_acknowledged", "kari")
        assert [name for name, _ in harness.get_events()[3:]] == ["raised", "commented"]
    view = create_event_view(harness.state.log.get_committed_events()[-1], harness.sensors)
    assert (view.user, view.comment) == ("ola", RESPONSE.comment)
    (newer,) = harness.get_open_alarms()
    assert newer.id != alarm_id and newer.acknowledgement is None


def test_acknowledgement_covers_only_the_occurrences_that_were_shown():
    harness, alarm_id = create_alarmed_link()
    harness.add_values(1, [0, 11])
    outcomes = [
        harness.state.table.acknowledge_alarms({alarm_id}, RESPONSE, {alarm_id: count})[0][1]
        for count in (1, 2, 2)
    ]
    assert outcomes == ["raised_again", "acknowledged", "acknowledged"]
    assert [name for name, _ in harness.get_events()[3:]] == ["commented", "acknowledged"]


def test_shelf_silences_recurrences_across_failover_until_it_expires():
    harness, alarm_id = create_alarmed_link()
    harness.acknowledge_alarms()
    harness.state.table.shelve_alarms({alarm_id}, Shelf(RESPONSE, NOW + 60))
    for second, value in ((1, 0), (2, 11)):
        harness.add_values(second, [value])
        harness.commit_state()
        harness.fail_over()
    harness.state.table.expire_shelves(now=NOW + 59)
    listing = list_alarms(
        {"link": harness.get_open_alarms()}, {"link": harness.sensors}, Selection(), 9
    )
    assert (listing.counts, listing.alarms[0].shelved_by) == (
        {"shelved": 1, "unacknowledged": 0},
        "ola",
    )
    harness.state.table.expire_shelves(now=NOW + 60)
    harness.commit_state()
    events = [(each.type, each.is_silent) for each in harness.state.log.get_committed_events(2)]
    assert events == [("shelved", False), ("cleared", True), ("raised", True), ("unshelved", False)]
    sent = [each for each in harness.state.log.get_committed_events() if not each.is_silent]
    assert [create_event_view(each, harness.sensors).sequence for each in sent] == [0, 1, 2, 3]
    (alarm,) = harness.get_open_alarms()
    assert (alarm.is_active, alarm.acknowledgement, alarm.shelf) == (True, None, None)


def test_second_operator_replaces_no_shelf_and_loses_no_comment():
    harness, alarm_id = create_alarmed_link()
    requests = [("kari", 60), ("ola", 900), ("kari", 120), ("kari", 0), ("ola", 0)]
    outcomes = []
    for index, (user, seconds) in enumerate(requests):
        shelf = Shelf(Acknowledgement(user, NOW, f"comment {index}"), NOW + seconds)
        outcomes += [each for _, each in harness.state.table.shelve_alarms({alarm_id}, shelf)]
    assert outcomes == ["shelved", "already_shelved", "shelved", "unshelved", "not_shelved"]
    harness.commit_state()
    events = harness.state.log.get_committed_events()[1:]
    views = [create_event_view(event, harness.sensors) for event in events]
    assert [view.comment for view in views] == [f"comment {index}" for index in range(5)]
    assert [view.shelf_seconds for view in views] == [60, None, 120, None, None]


def test_reminders_are_for_critical_alarms_that_nobody_has_responded_to():
    harness = MonitorHarness([LimitRule(name="limit", high=5, high_high=10)], 3)
    for address in range(3):
        harness.add_values(0, [11, 0], address)
    table = harness.state.table
    ids = [table.find_alarm(address, "high_high").id for address in range(3)]
    table.acknowledge_alarms({ids[0]}, RESPONSE)
    table.shelve_alarms({ids[1]}, Shelf(RESPONSE, NOW + 9999))
    for delay, expected in ((10, []), (900, ids[2:])):
        events = create_reminders(table.get_open_alarms(), 900, now=NOW + delay)
        assert [event.alarm.id for event in events] == expected
