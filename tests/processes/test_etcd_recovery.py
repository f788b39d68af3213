"""A majority of the nodes replaces an etcd cluster whose own majority is gone."""

from rokstad.protocol.inventory import SensorInfo
from tests.support.cluster import run_command, start_cluster

SENSORS = [SensorInfo("sensor", "dam", "link", "strain")]


def test_nodes_replace_etcd_members_that_have_no_live_majority(tmp_path, monkeypatch):
    # Release 0.2.0 could leave three nodes with two members, of which one is dead.
    monkeypatch.setattr(
        "rokstad.server.admin.creation.choose_etcd_nodes", lambda *_: {"node-01", "node-02"}
    )
    with start_cluster(tmp_path / "cluster", SENSORS, node_count=3) as cluster:
        cluster.kill_nodes("node-02")
        cluster.wait_until(lambda: cluster.get_live_nodes() == {"node-00", "node-01"})
        run_command("cluster", "set", cluster.directory, "--replicas", 2)
        run_command("cluster", "remove-node", cluster.directory, "node-02")
        cluster.wait_until_healthy()
        assert cluster.read_configuration("node-00").voters == {"node-00", "node-01"}
