"""The HTTP API, the client and the export and tail commands, on one real node."""

import codecs
import contextlib
import csv
import io
import json
import re
import subprocess
from datetime import date, timedelta
from itertools import islice
from pathlib import Path
from zoneinfo import ZoneInfo

import httpx
import numpy as np
import pandas
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from fastapi import HTTPException

from rokstad.client.failover import ResponseFile
from rokstad.delivery.times import convert_to_datetime
from rokstad.errors import InvalidInputError
from rokstad.web.api import limits
from rokstad.web.api.admission import Admission
from rokstad.web.auth.authentication import PUBLIC_PATHS
from tests.support import preloaded
from tests.support.cluster import ROKSTAD, run_command, wait_until
from tests.support.delivery import list_rows, parse_document
from tests.support.preloaded import SHORT_SECONDS, SPECIAL_ID, SPECIAL_ROWS, START


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("api") / "cluster"
    with preloaded.start_preloaded_cluster(directory, node_count=1) as started:
        yield started


@pytest.fixture
def http(cluster):
    with preloaded.create_http_client(cluster) as connected:
        yield connected


@pytest.fixture
def client(cluster):
    with cluster.create_client() as connected:
        yield connected


@pytest.mark.parametrize("result_format", ["json", "csv", "arrow", "parquet"])
@pytest.mark.parametrize(("sensor", "rows"), [(SPECIAL_ID, SPECIAL_ROWS), ("silent", [])])
def test_every_format_carries_every_state(http, result_format, sensor, rows):
    parameters = {"sensor": sensor, "format": result_format, "dialect": "raw"}
    response = http.get("/api/v1/readings", params=parameters).raise_for_status()
    assert parse_document(response.content, result_format) == rows
    assert int(response.headers["Rokstad-Row-Count"]) == len(rows)


def test_range_and_step(client):
    table = client.read_readings(sensor="a", start=START + 30, end=START + 500, step=60)
    assert list_rows([table]) == [
        pytest.approx(("a", START, 30, 44.5, 59, 30, 0, 0, 0, 0), abs=0.05),
        pytest.approx(("a", START + 60, 60, 79.5, 99, 40, 0, 0, 0, 0), abs=0.05),
    ]
    assert client.read_readings(sensor="silent").num_rows == 0


@pytest.mark.parametrize("step", ["60s", "1m", "60000ms"])
def test_grafana_times_and_intervals(http, step):
    parameters = {"sensor": "a", "start": 1000 * START + 29_500, "end": START + 70, "step": step}
    for response in (
        http.get("/api/v1/readings", params=parameters),
        http.post("/api/v1/readings", json=parameters | {"sensor": ["a"]}),
    ):
        assert [row["ok_count"] for row in response.json()["readings"]] == [30, 10]


@pytest.mark.parametrize(
    "arguments",
    [
        {"start": np.int64(START), "step": np.int64(60), "sensor": np.array(["a"])},
        {"start": np.datetime64(START * 10**9, "ns"), "step": np.timedelta64(60 * 10**9, "ns")},
        {"start": pa.scalar(START, pa.timestamp("s", "UTC")), "sensor": pa.scalar("a")},
        {"start": date(2026, 1, 1), "step": timedelta(minutes=1), "sensor": pa.array(["a"])},
        {"start": pandas.Timestamp("2026-01-01T01:00+01:00"), "sensor": pandas.Series(["a"])},
        {"start": START - 0.5, "step": pandas.Timedelta("1min"), "sensor": polars.Series(["a"])},
        {"end": pa.scalar(date(2026, 1, 2)), "step": "1m", "sensor": pa.chunked_array([["a"]])},
        {"step": pa.scalar(60), "address": np.int32(0)},
    ],
)
def test_client_takes_the_values_of_data_frames(client, arguments):
    table = client.read_readings(**({"sensor": "a", "step": 60} | arguments))
    assert table["ok_count"].to_pylist() == [60, 40]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("start", np.datetime64("NaT", "s")),
        ("start", pandas.NaT),
        ("end", [1]),
        ("step", 1.5),
        ("step", np.timedelta64("NaT", "s")),
        ("sensor", [None]),
        ("sensor", pa.scalar(None, pa.string())),
    ],
)
def test_client_names_an_argument_that_is_no_value(client, name, value):
    with pytest.raises(InvalidInputError, match=f"^{name} must be"):
        client.read_readings(**{name: value})


def test_year_begins_at_local_midnight(client):
    table = client.read_readings(sensor="a", step="year", timezone=ZoneInfo("Europe/Oslo"))
    assert [(row[1], row[5]) for row in list_rows([table])] == [(START - 3600, SHORT_SECONDS)]


def test_post_combines_its_body_with_the_query_string(http):
    response = http.post("/api/v1/readings?link=special", json={"format": "arrow"})
    assert parse_document(response.content, "arrow") == SPECIAL_ROWS
    assert http.post("/api/v1/readings?links=special", json={}).status_code == 400


def test_latest_gaps_and_inventory(client):
    special, silent = client.get_latest(link="special").to_pylist()
    assert (special["timestamp"], special["value"]) == (convert_to_datetime(START + 4), -np.inf)
    assert silent["timestamp"] is None
    gaps = client.get_gaps().to_pylist()
    assert [(gap["start"].timestamp() - START, gap["state"]) for gap in gaps] == [
        (2, "lost"),
        (3, "undecoded"),
    ]
    assert client.get_sensors(dam="dam-link-000")["sensor_id"].to_pylist() == ["a", "b"]
    assert [link.sensor_count for link in client.get_links()] == [2, 1, 2]


def test_ndjson_stream_waits_at_the_undecoded_reading_and_resumes_there(http):
    def read_until_waiting(response):
        states = []
        for record in map(json.loads, response.iter_lines()):
            if "cursor" not in record:
                states.append(record["state"])
            elif record["waiting"]:
                return states, record

    with http.stream("GET", "/api/v1/stream", params={"link": "special"}) as response:
        states, checkpoint = read_until_waiting(response)
    assert states == ["ok", "no_reading", "lost"]
    assert checkpoint["waiting"] == [
        {"sensor_id": SPECIAL_ID, "timestamp": "2026-01-01T00:00:03Z", "state": "undecoded"}
    ]
    with http.stream("POST", "/api/v1/stream", json={"cursor": checkpoint["cursor"]}) as response:
        assert read_until_waiting(response) == ([], checkpoint)


def test_compressed_arrow_stream_has_the_same_rows_in_fewer_bytes(http):
    def read_first_rows(**parameters):
        parameters |= {"sensor": "a", "format": "arrow"}
        with http.stream("GET", "/api/v1/stream", params=parameters) as response:
            batch = next(each for each in pa.ipc.open_stream(ResponseFile(response)) if len(each))
            return batch, response.num_bytes_downloaded

    plain_batch, plain_bytes = read_first_rows()
    batch, byte_count = read_first_rows(compression="zstd")
    assert batch.equals(plain_batch)
    assert byte_count < plain_bytes


@pytest.mark.parametrize(
    ("query", "message"),
    [
        ("readings?sensor=z", "sensor 'z'"),
        ("readings?sensors=a", "sensors"),
        ("readings?step=0", "step"),
        ("readings?kind=z", "kind 'z'"),
        ("readings?state=good", "'good'"),
        ("readings?step=day&timezone=../x", "timezone"),
        ("readings?step=day&timezone=Europe", "timezone"),
        ("readings?step=60&timezone=UTC", "timezone needs"),
        ("readings?step=60&state=ok", "state"),
        ("readings?format=xml", "'xml'"),
        ("readings?start=soon", "'soon'"),
        ("readings?after_sensor=a", "after_time"),
        ("stream?cursor=1.abc", "cursor"),
        ("stream?link=z", "link 'z'"),
    ],
)
def test_invalid_request_names_its_parameter(http, query, message):
    response = http.get(f"/api/v1/{query}")
    assert response.status_code == 400
    assert message in response.json()["detail"]


@pytest.mark.parametrize("route", ["readings", "stream"])
@pytest.mark.parametrize("selector", ["sensor", "link", "dam", "kind"])
@pytest.mark.parametrize("value", [[], None])
def test_empty_selector_does_not_select_the_fleet(http, route, selector, value):
    response = http.post(f"/api/v1/{route}", json={selector: value})
    assert response.status_code == 400
    assert selector in response.json()["detail"]


def test_every_route_refuses_a_request_with_too_many_keys_or_values(http):
    many_keys = json.dumps({f"{index:x}": 0 for index in range(400_000)}, separators=(",", ":"))
    bodies = {
        many_keys.encode(): f"{limits.MAX_BODY_VALUES} values",
        json.dumps({"sensor": [[]] * 200_000}).encode("utf-16"): f"{limits.MAX_BODY_VALUES} values",
        json.dumps([dict.fromkeys(range(2000))]).encode(): f"{limits.MAX_FIELD_COUNT} keys",
    }
    paths = http.get("/openapi.json").json()["paths"]
    routes = [
        (key, path) for path in paths for key in paths[path] if "requestBody" in paths[path][key]
    ]
    assert {("post", "/api/v1/readings"), ("post", "/api/v1/alarms/rules")} < set(routes)
    http.headers["Content-Type"] = "application/json"
    for method, path in routes:
        for body, message in bodies.items():
            response = http.request(method, path, content=body)
            assert response.status_code == 400, path
            assert message in response.json()["detail"], path
    refusal = http.get("/api/v1/latest", params=dict.fromkeys(map(str, range(5000)), ""))
    assert "parameters, got 5000" in refusal.json()["detail"]
    # Punctuation within strings is not structure.
    refusal = http.post("/api/v1/readings", json={"sensor": ['\\",[{' * 20] * 10_000})
    assert "is not in the inventory" in refusal.json()["detail"]


def test_selection_by_state_and_kind_with_optional_columns(http, client):
    table = client.read_readings(kind="strain", state=["lost", "undecoded"], column="error_bound")
    assert list_rows([table]) == [(*row, False, 0.05) for row in SPECIAL_ROWS[2:4]]
    assert client.read_readings(sensor="a", state="lost").num_rows == 0
    for result_format in ("json", "csv", "parquet"):
        query = f"state=lost&format={result_format}&dialect=raw"
        response = http.post(f"/api/v1/readings?{query}", json={})
        assert parse_document(response.content, result_format) == [SPECIAL_ROWS[2]]
    with http.stream("GET", "/api/v1/stream?sensor=a&column=is_invalid") as response:
        records = map(json.loads, response.iter_lines())
        assert next(each for each in records if "value" in each)["is_invalid"] is False


def test_only_public_paths_answer_without_a_token(http):
    paths = http.get("/openapi.json").json()["paths"].keys() | {"/openapi.json", "/", "/metrics"}
    secret = http.headers.pop("Authorization").split()[1]
    for path in paths - PUBLIC_PATHS:
        assert http.get(path).status_code == 401, path
    assert http.get("/api/v1/links", headers={"Authorization": "Bearer x"}).status_code == 401
    assert http.get("/healthz").status_code == http.get("/readyz").status_code == 200
    assert http.post("/sign-in", data={"token": secret}).status_code == 303
    assert http.get("/api/v1/links").status_code == 200
    assert http.post("/api/v1/readings", json={"sensor": ["a"]}).status_code == 401


def test_revocation_ends_an_open_stream(cluster, http):
    created = http.post("/api/v1/tokens", json={"name": "reader", "role": "viewer"})
    headers = {"Authorization": f"Bearer {created.raise_for_status().json()['token']}"}
    assert http.delete("/api/v1/tokens/reader", headers=headers).status_code == 403
    with http.stream("GET", "/api/v1/stream?sensor=a", headers=headers) as response:
        http.delete("/api/v1/tokens/reader").raise_for_status()
        with pytest.raises(httpx.RemoteProtocolError):
            list(islice(response.iter_lines(), SHORT_SECONDS + 30))


def test_limits_refuse_at_once_and_are_released(http):
    def open_stream(stack):
        return stack.enter_context(http.stream("GET", "/api/v1/stream?sensor=a")).status_code

    body = b" " * (limits.MAX_BODY_BYTES + 1)
    assert http.post("/api/v1/stream", content=body).status_code == 413
    with contextlib.ExitStack() as stack:
        statuses = [open_stream(stack) for _ in range(limits.MAX_STREAMS + 1)]
        assert statuses == [200] * limits.MAX_STREAMS + [429]
        assert http.get("/api/v1/readings?sensor=a").status_code == 200
    with contextlib.ExitStack() as stack:
        wait_until(lambda: open_stream(stack) == 200)


def test_only_streams_of_many_sensors_have_the_lower_limit():
    admission = Admission(None)
    with contextlib.ExitStack() as reservations:
        for _ in range(limits.MAX_LARGE_STREAMS):
            admission.admit_positions(reservations, limits.LARGE_STREAM_SENSORS + 1)
        admission.admit_positions(reservations, limits.LARGE_STREAM_SENSORS)
        with pytest.raises(HTTPException, match=r"429.*128 streams of many sensors"):
            admission.admit_positions(reservations, limits.LARGE_STREAM_SENSORS + 1)


def test_only_parquet_results_have_a_row_limit(tmp_path):
    limit = limits.MAX_PARQUET_ROWS
    with (
        preloaded.start_preloaded_cluster(tmp_path / "cluster", 1, lost_seconds=limit + 1) as node,
        preloaded.create_http_client(node) as http,
    ):
        path = "/api/v1/readings?sensor=silent&format="
        refusal = http.get(f"{path}parquet")
        assert refusal.status_code == 400
        assert f"the result has {limit + 1}" in refusal.json()["detail"]
        for query, row_count in ("parquet&start=2026-01-01T00:00:01Z", limit), ("csv", limit + 1):
            with http.stream("GET", path + query) as response:
                assert int(response.raise_for_status().headers["Rokstad-Row-Count"]) == row_count


def test_export_writes_csv_for_a_spreadsheet(cluster, tmp_path):
    path = tmp_path / "readings.csv"
    run_command("export", "--cluster", cluster.directory, "--output", path, "--link", "special")
    assert path.read_bytes().startswith(codecs.BOM_UTF8)
    records = list(csv.DictReader(io.StringIO(path.read_text("utf-8-sig"))))
    assert [(record["sensor_id"], record["state"]) for record in records] == [
        (f"'{SPECIAL_ID}", row[3]) for row in SPECIAL_ROWS
    ]


def test_refused_export_leaves_no_file(cluster, client, tmp_path):
    arguments = "--cluster", cluster.directory, "--output", tmp_path / "x.parquet", "--sensor", "z"
    assert "sensor 'z'" in run_command("export", *arguments, expected_status=2).stderr
    assert list(tmp_path.iterdir()) == []
    with pytest.raises(InvalidInputError, match="empty list"):
        client.read_readings(sensor=[])


def test_tail_begins_with_the_newest_reading(cluster):
    command = [*ROKSTAD, "tail", "--cluster", cluster.directory, "--sensor", "a"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            lines = [process.stdout.readline() for _ in range(2)]
        finally:
            process.terminate()
    assert lines == ["sensor_id,timestamp,value,state\n", "a,2026-01-01T00:01:39Z,99.0009,ok\n"]


def test_documented_examples(cluster, monkeypatch):
    page = (Path(__file__).parents[2] / "docs" / "reference" / "api.md").read_text()
    monkeypatch.chdir(cluster.directory.parent)
    run_command(*re.search(r"^rokstad (export .*)", page, re.MULTILINE)[1].split())
    names = {}
    exec("".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL)), names)
    with names["client"]:
        assert next(names["resumed"]).cursor == names["cursor"]
    assert names["wide"].shape == (SHORT_SECONDS, 2)
    assert dict(names["peaks"].rows()) == pytest.approx({"a": 99, "b": 99}, abs=0.05)
    ok_count = 2 * SHORT_SECONDS + preloaded.LONG_SECONDS + 2
    assert dict(names["states"]) == {"ok": ok_count, "no_reading": 1, "lost": 1, "undecoded": 1}
    assert pq.read_schema("readings.parquet").field("sensor_id").type == pa.string()


@pytest.mark.parametrize(("interval", "row_count"), [("200ms", 60), ("20s", 3), ("1d", 1)])
def test_url_of_the_grafana_recipe(http, interval, row_count):
    manual = (Path(__file__).parents[2] / "docs" / "integrations.md").read_text()
    [url] = re.findall(r"^/api/v1/readings\S+", manual, re.MULTILINE)
    variables = {"sensor:percentencode": "a", "__interval": interval}
    variables |= {"__from": 1000 * START - 437, "__to": 1000 * (START + 60) - 437}
    url = re.sub(r"\$\{(.+?)\}", lambda match: str(variables[match[1]]), url)
    rows = http.get(url).raise_for_status().json()["readings"]
    assert len(rows) == row_count
    assert (rows[0]["min"], rows[-1]["max"]) == pytest.approx((0, 59), abs=0.05)


def test_arrow_aggregates_have_time_errors_only_on_request(client):
    def read_names(**parameters):
        parameters = {"sensor": "a", "step": 60, "format": "arrow", **parameters}
        response = client.send_request("GET", "/api/v1/readings", params=parameters)
        return pa.ipc.open_stream(response.content).read_all().column_names

    added = ["uncertain_count", "time_error_seconds"]
    assert read_names(column="time_error_seconds") == [*read_names(), *added]
    assert client.read_readings(sensor="a", step=60).column_names[-2:] == added
