"""Replication of one link's alarm state during one ownership."""

import asyncio
import time
from collections.abc import Callable, Sequence
from functools import partial

import structlog

from rokstad.alarms.acknowledgements import AcknowledgementSet
from rokstad.alarms.model import LogEntry
from rokstad.alarms.state import CHECKPOINT_KEY, LinkAlarmState, encode_page
from rokstad.errors import UnavailableError
from rokstad.replication.events import OwnedLink
from rokstad.server.alarms.archive import LogArchive
from rokstad.server.data_plane_service import DataPlaneService
from rokstad.server.link_tasks import write_owned_state

# Without events, a checkpoint only bounds the readings that a successor evaluates again.
_CHECKPOINT_SECONDS = 30.0
# A new peak or start of an open alarm causes no event, and becomes visible after this delay.
_REVISION_DELAY_SECONDS = 2.0

_logger = structlog.get_logger()


class StateCommitter:
    """Writes `state` to a majority, and then passes the new log entries to `on_commit`.

    `open_alarms` and `action_id` are as of the last commit, so no failover can revert them.
    `is_failing` says that the last write of the checkpoint failed, as on full disks.
    """

    def __init__(
        self,
        collection: DataPlaneService,
        owned: OwnedLink,
        state: LinkAlarmState,
        on_commit: Callable[[Sequence[LogEntry]], None],
    ) -> None:
        self.open_alarms, self.action_id = state.table.get_open_alarms(), state.progress.action_id
        self.acknowledgements = AcknowledgementSet(owned.epoch)
        self._owned, self._state, self._on_commit = owned, state, on_commit
        self._write_state = partial(write_owned_state, collection, owned)
        self._deadline = time.monotonic() + _CHECKPOINT_SECONDS
        self._lock = asyncio.Lock()
        self._has_committed = asyncio.Event()
        self._checkpoint = b""
        self.is_failing = False

    def request_commit(self) -> None:
        """Make the next `commit_if_due` commit."""
        self._deadline = time.monotonic()

    async def commit_if_due(self) -> None:
        """Commit new log entries at once, and other changes after their delays."""
        now, log = time.monotonic(), self._state.log
        if self._state.table.get_open_alarms() != self.open_alarms:
            self._deadline = min(self._deadline, now + _REVISION_DELAY_SECONDS)
        if self.is_failing or log.committed_sequence < log.next_sequence or now >= self._deadline:
            await self.commit_state()

    async def commit_state(self) -> None:
        """Write the checkpoint, and then the full pages of the log."""
        state, log = self._state, self._state.log
        async with self._lock:
            self._deadline = time.monotonic() + _CHECKPOINT_SECONDS
            checkpoint, sequence = state.encode_checkpoint(), log.next_sequence
            open_alarms, action_id = state.table.get_open_alarms(), state.progress.action_id
            if self.is_failing or checkpoint != self._checkpoint:
                await self._write_checkpoint(checkpoint)
            self.open_alarms, self.action_id = open_alarms, action_id
            first_sequence, log.committed_sequence = log.committed_sequence, sequence
            self._on_commit(log.get_committed_entries(first_sequence))
            self._has_committed.set()
            while page := log.get_next_page():
                await self._write_state(*encode_page(*page))
                log.confirm_page(*page)

    async def commit_acknowledgements(self) -> None:
        """Write the acknowledgements under this epoch's key, and then the state."""
        saved, owned = self.acknowledgements, self._owned
        saved.merge_records(owned.summary.states.values())
        saved.add_alarms(self._state.table.get_alarms())
        # Without a read quorum, the keys of other epochs may have newer values.
        obsolete_keys = set(saved.merged_keys) if owned.has_read_quorum else set()
        await self._write_state(saved.key, saved.encode_value())
        for key in sorted(obsolete_keys):
            await self._write_state(key, b"")
            saved.merged_keys.discard(key)
        await self.commit_state()

    async def archive_log(self, archive: LogArchive) -> None:
        """Copy each full segment of the log to `archive`, until cancelled."""
        link, log = self._owned.link, self._state.log
        while await self._has_committed.wait():
            self._has_committed.clear()
            try:
                while entries := log.get_next_segment():
                    await self._write_state(*await archive.store_segment(link, entries))
                    log.archived_sequence = entries[-1].sequence + 1
            except UnavailableError as error:
                _logger.warning("alarm_log_archiving_delayed", link=link, error=str(error))

    async def _write_checkpoint(self, checkpoint: bytes) -> None:
        try:
            await self._write_state(CHECKPOINT_KEY, checkpoint)
        except UnavailableError:
            self.is_failing = True
            raise
        self._checkpoint, self.is_failing = checkpoint, False
