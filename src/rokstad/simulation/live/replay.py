"""Runs a scenario through a temporary local cluster and a consumer of its HTTP stream."""

import asyncio
import contextlib
import itertools
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from rokstad.admin.creation import create_cluster
from rokstad.admin.local_cluster import LocalCluster
from rokstad.admin.ports import reserve_base_port
from rokstad.client import Client
from rokstad.errors import UnavailableError
from rokstad.formats.scenario import Scenario
from rokstad.kernel_loading import compile_kernels
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.processes import (
    interrupt_on_signals,
    run_concurrently,
    run_until_first_result,
    run_until_signal,
)
from rokstad.protocol.link import LinkConfig
from rokstad.simulation.field import FieldLog
from rokstad.simulation.live.driver import FieldDriver
from rokstad.simulation.live.edges import EdgeSite, register_edges
from rokstad.simulation.live.provisioning import build_link_configs
from rokstad.simulation.live.workers import fetch_configuration
from rokstad.simulation.outputs import RunWriter
from rokstad.simulation.summary import RunSummary
from rokstad.threads import run_in_daemon_thread

_START_TIMEOUT_SECONDS = 300.0


@contextlib.contextmanager
def start_temporary_cluster(
    scenario: Scenario, node_count: int, max_age: int
) -> Iterator[LocalCluster]:
    """Yield a healthy cluster. On exit, also by a signal, stop it and delete its files."""
    compile_kernels()
    interrupt_on_signals()
    with (
        tempfile.TemporaryDirectory(prefix="rokstad-") as name,
        LocalCluster(Path(name)) as cluster,
    ):
        create_cluster(
            cluster.directory,
            scenario.sensors,
            base_port=reserve_base_port(node_count),
            node_count=node_count,
            max_age=max_age,
        )
        cluster.start_nodes(*cluster.list_nodes())
        _wait_until_healthy(cluster)
        yield cluster


def _wait_until_healthy(cluster: LocalCluster) -> None:
    deadline = time.monotonic() + _START_TIMEOUT_SECONDS
    with Client.from_directory(cluster.directory, retry_seconds=0) as client:
        while time.monotonic() < deadline:
            cluster.check_processes()
            with contextlib.suppress(UnavailableError):
                if all(link.is_recovered for link in client.get_links()):
                    return
            time.sleep(0.25)
    raise UnavailableError(f"the cluster was not healthy after {_START_TIMEOUT_SECONDS:g} s")


def replay_scenario(
    scenario: Scenario,
    cluster: LocalCluster,
    output_directory: Path,
    *,
    speed: float,
    report_progress: Callable[[int], None],
    has_edges: bool = True,
    report_event: Callable[[str], None] = lambda _: None,
) -> dict[str, Any]:
    """Write the run's files and return its summary. `report_progress` gets each delivered count."""

    configuration = run_until_signal(fetch_configuration(cluster.directory))
    configs = build_link_configs(scenario, configuration, cluster.directory)

    async def run_replay(edge_sites: Sequence[EdgeSite]) -> dict[str, Any]:
        async with contextlib.aclosing(
            ClusterSession(cluster.directory, PeerKind.GATEWAY)
        ) as session:
            recorder = _Recorder(scenario, output_directory, configuration.max_age, report_progress)
            driver = FieldDriver(
                scenario, configs, session, speed=speed, record_log=recorder.record_log,
                edge_sites=edge_sites, report_event=report_event,
            )  # fmt: skip
            with contextlib.closing(recorder):
                consumer = run_in_daemon_thread(lambda: recorder.consume_stream(cluster, driver))
                await run_until_first_result(
                    run_concurrently(driver.run(), consumer), _watch_nodes(cluster)
                )
                return recorder.write_summary(cluster, driver)

    with register_edges(scenario, configs, cluster.directory, is_enabled=has_edges) as edge_sites:
        return run_until_signal(run_replay(edge_sites))


async def _watch_nodes(cluster: LocalCluster) -> None:
    """Fail once the surviving nodes are no majority."""
    while True:
        exited_count = sum(process.poll() is not None for process in cluster.processes.values())
        if 2 * exited_count >= len(cluster.processes):
            cluster.check_processes()
        await asyncio.sleep(1)


class _Recorder:
    """Writes what the radio, on the event loop, and the consumer, on its thread, observe."""

    def __init__(
        self,
        scenario: Scenario,
        output_directory: Path,
        max_age: int,
        report_progress: Callable[[int], None],
    ) -> None:
        self._links = {sensor.sensor_id: sensor.link for sensor in scenario.sensors}
        self._remaining_count = scenario.row_count * len(scenario.sensors)
        self._writer = RunWriter(output_directory, ("packets", "acks", "delivered"))
        self._summary = RunSummary(max_age, scenario.sensors)
        self._report_progress = report_progress
        self._lock = threading.Lock()
        self._is_closed = False

    def record_log(self, config: LinkConfig, log: FieldLog) -> None:
        with self._lock:
            self._writer.write_log(config, log)
            self._summary.add_log(config, log)

    def consume_stream(self, cluster: LocalCluster, driver: FieldDriver) -> None:
        with Client.from_directory(cluster.directory, retry_seconds=120) as client:
            for batch in client.stream_readings():
                parts = [
                    (link, readings, driver.get_link_time_us(link))
                    for link, readings in self._split_by_link(batch.readings)
                ]
                with self._lock:
                    if self._is_closed:
                        return
                    for link, readings, time_us in parts:
                        self._writer.write_readings(readings, time_us)
                        self._summary.add_readings(link, readings, time_us)
                    self._report_progress(batch.readings.num_rows)
                self._remaining_count -= batch.readings.num_rows
                if self._remaining_count <= 0:
                    return

    def write_summary(self, cluster: LocalCluster, driver: FieldDriver) -> dict[str, Any]:
        with Client.from_directory(cluster.directory) as client:
            counters = {
                view.link: view.health.counters for view in client.get_links() if view.health
            }
        for edge in driver.edges:
            for link, edge_link in edge.host.links.items():
                counters[link] = edge_link.sum_counters() + Counter(counters.get(link))
        document = self._summary.build_document(counters)
        document["late_beacons"] = driver.late_beacon_count
        self._writer.write_summary(document)
        return document

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            self._writer.close()

    def _split_by_link(self, readings: pa.Table) -> Iterator[tuple[str, pa.Table]]:
        """Yield the runs of consecutive rows of one link, in order."""
        sensor_ids = readings["sensor_id"].combine_chunks().dictionary_encode()
        links = pa.array(map(self._links.get, sensor_ids.dictionary.to_pylist()), pa.string())
        row_links = links.dictionary_encode().take(sensor_ids.indices)
        boundaries = np.flatnonzero(np.diff(row_links.indices, prepend=-1, append=-1)).tolist()
        for start, end in itertools.pairwise(boundaries):
            yield row_links[start].as_py(), readings.slice(start, end - start)
