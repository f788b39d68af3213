"""Commands that are interrupted and run again, and helper processes of a node that are killed."""

import os
import signal
from pathlib import Path

import numpy as np
import pytest

from rokstad.admin.administrator import Administrator
from rokstad.admin.directory import ClusterDirectory
from rokstad.configuration.node_commands import CancelDrain, RemoveNode
from rokstad.errors import RokstadError
from rokstad.formats.scenario import ScenarioSettings, write_scenario
from rokstad.protocol.inventory import SensorInfo
from tests.support.cluster import run_command, start_cluster

START = 1_767_225_600
SENSORS = [SensorInfo("sensor", "dam", "link", "strain", address=0)]


def list_python_children(process_id):
    paths = Path(f"/proc/{process_id}/task").glob("*/children")
    children = [int(each) for path in paths for each in path.read_text().split()]
    return [each for each in children if b"python" in Path(f"/proc/{each}/cmdline").read_bytes()]


def test_node_commands_can_be_interrupted_and_repeated(tmp_path):
    with (
        start_cluster(tmp_path / "cluster", SENSORS) as cluster,
        Administrator(cluster.directory, timeout_seconds=60) as administrator,
    ):
        # The first run ends after its commit, while it writes the new node's directory.
        administrator.add_nodes(1, predecessor="node-00")
        (identity_path := cluster.directory / "node-01/identity.pem").unlink()
        arguments = "cluster", "replace-node", cluster.directory, "node-00"
        assert "node-01" in run_command(*arguments, "--host=127.0.0.2", expected_status=2).stderr

        progress = administrator.drain_node("node-00")
        next(progress)
        administrator.execute_command(CancelDrain("node-00"))
        with pytest.raises(RokstadError, match="cancelled"):
            next(progress)

        command = cluster.start_command(*arguments)
        cluster.wait_until(identity_path.exists, 60)
        command.kill()
        cluster.start_nodes("node-01")
        list(administrator.drain_node("node-00", is_removal=True))
        administrator.execute_command(RemoveNode("node-00", ()))
        assert cluster.processes.pop("node-00").wait(60) == 0
        run_command(*arguments)
        assert [node.name for node in ClusterDirectory(cluster.directory).read_nodes()] == [
            "node-01"
        ]
        assert administrator.fetch_configuration().nodes.keys() == {"node-01"}


def test_killed_fork_server_is_replaced_and_its_idle_worker_is_reported(tmp_path):
    def collect_readings(start):
        path = write_scenario(tmp_path / str(start), ScenarioSettings(), SENSORS, start, series)
        assert cluster.start_field(path, tmp_path / f"{start}-output", "--speed=50").wait(120) == 0

    def list_conditions():
        alarms = client.send_request("GET", "/api/v1/alarms").json()["alarms"]
        return [alarm["condition"] for alarm in alarms]

    series = np.arange(60.0)[None]
    with (
        start_cluster(tmp_path / "cluster", SENSORS, max_age=10) as cluster,
        cluster.create_client() as client,
    ):
        collect_readings(START)
        [fork_server] = list_python_children(cluster.processes["node-00"].pid)
        os.kill(fork_server, signal.SIGKILL)
        cluster.wait_until(lambda: "collector_failure" in list_conditions(), 60)
        collect_readings(START + 60)
        values = client.read_readings()["value"].to_numpy()
        assert values[:120] == pytest.approx(np.tile(series[0], 2), abs=0.05)
        log_path = cluster.get_log_path("node-00")
        assert "fork_server_replaced" in log_path.read_text()
        # `start_cluster` rejects a log with the failure that this test causes.
        log_path.rename(log_path.with_suffix(".txt"))
