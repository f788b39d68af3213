"""Workload and timers of the storage benchmarks."""

import argparse
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from rokstad.arrays import IntArray
from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.codec.quantizer import quantize_values
from rokstad.formats.scenario import load_scenario
from rokstad.protocol.records import Block

LINK = "link"
BLOCK_SECONDS = 58


def create_parser(description: str, sensor_count: int = 300) -> argparse.ArgumentParser:
    """Return a parser of the arguments of `Workload`."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--sensors", type=int, default=sensor_count)
    return parser


class Workload:
    """The first `sensor_count` sensors of a scenario on one link, repeated in time without end."""

    def __init__(self, scenario_path: Path, sensor_count: int) -> None:
        scenario = load_scenario(scenario_path)
        self.sensors = [
            replace(sensor, link=LINK, kind="", address=address)
            for address, sensor in enumerate(scenario.sensors[:sensor_count])
        ]
        chunks = scenario.iterate_readings([sensor.sensor_id for sensor in self.sensors])
        self.values = np.concatenate(list(chunks)).T.copy()
        self._symbols = quantize_values(self.values)
        # Compile the kernels before anything is timed.
        unpack_symbols([pack_symbols(self._symbols[0])])

    def get_symbols(self, address: int, start: int, end: int) -> IntArray:
        return self._symbols[address][np.arange(start, end) % self._symbols.shape[1]]

    def generate_batches(self, origin: int, start: int, end: int) -> Iterator[list[Block]]:
        """Yield the staggered blocks that end in each second of `(start, end]`."""
        for second in range(start + 1, end + 1):
            addresses = range(second % BLOCK_SECONDS, len(self.sensors), BLOCK_SECONDS)
            yield self.create_blocks(addresses, max(second - BLOCK_SECONDS, origin), second)

    def create_blocks(self, addresses: range, start: int, end: int) -> list[Block]:
        return [
            Block(address, start, end, pack_symbols(self.get_symbols(address, start, end)))
            for address in addresses
        ]


@dataclass
class CpuTimer:
    """This process's CPU time, summed over `measure_time` blocks."""

    seconds: float = 0.0

    @contextmanager
    def measure_time(self) -> Iterator[None]:
        start_time = time.process_time()
        yield
        self.seconds += time.process_time() - start_time


def measure_latency(
    run_query: Callable[[int], object],
    check_result: Callable[[int, object], None],
    query_count: int,
) -> tuple[np.ndarray, np.ndarray]:
    """Return the wall and CPU milliseconds of `run_query(index)` for each index."""
    samples = []
    for index in range(query_count):
        start_times = np.array([time.perf_counter(), time.process_time()])
        result = run_query(index)
        samples.append([time.perf_counter(), time.process_time()] - start_times)
        check_result(index, result)
    return tuple(np.array(samples).T * 1000)


def format_percentiles(milliseconds: np.ndarray) -> str:
    return "p50 {:.1f} ms, p99 {:.1f} ms".format(*np.percentile(milliseconds, [50, 99]))


def read_cpu_seconds(process_id: int) -> float:
    return sum(psutil.Process(process_id).cpu_times()[:2])


def measure_size(directory: Path) -> int:
    """Return the bytes allocated to the files under `directory`."""
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*") if path.is_file())
