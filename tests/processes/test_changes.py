"""Changes of nodes and sensors on a running cluster, through the commands."""

import json
import shutil
import signal
from functools import partial

from rokstad.delivery.times import convert_to_datetime
from rokstad.formats.inventory_file import write_inventory
from rokstad.net.credentials import Credentials
from rokstad.node.etcd.client import EtcdClient
from rokstad.simulation.live.verification import verify_readings
from tests.processes.test_certificates import is_answered
from tests.support.cluster import run_command, start_cluster, wait_until
from tests.support.consumer import BackgroundConsumer


def copy_node_files(directory, output_directory):
    ignore = shutil.ignore_patterns("data")
    return shutil.copytree(directory, output_directory / directory.name, ignore=ignore)


def test_stream_has_no_gap_while_sensors_and_nodes_change(scenario, tmp_path):
    initial = [sensor for sensor in scenario.sensors if sensor.link == "link-000"][1:]
    write_inventory(tmp_path / "added.csv", [s for s in scenario.sensors if s not in initial])
    at_option = f"--at={convert_to_datetime(scenario.start + 200).isoformat()}"
    with start_cluster(tmp_path / "cluster", initial, node_count=3) as cluster:

        def change_cluster(command: str, *arguments: object) -> str:
            return run_command("cluster", command, cluster.directory, *arguments).stdout

        consumer = BackgroundConsumer(cluster, scenario)
        change_cluster("add-sensors", "--sensors", tmp_path / "added.csv")
        change_cluster("replace-sensors", initial[0].sensor_id, at_option)
        change_cluster("move-sensors", initial[1].sensor_id, "--link=link-001", at_option)
        change_cluster("rotate-link-key", "link-000")
        change_cluster("add-nodes", "--nodes=2")
        field = cluster.start_field(scenario.path, tmp_path / "field", "--speed=30")
        cluster.start_nodes("node-03", "node-04")
        consumer.wait_for_progress()
        cluster.wait_for_control_plane()

        removed = copy_node_files(cluster.directory / "node-00", tmp_path)
        change_cluster("renew-certificates")
        change_cluster("remove-node", "node-00")
        assert cluster.processes.pop("node-00").wait(60) == 0
        wait_until(lambda: len(cluster.call_etcd(EtcdClient.list_members)) == 3)
        member = cluster.read_configuration("node-02").nodes["node-02"]
        accepted = Credentials(cluster.directory / "node-03")

        def is_revoked(address):
            is_refused = not is_answered(Credentials(removed), *address)
            assert is_answered(accepted, *address)
            return is_refused

        for port in member.etcd_client_port, member.etcd_peer_port:
            wait_until(partial(is_revoked, (member.host, port)))
        change_cluster("set", "--rebuild-after=1", "--retention-days=100000")
        cluster.signal_nodes(signal.SIGSTOP, "node-01")

        def is_rebuilt() -> bool:
            placements = cluster.read_configuration("node-03").placements.values()
            members = {tuple(sorted(replicas.nodes)) for replicas in placements}
            return members == {("node-02", "node-03", "node-04")}

        wait_until(is_rebuilt)
        cluster.kill_nodes("node-01")
        removed = copy_node_files(cluster.directory / "node-01", tmp_path)
        change_cluster("remove-node", "node-01")
        assert "node_removed" in run_command("node", removed).stderr
        consumer.verify_readings()
        assert field.wait(120) == 0

        # Only the added nodes remain, so they must hold everything.
        cluster.wait_until_healthy()
        cluster.kill_nodes("node-02")
        with cluster.create_client() as client:
            verify_readings(scenario, client.read_readings())
        shown = json.loads(change_cluster("show"))
        assert [node["has_etcd"] for node in shown["nodes"]] == [True] * 3
        assert shown["retention_days"] == 100_000
