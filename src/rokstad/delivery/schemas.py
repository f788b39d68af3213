"""Arrow schemas of query results and streams."""

from collections.abc import Collection
from typing import Literal, get_args

import pyarrow as pa

State = Literal["ok", "no_reading", "undecoded", "lost"]
OptionalColumn = Literal["is_invalid", "error_bound", "flag", "note"]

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

_TEXT_TYPE = pa.dictionary(pa.int32(), pa.string())
_KEY_FIELDS = [("sensor_id", _TEXT_TYPE), ("timestamp", TIMESTAMP_TYPE)]
_OPTIONAL_TYPES: dict[OptionalColumn, pa.DataType] = {
    "is_invalid": pa.bool_(),
    "error_bound": pa.float64(),
    "flag": _TEXT_TYPE,
    "note": _TEXT_TYPE,
}

READING_SCHEMA = pa.schema(
    [*_KEY_FIELDS, ("value", pa.float64()), ("state", pa.dictionary(pa.int8(), pa.string()))]
)
INTERVAL_SCHEMA = pa.schema(
    [
        *_KEY_FIELDS,
        *((name, pa.float64()) for name in ("min", "mean", "max")),
        *((f"{name}_count", pa.int64()) for name in (*STATES, "invalid")),
    ]
)


def get_stream_schema(columns: Collection[OptionalColumn] = ()) -> pa.Schema:
    """Return the schema of readings that also have the optional `columns`."""
    optional_fields = [field for field in _OPTIONAL_TYPES.items() if field[0] in columns]
    return pa.schema([*READING_SCHEMA, *optional_fields])


def get_result_schema(step: object, columns: Collection[OptionalColumn] = ()) -> pa.Schema:
    """Return the schema of a query with the parameters `step` and `column`."""
    return get_stream_schema(["is_invalid", *columns]) if step is None else INTERVAL_SCHEMA


def decode_dictionaries(table: pa.Table) -> pa.Table:
    """Return `table` with plain string columns, which Arrow can sort, group and join."""
    fields = [
        field.with_type(pa.string()) if pa.types.is_dictionary(field.type) else field
        for field in table.schema
    ]
    return table.cast(pa.schema(fields))
