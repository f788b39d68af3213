"""The newest value and the shelves of a series that has moved to another link."""

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.alarms.model import Acknowledgement, Shelf
from rokstad.alarms.moves import Predecessor, find_moves
from rokstad.configuration.register import Author, SensorFields
from rokstad.configuration.sensor_commands import EndInstallations
from tests.alarms.test_moves import MOVE_SECOND, create_links, transfer_series
from tests.alarms.test_series import HIGH, RATE
from tests.support.alarms import NOW
from tests.support.configurations import build_configuration

SHELF = Shelf(Acknowledgement("kari", NOW), NOW + 3600)


def transfer_newest_samples(old, new):
    new.commit_state()
    new.predecessors = {0: [Predecessor(old.sensors[0])]}
    new.fail_over()
    for harness in (old, new):
        harness.monitor.check_timeouts(MOVE_SECOND, now=NOW)
    request = new.monitor.transfers.create_request(0, new.predecessors[0][0])
    transfer = old.monitor.transfers.export_series(request)
    transfer.newest_samples = old.monitor.transfers.compute_newest_samples(
        0, old.blocks, request.window_seconds
    )
    new.monitor.transfers.continue_series(0, transfer, now=NOW)
    new.monitor.check_timeouts(MOVE_SECOND, now=NOW)
    assert not new.monitor.transfers.needs_rule_update
    new.commit_state()
    new.fail_over()


@pytest.mark.parametrize("first_second", [None, 150, 160])
@pytest.mark.parametrize("is_early", [False, True])
@pytest.mark.parametrize(("rule", "field"), [(HIGH, "high"), (RATE, "max_change")])
def test_changed_limit_is_compared_with_the_value_before_the_move(
    rule, field, is_early, first_second
):
    old, new = create_links(wide_rule := replace(rule, **{field: 40}))
    old.add_values(0, [0] * 120 + [25] + [np.nan] * 29)
    if first_second:
        new.add_values(first_second, [np.nan] * 10)
    if is_early:
        new.set_rules([rule])
    transfer_newest_samples(old, new)
    new.set_rules([rule])
    [alarm] = new.get_open_alarms()
    assert (alarm.is_active, alarm.started_at) == (True, 120)
    assert alarm.peak.value == pytest.approx(25, abs=0.05)
    new.set_rules([wide_rule])
    assert [each for each, _ in new.get_events()] == ["raised", "cancelled"]


def test_value_on_the_new_link_supersedes_the_value_before_the_move():
    old, new = create_links(replace(HIGH, high=40))
    old.add_values(0, [25] * 150)
    transfer_newest_samples(old, new)
    new.set_rules([HIGH])
    new.add_values(160, [0])
    new.add_values(150, [25] * 10)
    new.set_rules([replace(HIGH, high=12)])
    [alarm] = new.get_open_alarms()
    assert (alarm.started_at, alarm.cleared_at, alarm.occurrence_count) == (149, 160, 1)


def raise_shelved_alarm_after_move(is_unshelved):
    old, new = create_links(HIGH)
    old.add_values(0, [20] * 50 + [0] * 100)
    [alarm] = old.get_open_alarms()
    old.state.table.shelve_alarms([alarm.id], SHELF)
    transfer_series(old, new)
    if is_unshelved:
        old.state.table.shelve_alarms([alarm.id], replace(SHELF, expiry_time=NOW))
        transfer_series(old, new)
    new.add_values(150, [0, 20])
    new.commit_state()
    [event] = [each for each in new.state.log.get_committed_events() if each.type == "raised"]
    return event


def test_unshelving_the_original_id_after_a_move_restores_notifications():
    assert not raise_shelved_alarm_after_move(is_unshelved=True).is_silent


def test_shelf_of_a_cleared_alarm_holds_on_the_new_link():
    assert raise_shelved_alarm_after_move(is_unshelved=False).is_silent


def test_new_rate_window_is_compared_with_the_readings_before_the_move():
    old, new = create_links(replace(HIGH, high=40))
    old.add_values(0, [0] * 120 + [25] * 30)
    transfer_newest_samples(old, new)
    new.set_rules([RATE])
    transfer_newest_samples(old, new)
    assert new.get_events() == [("raised", "rate_of_change")]


@pytest.mark.parametrize("last_value", [0, 25])
def test_unchanged_limit_of_the_new_link_ignores_the_value_before_the_move(last_value):
    old, _ = create_links(replace(HIGH, high=40))
    _, new = create_links(HIGH)
    old.add_values(0, [last_value] * MOVE_SECOND)
    transfer_newest_samples(old, new)
    new.add_values(MOVE_SECOND, [0] * 10)
    assert new.get_events() == []


@pytest.mark.parametrize("is_moved_first", [False, True])
def test_unshelving_the_original_id_of_an_active_alarm_restores_notifications(is_moved_first):
    old, new = create_links(HIGH)
    old.add_values(0, [20] * 150)
    [alarm] = old.get_open_alarms()
    old.state.table.shelve_alarms([alarm.id], SHELF)
    if is_moved_first:
        transfer_series(old, new)
    old.state.table.shelve_alarms([alarm.id], replace(SHELF, expiry_time=NOW))
    transfer_series(old, new)
    new.add_values(150, [20, 0, 20])
    new.commit_state()
    events = [each for each in new.state.log.get_committed_events() if each.type == "raised"]
    assert not events[-1].is_silent


def test_scheduled_move_ignores_a_limit_that_was_set_before_it():
    old, new = create_links(replace(HIGH, high=40))
    new.monitor.check_timeouts(100, now=NOW)
    new.set_rules([HIGH])
    old.add_values(0, [25] * MOVE_SECOND)
    transfer_newest_samples(old, new)
    assert new.get_events() == []


def test_unchanged_rate_window_of_the_new_link_ignores_the_change_before_the_move():
    old, _ = create_links(replace(HIGH, high=40))
    _, new = create_links(RATE)
    old.add_values(0, [0] * 120 + [25] * 30)
    for _ in range(2):
        transfer_newest_samples(old, new)
    assert new.get_events() == []
    assert not new.monitor.transfers.create_request(0, new.predecessors[0][0]).window_seconds


@pytest.mark.parametrize("is_active", [False, True])
def test_value_before_the_move_raises_for_a_shared_rule_or_an_active_alarm(is_active):
    old, _ = create_links(replace(HIGH, high=20 if is_active else 40))
    _, new = create_links(HIGH)
    old.add_values(0, [25] * MOVE_SECOND)
    if not is_active:
        # The new link has learned of the move and of the rule together.
        old.monitor.check_timeouts(MOVE_SECOND, now=NOW)
        old.set_rules([HIGH])
    transfer_newest_samples(old, new)
    assert new.get_events() == [("raised", "high")]


def create_shelved_links(old_rule=HIGH, new_rule=HIGH):
    """The old link's alarm is cleared and shelved. Neither link has reached the move."""
    (old, _), (_, new) = create_links(old_rule), create_links(new_rule)
    old.add_values(0, [0] * 110 + [20] * 5 + [0] * 5)
    [alarm] = old.get_open_alarms()
    old.state.table.shelve_alarms([alarm.id], SHELF)
    new.predecessors = {0: [Predecessor(old.sensors[0])]}
    new.fail_over()
    transfer_shelves(old, new)
    return old, new, alarm.id


def transfer_shelves(old, new):
    if request := new.monitor.transfers.create_shelf_request(0):
        transfer = old.monitor.transfers.export_series(request)
        new.monitor.transfers.continue_series(0, transfer, now=NOW)
    if new.monitor.transfers.needs_commit:
        new.commit_state()
    new.fail_over()


def test_shelf_applies_before_the_transfer_and_follows_its_original():
    old, new, alarm_id = create_shelved_links()
    assert not new.get_open_alarms()
    new.add_values(150, [20])
    assert [each.shelf for each in new.get_open_alarms()] == [SHELF]
    new.commit_state()
    old.monitor.check_timeouts(MOVE_SECOND, now=NOW)
    for shelf in (replace(SHELF, expiry_time=NOW + 60), None):
        old.state.table.shelve_alarms([alarm_id], shelf or replace(SHELF, expiry_time=NOW))
        transfer_shelves(old, new)
        assert [each.shelf for each in new.get_open_alarms()] == [shelf]
    events = [(each.type, each.is_silent) for each in new.state.log.get_committed_events()]
    assert events == [("raised", True), ("shelved", False), ("unshelved", False)]
    old.acknowledge_alarms()
    transfer_shelves(old, new)
    assert new.monitor.transfers.create_shelf_request(0) is None


def test_shelf_that_was_ended_under_the_new_id_does_not_return():
    old, new, _ = create_shelved_links()
    new.add_values(150, [20, 0])
    [alarm] = new.get_open_alarms()
    new.state.table.shelve_alarms([alarm.id], replace(SHELF, expiry_time=NOW))
    new.acknowledge_alarms()
    new.commit_state()
    transfer_shelves(old, new)
    new.add_values(152, [20])
    assert [each.shelf for each in new.get_open_alarms()] == [None]


def test_moved_shelf_does_not_suppress_a_higher_severity():
    _, new, _ = create_shelved_links(RATE, replace(RATE, severity="critical"))
    new.add_values(150, [0] * 110 + [20])
    assert [each.shelf for each in new.get_open_alarms()] == [None]


def test_old_link_waits_for_the_first_report_until_the_successors_scheduled_end():
    configuration, author = build_configuration(3, link_count=2), Author("admin", 1)
    for command in (
        EndInstallations("moved", ("0/0",), 100, author, SensorFields(link="link-1"), True),
        EndInstallations("retired", ("0/0",), 1000, author),
    ):
        configuration = command.apply_to(configuration)
    assert find_moves(configuration, "link-0", 999)[1:] == ({0}, 1000)
    assert not find_moves(configuration, "link-0", 1000).waiting_addresses


def test_shelf_that_is_set_again_on_the_original_id_holds_on_the_new_link():
    old, new, alarm_id = create_shelved_links()
    old.add_values(150, [0] * 10)
    transfer_series(old, new)
    for shelf in (replace(SHELF, expiry_time=NOW), SHELF):
        old.state.table.shelve_alarms([alarm_id], shelf)
        transfer_shelves(old, new)
    new.add_values(MOVE_SECOND, [20])
    assert [each.shelf for each in new.get_open_alarms()] == [SHELF]
