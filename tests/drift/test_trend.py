"""Slow ramps among daily cycles and healthy wander."""

import numpy as np
import pytest

from rokstad.drift.trend import analyze_trends
from tests.support.drift import DailyField, DriftRun, create_sensors

HOUR = 3600


def test_ramps_of_a_tenth_per_hour_are_reported_and_stay_active():
    """They begin on the first day, before the daily cycle of each sensor is known."""
    series, onsets = DailyField(40, 1).generate_series(36 * HOUR), (6 * HOUR, 14 * HOUR, 21 * HOUR)
    for values, onset in zip(series, onsets, strict=False):
        values[onset:] += 0.1 / HOUR * np.arange(len(values) - onset)
    run = DriftRun(create_sensors(40)).feed_series(series)
    assert run.alarms.keys() == run.get_active() == {0, 1, 2}
    for index, onset in enumerate(onsets):
        [(raised, _)] = run.alarms[index]
        assert onset < raised < onset + 24 * HOUR
        assert run.monitor.residuals[index] == pytest.approx(3.6 - 0.1 * onset / HOUR, abs=0.9)


def find_reported_columns(values, first_end=96):
    reported = set()
    for end in range(first_end, len(values) + 1, 4):
        segments, steps = np.zeros(values[:end].shape, np.int64), np.full(values.shape[1], 0.1)
        reported |= analyze_trends(np.arange(end), values[:end], segments, steps).trends.keys()
    return reported


def create_means(wanders):
    """Return three days of 15-minute means of random walks with the given steps per second."""
    walks = np.random.default_rng(1).normal(0, 10 * wanders, (288 * 9, len(wanders))).cumsum(axis=0)
    return walks.reshape(288, 9, -1).mean(axis=1)


@pytest.mark.parametrize("wanders", [np.full(60, 0.01), np.geomspace(0.0005, 0.01, 60)])
def test_wander_is_learned(wanders):
    assert find_reported_columns(create_means(wanders)) == set()


def test_simultaneous_ramps_are_not_learned_as_a_mode_of_the_field():
    values = create_means(np.full(100, 0.001))
    values[150:, :12] += 0.025 * np.arange(138)[:, None]
    assert find_reported_columns(values) == set(range(12))


def test_most_ramps_are_reported_before_they_reach_one_and_a_half():
    """With 95% in time, fewer than 26 of 30 has a probability of 1.6%."""
    values, rng = create_means(np.full(400, 0.001)), np.random.default_rng(2)
    phases = 2 * np.pi * (np.arange(288)[:, None] - rng.uniform(0, 12, 400)) / 96
    values += rng.uniform(2, 8, 400) * np.sin(phases)
    values[-59:, :30] += 0.025 * (np.arange(59)[:, None] + 0.5)
    assert len(find_reported_columns(values, first_end=264) & set(range(30))) >= 26


def test_step_is_reported_across_missing_means():
    values = create_means(np.full(30, 0.001))[:120]
    values[100:, 0] += 3
    values[90:110, :5] = np.nan
    assert find_reported_columns(values) == {0}


def test_daily_cycle_of_a_few_sensors_is_learned():
    values = create_means(np.full(60, 0.001))
    values[:, :5] += 3 * np.sin(2 * np.pi * np.arange(288) / 96)[:, None]
    assert find_reported_columns(values) == set()
