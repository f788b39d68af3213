"""A backup or restore that reports no damage lacks nothing, and damage costs only its own part."""

import random
import shutil

import pytest

from rokstad.configuration.local_copy import AcceptorState
from rokstad.storage.errors import UnsupportedFormatError
from tests.support.storage import LINK, flip_bit, run_maintenance

COMPLETE = {"base": 7000, "weir": 7000}


@pytest.fixture
def backup(node, tmp_path):
    node.add_sensors("weir")
    node.collect_readings(0, 1000, is_sealed=True)
    node.collect_readings(1000, 1100)
    # These entries have overflow pages.
    node.collect_readings(1100, 7000)
    assert node.create_backup(tmp_path / "backup") == []
    return tmp_path / "backup"


def truncate_file(path):
    path.write_bytes(b"")


def flip_middle_bit(path):
    flip_bit(path, path.stat().st_size // 2)


def delete_path(path):
    shutil.rmtree(path) if path.is_dir() else path.unlink()


@pytest.mark.parametrize("damage_path", [truncate_file, flip_middle_bit, delete_path])
def test_damage_in_each_file_of_a_backup(node, backup, tmp_path, damage_path):
    for index, path in enumerate(sorted(backup.rglob("*"))):
        is_applicable = damage_path is delete_path or path.is_file()
        if path.name in ("lock", "store") or not is_applicable:
            continue
        copy = shutil.copytree(backup, tmp_path / f"copy-{index}")
        damage_path(copy / path.relative_to(backup))
        node.erase_disk()
        damage, counts = node.restore_backup(copy), node.count_readings()
        if "archive" in path.parts and (path.is_dir() or path.match("*.readings.parquet")):
            assert min(counts.values()) >= 6000, path
        elif path.name == "log.sqlite":
            assert min(counts.values()) >= 1000, path
        else:
            assert counts == COMPLETE, path
        assert damage or counts == COMPLETE, path


def test_damaged_structure_of_the_log_loses_no_entry(node, backup):
    path = backup / "store/log.sqlite"
    data = path.read_bytes()
    page_offsets = [offset for offset in range(8192, len(data), 4096) if data[offset] in (5, 13)]
    offsets = [*range(0, 100, 4), *(page + index for page in page_offsets for index in (0, 4, 9))]
    rng = random.Random(1)
    for offset in offsets:
        flip_bit(path, offset, rng.randrange(3))
        node.erase_disk()
        node.restore_backup(backup)
        assert node.count_readings() == COMPLETE, offset
        path.write_bytes(data)


@pytest.mark.parametrize("offset", [None, 17, 32 + 17, 32 + 24 + 100, -10])
def test_damaged_wal_of_a_crashed_node_is_reported(node, tmp_path, offset):
    with node.open_store() as store:
        for start in range(0, 100, 10):
            node.write_readings(store, start, start + 10)
        shutil.copytree(node.data_directory, tmp_path / "crashed")
    node.erase_disk()
    (tmp_path / "crashed").rename(node.data_directory)
    if offset is not None:
        flip_bit(node.data_directory / "store/log.sqlite-wal", offset)
    assert bool(node.create_backup(tmp_path / "backup")) == (offset is not None)
    node.erase_disk()
    node.restore_backup(tmp_path / "backup")
    assert node.count_readings() == {"base": 100}


def test_reused_wal_of_a_crashed_node_is_no_damage(node, tmp_path, monkeypatch):
    monkeypatch.setattr("rokstad.storage.database._MAX_WAL_BYTES", 100_000)
    with node.open_store() as store:
        for start in range(0, 400, 10):
            node.write_readings(store, start, start + 10)
        shutil.copytree(node.data_directory, tmp_path / "crashed")
    node.erase_disk()
    (tmp_path / "crashed").rename(node.data_directory)
    assert node.create_backup(tmp_path / "backup") == []


@pytest.mark.parametrize("pattern", ["configuration.bin", "inventory-*"])
def test_damaged_configuration_of_the_node_is_reported(node, backup, pattern):
    for path in node.data_directory.glob(f"configuration/{pattern}"):
        flip_middle_bit(path)
    assert "damaged" in node.create_backup(backup)[0]
    node.erase_disk()
    assert node.restore_backup(backup) == []
    assert node.count_readings() == COMPLETE


@pytest.mark.parametrize("pattern", ["*.readings.parquet", "*.index", "log.sqlite"])
def test_backup_reports_its_own_damage_that_the_node_cannot_replace(node, backup, pattern):
    node.erase_disk()
    node.open_store().thing.close()
    truncate_file(next(backup.rglob(pattern)))
    for _ in range(2):
        [message] = node.create_backup(backup)
        assert "the backup has lost" in message
    assert node.restore_backup(backup)
    (backup / "store/contents").unlink()
    assert node.create_backup(backup) == []


def test_restore_of_an_interrupted_first_backup_reports_damage(node, tmp_path):
    def interrupt_backup(_):
        raise KeyboardInterrupt

    node.collect_readings(0, 10, is_sealed=True)
    node.collect_readings(10, 20)
    with pytest.raises(KeyboardInterrupt):
        node.create_backup(tmp_path / "backup", interrupt_backup)
    node.erase_disk()
    assert node.restore_backup(tmp_path / "backup")
    assert node.count_readings() == {"base": 10}


def test_link_is_not_dropped_while_a_backup_reads_it(node, tmp_path):
    for start in (0, 4000):
        node.collect_readings(start, start + 10, is_sealed=True)
    with node.open_store() as store:

        def drop_link(_):
            store.drop_link(LINK)
            run_maintenance(store)

        assert node.create_backup(tmp_path / "backup", drop_link) == []
        drop_link(None)
        assert store.get_links() == []
    node.restore_backup(tmp_path / "backup")
    assert node.count_readings() == {"base": 20}


def test_configuration_of_a_later_release_is_refused_and_not_taken_for_damage(node, backup):
    def raise_version(path):
        path.write_bytes(b"\x40" + path.read_bytes()[1:])

    for path in backup.glob("*/configuration.bin"):
        raise_version(path)
    for run_command in (node.create_backup, node.restore_backup):
        with pytest.raises(UnsupportedFormatError, match="got 64"):
            run_command(backup)
    node.files.save_acceptor(AcceptorState())
    raise_version(node.data_directory / "configuration/configuration.bin")
    assert node.files.load_configuration().generation == 1
    raise_version(node.data_directory / "configuration/acceptor.bin")
    with pytest.raises(UnsupportedFormatError, match="got 64"):
        node.files.load_copy()
