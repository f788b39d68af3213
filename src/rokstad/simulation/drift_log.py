"""Drift surveillance of a simulated run, and the history of its verdicts."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import chain
from operator import attrgetter
from typing import Any

from rokstad.alarms.drift import list_drift_conditions
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.drift.monitor import DriftMonitor
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block, Record


class DriftLog:
    """Runs a monitor per link. `alarm_conditions` has each link's present ones, by condition."""

    def __init__(self, links: Mapping[str, Sequence[SensorInfo]]) -> None:
        self.alarm_conditions = {link: list_drift_conditions([]) for link in links}
        self._links = links
        self._monitors = {link: DriftMonitor(sensors) for link, sensors in links.items()}
        self._waiting: dict[str, list[Block]] = {}
        self._reports: list[dict[str, Any]] = []
        self._link_changes: list[dict[str, Any]] = []

    def add_records(
        self, link: str, second: int, records: Iterable[Record], *, is_uploading: bool = False
    ) -> None:
        """Evaluate the records that became durable `second` seconds into the run.

        While an edge `is_uploading`, they wait, since the monitor judges only in time order.
        """
        if not (is_uploading or link in self._waiting):
            self._evaluate_records(link, second, records)
            return
        self._waiting.setdefault(link, []).extend(each for each in records if type(each) is Block)
        if not is_uploading and (blocks := sorted(self._waiting.pop(link), key=attrgetter("end"))):
            for block in blocks:
                self._evaluate_records(link, second, [block])
            replayed = range(blocks[0].start, blocks[-1].end + 1)
            self.alarm_conditions[link] = list_drift_conditions(
                self._monitors[link].departures, replayed
            )

    def _evaluate_records(self, link: str, second: int, records: Iterable[Record]) -> None:
        monitor = self._monitors[link]
        departures = monitor.departures
        monitor.receive_records(records)
        if monitor.departures is departures:
            return
        previous = self._list_addresses(link)
        self.alarm_conditions[link] = list_drift_conditions(monitor.departures)
        for address in sorted(previous ^ self._list_addresses(link)):
            is_active = address not in previous
            if address == LINK_ADDRESS:
                self._link_changes.append({"link": link, "second": second, "is_active": is_active})
            else:
                name = self._links[link][address].sensor_id
                self._reports.append(
                    {"sensor_id": name, "second": second, "is_drifting": is_active}
                )

    def build_document(self) -> dict[str, list[dict[str, Any]]]:
        """Return the fields of `summary.json`."""
        return {"drift_reports": self._reports, "link_changes": self._link_changes}

    def _list_addresses(self, link: str) -> set[int]:
        alarm_conditions = chain.from_iterable(self.alarm_conditions[link].values())
        return {each.address for each in alarm_conditions if each.end is None}
