"""The nodes repair an etcd cluster whose majority is gone, or whose members have diverged."""

import socket

from rokstad.admin.administrator import Administrator
from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.configuration.node_commands import ChangeSettings
from rokstad.node.etcd.client import EtcdClient, EtcdEntry
from rokstad.node.etcd.keys import STATE_PREFIX
from rokstad.protocol.inventory import SensorInfo
from tests.support.cluster import ProcessCluster, run_command, start_cluster

SENSORS = [SensorInfo("sensor", "dam", "link", "strain")]


def test_nodes_replace_etcd_members_that_have_no_live_majority(tmp_path, monkeypatch):
    # Release 0.2.0 could leave three nodes with two members, of which one is dead.
    monkeypatch.setattr(
        "rokstad.admin.creation.choose_etcd_nodes", lambda *_: {"node-01", "node-02"}
    )
    create_cluster(tmp_path, SENSORS, base_port=reserve_base_port(3), node_count=3)
    with ProcessCluster(tmp_path) as cluster:
        cluster.start_nodes("node-00", "node-01")
        with Administrator(tmp_path, timeout_seconds=120) as administrator:
            administrator.execute_command(ChangeSettings(replica_count=2), is_forced=True)
        run_command("cluster", "remove-node", cluster.directory, "node-02", "--force")
        cluster.wait_until_healthy()
        assert cluster.read_configuration("node-00").voters == {"node-00", "node-01"}


def test_members_with_different_states_converge(tmp_path):
    def read_values():
        return {cluster.call_etcd(lambda etcd: etcd.get_entry(key), name).value for name in names}

    key, names = STATE_PREFIX + b"marker", ("node-00", "node-01", "node-02")
    with start_cluster(tmp_path / "cluster", SENSORS, node_count=3) as cluster:
        cluster.call_etcd(lambda etcd: etcd.compare_and_put(EtcdEntry(key), b"first branch"))
        assert read_values() == {b"first branch"}
        cluster.stop_nodes(*names)
        # A member has this state after rolled-back members have overwritten an applied entry.
        path = cluster.get_data_directory(names[0]) / "etcd/raft/member/snap/db"
        path.write_bytes(path.read_bytes().replace(b"first branch", b"other branch"))
        cluster.start_nodes(*names[:2])
        cluster.wait_for_control_plane()
        cluster.start_nodes(names[2])
        cluster.wait_until(lambda: len(read_values()) == 1)
        cluster.wait_until_healthy()


def test_restarted_node_is_recovering_until_its_etcd_member_votes(tmp_path):
    def wait_for_node(condition):
        def find_views():
            nodes = client.get_cluster().nodes
            return [each for each in nodes if each.name == name and condition(each)]

        return cluster.wait_until(find_views)[0]

    name = "node-00"
    with (
        start_cluster(tmp_path / "cluster", SENSORS, node_count=3) as cluster,
        cluster.create_client(name) as client,
    ):
        cluster_id = cluster.wait_until(lambda: cluster.call_etcd(EtcdClient.probe_quorum))
        node = cluster.read_configuration(name).nodes[name]
        cluster.stop_nodes(name)
        # The member cannot start while its port is in use, so the replica recovers first.
        with socket.create_server((node.host, node.etcd_peer_port)):
            cluster.start_nodes(name)
            cluster.wait_until(lambda: "restarts repeatedly" in str(client.get_cluster().problems))
            view = wait_for_node(
                lambda view: view.is_reachable and "replicas" not in view.failing_components
            )
            assert view.recovering_links == ["link"]
            metrics = client.send_request("GET", "/metrics").text
            assert "rokstad_node_recovering_links 1.0" in metrics
        wait_for_node(lambda view: view.is_reachable and not view.recovering_links)
        cluster.kill_nodes("node-01")
        # After a loss of the quorum, the nodes would start an etcd cluster with another id.
        assert cluster.wait_until(lambda: cluster.call_etcd(EtcdClient.probe_quorum)) == cluster_id
