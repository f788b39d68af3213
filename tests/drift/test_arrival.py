"""Verdicts under outages, late and repeated blocks, and changes of the owner."""

import numpy as np
import pytest

from rokstad.drift.monitor import DriftMonitor
from rokstad.drift.state import Acceptance
from tests.support.delivery import create_block
from tests.support.drift import START, DailyField, DriftRun, create_sensors, fail_over

SENSORS = create_sensors(20)


def create_series(duration, amplitude=1.0):
    return DailyField(len(SENSORS), 3, amplitude=amplitude).generate_series(duration)


@pytest.mark.parametrize("order", ["newest_first", "oldest_first", "never"])
@pytest.mark.parametrize(
    ("duration", "amplitude", "shift"), [(120, 5, 1), (1200, 0.5, 1), (4 * 3600, 20, 200)]
)
def test_outage_raises_no_alarm_but_a_shift_within_it_does(duration, amplitude, shift, order):
    run, start = DriftRun(SENSORS), 900
    series = create_series(start + duration + 2400, amplitude)
    series[0, start + duration // 2 :] += shift
    ticks = run.create_ticks(series)
    backlog, live = ticks[start : start + duration], ticks[start + duration :]
    speed = 1 + duration // 1000
    if order == "oldest_first":
        backlog, live, speed = backlog + live, [[] for _ in live], speed + 1
    for index, blocks in enumerate(backlog if order != "never" else ()):
        live[index // speed] += blocks
    run.feed_ticks(ticks[:start] + [[]] * duration + live)
    assert run.alarms.keys() == run.get_active() == {0}


def test_silent_sensors_are_not_reported_and_delay_no_verdict():
    run, series = DriftRun(SENSORS), create_series(9000)
    series[0, 3000:] += 1
    ticks = run.create_ticks(series)
    for blocks in ticks[1200:7800]:
        blocks[:] = [block for block in blocks if block.stream_id < 8]
    run.feed_ticks(ticks)
    assert run.alarms.keys() == {0} and run.alarms[0][0][0] <= 3180


def test_long_late_repeated_and_isolated_blocks():
    run, series = DriftRun(SENSORS, block_seconds=300), create_series(4200)
    series[0, 2400:] += 1
    ticks, rng = [[] for _ in range(4800)], np.random.default_rng(1)
    for second, blocks in enumerate(run.create_ticks(series)):
        for delay in rng.integers(400, size=2):
            ticks[second + delay] += blocks
        if second % 7 == 0:
            address = second % len(SENSORS)
            ticks[second].append(create_block(address, START + second, [series[address, second]]))
    run.feed_ticks(ticks)
    assert run.alarms.keys() == run.get_active() == {0}


@pytest.mark.parametrize("first_failover", [1490, 1530, 1700])
def test_departure_keeps_its_reference_through_failovers(first_failover):
    run, series = DriftRun(SENSORS), create_series(7200)
    series[0, 1500:6000] += 3
    ticks = run.create_ticks(series)
    for second in (first_failover, 5000, 6100, 6600, 7200):
        fail_over(run.feed_ticks(ticks[run.second : second]), ticks)
    [(raised, cleared)] = run.alarms.pop(0)
    assert 1500 < raised <= 1680 and 6000 < cleared <= 6500 and not run.alarms


@pytest.mark.parametrize("count", [1, 10])
def test_acceptance_survives_a_failover(count):
    run, series = DriftRun(SENSORS), create_series(3600)
    series[:count, 1500:] += 3 + np.arange(count)[:, None]
    ticks = run.create_ticks(series)
    run.feed_ticks(ticks[:1700])
    run.monitor.accept_departures(range(20), Acceptance("kari", 1.0), is_link_wide_only=False)
    fail_over(run, ticks)
    assert not run.feed_ticks(ticks[1700:]).get_active()
    assert list(map(len, run.alarms.values())) == [1]


def test_missing_ranges_are_those_not_received():
    run = DriftRun(SENSORS)
    ticks = run.create_ticks(create_series(600))
    blocks = [block for blocks in ticks for block in blocks if block.stream_id == 0]
    run.feed_ticks([[block for block in each if block is not blocks[3]] for each in ticks])
    run.monitor.evaluate_blocks()
    missing = run.monitor.find_missing_ranges({0: [(START, blocks[-1].end)]})
    assert missing == [(0, blocks[3].start, blocks[3].end)]
    archive = {0: [(START - 1000 * 86_400, START)]}
    assert DriftMonitor(SENSORS).find_missing_ranges(archive) == [(0, START - 7 * 86_400, START)]


def test_slow_ramp_is_reported_although_the_owner_keeps_changing():
    run, series = DriftRun(SENSORS), create_series(12 * 3600, amplitude=0.0)
    series[0, 4 * 3600 :] += 0.25 / 3600 * np.arange(8 * 3600)
    ticks = run.create_ticks(series)
    for hours in (5, 7, 9, 12):
        fail_over(run.feed_ticks(ticks[run.second : hours * 3600]), ticks)
    assert run.alarms.keys() == run.get_active() == {0}
