"""Every reading arrives within the bound, whatever the radio, the age limit and the values."""

import numpy as np
import pytest

from rokstad.formats.scenario import RadioOutage, RadioSettings
from rokstad.protocol import uplink
from rokstad.protocol.link import MICROSECONDS
from tests.support.link import LINK, LinkRun, create_values


@pytest.mark.parametrize(
    "options",
    [
        {"loss": 0.0},
        {"loss": 0.5},
        {"loss": 0.3, "burst_seconds": 0.2},
        {"loss": 0.4, "burst_seconds": 90},
        {"duplicate": 1.0},
        {"corrupt": 0.3},
        {"reorder": 0.3},
        {"loss": 0.15, "burst_seconds": 3, "duplicate": 0.1, "corrupt": 0.1, "reorder": 0.1},
    ],
    ids=str,
)
def test_radio_faults_lose_no_reading(options):
    run = LinkRun(create_values(10, 400), radio=RadioSettings(**options)).run_to_completion()
    assert (run.ages > 0).all()


@pytest.mark.parametrize(
    ("bytes_per_second", "overhead", "max_age", "sensor_count"),
    [
        (20, 0, 60, 4), (20, 0, 6, 1), (20, 0, 600, 3), (33, 13, 60, 3), (45, 0, 60, 8),
        (60, 4, 30, 8), (250, 4, 60, 20), (250, 13, 60, 20), (250, 0, 6, 5), (250, 0, 10, 8),
        (250, 0, 300, 10), (250, 0, 600, 10), (100_000, 0, 60, 20),
    ],
)  # fmt: skip
def test_schedule_fits_the_budget_without_collisions(
    bytes_per_second, overhead, max_age, sensor_count
):
    radio = RadioSettings(bytes_per_second, overhead)
    values = create_values(sensor_count, max(200, 4 * max_age))
    run = LinkRun(values, radio=radio, max_age=max_age).run_to_completion()
    starts = np.array([time_us for time_us, _, _ in run.packets])
    durations = [run.airtime.get_duration(len(data)) for _, _, data in run.packets]
    assert (np.diff(starts) >= durations[:-1]).all()
    if bytes_per_second >= 250:
        assert np.percentile(run.ages, 99, axis=0).max() <= 2 * max_age


@pytest.mark.parametrize("row_count", [1, 2, 58, 59])
@pytest.mark.parametrize("value", [1.0, np.nan])
def test_one_sensor_with_few_rows(row_count, value):
    run = LinkRun(np.full((row_count, 1), value)).run_to_completion()
    assert run.summary.covered == {0: [(run.start, run.start + row_count)]}


@pytest.mark.parametrize("bytes_per_second", [20, 250])
def test_every_kind_of_float64_arrives_within_the_bound(bytes_per_second):
    rng, values = np.random.default_rng(2), create_values(8, 500)
    values[200:260, 0] = np.frombuffer(rng.bytes(480), np.float64)
    values[200:300, 1] = rng.choice([np.nan, np.inf, -np.inf, 1e308, 5e-324, -0.0], 100)
    values[200:300, 2] = rng.choice([1e8, -1e8, 1e8 - 0.01, 0.01 - 1e8], 100)
    values[:, 3] = (np.arange(500) + 0.5) * 0.0999
    values[:, 4] = np.nan
    values[rng.random(500) < 0.3, 5] = np.nan
    run = LinkRun(values, radio=RadioSettings(bytes_per_second)).run_to_completion()
    assert (run.ages > 0).all()


def test_overload_only_increases_age():
    values = create_values(30, 1800)
    values[300:500] += np.random.default_rng(3).normal(0, 300, (200, 30))
    run = LinkRun(values, radio=RadioSettings(50)).run_to_completion()
    assert not run.summary.lost
    assert run.ages[300:500].max() > 120
    assert np.percentile(run.ages[1450:1700], 99) <= 70
    assert run.get_bits_per_reading(1450, 1700) < 1.3 * run.get_bits_per_reading(180, 300)


def test_corrupted_body_size_does_not_stall_its_block(monkeypatch):
    values = np.random.default_rng(1).normal(0, 1e6, (100, 1))
    run = LinkRun(values, radio=RadioSettings(64, loss=0.0))
    decode_message = uplink.decode_message

    def inflate_body_size(*arguments):
        message = decode_message(*arguments)
        return message._replace(body_size=message.body_size + 100)

    monkeypatch.setattr(uplink, "decode_message", inflate_body_size)
    assert run.run_to_completion().ages.max() < 120


HARDWARE = {
    "packet_overhead_bytes": 8, "guard_ms": 3, "sensor_delay_ms": 50, "timestamp_jitter_ms": 1,
    "max_packet_bytes": 64, "downlink_duty_cycle": 0.1,
}  # fmt: skip


@pytest.mark.parametrize("offset_ms", [0, 0.6, 7, 40])
@pytest.mark.parametrize("options", [{}, HARDWARE], ids=["ideal", "hardware"])
def test_timestamp_offset_is_calibrated(offset_ms, options):
    radio = RadioSettings(timestamp_offset_ms=offset_ms, **options)
    run = LinkRun(create_values(30, 400), radio=radio).run_to_completion()
    assert np.percentile(run.ages[60:], 99) <= 62
    assert run.counters["unscheduled_packets"] <= 10
    assert not run.field.radio.counters["collisions"]
    assert max(len(payload) for _, _, payload in run.packets) <= radio.max_packet_bytes


def test_no_packet_starts_within_the_sensor_delay_of_a_beacon():
    radio = RadioSettings(loss=0.0, sensor_delay_ms=200)
    run, ready_us = LinkRun(create_values(100, 300), radio=radio).run_to_completion(), 0
    for time_us, direction, payload in run.packets:
        if direction == "down":
            ready_us = time_us + run.airtime.get_duration(len(payload)) + 200_000
        else:
            assert time_us >= ready_us


def test_beacons_keep_to_the_duty_cycle_in_every_hour():
    radio = RadioSettings(loss=0.3, packet_overhead_bytes=8, downlink_duty_cycle=0.005)
    run = LinkRun(create_values(10, 4000), radio=radio).run_to_completion(10_000)
    beacons = [packet for packet in run.packets if packet[1] == "down"]
    times_us = np.array([time_us for time_us, _, _ in beacons])
    totals_us = np.cumsum([0, *(run.airtime.get_duration(len(data)) for _, _, data in beacons)])
    hourly_us = (
        totals_us[np.searchsorted(times_us, times_us + 3600 * MICROSECONDS)] - totals_us[:-1]
    )
    assert 0.8 < hourly_us.max() / (0.005 * 3600 * MICROSECONDS) <= 1


def test_sensor_with_a_backlog_keeps_to_the_duty_cycle_and_catches_up():
    radio = RadioSettings(packet_overhead_bytes=8, downlink_duty_cycle=0.01)
    run = LinkRun(create_values(1, 12_000), radio=radio, events=[RadioOutage(LINK, 100, 11_000)])
    assert run.run_to_completion(8000).elapsed_seconds > 11_100 + 3600


@pytest.mark.parametrize("interval_seconds", [2, 60, 900])
def test_slow_sensors_deliver_their_samples_on_time(interval_seconds):
    values = create_values(40, 1000)
    values[(np.arange(1000)[:, None] + 23 * np.arange(40)) % interval_seconds > 0] = np.nan
    run = LinkRun(values, sensor_fields={"interval_seconds": interval_seconds}).run_to_completion()
    assert np.percentile(run.ages, 99) <= 60
    if interval_seconds >= 60:
        assert run.counters["self_contained_bytes"] <= 8 * run.counters["self_contained_packets"]
