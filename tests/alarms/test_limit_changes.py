"""A limit that changes during backfill, and gives every reading the same state as before."""

import math

import numpy as np
import pytest

from rokstad.alarms.rules import LimitRule, RateOfChangeRule
from tests.support.alarms import MonitorHarness


def create_rules(limit, persistence_seconds=0):
    options = {"hysteresis": 1, "persistence_seconds": persistence_seconds}
    return [
        LimitRule(name="limit", low=-limit, high=limit, **options),
        RateOfChangeRule(name="rate", max_change=limit, window_seconds=4, **options),
    ]


def describe_alarms(harness):
    return sorted(
        (each.trigger.condition, each.started_at, each.cleared_at, each.occurrence_count)
        for each in harness.get_open_alarms()
    )


def evaluate_random_series(
    seed, limit, interval_seconds, persistence_seconds, has_replacement, has_newest_readings
):
    """Deliver 12 blocks in random order, and set `limit` before one of them."""
    generator = np.random.default_rng(seed)
    values = np.repeat(generator.choice([-20.0, 0, 20, 20], 8), 9)
    if seed % 4 > 1:
        values = np.repeat(generator.choice([-20.0, 0, 20, 20, math.nan], 18), 4)
    values[np.arange(values.size) % interval_seconds > 0] = math.nan
    rules = create_rules(limit, persistence_seconds)
    harness = MonitorHarness(
        create_rules(10, persistence_seconds), interval_seconds=interval_seconds
    )
    harness.series_starts = {0: 0}
    if has_replacement:
        harness.series_starts[1] = 36
        harness.reinstall_sensor(0, 36)
    change_index, newest_second = generator.integers(1, 12), 0
    for index, start in enumerate(generator.permutation(range(0, values.size, 6)).tolist()):
        if index == change_index and seed % 2:
            harness.set_rules(rules)
        elif index == change_index:
            harness.commit_state()
            harness.rules = rules
            harness.fail_over()
        harness.add_values(start, values[start : start + 6], int(has_replacement and start >= 36))
        newest_second = max(newest_second, start + 5)
        second = newest_second + int(generator.integers(1, 10))
        if has_newest_readings and second < values.size and not math.isnan(values[second]):
            harness.add_newest_reading(
                second, values[second], int(has_replacement and second >= 36)
            )
            newest_second = second
    return describe_alarms(harness)


@pytest.mark.parametrize("has_newest_readings", [False, True])
@pytest.mark.parametrize("has_replacement", [False, True])
@pytest.mark.parametrize("persistence_seconds", [0, 5])
@pytest.mark.parametrize("interval_seconds", [1, 3])
def test_equivalent_limit_changes_no_occurrence(
    interval_seconds, persistence_seconds, has_replacement, has_newest_readings
):
    options = interval_seconds, persistence_seconds, has_replacement, has_newest_readings
    for seed in range(40):
        expected = evaluate_random_series(seed, 10, *options)
        for limit in (8, 12):
            assert evaluate_random_series(seed, limit, *options) == expected, (seed, limit)


@pytest.mark.parametrize("limit", [8, 12])
def test_changed_maximum_change_continues_its_occurrence(limit):
    harness, values = MonitorHarness(create_rules(10)[1:]), np.minimum(np.arange(40), 20) * 5
    harness.add_values(0, values[:10])
    harness.add_values(30, values[30:])
    harness.set_rules(create_rules(limit)[1:])
    harness.add_values(10, values[10:30])
    assert [(each[1], each[3]) for each in describe_alarms(harness)] == [(4, 1)]


@pytest.mark.parametrize("persistence_seconds", [0, 3])
def test_backlog_continues_an_excursion_that_a_newest_reading_cleared(persistence_seconds):
    harness = MonitorHarness(create_rules(10, persistence_seconds)[:1])
    harness.add_values(0, [0, 20, 20, 20, 20])
    harness.add_newest_reading(12, 0)
    harness.set_rules(create_rules(12, persistence_seconds)[:1])
    harness.add_values(5, [20, 20, 20, 20, 20, 0, 0, 0])
    assert describe_alarms(harness) == [("high", 1, 10, 1)]


def test_backlog_inside_a_looser_limit_does_not_split_the_alarm():
    harness = MonitorHarness(create_rules(5)[:1])
    harness.add_values(0, [0, 7, 7])
    harness.add_values(6, [20])
    harness.set_rules(create_rules(10)[:1])
    harness.add_values(3, [7, 7, 7])
    assert describe_alarms(harness) == [("high", 1, None, 1)]


def test_readings_beyond_a_tighter_limit_do_not_split_the_alarm():
    harness = MonitorHarness(create_rules(10)[:1])
    for start in (0, 4, 8):
        harness.add_values(start, [7, 7])
    harness.set_rules(create_rules(5)[:1])
    for start in (2, 6):
        harness.add_values(start, [7, 7])
    assert describe_alarms(harness) == [("high", 2, None, 1)]


@pytest.mark.parametrize("limit", [9.8, 10.2])
@pytest.mark.parametrize("last_value", [9.5, math.nan], ids=["hysteresis", "missing"])
@pytest.mark.parametrize(("next_value", "end"), [(20, 10), (0, 6)])
def test_backlog_continues_an_excursion_with_an_indecisive_end(limit, last_value, next_value, end):
    harness = MonitorHarness(create_rules(10)[:1])
    harness.add_values(0, [0, 20, 20, last_value, last_value, last_value])
    harness.add_values(12, [0])
    harness.set_rules(create_rules(limit)[:1])
    harness.add_values(6, [next_value] * 4 + [0] * 2)
    assert describe_alarms(harness) == [("high", 1, end, 1)]


def test_superseded_newest_readings_beyond_a_tighter_limit_do_not_split_the_alarm():
    harness = MonitorHarness(create_rules(10)[:1])
    harness.add_values(0, [7, 7])
    for second in (4, 6, 8):
        harness.add_newest_reading(second, 7)
    harness.add_values(10, [7, 7])
    harness.set_rules(create_rules(5)[:1])
    harness.add_values(2, [7] * 2)
    harness.add_values(4, [7] * 6)
    assert [(each[2], each[3]) for each in describe_alarms(harness)] == [(None, 1)]


def test_tighter_limit_retains_the_end_at_a_superseded_newest_reading():
    harness = MonitorHarness(create_rules(10)[:1])
    harness.add_values(0, [0, 20, 20])
    harness.add_newest_reading(6, 0)
    harness.add_values(12, [20])
    harness.set_rules(create_rules(9.8)[:1])
    harness.add_values(3, [20, 20, 20])
    harness.add_values(6, [0] * 6)
    assert describe_alarms(harness) == [("high", 1, None, 2)]


@pytest.mark.parametrize("has_newest_readings", [False, True])
@pytest.mark.parametrize("persistence_seconds", [0, 5])
@pytest.mark.parametrize(("old_limit", "new_limit"), [(5, 10), (10, 5)])
def test_one_excursion_beyond_two_limits_is_one_occurrence(
    old_limit, new_limit, persistence_seconds, has_newest_readings
):
    """It passes 5 and then 10, and returns. A change on its slope can itself end or begin one."""
    for seed in range(150):
        generator, values = np.random.default_rng(seed), np.zeros(72)
        start, peak_start, peak_end, end = sorted(generator.integers(0, 72, 4))
        values[start:end], values[peak_start:peak_end] = 7, 20
        harness = MonitorHarness(create_rules(old_limit, persistence_seconds)[:1])
        harness.series_starts = {0: 0}
        change_index, newest_second = generator.integers(1, 12), 0
        for index, first in enumerate(generator.permutation(range(0, 72, 6)).tolist()):
            if index == change_index:
                harness.set_rules(create_rules(new_limit, persistence_seconds)[:1])
                slope = range(start, peak_start) if old_limit < new_limit else range(peak_end, end)
                max_count = 1 + (newest_second in slope)
            harness.add_values(first, values[first : first + 6])
            newest_second = max(newest_second, first + 5)
            second = newest_second + int(generator.integers(1, 10))
            if has_newest_readings and second < values.size:
                harness.add_newest_reading(newest_second := second, values[second])
        assert sum(each[3] for each in describe_alarms(harness)) <= max_count, seed


def test_late_excursion_ends_with_the_hours_that_follow_it_beyond_a_tighter_limit():
    harness = MonitorHarness(create_rules(10)[:1])
    harness.add_values(0, [0])
    harness.add_values(100, [7] * 10_000 + [0] * 5000)
    harness.set_rules(create_rules(5)[:1])
    harness.add_values(1, [0] * 89 + [7] * 10)
    assert describe_alarms(harness) == [("high", 90, 10_100, 1)]


def test_late_excursion_continues_no_alarm_that_cleared_hours_before_under_a_tighter_limit():
    harness = MonitorHarness(create_rules(10)[:1])
    harness.add_values(0, [0, 20, 0] + [7] * 9997)
    harness.add_values(10_100, [0])
    harness.set_rules(create_rules(5)[:1])
    harness.add_values(10_000, [7] * 10 + [0] * 90)
    assert describe_alarms(harness) == [("high", 1, 10_010, 2)]
