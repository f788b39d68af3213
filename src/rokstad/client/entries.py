"""The client's methods for loaded and manual readings. All of them are safe to repeat."""

import math
import time
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import cycle
from typing import Any, TypeVar

import httpx
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.client.arguments import Names, Time, build_parameters, convert_scalar
from rokstad.client.failover import NodePool
from rokstad.delivery import entry_views as views
from rokstad.delivery.entry_views import SensorReadings, WriteResult
from rokstad.delivery.times import format_time
from rokstad.errors import InvalidInputError
from rokstad.series.entries import MAX_LISTED_CONFLICTS, StagedPart

_Body = TypeVar("_Body")

_CONCURRENT_BATCHES = 6
# A commit compares a whole load with the stored readings. Probes detect a silent node sooner.
_TIMEOUT_SECONDS = 900.0
# Smaller numbers are more often dates than the Unix seconds of 1967 to 1973.
_MIN_UNIX_SECONDS = 100_000_000
_COLUMN_NAMES = ("sensor_id", "timestamp", "value")


class EntryMethods:
    """A part of `Client`. With `correct` and a `reason`, a write replaces values that differ."""

    _nodes: NodePool

    def add_reading(
        self,
        sensor: str,
        value: float,
        *,
        timestamp: Time = None,
        correct: bool = False,
        reason: str = "",
        dry_run: bool = False,
    ) -> WriteResult:
        """Store one exact reading, by default at the present second."""
        number = convert_scalar(value)
        if (
            isinstance(number, bool)
            or not isinstance(number, int | float)
            or not math.isfinite(number)
        ):
            raise InvalidInputError(f"value must be a finite number, got {value!r}")
        instant = format_time(int(time.time())) if timestamp is None else timestamp
        parameters = build_parameters({"sensor": sensor}, instant)
        reading = {"sensor_id": parameters["sensor"][0], "timestamp": parameters["start"]}
        body = {"readings": [reading | {"value": number}], "dry_run": dry_run}
        body |= {"correct": correct, "reason": reason}
        return _exchange(self._nodes, "POST", "/api/v1/entries", WriteResult, json=body)

    def load_readings(
        self,
        readings: Any,
        *,
        correct: bool = False,
        reason: str = "",
        source: str = "",
        dry_run: bool = False,
    ) -> WriteResult:
        """Store a table or data frame with `sensor_id`, `timestamp` and `value`, or none of it.

        A row whose value is null or NaN is skipped. A time with no zone is UTC.
        """
        series = list(_split_table(readings))
        # A load that is refused when it commits would leave its batches on the disks.
        comparison = self.compare_series(series, correct=correct)
        if dry_run or not comparison.row_count:
            return comparison
        if not correct:
            views.refuse_conflicts(comparison)
        return self.load_series(series, correct=correct, reason=reason, source=source)

    def load_series(
        self,
        series: Iterable[SensorReadings],
        *,
        correct: bool = False,
        reason: str = "",
        source: str = "",
    ) -> WriteResult:
        """Like `load_readings`, for more than fits in memory.

        `series` yields a sensor's id, int64 Unix seconds and float64 values, with all of a sensor's
        items together.
        """
        if correct and not reason.strip():
            raise InvalidInputError("a correction needs a reason")
        keys = defaultdict(list)
        for staged_parts in self._send_batches(series, list[StagedPart]):
            for part in staged_parts:
                keys[part.link].append(part.key)
        if not keys:
            return WriteResult()
        parts = [(link, " ".join(each)) for link, each in keys.items()]
        body = {"parts": parts, "correct": correct, "reason": reason, "source": source}
        return _exchange(self._nodes, "POST", "/api/v1/loads", WriteResult, json=body)

    def compare_series(
        self, series: Iterable[SensorReadings], *, correct: bool = False
    ) -> WriteResult:
        """Return how the argument of `load_series` compares with the stored readings."""
        total = WriteResult()
        for result in self._send_batches(series, WriteResult, dry_run=True, correct=correct):
            total.row_count += result.row_count
            total.new_count += result.new_count
            total.unchanged_count += result.unchanged_count
            total.skipped_count += result.skipped_count
            total.conflict_count += result.conflict_count
            total.conflicts = (total.conflicts + result.conflicts)[:MAX_LISTED_CONFLICTS]
        return total

    def get_loads(self, *, sensor: Names = None, limit: int = 1000) -> list[views.LoadView]:
        """Return the newest loads, manual entries, corrections and withdrawals."""
        parameters = build_parameters({"sensor": sensor}) | {"limit": limit}
        return _exchange(
            self._nodes, "GET", "/api/v1/loads", views.LoadList, params=parameters
        ).loads

    def withdraw_load(self, load_id: str, *, reason: str) -> WriteResult:
        """Take the readings of a load out of the series."""
        body = {"load_id": load_id, "reason": reason}
        return _exchange(self._nodes, "POST", "/api/v1/loads/withdrawals", WriteResult, json=body)

    def get_entries(
        self, sensor: str, *, start: Time = None, end: Time = None, limit: int = 1000
    ) -> list[views.EntryView]:
        """Return a sensor's newest entered values, also the corrected and withdrawn ones."""
        parameters = build_parameters({"sensor": sensor}, start, end) | {"limit": limit}
        return _exchange(
            self._nodes, "GET", "/api/v1/entries", views.EntryList, params=parameters
        ).entries

    def withdraw_entries(self, sensor: str, *, start: Time, end: Time, reason: str) -> WriteResult:
        """Take a sensor's entered readings in `[start, end)` out of its series."""
        body = build_parameters({"sensor": sensor}, start, end)
        body |= {"sensor": body["sensor"][0], "reason": reason}
        return _exchange(self._nodes, "POST", "/api/v1/entries/withdrawals", WriteResult, json=body)

    def _send_batches(
        self, series: Iterable[SensorReadings], body_type: type[_Body], **parameters: bool
    ) -> Iterator[_Body]:
        def send_batch(nodes: NodePool, batch: list[SensorReadings]) -> _Body:
            arguments = {"params": parameters, "content": views.encode_batch(batch)}
            return _exchange(nodes, "POST", views.BATCH_PATH, body_type, **arguments)

        # The node that receives a batch encodes it, so they take turns.
        pools = cycle(map(self._nodes.create_sibling, range(_CONCURRENT_BATCHES)))
        pending = deque[Future[_Body]]()
        with ThreadPoolExecutor(_CONCURRENT_BATCHES) as executor:
            for batch in _cut_batches(series):
                if len(pending) == _CONCURRENT_BATCHES:
                    yield pending.popleft().result()
                pending.append(executor.submit(send_batch, next(pools), batch))
            yield from (future.result() for future in pending)


def _exchange(
    nodes: NodePool, method: str, path: str, body_type: type[_Body], **arguments: Any
) -> _Body:
    def parse_response(response: httpx.Response) -> Iterator[_Body]:
        yield msgspec.json.decode(response.read(), type=body_type)

    [body] = nodes.iterate_response(
        method, path, parse_response, timeout_seconds=_TIMEOUT_SECONDS, **arguments
    )
    return body


def _cut_batches(series: Iterable[SensorReadings]) -> Iterator[list[SensorReadings]]:
    """Yield batches that depend on the rows alone, so that a repeated load has the same id."""
    batch: list[SensorReadings] = []
    sensor_ids, row_count, total_count = set[str](), 0, 0
    for sensor_id, seconds, values in series:
        if seconds.dtype != np.int64 or values.dtype != np.float64 or len(seconds) != len(values):
            raise InvalidInputError(
                f"the seconds and values of {sensor_id!r} must be int64 and float64 of one length, "
                f"got {seconds.dtype}{seconds.shape} and {values.dtype}{values.shape}"
            )
        views.validate_row_count(total_count := total_count + len(seconds))
        start = 0
        while start < len(seconds):
            sensor_ids.add(sensor_id)
            if row_count == views.MAX_BATCH_ROWS or len(sensor_ids) > views.MAX_BATCH_SENSORS:
                yield batch
                batch, sensor_ids, row_count = [], {sensor_id}, 0
            end = min(start + views.MAX_BATCH_ROWS - row_count, len(seconds))
            batch.append((sensor_id, seconds[start:end], values[start:end]))
            row_count, start = row_count + end - start, end
    if batch:
        yield batch


def _split_table(readings: Any) -> Iterator[SensorReadings]:
    table = _convert_table(readings).sort_by([("sensor_id", "ascending"), ("second", "ascending")])
    runs = pc.run_end_encode(table["sensor_id"].combine_chunks())
    seconds, values, start = table["second"].to_numpy(), table["value"].to_numpy(), 0
    for sensor_id, end in zip(runs.values.to_pylist(), runs.run_ends.to_pylist(), strict=True):
        yield sensor_id, seconds[start:end], values[start:end]
        start = end


def _convert_table(readings: Any) -> pa.Table:
    """Return the rows that have a value, with their times in Unix seconds."""
    try:
        sensor_ids, times, values = pa.table(readings).select(_COLUMN_NAMES).columns
        if pa.types.is_floating(sensor_ids.type):
            raise ValueError(f"sensor_id must be text, got {sensor_ids.type}")
        if times.type in (pa.large_string(), pa.string_view()):
            times = times.cast(pa.string())
        columns = [sensor_ids.cast(pa.large_string()), times, values.cast(pa.float64())]
        has_value = pc.invert(pc.is_nan(columns[2]))
        sensor_ids, times, values = (column.filter(has_value) for column in columns)
        if sensor_ids.null_count or times.null_count:
            raise ValueError("each value needs a sensor_id and a timestamp")
        zone = None
        if pa.types.is_timestamp(times.type):
            zone = times.type.tz
        elif times.type == pa.string():
            has_zone = pc.any(pc.match_substring_regex(times, "[T ].*[Z+-]")).as_py()
            times = times.cast(pa.timestamp("us", zone := "UTC" if has_zone else None))
        elif not pa.types.is_date(times.type):
            times = times.cast(pa.int64())
            if len(times) and pc.max(pc.abs(times)).as_py() < _MIN_UNIX_SECONDS:
                raise ValueError(
                    f"{times[0]} may be a year, YYYYMMDD or a spreadsheet's date; convert the "
                    "column to a type of dates or times"
                )
        seconds = times.cast(pa.timestamp("s", zone)).cast(pa.int64())
        return pa.table({"sensor_id": sensor_ids, "second": seconds, "value": values})
    except (pa.ArrowException, KeyError, TypeError, ValueError) as error:
        raise InvalidInputError(
            "readings must be a table with sensor_id, timestamp in whole seconds, and value: "
            f"{error}"
        ) from error
