"""The driver that finds another branch in a link's alarm log, and merges it into the state."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

from rokstad.alarms.branch_merge import BranchMerge
from rokstad.alarms.branches import Branch, create_unknown_branch, get_alarm_key
from rokstad.alarms.model import Alarm, Condition, LogEntry
from rokstad.alarms.monitor import LinkMonitor
from rokstad.alarms.rule_updates import RuleUpdate
from rokstad.alarms.rules import Rule
from rokstad.alarms.state import LinkAlarmState
from rokstad.errors import UnavailableError
from rokstad.node.alarms.log_reader import LogReader
from rokstad.node.reading_feed import ReadingFeed
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range, find_gaps
from rokstad.protocol.records import ChunkHeader, SymbolRecord
from rokstad.series.register import get_installed_range
from rokstad.storage.store import Store

# Evaluation waits this long for a branch's chunks and readings, and its merge for its rules.
_ARRIVAL_TIMEOUT_SECONDS = 10.0
# Only a read quorum shows that all of a branch's readings are here. A merge waits this long for it.
_READ_QUORUM_TIMEOUT_SECONDS = 60.0
# The period at which a waiting evaluation checks again.
_POLL_SECONDS = 0.1
# The seconds of one sensor that a replay reads at once.
_REPLAY_SECONDS = 86_400


class BranchMerger:
    """Each step of the evaluation calls `load_branch` first, and `merge_branch` last."""

    def __init__(
        self, store: Store, owned: OwnedLink, feed: ReadingFeed, state: LinkAlarmState
    ) -> None:
        self._store, self._owned, self._feed, self._state = store, owned, feed, state
        self._branch, self._headers = Branch(), set[ChunkHeader]()
        # The monotonic time at which the oldest unmerged chunk was found.
        self._found_time: float | None = None
        # None while the state has evaluated all stored readings. A new owner defers none.
        self._deferral_deadline: float | None = 0.0
        # The feed's `repair_count` when every chunk was known. Only repair adds unknown ones.
        self._checked_repair_count: int | None = None

    @property
    def is_idle(self) -> bool:
        """Whether no branch waits for its merge."""
        return self._found_time is None

    def poll_deferral(self) -> bool:
        """Return whether the readings that repair has added must wait for a branch's chunks.

        Returning replicas supply the readings first. A read quorum shows that no chunk follows.
        """
        now = time.monotonic()
        if self._feed.is_behind and self._deferral_deadline is None:
            self._deferral_deadline = now + _ARRIVAL_TIMEOUT_SECONDS
        return not self._owned.has_read_quorum and now < (self._deferral_deadline or 0.0)

    def has_new_branch(self) -> bool:
        """Return whether a branch has appeared since `load_branch` found none."""
        return self._found_time is None and bool(self._find_unknown_headers())

    async def load_branch(self) -> None:
        """Read the chunks that the state does not account for, and wait briefly for repair."""
        while headers := self._find_unknown_headers():
            self._found_time = time.monotonic() if self.is_idle else self._found_time
            if headers != self._headers:
                reader = self._create_reader()
                with suppress(UnavailableError):
                    contents = {each: await reader.read_content(each) for each in headers}
                    self._branch = create_unknown_branch(contents, self._state.chunks)
                    self._headers = headers
            is_complete = headers == self._headers and self._owned.has_read_quorum
            if is_complete or self._has_waited(_ARRIVAL_TIMEOUT_SECONDS):
                return
            await asyncio.sleep(_POLL_SECONDS)
        self._discard_branch()

    def list_readings(self, sensors: Sequence[SensorInfo]) -> list[SymbolRecord]:
        """Return the readings that have caused the loaded branch's events, and have no block."""
        covered = self._owned.summary.covered
        return [
            reading
            for event in self._branch.events.values()
            if (reading := event.reading)
            and reading.stream_id < len(sensors)
            and get_installed_range(sensors[reading.stream_id])[0] <= reading.start
            and reading.end <= self._feed.get_series_end(reading.stream_id)
            and find_gaps(covered.get(reading.stream_id, ()), reading.start, reading.end)
        ]

    @contextmanager
    def omit_repeats(self) -> Iterator[None]:
        """Log no event of the block that the loaded branch has. The block must not await."""
        start = self._state.log.next_sequence
        yield
        if self._headers:
            self._branch.omit_repeats(self._state, start)

    async def merge_branch(self, sensors: Sequence[SensorInfo], rules: Sequence[Rule]) -> bool:
        """Merge the loaded branch if it is complete, and return whether that happened.

        The state must have evaluated the stored readings, and needs a `RuleUpdate` afterwards.
        """
        self._deferral_deadline = None
        if not self._is_ready():
            return False
        known = self._state.chunks
        start = min(map(known.get_own_end, self._headers))
        own_entries = await self._read_own_entries(start)
        merge = BranchMerge(self._owned.link, self._state, own_entries, self._branch)
        replays: dict[Condition, list[tuple[Alarm, Range]]] = defaultdict(list)
        for alarm, seconds in merge.find_replays():
            replays[alarm.trigger.condition].append((alarm, seconds))
        for items in replays.values():
            replay = await self._replay_readings(items, sensors, rules)
            merge.add_replay(replay, [get_alarm_key(alarm) for alarm, _ in items])
        if start < self._state.log.next_sequence:
            end = max(self._state.log.next_sequence, *(each.end for each in self._headers))
            add_range(known.diverged_ranges, start, end)
        merge.apply_to_state(now=time.time())
        known.merged_ends |= {each.key: each.end for each in self._headers}
        self._discard_branch()
        return True

    def _is_ready(self) -> bool:
        if not self._headers or self._headers != self._find_unknown_headers():
            return False
        if not self._owned.has_read_quorum:
            return self._has_waited(_READ_QUORUM_TIMEOUT_SECONDS)
        # A rolled-back configuration returns at about the same time as the chunks.
        in_force = self._state.progress.threshold_addresses
        alarms = (self._branch.list_alarms(key)[-1] for key in self._branch.alarms)
        return self._has_waited(_ARRIVAL_TIMEOUT_SECONDS) or all(
            alarm.address in in_force.get(alarm.trigger.threshold, ())
            for alarm in alarms
            if alarm.trigger.limit is not None and alarm.peak.value is not None
        )

    async def _read_own_entries(self, start: int) -> list[LogEntry]:
        log, known, reader = self._state.log, self._state.chunks, self._create_reader()
        entries: list[LogEntry] = []
        while start < log.first_sequence and (part := await reader.read_own_entries(known, start)):
            entries += part
            start = part[-1].sequence + 1
        return entries + log.get_entries(start, log.next_sequence)

    async def _replay_readings(
        self,
        items: Sequence[tuple[Alarm, Range]],
        sensors: Sequence[SensorInfo],
        rules: Sequence[Rule],
    ) -> LinkAlarmState:
        """Return a temporary state in which each alarm has continued over its seconds."""
        replay = LinkAlarmState(self._owned.link, {})
        for alarm, _ in items:
            replay.table.restore_alarm(alarm)
        update = RuleUpdate(replay, sensors, rules)
        # It checks no timeouts, so `max_age` has no effect.
        monitor = LinkMonitor(update, max_age=1, series_starts={}, now=time.time())
        evaluated = self._state.progress.evaluated
        for alarm, (first, last) in items:
            ranges = [
                (sensor.address, *each)
                for sensor in update.series[alarm.address]
                for each in evaluated.get(sensor.address, ())
            ]
            for address, start, end in ranges:
                start, end = max(start, first - alarm.trigger.window_seconds), min(end, last)
                for second in range(start, end, _REPLAY_SECONDS):
                    part = address, second, min(second + _REPLAY_SECONDS, end)
                    blocks = await self._feed.read_blocks([part])
                    history = await self._feed.read_blocks(monitor.find_history_ranges(blocks))
                    monitor.evaluate_blocks(blocks, history, now=time.time())
            newest = [
                reading
                for sensor in update.series[alarm.address]
                if (reading := self._owned.summary.newest.get(sensor.address))
                and first <= reading.second < min(last, self._feed.get_series_end(sensor.address))
                and not find_gaps(evaluated.get(sensor.address, ()), reading.start, reading.end)
            ]
            history = await self._feed.read_blocks(monitor.find_history_ranges(newest))
            monitor.evaluate_blocks(newest, history, now=time.time())
        return replay

    def _find_unknown_headers(self) -> set[ChunkHeader]:
        if self._checked_repair_count == self._feed.repair_count:
            return set()
        known, headers = self._state.chunks, self._owned.summary.chunks.values()
        unknown = {each for each in headers if known.get_known_end(each) < each.end}
        self._checked_repair_count = None if unknown else self._feed.repair_count
        return unknown

    def _has_waited(self, seconds: float) -> bool:
        return self._found_time is not None and time.monotonic() >= self._found_time + seconds

    def _discard_branch(self) -> None:
        if not self.is_idle:
            self._branch, self._headers, self._found_time = Branch(), set(), None

    def _create_reader(self) -> LogReader:
        return LogReader(self._store, self._owned.link, self._owned.summary.chunks.values())
