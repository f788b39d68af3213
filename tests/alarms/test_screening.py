"""The shortcuts for normal readings change no event, whatever state the monitor is in."""

import math
import random

import numpy as np
import pytest

from rokstad.alarms.recent_extremes import RecentExtremes
from rokstad.alarms.rules import DEFAULT_RULES, LimitRule, RateOfChangeRule
from tests.support.alarms import NOW, MonitorHarness
from tests.support.delivery import create_block

LEVELS = [0, 7.8, 7.9, 8, 8.1, 10, -10, -9.6, 99.9, 100.2, -7999, 1e30, math.nan]


@pytest.mark.parametrize("seed", range(100))
def test_screened_block_causes_no_event(seed):
    rng = random.Random(seed)
    rule = LimitRule(name="r", low=-10, high=10, hysteresis=2, persistence_seconds=seed % 2 * 3)
    rate_rule = RateOfChangeRule(name="c", max_change=8.1, window_seconds=rng.randint(1, 9))
    harness = MonitorHarness([*DEFAULT_RULES, rule, rate_rule][: 5 - seed // 50], valid_max=100)
    starts = sorted(range(0, 400, 4), key=lambda each: each + rng.uniform(0, seed % 3 * 20))
    passed_count = 0
    for start in starts:
        block = create_block(
            0, start, [rng.choice(LEVELS) if rng.random() < 0.1 else 0 for _ in range(4)]
        )
        has_passed = not harness.monitor.create_screen().may_cause_event([block])
        sequence = harness.state.log.next_sequence
        harness.add_blocks([block])
        assert not has_passed or harness.state.log.next_sequence == sequence
        harness.monitor.check_timeouts(start + 4, now=NOW)
        passed_count += has_passed
    assert seed % 3 or passed_count > 10


@pytest.mark.parametrize("seed", range(30))
def test_steady_blocks_give_the_events_of_their_stored_readings(monkeypatch, seed):
    def list_events():
        rng = np.random.default_rng(seed)
        rule = RateOfChangeRule(
            name="c", max_change=3, window_seconds=1 + seed, hysteresis=seed % 2,
            persistence_seconds=seed % 3 * 2,
        )  # fmt: skip
        harness, scales = MonitorHarness([rule]), np.linspace(0, 3 / (1 + seed) ** 0.5, 2000)
        values = rng.normal(0, scales).cumsum()
        values[rng.random(2000) < 0.02] = math.nan
        for start in sorted(range(0, 2000, 5), key=lambda each: each + 20 * (rng.random() < 0.03)):
            harness.add_values(start, values[start : start + 5])
        return harness.state.log.take_new_entries(0)

    results, is_steady = [], RecentExtremes.is_steady

    def record_result(*arguments):
        results.append(is_steady(*arguments))
        return results[-1]

    monkeypatch.setattr(RecentExtremes, "is_steady", record_result)
    events = list_events()
    monkeypatch.setattr(RecentExtremes, "is_steady", lambda *_: False)
    assert events and any(results) and events == list_events()
