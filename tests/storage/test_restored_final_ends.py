"""A restore of readings that a rolled-back owner collected beyond an installation's final end."""

import pytest

from rokstad.storage.summary import create_final_end, get_final_end
from tests.support.storage import LINK, START

REVOKED_END = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N77: a restore revokes an end that its backup has"
)


@pytest.mark.parametrize("node", ["current"], indirect=True)
@pytest.mark.parametrize("backup_names", ["newer", pytest.param("older newer", marks=REVOKED_END)])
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
