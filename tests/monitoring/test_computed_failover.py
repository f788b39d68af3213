"""Streams, alarms and the MQTT feed of entered and computed sensors while their owners die."""

import contextlib
import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from types import SimpleNamespace

import numpy as np
import pytest

from rokstad.formats.scenario import ScenarioSettings, write_scenario
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.cluster import ROKSTAD, run_command, start_cluster
from tests.support.entries import list_rows
from tests.support.receivers import HOST, start_broker, start_webhook_server, subscribe_to_feed

START, DURATION = 1_767_225_600, 900
SPIKE_SECONDS = range(105, DURATION - 1, 7)
RADIO_SENSORS = assign_addresses(
    [SensorInfo("gauge", "dam", "a", "digits"), SensorInfo("barometer", "dam", "b", "pressure")]
)
SERIES = np.full((2, DURATION), [[8000.0], [100.0]])
SERIES[0, 400:], SERIES[1, SPIKE_SECONDS] = 7000, 80
FORMULAS = {
    "pressure": '0.01 * (8000 - "gauge")',
    "compensated": '0.001 * "gauge" - "barometer"',
    "flow": '2 * "weir"',
}
RULES = [
    {"type": "limit", "name": "pressure", "sensor": "pressure", "high_high": 5},
    {"type": "limit", "name": "compensated", "sensor": "compensated", "high_high": -80},
    {"type": "limit", "name": "flow", "sensor": "flow", "high": 20},
]


def convert_time(second):
    return datetime.fromtimestamp(second, UTC)


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory, now = tmp_path_factory.mktemp("computed"), int(time.time())
    scenario = write_scenario(
        directory / "scenario", ScenarioSettings(), RADIO_SENSORS, START, SERIES
    )
    sensors = assign_addresses(
        [*RADIO_SENSORS, SensorInfo("weir", "dam", "no-radio:dam", "manual")]
    )
    streamed, changed, stop_requests = defaultdict(list), [], []
    with (
        start_broker(directory) as broker_port,
        subscribe_to_feed(broker_port) as messages,
        start_webhook_server() as webhook,
        start_cluster(directory / "cluster", sensors, node_count=3, max_age=10) as cluster,
        cluster.create_client() as client,
        ThreadPoolExecutor(1) as executor,
        contextlib.ExitStack() as stack,
    ):

        def call_api(method, path, body=None, **parameters):
            return client.send_request(method, f"/api/v1/{path}", parameters, body).json()

        def follow_stream():
            with cluster.create_client() as consumer:
                for batch in consumer.stream_readings(sensor=[*FORMULAS, "weir"]):
                    for sensor_id, *row in list_rows(batch.readings, "value", "state"):
                        streamed[sensor_id].append((sensor_id, *row))
                    changed.extend(batch.checkpoint.changed)
                    if stop_requests:
                        return

        def wait_until(get_result):
            return cluster.wait_until(
                lambda: (consumer.done() and consumer.result()) or get_result()
            )

        def list_alarms():
            alarms = call_api("GET", "alarms")["alarms"]
            return {each["sensor_id"]: each for each in alarms if each["sensor_id"] in FORMULAS}

        def replace_owner(link):
            cluster.kill_nodes(owner := cluster.get_owner(link))
            cluster.get_owner(link)
            cluster.start_nodes(owner)
            cluster.wait_until_healthy()

        for sensor_id, expression in FORMULAS.items():
            client.set_formula(sensor_id, expression)
        delays = {
            rule["name"]: call_api("POST", "alarms/rules", rule).get("delays") for rule in RULES
        }
        call_api("POST", "alarms/channels", {"type": "webhook", "name": "hook", "url": webhook.url})
        call_api(
            "PUT", "mqtt", {"host": HOST, "port": broker_port, "tls": False, "start": "earliest"}
        )
        stack.callback(stop_requests.append, True)
        consumer = executor.submit(follow_stream)
        client.add_reading("weir", 50, timestamp=convert_time(START - 10**8))
        client.add_reading("weir", 12, timestamp=convert_time(now - 60))
        # The owner of the alarms has then recorded from where it evaluates.
        wait_until(lambda: "flow" in list_alarms())
        field = cluster.start_field(scenario, directory / "output", "--speed=15")
        wait_until(lambda: "compensated" in list_alarms())
        replace_owner("b")
        replace_owner("no-radio:dam")
        assert field.wait(240) == 0
        wait_until(lambda: len(streamed["flow"]) == 2 and len(streamed["compensated"]) == DURATION)
        wait_until(lambda: len(streamed["pressure"]) == DURATION)
        queried = {
            name: list_rows(client.read_readings(sensor=name), "value", "state")
            for name in streamed
        }
        wait_until(lambda: any(body["values"] == [24] for _, body in list(messages)))
        client.add_reading(
            "weir", 1.2, timestamp=convert_time(now - 60), correct=True, reason="typo"
        )
        wait_until(lambda: len(changed) >= 2 and not list_alarms()["flow"]["is_active"])
        wait_until(lambda: list_alarms()["compensated"]["occurrence_count"] >= len(SPIKE_SECONDS))
        wait_until(lambda: "pressure" in list_alarms())
        yield SimpleNamespace(
            cluster=cluster,
            now=now,
            delays=delays,
            streamed=streamed,
            queried=queried,
            changed=changed.copy(),
            messages=messages,
            webhook=webhook,
            alarms=list_alarms(),
            events=call_api("GET", "alarms/events", limit=10_000)["events"][::-1],
        )


def test_stream_equals_the_query_through_both_failovers(run):
    assert run.streamed == run.queried
    values = [row[2] for row in run.streamed["compensated"]]
    np.testing.assert_allclose(values, 0.001 * SERIES[0] - SERIES[1], rtol=0, atol=0.0501)


def test_correction_is_announced_for_the_entry_and_its_formula(run):
    expected = convert_time(run.now - 60), convert_time(run.now - 59)
    ranges = {(each.sensor_id, each.start, each.end) for each in run.changed}
    assert ranges == {("weir", *expected), ("flow", *expected)}


def test_every_computed_reading_is_evaluated_exactly_once(run):
    assert run.alarms["compensated"]["occurrence_count"] == len(SPIKE_SECONDS)
    assert run.alarms["pressure"]["occurrence_count"] == 1
    assert datetime.fromisoformat(run.alarms["pressure"]["started_at"]) == convert_time(START + 400)


def test_only_the_recent_entry_raises_and_its_correction_cancels(run):
    events = [each for each in run.events if each["alarm"]["sensor_id"] == "flow"]
    assert [(each["type"], each["value"]) for each in events] == [
        ("raised", 24),
        ("cancelled", None),
    ]
    run.cluster.wait_until(lambda: events[-1]["id"] in {e["id"] for e in run.webhook.get_events()})


def test_gateway_less_link_raises_no_alarm_of_a_radio(run):
    conditions = {
        e["alarm"]["condition"] for e in run.events if e["alarm"]["link"] not in ("a", "b")
    }
    assert conditions <= {"high", "high_high", "link_unavailable"}


def test_setting_a_limit_states_its_delay_unless_the_gauge_reports_it(run):
    assert run.delays["pressure"] is run.delays["flow"] is None
    assert "up to 15 s after the sample" in run.delays["compensated"][0]
    options = "--sensor=compensated", "--low-low=-200", f"--cluster={run.cluster.directory}"
    output = run_command("alarm", "rule", "set", "compensated", *options, "--dry-run").stdout
    assert "an edge collector cannot warn of it" in " ".join(output.split())


def test_feed_has_every_computed_row_with_its_bound_and_the_correction(run):
    def assemble_feed():
        values, changed_ids = [], set()
        for _, body in list(run.messages):
            if body["state"] == "changed":
                changed_ids.add(body["sensor_id"])
            elif body["sensor_id"] == "pressure":
                offset = int(datetime.fromisoformat(body["start"]).timestamp()) - START
                assert offset <= len(values) and body["error_bound"] == pytest.approx(5e-4)
                values += body["values"][len(values) - offset :]
        return len(values) == DURATION and changed_ids >= {"weir", "flow"} and values

    assert run.cluster.wait_until(assemble_feed) == [row[2] for row in run.queried["pressure"]]


def test_tail_follows_a_computed_sensor(run):
    command = [*ROKSTAD, "tail", f"--cluster={run.cluster.directory}", "--sensor=flow"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            line = next(each for each in process.stdout if "flow" in each)
        finally:
            process.terminate()
    assert "2.4" in line


def test_client_gets_no_rows_for_an_announced_withdrawal(run):
    period = {"start": convert_time(START - 10**8), "end": convert_time(START)}
    with run.cluster.create_client() as client:
        client.withdraw_entries("weir", reason="wrong sensor", **period)
        for sensor_id in ("weir", "flow"):
            assert not client.read_readings(sensor=sensor_id, **period).num_rows
