"""Arrow schemas of query results and streams."""

from collections.abc import Collection, Iterable
from typing import Literal, get_args

import numpy as np
import pyarrow as pa

State = Literal["ok", "no_reading", "undecoded", "lost", "uncertain", "invalid"]
OptionalColumn = Literal["is_invalid", "error_bound", "flag", "note", "time_error_seconds"]

STATES: tuple[State, ...] = get_args(State)
ROW_COUNT_HEADER = "Rokstad-Row-Count"
# The header that has a result's snapshot, unless that is too long for a header.
SNAPSHOT_HEADER = "Rokstad-Snapshot"
# The key of the snapshot in the schema metadata of an Arrow result.
SNAPSHOT_KEY = b"snapshot"
# The header that has the revision of the register to which a result belongs.
REVISION_HEADER = "Rokstad-Revision"
# The key of that revision in the schema metadata of an Arrow result.
REVISION_KEY = b"revision"
# The header that has the generation of the answering node's configuration.
GENERATION_HEADER = "Rokstad-Generation"
# The header that identifies the copies of one change.
IDEMPOTENCY_HEADER = "Idempotency-Key"
# The key of the JSON checkpoint in the custom metadata of each batch of an Arrow stream.
CHECKPOINT_KEY = b"checkpoint"
TIMESTAMP_TYPE = pa.timestamp("us", "UTC")

# A shorter column is decoded in less time than a comparison of its rows takes.
_MIN_SHARED_ROWS = 1000
_TEXT_TYPE = pa.dictionary(pa.int32(), pa.string())
_KEY_FIELDS = [("sensor_id", _TEXT_TYPE), ("timestamp", TIMESTAMP_TYPE)]
_OPTIONAL_TYPES: dict[OptionalColumn, pa.DataType] = {
    "is_invalid": pa.bool_(),
    "error_bound": pa.float64(),
    "flag": _TEXT_TYPE,
    "note": _TEXT_TYPE,
    "time_error_seconds": pa.float64(),
}

READING_SCHEMA = pa.schema(
    [*_KEY_FIELDS, ("value", pa.float64()), ("state", pa.dictionary(pa.int8(), pa.string()))]
)
INTERVAL_SCHEMA = pa.schema(
    [
        *_KEY_FIELDS,
        *((name, pa.float64()) for name in ("min", "mean", "max")),
        *((f"{name}_count", pa.int64()) for name in (*STATES[:4], "invalid", "uncertain")),
        ("time_error_seconds", pa.float64()),
    ]
)
# Without the columns on uncertain time, which an Arrow reader with a fixed schema would refuse.
SHORT_INTERVAL_SCHEMA = pa.schema(list(INTERVAL_SCHEMA)[:-2])


def get_stream_schema(columns: Collection[OptionalColumn] = ()) -> pa.Schema:
    """Return the schema of readings that also have the optional `columns`."""
    optional_fields = [field for field in _OPTIONAL_TYPES.items() if field[0] in columns]
    return pa.schema([*READING_SCHEMA, *optional_fields])


def get_result_schema(step: object, columns: Collection[OptionalColumn] = ()) -> pa.Schema:
    """Return the schema of a query with the parameters `step` and `column`."""
    return get_stream_schema(["is_invalid", *columns]) if step is None else INTERVAL_SCHEMA


def decode_dictionaries(batches: Iterable[pa.RecordBatch], schema: pa.Schema) -> pa.Table:
    """Return `batches` with plain string columns, which Arrow can sort, group and join.

    Columns that repeat one string share their memory, which halves that of a long series.
    """
    schema = pa.schema(
        field.with_type(pa.string()) if pa.types.is_dictionary(field.type) else field
        for field in schema
    )
    repetitions: dict[str, pa.Array] = {}

    def decode_column(column: pa.Array) -> pa.Array:
        if not pa.types.is_dictionary(column.type):
            return column
        if (
            len(column) < _MIN_SHARED_ROWS
            or (indices := np.asarray(column.indices)).min() < indices.max()
        ):
            return column.cast(pa.string())
        text = column[0].as_py()
        if len(repetitions.get(text, ())) < len(column):
            repetitions[text] = column.cast(pa.string())
        return repetitions[text][: len(column)]

    decoded = (pa.record_batch(list(map(decode_column, each.columns)), schema) for each in batches)
    return pa.Table.from_batches(decoded, schema)
