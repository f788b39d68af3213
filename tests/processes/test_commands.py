"""The commands that start a temporary cluster."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from rokstad.errors import RokstadError
from rokstad.simulation.live.verification import verify_readings
from rokstad.simulation.simulate import simulate_scenario
from tests.support.cluster import ROKSTAD, find_processes, run_command, wait_until


def test_replay_delivers_every_reading_with_the_bits_of_simulate(scenario, tmp_path):
    run_command("replay", scenario.path, "--output", tmp_path / "run", "--nodes=1", "--speed=1000")
    delivered = pq.read_table(tmp_path / "run/delivered.parquet")
    verify_readings(scenario, delivered)
    assert pc.all(pc.greater(delivered["delivered_at"], delivered["timestamp"])).as_py()
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    expected = simulate_scenario(scenario, tmp_path / "simulated")
    assert summary["bits_per_reading"] == pytest.approx(expected["bits_per_reading"], rel=0.05)


def test_verification_detects_a_gap_a_swap_and_a_wrong_value(scenario, tmp_path):
    simulate_scenario(scenario, tmp_path)
    table = pq.read_table(tmp_path / "delivered.parquet")
    for message, faulty in {
        "expected 600 readings": table.slice(1),
        "timestamp order": table.take([1, 0, *range(2, len(table))]),
        "differ from the samples": table.set_column(2, "value", pc.add(table["value"], 0.01)),
    }.items():
        with pytest.raises(RokstadError, match=message):
            verify_readings(scenario, faulty)


@pytest.mark.skipif(not Path("/proc").exists(), reason="lists the processes in /proc")
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interrupted_demo_leaves_no_process_and_no_file(tmp_path, signal_number):
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen([*ROKSTAD, "demo"], env=environment, stdout=subprocess.PIPE) as demo:
        try:
            assert any(b"Dashboard: https://" in line for line in demo.stdout)
            assert any(b"readings delivered" in line for line in demo.stdout)
            # Three nodes, each with etcd and a fork server, and at least one worker.
            assert len(find_processes(str(tmp_path))) >= 10
            # Each node has at most one worker, once a stopped one has exited.
            wait_until(lambda: 10 <= len(find_processes(str(tmp_path))) <= 12, 2)
            demo.send_signal(signal_number)
            assert demo.wait(60) == 130
        finally:
            demo.kill()
    assert not find_processes(str(tmp_path))
    assert not list(tmp_path.iterdir())
