"""The sequence that erases commits from plain etcd (journal/003-replication.md)."""

import shutil
import signal
import subprocess

import httpx
import msgspec
import pytest
from msgspec.structs import replace

from rokstad.admin.administrator import Administrator
from rokstad.admin.ports import reserve_base_port
from rokstad.configuration.lineage import descends_from
from rokstad.configuration.model import Role, Token
from rokstad.configuration.node_commands import ChangeSettings
from rokstad.configuration.sensor_commands import AddSensors
from rokstad.configuration.token_commands import CreateToken, RevokeToken
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.node.etcd.binary import build_etcd_environment, find_etcd
from rokstad.node.etcd.client import EtcdClient
from rokstad.node.etcd.keys import VERSION_KEY
from rokstad.protocol.inventory import SensorInfo
from tests.support.cluster import ProcessCluster, start_cluster, wait_until

A, B, C = NODES = ("node-00", "node-01", "node-02")
TOKEN = Token("successor", Role.ADMIN)
SENSORS = [SensorInfo("sensor", "dam", "link", "strain")]


def change_configuration(cluster: ProcessCluster, command, timeout_seconds=60, is_forced=False):
    with Administrator(cluster.directory, timeout_seconds=timeout_seconds) as administrator:
        return administrator.execute_command(command, is_forced=is_forced)


def get_etcd_generation(cluster: ProcessCluster) -> int:
    entry = cluster.read_etcd_state().get(VERSION_KEY)
    return msgspec.json.decode(entry.value)[0] if entry else 0


def test_configuration_survives_an_old_disk_and_an_empty_disk(tmp_path):
    with start_cluster(tmp_path / "cluster", SENSORS, node_count=3) as cluster:
        # All nodes race to revoke a crashed node's lease, so an absent one must not be an error.
        cluster.call_etcd(lambda etcd: etcd.revoke_lease(1))
        cluster.signal_nodes(signal.SIGSTOP, C)
        shutil.copytree(cluster.get_data_directory(C), tmp_path / "old")
        cluster.signal_nodes(signal.SIGCONT, C)

        # A revocation is confirmed on A and C. C is rolled back, and elects a leader with B.
        cluster.kill_nodes(B)
        change_configuration(cluster, CreateToken("hash", TOKEN))
        confirmed = change_configuration(cluster, RevokeToken("admin"))
        cluster.kill_nodes(A, C)
        cluster.delete_disks(C)
        shutil.move(tmp_path / "old", cluster.get_data_directory(C))
        cluster.start_nodes(B, C)
        cluster.wait_for_control_plane()
        assert get_etcd_generation(cluster) < confirmed.generation
        with pytest.raises(UnavailableError, match="may hold a newer configuration"):
            change_configuration(cluster, ChangeSettings(retention_days=1), timeout_seconds=2)

        # The operator was told that this could happen. A's return completes the revocation.
        (revocation,) = cluster.read_configuration(A).incomplete_revocations
        assert B in revocation.unconfirmed_nodes
        cluster.start_nodes(A)
        cluster.wait_until(lambda: not cluster.read_configuration(A).incomplete_revocations)
        completed = cluster.read_configuration(A)
        assert descends_from(completed, confirmed)
        confirmed = replace(
            confirmed,
            generation=completed.generation,
            updated_at_ns=completed.updated_at_ns,
            incomplete_revocations=(),
            ancestor_hashes=completed.ancestor_hashes,
        )
        cluster.wait_until(lambda: get_etcd_generation(cluster) == confirmed.generation)
        for name in NODES:
            cluster.wait_until(lambda name=name: cluster.read_configuration(name) == confirmed)
        cluster.wait_for_control_plane()
        assert "etcd_joining_as_learner" in cluster.get_log_path(A).read_text()
        with cluster.create_client(C) as client, pytest.raises(InvalidInputError, match="token"):
            client.get_links()

        # Damaged files are repaired at start-up, without a change of the configuration.
        added = SensorInfo("added", "dam", "link", "strain")
        confirmed = change_configuration(cluster, AddSensors((added,)))
        cluster.wait_until(lambda: cluster.read_configuration(C) == confirmed)
        cluster.kill_nodes(C)
        for path in cluster.get_data_directory(C).glob("configuration/*.bin"):
            path.write_bytes(b"damaged")
        cluster.start_nodes(C)
        cluster.wait_until(lambda: cluster.read_configuration(C) == confirmed)
        cluster.wait_for_control_plane()

        # With an empty disk, C must not complete B's quorum. The two start a new etcd cluster,
        # and change the configuration only when the administrator gives up A's copy.
        cluster_id = cluster.call_etcd(EtcdClient.probe_quorum)
        cluster.kill_nodes(A, C)
        cluster.delete_disks(C)
        cluster.start_nodes(C)
        assert cluster.wait_until(lambda: cluster.call_etcd(EtcdClient.probe_quorum)) != cluster_id
        cluster.wait_for_control_plane()
        assert cluster.read_configuration(C) == confirmed
        with pytest.raises(UnavailableError, match="may hold a newer configuration"):
            change_configuration(cluster, ChangeSettings(retention_days=1), timeout_seconds=2)
        forced = change_configuration(cluster, ChangeSettings(retention_days=1), is_forced=True)
        assert descends_from(forced, confirmed) and forced.incarnation > confirmed.incarnation
        assert forced.generation == confirmed.generation + 2
        assert forced.tokens == {"hash": replace(TOKEN, is_suspended=True)}


def remove_other_etcd_members(cluster: ProcessCluster, name: str) -> None:
    """Make a stopped node's member a quorum by itself, with the same cluster id."""
    port = reserve_base_port(1)
    url, directory = f"http://127.0.0.1:{port}", cluster.get_data_directory(name) / "etcd/raft"
    command = [
        *(find_etcd().path, "--force-new-cluster", f"--name={name}", f"--data-dir={directory}"),
        *(f"--listen-client-urls={url}", f"--advertise-client-urls={url}"),
        f"--listen-peer-urls=http://127.0.0.1:{port + 1}",
    ]

    def has_quorum() -> bool:
        try:
            return httpx.get(f"{url}/health", trust_env=False).is_success
        except httpx.TransportError:
            return False

    with subprocess.Popen(command, env=build_etcd_environment()) as process:
        try:
            wait_until(has_quorum)
        finally:
            process.terminate()


@pytest.mark.parametrize("is_third_node_late", [False, True])
def test_two_quorums_of_one_etcd_cluster_merge(tmp_path, is_third_node_late):
    def is_logged(text):
        return any(text in cluster.get_log_path(name).read_text() for name in NODES)

    def list_voters(name):
        members = cluster.call_etcd(EtcdClient.list_members, name)
        return {member.member_id for member in members if not member.is_learner}

    with start_cluster(tmp_path / "cluster", SENSORS, node_count=3) as cluster:
        cluster.stop_nodes(*NODES)
        for name in (B, C):
            remove_other_etcd_members(cluster, name)
            cluster.start_nodes(name)
            cluster.wait_until(lambda name=name: len(list_voters(name)) == 1)
            cluster.signal_nodes(signal.SIGSTOP, name)
        cluster.signal_nodes(signal.SIGCONT, B, C)
        if is_third_node_late:
            cluster.wait_until(lambda: is_logged("another quorum"))
        cluster.start_nodes(A)
        cluster.wait_until(lambda: len(list_voters(B)) == 3 and list_voters(B) == list_voters(C))
        cluster.wait_until_healthy()
        # A's state can differ from that of the member that it joins, which can be detected first.
        assert is_logged("another quorum") or is_logged("its state differs")
