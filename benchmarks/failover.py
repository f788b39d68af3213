"""Measure the time from an owner's death until its successor stores a new reading.

Run from the repository root: python -m benchmarks.failover
"""

import argparse
import contextlib
import io
import signal
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import pyarrow as pa

from rokstad.formats.scenario import load_scenario
from rokstad.simulation.synthetic.generator import generate_scenario
from rokstad.simulation.synthetic.settings import FieldSettings
from tests.support.cluster import ProcessCluster, start_cluster, wait_until

LINK = "link-000"


def measure_failover(
    cluster: ProcessCluster, fault: signal.Signals, has_leader: bool
) -> float | None:
    """SIGSTOP stands for a power failure: no connection is closed or refused."""
    owner, leader = cluster.get_owner(LINK), cluster.get_etcd_leader()
    failed_nodes = {owner, leader} if has_leader else {owner}
    observer = min(cluster.processes.keys() - failed_nodes)

    def get_newest_timestamps() -> pa.ChunkedArray:
        """Their maximum would not do, since a link that is behind stores older blocks first."""
        return client.get_latest()["timestamp"]

    def count_ownerships(name: str) -> int:
        return cluster.get_log_path(name).read_text().count("ownership_started")

    ownership_counts = {name: count_ownerships(name) for name in cluster.processes}
    with cluster.create_client(observer) as client:
        started = time.monotonic()
        cluster.signal_nodes(fault, *failed_nodes)
        # A request to the dead owner would block the observer for longer than the failover.
        wait_until(lambda: any(count_ownerships(name) > n for name, n in ownership_counts.items()))
        print(f"new epoch after {time.monotonic() - started:.1f} s", file=sys.stderr)
        # Only the successor can answer now, so any later change is its own write.
        timestamps = get_newest_timestamps()
        wait_until(lambda: get_newest_timestamps() != timestamps)
        elapsed_seconds = time.monotonic() - started
    cluster.kill_nodes(*failed_nodes)
    cluster.start_nodes(*failed_nodes)
    cluster.wait_until_healthy()
    return elapsed_seconds if has_leader == (leader in failed_nodes) else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--warm-up", type=int, default=300, help="seconds before the first fault")
    options = parser.parse_args()
    repeat_count = options.repeats
    results = defaultdict(list)
    with tempfile.TemporaryDirectory() as name, contextlib.redirect_stdout(io.StringIO()):
        directory = Path(name)
        settings = FieldSettings(sensor_count=300, link_count=1, duration=1200 * repeat_count)
        scenario = load_scenario(generate_scenario(directory / "scenario", settings))
        with start_cluster(directory / "cluster", scenario.sensors, node_count=5) as cluster:
            cluster.start_field(scenario.path, directory / "field")
            with cluster.create_client() as client:
                wait_until(lambda: client.get_links()[0].age is not None)
            time.sleep(options.warm_up)
            for case in [
                (signal.SIGKILL, False),
                (signal.SIGKILL, True),
                (signal.SIGSTOP, False),
                (signal.SIGSTOP, True),
            ] * repeat_count:
                if seconds := measure_failover(cluster, *case):
                    results[case].append(seconds)
                    print(case[0].name, case[1], f"{seconds:.1f}", file=sys.stderr)
    for (fault, has_leader), times in results.items():
        print(
            f"{fault.name} of the owner{' and the etcd leader' * has_leader}: median "
            f"{statistics.median(times):.1f} s, maximum {max(times):.1f} s, {len(times)} runs"
        )


if __name__ == "__main__":
    main()
