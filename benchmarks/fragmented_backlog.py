"""Runs three nodes on stores in which single readings split a backlog into 265,000 gaps.

`a51c5a4` stored newest readings like that. Run `python -m benchmarks.fragmented_backlog`.
"""

import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import numpy as np

from rokstad.delivery.times import format_time
from rokstad.errors import RokstadError
from rokstad.formats.scenario import ScenarioSettings, write_scenario
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from rokstad.protocol.records import Block, Record, SeriesStart
from rokstad.storage.batches import pack_records
from rokstad.storage.store import Store
from tests.support.cluster import ProcessCluster, start_cluster

LINKS = ("a", "b", "c")
SENSOR_COUNT = 100
FRAGMENT_COUNT = 884
# The mean distance of a sensor's fragments with a `max_age` of 6 s.
INTERVAL_SECONDS = 10
START = 1_767_225_600
END = START + FRAGMENT_COUNT * INTERVAL_SECONDS
SENSORS = assign_addresses(
    [
        SensorInfo(f"{link}-{index}", "dam", link, "strain")
        for link in LINKS
        for index in range(SENSOR_COUNT)
    ]
)


def write_fragments(directory: Path) -> None:
    rng = np.random.default_rng(1)
    with closing(Store(directory)) as store:
        records: list[Record] = [SeriesStart(address, START) for address in range(SENSOR_COUNT)]
        for start in range(START, END, INTERVAL_SECONDS):
            seconds = (start + rng.integers(1, INTERVAL_SECONDS, SENSOR_COUNT)).tolist()
            records += [Block(key, each, each + 1, b"\0") for key, each in enumerate(seconds)]
            store.write(dict.fromkeys(LINKS, pack_records(records)))
            records = []


@contextmanager
def measure_step(cluster: ProcessCluster, name: str) -> Iterator[None]:
    def get_cpu_seconds() -> float:
        running = (each for each in cluster.processes.values() if each.poll() is None)
        stats = (Path(f"/proc/{each.pid}/stat").read_text().split() for each in running)
        return sum(int(each[13]) + int(each[14]) for each in stats) / os.sysconf("SC_CLK_TCK")

    start_time, start_cpu, outcome = time.monotonic(), get_cpu_seconds(), ""
    try:
        yield
    except (RokstadError, AssertionError) as error:
        outcome = f", FAILED: {str(error)[:100]}"
    seconds, cpu_seconds = time.monotonic() - start_time, get_cpu_seconds() - start_cpu
    print(f"{name}: {seconds:.1f} s, {cpu_seconds:.1f} s of node CPU{outcome}", flush=True)


def measure_queries(cluster: ProcessCluster) -> None:
    period = f"start={format_time(START)}&end={format_time(END)}"
    with measure_step(cluster, "start"):
        cluster.start_nodes(*cluster.list_nodes())
        cluster.wait_until_healthy()
    with cluster.create_client(retry_seconds=0) as client:
        for path in ("gaps", f"readings?step=3600&{period}", f"report?dam=dam&{period}"):
            with measure_step(cluster, path.partition("?")[0]):
                client.send_request("GET", f"/api/v1/{path}")


def main(directory: Path) -> None:
    values = np.zeros((len(SENSORS), END - START))
    scenario = write_scenario(directory / "scenario", ScenarioSettings(), SENSORS, START, values)
    with start_cluster(directory / "cluster", SENSORS, node_count=3, max_age=6) as cluster:
        cluster.kill_nodes(*cluster.list_nodes())
        for name in cluster.list_nodes():
            write_fragments(cluster.get_data_directory(name) / "store")
        measure_queries(cluster)
        with measure_step(cluster, "collection of 30 s"), cluster.create_client() as client:
            cluster.start_field(scenario, directory / "output", "--speed=4")
            cluster.wait_until(lambda: not client.get_gaps(end=format_time(START + 30)), 180)
        cluster.kill_nodes(*cluster.list_nodes())
        measure_queries(cluster)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        main(Path(directory_name))
