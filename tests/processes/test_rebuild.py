"""The rebuild of a node with a sealed history, on real nodes."""

import re

from rokstad.storage.coverage import DAY_SECONDS
from rokstad.storage.tier_set import LAYOUT_SUFFIX
from tests.support.backup_history import (
    LINKS,
    PERIOD_COUNT,
    check_history,
    start_cluster_with_history,
)
from tests.support.storage import flip_bit


def count_events(cluster, name, event):
    with cluster.create_client(name) as client:
        match = re.search(rf'"{event}"}} (\S+)', client.send_request("GET", "/metrics").text)
    return float(match[1]) if match else 0


def test_wiped_node_copies_segments_and_tiers_and_gives_the_same_answers(tmp_path):
    def list_tier_files(name, pattern=f"*{LAYOUT_SUFFIX}"):
        return sorted(cluster.get_data_directory(name).glob(f"store/tiers/*/{pattern}"))

    def read_days():
        with cluster.create_client() as client:
            return client.read_readings(link=LINKS, step=DAY_SECONDS).to_pandas()

    with start_cluster_with_history(tmp_path / "cluster", node_count=3) as cluster:
        expected = read_days()
        # Each link has a set of the merged periods, and one of its newest day.
        cluster.wait_until(
            lambda: all(len(list_tier_files(name)) >= 4 for name in cluster.processes)
        )
        for name in ("node-00", "node-01"):
            flip_bit(list_tier_files(name, "*0d_*.300s.parquet")[0], 100)
        cluster.kill_nodes("node-02")
        cluster.delete_disks("node-02")
        cluster.start_nodes("node-02")
        cluster.wait_until_healthy()
        cluster.wait_until(lambda: len(list_tier_files("node-02")) >= 4)
        assert count_events(cluster, "node-02", "repaired_segments") >= len(LINKS) * PERIOD_COUNT
        assert count_events(cluster, "node-02", "copied_tier_sets") >= 1
        assert "checksum mismatch in a copy" in cluster.get_log_path("node-02").read_text()

        # The other nodes then have only what they copy from the rebuilt one.
        cluster.kill_nodes("node-00", "node-01")
        cluster.delete_disks("node-00", "node-01")
        cluster.start_nodes("node-00", "node-01")
        cluster.wait_until_healthy()
        cluster.wait_until(
            lambda: all(len(list_tier_files(name)) >= 4 for name in cluster.processes)
        )
        check_history(cluster)
        assert read_days().equals(expected)
