"""Time queries and exports of an archive through HTTP, the Python client and the command line.

A real one-node cluster serves `--periods` ten-day segments of a scenario's readings.
"""

import contextlib
import os
import ssl
import subprocess
import sys
import tempfile
import time
from functools import partial
from http.client import HTTPSConnection
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import numpy as np
import pyarrow.parquet as pq

from benchmarks.storage_archive import PERIOD_SECONDS, install_periods, list_periods
from benchmarks.storage_workload import (
    CpuTimer,
    Workload,
    create_parser,
    format_percentiles,
    measure_latency,
    read_cpu_seconds,
)
from rokstad.admin.creation import create_cluster
from rokstad.admin.local_cluster import LocalCluster
from rokstad.admin.ports import reserve_base_port
from rokstad.client import Client
from rokstad.client.settings import load_client_settings
from rokstad.codec.quantizer import reconstruct_values
from rokstad.delivery.times import convert_to_datetime
from rokstad.storage.coverage import DAY_SECONDS
from rokstad.storage.files import evict_cached_pages
from rokstad.storage.rollups import ROLLUP_SECONDS
from tests.support.cluster import ProcessCluster


def format_time(second: int) -> str:
    return convert_to_datetime(second).isoformat()


def measure_sensor_queries(client: Client, workload: Workload, end: int) -> None:
    rng, count = np.random.default_rng(0), 200
    step = min(end, 365 * DAY_SECONDS) // 1000
    aligned_step = step // ROLLUP_SECONDS * ROLLUP_SECONDS
    for name, length, query_step in (
        ("minute", 60, None),
        ("day", DAY_SECONDS, None),
        (f"1,000 points of {step} s", 1000 * step, step),
        (f"1,000 points of {aligned_step} s", 1000 * aligned_step, aligned_step),
    ):
        addresses = rng.integers(len(workload.sensors), size=count).tolist()
        starts = rng.integers(1 if query_step else end - length, size=count).tolist()
        spans = [
            (item, start, start + length) for item, start in zip(addresses, starts, strict=True)
        ]
        milliseconds = time_queries(client, workload, spans, query_step)
        print(f"client, one sensor's {name}: {format_percentiles(milliseconds)}")


def time_queries(client: Client, workload: Workload, spans: list, step: int | None) -> np.ndarray:
    def run_query(index):
        address, start, end = spans[index]
        sensor_id = workload.sensors[address].sensor_id
        return client.read_readings(sensor=sensor_id, start=start, end=end, step=step)

    def check_result(index, table):
        address, start, end = spans[index]
        assert table.num_rows == (end - start) // (step or 1)
        if step:
            for row in 0, index, table.num_rows - 1:
                first = start + row * step
                values = reconstruct_values(workload.get_symbols(address, first, first + step))
                actual = [table[name][row].as_py() for name in ("min", "mean", "max")]
                expected = np.nanmin(values), np.nanmean(values), np.nanmax(values)
                np.testing.assert_allclose(actual, expected, rtol=0, atol=1e-9)
        else:
            values = reconstruct_values(workload.get_symbols(address, start, end))
            np.testing.assert_equal(table["value"].to_numpy(), values)

    run_query(0)  # Compiles the node's kernels.
    return measure_latency(run_query, check_result, len(spans))[0]


def download_result(directory: Path, result_format: str, end: int) -> int:
    """Return the size of the body. httpx takes more CPU time per byte than the node does."""
    settings = load_client_settings(directory)
    context = ssl.create_default_context(cafile=settings.ca_file)
    path = f"/api/v1/readings?{urlencode({'format': result_format, 'end': format_time(end)})}"
    connection = HTTPSConnection(urlsplit(settings.urls[0]).netloc, context=context)
    with contextlib.closing(connection):
        connection.request("GET", path, headers={"Authorization": f"Bearer {settings.token}"})
        response = connection.getresponse()
        assert response.status == 200
        # A body without its terminating chunk raises IncompleteRead.
        return sum(iter(partial(response.readinto, bytearray(1 << 18)), 0))


def measure_disk_rate(path: Path) -> float:
    """Return the bytes per second at which a file of the size of `path` is written and synced."""
    with path.open("rb") as file:
        chunk = file.read(1 << 23)
    with tempfile.TemporaryFile(dir=path.parent) as file:
        start_time = time.perf_counter()
        while file.tell() < path.stat().st_size:
            file.write(chunk)
            evict_cached_pages(file)
        os.fsync(file.fileno())
        return file.tell() / (time.perf_counter() - start_time)


def run_export(directory: Path, path: Path, end: int) -> None:
    options = f"--cluster={directory}", f"--output={path}", f"--end={format_time(end)}"
    subprocess.run(
        [sys.executable, "-m", "rokstad", "export", *options], check=True, capture_output=True
    )


def measure_throughput(cluster: LocalCluster, workload: Workload, end: int) -> None:
    @contextlib.contextmanager
    def report_rate(name, seconds):
        start_time, start_cpu = time.perf_counter(), read_node_cpu_seconds(cluster)
        with (timer := CpuTimer()).measure_time():
            yield
        elapsed, row_count = time.perf_counter() - start_time, seconds * len(workload.sensors)
        print(
            f"{name}, {row_count:,} rows: {elapsed:.2f} s, "
            f"{row_count / elapsed / 1e6:.1f} million/s; "
            f"node CPU {read_node_cpu_seconds(cluster) - start_cpu:.2f} s, "
            f"HTTP client CPU {timer.seconds:.2f} s"
        )

    for result_format in ("arrow", "parquet", "csv", "json"):
        with report_rate(f"HTTP {result_format}", end):
            assert download_result(cluster.directory, result_format, end) > 0
    for extension, seconds in (("csv", end), ("json", end), ("parquet", 60), ("parquet", end)):
        path = cluster.directory / f"export.{extension}"
        with report_rate(f"rokstad export .{extension}", seconds):
            run_export(cluster.directory, path, seconds)
    json_path = path.with_suffix(".json")
    print(
        f"the JSON file has {json_path.stat().st_size / 1e6:.0f} MB, "
        f"and the disk writes {measure_disk_rate(json_path) / 1e6:.0f} MB/s"
    )
    assert pq.read_metadata(path).num_rows == end * len(workload.sensors)
    table = pq.read_table(path, filters=[("sensor_id", "=", workload.sensors[0].sensor_id)])
    expected = reconstruct_values(workload.get_symbols(0, 0, end))
    np.testing.assert_equal(table["value"].to_numpy(), expected)


def read_node_cpu_seconds(cluster: LocalCluster) -> float:
    return read_cpu_seconds(cluster.processes["node-00"].pid)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--periods", type=int, default=1, help="37 make a year")
    parser.add_argument("--rows", type=int, default=50_000_000, help="of the large results")
    options = parser.parse_args()
    workload = Workload(options.scenario, options.sensors)
    sensors = workload.sensors
    end = options.periods * PERIOD_SECONDS
    with tempfile.TemporaryDirectory() as name, ProcessCluster(Path(name) / "cluster") as cluster:
        create_cluster(cluster.directory, sensors, base_port=reserve_base_port(1), node_count=1)
        periods = list_periods(options.periods)
        install_periods(cluster.directory / "node-00/data/store", workload, periods, time.time())
        cluster.start_nodes("node-00")
        with Client.from_directory(cluster.directory, retry_seconds=120) as client:
            client.read_readings(end=1)
            time.sleep(10)  # Excludes the work that a node does in the background after it starts.
            measure_sensor_queries(client, workload, end)
            measure_throughput(cluster, workload, min(end, options.rows // len(sensors)))


if __name__ == "__main__":
    main()
