"""The steps of docs/upgrade.md for going back to an old release, and for upgrading again."""

import re
from pathlib import Path

import pytest

from tests.storage.test_diverged_histories import convert_to_released_backup

PAGE = Path(__file__).parents[2] / "docs/upgrade.md"


@pytest.mark.parametrize("node", ["current"], indirect=True)
def test_going_back_keeps_the_readings_that_only_the_upgraded_node_had(node, tmp_path):
    node.has_identities = False
    node.collect_readings(0, 10)
    node.create_backup(old_backup := tmp_path / "old")
    convert_to_released_backup(old_backup)
    node.has_identities = True
    node.collect_readings(10, 20)
    section = PAGE.read_text().partition("## Going back")[2].partition("\n## ")[0]
    actions = {
        "back up each to a new directory": lambda: node.create_backup(tmp_path / "upgraded"),
        "`data/` away": node.erase_disk,
        "[Restore]": lambda: node.restore_backup(old_backup),
    }
    for step in re.findall("|".join(map(re.escape, actions)), section):
        assert not actions[step]()
    assert node.count_readings() == {"base": 10}
    node.collect_readings(20, 30)
    assert node.restore_backup(tmp_path / "upgraded") == []
    assert node.count_readings() == {"base": 30}
