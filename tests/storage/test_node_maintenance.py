"""Scrubbing, backup, restore and retention on three real nodes. The tests share one cluster."""

import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.cli.main import app
from rokstad.codec.quantizer import reconstruct_values
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.protocol.inventory import assign_addresses
from rokstad.protocol.records import SeriesStart
from rokstad.storage.backup import merge_store
from rokstad.storage.coverage import DAY_SECONDS
from rokstad.storage.database import DATABASE_NAME
from rokstad.storage.errors import StorageError
from rokstad.storage.store import Store
from tests.support.cluster import ProcessCluster
from tests.support.metrics import read_metric
from tests.support.storage import (
    LINK,
    SENSORS,
    START,
    check_covered_symbols,
    flip_bit,
    generate_symbols,
    run_maintenance,
    write_symbols,
)

SYMBOLS = generate_symbols(1, 2 * DAY_SECONDS + 4000)
NODES = ("node-00", "node-01", "node-02")


def run_command(*arguments):
    app([*map(str, arguments)], standalone_mode=False)


def initialize_cluster(directory):
    sensors = assign_addresses(SENSORS[:1])
    create_cluster(directory, sensors, base_port=reserve_base_port(3), node_count=3)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Each of two nodes has another day damaged, and the third has a corrupt database."""
    directory = tmp_path_factory.mktemp("maintenance") / "cluster"
    initialize_cluster(directory)
    with ProcessCluster(directory) as started:
        for index, name in enumerate(NODES):
            with closing(Store(started.get_data_directory(name) / "store")) as store:
                store.write({LINK: [SeriesStart(0, START)]})
                write_symbols(store, SYMBOLS, length=3600)
                if index < 2:
                    run_maintenance(store)
                    flip_bit(sorted(store.directory.rglob("*.readings.parquet"))[index], 100)
        flip_bit(store.directory / DATABASE_NAME, 0)
        started.start_nodes(*NODES)
        started.wait_until_healthy()
        yield started


def count_stored_readings(cluster, name):
    with tempfile.TemporaryDirectory() as directory:
        merge_store(cluster.get_data_directory(name) / "store", Path(directory), now=0)
        with closing(Store(Path(directory))) as copy:
            return check_covered_symbols(copy, SYMBOLS)


def check_replicas_and_query(cluster, expected_symbols):
    cluster.wait_until(
        lambda: all(count_stored_readings(cluster, name) == expected_symbols.size for name in NODES)
    )
    with cluster.create_client() as client:
        values = [batch.readings["value"].to_numpy() for batch in client.iterate_readings()]
    assert np.array_equal(np.concatenate(values), reconstruct_values(expected_symbols))


def test_damaged_replicas_are_repaired_from_each_other(cluster):
    check_replicas_and_query(cluster, SYMBOLS[0])
    for name in NODES:
        cluster.wait_until((cluster.get_data_directory(name) / "store" / "quarantine").exists)


def test_one_backup_restores_a_cluster_that_lost_every_disk(cluster, tmp_path, capsys):
    node_directory, backup = cluster.directory / "node-00", tmp_path / "backup"
    run_command("cluster", "set", cluster.directory, "--rebuild-after=12345")
    cluster.wait_until(lambda: cluster.read_configuration("node-00").rebuild_after_seconds == 12345)
    start_time = time.time()
    assert read_metric(cluster, "node_backup_timestamp_seconds") == 0
    run_command("backup", node_directory, "--output", backup)
    assert start_time <= read_metric(cluster, "node_backup_timestamp_seconds") <= time.time()
    with pytest.raises(InvalidInputError, match="must be empty or a backup"):
        run_command("backup", node_directory, "--output", tmp_path)
    with pytest.raises(StorageError, match="in use"):
        run_command("restore", backup, node_directory)
    initialize_cluster(tmp_path / "other")
    with pytest.raises(InvalidInputError, match="cluster_id must be"):
        run_command("restore", backup, tmp_path / "other" / "node-00")
    cluster.kill_nodes(*NODES)
    cluster.delete_disks(*NODES)
    run_command("restore", backup, node_directory, "--keep-token")
    change_time = time.gmtime(cluster.read_configuration("node-00").updated_at_ns // 10**9)
    message = time.strftime("last changed at %Y-%m-%dT%H:%M:%SZ", change_time)
    assert message in capsys.readouterr().out
    (backup / "configuration-copy" / "configuration.bin").write_bytes(b"damaged")
    with pytest.raises(RokstadError, match="damaged or were skipped"):
        run_command("restore", backup, node_directory, "--keep-token")
    output = capsys.readouterr().out
    assert message in output and "any that are listed below" in output
    cluster.start_nodes(*NODES)
    cluster.wait_until_healthy()
    check_replicas_and_query(cluster, SYMBOLS[0])
    cluster.wait_until(lambda: cluster.read_configuration("node-02").rebuild_after_seconds == 12345)


def test_returning_replica_does_not_resurrect_expired_readings(cluster, capsys):
    absent = next(name for name in NODES if name != cluster.get_owner(LINK))
    cluster.stop_nodes(absent)
    with pytest.raises(InvalidInputError, match="delete 86,400 stored sensor-seconds of 1 sensor"):
        run_command("cluster", "set", cluster.directory, "--retention-days=1")
    assert cluster.read_configuration(cluster.get_owner(LINK)).retention_days is None
    run_command("cluster", "set", cluster.directory, "--retention-days=2")
    assert "No stored reading expires now" in capsys.readouterr().out
    run_command("cluster", "set", cluster.directory, "--retention-days=1", "--confirm-deletion")
    retained = SYMBOLS[0, DAY_SECONDS:]
    owner = cluster.get_owner(LINK)
    cluster.wait_until(lambda: count_stored_readings(cluster, owner) == retained.size)
    cluster.start_nodes(absent)
    check_replicas_and_query(cluster, retained)
    first_day = np.datetime64(START // DAY_SECONDS, "D")
    pattern = f"*/data/store/archive/*/{first_day}*"
    cluster.wait_until(lambda: not list(cluster.directory.glob(pattern)))
