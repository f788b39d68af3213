"""Disks from after a change of the nodes, which a restore has undone, on real nodes."""

import shutil

from rokstad.admin.administrator import Administrator
from rokstad.admin.recovery import plan_recovery
from rokstad.protocol.inventory import SensorInfo
from tests.support.cluster import run_command, start_cluster

A, B, C = NODES = ("node-00", "node-01", "node-02")
SENSORS = [SensorInfo("sensor", "dam", "link", "strain")]


def test_restore_from_before_growth_yields_to_a_running_cluster_and_can_be_undone(tmp_path):
    def restore_first_node():
        cluster.delete_disks(A)
        shutil.copytree(provisioned, directory / A / "configuration", dirs_exist_ok=True)
        run_command("restore", backup, directory / A)
        cluster.start_nodes(A)

    directory, backup = tmp_path / "cluster", tmp_path / "backup"
    with start_cluster(directory, SENSORS) as cluster:
        provisioned = shutil.copytree(directory / A / "configuration", tmp_path / "provisioned")
        run_command("backup", directory / A, "--output", backup)
        run_command("cluster", "add-nodes", directory, "--nodes=2")
        cluster.start_nodes(B, C)
        cluster.wait_until(lambda: len(cluster.read_configuration(C).voters) == 3)
        run_command("cluster", "set", directory, "--retention-days=77")
        cluster.kill_nodes(A)
        restore_first_node()
        cluster.wait_until(lambda: cluster.read_configuration(A).retention_days == 77)
        assert cluster.read_configuration(A).incarnation.number == 0

        cluster.kill_nodes(*NODES)
        restore_first_node()
        cluster.wait_until(lambda: cluster.read_configuration(A).incarnation.number)
        cluster.start_nodes(B, C)
        assert [cluster.processes[name].wait(60) for name in (B, C)] == [1, 1]
        assert cluster.read_configuration(A).retention_days is None

        cluster.kill_nodes(B, C)
        for name in (B, C):
            run_command("rejoin", directory / name)
        cluster.kill_nodes(A)
        run_command("rejoin", directory / A)
        cluster.start_nodes(*NODES)
        cluster.wait_until(lambda: len(plan_recovery(directory).copies) == 3)
        output = run_command("cluster", "recover", directory, "--from", B).stdout
        assert f"The settings of {A} have changed separately" in output
        cluster.wait_until_healthy()
        assert cluster.read_configuration(A).retention_days == 77


def test_last_node_of_a_shrunk_cluster_does_not_prevail_over_a_restore(tmp_path):
    directory, backup, offline = tmp_path / "cluster", tmp_path / "backup", tmp_path / "offline"
    with start_cluster(directory, SENSORS, node_count=3, replica_count=1) as cluster:
        shutil.copytree(directory, offline, ignore=shutil.ignore_patterns("data", "*.log"))
        run_command("backup", directory / A, "--output", backup)
        for name in (C, B):
            run_command("cluster", "remove-node", directory, name)
            cluster.kill_nodes(name)
        cluster.kill_nodes(A)
        late_disk = shutil.move(cluster.get_data_directory(A), tmp_path / "late")
        cluster.delete_disks(B, C)
        shutil.copytree(offline, directory, dirs_exist_ok=True)
        for name in NODES:
            run_command("restore", backup, directory / name, "--keep-token")
        cluster.start_nodes(*NODES)
        cluster.wait_until_healthy()

        cluster.kill_nodes(A)
        cluster.delete_disks(A)
        shutil.move(late_disk, cluster.get_data_directory(A))
        cluster.start_nodes(A)
        # The late disk does not believe nodes that it has removed, but it does the administrator.
        with cluster.create_client(B) as client:
            problem = f"refuses {A}, which runs with a disk of an earlier incarnation"
            cluster.wait_until(lambda: problem in "".join(client.get_cluster().problems))
        with Administrator(directory) as administrator:
            assert administrator.fetch_configuration().voters == set(NODES)
        assert cluster.processes[A].wait(60) == 1
        cluster.kill_nodes(A)
        run_command("rejoin", directory / A)
        cluster.start_nodes(A)
        cluster.wait_until_healthy()
