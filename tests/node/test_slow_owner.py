"""A link whose gateway is down fails over to a node whose clock is slow."""

import time

import numpy as np

from rokstad.formats.scenario import ScenarioSettings, write_scenario
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.cluster import run_command, start_cluster
from tests.support.devices import start_with_wrong_clock

SENSORS = assign_addresses([SensorInfo("a", "dam", "link", "seepage")])
AGE_SECONDS = 1000


def test_age_of_the_newest_reading_follows_the_other_nodes_clocks(tmp_path):
    def restart_node(node, error_seconds):
        cluster.stop_nodes(node)
        arguments = "node", cluster.directory / node
        cluster.processes[node] = start_with_wrong_clock(error_seconds, *arguments, process_group=0)
        cluster.wait_until_healthy()

    def read_age():
        with cluster.create_client() as client:
            return client.send_request("GET", "/api/v1/latest").json()["readings"][0]["age"] or 0

    start = int(time.time()) - AGE_SECONDS - 20
    write_scenario(tmp_path, ScenarioSettings(), SENSORS, start, np.ones((1, 20)))
    with start_cluster(tmp_path / "cluster", SENSORS, node_count=3, max_age=6) as cluster:
        options = f"--cluster={cluster.directory}", f"--output={tmp_path}/field", "--speed=500"
        run_command("field", tmp_path / "scenario.toml", *options)
        # The link's next owner is one of these, and is the only one to keep its wrong clock.
        first_owner = cluster.get_owner("link")
        others = sorted(cluster.get_live_nodes() - {first_owner})
        for node in others:
            restart_node(node, -3600)
        cluster.kill_nodes(first_owner)
        cluster.wait_until(lambda: cluster.get_owner("link") in others)
        cluster.start_nodes(first_owner)
        cluster.wait_until_healthy()
        others.remove(owner := cluster.get_owner("link"))
        restart_node(others[0], 0)
        cluster.wait_until(lambda: abs(read_age() - (time.time() - start - 20)) < 5)
        assert cluster.get_owner("link") == owner
