"""A cluster of real processes whose links share one deep history, and that collects a live link."""

import argparse
import multiprocessing
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import numpy as np

from benchmarks.consumer_isolation import run_gateway
from benchmarks.history.archive import History
from benchmarks.storage_workload import format_percentiles
from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.formats.scenario import load_scenario
from rokstad.storage.archiver import Archiver
from rokstad.storage.catalog import derive_directory_name
from rokstad.storage.coverage import DAY_SECONDS
from rokstad.storage.packed_summary import PERIOD_SECONDS
from rokstad.storage.range_table import RangeTable, encode_table
from rokstad.storage.store import Store
from tests.support.cluster import ProcessCluster

_TEMPLATE_LINK = "template"


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("history", type=Path, help="the output of benchmarks.history.archive")
    parser.add_argument("scenario", type=Path, help="of the live link, which runs at speed 10")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--replicas", type=int)
    parser.add_argument("--links", type=int, default=10)
    return parser


def measure_size(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


class DeepCluster:
    """The nodes hard-link the history, so only a copy takes space."""

    def __init__(self, processes: ProcessCluster, options: argparse.Namespace) -> None:
        self.processes, self.history = processes, History(options.history)
        self.links = [f"old-{index:02}" for index in range(options.links)]
        self._scenario_path, self._scenario = options.scenario, load_scenario(options.scenario)
        self.live_link = self._scenario.sensors[0].link
        self._latencies = multiprocessing.get_context("spawn").Queue()
        self._gateway = None
        sensors = [*self.history.list_sensors(self.links), *self._scenario.sensors]
        placements = create_cluster(
            processes.directory,
            sensors,
            base_port=reserve_base_port(options.nodes + 1),
            node_count=options.nodes,
            replica_count=options.replicas,
        ).placements
        for name in processes.list_nodes():
            self._install_links(
                name, [each for each in self.links if name in placements[each].nodes]
            )

    def get_store_directory(self, name: str) -> Path:
        return self.processes.get_data_directory(name) / "store"

    def has_whole_history(self, name: str) -> bool:
        """Return whether the node has as many segments of each of its links as the history."""
        count = len([*self.history.directory.glob("segments/*.index")])
        directories = self.get_store_directory(name).glob("archive/old-*")
        return all(len([*each.glob("*.index")]) >= count for each in directories)

    def start_gateway(self) -> None:
        """Return once the live link has had its first tick committed."""
        arguments = self._scenario_path, self.processes.directory, self._latencies
        context = multiprocessing.get_context("spawn")
        self._gateway = context.Process(target=run_gateway, args=arguments)
        self._gateway.start()
        self._latencies.get(timeout=300)

    def stop_gateway(self) -> None:
        if self._gateway:
            self._gateway.terminate()
            self._gateway.join()

    def report_latency(self, phase: str) -> None:
        """Print the time from a tick to its commit, since the previous call."""
        values = 1000 * np.array([self._latencies.get() for _ in range(self._latencies.qsize())])
        if values.size:
            percentiles = format_percentiles(values)
            print(f"{phase}: {values.size} ticks, {percentiles}, maximum {values.max():.0f} ms")

    def check_live_readings(self) -> None:
        sensor_ids = [sensor.sensor_id for sensor in self._scenario.sensors[::30]]
        samples = np.concatenate(list(self._scenario.iterate_readings(sensor_ids)))
        with self.processes.create_client() as client:
            for column, sensor_id in enumerate(sensor_ids):
                table = client.read_readings(sensor=sensor_id).to_pandas()
                is_ok = (table["state"] == "ok").to_numpy()
                errors = table["value"].to_numpy() - samples[: len(table), column]
                assert is_ok.sum() > 100 and np.abs(errors[is_ok]).max() <= 0.05, sensor_id

    def check_store(self, name: str) -> None:
        """Check every byte of a stopped node's archive, and compare days of it with the source."""
        history, rng = self.history, np.random.default_rng(0)
        addresses = range(len(history.symbols))
        gap_seconds = sum(end - start for _, start, end in self._list_gaps())
        with closing(Store(self.get_store_directory(name))) as store:
            for link in set(self.links).intersection(store.get_links()):
                summary = store.get_packed_summary(link)
                expected_count = len(addresses) * (history.end - history.start) - gap_seconds
                assert summary.count_readings() == expected_count, link
                periods = summary.periods.values()
                assert sum(each.decode_lost().count_seconds() for each in periods) == gap_seconds
                for segment in store.archive.list_link_segments(link):
                    store.archive.verify_segment(segment, time.time())
                for address in rng.choice(addresses, 20).tolist():
                    start = int(rng.integers(history.start, history.end - DAY_SECONDS))
                    run = address, start, start + DAY_SECONDS
                    is_stored = ~np.isnan(history.get_values(*run))
                    symbols = store.read_ranges(link, [run])
                    assert np.array_equal(symbols[is_stored], history.get_symbols(*run)[is_stored])

    def _list_gaps(self) -> list[tuple[int, int, int]]:
        history = self.history
        return [
            (address, *gap)
            for address in range(len(history.symbols))
            for gap in history.list_gaps(address, history.start, history.end)
            if gap[1] <= history.end
        ]

    def _install_links(self, name: str, links: list[str]) -> None:
        """Give the node the segments, their tiers, and the gaps as lost ranges."""
        directory = self.get_store_directory(name)
        self.history.install_links(directory, links)
        gaps = list(RangeTable.from_ranges(self._list_gaps()).split_periods(PERIOD_SECONDS))
        tiers = self._build_tiers()
        with closing(Store(directory)) as store:
            for link in links:
                target = directory / "tiers" / derive_directory_name(link)
                shutil.copytree(tiers, target, copy_function=os.link)
                for start, table in gaps:
                    store.write_lost_period(link, start, encode_table(table, start))

    def _build_tiers(self) -> Path:
        """Return the directory of a link's tier sets, which is kept with the history."""
        directory = self.history.directory / "tier-store"
        if not directory.exists():
            self.history.install_links(directory, [_TEMPLATE_LINK])
            with closing(Store(directory)) as store:
                archiver = Archiver(store)
                inventory = {_TEMPLATE_LINK: self.history.list_sensors([_TEMPLATE_LINK])}
                while archiver.run_pass(inventory, time.time()):
                    pass
        return directory / "tiers" / derive_directory_name(_TEMPLATE_LINK)


@contextmanager
def start_deep_cluster(options: argparse.Namespace) -> Iterator[DeepCluster]:
    """Yield a healthy cluster, in a directory beside the history, 20 s after its first tick."""
    with (
        tempfile.TemporaryDirectory(dir=options.history.parent) as name,
        ProcessCluster(Path(name).absolute() / "cluster") as processes,
    ):
        cluster = DeepCluster(processes, options)
        try:
            processes.start_nodes(*processes.list_nodes())
            processes.wait_until_healthy()
            cluster.start_gateway()
            for phase in ("Warm-up", "Before"):
                time.sleep(10)
                cluster.report_latency(phase)
            yield cluster
        finally:
            cluster.stop_gateway()
            for path in processes.directory.glob("*.log"):
                for line in path.read_text().splitlines():
                    if '"level": "error"' in line or "Traceback" in line or "copy_failed" in line:
                        print(path.name, line[:300])
