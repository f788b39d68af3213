"""Rolls back an owner's disk between two acknowledgements, on five node processes.

Run `python -m journal.experiments.alarm_log_rollback`. See journal/202-alarm-log-records.md.
"""

import shutil
import signal
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np

from rokstad.formats.scenario import ScenarioSettings, write_scenario
from tests.support.alarms import create_sensors
from tests.support.cluster import start_cluster
from tests.support.receivers import start_webhook_server

START, SENSORS = 1_767_225_600, create_sensors(13)


def run_trial(directory, cluster, webhook):
    def call_api(method, path, **body):
        with cluster.create_client() as client:
            return client.send_request(method, f"/api/v1/alarms{path}", json=body or None).json()

    def list_alarms():
        return [each for each in call_api("GET", "")["alarms"] if each["rule"] == "limit"]

    def collect_readings(duration, alarm_count):
        series = np.zeros((len(SENSORS), duration))
        series[0, 10:] = series[1:, 150:] = 15
        output = directory / str(duration)
        scenario = write_scenario(output, ScenarioSettings(), SENSORS, START, series)
        assert cluster.start_field(scenario, output / "run", "--speed=20").wait(200) == 0
        cluster.wait_until(lambda: len(list_alarms()) == alarm_count)

    call_api("POST", "/rules", type="limit", name="limit", kind="strain", high=10)
    call_api("POST", "/channels", type="webhook", name="hook", url=webhook.url)
    collect_readings(100, 1)
    owner, alarm_id = cluster.get_owner("link"), list_alarms()[0]["id"]
    others = [name for name in cluster.list_nodes() if name != owner]
    cluster.kill_nodes(*others[:2])
    cluster.signal_nodes(signal.SIGSTOP, owner)
    shutil.copytree(cluster.get_data_directory(owner), directory / "old")
    cluster.signal_nodes(signal.SIGCONT, owner)
    collect_readings(200, 13)
    call_api("POST", "/acknowledgements", ids=[alarm_id], comment="first")
    time.sleep(5)
    cluster.kill_nodes(owner, *others[2:])
    cluster.delete_disks(owner)
    shutil.move(directory / "old", cluster.get_data_directory(owner))
    cluster.start_nodes(owner, *others[:2])
    cluster.wait_for_control_plane()
    call_api("POST", "/acknowledgements", ids=[alarm_id], comment="second")
    cluster.start_nodes(*others[2:])
    cluster.wait_until_healthy()
    cluster.wait_until(lambda: len(list_alarms()) == 13)
    time.sleep(8)
    logged = [e for e in call_api("GET", "/events")["events"] if e["alarm"]["rule"] == "limit"]
    sent = [e["id"] for e in webhook.get_events() if e["type"] == "raised" and e["value"]]
    return {
        "log": Counter(each["comment"] or each["type"] for each in logged),
        "comment": next(each["comment"] for each in list_alarms() if each["id"] == alarm_id),
        "crossings sent": len(sent),
        "distinct ids": len(set(sent)),
    }


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(Path(name, "cluster"), SENSORS, node_count=5) as cluster,
        start_webhook_server() as webhook,
    ):
        result = run_trial(Path(name), cluster, webhook)
    print(result)
