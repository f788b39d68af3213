"""Checks that the faults lose no alarm and raise none anew."""

import logging
from collections.abc import Iterator

import numpy as np

from tests.faults.cluster import NODES, Cluster
from tests.faults.history import ERROR_BOUND, ERROR_CODE, Notification
from tests.support.receivers import WebhookServer

RULE = {"type": "limit", "name": "faults", "link": "small", "high": 20.0, "hysteresis": 2.0}

logger = logging.getLogger(__name__)


def send_alarm_request(cluster: Cluster, node: str, route: str, body: dict) -> bytes:
    """Repeat an idempotent POST request until it is confirmed, and return the response's body."""

    def send_request() -> list[bytes]:
        with cluster.api.open_response(node, f"alarms/{route}", body) as response:
            return [response.read()]

    return cluster.wait_for_response(send_request, f"{node} has confirmed alarms/{route}")[0]


def set_rule(cluster: Cluster, rule: dict) -> None:
    """Return once every node has `rule`."""

    def has_rule(node: str) -> bool:
        rules = cluster.api.get_json(node, "alarms/rules")["rules"]
        return any(each["name"] == rule["name"] for each in rules)

    send_alarm_request(cluster, NODES[0], "rules", rule)
    cluster.wait_for_response(lambda: all(map(has_rule, NODES)), "every node has the alarm rule")


def configure_alarms(cluster: Cluster, webhook: WebhookServer) -> None:
    channel = {"type": "webhook", "name": "faults", "url": webhook.url}
    send_alarm_request(cluster, NODES[0], "channels", channel)
    set_rule(cluster, RULE)


def list_notifications(webhook: WebhookServer) -> list[Notification]:
    return [
        Notification(
            event["alarm"]["link"],
            event["sequence"] if _has_sequence(event) else None,
            event["id"],
            event["type"],
            event["sampled_at"],
            event["alarm"]["sensor_id"],
            event["alarm"]["condition"],
            event["alarm"]["id"],
            event["alarm"]["severity"] == "critical",
            event["recorded_at"],
        )
        for event in webhook.get_events()
    ]


def _has_sequence(event: dict) -> bool:
    """Return false for the events whose `sequence` has no meaning, by docs/reference/feeds.md."""
    is_outage = event["alarm"]["condition"] == "link_unavailable"
    return event["type"] != "reminder" and not (
        is_outage and event["type"] in ("raised", "cleared")
    )


def wait_for_notifications(cluster: Cluster, webhook: WebhookServer) -> None:
    def has_logged_events() -> bool:
        events = cluster.api.get_json(NODES[0], "alarms/events?limit=20000")["events"]
        return {event["id"] for event in events} <= {event["id"] for event in webhook.get_events()}

    cluster.wait_for_response(has_logged_events, "the webhook has received every logged event")


def count_occurrences(cluster: Cluster) -> dict[str, int]:
    """Return the occurrences that one pass over each sensor's stored readings finds."""
    workload, counts = cluster.history.workload, {}
    readings = cluster.api.query_readings(NODES[0], RULE["link"], 0, None).readings
    for sensor in workload.get_sensors(RULE["link"]):
        values = np.sort(readings[readings["sensor"] == sensor], order="second")["value"]
        # An invalid value neither raises nor clears.
        values = values[np.abs(values - ERROR_CODE) > ERROR_BOUND]
        is_raising = values >= RULE["high"] - ERROR_BOUND
        states = is_raising[is_raising | (values < RULE["high"] - RULE["hysteresis"])]
        if count := np.count_nonzero(np.diff(states.astype(int), prepend=0) == 1):
            counts[workload.sensor_ids[sensor]] = int(count)
    return counts


def find_wrong_alarms(cluster: Cluster) -> Iterator[str]:
    """Yield a message unless the alarms come to match the readings, after the field has stopped."""
    expected = actual = None

    def has_expected_counts() -> bool:
        nonlocal expected, actual
        expected = count_occurrences(cluster)
        actual = {
            alarm["sensor_id"]: alarm["occurrence_count"]
            for alarm in cluster.api.get_json(NODES[0], f"alarms?link={RULE['link']}")["alarms"]
            if alarm["condition"] == "high"
        }
        return actual == expected != {}

    try:
        cluster.wait_for_response(has_expected_counts, "the alarms match the readings")
        logger.info("the alarms count all %d occurrences", sum(actual.values()))
    except TimeoutError:
        yield f"expected the occurrence counts {expected}, got {actual}"
