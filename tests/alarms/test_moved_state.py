"""The newest value and the shelves of a series that has moved to another link."""

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.alarms.model import Acknowledgement, Shelf
from rokstad.alarms.moves import Predecessor
from tests.alarms.test_moves import MOVE_SECOND, create_links, transfer_series
from tests.alarms.test_series import HIGH, RATE
from tests.support.alarms import NOW

SHELF = Shelf(Acknowledgement("kari", NOW), NOW + 3600)


def transfer_newest_samples(old, new):
    new.commit_state()
    new.predecessors = {0: [Predecessor(old.sensors[0])]}
    new.fail_over()
    for harness in (old, new):
        harness.monitor.check_timeouts(MOVE_SECOND, now=NOW)
    request = new.monitor.handovers.create_request(0, new.predecessors[0][0])
    handover = old.monitor.handovers.export_series(request)
    handover.newest_samples = old.monitor.handovers.compute_newest_samples(0, old.blocks)
    new.monitor.handovers.continue_series(0, handover, now=NOW)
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
    new.add_values(150, [0, 20])
    new.commit_state()
    [event] = [each for each in new.state.log.get_committed_events() if each.type == "raised"]
    return event


def test_unshelving_the_original_id_after_a_move_restores_notifications():
    assert not raise_shelved_alarm_after_move(is_unshelved=True).is_silent


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="N83: a handover omits the shelf of a cleared alarm",
)
def test_shelf_of_a_cleared_alarm_holds_on_the_new_link():
    assert raise_shelved_alarm_after_move(is_unshelved=False).is_silent


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="N81: a handover has the newest change only for the old link's rate window",
)
def test_new_rate_window_is_compared_with_the_readings_before_the_move():
    old, new = create_links(replace(HIGH, high=40))
    old.add_values(0, [0] * 120 + [25] * 30)
    transfer_newest_samples(old, new)
    new.set_rules([RATE])
    assert new.get_events() == [("raised", "rate_of_change")]


EARLIER_LIMIT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N81: a handover applies every limit of the new link"
)


@pytest.mark.parametrize("last_value", [0, pytest.param(25, marks=EARLIER_LIMIT)])
def test_unchanged_limit_of_the_new_link_ignores_the_value_before_the_move(last_value):
    old, _ = create_links(replace(HIGH, high=40))
    _, new = create_links(HIGH)
    old.add_values(0, [last_value] * MOVE_SECOND)
    transfer_newest_samples(old, new)
    new.add_values(MOVE_SECOND, [0] * 10)
    assert new.get_events() == []


COPIED_SHELF = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N83: an unshelving does not reach the new link"
)


@pytest.mark.parametrize("is_moved_first", [False, pytest.param(True, marks=COPIED_SHELF)])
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
