"""The short fault run. `python -m tests.faults` runs every fault, and the injected defects."""

import math
import sys

import pytest

from tests.faults.checkers import find_violations
from tests.faults.run import run_faults


@pytest.mark.skipif(sys.platform != "linux", reason="the partition proxy reads /proc")
def test_promises_hold_through_a_paused_owner_and_a_power_loss(tmp_path):
    history = run_faults(tmp_path, seed=1, faults=["pause_owner", "cut_cluster_power"])

    assert {name: messages[:3] for name, messages in find_violations(history).items()} == {}
    receipt_times = map(history.get_receipt_time, history.acknowledgements)
    assert min(receipt_times) <= history.audits[0].completed_at
    assert any(table.versions for table in history.rate_tables)
    assert history.stale_packets
    assert min(write.confirmed_at for write in history.entries.writes) < math.inf
    assert any(read.seconds.size for read in history.entries.reads)
    assert {schedule.link for schedule in history.schedules} == {*history.workload.get_links()}
