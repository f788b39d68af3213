"""Arrow schemas of the JSON responses that the client returns as tables."""

from collections.abc import Sequence

import pyarrow as pa

from rokstad.delivery.schemas import TIMESTAMP_TYPE

SENSOR_SCHEMA = pa.schema(
    {
        "sensor_id": pa.string(),
        "dam": pa.string(),
        "link": pa.string(),
        "kind": pa.string(),
        "position": pa.list_(pa.float64()),
        "unit": pa.string(),
        "description": pa.string(),
        "retired_at": TIMESTAMP_TYPE,
        "mode": pa.string(),
        "rate_version": pa.string(),
        "series_start": TIMESTAMP_TYPE,
        "age": pa.int64(),
        "is_drifting": pa.bool_(),
        "drift_score": pa.float64(),
        "error_bound": pa.float64(),
        "interval_seconds": pa.int64(),
        "valid_min": pa.float64(),
        "valid_max": pa.float64(),
        "attributes": pa.map_(pa.string(), pa.string()),
        "is_stale": pa.bool_(),
        "loss": pa.float64(),
        "retries_per_block": pa.float64(),
        "airtime_share": pa.float64(),
        "is_weak": pa.bool_(),
        "formula": pa.string(),
    }
)
LATEST_SCHEMA = pa.schema(
    {
        "sensor_id": pa.string(),
        "timestamp": TIMESTAMP_TYPE,
        "value": pa.float64(),
        "state": pa.string(),
        "age": pa.int64(),
        "is_stale": pa.bool_(),
        "is_invalid": pa.bool_(),
        "error_bound": pa.float64(),
        "time_error_seconds": pa.float64(),
    }
)
GAP_SCHEMA = pa.schema(
    {
        "sensor_id": pa.string(),
        "link": pa.string(),
        "start": TIMESTAMP_TYPE,
        "end": TIMESTAMP_TYPE,
        "state": pa.string(),
    }
)
EXTREMES_SCHEMA = pa.schema(
    dict.fromkeys(("sensor_id", "dam", "link", "kind", "unit", "state"), pa.string())
    | dict.fromkeys(("start", "end", "baseline_at", "last_at"), TIMESTAMP_TYPE)
    | dict.fromkeys(("min", "max", "baseline", "last", "excursion", "change"), pa.float64())
    | dict.fromkeys(("pending_seconds", "lost_seconds"), pa.int64())
    | {"error_bound": pa.float64(), "position": pa.list_(pa.float64())}
    | {"time_error_seconds": pa.float64()}
)
DEPARTURE_SCHEMA = pa.schema(
    {
        "sensor_id": pa.string(),
        "dam": pa.string(),
        "link": pa.string(),
        "since": TIMESTAMP_TYPE,
        "is_link_wide": pa.bool_(),
        "residual": pa.float64(),
        "unit": pa.string(),
    }
)
DRIFT_POINT_SCHEMA = pa.schema(
    {"timestamp": TIMESTAMP_TYPE}
    | dict.fromkeys(("measured", "expected", "residual", "tolerance"), pa.float64())
)


def build_table(rows: Sequence[object], schema: pa.Schema) -> pa.Table:
    """Return a table of the attributes of `rows` that `schema` names."""
    columns = []
    for field in schema:
        values = [getattr(row, field.name) for row in rows]
        if pa.types.is_floating(field.type):  # JSON has the infinities as strings.
            values = [None if value is None else float(value) for value in values]
        columns.append(values)
    return pa.table(columns, schema=schema)
