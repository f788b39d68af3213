"""The sensors, samples and rules of `benchmarks.upgrade`, and of the fixture `cluster-0.1.0`."""

import json
import sqlite3
import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import numpy as np

from rokstad.codec.quantizer import OVERWRITTEN
from rokstad.devices.file_flash import FileDevice
from rokstad.formats.scenario import ScenarioSettings, write_scenario
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from rokstad.sensor.flash import Flash

# The first second of the simulated link: five minutes before an hour, so that some are archived.
START = 1_767_225_300
# The seconds of the simulated link that 0.1.0 collects.
OLD_DURATION = 1200
# The seconds of the simulated link after the upgrade.
NEW_DURATION = 1800
# The sensors that `rokstad field` simulates.
FIELD_SENSORS = [
    SensorInfo(f"måler-{index}", "dam", "field", "strain", (index, 0.5, -2.0), "mm", "Crest")
    for index in range(16)
]
# The sensor at each address of the link of real processes. The last two are replacements.
DEVICE_IDS = ("running", "stopped", "replaced", "destroyed", "replaced", "destroyed")
# The address of the replaced device that returns to send its backlog.
FORMER_ADDRESS = 2
# The address of the replaced device that never returns.
DESTROYED_ADDRESS = 3
# The second after the last collected sample of each retired sensor.
SERIES_ENDS = {"måler-4": START + 700, "måler-5": START + OLD_DURATION}
# The difference between the values of two consecutive addresses.
_ADDRESS_STRIDE = 1000
# In 0.1.0, `override` switches off the HH of `strain` for its sensor.
RULES = [
    {"type": "limit", "name": "strain", "kind": "strain", "high": 60.0, "high_high": 80.0},
    {"type": "limit", "name": "override", "sensor": "måler-1", "high": 50.0},
    {"type": "limit", "name": "exempt", "sensor": "måler-0", "enabled": False},
    {"type": "limit", "name": "weir", "sensor": "running", "high": 1e4},
    {"type": "rate_of_change", "name": "step", "sensor": "måler-2"}
    | {"max_change": 60.0, "window_seconds": 97},
]


def create_field_values() -> np.ndarray:
    """Return correlated values by sensor and second, with special values, steps and a pulse."""
    seconds = np.arange(NEW_DURATION)
    values = np.add.outer(np.arange(len(FIELD_SENSORS)) * 0.31, seconds**2 % 97 * 0.37 - 12)
    values[0, ::100] = np.resize([np.nan, 1e300, -np.inf], NEW_DURATION // 100)
    values[1, 900:] += 100
    values[2, 1000:1400] += 100
    values[7, 800:] += 20
    values[6, 500:505] += 100
    return values


def create_device_values(address: int, count: int) -> np.ndarray:
    """Return distinct values, so that a shifted timestamp exceeds the error bound."""
    return 1 + _ADDRESS_STRIDE * address + 0.37 * np.arange(count)


def find_address(value: float) -> int:
    """Return the address for which `create_device_values` gives `value`."""
    return int(value // _ADDRESS_STRIDE)


def create_new_device_values(address: int) -> np.ndarray:
    """Return a device's samples after the upgrade. They exceed the limit of the rule `weir`."""
    return 2e4 + create_device_values(address, 20)


def write_scenarios(directory: Path) -> None:
    """Write `old` and `new` for the simulated link, and `all` for the cluster's inventory."""
    values, sensors = create_field_values(), assign_addresses(FIELD_SENSORS)
    write_scenario(directory / "old", ScenarioSettings(), sensors, START, values[:, :OLD_DURATION])
    (directory / "old/scenario.toml").write_text("")  # 0.1.0 refuses the newer radio keys.
    start, values = START + OLD_DURATION, values[:, OLD_DURATION:]
    write_scenario(directory / "new", ScenarioSettings(), sensors, start, values)
    devices = [SensorInfo(name, "weirs", "radio", "seepage") for name in dict.fromkeys(DEVICE_IDS)]
    sensors = assign_addresses(FIELD_SENSORS + devices)
    zeros = np.zeros((len(sensors), 1))
    write_scenario(directory / "all", ScenarioSettings(), sensors, START, zeros)


def list_samples(flash_directory: Path) -> dict[tuple[str, int], float]:
    """Return the simulated samples and those in the old flash files, by sensor id and second."""
    samples = {
        (sensor.sensor_id, second): value
        for sensor, values in zip(FIELD_SENSORS, create_field_values(), strict=True)
        for second, value in enumerate(values.tolist(), START)
        if not np.isnan(value) and second < SERIES_ENDS.get(sensor.sensor_id, np.inf)
    }
    for address, path in enumerate(sorted(flash_directory.glob("*.flash"))):
        start, end = read_old_bounds(path)
        for second, value in enumerate(create_device_values(address, end - start), start):
            samples[DEVICE_IDS[address], second] = value
    return samples


def list_interrupted_samples(flash_directory: Path) -> set[tuple[str, int]]:
    """Return each last sample that an old sensor was writing when it was terminated."""
    keys = set()
    for address, path in enumerate(sorted(flash_directory.glob("*.flash"))):
        with _mount_copy(path) as flash:
            end = flash and flash.bounds.next_second
            if flash and flash.read_block(end - 1, end).item() == OVERWRITTEN:
                keys.add((DEVICE_IDS[address], end - 1))
    return keys


@contextmanager
def _mount_copy(path: Path) -> Iterator[Flash | None]:
    """Yield None for an SQLite file. A mount opens a stream, so it gets a copy."""
    with tempfile.TemporaryFile() as copy:
        copy.write(content := path.read_bytes())
        copy.flush()
        yield None if content.startswith(b"SQLite") else Flash(FileDevice(copy), 0)


def read_old_bounds(path: Path) -> list[int]:
    """Return the range of seconds in an old flash file, without the migration's code."""
    with _mount_copy(path) as flash:
        if flash:
            return list(flash.bounds)
    with closing(sqlite3.connect(path)) as connection:
        return json.loads(connection.execute("SELECT json FROM state").fetchone()[0])["bounds"]
