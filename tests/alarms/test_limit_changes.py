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


def evaluate_random_series(seed, limit, interval_seconds, has_replacement):
    """Deliver 12 blocks in random order, and set `limit` before one of them."""
    generator = np.random.default_rng(seed)
    values = np.repeat(generator.choice([-20.0, 0, 20, 20], 8), 9)
    values[np.arange(values.size) % interval_seconds > 0] = math.nan
    harness = MonitorHarness(create_rules(10), interval_seconds=interval_seconds)
    harness.series_starts = {0: 0}
    if has_replacement:
        harness.series_starts[1] = 36
        harness.reinstall_sensor(0, 36)
    change_index = generator.integers(2, 12)
    for index, start in enumerate(generator.permutation(range(0, values.size, 6)).tolist()):
        if index == change_index and seed % 2:
            harness.set_rules(create_rules(limit))
        elif index == change_index:
            harness.commit_state()
            harness.rules = create_rules(limit)
            harness.fail_over()
        harness.add_values(start, values[start : start + 6], int(has_replacement and start >= 36))
    return [each for each in describe_alarms(harness) if each[0] != "rate_of_change"]


@pytest.mark.parametrize("has_replacement", [False, True])
@pytest.mark.parametrize("interval_seconds", [1, 3])
@pytest.mark.parametrize("limit", [8, 12])
def test_equivalent_limit_changes_no_occurrence(limit, interval_seconds, has_replacement):
    for seed in range(40):
        expected = evaluate_random_series(seed, 10, interval_seconds, has_replacement)
        actual = evaluate_random_series(seed, limit, interval_seconds, has_replacement)
        assert actual == expected, seed


@pytest.mark.parametrize("limit", [8, 12])
def test_changed_maximum_change_continues_its_occurrence(limit):
    harness, values = MonitorHarness(create_rules(10)[1:]), np.minimum(np.arange(40), 20) * 5
    harness.add_values(0, values[:10])
    harness.add_values(30, values[30:])
    harness.set_rules(create_rules(limit)[1:])
    harness.add_values(10, values[10:30])
    assert [(each[1], each[3]) for each in describe_alarms(harness)] == [(4, 1)]


@pytest.mark.parametrize(
    "persistence_seconds",
    [
        0,
        pytest.param(
            3, marks=pytest.mark.xfail(strict=True, reason="N220: a changed limit drops the runs")
        ),
    ],
)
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


@pytest.mark.xfail(strict=True, reason="N251: the value of a superseded newest reading is unknown")
def test_tighter_limit_retains_the_end_at_a_superseded_newest_reading():
    harness = MonitorHarness(create_rules(10)[:1])
    harness.add_values(0, [0, 20, 20])
    harness.add_newest_reading(6, 0)
    harness.add_values(12, [20])
    harness.set_rules(create_rules(9.8)[:1])
    harness.add_values(3, [20, 20, 20])
    harness.add_values(6, [0] * 6)
    assert describe_alarms(harness) == [("high", 1, None, 2)]
