"""Readings beyond a critical limit overtake their blocks."""

import numpy as np
import pyarrow.compute as pc
import pytest

from rokstad.alarms.rules import LimitRule
from rokstad.formats.scenario import RadioOutage, RadioSettings
from rokstad.simulation.alarm_log import LocalAlarms
from rokstad.simulation.runner import create_local_links
from tests.support.link import LINK, LinkRun, create_values

LIMITS = (-4000, 4000)


def start_run(values, **options):
    run = LinkRun(values, **options)
    run.collector.set_limits([LIMITS] * values.shape[1])
    return run


@pytest.mark.parametrize("step", [900.0, -900.0, np.inf, -1e30])
def test_single_crossings_are_verified_within_four_seconds(step):
    values, seconds = create_values(20, 700), 150 + 25 * np.arange(20)
    values[seconds, range(20)] += step
    run = start_run(values).run_to_completion()
    assert run.ages[seconds, range(20)].max() <= 4


@pytest.mark.parametrize("crossing_count", [30, 150])
def test_first_of_many_simultaneous_crossings_is_as_prompt(crossing_count):
    values = create_values(150, 700)
    values[300:, :crossing_count] += 900
    run = start_run(values).run_to_completion()
    assert run.ages[300, :crossing_count].min() <= 4
    assert np.percentile(run.ages[500:640], 99) <= 62


def test_crossing_overtakes_a_backlog():
    values = create_values(100, 1200)
    values[1060:, 7] += 900
    run = start_run(values, radio=RadioSettings(100), events=[RadioOutage(LINK, 400, 600)])
    assert 0 < run.run_until(1080).ages[1060, 7] <= 10
    assert run.ages[900, 7] < 0


def test_fluttering_sensor_sends_one_crossing():
    values = create_values(20, 600)
    values[200::2, 0] += 900
    assert 0 < start_run(values).run_to_completion().counters["alert_packets"] <= 16


def test_changed_limits_reach_every_sensor():
    run = start_run(create_values(100, 400), radio=RadioSettings(loss=0.2)).run_until(250)
    run.collector.set_limits([(None, 9000 + address) for address in range(100)])
    limits = [device.sensor.settings.rate.limits for device in run.run_until(350).field.devices]
    assert limits == [(None, 9000 + address) for address in range(100)]


def test_backlog_stores_only_the_newest_reading_that_crossed_a_limit_as_a_block():
    values = create_values(20, 1800)
    values[800:, 7] += 900
    run = start_run(values, radio=RadioSettings(64), events=[RadioOutage(LINK, 300, 1000)])
    summary = run.run_until(1450).summary
    assert min(each.second for each in summary.newest.values()) >= run.start + 1330
    ahead = [each for each in run.blocks if each.start >= run.start + 1290]
    assert [(each.stream_id, each.end - each.start) for each in ahead] == [(7, 1)]


def test_persistence_time_is_decided_ahead_of_a_backlog():
    values = create_values(20, 2100)
    values[200::2, 0] += 900
    values[601::2, 1] += 900
    values[1600:, 2] += 900
    run = LinkRun(values, radio=RadioSettings(64), events=[RadioOutage(LINK, 300, 1500)])
    field, local = run.field, create_local_links({LINK: run.config}, run.start)[LINK]
    rule = LimitRule(name="limit", high_high=400, persistence_seconds=60)
    alarms, backlogs = LocalAlarms(local, run.config, [rule]), {}
    while not field.is_finished:
        arrivals = field.run_second()
        step = local.advance(field.second, arrivals)
        for beacon in step.beacons:
            field.transmit_beacon(beacon)
        alarms.add_records(field.second, step.records, {})
        backlogs[field.second] = local.collector.get_status().backlog_readings
    [event] = alarms.build_table().filter(pc.field("type") == "raised").to_pylist()
    second = event["recorded_at"].timestamp()
    assert event["sensor_id"] == "s2" and second <= run.start + 1800 + 180
    assert backlogs[second] > 20_000


def test_only_alerts_end_after_the_alert_time():
    values, seconds = create_values(60, 500), 200 + 13 * np.arange(20)
    values[seconds, range(20)] += 900
    run, late_packets = start_run(values).run_until(150), []

    def record_late_packets(packets):
        late_packets.extend(
            each for each in packets if each.time_us > run.collector.get_alert_time()
        )
        return packets

    run.transform_arrivals = record_late_packets
    alert_count = run.run_until(500).counters["alert_packets"]
    # An alert can also take the place of a block in its sensor's own slot.
    assert 15 <= len(late_packets) <= alert_count <= len(late_packets) + 3
