"""Show that links which are late still deliver every reading and raise every alarm.

Every sensor crosses HH once. In `burst` all do so within 50 s, and in `cold` before they have their
limits. `slow` has 1,500 sensors that sample once a minute.

    PYTHONPATH=. python journal/experiments/late_links.py
"""

import tempfile
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from benchmarks.links.runs import RULES_FILE
from rokstad.formats.scenario import ScenarioSettings, write_scenario
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.cluster import run_command
from tests.support.link import START, create_values

LIMIT = 600
# The sensor count, the sampling interval, the duration and the range of the crossings, in seconds.
CASES = {
    "burst": (450, 1, 1200, (900, 950)),
    "cold": (450, 1, 900, (0, 120)),
    "slow": (1500, 60, 3600, (0, 3600)),
}


def run_case(name: str, directory: Path) -> None:
    count, interval, duration, (first, end) = CASES[name]
    sensors = assign_addresses(
        [
            SensorInfo(f"s{i:04d}", "dam", "link", "strain", interval_seconds=interval)
            for i in range(count)
        ]
    )
    samples = np.full((count, duration), np.nan)
    samples[:, ::interval] = create_values(count, duration // interval).T
    crossings = np.random.default_rng(1).choice(np.arange(first, end, interval), count)
    samples[range(count), crossings] += 2 * LIMIT
    path = write_scenario(directory, ScenarioSettings(), sensors, START, samples)
    (directory / RULES_FILE).write_text(f"name,high_high\ncritical,{LIMIT}\n")
    options = "--rules", directory / RULES_FILE, "--output", directory / "run", "--no-report"
    run_command("simulate", path, *options)

    readings = pq.read_table(directory / "run/delivered.parquet").sort_by("sensor_id")
    values = readings["value"].to_numpy()
    seconds = readings["timestamp"].to_numpy().astype("datetime64[s]").astype(int) - START
    np.testing.assert_array_equal(seconds[~np.isnan(values)], np.nonzero(~np.isnan(samples))[1])
    np.testing.assert_allclose(values[~np.isnan(values)], samples[~np.isnan(samples)], 0, 0.05)
    delays = []
    events = pq.read_table(directory / "run/alarms.parquet").sort_by("sensor_id").to_pylist()
    raised = [each for each in events if (each["rule"], each["type"]) == ("critical", "raised")]
    for event, sensor, second in zip(raised, sensors, START + crossings, strict=True):
        assert (event["sensor_id"], event["sampled_at"].timestamp()) == (sensor.sensor_id, second)
        delays.append(event["recorded_at"].timestamp() - second)
    print(
        f"{name}: {np.isfinite(values).sum()} readings and {len(delays)} alarms, with a median "
        f"delay of {np.median(delays)} s and a largest of {max(delays)} s"
    )


if __name__ == "__main__":
    for case_name in CASES:
        with tempfile.TemporaryDirectory() as directory_name:
            run_case(case_name, Path(directory_name))
