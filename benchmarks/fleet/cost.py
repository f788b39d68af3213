"""Measure readings/s per collector core, with the field running as fast as the nodes allow.

Counts the user and system time of every node and etcd member while they serve one full stream.
All links stop at the end of the warm-up, so that each version is measured on the same readings.
Run from the repository root: python -m benchmarks.fleet.cost
"""

import os
import sys
import time
from functools import partial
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
from benchmarks.fleet.saturating_field import SECONDS_VARIABLE, map_seconds

# Links finish a period at different times, so the nodes are not saturated toward its end.
_SATURATED_FRACTION = 0.5
_POLL_SECONDS = 0.05


def run_period(
    deployment: Deployment, processes: ProcessMonitor, seconds: np.ndarray, end: int
) -> dict[str, float]:
    """Let the links run until their second `end`, and return the figures of that period.

    The costs are of all its readings. The other figures are of its saturated part.
    """
    sensor_counts = [len(indices) for _, indices in sorted(deployment.workload.links.items())]
    processes.sample_processes()
    progress, seconds[0] = [(time.time(), seconds[1:] @ sensor_counts)], end
    while seconds[1:].min() < end:
        deployment.cluster.check_processes()
        time.sleep(_POLL_SECONDS)
        progress.append((time.time(), seconds[1:] @ sensor_counts))
    processes.sample_processes()
    times, counts = np.transpose(progress)
    usage = processes.summarize_usage(times[0], end_time := time.time())
    scale = 1e6 * (end_time - times[0]) / (counts[-1] - counts[0])
    total, workers, etcd = (
        scale * usage[f"{name}_cores"] for name in ("collector", "worker", "etcd")
    )
    saturated_count = _SATURATED_FRACTION * (counts[-1] - counts[0])
    saturated_end = np.interp(counts[0] + saturated_count, counts, times)
    return {
        "readings_per_core_second": round(1e6 / total),
        "node_us": total - workers - etcd,
        "worker_us": workers,
        "etcd_us": etcd,
        "readings_per_second": round(saturated_count / (saturated_end - times[0])),
        **processes.summarize_usage(times[0], saturated_end),
    }


def measure_cost(
    deployment: Deployment, worker_count: int, warm_up: int, profile_directory: Path | None
) -> None:
    workload, path = deployment.workload, deployment.directory / "seconds.bin"
    seconds, os.environ[SECONDS_VARIABLE] = map_seconds(path, len(workload.links), "w+"), str(path)
    consumer = partial(follow_stream, completion_timeout_seconds=np.inf)
    with start_consumers(deployment, [[consumer]]) as pending:
        field = deployment.start_field(
            "--speed=1000000",
            f"--workers={worker_count}",
            module="benchmarks.fleet.saturating_field",
        )
        processes = ProcessMonitor(deployment, field.pid)
        # The first tick waits for the field's start, and starts the workers.
        run_period(deployment, processes, seconds, 1)
        with run_periodically(processes.sample_processes, 0.5):
            print_figures("warm-up", run_period(deployment, processes, seconds, warm_up))
            if profile_directory:
                start_profile(deployment.cluster)
            steady = run_period(deployment, processes, seconds, workload.duration)
            print_figures("steady", steady)
        profile = profile_directory and finish_profile(deployment.cluster, profile_directory)
        seconds[0] = np.iinfo(seconds.dtype).max
        [[result]] = pending.get()
    print_figures("delivered", result.counts)
    is_acknowledged = deployment.finish_field(field)
    deployment.cluster.check_processes()
    if profile:
        scale = (steady["node_us"] + steady["worker_us"]) / profile.total()
        print_figures(
            "us per reading", {name: each * scale for name, each in profile.most_common()}
        )
    if count_violations(result.counts) or not is_acknowledged:
        sys.exit("the stream has violations, or readings were not acknowledged")
    print(f"{steady['readings_per_core_second']} readings/s per core")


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
