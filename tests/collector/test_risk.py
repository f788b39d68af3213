"""The bound on undetected errors: its enforcement, and its validation with shortened tags."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.codec.tags import MIN_TAG_BITS
from rokstad.collector.risk import RISK_PER_READING, RISK_UNIT, RiskBudget
from rokstad.formats.scenario import RadioSettings
from rokstad.protocol.rates import Mode
from tests.support.link import LinkRun, create_values
from tests.support.short_tags import count_undetected_errors

OVERDRAFT_SECONDS = 4 * 3600


def test_exhausted_budget_refuses_tests_and_is_inherited():
    budget, test_count = RiskBudget(300, 58, None), 0
    while budget.can_test(32):
        budget.record_test(Mode.SYNDROME, 32, is_match=False)
        test_count += 1
        assert test_count * 2.0**-32 <= 300 * OVERDRAFT_SECONDS * RISK_PER_READING
    successor = RiskBudget(300, 58, budget.save_if_changed())
    assert not successor.can_test(32)
    successor.accrue_allowance(200 * 300)
    assert successor.can_test(32)


@pytest.mark.parametrize("sensor_count", [1, 3, 300])
@pytest.mark.parametrize("block_length", [4, 58, 598])
@pytest.mark.parametrize("mode", Mode)
def test_chosen_tag_length_is_affordable(sensor_count, block_length, mode):
    budget = RiskBudget(sensor_count, block_length, None)
    for _ in range(500):
        tag_bits = budget.get_tag_bits(mode)
        assert tag_bits >= MIN_TAG_BITS and budget.can_test(tag_bits)
        budget.record_test(mode, tag_bits, is_match=False)
        budget.accrue_allowance(sensor_count)


def test_retired_installations_earn_no_allowance():
    run = LinkRun(create_values(10, 10))
    sensors = [replace(each, valid_until=run.start) for each in run.config.sensors[:6]]
    run.config = replace(run.config, sensors=(*sensors, *run.config.sensors[6:]))
    run.start_collector(run.epoch)
    for second in range(run.start + 1, run.start + 1001):
        run.collector.advance(second, [])
    assert 0.8 < run.collector._risk.balance / (4 * 1000 * RISK_PER_READING) <= 1


def test_single_sensor_has_no_packet_refused():
    run = LinkRun(np.random.default_rng(1).standard_cauchy((900, 1)).cumsum(axis=0))
    assert run.run_to_completion().counters["refused_short_tags"] == 0


def test_corruption_stays_within_the_budget():
    run = LinkRun(create_values(20, 600), radio=RadioSettings(corrupt=0.4)).run_to_completion()
    assert run.counters["wrong_candidates"] > 50
    limit = 20 * (run.elapsed_seconds + OVERDRAFT_SECONDS) * RISK_PER_READING
    assert run.counters["risk_units"] * RISK_UNIT <= limit


@pytest.mark.parametrize(
    ("mode", "effective_bits", "trial_count"),
    [(Mode.SYNDROME, 8, 4000), (Mode.SELF_CONTAINED, 8, 6000), (Mode.SELF_CONTAINED, 10, 22_000)],
)
def test_undetected_errors_match_the_counted_candidates(mode, effective_bits, trial_count):
    undetected_count, expected = count_undetected_errors(mode, effective_bits, trial_count)
    assert expected > 20
    assert abs(undetected_count - expected) <= 3.5 * math.sqrt(expected)
