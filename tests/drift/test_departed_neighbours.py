"""Verdicts on a sensor whose closest neighbours depart like it."""

import numpy as np
import pytest

from tests.support.drift import DriftRun, create_sensors

SENSORS = create_sensors(40)
DURATION = 5400


def create_series(local_amplitude=0.0):
    """Return a smooth field. Sensors 0 to 2 share a factor of `local_amplitude`."""
    seconds = np.arange(DURATION)
    noise = np.random.default_rng(1).normal(0, 0.04, (len(SENSORS), DURATION))
    series = 5 * np.sin(seconds / 300) + noise
    series[:3] += local_amplitude * np.sin(seconds / 17)
    return series


@pytest.mark.parametrize("step", [0, 1, 5])
def test_sensors_that_were_silent_together_do_not_mask_their_steps(step):
    series = create_series()
    series[:3, 2000:3700] = np.nan
    series[:3, 3700:] += step
    run = DriftRun(SENSORS).feed_series(series)
    assert run.alarms.keys() == run.get_active() == ({0, 1, 2} if step else set())


def test_departure_outlasts_equal_steps_of_its_neighbours_and_ends_at_its_return():
    series = create_series(local_amplitude=0.3)
    for index, onset in enumerate([2000, 2400, 2800]):
        series[index, onset:4500] += 2
    run = DriftRun(SENSORS).feed_series(series)
    assert run.alarms.keys() == {0, 1, 2}
    for [(_, cleared)] in run.alarms.values():
        assert 4500 < cleared <= 5000
