"""The driver of one link's alarm monitor during one ownership."""

import asyncio
import math
import time
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import structlog

from rokstad.alarms.acknowledgements import AcknowledgementSet
from rokstad.alarms.conditions import AlarmCondition, apply_conditions
from rokstad.alarms.health import MAX_CHECK_INTERVAL_SECONDS
from rokstad.alarms.model import (
    ActionEvent,
    Alarm,
    AlarmEvent,
    Condition,
    LogEntry,
)
from rokstad.alarms.monitor import LinkMonitor
from rokstad.alarms.moves import StateTransfer, TransferRequest
from rokstad.alarms.raw_limits import add_raw_limits
from rokstad.alarms.rule_updates import RuleUpdate
from rokstad.alarms.rules import Rule, find_matched_scopes
from rokstad.alarms.screening import RecordScreen
from rokstad.alarms.settings import AlarmSettingsHandle
from rokstad.alarms.state import CHECKPOINT_KEY, LinkAlarmState
from rokstad.alarms.triggers import compute_critical_indices, resolve_link_triggers
from rokstad.alarms.views import create_event_view
from rokstad.configuration.actions import get_queued_actions, list_later_actions
from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.formulas.register import get_formula_index
from rokstad.node.alarms.commits import StateCommitter
from rokstad.node.alarms.link_clock import LinkTimeEstimator
from rokstad.node.alarms.log_reader import LogReader
from rokstad.node.alarms.merger import BranchMerger
from rokstad.node.alarms.moves import TransferFetcher
from rokstad.node.clocks import vote_link_time
from rokstad.node.link_evaluation import LinkEvaluator
from rokstad.notifications.dispatcher_pool import DispatcherPool
from rokstad.notifications.notifier import EventSource, LinkNotifier
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.inventory import SensorInfo, is_radio_link
from rokstad.protocol.ranges import Range, add_range, subtract_ranges
from rokstad.protocol.rates import Limits
from rokstad.protocol.records import Block, NewestReading, Record
from rokstad.storage.coverage import MIN_SECOND

# Returns all current instances of a condition on a link, or None while they are unknown.
ConditionSource = Callable[[OwnedLink], Sequence[AlarmCondition] | None]
# The answer of each source, and the link's evaluation failures.
_Conditions = tuple[list[Sequence[AlarmCondition] | None], list[AlarmCondition]]

# The period in which the observed silence of an overdue link is committed.
_OVERDUE_COMMIT_SECONDS = 10
# An answer has no further state transfer once it has this many seconds of readings.
_MAX_TRANSFER_SECONDS = 200_000
# A step begins no further revision once it has evaluated this many seconds again.
MAX_REVISED_SECONDS = 500_000

_READING_TYPES = frozenset({Block, NewestReading})

_logger = structlog.get_logger()


@dataclass(frozen=True)
class WorkerResources:
    """What the workers of a node share."""

    context: NodeContext
    data_plane: DataPlaneService
    settings: AlarmSettingsHandle
    dispatchers: DispatcherPool
    # Returns the link time, or an estimate of it.
    get_second: Callable[[OwnedLink], int]
    list_failures: Callable[[OwnedLink], list[AlarmCondition]]
    sources: Mapping[Condition, ConditionSource]
    # Takes the nodes' vote on the time of a link that has had no tick.
    record_voted_second: Callable[[OwnedLink, int], None] = lambda _owned, _second: None


class LinkWorker(LinkEvaluator):
    """Feeds the monitor. `state`, `committer` and `notifier` are valid only while `is_loaded`."""

    step_seconds = MAX_CHECK_INTERVAL_SECONDS

    def __init__(self, resources: WorkerResources, owned: OwnedLink) -> None:
        super().__init__(resources.context, resources.data_plane, owned, CHECKPOINT_KEY)
        self._resources, self._link = resources, owned.link
        self._monitor: LinkMonitor | None = None
        self._time_estimator = LinkTimeEstimator(resources.context, owned.link)
        # The inventory and the rules that the monitor has.
        self._inputs: tuple[Sequence[SensorInfo], Sequence[Rule]] | None = None
        # The addresses whose edited valid range has yet to be applied.
        self._revalidated_addresses: list[int] = []
        # None during an evaluation. It also applies during a commit, whose writes may then wait.
        self._screen: RecordScreen | None = None
        # So many records at the start of the feed's queue have passed the screen.
        self._screened_count = 0
        # The monotonic time of the last queued readings, and the link time at which a source's
        # condition has lasted for its persistence time.
        self._arrival_time, self._persistence_second = time.monotonic(), math.inf
        # The conditions that the last step has applied, and those that the next one is to apply.
        self._conditions: _Conditions = [], []
        self._polled_conditions: _Conditions | None = None
        # The monotonic time from which a timeout, a shelf or a move needs a step at each tick.
        self._due_time = -math.inf
        # Whether only readings have requested the next step, which then polls no source.
        self._skips_sources = False
        # The inventory and the sensors' own limits that were last published, and until which link
        # time the limits of their calibrations hold.
        self._limit_inputs: tuple[object, object, float] = None, None, -math.inf

    def add_records(self, records: Sequence[Record]) -> None:
        """Request a step, unless `records` can wait for the periodic one."""
        self.feed.add_records(records)
        if not _READING_TYPES.isdisjoint(map(type, records)):
            self._arrival_time = time.monotonic()
        screen = None if self.feed.is_behind or self.feed.wakeup.is_set() else self._screen
        if screen and not screen.may_cause_event(records):
            self._screened_count = len(self.feed.queue)
        else:
            self._skips_sources |= self.is_idle and not self.feed.is_behind
            self.feed.wakeup.set()

    def needs_step(self) -> bool:
        if super().needs_step() or self.committer.has_changes or time.monotonic() >= self._due_time:
            return True
        # A source may report a condition only once.
        if (conditions := self._poll_conditions()) != self._conditions:
            self._polled_conditions = conditions
        return self._polled_conditions is not None

    async def prepare_update(self, rules: Sequence[Rule]) -> RuleUpdate:
        """Return the update to `rules` and the current inventory, with the newest readings."""
        update = RuleUpdate(self.state, self._get_sensors(), rules)
        # A damaged block must not keep new rules from taking effect.
        with suppress(UnavailableError):
            blocks = await self.feed.read_blocks(update.find_newest_ranges())
            update.set_newest_blocks([*blocks, *self.feed.list_newest_readings()])
        return update

    async def find_ending_alarms(
        self, rules: Sequence[Rule], alarms: Sequence[Alarm]
    ) -> list[Alarm]:
        """Return those of `alarms` that `rules` would cancel."""
        update = await self.prepare_update(rules)
        if self._monitor is None:
            return update.find_ending_alarms(alarms)
        return self._monitor.find_ending_alarms(update, alarms, now=time.time())

    async def export_series(self, requests: Iterable[TransferRequest]) -> list[StateTransfer]:
        """Return the state and the last readings of series that have moved to another link."""
        transfers, second_count = list[StateTransfer](), 0
        for request in requests:
            if self._monitor is None or second_count >= _MAX_TRANSFER_SECONDS:
                break
            exporter = self._monitor.transfers
            if transfer := exporter.export_series(request):
                address, window = request.address, request.window_seconds
                if transfer.is_complete or (window and transfer.has_ended):
                    # A damaged block must not keep the alarms from continuing.
                    with suppress(UnavailableError):
                        inputs = exporter.find_newest_ranges(address, window)
                        blocks = await self.feed.read_blocks(inputs)
                        samples = exporter.compute_newest_samples(address, blocks, window)
                        transfer.newest_samples = samples
                ranges = [(request.address, *each) for each in transfer.ranges]
                transfer.blocks, read = await self.feed.read_blocks(ranges), list[Range]()
                for block in transfer.blocks:
                    add_range(read, block.start, block.end)
                # This node's store can lack blocks until repair has copied them.
                unread = subtract_ranges(self.owned.summary.covered.get(request.address, ()), read)
                transfer.ranges = subtract_ranges(transfer.ranges, unread)
                second_count += sum(end - start for start, end in read)
                transfers.append(transfer)
        return transfers

    async def refresh_shelves(self, sensor_ids: Collection[str]) -> None:
        """Commit the current shelves that the sensors have on the links from which they moved."""
        if self._monitor is None:
            raise UnavailableError(f"the alarms of link {self._link!r} are being loaded")
        await self._fetcher.refresh_shelves(self._monitor.transfers, sensor_ids)
        await self.committer.commit_state()

    def list_recent_entries(self) -> list[LogEntry]:
        """Return the committed entries and queued actions that are in no chunk yet."""
        queue, log = get_queued_actions(self._context.configuration), self.state.log
        actions = list_later_actions(queue, self.committer.action_id)
        return [
            *log.get_committed_entries(log.archived_sequence),
            *(ActionEvent(0, each) for each in actions),
        ]

    def create_log_reader(self) -> LogReader:
        """Return a reader of the chunks that are on a majority now."""
        headers, ranges = self.owned.summary.chunks.values(), self.state.chunks.diverged_ranges
        return LogReader(self._context.store, self._link, headers, ranges)

    async def _prepare_link(self) -> None:
        """The limits need no replicated state, so the sensors do not wait for it."""
        sensors = self._get_sensors()
        triggers = resolve_link_triggers(sensors, self._resources.settings.get_rules())
        await self._publish_limits(compute_critical_indices(sensors, triggers))

    def _load_state(self, group: asyncio.TaskGroup) -> None:
        resources, states = self._resources, self.owned.summary.states
        self.state = LinkAlarmState(self._link, {key: each.value for key, each in states.items()})
        self.state.table.summary = self.owned.summary
        self.committer = StateCommitter(
            resources.data_plane, self.owned, self._checkpoint, self.state,
            on_commit=self._announce_entries, is_awaited=self.feed.wakeup.is_set,
        )  # fmt: skip
        source = EventSource(
            self.state.log,
            get_sensors=self._get_sensors,
            get_open_alarms=lambda: self.committer.open_alarms,
            request_commit=partial(self.committer.request_unsent_commit, group),
            read_old_entries=self._read_old_entries,
        )
        self.notifier = LinkNotifier(source, resources.dispatchers, group)
        self._update_channels()
        self._monitor, self._acknowledgements = None, AcknowledgementSet()
        self._merger = BranchMerger(self._context.store, self.owned, self.feed, self.state)
        self._fetcher = TransferFetcher(self._context, self._link, self.state, group)

    def _discard_state(self) -> None:
        super()._discard_state()
        self.committer.is_closed = True
        self._screen = None

    async def _evaluate_readings(self) -> bool:
        skips_sources, self._screen = self._skips_sources and not self._is_new_period, None
        self._due_time, self._skips_sources, inputs = -math.inf, False, self._inputs
        self._update_channels()
        self.state.table.restore_revision = self._context.configuration.last_restore_revision
        await self._merger.load_branch()
        monitor, feed, owned = await self._update_monitor(), self.feed, self.owned
        await self._publish_limits(monitor.critical_indices)
        await self._revalidate_readings(monitor)
        await self._evaluate_series(monitor)
        is_deferred = self._merger.poll_deferral()
        feed.is_behind &= not is_deferred
        self._screened_count = 0
        records, is_behind = feed.take_records(), feed.is_behind
        stored, has_more = await feed.read_missed_blocks(monitor.find_unevaluated_ranges)
        feed.is_behind |= is_deferred
        is_caught_up = not (has_more or is_deferred)
        records += stored
        if is_caught_up:
            records += self._merger.list_readings(self._get_sensors())
        history = await feed.read_blocks(monitor.find_history_ranges(records))
        if self._merger.has_new_branch():
            feed.add_records([])  # The next step reads these again, and knows the branch's events.
            return False
        with self._merger.omit_repeats():
            monitor.evaluate_blocks(records, history, now=time.time())
        due_second, link_second = -math.inf, 0
        # Stored blocks that are still unevaluated would look like silence.
        if is_caught_up:
            second, has_time = self._resources.get_second(owned), owned.second is not None
            link_second, voted_second = second, None
            if not has_time and is_radio_link(self._link):
                newest_end = self.state.progress.newest_end
                link_second = await self._time_estimator.correct_second(second, newest_end)
                self._resources.record_voted_second(owned, link_second)
                if monitor.is_change_due(second) or monitor.is_change_due(link_second):
                    voted_second = await self._vote_service_second()
            period_count = self.state.progress.overdue_seconds // _OVERDUE_COMMIT_SECONDS
            monitor.check_timeouts(
                second,
                now=time.time(),
                is_link_time=has_time,
                voted_second=voted_second,
                link_second=link_second,
                delivery_age=0 if stored else int(time.monotonic() - self._arrival_time),
            )
            if self.state.progress.overdue_seconds // _OVERDUE_COMMIT_SECONDS > period_count:
                # Silent gateways take turns, and each turn ends the ownership.
                self.committer.request_commit()
            feed.is_behind |= self._fetcher.poll_transfers(monitor.transfers)
            if monitor.transfers.needs_commit:
                monitor.transfers.needs_commit = False
                self.committer.request_commit()
            if self._fetcher.is_idle and not monitor.transfers.needs_rule_update:
                due_second = min(monitor.get_timeout_second(), self._fetcher.valid_until)
                link_second = max(second, link_second)
        if owned.collector:
            owned.collector.set_urgent_starts(monitor.find_urgent_starts())
        if not (skips_sources and inputs is self._inputs):
            self._apply_conditions(monitor)
        if is_behind:
            await self._merge_acknowledgements()
        if is_caught_up:
            await self._merge_branch()
        with self._merger.omit_repeats():
            self._acknowledgements.restore_acknowledgements(self.state)
        self._screen = monitor.create_screen()
        if self._merger.is_idle:
            due_second = min(due_second, self._persistence_second)
            needs_vote = owned.second is None and is_radio_link(self._link)
            vote_time = self._time_estimator.next_vote_time if needs_vote else math.inf
            self._due_time = min(time.monotonic() + due_second - link_second, vote_time)
        return not has_more

    async def _revalidate_readings(self, monitor: LinkMonitor) -> None:
        """Apply edited valid ranges, to as many readings as a step may take."""
        second_count = 0
        for address in self._revalidated_addresses.copy():
            if second_count >= MAX_REVISED_SECONDS:
                return self.feed.wakeup.set()
            ranges = monitor.find_revalidated_ranges(address)
            second_count += sum(end - start for start, end in ranges)
            # A damaged block must not delay the alarms of new readings.
            with suppress(UnavailableError):
                inputs = monitor.values.list_revision_inputs(address, ranges)
                blocks = await self.feed.read_blocks(inputs)
                with self._merger.omit_repeats():
                    monitor.revalidate_readings(address, ranges, blocks, now=time.time())
                self._revalidated_addresses.remove(address)
                self.committer.request_commit()

    async def _evaluate_series(self, monitor: LinkMonitor) -> None:
        """Evaluate the rows that are not among the link's records."""

    def _get_stored_ranges(self) -> tuple[Mapping[int, list[Range]], Mapping[int, list[Range]]]:
        """Return live views of the covered and of the lost ranges."""
        return self.owned.summary.covered, self.owned.summary.lost

    def _poll_conditions(self) -> _Conditions:
        answers = [source(self.owned) for source in self._resources.sources.values()]
        return answers, self._resources.list_failures(self.owned)

    def _apply_conditions(self, monitor: LinkMonitor) -> None:
        self._conditions = self._polled_conditions or self._poll_conditions()
        self._polled_conditions, self._persistence_second = None, math.inf
        active = set[Condition]().union(*self.state.table.active_conditions.values())
        for condition, answer in zip(self._resources.sources, self._conditions[0], strict=True):
            if answer or (answer is not None and condition in active):
                second = monitor.apply_conditions(condition, answer, now=time.time())
                self._persistence_second = min(self._persistence_second, second)

    async def _vote_service_second(self) -> int:
        """Return a second that link time has reached, even if this node's clock is wrong."""
        try:
            return (await vote_link_time(self._context, self._link, None))[0]
        except UnavailableError:
            return self.state.progress.service_second or MIN_SECOND

    async def _commit_results(self) -> None:
        failures = self._resources.list_failures(self.owned)
        apply_conditions(self.state, {}, "evaluation_failure", failures, now=time.time())
        expiry_time = self.state.table.expire_shelves(now=time.time())
        self._due_time = min(self._due_time, time.monotonic() + expiry_time - time.time())
        self._copy_actions(self.state)
        await self.committer.commit_if_due()

    def _update_channels(self) -> None:
        settings = self._resources.settings
        self.notifier.set_channels(settings.get_value().channels, settings.get_channel_times())

    async def _update_monitor(self) -> LinkMonitor:
        """Return the monitor, with the current inventory and rules."""
        inputs, monitor = (self._get_sensors(), self._resources.settings.get_rules()), self._monitor
        has_new_moves = self._fetcher.update_moves(self._resources.get_second(self.owned))
        if not has_new_moves and monitor and inputs == self._inputs:
            return monitor
        if monitor:
            # These have arrived under the former rules.
            records, self._screened_count = self.feed.take_records(self._screened_count), 0
            with self._merger.omit_repeats():
                monitor.evaluate_blocks(records, now=time.time())
        update, starts = await self.prepare_update(inputs[1]), self.owned.summary.series_starts
        with self._merger.omit_repeats():
            if monitor:
                monitor.apply_update(update, series_starts=starts, now=time.time())
            else:
                max_age, (covered, lost) = (
                    self._context.configuration.max_age,
                    self._get_stored_ranges(),
                )
                monitor = LinkMonitor(
                    update,
                    max_age=max_age,
                    series_starts=starts,
                    now=time.time(),
                    covered=covered,
                    lost=lost,
                )
        is_change, self._monitor, self._inputs = self._monitor is not None, monitor, inputs
        await self._publish_limits(monitor.critical_indices)
        self._revalidated_addresses = monitor.list_revalidated_addresses()
        if is_change:
            # A successor must not apply the new rules to readings already evaluated.
            await self.committer.commit_state()
        return monitor

    async def _merge_branch(self) -> None:
        assert self._inputs is not None
        # A chunk under repair must not delay the commit of alarms.
        with suppress(UnavailableError):
            if await self._merger.merge_branch(*self._inputs):
                self._inputs = None
                await self._update_monitor()

    async def _read_old_entries(self, start: int) -> list[LogEntry]:
        has_whole_log, reader = self.owned.has_read_quorum, self.create_log_reader()
        entries = await reader.read_own_entries(self.state.chunks, start)
        if not (has_whole_log or (entries and entries[0].sequence == start)):
            raise UnavailableError(f"the alarm log of link {self._link!r} lacks entry {start}")
        return entries

    async def _merge_acknowledgements(self) -> None:
        reader, saved = self.create_log_reader(), self._acknowledgements
        try:
            for header in saved.find_unmerged_chunks(
                reader.headers, self.state.log.archived_sequence
            ):
                saved.merge_chunk(header, await reader.read_entries(header))
        except UnavailableError:
            self.feed.is_behind = True  # A chunk under repair must not delay the commit of alarms.

    async def _publish_limits(self, limits: list[Limits]) -> None:
        """Give the sensors their own `limits`, and those of their calibrations."""
        inventory, (known_inventory, known_limits, valid_until) = (
            self._context.configuration.links,
            self._limit_inputs,
        )
        sensors, second = inventory[self._link], self._resources.get_second(self.owned)
        is_known = inventory is known_inventory and limits is known_limits and second < valid_until
        # With other lengths, the inventory has changed, and a new epoch follows.
        if is_known or not (len(limits) == len(sensors) == len(self.owned.sensors)):
            return
        merged, valid_until = limits, math.inf
        if is_radio_link(self._link) and not all(map(is_radio_link, inventory)):
            index, rules = get_formula_index(inventory), self._resources.settings.get_rules()
            merged, valid_until = await asyncio.to_thread(
                add_raw_limits, limits, sensors, index, rules, second
            )
        self._limit_inputs = inventory, limits, valid_until
        self.owned.set_limits(merged)

    def _copy_actions(self, state: LinkAlarmState) -> None:
        """Log the new actions of the configuration's queue that concern this link."""
        queue = get_queued_actions(self._context.configuration)
        if actions := list_later_actions(queue, state.progress.action_id):
            scopes = find_matched_scopes([each.scope for each in actions], self._get_sensors())
            for action in actions:
                if action.scope in scopes:
                    state.log.append_action(action)
            state.progress.action_id = actions[-1].id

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
