"""A node whose collectors throw, crash and loop in real worker processes."""

import sys

import numpy as np
import pytest

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.formats.scenario import ScenarioSettings, write_scenario
from rokstad.processes import start_process
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.cluster import ProcessCluster
from tests.support.faulty_node import START
from tests.support.metrics import read_metric

# The cluster's only node.
NODE = "node-00"
# The length of the scenario, in seconds.
DURATION = 100
EXPECTED_MESSAGES = {
    "exception": "the collector raised ZeroDivisionError",
    "crash": "the collector crashed its worker process",
    "loop": "the collector blocked its worker process for 5 s",
}


def test_failing_links_raise_alarms_and_stop_neither_the_node_nor_any_link(tmp_path):
    links = ["healthy", *EXPECTED_MESSAGES]
    sensors = assign_addresses([SensorInfo(link, "dam", link, "strain") for link in links])
    series = np.tile(np.arange(float(DURATION)), (len(sensors), 1))
    scenario_path = write_scenario(
        tmp_path / "scenario", ScenarioSettings(), sensors, START, series
    )
    directory = tmp_path / "cluster"
    create_cluster(directory, sensors, base_port=reserve_base_port(1), node_count=1, max_age=10)
    with ProcessCluster(directory) as cluster, cluster.create_client() as client:

        def get_messages():
            alarms = client.send_request("GET", "/api/v1/alarms").json()["alarms"]
            failures = [each for each in alarms if each["condition"] == "collector_failure"]
            return {each["link"]: each["message"].partition(" and was")[0] for each in failures}

        command = [sys.executable, "-m", "tests.support.faulty_node", "node", directory / NODE]
        with cluster.get_log_path(NODE).open("ab") as log:
            cluster.processes[NODE] = start_process(command, output=log, has_own_group=True)
        cluster.wait_until_healthy()
        assert cluster.start_field(scenario_path, tmp_path / "output", "--speed=50").wait(240) == 0
        cluster.wait_until(lambda: len(get_messages()) >= len(EXPECTED_MESSAGES))

        assert get_messages() == EXPECTED_MESSAGES
        for link in links:
            values = client.read_readings(sensor=link)["value"].to_numpy()
            assert values[:DURATION] == pytest.approx(series[0], abs=0.05)
        assert any("collectors of 3 link(s)" in each for each in client.get_cluster().problems)
        assert read_metric(cluster, "node_workers") == 3
        assert read_metric(cluster, "node_event_loop_lag_seconds_count") > 0
        assert "ZeroDivisionError: injected" in cluster.get_log_path(NODE).read_text()
