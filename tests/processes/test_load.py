"""Loads and manual readings through the commands, the client and HTTP, on a real cluster."""

import json
import re
import subprocess
import time
from datetime import UTC, date, datetime

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

from rokstad.cli.main import app
from rokstad.client import Client
from rokstad.client.settings import load_client_settings
from rokstad.delivery import entry_views
from rokstad.errors import ConflictError, InvalidInputError, UnavailableError
from rokstad.protocol.inventory import SensorInfo
from tests.support.cluster import ROKSTAD, start_cluster
from tests.support.preloaded import create_http_client

NAMES = [
    "exact",
    "repeat",
    "grown",
    "bad",
    "kept",
    "known",
    "level",
    "unit",
    "manual",
    "frame",
    "http",
    "scoped",
    "big",
    "resumed",
]
SENSORS = [
    *(SensorInfo(name, "north", "", "piezometer", unit="kPa") for name in NAMES),
    *(SensorInfo(name, "north", "", "piezometer") for name in ("P-1", "p1")),
    SensorInfo("other", "south", "", "weir"),
    SensorInfo("big south", "south", "", "weir"),
    SensorInfo("radio", "north", "link-0", "strain"),
]
TOA5 = """"TOA5","{station}","CR6","1","OS","CPU:a.CR6","2","Hourly"
"TIMESTAMP","RECORD","{name}","spare"
"TS","RN","{unit}",""
"","","Smp","Smp"
"1987-03-13 10:00:00",1,8712.25,"NAN"
"1987-03-13 11:00:00",2,-7999,"NAN"
"1987-03-13 12:00:00",3,8713.5,"NAN"
"1987-03-13 13:00:00",4,8714,"NAN"
"""
TOA5_READINGS = {542628000: 8712.25, 542635200: 8713.5, 542638800: 8714}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("load") / "cluster", SENSORS, node_count=3) as each:
        yield each


@pytest.fixture
def client(cluster):
    with cluster.create_client() as client:
        yield client


@pytest.fixture
def run(cluster):
    def run_on_cluster(*arguments, status=0):
        result = CliRunner().invoke(app, [*map(str, arguments), f"--cluster={cluster.directory}"])
        is_refused = isinstance(result.exception, InvalidInputError)
        assert (2 if is_refused else result.exit_code) == status, (result.output, result.exception)
        return result.output + str(result.exception or "")

    return run_on_cluster


@pytest.fixture
def write_file(tmp_path):
    def write_text(text, name="input.csv"):
        (tmp_path / name).write_text(text)
        return tmp_path / name

    return write_text


def read_values(client, sensor):
    table = client.read_readings(sensor=sensor)
    seconds = table["timestamp"].cast(pa.timestamp("s", "UTC")).cast(pa.int64())
    assert set(table["state"].to_pylist()) <= {"ok"}
    return dict(zip(seconds.to_pylist(), table["value"].to_pylist(), strict=True))


def format_rows(sensor, *values):
    rows = (f"{sensor},2020-01-0{day},{value}\n" for day, value in enumerate(values, 1))
    return "sensor_id,timestamp,value\n" + "".join(rows)


def test_values_are_exact_at_their_own_times(run, client, write_file):
    rows = {"1900-01-01T00:00:00Z": 0.1 + 0.2, "1955-03-14T07:01:59Z": -1.2345678901234567e-300}
    text = "".join(f"exact,{timestamp},{value!r}\n" for timestamp, value in rows.items())
    assert "2 new" in run("load", write_file("sensor_id,timestamp,value\n" + text))
    expected = {datetime.fromisoformat(text).timestamp(): value for text, value in rows.items()}
    assert read_values(client, "exact") == expected
    assert client.get_gaps(sensor="exact").num_rows == 0


def test_grown_file_restores_a_corrected_or_withdrawn_value_only_as_a_correction(
    run, client, write_file
):
    run("load", write_file(format_rows("grown", 1.5, 2.5)))
    run("entry", "withdraw", "grown", "--at=2020-01-01", "--reason=Spike")
    run("entry", "add", "grown", "5", "--at=2020-01-02", "--correct", "--reason=Misread")
    path = write_file(format_rows("grown", 1.5, 2.5, 3.5))
    for summary in ("1 new, 2 already stored", "Nothing changed"):
        output = run("load", path)
        assert summary in output and "2 of the stored readings have been corrected" in output
        assert list(read_values(client, "grown").values()) == [5, 3.5]
    assert "1 new, 1 already stored, 1 corrected" in run("load", path, "--correct", "--reason=No")
    assert list(read_values(client, "grown").values()) == [1.5, 2.5, 3.5]


def test_repetition_correction_and_withdrawal(run, client, write_file):
    first = write_file(format_rows("repeat", 1.5, 2.5), "first.csv")
    assert "Dry run: 2 new" in run("load", first, "--dry-run")
    assert read_values(client, "repeat") == {}
    run("load", first)
    assert "Nothing changed" in run("load", first)
    second = write_file(format_rows("repeat", 1.5, 2.75, 3.5))
    for options in ([], ["--dry-run"]):
        output = run("load", second, *options, status=2)
        assert "2.5 at 2020-01-02T00:00:00Z, got 2.75; to replace them, pass --correct" in output
    assert "needs a --reason" in run("load", second, "--correct", status=2)
    assert list(read_values(client, "repeat").values()) == [1.5, 2.5]
    output = run("load", second, "--correct", "--reason", "Misread")
    assert "1 new, 1 already stored, 1 corrected" in output
    assert list(read_values(client, "repeat").values()) == [1.5, 2.75, 3.5]
    assert re.search(r"2\.5 +corrected +admin", run("entry", "list", "repeat"))
    loads = json.loads(run("loads", "list", "--sensor", "repeat", "--json"))["loads"]
    by_kind = {load["kind"]: load for load in loads}
    assert (len(loads), by_kind["load"]["source"]) == (2, "first.csv")
    assert by_kind["correction"]["reason"] == "Misread"
    run("loads", "withdraw", by_kind["correction"]["load_id"], "--reason", "It was right")
    assert list(read_values(client, "repeat").values()) == [1.5, 2.5]
    assert "correction (withdrawn)" in run("loads", "list", "--sensor", "repeat")


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("bad,2020-01-05,1.5 kPa", "bad.csv: line 3: column 'value': '1.5 kPa' is not a number"),
        ("bad,2020-01-01,9.5", "two values for 2020-01-01T00:00:00Z"),
        ("bad,2099-01-01,9.5", "bad.csv: line 3: the time 2099-01-01T00:00:00Z is in the future"),
        ("bad,1899-12-31,9.5", "years 1900 to 2099"),
        ("levle,2020-01-05,9.5", "the register has no sensor 'levle'"),
    ],
)
def test_a_bad_file_stores_nothing(run, client, write_file, row, message):
    good = write_file(format_rows("kept", 1.5))
    bad = write_file(f"{format_rows('bad', 1.5)}{row}\n", "bad.csv")
    assert message in run("load", good, bad, status=2)
    assert client.get_loads(sensor=["kept", "bad"]) == []


def test_unknown_sensors_can_be_registered_renamed_or_skipped(run, client, write_file):
    path = write_file(TOA5.format(station="Crest", name="Level", unit="kPa"))
    output = run("load", path, status=2)
    assert "'Crest/Level' resembles 'level'" in output
    assert "--register DAM" in output
    for dam, text in (("north", "the dam 'north'"), ("west", "the NEW dam 'west'")):
        output = run("load", path, "--register", dam, "--dry-run")
        assert f"Would register 1 sensors in {text}" in output
    assert "Crest/Level" not in client.get_sensors()["sensor_id"].to_pylist()
    run("load", path, "--register", "west")
    (sensor,) = client.get_sensors(dam="west").to_pylist()
    assert (sensor["sensor_id"], sensor["link"], sensor["unit"]) == ("Crest/Level", "", "kPa")
    assert read_values(client, "Crest/Level") == TOA5_READINGS
    run("load", path, "--rename", "Level=level")
    assert read_values(client, "level") == TOA5_READINGS
    # Another logger with the same program is another sensor.
    toe = write_file(TOA5.format(station="Toe", name="Level", unit="kPa"), "toe.dat")
    known = write_file(TOA5.format(station="Toe", name="known", unit="KPA"), "known.dat")
    assert "Skipped 1 sensors: 'Toe/Level'" in run("load", toe, known, "--skip-unknown")
    assert read_values(client, "known") == TOA5_READINGS


def test_a_registered_sensor_gets_the_interval_of_its_rounds(run, client, write_file):
    rows = (
        "1955-03-14 09:10,1.5\n1955-03-21 11:40,2.5\n1955-03-29 08:00,1.5\n1955-04-04 13:05,3.5\n"
    )
    run("load", write_file("Date,Standpipe 4\n" + rows), "--register", "east")
    assert client.get_sensors(dam="east")["interval_seconds"].to_pylist() == [7 * 86_400]


def test_registered_ids_that_look_alike_are_two_sensors(run, client, write_file):
    run("load", write_file(format_rows("P-1", 1.5) + "p1,2020-02-01,2.5\n"))
    assert [list(read_values(client, each).values()) for each in ("P-1", "p1")] == [[1.5], [2.5]]


def test_another_unit_is_refused(run, client, write_file):
    path = write_file(TOA5.format(station="Crest", name="unit", unit="PSI"))
    assert "is in 'PSI', but is registered in 'kPa'" in run("load", path, status=2)
    run("load", path, "--ignore-units", "--timezone", "+01:00", "--end", "1987-03-13T11:00")
    assert read_values(client, "unit") == {542628000 - 3600: 8712.25}


def test_manual_readings(run, client):
    run("entry", "add", "manual", "-3,25", "--at", "2020-07-01 12:00", "--timezone", "Europe/Oslo")
    before = int(time.time())
    assert re.search(r"-3\.25\n.* 4\.5 +\+7\.75", run("entry", "add", "manual", "4.5"))
    (old, old_value), (new, _) = read_values(client, "manual").items()
    assert (old, old_value) == (1593597600, -3.25)
    assert before <= new <= time.time()
    assert "ambiguous" in run("entry", "add", "manual", "1,234", status=2)
    at = ("--at", "2020-07-01T10:00:00Z")
    assert "--correct" in run("entry", "add", "manual", "3.25", *at, status=2)
    run("entry", "add", "manual", "3.25", *at, "--correct", "--reason", "Sign")
    assert read_values(client, "manual")[old] == 3.25
    assert "Withdrew 1" in run("entry", "withdraw", "manual", *at, "--reason", "Other gauge")
    assert list(read_values(client, "manual")) == [new]


@pytest.mark.parametrize(
    "times",
    [
        ["1969-12-31", "1970-01-02"],
        ["1969-12-31T01:00:00+01:00", "1970-01-02T00:00:00Z"],
        [date(1969, 12, 31), date(1970, 1, 2)],
        [datetime(1969, 12, 31), datetime(1970, 1, 2)],
        [datetime(1969, 12, 31, tzinfo=UTC), datetime(1970, 1, 2, tzinfo=UTC)],
    ],
)
@pytest.mark.parametrize("create_table", [dict, pa.table, pd.DataFrame, pl.DataFrame])
def test_client_loads_any_table(client, create_table, times):
    columns = {"sensor_id": ["frame"] * 3, "timestamp": [times[1], *times], "value": [None, 1, 2]}
    result = client.load_readings(create_table(columns))
    assert result.row_count == result.new_count + result.unchanged_count == 2
    assert read_values(client, "frame") == {-86_400: 1, 86_400: 2}
    with pytest.raises(ConflictError, match="correct=True"):
        client.load_readings(create_table(columns | {"value": [None, 1, 3]}))


@pytest.mark.parametrize(
    "change",
    [
        *({"timestamp": [each]} for each in (1e9 + 0.5, 45000.0, 20240313)),
        {"timestamp": [None]},
        {"value": ["high"]},
        {"sensor_id": [None]},
    ],
)
def test_client_refuses_an_invalid_table(client, change):
    with pytest.raises(InvalidInputError, match="readings must be a table"):
        client.load_readings({"sensor_id": ["bad"], "timestamp": [10**9], "value": [1.5]} | change)


def test_http_routes(cluster):
    reading = {"sensor_id": "http", "timestamp": "2020-01-01T01:00:00+01:00", "value": 1.5}
    with create_http_client(cluster) as http:

        def post_reading(change, **options):
            return http.post("/api/v1/entries", json={"readings": [reading | change], **options})

        assert not post_reading({}, dry_run=True).json()["is_stored"]
        assert [post_reading({}).json()["is_stored"] for _ in range(2)] == [True, False]
        assert post_reading({"value": 2.5}).status_code == 409
        for change in ({"value": "2"}, {"timestamp": "today"}, {"sensor_id": "?"}, {"unit": "m"}):
            assert post_reading(change).status_code == 400
        assert post_reading({"value": 2.5}, correct=True).status_code == 400
        assert post_reading({"value": 2.5}, correct=True, reason="<b>").json()["conflict_count"]
        entries = http.get("/api/v1/entries?sensor=http").json()["entries"]
        assert [(each["timestamp"], each["value"], each["state"]) for each in entries] == [
            ("2020-01-01T00:00:00Z", 2.5, "current"),
            ("2020-01-01T00:00:00Z", 1.5, "corrected"),
        ]
        batch = entry_views.encode_batch([("http", np.arange(9), np.ones(9))])
        for content in (b"", batch[:-3], batch.replace(b"\x91\x09", b"\x91\x0a")):
            assert http.post(entry_views.BATCH_PATH, content=content).status_code == 400
        assert "/api/v1/entries" in http.get("/openapi.json").json()["paths"]


@pytest.mark.parametrize("role", ["viewer", "operator", "recorder"])
def test_writes_need_the_role_and_the_dam(cluster, client, role):
    body = {"name": role, "role": role, "dams": ["north"]}
    token = client.send_request("POST", "/api/v1/tokens", json=body).json()["token"]
    settings = load_client_settings(cluster.directory)
    load_id = client.add_reading("other", 1.5, timestamp=0).load_id
    table = {"sensor_id": ["scoped", "other"], "timestamp": [10**9] * 2, "value": [1.5, 2.5]}
    with Client(settings.urls, token, settings.ca_file) as limited:
        for write in (
            lambda: limited.add_reading("other", 2.5),
            lambda: limited.load_readings(table),
            lambda: limited.load_series([("other", np.array([60]), np.array([2.5]))]),
            lambda: limited.withdraw_entries("other", start=0, end=1, reason="x"),
            lambda: limited.withdraw_load(load_id, reason="x"),
        ):
            refusal = "not within the dams|no load" if role == "recorder" else "role recorder"
            with pytest.raises(InvalidInputError, match=refusal):
                write()
        with pytest.raises(InvalidInputError, match="not within the dams"):
            limited.get_entries("other")
        assert load_id not in [each.load_id for each in limited.get_loads()]
        assert read_values(client, "other") == {0: 1.5}
        if role == "recorder":
            limited.add_reading("scoped", 2.5, timestamp=0)
            assert [each.user for each in limited.get_entries("scoped")] == ["recorder"]
            with pytest.raises(InvalidInputError, match="role operator"):
                limited.edit_sensors("scoped", unit="m")


def test_an_interrupted_load_is_invisible_and_can_be_repeated(client):
    seconds = np.arange(6 * entry_views.MAX_BATCH_ROWS)
    series = [("resumed", seconds, np.sqrt(seconds))]

    def iterate_until_failure():
        yield from series
        raise UnavailableError("interrupted")

    with pytest.raises(UnavailableError):
        client.load_series(iterate_until_failure())
    assert read_values(client, "resumed") == {}
    assert client.load_series(series).new_count == len(seconds)
    assert not client.load_series(series).is_stored


def test_a_load_of_many_batches_survives_the_loss_of_a_node(cluster, tmp_path):
    random, count = np.random.default_rng(1), 1_200_000
    seconds, values = random.permutation(count) * 600, random.normal(size=count)
    sensor_ids = np.array(["big", "big south"])[seconds // 600 % 2]
    times = pa.array(seconds, pa.timestamp("s", "UTC"))
    table = pa.table({"sensor_id": sensor_ids, "timestamp": times, "value": values})
    pq.write_table(table, tmp_path / "big.parquet")
    owner = cluster.get_owner("no-radio:north")
    command = [*ROKSTAD, "load", tmp_path / "big.parquet", "--cluster", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        next(line for line in process.stdout if line.startswith("Read "))
        cluster.kill_nodes(owner)
        process.communicate()
    assert process.returncode == 0
    with cluster.create_client() as client:
        for sensor_id in ("big", "big south"):
            rows = sensor_ids == sensor_id
            assert read_values(client, sensor_id) == dict(
                zip(seconds[rows], values[rows], strict=True)
            )
