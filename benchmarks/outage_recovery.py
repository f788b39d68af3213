"""Measure how long `operating` takes to recover from a radio outage, while readings continue.

The link has recovered at the last delivery of a reading older than twice `max_age`. If that comes
after the last reading, the result is a lower bound: raise --recovery-hours.
"""

import argparse
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from benchmarks.link_targets import Workload, write_workload
from benchmarks.links.reference import generate_stress
from benchmarks.links.runs import Result, Simulator, add_run_options, measure_all
from rokstad.formats.scenario import load_scenario
from rokstad.protocol.link import DEFAULT_MAX_AGE, MICROSECONDS

OUTAGE_START_SECONDS = 1800


def find_recovery_time(delivered_path: Path) -> float:
    """Return the Unix time of the last delivery with an age above twice `max_age`."""
    last_time_us = 0
    for batch in pq.ParquetFile(delivered_path).iter_batches(columns=["timestamp", "delivered_at"]):
        sampled_us, delivered_us = (column.to_numpy().view(np.int64) for column in batch.columns)
        is_late = delivered_us - sampled_us > 2 * DEFAULT_MAX_AGE * MICROSECONDS
        last_time_us = delivered_us[is_late].max(initial=last_time_us)
    return last_time_us / MICROSECONDS


def measure_recovery(simulator: Simulator, task: tuple[int, int, int]) -> Result:
    seed, duration, recovery_seconds = task
    outage_end = OUTAGE_START_SECONDS + duration
    with tempfile.TemporaryDirectory() as directory:
        workload = Workload("operating", seed, outage_end + recovery_seconds)
        path = write_workload(workload, Path(directory))
        event = {"type": "radio_outage", "start": OUTAGE_START_SECONDS, "duration": duration}
        path.write_text(path.read_text() + generate_stress.format_event(**event))
        result = simulator.measure_run(path, path.parent / "run")
        if result["status"] == "ok":
            recovery_time = find_recovery_time(path.parent / "run" / "delivered.parquet")
            seconds = max(0, recovery_time - load_scenario(path).start - outage_end)
            result["recovery_hours"] = seconds / 3600
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--outage-hours", type=float, default=24)
    parser.add_argument("--recovery-hours", type=float, default=13, help="input after the outage")
    parser.add_argument("--seed", type=int, default=1)
    add_run_options(parser)
    options = parser.parse_args()
    task = (options.seed, round(3600 * options.outage_hours), round(3600 * options.recovery_hours))
    (result,) = measure_all(measure_recovery, [task], options)
    if result["status"] != "ok":
        sys.exit(str(result))
    qualifier = "at least " if result["recovery_hours"] > options.recovery_hours else ""
    print(
        f"outage of {options.outage_hours:g} h: recovered in "
        f"{qualifier}{result['recovery_hours']:.2f} h, with a gain of {result['gain']}"
    )


if __name__ == "__main__":
    main()
