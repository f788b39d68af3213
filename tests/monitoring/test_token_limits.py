"""Tokens that expire or are limited to a dam. Each name of the other dam contains "hidden"."""

import asyncio
import contextlib
import json
import time
from unittest.mock import AsyncMock, MagicMock

import httpx
import pytest
from fastapi import APIRouter

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.cli.cluster_sensors import commit_command
from rokstad.configuration.model import Role, Token
from rokstad.configuration.sensor_commands import AddSensors
from rokstad.delivery.cursor import Cursor, encode_cursor
from rokstad.delivery.selection import Selection
from rokstad.delivery.times import format_time
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import SeriesStart
from rokstad.storage.store import Store
from rokstad.web.api.app import create_app
from rokstad.web.auth.dam_scope import NO_DAM_DATA, CallerScope
from tests.monitoring.test_administration import invoke_command
from tests.support.cluster import ProcessCluster, run_command
from tests.support.delivery import create_block
from tests.support.preloaded import START, create_http_client
from tests.support.receivers import start_webhook_server

SENSORS = [
    SensorInfo("own-a", "own", "shared", "strain", address=0),
    SensorInfo("hidden-a", "hidden", "shared", "strain", address=1),
    SensorInfo("hidden-b", "hidden", "hidden-link", "hidden-kind", address=0),
    # Its id is later reused on the own dam.
    SensorInfo("reused", "hidden", "hidden-link", "strain", address=1),
]
RANGE = {"start": "2026-01-01T00:00:00Z", "end": "2026-01-01T00:00:01Z"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("token_limits") / "cluster"
    create_cluster(directory, SENSORS, base_port=reserve_base_port(1), node_count=1, max_age=6)
    with ProcessCluster(directory) as cluster:
        with contextlib.closing(Store(cluster.get_data_directory("node-00") / "store")) as store:
            for sensor in SENSORS:
                block = create_block(sensor.address, START, [7.0] * 10)
                store.write({sensor.link: [SeriesStart(sensor.address, START), block]})
        cluster.start_nodes("node-00")
        cluster.wait_until_healthy()
        yield cluster


@pytest.fixture(scope="module")
def admin(cluster):
    """A client without limits, which has given each sensor a rule, an alarm and a note.

    Each dam has a failing channel, and the other dam's rule and channel raise link-wide alarms.
    """
    with (
        create_http_client(cluster) as http,
        start_webhook_server() as receiver,
        start_webhook_server() as refuser,
    ):
        receiver.status, refuser.status = 503, 413
        invoke_command(cluster, "alarm rule delete default-dead-link")
        for name, server in (
            ("own-hook", receiver),
            ("hidden-hook", receiver),
            ("hidden-app", refuser),
        ):
            channel = {
                "type": "webhook",
                "name": name,
                "dams": name.split("-")[:1],
                "url": server.url,
            }
            http.post("/api/v1/alarms/channels", json=channel).raise_for_status()
        for name in (sensor.sensor_id for sensor in SENSORS):
            label = name.replace("reused", "hidden-former")
            invoke_command(cluster, f"alarm rule set {label} --sensor {name} --high 1")
            note = {"type": "note", "sensor": name, "text": label} | RANGE
            http.post("/api/v1/annotations", json=note).raise_for_status()
        invoke_command(cluster, "alarm rule delete hidden-former")
        for name in "hidden-a", "own-a", "hidden-b":
            invoke_command(cluster, f"alarm rule set moved --type drift --sensor {name}")
        rule = {"type": "dead_link", "name": "hidden-radio", "dam": "hidden", "timeout_seconds": 1}
        http.post("/api/v1/alarms/rules", json=rule).raise_for_status()
        reuse_sensor_id(cluster)
        cluster.wait_until(lambda: index_alarms(http).keys() >= {"own-a", "hidden-a", "hidden-b"})
        for path, text in [
            ("alarms/events", "rule_changed"),
            ("alarms?link=shared", '"hidden-hook","own-hook"'),
            ("alarms?link=shared", "hidden-radio"),
            ("alarms?link=shared", "hidden-app has refused"),
        ]:
            cluster.wait_until(
                lambda path=path, text=text: text in http.get(f"/api/v1/{path}").text
            )
        yield http


@pytest.fixture(scope="module")
def limited(cluster, admin):
    secret = invoke_command(cluster, "token create kari --role operator --dam own")
    with create_http_client(cluster) as http:
        http.headers["Authorization"] = f"Bearer {secret}"
        yield http


def reuse_sensor_id(cluster):
    reused = SensorInfo("reused", "own", "own-link", "strain")
    end = format_time(int(time.time()) + 1)
    run_command("cluster", "retire-sensors", cluster.directory, "reused", f"--at={end}")
    commit_command(cluster.directory, AddSensors((reused,)))
    cluster.wait_until_healthy()


def index_alarms(http):
    return {each["sensor_id"]: each for each in http.get("/api/v1/alarms").json()["alarms"]}


def read_stream(http, **body):
    """Return the text of a stream up to its second checkpoint after a reading."""
    with http.stream("POST", "/api/v1/stream", json=body) as response:
        text = ""
        for line in response.raise_for_status().iter_lines():
            text += line + "\n"
            if text.partition('"value"')[2].count('"cursor"') == 2:
                return text


def test_no_readable_route_reveals_another_dam(admin, limited):
    now = int(time.time())
    variants = [
        {},
        {"text": "-a"},
        {"sensor": "own-a"},
        {"sensor": "own-a"} | RANGE,
        {"dam": "own"} | RANGE,
        {"dam": "own", "start": format_time(now - 3600), "end": format_time(now + 3600)},
        {"format": "csv"},
    ]
    filtered_paths = set()
    for path, methods in admin.get("/openapi.json").json()["paths"].items():
        for parameters in variants if "get" in methods and path != "/api/v1/stream" else ():
            response = limited.get(path, params=parameters)
            assert "hidden" not in response.text and not response.is_server_error, path
            if response.is_success and "hidden" in admin.get(path, params=parameters).text:
                filtered_paths.add(path.removeprefix("/api/v1"))
    assert filtered_paths >= {
        *("/readings", "/sensors", "/latest", "/links", "/cluster", "/installations", "/search"),
        *("/annotations", "/alarms", "/alarms/events", "/alarms/rules", "/metrics", "/report"),
    }
    assert all(limited.get(path).is_success for path in ("/", "/dashboard/main.js"))
    assert limited.get("/api/v1/session").json()["dams"] == ["own"]


def test_shared_link_counts_only_the_own_sensors_and_alarms(admin, limited):
    for http, expected in (admin, 2), (limited, 1):
        links = {each["link"]: each for each in http.get("/api/v1/links").json()["links"]}
        assert links["shared"]["sensor_count"] == expected
        series = f'rokstad_alarms_active{{link="shared",severity="warning"}} {expected}.0'
        assert series in http.get("/metrics").text
    listing = limited.get("/api/v1/alarms", params={"link": "shared"}).json()
    assert listing["failing_channels"] == ["own-hook"]
    assert "dead_link" in {alarm["condition"] for alarm in listing["alarms"]}


def test_log_keeps_the_own_version_of_a_rule_that_moved_between_dams(limited):
    actions = limited.get("/api/v1/alarms/events").json()["actions"]
    assert [
        each["message"].partition(", ")[0] for each in actions if "moved" in each["message"]
    ] == [f"Rule moved moved {direction} another dam: type drift" for direction in ("to", "from")]


def test_sensor_with_readings_of_another_dam_cannot_be_flagged(limited):
    flag = {"type": "flag", "sensor": "reused", "text": "x"} | RANGE
    assert limited.post("/api/v1/annotations", json=flag).status_code == 403


@pytest.mark.parametrize(
    "selector",
    [
        {"sensor": "hidden-a"},
        {"sensor": "unknown"},
        {"link": "hidden-link"},
        {"dam": "hidden"},
        {"kind": "hidden-kind"},
    ],
)
def test_selector_of_another_dam_is_refused_on_every_route(limited, selector):
    statuses = {}
    for path, methods in limited.get("/openapi.json").json()["paths"].items():
        names = {each["name"] for each in methods.get("get", {}).get("parameters", ())}
        if names >= selector.keys():
            values = RANGE | {"sensor": "own-a"} | selector
            parameters = {name: values[name] for name in names & values.keys()}
            with limited.stream("GET", path, params=parameters) as response:
                statuses[path] = response.status_code
    statuses["acceptances"] = limited.post(
        "/api/v1/drift/acceptances",
        json={"link": ["shared"]} | {name: [value] for name, value in selector.items()},
    ).status_code
    assert statuses == dict.fromkeys(statuses, 403) and len(statuses) > 5


def test_stream_and_cursor_deliver_only_the_own_dam(admin, limited):
    assert "hidden-a" in read_stream(admin, link=["shared"])
    selections = Selection(), Selection(links=("shared",)), Selection(origin_link="shared")
    for body in {}, *({"cursor": encode_cursor(Cursor(each))} for each in selections):
        text = read_stream(limited, **body)
        assert text.count("own-a") == 10 and "hidden" not in text
    cursor = json.loads(text.splitlines()[-1])["cursor"]
    with limited.stream("POST", "/api/v1/stream", json={"cursor": cursor}) as response:
        assert response.is_success
    body = {"cursor": encode_cursor(Cursor(Selection(dams=("hidden",))))}
    assert limited.post("/api/v1/stream", json=body).status_code == 403


@pytest.mark.parametrize("sensor", ["own-a", "hidden-a"])
def test_operator_changes_only_the_own_dam(admin, limited, sensor):
    alarm = {"ids": [index_alarms(admin)[sensor]["id"]]}
    note = admin.get("/api/v1/annotations", params={"sensor": sensor}).json()["annotations"][0]
    rule = {"type": "no_data", "name": "added", "sensor": sensor}
    for method, path, body in [
        ("POST", "alarms/acknowledgements", alarm),
        ("POST", "alarms/shelves", alarm | {"duration_seconds": 60}),
        ("POST", "alarms/rules/preview", {"put": [rule]}),
        ("POST", "alarms/rules", rule),
        ("PATCH", "alarms/rules", [{"type": "drift", "name": sensor, "dam": "own"}]),
        ("DELETE", f"alarms/rules/{sensor}", None),
        ("POST", "annotations", {"type": "flag", "sensor": sensor, "text": "x"} | RANGE),
        ("DELETE", f"annotations/{note['id']}", None),
        ("PATCH", "sensors", {"sensor": [sensor], "unit": "mm"}),
        ("POST", "installations/abandonments", {"sensor": [sensor]}),
        ("POST", "readings", {"sensor": [sensor]}),
    ]:
        response = limited.request(method, f"/api/v1/{path}", json=body)
        assert response.is_success if sensor == "own-a" else "dams" in response.json()["detail"], (
            path
        )
    assert index_alarms(admin)["hidden-a"]["acknowledged_by"] is None


@pytest.mark.parametrize("selector", [{}, {"kind": "strain"}, {"link": "shared"}])
def test_rule_that_could_cover_another_dam_is_refused(limited, selector):
    rule = {"type": "limit", "name": "broad", "high": 9} | selector
    assert limited.post("/api/v1/alarms/rules", json=rule).status_code == 403


@pytest.mark.parametrize(("dams", "expected"), [((), [200] * 3), (("own",), [403, 200, 200])])
def test_new_route_is_closed_until_it_declares_how_it_filters(dams, expected):
    async def get_dams(scope: CallerScope):
        return scope.dams

    router, context = APIRouter(), MagicMock(confirm_configuration=AsyncMock())
    router.get("/undeclared")(lambda: "data")
    router.get("/neutral", dependencies=[NO_DAM_DATA])(lambda: "data")
    router.get("/filtered")(get_dams)
    context.find_valid_token.return_value = Token("kari", Role.VIEWER, dams=dams)
    app = create_app(context, MagicMock(get_catalog=AsyncMock()), [router], AsyncMock())

    async def get_statuses():
        options = {"base_url": "https://node.test", "headers": {"Authorization": "Bearer secret"}}
        async with httpx.AsyncClient(transport=httpx.ASGITransport(app), **options) as http:
            return [(await http.get(route.path)).status_code for route in router.routes]

    assert asyncio.run(get_statuses()) == expected


def test_expiry_ends_a_stream_and_is_listed(cluster, admin):
    secret = invoke_command(cluster, "token create brief --expires 5s")
    headers = {"Authorization": f"Bearer {secret}"}
    with admin.stream("GET", "/api/v1/stream", headers=headers) as response:
        assert response.is_success
        with pytest.raises(httpx.TransportError):
            response.read()
    assert admin.get("/api/v1/latest", headers=headers).status_code == 401
    assert "expired" in invoke_command(cluster, "token list")
    invoke_command(cluster, "token create brief --role admin --expires 2999-01-01T00:00:00Z")
    with pytest.raises(InvalidInputError, match="last admin token that does not expire"):
        invoke_command(cluster, "token revoke admin")
    assert admin.delete("/api/v1/tokens/brief").status_code == 204
    events = json.loads(invoke_command(cluster, "token log --json"))["events"][:3]
    assert [(event["type"], event["user"], event["token"]["role"]) for event in events] == [
        ("revoked", "admin", "admin"),
        ("created", "admin", "admin"),
        ("created", "admin", "viewer"),
    ]


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"dams": []}, "dams"),
        ({"dams": ["unknown"]}, "dam 'unknown'"),
        ({"dams": ["own"], "role": "admin"}, "dams must be omitted"),
        ({"expires_at": "2020-01-01T00:00:00Z"}, "must be in the future"),
        ({"expires_at": "soon"}, "RFC 3339"),
    ],
)
def test_invalid_limit_is_refused(admin, fields, message):
    response = admin.post("/api/v1/tokens", json={"name": "other"} | fields)
    assert response.status_code == 400 and message in response.json()["detail"]
