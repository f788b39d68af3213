"""A limit rule for every sensor of the fleet, and the check of its alarms against the samples."""

import json
from collections import Counter
from collections.abc import Sequence

import numpy as np

from benchmarks.fleet.checker import ERROR_BOUND
from benchmarks.fleet.deployment import Deployment
from benchmarks.fleet.workload import Workload
from tests.support.receivers import WebhookServer

_ALARMED_SHARE = 0.02
_MAX_LISTED_ALARMS = 20_000


def set_limit_rules(deployment: Deployment) -> np.ndarray:
    """Give each kind an upper limit that a few of its sensors reach. Return each sensor's limit."""
    workload = deployment.workload
    peaks, kinds = workload.map_samples().max(axis=1), np.array(workload.kinds)
    limits = np.empty(len(peaks))
    for kind in sorted(set(workload.kinds)):
        is_natural = (kinds == kind) & (peaks < workload.critical_limits.get(kind, np.inf))
        limits[kinds == kind] = limit = np.quantile(peaks[is_natural], 1 - _ALARMED_SHARE)
        rule = {"type": "limit", "name": kind, "kind": kind, "high": float(limit)}
        rule["high_high"] = workload.critical_limits.get(kind)
        deployment.client.send_request("POST", "/api/v1/alarms/rules", json=rule)
    return limits


def set_webhook(deployment: Deployment, url: str) -> None:
    channel = {"type": "webhook", "name": "benchmark", "url": url}
    deployment.client.send_request("POST", "/api/v1/alarms/channels", json=channel)


def list_open_alarms(deployment: Deployment) -> list[dict]:
    path = f"/api/v1/alarms?limit={_MAX_LISTED_ALARMS}"
    return deployment.client.send_request("GET", path).json()["alarms"]


def check_alarms(
    deployment: Deployment, start_second: int, limits: np.ndarray, alarms: Sequence[dict]
) -> Counter[str]:
    """Count the alarms by condition, and the H and HH alarms that are wrong or missing.

    A sample at a limit must raise it, and one up to two error bounds inside may. `marginal` counts
    the second bound.
    """
    workload = deployment.workload
    is_sampled = workload.build_sample_mask(start_second)
    peaks = workload.map_samples().max(axis=1, where=is_sampled, initial=-np.inf)
    critical_limits = np.array([workload.critical_limits.get(k, np.inf) for k in workload.kinds])
    counts = Counter({alarm["id"]: alarm["condition"] for alarm in alarms}.values())
    for condition, excess in ("high", peaks - limits), ("high_high", peaks - critical_limits):
        alarmed_ids = {alarm["sensor_id"] for alarm in alarms if alarm["condition"] == condition}
        is_alarmed = np.array([sensor_id in alarmed_ids for sensor_id in workload.sensor_ids])
        is_wrong = is_alarmed & (excess < -2 * ERROR_BOUND)
        counts.update(
            marginal=int((is_alarmed & ~is_wrong & (excess < -ERROR_BOUND)).sum()),
            wrong=int(is_wrong.sum()),
            missing=int((~is_alarmed & (excess >= 0)).sum()),
        )
    return counts


def measure_crossing_delays(
    workload: Workload, start_second: int, webhook: WebhookServer
) -> dict[str, float]:
    """Return the seconds from each sensor's crossing to its HH alarm at the webhook."""
    delays, sensor_ids = dict.fromkeys(workload.crossings, np.inf), set(workload.sensor_ids)
    for arrival_time, (_, body) in zip(webhook.arrival_times, webhook.requests, strict=False):
        for alarm in (event["alarm"] for event in json.loads(body)["events"]):
            if alarm["condition"] == "high_high" and alarm["sensor_id"] in sensor_ids:
                delay = arrival_time - start_second - workload.crossings[alarm["sensor_id"]]
                delays[alarm["sensor_id"]] = min(delays[alarm["sensor_id"]], delay)
    return delays
