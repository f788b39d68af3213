"""A restore of readings that a rolled-back owner collected beyond an installation's final end."""

import pytest

from rokstad.protocol.rates import Epoch
from rokstad.storage.coverage import MAX_SECOND
from rokstad.storage.store import Store
from rokstad.storage.summary import create_final_end, get_final_end
from tests.support.storage import LINK, START


@pytest.mark.parametrize("node", ["current"], indirect=True)
@pytest.mark.parametrize("backup_names", ["newer", "older newer"])
def test_restore_keeps_a_final_end_that_its_backup_has(node, tmp_path, backup_names):
    node.collect_readings(0, 10)
    end = START + 10
    with node.open_store() as store:
        store.write({LINK: [create_final_end(store.get_summary(LINK), 0, end, end, 1)]})
    node.create_backup(tmp_path / "older")
    node.collect_readings(10, 20)
    node.create_backup(tmp_path / "newer")
    node.erase_disk()
    for name in backup_names.split():
        node.restore_backup(tmp_path / name)
    with node.open_store() as store:
        assert get_final_end(store.get_summary(LINK), 0, end) == end


def write_final_end(node, end, epoch_number):
    with node.open_store() as store:
        summary = store.get_summary(LINK)
        record = create_final_end(summary, 0, START + 10, START + end, epoch_number)
        store.write({LINK: [record]}, {LINK: Epoch(epoch_number, 0)})


@pytest.mark.parametrize("node", ["current"], indirect=True)
@pytest.mark.parametrize(
    ("backup_epoch_number", "backup_end", "expected_end"),
    [(9, None, START + 10), (3, None, MAX_SECOND), (3, 12, START + 12)],
    ids=["collected in a rollback", "collected before", "ended later before"],
)
def test_restore_lifts_only_a_final_end_that_is_newer_than_its_backup(
    node, tmp_path, backup_epoch_number, backup_end, expected_end
):
    node.collect_readings(0, 20)
    with node.open_store() as store:
        store.write({}, {LINK: Epoch(backup_epoch_number, 0)})
    if backup_end:
        write_final_end(node, backup_end, backup_epoch_number)
    node.create_backup(tmp_path / "backup")
    node.erase_disk()
    node.collect_readings(0, 10)
    write_final_end(node, 10, 5)
    node.restore_backup(tmp_path / "backup")
    with node.open_store() as store:
        assert get_final_end(store.get_summary(LINK), 0, START + 10) == expected_end


@pytest.mark.parametrize("node", ["current"], indirect=True)
def test_updated_backup_lifts_a_final_end_that_is_newer_than_its_readings(node, tmp_path):
    node.collect_readings(0, 20)
    with node.open_store() as store:
        store.write({}, {LINK: Epoch(3, 0)})
    node.create_backup(tmp_path / "backup")
    node.erase_disk()
    node.collect_readings(0, 10)
    write_final_end(node, 10, 5)
    node.create_backup(tmp_path / "backup")
    node.restore_backup(tmp_path / "backup")
    with node.open_store() as store:
        assert get_final_end(store.get_summary(LINK), 0, START + 10) >= START + 20


@pytest.mark.parametrize("node", ["current"], indirect=True)
def test_updated_backup_keeps_a_final_end_whose_later_readings_the_node_has(node, tmp_path):
    node.collect_readings(0, 20)
    node.create_backup(tmp_path / "backup")
    write_final_end(node, 10, 5)
    node.create_backup(tmp_path / "backup")
    node.erase_disk()
    node.restore_backup(tmp_path / "backup")
    with node.open_store() as store:
        assert get_final_end(store.get_summary(LINK), 0, START + 10) == START + 10


@pytest.mark.parametrize("node", ["current"], indirect=True)
def test_interrupted_update_of_a_backup_lifts_a_final_end(node, tmp_path, monkeypatch):
    def interrupt_update(*_):
        raise KeyboardInterrupt

    node.collect_readings(0, 20)
    with node.open_store() as store:
        store.write({}, {LINK: Epoch(3, 0)})
    node.create_backup(tmp_path / "backup")
    node.erase_disk()
    node.collect_readings(0, 10)
    write_final_end(node, 10, 5)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        # This call follows the copy of the log, which has the node's epoch and final end.
        patch.setattr(Store, "rewrite_metadata", interrupt_update)
        node.create_backup(tmp_path / "backup")
    node.create_backup(tmp_path / "backup")
    node.restore_backup(tmp_path / "backup")
    with node.open_store() as store:
        assert get_final_end(store.get_summary(LINK), 0, START + 10) >= START + 20
