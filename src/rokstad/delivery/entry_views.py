"""The bodies of the routes of loaded and manual readings, shared by the server and the client."""

from dataclasses import dataclass, field
from datetime import datetime

import msgspec
import numpy as np
import pyarrow as pa

from rokstad.arrays import FloatArray, IntArray
from rokstad.delivery.views import JsonFloat
from rokstad.errors import DECODE_ERRORS, ConflictError, InvalidInputError
from rokstad.series.entries import EntryState, LoadKind

BATCH_PATH = "/api/v1/loads/batches"
# With these, a batch is under the size limit of a body even if it does not compress.
MAX_BATCH_ROWS = 196_608
MAX_BATCH_SENSORS = 1024
# The keys of the parts of this many rows fit into the body that commits them.
MAX_LOAD_ROWS = 1_000_000_000

_CODEC = pa.Codec("zstd", 1)

# A sensor's id, Unix seconds and values.
SensorReadings = tuple[str, IntArray, FloatArray]


@dataclass(slots=True)
class ConflictView:
    """A reading whose time has another stored value."""

    sensor_id: str
    timestamp: datetime
    stored_value: JsonFloat | None
    value: JsonFloat | None


@dataclass(slots=True)
class WriteResult:
    """The outcome of a write. `is_stored` is false if it has changed nothing.

    `conflict_count` is the number of stored values that differ, which a correction replaces.
    `conflicts` has the first of them. `skipped_count` of the unchanged readings repeat a corrected
    or withdrawn value, which only a correction restores.
    """

    load_id: str = ""
    row_count: int = 0
    new_count: int = 0
    unchanged_count: int = 0
    conflict_count: int = 0
    conflicts: list[ConflictView] = field(default_factory=list)
    is_stored: bool = False
    skipped_count: int = 0


@dataclass(slots=True)
class LoadView:
    """One write. Its readings are within `[start, end)`."""

    load_id: str
    kind: LoadKind
    user: str
    recorded_at: datetime
    reason: str
    source: str
    sensor_count: int
    row_count: int
    start: datetime
    end: datetime
    is_withdrawn: bool
    withdrawn_load_id: str | None


@dataclass(slots=True)
class LoadList:
    """Body of /loads, newest first."""

    loads: list[LoadView]


@dataclass(slots=True)
class EntryView:
    """A value that was entered for a time, and the write that did so."""

    timestamp: datetime
    value: JsonFloat | None
    state: EntryState
    load_id: str
    user: str
    recorded_at: datetime
    reason: str


@dataclass(slots=True)
class EntryList:
    """Body of /entries, newest first."""

    entries: list[EntryView]


class _Batch(msgspec.Struct, array_like=True):
    """`data` is zstd of the int64 steps between the seconds, and then of the float64 values."""

    sensor_ids: list[str]
    row_counts: list[int]
    data: bytes


def refuse_conflicts(comparison: WriteResult, remedy: str = "correct=True and a reason") -> None:
    """Raise `ConflictError` if a reading differs from the stored one."""
    for first in comparison.conflicts[:1]:
        raise ConflictError(
            f"{comparison.conflict_count:,} value(s) differ from stored ones, so nothing was "
            f"stored: sensor {first.sensor_id!r} has {first.stored_value} at "
            f"{first.timestamp:%Y-%m-%dT%H:%M:%SZ}, got {first.value}; "
            f"to replace them, pass {remedy}"
        )


def validate_row_count(row_count: int) -> None:
    """Raise `InvalidInputError` if one load cannot have `row_count` readings."""
    if row_count > MAX_LOAD_ROWS:
        raise InvalidInputError(
            f"a load has at most {MAX_LOAD_ROWS:,} readings, got {row_count:,} or more; load some "
            "of the files, or a range of time"
        )


def encode_batch(series: list[SensorReadings]) -> bytes:
    """Return the body of `BATCH_PATH`."""
    sensor_ids, seconds, values = zip(*series, strict=True)
    steps = np.diff(np.concatenate(seconds), prepend=0)
    words = np.concatenate([steps, *(each.view(np.int64) for each in values)])
    data = _CODEC.compress(words, asbytes=True)
    return msgspec.msgpack.encode(_Batch(list(sensor_ids), list(map(len, seconds)), data))


def decode_batch(body: bytes) -> pa.Table:
    """Return the columns `sensor_id`, `timestamp` in Unix seconds, and `value`."""
    try:
        batch = msgspec.msgpack.decode(body, type=_Batch)
        row_count = sum(batch.row_counts)
        if not (0 < row_count <= MAX_BATCH_ROWS and min(batch.row_counts) >= 0):
            raise ValueError(f"it must have 1 to {MAX_BATCH_ROWS} rows, got {row_count}")
        words = np.frombuffer(_CODEC.decompress(batch.data, 16 * row_count), np.int64)
        sensor_ids = pa.array(batch.sensor_ids, pa.string()).dictionary_encode()
        indices = sensor_ids.indices.to_numpy().repeat(batch.row_counts)
    except (*DECODE_ERRORS, ValueError, OSError, OverflowError) as error:
        raise InvalidInputError(f"the body is not a batch of readings: {error}") from None
    return pa.table(
        {
            "sensor_id": pa.DictionaryArray.from_arrays(indices, sensor_ids.dictionary),
            "timestamp": words[:row_count].cumsum(),
            "value": words[row_count:].view(np.float64),
        }
    )
