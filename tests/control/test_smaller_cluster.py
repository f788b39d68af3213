"""A node whose disk is from a cluster of fewer nodes."""

import shutil

import pytest

from rokstad.configuration.local_copy import CopyUpdate
from rokstad.configuration.model import Freshness
from tests.support.cluster import run_command, start_cluster
from tests.support.simulated_cluster.cluster import ClusterOptions, build_configuration
from tests.support.simulated_cluster.fixtures import run_cluster
from tests.support.stopped_node import create_sensor


def test_node_of_a_one_node_cluster_catches_up_although_it_starts_first(tmp_path):
    with start_cluster(tmp_path / "cluster", [create_sensor("base")]) as cluster:
        directory, added = cluster.directory / "node-00", ["node-01", "node-02"]
        initial = shutil.copytree(directory / "configuration", tmp_path / "initial")
        run_command("cluster", "add-nodes", cluster.directory, "--nodes=2")
        cluster.start_nodes(*added)
        cluster.wait_until(
            lambda: all(len(cluster.read_configuration(name).voters) == 3 for name in added)
        )
        cluster.kill_nodes("node-00", *added)
        cluster.delete_disks("node-00")
        shutil.copytree(initial, directory / "configuration", dirs_exist_ok=True)
        cluster.start_nodes("node-00")
        cluster.wait_until_healthy()
        cluster.start_nodes(*added)
        cluster.wait_until(lambda: len(cluster.read_configuration("node-00").voters) == 3)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a cut-off node whose whole directory is from a one-node cluster cannot know of others",
)
def test_isolated_node_notices_that_its_directory_is_from_a_one_node_cluster():
    with run_cluster(node_count=3, replica_count=3, has_gateway=False) as cluster:
        initial = build_configuration(ClusterOptions(node_count=1, replica_count=1))
        cluster.network.isolate_group("A")
        node = cluster.nodes["A"]
        node.replace_disk((None, CopyUpdate(node.control.provisioned.acceptor, initial)))
        cluster.start_nodes("A")
        cluster.run_for(5)
        assert node.control.copy.freshness is Freshness.UNCHECKED
