"""A generated scenario, and the samples against which consumers check their readings."""

import json
import subprocess
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.fleet.sensor_changes import SensorChanges, plan_sensor_changes
from rokstad.delivery.times import MAX_SECOND
from rokstad.formats.inventory_file import write_inventory
from rokstad.formats.scenario import load_scenario
from tests.support.cluster import ROKSTAD

_SENSORS_PER_DAM = 5000
# An upper bound on the time from the generation of a workload to its first reading.
_START_UP_SECONDS = 150


@dataclass(frozen=True)
class Workload:
    """A sensor's index is its position in `sensor_ids`. `links` has each link's indices."""

    directory: Path
    duration: int
    bytes_per_second: int
    sensor_ids: list[str]
    kinds: list[str]
    links: dict[str, list[int]]
    drifting_indices: list[int]
    changes: SensorChanges | None

    @property
    def reading_count(self) -> int:
        return len(self.sensor_ids) * self.duration

    def get_retirement_seconds(self) -> np.ndarray:
        """Return the Unix time at which each sensor is retired, or MAX_SECOND."""
        seconds = np.full(len(self.sensor_ids), MAX_SECOND)
        if self.changes:
            seconds[list(map(self.sensor_ids.index, self.changes.retired_ids))] = (
                self.changes.second
            )
        return seconds

    def build_sample_mask(self, start_second: int) -> np.ndarray:
        """Return whether each of [sensors, seconds] precedes the sensor's retirement."""
        return start_second + np.arange(self.duration) < self.get_retirement_seconds()[:, None]

    def schedule_reboot(self, second: int) -> None:
        """Make every sensor reboot `second` seconds after the first reading."""
        event = {"type": "sensor_reboot", "start": second, "duration": 0, "fraction": 1.0}
        path = self.directory / "scenario.toml"
        document = msgspec.toml.decode(path.read_bytes())
        document.setdefault("events", []).extend(event | {"link": link} for link in self.links)
        path.write_bytes(msgspec.toml.encode(document))

    def map_samples(self, mode: str = "r") -> np.ndarray:
        """Return the samples [sensors, seconds] as a memory map that processes share."""
        shape = (len(self.sensor_ids), self.duration)
        return np.memmap(self.directory / "samples.bin", np.float64, mode, shape=shape)


def generate_workload(
    directory: Path,
    sensor_count: int,
    duration: int,
    seed: int,
    *,
    has_storm: bool,
    change_second: int | None,
) -> Workload:
    """Generate uneven links. A storm covers a sixth of the dams, and 2% of all sensors drift.

    initial.csv is the inventory without the sensors that are added after `change_second`.
    """
    dam_count = -(-sensor_count // _SENSORS_PER_DAM)
    options = [f"--sensors={sensor_count}", f"--dams={dam_count}", f"--duration={duration}"]
    if has_storm:
        options += [f"--storm-dams={-(-dam_count // 6)}", "--failing-seals"]
    subprocess.run([*ROKSTAD, "generate", directory, f"--seed={seed}", *options], check=True)
    scenario = load_scenario(directory / "scenario.toml")
    sensor_ids = [sensor.sensor_id for sensor in scenario.sensors]
    kinds = [sensor.kind for sensor in scenario.sensors]
    links = defaultdict(list)
    for index, sensor in enumerate(scenario.sensors):
        links[sensor.link].append(index)
    drifts = json.loads((directory / "reference.json").read_text())["drifts"]
    drifting_indices = [index for index, name in enumerate(sensor_ids) if name in drifts]
    budget = scenario.radio.bytes_per_second
    changes = None
    if change_second is not None:
        second = int(time.time()) + _START_UP_SECONDS + change_second
        changes = plan_sensor_changes(scenario.sensors, second)
    added = set(changes.added if changes else ())
    write_inventory(directory / "initial.csv", [s for s in scenario.sensors if s not in added])
    workload = Workload(
        directory, duration, budget, sensor_ids, kinds, dict(links), drifting_indices, changes
    )
    samples = workload.map_samples("w+")
    for indices in links.values():
        chunks = scenario.iterate_readings([sensor_ids[index] for index in indices])
        samples[indices] = np.concatenate(list(chunks)).T
    samples.flush()
    return workload
