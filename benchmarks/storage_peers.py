"""Load one scenario's readings into a store, InfluxDB 1.x and VictoriaMetrics, and compare them.

The peers run on free loopback ports, with their data under TMPDIR. They get the quantized values
that Rokstad delivers, or with `--raw` the samples. They parse text and answer over HTTP, whereas
the store is called in this process. None of the three decodes radio packets or replicates here.
"""

import math
import shutil
import socket
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from multiprocessing.pool import ThreadPool
from pathlib import Path

import httpx
import numpy as np
import tomli_w
from msgspec.structs import replace

from benchmarks.storage_workload import (
    BLOCK_SECONDS,
    CpuTimer,
    Workload,
    create_parser,
    format_percentiles,
    measure_latency,
    measure_size,
    read_cpu_seconds,
)
from rokstad.codec.quantizer import ERROR_BOUND, quantize_values, reconstruct_values
from rokstad.processes import start_process, stop_processes
from rokstad.storage.archiver import Archiver
from rokstad.storage.coverage import DAY_SECONDS, split_range
from rokstad.storage.store import Store

QUERY_COUNT = 100
WRITER_COUNT = 4
# Each write has one block of this many sensors.
LINK_SENSOR_COUNT = 300


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def wait_until(is_ready: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + 300
    while not is_ready():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting for {description}")
        time.sleep(0.25)


class InfluxDb:
    """Syncs its write-ahead log before it answers a write."""

    name, program = "InfluxDB", "influxd"

    def build_arguments(self, directory: Path, address: str) -> list[str]:
        settings = {
            # Upstream and Debian name the switch of usage reports differently.
            "reporting-disabled": True,
            "reporting-enabled": False,
            "bind-address": find_free_address(),
            "meta": {"dir": str(directory / "meta")},
            "data": {
                "dir": str(directory / "data"),
                "wal-dir": str(directory / "wal"),
                "cache-snapshot-write-cold-duration": "5s",
                "compact-full-write-cold-duration": "10s",
                "query-log-enabled": False,
            },
            "monitor": {"store-enabled": False},
            "http": {"bind-address": address, "log-enabled": False},
        }
        (directory / "influxdb.toml").write_text(tomli_w.dumps(settings))
        return ["run", "-config", str(directory / "influxdb.toml")]

    def create_database(self, client: httpx.Client) -> None:
        client.post("/query", params={"q": "CREATE DATABASE bench"}).raise_for_status()

    def flush_data(self, client: httpx.Client, directory: Path) -> None:
        wait_until(lambda: measure_size(directory / "wal") == 0, "InfluxDB's cache snapshot")
        wait_until(lambda: len(list(directory.rglob("*.tsm*"))) == 1, "InfluxDB's full compaction")

    def query_sensor(self, client: httpx.Client, address: int) -> list[float]:
        query = f"SELECT value FROM reading WHERE sensor = '{address}'"
        response = client.get("/query", params={"db": "bench", "epoch": "s", "q": query})
        series = response.raise_for_status().json()["results"][0].get("series", [])
        return [row[1] for item in series for row in item["values"]]


class VictoriaMetrics:
    """Answers a write before it is on disk."""

    name, program = "VictoriaMetrics", "victoria-metrics"

    def build_arguments(self, directory: Path, address: str) -> list[str]:
        return [
            f"-httpListenAddr={address}",
            f"-storageDataPath={directory}",
            "-retentionPeriod=20y",
        ]

    def create_database(self, client: httpx.Client) -> None:
        """It has no databases."""

    def flush_data(self, client: httpx.Client, directory: Path) -> None:
        client.get("/internal/force_flush").raise_for_status()
        client.get("/internal/force_merge").raise_for_status()
        log_path = directory / "log"
        wait_until(
            lambda: (
                'forced merge for partition_prefix="" has been successfully' in log_path.read_text()
            ),
            "the merge",
        )

    def query_sensor(self, client: httpx.Client, address: int) -> list[float]:
        parameters = {"match[]": f'reading_value{{sensor="{address}"}}', "start": 1}
        response = client.get("/api/v1/export", params=parameters).raise_for_status()
        return response.json()["values"] if response.content else []


def is_listening(client: httpx.Client) -> bool:
    try:
        return client.get("/ping").is_success
    except httpx.TransportError:
        return False


def iterate_writes(workload: Workload) -> Iterator[tuple[range, int, int]]:
    """Yield the sensor indices, start and end of each write, in time order."""
    sensor_count, duration = workload.values.shape
    for start, end in split_range(0, duration, BLOCK_SECONDS):
        for indices in split_range(0, sensor_count, LINK_SENSOR_COUNT):
            yield range(*indices), start, end


def encode_lines(indices: range, values: np.ndarray, start: int) -> str:
    return "".join(
        f"reading,sensor={index} value={value!r} {start + offset}\n"
        for index, row in zip(indices, values.tolist(), strict=True)
        for offset, value in enumerate(row)
        if math.isfinite(value)
    )


def report_result(
    name: str,
    workload: Workload,
    cpu_seconds: float,
    byte_count: int,
    query_sensor: Callable[[int], object],
) -> None:
    indices = np.random.default_rng(0).integers(len(workload.values), size=QUERY_COUNT).tolist()

    def check_result(index, result):
        actual, expected = np.array(result), workload.values[indices[index]]
        np.testing.assert_allclose(
            actual[np.isfinite(actual)], expected[np.isfinite(expected)], atol=ERROR_BOUND
        )

    wall, _ = measure_latency(lambda index: query_sensor(indices[index]), check_result, QUERY_COUNT)
    count = workload.values.size
    print(
        f"| {name} | {cpu_seconds / count * 1e9:.0f} ns | {byte_count / count:.2f} "
        f"| {format_percentiles(wall)} |"
    )


def measure_store(workload: Workload, directory: Path) -> None:
    def query_sensor(index: int) -> np.ndarray:
        link_index, address = divmod(index, LINK_SENSOR_COUNT)
        ranges = [(address, 0, workload.values.shape[1])]
        return reconstruct_values(store.read_ranges(str(link_index), ranges))

    timer, inventory = CpuTimer(), {}
    with closing(Store(directory)) as store:
        for indices, start, end in iterate_writes(workload):
            link = str(indices.start // LINK_SENSOR_COUNT)
            inventory[link] = workload.sensors[indices.start : indices.stop]
            blocks = [
                replace(block, stream_id=block.stream_id - indices.start)
                for block in workload.create_blocks(indices, start, end)
            ]
            with timer.measure_time():
                store.write({link: blocks})
        archiver = Archiver(store)
        with timer.measure_time():
            for now in (0, DAY_SECONDS):
                archiver.run_pass(inventory, now)
    byte_count = measure_size(directory)
    with closing(Store(directory)) as store:
        report_result("Rokstad store", workload, timer.seconds, byte_count, query_sensor)


def measure_peer(
    peer: InfluxDb | VictoriaMetrics,
    program: str,
    workload: Workload,
    directory: Path,
    is_raw: bool,
) -> None:
    values = workload.values if is_raw else reconstruct_values(quantize_values(workload.values))
    origin = (int(time.time()) - values.shape[1]) // DAY_SECONDS * DAY_SECONDS - DAY_SECONDS
    address = find_free_address()
    with (
        (directory / "log").open("wb") as log,
        httpx.Client(base_url=f"http://{address}", timeout=300, trust_env=False) as client,
    ):
        client.headers["Accept-Encoding"] = "identity"
        process = start_process([program, *peer.build_arguments(directory, address)], output=log)
        try:
            wait_until(lambda: process.poll() is not None or is_listening(client), peer.name)
            if process.poll() is not None:
                raise SystemExit(f"{program} exited:\n{(directory / 'log').read_text()}")
            peer.create_database(client)
            start_seconds = read_cpu_seconds(process.pid)

            def send_write(indices: range, start: int, end: int) -> None:
                lines = encode_lines(indices, values[indices, start:end], origin + start)
                client.post("/write?db=bench&precision=s", content=lines).raise_for_status()

            with ThreadPool(WRITER_COUNT) as pool:
                pool.starmap(send_write, iterate_writes(workload), chunksize=1)
            peer.flush_data(client, directory)
            report_result(
                peer.name,
                workload,
                read_cpu_seconds(process.pid) - start_seconds,
                measure_size(directory / "data") + measure_size(directory / "indexdb"),
                lambda sensor: peer.query_sensor(client, sensor),
            )
        finally:
            stop_processes([process], timeout_seconds=30)


def main() -> None:
    peers = (InfluxDb(), VictoriaMetrics())
    parser = create_parser(__doc__)
    parser.add_argument("--raw", action="store_true", help="give the peers unquantized samples")
    for peer in peers:
        parser.add_argument(
            f"--{peer.program}", dest=peer.name, metavar="PATH", default=peer.program
        )
    options = parser.parse_args()
    workload = Workload(options.scenario, options.sensors)
    print(f"{workload.values.size:,} readings; a query returns {workload.values.shape[1]:,}\n")
    print("| System | CPU per reading | Bytes per reading | Query time |\n|---|---|---|---|")
    with tempfile.TemporaryDirectory() as name:
        measure_store(workload, Path(name))
    for peer in peers:
        if program := shutil.which(getattr(options, peer.name)):
            with tempfile.TemporaryDirectory() as name:
                measure_peer(peer, program, workload, Path(name), options.raw)
        else:
            print(f"| {peer.name} | {getattr(options, peer.name)} was not found | | |")


if __name__ == "__main__":
    main()
