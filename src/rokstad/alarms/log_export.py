"""The log as CSV, with alarm events and operators' actions in one table."""

from operator import itemgetter
from typing import Any

import msgspec
import pyarrow as pa

from rokstad.alarms.views import ActionView, EventList, EventView
from rokstad.delivery.text import CsvDialect, format_csv_rows

_NUMBER_COLUMNS = ("value", "limit")
_COLUMNS = (
    *("recorded_at", "sampled_at", "type", "user", "comment", "message"),
    *("dam", "link", "kind", "sensor_id", "severity", "condition", "rule"),
    *(*_NUMBER_COLUMNS, "unit", "old", "new", "alarm_id", "id"),
)


def format_log_header(dialect: CsvDialect) -> bytes:
    """Return the first line of an export."""
    line = dialect.delimiter.join(_COLUMNS) + "\r\n"
    return line.encode("utf-8-sig" if dialect.is_for_spreadsheets else "utf-8")


def format_log_page(page: EventList, dialect: CsvDialect) -> bytes:
    """Return the lines of `page`, newest first."""
    rows = [*map(_list_event_fields, page.events), *map(_list_action_fields, page.actions)]
    rows.sort(key=itemgetter("recorded_at"), reverse=True)
    columns = {}
    for name in _COLUMNS:
        values = [row.get(name) for row in rows]
        if name in _NUMBER_COLUMNS:
            columns[name] = pa.array([each and float(each) for each in values], pa.float64())
        elif name.endswith("_at"):
            columns[name] = pa.array(values, pa.timestamp("s", "UTC"))
        else:
            columns[name] = pa.array([each or "" for each in values], pa.string())
    return b"".join(format_csv_rows(pa.record_batch(columns), dialect))


def _list_event_fields(event: EventView) -> dict[str, Any]:
    alarm = event.alarm
    fields = {name: getattr(event, name, getattr(alarm, name, None)) for name in _COLUMNS}
    return fields | {"alarm_id": alarm.id, "dam": ", ".join(alarm.dams)}


def _list_action_fields(action: ActionView) -> dict[str, Any]:
    fields = {name: getattr(action, name, None) for name in _COLUMNS}
    for name in ("old", "new"):
        fields[name] = None if fields[name] is None else msgspec.json.encode(fields[name]).decode()
    return fields | {"sensor_id": action.sensor}
