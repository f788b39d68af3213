"""Consumers of the HTTP API. Each checks every reading that it gets."""

import contextlib
import multiprocessing
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from multiprocessing.pool import AsyncResult
from pathlib import Path

import numpy as np

from benchmarks.fleet.checker import ReadingChecker
from benchmarks.fleet.deployment import RECOVERY_TIMEOUT_SECONDS, Deployment
from benchmarks.fleet.workload import Workload
from rokstad.client import Client
from rokstad.errors import UnavailableError
from rokstad.processes import request_parent_death_signal
from tests.support.cluster import wait_until

_QUERY_INTERVAL_SECONDS = 1.0
# A consumer runs for at most this much longer than the scenario.
COMPLETION_TIMEOUT_SECONDS = 240


@dataclass
class ConsumerResult:
    """`ages` is [sensors, seconds]. `progress` has a stream's (Unix time, readings so far).

    `queries` has the Unix time at which each query started, and its duration in seconds.
    """

    counts: Counter[str] = field(default_factory=Counter)
    link: str | None = None
    ages: np.ndarray | None = None
    progress: list[tuple[float, int]] = field(default_factory=list)
    queries: list[tuple[float, float]] = field(default_factory=list)


Consumer = Callable[[Workload, Client], ConsumerResult]


def draw_zipf_index(count: int, rng: np.random.Generator) -> int:
    weights = 1 / np.arange(1, count + 1) ** 1.2
    return int(rng.choice(count, p=weights / weights.sum()))


def wait_for_start_second(workload: Workload, client: Client) -> int:
    """Return the Unix time of the first reading."""

    def get_series_starts() -> list:
        sensors = client.get_sensors(link=min(workload.links))
        return sensors["series_start"].drop_null().to_pylist()

    if workload.start_second is not None:
        return workload.start_second
    return int(wait_until(get_series_starts, RECOVERY_TIMEOUT_SECONDS)[0].timestamp())


def follow_stream(
    workload: Workload,
    client: Client,
    link: str | None = None,
    completion_timeout_seconds: float = COMPLETION_TIMEOUT_SECONDS,
    is_whole_cluster: bool = True,
    stall_timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS,
) -> ConsumerResult:
    """Follow `link`, or the whole fleet. After a timeout, the other readings count as missing."""
    deadline = time.time() + workload.duration + completion_timeout_seconds
    indices = workload.links[link] if link else range(len(workload.sensor_ids))
    checker = ReadingChecker(workload, indices, workload.start_second)
    progress = [(time.time(), 0)]
    with contextlib.suppress(UnavailableError):
        for batch in client.stream_readings(
            link=link if link or is_whole_cluster else [*workload.links],
            start=workload.start_second,
        ):
            now = time.time()
            if batch.readings.num_rows:
                checker.check_readings(batch.readings, now)
                progress.append((now, checker.counts["checked"]))
            is_stalled = now - progress[-1][0] > stall_timeout_seconds
            if checker.is_complete or is_stalled or now > deadline:
                break
    return ConsumerResult(Counter(checker.get_final_counts()), link, checker.ages, progress)


def repeat_queries(workload: Workload, client: Client, link: str, seed: int) -> ConsumerResult:
    """Query the whole series of a Zipf-distributed sensor of `link`, until one is complete."""
    rng, result, indices = np.random.default_rng(seed), ConsumerResult(), workload.links[link]
    deadline = time.monotonic() + workload.duration + COMPLETION_TIMEOUT_SECONDS
    start_second = wait_for_start_second(workload, client)
    while time.monotonic() < deadline:
        time.sleep(rng.exponential(_QUERY_INTERVAL_SECONDS))
        index = indices[draw_zipf_index(len(indices), rng)]
        start_time = time.time()
        try:
            readings = client.read_readings(
                sensor=workload.sensor_ids[index], start=workload.start_second
            )
        except UnavailableError:
            result.counts["failed_queries"] += 1
            continue
        result.queries.append((start_time, time.time() - start_time))
        checker = ReadingChecker(workload, [index], start_second)
        checker.check_readings(readings, time.time())
        result.counts.update(checker.counts)
        if checker.is_complete:
            break
    return result


def check_stored_readings(deployment: Deployment, start_second: int) -> Counter[str]:
    """Query every series in full, and return the counts of `ReadingChecker`."""
    counts = Counter()
    for indices in deployment.workload.links.values():
        sensor_ids = [deployment.workload.sensor_ids[index] for index in indices]
        checker = ReadingChecker(deployment.workload, indices, start_second)
        readings = deployment.client.read_readings(
            sensor=sensor_ids, start=deployment.workload.start_second
        )
        checker.check_readings(readings, time.time())
        counts.update(checker.get_final_counts())
    return counts


@contextlib.contextmanager
def start_consumers(
    deployment: Deployment, groups: Sequence[Sequence[Consumer]]
) -> Iterator[AsyncResult]:
    """Run a process per group and a thread per consumer. The result has a list per group."""
    context = multiprocessing.get_context("spawn")
    with context.Pool(len(groups), request_parent_death_signal) as pool:
        arguments = [(deployment.workload, deployment.cluster.directory, group) for group in groups]
        yield pool.starmap_async(_run_group, arguments, chunksize=1)


def _run_group(
    workload: Workload, cluster_directory: Path, consumers: Sequence[Consumer]
) -> list[ConsumerResult]:
    def run_consumer(consumer: Consumer) -> ConsumerResult:
        client = Client.from_directory(cluster_directory, retry_seconds=RECOVERY_TIMEOUT_SECONDS)
        with client:
            return consumer(workload, client)

    with ThreadPoolExecutor(len(consumers)) as executor:
        return list(executor.map(run_consumer, consumers))
