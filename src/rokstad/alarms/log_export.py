"""The log as CSV, with alarm events and operators' actions in one table."""

from operator import itemgetter
from typing import Any

import msgspec
import pyarrow as pa

from rokstad.alarms.views import ActionView, EventList, EventView
from rokstad.delivery.formats import CsvEncoder

LOG_SCHEMA = pa.schema(
    dict.fromkeys(("recorded_at", "sampled_at"), pa.timestamp("s", "UTC"))
    | dict.fromkeys(("type", "user", "comment", "message", "dam", "link", "kind"), pa.string())
    | dict.fromkeys(("sensor_id", "severity", "condition", "rule"), pa.string())
    | dict.fromkeys(("value", "limit"), pa.float64())
    | dict.fromkeys(("unit", "old", "new", "alarm_id", "id"), pa.string())
    | {"shelf_seconds": pa.int64()}
)
_COLUMNS = LOG_SCHEMA.names


def format_log_page(page: EventList, encoder: CsvEncoder) -> bytes:
    """Return the lines of `page`, newest first. `encoder` must have `LOG_SCHEMA`."""
    rows = [*map(_list_event_fields, page.events), *map(_list_action_fields, page.actions)]
    rows.sort(key=itemgetter("recorded_at"), reverse=True)
    columns = []
    for field in LOG_SCHEMA:
        values = [row[field.name] for row in rows]
        if field.type == pa.float64():
            values = [each and float(each) for each in values]
        elif field.type == pa.string():
            values = [each or "" for each in values]
        columns.append(pa.array(values, field.type))
    return b"".join(encoder.encode_batch(pa.record_batch(columns, LOG_SCHEMA)))


def _list_event_fields(event: EventView) -> dict[str, Any]:
    alarm = event.alarm
    fields = {name: getattr(event, name, getattr(alarm, name, None)) for name in _COLUMNS}
    return fields | {"alarm_id": alarm.id, "dam": ", ".join(alarm.dams)}


def _list_action_fields(action: ActionView) -> dict[str, Any]:
    fields = {name: getattr(action, name, None) for name in _COLUMNS}
    for name in ("old", "new"):
        fields[name] = None if fields[name] is None else msgspec.json.encode(fields[name]).decode()
    return fields | {"sensor_id": action.sensor}
