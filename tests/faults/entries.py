"""Writes and queries of sensors without a radio, through every node while the faults run."""

import contextlib
import random
import time

import pyarrow as pa

from rokstad.protocol.seconds import format_time
from tests.faults.api import QUERY_TIMEOUT_SECONDS, REQUEST_ERRORS, Api
from tests.support.entry_history import EntryHistory, EntryRead

# By sensor id, its dam.
MANUAL_SENSORS = {"manual/0": "upper", "manual/1": "lower"}


def send_random_request(api: Api, node: str, history: EntryHistory, rng: random.Random) -> None:
    """Record a write or a query. A write that fails stays in `history`, as unconfirmed."""
    with contextlib.suppress(*REQUEST_ERRORS):
        if rng.random() < 0.5:
            query_entries(api, node, history, rng.choice(list(MANUAL_SENSORS)))
        else:
            _write_entries(api, node, history, rng)


def query_entries(api: Api, node: str, history: EntryHistory, sensor_id: str) -> EntryRead:
    started_at, table = time.monotonic(), api.read_table(node, {"sensor": [sensor_id]})
    seconds = table["timestamp"].cast(pa.int64()).to_numpy() // 1_000_000
    read = EntryRead(sensor_id, started_at, time.monotonic(), seconds, table["value"].to_numpy())
    history.reads.append(read)
    return read


def _write_entries(api: Api, node: str, history: EntryHistory, rng: random.Random) -> None:
    write = history.begin_write(list(MANUAL_SENSORS), rng, time.monotonic())
    sensor_id, seconds = write.slot.sensor_id, write.slot.seconds.tolist()
    if write.kind == "withdrawal":
        route, start, end = "entries/withdrawals", seconds[0], seconds[-1] + 1
        body = {"sensor": sensor_id, "start": format_time(start), "end": format_time(end)}
    else:
        rows = zip(seconds, write.slot.list_values(write.number).tolist(), strict=True)
        readings = [
            {"sensor_id": sensor_id, "timestamp": format_time(second), "value": value}
            for second, value in rows
        ]
        route, body = "entries", {"readings": readings, "correct": write.kind == "correction"}
    with api.open_response(
        node,
        route,
        body | {"reason": "a fault run"},
        timeout=QUERY_TIMEOUT_SECONDS,
        may_conflict=write.kind == "load",
    ) as response:
        if response.status == 409:
            write.is_refused = True
        else:
            write.confirmed_at = time.monotonic()
