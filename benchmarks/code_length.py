"""Measure the predictor's code length and CPU time without a radio.

A scenario's readings are fed to the model as staggered blocks, in the order of their ends. A block
costs the shorter of its code length and its self-contained code. Sensors that the scenario's
reference.json lists as impaired are fed to the model, but not scored.
"""

import argparse
import csv
import json
import pickle
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow.parquet as pq

from rokstad.arrays import FloatArray, IntArray
from rokstad.codec.distribution import get_tables
from rokstad.codec.quantizer import quantize_values
from rokstad.codec.self_contained import encode_block
from rokstad.prediction.neighbourhood import Neighbourhood
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.schedule import BlockGrid

LINK = "link-000"
MAX_AGE = 60
WARM_UP_SECONDS = 600
# The share of the rows, at the end, on which offline_predictor.py is scored too.
HELD_BACK_SHARE = 0.2


class Measurement(NamedTuple):
    """`bits` [sensor, second] spreads each block's cost evenly over its seconds."""

    bits: FloatArray
    self_contained_bits: float
    cpu_seconds: float
    model_bytes: int


def read_scenario(directory: Path) -> tuple[list[SensorInfo], IntArray]:
    """Return the sensors, as one link, and their symbols [sensor, second]."""
    with (directory / "sensors.csv").open(newline="") as file:
        sensors = [
            SensorInfo(
                row["sensor_id"], row["dam"], LINK, row["kind"],
                (float(row["x"]), float(row["y"]), float(row["z"])) if row["x"] else None,
                address=address,
            )
            for address, row in enumerate(csv.DictReader(file))
        ]  # fmt: skip
    table = pq.read_table(directory / "readings.parquet")
    columns = [table[sensor.sensor_id].to_numpy() for sensor in sensors]
    return sensors, quantize_values(np.array(columns, np.float64))


def measure_code_length(sensors: list[SensorInfo], symbols: IntArray) -> Measurement:
    """Feed every whole block to a new model. Seconds after a sensor's last block cost NaN."""
    neighbourhood = Neighbourhood({LINK: sensors}, MAX_AGE)
    grid = BlockGrid(LINK, len(sensors), MAX_AGE)
    bits, self_contained_bits, cpu_seconds = np.full(symbols.shape, np.nan), 0, 0.0
    for end in range(1, symbols.shape[1] + 1):
        start = max(0, end - grid.block_length)
        for address in grid.get_addresses(end):
            block = symbols[address, start:end]
            started = time.process_time()
            group, index = neighbourhood.find_group(LINK, address, start, end)
            cost = group.observe_block(index, start, block) if group else None
            cpu_seconds += time.process_time() - started
            limit = 8 * len(encode_block(block))
            self_contained_bits += limit
            bits[address, start:end] = (limit if cost is None else min(cost, limit)) / len(block)
    # All models share the tables.
    model_bytes = len(pickle.dumps(neighbourhood)) - get_tables().nbytes
    return Measurement(bits, self_contained_bits, cpu_seconds, model_bytes)


def format_row(directory: Path) -> str:
    """Measure one scenario, and return its row of the table."""
    sensors, symbols = read_scenario(directory)
    measure_code_length(sensors[:40], symbols[:40, :400])  # Loads the kernels.
    result = measure_code_length(sensors, symbols)
    reference_path = directory / "reference.json"
    reference = json.loads(reference_path.read_text()) if reference_path.exists() else {}
    impaired_ids = reference.get("impaired_sensor_ids", [])
    bits = result.bits[[sensor.sensor_id not in impaired_ids for sensor in sensors]]
    reading_count = np.count_nonzero(~np.isnan(result.bits))
    held_back = bits[:, -int(HELD_BACK_SHARE * bits.shape[1]) :]
    return (
        f"| {directory.name} | {result.self_contained_bits / reading_count:.3f} "
        f"| {np.nanmean(bits):.3f} | {np.nanmean(bits[:, :WARM_UP_SECONDS]):.3f} "
        f"| {np.nanmean(held_back):.3f} | {1e6 * result.cpu_seconds / reading_count:.2f} "
        f"| {result.model_bytes / len(sensors) / 1024:.0f} |"
    )


def main() -> None:
    """Print a table of bits per reading."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="scenario directories")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    print(
        f"| Workload | Self-contained | All rows | First {WARM_UP_SECONDS} s | Last fifth "
        "| CPU, µs per reading | KiB per sensor |\n" + "|---" * 7 + "|"
    )
    with ProcessPoolExecutor(options.jobs) as executor:
        for row in executor.map(format_row, options.directories):
            print(row, flush=True)


if __name__ == "__main__":
    main()
