"""Tokens, roles, commands and metrics on a node process."""

import json
import re
import ssl
from pathlib import Path

import httpx
import pytest
from prometheus_client.parser import text_string_to_metric_families
from typer.testing import CliRunner

from rokstad.cli.main import app
from rokstad.client.settings import load_client_settings
from rokstad.errors import InvalidInputError
from tests.support.alarms import create_sensors
from tests.support.cluster import start_cluster
from tests.support.receivers import HOST, start_broker, start_smtp_server, start_webhook_server

ALERT_RULES_PATH = Path(__file__).parents[2] / "examples/prometheus/alerts.yml"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("administration") / "cluster"
    with start_cluster(directory, create_sensors(2), max_age=6) as cluster:
        cluster.wait_until_healthy()
        invoke_command(
            cluster, "alarm rule set default-dead-link --type dead_link --timeout-seconds 1"
        )
        yield cluster


def invoke_command(cluster, command):
    arguments = [*command.split(), "--cluster", str(cluster.directory)]
    result = CliRunner().invoke(app, arguments, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout.strip()


def send_request(cluster, token, method, path, **options):
    settings = load_client_settings(cluster.directory)
    headers = {"Authorization": f"Bearer {token or settings.token}"}
    context = ssl.create_default_context(cafile=settings.ca_file)
    url = settings.urls[0] + path
    return httpx.request(
        method, url, headers=headers, verify=context, trust_env=False, timeout=60, **options
    )


def test_revoked_token_is_refused(cluster):
    token = invoke_command(cluster, "token create kari")
    assert send_request(cluster, token, "GET", "/api/v1/session").json()["role"] == "viewer"
    listing = invoke_command(cluster, "token list")
    assert "kari" in listing and token not in listing
    invoke_command(cluster, "token revoke kari")
    for path in ("/", "/dashboard/main.js", "/metrics", "/api/v1/alarms", "/api/v1/search?text=s"):
        assert send_request(cluster, token, "GET", path).status_code == 401
    assert token not in cluster.get_log_path("node-00").read_text()


@pytest.mark.parametrize("role", ["viewer", "operator"])
def test_role_limits_every_route_that_changes_or_reveals_settings(cluster, role):
    token = invoke_command(cluster, f"token create {role} --role {role}")
    paths = send_request(cluster, token, "GET", "/openapi.json").json()["paths"]
    actual, expected = {}, {}
    for path in filter(re.compile("alarms|tokens|mqtt").search, paths):
        for method in paths[path]:
            response = send_request(cluster, token, method, path.format(name="unknown"))
            actual[method, path] = response.status_code == 403
            needs_admin = re.search("tokens|mqtt|channels", path) is not None
            expected[method, path] = needs_admin or (role == "viewer" and method != "get")
    assert actual == expected != {}


@pytest.mark.parametrize(
    ("command", "message"),
    [
        ("token revoke admin", "last admin token"),
        ("token create admin", "exists"),
        ("token create other --role root", "role"),
        ("token revoke ../mqtt", "name"),
        ("alarm rule set r --kind strian --high 1", "kind='strian'"),
        ("alarm rule set r --low 2 --high 1", "L .2. must be below H"),
        ("alarm rule set r --high nan", "high"),
        ("alarm rule set r --type drift --high 1", "high"),
        ("alarm rule delete unknown", "no rule"),
        ("alarm acknowledge unknown", "no alarm"),
        ("alarm list --dam unknown", "dam 'unknown'"),
        (f"mqtt enable {HOST} --topic-prefix a/#", "topic_prefix"),
        (f"mqtt enable {HOST} --start yesterday", "start"),
    ],
)
def test_invalid_command_names_the_problem(cluster, command, message):
    with pytest.raises(InvalidInputError, match=message):
        invoke_command(cluster, command)


@pytest.mark.parametrize(
    "body", [b"", b"[" * 50_000, b'{"name": "\xff"}', b'{"ids": ["\\ud800"]}'], ids=range(4)
)
def test_malformed_body_is_refused(cluster, body):
    for path in ("alarms/rules", "alarms/channels", "alarms/acknowledgements", "tokens"):
        assert (
            send_request(cluster, None, "POST", f"/api/v1/{path}", content=body).status_code == 400
        )


def test_sensor_rule_extends_kind_rule_until_deleted(cluster):
    invoke_command(cluster, "alarm rule set by-kind --kind strain --low -5 --high 5")
    invoke_command(cluster, "alarm rule set by-sensor --sensor s0 --high-high 9")
    listing = invoke_command(cluster, "alarm rule list --sensor s0")
    assert re.search(r"high +5.0 +0.2 +by-kind\nhigh_high +9.0 +0.2 +by-sensor", listing)
    invoke_command(cluster, "alarm rule delete by-sensor")
    assert "low=-5.0" in invoke_command(cluster, "alarm rule list --sensor s0")


def test_file_of_rules_is_set_entirely_or_not_at_all(cluster, tmp_path):
    path = tmp_path / "rules.csv"
    path.write_text("name,sensor,high\nimported,s1,7\nmistyped,S0,8\n")
    with pytest.raises(InvalidInputError, match="rule 'mistyped': sensor='S0'"):
        invoke_command(cluster, f"alarm rule import {path}")
    assert "imported" not in invoke_command(cluster, "alarm rule list")
    path.write_text("name,sensor,high\nimported,s1,7\n")
    invoke_command(cluster, f"alarm rule import {path}")
    assert "high=7.0" in invoke_command(cluster, "alarm rule list --sensor s1")


def test_channels_can_be_tested_and_are_listed_without_secrets(cluster, tmp_path):
    (tmp_path / "secret").write_text("hmac-key\n")
    with start_webhook_server() as webhook, start_smtp_server() as mailbox:
        server = f"--host {HOST} --port {mailbox.port} --security none"
        invoke_command(cluster, f"alarm channel email mail {server} --from a@x.test --to b@x.test")
        secret = f"--secret-file {tmp_path}/secret"
        invoke_command(cluster, f"alarm channel webhook hook {webhook.url} {secret}")
        listing = invoke_command(cluster, "alarm channel list")
        webhook.status = 500
        with pytest.raises(InvalidInputError, match="status 500"):
            invoke_command(cluster, "alarm channel test hook")
        invoke_command(cluster, "alarm channel test mail")
        for name in ("hook", "mail"):
            invoke_command(cluster, f"alarm channel delete {name}")
    assert "[Rokstad] Test notification" in [message["Subject"] for message in mailbox.messages]
    assert "b@x.test" in listing and "hmac-key" not in listing and "secret-path" not in listing


def test_feed_can_be_enabled_and_disabled(cluster, tmp_path):
    with start_broker(tmp_path) as port:
        invoke_command(cluster, f"mqtt enable {HOST} --port {port} --no-tls")
        assert json.loads(invoke_command(cluster, "mqtt show"))["broker"]["port"] == port
        invoke_command(cluster, "mqtt disable")
    assert json.loads(invoke_command(cluster, "mqtt show")) == {"broker": None}


def test_example_alert_rules_use_only_exported_metrics(cluster):
    exported = re.findall(r"# TYPE (\w+)", send_request(cluster, None, "GET", "/metrics").text)
    assert set() < set(re.findall(r"rokstad_\w+", ALERT_RULES_PATH.read_text())) <= set(exported)


def test_link_without_gateway_raises_alarm_that_commands_and_metrics_show(cluster):
    (alarm,) = cluster.wait_until(
        lambda: json.loads(invoke_command(cluster, "alarm list --json"))["alarms"]
    )
    assert alarm["id"] in invoke_command(cluster, "alarm list --sensor s1")
    assert "not delivering on time: 1 gateway_offline" in invoke_command(cluster, "status")
    invoke_command(cluster, "alarm acknowledge --rule default-dead-link --comment [red]known")
    invoke_command(cluster, f"alarm acknowledge {alarm['id']} --comment repeated")
    assert "acknowledged by admin: [red]known" in invoke_command(cluster, "alarm log")
    families = text_string_to_metric_families(send_request(cluster, None, "GET", "/metrics").text)
    values = {
        sample.name: sample.value
        for family in families
        for sample in family.samples
        if sample.labels == {"link": "link", "severity": "critical"}
    }
    assert values == {"rokstad_alarms_active": 1, "rokstad_alarms_unacknowledged": 0}


def test_gateway_idle_time_is_exported_before_the_first_tick(cluster):
    metrics = send_request(cluster, None, "GET", "/metrics").text
    assert float(re.search(r'link_gateway_idle_seconds\{link="link"\} (\S+)', metrics)[1]) > 0
