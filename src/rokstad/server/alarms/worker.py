"""The driver of one link's alarm monitor during one ownership."""

import asyncio
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass

import structlog

from rokstad.alarms.findings import Finding
from rokstad.alarms.model import (
    ActionEvent,
    AlarmEvent,
    Condition,
    LogEntry,
)
from rokstad.alarms.monitor import LinkMonitor
from rokstad.alarms.rule_updates import RuleUpdate
from rokstad.alarms.rules import Rule, find_matched_scopes
from rokstad.alarms.segments import Segment, list_segments
from rokstad.alarms.state import LinkAlarmState
from rokstad.alarms.views import create_event_view
from rokstad.configuration.actions import get_queued_actions, list_later_actions
from rokstad.errors import UnavailableError
from rokstad.processes import wait_for_event
from rokstad.protocol.grants import Limits
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block, Record, StateRecord, SymbolRecord
from rokstad.replication.events import LinkEvent, OwnedLink, RecordsCommitted
from rokstad.server.alarms.archive import LogArchive
from rokstad.server.alarms.commits import StateCommitter
from rokstad.server.alarms.mailer import Mailer
from rokstad.server.alarms.notifier import LinkNotifier, Outbox
from rokstad.server.alarms.senders import NotificationSender
from rokstad.server.alarms.settings import AlarmSettingsHandle
from rokstad.server.context import NodeContext
from rokstad.server.data_plane_service import DataPlaneService
from rokstad.server.link_tasks import wait_for_current_state
from rokstad.storage.coverage import SensorRange
from rokstad.storage.summary import get_horizon

# The period of evaluation while no limit or rate-of-change rule asks for each block at once.
_TICK_SECONDS = 2.0
# The stored readings that one step evaluates.
_MAX_CATCH_UP_READINGS = 200_000
# Beyond this queue length, records are read from the store instead.
_MAX_QUEUED_RECORDS = 2000

# Returns all current findings of a condition on a link, or None while they are unknown.
ConditionSource = Callable[[OwnedLink], Iterable[Finding] | None]

_logger = structlog.get_logger()


@dataclass(frozen=True)
class WorkerResources:
    """What the workers of a node share."""

    context: NodeContext
    collection: DataPlaneService
    settings: AlarmSettingsHandle
    sender: NotificationSender
    mailer: Mailer
    archive: LogArchive
    sources: Mapping[Condition, ConditionSource]


class LinkWorker:
    """Feeds the monitor. `state`, `committer` and `notifier` are unset until `is_loaded`."""

    def __init__(self, resources: WorkerResources, owned: OwnedLink) -> None:
        self.is_loaded = False
        self._resources, self._context = resources, resources.context
        self._owned, self._link = owned, owned.link
        self._records: list[Record] = []
        self._is_behind = self._has_value_rules = True
        self._wakeup = asyncio.Event()
        # The collector that was last given limits, and those limits.
        self._published_limits: object = None

    def request_step(self) -> None:
        """Evaluate at once, for example because the configuration has changed."""
        self._wakeup.set()

    def handle_event(self, event: LinkEvent) -> None:
        """Queue the records of `event`, or note that they must be found in the summary."""
        if isinstance(event, RecordsCommitted):
            if event.records and len(self._records) < _MAX_QUEUED_RECORDS:
                self._records += event.records
            else:
                self._is_behind = True
            if self._has_value_rules:
                self._wakeup.set()

    async def run(self, get_second: Callable[[], int]) -> None:
        """Evaluate, commit and notify until cancelled."""
        resources, owned, settings = self._resources, self._owned, self._resources.settings
        state = self.state = await self._load_state()
        self.committer = StateCommitter(resources.collection, owned, state, self._announce_entries)
        sensors, rules = self._get_sensors(), settings.get_rules()
        monitor = LinkMonitor(
            await self.prepare_update(rules),
            max_age=self._context.configuration.max_age,
            series_starts=owned.summary.series_starts,
            now=time.time(),
        )
        outbox = Outbox(
            state.log,
            resources.sender,
            resources.mailer,
            get_sensors=self._get_sensors,
            get_open_alarms=lambda: self.committer.open_alarms,
            request_commit=self._request_commit,
        )
        async with asyncio.TaskGroup() as group:
            group.create_task(self.committer.archive_log(resources.archive))
            self.notifier, self.is_loaded = LinkNotifier(outbox, group), True
            while True:
                self.notifier.set_channels(settings.get_value().channels)
                try:
                    if sensors is not self._get_sensors() or rules is not settings.get_rules():
                        sensors, rules = self._get_sensors(), settings.get_rules()
                        update = await self.prepare_update(rules)
                        monitor.apply_update(
                            update, series_starts=owned.summary.series_starts, now=time.time()
                        )
                        # A successor must not apply the new rules to readings already evaluated.
                        await self.committer.commit_state()
                    await self._run_step(monitor, get_second)
                except UnavailableError as error:
                    _logger.warning("alarm_evaluation_delayed", link=self._link, error=str(error))
                    self._is_behind = True
                await wait_for_event(self._wakeup, _TICK_SECONDS)

    async def prepare_update(self, rules: Sequence[Rule]) -> RuleUpdate:
        """Return the update to `rules` and the current inventory, with the newest readings."""
        update = RuleUpdate(self.state, self._get_sensors(), rules)
        ranges = list(update.find_newest_ranges())
        # A damaged block must not keep new rules from taking effect.
        with suppress(UnavailableError):
            blocks = await self._read_blocks(ranges, _count_readings(ranges))
            update.set_newest_blocks([*blocks, *self._owned.summary.newest.values()])
        return update

    def list_recent_entries(self) -> list[LogEntry]:
        """Return the log entries in memory, with the actions that are still on their way to it."""
        queue = get_queued_actions(self._context.configuration)
        actions = list_later_actions(queue, self.committer.action_id)
        return [
            *self.state.log.get_committed_entries(),
            *(ActionEvent(0, each) for each in actions),
        ]

    def list_segments(self) -> list[Segment]:
        """Return the segments of the log that have not expired."""
        summary = self._owned.summary
        horizon = get_horizon(summary)
        return [
            each for each in list_segments(summary.states.values()) if not each.is_expired(horizon)
        ]

    async def _run_step(self, monitor: LinkMonitor, get_second: Callable[[], int]) -> None:
        self._has_value_rules = monitor.has_value_rules
        self._publish_limits(monitor.critical_indices)
        self.state.table.expire_shelves(now=time.time())
        if await self._evaluate_queue(monitor):
            has_time = self._owned.second is not None
            monitor.check_timeouts(get_second(), now=time.time(), is_link_time=has_time)
        if self._owned.collector:
            self._owned.collector.set_urgent_starts(monitor.find_urgent_starts())
        self._apply_findings(monitor)
        self._copy_actions(self.state)
        self.committer.acknowledgements.restore_acknowledgements(self.state)
        await self.committer.commit_if_due()

    def _publish_limits(self, limits: list[Limits]) -> None:
        """Pass `limits` to the collector, unless it has them or they lack a new sensor."""
        collector, is_complete = self._owned.collector, len(limits) == len(self._get_sensors())
        if collector and is_complete and (collector, limits) != self._published_limits:
            collector.set_limits(limits)
            self._published_limits = collector, limits

    def _apply_findings(self, monitor: LinkMonitor) -> None:
        for condition, get_findings in self._resources.sources.items():
            if (findings := get_findings(self._owned)) is not None:
                monitor.apply_findings(condition, findings, now=time.time())

    def _copy_actions(self, state: LinkAlarmState) -> None:
        """Log the new actions of the configuration's queue that concern this link."""
        queue = get_queued_actions(self._context.configuration)
        if actions := list_later_actions(queue, state.progress.action_id):
            scopes = find_matched_scopes([each.scope for each in actions], self._get_sensors())
            for action in actions:
                if action.scope in scopes:
                    state.log.append_action(action)
            state.progress.action_id = actions[-1].id

    async def _load_state(self) -> LinkAlarmState:
        await wait_for_current_state(self._context, self._owned)
        values = {key: record.value for key, record in self._owned.summary.states.items()}
        return LinkAlarmState(self._link, values)

    async def _evaluate_queue(self, monitor: LinkMonitor) -> bool:
        """Return False while more stored blocks are ready, which would look like silence."""
        is_complete = True
        records, self._records = self._records, []
        if self._is_behind:
            records += self._owned.summary.states.values()
            records += self._owned.summary.newest.values()
        states = [record for record in records if isinstance(record, StateRecord)]
        self.committer.acknowledgements.merge_records(states)
        blocks = [record for record in records if isinstance(record, SymbolRecord)]
        if self._is_behind:
            self._is_behind = False
            ranges = list(monitor.find_unevaluated_ranges(self._owned.summary.covered))
            stored = await self._read_blocks(ranges, _MAX_CATCH_UP_READINGS)
            if sum(block.end - block.start for block in stored) < _count_readings(ranges):
                self._is_behind = True
                if stored:
                    is_complete = False
                    self._wakeup.set()
            blocks += stored
        ranges = list(monitor.find_history_ranges(blocks))
        history = await self._read_blocks(ranges, _count_readings(ranges))
        monitor.evaluate_blocks(blocks, history, now=time.time())
        return is_complete

    async def _read_blocks(self, ranges: list[SensorRange], max_readings: int) -> list[Block]:
        if not ranges:
            return []
        read_blocks = self._context.store.read_blocks
        return await asyncio.to_thread(read_blocks, self._link, ranges, max_readings)

    def _announce_entries(self, entries: Sequence[LogEntry]) -> None:
        self.notifier.notify_commit()
        for event in (each for each in entries if isinstance(each, AlarmEvent)):
            alarm = create_event_view(event, self._get_sensors()).alarm
            _logger.info(
                f"alarm_{event.type}",
                alarm_id=alarm.id,
                link=self._link,
                sensor_id=alarm.sensor_id,
                message=alarm.message,
                acknowledged_by=alarm.acknowledged_by,
                comment=alarm.comment,
            )

    def _request_commit(self) -> None:
        self.committer.request_commit()
        self._wakeup.set()

    def _get_sensors(self) -> Sequence[SensorInfo]:
        return self._context.configuration.links[self._link]


def _count_readings(ranges: list[SensorRange]) -> int:
    return sum(end - start for _, start, end in ranges)
