"""Replaced devices, from their samples to a stream, against a real node."""

import json
from contextlib import closing

import numpy as np
import pyarrow as pa
import pytest

from rokstad.delivery.times import format_time
from rokstad.formats.scenario import RadioOutage, ScenarioSettings, load_scenario, write_scenario
from rokstad.protocol.inventory import SensorInfo
from rokstad.simulation.live.verification import verify_readings
from tests.support.cluster import run_command, start_cluster
from tests.support.devices import DeviceLink
from tests.support.link import START

SIMULATED = [
    SensorInfo("weir", "north", "simulated", "seepage", error_bound=0.0005),
    SensorInfo("joint", "north", "simulated", "joint", error_bound=0.002, interval_seconds=60),
]
GAUGE = SensorInfo("gauge", "south", "real", "strain")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("replacement") / "cluster"
    with start_cluster(directory, [*SIMULATED, GAUGE], max_age=10) as started:
        yield started


def read_stream(cluster, client, is_complete, **selectors):
    tables = []

    def read_batch():
        tables.append(next(stream).readings)
        return is_complete(pa.concat_tables(tables))

    with closing(client.stream_readings(**selectors)) as stream:
        cluster.wait_until(read_batch)
    return pa.concat_tables(tables)


def test_device_that_is_replaced_before_its_first_contact_delivers_its_backlog(cluster, tmp_path):
    values = np.random.default_rng(0).normal(0, 0.004, (2, 300)).cumsum(axis=1)
    values[1, np.arange(300) % 60 != 0] = np.nan
    settings = ScenarioSettings(events=(RadioOutage("simulated", 0, 200),))
    write_scenario(tmp_path, settings, SIMULATED, START, values)
    scenario = load_scenario(tmp_path / "scenario.toml")
    options = "--error-bound=0.0001", "--at", format_time(START + 50)
    run_command("cluster", "reconfigure-sensors", cluster.directory, "weir", *options)
    assert cluster.start_field(scenario.path, tmp_path / "field", "--speed=100").wait(180) == 0

    with cluster.create_client() as client:
        streamed = read_stream(cluster, client, lambda rows: len(rows) >= values.size, dam="north")
        verify_readings(scenario, streamed)
        weir = client.read_readings(sensor="weir", column="error_bound")
        [latest] = client.get_latest(sensor="joint").to_pylist()
    assert weir["error_bound"].to_pylist() == [0.0005] * 50 + [0.0001] * 250
    assert (np.abs(weir["value"].to_numpy() - values[0]) <= weir["error_bound"].to_numpy()).all()
    assert latest["timestamp"].timestamp() == START + 240
    assert latest["value"] == pytest.approx(values[1, 240], abs=0.002)


def list_conditions(cluster):
    output = run_command("alarm", "list", "--cluster", cluster.directory, "--json").stdout
    return [each["condition"] for each in json.loads(output)["alarms"]]


def test_readings_of_a_replacement_that_a_restore_has_undone_are_included_by_command(
    cluster, tmp_path
):
    def sample_values(address, values):
        assert link.start_sensor(address, values=values).wait(180) == 0

    node_directory, backup = cluster.directory / "node-00", tmp_path / "backup"
    replacement = "cluster", "replace-sensors", cluster.directory, "gauge", "--error-bound=0.001"
    link = DeviceLink(cluster, "real", tmp_path / "devices")
    link.start_gateway()
    sample_values(0, [0])
    run_command("backup", node_directory, "--output", backup)
    run_command(*replacement)
    link.provision_devices()
    sample_values(1, [1.011, 1.022, 1.033])

    cluster.kill_nodes("node-00")
    cluster.delete_disks("node-00")
    run_command("restore", backup, node_directory, "--keep-token")
    cluster.start_nodes("node-00")
    cluster.wait_until_healthy()
    run_command(*replacement)
    link.provision_devices()
    sensor = link.start_sensor(1)
    sensor.stdin.write(b"1.044\n")
    with sensor.stdin, cluster.create_client() as client:
        cluster.wait_until(lambda: link.read_values("gauge")[1].size == 2)
        cluster.wait_until(lambda: client.get_excluded_readings(sensor="gauge"))
        options = "--cluster", cluster.directory
        assert "gauge" in run_command("instrument", "excluded", *options).stdout
        cluster.wait_until(lambda: "excluded_readings" in list_conditions(cluster))
        revision = next(client.stream_readings(sensor="gauge")).checkpoint.revision
        cursor = next(client.stream_readings(sensor="gauge")).cursor

        output = run_command("instrument", "include", "gauge", "--address=1", *options).stdout
        assert f"Revision {revision + 1} has changed" in output
        cluster.wait_until(lambda: link.read_values("gauge")[1].size == 5)
        assert next(client.iterate_readings(sensor="gauge")).revision == revision + 1
        assert not client.get_excluded_readings(sensor="gauge")
        old, new = client.get_installations(sensor="gauge")
        [changed] = next(client.stream_readings(cursor=cursor)).checkpoint.changed
        assert (changed.sensor_id, changed.start) == ("gauge", new.start)
        assert [change.action for change in new.changes] == ["replaced", "corrected"]
        assert client.get_gaps(sensor="gauge")["end"][0].as_py() == old.end == new.start
        client.abandon_backlogs("gauge")
        old_values = client.read_readings(sensor="gauge", address=old.address)["value"]
        assert old_values.drop_null().to_pylist() == [0]
        rows = read_stream(cluster, client, lambda rows: len(rows.drop_null()) == 5, sensor="gauge")
    np.testing.assert_allclose(
        rows["value"].drop_null(), [0, 1.011, 1.022, 1.033, 1.044], atol=0.001
    )
    assert set(np.diff(rows["timestamp"].cast(pa.int64()))) == {1_000_000}
