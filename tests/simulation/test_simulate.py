"""`rokstad simulate`: its files, its determinism, and the honesty of its bit count."""

import json
from collections import defaultdict

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from rokstad.cli.main import app
from rokstad.delivery.latest import LatestSamples
from rokstad.errors import RokstadError
from rokstad.formats.scenario import (
    RadioOutage,
    RadioSettings,
    ScenarioSettings,
    SensorReboot,
    load_scenario,
    write_scenario,
)
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.protocol.schedule import Airtime
from rokstad.sensor.device import Sensor
from rokstad.simulation.field import create_field
from rokstad.simulation.runner import create_local_links
from rokstad.simulation.simulate import build_link_configs, simulate_scenario
from tests.support.link import START, assert_within_bound, create_values

VALUES = create_values(24, 600)
VALUES[100:130, 3] = np.nan
RADIO = RadioSettings(packet_overhead_bytes=4, duplicate=0.02, corrupt=0.02, reorder=0.02)


def write_values(directory, values, settings):
    sensors = [
        SensorInfo(str(index), "dam", "ab"[index % 2], "strain") for index in range(values.shape[1])
    ]
    write_scenario(directory, settings, sensors, START, np.ascontiguousarray(values.T))


def invoke_simulate(directory, output_directory, *options):
    arguments = ["simulate", str(directory), "--output", str(output_directory), "--no-report"]
    return CliRunner().invoke(app, [*arguments, *options], catch_exceptions=False)


def read_packets(path):
    table = pq.read_table(path)
    return table.set_column(0, "time_us", table["timestamp"].cast(pa.int64())).to_pylist()


def read_arrivals(directory):
    arrivals = defaultdict(list)
    for row in read_packets(directory / "arrivals.parquet"):
        tick = row["time_us"] // MICROSECONDS + 1
        arrivals[row["link"], tick].append(Packet(row["time_us"], row["payload"]))
    return arrivals


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("run")
    events = RadioOutage("a", 200, 100), SensorReboot("b", 300, 10, 0.5)
    write_values(directory, VALUES, ScenarioSettings(radio=RADIO, events=events))
    result = invoke_simulate(directory, directory)
    assert result.exit_code == 0 and "Delivered 14,400 readings" in result.stdout
    assert "link 'a' does not meet --max-age 60" in result.stderr
    return directory


def test_each_series_is_delivered_in_order_and_within_the_bound(directory):
    table = pq.read_table(directory / "delivered.parquet")
    indices = table["sensor_id"].cast(pa.int64()).to_numpy()
    for index, expected in enumerate(VALUES.T):
        series = table.filter(indices == index)
        seconds = series["timestamp"].cast(pa.int64()).to_numpy() // MICROSECONDS
        assert seconds.tolist() == list(range(START, START + len(expected)))
        assert_within_bound(series["value"].to_numpy(), expected)
        assert series["state"].to_pylist() == list(np.where(np.isnan(expected), "no_reading", "ok"))


def test_summary_counts_every_transmitted_byte(directory):
    byte_count = sum(len(row["payload"]) + 4 for row in read_packets(directory / "packets.parquet"))
    summary = json.loads((directory / "summary.json").read_text())
    expected = pytest.approx(8 * byte_count / VALUES.size, abs=1e-3)
    assert summary["bits_per_reading"] == expected
    assert sum(summary["bits_per_reading_by_purpose"].values()) == expected


def test_runs_are_deterministic(directory, tmp_path):
    invoke_simulate(directory, tmp_path)
    for name in ("packets.parquet", "arrivals.parquet", "acks.parquet", "delivered.parquet"):
        assert (tmp_path / name).read_bytes() == (directory / name).read_bytes()


def test_arrivals_alone_reproduce_every_reading_and_beacon(directory):
    configs = build_link_configs(load_scenario(directory), 60)
    arrivals, expected_beacons = read_arrivals(directory), defaultdict(list)
    for row in read_packets(directory / "packets.parquet"):
        if row["direction"] == "down":
            expected_beacons[row["link"]].append(Packet(row["time_us"], row["payload"]))

    links, beacons, batches = create_local_links(configs, START), defaultdict(list), []
    last_ticks = {link: expected_beacons[link][-1].time_us // MICROSECONDS for link in configs}
    for tick in range(START + 1, max(last_ticks.values()) + 1):
        for link in (link for link in configs if tick <= last_ticks[link]):
            beacons[link] += links[link].advance(tick, arrivals[link, tick]).beacons
            batches += links[link].poll_readings()

    assert beacons == expected_beacons
    delivered = pq.read_table(directory / "delivered.parquet").drop_columns(
        ["delivered_at", "verified_at"]
    )
    assert pa.Table.from_batches(batches).cast(delivered.schema).equals(delivered)


def test_verified_at_is_when_latest_first_has_the_reading(directory):
    configs, arrivals = build_link_configs(load_scenario(directory), 60), read_arrivals(directory)
    table = pq.read_table(directory / "delivered.parquet")
    seconds, verified, delivered = (
        table[name].cast(pa.int64()).to_numpy() // MICROSECONDS
        for name in ("timestamp", "verified_at", "delivered_at")
    )
    assert (verified < delivered).any()
    sensor_ids, links = (
        table["sensor_id"].cast(pa.int64()).to_numpy(),
        create_local_links(configs, START),
    )
    latest, sensors = LatestSamples(links["a"]._source), configs["a"].sensors
    for tick in range(START + 1, START + 500):
        for name, link in links.items():
            link.advance(tick, arrivals[name, tick])
        for plan in latest.plan_reads(range(len(sensors)), tick)[1]:
            for block in links["a"].read_blocks([(plan.sensor.address, plan.start, plan.end)]):
                latest.examine_block(block, plan.list_covered())
        reports, plans = latest.plan_reads(range(len(sensors)), tick)
        expected = {
            sensor.address: rows.max()
            for sensor in sensors
            if (rows := seconds[(sensor_ids == int(sensor.sensor_id)) & (verified <= tick)]).size
        }
        assert not plans and {address: each.second for address, each in reports.items()} == expected


def test_one_sensor_with_one_row(tmp_path):
    write_values(tmp_path, np.ones((1, 1)), ScenarioSettings())
    assert invoke_simulate(tmp_path, tmp_path, "--no-side-information").exit_code == 0
    assert pq.read_table(tmp_path / "delivered.parquet")["value"].to_pylist() == [0.999]


@pytest.mark.parametrize("max_age", ["5", "601"])
def test_max_age_out_of_range_is_refused(directory, tmp_path, max_age):
    assert invoke_simulate(directory, tmp_path, "--max-age", max_age).exit_code == 2


@pytest.mark.parametrize(
    "radio", [RadioSettings(reorder=0.999), RadioSettings(packet_overhead_bytes=230, loss=0.9)]
)
def test_a_run_on_a_useless_radio_ends(tmp_path, monkeypatch, radio):
    monkeypatch.setattr("rokstad.simulation.simulate._PROGRESS_SECONDS", 1000)
    sensors = [SensorInfo(str(index), "dam", "link", "strain") for index in range(20)]
    series = np.random.default_rng(0).normal(0, 1000, (20, 200))
    path = write_scenario(tmp_path, ScenarioSettings(radio=radio), sensors, 10**9, series)
    with pytest.raises(RokstadError, match="cannot carry its sensors"):
        simulate_scenario(load_scenario(path), tmp_path / "run")


@pytest.mark.parametrize("method_name", ["get_slot_packet", "get_granted_packets"])
def test_a_run_fails_if_sensors_exceed_the_budget(tmp_path, monkeypatch, method_name):
    get_packets = getattr(Sensor, method_name)

    def pad_packet(packet):
        return packet and Packet(packet.time_us, packet.payload + bytes(250))

    def get_padded_packets(self, second):
        result = get_packets(self, second)
        return list(map(pad_packet, result)) if isinstance(result, list) else pad_packet(result)

    monkeypatch.setattr(Sensor, method_name, get_padded_packets)
    write_values(tmp_path, VALUES, ScenarioSettings())
    with pytest.raises(RokstadError, match="exceeded the radio's bytes_per_second"):
        simulate_scenario(load_scenario(tmp_path), tmp_path / "run")


def test_a_run_fails_if_the_schedule_ignores_the_sensor_delay(tmp_path, monkeypatch):
    def create_slow_field(scenario, config):
        field = create_field(scenario, config)
        field._airtime = Airtime(replace(config.budget, sensor_delay_ms=500))
        return field

    monkeypatch.setattr("rokstad.simulation.simulate.create_field", create_slow_field)
    write_values(tmp_path, VALUES, ScenarioSettings())
    with pytest.raises(RokstadError, match="exceeded the radio's sensor_delay_ms"):
        simulate_scenario(load_scenario(tmp_path), tmp_path / "run")


def test_a_beacon_that_the_radio_delays_breaks_no_rule(tmp_path, monkeypatch):
    # A sensor accepts some of these beacons, although they arrive after its first grant begins.
    monkeypatch.setattr("rokstad.simulation.radio._MAX_DELAY_US", 4000)
    write_values(tmp_path, VALUES, ScenarioSettings(radio=RadioSettings(reorder=0.3)))
    assert simulate_scenario(load_scenario(tmp_path), tmp_path / "run")["readings"] == VALUES.size
