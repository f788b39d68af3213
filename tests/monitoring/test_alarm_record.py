"""Rule edits, operators' responses and the permanent log on three nodes, two of which then fail."""

import csv
import shutil
import time
from collections import Counter
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest

from rokstad.admin.backup import create_backup
from rokstad.alarms.chunks import decode_entries
from rokstad.alarms.event_log import PAGE_EVENT_COUNT, RETAINED_PAGE_COUNT
from rokstad.configuration.actions import get_queued_actions
from rokstad.formats.scenario import ScenarioSettings, write_scenario
from rokstad.storage.store import Store
from tests.monitoring.test_administration import invoke_command, send_request
from tests.support.alarms import create_sensors
from tests.support.cluster import start_cluster
from tests.support.receivers import start_webhook_server

# The second of the first reading.
START = 1_767_225_600
# The number of sensors.
SENSOR_COUNT = 100
# The number of times that a change of the rule cancels every alarm and another raises it again.
CYCLE_COUNT = 6
RULE = {"type": "limit", "name": "kind", "kind": "strain", "high": 10, "high_high": 12}


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """Every sensor's newest value is 15, so each cycle of `RULE` raises and cancels two alarms."""
    directory, sensors = tmp_path_factory.mktemp("record"), create_sensors(SENSOR_COUNT)
    series = np.full((SENSOR_COUNT, 5), 15.0)
    scenario = write_scenario(directory / "scenario", ScenarioSettings(), sensors, START, series)
    with start_cluster(directory / "cluster", sensors, node_count=3) as cluster:

        def call_api(method, path, body=None, token=None, **parameters):
            url = f"/api/v1/alarms{path}"
            return send_request(cluster, token, method, url, json=body, params=parameters)

        def wait_for_active_alarms(count):
            def count_alarms():
                alarms = call_api("GET", "").json().get("alarms", [])
                return sum(each["is_active"] and each["rule"] == "kind" for each in alarms)

            cluster.wait_until(lambda: count_alarms() == count)

        invoke_command(cluster, "alarm rule delete default-dead-link")
        assert cluster.start_field(scenario, directory / "output", "--speed=50").wait(120) == 0
        for index in range(2 * CYCLE_COUNT + 1):
            arguments = ("DELETE", "/rules/kind") if index % 2 else ("POST", "/rules", RULE)
            call_api(*arguments).raise_for_status()
            wait_for_active_alarms(0 if index % 2 else 2 * SENSOR_COUNT)
        yield SimpleNamespace(cluster=cluster, call_api=call_api)


def find_alarm(run, sensor_id):
    return run.call_api("GET", "", sensor=sensor_id).json()["alarms"][0]


def export_log(run, path, options=""):
    invoke_command(run.cluster, f"alarm log --output {path} {options}")
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def test_preview_names_the_lost_limits_and_the_ending_alarms_and_changes_nothing(run):
    own = {"type": "limit", "name": "own", "sensor": "s0", "high": 14, "high_high": "off"}
    preview = run.call_api("POST", "/rules/preview", {"put": [own]}).json()
    changes = [
        (each["condition"], each["new"] and each["new"]["value"]) for each in preview["changes"]
    ]
    assert changes == [("high_high", None), ("high", 14)]
    assert preview["ending_alarms"] == [find_alarm(run, "s0")]
    output = invoke_command(run.cluster, "alarm rule delete kind --dry-run")
    assert "100 sensors lose the HH limit 12" in output and "alarms that end: 200" in output
    assert run.call_api("GET", "/rules", sensor="s0").json()["limits"]["high"]["rule"] == "kind"
    for path, body in (
        ("/rules", own | {"low": 20}),
        ("/rules/preview", {"put": [own | {"low": "x"}]}),
    ):
        response = run.call_api("POST", path, body)
        assert (response.status_code, response.json()["field"]) == (400, "low")


def test_edit_of_a_changed_or_deleted_rule_is_refused(run):
    rule = {"type": "limit", "name": "shared", "sensor": "s1", "low": 1}
    assert run.call_api("POST", "/rules", rule, revision="new").status_code == 200
    revision = run.call_api("GET", "/rules").json()["revisions"]["shared"]
    statuses = [
        run.call_api("POST", "/rules", rule | {"low": 2}, revision=revision).status_code,
        run.call_api("POST", "/rules", rule | {"low": 3}, revision=revision).status_code,
        run.call_api("DELETE", "/rules/shared", revision=revision).status_code,
        run.call_api("DELETE", "/rules/shared").status_code,
        run.call_api("POST", "/rules", rule, revision=revision).status_code,
    ]
    assert statuses == [200, 409, 409, 204, 409]
    actions = run.call_api("GET", "/events", sensor="s1").json()["actions"][:3]
    values = [
        (each["user"], *(each[key] and each[key]["low"] for key in ("old", "new")))
        for each in actions
    ]
    assert values == [("admin", 2, None), ("admin", 1, 2), ("admin", None, 1)]
    assert "shared" not in invoke_command(run.cluster, "alarm log --sensor s2")


def test_acknowledgements_report_their_outcomes_and_every_comment_is_exported(run, tmp_path):
    token, alarm = (
        invoke_command(run.cluster, "token create ola --role operator"),
        find_alarm(run, "s2"),
    )
    outcomes = []
    for caller, count, comment in ((token, 1, "stale"), (None, 7, "first"), (token, 7, "=second")):
        body = {"ids": [alarm["id"]], "occurrence_counts": {alarm["id"]: count}, "comment": comment}
        outcomes += (
            run.call_api("POST", "/acknowledgements", body, caller).json()["outcomes"].values()
        )
    assert outcomes == ["raised_again", "acknowledged", "already_acknowledged"]
    rows = export_log(run, tmp_path / "log.csv", "--sensor s2")
    comments = [(row["user"], row["comment"]) for row in rows if row["comment"]]
    assert comments == [("ola", "'=second"), ("admin", "first"), ("ola", "stale")]
    assert export_log(run, tmp_path / "log.csv", "--end 2026-01-02") == []
    assert len(export_log(run, tmp_path / "log.csv", "--end 2026-01-02 --clock sampled")) > 2000


def test_shelf_expires(run):
    alarm_id = find_alarm(run, "s3")["id"]
    invoke_command(run.cluster, f"alarm shelve {alarm_id} --minutes 60 --comment repair")
    assert "active, shelved until" in invoke_command(run.cluster, "alarm list --sensor s3")
    run.call_api("POST", "/shelves", {"ids": [alarm_id], "duration_seconds": 1}).raise_for_status()
    run.cluster.wait_until(lambda: "shelved" not in run.call_api("GET", "").json()["counts"])


def test_event_that_a_webhook_refuses_raises_an_alarm_until_it_is_accepted(run):
    def list_refusal_events():
        events = webhook.get_events()
        return [each for each in events if each["alarm"]["condition"] == "notification_refused"]

    alarm_id = find_alarm(run, "s4")["id"]
    with start_webhook_server() as webhook:
        webhook.get_status = lambda body: 422 if alarm_id.encode() + b'"' in body else 200
        invoke_command(
            run.cluster, f"alarm channel webhook strict {webhook.url} --reminder-seconds 0"
        )
        # The owner may not follow the new channel yet, so the comment is repeated.
        body = {"ids": [alarm_id]}
        run.cluster.wait_until(
            lambda: (
                run.call_api("POST", "/acknowledgements", body | {"comment": str(time.time())})
                and webhook.refused_count
            )
        )
        run.cluster.wait_until(list_refusal_events)
        webhook.get_status = lambda _: 200
        run.cluster.wait_until(lambda: len(list_refusal_events()) >= 2)
        invoke_command(run.cluster, "alarm channel delete strict")
    assert alarm_id in {each["alarm"]["id"] for each in webhook.get_events()}
    raised, cleared, *_ = list_refusal_events()
    assert (raised["type"], cleared["type"]) == ("raised", "cleared")
    assert raised["alarm"]["condition"] == "notification_refused"
    assert f"of alarm {alarm_id}: the webhook returned status 422" in raised["alarm"]["message"]


def test_last_node_reports_the_link_and_the_whole_log_survives(run, tmp_path):
    cluster = run.cluster

    def count_backed_up_entries(name):
        create_backup(cluster.directory / name, tmp_path / name, lambda _: None, verify=False)
        with closing(Store(tmp_path / name / "store")) as store:
            chunks = store.read_chunks("link", store.get_summary("link").chunks)
        return len({entry.sequence for chunk in chunks for entry in decode_entries(chunk)})

    def list_outage_events():
        events = webhook.get_events()
        return [each["type"] for each in events if each["alarm"]["condition"] == "link_unavailable"]

    rules = [{"type": "limit", "name": f"r{n}", "sensor": f"s{n}", "low": 1} for n in range(100)]
    run.call_api("PATCH", "/rules", rules).raise_for_status()
    cluster.wait_until(lambda: not get_queued_actions(cluster.read_configuration("node-02")))
    before = export_log(run, tmp_path / "before.csv")
    counts = Counter(row["type"] for row in before if row["rule"] in ("kind", ""))
    assert counts["raised"] + counts["cancelled"] == (2 * CYCLE_COUNT + 1) * 2 * SENSOR_COUNT
    assert (
        counts.total() > RETAINED_PAGE_COUNT * PAGE_EVENT_COUNT + 500
        and counts["rule_created"] > 100
    )
    cluster.wait_until(lambda: count_backed_up_entries("node-01") == len(before))

    with start_webhook_server() as webhook:
        invoke_command(cluster, f"alarm channel webhook hook {webhook.url} --reminder-seconds 0")
        cluster.wait_until(
            lambda: b"hook" in cluster.read_configuration("node-02").documents["alarms"]
        )
        cluster.kill_nodes("node-00", "node-01")
        assert cluster.wait_until(list_outage_events) == ["raised"]
        shutil.rmtree(cluster.get_data_directory("node-00") / "store")
        cluster.start_nodes("node-00", "node-01")
        cluster.wait_until_healthy()
        cluster.wait_until(lambda: "link_unavailable" in run.call_api("GET", "").text)
        cluster.wait_until(lambda: list_outage_events() == ["raised", "cleared"])
    after = export_log(run, tmp_path / "after.csv")
    assert [row["type"] for row in after if row["condition"] == "link_unavailable"] == [
        "cleared",
        "raised",
    ]
    assert after[-len(before) :] == before
    assert {each["id"] for each in webhook.get_events()} <= {row["id"] for row in after}
    cluster.wait_until(lambda: count_backed_up_entries("node-00") == len(after))
