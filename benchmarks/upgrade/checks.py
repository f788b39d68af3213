"""Compares a cluster with the true samples, and with the last snapshot of the old release."""

from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path

import numpy as np
import pytest

from benchmarks.upgrade.site import Site
from benchmarks.upgrade.snapshot import (
    iterate_changes,
    list_changed_settings,
    read_rows,
    read_stream,
    take_snapshot,
)
from rokstad.codec.quantizer import ERROR_BOUND
from rokstad.delivery.times import parse_time
from rokstad.errors import InvalidInputError
from tests.release import workload

# The only change of 0.1.0's settings: the limit that a narrower rule hid is explicitly off.
_CHANGED_SETTINGS = ["/alarms/rules/rules/override/high_high: None -> 'off'"]
# Only 0.1.0's dashboard used this route.
_REMOVED_NAMES = ["DELETE /api/v1/session "]
# These fields and labels exist only while a sensor is weak, as a stopped one can be for a time.
_WEAK_SENSOR_PREFIXES = (
    "/cluster/links/paths/weak_sensors/",
    "/links/links/paths/weak_sensors/",
    "rokstad_weak_sensor_loss_ratio [",
)


class Checker:
    """Prints the result of each check. `old` is the snapshot, with what consumers had received."""

    def __init__(self, old: dict) -> None:
        self.failure_count = 0
        self._old = old

    def check_equal(self, description: str, actual: object, expected: object) -> None:
        if actual == expected:
            print(f"ok      {description}")
        else:
            self.failure_count += 1
            print(f"FAILED  {description}: expected {expected!r:.500}, got {actual!r:.2000}")

    def check_restored_tokens(self, site: Site) -> None:
        """A restore with this release suspends the tokens, until they are reinstated."""
        accepted = [name for name, each in self._old["secrets"].items() if _is_accepted(site, each)]
        self.check_equal("accepted tokens after the restore", accepted, [])
        site.run_command("token", "reinstate", "kari")

    def check_stored_data(self, site: Site) -> None:
        old, new = self._old, take_snapshot(site)
        is_converted = old["is_first_release"] and not site.is_first_release
        expected_changes = _CHANGED_SETTINGS if is_converted else []
        self.check_equal("settings", list_changed_settings(old, new), expected_changes)
        for path, name in (("alarms", "alarms"), ("alarms/events", "events")):
            expected, actual = (each["responses"][path][name] for each in (old, new))
            # The wording of an open drift alarm has changed. Logged events keep theirs.
            expected, actual = (
                [row | {"message": ""} for row in rows] for rows in (expected, actual)
            )
            changes = list(iterate_changes(expected, actual, path))
            self.check_equal(f"{len(expected)} {name}", changes, [])
        expected = {tuple(row) for row in old["rows"] if row[3] != "undecoded"}
        missing = sorted(expected - set(map(tuple, new["rows"])))
        self.check_equal(f"{len(expected):,} stored rows", missing, [])
        # The last digit of a mean depends on the order of its sum.
        aggregates = [
            [low, pytest.approx(mean, rel=1e-12), high] for low, mean, high in old["aggregates"]
        ]
        self.check_equal("aggregates", new["aggregates"], aggregates)
        accepted = [name for name, secret in old["secrets"].items() if _is_accepted(site, secret)]
        self.check_equal("accepted tokens", accepted, ["kari"])

    def check_readings(self, site: Site, *, may_be_copy: bool) -> None:
        """Compare with the samples. The unsampled downtime of a copied flash file is `lost`."""
        rows, samples = read_rows(site), workload.list_samples(site.directory / "old/devices")
        values = {(row[0], row[1]): row[2] for row in rows if row[3] == "ok"}
        lost = {(row[0], row[1]) for row in rows if row[3] in ("lost", "undecoded")}
        interrupted = workload.list_interrupted_samples(site.directory / "old/devices")
        lost_ids = {key[0] for key in lost - interrupted if key in samples or not may_be_copy}
        self.check_equal("only the abandoned device has gaps", lost_ids, {"destroyed"})
        self.check_equal("no sample is missing", sorted(samples.keys() - values.keys() - lost), [])
        addresses = {sensor_id: address for address, sensor_id in enumerate(workload.DEVICE_IDS)}
        for sensor_id, address in addresses.items():
            keys = sorted(key for key in values.keys() - samples.keys() if key[0] == sensor_id)
            expected = workload.create_new_device_values(address)
            self.check_equal(f"new readings of {sensor_id!r}", len(keys), len(expected))
            samples.update(zip(keys, expected, strict=False))
        expected = [samples.get(key, np.nan) for key in values]
        matches = np.isclose(list(values.values()), expected, rtol=0, atol=ERROR_BOUND)
        wrong = [key for key, is_match in zip(values, matches, strict=True) if not is_match]
        self.check_equal(f"none of {len(values):,} readings is wrong", wrong, [])

    def check_streams(self, site: Site, messages: list) -> None:
        """Check the stream that resumes from the old cursor, and the MQTT `messages`."""
        expected = _group_rows(read_rows(site))
        streamed_rows = self._old["streamed_rows"] + read_stream(site, self._old["cursor"])[0]
        published = {}
        for _, message in self._old["messages"] + messages:
            for second, value in enumerate(
                message["values"], parse_time("start", message["start"])
            ):
                row = [message["sensor_id"], second, value and float(value), message["state"]]
                published.setdefault((row[0], second), row)
        for name, rows in (("stream", streamed_rows), ("MQTT feed", published.values())):
            actual = _group_rows(rows)
            differences = [
                (key, len(actual[key]), len(expected[key]))
                for key in expected
                if actual[key] != expected[key]
            ]
            self.check_equal(f"the {name} has every row in order", differences, [])
        first_second = min(parse_time("start", message["start"]) for _, message in messages)
        self.check_equal("the MQTT feed resumes", first_second > workload.START, True)

    def check_old_client(self, site: Site, old_source: Path) -> None:
        """Check that the old Python client reads from the upgraded nodes what the new one does."""
        names = ["stream", "sensors", "latest", "gaps"]
        # `read_readings` of 0.1.0 refuses the columns that a51c5a4 added, as the changelog says.
        if not self._old["is_first_release"]:
            names += ["readings", "aggregates"]
        actual = Site(site.directory, old_source).run_client_program(workload.NEW_DURATION, names)
        for name, rows in site.run_client_program(workload.NEW_DURATION, names).items():
            assert rows, f"the new client has read no {name}"
            self.check_equal(f"the old client's {name}", actual[name], rows)

    def check_names(self, site: Site) -> None:
        names, new = self._old["names"], take_snapshot(site)
        paths = filter(None, (link["paths"] for link in new["responses"]["links"]["links"]))
        if not any(each["weak_count"] for each in paths):
            names = [name for name in names if not name.startswith(_WEAK_SENSOR_PREFIXES)]
        missing = sorted(set(names) - set(new["names"]))
        expected = _REMOVED_NAMES if self._old["is_first_release"] else []
        self.check_equal(f"{len(names)} routes, parameters, fields and metrics", missing, expected)

    def check_alarms(self, site: Site, webhook_events: list[dict]) -> None:
        def list_limit_alarms(sensor_id):
            alarms = site.call_api("GET", f"alarms?sensor={sensor_id}")["alarms"]
            fields = "condition", "is_active", "occurrence_count", "acknowledged_by"
            rows = sorted(tuple(alarm[name] for name in fields) for alarm in alarms)
            return [row for row in rows if row[0] in ("high", "high_high")]

        # A slow first start raises `link_unavailable` before the channel exists.
        logged = [
            event
            for event in self._old["responses"]["alarms/events"]["events"]
            if event["alarm"]["condition"] != "link_unavailable"
            or datetime.fromisoformat(event["recorded_at"]).timestamp() > self._old["channel_time"]
        ]
        sent_ids = {event["id"] for event in self._old["webhook_events"]}
        unsent_types = {event["type"] for event in logged if event["id"] not in sent_ids}
        self.check_equal("acknowledgements were unsent", "acknowledged" in unsent_types, True)
        changes = iterate_changes(logged, self._old["webhook_events"] + webhook_events, "events")
        self.check_equal("the webhook has received every old event", list(changes), [])
        expected = [("high", True, 1, "admin")]
        self.check_equal(
            "acknowledged alarms continue; HH is off", list_limit_alarms("måler-1"), expected
        )
        expected = [("high", False, 1, None), ("high_high", False, 1, None)]
        self.check_equal("active alarms clear", list_limit_alarms("måler-2"), expected)
        is_raised = ("high", True, 1, None) in list_limit_alarms("running")
        self.check_equal("an old rule raises a new alarm", is_raised, True)

    def check_drift_alarms(self, site: Site) -> None:
        """Check that the old drift alarms last until their sensor returns or is accepted."""
        old = _select_drift_alarms(self._old["responses"]["alarms"])
        if not old:
            print("skipped drift alarms: the old release raised none")
            return
        current = _select_drift_alarms(site.call_api("GET", "alarms"))
        # måler-2 is back for 400 s: a return takes 300 s, and is reviewed once a minute.
        # 0.1.0 kept no reference.
        has_references = not self._old["is_first_release"]
        returned = {alarm for alarm in old if has_references and alarm[0] == "måler-2"}
        self.check_equal(f"of {len(old)} drift alarms, only returns clear", old - current, returned)
        site.call_api("POST", "drift/acceptances", sensor=[alarm[0] for alarm in old])
        site.wait_until(lambda: not old & _select_drift_alarms(site.call_api("GET", "alarms")))


def _select_drift_alarms(response: dict) -> set[tuple]:
    return {
        (alarm["sensor_id"], alarm["id"], alarm["acknowledged_by"])
        for alarm in response["alarms"]
        if alarm["condition"] == "drift" and alarm["is_active"]
    }


def _group_rows(rows: Iterable[list]) -> dict[str, list]:
    groups = defaultdict(list)
    for row in rows:
        groups[row[0]].append(row)
    return groups


def _is_accepted(site: Site, token: str) -> bool:
    with site.create_client(token) as client:
        try:
            return client.send_request("GET", "/api/v1/links").is_success
        except InvalidInputError:
            return False
