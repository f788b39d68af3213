"""The driver of one link's alarm monitor during one ownership."""

import asyncio
import time
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import partial

import structlog

from rokstad.alarms.acknowledgements import AcknowledgementSet
from rokstad.alarms.findings import Finding
from rokstad.alarms.model import Acknowledgement, Alarm, AlarmEvent, Condition
from rokstad.alarms.monitor import LinkMonitor, SensorRange
from rokstad.alarms.rules import find_matched_scopes
from rokstad.alarms.state import CHECKPOINT_KEY, LinkAlarmState, encode_page
from rokstad.alarms.views import create_event_view
from rokstad.cluster.actions import OperatorAction, get_queued_actions, list_later_actions
from rokstad.cluster.events import LinkEvent, OwnedLink, RecordsCommitted
from rokstad.errors import UnavailableError
from rokstad.processes import wait_for_event
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block, Record, StateRecord
from rokstad.server.alarms.mailer import Mailer
from rokstad.server.alarms.notifier import LinkNotifier
from rokstad.server.alarms.senders import NotificationSender
from rokstad.server.alarms.settings import AlarmSettings
from rokstad.server.collection import CollectionService
from rokstad.server.context import NodeContext
from rokstad.server.link_tasks import write_owned_state

# The period of evaluation while no limit or rate-of-change rule asks for each block at once.
_TICK_SECONDS = 2.0
# Without events, a checkpoint only bounds the readings that a successor evaluates again.
_CHECKPOINT_SECONDS = 30.0
# A new peak or start of an open alarm causes no event, and becomes visible after this delay.
_REVISION_DELAY_SECONDS = 2.0
# A bare majority may never recover and confirm the state, so the wait is bounded.
_VOUCH_TIMEOUT_SECONDS = 3.0
_MAX_CATCH_UP_READINGS = 200_000
_MAX_QUEUED_RECORDS = 2000

# Returns all current findings of a condition on a link, or None while they are unknown.
ConditionSource = Callable[[OwnedLink], Iterable[Finding] | None]

_logger = structlog.get_logger()


class LinkWorker:
    """Feeds the monitor and replicates its state.

    `state` is None, and `notifier` is unset, until the state is loaded.
    `open_alarms` is as of the last commit, so nobody sees an alarm that a failover could revert.
    """

    def __init__(
        self,
        context: NodeContext,
        collection: CollectionService,
        owned: OwnedLink,
        sources: Mapping[Condition, ConditionSource],
    ) -> None:
        self._sources = sources
        self.state: LinkAlarmState | None = None
        self.open_alarms: list[Alarm] = []
        self._context, self._collection = context, collection
        self._owned, self._link = owned, owned.link
        self._records: list[Record] = []
        self._is_behind = self._has_value_rules = True
        self._commit_deadline = time.monotonic() + _CHECKPOINT_SECONDS
        self._commit_lock = asyncio.Lock()
        self._checkpoint = b""
        self._acknowledgements = AcknowledgementSet(owned.epoch)
        self._wakeup = asyncio.Event()

    def handle_event(self, event: LinkEvent) -> None:
        """Queue the records of `event`, or note that they must be found in the summary."""
        if isinstance(event, RecordsCommitted):
            if event.records and len(self._records) < _MAX_QUEUED_RECORDS:
                self._records += event.records
            else:
                self._is_behind = True
            if self._has_value_rules:
                self._wakeup.set()

    async def run(
        self,
        sender: NotificationSender,
        mailer: Mailer,
        get_settings: Callable[[], AlarmSettings],
        get_second: Callable[[], int],
    ) -> None:
        """Evaluate, commit and notify until cancelled."""
        state = await self._load_state()
        sensors, settings = self._get_sensors(), get_settings()
        max_age, starts = self._context.configuration.max_age, self._owned.summary.series_starts
        monitor = LinkMonitor(
            state, sensors, settings.rules, max_age=max_age, series_starts=starts, now=time.time()
        )
        async with asyncio.TaskGroup() as group:
            notifier = self.notifier = LinkNotifier(
                state.log,
                sender,
                mailer,
                group,
                get_sensors=self._get_sensors,
                request_commit=self._request_commit,
            )
            notifier.set_channels(settings.channels)
            self.state, self.open_alarms = state, state.table.get_open_alarms()
            while True:
                try:
                    if sensors is not self._get_sensors() or settings is not get_settings():
                        sensors, settings = self._get_sensors(), get_settings()
                        starts = self._owned.summary.series_starts
                        monitor.set_rules(
                            sensors, settings.rules, series_starts=starts, now=time.time()
                        )
                        notifier.set_channels(settings.channels)
                        # A successor must not apply the new rules to readings already evaluated.
                        await self._commit_state(state)
                    self._has_value_rules = monitor.has_value_rules
                    if await self._evaluate_queue(monitor):
                        has_time = self._owned.second is not None
                        monitor.check_timeouts(get_second(), now=time.time(), is_link_time=has_time)
                    self._apply_findings(monitor)
                    self._copy_actions(state)
                    self._acknowledgements.restore_acknowledgements(state)
                    if self._is_commit_due(state):
                        await self._commit_state(state)
                except UnavailableError as error:
                    _logger.warning("alarm_evaluation_delayed", link=self._link, error=str(error))
                    self._is_behind = True
                await wait_for_event(self._wakeup, _TICK_SECONDS)

    async def acknowledge_alarms(
        self, alarm_ids: Collection[str], acknowledgement: Acknowledgement
    ) -> list[Alarm]:
        """Acknowledge on a majority, and return the known alarms among `alarm_ids`."""
        assert self.state is not None
        self.state.table.acknowledge_alarms(alarm_ids, acknowledgement)
        await self._commit_acknowledgements(self.state)
        await self._commit_state(self.state)
        logged = [event.alarm for event in self.state.log.get_committed_events()]
        known = {alarm.id: alarm for alarm in logged + self.open_alarms if alarm.id in alarm_ids}
        return list(known.values())

    async def record_action(self, action: OperatorAction) -> None:
        """Log `action` on a majority."""
        assert self.state is not None
        self.state.log.append_action(action)
        await self._commit_state(self.state)

    def _apply_findings(self, monitor: LinkMonitor) -> None:
        for condition, get_findings in self._sources.items():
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
        while not self._context.is_configuration_current:
            await wait_for_event(self._wakeup, _TICK_SECONDS)
        deadline = time.monotonic() + _VOUCH_TIMEOUT_SECONDS
        while not self._owned.is_vouched and (remaining := deadline - time.monotonic()) > 0:
            await wait_for_event(self._wakeup, remaining)
        values = {key: record.value for key, record in self._owned.summary.states.items()}
        return LinkAlarmState(self._link, values)

    async def _evaluate_queue(self, monitor: LinkMonitor) -> bool:
        """Return False while more stored blocks are ready, which would look like silence."""
        is_complete = True
        records, self._records = self._records, []
        if self._is_behind:
            records += self._owned.summary.states.values()
        states = [record for record in records if isinstance(record, StateRecord)]
        self._acknowledgements.merge_records(states)
        monitor.observe_drift(states, epoch_number=self._owned.epoch.number, now=time.time())
        blocks = [record for record in records if isinstance(record, Block)]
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

    def _is_commit_due(self, state: LinkAlarmState) -> bool:
        now = time.monotonic()
        if state.table.get_open_alarms() != self.open_alarms:
            self._commit_deadline = min(self._commit_deadline, now + _REVISION_DELAY_SECONDS)
        has_events = state.log.committed_sequence < state.log.next_sequence
        return has_events or now >= self._commit_deadline

    async def _commit_acknowledgements(self, state: LinkAlarmState) -> None:
        saved, owned = self._acknowledgements, self._owned
        saved.merge_records(owned.summary.states.values())
        saved.add_alarms(state.table.get_alarms())
        # Unless a recovered majority vouches, the keys of other epochs may have newer values.
        obsolete_keys = set(saved.merged_keys) if owned.is_vouched else set()
        await write_owned_state(self._collection, owned, saved.key, saved.encode_value())
        for key in sorted(obsolete_keys):
            await write_owned_state(self._collection, owned, key, b"")
            saved.merged_keys.discard(key)

    async def _commit_state(self, state: LinkAlarmState) -> None:
        log, write_state = state.log, partial(write_owned_state, self._collection, self._owned)
        async with self._commit_lock:
            self._commit_deadline = time.monotonic() + _CHECKPOINT_SECONDS
            checkpoint, sequence = state.encode_checkpoint(), log.next_sequence
            open_alarms = state.table.get_open_alarms()
            if checkpoint != self._checkpoint:
                await write_state(CHECKPOINT_KEY, checkpoint)
            self._checkpoint, self.open_alarms = checkpoint, open_alarms
            first_sequence, log.committed_sequence = log.committed_sequence, sequence
            self.notifier.notify_commit()
            self._log_events(log.get_committed_events(first_sequence))
            while page := log.get_next_page():
                await write_state(*encode_page(*page))
                log.confirm_page(*page)

    def _log_events(self, events: list[AlarmEvent]) -> None:
        for event in events:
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
        self._commit_deadline = time.monotonic()
        self._wakeup.set()

    def _get_sensors(self) -> Sequence[SensorInfo]:
        return self._context.configuration.links[self._link]


def _count_readings(ranges: list[SensorRange]) -> int:
    return sum(end - start for _, start, end in ranges)
