"""Dams return with prepared spools to real nodes. A consumer per dam checks every reading.

python -m benchmarks.edge.upload SCENARIO DIR --hours 24
python -m benchmarks.edge.upload SCENARIO DIR --hours 2 --dams 12 --nodes 20 --kill-after 20

Each dam has the scenario's sensors, whose readings repeat. Each edge is a `rokstad edge` process
whose frames to the nodes pass a queue with the backhaul's rate and round trip.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import runpy
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from benchmarks.edge.long_outage import reflect_rows
from rokstad.arrays import FloatArray
from rokstad.client import Client
from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import quantize_values
from rokstad.edge.driver import EdgeDriver
from rokstad.edge.process import SPOOL_FILE
from rokstad.edge.spool import Priority, Spool
from rokstad.formats.scenario import Scenario, load_scenario
from rokstad.ownership.spool_chunks import Chunk, DeviceRecords, compute_identity
from rokstad.processes import start_process
from rokstad.protocol.inventory import SensorInfo, group_by_link
from rokstad.protocol.records import Block, SeriesStart, Stream
from rokstad.protocol.streams import compute_stream_id
from tests.support.cluster import ProcessCluster, run_command, start_cluster, wait_until
from tests.support.devices import find_udp_address

_BACKHAUL_VARIABLE = "EDGE_BENCHMARK_BACKHAUL"
# The spool's chunks, as an edge writes them for a link of 300 sensors.
_BACKLOG_CHUNK_SECONDS, _LIVE_CHUNK_SECONDS, _LIVE_SECONDS = 437, 56, 336
# The first sensor of each dam has this value in the middle of the outage, beyond its HH limit.
_CRITICAL_VALUE = 1e6
_FRAME_OVERHEAD_SHARE = 1.04


def run_shaped_edge(start_time: float, bits_per_second: float, round_trip_seconds: float) -> None:
    """Run `rokstad`, with a backhaul that is down until the Unix time `start_time`."""
    send_frame, idle_time = EdgeDriver.send_node_frame, 0.0

    def delay_frame(driver: EdgeDriver, node: str, frame: bytes) -> None:
        nonlocal idle_time
        if (now := time.time()) >= start_time:
            bit_count = 8 * (_FRAME_OVERHEAD_SHARE * len(frame) + 90)
            idle_time = max(idle_time, now) + bit_count / bits_per_second
            delay = idle_time - now + round_trip_seconds
            asyncio.get_running_loop().call_later(delay, send_frame, driver, node, frame)

    EdgeDriver.send_node_frame = delay_frame  # type: ignore[method-assign, assignment]
    runpy.run_module("rokstad", run_name="__main__")


def list_sensors(scenario: Scenario, dam: str) -> list[SensorInfo]:
    return [
        replace(each, sensor_id=f"{dam}/{each.sensor_id}", dam=dam, link=f"{dam}/{each.link}")
        for each in scenario.sensors
    ]


def read_values(scenario: Scenario) -> FloatArray:
    """Return the readings as [sensors, seconds]."""
    chunks = scenario.iterate_readings([sensor.sensor_id for sensor in scenario.sensors])
    return np.ascontiguousarray(np.concatenate(list(chunks)).T)


def write_spool(path: Path, dam: str, directory: Path, start: int, second_count: int) -> int:
    """Return the size of the chunks."""
    scenario = load_scenario(path)
    sensors, values = list_sensors(scenario, dam), read_values(scenario)
    symbols = {
        each.sensor_id: quantize_values(row) for each, row in zip(sensors, values, strict=True)
    }
    critical_second, live_start = second_count // 2, second_count - _LIVE_SECONDS

    def create_device(
        sensor: SensorInfo, low: int, high: int, *extra: SeriesStart
    ) -> DeviceRecords:
        part = symbols[sensor.sensor_id][reflect_rows(np.arange(low, high), scenario.row_count)]
        if sensor is sensors[0] and low <= critical_second < high:
            part[critical_second - low] = quantize_values(np.array([_CRITICAL_VALUE]))[0]
        blocks = [Block(sensor.address, start + low, start + high, pack_symbols(part))] * (
            low < high
        )
        stream = Stream(compute_stream_id(0, 0, start, 0), sensor.address, 0, 0, start, 0)
        return DeviceRecords(sensor.address, compute_identity(sensor), [*extra, *blocks], (stream,))

    with closing(Spool(directory / SPOOL_FILE)) as spool:
        for link, members in group_by_link(sensors).items():
            devices = [
                create_device(
                    each,
                    critical_second,
                    critical_second + (each is sensors[0]),
                    SeriesStart(each.address, start),
                )
                for each in members
            ]
            spool.add_chunk(link, Priority.CRITICAL, start, Chunk(devices))
            for priority, first, last, length in (
                (Priority.BACKLOG, 0, live_start, _BACKLOG_CHUNK_SECONDS),
                (Priority.LIVE, live_start, second_count, _LIVE_CHUNK_SECONDS),
            ):
                for low in range(first, last, length):
                    high = min(low + length, last)
                    chunk = Chunk([create_device(each, low, high) for each in members])
                    spool.add_chunk(link, priority, start + high, chunk)
            spool.commit_changes()
        return spool.byte_count


def consume_stream(path: Path, dam: str, cluster: Path, start: int, second_count: int) -> float:
    """Check that each reading arrives once, in order and within its bound. Return the end time."""
    scenario = load_scenario(path)
    sensor_ids = pa.array([each.sensor_id for each in list_sensors(scenario, dam)])
    values, positions = read_values(scenario), np.zeros(len(sensor_ids), np.int64)
    with Client.from_directory(cluster, retry_seconds=600) as client:
        for batch in client.stream_readings(dam=dam):
            if not (table := batch.readings).num_rows:
                continue
            names = table["sensor_id"].combine_chunks().dictionary_encode()
            columns = pc.index_in(names.dictionary, sensor_ids).to_numpy()[names.indices.to_numpy()]
            seconds = table["timestamp"].to_numpy().view(np.int64) // 10**6 - start
            expected = values[columns, reflect_rows(seconds, scenario.row_count)]
            expected[(columns == 0) & (seconds == second_count // 2)] = _CRITICAL_VALUE
            assert np.abs(table["value"].to_numpy() - expected).max() <= 0.05
            is_first = np.r_[True, (np.diff(columns) != 0) | (np.diff(seconds) != 1)]
            firsts = np.flatnonzero(is_first)
            for index, count in zip(firsts, np.diff(firsts, append=len(seconds)), strict=True):
                assert seconds[index] == positions[columns[index]]
                positions[columns[index]] += count
            if positions.min() == second_count:
                return time.time()
    raise AssertionError(f"the stream of {dam} has ended")


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_goals(
    cluster: ProcessCluster, dam_count: int, end: int, start_time: float
) -> dict[str, float]:
    """Poll each goal on its own thread, and return the seconds until it was first seen."""

    def has_all_alarms(client: Client) -> bool:
        alarms = client.send_request("GET", "/api/v1/alarms").json()["alarms"]
        return sum(each["condition"] == "high_high" for each in alarms) == dam_count

    def has_latest_values(client: Client) -> bool:
        times = client.get_latest()["timestamp"]
        return not times.null_count and bool(pc.min(times).as_py().timestamp() == end - 1)

    def has_empty_spools(client: Client) -> bool:
        return all(edge.spool_bytes == 0 for edge in client.get_cluster().edges)

    def wait_for_goal(is_reached: Callable[[Client], bool]) -> float:
        with cluster.create_client() as client:
            wait_until(lambda: is_reached(client), 7200)
        return round(time.time() - start_time, 1)

    goals = {
        "critical_seconds": has_all_alarms,
        "latest_seconds": has_latest_values,
        "uploaded_seconds": has_empty_spools,
    }
    with ThreadPoolExecutor(len(goals)) as executor:
        return dict(zip(goals, executor.map(wait_for_goal, goals.values()), strict=True))


def run_upload(options: argparse.Namespace) -> dict[str, Any]:
    scenario, second_count = load_scenario(options.scenario), round(3600 * options.hours)
    dams, start = (
        [f"dam-{index:02}" for index in range(options.dams)],
        int(time.time()) - second_count,
    )
    sensors = [sensor for dam in dams for sensor in list_sensors(scenario, dam)]
    with (
        ProcessPoolExecutor(len(dams), multiprocessing.get_context("spawn")) as pool,
        start_cluster(options.directory / "cluster", sensors, node_count=options.nodes) as cluster,
    ):
        cluster_option, sizes = f"--cluster={cluster.directory}", []
        run_command(
            "alarm", "rule", "set", "all", f"--high-high={_CRITICAL_VALUE / 2}", cluster_option
        )
        for dam in dams:
            directory = options.directory / dam
            run_command("provision", "--edge", "--dam", dam, "--output", directory, cluster_option)
            sizes.append(
                pool.submit(write_spool, options.scenario, dam, directory, start, second_count)
            )
        spool_bytes, start_time = (
            max(each.result() for each in sizes),
            time.time() + 10 + 2 * len(dams),
        )
        backhaul = json.dumps([start_time, 1000 * options.kbit, options.round_trip])
        streams = []
        for dam in dams:
            command = [
                sys.executable,
                "-m",
                __spec__.name,
                "edge",
                f"{options.directory}/{dam}/edge.toml",
            ]
            command += ["--listen", find_udp_address(), "--api", find_udp_address()]
            with (options.directory / f"{dam}.log").open("wb") as log:
                environment = os.environ | {_BACKHAUL_VARIABLE: backhaul}
                cluster.commands.append(start_process(command, environment=environment, output=log))
            arguments = options.scenario, dam, cluster.directory, start, second_count
            streams.append(pool.submit(consume_stream, *arguments))
        time.sleep(max(start_time - time.time(), 0))
        result: dict[str, Any] = {
            "readings": len(sensors) * second_count,
            "spool_bytes": spool_bytes,
            "transfer_seconds": round(8 * spool_bytes / 1000 / options.kbit, 1),
        }
        if options.kill_after is not None:
            owner = cluster.get_owner(sensors[0].link)
            threading.Timer(options.kill_after, cluster.kill_nodes, [owner]).start()
        result |= measure_goals(cluster, len(dams), start + second_count, start_time)
        result["streamed_seconds"] = round(max(each.result() for each in streams) - start_time, 1)
        result["node_cpu_seconds"] = round(
            sum(read_cpu_seconds(each.pid) for each in cluster.processes.values())
        )
        result["edge_cpu_seconds"] = round(
            max(read_cpu_seconds(each.pid) for each in cluster.commands)
        )
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenario", type=Path)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and spools")
    parser.add_argument("--hours", type=float, default=24.0, help="of the outage")
    parser.add_argument("--dams", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--kbit", type=float, default=10_000.0, help="each backhaul's capacity")
    parser.add_argument("--round-trip", type=float, default=0.05, help="in seconds")
    parser.add_argument("--kill-after", type=float, help="seconds until an owner gets SIGKILL")
    print(json.dumps(run_upload(parser.parse_args())))


if __name__ == "__main__":
    if settings := os.environ.get(_BACKHAUL_VARIABLE):
        run_shaped_edge(*json.loads(settings))
    else:
        main()
