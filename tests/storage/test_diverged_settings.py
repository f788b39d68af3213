"""Which configuration a restore gives a node, and which one a backup keeps."""

import shutil

import pytest
from msgspec.structs import replace

from rokstad.client.settings import load_client_settings
from rokstad.configuration.local_copy import DiskState
from rokstad.configuration.model import hash_token
from rokstad.errors import RokstadError
from tests.support.cluster import run_command

pytestmark = pytest.mark.parametrize("node", ["current"], indirect=True)


def set_retention(node, days, *, is_released=False):
    """With `is_released`, record no ancestors, as the earlier releases did."""
    node.edit_configuration(lambda base: replace(base, retention_days=days))
    if is_released:
        node.files.save_configuration(replace(node.files.load_configuration(), ancestor_hashes=b""))


def get_state(node):
    return node.files.load_configuration().retention_days, node.files.read_disk_state()


@pytest.mark.parametrize("is_released", [False, True])
def test_empty_node_takes_the_newest_backup_in_any_order(node, tmp_path, is_released):
    node.collect_readings(0, 10)
    for days in (1, 2, 3):
        set_retention(node, days, is_released=is_released)
        node.create_backup(tmp_path / str(days))
    node.erase_disk()
    for days, expected_days in (1, 1), (3, 3), (2, 3):
        assert node.restore_backup(tmp_path / str(days)) == []
        assert get_state(node) == (expected_days, DiskState.RESTORED)
    assert node.files.read_kept_token_hash() == ""
    node.restore_backup(tmp_path / "3", keeps_token=True)
    secret = load_client_settings(node.directory.parent).token
    assert node.files.read_kept_token_hash() == hash_token(secret)


def test_restore_to_an_intact_node_only_adds_readings(node, tmp_path):
    node.collect_readings(0, 10)
    set_retention(node, 1)
    node.create_backup(tmp_path / "backup")
    for days in (1, 2):
        assert node.restore_backup(tmp_path / "backup") == []
        assert get_state(node) == (days, DiskState.MEMBER)
        set_retention(node, 2)


def test_old_disk_takes_a_backup_that_descends_from_it(node, tmp_path):
    node.collect_readings(0, 10)
    set_retention(node, 1)
    old = node.files.load_configuration()
    set_retention(node, 2)
    node.create_backup(tmp_path / "backup")
    node.files.save_configuration(old)
    assert node.restore_backup(tmp_path / "backup") == []
    assert get_state(node) == (2, DiskState.RESTORED)


def test_node_that_only_started_empty_takes_a_backup_of_an_earlier_release(node, tmp_path):
    node.collect_readings(0, 10)
    set_retention(node, 1, is_released=True)
    node.create_backup(tmp_path / "backup")
    node.erase_disk()
    node.files.copy_configuration(node.files.load_configuration(), node.files)
    assert node.restore_backup(tmp_path / "backup") == []
    assert get_state(node) == (1, DiskState.RESTORED)


@pytest.mark.parametrize("released_side", [None, "backup", "node", "both"])
def test_restore_never_replaces_a_separate_change_of_the_node(node, tmp_path, released_side):
    node.collect_readings(0, 10)
    ancestor = node.files.load_configuration()
    set_retention(node, 9, is_released=released_side in ("node", "both"))
    own = node.files.load_configuration()
    node.files.save_configuration(ancestor)
    for days in (1, 2, 3):
        set_retention(node, days, is_released=released_side in ("backup", "both"))
    node.create_backup(backup := tmp_path / "backup")
    node.files.save_configuration(own)
    [message] = node.restore_backup(backup)
    assert "changed separately" in message
    assert get_state(node) == (9, DiskState.MEMBER)
    shutil.rmtree(node.data_directory / "configuration")
    assert node.restore_backup(backup) == []
    assert get_state(node) == (3, DiskState.RESTORED)


def test_backup_keeps_the_configuration_that_an_incarnation_gave_up(node, tmp_path):
    node.collect_readings(0, 10)
    node.create_backup(older := tmp_path / "older")
    for _ in range(5):
        set_retention(node, 1)
    node.create_backup(newer := tmp_path / "newer")
    late_disk = shutil.copytree(node.data_directory, tmp_path / "late")
    node.erase_disk()
    node.restore_backup(older)
    set_retention(node, 2)
    for directory in (older, newer, late_disk):
        assert node.restore_backup(directory) == []
        assert get_state(node) == (2, DiskState.MEMBER)
    for directory in (older, newer, newer):
        assert node.create_backup(directory) == []
    assert not (older / "superseded").exists()
    node.erase_disk()
    node.restore_backup(*newer.glob("superseded/*"))
    assert get_state(node) == (1, DiskState.RESTORED)

    node.erase_disk()
    shutil.copytree(late_disk, node.data_directory)
    with pytest.raises(RokstadError, match="nothing was copied"):
        node.create_backup(newer)


def test_rejoin_needs_a_stopped_node(node):
    with node.open_store():
        assert "in use" in run_command("rejoin", node.directory, expected_status=1).stderr
    assert node.files.read_disk_state() is DiskState.MEMBER
    node.files.save_disk_state(DiskState.SUPERSEDED)
    assert "rokstad rejoin" in run_command("node", node.directory, expected_status=1).stderr
    run_command("rejoin", node.directory)
    assert node.files.read_disk_state() is DiskState.REJOINING
