"""Delay of webhook and email notifications on node processes, in real time.

Run as `python -m benchmarks.alarm_latency`. 100 sensors have one spike each over their HH. The
delays are from the spike's sample, and from the owner's evaluation of the durable reading.
"""

import argparse
import itertools
import json
import re
import tempfile
import time
from datetime import datetime
from pathlib import Path

import numpy as np

from rokstad.formats.scenario import ScenarioSettings, write_scenario
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.cluster import start_cluster
from tests.support.receivers import (
    HOST,
    Mailbox,
    WebhookServer,
    start_smtp_server,
    start_webhook_server,
)

# The number of sensors that cross their HH, once each.
SPIKE_COUNT = 100
# The number of sensors per link.
LINK_SENSOR_COUNT = 300
# The length of the scenario, in seconds.
DURATION = 480


def measure_delays(webhook: WebhookServer, mailbox: Mailbox) -> None:
    events, times = {}, {"webhook": {}, "email": {}}
    deadline = time.monotonic() + 2 * DURATION
    while min(map(len, times.values())) < SPIKE_COUNT:
        assert time.monotonic() < deadline, f"{len(events)} of {SPIKE_COUNT} alarms arrived"
        while webhook.requests:
            for event in json.loads(webhook.requests.pop()[1])["events"]:
                if (event["type"], event["alarm"]["condition"]) == ("raised", "high_high"):
                    events[event["alarm"]["sensor_id"]] = event
                    times["webhook"].setdefault(event["alarm"]["sensor_id"], time.time())
        while mailbox.messages:
            for sensor_id in re.findall(r"(\w+): HH limit", mailbox.messages.pop().get_content()):
                times["email"].setdefault(sensor_id, time.time())
        time.sleep(0.01)
    for name, field in itertools.product(times, ("sampled_at", "recorded_at")):
        delays = [
            times[name][sensor_id] - datetime.fromisoformat(event[field]).timestamp()
            for sensor_id, event in events.items()
        ]
        median, p99, maximum = np.percentile(delays, (50, 99, 100))
        print(f"{name} after {field}: median {median:.2f}, p99 {p99:.2f}, maximum {maximum:.2f} s")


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
    series[spike_rows, rng.integers(DURATION - 180, DURATION - 30, SPIKE_COUNT)] = 12
    scenario_path = write_scenario(directory / "scenario", ScenarioSettings(), sensors, 0, series)
    with (
        start_webhook_server() as webhook,
        start_smtp_server() as mailbox,
        start_cluster(directory / "cluster", sensors, node_count=node_count) as cluster,
        cluster.create_client() as client,
    ):
        rule = {"type": "limit", "name": "high", "high_high": 10}
        client.send_request("POST", "/api/v1/alarms/rules", json=rule)
        channel = {"type": "webhook", "name": "hook", "url": webhook.url}
        client.send_request("POST", "/api/v1/alarms/channels", json=channel)
        channel = {"type": "email", "name": "mail", "host": HOST, "port": mailbox.port}
        channel |= {"digest_seconds": 0}  # This many alarms would count as a flood.
        channel |= {"security": "none", "sender": "a@example.org", "recipients": ["b@example.org"]}
        client.send_request("POST", "/api/v1/alarms/channels", json=channel)
        cluster.start_field(scenario_path, directory / "output", "--start-now")
        measure_delays(webhook, mailbox)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=3000)
    parser.add_argument("--nodes", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(Path(temporary_directory), arguments.sensors, arguments.nodes)
