"""Requests that arrive late, twice, or at a node whose configuration is outdated."""

import contextlib
import http.client
import json
import signal
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from rokstad.client.settings import load_client_settings
from rokstad.delivery.times import format_time
from rokstad.errors import UnavailableError
from rokstad.node.etcd.keys import LOCK_KEY
from rokstad.protocol.records import SeriesStart
from tests.support.delivery import create_block, create_sensor
from tests.support.preloaded import START, create_http_client, start_cluster_with_records

RULE = {"type": "no_data", "name": "silence", "sensor": "a"}
NOTE = {"type": "note", "sensor": "a", "text": "x", "start": "2026-01-01", "end": "2026-01-02"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("late_requests") / "cluster"
    records = {"x": [SeriesStart(0, START), create_block(0, START, [7] * 10)]}
    with start_cluster_with_records(directory, [create_sensor("a", "x", 0)], records, 3) as started:
        yield started


@pytest.fixture
def admin(cluster):
    cluster.wait_until_healthy()
    with create_http_client(cluster) as client:
        yield client


def create_token(admin, name, **fields):
    response = admin.post("/api/v1/tokens", json={"name": name, "role": "admin"} | fields)
    return {"Authorization": f"Bearer {response.raise_for_status().json()['token']}"}


def list_rule_names(admin):
    return [rule["name"] for rule in admin.get("/api/v1/alarms/rules").json()["rules"]]


@contextlib.contextmanager
def pause_nodes(cluster, *names):
    cluster.signal_nodes(signal.SIGSTOP, *names)
    try:
        yield
    finally:
        cluster.signal_nodes(signal.SIGCONT, *names)


def hold_first_change(monkeypatch):
    """Make the next change time out without being sent, and return a list that receives it."""
    held, handle_request = [], httpx.HTTPTransport.handle_request

    def hold_request(transport, request):
        if request.method != "GET" and not held:
            held.append(request)
            raise httpx.ReadTimeout("held")
        return handle_request(transport, request)

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", hold_request)
    return held


def test_body_that_arrives_after_the_revocation_changes_nothing(cluster, admin):
    authorization = create_token(admin, "late")
    context = ssl.create_default_context(cafile=load_client_settings(cluster.directory).ca_file)
    url, pending = admin.base_url, []
    for method, path, body in [
        ("POST", "tokens", {"name": "successor", "role": "admin"}),
        ("POST", "alarms/rules", RULE),
        ("POST", "alarms/acknowledgements", {"ids": ["unknown"]}),
        ("POST", "annotations", NOTE),
        ("PATCH", "sensors", {"sensor": ["a"], "unit": "mm"}),
    ]:
        connection = http.client.HTTPSConnection(url.host, url.port, context=context, timeout=60)
        data = json.dumps(body).encode()
        headers = authorization | {"Content-Type": "application/json", "Content-Length": len(data)}
        connection.request(method, f"/api/v1/{path}", headers=headers)
        pending.append((connection, data))
    admin.get("/api/v1/tokens", headers=authorization).raise_for_status()
    admin.delete("/api/v1/tokens/late").raise_for_status()
    for connection, data in pending:
        with contextlib.closing(connection):
            connection.send(data)
            assert connection.getresponse().status == 401


def test_change_that_is_queued_behind_the_revocation_is_refused(cluster, admin):
    async def acquire_lock(etcd):
        lease_id = await etcd.grant_lease(60)
        entry = await etcd.get_entry(LOCK_KEY)
        return (
            not entry.lease
            and await etcd.compare_and_put(entry, b"", lease_id=lease_id)
            and lease_id
        )

    authorization = create_token(admin, "queued")
    lease_id = cluster.wait_until(lambda: cluster.call_etcd(acquire_lock))
    with ThreadPoolExecutor() as executor:
        revocation = executor.submit(admin.delete, "/api/v1/tokens/queued")
        time.sleep(1)
        body = {"name": "heir", "role": "admin"}
        creation = executor.submit(admin.post, "/api/v1/tokens", json=body, headers=authorization)
        time.sleep(1)
        cluster.call_etcd(lambda etcd: etcd.revoke_lease(lease_id))
    revocation.result().raise_for_status()
    newest = admin.get("/api/v1/tokens/events").json()["events"][0]
    assert newest["type"] == "revoked", creation.result().text


def test_delayed_copy_of_a_change_does_not_undo_a_later_one(cluster, admin, monkeypatch):
    admin.post("/api/v1/alarms/rules", json=RULE).raise_for_status()
    with cluster.create_client() as client:
        deletions = hold_first_change(monkeypatch)
        client.send_request("DELETE", "/api/v1/alarms/rules/silence")
        admin.post("/api/v1/alarms/rules", json=RULE).raise_for_status()
        edits = hold_first_change(monkeypatch)
        client.edit_sensors("a", unit="first")
        client.edit_sensors("a", unit="second")
        for request in (*deletions, *edits):
            admin.send(request).raise_for_status()
        assert client.get_sensors()["unit"].to_pylist() == ["second"]
    assert "silence" in list_rule_names(admin)


def test_refused_repetition_does_not_claim_that_nothing_changes(cluster, monkeypatch):
    hold_first_change(monkeypatch)
    with (
        cluster.create_client() as client,
        pytest.raises(UnavailableError, match="may take effect"),
    ):
        client.send_request("DELETE", "/api/v1/alarms/rules/absent")


def test_post_with_an_idempotency_key_applies_once(admin):
    headers = {"Idempotency-Key": "key"}
    assert admin.post("/api/v1/annotations", json=NOTE, headers=headers).status_code == 400
    headers["Rokstad-Generation"] = admin.get("/api/v1/session").headers["Rokstad-Generation"]
    notes = []
    for delay_seconds in 0, 1:
        time.sleep(delay_seconds)
        notes.append(admin.post("/api/v1/annotations", json=NOTE, headers=headers).json())
    assert admin.get("/api/v1/annotations").json()["annotations"] * 2 == notes
    tokens = [admin.post("/api/v1/tokens", json={"name": "once"}, headers=headers) for _ in "12"]
    assert [each.status_code for each in tokens] == [201, 409]


def test_alarm_action_that_reaches_the_owner_after_the_expiry_is_refused(cluster, admin):
    def list_alarms():
        alarms = admin.get("/api/v1/alarms").json().get("alarms", ())
        return [each for each in alarms if each["condition"] == "high"]

    rule = {"type": "limit", "name": "limit", "sensor": "a", "high": 1}
    admin.post("/api/v1/alarms/rules", json=rule).raise_for_status()
    [alarm] = cluster.wait_until(list_alarms)
    owner, expiry = cluster.get_owner("x"), int(time.time()) + 6
    authorization = create_token(admin, "kari", expires_at=format_time(expiry))
    forwarder = next(name for name in cluster.list_nodes() if name != owner)
    with create_http_client(cluster, forwarder) as operator, ThreadPoolExecutor() as executor:
        operator.headers.update(authorization)
        time.sleep(max(0, expiry - 0.7 - time.time()))
        with pause_nodes(cluster, owner):
            responses = [
                executor.submit(
                    operator.post, f"/api/v1/alarms/{path}", json={"ids": [alarm["id"]]} | body
                )
                for path, body in [("acknowledgements", {}), ("shelves", {"duration_seconds": 60})]
            ]
            time.sleep(0.8)
    assert [each.result().status_code for each in responses] == [401] * 2
    assert cluster.wait_until(list_alarms)[0]["acknowledged_by"] is None


def test_node_without_a_majority_refuses_nothing_that_may_be_new(cluster, admin):
    with pause_nodes(cluster, "node-01", "node-02"), ThreadPoolExecutor() as executor:
        responses = [
            executor.submit(admin.get, "/api/v1/stream?sensor=new"),
            executor.submit(admin.get, "/api/v1/stream", headers={"Authorization": "Bearer new"}),
            executor.submit(admin.post, "/api/v1/alarms/rules/preview?partial=true", json={}),
        ]
        assert [each.result().status_code for each in responses] == [503] * 3
