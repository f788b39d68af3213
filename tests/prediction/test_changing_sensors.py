"""A change of correlation gives no wrong reading, and costs bits only while it lasts."""

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.codec.quantizer import STEP, quantize_values
from rokstad.protocol.rates import Mode
from rokstad.protocol.uplink import get_syndrome_size
from tests.support.link import LinkRun, create_values

ONSET, END, ROW_COUNT = 700, 1000, 1900
KINDS = ("step", "small_step", "ramp", "noise", "stuck", "spikes")


def run_with_rising_loss(values):
    run = LinkRun(values)
    for second, loss in ((ONSET, 0.1), (ONSET + 150, 0.15), (END, 0.05)):
        radio = run.run_until(second).field.radio
        radio.settings = replace(radio.settings, loss=loss)
    return run


@pytest.fixture(scope="module")
def run():
    """Each of the first sensors has one of `KINDS`."""
    rng, values = np.random.default_rng(4), create_values(100, ROW_COUNT)
    drifting = values[ONSET:END]
    drifting[:, 0] += 64 * STEP
    drifting[:, 1] += 0.3
    drifting[:, 2] += 0.02 * np.arange(END - ONSET)
    drifting[:, 3] += rng.normal(0, 1, END - ONSET)
    drifting[:, 4] = drifting[0, 4]
    drifting[:, 5] += rng.laplace(0, 12, END - ONSET) * (rng.random(END - ONSET) < 0.05)
    return run_with_rising_loss(values).run_until(ROW_COUNT - 20)


def test_drifting_sensors_meet_the_age_limit(run):
    ages = run.ages[: ROW_COUNT - 120, : len(KINDS)]
    assert ages.min() > 0 and np.percentile(ages, 99) <= 60


@pytest.mark.parametrize("kind", KINDS)
def test_rate_comes_down_after_drift(run, kind):
    blocks = [quantize_values(column.copy()) for column in run.values[-80:-24].T]
    codings = [rate.coding for rate in run.get_sensor_rates()]
    assert codings[KINDS.index(kind)].mode == Mode.SYNDROME
    sizes = list(map(get_syndrome_size, codings, blocks))
    assert sizes[KINDS.index(kind)] <= 1.5 * np.median(sizes[len(KINDS) :])


def test_link_cost_comes_down_after_drift(run):
    assert run.get_bits_per_reading(1600, 1832) <= 1.1 * run.get_bits_per_reading(468, ONSET)


@pytest.fixture(scope="module", params=["replaced_correlation", "independent_noise"])
def whole_link_run(request):
    values = create_values(40, ROW_COUNT)
    if request.param == "replaced_correlation":
        values[ONSET:] = create_values(40, ROW_COUNT - ONSET, seed=9)
    else:
        values[ONSET:END] += np.random.default_rng(5).normal(0, 1, (END - ONSET, 40))
    return run_with_rising_loss(values).run_to_completion()


def test_whole_link_meets_the_age_limit(whole_link_run):
    assert np.percentile(whole_link_run.ages, 99) <= 60


def test_whole_link_cost_comes_down_after_drift(whole_link_run):
    run = whole_link_run
    assert run.get_bits_per_reading(1600, 1832) <= 1.2 * run.get_bits_per_reading(468, ONSET)


def test_isolated_fault_values_cost_few_bits():
    values, rng = create_values(100, 1200), np.random.default_rng(0)
    is_faulty = rng.random(values.shape) < 0.001
    values[is_faulty] = rng.choice([-7999, np.inf, 1e300], is_faulty.sum())
    run = LinkRun(values).run_until(1180)
    assert run.get_bits_per_reading(844, 1180) < 4
