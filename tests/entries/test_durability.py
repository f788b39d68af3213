"""Entries on real nodes, through failover, rebuild, replica moves, retention and restores."""

import numpy as np
import pyarrow as pa
import pytest

from rokstad.errors import UnavailableError
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from rokstad.series.entries import MIN_ENTRY_SECOND
from rokstad.series.entry_checkpoints import MERGE_COMMIT_COUNT
from rokstad.storage.packed_summary import PERIOD_SECONDS
from tests.support.backup_history import (
    END,
    NEWEST_START,
    SENSORS,
    START,
    run_nodes,
    start_cluster_with_history,
    start_restore,
)
from tests.support.cluster import run_command, start_cluster
from tests.support.loads import stage_series
from tests.support.releases import use_short_grace_period
from tests.support.storage import flip_bit

LINK, RADIO_ID = "no-radio:Øvre", SENSORS[0].sensor_id
MANUAL_SENSORS = assign_addresses([SensorInfo(name, "Øvre", "", "weir") for name in "ab"])
ROW_COUNT = 70_000


def create_series(sensor_id, seed=0):
    seconds = MIN_ENTRY_SECOND + 43_200 * np.arange(ROW_COUNT)
    values = np.random.default_rng(seed).normal(size=ROW_COUNT)
    times = pa.array(seconds, pa.timestamp("s", "UTC")).cast(pa.timestamp("us", "UTC"))
    return pa.table({"sensor_id": [sensor_id] * ROW_COUNT, "timestamp": times, "value": values})


def write_entries(cluster, sensor_id):
    """Load a series, withdraw its first row, and return the remaining ones."""
    table = create_series(sensor_id)
    with cluster.create_client() as client:
        assert client.load_readings(table).is_stored
        start, end = table["timestamp"][:2].to_pylist()
        assert client.withdraw_entries(sensor_id, start=start, end=end, reason="a test").is_stored
    return table.slice(1)


def check_entries(cluster, expected, *names):
    with cluster.create_client(*names) as client:
        table = client.read_readings(sensor=expected["sensor_id"][0].as_py(), end=START)
    assert table.select(expected.column_names).equals(expected)


def list_part_files(cluster, name):
    return sorted(cluster.get_data_directory(name).glob("store/entries/*/*.part"))


def test_entries_survive_failover_damage_rebuilds_and_moves(tmp_path):
    with start_cluster(tmp_path / "cluster", MANUAL_SENSORS, node_count=3) as cluster:
        owner = cluster.get_owner(LINK)
        voter, absent = sorted(cluster.processes.keys() - {owner})
        cluster.kill_nodes(absent)
        expected = write_entries(cluster, "a")
        cluster.start_nodes(absent)
        cluster.wait_until_healthy()
        cluster.kill_nodes(owner, voter)
        cluster.delete_disks(owner, voter)
        cluster.start_nodes(owner, voter)
        cluster.wait_until_healthy()
        check_entries(cluster, expected)

        path = list_part_files(cluster, owner := cluster.get_owner(LINK))[0]
        intact = path.read_bytes()
        flip_bit(path, 1000)
        check_entries(cluster, expected)
        cluster.wait_until(lambda: check_entries(cluster, expected) or path.read_bytes() == intact)
        cluster.kill_nodes(owner)
        check_entries(cluster, expected)
        cluster.start_nodes(owner)
        cluster.wait_until_healthy()

        run_command("cluster", "set", cluster.directory, "--replicas", 1)
        cluster.wait_until(
            lambda: sum(bool(list_part_files(cluster, name)) for name in cluster.processes) == 1
        )
        check_entries(cluster, expected)


def test_abandoned_load_leaves_both_kinds_of_backup_and_can_be_repeated_after_a_restore(tmp_path):
    def run_backups():
        """Return the bytes of the cluster's backup, and the parts in the node's."""
        run_command("cluster", "backup", directory, backup, "--keep=1")
        run_command("backup", directory / "node-00", "--output", node_backup)
        byte_count = sum(path.stat().st_size for path in backup.rglob("*") if path.is_file())
        return byte_count, len(list(node_backup.rglob("*.part")))

    directory, backup, node_backup = tmp_path / "cluster", tmp_path / "backup", tmp_path / "node"
    abandoned = create_series("b")
    with start_cluster(directory, MANUAL_SENSORS) as cluster:
        expected = write_entries(cluster, "a")
        seconds = abandoned["timestamp"].cast(pa.int64()).to_numpy() // 10**6
        with cluster.create_client() as client:
            stage_series(client, [("b", seconds, abandoned["value"].to_numpy())])
        byte_count, part_count = run_backups()
        assert part_count == 6
        cluster.stop_nodes("node-00")
        with use_short_grace_period(tmp_path):
            cluster.start_nodes("node-00")
        cluster.wait_until(lambda: len(list_part_files(cluster, "node-00")) == 3)
        later_byte_count, part_count = run_backups()
        assert later_byte_count < byte_count - 7 * ROW_COUNT and part_count == 3

        cluster.kill_nodes("node-00")
        cluster.delete_disks("node-00")
        start_restore(cluster, backup, "--keep-token").kill()
        cluster.start_nodes("node-00")
        run_command("cluster", "restore", directory, backup, "--keep-token")
        check_entries(cluster, expected)
        assert len(list_part_files(cluster, "node-00")) == 3
        check_entries(cluster, write_entries(cluster, "b"))


def test_every_replica_merges_small_writes_for_the_next_owner(tmp_path):
    def has_checkpoint(name):
        return any(cluster.get_data_directory(name).glob("store/entries/*/merged/checkpoint"))

    expected = create_series("a").slice(0, 2 * MERGE_COMMIT_COUNT + 1)
    with start_cluster(tmp_path / "cluster", MANUAL_SENSORS, node_count=3) as cluster:
        with cluster.create_client() as client:
            for row in expected.to_pylist():
                client.add_reading("a", row["value"], timestamp=row["timestamp"])
        cluster.wait_until(lambda: all(map(has_checkpoint, cluster.processes)))
        cluster.kill_nodes(cluster.get_owner(LINK))
        check_entries(cluster, expected)


def test_entries_outlast_the_retention_and_return_from_both_kinds_of_backup(tmp_path):
    def get_series_start(sensor_id):
        return client.get_sensors(sensor=sensor_id)["series_start"][0].as_py()

    directory, backup, node_backup = tmp_path / "cluster", tmp_path / "backup", tmp_path / "node"
    with start_cluster_with_history(directory, MANUAL_SENSORS, node_count=1) as cluster:
        tables = [write_entries(cluster, sensor_id) for sensor_id in ("a", RADIO_ID)]
        run_command("cluster", "backup", directory, backup)
        segment_count = len(list(backup.glob("archive/*/*.index")))
        run_command("cluster", "set", directory, "--retention-days", 15, "--confirm-deletion")
        with cluster.create_client() as client:
            oldest_second = NEWEST_START - 2 * PERIOD_SECONDS
            for sensor in SENSORS[1], SENSORS[-1]:
                cluster.wait_until(
                    lambda sensor=sensor: (
                        get_series_start(sensor.sensor_id).timestamp() > oldest_second
                    )
                )
            assert get_series_start(RADIO_ID).year == 1900
        run_command("cluster", "backup", directory, backup, "--keep=1")
        assert len(list(backup.glob("archive/*/*.index"))) < segment_count
        run_command("backup", directory / "node-00", "--output", node_backup)
        for table in tables:
            check_entries(cluster, table)

    with run_nodes(directory) as cluster:
        cluster.delete_disks("node-00")
        start_restore(cluster, backup, "--keep-token").kill()
        cluster.start_nodes("node-00")
        with cluster.create_client(retry_seconds=0) as client:
            cluster.wait_until(lambda: client.read_readings(sensor=RADIO_ID, start=END - 60))
            with pytest.raises(UnavailableError, match="still being restored"):
                client.read_readings(sensor="a")
        run_command("cluster", "restore", directory, backup, "--keep-token")
        for table in tables:
            check_entries(cluster, table)

        cluster.kill_nodes("node-00")
        cluster.delete_disks("node-00")
        run_command("restore", node_backup, directory / "node-00", "--keep-token")
        cluster.start_nodes("node-00")
        for table in tables:
            check_entries(cluster, table)
        check_entries(cluster, write_entries(cluster, "b"))
