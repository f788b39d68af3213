"""Samples the processes' CPU time and memory, and the links' counters, during a run."""

import contextlib
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

import httpx
import numpy as np
import psutil
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.fleet.deployment import Deployment
from rokstad.client import Client
from rokstad.errors import UnavailableError
from tests.support.cluster import ProcessCluster
from tests.support.preloaded import create_http_client

# The interval between samples of the memory, each of which walks the processes' page tables.
_MEMORY_INTERVAL_SECONDS = 3.0


@contextlib.contextmanager
def run_periodically(function: Callable[[], None], interval_seconds: float) -> Iterator[None]:
    """Call `function` in a thread while the context is open, and once more at its end."""
    stop_event = threading.Event()

    def run_loop() -> None:
        function()
        while not stop_event.is_set():
            stop_event.wait(interval_seconds)
            function()

    thread = threading.Thread(target=run_loop, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


class TimeSeries:
    """Samples of named values, by Unix time."""

    def __init__(self) -> None:
        self.samples: dict[str, list[tuple[float, float]]] = defaultdict(list)

    def append_values(self, values: Counter[str]) -> None:
        for name, value in values.items():
            self.samples[name].append((time.time(), value))

    def get_increase(self, name: str, start: float, end: float) -> float:
        samples = self.samples.get(name, [(0, 0)])
        first, last = np.interp([start, end], *np.transpose(samples), left=0)
        return float(last - first)

    def get_maximum(self, start: float, end: float) -> float:
        samples = (sample for series in self.samples.values() for sample in series)
        return max((value for at, value in samples if start <= at <= end), default=0)


def _measure_memory(process: psutil.Process, *, is_forked: bool) -> int:
    """Return its share of anonymous pages, plus its mapped files unless its parent has them."""
    text = Path(f"/proc/{process.pid}/smaps_rollup").read_text()
    anonymous_bytes = 1024 * int(text.partition("Pss_Anon:")[2].partition("kB")[0] or 0)
    return anonymous_bytes + (0 if is_forked else process.memory_info().shared)


def _read_resources(process: psutil.Process, *, is_node: bool) -> Counter[str]:
    """Return a process's cumulative figures. A node's main thread is its event loop."""
    figures = Counter(
        system_seconds=process.cpu_times().system, written_bytes=process.io_counters().write_bytes
    )
    if is_node:
        running, queued, _ = Path(f"/proc/{process.pid}/schedstat").read_text().split()
        figures.update(
            loop_running_seconds=int(running) / 1e9, loop_queued_seconds=int(queued) / 1e9
        )
    return figures


class ProcessMonitor:
    """CPU seconds by node name, "etcd" and "field"; resident bytes by node, with its etcd.

    A node's figures include its workers. "workers" has the CPU seconds of all those again.
    `resources` has the sums of `_read_resources` over all processes but the field's.
    """

    def __init__(self, deployment: Deployment, field_process_id: int) -> None:
        self.cpu_seconds, self.resident_bytes = TimeSeries(), TimeSeries()
        self._cluster, self._field_process_id = deployment.cluster, field_process_id
        # Includes the processes that have exited.
        self._seconds_by_process: dict[str, dict[int, float]] = defaultdict(dict)
        self.resources = TimeSeries()
        self._resources_by_process: dict[int, Counter[str]] = {}
        self._memory_deadline = 0.0

    def sample_processes(self) -> None:
        roots = {name: process.pid for name, process in list(self._cluster.processes.items())}
        names = {pid: name for name, pid in (roots | {"field": self._field_process_id}).items()}
        processes = list(psutil.process_iter(["ppid", "name"]))
        parents = {process.pid: process.info["ppid"] for process in processes}
        resident_bytes, is_memory_due = Counter(), time.monotonic() >= self._memory_deadline
        members = []
        for process in processes:
            ancestors = process.pid, parents[process.pid], parents.get(parents[process.pid])
            if name := next(filter(None, map(names.get, ancestors)), None):
                is_etcd = process.info["name"] == "etcd"
                is_worker = not (is_etcd or name == "field" or process.pid in names)
                members.append((process, name, is_worker))
                with contextlib.suppress(psutil.NoSuchProcess, OSError):
                    for key in ["etcd" if is_etcd else name] + ["workers"] * is_worker:
                        self._seconds_by_process[key][process.pid] = sum(process.cpu_times()[:2])
                    if name != "field":
                        figures = _read_resources(process, is_node=process.pid in names)
                        self._resources_by_process[process.pid] = figures
        self.resources.append_values(sum(self._resources_by_process.values(), Counter()))
        totals = {name: sum(times.values()) for name, times in self._seconds_by_process.items()}
        self.cpu_seconds.append_values(Counter(totals))
        for process, name, is_worker in members if is_memory_due else ():
            self._memory_deadline = time.monotonic() + _MEMORY_INTERVAL_SECONDS
            with contextlib.suppress(psutil.NoSuchProcess, OSError):
                if name != "field":
                    resident_bytes[name] += _measure_memory(process, is_forked=is_worker)
        self.resident_bytes.append_values(resident_bytes)

    def summarize_usage(self, start: float, end: float) -> dict[str, float]:
        """Return the mean cores and the largest node's memory between two Unix times."""
        cores = {
            name: self.cpu_seconds.get_increase(name, start, end) / (end - start)
            for name in self.cpu_seconds.samples
        }
        if "etcd" not in cores:  # The nodes run on other hosts.
            return {}
        field_cores, etcd_cores = cores.pop("field"), cores.pop("etcd")
        worker_cores = cores.pop("workers", 0.0)
        return {
            "collector_cores": sum(cores.values()) + etcd_cores,
            "worker_cores": worker_cores,
            "etcd_cores": etcd_cores,
            "min_node_cores": min(cores.values()),
            "max_node_cores": max(cores.values()),
            "field_cores": field_cores,
            "max_node_mib": self.resident_bytes.get_maximum(start, end) / 2**20,
        }


class MetricsMonitor:
    """The stalls of the event loops and the failures of collectors, summed over the nodes."""

    def __init__(self, cluster: ProcessCluster) -> None:
        self._cluster = cluster
        self._counters, self._totals = TimeSeries(), Counter()
        self._previous_counts: dict[str, Counter[str]] = defaultdict(Counter)

    def sample_metrics(self) -> None:
        for name in self._cluster.list_nodes():
            with contextlib.suppress(httpx.HTTPError, IndexError):
                counts, previous = self._read_counts(name), self._previous_counts[name]
                self._totals.update(counts - previous if previous <= counts else counts)
                self._previous_counts[name] = counts
        self._counters.append_values(self._totals)

    def summarize_period(self, start: float, end: float) -> dict[str, int]:
        names = sorted(self._totals)
        return {name: round(self._counters.get_increase(name, start, end)) for name in names}

    def _read_counts(self, name: str) -> Counter[str]:
        with create_http_client(self._cluster, name) as http:
            text = http.get("/metrics", timeout=1).raise_for_status().text
        counts, buckets = Counter(), {}
        for family in text_string_to_metric_families(text):
            for sample in family.samples:
                if sample.name == "rokstad_node_event_loop_lag_seconds_bucket":
                    buckets[float(sample.labels["le"])] = sample.value
                elif sample.labels.get("event") == "collector_failures":
                    counts["collector_failures"] = sample.value
        for limit_ms in (50, 100, 250) if buckets else ():
            counts["lag_probes"] = buckets[np.inf]
            counts[f"lags_over_{limit_ms}_ms"] = buckets[np.inf] - buckets[limit_ms / 1000]
        return counts


class LinkMonitor:
    """The counters of /api/v1/links, summed over links and their successive collectors."""

    def __init__(self, client: Client) -> None:
        self.counters = TimeSeries()
        self._client = client
        self._totals: Counter[str] = Counter()
        self._previous_counters: dict[str, Counter[str]] = {}
        self._collector_count = 0

    def sample_links(self) -> None:
        """Also print a line of progress."""
        try:
            links = self._client.get_links()
        except UnavailableError as error:
            print(time.strftime("%X"), error, flush=True)
            return
        for link in links:
            if link.health:
                self._add_counters(link.link, Counter(link.health.counters))
        self.counters.append_values(self._totals)
        print(
            f"{time.strftime('%X')} {sum(link.is_available for link in links)}/{len(links)} links "
            f"available, {self._collector_count} collectors, "
            f"{self._totals['readings']:,} readings, "
            f"largest age {max(link.age or 0 for link in links)} s, "
            f"machine CPU {psutil.cpu_percent():.0f}%",
            flush=True,
        )

    def _add_counters(self, link: str, counters: Counter[str]) -> None:
        previous = self._previous_counters.get(link)
        if previous is None or not previous <= counters:
            previous, self._collector_count = Counter(), self._collector_count + 1
        self._totals.update(counters - previous)
        self._previous_counters[link] = counters
