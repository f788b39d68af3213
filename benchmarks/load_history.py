"""Time `rokstad load` of hourly records into a real cluster that collects meanwhile.

Every value is read back and compared. The Parquet file is one long table in time order, so that the
load has to regroup all of it. The TOA5 files are one for each logger and `--years-per-file`.
"""

import argparse
import multiprocessing
import os
import re
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyarrow import csv

from rokstad.formats.inventory_file import read_inventory
from rokstad.protocol.inventory import SensorInfo
from tests.support.cluster import ROKSTAD, run_command, start_cluster, wait_until

START = 1_262_304_000
HOURS_PER_YEAR = 8766
LOGGER_CHANNELS = 20
DAM_COUNT = 12
MISSING_SHARE = 0.001


def name_instrument(index: int) -> str:
    return f"VW-{index:04d}"


def generate_values(seed: int, index: int, year: int) -> np.ndarray:
    """Return a year of a vibrating-wire gauge's digits, as a logger rounds them."""
    hours = np.arange(year * HOURS_PER_YEAR, (year + 1) * HOURS_PER_YEAR)
    level, amplitude, phase = np.random.default_rng([seed, index]).uniform(
        [3000, 5, 0], [9000, 400, 6]
    )
    random = np.random.default_rng([seed, index, year + 1])
    values = level + amplitude * np.sin(2 * np.pi * hours / HOURS_PER_YEAR + phase)
    values = (values + random.normal(0, 0.4, len(hours))).round(3)
    return np.where(random.random(len(hours)) < MISSING_SHARE, np.nan, values)


def list_seconds(years: range) -> np.ndarray:
    return START + 3600 * np.arange(years.start * HOURS_PER_YEAR, years.stop * HOURS_PER_YEAR)


def generate_series(seed: int, index: int, years: range) -> np.ndarray:
    return np.concatenate([generate_values(seed, index, year) for year in years])


def write_parquet(directory: Path, options: argparse.Namespace) -> list[Path]:
    path, count = directory / "history.parquet", options.instruments
    names = pa.array(map(name_instrument, range(count)))
    fields = {
        "sensor_id": pa.string(),
        "timestamp": pa.timestamp("s", "UTC"),
        "value": pa.float64(),
    }
    with pq.ParquetWriter(path, pa.schema(fields), compression="zstd") as writer:
        for year in range(options.years):
            values = np.stack([generate_values(options.seed, i, year) for i in range(count)], 1)
            seconds = list_seconds(range(year, year + 1))
            ids = names.take(np.tile(np.arange(count), len(seconds)))
            writer.write_table(
                pa.table([ids, seconds.repeat(count), values.ravel()], writer.schema)
            )
    return [path]


def write_logger_file(directory: Path, options: argparse.Namespace, first: int, year: int) -> Path:
    indices = range(first, min(first + LOGGER_CHANNELS, options.instruments))
    years = range(year, min(year + options.years_per_file, options.years))
    seconds = list_seconds(years)
    columns = [pa.array(seconds, pa.timestamp("s")).cast(pa.string()), np.arange(len(seconds))]
    columns += [generate_series(options.seed, index, years) for index in indices]
    header = [
        ["TOA5", f"Logger{first}", "CR6", first, "CR6.Std.10", "CPU:dam.CR6", 1, "Hourly"],
        ["TIMESTAMP", "RECORD", *map(name_instrument, indices)],
        ["TS", "RN", *["digits"] * len(indices)],
        ["", "", *["Smp"] * len(indices)],
    ]
    text = "".join(",".join(f'"{cell}"' for cell in row) + "\n" for row in header)
    rows = pa.BufferOutputStream()
    table = pa.table(columns, list(map(str, range(len(columns)))))
    csv.write_csv(table, rows, csv.WriteOptions(include_header=False))
    data = text.encode() + rows.getvalue().to_pybytes().replace(b"nan", b'"NAN"')
    path = directory / f"Logger{first}_{year}.dat"
    path.write_bytes(data.replace(b"\n", b"\r\n"))
    return path


def write_toa5(directory: Path, options: argparse.Namespace) -> list[Path]:
    jobs = [
        (first, year)
        for first in range(0, options.instruments, LOGGER_CHANNELS)
        for year in range(0, options.years, options.years_per_file)
    ]
    with ProcessPoolExecutor(4, multiprocessing.get_context("spawn")) as executor:
        write_file = partial(write_logger_file, directory, options)
        return list(executor.map(write_file, *zip(*jobs, strict=True)))


def measure_size(directory: Path) -> int:
    return int(subprocess.run(["du", "-sb", directory], capture_output=True).stdout.split()[0])


def read_live_age(client) -> int:
    return max(link.age or 0 for link in client.get_links() if link.health)


def time_load(name: str, cluster, paths: list[Path]) -> None:
    """Print the time and the peak memory of the command and the nodes, and the live age."""
    nodes = [psutil.Process(process.pid) for process in cluster.processes.values()]
    ages, node_bytes, command_bytes = [], [], [0]

    def watch_cluster() -> None:
        with cluster.create_client() as client:
            while not is_finished.wait(0.5):
                ages.append(read_live_age(client))
                node_bytes.append(max(node.memory_info().rss for node in nodes))
                # The peak that `wait4` reports includes this process at the time of the fork.
                status = Path(f"/proc/{process.pid}/status").read_text()
                command_bytes.extend(1024 * int(n) for n in re.findall(r"VmHWM:\s*(\d+)", status))

    def sum_node_seconds() -> float:
        return sum(sum(node.cpu_times()[:2]) for node in nodes)

    started_at, node_seconds = time.perf_counter(), sum_node_seconds()
    command = [*ROKSTAD, "load", *paths, "--cluster", cluster.directory]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    is_finished, watcher = threading.Event(), threading.Thread(target=watch_cluster)
    watcher.start()
    for line in process.stdout:
        if not line.startswith("note:"):
            print(f"  {time.perf_counter() - started_at:5.1f} s: {line}", end="")
    elapsed = time.perf_counter() - started_at
    is_finished.set()
    watcher.join()
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0
    print(
        f"{name}: {elapsed:.1f} s; command {usage.ru_utime + usage.ru_stime:.0f} s of CPU and "
        f"{max(command_bytes) / 2**20:.0f} MiB; nodes {sum_node_seconds() - node_seconds:.0f} s of "
        f"CPU and up to {max(node_bytes) / 2**20:.0f} MiB each; oldest live reading {max(ages)} s",
        flush=True,
    )


def check_values(cluster, options: argparse.Namespace) -> None:
    years, started_at = range(options.years), time.perf_counter()

    def check_instrument(index: int) -> int:
        table = client.read_readings(sensor=name_instrument(index))
        expected = generate_series(options.seed, index, years)
        is_present = ~np.isnan(expected)
        seconds = table["timestamp"].cast(pa.timestamp("s", "UTC")).cast(pa.int64())
        assert np.array_equal(seconds, list_seconds(years)[is_present])
        assert np.array_equal(table["value"], expected[is_present])
        assert pc.all(pc.equal(table["state"], "ok")).as_py()
        return table.num_rows

    with cluster.create_client() as client, ThreadPoolExecutor(3) as executor:
        count = sum(executor.map(check_instrument, range(options.instruments)))
    print(f"read back {count:,} exact values in {time.perf_counter() - started_at:.0f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("format", choices=["parquet", "toa5"])
    parser.add_argument("--instruments", type=int, default=2000)
    parser.add_argument("--years", type=int, default=15)
    parser.add_argument("--years-per-file", type=int, default=15)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--warm-up", type=int, default=120, help="seconds of collection first")
    parser.add_argument("--repeat", action="store_true", help="also time a second, idle load")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        run_command("generate", directory / "live", "--seconds", 3600)
        sensors = read_inventory(directory / "live/sensors.csv") + [
            SensorInfo(
                name_instrument(index),
                f"dam-{index * DAM_COUNT // options.instruments:02d}",
                "",
                "piezometer",
                unit="digits",
                interval_seconds=3600,
            )
            for index in range(options.instruments)
        ]
        with start_cluster(
            directory / "cluster", sensors, node_count=options.nodes, replica_count=options.nodes
        ) as cluster:
            cluster.start_field(directory / "live/scenario.toml", directory / "run", "--start-now")
            started_at = time.monotonic()
            paths = (write_parquet if options.format == "parquet" else write_toa5)(
                directory, options
            )
            print(f"{len(paths)} files, {sum(path.stat().st_size for path in paths) / 1e6:.0f} MB")
            time.sleep(max(started_at + options.warm_up - time.monotonic(), 0))
            with cluster.create_client() as client:
                wait_until(
                    lambda: client.get_latest(link=sensors[0].link)["value"].drop_null(), 600
                )
                ages = []
                for _ in range(min(options.warm_up + 1, 60)):
                    time.sleep(1)
                    ages.append(read_live_age(client))
            print(f"oldest live reading before the load: {max(ages)} s")
            size = measure_size(cluster.directory)
            time_load("load", cluster, paths)
            size = (measure_size(cluster.directory) - size) / options.nodes
            print(f"each replica grew by {size / 1e6:.0f} MB")
            if options.repeat:
                time_load("repeated load", cluster, paths)
            check_values(cluster, options)
            for path in cluster.directory.glob("*.log"):
                path.unlink()


if __name__ == "__main__":
    main()
