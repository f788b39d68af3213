"""Alarms equal those of in-order evaluation, under any block order, duplicates and crashes."""

import math
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.alarms.rules import LimitRule, RateOfChangeRule
from rokstad.alarms.triggers import TriggerResolver
from rokstad.codec.quantizer import quantize_values, reconstruct_values
from tests.support.alarms import MonitorHarness
from tests.support.delivery import create_block

# The length of the scenario, in seconds.
DURATION = 60
# The number of sensors.
SENSOR_COUNT = 2
SEEDS = range(60)
LIMITS = LimitRule(name="limits", low=-10, high=10, high_high=20, hysteresis=2)
LEVELS = [0.0, 9.0, 11.0, 15.0, 19.0, 25.0, -9.0, -12.0, math.nan, math.inf]


def evaluate_in_order(trigger, values):
    """Return the fields of `describe_alarm` after one pass over `values`, or None."""
    levels, limit = trigger.compute_level(values).tolist(), trigger.compute_level(trigger.limit)
    # The raising seconds of each occurrence, followed by its end.
    occurrences, seconds = [], []
    for second, level in enumerate(levels):
        if level >= trigger.raise_level:
            seconds.append(second)
        elif level < limit - trigger.hysteresis:
            occurrences, seconds = [*occurrences, (seconds, second)], []
    occurrences = [
        (seconds, end)
        for seconds, end in [*occurrences, (seconds, None)]
        if seconds
        and np.sum(~np.isnan(values[seconds[0] : seconds[-1] + 1])) >= trigger.persistence_seconds
    ]
    if not occurrences:
        return None
    raising = [second for seconds, _ in occurrences for second in seconds]
    (last_seconds, cleared_at), peak_second = occurrences[-1], max(raising, key=levels.__getitem__)
    return len(occurrences), raising[0], last_seconds[0], cleared_at, peak_second


def describe_alarm(alarm):
    times = alarm.started_at, alarm.last_raise.second, alarm.cleared_at, alarm.peak.second
    return alarm.occurrence_count, *times


class RandomRun:
    """Random series, of which `known` holds the seconds that have been stored."""

    def __init__(self, seed, persistence_seconds=0):
        self.generator = generator = np.random.default_rng(seed)
        window = int(generator.integers(1, 25))
        rate_rule = RateOfChangeRule(name="r", max_change=10, window_seconds=window, hysteresis=3)
        rules = [
            replace(rule, persistence_seconds=persistence_seconds) for rule in (LIMITS, rate_rule)
        ]
        self.harness = MonitorHarness(rules, SENSOR_COUNT)
        self.triggers = TriggerResolver(rules).get_triggers(self.harness.sensors[0]).values()
        size = SENSOR_COUNT * DURATION
        levels = generator.choice(LEVELS, size, p=generator.dirichlet([0.4] * len(LEVELS)))
        values = np.repeat(levels, generator.geometric(generator.uniform(0.1, 1), size))[:size]
        self.series = reconstruct_values(quantize_values(values)).reshape(SENSOR_COUNT, DURATION)
        self.known = np.full_like(self.series, np.nan)

    def deliver_blocks(self):
        """Yield after each batch. Two partitions of each series supply overlaps and duplicates."""
        generator, harness = self.generator, self.harness
        ranges = [
            (address, start, end)
            for address in list(range(SENSOR_COUNT)) * 2
            for start, end in pairwise(
                np.unique([0, *generator.integers(0, DURATION, 9), DURATION])
            )
        ]
        for batch in np.array_split(generator.permutation(ranges), generator.integers(10, 40)):
            blocks = []
            for address, start, end in batch.tolist():
                self.known[address, start:end] = self.series[address, start:end]
                blocks.append(create_block(address, start, self.series[address, start:end]))
            if generator.random() < 0.8:
                # A new owner's store may lack earlier blocks until repair has copied them.
                harness.add_blocks(blocks, has_history=generator.random() < 0.8)
            else:
                harness.blocks += blocks
            if generator.random() < 0.3:
                harness.commit_state()
            if generator.random() < 0.2:
                harness.fail_over()
            harness.evaluate_stored_blocks()
            yield

    def describe_alarms(self):
        return {
            (alarm.address, alarm.trigger.condition): describe_alarm(alarm)
            for alarm in self.harness.get_open_alarms()
        }

    def get_signals(self):
        """Yield the key, the trigger and the known compared values of each possible alarm."""
        for address, values in enumerate(self.known):
            for trigger in self.triggers:
                signal = values
                if window := trigger.window_seconds:
                    with np.errstate(invalid="ignore"):
                        signal = np.abs(values - np.r_[[np.nan] * window, values[:-window]])
                yield (address, trigger.condition), trigger, signal


@pytest.mark.parametrize("seed", SEEDS)
def test_alarms_equal_in_order_evaluation_after_every_batch(seed):
    run = RandomRun(seed)
    for _ in run.deliver_blocks():
        actual = run.describe_alarms()
        for key, trigger, signal in run.get_signals():
            assert actual.get(key) == evaluate_in_order(trigger, signal), key
        log = run.harness.state.log
        logged = {event.alarm.id: event.alarm for event in log.get_entries(0, log.next_sequence)}
        for alarm in run.harness.get_open_alarms():
            assert describe_alarm(logged[alarm.id])[:4] == describe_alarm(alarm)[:4]


@pytest.mark.parametrize("seed", SEEDS)
def test_persistent_alarms_equal_in_order_evaluation_once_all_blocks_have_arrived(seed):
    run = RandomRun(seed, persistence_seconds=2 + seed % 9)
    list(run.deliver_blocks())
    for key, trigger, signal in run.get_signals():
        assert run.describe_alarms().get(key) == evaluate_in_order(trigger, signal), key


@pytest.mark.parametrize("seed", SEEDS)
def test_new_rule_applies_to_the_newest_value_and_to_no_other_earlier_reading(seed):
    run = RandomRun(seed)
    harness, rules, batches = run.harness, run.harness.rules, run.deliver_blocks()
    harness.series_starts = {0: 0}
    harness.set_rules([])
    for _ in range(run.generator.integers(1, 8)):
        next(batches)
    is_excluded = np.zeros_like(run.series, dtype=bool)
    for block in harness.blocks:
        is_excluded[block.stream_id, block.start : block.end] = True
    exclusions = {}
    for key, _, signal in run.get_signals():
        newest = np.flatnonzero(~np.isnan(run.known[key[0]]))[-1:]
        exclusions[key] = is_excluded[key[0]].copy()
        exclusions[key][newest] = np.isnan(signal[newest])
    if seed % 2:
        harness.set_rules(rules)
    else:
        harness.commit_state()
        harness.rules = rules
        harness.fail_over()
    harness.commit_state()
    for _ in batches:
        actual = run.describe_alarms()
        for key, trigger, signal in run.get_signals():
            compared = np.where(exclusions[key], np.nan, signal)
            assert actual.get(key) == evaluate_in_order(trigger, compared), key


def test_rule_set_during_backfill_leaves_no_boundary_once_the_gap_is_filled():
    harness = MonitorHarness([])
    harness.series_starts = {0: 100}
    harness.add_values(100, [0, 0])
    harness.add_values(104, [0, 0])
    harness.set_rules([LIMITS])
    assert harness.state.progress.boundaries
    harness.add_values(102, [0, 0])
    assert not harness.state.progress.boundaries


@pytest.mark.parametrize("seed", SEEDS)
def test_each_occurrence_is_raised_once_whenever_alarms_are_acknowledged(seed):
    run = RandomRun(seed)
    harness = run.harness
    for _ in run.deliver_blocks():
        if run.generator.random() < 0.4:
            harness.acknowledge_alarms()
            harness.commit_state()
    harness.commit_state()
    events = harness.state.log.get_committed_events()
    assert len({event.id for event in events}) == len(events)
    assert all(event.alarm.acknowledgement is None for event in events if event.type == "raised")
    for key, trigger, signal in run.get_signals():
        logged = [e for e in events if (e.alarm.address, e.alarm.trigger.condition) == key]
        raised = [event for event in logged if event.type == "raised"]
        if (expected := evaluate_in_order(trigger, signal)) is None:
            assert logged == []
            continue
        occurrence_count, _, _, cleared_at, peak_second = expected
        counts = {event.alarm.id: event.alarm.occurrence_count for event in raised}
        assert sum(counts.values()) == occurrence_count
        assert harness.state.table.is_active(*key) == (cleared_at is None)
        assert all(signal[event.sample.second] == event.sample.value for event in raised)
        visible = [event.alarm for event in logged]
        visible += [alarm for alarm in harness.get_open_alarms() if alarm.id in counts]
        assert signal[peak_second] in {alarm.peak.value for alarm in visible}
