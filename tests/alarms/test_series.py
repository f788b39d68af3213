"""Alarms across replacements, reconfigurations and retirements, now or scheduled."""

import math
from dataclasses import replace as replace_fields
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.alarms.conditions import AlarmCondition
from rokstad.alarms.rule_effects import check_rule_change
from rokstad.alarms.rules import DEFAULT_RULES, LimitRule, NoDataRule, RateOfChangeRule
from rokstad.errors import InvalidFieldError
from tests.alarms.test_health import run_link
from tests.support.alarm_owner import run_owners
from tests.support.alarms import NOW, MonitorHarness, create_sensors

HIGH = LimitRule(name="high", high=10, hysteresis=2)
RATE = RateOfChangeRule(name="rate", max_change=5, window_seconds=100)


def list_periods(harness):
    return [(each.started_at, each.cleared_at) for each in harness.get_open_alarms()]


def test_sensor_stays_in_service_until_its_scheduled_retirement():
    harness = MonitorHarness([*DEFAULT_RULES, HIGH], 3)
    for address in (0, 1):
        harness.retire_sensor(address, 1000)
    run_link(harness, 0, 950, {0: 20, 2: 0})
    assert harness.state.table.active_conditions == {0: {"high"}, 1: {"no_data"}}
    run_link(harness, 950, 2000, {2: 0})
    harness.add_values(950, [20] * 50)
    ends = [(each.cleared_at, each.is_cancelled) for each in harness.get_open_alarms()]
    assert ends == [(1000, True)] * 2


def test_backlog_before_a_reading_beyond_the_retirement_keeps_the_alarm_cancelled():
    harness = MonitorHarness([HIGH])
    harness.add_values(0, [20] * 10)
    harness.add_newest_reading(36, 20)
    harness.retire_sensor(0, 32)
    harness.monitor.check_timeouts(40, now=NOW)
    harness.add_values(10, [20] * 10)
    assert harness.get_events() == [("raised", "high"), ("cancelled", "high")]
    assert list_periods(harness) == [(0, 32)]


@pytest.mark.parametrize("second", [100, 1000], ids=["now", "scheduled"])
def test_acknowledged_alarms_continue_across_a_replacement(second):
    harness = MonitorHarness([*DEFAULT_RULES, HIGH])
    run_link(harness, 0, 100, {0: 20})
    harness.monitor.apply_conditions("drift", [AlarmCondition(0, 50, "")], now=NOW)
    harness.acknowledge_alarms()
    events = harness.get_events()
    harness.reinstall_sensor(0, second)
    harness.monitor.apply_conditions("drift", [AlarmCondition(1, 50, "")], now=NOW)
    run_link(harness, 100, second, {0: 20})
    run_link(harness, second, 2000, {1: 9})
    assert harness.get_events() == events
    harness.add_values(2000, [0], 1)
    assert harness.get_events() == [*events, ("cleared", "high")]


def test_no_data_alarm_lasts_until_the_replacing_device_delivers():
    harness = MonitorHarness(DEFAULT_RULES, 2)
    run_link(harness, 0, 100, {0: 0, 1: 0})
    run_link(harness, 100, 800, {0: 0})
    harness.reinstall_sensor(1, 800)
    run_link(harness, 800, 1500, {0: 0, 2: math.nan})
    run_link(harness, 1500, 2500, {0: 0, 2: 0})
    assert list_periods(harness) == [(100, 1500)]


def test_persistence_spans_the_seconds_that_neither_device_has():
    harness = MonitorHarness([replace(HIGH, persistence_seconds=100)])
    harness.add_values(0, [20] * 60)
    harness.reinstall_sensor(0, 80)
    harness.lost[0], harness.series_starts[1] = [(60, 80)], 200
    harness.add_values(200, [20] * 39, 1)
    assert list_periods(harness) == []
    harness.add_values(239, [20], 1)
    assert list_periods(harness) == [(0, None)]


def test_runs_join_once_the_seconds_between_them_are_lost():
    harness = MonitorHarness([replace(HIGH, persistence_seconds=100)])
    harness.add_values(0, [20] * 60)
    harness.add_values(80, [20] * 40 + [0])
    assert list_periods(harness) == []
    harness.lost[0] = [(60, 80)]
    harness.evaluate_stored_blocks()
    assert list_periods(harness) == [(0, 120)]


@pytest.mark.parametrize("persistence_seconds", [0, 20])
def test_successor_is_evaluated_in_seconds_that_the_old_device_also_has(persistence_seconds):
    harness = MonitorHarness([replace(HIGH, persistence_seconds=persistence_seconds)])
    harness.add_values(0, [0] * 10 + [math.nan] * 90)
    harness.reinstall_sensor(0, 50)
    harness.add_values(50, [20] * 30 + [0], 1)
    assert list_periods(harness) == [(50, 80)]


@pytest.mark.parametrize(("slope", "is_raised"), [(0, False), (0.06, True)])
def test_rate_window_spans_a_replacement_without_its_offset(slope, is_raised):
    harness, values = MonitorHarness([RATE]), slope * np.clip(np.arange(300), 100, 200)
    harness.add_values(0, values[:150])
    harness.reinstall_sensor(0, 150)
    harness.add_values(150, values[150:] - 7, 1)
    assert bool(list_periods(harness)) == is_raised


def test_offset_is_removed_once_after_a_device_without_values():
    harness = MonitorHarness([RATE])
    harness.add_values(0, [0] * 150)
    harness.add_values(150, [math.nan] * 10, harness.reinstall_sensor(0, 150))
    harness.add_values(160, [7] * 150, harness.reinstall_sensor(1, 160))
    assert list_periods(harness) == []


@pytest.mark.parametrize("is_retirement", [False, True])
def test_alarms_of_a_dead_link_are_cancelled_at_the_time_of_the_change(is_retirement):
    harness = MonitorHarness([*DEFAULT_RULES, HIGH])
    run_link(harness, 0, 100, {0: 20})
    run_link(harness, 100, 1000, {})
    harness.retire_sensor(0, 1000) if is_retirement else harness.set_rules([])
    harness.monitor.check_timeouts(1000, now=NOW)
    assert list_periods(harness) == [(0, 1000), (100, 1000)]


def test_rule_change_is_validated_for_a_sensor_whose_retirement_is_scheduled():
    rule = RateOfChangeRule(name="fine", max_change=0.01, window_seconds=1)
    sensors = create_sensors(1, valid_until=100)
    assert check_rule_change([], [rule], sensors, 100) == []
    with pytest.raises(InvalidFieldError):
        check_rule_change([], [rule], sensors, 99)


@pytest.mark.parametrize(("others", "condition"), [({1: 0}, "no_data"), ({}, "dead_link")])
def test_timeout_of_a_shortened_interval_counts_from_the_change(others, condition):
    harness = MonitorHarness(DEFAULT_RULES, 2, interval_seconds=3600)
    run_link(harness, 0, 50, {0: 0, 1: 0})
    harness.reinstall_sensor(0, 1800, "reconfigured", interval_seconds=60)
    run_link(harness, 50, 1900, others)
    assert harness.get_events() == []
    run_link(harness, 1900, 2600, others)
    assert harness.get_events() == [("raised", condition)]


@pytest.mark.parametrize(("timeout_seconds", "count"), [(700, 0), (50_000, 1)])
def test_preview_lists_the_alarm_that_a_longer_timeout_cancels(timeout_seconds, count):
    harness = MonitorHarness(DEFAULT_RULES, 2)
    run_link(harness, 0, 100, {0: 0, 1: 0})
    run_link(harness, 100, 1000, {0: 0})
    rules = [NoDataRule(name="slow", timeout_seconds=timeout_seconds)]
    update, alarms = harness.prepare_update(rules), harness.get_open_alarms()
    assert len(harness.monitor.find_ending_alarms(update, alarms, now=NOW)) == count
    harness.set_rules(rules)
    assert sum(each.is_cancelled for each in harness.get_open_alarms()) == count


@pytest.mark.parametrize(("voted_second", "is_active"), [(100, True), (2000, False)])
def test_wall_clock_of_one_node_ends_no_installation(
    tmp_path, monkeypatch, voted_second, is_active
):
    async def run_scenario(owner, _):
        owner.rules, owner.sensors = (HIGH,), create_sensors(1, valid_until=1000)
        await owner.take_over(1)
        await owner.add_values(0, [20] * 10)
        owner.worker._resources = replace_fields(owner.worker._resources, get_second=lambda _: 2000)
        await owner.run_step()
        assert [each.is_active for each in owner.worker.committer.open_alarms] == [is_active]

    vote = AsyncMock(return_value=(voted_second, 2000))
    monkeypatch.setattr("rokstad.node.alarms.worker.vote_link_time", vote)
    run_owners(tmp_path, run_scenario)
