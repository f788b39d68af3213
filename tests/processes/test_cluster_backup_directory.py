"""A cluster's backup in a directory: damage, deletion, and a restore to other nodes."""

import shutil

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.storage.catalog import derive_directory_name
from tests.support.backup_history import (
    LINKS,
    RANGES,
    SENSORS,
    check_history,
    check_range,
    finish_restore,
    run_nodes,
    start_cluster_with_history,
    start_restore,
)
from tests.support.cluster import run_command
from tests.support.storage import flip_bit

LINK_DIRECTORY = derive_directory_name(LINKS[0])


def list_readings_files(directory):
    return sorted(directory.glob(f"archive/{LINK_DIRECTORY}/*.readings.parquet"))


def test_damage_is_neither_copied_nor_kept_and_other_nodes_restore_the_backup(tmp_path):
    directory, backup = tmp_path / "cluster", tmp_path / "backup"

    def run_backup(*options, **expectation):
        return run_command("cluster", "backup", directory, backup, *options, **expectation)

    with start_cluster_with_history(directory, node_count=3) as cluster:
        for path in list_readings_files(cluster.get_data_directory("node-01") / "store"):
            flip_bit(path, 100)
        run_backup()
        run_command("cluster", "verify-backup", backup)
        assert all(
            (cluster.get_data_directory(name) / "last-backup").exists()
            for name in cluster.processes
        )
        cluster.wait_until_healthy()

        # Each backup finds a missing file, and --verify also a changed one.
        cluster.kill_nodes("node-01")
        missing, changed, *_ = list_readings_files(backup)
        missing.unlink()
        flip_bit(changed, 100)
        flip_bit(max(backup.glob(f"periods/{LINK_DIRECTORY}/*")), 20)
        error = run_command("cluster", "verify-backup", backup, expected_status=1).stderr
        assert missing.name in error and changed.name in error and "periods/" in error
        run_backup()
        error = run_command("cluster", "verify-backup", backup, expected_status=1).stderr
        assert missing.name not in error and changed.name in error
        assert "and deleted" in run_backup("--verify", "--keep=1").stdout
        run_command("cluster", "verify-backup", backup)
        assert not changed.exists() and len(list(backup.glob("snapshots/*"))) == 1
        assert len(list_readings_files(backup)) == len(RANGES) - 1

        error = run_command("cluster", "restore", directory, backup, expected_status=2).stderr
        assert "the nodes are running" in error
        error = run_command("cluster", "backup", directory, directory, expected_status=2).stderr
        assert "must be empty or a backup" in error

    other = tmp_path / "other"
    create_cluster(other, SENSORS[:1], base_port=reserve_base_port(1), node_count=1)
    key_path = directory / "sensors" / "radio.key"
    with run_nodes(other) as cluster:
        arguments = (
            "cluster",
            "restore",
            other,
            backup,
            "--radio-key",
            other / "sensors" / "radio.key",
        )
        assert "--radio-key must be" in run_command(*arguments, expected_status=2).stderr
        restore = start_restore(cluster, backup, "--radio-key", key_path)
        cluster.start_nodes("node-00")
        assert "new admin token" in finish_restore(restore)
        check_history(cluster)
        assert (other / "node-00" / "radio.key").read_text() == key_path.read_text()
        error = run_command("cluster", "backup", other, backup, expected_status=2).stderr
        assert "a backup of another cluster" in error

        # A damaged segment costs only its own readings, also in a second restore of one directory.
        cluster.kill_nodes("node-00")
        shutil.rmtree(cluster.get_data_directory("node-00"))
        flip_bit(list_readings_files(backup)[1], 100)
        restore = start_restore(cluster, backup)
        cluster.start_nodes("node-00")
        assert "checksum mismatch" in finish_restore(restore, 1)
        with cluster.create_client() as client:
            for start, end in (RANGES[0], *RANGES[2:]):
                check_range(client, SENSORS[0], start, end)
            gaps = client.get_gaps(sensor=SENSORS[0].sensor_id).to_pylist()
            assert [gap["state"] for gap in gaps].count("undecoded") == 1
