"""Alarms, notifications and the MQTT feed while the owner of a link is paused and killed."""

import contextlib
import signal
from collections import defaultdict
from datetime import datetime
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from rokstad.cli.cluster_sensors import move_sensors
from rokstad.formats.scenario import RadioOutage, ScenarioSettings, write_scenario
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.cluster import start_cluster
from tests.support.receivers import (
    HOST,
    find_free_port,
    start_broker,
    start_smtp_server,
    start_webhook_server,
    subscribe_to_feed,
)

# The second of the first reading.
START = 1_767_225_600
# The length of the scenario, in seconds.
DURATION = 600
SPIKE_SECONDS = range(5, DURATION - 1, 3)
OUTAGE_SPIKE_SECOND = 300
SENSORS = assign_addresses(
    [SensorInfo(name, "dam", "a", "strain") for name in ("step", "spikes", "ramp")]
    + [SensorInfo(f"remote-{index}", "dam", "b", "strain") for index in range(8)]
)
SERIES = np.zeros((len(SENSORS), DURATION))
SERIES[0, 20:], SERIES[1, SPIKE_SECONDS], SERIES[2, 500:] = 12, 12, 6
SERIES[3, OUTAGE_SPIKE_SECOND] = 12
RULES = [
    {"type": "limit", "name": "high", "kind": "strain", "high": 10},
    {
        "type": "rate_of_change",
        "name": "r",
        "sensor": "ramp",
        "max_change": 5,
        "window_seconds": 480,
    },
    {"type": "dead_link", "name": "default-dead-link", "link": "b", "timeout_seconds": 150},
]


def get_offset(timestamp):
    return int(datetime.fromisoformat(timestamp).timestamp()) - START


def read_logs(cluster):
    return "".join(path.read_text() for path in cluster.directory.glob("*.log"))


def assemble_feed(messages):
    """Return each sensor's values. A message may repeat readings, but must not skip any."""
    series = defaultdict(list)
    for _, body in list(messages):
        values, offset = series[body["sensor_id"]], get_offset(body["start"])
        assert offset <= len(values), f"{body['sensor_id']} skips [{len(values)}, {offset})"
        values += body["values"][len(values) - offset :]
    return series


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("failover")
    settings = ScenarioSettings(events=(RadioOutage(link="b", start=200, duration=300),))
    scenario_path = write_scenario(directory / "scenario", settings, SENSORS, START, SERIES)
    broker_port = find_free_port()
    persistence = "persistence true", f"persistence_location {directory}/"
    start_persistent_broker = partial(start_broker, directory, *persistence, port=broker_port)
    with (
        contextlib.ExitStack() as broker_stack,
        subscribe_to_feed(broker_stack.enter_context(start_persistent_broker())) as messages,
        start_webhook_server() as webhook,
        start_smtp_server() as mailbox,
        start_cluster(directory / "cluster", SENSORS, node_count=3, max_age=10) as cluster,
        cluster.create_client() as client,
    ):

        def call_api(method, path, body=None, **parameters):
            return client.send_request(method, f"/api/v1/{path}", parameters, body).json()

        def list_alarms():
            alarms = call_api("GET", "alarms")["alarms"]
            return {alarm["sensor_id"]: alarm for alarm in alarms if alarm["condition"] != "drift"}

        def wait_for_alarm(sensor_id, start, occurrence_count=1):
            """Late blocks can only move the start of an alarm back and increase its count."""

            def get_alarm():
                alarm = list_alarms().get(sensor_id)
                has_start = alarm and get_offset(alarm["started_at"]) <= start
                return has_start and alarm["occurrence_count"] >= occurrence_count and alarm

            return cluster.wait_until(get_alarm)

        def get_notified_log():
            events = call_api("GET", "alarms/events", limit=10_000)["events"][::-1]
            notified_ids = {event["id"] for event in webhook.get_events()}
            return all(event["id"] in notified_ids for event in events) and events

        cluster.wait_until_healthy()
        for rule in RULES:
            call_api("POST", "alarms/rules", rule)
        webhook.status = 503
        call_api("POST", "alarms/channels", {"type": "webhook", "name": "hook", "url": webhook.url})
        server = {"host": HOST, "port": mailbox.port, "security": "none"}
        addresses = {"sender": "a@example.org", "recipients": ["b@example.org"]}
        call_api("POST", "alarms/channels", {"type": "email", "name": "mail"} | server | addresses)
        move_sensors(cluster.directory, ["remote-7"], "a", at="2026-01-01T00:01:40Z")
        broker = {"host": HOST, "port": broker_port, "tls": False}
        call_api("PUT", "mqtt", broker)
        field = cluster.start_field(scenario_path, directory / "output", "--speed=30")

        alarm = wait_for_alarm("step", 20)
        body = {"ids": [alarm["id"]], "comment": "inspected"}
        (acknowledged,) = call_api("POST", "alarms/acknowledgements", body)["alarms"]
        cluster.wait_until(lambda: messages and mailbox.messages)
        cluster.wait_until(lambda: "hook" in call_api("GET", "alarms")["failing_channels"])
        broker_stack.close()
        paused = cluster.get_owner("a")
        cluster.signal_nodes(signal.SIGSTOP, paused)
        with cluster.create_client(*cluster.processes.keys() - {paused}) as majority_client:
            majority_client.send_request("GET", "/api/v1/alarms", {"link": "a"})
        cluster.signal_nodes(signal.SIGCONT, paused)
        cluster.wait_until_healthy()
        cluster.kill_nodes(cluster.get_owner("a"))
        webhook.status = 200
        cluster.wait_until(lambda: "mqtt_feed_failed" in read_logs(cluster))
        broker_stack.enter_context(start_persistent_broker())
        call_api("PUT", "mqtt", broker | {"username": "changed"})
        assert field.wait(240) == 0

        cluster.wait_until(lambda: sum(map(len, assemble_feed(messages).values())) == SERIES.size)
        wait_for_alarm("spikes", SPIKE_SECONDS[0], len(SPIKE_SECONDS))
        wait_for_alarm("ramp", 500)
        wait_for_alarm("remote-0", OUTAGE_SPIKE_SECOND)
        cluster.wait_until(lambda: not call_api("GET", "alarms")["failing_channels"])

        def restart_broker(*settings):
            broker_stack.close()
            broker_stack.enter_context(start_persistent_broker(*settings))

        yield SimpleNamespace(
            cluster=cluster,
            messages=messages,
            restart_broker=restart_broker,
            restart_feed=lambda: call_api("PUT", "mqtt", broker | {"start": "earliest"}),
            events=cluster.wait_until(get_notified_log),
            alarms=list_alarms(),
            acknowledged=acknowledged,
            webhook=webhook,
            mailbox=mailbox,
            feed=assemble_feed(messages),
            logs=read_logs(cluster),
        )


def test_acknowledged_alarm_survives_and_is_not_raised_again(run):
    assert run.alarms["step"] == run.acknowledged
    assert run.acknowledged["comment"] == "inspected" and run.acknowledged["acknowledged_by"]
    types = [
        event["type"]
        for event in run.events
        if (event["alarm"]["sensor_id"], event["alarm"]["condition"]) == ("step", "high")
    ]
    assert types == ["raised", "acknowledged"]


def test_every_reading_is_evaluated_exactly_once(run):
    assert run.alarms["spikes"]["occurrence_count"] == len(SPIKE_SECONDS)


def test_rate_of_change_uses_readings_of_previous_owner(run):
    assert get_offset(run.alarms["ramp"]["started_at"]) == 500


def test_step_raises_drift_alarm(run):
    alarms = [event["alarm"] for event in run.events]
    assert ("ramp", "drift") in {(alarm["sensor_id"], alarm["condition"]) for alarm in alarms}


def test_outage_raises_one_link_alarm_and_its_readings_alarm_with_their_sample_time(run):
    assert run.alarms.keys() == {"step", "spikes", "ramp", "remote-0", "remote-7", None}
    assert run.alarms["remote-7"]["condition"] == "backlog_wait"
    assert run.alarms[None]["condition"] == "dead_link"
    assert (run.alarms[None]["occurrence_count"], run.alarms[None]["is_active"]) == (1, False)
    assert get_offset(run.alarms["remote-0"]["started_at"]) == OUTAGE_SPIKE_SECOND


def test_new_owner_sends_pending_notifications_in_order(run):
    events = [event for event in run.webhook.get_events() if event["alarm"]["link"] == "a"]
    sequences = list(dict.fromkeys(event["sequence"] for event in events))
    assert sequences == list(range(len(sequences))) != []


def test_email_names_the_alarm(run):
    assert any(run.acknowledged["id"] in message.get_content() for message in run.mailbox.messages)


def test_feed_has_every_reading_within_the_error_bound(run):
    delivered = [run.feed[sensor.sensor_id] for sensor in SENSORS]
    np.testing.assert_allclose(delivered, SERIES, rtol=0, atol=0.05)


def test_logs_record_failures_and_acknowledgements_but_no_webhook_url(run):
    assert "notification_failed" in run.logs and "alarm_acknowledged" in run.logs
    assert "secret-path" not in run.logs


def test_feed_resumes_by_itself_after_refused_publications(run, tmp_path):
    (tmp_path / "acl").write_text("topic read #\n")
    run.restart_broker(f"acl_file {tmp_path / 'acl'}")
    run.restart_feed()
    run.cluster.wait_until(lambda: "Not authorized" in read_logs(run.cluster))
    run.messages.clear()
    run.restart_broker()

    def count_readings():
        return len(
            {
                (body["sensor_id"], get_offset(body["start"]) + index)
                for _, body in list(run.messages)
                for index in range(len(body["values"]))
            }
        )

    assert run.cluster.wait_until(lambda: count_readings() == SERIES.size)
