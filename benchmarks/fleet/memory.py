"""Measure the nodes' memory over simulated hours, with large queries and stalled consumers.

The field runs as fast as the nodes allow, and one stream checks every reading. The first node also
serves a query of all readings in a loop, and has its other query and stream slots stalled.
Run from the repository root: python -m benchmarks.fleet.memory
"""

import contextlib
import os
import sys
import time
from collections import Counter
from functools import partial
from itertools import pairwise

import httpx
import numpy as np

from benchmarks.fleet.checker import count_violations
from benchmarks.fleet.consumers import follow_stream, start_consumers, wait_for_start_second
from benchmarks.fleet.deployment import Deployment, create_parser, start_deployment
from benchmarks.fleet.monitor import ProcessMonitor, run_periodically
from benchmarks.fleet.report import print_figures
from rokstad.web.api.limits import MAX_LARGE_QUERIES, MAX_LARGE_STREAMS, SEND_TIMEOUT_SECONDS
from tests.support.preloaded import create_http_client

# The simulated time of one reported peak.
_PERIOD_SECONDS = 1800
# One slot of each kind is left to the consumer that reads.
_STALLED_ROUTES = ["readings"] * (MAX_LARGE_QUERIES - 1) + ["stream"] * (MAX_LARGE_STREAMS - 1)


def download_readings(http: httpx.Client, counts: Counter[str]) -> None:
    with http.stream("GET", "/api/v1/readings?format=arrow") as response:
        counts[f"download_status_{response.status_code}"] += 1
        counts["downloaded_bytes"] += sum(map(len, response.iter_raw()))


def stall_consumers(http: httpx.Client, counts: Counter[str]) -> None:
    """Hold the responses unread, and close them before the node would."""
    with contextlib.ExitStack() as stack:
        for route in _STALLED_ROUTES:
            response = stack.enter_context(http.stream("GET", f"/api/v1/{route}?format=arrow"))
            counts[f"stalled_{route}_status_{response.status_code}"] += 1
        time.sleep(SEND_TIMEOUT_SECONDS / 2)


def measure_memory(deployment: Deployment, worker_count: int, *, has_consumers: bool) -> None:
    workload, request_counts = deployment.workload, Counter()
    consumer = partial(follow_stream, completion_timeout_seconds=np.inf)
    with contextlib.ExitStack() as stack:
        pending = stack.enter_context(start_consumers(deployment, [[consumer]]))
        field = deployment.start_field("--speed=1000000", f"--workers={worker_count}")
        processes = ProcessMonitor(deployment, field.pid)
        stack.enter_context(run_periodically(processes.sample_processes, 0.5))
        wait_for_start_second(workload, deployment.client)
        for load in (download_readings, stall_consumers) if has_consumers else ():
            http = stack.enter_context(create_http_client(deployment.cluster))
            stack.enter_context(run_periodically(partial(load, http, request_counts), 10))
        [[result]] = pending.get()
    print_figures("delivered", result.counts)
    print_figures("requests", request_counts)
    times, reading_counts = np.transpose(result.progress)
    seconds = np.append(np.arange(0, workload.duration, _PERIOD_SECONDS), workload.duration)
    boundaries = np.interp(seconds * len(workload.sensor_ids), reading_counts, times)
    peaks = [processes.resident_bytes.get_maximum(*period) for period in pairwise(boundaries)]
    print("max_node_mib per simulated half hour:", *(round(peak / 2**20) for peak in peaks))
    is_acknowledged = deployment.finish_field(field)
    deployment.cluster.check_processes()
    if count_violations(result.counts) or not is_acknowledged:
        sys.exit("the stream has violations, or readings were not acknowledged")


def main() -> None:
    parser = create_parser(__doc__, sensors=15_000, nodes=5, seconds=6 * 3600)
    parser.add_argument(
        "--workers", type=int, default=max(1, os.cpu_count() // 3), help="field processes"
    )
    parser.add_argument("--no-consumers", action="store_true", help="only the checked stream")
    options = parser.parse_args()
    with start_deployment(options) as deployment:
        measure_memory(deployment, options.workers, has_consumers=not options.no_consumers)


if __name__ == "__main__":
    main()
