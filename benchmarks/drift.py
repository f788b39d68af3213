"""Measure how many drifting sensors are reported in time, and how old their readings get.

Each case is one generated link of 300 sensors with 10% loss. A drift begins once its deviation
from the clean series stays at five prediction standard deviations, and 0.2 at least. It is sudden
if that takes a minute or less, which a stuck thermometer does not. If the whole link drifts,
its one link alarm reports every sensor.
Run from the repository root: python -m benchmarks.drift
"""

import argparse
import json
import os
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from scipy.ndimage import median_filter

from rokstad.formats.scenario import (
    RadioSettings,
    ScenarioSettings,
    load_scenario,
    write_scenario,
)
from rokstad.protocol.link import MICROSECONDS
from rokstad.simulation.simulate import simulate_scenario
from rokstad.simulation.synthetic.generator import generate_scenario
from rokstad.simulation.synthetic.settings import FieldSettings

RADIO = RadioSettings(loss=0.1)
# Five times the root of the noise, rounding and factor variances of each generated kind.
THRESHOLDS = {"strain": 0.26, "seepage": 0.22, "temperature": 0.2}
# The target for the delay of a report.
DEADLINE_SECONDS = 180
# The window whose median deviation must reach the threshold.
SUSTAINED_SECONDS = 61
# (share of the link, whether every drift is a step of exactly the threshold, storm dams)
CASES = {
    "2% at the threshold": (0.02, True, 0),
    "whole link at the threshold": (1.0, True, 0),
    "2% of all kinds": (0.02, False, 0),
    "2% of all kinds in a storm": (0.02, False, 1),
    "whole link of all kinds": (1.0, False, 0),
}


def generate_series(directory: Path, settings: FieldSettings):
    scenario = load_scenario(generate_scenario(directory, settings, RADIO))
    chunks = scenario.iterate_readings([sensor.sensor_id for sensor in scenario.sensors])
    return scenario, np.concatenate(list(chunks)).T


def measure_case(case: str, duration: int, seed: int) -> tuple[Counter, np.ndarray]:
    """Return counts of sensors by outcome, and the ages of the drifting sensors' readings."""
    fraction, is_threshold, storm_dam_count = CASES[case]
    settings = FieldSettings(
        link_count=1, duration=duration, seed=seed, storm_dam_count=storm_dam_count
    )
    rng, counts = np.random.default_rng(seed), Counter()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        _, clean = generate_series(directory / "clean", settings)
        scenario, series = generate_series(directory, replace(settings, drift_fraction=fraction))
        drifts = json.loads((directory / "reference.json").read_text())["drifts"]
        for index, sensor in enumerate(scenario.sensors):
            if is_threshold and sensor.sensor_id in drifts:
                series[index], start = clean[index], drifts[sensor.sensor_id]["start"]
                series[index, start:] += rng.choice((-1, 1)) * (THRESHOLDS[sensor.kind] + 1e-9)
        path = write_scenario(
            directory / "final", ScenarioSettings(seed, radio=RADIO), scenario.sensors,
            scenario.start, series,
        )  # fmt: skip
        summary = simulate_scenario(load_scenario(path), directory / "run")
        delivered = pq.read_table(
            directory / "run" / "delivered.parquet", filters=[("sensor_id", "in", list(drifts))]
        )
    reports = summary["drift_reports"]
    link_alarms = [change["second"] for change in summary["link_changes"] if change["is_active"]]
    counts["link alarms"], link_report = len(link_alarms), np.inf
    if fraction == 1:
        link_report, counts["sensor alarms"] = (
            min(link_alarms, default=np.inf),
            sum(report["is_drifting"] for report in reports),
        )
    first_reports = {report["sensor_id"]: report["second"] for report in reversed(reports)}
    counts["false"] = len(first_reports.keys() - drifts.keys())
    for sensor, deviations in zip(scenario.sensors, np.abs(series - clean), strict=True):
        is_deviating = median_filter(deviations, SUSTAINED_SECONDS) >= THRESHOLDS[sensor.kind]
        if is_deviating[:-DEADLINE_SECONDS].any():
            onset, drift = is_deviating.argmax(), drifts[sensor.sensor_id]
            is_in_time = (
                first_reports.get(sensor.sensor_id, link_report) <= onset + DEADLINE_SECONDS
            )
            speed = "sudden" if onset - drift["start"] <= SUSTAINED_SECONDS else "gradual"
            counts[f"{speed}, {'in time' if is_in_time else 'missed'}"] += 1
    ages = delivered["delivered_at"].to_numpy() - delivered["timestamp"].to_numpy()
    return counts, ages.view(np.int64) // MICROSECONDS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--seconds", type=int, default=3600)
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    options = parser.parse_args()
    with ProcessPoolExecutor(options.workers) as pool:
        runs = {
            case: pool.map(partial(measure_case, case, options.seconds), options.seeds)
            for case in CASES
        }
        for case, results in runs.items():
            counts, ages = zip(*results, strict=True)
            p99_ages = [np.percentile(values, 99) for values in (np.concatenate(ages), *ages)]
            print(
                f"{case}: {dict(sum(counts, Counter()))}; p99 age {p99_ages[0]:.0f} s, "
                f"at most {max(p99_ages):.0f} s in one run",
                flush=True,
            )


if __name__ == "__main__":
    main()
