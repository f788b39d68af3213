"""One node with two dams, between which the sensor id "weir" has moved."""

import re
import socket
import ssl
import time

import httpx
import pytest

from rokstad.cli.cluster_sensors import commit_command
from rokstad.client.settings import load_client_settings
from rokstad.configuration.register import Author
from rokstad.configuration.sensor_commands import AddSensors
from rokstad.delivery.times import format_time
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import SeriesStart
from tests.support.cluster import run_command, wait_until
from tests.support.delivery import create_block, create_sensor, parse_document
from tests.support.preloaded import START, create_http_client, start_cluster_with_records

SENSORS = [create_sensor("weir", "x", 0), create_sensor("a", "y", 0), create_sensor("b", "y", 1)]
MOVE = START + 100
# The time at which the sensors "weir" and "later" were added to dam-y.
ADDITION = START + 7200


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("request_validation") / "cluster"
    records = {"x": [], "y": []}
    for sensor, length in zip(SENSORS, (100, 3610, 3610), strict=True):
        block = create_block(sensor.address, START, [7] * length)
        records[sensor.link] += [SeriesStart(sensor.address, START), block]
    with start_cluster_with_records(directory, SENSORS, records, 1) as started:
        run_command("cluster", "retire-sensors", directory, "weir", f"--at={format_time(MOVE)}")
        added = tuple(SensorInfo(name, "dam-y", "z", "strain") for name in ("weir", "later"))
        commit_command(directory, AddSensors(added, author=Author("admin", ADDITION)))
        started.wait_until_healthy()
        yield started


@pytest.fixture(scope="module")
def admin(cluster):
    with create_http_client(cluster) as client:
        client.base_url = client.base_url.join("/api/v1/")
        yield client


@pytest.fixture(scope="module")
def operators(admin):
    """The headers of each dam's operator."""
    bodies = ({"name": dam, "role": "operator", "dams": [dam]} for dam in ("dam-x", "dam-y"))
    tokens = (admin.post("tokens", json=body).json() for body in bodies)
    return {each["name"]: {"Authorization": f"Bearer {each['token']}"} for each in tokens}


def open_connection(cluster):
    settings = load_client_settings(cluster.directory)
    url, context = httpx.URL(settings.urls[0]), ssl.create_default_context(cafile=settings.ca_file)
    connection = socket.create_connection((url.host, url.port), timeout=60)
    return context.wrap_socket(connection, server_hostname=url.host, suppress_ragged_eofs=False)


def read_to_end(connection):
    return b"".join(iter(lambda: connection.recv(1 << 16), b""))


def test_flag_belongs_to_the_dams_of_its_period(admin, operators):
    def list_texts(dam):
        annotations = admin.get("annotations", headers=operators[dam]).json()["annotations"]
        return [each["text"] for each in annotations]

    def add_flag(text, start, end, **options):
        body = {"type": "flag", "sensor": "weir", "text": text}
        body |= {"start": format_time(start), "end": format_time(end)}
        return f"annotations/{admin.post('annotations', json=body, **options).json()['id']}"

    past, both = add_flag("past", START, START + 20), add_flag("both", MOVE - 10, MOVE + 10)
    assert (list_texts("dam-x"), list_texts("dam-y")) == (["past", "both"], ["both"])
    assert admin.delete(past, headers=operators["dam-y"]).status_code == 403
    admin.delete(both, headers=operators["dam-y"]).raise_for_status()
    add_flag("early start", START, MOVE + 10, headers=operators["dam-y"])
    rows = admin.get("readings?link=x").json()["readings"]
    assert sum(row["is_invalid"] for row in rows) == 30


def test_drift_series_stays_with_the_old_link_until_the_new_one_has_readings(admin):
    assert admin.get("drift/series?sensor=weir").json()["dam"] == "dam-x"


def test_every_route_refuses_an_unknown_parameter(admin):
    paths = admin.get(admin.base_url.join("/openapi.json")).json()["paths"]
    for path in (path for path in paths if path.startswith(("/api/", "/metrics"))):
        for method in paths[path]:
            response = admin.request(method, admin.base_url.join(path + "?revison=new"), json={})
            assert response.status_code == 400 and "revison" in response.text, (method, path)


def test_limited_token_cannot_tell_unknown_names_from_those_of_another_dam(admin, operators):
    def delete_rule():
        response = admin.delete("alarms/rules/other", headers=operators["dam-x"])
        return response.status_code, response.text

    unknown, rule = delete_rule(), {"type": "no_data", "name": "other", "dam": "dam-y"}
    admin.post("alarms/rules", json=rule).raise_for_status()
    assert delete_rule() == unknown and unknown[0] == 403
    for path, body in [
        ("alarms/rules", rule | {"name": "own", "dam": "dam-x", "sensor": "unknown"}),
        ("alarms/acknowledgements", {"ids": ["unknown"]}),
    ]:
        assert admin.post(path, json=body, headers=operators["dam-x"]).status_code == 403


def test_complete_header_above_the_limit_is_refused(admin):
    assert admin.get("session", headers={"Padding": "a" * (65 << 10)}).status_code == 400


def test_connection_without_a_complete_request_is_closed(cluster):
    request = b"GET /healthz HTTP/1.1\r\nHost: node\r\n"
    unauthorized = b"POST /api/v1/tokens HTTP/1.1\r\nHost: node\r\nContent-Length: 9\r\n\r\n"
    connections = []
    for answered, incomplete in [
        (b"", b""),
        (b"", request),
        (request + b"\r\n", request),
        (unauthorized, b"{"),
    ]:
        connections.append(connection := open_connection(cluster))
        connection.sendall(answered)
        while answered and not connection.recv(1 << 16).endswith(b"}"):
            pass
        connection.sendall(incomplete)
    for connection in connections:
        with connection, pytest.raises((EOFError, ssl.SSLError, ConnectionError)):
            read_to_end(connection)
            raise EOFError


def test_only_a_complete_response_ends_an_http_1_0_connection_normally(cluster, admin):
    secret = admin.post("tokens", json={"name": "proxy"}).json()["token"]
    request = f"GET /api/v1/%b HTTP/1.0\r\nAuthorization: Bearer {secret}\r\n\r\n".encode()
    with open_connection(cluster) as connection:
        connection.sendall(request % b"readings?link=y")
        assert read_to_end(connection).endswith(admin.get("readings?link=y").content)
    with open_connection(cluster) as connection:
        connection.sendall(request % b"stream")
        assert b" 200 " in connection.recv(1 << 16)
        admin.delete("tokens/proxy").raise_for_status()
        with pytest.raises((ssl.SSLError, ConnectionResetError)):
            read_to_end(connection)


def test_result_continues_only_with_its_snapshot(admin):
    response = admin.get("readings?link=y")
    rows = parse_document(response.content, "json")
    parameters = {"link": "y", "after_sensor": "b", "after_time": format_time(START)}
    assert admin.get("readings", params=parameters).status_code == 400
    parameters["snapshot"] = response.headers["Rokstad-Snapshot"]
    assert parse_document(admin.get("readings", params=parameters).content, "json") == rows[3601:]
    assert admin.get("readings", params=parameters | {"sensor": "b"}).status_code == 409
    assert admin.get("readings", params=parameters | {"snapshot": "1.x"}).status_code == 400


def test_stream_keeps_its_columns_after_a_failover(cluster):
    with cluster.create_client() as client:
        stream = client.stream_readings(sensor="a", column="error_bound")
        schema = next(stream).readings.schema
        cluster.kill_nodes("node-00")
        cluster.start_nodes("node-00")
        cluster.wait_until_healthy()
        assert [next(stream).readings.schema for _ in range(4)] == [schema] * 4


def test_report_expects_no_samples_of_sensors_that_were_added_later(admin):
    def count_samples(start, end):
        parameters = {"dam": "dam-y", "start": format_time(start), "end": format_time(end)}
        text = admin.get("report", params=parameters).raise_for_status().text
        return re.search(r"without a valid reading: (\d+ of \d+)", text)[1]

    assert count_samples(START, START + 200) == "0 of 400"
    assert count_samples(ADDITION - 10, ADDITION + 10) == "60 of 60"


def get_report_section(client, name, dam, start, end, **options):
    parameters = {"dam": dam, "start": format_time(start), "end": format_time(end)}
    text = client.get("report", params=parameters, **options).raise_for_status().text
    return re.search(rf'<section id="{name}">(.*?)</section>', text, re.S)[1]


def test_later_rule_of_a_moved_sensor_is_hidden_from_its_former_dam(admin, operators):
    headers, rule = operators["dam-x"], {"type": "limit", "sensor": "weir", "low_low": 7.25}
    arguments = admin, "limits", "dam-x", START, MOVE
    expected = get_report_section(*arguments)
    admin.post("alarms/rules", json=rule | {"name": "foreign"}).raise_for_status()
    try:
        assert get_report_section(*arguments, headers=headers) == expected
        own_rule = rule | {"name": "own", "dam": "dam-x"}
        refusal = admin.post("alarms/rules", json=own_rule, headers=headers)
        assert "precedence" in refusal.text and "foreign" not in refusal.text
    finally:
        admin.delete("alarms/rules/foreign").raise_for_status()


def test_report_has_the_responses_from_before_its_period(admin):
    def list_alarm_ids():
        alarms = admin.get("alarms", params={"sensor": "b"}).json()["alarms"]
        return [each["id"] for each in alarms if each["rule"] == "old"]

    rule = {"type": "limit", "name": "old", "sensor": "b", "high": 5}
    admin.post("alarms/rules", json=rule).raise_for_status()
    ids = wait_until(list_alarm_ids)
    for resource, body in (
        ("shelves", {"duration_seconds": 600, "comment": "first shelf"}),
        ("acknowledgements", {"comment": "first comment"}),
        ("acknowledgements", {"comment": "second comment"}),
        ("shelves", {"duration_seconds": 900, "comment": "second shelf"}),
    ):
        admin.post(f"alarms/{resource}", json={"ids": ids, **body}).raise_for_status()
    start = max(int(time.time()), START) + 30 * 86_400
    text = get_report_section(admin, "alarms", "dam-y", start, start + 60)
    expected = ["first comment", "first shelf", "second comment", "second shelf"]
    assert sorted(re.findall("|".join(expected), text)) == expected
