"""Measure readings/s per collector core, with the field running as fast as the nodes allow.

Counts the user and system time of every node and etcd member while they serve one full stream.
Run from the repository root: python -m benchmarks.fleet.cost
"""

import os
import sys
import time
from functools import partial
from itertools import pairwise
from pathlib import Path

import numpy as np

from benchmarks.fleet.checker import count_violations
from benchmarks.fleet.consumers import follow_stream, start_consumers
from benchmarks.fleet.deployment import (
    Deployment,
    create_parser,
    start_deployment,
)
from benchmarks.fleet.monitor import ProcessMonitor, run_periodically
from benchmarks.fleet.profiler import enable_sampler, finish_profile, start_profile
from benchmarks.fleet.report import print_figures

_SATURATED_FRACTION = 0.7


def count_decoded_readings(deployment: Deployment) -> int:
    links = deployment.client.get_links()
    return sum(link.health.counters.get("readings", 0) for link in links if link.health)


def measure_cost(
    deployment: Deployment, worker_count: int, warm_up: int, profile_directory: Path | None
) -> None:
    workload = deployment.workload
    warm_up_count = warm_up * len(workload.sensor_ids)
    consumer = partial(follow_stream, completion_timeout_seconds=np.inf)
    with start_consumers(deployment, [[consumer]]) as pending:
        field = deployment.start_field(
            "--speed=1000000",
            f"--workers={worker_count}",
            module="benchmarks.fleet.saturating_field",
        )
        processes = ProcessMonitor(deployment, field.pid)
        with run_periodically(processes.sample_processes, 0.5):
            if profile_directory:
                while count_decoded_readings(deployment) < warm_up_count:
                    time.sleep(2)
                start_profile(deployment.cluster)
            [[result]] = pending.get()
    profile = profile_directory and finish_profile(deployment.cluster, profile_directory)
    print_figures("delivered", result.counts)
    is_acknowledged = deployment.finish_field(field)
    deployment.cluster.check_processes()
    times, counts = np.transpose(result.progress[1:])
    # Links finish at different times, so the nodes are not saturated toward the end.
    saturated_count = warm_up_count + _SATURATED_FRACTION * (workload.reading_count - warm_up_count)
    for title, first_count, last_count in (
        ("whole run", 0, workload.reading_count),
        ("warm-up", 0, warm_up_count),
        ("steady", warm_up_count, saturated_count),
    ):
        start, end = np.interp([first_count, last_count], counts, times)
        usage = processes.summarize_usage(start, end)
        rate = (last_count - first_count) / (end - start)
        print_figures(title, {"seconds": end - start, "readings_per_second": round(rate), **usage})
    boundaries = np.interp(np.linspace(0, workload.reading_count, 13), counts, times)
    peaks = (processes.resident_bytes.get_maximum(*period) for period in pairwise(boundaries))
    print("max_node_mib per twelfth of the readings:", *(round(peak / 2**20) for peak in peaks))
    if profile:
        scale = 1e6 * (usage["collector_cores"] - usage["etcd_cores"]) / rate / profile.total()
        print_figures(
            "us per reading", {name: each * scale for name, each in profile.most_common()}
        )
    if count_violations(result.counts) or not is_acknowledged:
        sys.exit("the stream has violations, or readings were not acknowledged")
    node_cores = usage["collector_cores"] - usage["worker_cores"] - usage["etcd_cores"]
    cores = {"nodes": node_cores, "workers": usage["worker_cores"], "etcd": usage["etcd_cores"]}
    print_figures("us per reading", {name: 1e6 * each / rate for name, each in cores.items()})
    print(f"{rate / usage['collector_cores']:.0f} readings/s per core")


def main() -> None:
    parser = create_parser(__doc__, sensors=60_000, nodes=5, seconds=900, warm_up=600)
    parser.add_argument(
        "--workers", type=int, default=max(1, os.cpu_count() // 3), help="field processes"
    )
    parser.add_argument("--profile", type=Path, metavar="DIR", help="profile the nodes into DIR")
    options = parser.parse_args()
    if options.profile:
        enable_sampler(options.profile)
    with start_deployment(options) as deployment:
        measure_cost(deployment, options.workers, options.warm_up, options.profile)


if __name__ == "__main__":
    main()
