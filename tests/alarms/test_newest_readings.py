"""Newest readings raise and clear alarms ahead of a backlog, and leave no ranges behind."""

import numpy as np
import pytest

from rokstad.alarms.rules import RateOfChangeRule
from tests.alarms.test_arrival_order import (
    DURATION,
    LIMITS,
    SEEDS,
    SENSOR_COUNT,
    RandomRun,
    evaluate_in_order,
)
from tests.support.alarms import MonitorHarness


def test_checkpoint_keeps_only_the_newest_readings_that_changed_an_alarm():
    rate_rule = RateOfChangeRule(name="r", max_change=50, window_seconds=40_000)
    harness = MonitorHarness([LIMITS, rate_rule])
    harness.add_values(0, [0] * 40_000)
    for second in range(41_000, 71_000, 100):
        harness.add_newest_reading(second, 11 if 50_000 <= second < 60_000 else 0)
    assert harness.get_events() == [("raised", "high"), ("cleared", "high")]
    progress = harness.state.progress
    assert [start for start, _ in progress.evaluated[0]] == [0, 50_000, 60_000, 70_900]
    assert progress.compared[0].ranges == [(70_900, 70_901)]


@pytest.mark.parametrize("seed", SEEDS)
def test_alarms_equal_in_order_evaluation_once_the_backlog_has_arrived(seed):
    run = RandomRun(seed, persistence_seconds=seed % 3 * 2)
    newest_seconds = np.unique(run.generator.integers(10, DURATION, 12)).tolist()
    for start in range(0, DURATION, 2):
        for address in range(SENSOR_COUNT):
            for second in newest_seconds[start // 2 :][:1]:
                run.harness.add_newest_reading(second, run.series[address, second], address)
            run.harness.add_values(start, run.series[address, start : start + 2], address)
    run.known = run.series
    for key, trigger, signal in run.get_signals():
        assert run.describe_alarms().get(key) == evaluate_in_order(trigger, signal), key
