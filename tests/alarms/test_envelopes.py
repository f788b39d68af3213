"""An envelope raises its alarm at once, and its readings only refine that alarm."""

import math

import pytest

from rokstad.alarms.rules import LimitRule
from rokstad.alarms.views import create_alarm_view
from rokstad.protocol.records import Envelope
from tests.support.alarm_owner import run_owners
from tests.support.alarms import MonitorHarness

LIMITS = LimitRule(name="limits", low=-10, high=10, hysteresis=2)
# From second 100: beyond H in [120, 130), with the peak at 125.
SHAKING = [0] * 20 + [11] * 5 + [14] + [11] * 4 + [0] * 30


def create_harness(rule=LIMITS, **sensor_fields):
    harness = MonitorHarness([rule], **sensor_fields)
    harness.add_values(0, [0] * 100)
    return harness


def describe_alarm(alarm):
    return alarm.started_at, alarm.cleared_at, alarm.occurrence_count, round(alarm.peak.value)


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_readings_refine_the_time_of_an_envelope_alarm(has_failover, is_acknowledged):
    harness = create_harness()
    harness.add_envelope(100, SHAKING)
    [raised] = harness.get_open_alarms()
    assert describe_alarm(raised) == (100, 159, 1, 14)
    assert "not known yet" in create_alarm_view(raised, harness.sensors).message
    if is_acknowledged:
        harness.acknowledge_alarms()
    for start in range(0, 60, 12):
        harness.commit_state()
        if has_failover:
            harness.fail_over()
        harness.add_values(100 + start, SHAKING[start : start + 12])
    harness.commit_state()
    [alarm] = harness.state.table.index_known_alarms().values()
    assert (alarm.id, describe_alarm(alarm)) == (raised.id, (120, 130, 1, 14))
    assert alarm.is_open != is_acknowledged
    assert "not known yet" not in create_alarm_view(alarm, harness.sensors).message
    types = [event_type for event_type, _ in harness.get_events()]
    assert types == ["raised", "cleared", *["acknowledged"] * is_acknowledged, *["corrected"] * 2]


def test_peak_gets_the_time_of_its_reading():
    harness = create_harness()
    harness.add_envelope(100, SHAKING)
    harness.add_values(100, SHAKING)
    assert harness.get_open_alarms()[0].peak.second == 125


def test_both_extremes_raise_and_each_aftershock_counts():
    harness, swing = create_harness(), [0, 12, 0, -12, 0]
    harness.add_envelope(100, swing)
    harness.add_envelope(105, swing)
    for _ in range(2):
        counts = {a.trigger.condition: a.occurrence_count for a in harness.get_open_alarms()}
        assert counts == {"high": 2, "low": 2}
        harness.add_values(100, swing * 2)


def test_further_occurrence_within_an_envelope_needs_an_acknowledgement():
    harness, values = create_harness(), [0, 12, 0, 13, 0]
    harness.add_envelope(100, values)
    harness.acknowledge_alarms()
    harness.add_values(100, values)
    [alarm] = harness.get_open_alarms()
    assert describe_alarm(alarm) == (101, 104, 2, 13)


def test_envelope_does_not_count_a_crossing_that_its_sensor_has_reported():
    harness = create_harness()
    harness.add_values(120, [11])
    harness.add_envelope(100, SHAKING)
    assert harness.get_events() == [("raised", "high"), ("cleared", "high")]
    assert harness.get_open_alarms()[0].occurrence_count == 1


def test_level_that_stays_beyond_the_limit_is_active():
    harness = create_harness()
    harness.add_envelope(100, [0, 14, 11, 11])
    [alarm] = harness.get_open_alarms()
    assert alarm.is_active and alarm.occurrence_count == 1


def test_occurrence_that_lasts_within_the_hysteresis_is_raised_again_but_counts_once():
    harness, values = create_harness(), [0, 14, 9, 9]
    harness.add_envelope(100, values)
    harness.add_values(100, values)
    assert [each for each, _ in harness.get_events()] == ["raised", "cleared", "raised"]
    assert describe_alarm(harness.get_open_alarms()[0]) == (101, None, 1, 14)


@pytest.mark.parametrize(
    ("rule", "sensor_fields", "value"),
    [
        (LIMITS, {}, -7999),
        (LIMITS, {"valid_max": 50}, 60),
        (LIMITS, {}, math.nan),
        (LimitRule(name="limits", high=10, persistence_seconds=5), {}, 14),
    ],
)
def test_invalid_extreme_or_unproved_persistence_raises_nothing(rule, sensor_fields, value):
    harness = create_harness(rule, **sensor_fields)
    harness.add_envelope(100, [0, value, 0])
    assert harness.get_events() == []


@pytest.mark.parametrize("is_evaluated_first", [False, True])
def test_new_owner_continues_from_a_stored_envelope(tmp_path, is_evaluated_first):
    async def run_scenario(first, second):
        first.rules = second.rules = (LIMITS,)
        await first.take_over(1)
        await first.add_values(0, [0] * 100)
        await first.write_records("link", [Envelope(0, 100, 160, 0, 140, 0, 159, True)])
        if is_evaluated_first:
            await first.run_step()
        second.copy_records(first.records)
        await second.take_over(2)
        assert list(map(describe_alarm, second.worker.committer.open_alarms)) == [(100, 159, 1, 14)]
        await second.add_values(100, SHAKING)
        assert list(map(describe_alarm, second.worker.committer.open_alarms)) == [(120, 130, 1, 14)]
        assert [each.type for each in await second.read_log()] == ["raised", "cleared", "corrected"]

    run_owners(tmp_path, run_scenario)
