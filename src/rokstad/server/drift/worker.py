"""The driver of one link's drift monitor during one ownership."""

import asyncio
from collections.abc import Collection

import structlog

from rokstad.alarms.drift import list_acceptance_actions, list_drift_findings
from rokstad.drift.monitor import DriftMonitor
from rokstad.drift.state import STATE_KEY, Acceptance, Departure, decode_state, encode_state
from rokstad.errors import UnavailableError
from rokstad.processes import wait_for_event
from rokstad.protocol.records import Record
from rokstad.replication.events import OwnedLink, RecordsCommitted
from rokstad.server.alarms.service import AlarmService
from rokstad.server.context import NodeContext
from rokstad.server.data_plane_service import DataPlaneService
from rokstad.server.link_tasks import write_owned_state
from rokstad.storage.summary import copy_summary

# The period at which committed records are passed to the monitor.
_TICK_SECONDS = 2.0
# The delay before the history is loaded again after a failed evaluation.
_RETRY_SECONDS = 60.0
# This many queued records are passed on at once, as in a replay at a high speed.
_WAKEUP_RECORDS = 300
# Further records are not queued, and are read from the store instead.
_MAX_QUEUED_RECORDS = 20_000
# The limit of one read of the blocks that the queue has missed.
_MAX_CATCH_UP_READINGS = 200_000

_logger = structlog.get_logger()


class DriftWorker:
    """Feeds the monitor and replicates its departures. `monitor` is None until it has learned.

    `departures`, `findings` and `drifting_since` are as of the last commit, so nobody sees a
    verdict that a failover could revert.
    """

    def __init__(
        self,
        context: NodeContext,
        collection: DataPlaneService,
        alarms: AlarmService,
        owned: OwnedLink,
    ) -> None:
        self.owned = owned
        self.monitor: DriftMonitor | None = None
        # The error of the last evaluation, if it failed.
        self.failure: str | None = None
        self._context, self._collection, self._alarms = context, collection, alarms
        self._sensors = context.configuration.links[owned.link]
        self._records: list[Record] = []
        self._is_behind = False
        self._wakeup, self._commit_lock = asyncio.Event(), asyncio.Lock()
        self._publish_departures(decode_state(owned.summary.states))
        # Acceptances are logged in order, so a predecessor can have missed only the last one.
        actions = list_acceptance_actions(self.departures, self._sensors)
        last_time = max((action.wall_time for action in actions), default=0.0)
        self._logged_actions = {action for action in actions if action.wall_time < last_time}

    def get_score(self, address: int) -> float | None:
        """Return a sensor's recent residual in standard deviations, if it is being judged."""
        return self.monitor.get_score(address) if self.monitor else None

    def handle_event(self, event: RecordsCommitted) -> None:
        """Queue the records of `event`, or note that they must be found in the summary."""
        if event.records and len(self._records) < _MAX_QUEUED_RECORDS:
            self._records += event.records
        else:
            self._is_behind = True
        if len(self._records) >= _WAKEUP_RECORDS:
            self._wakeup.set()

    async def run(self, load_lock: asyncio.Lock) -> None:
        """Evaluate and commit until cancelled. History is loaded under `load_lock`."""
        while True:
            try:
                sensors = self._context.configuration.links[self.owned.link]
                if self.monitor is None or sensors != self._sensors:
                    async with load_lock, self._commit_lock:
                        monitor = DriftMonitor(sensors, (self.monitor or self).departures)
                        covered = copy_summary(self.owned.summary).covered
                        await asyncio.to_thread(monitor.load_history, self._context.store, covered)
                        self.monitor = monitor
                self._sensors = sensors
                await self._evaluate_queue(self.monitor)
                self.failure = None
                async with self._commit_lock:
                    await self._commit_state(self.monitor)
            except UnavailableError as error:
                _logger.warning("drift_evaluation_delayed", link=self.owned.link, error=str(error))
                self._is_behind = True
            except (ArithmeticError, LookupError, ValueError) as error:
                # Every owner evaluates the same readings, so an exit would stop all replicas.
                _logger.exception("drift_evaluation_failed", link=self.owned.link)
                self.monitor, self.failure = None, repr(error)
                await asyncio.sleep(_RETRY_SECONDS)
            await wait_for_event(self._wakeup, _TICK_SECONDS)

    async def accept_departures(
        self, addresses: Collection[int], acceptance: Acceptance, *, is_link_wide_only: bool
    ) -> list[Departure]:
        """End departures on a majority, log that, and return them."""
        async with self._commit_lock:
            if self.monitor is None:
                raise UnavailableError(f"link {self.owned.link!r} is loading its drift history")
            await self._commit_state(self.monitor)
            accepted = self.monitor.accept_departures(
                addresses, acceptance, is_link_wide_only=is_link_wide_only
            )
            await self._commit_state(self.monitor)
            return accepted

    async def _evaluate_queue(self, monitor: DriftMonitor) -> None:
        records, self._records = self._records, []
        monitor.receive_records(records)
        if self._is_behind or not records:
            monitor.evaluate_blocks()
        if self._is_behind:
            self._is_behind = False
            if ranges := monitor.find_missing_ranges(self.owned.summary.covered):
                blocks = await asyncio.to_thread(
                    self._context.store.read_blocks, self.owned.link, ranges, _MAX_CATCH_UP_READINGS
                )
                monitor.receive_records(blocks)
                if blocks:
                    self._is_behind = True
                    self._wakeup.set()

    async def _commit_state(self, monitor: DriftMonitor) -> None:
        if (departures := monitor.departures) is self.departures:
            return
        if departures != self.departures:
            await write_owned_state(
                self._collection, self.owned, STATE_KEY, encode_state(departures)
            )
        # An alarm ends by acceptance only after the log shows who accepted.
        for action in list_acceptance_actions(departures, self._sensors):
            if action not in self._logged_actions:
                await self._alarms.record_action(self.owned.link, action)
                self._logged_actions.add(action)
        self._publish_departures(departures)

    def _publish_departures(self, departures: list[Departure]) -> None:
        self.departures, self.findings = departures, list_drift_findings(departures)
        self.drifting_since = {each.address: each.start for each in self.findings["drift"]}
