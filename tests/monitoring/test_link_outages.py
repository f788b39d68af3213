"""Every `link_unavailable` that a webhook gets is ended, on three node processes."""

import time

from rokstad.node.alarms.watchdog import SURVEY_INTERVAL_SECONDS
from tests.monitoring.test_administration import invoke_command
from tests.support.alarms import create_sensors
from tests.support.cluster import start_cluster
from tests.support.receivers import start_webhook_server


def test_outage_is_cleared_and_logged_after_its_watcher_has_restarted_and_then_died(tmp_path):
    def list_outage_events(events):
        outages = [each for each in events if each["alarm"]["condition"] == "link_unavailable"]
        return {each["id"]: (each["type"], each["alarm"]["id"]) for each in outages}

    with (
        start_cluster(tmp_path / "cluster", create_sensors(1), node_count=3) as cluster,
        start_webhook_server() as webhook,
    ):
        invoke_command(cluster, f"alarm channel webhook hook {webhook.url} --reminder-seconds 0")
        cluster.wait_until(lambda: "alarms" in cluster.read_configuration("node-00").documents)
        cluster.kill_nodes("node-01", "node-02")
        [(_, alarm_id)] = cluster.wait_until(
            lambda: list_outage_events(webhook.get_events())
        ).values()
        cluster.kill_nodes("node-00")
        # The webhook delays the restarted watcher's `cleared`, so the next one must send it.
        webhook.status = 503
        cluster.start_nodes(*cluster.list_nodes())
        cluster.wait_until_healthy()
        cluster.wait_until(lambda: webhook.refused_count, 60)
        time.sleep(3 * SURVEY_INTERVAL_SECONDS)
        cluster.kill_nodes("node-00")
        webhook.status = 200
        cluster.wait_until(lambda: len(list_outage_events(webhook.get_events())) == 2, 60)
        sent = list_outage_events(webhook.get_events())
        assert list(sent.values()) == [("raised", alarm_id), ("cleared", alarm_id)]

        def read_log():
            with cluster.create_client("node-01") as client:
                response = client.send_request("GET", "/api/v1/alarms/events")
            return list_outage_events(response.json()["events"])

        cluster.wait_until(lambda: read_log() == sent)
