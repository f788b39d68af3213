"""No readings make the monitor raise an exception, which would stop every owner of the link."""

import numpy as np
import pytest

from rokstad.drift.state import Acceptance
from tests.faults.workload import _generate_samples
from tests.support.drift import DailyField, DriftRun, create_sensors, fail_over

INTERVAL = 300


def corrupt_samples(samples, rng):
    """Replace a random part of [sensors, samples] by one of several extreme behaviours."""
    start, end = np.sort(
        rng.choice([0, samples.shape[1], *rng.integers(samples.shape[1], size=4)], 2)
    )
    part = samples[rng.integers(len(samples)) :][: rng.integers(1, 2 * len(samples)), start:end]
    part[:] = (
        np.nan,
        np.inf,
        0.0,
        part[:1],
        part + 9e7,
        rng.normal(0, 1e300, part.shape),
        rng.normal(0, 3e7, part.shape[1]) * rng.normal(size=(len(part), 1)),
        np.where(rng.random(part.shape) < 0.6, np.nan, part),
    )[rng.integers(8)]


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("seed", range(12))
def test_extreme_readings_give_finite_verdicts(seed):
    rng = np.random.default_rng(seed)
    count = int(rng.choice([1, 2, 3, 4, 6, 12]))
    samples = DailyField(count, seed).generate_series(240)
    for _ in range(rng.integers(1, 6)):
        corrupt_samples(samples, rng)
    run = DriftRun(create_sensors(count, interval_seconds=INTERVAL), block_seconds=3 * INTERVAL)
    for part in np.split(samples, 4, axis=1):
        series = np.full((count, part.shape[1] * INTERVAL), np.nan)
        series[:, ::INTERVAL] = part
        monitor = run.feed_series(series).monitor
        for address in range(count):
            assert np.isfinite(monitor.get_score(address) or 0.0)
            if reference := monitor.get_reference(address):
                assert np.isfinite(
                    [reference.compute_tolerance(), *reference.compute_weights()]
                ).all()
        if rng.random() < 0.3:
            monitor.accept_departures(range(count), Acceptance("", 0.0), is_link_wide_only=False)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("count", [20, 60, 150])
def test_huge_samples_neither_overflow_nor_hide_a_step(count, seed):
    rng = np.random.default_rng(seed)
    series = _generate_samples(rng, rng.uniform(0, 100, count), 2400)
    series[0, 2100:] += 1000
    run = DriftRun(create_sensors(count))
    ticks = run.create_ticks(series)
    for second in (600, 1500, 2400):
        fail_over(run.feed_ticks(ticks[run.second : second]), ticks)
    assert 0 in {each.address for each in run.monitor.departures if each.end is None}
