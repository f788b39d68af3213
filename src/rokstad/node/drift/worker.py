"""The driver of one link's drift monitor during one ownership."""

import asyncio
import time
from collections.abc import Callable, Collection
from functools import partial

from rokstad.alarms.drift import list_acceptance_actions, list_drift_conditions
from rokstad.configuration.sensor_changes import index_installations
from rokstad.context.node_context import NodeContext
from rokstad.delivery.serving.owned import ServedLink
from rokstad.drift.group import SHORT_ROW_SECONDS
from rokstad.drift.installations import group_series
from rokstad.drift.monitor import DriftMonitor
from rokstad.drift.state import (
    STATE_KEY,
    Acceptance,
    Departure,
    decode_retained_references,
    decode_state,
    decode_unlogged_acceptances,
    encode_state,
)
from rokstad.errors import UnavailableError
from rokstad.node.alarms.service import AlarmService
from rokstad.node.drift.history_loader import HistoryLoader
from rokstad.node.link_evaluation import LinkEvaluator
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.edge_messages import SpoolStatus
from rokstad.ownership.upload_replay import create_replay_progress, get_replay_position
from rokstad.protocol.inventory import SensorInfo
from rokstad.series.register import get_installed_range
from rokstad.series.stored import find_series_coverage
from rokstad.storage.coverage import MAX_SECOND, subtract_coverage
from rokstad.storage.summary import copy_summary, get_newest_second

# The readings of an upload that one step evaluates.
_REPLAYED_READINGS = 100_000
# A new owner waits this long for an edge's report, before it takes an upload as ended.
_REPORT_TIMEOUT_SECONDS = 30.0


class DriftWorker(LinkEvaluator):
    """Feeds the monitor and replicates its departures. `monitor` is None until it has learned.

    `departures`, `alarm_conditions` and `drifting_since` are as of the last commit, so nobody sees
    a verdict that a failover could revert.
    """

    step_seconds = SHORT_ROW_SECONDS

    def __init__(
        self,
        context: NodeContext,
        data_plane: DataPlaneService,
        alarms: AlarmService,
        served: ServedLink,
        loader: HistoryLoader,
        get_spool_status: Callable[[str], SpoolStatus | None] = lambda _: None,
    ) -> None:
        super().__init__(context, data_plane, served.owned, STATE_KEY)
        self.monitor: DriftMonitor | None = None
        self._alarms, self._served, self._loader = alarms, served, loader
        # The installations of ended sensors, by address, and the inventory that has them.
        self._installations: dict[int, list[SensorInfo]] = {}
        self._inventory, self._get_spool_status = context.configuration.links, get_spool_status
        # While an edge's upload is evaluated in order, the end of the evaluated seconds.
        self._replay_position: int | None = None
        # The seconds of this ownership's latest replay, and the departures that ended in them.
        self._replayed = range(0)
        self._replayed_departures: dict[tuple[int, bool, int], Departure] = {}
        self._data_plane, self._start_time = data_plane, time.monotonic()

    def needs_step(self) -> bool:
        return super().needs_step() or get_replay_position(self.owned.summary) is not None

    def get_score(self, address: int) -> float | None:
        """Return a sensor's recent residual in standard deviations, if it is being judged."""
        return self.monitor.get_score(address) if self.monitor else None

    async def accept_departures(
        self, addresses: Collection[int], acceptance: Acceptance, *, is_link_wide_only: bool
    ) -> list[Departure]:
        """End departures on a majority, log that, and return them."""
        async with self._checkpoint.lock:
            if self.monitor is None:
                raise UnavailableError(f"link {self.owned.link!r} is loading its drift history")
            await self._commit_state(self.monitor)
            accepted = self.monitor.accept_departures(
                addresses, acceptance, is_link_wide_only=is_link_wide_only
            )
            await self._commit_state(self.monitor)
            return accepted

    def _load_state(self, group: asyncio.TaskGroup) -> None:
        self._sensors = self._get_sensors()
        self._publish_departures(decode_state(self.owned.summary.states))
        self._retained = decode_retained_references(self.owned.summary.states)
        unlogged = decode_unlogged_acceptances(self.owned.summary.states)
        self._logged_acceptances = {each.acceptance for each in self.departures} - set(unlogged)
        self._served.drift = self

    def _discard_state(self) -> None:
        super()._discard_state()
        self.monitor = None

    async def _evaluate_readings(self) -> bool:
        sensors, monitor = self._get_sensors(), self.monitor
        if monitor is None or sensors != self._sensors:
            async with self._loader.take_turn(), self._checkpoint.lock:
                retained = monitor.list_retained_references() if monitor else self._retained
                monitor = DriftMonitor(sensors, (self.monitor or self).departures, retained)
                covered = find_series_coverage(self.owned.sensors, copy_summary(self.owned.summary))
                if (end := get_replay_position(self.owned.summary)) is not None:
                    covered = subtract_coverage(
                        covered, {key: [(end, MAX_SECOND)] for key in covered}
                    )
                await self._loader.run_load(partial(monitor.load_history, self.feed.store, covered))
                self.monitor = monitor
        self._sensors = sensors
        if (position := get_replay_position(self.owned.summary)) is not None:
            await self._replay_upload(monitor, position)
            return False
        monitor.evaluate_blocks(self.feed.take_records())
        blocks, has_more = await self.feed.read_missed_blocks(monitor.find_missing_ranges)
        if blocks:
            monitor.evaluate_blocks(blocks)
        if (second := self.owned.second) is not None:
            monitor.drop_retired_sensors(second, lambda sensor: self._has_moved(sensor, second))
        return not has_more

    async def _replay_upload(self, monitor: DriftMonitor, saved_position: int) -> None:
        """Evaluate the next seconds from the store, but none that an edge has yet to upload."""
        link, summary = self.owned.link, self.owned.summary
        self.feed.take_records()
        # The blocks that preceded the upload ended at different seconds.
        start = self._replay_position or saved_position - 2 * self._context.configuration.max_age
        status = self._get_spool_status(link)
        if status is None and time.monotonic() - self._start_time < _REPORT_TIMEOUT_SECONDS:
            return
        backlog_start = status.backlog_start if status else None
        limit = get_newest_second(summary) if backlog_start is None else backlog_start
        if backlog_start is None and start >= limit:
            await self._data_plane.write_records(link, [create_replay_progress(summary)])
            self._replay_position, self.feed.is_behind = None, True
        elif start < limit:
            # The results up to `start` were committed after the previous step.
            if start > saved_position:
                await self._data_plane.write_records(link, [create_replay_progress(summary, start)])
            end = min(start + max(_REPLAYED_READINGS // len(self._sensors), 1), limit)
            ranges = [(sensor.address, start, end) for sensor in self._sensors]
            monitor.evaluate_blocks(await self.feed.read_blocks(ranges))
            first = self._replayed.start if self._replay_position else start
            self._replay_position, self._replayed = end, range(first, end + 1)
            self.feed.wakeup.set()

    def _has_moved(self, sensor: SensorInfo, second: int) -> bool:
        """Return whether the series of the ended `sensor` continues on another link at `second`."""
        configuration, name = self._context.configuration, sensor.sensor_id
        if configuration.links is not self._inventory:
            self._inventory, self._installations = configuration.links, {}
        if sensor.address not in self._installations:
            self._installations[sensor.address] = index_installations(configuration, [name])[name]
        return any(
            (each.dam, each.kind) == (sensor.dam, sensor.kind)
            and get_installed_range(each)[1] > second
            for each in self._installations[sensor.address]
        )

    async def _commit_results(self) -> None:
        async with self._checkpoint.lock:
            if self.monitor:
                await self._commit_state(self.monitor)

    async def _commit_state(self, monitor: DriftMonitor) -> None:
        departures, retained = monitor.departures, monitor.list_retained_references()
        unlogged = [each for each in departures if each.acceptance not in self._logged_acceptances]
        acceptances = list(dict.fromkeys(each.acceptance for each in unlogged if each.acceptance))
        if (departures, retained) != (self.departures, self._retained):
            value = encode_state(departures, retained, acceptances)
            await self._checkpoint.write_value(value, may_wait=True)
            self._retained = retained
        if departures is self.departures:
            return
        # An alarm ends by acceptance only after the log shows who accepted.
        for action in list_acceptance_actions(unlogged, self._sensors):
            await self._alarms.record_action(self.owned.link, action)
        self._logged_acceptances.update(acceptances)
        self._publish_departures(departures)
        self._alarms.request_step(self.owned.link)

    def _publish_departures(self, departures: list[Departure]) -> None:
        current = {(each.address, each.is_link_wide, each.start): each for each in departures}
        listed = self._replayed_departures | current
        # The monitor forgets a departure after days, which a replay can pass within a second.
        self._replayed_departures = {
            key: each for key, each in listed.items() if each.end and each.end in self._replayed
        }
        self.departures = departures
        self.alarm_conditions = list_drift_conditions(listed.values(), self._replayed)
        starts = {
            each.address: each.start for each in self.alarm_conditions["drift"] if each.end is None
        }
        self.drifting_since = {
            sensor.address: starts[departed.address]
            for series in group_series(self._sensors)
            for departed in series
            if departed.address in starts
            for sensor in series
        }
