"""Topics and payloads of the MQTT feed."""

import string
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from urllib.parse import quote

import msgspec
import numpy as np
import pyarrow as pa

from rokstad.delivery.schemas import get_stream_schema
from rokstad.delivery.times import MAX_SECOND, convert_to_datetime
from rokstad.delivery.views import convert_to_json_float
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MICROSECONDS
from rokstad.series.register import get_installed_range

PAYLOAD_VERSION = 1
MAX_MESSAGE_READINGS = 600
# The columns that `PayloadEncoder` reads.
FEED_SCHEMA = get_stream_schema(["is_invalid"])

# An upper bound for a value with its comma.
_MAX_VALUE_BYTES = 25
# An upper bound for a payload without its id, unit and values.
_MAX_FIXED_BYTES = 120
_SAFE_PUNCTUATION = "".join(set(string.punctuation) - set("/+#%"))


def format_topic(prefix: str, sensor: SensorInfo) -> str:
    """Return PREFIX/DAM/SENSOR. Percent-encoding keeps each name within one topic level."""
    levels = (quote(name, safe=_SAFE_PUNCTUATION) for name in (sensor.dam, sensor.sensor_id))
    return "/".join((prefix, *levels))


class PayloadEncoder:
    """Splits a batch into runs of consecutive seconds of one sensor, state and validity."""

    def __init__(self, readings: pa.RecordBatch) -> None:
        sensor_ids, self._states = readings["sensor_id"], readings["state"]
        self._seconds = readings["timestamp"].cast(pa.int64()).to_numpy() // MICROSECONDS
        self._values = readings["value"].to_numpy(zero_copy_only=False)
        self._is_invalid = readings["is_invalid"].to_numpy(zero_copy_only=False)
        is_boundary = np.ones(readings.num_rows + 1, np.bool_)
        is_boundary[1:-1] = (np.diff(self._seconds) != 1) | np.diff(self._is_invalid)
        for column in (sensor_ids, self._states):
            is_boundary[1:-1] |= np.diff(column.indices.to_numpy()) != 0
        self.row_ranges: dict[str, list[tuple[int, int]]] = defaultdict(list)
        for start, end in pairwise(np.flatnonzero(is_boundary).tolist()):
            self.row_ranges[sensor_ids[start].as_py()].append((start, end))

    def split_rows(
        self, installations: Sequence[SensorInfo], first_second: int
    ) -> Iterator[tuple[SensorInfo, range]]:
        """Yield a sensor's runs from `first_second` on, each with the installation of its time.

        `installations` are all of that sensor, in time order.
        """
        ends = [*(get_installed_range(each)[0] for each in installations[1:]), MAX_SECOND]
        for start, end in self.row_ranges[installations[0].sensor_id]:
            offset = int(self._seconds[start]) - start
            row = max(start, first_second - offset)
            while row < end:
                index = bisect_right(ends, row + offset)
                rows = range(row, min(end, ends[index] - offset))
                yield installations[index], rows
                row = rows.stop

    def encode_payloads(
        self, sensor: SensorInfo, rows: range, max_bytes: int
    ) -> Iterator[tuple[bytes, range]]:
        """Yield the JSON payloads of a run in time order, each with its seconds."""
        header_bytes = _MAX_FIXED_BYTES + len(msgspec.json.encode((sensor.sensor_id, sensor.unit)))
        count = max(1, min((max_bytes - header_bytes) // _MAX_VALUE_BYTES, MAX_MESSAGE_READINGS))
        for index in rows[::count]:
            values = self._values[index : min(rows.stop, index + count)]
            second, elements = int(self._seconds[index]), values.tolist()
            for offset in np.flatnonzero(np.isinf(values)):
                elements[offset] = convert_to_json_float(values[offset])
            payload = {
                "version": PAYLOAD_VERSION,
                "sensor_id": sensor.sensor_id,
                "unit": sensor.unit,
                "start": convert_to_datetime(second),
                "state": self._states[index].as_py(),
                "is_invalid": bool(self._is_invalid[index]),
                "values": elements,
            }
            yield msgspec.json.encode(payload), range(second, second + len(elements))
