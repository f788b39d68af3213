"""Time start-up, failover and repair of three real nodes, for archives of several ages.

One replica lacks the newest `--missing-hours`, and its repaired readings are checked.
"""

import os
import shutil
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np

from benchmarks.storage_archive import PERIOD_SECONDS, install_periods, list_periods
from benchmarks.storage_workload import LINK, Workload, create_parser
from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS
from rokstad.storage.store import Store
from tests.support.cluster import ProcessCluster

_REPETITION_COUNT = 3


def copy_store(source: Path, destination: Path) -> None:
    def copy_file(path: str, new_path: str) -> None:
        (os.link if path.endswith(".parquet") else shutil.copy)(path, new_path)

    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination, copy_function=copy_file)


def time_recovery(cluster: ProcessCluster, name: str) -> float:
    """Start a node, and return the seconds until it reports its replica as recovered."""

    def is_recovered() -> bool:
        [node] = [node for node in client.get_cluster().nodes if node.name == name]
        return node.is_reachable and not node.recovering_links

    with cluster.create_client(name, retry_seconds=0) as client:
        start_time = time.monotonic()
        cluster.start_nodes(name)
        cluster.wait_until(is_recovered, 900)
        seconds = time.monotonic() - start_time
    cluster.wait_until_healthy()
    return seconds


def time_failover(cluster: ProcessCluster, owner: str, end: int) -> float:
    """Kill `owner`, and return the seconds until an open-ended query is answered."""
    with cluster.create_client(*cluster.processes.keys() - {owner}) as client:
        start_time = time.monotonic()
        cluster.kill_nodes(owner)
        assert client.read_readings(start=end - 1).num_rows
        return time.monotonic() - start_time


def measure_age(directory: Path, workload: Workload, period_count: int, missing_hours: int) -> None:
    start = period_count * PERIOD_SECONDS
    end = start + missing_hours * HOUR_SECONDS
    install_periods(directory / "old", workload, list_periods(period_count), time.time())
    copy_store(directory / "old", directory / "new")
    install_periods(directory / "new", workload, [(start, end)], time.time())
    with ProcessCluster(directory / "cluster") as cluster:
        create_cluster(
            cluster.directory, workload.sensors, base_port=reserve_base_port(3), node_count=3
        )
        stores = {name: cluster.get_data_directory(name) / "store" for name in cluster.list_nodes()}
        for path in stores.values():
            copy_store(directory / "new", path)
        cluster.start_nodes(*stores)
        cluster.wait_until_healthy()
        samples = []
        for _ in range(_REPETITION_COUNT):
            name = cluster.get_owner(LINK)
            failover_seconds = time_failover(cluster, name, end)
            start_seconds = time_recovery(cluster, name)
            cluster.stop_nodes(name)
            copy_store(directory / "old", stores[name])
            samples.append((start_seconds, failover_seconds, time_recovery(cluster, name)))
    with closing(Store(stores[name])) as store:
        for address in range(0, len(workload.sensors), 29):
            expected = workload.get_symbols(address, start, end)
            assert np.array_equal(store.read_ranges(LINK, [(address, start, end)]), expected)
    cells = [
        ", ".join(f"{seconds:.1f}" for seconds in column) for column in zip(*samples, strict=True)
    ]
    print(f"| {start // DAY_SECONDS} days | {' | '.join(cells)} |", flush=True)


def main() -> None:
    parser = create_parser(__doc__, sensor_count=4)
    parser.add_argument("--periods", type=int, nargs="+", default=[1, 37, 365], help="of ten days")
    parser.add_argument("--missing-hours", type=int, choices=[1, 24, 240], default=24)
    options = parser.parse_args()
    workload = Workload(options.scenario, options.sensors)
    print("| Archive | Start-up, s | Failover, s | Start-up with repair, s |\n|---|---|---|---|")
    for period_count in options.periods:
        with tempfile.TemporaryDirectory() as name:
            measure_age(Path(name), workload, period_count, options.missing_hours)


if __name__ == "__main__":
    main()
