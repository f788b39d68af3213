"""`rokstad provision`, `gateway` and `sensor` as real processes, against a real node."""

import subprocess

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq

from rokstad.cli.cluster_keys import rotate_link_key, rotate_radio_key
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.cluster import ROKSTAD, run_command, start_cluster, wait_until
from tests.support.devices import find_udp_address, open_recording

SENSORS = assign_addresses([SensorInfo(name, "dam", "7", "seepage") for name in ("007", "a/b")])


def test_readings_survive_a_late_gateway_a_killed_sensor_and_a_key_rotation(tmp_path):
    address, devices = find_udp_address(), tmp_path / "devices"
    expected = {"007": np.arange(15) * 1.37, "a/b": np.array([-4.2, 1e300])}

    def start_sensor(index, values):
        command = [*ROKSTAD, "sensor", devices / f"sensor-{index:04d}.toml", "--gateway", address]
        with (tmp_path / f"{index}.log").open("w") as log, open_recording(values) as recording:
            cluster.commands.append(subprocess.Popen(command, stdin=recording, stderr=log))
        return cluster.commands[-1]

    with start_cluster(tmp_path / "cluster", SENSORS, max_age=6) as cluster:
        cluster_option = f"--cluster={cluster.directory}"
        provision_command = "provision", cluster_option, "--link=7", "--output", devices
        gateway_command = "gateway", devices / "gateway.toml", cluster_option, "--listen", address
        rotate_radio_key(cluster.directory)
        run_command(*provision_command)
        killed = start_sensor(1, expected["a/b"])
        cluster.stop_nodes("node-00")
        cluster.start_nodes("node-00")
        wait_until(lambda: "waiting for link time" in (tmp_path / "1.log").read_text())
        gateway = cluster.start_command(*gateway_command)
        wait_until(lambda: "synchronized" in (tmp_path / "1.log").read_text())
        killed.kill()
        killed.communicate()

        gateway.kill()
        old_settings = (devices / "sensor-0001.toml").read_text()
        rotate_link_key(cluster.directory, "7")
        run_command(*provision_command)
        assert (devices / "sensor-0001.toml").read_text() != old_settings
        cluster.start_command(*gateway_command)
        sensors = start_sensor(0, expected["007"]), start_sensor(1, [8.5])
        assert [sensor.wait(180) for sensor in sensors] == [0, 0]
        run_command("export", cluster_option, "--output", tmp_path / "export.parquet")

    expected["a/b"] = np.append(expected["a/b"], 8.5)
    table = pq.read_table(tmp_path / "export.parquet").sort_by("timestamp")
    assert set(table["state"].to_pylist()) == {"ok", "no_reading"}
    for sensor_id, values in expected.items():
        actual = table.filter(pc.field("sensor_id") == sensor_id)["value"].drop_null()
        np.testing.assert_allclose(actual, values, rtol=0, atol=0.05)
