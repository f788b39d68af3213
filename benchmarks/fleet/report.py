"""Statistics of a real-time run. A period is a slice of seconds from the first reading."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.fleet.checker import convert_to_seconds
from benchmarks.fleet.consumers import ConsumerResult
from benchmarks.fleet.monitor import LinkMonitor, MetricsMonitor, ProcessMonitor
from benchmarks.fleet.workload import Workload

MAX_AGE = 60
# A link has spare budget in a period if it uses less than this fraction on average.
_SPARE_BUDGET_LIMIT = 0.8
_COUNTERS = ("rate_changes", "rate_commands", "stale_version_packets", "fallbacks")


def merge_ages(
    workload: Workload, results: Sequence[ConsumerResult], start_second: int
) -> np.ndarray:
    """Return each reading's largest age at any stream, as [sensors, seconds]."""
    ages = np.zeros((len(workload.sensor_ids), workload.duration), np.float32)
    for result in results:
        if result.ages is not None:
            rows = workload.links[result.link] if result.link else slice(None)
            ages[rows] = np.maximum(ages[rows], result.ages)
    ages[~workload.build_sample_mask(start_second)] = 0
    # An added sensor has sampled since the start, long before the cluster knew it.
    for sensor in workload.changes.added if workload.changes else ():
        ages[
            workload.sensor_ids.index(sensor.sensor_id), : workload.changes.second - start_second
        ] = 0
    return ages


def read_traffic(
    path: Path, workload: Workload, start_second: int, overhead_bytes: int = 0
) -> dict[str, np.ndarray]:
    """Return each link's bytes as [uplink and downlink, seconds], from a packets.parquet."""
    traffic = np.zeros((len(workload.links), 2, workload.duration + 1), np.int64)
    for batch in pq.ParquetFile(path).iter_batches():
        links = pc.index_in(batch["link"], pa.array(list(workload.links))).to_numpy()
        directions = pc.equal(batch["direction"], "down").cast(pa.int8()).to_numpy()
        seconds = convert_to_seconds(batch["timestamp"]) - start_second
        # The last column takes the packets after the last sample, which no period includes.
        key = links, directions, np.minimum(seconds, workload.duration)
        np.add.at(traffic, key, pc.binary_length(batch["payload"]).to_numpy() + overhead_bytes)
    return dict(zip(workload.links, traffic[:, :, :-1], strict=True))


def compute_p99(values: np.ndarray, axis: int | None = None) -> np.ndarray:
    return np.quantile(values, 0.99, axis, method="higher") if values.size else np.zeros(())


@dataclass(frozen=True)
class Measurements:
    workload: Workload
    start_second: int
    ages: np.ndarray
    traffic: dict[str, np.ndarray]
    # Each row has the Unix time at which a query started, and its duration in seconds.
    queries: np.ndarray
    processes: ProcessMonitor
    links: LinkMonitor
    metrics: MetricsMonitor

    def summarize_link(self, link: str, period: slice) -> dict[str, float]:
        ages, traffic = self.ages[self.workload.links[link], period], self.traffic[link][:, period]
        budget = self.workload.bytes_per_second
        return {
            "sensors": len(ages),
            "p99_age": float(compute_p99(ages)),
            "sensor_p99_age": float(compute_p99(ages, axis=1).max()),
            "max_age": float(ages.max()),
            "budget_used": traffic.sum(axis=0).mean() / budget,
            "max_control_share": np.convolve(traffic[1], np.ones(60)).max() / (60 * budget),
        }

    def summarize_links(self, links: Collection[str], period: slice) -> dict[str, float]:
        rows = [self.summarize_link(link, period) for link in links]
        if not rows:
            return {"links": 0}
        spare_rows = [row for row in rows if row["budget_used"] < _SPARE_BUDGET_LIMIT]
        byte_count = sum(self.traffic[link][:, period].sum() for link in links)
        reading_count = sum(row["sensors"] for row in rows) * self.ages[0, period].size
        return {
            "links": len(rows),
            "late_links": sum(row["p99_age"] > MAX_AGE for row in rows),
            "median_link_p99_age": np.median([row["p99_age"] for row in rows]),
            "worst_link_p99_age": max(row["p99_age"] for row in rows),
            "worst_sensor_p99_age": max(row["sensor_p99_age"] for row in rows),
            "max_age": max(row["max_age"] for row in rows),
            "spare_budget_links": len(spare_rows),
            "spare_budget_max_age": max((row["max_age"] for row in spare_rows), default=0),
            "bits_per_reading": 8 * byte_count / reading_count,
            "max_control_share": max(row["max_control_share"] for row in rows),
        }

    def summarize_period(self, period: slice) -> dict[str, float]:
        start, end = self.start_second + period.start, self.start_second + period.stop
        drifting_ages = self.ages[self.workload.drifting_indices, period]
        is_included = (start <= self.queries[:, 0]) & (self.queries[:, 0] < end)
        query_ms = 1000 * self.queries[is_included, 1]
        return {
            **self.summarize_links(self.workload.links, period),
            "drifting_p99_age": float(compute_p99(drifting_ages)),
            "queries": len(query_ms),
            "query_median_ms": float(np.median(query_ms)) if len(query_ms) else 0.0,
            "query_p99_ms": float(compute_p99(query_ms)),
            **self.processes.summarize_usage(start, end),
            **self.metrics.summarize_period(start, end),
            **{name: self.links.counters.get_increase(name, start, end) for name in _COUNTERS},
        }


def print_figures(title: str, figures: dict[str, float]) -> None:
    fields = (f"{name}={round(value, 3)}" for name, value in figures.items())
    print(f"{title}:", *fields, flush=True)
