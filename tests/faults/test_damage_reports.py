"""The check of damage reports, against the real commands."""

import pytest

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from tests.faults.damage_reports import (
    compute_fingerprint,
    find_report_errors,
    list_corrupt_segments,
)
from tests.support.cluster import run_command
from tests.support.stopped_node import StoppedNode, create_sensor
from tests.support.storage import flip_bit


@pytest.mark.parametrize("suffix", ["readings.parquet", "rollups.parquet", "index"])
def test_check_accepts_only_the_exact_report(tmp_path, suffix):
    create_cluster(tmp_path, [create_sensor("base")], base_port=reserve_base_port(1), node_count=1)
    node = StoppedNode(tmp_path / "node-00")
    node.collect_readings(0, 7200, is_sealed=True)
    damaged, *_, intact = sorted(node.data_directory.glob(f"store/archive/*/*.{suffix}"))
    flip_bit(damaged, 20)
    names = list_corrupt_segments(node.data_directory, {compute_fingerprint(damaged)})
    assert names == {damaged.name.partition(".")[0]}
    options = "--output", tmp_path / "backup"
    output = run_command("backup", node.directory, *options, expected_status=1).stderr
    assert find_report_errors(output, names, names) == []
    assert len(find_report_errors(output, (), ())) == 1
    assert len(find_report_errors(output, {intact.name.partition(".")[0]}, names)) == 1
    assert len(find_report_errors("", names, names)) == 1
