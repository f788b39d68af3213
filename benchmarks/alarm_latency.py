"""Delay of webhook and email notifications on node processes, in real time.

Run as `python -m benchmarks.alarm_latency`. 100 sensors have one spike each. The reference is the
time at which a consumer of the ordered stream receives that reading.
"""

import argparse
import json
import re
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import pyarrow.compute as pc

from rokstad.formats.scenario import RadioSettings, ScenarioSettings, write_scenario
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.cluster import start_cluster
from tests.support.receivers import (
    HOST,
    Mailbox,
    WebhookServer,
    start_smtp_server,
    start_webhook_server,
)

SPIKE_COUNT, LINK_SENSOR_COUNT, DURATION = 100, 300, 300


def record_notifications(webhook: WebhookServer, mailbox: Mailbox, times: dict[str, dict]) -> None:
    while min(map(len, times.values())) < SPIKE_COUNT:
        while webhook.requests:
            for event in json.loads(webhook.requests.pop()[1])["events"]:
                if event["alarm"]["condition"] == "high":
                    times["webhook"].setdefault(event["alarm"]["sensor_id"], time.monotonic())
        while mailbox.messages:
            for sensor_id in re.findall(r"(\w+): H limit", mailbox.messages.pop().get_content()):
                times["email"].setdefault(sensor_id, time.monotonic())
        time.sleep(0.01)


def main(directory: Path, sensor_count: int, node_count: int) -> None:
    sensors = assign_addresses(
        [
            SensorInfo(f"s{index}", "dam", f"link-{index // LINK_SENSOR_COUNT}", "strain")
            for index in range(sensor_count)
        ]
    )
    rng = np.random.default_rng(1)
    series = rng.normal(0, 0.04, (sensor_count, DURATION)) + 3 * np.sin(np.arange(DURATION) / 20)
    spike_rows = rng.choice(sensor_count, SPIKE_COUNT, replace=False)
    series[spike_rows, rng.integers(60, DURATION - 60, SPIKE_COUNT)] = 12
    # Without loss, the stream never holds a verified reading back behind an undecoded one.
    settings = ScenarioSettings(radio=RadioSettings(loss=0))
    scenario_path = write_scenario(directory / "scenario", settings, sensors, 0, series)
    streamed_at, notified_at = {}, {"webhook": {}, "email": {}}
    with (
        start_webhook_server() as webhook,
        start_smtp_server() as mailbox,
        start_cluster(directory / "cluster", sensors, node_count=node_count) as cluster,
        cluster.create_client() as client,
    ):
        rule = {"type": "limit", "name": "high", "high": 10}
        client.send_request("POST", "/api/v1/alarms/rules", json=rule)
        channel = {"type": "webhook", "name": "hook", "url": webhook.url}
        client.send_request("POST", "/api/v1/alarms/channels", json=channel)
        channel = {"type": "email", "name": "mail", "host": HOST, "port": mailbox.port}
        channel |= {"digest_seconds": 0}  # This many alarms would count as a flood.
        channel |= {"security": "none", "sender": "a@example.org", "recipients": ["b@example.org"]}
        client.send_request("POST", "/api/v1/alarms/channels", json=channel)
        recorder = threading.Thread(
            target=record_notifications, args=(webhook, mailbox, notified_at), daemon=True
        )
        recorder.start()
        cluster.start_field(scenario_path, directory / "output", "--start-now")
        for batch in client.stream_readings():
            for sensor_id in batch.readings.filter(pc.field("value") > 10)["sensor_id"].to_pylist():
                streamed_at[sensor_id] = time.monotonic()
            if len(streamed_at) == SPIKE_COUNT:
                break
        recorder.join(60)
    for name, times in notified_at.items():
        delays = [times[sensor_id] - streamed_at[sensor_id] for sensor_id in streamed_at]
        print(f"{name}: median {np.median(delays):.2f} s, maximum {max(delays):.2f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=3000)
    parser.add_argument("--nodes", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(Path(temporary_directory), arguments.sensors, arguments.nodes)
