"""The loss, return and removal of a site, on real nodes."""

import time
from collections import Counter

from rokstad.protocol.inventory import SensorInfo
from tests.support.cluster import run_command, start_cluster

SENSORS = [SensorInfo(f"s{index}", f"dam-{index}", f"link-{index}", "k") for index in range(6)]
LOST_NODES = "node-02", "node-05"


def test_lost_zone_is_rebuilt_only_once_it_is_given_up(tmp_path):
    directory = tmp_path / "cluster"
    with start_cluster(directory, SENSORS, node_count=7, zones=list("abcabca")) as cluster:
        assert "Healthy" in run_command("status", "--cluster", directory).stdout
        run_command("cluster", "set", directory, "--rebuild-after=8")
        cluster.wait_until(lambda: cluster.read_configuration("node-00").rebuild_after_seconds == 8)
        before = cluster.read_configuration("node-00")
        for replicas in before.placements.values():
            assert max(Counter(before.nodes[name].zone for name in replicas.members).values()) == 2
        cluster.kill_nodes(*LOST_NODES)
        cluster.wait_until_healthy()
        # The coordinator would begin a rebuild within 10 s.
        time.sleep(12)
        assert (
            "No node of zone 'c' responds" in run_command("status", "--cluster", directory).stdout
        )
        cluster.start_nodes(LOST_NODES[0])
        cluster.wait_until(lambda: LOST_NODES[0] in cluster.get_live_nodes())
        time.sleep(3)
        assert cluster.read_configuration("node-00").generation == before.generation
        cluster.kill_nodes(LOST_NODES[0])

        result = run_command("cluster", "remove-zone", directory, "c", "--stopped")
        assert "cannot spread 5 replica(s)" in result.stderr
        cluster.wait_until_healthy()
        status = run_command("status", "--cluster", directory).stdout
        assert "DEGRADED" in status and "6 of 6 links have no majority without zone 'a'" in status
        cluster.wait_until(
            lambda: cluster.read_configuration("node-00").removed_nodes == set(LOST_NODES)
        )
