"""The scenario of a fault run, and readers of the product's output formats."""

from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import tomli_w

from tests.faults.history import (
    AGGREGATE_DTYPE,
    ERROR_CODE,
    READING_DTYPE,
    Acknowledgement,
    Gap,
    State,
    Workload,
)

LINK_SIZES = {"large": 100, "medium": 35, "small": 20}
# Links of one dam share side information and an owner, so there are two owners.
LINK_DAMS = {"large": "upper", "medium": "lower", "small": "lower"}
# A minute before a whole hour, so that nodes seal an archive segment during the faults.
START = int(datetime(2026, 3, 1, 0, 59, tzinfo=UTC).timestamp())
RADIO = {"bytes_per_second": 250, "loss": 0.1, "duplicate": 0.02, "corrupt": 0.03, "reorder": 0.02}
DRIFT_SECONDS = 90
INVENTORY_HEADER = "sensor_id,dam,link,kind,x,y,z\n"


def write_scenario(directory: Path, *, seed: int, duration: int) -> Workload:
    """Write a correlated field with drift, extreme values, radio outages and sensor reboots."""
    rng = np.random.default_rng(seed)
    links = [link for link, size in LINK_SIZES.items() for _ in range(size)]
    sensor_ids = [f"{link}/{index:03}" for index, link in enumerate(links)]
    positions = rng.uniform(0, 100, len(links))
    samples = _generate_samples(rng, positions, duration)

    directory.mkdir(parents=True)
    rows = zip(sensor_ids, map(LINK_DAMS.get, links), links, positions, strict=True)
    (directory / "sensors.csv").write_text(INVENTORY_HEADER + format_inventory(rows))
    timestamps = pa.array(START + np.arange(duration), pa.timestamp("s", "UTC"))
    table = pa.table([timestamps, *samples], names=["timestamp", *sensor_ids])
    pq.write_table(table, directory / "readings.parquet")
    events = [
        {"link": str(rng.choice(list(LINK_SIZES))), "start": start + int(rng.integers(200))} | event
        for start in range(60, duration - 300, 300)
        for event in (
            {"type": "radio_outage", "duration": 20},
            {"type": "sensor_reboot", "duration": 5, "fraction": 0.5},
        )
    ]
    settings = {"seed": seed, "radio": RADIO, "events": events}
    (directory / "scenario.toml").write_text(tomli_w.dumps(settings))
    return Workload(sensor_ids, links, START, samples, RADIO["bytes_per_second"])


def format_inventory(rows: Iterable[tuple[str, str, str, float]]) -> str:
    """Return the lines of sensors.csv for `rows`, which are (sensor_id, dam, link, x)."""
    return "".join(f"{name},{dam},{link},strain,{x:.2f},0,0\n" for name, dam, link, x in rows)


def _generate_samples(rng: np.random.Generator, positions: np.ndarray, duration: int) -> np.ndarray:
    phases = np.cumsum(rng.normal(rng.uniform(0.1, 0.4, (3, 1)), 0.1, (3, duration)), axis=1)
    loadings = np.exp(-(((positions[:, None] - np.array([0, 50, 100])) / 60) ** 2))
    samples = rng.uniform(-50, 50, (positions.size, 1)) + 6 * loadings @ np.sin(phases)
    samples += rng.normal(0, 0.04, samples.shape)
    # A drift begins every 15 s, so about 4% of the sensors are drifting at any time.
    for start in range(45, duration - DRIFT_SECONDS, 15):
        window = samples[rng.integers(positions.size), start : start + DRIFT_SECONDS]
        step = 0.0999 * 2 ** rng.integers(3, 9)
        ramp = np.linspace(0, 20, window.size)
        noise = rng.normal(0, 2, window.size)
        stuck = window[0] - window
        spikes = 50.0 * (rng.random(window.size) < 0.1)
        window += (step, ramp, noise, stuck, spikes)[rng.integers(5)]
    is_extreme = rng.random(samples.shape) < 0.001
    samples[is_extreme] = rng.choice([np.nan, np.inf, -1e300, ERROR_CODE], is_extreme.sum())
    return samples


def convert_readings(workload: Workload, table: pa.Table | pa.RecordBatch) -> np.ndarray:
    """Convert the API's rows to an array of READING_DTYPE, in the same order."""
    readings = np.empty(table.num_rows, READING_DTYPE)
    readings["sensor"] = _get_indices(table["sensor_id"], workload.sensor_ids)
    readings["second"] = _convert_times(workload, table["timestamp"])
    readings["value"] = table["value"].to_numpy(zero_copy_only=False)
    readings["state"] = _get_indices(table["state"], [state.name.lower() for state in State])
    return readings


def convert_json_readings(workload: Workload, rows: list[dict]) -> np.ndarray:
    if not rows:
        return np.empty(0, READING_DTYPE)
    rows = [row | {"value": float("nan" if row["value"] is None else row["value"])} for row in rows]
    return convert_readings(workload, pa.Table.from_pylist(rows))


def convert_feed_message(workload: Workload, message: dict) -> np.ndarray:
    readings = np.empty(len(message["values"]), READING_DTYPE)
    readings["sensor"] = workload.sensor_ids.index(message["sensor_id"])
    readings["second"] = parse_second(workload, message["start"]) + np.arange(readings.size)
    readings["value"] = np.array(message["values"], float)
    readings["state"] = State[message["state"].upper()]
    return readings


def convert_aggregates(workload: Workload, table: pa.Table) -> np.ndarray:
    rows = np.empty(table.num_rows, AGGREGATE_DTYPE)
    rows["sensor"] = _get_indices(table["sensor_id"], workload.sensor_ids)
    rows["second"] = _convert_times(workload, table["timestamp"])
    for index, name in enumerate(("min", "mean", "max")):
        rows["statistics"][:, index] = table[name].to_numpy()
    # `ok_count` includes the uncertain readings.
    for state in set(State) - {State.UNCERTAIN}:
        rows["state_counts"][:, state] = table[f"{state.name.lower()}_count"].to_numpy()
    rows["invalid_count"] = table["invalid_count"].to_numpy()
    return rows


def convert_gap(workload: Workload, row: dict) -> Gap:
    start, end = (
        int(parse_second(workload, row[key])) if row[key] else 0 for key in ("start", "end")
    )
    return Gap(workload.sensor_ids.index(row["sensor_id"]), start, end, State[row["state"].upper()])


def parse_second(workload: Workload, timestamp: str) -> float:
    return datetime.fromisoformat(timestamp).timestamp() - workload.start


def read_acknowledgements(workload: Workload, path: Path) -> list[Acknowledgement]:
    table = pq.read_table(path)
    rows = zip(
        _get_indices(table["sensor_id"], workload.sensor_ids),
        _convert_times(workload, table["start"]).astype(int),
        _convert_times(workload, table["end"]).astype(int),
        _convert_times(workload, table["acknowledged_at"]),
        strict=True,
    )
    return [Acknowledgement(*row) for row in rows]


def _convert_times(workload: Workload, column: pa.Array) -> np.ndarray:
    microseconds = column.cast(pa.timestamp("us", "UTC")).cast(pa.int64()).to_numpy()
    return (microseconds - workload.start * 1_000_000) / 1e6


def _get_indices(column: pa.Array, names: list[str]) -> np.ndarray:
    indices = pc.index_in(column.cast(pa.string()), pa.array(names))
    assert not indices.null_count, f"unknown values: {set(column.to_pylist()) - set(names)}"
    return indices.to_numpy()
