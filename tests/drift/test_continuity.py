"""Verdicts across a sensor's own outages and returns, and across changes of its device."""

from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import quantize_values
from rokstad.drift.installations import list_comparable_addresses
from rokstad.drift.monitor import DriftMonitor
from rokstad.drift.reference import Reference
from rokstad.drift.state import Acceptance
from rokstad.protocol.inventory import Change
from rokstad.protocol.records import Block
from tests.support.drift import START, DailyField, DriftRun, create_sensors, fail_over

COUNT = 12
SENSORS = create_sensors(COUNT)


def create_series(duration, seed=3):
    return DailyField(COUNT, seed, amplitude=1.0).generate_series(duration)


def run_ticks(sensors, ticks, failovers=()):
    """The inventory changes from `SENSORS` to `sensors` at the first failover, if there is one."""
    run = DriftRun(sensors)
    if failovers:
        run.monitor = DriftMonitor(SENSORS)
    for second in failovers:
        fail_over(run.feed_ticks(ticks[run.second : second]), ticks)
    return run.feed_ticks(ticks[run.second :])


def delay_blocks(ticks, start, end, order):
    """Give sensor 0 a radio outage in the seconds `[start, end)`."""
    stop = end + 200 if order == "oldest_first" else end
    backlog = [block for blocks in ticks[start:stop] for block in blocks if block.stream_id == 0]
    for blocks in ticks[start:stop]:
        blocks[:] = [block for block in blocks if block.stream_id]
    for index, block in enumerate(backlog if order != "never" else ()):
        delay = {"at_once": 0, "oldest_first": index, "newest_first": 300 - index}[order]
        ticks[end + delay].append(block)


def change_devices(series, indices, second, action, **fields):
    """Return the inventory and the ticks of a link whose sensors `indices` change at `second`."""
    sensors, successors = list(SENSORS), {}
    for index in indices:
        sensors[index] = replace(SENSORS[index], valid_until=START + second)
        if action != "retired":
            successors[index] = len(sensors)
            fields |= {"valid_from": START + second, "changes": (Change(action, "kari", 0),)}
            sensors.append(replace(SENSORS[index], address=len(sensors), **fields))
    ticks = [[] for _ in range(series.shape[1])]
    for index in range(COUNT):
        edges = sorted({0, second, *range(index * 37 % 56, len(ticks), 56)})
        for start, end in pairwise(edges):
            address = successors.get(index) if index in indices and start >= second else index
            if address is not None and end <= len(ticks):
                symbols = quantize_values(series[index, start:end], sensors[address].error_bound)
                block = Block(address, START + start, START + end, pack_symbols(symbols))
                ticks[end - 1].append(block)
    return sensors, ticks


@pytest.mark.parametrize("failovers", [(), (2500, 3590, 3650)])
@pytest.mark.parametrize("order", ["never", "at_once", "oldest_first", "newest_first"])
@pytest.mark.parametrize("start", [1200, 2700])
def test_step_within_a_sensors_own_outage_is_reported(start, order, failovers):
    series = create_series(5400)
    series[0, 3000:] += 2
    ticks = DriftRun(SENSORS).create_ticks(series)
    delay_blocks(ticks, start, 3600, order)
    run = run_ticks(SENSORS, ticks, failovers)
    assert run.alarms.keys() == run.get_active() == {0} and len(run.alarms[0]) == 1
    assert run.monitor.residuals[0] == pytest.approx(2, abs=0.5)


@pytest.mark.parametrize("shift", [0, 5])
@pytest.mark.parametrize("seed", range(3))
def test_reference_outlasts_hours_without_samples_and_failovers(seed, shift):
    series = create_series(12_000, seed)
    series[0, 1200:9000] = np.nan
    series[0, 9000:] += shift
    run = run_ticks(SENSORS, DriftRun(SENSORS).create_ticks(series), (2700, 6000, 9020))
    assert run.alarms.keys() == run.get_active() == ({0} if shift else set())


@pytest.mark.parametrize("failovers", [(), (4100,)])
@pytest.mark.parametrize("onset", [4050, 4200, 4400, 4700])
def test_step_soon_after_a_return_is_reported(onset, failovers):
    series = create_series(6000)
    series[0, 1200:3600] += 3
    series[0, onset:] += 1
    run = run_ticks(SENSORS, DriftRun(SENSORS).create_ticks(series), failovers)
    assert run.alarms.keys() == run.get_active() == {0}
    assert onset < run.alarms[0][1][0] <= onset + 180


@pytest.mark.parametrize("action", ["reconfigured", "replaced"])
def test_departure_lasts_through_a_change_of_device_until_the_return(action):
    series = create_series(4200)
    series[0, 1200:3000] += 3
    run = run_ticks(*change_devices(series, [0], 1605, action), (1605, 2500))
    [(raised, cleared)] = run.alarms.pop(0)
    assert 1200 < raised <= 1380 and 3000 < cleared <= 3500 and not run.alarms


@pytest.mark.parametrize("action", ["reconfigured", "replaced", "retired"])
def test_departure_ends_after_most_neighbours_have_changed(action):
    series = create_series(4200)
    series[0, 1200:3000] += 3
    if action == "replaced":
        series[3:, 1605:] += 3
    run = run_ticks(*change_devices(series, range(3, COUNT), 1605, action), (1605,))
    [(_, cleared)] = run.alarms.pop(0)
    assert 3000 < cleared <= 3500 and not run.alarms


def test_step_at_a_reconfiguration_is_reported():
    series = create_series(3000)
    series[0, 1605:] += 1
    run = run_ticks(*change_devices(series, [0, 1], 1605, "reconfigured"), (1605,))
    assert run.alarms.keys() == run.get_active() == {0}


@pytest.mark.parametrize("count", [1, COUNT])
def test_offset_of_a_replacing_device_is_learned(count):
    series = DailyField(COUNT, 3, amplitude=0.0).generate_series(18_000)
    series[:count, 10_805:] += 2 + np.arange(count)[:, None]
    series[0, 17_000:] += 1
    run = run_ticks(*change_devices(series, range(count), 10_805, "replaced"))
    [(raised, _)] = run.alarms.pop(0)
    assert 17_000 < raised <= 17_180 and not run.alarms


@pytest.mark.parametrize("has_moved", [False, True])
def test_departure_lasts_until_a_scheduled_retirement_but_outlasts_a_move(has_moved):
    series = create_series(6000)
    series[0, 1200:] += 3
    sensors, ticks = change_devices(series, [0], 3000, "retired")
    run = DriftRun(sensors)
    for second, is_active in (2999, True), (3000, has_moved), (5900, has_moved):
        run.feed_ticks(ticks[run.second : second])
        run.monitor.drop_retired_sensors(START + second, lambda _: has_moved)
        assert run.feed_ticks([ticks[second]]).get_active() == ({0} if is_active else set())
    run.monitor.accept_departures([0], Acceptance("kari", 1.0), is_link_wide_only=False)
    assert not run.feed_ticks(ticks[run.second :]).get_active()


@pytest.mark.parametrize("failover", [4790, 4830])
def test_step_while_the_whole_link_had_no_samples_survives_a_failover(failover):
    series = create_series(6000)
    series[:, 1500:4800] = np.nan
    series[0, 4800:] += 5
    run = run_ticks(SENSORS, DriftRun(SENSORS).create_ticks(series), (failover,))
    assert run.alarms.keys() == run.get_active() == {0}


@pytest.mark.parametrize("error_bound", [0.001, 1.0])
def test_rounding_to_another_error_bound_is_no_departure(error_bound):
    series = DailyField(COUNT, 3, amplitude=0.0, motion=0.0, noise=0.001).generate_series(5400)
    changed = change_devices(series, [0, 1], 1605, "reconfigured", error_bound=error_bound)
    assert not run_ticks(*changed).alarms


def test_retained_reference_without_neighbours_hides_no_later_step():
    series = create_series(10_000)
    series[0, 1200:1500] += 3
    series[0, 6000:8400] = np.nan
    series[0, 8400:] += 10
    run = run_ticks(*change_devices(series, range(1, COUNT), 2200, "replaced"))
    assert run.get_active() == {0} and len(run.alarms[0]) == 2


def test_series_of_expected_values_omits_the_successors_of_replaced_neighbours():
    series = create_series(200)
    reference = Reference(START + 50, (0, 1, 2), (), (), (), b"")
    for action, expected in ("replaced", {0, 12, 1, 2}), ("reconfigured", {0, 12, 1, 13, 2}):
        sensors, _ = change_devices(series, [0, 1], 100, action)
        assert list_comparable_addresses(sensors, reference) == expected


def test_link_wide_change_hides_no_step_of_an_absent_sensor():
    series = create_series(6600)
    series[0, 1500:5400] = np.nan
    series[0, 5400:] += 10
    series[1:7, 3600:] += 2
    assert 0 in run_ticks(SENSORS, DriftRun(SENSORS).create_ticks(series)).get_active()
