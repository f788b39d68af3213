"""Links with other radios, loads and disturbances than the reference scenarios have."""

import json
import math
import random
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import tomli_w

from benchmarks.links.reference import generate_scenario, generate_stress
from benchmarks.links.runs import DEFAULT_MAX_AGE

# Outages end at this share of the run, so that the changes of regime meet their backlog.
_OUTAGE_END_SHARE = 0.42
# The least budget of a random case, in addition to the overhead of two packets.
_MIN_BYTES_PER_SECOND = 40
# A random case with more blocks per second is shortened in proportion, which bounds its CPU time.
_FULL_LENGTH_BLOCK_RATE = 4
# No case is shortened to less than this multiple of `max_age`, plus `_MIN_SECONDS`.
_MIN_AGES = 8
# The time that the shortest case has for its cold start and its disturbances.
_MIN_SECONDS = 600


@dataclass(frozen=True)
class Case:
    """One link. `field` is a reference scenario or `earthquake`.

    `impairment` is `garbage` or `weak`, as in those stress scenarios, or empty.
    """

    seed: int
    seconds: int
    field: str = "operating"
    sensor_count: int = 300
    bytes_per_second: int = 250
    packet_overhead_bytes: int = 0
    loss: float = 0.05
    burst_seconds: float = 0
    has_hardware_timing: bool = False
    max_age: int = DEFAULT_MAX_AGE
    outage_seconds: int = 0
    impairment: str = ""

    @property
    def outage(self) -> slice:
        """The seconds of the outage, from the first reading."""
        end = round(_OUTAGE_END_SHARE * self.seconds) if self.outage_seconds else 0
        return slice(max(0, end - self.outage_seconds), end)

    @property
    def impaired_indices(self) -> list[int]:
        count = math.ceil(generate_stress.IMPAIRED_FRACTION * self.sensor_count)
        indices = random.Random(self.seed).sample(range(self.sensor_count), count)
        return indices if self.impairment else []


# For each sweep, the field of `Case` that varies, its values, and the other changed fields.
SWEEPS = {
    "loss": ("loss", (0, 0.1, 0.15, 0.2, 0.25, 0.3, 0.35, 0.4, 0.45, 0.5, 0.55, 0.6), {}),
    "bursts": ("burst_seconds", (1, 3, 10, 20, 40, 60), {"loss": 0.2}),
    "overhead": ("packet_overhead_bytes", (0, 4, 8, 11, 13, 16, 19, 22), {}),
    "budget": ("bytes_per_second", (40, 55, 70, 85, 100, 120, 150, 200, 250), {}),
    "sensors": ("sensor_count", (1, 3, 10, 30, 100, 300, 450, 600, 700, 850, 1000), {}),
    "max_age": ("max_age", (10, 12, 15, 20, 30, 45, 60, 120), {}),
    "outage": ("outage_seconds", (0, 60, 120, 300, 600, 1200), {"field": "earthquake"}),
}


def list_sweep_cases(name: str, seed: int, seconds: int) -> list[Case]:
    parameter, values, changes = SWEEPS[name]
    return [replace(Case(seed, seconds), **changes, **{parameter: value}) for value in values]


def compute_block_rate(sensor_count: int, max_age: int) -> float:
    """Return blocks per second. A longer block than the default costs as much CPU as several."""
    return sensor_count / min(max_age, DEFAULT_MAX_AGE)


def draw_case(seed: int, seconds: int, max_sensor_count: int) -> Case:
    """Return a random combination, with a budget from far above its need to about half of it."""
    rng = random.Random(seed)

    def draw_logarithmic(low: float, high: float) -> float:
        return low * (high / low) ** rng.random()

    sensor_count = math.ceil(max_sensor_count * rng.random() ** 3)
    overhead_bytes = rng.choice([0, rng.randint(1, 22)])
    loss = round(rng.uniform(0, rng.choice([0.2, 0.6])), 2)
    max_age = rng.choice([DEFAULT_MAX_AGE, round(draw_logarithmic(10, 120))])
    # About 2 bits per reading and a tag per block. The properties use the measured load.
    need = sensor_count * (0.25 + (6 + overhead_bytes) / max_age) / (1 - loss)
    min_budget = _MIN_BYTES_PER_SECOND + 2 * overhead_bytes
    share = _FULL_LENGTH_BLOCK_RATE / compute_block_rate(sensor_count, max_age)
    seconds = min(seconds, max(round(share * seconds), _MIN_SECONDS + _MIN_AGES * max_age))
    return Case(
        seed,
        seconds,
        field=rng.choice(["operating", "storm", "irregular", "quiet", "earthquake"]),
        sensor_count=sensor_count,
        bytes_per_second=max(min_budget, round(need / draw_logarithmic(0.2, 1.6))),
        packet_overhead_bytes=overhead_bytes,
        loss=loss,
        burst_seconds=rng.choice([0, 0, round(draw_logarithmic(1, 60))]),
        has_hardware_timing=rng.random() < 0.2,
        max_age=max_age,
        outage_seconds=rng.choice([0, round(seconds * draw_logarithmic(0.01, 0.2))]),
        impairment=rng.choice(["", "", "", "garbage", "weak"]) if sensor_count > 1 else "",
    )


def write_case(case: Case, directory: Path) -> Path:
    """Write the scenario, and return the path of its `scenario.toml`."""
    name = "irregular" if case.field == "earthquake" else case.field
    # The generator divides the sensors into quarters.
    link_size = 4 * math.ceil(case.sensor_count / 4)
    generate_scenario.write_scenario(name, directory, case.seconds, 1, link_size, case.seed)
    lines = (directory / "sensors.csv").read_text().splitlines(keepends=True)
    (directory / "sensors.csv").write_text("".join(lines[: 1 + case.sensor_count]))
    sensor_ids = _rewrite_readings(case, directory / "readings.parquet")
    impaired_ids = [sensor_ids[index] for index in case.impaired_indices]
    (directory / "reference.json").write_text(json.dumps({"impaired_sensor_ids": impaired_ids}))

    radio = dict(generate_stress.HARDWARE_RADIO if case.has_hardware_timing else {})
    for key in ("bytes_per_second", "packet_overhead_bytes", "loss", "burst_seconds"):
        radio[key] = getattr(case, key)
    files = {"sensors": "sensors.csv", "readings": "readings.parquet"}
    text = tomli_w.dumps({"seed": case.seed, **files, "radio": radio})
    if case.outage_seconds:
        start, duration = case.outage.start, case.outage.stop - case.outage.start
        text += generate_stress.format_event(type="radio_outage", start=start, duration=duration)
    if case.impairment == "weak":
        path = {"sensors": impaired_ids, "loss": generate_stress.WEAK_PATH_LOSS}
        text += generate_stress.format_event(type="weak_path", start=0, duration=10**6, **path)
    (directory / "scenario.toml").write_text(text)
    return directory / "scenario.toml"


def _rewrite_readings(case: Case, path: Path) -> list[str]:
    """Apply the case's sensor count, earthquake and garbage. Return the sensor ids."""
    table = pq.read_table(path).select(range(1 + case.sensor_count))
    readings, rng = np.column_stack(table.columns[1:]), np.random.default_rng([case.seed, 1])
    if case.field == "earthquake":
        generate_stress.add_earthquake(readings, rng)
    for index in case.impaired_indices if case.impairment == "garbage" else ():
        tail = readings[case.seconds // 4 :, index]
        tail[:] = rng.normal(0.0, generate_stress.GARBAGE_STD, len(tail))
    table = pa.table([table["timestamp"], *readings.T], names=table.column_names)
    pq.write_table(table, path, use_dictionary=False)
    return table.column_names[1:]
