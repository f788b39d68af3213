"""Replication of one link's alarm state and log."""

import asyncio
import math
import secrets
import time
from collections.abc import Callable, Sequence

from rokstad.alarms.chunks import ChunkWriter
from rokstad.alarms.model import AlarmEvent, LogEntry
from rokstad.alarms.state import UNSENT_KEY, LinkAlarmState, encode_page
from rokstad.errors import UnavailableError
from rokstad.node.link_evaluation import Checkpoint
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.events import OwnedLink
from rokstad.ownership.link_tasks import require_ownership, write_owned_state
from rokstad.protocol.records import Record

# Without events, a checkpoint only bounds the readings that a successor evaluates again.
_CHECKPOINT_SECONDS = 110.0
# A new peak of an open alarm causes no event, and becomes visible after this delay.
_REVISION_DELAY_SECONDS = 2.0


class StateCommitter:
    """Writes `state` to a majority, and then passes the new log entries to `on_commit`.

    `open_alarms` and `action_id` are as of the last commit, so no failover can revert them.
    `is_failing` says that the last commit failed, as on full disks. None starts once `is_closed`.
    While `is_awaited()`, readings wait for the end of a commit, so that waits for no batch.
    """

    def __init__(
        self,
        data_plane: DataPlaneService,
        owned: OwnedLink,
        checkpoint: Checkpoint,
        state: LinkAlarmState,
        on_commit: Callable[[Sequence[LogEntry]], None],
        is_awaited: Callable[[], bool] = lambda: False,
    ) -> None:
        self.open_alarms, self.action_id = state.table.get_open_alarms(), state.progress.action_id
        self.is_failing = self.is_closed = False
        self._data_plane, self._owned, self._checkpoint = data_plane, owned, checkpoint
        self._state, self._on_commit, self._is_awaited = state, on_commit, is_awaited
        self._deadline = time.monotonic() + _CHECKPOINT_SECONDS
        self._has_changes = self._has_new_unsent = False
        self._unsent_task: asyncio.Task[None] | None = None
        self._unsent_record = Checkpoint(data_plane, owned, UNSENT_KEY)
        self._chunk_writer = ChunkWriter(lambda: secrets.token_hex(8))
        # The entries before this sequence number have been passed to the chunk writer.
        self._chunked_sequence = state.log.archived_sequence
        self._unwritten_chunks: dict[str, Record] = {}

    @property
    def has_changes(self) -> bool:
        """Whether a commit is due for more than the progress of the evaluation."""
        return self.is_failing or self._has_changes

    def request_commit(self) -> None:
        """Make the next `commit_if_due` commit."""
        self._deadline, self._has_changes = -math.inf, True

    async def commit_if_due(self) -> None:
        """Commit new log entries now, and other changes after their delays.

        Only a critical event gets fsyncs of its own. Anything else shares those of the readings.
        """
        now, log = time.monotonic(), self._state.log
        if self._state.table.get_open_alarms() != self.open_alarms:
            self._deadline = min(self._deadline, now + _REVISION_DELAY_SECONDS)
            self._has_changes = True
        entries = log.get_entries(log.archived_sequence, log.next_sequence)
        if self.is_failing or entries or now >= self._deadline:
            events = (each for each in entries if isinstance(each, AlarmEvent))
            is_critical = any(each.alarm.trigger.severity == "critical" for each in events)
            await self.commit_state(may_wait=not (is_critical or self._is_awaited()))

    async def commit_state(self, *, may_wait: bool = False) -> None:
        """Write the checkpoint, the chunks of its new entries, and the full pages of the log.

        The checkpoint has those entries too, so a successor completes an interrupted commit.
        """
        state, log = self._state, self._state.log
        async with self._checkpoint.lock:
            if self.is_closed:
                raise UnavailableError(f"the alarms of link {self._owned.link!r} were unloaded")
            self._deadline, self._has_changes = time.monotonic() + _CHECKPOINT_SECONDS, False
            self._create_chunks()
            checkpoint, sequence = state.encode_checkpoint(), log.next_sequence
            open_alarms, action_id = state.table.get_open_alarms(), state.progress.action_id
            try:
                await self._checkpoint.write_value(checkpoint, may_wait=may_wait)
                await self._write_chunks(sequence, may_wait=may_wait and not self._is_awaited())
            except UnavailableError:
                self.is_failing = True
                raise
            self.open_alarms, self.action_id, self.is_failing = open_alarms, action_id, False
            first_sequence, log.committed_sequence = log.committed_sequence, sequence
            self._on_commit(log.get_committed_entries(first_sequence))
            while page := log.get_next_page():
                await write_owned_state(self._data_plane, self._owned, *encode_page(*page))
                log.confirm_page(*page)

    def request_unsent_commit(self, group: asyncio.TaskGroup) -> None:
        """Save the log's `unsent_ranges` soon, in a task of `group`.

        They are a small record that amends one checkpoint, so a notification costs no other.
        """
        self._has_new_unsent = True
        if self._unsent_task is None or self._unsent_task.done():
            self._unsent_task = group.create_task(self._commit_unsent_ranges())

    async def _commit_unsent_ranges(self) -> None:
        while self._has_new_unsent:
            async with self._checkpoint.lock:
                self._has_new_unsent, checkpoint = False, self._checkpoint.value
            if checkpoint is None or self.is_closed or self.is_failing:
                return self.request_commit()
            try:
                value = self._state.encode_unsent_ranges(checkpoint)
                await self._unsent_record.write_value(value, may_wait=True)
            except UnavailableError:
                return self.request_commit()

    def _create_chunks(self) -> None:
        """Divide the new entries into chunks, which the checkpoint then lists as its own."""
        log, known = self._state.log, self._state.chunks
        entries = log.get_entries(self._chunked_sequence, log.next_sequence)
        chunks = self._chunk_writer.append_entries(entries, log.notified_sequence)
        if self._owned.has_read_quorum and any(e.header.key not in known.own_ends for e in chunks):
            known.settle_chunks(self._owned.summary.chunks, log.notified_sequence, now=time.time())
        for chunk in chunks:
            self._unwritten_chunks[chunk.header.key] = chunk
            known.own_ends[chunk.header.key] = chunk.header.end
        self._chunked_sequence = log.next_sequence

    async def _write_chunks(self, sequence: int, *, may_wait: bool) -> None:
        log, unwritten = self._state.log, self._unwritten_chunks
        if unwritten:
            require_ownership(self._data_plane, self._owned)
            chunks = list(unwritten.values())
            await self._data_plane.write_records(self._owned.link, chunks, may_wait=may_wait)
            unwritten.clear()
        log.archived_sequence = sequence
