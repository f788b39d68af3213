"""Time acknowledgements while the same node serves huge queries and stalled consumers.

One real node owns an archived link and the scenario's first link, which runs at speed 10. The
latency lasts from the gateway's tick until it learns that the tick's readings are durable, after
which the next beacon can acknowledge them.
"""

import asyncio
import contextlib
import multiprocessing
import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.queues import Queue
from pathlib import Path

import httpx
import numpy as np
from msgspec.structs import replace

from benchmarks.storage_archive import install_periods, list_periods
from benchmarks.storage_workload import LINK, Workload, create_parser, format_percentiles
from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.formats.scenario import load_scenario
from rokstad.net.gateway_driver import GatewayDriver
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.processes import run_until_first_result, run_until_signal, wait_for_event
from rokstad.protocol.inventory import assign_addresses
from rokstad.simulation.field import create_field
from rokstad.simulation.live.workers import build_link_configs
from rokstad.web.api.limits import MAX_LARGE_QUERIES, MAX_LARGE_STREAMS
from tests.support.cluster import ProcessCluster
from tests.support.preloaded import create_http_client

_TICK_INTERVAL_SECONDS = 0.1
_PHASE_SECONDS = 40


async def drive_link(scenario_path: Path, directory: Path, latencies: Queue) -> None:
    scenario = load_scenario(scenario_path)
    session = ClusterSession(directory, PeerKind.GATEWAY)
    link = scenario.sensors[0].link
    configuration = await session.fetch_configuration()
    config = build_link_configs(scenario, configuration, directory, [link])[link]
    field = create_field(scenario, config)
    driver = GatewayDriver(
        session,
        {link: config.budget},
        lambda _, beacon: field.transmit_beacon(beacon),
        reports_commits=True,
    )

    async def submit_ticks() -> None:
        while True:
            arrivals = field.run_second()
            start_time = time.perf_counter()
            driver.host.submit_tick(link, field.second, arrivals)
            driver.send_frames()
            while driver.host.gateways[link].uncommitted_count:
                await wait_for_event(driver.reply_event, 1.0)
            latencies.put(time.perf_counter() - start_time)
            await asyncio.sleep(_TICK_INTERVAL_SECONDS)

    await run_until_first_result(submit_ticks(), driver.run())


def run_gateway(*arguments) -> None:
    with contextlib.suppress(KeyboardInterrupt):
        run_until_signal(drive_link(*arguments))


def download_archive(http: httpx.Client, result_format: str, deadline: float) -> None:
    while time.monotonic() < deadline:
        with http.stream("GET", f"/api/v1/readings?link={LINK}&format={result_format}") as response:
            for _ in response.raise_for_status().iter_raw():
                if time.monotonic() >= deadline:
                    return


def run_queries(http: httpx.Client) -> None:
    deadline = time.monotonic() + _PHASE_SECONDS
    formats = ["arrow", "parquet", "csv", "json"] * 2
    with ThreadPoolExecutor(len(formats)) as executor:
        list(executor.map(lambda name: download_archive(http, name, deadline), formats))


def stall_consumers(http: httpx.Client) -> None:
    time.sleep(1)  # The node releases the slots of the previous phase.
    with contextlib.ExitStack() as stack:
        for route in ["readings"] * MAX_LARGE_QUERIES + ["stream"] * MAX_LARGE_STREAMS:
            request = http.stream("GET", f"/api/v1/{route}?link={LINK}&format=arrow")
            stack.enter_context(request).raise_for_status()
        time.sleep(_PHASE_SECONDS)


def read_peak_mebibytes(process_id: int) -> int:
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024


def measure_phases(cluster: ProcessCluster, latencies: Queue) -> None:
    latencies.get(timeout=300)
    with create_http_client(cluster) as http:
        for name, run_phase in (
            ("warm-up", lambda _: time.sleep(_PHASE_SECONDS)),
            ("no consumer", lambda _: time.sleep(_PHASE_SECONDS)),
            ("8 queries of the whole archive", run_queries),
            ("every query and stream stalled", stall_consumers),
        ):
            run_phase(http)
            milliseconds = 1000 * np.array([latencies.get() for _ in range(latencies.qsize())])
            print(
                f"{name}: {milliseconds.size} ticks, {format_percentiles(milliseconds)}, "
                f"maximum {milliseconds.max():.1f} ms; "
                f"peak RSS {read_peak_mebibytes(cluster.processes['node-00'].pid)} MiB"
            )


def main() -> None:
    options = create_parser(__doc__).parse_args()
    workload = Workload(options.scenario, options.sensors)
    workload.sensors = [
        replace(sensor, sensor_id=f"archived/{sensor.sensor_id}") for sensor in workload.sensors
    ]
    sensors = [*workload.sensors, *assign_addresses(load_scenario(options.scenario).sensors)]
    context = multiprocessing.get_context("spawn")
    with tempfile.TemporaryDirectory() as name, ProcessCluster(Path(name) / "cluster") as cluster:
        create_cluster(cluster.directory, sensors, base_port=reserve_base_port(1), node_count=1)
        store_directory = cluster.get_data_directory("node-00") / "store"
        install_periods(store_directory, workload, list_periods(1), time.time())
        cluster.start_nodes("node-00")
        cluster.wait_until_healthy()
        latencies = context.Queue()
        arguments = options.scenario, cluster.directory, latencies
        context.Process(target=run_gateway, args=arguments, daemon=True).start()
        measure_phases(cluster, latencies)


if __name__ == "__main__":
    main()
