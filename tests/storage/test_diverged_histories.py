"""Merges of histories in which one address denotes different installations."""

import errno
import itertools
import os
import shutil
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.codec.quantizer import reconstruct_values
from rokstad.configuration.sensor_changes import add_sensors
from rokstad.errors import RokstadError
from rokstad.protocol.records import StateRecord
from rokstad.storage.backup import merge_store
from rokstad.storage.errors import DiskFullError
from rokstad.storage.identities import Identity
from rokstad.storage.readdressing import readdress_link
from rokstad.storage.store import Store
from tests.cluster.test_alarm_log import create_chunk
from tests.support.cluster import ProcessCluster, run_command
from tests.support.stopped_node import StoppedNode, create_sensor, generate_series
from tests.support.storage import LINK, START, generate_symbols, run_maintenance, write_symbols


def convert_to_released_backup(directory):
    for name in ("configuration-copy", "store/identities"):
        shutil.rmtree(directory / name, ignore_errors=True)
    (directory / "store/contents").unlink(missing_ok=True)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_restore_follows_sensors_that_were_added_again_in_another_order(node, tmp_path, is_sealed):
    node.collect_readings(0, 50, is_sealed=is_sealed)
    node.add_sensors("weir", "gauge")
    node.collect_readings(50, 150, is_sealed=is_sealed)
    node.create_backup(backup := tmp_path / "backup")
    if not node.has_identities:
        convert_to_released_backup(backup)
    node.erase_disk()
    node.add_sensors("gauge")
    node.collect_readings(150, 160)
    damage = node.restore_backup(backup)
    assert node.count_readings() == {"base": 160, "gauge": 110}
    assert "sensor 'weir'" in damage[0]
    assert "the backup's configuration" in damage[1]
    node.add_sensors("weir")
    assert node.restore_backup(backup) == damage[1:]
    assert node.count_readings() == {"base": 160, "gauge": 110, "weir": 100}


def test_restore_does_not_reinterpret_readings_under_another_error_bound(node, tmp_path):
    node.add_sensors("weir")
    node.collect_readings(0, 100)
    node.create_backup(tmp_path / "backup")
    node.erase_disk()
    sensor = replace(create_sensor("weir"), error_bound=1.0)
    node.edit_configuration(lambda base: add_sensors(base, [sensor]))
    assert "error_bound=0.05" in node.restore_backup(tmp_path / "backup")[0]
    assert node.count_readings() == {"base": 100, "weir": 0}


def test_restore_keeps_the_readings_of_another_installation_id_apart(node, tmp_path):
    def add_weir(installation_id):
        sensors = [create_sensor("weir")]
        node.edit_configuration(
            lambda base: add_sensors(base, sensors, installation_id=installation_id)
        )

    add_weir(0xA1)
    node.collect_readings(0, 100)
    node.create_backup(tmp_path / "backup")
    node.erase_disk()
    add_weir(0xB2)
    assert "--installation-id 00000000000000a1" in node.restore_backup(tmp_path / "backup")[0]
    assert node.count_readings() == {"base": 100, "weir": 0}


@pytest.mark.parametrize("is_sealed", [False, True])
def test_backup_directory_keeps_both_histories_apart(node, tmp_path, is_sealed):
    offsite, local = tmp_path / "offsite", tmp_path / "local"
    node.collect_readings(0, 10)
    node.create_backup(offsite)
    node.add_sensors("weir")
    node.collect_readings(10, 110, is_sealed=is_sealed)
    node.create_backup(local)
    if not node.has_identities:
        convert_to_released_backup(local)
    node.erase_disk()
    node.restore_backup(offsite)
    node.add_sensors("gauge")
    node.collect_readings(100, 120)
    for _ in range(2):
        assert node.create_backup(local) == []
    node.erase_disk()
    assert node.restore_backup(local) == []
    assert node.count_readings() == {"base": 120, "gauge": 20}
    node.add_sensors("weir")
    for directory in local.glob("superseded/*"):
        assert node.restore_backup(directory) == []
    assert node.count_readings() == {"base": 120, "gauge": 20, "weir": 100}


@pytest.mark.parametrize("node", ["current"], indirect=True)
def test_backup_has_a_sensor_that_was_added_and_sealed_while_it_ran(node, tmp_path):
    def add_sensor(_):
        if len(node.list_sensors()) == 1:
            node.add_sensors("weir")
            node.collect_readings(4000, 4100, is_sealed=True)

    node.collect_readings(0, 10, is_sealed=True)
    assert node.create_backup(tmp_path / "backup", add_sensor) == []
    node.erase_disk()
    assert node.restore_backup(tmp_path / "backup") == []
    assert node.count_readings() == {"base": 110, "weir": 100}


def test_released_backup_does_not_give_an_unlisted_address_to_another_sensor(node, tmp_path):
    node.collect_readings(0, 10)
    node.create_backup(earlier := tmp_path / "earlier")
    node.add_sensors("weir")
    node.collect_readings(10, 20)
    node.create_backup(backup := tmp_path / "backup")
    convert_to_released_backup(backup)
    shutil.copytree(earlier / "configuration", backup / "configuration", dirs_exist_ok=True)
    node.erase_disk()
    node.add_sensors("gauge")
    node.begin_incarnation()
    [message] = node.restore_backup(backup)
    assert "sensor is unknown" in message
    assert node.count_readings() == {"base": 20, "gauge": 0}


def test_backup_after_an_older_restore_has_the_later_configuration(node, tmp_path):
    node.collect_readings(0, 10)
    node.create_backup(tmp_path / "offsite")
    for _ in range(3):
        node.edit_configuration(lambda base: replace(base, rebuild_after_seconds=1))
    node.create_backup(local := tmp_path / "local")
    node.erase_disk()
    node.restore_backup(tmp_path / "offsite")
    node.edit_configuration(lambda base: replace(base, rebuild_after_seconds=2))
    assert node.create_backup(local) == []
    node.erase_disk()
    node.restore_backup(local)
    assert node.files.load_configuration().rebuild_after_seconds == 2
    node.erase_disk()
    node.restore_backup(*local.glob("superseded/*"))
    assert node.files.load_configuration().rebuild_after_seconds == 1


@pytest.mark.parametrize("change_count", [1, 3, 6])
def test_backup_of_an_erased_and_changed_node_keeps_the_earlier_settings(
    node, tmp_path, change_count
):
    node.collect_readings(0, 10)
    for _ in range(3):
        node.edit_configuration(lambda base: replace(base, rebuild_after_seconds=1))
    node.create_backup(backup := tmp_path / "backup")
    node.erase_disk()
    for _ in range(change_count):
        node.edit_configuration(lambda base: replace(base, rebuild_after_seconds=2))
    node.collect_readings(10, 20)
    with pytest.raises(RokstadError, match="changed separately; restore the backup"):
        node.create_backup(backup)
    assert "changed separately" in node.restore_backup(backup)[0]
    assert node.files.load_configuration().rebuild_after_seconds == 2
    shutil.rmtree(node.data_directory / "configuration")
    assert node.restore_backup(backup) == []
    assert node.files.load_configuration().rebuild_after_seconds == 1
    assert node.count_readings() == {"base": 20}


def test_backup_of_an_erased_node_keeps_the_earlier_installations(node, tmp_path):
    node.add_sensors("weir")
    node.collect_readings(0, 10)
    node.create_backup(backup := tmp_path / "backup")
    node.erase_disk()
    node.collect_readings(10, 20)
    assert node.create_backup(backup) == []
    node.erase_disk()
    assert node.restore_backup(backup) == []
    assert node.count_readings() == {"base": 20, "weir": 10}


def test_diverged_disk_waits_until_it_rejoins_and_is_then_readdressed(tmp_path):
    create_cluster(tmp_path, [create_sensor("base")], base_port=reserve_base_port(3), node_count=3)
    returning = StoppedNode(tmp_path / "node-00", has_identities=False)
    returning.add_sensors("weir", "gauge", "well")
    returning.collect_readings(0, 100, is_sealed=True)
    returning.collect_readings(100, 200)
    restored = StoppedNode(tmp_path / "node-01", has_identities=False)
    restored.add_sensors("gauge", "weir")
    restored.edit_configuration(lambda base: base)
    restored.collect_readings(200, 300)
    shutil.copytree(restored.data_directory, tmp_path / "node-02/data")
    with ProcessCluster(tmp_path) as cluster, cluster.create_client() as client:
        cluster.start_nodes(*cluster.list_nodes())
        problem = "node-00 has another history than node-01, node-02"
        cluster.wait_until(lambda: problem in "".join(client.get_cluster().problems))
        cluster.stop_nodes("node-00")
        run_command("rejoin", returning.directory)
        cluster.start_nodes("node-00")
        cluster.wait_until_healthy()

        def read_values(sensor_id):
            batches = client.iterate_readings(sensor=sensor_id)
            return np.concatenate([batch.readings["value"].to_numpy() for batch in batches])

        for sensor_id in ("base", "weir", "gauge"):
            cluster.wait_until(lambda sensor_id=sensor_id: len(read_values(sensor_id)) == 300)
            expected = reconstruct_values(generate_series(sensor_id)[:300])
            assert np.array_equal(read_values(sensor_id), expected)
        assert any("data/superseded" in problem for problem in client.get_cluster().problems)
    returning.add_sensors("well")
    assert returning.restore_backup(*returning.data_directory.glob("superseded/*")) == []
    assert returning.count_readings()["well"] == 200


def test_interrupted_readdressing_can_be_repeated(tmp_path, monkeypatch):
    old, new = (
        (Identity("base", 0.05), Identity("weir", 0.05)),
        (Identity("base", 0.05), Identity("gauge", 0.05), Identity("weir", 0.05)),
    )
    symbols, real_fsync = generate_symbols(2, 4000), os.fsync
    chunks = [create_chunk(str(address), 1) for address in range(2)]
    with closing(Store(tmp_path / "original/store")) as store:
        store.identities.extend_link(LINK, old)
        write_symbols(store, symbols[:, :3600])
        run_maintenance(store)
        write_symbols(store, symbols)
        store.write({LINK: [*chunks, StateRecord("alarms", (1, 1), b"")]})

    def readdress_store(store):
        readdress_link(store, LINK, new, lambda chunk: int(chunk.header.key), 0)

    def sync_or_interrupt(descriptor):
        if next(remaining_syncs, None) is None:
            raise KeyboardInterrupt
        real_fsync(descriptor)

    is_complete = False
    for sync_count in itertools.count():
        if is_complete:
            break
        directory = shutil.copytree(tmp_path / "original", tmp_path / str(sync_count))
        remaining_syncs = iter(range(sync_count))
        with (
            closing(Store(directory / "store")) as store,
            monkeypatch.context() as patch,
            suppress(KeyboardInterrupt),
        ):
            patch.setattr(os, "fsync", sync_or_interrupt)
            readdress_store(store)
            is_complete = True
        with closing(Store(directory / "store")) as store:
            if store.identities.links[LINK] != new or store.identities.get_pending_transfer(LINK):
                readdress_store(store)
            summary = store.get_summary(LINK)
            assert (set(summary.covered), set(summary.chunks), summary.states) == (
                {0, 2},
                {"0"},
                {},
            )
            ranges = [(address, START, START + 4000) for address in (0, 2)]
            assert np.array_equal(store.read_ranges(LINK, ranges), symbols.ravel())
        with closing(Store(*directory.glob("superseded/*/store"))) as store:
            summary = store.get_summary(LINK)
            assert summary.covered == {1: [(START, START + 4000)]}
            assert (set(summary.chunks), set(summary.states)) == ({"1"}, {"alarms"})


def test_backup_that_filled_its_disk_while_readdressing_can_be_repeated(tmp_path, monkeypatch):
    identities, real_open = (Identity("weir", 0.05), Identity("gauge", 0.05)), Path.open
    symbols, real_fsync = generate_symbols(2, 100), os.fsync
    with closing(Store(tmp_path / "original/store")) as store:
        store.identities.extend_link(LINK, identities)
        write_symbols(store, symbols)
        run_maintenance(store)
    with closing(Store(source := tmp_path / "node/store")) as store:
        store.identities.extend_link(LINK, identities[::-1])

    def consume_space():
        if next(remaining_writes, None) is None:
            raise OSError(errno.ENOSPC, "No space left on device")

    def open_file(path, mode="r", *arguments, **options):
        if "w" in mode:
            consume_space()
        return real_open(path, mode, *arguments, **options)

    for write_count in itertools.count():
        backup = shutil.copytree(tmp_path / "original", tmp_path / str(write_count)) / "store"
        remaining_writes = iter(range(write_count))
        with monkeypatch.context() as patch, suppress(DiskFullError):
            patch.setattr(Path, "open", open_file)
            patch.setattr(os, "fsync", lambda descriptor: consume_space() or real_fsync(descriptor))
            merge_store(source, backup, now=0, is_backup=True)
        assert merge_store(source, backup, now=0, is_backup=True).damage == []
        with closing(Store(backup)) as store:
            ranges = [(address, START, START + 100) for address in (1, 0)]
            assert np.array_equal(store.read_ranges(LINK, ranges), symbols.ravel())
        if list(remaining_writes):
            break


@pytest.mark.parametrize("node", ["current"], indirect=True)
@pytest.mark.parametrize(
    "function_name", ["identities.IdentityTable.begin_transfer", "readdressing.transfer_link"]
)
def test_backup_has_the_readings_of_an_interrupted_readdressing(
    node, tmp_path, monkeypatch, function_name
):
    def raise_interrupt(*_):
        raise KeyboardInterrupt

    node.add_sensors("weir", "gauge")
    node.collect_readings(0, 100)
    shutil.rmtree(node.data_directory / "configuration")
    node.add_sensors("gauge", "weir")
    identities = (Identity("base", 0.05), Identity("gauge", 0.05), Identity("weir", 0.05))
    with node.open_store() as store, monkeypatch.context() as patch:
        patch.setattr(f"rokstad.storage.{function_name}", raise_interrupt)
        with pytest.raises(KeyboardInterrupt):
            readdress_link(store, LINK, identities, lambda _: -1, 0)
    for _ in range(2):
        assert node.create_backup(tmp_path / "backup") == []
    node.erase_disk()
    assert node.restore_backup(tmp_path / "backup") == []
    assert node.count_readings() == {"base": 100, "gauge": 100, "weir": 100}
