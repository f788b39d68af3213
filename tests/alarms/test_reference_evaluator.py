"""The alarms of a series equal those of an independent pass over its readings in time order."""

import math
import random
from itertools import pairwise

import numpy as np
import pytest

from rokstad.alarms.rules import LimitRule, RateOfChangeRule
from rokstad.codec.quantizer import quantize_values, reconstruct_values
from tests.support.alarms import NOW, MonitorHarness
from tests.support.delivery import create_block

# The length of a series, in seconds.
DURATION = 120
# No level, and no sum of their differences, is within the error bound of a threshold.
LEVELS = [0, 9, 12, 15, 21, 27, -9, -12, 300, -300, math.nan]
VALID_MAX = 100
# (sign, raise level, clear level)
LIMITS = {"high": (1, 10.5, 7.5), "high_high": (1, 22.5, 19.5), "low": (-1, 10.5, 7.5)}


def summarize_levels(levels, raise_level, clear_level, min_count):
    """Return the count, start, last raise, end and peak of `levels`, which are keyed by second."""
    runs, run = [], []
    for second, level in levels.items():
        if level < clear_level:
            runs, run = [*runs, (run, second)], []
        elif run or level >= raise_level:
            run.append(second)
    runs = [
        (run, end)
        for run, end in [*runs, (run, None)]
        if any(levels[second] >= raise_level for second in run[min_count - 1 :])
    ]
    if not runs:
        return None
    peak = max(levels[second] for run, _ in runs for second in run)
    return len(runs), runs[0][0][0], runs[-1][0][0], runs[-1][1], round(peak)


def evaluate_series(samples, interval, window, persistence, replacement_seconds):
    valid = {second: value for second, value in samples.items() if abs(value) <= VALID_MAX}
    changes = {}
    for second, value in valid.items():
        earlier = min(valid, key=lambda each: abs(second - window - each))
        if abs(second - window - earlier) <= interval // 2:
            steps = (
                valid[after] - valid[before]
                for before, after in pairwise(each for each in valid if earlier <= each <= second)
                if any(before < each <= after for each in replacement_seconds)
            )
            changes[second] = abs(value - valid[earlier] - sum(steps))
    min_count = max(math.ceil(persistence / interval), 1)
    magnitudes = {second: abs(value) for second, value in samples.items()}
    results = {
        "rate_of_change": summarize_levels(changes, 10.5, 7.5, min_count),
        "invalid_value": summarize_levels(magnitudes, VALID_MAX, VALID_MAX, 1),
    }
    for condition, (sign, *thresholds) in LIMITS.items():
        levels = {second: sign * value for second, value in valid.items()}
        results[condition] = summarize_levels(levels, *thresholds, min_count)
    return {condition: result for condition, result in results.items() if result}


def summarize_alarms(harness):
    harness.commit_state()
    alarms = sorted(harness.state.table.index_known_alarms().values(), key=lambda a: a.started_at)
    results = {}
    for condition in {alarm.trigger.condition for alarm in alarms}:
        selected = [alarm for alarm in alarms if alarm.trigger.condition == condition]
        assert all(first.cleared_at <= second.started_at for first, second in pairwise(selected))
        results[condition] = (
            sum(alarm.occurrence_count for alarm in selected),
            selected[0].started_at,
            selected[-1].last_raise.second,
            selected[-1].cleared_at,
            round(max(alarm.trigger.compute_level(alarm.peak.value) for alarm in selected)),
        )
    return results


def generate_values(generator, interval):
    values, level = np.full(DURATION, np.nan), 0
    weights, change_rate = [generator.random() ** 3 for _ in LEVELS], generator.uniform(0.1, 1)
    for second in range(0, DURATION, interval):
        if generator.random() < change_rate:
            (level,) = generator.choices(LEVELS, weights)
        values[second + generator.randint(0, interval // 2)] = level
    return reconstruct_values(quantize_values(values))


def check_seed(seed, envelope_rate=0.0):
    generator = random.Random(seed)
    interval = generator.choice([1, 1, 4, 6])
    window = interval * generator.randint(1, 6)
    persistence = generator.choice([0, generator.randint(1, 5 * interval)])
    options = {"hysteresis": 3, "persistence_seconds": persistence}
    rules = [
        LimitRule(name="limits", low=-10.5, high=10.5, high_high=22.5, **options),
        RateOfChangeRule(name="rate", max_change=10.5, window_seconds=window, **options),
    ]
    harness = MonitorHarness(
        rules, interval_seconds=interval, valid_min=-VALID_MAX, valid_max=VALID_MAX
    )
    harness.series_starts[0] = 0
    values = generate_values(generator, interval)
    starts = sorted(generator.sample(range(1, DURATION), generator.choice([0, 0, 1, 2])))
    actions = [generator.choice(["replaced", "reconfigured"]) for _ in starts]
    disorder, acknowledgement_rate = generator.choice([0, 20, 500]), generator.choice([0, 0.4])
    blocks = []
    for address, (first, last) in enumerate(pairwise([0, *starts, DURATION])):
        cuts = {first, last, *(each for each in range(first, last) if generator.random() < 0.15)}
        blocks += [(address, *each) for each in pairwise(sorted(cuts))]
    blocks.sort(key=lambda block: block[1] + generator.uniform(0, disorder))
    newest_seconds = {}
    for address, start, end in blocks:
        while (count := len(harness.sensors)) <= len(starts) and (
            count <= address or generator.random() < 0.1
        ):
            harness.reinstall_sensor(count - 1, starts[count - 1], actions[count - 1])
        second = generator.randrange(start, [*starts, DURATION][address])
        if generator.random() < 0.3 and second > newest_seconds.get(address, -1):
            harness.add_newest_reading(second, values[second], address)
            newest_seconds[address] = second
        if envelope_rate and generator.random() < envelope_rate:
            first = generator.randrange([0, *starts][address], second + 1)
            if not np.isnan(values[first : second + 1]).all():
                harness.add_envelope(first, values[first : second + 1], address)
        newest_seconds[address] = max(newest_seconds.get(address, -1), end)
        block = create_block(address, start, values[start:end])
        if generator.random() < 0.1:
            harness.blocks.append(block)
            harness.fail_over()
        else:
            harness.add_blocks([block])
        harness.monitor.check_timeouts(end, now=NOW)
        if generator.random() < acknowledgement_rate:
            harness.acknowledge_alarms()
        if generator.random() < 0.5:
            harness.commit_state()
    samples = {second: value for second, value in enumerate(values) if not math.isnan(value)}
    replaced = [each for each, action in zip(starts, actions, strict=True) if action == "replaced"]
    expected = evaluate_series(samples, interval, window, persistence, replaced)
    actual = summarize_alarms(harness)
    differences = {
        condition: (actual.get(condition), expected.get(condition))
        for condition in actual | expected
        if actual.get(condition) != expected.get(condition)
    }
    assert not differences, (
        f"{seed=} {interval=} {window=} {persistence=} {starts=} {replaced=} {disorder=} "
        f"{acknowledgement_rate=} {differences=}"
    )


@pytest.mark.parametrize("first_seed", range(0, 400, 50))
def test_alarms_equal_one_pass_in_time_order(first_seed):
    for seed in range(first_seed, first_seed + 50):
        check_seed(seed)


@pytest.mark.parametrize("first_seed", range(0, 400, 50))
def test_envelopes_leave_no_trace_once_their_readings_have_arrived(first_seed):
    for seed in range(first_seed, first_seed + 50):
        check_seed(seed, envelope_rate=0.5)


@pytest.mark.parametrize("seed", [2519, 3411, 4405, 4660, 5474, 6094, 8198])
def test_rare_orders_equal_one_pass_in_time_order(seed):
    check_seed(seed)
