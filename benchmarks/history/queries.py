"""Time checked queries of a deep history on real nodes, through the client, HTTP and the CLI.

The cluster directory is created if it is absent, and is kept. Its links are hard links to one
archive, and each has its own tiers. Measures begin when the nodes have built those.
"""

import argparse
import contextlib
import io
import os
import re
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from http.client import HTTPSConnection
from multiprocessing import get_context
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.csv
import pyarrow.json
from msgspec.structs import replace

from benchmarks.history.archive import History
from benchmarks.storage_workload import measure_size
from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.client.settings import load_client_settings
from rokstad.delivery.grids import CalendarGrid, FixedGrid
from rokstad.delivery.times import format_time
from rokstad.storage.coverage import DAY_SECONDS
from rokstad.storage.files import evict_cached_pages
from rokstad.storage.tier_set import LAYOUT_SUFFIX, TierSetReader
from tests.support.browser import GET_PLOT, launch_browser, open_page, sign_in
from tests.support.cluster import ProcessCluster, wait_until

_DEEP_LINK = "deep"
_YEAR_SECONDS = 365 * DAY_SECONDS


def download_result(directory: Path, is_kept: bool = True, **parameters: object) -> bytes:
    """Return the body of a plain GET, which is not resumed after a failure."""
    settings = load_client_settings(directory)
    context = ssl.create_default_context(cafile=settings.ca_file)
    connection = HTTPSConnection(urlsplit(settings.urls[0]).netloc, context=context)
    with contextlib.closing(connection):
        headers = {"Authorization": f"Bearer {settings.token}"}
        connection.request("GET", f"/api/v1/readings?{urlencode(parameters)}", headers=headers)
        response = connection.getresponse()
        assert response.status == 200, response.read()
        # A body without its terminating chunk raises IncompleteRead.
        chunks = iter(partial(response.read, 1 << 18), b"")
        return b"".join(chunk for chunk in chunks if is_kept)


def repeat_download(directory: Path, stop_path: Path, parameters: dict) -> int:
    count = 0
    while not stop_path.exists():
        download_result(directory, False, **parameters)
        count += 1
    return count


class Queries:
    def __init__(
        self, cluster: ProcessCluster, history: History, links: list[str], deep: History | None
    ) -> None:
        self.deep = deep
        self.cluster, self.history, self.links = cluster, history, links
        self.client = cluster.create_client(retry_seconds=1)
        self.start, self.end = history.start, history.end
        self.last_day = self.end - self.end % DAY_SECONDS
        self.year = max(self.start, self.last_day - _YEAR_SECONDS), self.last_day
        self.processes = [psutil.Process(each.pid) for each in cluster.processes.values()]
        self.rng = np.random.default_rng(0)

    def time_calls(self, name: str, call: Callable, check: Callable, count: int = 5) -> None:
        samples = []
        for _ in range(count):
            start = np.array([time.perf_counter(), self.read_node_cpu(), time.process_time()])
            result = call()
            samples.append([time.perf_counter(), self.read_node_cpu(), time.process_time()] - start)
            check(result)
            del result
        seconds, node_cpu, client_cpu = np.array(samples).T * 1000
        rss = max(process.memory_info().rss for process in self.processes) >> 20
        print(
            f"{name}: median {np.median(seconds):.1f} ms, first {seconds[0]:.1f}, "
            f"worst {seconds.max():.1f} of {count}; CPU of nodes {node_cpu.mean():.0f}, "
            f"of client {client_cpu.mean():.0f}; RSS {rss} MiB",
            flush=True,
        )

    def read_node_cpu(self) -> float:
        return sum(sum(process.cpu_times()[:2]) for process in self.processes)

    def check_aggregates(self, table: pa.Table, period, grid, sensor_count: int) -> None:
        interval_count = grid.find_index(period[1] - 1) - grid.find_index(period[0]) + 1
        assert table.num_rows == sensor_count * interval_count
        counts = (table[f"{state}_count"].to_numpy().sum() for state in ("ok", "undecoded"))
        assert sum(counts) == sensor_count * (period[1] - period[0])
        for row in 0, table.num_rows - 1, *self.rng.integers(table.num_rows, size=4).tolist():
            [item] = table.slice(row, 1).to_pylist()
            first = int(item["timestamp"].timestamp())
            end = min(grid.get_start(grid.find_index(first) + 1), period[1])
            values = (
                self.deep if item["sensor_id"].startswith(_DEEP_LINK) else self.history
            ).get_values(int(item["sensor_id"][-4:]), max(first, period[0]), end)
            actual = [item[name] for name in ("min", "mean", "max", "ok_count")]
            expected = [each(values) for each in (np.nanmin, np.nanmean, np.nanmax)]
            np.testing.assert_allclose(actual, [*expected, np.isfinite(values).sum()], 0, 1e-8)

    def time_aggregates(self, name, period, step, timezone=None, count=5, **selectors) -> None:
        grid = CalendarGrid(step, timezone or "UTC") if isinstance(step, str) else FixedGrid(step)
        sensor_count = 1 if "sensor" in selectors else len(self.history.symbols)
        sensor_count *= len(self.links) if "dam" in selectors else 1
        self.time_calls(
            name,
            lambda: self.client.read_readings(
                start=period[0], end=period[1], step=step, timezone=timezone, **selectors
            ),
            lambda table: self.check_aggregates(table, period, grid, sensor_count),
            count,
        )

    def time_readings(self, name: str, period, count: int) -> None:
        expected = self.history.get_values(1, *period)

        def check_readings(table):
            assert np.array_equal(table["value"].to_numpy(), expected, equal_nan=True)
            assert np.array_equal(table["timestamp"].cast(pa.int64()), np.arange(*period) * 10**6)

        call = partial(self.client.read_readings, start=period[0], end=period[1])
        self.time_calls(name, partial(call, sensor="link-00/0001"), check_readings, count)

    def measure_small(self) -> None:
        start, sensor = self.last_day - 3 * DAY_SECONDS + 17, "link-00/0001"
        self.time_readings("a sensor's minute", (start, start + 60), 100)
        self.time_readings("a sensor's day", (start, start + DAY_SECONDS), 50)
        for name, length, step in ("day", 1, 60), ("day", 1, 300), ("3 days", 3, 3600):
            period = start, start + length * DAY_SECONDS
            self.time_aggregates(f"its {name} by {step} s", period, step, count=50, sensor=sensor)

    def time_plot(self, choose_step: Callable[[int], int], count: int) -> None:
        """`choose_step` gets a thousandth of the deepest history."""
        history, link = (self.deep, _DEEP_LINK) if self.deep else (self.history, "link-00")
        period, step = (
            (history.start, history.end),
            choose_step((history.end - history.start) // 1000),
        )
        name = f"a sensor's {(period[1] - period[0]) // DAY_SECONDS} days by {step} s"
        self.time_aggregates(name, period, step, count=count, sensor=f"{link}/0002")

    def measure_plot(self) -> None:
        self.time_plot(lambda step: step - step % 300, 40)

    def measure_steps(self) -> None:
        self.time_plot(lambda step: step, 10)
        self.time_plot(lambda step: step + -step % DAY_SECONDS, 10)

    def measure_raw(self) -> None:
        self.time_readings("a sensor's year, raw", self.year, 5)

    def measure_raw_http(self) -> None:
        period = {"start": format_time(self.year[0]), "end": format_time(self.year[1])}
        for name in "arrow", "csv", "json":
            parameters = {"sensor": "link-00/0001", "format": name, **period}
            call = partial(download_result, self.cluster.directory, False, **parameters)
            self.time_calls(f"a sensor's year, raw, HTTP {name}", call, lambda _: None, 2)

    def measure_link(self) -> None:
        self.time_aggregates("a link's year, daily", self.year, DAY_SECONDS, link="link-00")
        self.time_aggregates("a link's year, hourly", self.year, 3600, link="link-00")

    def measure_dam(self) -> None:
        self.time_aggregates("the dam's year, daily", self.year, DAY_SECONDS, dam="dam")

    def measure_zones(self) -> None:
        for step, zone in ("day", "Europe/Oslo"), ("month", "Europe/Oslo"), ("day", "Asia/Kolkata"):
            name = f"the dam's year by {step} in {zone}"
            self.time_aggregates(name, self.year, step, zone, 3, dam="dam")
        period = self.year[0] + 40_007, self.end
        self.time_aggregates("the dam's year from any second", period, "day", count=3, dam="dam")

    def measure_formats(self) -> None:
        period = {"start": format_time(self.year[0]), "end": format_time(self.year[1])}
        sensor_count = len(self.links) * len(self.history.symbols)
        parsers = {
            "arrow": lambda data: pa.ipc.open_stream(data).read_all(),
            "csv": lambda data: pyarrow.csv.read_csv(io.BytesIO(data)),
            "json": lambda data: pyarrow.json.read_json(
                io.BytesIO(data[14:-3].replace(b"},", b"}"))
            ),
        }
        for name, parse in parsers.items():
            parameters = {"dam": "dam", "step": DAY_SECONDS, "format": name, **period}

            def check_body(data, parse=parse):
                table = parse(data)
                table = table.set_column(1, "timestamp", table[1].cast(pa.timestamp("s", "UTC")))
                self.check_aggregates(table, self.year, FixedGrid(DAY_SECONDS), sensor_count)

            call = partial(download_result, self.cluster.directory, **parameters)
            self.time_calls(f"the dam's year, daily, HTTP {name}", call, check_body, 3)

    def measure_cold(self) -> None:
        """Restart the nodes, and evict their files from the page cache."""
        for _ in range(3):
            nodes = self.cluster.list_nodes()
            self.cluster.stop_nodes(*nodes)
            self.cluster.start_nodes(*nodes)
            self.processes = [psutil.Process(each.pid) for each in self.cluster.processes.values()]
            self.wait_until_idle()
            for path in self.cluster.directory.glob("*/data/store/*/*/*"):
                with path.open("rb") as file:
                    os.fsync(file.fileno())
                    evict_cached_pages(file)
            self.time_aggregates("the dam's year, cold", self.year, DAY_SECONDS, count=1, dam="dam")

    def measure_contention(self) -> None:
        """Plot a sensor while eight users repeat a query of a link's year."""
        stop_path = self.cluster.directory / "stop"
        for load in (
            {"step": "month"},
            {"step": DAY_SECONDS, "format": "arrow"},
            {"step": "day", "timezone": "Asia/Kathmandu"},
            {"step": 3600, "format": "csv"},
            {"step": 86_407, "format": "arrow"},
        ):
            with ProcessPoolExecutor(8, get_context("spawn")) as executor:
                stop_path.unlink(missing_ok=True)
                repeat = partial(repeat_download, self.cluster.directory, stop_path)
                start = format_time(self.year[0])
                loads = [load | {"link": link, "start": start} for link in (self.links * 8)[:8]]
                counts = executor.map(repeat, loads)
                try:
                    time.sleep(6)  # The processes start.
                    self.measure_plot()
                finally:
                    stop_path.touch()
                print(f"  during {sum(counts)} complete queries with {load}")

    def measure_report(self) -> None:
        path = self.cluster.directory / "report.html"
        for name, (start, end) in ("a year", self.year), ("all", (self.start, self.last_day)):
            command = [sys.executable, "-m", "rokstad", "report", "--dam=dam", f"--output={path}"]
            command += [f"--cluster={self.cluster.directory}", "--timezone=Europe/Oslo"]
            command += [f"--start={format_time(start)}", f"--end={format_time(end)}"]
            command += [f"--plot=link-00/{address:04}" for address in range(1, 21)]
            command += ["--reservoir=link-00/0000"]
            count = len(self.links) * len(self.history.symbols) * (end - start)
            count -= count // DAY_SECONDS * 60 * self.history.gaps_per_day

            def check_report(_result, count=count):
                assert re.search(f"valid {count:,};", path.read_text())
                assert path.read_text().count("<figure>") == 20

            call = partial(subprocess.run, command, check=True)
            self.time_calls(f"the dam's report of {name}", call, check_report, 3)

    def measure_dashboard(self) -> None:
        """Time the plot of a sensor's page in Chromium, and keep screenshots in the cluster."""
        history, link = (self.deep, _DEEP_LINK) if self.deep else (self.history, "link-00")
        with (
            tempfile.TemporaryDirectory() as home,
            launch_browser(self.cluster, Path(home)) as browser,
            open_page(self.cluster, browser) as page,
        ):
            route = f"#sensor/{link}%2F0002?zone=Europe/Oslo"
            sign_in(page, self.cluster, f"viewer-{time.time_ns()}", route=route)
            line = f"{GET_PLOT}.data?.findLast((trace) => trace.y?.length)"
            for span, step, min_days in ("Year", "", 330), ("All", "", 364), ("All", "By day", 364):
                page.get_by_role("button", name="Hour").click()
                page.get_by_label("Step").select_option(step or "Auto step")
                page.wait_for_function(f"() => !({line}?.x.length > 100)")
                start_time = time.perf_counter()
                page.get_by_role("button", name=span, exact=True).click()
                page.wait_for_function(
                    f"() => {line}?.x.at(-1) - {line}?.x[0] > {min_days * DAY_SECONDS}"
                )
                elapsed = time.perf_counter() - start_time
                x, y = page.evaluate(f"[{line}.x, {line}.y]")
                if not step:
                    np.testing.assert_allclose(y[9], np.nanmean(history.get_values(2, x[9], x[10])))
                days = (x[-1] - x[0]) // DAY_SECONDS
                print(f"plot of {span} {step}: {elapsed:.2f} s, {len(x)} points of {days} days")
                page.screenshot(path=self.cluster.directory / f"{span}{step}.png")

    def measure_hold(self) -> None:
        """Keep the cluster running, for a browser or a profiler."""
        print(f"nodes {[each.pid for each in self.processes]} run until interrupted", flush=True)
        threading.Event().wait()

    def wait_until_idle(self) -> None:
        """Wait until each replica has its tiers, and the nodes have trained their predictors."""
        self.cluster.wait_until_healthy()

        def has_tiers(directory: Path) -> bool:
            start = self.deep.start if directory.name.startswith(_DEEP_LINK) else self.start
            paths = directory.glob(f"*{LAYOUT_SUFFIX}")
            tier_sets = [TierSetReader(directory, path.stem).tier_set for path in paths]
            return min((each.start for each in tier_sets), default=self.end) <= start

        for archive in self.cluster.directory.glob("*/data/store/archive/*"):
            wait_until(partial(has_tiers, archive.parents[1] / "tiers" / archive.name), 7200)
        wait_until(lambda: all(process.cpu_percent(1) < 25 for process in self.processes))


def main() -> None:
    names = [name.removeprefix("measure_") for name in vars(Queries) if name.startswith("measure_")]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    parser.add_argument("cluster", type=Path, help="on the file system of the history")
    parser.add_argument("measures", nargs="+", choices=names)
    parser.add_argument("--links", type=int, default=1, help="17 make a dam")
    parser.add_argument("--nodes", type=int, default=1, help="each is a replica of every link")
    parser.add_argument("--deep", type=Path, help="a longer history, for a link of another dam")
    options = parser.parse_args()
    history, deep = History(options.history), options.deep and History(options.deep)
    links = [f"link-{index:02}" for index in range(options.links)]
    if is_new := not options.cluster.exists():
        sensors, port = history.list_sensors(links), reserve_base_port(options.nodes)
        sensors += (
            [replace(each, dam=_DEEP_LINK) for each in deep.list_sensors([_DEEP_LINK])]
            if deep
            else []
        )
        create_cluster(options.cluster, sensors, base_port=port, node_count=options.nodes)
    with ProcessCluster(options.cluster) as cluster:
        for name in cluster.list_nodes() if is_new else ():
            history.install_links(cluster.get_data_directory(name) / "store", links)
            if deep:
                deep.install_links(cluster.get_data_directory(name) / "store", [_DEEP_LINK])
        start_time = time.monotonic()
        cluster.start_nodes(*cluster.list_nodes())
        queries = Queries(cluster, history, links, deep)
        queries.wait_until_idle()
        store = cluster.get_data_directory("node-00") / "store"
        sizes = [len(each.symbols) * (each.end - each.start) for each in (history, deep) if each]
        count = len(links) * sizes[0] + sum(sizes[1:])
        print(
            f"idle after {time.monotonic() - start_time:.0f} s and {queries.read_node_cpu():.0f} s "
            f"of CPU; bytes per reading: {measure_size(store / 'archive') / count:.4f} in "
            f"segments, {measure_size(store / 'tiers') / count:.4f} in tiers",
            flush=True,
        )
        for measure in options.measures:
            getattr(queries, f"measure_{measure}")()


if __name__ == "__main__":
    main()
