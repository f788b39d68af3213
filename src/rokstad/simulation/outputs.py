"""The files of a run: packets, arrivals, acknowledgements, readings, envelopes and summary."""

import json
from collections import defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, Self

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from rokstad.codec.quantizer import reconstruct_values
from rokstad.delivery.schemas import TIMESTAMP_TYPE
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.protocol.records import Envelope, Record
from rokstad.simulation.field import FieldLog
from rokstad.simulation.verification_times import VerificationTimes

TableName = Literal["packets", "arrivals", "acks", "delivered", "envelopes"]

# The type of text columns.
_TEXT = pa.string()
# The type of time columns.
_TIME = TIMESTAMP_TYPE
SCHEMAS: dict[TableName, pa.Schema] = {
    "packets": pa.schema(
        {
            "timestamp": _TIME,
            "link": _TEXT,
            "direction": _TEXT,
            "payload": pa.binary(),
            "is_contention": pa.bool_(),
        }
    ),
    "arrivals": pa.schema({"timestamp": _TIME, "link": _TEXT, "payload": pa.binary()}),
    "acks": pa.schema({"sensor_id": _TEXT, "start": _TIME, "end": _TIME, "acknowledged_at": _TIME}),
    "delivered": pa.schema(
        {
            "sensor_id": _TEXT,
            "timestamp": _TIME,
            "value": pa.float64(),
            "state": _TEXT,
            "delivered_at": _TIME,
        }
    ),
    "envelopes": pa.schema(
        {"sensor_id": _TEXT, "start": _TIME, "end": _TIME}
        | dict.fromkeys(("min", "max", "last"), pa.float64())
        | {"verified_at": _TIME}
    ),
}
# The radio's tables are flushed once this many packets are buffered.
_BUFFERED_ROWS = 1 << 16
# Delivered readings are flushed once this many are buffered.
_BUFFERED_READINGS = 1 << 19


class RunWriter:
    """Streams `tables` to Parquet files in `output_directory`. They are complete once closed.

    With `verification_times`, the delivered readings have a column `verified_at`.
    """

    def __init__(
        self,
        output_directory: Path,
        tables: Sequence[TableName],
        verification_times: VerificationTimes | None = None,
    ) -> None:
        self._verification_times, schemas = verification_times, SCHEMAS.copy()
        if verification_times:
            schemas["delivered"] = schemas["delivered"].append(pa.field("verified_at", _TIME))
        output_directory.mkdir(parents=True, exist_ok=True)
        self._directory = output_directory
        self._writers = {
            name: pq.ParquetWriter(
                output_directory / f"{name}.parquet", schemas[name], compression="zstd"
            )
            for name in tables
        }
        self._rows: dict[TableName, list[tuple[object, ...]]] = defaultdict(list)
        self._readings: list[pa.Table] = []
        self._delivery_times_us: list[int] = []
        self._buffered_reading_count = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def write_log(self, config: LinkConfig, log: FieldLog) -> None:
        """Append what happened on one link."""
        link, rows = config.link, self._rows
        rows["packets"] += [
            (time_us, link, direction, data, index in log.contention_indices)
            for index, (time_us, direction, data) in enumerate(log.packets)
        ]
        if "arrivals" in self._writers:
            rows["arrivals"] += [(packet.time_us, link, packet.payload) for packet in log.arrivals]
        rows["acks"] += [
            (config.sensors[address].sensor_id, start * MICROSECONDS, end * MICROSECONDS, time_us)
            for address, start, end, time_us in log.acknowledgements
        ]
        if len(rows["packets"]) >= _BUFFERED_ROWS:
            self._flush_rows()

    def write_envelopes(self, config: LinkConfig, records: Sequence[Record], time_us: int) -> None:
        """Append the envelopes among `records` that include every sample of their range."""
        for each in records:
            if isinstance(each, Envelope) and each.is_complete:
                sensor = config.sensors[each.stream_id]
                symbols = np.array([each.minimum, each.maximum, each.last], np.int64)
                values = reconstruct_values(symbols, sensor.error_bound).tolist()
                times = each.start * MICROSECONDS, each.end * MICROSECONDS
                self._rows["envelopes"].append((sensor.sensor_id, *times, *values, time_us))

    def write_readings(self, readings: pa.Table | pa.RecordBatch, delivered_at_us: int) -> None:
        """Append `sensor_id`, `timestamp`, `value` and `state` as a consumer got them."""
        if readings.num_rows:
            self._readings.append(pa.table(readings))
            self._delivery_times_us.append(delivered_at_us)
            self._buffered_reading_count += readings.num_rows
        if self._buffered_reading_count >= _BUFFERED_READINGS:
            self._flush_readings()

    def write_summary(self, summary: Mapping[str, Any]) -> None:
        """Write `summary.json`."""
        (self._directory / "summary.json").write_text(json.dumps(summary, indent=2) + "\n")

    def close(self) -> None:
        """Write what is buffered, and the file footers."""
        self._flush_rows()
        self._flush_readings()
        for writer in self._writers.values():
            writer.close()

    def _flush_rows(self) -> None:
        for name, rows in self._rows.items():
            if rows and name in self._writers:
                columns = list(zip(*rows, strict=True))
                self._writers[name].write_table(pa.table(columns, schema=SCHEMAS[name]))
        self._rows.clear()

    def _flush_readings(self) -> None:
        if self._readings:
            times = np.repeat(self._delivery_times_us, [table.num_rows for table in self._readings])
            table = pa.concat_tables(self._readings).combine_chunks()
            table = table.append_column("delivered_at", pa.array(times, _TIME))
            table = table.cast(SCHEMAS["delivered"])
            if self._verification_times:
                times = self._verification_times.look_up_times(table, times)
                table = table.append_column("verified_at", pa.array(times, _TIME))
            self._writers["delivered"].write_table(table)
        self._readings, self._delivery_times_us, self._buffered_reading_count = [], [], 0
