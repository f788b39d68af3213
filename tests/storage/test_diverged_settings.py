"""A backup and a node whose configurations have changed separately."""

import pytest
from msgspec.structs import replace

from rokstad.configuration.model import NodeInfo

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
    assert len(node.files.load_configuration().nodes) == 2
