"""What programs read from a cluster, and the differences that would break them."""

import json
import time
from collections.abc import Iterator
from contextlib import closing

import pyarrow as pa
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.upgrade.site import Site
from rokstad.client.failover import NodePool, ResponseFile
from rokstad.client.settings import load_client_settings
from rokstad.delivery.schemas import CHECKPOINT_KEY

# Routes whose responses an upgrade must not change, apart from new fields.
_STORED_PATHS = ("tokens", "alarms/rules", "alarms/channels", "mqtt")
# Routes whose values depend on the time, and whose fields must remain.
_LIVE_PATHS = ("sensors", "latest", "gaps", "links", "cluster", "alarms", "alarms/events")
# A stream that delivers no row for this long has reached its end.
_IDLE_SECONDS = 5


def list_rows(table: pa.Table | pa.RecordBatch) -> list[list]:
    """Return the rows of `table` as `[sensor_id, second, value, state]`."""
    seconds = table["timestamp"].cast(pa.timestamp("s", "UTC")).cast(pa.int64())
    columns = table["sensor_id"], seconds, table["value"], table["state"]
    return [list(row) for row in zip(*(column.to_pylist() for column in columns), strict=True)]


def read_rows(site: Site, **selectors: object) -> list[list]:
    with site.create_client() as client:
        body = client.send_request("GET", "/api/v1/readings", selectors | {"format": "arrow"})
    return list_rows(pa.ipc.open_stream(body.content).read_all())


def read_stream(site: Site, cursor: str | None) -> tuple[list[list], str]:
    """Return the rows after `cursor`, and the cursor at which the stream is idle.

    The request omits `compression`, which `Client` sends and the old releases refuse.
    """

    def parse_response(response):
        return pa.ipc.open_stream(ResponseFile(response)).iter_batches_with_custom_metadata()

    settings = load_client_settings(site.cluster_directory)
    body = {"format": "arrow", "cursor": cursor}
    rows, deadline = [], time.monotonic() + _IDLE_SECONDS
    with closing(NodePool(settings.urls, settings.token, settings.ca_file, 30)) as nodes:
        batches = nodes.iterate_response(
            "POST", "/api/v1/stream", parse_response, json=body, timeout_seconds=20
        )
        for batch, metadata in batches:
            rows += list_rows(batch)
            # A repeated request resumes from here.
            body["cursor"] = json.loads(metadata[CHECKPOINT_KEY])["cursor"]
            if batch.num_rows:
                deadline = time.monotonic() + _IDLE_SECONDS
            elif time.monotonic() > deadline:
                break
    return rows, body["cursor"]


def take_snapshot(site: Site) -> dict:
    """Return the readings, the responses by path, and the names of routes, fields and metrics."""
    responses = {path: site.call_api("GET", path) for path in (*_STORED_PATHS, *_LIVE_PATHS)}
    with site.create_client() as client:
        schema = client.send_request("GET", "/openapi.json").json()
    names = {
        f"{method.upper()} {path} {parameter['name']}"
        for path, operations in schema["paths"].items()
        for method, operation in operations.items()
        for parameter in [{"name": ""}, *operation.get("parameters", ())]
    }
    for text in site.read_metrics():
        for family in text_string_to_metric_families(text):
            if family.name.startswith("rokstad_"):
                names.add(f"{family.type} {family.name}")
                names.update(f"{each.name} {sorted(each.labels)}" for each in family.samples)
    names.update(_iterate_field_names(responses, ""))
    intervals = site.call_api("GET", "readings?sensor=måler-1&step=300")["readings"]
    return {
        "responses": responses,
        "names": sorted(names),
        "rows": read_rows(site),
        "aggregates": [[row[name] for name in ("min", "mean", "max")] for row in intervals],
    }


def list_changed_settings(old: dict, new: dict) -> list[str]:
    expected = {path: old["responses"][path] for path in _STORED_PATHS}
    return list(iterate_changes(expected, new["responses"], ""))


def iterate_changes(old: object, new: object, path: str) -> Iterator[str]:
    """Yield each value of `old` that `new` lacks or has changed. Items are matched by their key."""
    if isinstance(old, list) and isinstance(new, list) and old and isinstance(old[0], dict):
        old, new = _index_rows(old), _index_rows(new)
    if isinstance(old, dict) and isinstance(new, dict):
        for name, value in old.items():
            yield from iterate_changes(value, new.get(name, "absent"), f"{path}/{name}")
    elif old != new:
        yield f"{path}: {old!r} -> {new!r}"


def _index_rows(rows: list[dict]) -> dict:
    return {row.get("id") or row.get("name", index): row for index, row in enumerate(rows)}


def _iterate_field_names(value: object, path: str) -> Iterator[str]:
    if isinstance(value, list):
        for item in value:
            yield from _iterate_field_names(item, path)
    elif isinstance(value, dict) and not path.endswith("counts"):
        for name, item in value.items():
            yield f"{path}/{name}"
            yield from _iterate_field_names(item, f"{path}/{name}")
