"""Formulas through the commands, the client and HTTP, on a cluster of real processes."""

import csv
import gzip
import json

import numpy as np
import pytest

from rokstad.client import Client
from rokstad.client.settings import load_client_settings
from rokstad.delivery.times import format_time, parse_time
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import SeriesStart
from tests.support.cluster import run_command
from tests.support.delivery import create_block
from tests.support.preloaded import create_http_client, start_cluster_with_records

START = parse_time("start", "2026-01-01T00:00:00Z")
SECONDS = np.arange(7200)
DIGITS = np.where(SECONDS == 5, np.nan, 8700 + 40 * np.sin(SECONDS / 700))
TEMPERATURES = 4 + SECONDS / 1000
SENSORS = [
    SensorInfo("P-7", "north", "gallery", "vw", address=0, attributes=(("G", "0.0291"),)),
    SensorInfo("T-7", "north", "crest", "thermistor", address=0),
    SensorInfo("other", "south", "south", "vw", address=0),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    records = {
        sensor.link: [
            SeriesStart(0, START),
            *(create_block(0, START + each, values[each:][:3600]) for each in (0, 3600)),
        ]
        for sensor, values in zip(SENSORS, (DIGITS, TEMPERATURES, DIGITS), strict=True)
    }
    directory = tmp_path_factory.mktemp("formulas") / "cluster"
    with start_cluster_with_records(directory, SENSORS, records, 3) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.create_client() as client:
        yield client


def run_formula(cluster, *arguments, **options):
    return run_command("formula", *arguments, "--cluster", cluster.directory, **options)


def check_values(table, expected):
    values, bounds = (table[name].to_numpy() for name in ("value", "error_bound"))
    np.testing.assert_array_equal(np.isnan(values), np.isnan(expected))
    assert not (np.abs(values - expected) > bounds).any()
    assert np.nanmax(bounds) < 0.1


def read_values(client, sensor_id):
    return client.read_readings(sensor=sensor_id, column="error_bound")


def test_set_and_export(cluster, client, tmp_path):
    run_formula(cluster, "set", "kPa", '0.0291 * ("P-7" - 8712) + 0.04 * "T-7"', "--unit", "kPa")
    path = tmp_path / "out.csv"
    run_command("export", "--cluster", cluster.directory, "--sensor", "kPa", "--output", path)
    with path.open() as file:
        rows = list(csv.DictReader(file))
    expected = 0.0291 * (DIGITS - 8712) + 0.04 * TEMPERATURES
    values = [float(row["value"] or "nan") for row in rows]
    np.testing.assert_allclose(values, expected, atol=0.05 * (0.0291 + 0.04))
    assert [row["state"] for row in rows[4:7]] == ["ok", "no_reading", "ok"]
    check_values(read_values(client, "kPa"), expected)
    [latest] = client.get_latest(sensor="kPa").to_pylist()
    assert abs(latest["value"] - expected[-1]) <= latest["error_bound"] < 0.004
    [extremes] = client.get_extremes(sensor="kPa").to_pylist()
    assert abs(extremes["max"] - np.nanmax(expected)) <= extremes["error_bound"] < 0.004
    assert not client.get_gaps(sensor="kPa").num_rows

    report = tmp_path / "report.html"
    period = "--start", format_time(START), "--end", format_time(START + 7200)
    options = "--dam", "north", "--plot", "kPa", "--output", report
    run_command("report", "--cluster", cluster.directory, *period, *options)
    assert f"{np.nanmax(values):.8g}" in report.read_text()
    assert "<figure>" in report.read_text()


def test_dates_constants_and_history(cluster, client):
    later = format_time(START + 3000)
    run_formula(cluster, "set", "dated", '-G * ("P-7" - R0)', "--constant", "R0=8712")
    run_formula(cluster, "set", "dated", "--constant=R0=8600", "--from", later)
    check_values(
        read_values(client, "dated"), -0.0291 * (DIGITS - np.where(SECONDS < 3000, 8712, 8600))
    )

    moved = format_time(START + 100)
    run_formula(cluster, "redate", "dated", "--from", later, "--to", moved, "--reason", "logbook")
    client.edit_sensors("P-7", attributes={"G": "0.03"})
    expected = -0.03 * (DIGITS - np.where(SECONDS < 100, 8712, 8600))
    check_values(read_values(client, "dated"), expected)
    hours = client.read_readings(sensor="dated", step=3600)
    np.testing.assert_allclose(hours["mean"], np.nanmean(expected.reshape(2, -1), 1), atol=0.002)
    listed = json.loads(run_formula(cluster, "list", "dated", "--json").stdout)["formulas"]
    assert [(each["start"], each["end"]) for each in listed] == [(None, moved), (moved, None)]
    assert listed[0]["constants"][0] == {"name": "G", "value": 0.03, "sensor_id": "P-7"}
    history = run_formula(cluster, "history", "dated").stdout
    assert '"P-7".G: 0.0291 -> 0.03' in history
    assert "logbook" in history and "constant R0: 8600.0" in history

    run_formula(cluster, "remove", "dated")
    assert not read_values(client, "dated").num_rows


def test_import_is_atomic(cluster, client, tmp_path):
    path = tmp_path / "calibrations.csv"
    rows = "sensor_id,gauge,R0\n" + "".join(f"c{index},P-7,{index}\n" for index in range(40))
    path.write_text(rows + "last,unknown,1\n")
    arguments = "import", path, "--expression", "sqrt({gauge} - 8700 - R0)"
    assert "'unknown' is not in" in run_formula(cluster, *arguments, expected_status=2).stderr
    path.write_text(rows)
    run_formula(cluster, *arguments, "--dry-run")
    assert "c0" not in client.get_sensors()["sensor_id"].to_pylist()
    assert "40 sensor" in run_formula(cluster, *arguments).stdout
    assert "Nothing changed" in run_formula(cluster, *arguments).stdout
    table = client.read_readings(sensor="c20", state="invalid")
    assert (
        table.num_rows == pytest.approx((DIGITS < 8720).sum(), abs=10) == table["value"].null_count
    )


def test_report_of_entries_and_their_formula(cluster, client, tmp_path):
    sensors = tmp_path / "sensors.csv"
    sensors.write_text("sensor_id,dam,link,kind,interval_seconds\nW-1,east,,weir,3600\n")
    run_command("cluster", "add-sensors", cluster.directory, "--sensors", sensors)
    for hour in (0, 1, 3):
        client.add_reading("W-1", 0.01 * (hour + 1), timestamp=START + 3600 * hour)
    client.set_formula("flow", '1.38 * "W-1" ^ 2.5')
    period = {"start": format_time(START), "end": format_time(START + 4 * 3600)}
    parameters = period | {"dam": "east", "plot": "flow"}
    page = client.send_request("GET", "/api/v1/report", parameters).text
    assert "valid 6;" in page and "not received 2;" in page
    assert f"{1.38 * 0.04**2.5:.8g}" in page and "<figure>" in page


def test_tokens_and_bodies(cluster, client):
    settings = load_client_settings(cluster.directory)

    def create_client(name, role):
        body = {"name": name, "role": role, "dams": ["south"]}
        secret = client.send_request("POST", "/api/v1/tokens", json=body).json()["token"]
        return Client(settings.urls, secret, settings.ca_file)

    client.set_formula("secret", '"P-7" + 1')
    with create_client("south", "operator") as operator, create_client("guest", "viewer") as viewer:
        for sensor_id, text in (("x", '"P-7"'), ("x", '"other" * "P-7".G'), ("secret", '"other"')):
            with pytest.raises(RokstadError, match="not within the dams"):
                operator.set_formula(sensor_id, text)
        with pytest.raises(RokstadError, match="not within the dams"):
            operator.remove_formulas("secret")
        with pytest.raises(RokstadError, match="operator"):
            viewer.set_formula("x", '"other"')
        operator.set_formula("x", '"other"')
        assert [each.sensor_id for each in viewer.get_formulas()] == ["x"]
    with pytest.raises(InvalidInputError, match="must be in dam"):
        client.set_formula("y", '"other" + "P-7"')
    with create_http_client(cluster) as http:
        for content in b"{}", gzip.compress(b" " * (33 << 20)):
            headers = {"Content-Encoding": "gzip"}
            assert http.put("/api/v1/formulas", content=content, headers=headers).status_code == 400


def test_query_outlasts_the_failover_of_an_input(cluster, client):
    client.set_formula("ratio", '"P-7" / (1000 * "T-7")')
    owner = cluster.get_owner("crest")
    cluster.kill_nodes(owner)
    try:
        check_values(read_values(client, "ratio"), DIGITS / (1000 * TEMPERATURES))
    finally:
        cluster.start_nodes(owner)
        cluster.wait_until_healthy()
