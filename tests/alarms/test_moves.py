"""A series that moves to another link keeps its alarms, persistence runs and rate window."""

import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.alarms.model import Acknowledgement, Shelf
from rokstad.alarms.moves import Predecessor
from rokstad.alarms.rules import NoDataRule
from rokstad.alarms.state import CHECKPOINT_KEY, LinkAlarmState, _decode_value
from rokstad.protocol.inventory import Change
from tests.alarms.test_series import HIGH, RATE, list_periods
from tests.support.alarms import NOW, MonitorHarness

MOVE_SECOND = 150
NO_DATA = NoDataRule(name="silence")


def create_links(rule):
    old = MonitorHarness([rule], valid_until=MOVE_SECOND)
    old.series_starts[0] = 0
    return old, MonitorHarness([rule], valid_from=MOVE_SECOND, changes=(Change("moved", "", 0),))


def transfer_series(old, new):
    new.commit_state()
    new.predecessors = {0: [Predecessor(each) for each in old.sensors]}
    new.fail_over()
    for harness in (old, new):
        harness.set_rules(harness.rules)
        harness.monitor.check_timeouts(MOVE_SECOND, now=NOW)
    for predecessor in new.predecessors[0]:
        if request := new.monitor.transfers.create_request(0, predecessor):
            transfer = old.monitor.transfers.export_series(request)
            transfer.blocks = [each for each in old.blocks if each.stream_id == request.address]
            predecessor.add_blocks(transfer.blocks, transfer.ranges)
            new.monitor.transfers.continue_series(0, transfer, now=NOW)


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("value", [9, 20])
def test_alarm_continues_with_its_start_peak_and_acknowledgement(value, is_late):
    old, new = create_links(HIGH)
    old.add_values(0, [0] * 100 + [20, 30] + [20] * 28)
    old.acknowledge_alarms()
    if not is_late:
        transfer_series(old, new)
    new.add_values(150, [value] * 10)
    transfer_series(old, new)
    old.add_values(130, [20] * 20)
    transfer_series(old, new)
    (alarm,) = new.get_open_alarms()
    assert (alarm.started_at, alarm.peak.second, alarm.occurrence_count) == (100, 101, 1)
    assert alarm.is_active and alarm.acknowledgement and not old.get_open_alarms()
    new.add_values(160, [0])
    assert not new.get_open_alarms()


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(("count", "expected"), [(49, []), (50, [(100, 200)])])
def test_persistence_counts_the_readings_of_both_links(count, expected, is_late):
    old, new = create_links(replace(HIGH, persistence_seconds=100))
    old.add_values(0, [0] * 100 + [20] * 50)
    if not is_late:
        transfer_series(old, new)
    new.add_values(150, [20] * count + [0])
    transfer_series(old, new)
    assert list_periods(new) == expected


def test_rate_window_spans_the_move():
    (old, new), unmoved = create_links(RATE), MonitorHarness([RATE])
    values = 0.06 * np.clip(np.arange(300), 100, 200)
    unmoved.add_values(0, values)
    old.add_values(0, values[:150])
    transfer_series(old, new)
    new.add_values(150, values[150:])
    assert list_periods(new) == list_periods(unmoved) != []


@pytest.mark.parametrize("is_acknowledged", [False, True])
@pytest.mark.parametrize("persistence_seconds", [0, 20])
def test_backlog_of_the_old_link_clears_the_continued_alarm(persistence_seconds, is_acknowledged):
    old, new = create_links(replace(HIGH, high_high=18, persistence_seconds=persistence_seconds))
    old.add_values(0, [0] * 20 + [20] * 80)
    if is_acknowledged:
        old.acknowledge_alarms()
    transfer_series(old, new)
    old.add_values(149, [0])
    transfer_series(old, new)
    assert not new.state.table.active_conditions
    old.add_values(100, [20] * 10 + [15] * 10 + [0] * 29)
    old.commit_state()
    transfer_series(old, new)
    new.commit_state()
    alarms = new.state.table.index_known_alarms().values()
    assert sorted((each.started_at, each.cleared_at) for each in alarms) == [(20, 110), (20, 120)]


@pytest.mark.parametrize("seed", range(200))
def test_move_during_a_backlog_gives_the_alarms_of_an_unmoved_series(seed):
    rng = random.Random(seed)
    rule = replace(HIGH, high_high=18, persistence_seconds=rng.choice([0, 12]))
    (old, new), unmoved = create_links(rule), MonitorHarness([rule])
    values = [0] * 20 + [20] * 85 + np.repeat(rng.choices([0, 9, 15, 20, 20], k=6), 14).tolist()
    unmoved.add_values(0, values)
    old.add_values(0, values[:10])
    old.add_values(30, values[30:100])
    transfer_series(old, new)
    parts = [(old, 10, 30), (old, 100, 125), (old, 125, 150), (new, 150, 170), (new, 170, 189)]
    for harness, start, end in rng.sample(parts, len(parts)):
        harness.add_values(start, values[start:end])
        transfer_series(old, new)
    assert len(new.get_open_alarms()) == 2
    for condition in ("high", "high_high"):
        earlier, actual, expected = (
            each.state.table.find_alarm(0, condition) for each in (old, new, unmoved)
        )
        if earlier.occurrence_count > 1 and (expected.cleared_at or 189) < MOVE_SECOND:
            # The old link's alarm keeps the other occurrences of its backlog.
            assert actual.cleared_at <= earlier.cleared_at == expected.cleared_at
            continue
        assert actual.cleared_at == expected.cleared_at
        if expected.last_raise.second > 20:
            assert actual.last_raise.second == expected.last_raise.second
        if earlier.occurrence_count == 1:
            assert (actual.started_at, actual.occurrence_count) == (20, expected.occurrence_count)


@pytest.mark.parametrize("rule", [HIGH, RATE])
def test_upgrade_raises_no_alarm_for_an_earlier_move(rule):
    old, new = create_links(rule)
    old.add_values(0, [0] * 100 + [20] * 50)
    new.add_values(150, [0] * 200)
    for compared in new.state.progress.compared.values():
        # Version 3 does not compare the first window of an installation.
        compared.ranges, new.state.progress.boundaries = [(250, 350)], {}
    _, *fields = _decode_value(new.state.encode_checkpoint(), list)
    new.records[CHECKPOINT_KEY] = msgspec.msgpack.encode([3, *fields])
    new.state = LinkAlarmState("link", new.records)
    transfer_series(old, new)
    new.evaluate_stored_blocks()
    assert new.get_events() == []


@pytest.mark.parametrize(("action", "offset"), [("reconfigured", 0), ("replaced", 40)])
def test_rate_window_spans_a_change_before_the_move(action, offset):
    old, new = create_links(RATE)
    values = 0.06 * np.clip(np.arange(300), 100, 200)
    values[130:] += offset
    old.add_values(0, values[:130])
    old.add_values(130, values[130:150], old.reinstall_sensor(0, 130, action))
    transfer_series(old, new)
    new.add_values(150, values[150:])
    [(start, end)] = list_periods(new)
    assert (start, end) == pytest.approx((184, 217), abs=3)


def test_shelved_alarm_is_raised_silently():
    old, new = create_links(HIGH)
    old.add_values(0, [20] * 150)
    shelf = Shelf(Acknowledgement("kari", NOW), NOW + 3600)
    old.state.table.shelve_alarms([each.id for each in old.get_open_alarms()], shelf)
    transfer_series(old, new)
    new.commit_state()
    events = [(each.type, each.is_silent) for each in new.state.log.get_committed_events()]
    assert events == [("raised", True), ("shelved", False)]


def create_silent_links(move_second, *, is_unsealed=False, link_end=None):
    """Sensor 0 has its last value at second 99. Sensor 1 keeps each link alive."""
    old, new = (MonitorHarness([NO_DATA], 2) for _ in range(2))
    old.retire_sensor(0, move_second)
    new.sensors[0] = replace(new.sensors[0], valid_from=move_second, is_start_unsealed=is_unsealed)
    new.predecessors = {0: [Predecessor(old.sensors[0])]}
    new.fail_over()
    old.add_values(0, [0] * 100)
    advance_link(old, 0, link_end or move_second - 10)
    advance_link(new, 0, move_second)
    old.state.waiting_addresses = frozenset([0] if is_unsealed else [])
    return old, new


def advance_link(harness, start, end):
    for second in range(start, end, 10):
        harness.add_values(second, [0] * 10, 1)
        harness.monitor.check_timeouts(second + 10, now=NOW)


def transfer_silence(old, new):
    old.monitor.check_timeouts(old.sensors[0].valid_until, now=NOW)
    old.commit_state()
    if request := new.monitor.transfers.create_request(0, new.predecessors[0][0]):
        transfer = old.monitor.transfers.export_series(request)
        new.monitor.transfers.continue_series(0, transfer, now=NOW)
    new.commit_state()
    new.fail_over()


@pytest.mark.parametrize("is_unsealed", [False, True])
@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_no_data_continues_on_the_new_link(is_acknowledged, is_unsealed):
    old, new = create_silent_links(900, is_unsealed=is_unsealed)
    if is_acknowledged:
        old.acknowledge_alarms()
    new.add_values(900, [np.nan] * 5)
    for _ in range(2):
        transfer_silence(old, new)
        [alarm] = new.get_open_alarms()
        assert (alarm.started_at, alarm.is_active, alarm.occurrence_count) == (100, True, 1)
        assert bool(alarm.acknowledgement) == is_acknowledged
    new.add_values(905, [0])
    transfer_silence(old, new)
    advance_link(new, 900, 1100)
    assert new.get_events()[-1] == ("cleared", "no_data")


@pytest.mark.parametrize(("link_end", "deadline"), [(None, 700), (100, 1100)])
def test_no_data_timeout_continues_unless_the_old_link_was_silent(link_end, deadline):
    old, new = create_silent_links(500, link_end=link_end)
    transfer_silence(old, new)
    advance_link(new, 500, deadline)
    assert not new.get_open_alarms()
    advance_link(new, deadline, deadline + 10)
    assert new.get_events() == [("raised", "no_data")]


def test_late_transfer_raises_no_data_for_no_sensor_that_has_returned():
    old, new = create_silent_links(900)
    new.add_values(900, [0, np.nan])
    transfer_silence(old, new)
    advance_link(new, 900, 1100)
    assert new.get_events() == []


@pytest.mark.parametrize("persistence_seconds", [0, 5])
def test_limit_change_before_the_old_links_backlog_adds_no_occurrence(persistence_seconds):
    old, new = create_links(rule := replace(HIGH, persistence_seconds=persistence_seconds))
    old.add_values(0, [20] * 130)
    old.acknowledge_alarms()
    transfer_series(old, new)
    new.add_values(150, [20] * 10)
    for harness in (old, new):
        harness.set_rules([replace(rule, high=12)])
    old.add_values(130, [20] * 20)
    transfer_series(old, new)
    [alarm] = new.get_open_alarms()
    assert alarm.is_active and alarm.acknowledgement and alarm.occurrence_count == 1
    assert not old.get_open_alarms()
