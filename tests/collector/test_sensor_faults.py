"""Reboots, clocks, outages, silent sensors, and replayed or forged packets."""

import random

import numpy as np
import pytest

from rokstad.formats.scenario import RadioOutage, RadioSettings, SensorReboot
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.protocol.rates import Epoch
from tests.support.link import LINK, LinkRun, create_values


@pytest.mark.parametrize(
    "events",
    [
        [SensorReboot(LINK, 0, 100)],
        [SensorReboot(LINK, 200), SensorReboot(LINK, 201)],
        [SensorReboot(LINK, 150, 20, 0.3), SensorReboot(LINK, 230, 20, 0.3)],
        [RadioOutage(LINK, 100, 200), SensorReboot(LINK, 290), SensorReboot(LINK, 330)],
        [RadioOutage(LINK, 0, 300)],
    ],
    ids=["at_start", "twice", "some_twice", "with_backlog", "outage_at_start"],
)
def test_collection_resumes_after_reboots(events):
    run = LinkRun(create_values(10, 700), events=events).run_to_completion()
    assert run.ages[520:640].max() <= 75


@pytest.mark.parametrize(("powered_count", "start"), [(1, 0), (100, 0), (5, 150)])
def test_powered_sensors_deliver_while_most_of_the_link_is_off(powered_count, start):
    power_loss = SensorReboot(LINK, start, 10_000, 1 - powered_count / 300)
    run = LinkRun(create_values(300, 800), events=[power_loss]).run_until(800)
    is_complete = (run.ages[:680] >= 0).all(axis=0)
    assert is_complete.sum() == powered_count
    assert run.ages[:680, is_complete].max() <= 120


def test_lone_sensor_is_found_on_a_silent_link():
    run = LinkRun(create_values(300, 600))
    for device in run.field.devices:
        device.reboot(run.start + (400 if device.address == 299 else 10_000))
    assert list(run.run_until(550).summary.series_starts) == [299]


def test_rebooting_every_sensor_changes_no_rate_and_delays_briefly():
    run = LinkRun(create_values(300, 540), events=[SensorReboot(LINK, 300, 10)]).run_until(299)
    rates = run.get_sensor_rates()
    assert run.run_until(310).get_sensor_rates() == rates
    assert np.percentile(run.run_to_completion().ages[360:480], 99) <= 62


@pytest.mark.parametrize("boundary", [0, 2**16, 2**31, 2**32])
def test_time_passes_a_power_of_two(boundary):
    run = LinkRun(create_values(5, 300), start=boundary - 150).run_to_completion()
    assert run.ages.max() <= 120


@pytest.mark.parametrize("boundary", [2**8, 2**16, 2**32])
def test_rate_counter_passes_a_power_of_two(boundary):
    values = create_values(6, 500)
    values[200:] += np.random.default_rng(1).normal(0, 30, (300, 6))
    run = LinkRun(values, max_age=30)
    for entry in run.collector.rate_controller.table.entries:
        entry.next_counter = boundary - 1
    for second, limit in ((100, 10**6), (200, 10**7)):
        run.run_until(second).collector.set_limits([(None, limit)] * 6)
    assert (
        max(rate.version.counter for rate in run.run_to_completion().get_sensor_rates()) >= boundary
    )


def test_clock_drift_of_50_ppm_misses_no_slot():
    run = LinkRun(create_values(10, 900), events=[RadioOutage(LINK, 400, 140)])
    for device in run.field.devices:
        device.drift_ppb = 50_000 * (-1) ** device.address
    assert run.run_until(900).counters["unscheduled_packets"] == 0
    assert run.run_to_completion().ages[700:840].max() <= 75


@pytest.mark.parametrize("jump_seconds", [-1.7e9, -3600, -30, -0.4, -0.0008, 0.002, 58, 3600])
def test_clock_jump_is_corrected(jump_seconds):
    run = LinkRun(create_values(6, 560)).run_until(200)
    for device in run.field.devices[:3]:
        device.offset_us += round(jump_seconds * MICROSECONDS)
    assert run.run_to_completion().ages[400:500].max() <= 75


def test_newest_readings_are_current_during_outage_recovery():
    run = LinkRun(
        create_values(20, 1700), radio=RadioSettings(64), events=[RadioOutage(LINK, 300, 1000)]
    ).run_until(1450)
    assert run.collector.get_status().backlog_readings > 5000
    statuses = run.collector.get_sensor_statuses()
    assert max(run.field.second - status.newest_second for status in statuses) <= 70
    assert not run.run_to_completion().summary.lost


def test_narrow_link_recovers_when_no_grant_fits_in_a_sync_beacon():
    run = LinkRun(
        create_values(6, 700), radio=RadioSettings(20), epoch=Epoch(2**32 - 1, 1),
        events=[RadioOutage(LINK, 100, 500)],
    )  # fmt: skip
    assert (run.run_to_completion().ages > 0).all()


@pytest.mark.parametrize("bytes_per_second", [20, 250])
@pytest.mark.parametrize("outage_start", [0, 200])
def test_flash_overflow_is_reported_as_lost(outage_start, bytes_per_second):
    run = LinkRun(
        create_values(4, 1200), radio=RadioSettings(bytes_per_second),
        events=[RadioOutage(LINK, outage_start, 900 - outage_start)],
        flash_capacity=400,
    ).run_to_completion()  # fmt: skip
    assert sorted(run.summary.lost) == [0, 1, 2, 3]
    assert (run.ages[outage_start:500] < 0).all()
    # The ring keeps overwriting while the link catches up, which takes a narrow link longer.
    assert (run.ages[650 if bytes_per_second == 250 else 800 :] > 0).all()


@pytest.mark.parametrize("silent_count", [1, 30])
def test_silent_sensors_delay_the_others_by_at_most_five_seconds(silent_count):
    run = LinkRun(create_values(100, 900)).run_until(500)
    for device in run.field.devices[:silent_count]:
        device.reboot(run.start + 860)
    ages = run.run_to_completion().ages[:, silent_count:]
    assert np.percentile(ages[440:800], 99) <= np.percentile(ages[200:440], 99) + 5


@pytest.mark.parametrize("direction", ["up", "down"])
@pytest.mark.parametrize("delay_seconds", [1, 58, 256])
def test_replayed_packets_change_no_reading(direction, delay_seconds):
    run = LinkRun(create_values(6, 600))
    for second in range(1, 300):
        packet_count = len(run.packets)
        for time_us, actual_direction, payload in run.run_until(second).packets[packet_count:]:
            if actual_direction == direction and second % 3:
                replay = Packet(time_us + delay_seconds * MICROSECONDS, payload)
                run.field.transmit_packet(replay, direction)
    assert (run.run_to_completion().ages > 0).all()


@pytest.mark.parametrize("seed", range(4))
def test_forged_and_malformed_uplink_packets_are_refused(seed):
    rng, run = random.Random(seed), LinkRun(create_values(10, 500), max_age=20, seed=seed)

    def forge_packet(packet):
        size = rng.choice([len(packet.payload), rng.randrange(8), rng.randrange(60)])
        get_duration = run.airtime.get_duration
        time_us = packet.time_us - get_duration(len(packet.payload)) + get_duration(size)
        return Packet(time_us, rng.choice([rng.randbytes(size), bytes(size), b"\xff" * size]))

    def forge_arrivals(arrivals):
        untimely = Packet(rng.choice([0, -(2**63), 2**63 - 1]), rng.randbytes(9))
        return [
            untimely,
            *(forge_packet(item) if rng.random() < 0.5 else item for item in arrivals),
        ]

    run.run_until(50 * seed).transform_arrivals = forge_arrivals
    run.run_until(350).transform_arrivals = list
    counters = run.run_to_completion().counters
    assert counters["malformed_packets"] and counters["unscheduled_packets"]
    assert counters["wrong_candidates"]
