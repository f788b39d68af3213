"""The `backhaul_outage` event in `simulate` and `replay`, with every reading checked."""

import dataclasses

import numpy as np
import pyarrow.parquet as pq
import pytest

from rokstad.formats.scenario import BackhaulOutage, RadioOutage, load_scenario
from rokstad.simulation.live.verification import verify_readings
from rokstad.simulation.simulate import simulate_scenario
from rokstad.simulation.synthetic.generator import generate_scenario
from rokstad.simulation.synthetic.settings import FieldSettings
from tests.support.cluster import run_command

OUTAGE_START, OUTAGE_END = 900, 2100


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    settings = FieldSettings(sensor_count=80, link_count=2, duration=2400)
    path = generate_scenario(tmp_path_factory.mktemp("scenario"), settings)
    with path.open("a") as file:
        file.write(
            '\n[[events]]\ntype = "backhaul_outage"\nlink = "link-000"\n'
            f"start = {OUTAGE_START}\nduration = {OUTAGE_END - OUTAGE_START}\n"
        )
    return load_scenario(path)


def measure_recovery(scenario, directory):
    """Check every reading, and return when the last one of the outage was delivered after it."""
    verify_readings(scenario, table := pq.read_table(directory / "delivered.parquet"))
    sampled, delivered = (
        table[name].to_numpy().view(np.int64) / 1e6 - scenario.start
        for name in ("timestamp", "delivered_at")
    )
    return delivered[sampled < OUTAGE_END - 120].max() - OUTAGE_END


def test_outage_costs_few_bits_and_no_recovery_with_an_edge(scenario, tmp_path):
    assert isinstance(scenario.events[-1], BackhaulOutage)
    baseline = simulate_scenario(dataclasses.replace(scenario, events=()), tmp_path / "none")
    summary = simulate_scenario(scenario, tmp_path / "edge")
    assert 0 <= measure_recovery(scenario, tmp_path / "edge") <= 5
    assert summary["bits_per_reading"] < 1.1 * baseline["bits_per_reading"]
    assert summary["blocks"] > 0.95 * baseline["blocks"]
    acks = pq.read_table(tmp_path / "edge/acks.parquet").to_pydict()
    links = {sensor.sensor_id: sensor.link for sensor in scenario.sensors}
    assert not any(
        links[name] == "link-000"
        and OUTAGE_START + 2 < time.timestamp() - scenario.start < OUTAGE_END
        for name, time in zip(acks["sensor_id"], acks["acknowledged_at"], strict=True)
    )


def test_an_edge_collects_and_uploads_the_envelopes_after_a_radio_outage(scenario, tmp_path):
    events = *scenario.events, RadioOutage("link-000", OUTAGE_START + 100, OUTAGE_END - 1020)
    simulate_scenario(dataclasses.replace(scenario, events=events), tmp_path)
    envelopes = pq.read_table(tmp_path / "envelopes.parquet").to_pylist()
    truth = pq.read_table(scenario.path.with_name("readings.parquet"))
    assert len({each["sensor_id"] for each in envelopes}) == 40
    for each in envelopes:
        start, end = (int(each[name].timestamp()) - scenario.start for name in ("start", "end"))
        samples = truth[each["sensor_id"]].to_numpy()[start:end]
        actual = [each["min"], each["max"], each["last"]]
        np.testing.assert_allclose(actual, [samples.min(), samples.max(), samples[-1]], 0, 0.05)
    assert sum(each["end"].timestamp() < scenario.start + OUTAGE_END for each in envelopes) >= 35


def test_without_an_edge_the_backlog_crosses_the_radio(scenario, tmp_path):
    run_command("simulate", scenario.path, "--output", tmp_path, "--no-edge", "--no-report")
    assert measure_recovery(scenario, tmp_path) > 30


def test_replay_runs_an_edge_against_real_nodes(scenario, tmp_path):
    run_command("replay", scenario.path, "--output", tmp_path, "--speed=1000")
    assert 0 <= measure_recovery(scenario, tmp_path) <= 60
