"""Limit and rate-of-change alarms, live and backfilled."""

import math
from itertools import permutations, product

import msgspec
import numpy as np
import pytest

from rokstad.alarms.rules import LimitRule, RateOfChangeRule
from rokstad.alarms.triggers import compute_critical_indices, resolve_link_triggers
from rokstad.alarms.views import create_alarm_view
from rokstad.codec.quantizer import quantize_values
from tests.support.alarms import NOW, MonitorHarness
from tests.support.delivery import create_block

LIMITS = LimitRule(name="limits", low_low=-20, low=-10, high=10, high_high=20, hysteresis=2)
HIGH = LimitRule(name="high", high=10, hysteresis=2)


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (0, {}),
        (math.nan, {}),
        (11, {"high": "warning"}),
        (21, {"high": "warning", "high_high": "critical"}),
        (1e300, {"high": "warning", "high_high": "critical"}),
        (-11, {"low": "warning"}),
        (-math.inf, {"low": "warning", "low_low": "critical"}),
    ],
)
def test_single_reading_raises_each_limit_it_reaches(value, expected):
    harness = MonitorHarness([LIMITS])
    harness.add_values(100, [0, 0, value, 0])
    alarms = harness.get_open_alarms()
    assert {alarm.trigger.condition: alarm.trigger.severity for alarm in alarms} == expected
    assert all((alarm.started_at, alarm.cleared_at) == (102, 103) for alarm in alarms)


def test_chattering_block_logs_two_events():
    harness = MonitorHarness([HIGH])
    harness.add_values(0, [11, 0] * 29)
    assert harness.get_events() == [("raised", "high"), ("cleared", "high")]


def test_alarm_is_open_until_cleared_and_acknowledged():
    harness = MonitorHarness([HIGH])
    harness.add_values(0, [11])
    harness.acknowledge_alarms()
    (first,) = harness.get_open_alarms()
    assert (first.acknowledgement.user, first.acknowledgement.wall_time) == ("kari", NOW)
    harness.add_values(1, [0])
    assert harness.get_open_alarms() == []
    harness.add_values(2, [11])
    (second,) = harness.get_open_alarms()
    assert second.id != first.id and second.acknowledgement is None


def test_overlapping_block_is_evaluated_once():
    harness = MonitorHarness([HIGH])
    harness.add_values(0, [0, 11, 0])
    harness.acknowledge_alarms()
    harness.commit_state()
    harness.add_values(0, [0, 11, 0, 0, 0])
    assert harness.get_open_alarms() == []


def test_backfill_raises_with_sample_time_and_needs_a_new_acknowledgement():
    harness = MonitorHarness([HIGH])
    harness.add_values(5000, [12])
    harness.acknowledge_alarms()
    harness.add_values(1000, [0, 15, 16, 0])
    harness.commit_state()
    event = harness.state.log.get_committed_events()[-1]
    assert (event.type, event.sample.second) == ("raised", 1001)
    (alarm,) = harness.get_open_alarms()
    assert alarm.is_active and alarm.is_backfilled and alarm.acknowledgement is None
    assert (alarm.started_at, alarm.peak.second, alarm.occurrence_count) == (1001, 1002, 2)


@pytest.mark.parametrize("step", [1, -1])
def test_long_backfilled_excursion_raises_once_despite_acknowledgement_and_failover(step):
    harness = MonitorHarness([HIGH])
    harness.add_values(9000, [0])
    for start in range(1000, 2000, 50)[::step]:
        harness.add_values(start, [12] * 50)
        harness.acknowledge_alarms()
        harness.commit_state()
        harness.fail_over()
    corrections = [("corrected", "high")] * 19 if step < 0 else []
    assert harness.get_events() == [("raised", "high"), ("acknowledged", "high"), *corrections]


def test_higher_backfilled_peak_raises_after_acknowledgement():
    harness = MonitorHarness([HIGH])
    harness.add_values(9000, [0])
    harness.add_values(1000, [11])
    harness.acknowledge_alarms()
    harness.add_values(1001, [19])
    assert [alarm.peak.second for alarm in harness.get_open_alarms()] == [1001]


def test_retransmitted_block_extends_live_alarm():
    harness = MonitorHarness([HIGH])
    harness.add_values(103, [12, 12])
    harness.add_values(100, [0, 12, 12])
    assert [(alarm.started_at, alarm.is_active) for alarm in harness.get_open_alarms()] == [
        (101, True)
    ]


def test_new_owner_evaluates_blocks_that_its_predecessor_only_stored():
    harness = MonitorHarness([HIGH])
    harness.add_values(0, [0])
    harness.commit_state()
    harness.blocks.append(create_block(0, 1, [11, 0]))
    harness.fail_over()
    assert [alarm.started_at for alarm in harness.get_open_alarms()] == [1]


def test_last_block_of_retired_sensor_raises_alarm_that_can_be_closed():
    harness = MonitorHarness([HIGH])
    retired = msgspec.structs.replace(harness.sensors[0], valid_until=1)
    harness.sensors = [retired]
    harness.set_rules([HIGH])
    harness.add_values(0, [11])
    assert [alarm.is_active for alarm in harness.get_open_alarms()] == [False]


def test_crossing_ahead_of_its_blocks_raises_once_and_older_blocks_do_not_clear_it():
    values = [0] * 150 + [11] * 18
    for order in permutations([(56, 112), (112, 168), (160, 161), (150, 151)]):
        harness = MonitorHarness([HIGH])
        for start, end in [(0, 56), (150, 151), *order]:
            harness.add_values(start, values[start:end])
            assert harness.get_events() == [("raised", "high")] * (start > 0)
            harness.fail_over()
        (alarm,) = harness.get_open_alarms()
        assert (alarm.started_at, alarm.is_active, alarm.occurrence_count) == (150, True, 1)


@pytest.mark.parametrize("bound", [0.05, 0.0007, 3.0])
def test_sample_at_a_limit_raises_and_one_two_bounds_inside_does_not(bound):
    limits = [12.0, 12.03, 1e8, 1e8 - 0.01, *np.random.default_rng(1).uniform(-500, 500, 40)]
    for limit, (name, sign) in product(limits, [("high_high", 1), ("low_low", -1)]):
        harness = MonitorHarness([LimitRule(name="r", **{name: float(limit)})], error_bound=bound)
        samples = np.array([limit - 2 * sign * bound, limit])
        harness.add_values(0, samples)
        assert [alarm.started_at for alarm in harness.get_open_alarms()] == [1], limit
        if abs(limit) < 1000:
            triggers = resolve_link_triggers(harness.sensors, harness.rules)
            index = quantize_values(samples, bound)[1]
            expected = (None, index) if sign > 0 else (index, None)
            assert compute_critical_indices(harness.sensors, triggers) == [expected]


def test_message_explains_a_delivered_peak_below_the_limit():
    harness = MonitorHarness([LimitRule(name="r", high=12)])
    harness.add_values(0, [12.03] * 3)
    view = create_alarm_view(harness.get_open_alarms()[0], harness.sensors)
    assert view.message == "H limit 12 mm reached, peak 11.988 ± 0.05 mm"


def test_change_of_exactly_the_maximum_raises():
    for first, change in np.random.default_rng(2).uniform(0.2, 5, (100, 2)).tolist():
        harness = MonitorHarness([RateOfChangeRule(name="r", max_change=change, window_seconds=1)])
        harness.add_values(0, [first, first, first + change])
        assert [alarm.started_at for alarm in harness.get_open_alarms()] == [2]


@pytest.mark.parametrize(("bound", "high"), [(0.001, 0.03), (0.05, 0.1)])
def test_default_hysteresis_lets_a_small_limit_clear(bound, high):
    harness = MonitorHarness([LimitRule(name="r", high=high)], error_bound=bound)
    harness.add_values(0, [high, high / 3])
    assert [alarm.cleared_at for alarm in harness.get_open_alarms()] == [1]


@pytest.mark.parametrize("seconds", [(0, 900, 1800, 2700), (0, 901, 1799, 2702)])
def test_rate_of_change_pairs_the_samples_of_a_slow_sensor_under_any_window(seconds):
    rule = RateOfChangeRule(name="r", max_change=5, window_seconds=600)
    harness, values = MonitorHarness([rule], interval_seconds=900), np.full(2800, np.nan)
    values[list(seconds)] = 0, 4, 8, 14
    for start in range(0, 2800, 56):
        harness.add_values(start, values[start : start + 56])
    assert [alarm.started_at for alarm in harness.get_open_alarms()] == [seconds[3]]


@pytest.mark.parametrize(("persistence", "sample_count"), [(10, 1), (60, 1), (61, 2), (180, 3)])
def test_reading_of_a_slow_sensor_persists_for_its_interval(persistence, sample_count):
    rule = msgspec.structs.replace(HIGH, persistence_seconds=persistence)
    harness = MonitorHarness([rule], interval_seconds=60)
    for index in range(sample_count):
        assert harness.get_open_alarms() == []
        harness.add_values(60 * index, [11] + [math.nan] * 59)
    assert [alarm.started_at for alarm in harness.get_open_alarms()] == [0]


def test_persistence_time_asks_for_the_readings_that_a_backlog_holds_back():
    harness = MonitorHarness([msgspec.structs.replace(HIGH, persistence_seconds=10)])
    for second in (1000, 1060, 1129):
        harness.add_newest_reading(second, 11)
        assert harness.get_open_alarms() == []
        assert harness.monitor.find_urgent_starts() == {0: second - 9}
    for start in range(1000, 1200, 50):
        harness.add_values(start, [11] * 50)
    assert harness.get_events() == [("raised", "high")]
    assert [alarm.started_at for alarm in harness.get_open_alarms()] == [1000]


@pytest.mark.parametrize(
    ("rule", "fields", "value", "severity"),
    [
        (None, {}, -7999, "warning"),
        (HIGH, {}, -7999, "warning"),
        (LIMITS, {}, -7999, "critical"),
        (LIMITS, {"valid_max": 15}, 16, "warning"),
        (LIMITS, {"valid_max": 15}, 21, "critical"),
        (RateOfChangeRule(name="r", max_change=5, window_seconds=1), {}, -9999, "warning"),
    ],
)
def test_invalid_value_raises_only_an_instrument_alarm_as_severe_as_the_limits_passed(
    rule, fields, value, severity
):
    harness = MonitorHarness([rule] if rule else [], **fields)
    harness.add_values(0, [0, value])
    harness.add_values(2, [0])
    assert harness.get_events() == [("raised", "invalid_value"), ("cleared", "invalid_value")]
    (alarm,) = harness.get_open_alarms()
    assert (alarm.trigger.severity, alarm.started_at, alarm.cleared_at) == (severity, 1, 2)
    assert "invalid values" in create_alarm_view(alarm, harness.sensors).message


@pytest.mark.parametrize("second", [99, 101], ids=["late", "newest"])
def test_acknowledged_instrument_alarm_escalates_and_never_loses_its_severity(second):
    harness = MonitorHarness([LIMITS], valid_max=15)
    harness.add_values(100, [16])
    harness.acknowledge_alarms()
    harness.add_values(second, [25])
    harness.add_values(102, [0, 16])
    (alarm,) = harness.get_open_alarms()
    assert (alarm.trigger.severity, alarm.acknowledgement) == ("critical", None)


def test_invalid_value_does_not_clear_a_limit_alarm():
    harness = MonitorHarness([HIGH])
    harness.add_values(0, [11, -7999])
    assert harness.state.table.active_conditions == {0: {"high", "invalid_value"}}


def test_second_crossing_asks_for_the_readings_before_it():
    harness = MonitorHarness([LIMITS])
    harness.add_values(0, [0] * 56)
    harness.add_values(90, [21])
    assert harness.monitor.find_urgent_starts() == {}
    harness.add_values(100, [40])
    assert harness.monitor.find_urgent_starts() == {0: 96}
    harness.add_values(96, [0] * 4)
    assert harness.monitor.find_urgent_starts() == {}
    assert harness.state.table.find_alarm(0, "high_high").occurrence_count == 2


def test_backfill_corrects_the_closed_alarm_and_not_the_next_one():
    harness = MonitorHarness([HIGH])
    harness.add_values(0, [0, 15])
    harness.add_values(10, [0])
    harness.acknowledge_alarms()
    harness.add_values(11, [13])
    harness.commit_state()
    harness.fail_over()
    harness.add_values(2, [15, 50, 15, 0, 0, 0, 0, 0])
    actual = [(a.started_at, a.peak.second, a.cleared_at) for a in harness.get_open_alarms()]
    assert actual == [(1, 3, 5), (11, 11, None)]


def test_short_excursion_after_a_gap_is_no_peak_of_the_persistent_alarm_before_it():
    harness = MonitorHarness([msgspec.structs.replace(HIGH, persistence_seconds=3)])
    for start, values in (0, [15, 15, 15]), (4, [50, 0]), (3, [0]):
        harness.add_values(start, values)
    assert [alarm.peak.second for alarm in harness.get_open_alarms()] == [0]


@pytest.mark.parametrize("persistence_seconds", [0, 2])
def test_old_lost_ranges_leave_the_checkpoint(persistence_seconds):
    options = {"persistence_seconds": persistence_seconds}
    rules = [
        LimitRule(name="r", high=10, **options),
        RateOfChangeRule(name="c", max_change=50, window_seconds=2, **options),
    ]
    harness, day = MonitorHarness(rules), 86_400
    harness.series_starts[0], harness.lost[0] = 0, []
    for index in range(300):
        # Each excursion spans a gap.
        harness.add_values(index * day, [20, 20, 0, 0, 20, 20])
        harness.lost[0].append((index * day + 6, (index + 1) * day))
        if index == 200:
            harness.lost[0].pop()
    progress = harness.state.progress
    assert len(progress.evaluated[0]) <= 63 and len(progress.compared[0].ranges) <= 63
    assert len(progress.boundaries[0]["high"].by_start) <= 63
    [alarm] = harness.get_open_alarms()
    assert alarm.occurrence_count == 301
    # A gap that is not lost is still evaluated.
    harness.add_values(200 * day + 6, [0])
    assert harness.get_open_alarms()[0].occurrence_count == 302
