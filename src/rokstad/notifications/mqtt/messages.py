"""Topics and payloads of the MQTT feed."""

import math
import string
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import datetime
from itertools import groupby, pairwise
from operator import itemgetter
from urllib.parse import quote

import msgspec
import numpy as np
import pyarrow as pa

from rokstad.delivery.schemas import get_stream_schema
from rokstad.delivery.times import MAX_SECOND, convert_to_datetime
from rokstad.delivery.views import ChangedRange, convert_to_json_float
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MICROSECONDS
from rokstad.series.register import get_installed_range

PAYLOAD_VERSION = 1
MAX_MESSAGE_READINGS = 600
# The columns that `PayloadEncoder` reads.
FEED_SCHEMA = get_stream_schema(["is_invalid", "error_bound", "time_error_seconds"])

# The longest gap of a slow sensor that a message spans. Its nulls are as large as a header.
_MAX_GAP_SECONDS = 30
# An upper bound for a value with its comma.
_MAX_VALUE_BYTES = 25
# An upper bound for a payload without its id, unit and values.
_MAX_FIXED_BYTES = 190
# An upper bound for the `error_bound` of a computed sensor.
_MAX_BOUND_BYTES = 40
_SAFE_PUNCTUATION = "".join(set(string.punctuation) - set("/+#%"))


def format_topic(prefix: str, sensor: SensorInfo) -> str:
    """Return PREFIX/DAM/SENSOR. Percent-encoding keeps each name within one topic level."""
    levels = (quote(name, safe=_SAFE_PUNCTUATION) for name in (sensor.dam, sensor.sensor_id))
    return "/".join((prefix, *levels))


def encode_change(sensor: SensorInfo, changed: ChangedRange, revision: int) -> bytes:
    """Return the payload that announces `changed`. It has the fields of readings, and no values."""
    payload = _build_payload(sensor, changed.start, "changed", [], is_invalid=False)
    return msgspec.json.encode(payload | {"end": changed.end, "revision": revision})


def _build_payload(
    sensor: SensorInfo,
    start: datetime | None,
    state: str,
    values: list[object],
    *,
    is_invalid: bool,
) -> dict[str, object]:
    return {
        "version": PAYLOAD_VERSION,
        "sensor_id": sensor.sensor_id,
        "unit": sensor.unit,
        "interval_seconds": sensor.interval_seconds,
        "start": start,
        "state": state,
        "is_invalid": is_invalid,
        "values": values,
    }


class PayloadEncoder:
    """Splits a batch into runs of consecutive seconds of one sensor with equal properties."""

    def __init__(self, readings: pa.RecordBatch) -> None:
        sensor_ids, self._states = readings["sensor_id"], readings["state"]
        self._seconds = readings["timestamp"].cast(pa.int64()).to_numpy() // MICROSECONDS
        self._values = readings["value"].to_numpy(zero_copy_only=False)
        self._is_invalid = readings["is_invalid"].to_numpy(zero_copy_only=False)
        self._bounds = readings["error_bound"].to_numpy(zero_copy_only=False)
        self._time_errors = readings["time_error_seconds"].fill_null(0.0).to_numpy()
        is_gap_state = [each == "no_reading" for each in self._states.dictionary.to_pylist()]
        self._is_gap = np.array(is_gap_state)[self._states.indices.to_numpy()]
        is_boundary = np.ones(readings.num_rows + 1, np.bool_)
        is_boundary[1:-1] = (np.diff(self._seconds) != 1) | np.diff(self._is_invalid)
        is_boundary[1:-1] |= self._time_errors[1:] != self._time_errors[:-1]
        for column in (sensor_ids, self._states):
            is_boundary[1:-1] |= np.diff(column.indices.to_numpy()) != 0
        self.row_ranges: dict[str, list[tuple[int, int]]] = defaultdict(list)
        for start, end in pairwise(np.flatnonzero(is_boundary).tolist()):
            self.row_ranges[sensor_ids[start].as_py()].append((start, end))

    def encode_payloads(
        self,
        installations: Sequence[SensorInfo],
        first_second: int,
        get_max_bytes: Callable[[SensorInfo], int],
    ) -> Iterator[tuple[SensorInfo, bytes, range]]:
        """Yield a sensor's JSON payloads from `first_second` on, with installation and seconds.

        `installations` are all of that sensor, in time order.
        """
        for sensor, runs in groupby(self._split_rows(installations, first_second), itemgetter(0)):
            names = msgspec.json.encode((sensor.sensor_id, sensor.unit))
            fixed_bytes = _MAX_FIXED_BYTES + len(names) + _MAX_BOUND_BYTES * bool(sensor.formulas)
            count = (get_max_bytes(sensor) - fixed_bytes) // _MAX_VALUE_BYTES
            count = max(1, min(count, MAX_MESSAGE_READINGS))
            row_ranges: Iterable[range] = map(itemgetter(1), runs)
            if sensor.interval_seconds > 1:
                row_ranges = self._join_runs(row_ranges, count)
            for rows in row_ranges:
                for index in rows[::count]:
                    yield sensor, *self._encode_rows(sensor, index, min(rows.stop, index + count))

    def _join_runs(self, runs: Iterable[range], max_count: int) -> Iterator[range]:
        """Omit the runs without a sample, except the short ones between two like samples."""
        joined = range(0)
        for rows in (each for each in runs if not self._is_gap[each.start]):
            first, last = joined.start, rows.start
            if (
                joined
                and 0 < last - joined.stop <= _MAX_GAP_SECONDS
                and rows.stop - first <= max_count
                and self._seconds[last] - self._seconds[first] == last - first
                and self._is_invalid[first] == self._is_invalid[last]
                and self._time_errors[first] == self._time_errors[last]
                and not (math.isnan(self._values[first]) or math.isnan(self._values[last]))
            ):
                joined = range(first, rows.stop)
                continue
            yield joined
            joined = rows
        yield joined

    def _split_rows(
        self, installations: Sequence[SensorInfo], first_second: int
    ) -> Iterator[tuple[SensorInfo, range]]:
        """Yield the runs from `first_second` on, each with the installation of its time."""
        ends = [*(get_installed_range(each)[0] for each in installations[1:]), MAX_SECOND]
        for start, end in self.row_ranges[installations[0].sensor_id]:
            offset = int(self._seconds[start]) - start
            row = max(start, first_second - offset)
            while row < end:
                index = bisect_right(ends, row + offset)
                rows = range(row, min(end, ends[index] - offset))
                yield installations[index], rows
                row = rows.stop

    def _encode_rows(self, sensor: SensorInfo, start: int, end: int) -> tuple[bytes, range]:
        values = self._values[start:end]
        second, elements = int(self._seconds[start]), values.tolist()
        for offset in np.flatnonzero(np.isinf(values)):
            elements[offset] = convert_to_json_float(values[offset])
        state, is_invalid = self._states[start].as_py(), bool(self._is_invalid[start])
        payload = _build_payload(
            sensor, convert_to_datetime(second), state, elements, is_invalid=is_invalid
        )
        if sensor.formulas and state in ("ok", "uncertain"):
            payload["error_bound"] = float(np.fmax.reduce(self._bounds[start:end]))
        if time_error := self._time_errors[start]:
            payload["time_error_seconds"] = convert_to_json_float(float(time_error))
        return msgspec.json.encode(payload), range(second, second + len(elements))
