"""A generated scenario, and the samples against which consumers check their readings."""

import argparse
import json
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from unittest.mock import patch

import msgspec
import numpy as np

from benchmarks.fleet.sensor_changes import SensorChanges, plan_sensor_changes
from benchmarks.links.reference import generate_stress
from rokstad.delivery.times import MAX_SECOND
from rokstad.formats.inventory_file import write_inventory
from rokstad.formats.scenario import (
    RadioSettings,
    Scenario,
    ScenarioSettings,
    WeakPath,
    load_scenario,
    write_scenario,
)
from rokstad.simulation.synthetic import layout
from rokstad.simulation.synthetic.generator import generate_scenario
from rokstad.simulation.synthetic.settings import FieldSettings, Physics

_SENSORS_PER_DAM = 5000
# An upper bound on the time from the generation of a workload to its first reading.
_START_UP_SECONDS = 150
# The effects in the field of a fleet with an earthquake.
_EARTHQUAKE_PHYSICS = ("drivers", "delays", "resonance", "coupling", "heavy-noise")
# The packet loss on the dam of `--lossy-dam`.
_LOSSY_DAM_LOSS = 0.3
# The most sensors on a link with the FSK radio.
MAX_FSK_LINK_SIZE = 300
# A kind's HH limit is this far above its largest natural sample, and a crossing as far above HH.
_CRITICAL_MARGIN = 1.0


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
    shaken_links: set[str]
    # The HH limit of each kind, if there are crossings.
    critical_limits: dict[str, float]
    # By sensor id, the second of its only sample beyond HH, from the first reading.
    crossings: dict[str, int]
    # The Unix time of the first reading, if the cluster has older ones that consumers must skip.
    start_second: int | None = None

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


def add_workload_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--sensors", type=int, help="number of sensors, 5,000 per dam")
    parser.add_argument("--seconds", type=int, help="scenario duration, with the warm-up")
    parser.add_argument("--seed", type=int, default=101, help="seed of the scenario")
    parser.add_argument("--no-storm", action="store_true", help="omit the storm and the drift")
    parser.add_argument(
        "--earthquake",
        type=int,
        metavar="SECOND",
        help="use an irregular field, and shake a third of the dams from this second",
    )
    parser.add_argument("--regular-field", action="store_true", help="also with --earthquake")
    parser.add_argument("--lossy-dam", action="store_true", help="30%% loss on the last dam")
    parser.add_argument(
        "--fsk", action="store_true", help="an FSK transceiver, and links of up to 300 sensors"
    )
    parser.add_argument(
        "--crossings",
        type=int,
        nargs=3,
        action="append",
        default=[],
        metavar=("COUNT", "START", "END"),
        help="repeatable; COUNT sensors have one sample beyond HH in the seconds [START, END)",
    )


def _generate_field(directory: Path, options: argparse.Namespace) -> Scenario:
    """Generate uneven links. A storm covers a sixth of the dams, and 2% of all sensors drift."""
    dam_count = -(-options.sensors // _SENSORS_PER_DAM)
    is_regular = options.earthquake is None or options.regular_field
    settings = FieldSettings(
        sensor_count=options.sensors,
        dam_count=dam_count,
        duration=options.seconds,
        seed=options.seed,
        storm_dam_count=0 if options.no_storm else -(-dam_count // 6),
        drift_fraction=0.0 if options.no_storm else 0.02,
        physics=frozenset(() if is_regular else map(Physics, _EARTHQUAKE_PHYSICS)),
    )
    radio = RadioSettings(**generate_stress.HARDWARE_RADIO if options.fsk else {})
    max_link_size = MAX_FSK_LINK_SIZE if options.fsk else layout.MAX_LINK_SIZE
    with patch.object(layout, "MAX_LINK_SIZE", max_link_size):
        return load_scenario(generate_scenario(directory, settings, radio))


def _add_earthquake(workload: Workload, second: int, rng: np.random.Generator) -> None:
    samples, length = workload.map_samples("r+"), workload.duration - second
    for indices in map(workload.links.get, sorted(workload.shaken_links)):
        # The shaking begins halfway through the array.
        motion = np.zeros((2 * length, len(indices)))
        generate_stress.add_earthquake(motion, rng)
        samples[indices, second:] += motion[length:].T


def _add_crossings(workload: Workload, periods: list[list[int]], rng: np.random.Generator) -> None:
    samples, kinds = workload.map_samples("r+"), np.array(workload.kinds)
    peaks = samples.max(axis=1)
    for kind in sorted(set(workload.kinds)):
        workload.critical_limits[kind] = float(peaks[kinds == kind].max()) + _CRITICAL_MARGIN
    seconds = np.concatenate([rng.integers(start, end, count) for count, start, end in periods])
    for index, second in zip(rng.permutation(len(kinds)), seconds.tolist(), strict=False):
        samples[index, second] = workload.critical_limits[kinds[index]] + _CRITICAL_MARGIN
        workload.crossings[workload.sensor_ids[index]] = second


def generate_workload(
    directory: Path, options: argparse.Namespace, change_second: int | None
) -> Workload:
    """Write the scenario that the options of `add_workload_options` describe.

    initial.csv is the inventory without the sensors that are added after `change_second`.
    """
    scenario, rng = _generate_field(directory, options), np.random.default_rng([options.seed, 1])
    sensors, dams = scenario.sensors, sorted({sensor.dam for sensor in scenario.sensors})
    sensor_ids = [sensor.sensor_id for sensor in sensors]
    links = defaultdict(list)
    for index, sensor in enumerate(sensors):
        links[sensor.link].append(index)
    drifts = json.loads((directory / "reference.json").read_text())["drifts"]
    changes = None
    if change_second is not None:
        changes = plan_sensor_changes(sensors, int(time.time()) + _START_UP_SECONDS + change_second)
    added = set(changes.added if changes else ())
    write_inventory(directory / "initial.csv", [each for each in sensors if each not in added])
    shaken_dams = [] if options.earthquake is None else dams[2 * len(dams) // 3 :]
    workload = Workload(
        directory,
        options.seconds,
        scenario.radio.bytes_per_second,
        sensor_ids,
        kinds=[sensor.kind for sensor in sensors],
        links=dict(links),
        drifting_indices=[index for index, name in enumerate(sensor_ids) if name in drifts],
        changes=changes,
        shaken_links={sensor.link for sensor in sensors if sensor.dam in shaken_dams},
        critical_limits={},
        crossings={},
    )
    samples, events = workload.map_samples("w+"), []
    for link, indices in links.items():
        link_ids = tuple(sensor_ids[index] for index in indices)
        samples[indices] = np.concatenate(list(scenario.iterate_readings(link_ids))).T
        if options.lossy_dam and sensors[indices[0]].dam == dams[-1]:
            events.append(WeakPath(link, 0, 100 * options.seconds, link_ids, _LOSSY_DAM_LOSS))
    if shaken_dams:
        _add_earthquake(workload, options.earthquake, rng)
    if options.crossings:
        _add_crossings(workload, options.crossings, rng)
    if events or shaken_dams or options.crossings:
        settings = ScenarioSettings(scenario.seed, radio=scenario.radio, events=tuple(events))
        write_scenario(directory, settings, sensors, scenario.start, samples)
    return workload
