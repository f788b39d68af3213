"""Sudden departures: what is reported, how soon, and for how long."""

from pathlib import Path

import numpy as np
import pytest
from scipy.signal import lfilter

from rokstad.drift.state import Acceptance
from rokstad.formats.scenario import load_scenario
from rokstad.simulation.synthetic.faults import apply_drift
from rokstad.simulation.synthetic.settings import DriftKind
from tests.support.drift import LINK, START, DailyField, DriftRun, create_sensors

ONSET = 1500
KINDS = [*DriftKind, "small_step"]
ACCEPTANCE = Acceptance("kari", 1.0, "recalibrated")
RECORDINGS = sorted(Path(__file__).parents[3].glob("shared/data/*/scenario.toml"))


def create_series(count, duration, seed=1):
    return DailyField(count, seed, amplitude=1.0).generate_series(duration)


def run_series(series, **fields):
    return DriftRun(create_sensors(len(series), **fields)).feed_series(series)


@pytest.fixture(scope="module")
def run():
    """Each of the first sensors has one of `KINDS` for two hours."""
    series, rng = create_series(60, ONSET + 8100), np.random.default_rng(1)
    for index, kind in enumerate(DriftKind):
        apply_drift(series[index, ONSET : ONSET + 7200], kind, rng)
    series[len(DriftKind), ONSET : ONSET + 7200] += 0.5
    return run_series(series)


@pytest.mark.parametrize("kind", KINDS)
def test_alarm_is_raised_within_three_minutes_and_lasts_as_long_as_the_departure(run, kind):
    [(raised, cleared)] = run.alarms[KINDS.index(kind)]
    assert ONSET < raised <= ONSET + 180
    assert cleared > ONSET + 7200


def test_healthy_neighbours_are_not_reported(run):
    assert run.alarms.keys() == set(range(len(KINDS)))


def test_score_and_residual_follow_a_failing_seal():
    series = create_series(30, 5400)
    series[0, ONSET:] -= 0.015 * np.arange(5400 - ONSET)
    monitor = run_series(series).monitor
    assert monitor.residuals[0] == pytest.approx(-58, abs=2)
    assert monitor.get_score(0) > 1000 and monitor.get_score(1) < 5
    assert monitor.departures[0].start - START == pytest.approx(ONSET, abs=20)


def test_accepted_behaviour_is_the_reference_of_the_next_departure():
    series = create_series(30, 12_000)
    series[0, ONSET:] += 5
    series[0, 11_000:] += 1
    run = run_series(series[:, :2000])
    assert run.monitor.accept_departures({0}, ACCEPTANCE, is_link_wide_only=True) == []
    [accepted] = run.monitor.accept_departures({0, 1}, ACCEPTANCE, is_link_wide_only=False)
    assert (accepted.address, accepted.acceptance) == (0, ACCEPTANCE)
    run.feed_series(series[:, 2000:])
    [(_, cleared), (raised, _)] = run.alarms.pop(0)
    assert cleared == 2001 and 11_000 < raised <= 11_180 and not run.alarms
    assert run.monitor.residuals[0] == pytest.approx(1, abs=0.2)


@pytest.mark.parametrize("change", ["third", "all_differently", "all_alike", "correlation"])
def test_link_wide_change_raises_one_alarm_and_hides_no_later_departure(change):
    series, rng = create_series(60, 5400), np.random.default_rng(2)
    if change == "correlation":
        series[:, ONSET:] = create_series(60, 5400 - ONSET, seed=2)
    else:
        shifts = np.full(60, 30.0) if change == "all_alike" else rng.normal(0, 3, 60)
        series[:, ONSET:] += (shifts * (np.arange(60) < (20 if change == "third" else 60)))[:, None]
    series[3, 4500:] += 2
    run = run_series(series[:, :5000])
    assert run.alarms.keys() == run.get_active() == {LINK, 3}
    assert ONSET < run.alarms[LINK][0][0] <= ONSET + 180 and run.alarms[3][0][0] > 4500
    run.monitor.accept_departures(range(60), ACCEPTANCE, is_link_wide_only=True)
    assert run.feed_series(series[:, 5000:]).get_active() == {3} and len(run.alarms[LINK]) == 1


def test_link_wide_change_that_is_accepted_at_once_stays_accepted():
    series = create_series(60, 3000)
    series[:, ONSET:] += np.random.default_rng(2).normal(0, 3, (60, 1))
    run = run_series(series[:, : ONSET + 150])
    assert run.monitor.accept_departures(range(60), ACCEPTANCE, is_link_wide_only=True)
    run.feed_series(series[:, ONSET + 150 :])
    assert not run.get_active() and list(map(len, run.alarms.values())) == [1]


def test_link_alarm_clears_after_shaking():
    series = create_series(60, 3000)
    series[:, ONSET : ONSET + 120] += np.random.default_rng(3).normal(0, 5, (60, 120))
    run = run_series(series)
    assert run.alarms.keys() == {LINK} and not run.get_active()


@pytest.mark.parametrize("seed", range(4))
def test_sensors_that_shaking_has_displaced_get_their_own_alarms(seed):
    series, displaced = create_series(120, 3000, seed=seed), [5, 17, 60, 119]
    series[:, ONSET : ONSET + 120] += np.random.default_rng(seed).normal(0, 5, (120, 120))
    series[displaced, ONSET:] += np.array([[3], [-2], [1], [-8]])
    run = run_series(series)
    assert run.alarms.keys() == {LINK, *displaced} and run.get_active() == {*displaced}
    assert all(run.alarms[each][0][0] <= ONSET + 120 + 700 for each in displaced)


def test_isolated_fault_values_are_not_drift():
    series, rng = create_series(100, 1800), np.random.default_rng(0)
    is_faulty = rng.random(series.shape) < 0.0005
    series[is_faulty] = rng.choice([-7999, np.inf, 1e300], is_faulty.sum())
    series[0, ONSET:] += 1
    assert run_series(series).alarms.keys() == {0}


def test_garbage_is_blamed_on_its_own_sensors():
    series = create_series(40, 2400)
    series[:2, ONSET:] = np.random.default_rng(0).normal(0, 1e12, (2, 900))
    assert run_series(series).alarms.keys() == {0, 1}


def test_thermal_lag_is_not_drift():
    rng = np.random.default_rng(2)
    surface = lfilter([1], [1, -0.998], rng.normal(0, 0.12, 3600))
    poles = np.exp(-1 / rng.uniform(1, 180, 60))
    series = np.array([lfilter([1 - pole], [1, -pole], surface) for pole in poles])
    assert len(run_series(series + rng.normal(0, 0.015, series.shape)).alarms) <= 2


@pytest.mark.parametrize("count", [1, 2, 3, 4, 5, 8])
def test_step_in_a_small_group_is_blamed_on_its_sensor(count):
    series = create_series(count, 5400)
    series[0, ONSET:] += 20
    run = run_series(series)
    assert run.alarms.keys() == run.get_active() == {0}


@pytest.mark.parametrize("error_bound", [5e-12, 5e8])
def test_verdicts_scale_with_the_error_bound(error_bound):
    series = create_series(20, 2000)
    series[0, ONSET:] += 0.5
    run = run_series(series * (error_bound / 0.05), error_bound=error_bound)
    assert run.alarms.keys() == {0}


def test_sensors_that_sample_once_a_minute():
    series = create_series(12, 7200)
    series[0, 6000:] += 2
    series[:, np.arange(7200) % 60 > 0] = np.nan
    alarms = run_series(series, interval_seconds=60).alarms
    assert alarms.keys() == {0} and alarms[0][0][0] <= 6000 + 4 * 60


@pytest.mark.parametrize("path", RECORDINGS, ids=lambda path: path.parent.name)
def test_recording_raises_at_most_five_alarms(path):
    scenario = load_scenario(path)
    run = DriftRun(scenario.sensors)
    for chunk in scenario.iterate_readings([sensor.sensor_id for sensor in scenario.sensors]):
        run.feed_series(chunk.T.copy())
    assert sum(map(len, run.alarms.values())) <= 5
