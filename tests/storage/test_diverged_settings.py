"""A backup and a node whose configurations have changed separately."""

import shutil

import msgspec
import pytest
from msgspec.structs import replace

from rokstad.configuration.model import NodeInfo, Role, Token
from rokstad.configuration.revoked_tokens import compute_token_digest
from rokstad.configuration.token_commands import CreateToken, RevokeToken
from rokstad.node.control.configuration_store import ConfigurationStore
from rokstad.node.control.revoked_token_store import read_revoked_tokens

pytestmark = pytest.mark.parametrize("node", ["current"], indirect=True)


@pytest.mark.parametrize(("epoch", "change_count"), [(1, 1), (1, 6), (0, 3), (0, 6)])
def test_omitted_configuration_is_reported_and_survives_the_next_backup(
    node, tmp_path, epoch, change_count
):
    node.collect_readings(0, 10)
    node.create_backup(older := tmp_path / "older")
    for _ in range(3):
        node.edit_configuration(lambda base: replace(base, retention_days=1))
    node.create_backup(newer := tmp_path / "newer")
    node.erase_disk()
    node.restore_backup(older)
    for _ in range(change_count):
        node.edit_configuration(
            lambda base: replace(base, retention_days=2).advance_recovery_epoch(epoch)
        )
    assert node.restore_backup(older) == []
    [message] = node.restore_backup(newer)
    assert "the backup's configuration" in message
    for directory in (older, newer, newer):
        node.create_backup(directory)
    assert not (older / "superseded").exists()
    node.erase_disk()
    node.restore_backup(*newer.glob("superseded/*"))
    assert node.files.load_configuration().retention_days == 1


def test_restore_reports_changes_that_a_later_set_of_nodes_supersedes(node, tmp_path):
    node.collect_readings(0, 10)
    added = {"node-01": NodeInfo("node-01", "127.0.0.1", 1)}
    node.edit_configuration(lambda base: replace(base, nodes=base.nodes | added, next_node_index=2))
    node.create_backup(tmp_path / "backup")
    node.erase_disk()
    node.edit_configuration(lambda base: base.advance_recovery_epoch(1))
    [message] = node.restore_backup(tmp_path / "backup")
    assert "the node's changes" in message
    assert "either can prevail" in message
    assert len(node.files.load_configuration().nodes) == 2


def set_retention(node, days, *, is_released=False):
    """With `is_released`, record no history, as release 0.2.0 did."""
    node.edit_configuration(lambda base: replace(base, retention_days=days))
    if is_released:
        node.files.save_configuration(replace(node.files.load_configuration(), documents={}))


@pytest.mark.parametrize("released_side", [None, "backup", "node", "both"])
def test_restore_keeps_a_change_of_the_node_with_a_lower_generation(node, tmp_path, released_side):
    node.collect_readings(0, 10)
    for days in (1, 2, 3):
        set_retention(node, days, is_released=released_side in ("backup", "both"))
    node.create_backup(backup := tmp_path / "backup")
    node.erase_disk()
    set_retention(node, 9, is_released=released_side in ("node", "both"))
    node.edit_configuration(lambda base: base)
    for _ in range(2):
        [message] = node.restore_backup(backup)
        assert "changed separately" in message
        assert node.files.load_configuration().retention_days == 9
    assert node.count_readings() == {"base": 10}
    shutil.rmtree(node.data_directory / "configuration")
    assert node.restore_backup(backup) == []
    assert node.files.load_configuration().retention_days == 3


@pytest.mark.parametrize("is_released", [False, True])
def test_restore_replaces_generations_without_a_change_by_a_user(node, tmp_path, is_released):
    node.collect_readings(0, 10)
    for days in range(1, 5):
        set_retention(node, days, is_released=is_released)
        node.create_backup(tmp_path / str(days))
    node.erase_disk()
    for days in (2, 4):
        node.edit_configuration(lambda base: base)
        assert node.restore_backup(tmp_path / str(days)) == []
        assert node.files.load_configuration().retention_days == days


@pytest.mark.parametrize(
    "edit",
    [
        CreateToken("hash", Token("kari", Role.VIEWER)).apply_to,
        pytest.param(
            lambda base: replace(base, retention_days=9),
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="N64: 0.2.0 recorded no ancestors"
            ),
        ),
    ],
    ids=["token", "setting"],
)
def test_restore_reports_a_fork_of_the_old_release_whose_backup_changed_last(node, tmp_path, edit):
    node.collect_readings(0, 10)
    ancestor = node.files.load_configuration()
    node.edit_configuration(edit)
    own = replace(node.files.load_configuration(), documents={})
    node.files.save_configuration(ancestor)
    for days in (1, 2, 3):
        set_retention(node, days, is_released=True)
    node.create_backup(backup := tmp_path / "backup")
    node.files.save_configuration(own)
    assert "changed separately" in "".join(node.restore_backup(backup))


def test_backup_from_before_the_recorded_ancestors_is_not_reported(node, tmp_path):
    node.collect_readings(0, 10)
    set_retention(node, 1, is_released=True)
    node.create_backup(tmp_path / "backup")
    set_retention(node, 2, is_released=True)
    node.edit_configuration(lambda base: base.advance_recovery_epoch(1))
    assert node.restore_backup(tmp_path / "backup") == []


def test_revocation_of_an_omitted_configuration_is_restored_and_backed_up(node, tmp_path):
    token = Token("kari", Role.VIEWER)
    node.collect_readings(0, 10)
    node.edit_configuration(CreateToken("hash", token).apply_to)
    node.create_backup(older := tmp_path / "older")
    node.edit_configuration(RevokeToken("kari").apply_to)
    node.create_backup(newer := tmp_path / "newer")
    node.erase_disk()
    node.restore_backup(older)
    set_retention(node, 9)
    assert "the backup's configuration" in node.restore_backup(newer)[0]
    assert node.create_backup(latest := tmp_path / "latest") == []
    node.erase_disk()
    assert node.restore_backup(latest) == []
    assert "hash" in node.files.load_configuration().tokens
    assert read_revoked_tokens(node.data_directory, []) == {compute_token_digest(token)}


def test_backup_has_the_configuration_that_lost_a_fork(node, tmp_path):
    node.collect_readings(0, 10)
    documents = {"mqtt": msgspec.msgpack.encode({"broker": "password"})}
    node.edit_configuration(lambda base: replace(base, retention_days=7, documents=documents))
    node.files.save_superseded(node.files.load_configuration())
    set_retention(node, 9)
    assert node.create_backup(tmp_path / "backup") == []
    [source] = node.data_directory.glob("superseded/*/configuration/configuration.bin")
    source.write_bytes(b"damaged")
    [message] = node.create_backup(tmp_path / "backup")
    assert str(source.parent) in message
    [superseded] = tmp_path.glob("backup/superseded/*")
    stored = ConfigurationStore(superseded / "configuration").read_configuration()
    assert b"password" not in stored.documents["mqtt"]
    node.erase_disk()
    assert node.restore_backup(superseded) == []
    restored = node.files.load_configuration()
    assert (restored.retention_days, restored.documents["mqtt"]) == (7, documents["mqtt"])
