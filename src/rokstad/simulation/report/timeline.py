"""Each link's use of its budget and its ages over time, streamed from the files of a run."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.formats.scenario import BackhaulOutage, RadioOutage, Scenario
from rokstad.protocol.link import MICROSECONDS

_MAX_BINS = 240
_BATCH_ROWS = 1 << 20


@dataclass
class Recovery:
    """An outage, and when the last reading sampled before its end was delivered."""

    link: str
    start: int
    end: int
    recovered_at: int

    @property
    def backfill_seconds(self) -> int:
        """The duration of the recovery."""
        return self.recovered_at - self.end


@dataclass(frozen=True)
class Timeline:
    """Arrays are [links, bins of `bin_seconds`]. Times are seconds from the first reading.

    Readings are binned by sample time, and the seconds between a slow instrument's samples are
    none. `second_counts` and `late_second_counts` include them. `is_normal` excludes outages and
    their recovery. `loads` has each link's traffic as a share of its budget for the scenario's
    duration, and exceeds 1 in an overload.
    """

    links: list[str]
    bin_seconds: int
    loads: FloatArray
    budget_used: FloatArray
    reading_counts: IntArray
    late_counts: IntArray
    second_counts: IntArray
    late_second_counts: IntArray
    missing_counts: IntArray
    max_ages: IntArray
    is_normal: BoolArray
    recoveries: list[Recovery]


def read_timeline(scenario: Scenario, output_directory: Path, max_age: int) -> Timeline:
    """Aggregate `packets.parquet` and `delivered.parquet`."""
    links = sorted({sensor.link for sensor in scenario.sensors})
    bin_seconds = max(-(-scenario.row_count // _MAX_BINS), min(max_age, scenario.row_count // 10))
    shape = (len(links), -(-scenario.row_count // bin_seconds))
    timeline = Timeline(
        links=links,
        bin_seconds=bin_seconds,
        loads=np.zeros(len(links)),
        budget_used=np.zeros(shape),
        reading_counts=np.zeros(shape, np.int64),
        late_counts=np.zeros(shape, np.int64),
        second_counts=np.zeros(shape, np.int64),
        late_second_counts=np.zeros(shape, np.int64),
        missing_counts=np.zeros(shape, np.int64),
        max_ages=np.zeros(shape, np.int64),
        is_normal=np.ones(shape, bool),
        recoveries=[
            Recovery(event.link, event.start, end := event.start + event.duration, end)
            for event in scenario.events
            if isinstance(event, RadioOutage | BackhaulOutage)
            and event.duration
            and event.start < scenario.row_count
        ],
    )
    link_indices = {link: index for index, link in enumerate(links)}
    _add_packets(timeline, scenario, output_directory / "packets.parquet")
    _add_readings(timeline, scenario, output_directory / "delivered.parquet", link_indices, max_age)
    for recovery in timeline.recoveries:
        first_bin = max(0, recovery.start - max_age) // bin_seconds
        last_bin = recovery.recovered_at // bin_seconds
        timeline.is_normal[link_indices[recovery.link], first_bin : last_bin + 1] = False
    return timeline


def _iterate_batches(path: Path, *columns: str) -> Iterator[pa.RecordBatch]:
    with pq.ParquetFile(path, pre_buffer=False) as file:
        yield from file.iter_batches(_BATCH_ROWS, columns=list(columns), use_threads=False)


def _convert_to_seconds(column: pa.Array, scenario: Scenario) -> IntArray:
    times_us: IntArray = column.cast(pa.int64()).to_numpy()
    return times_us // MICROSECONDS - scenario.start


def _add_packets(timeline: Timeline, scenario: Scenario, path: Path) -> None:
    for batch in _iterate_batches(path, "timestamp", "link", "payload"):
        seconds = _convert_to_seconds(batch["timestamp"], scenario)
        links = pc.index_in(batch["link"], pa.array(timeline.links)).to_numpy()
        sizes = pc.binary_length(batch["payload"]).to_numpy() + scenario.radio.packet_overhead_bytes
        durations = sizes / scenario.radio.bytes_per_second
        np.add.at(timeline.loads, links, durations / scenario.row_count)
        rows = np.flatnonzero(seconds < scenario.row_count)
        bins = seconds[rows] // timeline.bin_seconds
        widths = np.minimum(timeline.bin_seconds, scenario.row_count - bins * timeline.bin_seconds)
        np.add.at(timeline.budget_used, (links[rows], bins), durations[rows] / widths)


def _add_readings(
    timeline: Timeline, scenario: Scenario, path: Path, link_indices: dict[str, int], max_age: int
) -> None:
    sensor_ids = pa.array([sensor.sensor_id for sensor in scenario.sensors])
    sensor_links = np.array([link_indices[sensor.link] for sensor in scenario.sensors])
    is_slow = np.array([sensor.interval_seconds > 1 for sensor in scenario.sensors])
    recoveries = defaultdict(list)
    for recovery in timeline.recoveries:
        recoveries[link_indices[recovery.link]].append(recovery)
    for batch in _iterate_batches(path, "sensor_id", "timestamp", "delivered_at", "value"):
        sensor_indices = pc.index_in(batch["sensor_id"], sensor_ids).to_numpy()
        links = sensor_links[sensor_indices]
        sampled_at = _convert_to_seconds(batch["timestamp"], scenario)
        delivered_at = _convert_to_seconds(batch["delivered_at"], scenario)
        cells = links * timeline.max_ages.shape[1] + sampled_at // timeline.bin_seconds
        np.add.at(timeline.second_counts.ravel(), cells, 1)
        np.add.at(
            timeline.late_second_counts.ravel(), cells[delivered_at - sampled_at > max_age], 1
        )
        is_missing = np.array(batch["value"].is_null())
        is_reading = ~(is_slow[sensor_indices] & is_missing)
        links, sampled_at, delivered_at, cells, is_missing = (
            each[is_reading] for each in (links, sampled_at, delivered_at, cells, is_missing)
        )
        ages = delivered_at - sampled_at
        np.add.at(timeline.reading_counts.ravel(), cells, 1)
        np.add.at(timeline.late_counts.ravel(), cells[ages > max_age], 1)
        np.add.at(timeline.missing_counts.ravel(), cells[is_missing], 1)
        np.maximum.at(timeline.max_ages.ravel(), cells, ages)
        for link_index, link_recoveries in recoveries.items():
            rows = np.flatnonzero(links == link_index)
            for recovery in link_recoveries:
                backlog = delivered_at[rows[sampled_at[rows] < recovery.end]]
                recovery.recovered_at = int(backlog.max(initial=recovery.recovered_at))
