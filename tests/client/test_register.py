"""The instrument register, flags and notes, through the commands and the API of a real cluster."""

import codecs
import csv
import io
import json
import time

import pytest
from typer.testing import CliRunner

from rokstad.cli.main import app
from rokstad.delivery.times import convert_to_datetime, format_time
from rokstad.errors import InvalidInputError
from rokstad.protocol.records import SeriesStart
from tests.support import preloaded
from tests.support.delivery import create_block, create_sensor, list_rows
from tests.support.preloaded import START

SECOND_COUNT = 100
SENSORS = [
    create_sensor("weir", "x", 0, error_bound=0.001, unit="m/s", attributes=(("serial", "A"),)),
    create_sensor("joint", "y", 0),
    create_sensor("broken", "z", 0),
    create_sensor("removed", "z", 1),
    create_sensor("scheduled", "z", 2),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Each sensor's value is its time since START."""
    records = {sensor.link: [] for sensor in SENSORS}
    for sensor in SENSORS:
        block = create_block(sensor.address, START, range(SECOND_COUNT), sensor.error_bound)
        records[sensor.link] += [SeriesStart(sensor.address, START), block]
    directory = tmp_path_factory.mktemp("register") / "cluster"
    with preloaded.start_cluster_with_records(directory, SENSORS, records, 1) as started:
        yield started


@pytest.fixture
def client(cluster):
    with cluster.create_client() as connected:
        yield connected


@pytest.fixture
def run_command(cluster):
    def invoke_app(*arguments):
        environment = {"ROKSTAD_CLUSTER": str(cluster.directory)}
        result = CliRunner(env=environment).invoke(
            app, list(map(str, arguments)), catch_exceptions=False
        )
        assert result.exit_code == 0, result.output
        return result.stdout

    return invoke_app


def format_range(start, end):
    return f"--start={format_time(START + start)}", f"--end={format_time(START + end)}"


def test_edit_is_logged_and_survives_a_restart(cluster, client, run_command):
    before = client.read_readings(sensor="weir")["value"]
    options = "--unit=l/s", "--valid-max=49", "--attribute=serial=0042", "--reason=typo"
    run_command("instrument", "edit", "weir", *options)
    note = client.add_annotation("note", "calibrated", sensor="weir", start=START, end=START + 1)
    cluster.kill_nodes("node-00")
    cluster.start_nodes("node-00")
    cluster.wait_until_healthy()

    assert client.get_annotations(sensor="weir") == [note]
    [sensor] = client.get_sensors(sensor="weir").to_pylist()
    assert (sensor["unit"], sensor["attributes"]) == ("l/s", [("serial", "0042")])
    [change] = client.get_installations(sensor="weir")[0].changes
    assert (change.user, change.reason) == ("admin", "typo")
    assert abs(change.recorded_at.timestamp() - time.time()) < 600
    assert "unit: 'm/s' -> 'l/s'" in run_command("instrument", "list", "--changes")
    assert "serial=0042" in run_command("instrument", "list", "--sensor=weir")
    assert client.read_readings(sensor="weir")["value"] == before
    [row] = list_rows([client.read_readings(sensor="weir", step="day", timezone="Europe/Oslo")])
    assert row[1:] == pytest.approx((START - 3600, 0, 24.5, 49, 100, 0, 0, 0, 50), abs=0.001)
    [latest] = client.get_latest(sensor="weir").to_pylist()
    assert (latest["value"], latest["is_invalid"]) == (pytest.approx(99, abs=0.001), True)
    run_command("instrument", "edit", "weir", "--valid-max=")
    assert client.read_readings(sensor="weir", step=3600)["invalid_count"].to_pylist() == [0]


def test_edit_reaches_queries_and_alarms_without_a_new_ownership(cluster, client, run_command):
    def list_alarms():
        alarms = client.send_request("GET", "/api/v1/alarms", {"sensor": "weir"}).json()["alarms"]
        return [each for each in alarms if each["is_active"] and each["rule"] == "flood"]

    def count_ownerships():
        return cluster.get_log_path("node-00").read_text().count("ownership_started")

    rule = {"type": "limit", "name": "flood", "sensor": "weir", "high": 90}
    run_command("instrument", "edit", "weir", "--valid-max=49")
    client.send_request("POST", "/api/v1/alarms/rules", json=rule)
    ownership_count = count_ownerships()
    assert client.get_latest(sensor="weir")["is_invalid"].to_pylist() == [True]
    assert list_alarms() == []
    options = "--unit=m3/s", "--valid-max=", "--description=toe", "--attribute=cable=7"
    run_command("instrument", "edit", "weir", *options)
    assert client.get_latest(sensor="weir")["is_invalid"].to_pylist() == [False]
    # A changed rule is applied to the newest reading, which is valid now.
    client.send_request("POST", "/api/v1/alarms/rules", json=rule | {"high": 91})
    assert [each["unit"] for each in cluster.wait_until(list_alarms, 30)] == ["m3/s"]
    assert count_ownerships() == ownership_count > 0


def test_flag_affects_aggregates_and_exports_until_it_is_undone(client, run_command, tmp_path):
    flag_id = run_command("annotation", "flag", "=løs", "--sensor=joint", *format_range(10, 200))
    run_command("annotation", "note", "flood", "--dam=dam-y", *format_range(9, 11))
    [row] = list_rows([client.read_readings(sensor="joint", step="month")])
    assert row[2:] == pytest.approx((0, 4.5, 9, 100, 0, 0, 0, 90), abs=0.05)
    path = tmp_path / "joint.csv"
    run_command("export", "--sensor=joint", "--error-bound", "--output", path, *format_range(8, 12))
    assert path.read_bytes().startswith(codecs.BOM_UTF8)
    assert [record[4:] for record in csv.reader(io.StringIO(path.read_text("utf-8-sig")))] == [
        ["is_invalid", "error_bound", "flag", "note", "time_error_seconds"],
        ["false", "0.05", "", "", ""],
        ["false", "0.05", "", "flood", ""],
        ["true", "0.05", "'=løs", "flood", ""],
        ["true", "0.05", "'=løs", "", ""],
    ]
    for _ in range(2):
        run_command("annotation", "undo", flag_id.strip())
    assert client.read_readings(sensor="joint", step="month")["invalid_count"].to_pylist() == [0]
    assert "løs" not in run_command("annotation", "list")
    listing = json.loads(run_command("annotation", "list", "--dam=dam-y", "--undone", "--json"))
    assert [each["undone_by"] for each in listing["annotations"]] == ["admin", None]


@pytest.mark.parametrize("command", ["retire-sensors", "replace-sensors"])
def test_end_before_stored_readings_is_refused(cluster, client, run_command, command):
    with pytest.raises(InvalidInputError, match="must not precede 2026-01-01T00:01:40Z"):
        run_command("cluster", command, cluster.directory, "joint", "--at", format_time(START + 99))
    assert [each.end for each in client.get_installations(sensor="joint")] == [None]


def test_stream_waits_with_an_alarm_until_the_backlog_is_abandoned(cluster, client, run_command):
    def is_alarm_active():
        alarms = client.send_request("GET", "/api/v1/alarms", {"sensor": "broken"}).json()["alarms"]
        return any(each["condition"] == "backlog_wait" and each["is_active"] for each in alarms)

    options = "--at", format_time(START + 110), "--reason=lightning", "--error-bound=0.01"
    run_command("cluster", "replace-sensors", cluster.directory, "broken", *options)
    cluster.wait_until(is_alarm_active)
    assert client.get_gaps(sensor="broken")["state"].to_pylist() == ["undecoded"]
    stream = client.stream_readings(sensor="broken", start=START + SECOND_COUNT)
    assert [next(stream).readings.num_rows for _ in range(3)] == [0] * 3

    assert "of 1 ended" in run_command("instrument", "abandon-backlog", "broken", "joint")
    readings = next(batch.readings for batch in stream if batch.readings.num_rows)
    assert readings["state"].to_pylist() == ["lost"] * 10
    cluster.wait_until(lambda: not is_alarm_active())
    old, new = client.get_installations(sensor="broken")
    assert (old.is_abandoned, old.end) == (True, convert_to_datetime(START + 110))
    assert (new.start, new.action, new.reason, new.error_bound) == (
        old.end,
        "replaced",
        "lightning",
        0.01,
    )


def test_retirement_can_abandon_only_the_past(cluster, client, run_command):
    command = "cluster", "retire-sensors", cluster.directory, "removed", "--abandon-backlog"
    with pytest.raises(InvalidInputError, match="must not be in the future"):
        run_command(*command, "--at=2999-01-01")
    run_command(*command, "--at", format_time(START + 103))
    assert (
        client.read_readings(sensor="removed")["state"].to_pylist() == ["ok"] * 100 + ["lost"] * 3
    )


def test_only_a_future_change_can_be_advanced(cluster, client, run_command):
    def run_change(command, second):
        run_command("cluster", command, cluster.directory, "scheduled", "--at", format_time(second))

    run_change("retire-sensors", int(time.time()) + 86400)
    run_change("replace-sensors", int(time.time()) + 3600)
    with pytest.raises(InvalidInputError, match="the end of the stored readings"):
        run_change("replace-sensors", START + 99)
    run_change("replace-sensors", START + 110)
    with pytest.raises(InvalidInputError, match="must not precede the installation"):
        run_change("replace-sensors", START + 105)
    run_change("retire-sensors", START + 120)
    with pytest.raises(InvalidInputError, match="already retired"):
        run_change("replace-sensors", START + 115)
    ends = [each.end for each in client.get_installations(sensor="scheduled")]
    assert ends == [convert_to_datetime(START + offset) for offset in (110, 110, 120)]


def test_id_is_not_silently_added_at_its_scheduled_retirement(
    cluster, client, run_command, tmp_path
):
    def add_sensor(unit):
        path = tmp_path / "added.csv"
        path.write_text(f"sensor_id,dam,link,kind,unit\nflume,dam-z,z,strain,{unit}\n")
        return run_command("cluster", "add-sensors", cluster.directory, "--sensors", path)

    def schedule_change(command, second):
        run_command("cluster", command, cluster.directory, "flume", "--at", format_time(second))

    add_sensor("l/s")
    first, second = (int(time.time()) + day * 86400 for day in (1, 2))
    schedule_change("retire-sensors", first)
    with pytest.raises(InvalidInputError, match=f"replace-sensors .* `--at {format_time(first)}`"):
        add_sensor("l/s")
    schedule_change("replace-sensors", first)
    schedule_change("retire-sensors", second)
    assert f"begins at its scheduled retirement, {format_time(second)}" in add_sensor("m3/s")
    ends = [each.end for each in client.get_installations(sensor="flume")]
    assert ends == [convert_to_datetime(first), convert_to_datetime(second), None]


NOTE = {"type": "note", "sensor": "weir", "start": "2026-01-01", "end": "2026-01-02", "text": "a"}


@pytest.mark.parametrize(
    ("method", "path", "body", "message"),
    [
        ("PATCH", "sensors", {"sensor": ["weir"], "error_bound": 1}, "error_bound"),
        ("PATCH", "sensors", {"sensor": [], "unit": "m"}, "sensor"),
        ("PATCH", "sensors", {"sensor": ["z"], "unit": "m"}, "'z'"),
        ("PATCH", "sensors", {"sensor": ["weir"], "valid_min": 2, "valid_max": 1}, "valid_min"),
        ("PATCH", "sensors", {"sensor": ["weir"], "attributes": {"unit": "m"}}, "'unit'"),
        ("PATCH", "sensors", {"sensor": ["weir"], "reason": "a" * 1001}, "reason"),
        ("POST", "installations/abandonments", {"sensor": []}, "sensor"),
        ("POST", "annotations", NOTE | {"end": "2026-01-01"}, "end must be after"),
        ("POST", "annotations", NOTE | {"text": " "}, "text"),
        ("POST", "annotations", NOTE | {"sensor": "z"}, "'z'"),
        ("POST", "annotations", NOTE | {"type": "flag", "sensor": None, "dam": "dam-x"}, "flag"),
        ("DELETE", "annotations/absent", None, "'absent'"),
    ],
)
def test_invalid_change_is_refused(cluster, method, path, body, message):
    with preloaded.create_http_client(cluster) as http:
        response = http.request(method, f"/api/v1/{path}", json=body)
    assert response.status_code == 400
    assert message in response.json()["detail"]


def test_viewer_can_change_nothing(cluster):
    with preloaded.create_http_client(cluster) as http:
        token = http.post("/api/v1/tokens", json={"name": "reader", "role": "viewer"}).json()
        http.headers["Authorization"] = f"Bearer {token['token']}"
        assert http.get("/api/v1/installations").is_success
        assert http.patch("/api/v1/sensors", json={"sensor": ["weir"]}).status_code == 403
        assert http.post("/api/v1/installations/abandonments", json={}).status_code == 403
        assert http.post("/api/v1/annotations", json=NOTE).status_code == 403
        assert http.delete("/api/v1/annotations/a").status_code == 403
