"""How much of a link's history has come back from a backup."""

from rokstad.protocol.records import LinkSummary, StateRecord
from rokstad.replication.coverage import clip_coverage
from rokstad.storage.coverage import MIN_SECOND, Coverage, subtract_coverage
from rokstad.storage.pending_history import PENDING_HISTORY_KEY, decode_pending_history
from rokstad.storage.range_list import collapse_history
from rokstad.storage.summary import get_horizon


class RestoreProgress:
    """Compares the record of `storage.pending_history` with the owner's `durable` summary."""

    def __init__(self, durable: LinkSummary) -> None:
        self._durable = durable
        self._record: StateRecord | None = None
        self._pending: Coverage | None = None
        self._incomplete_end: int | None = None

    def get_pending_history(self) -> Coverage | None:
        """Return all the seconds of the restore in progress, if there is one."""
        if (record := self._durable.states.get(PENDING_HISTORY_KEY)) is not self._record:
            self._record, self._pending = record, decode_pending_history(record)
            self.note_merge()
        return self._pending

    def get_incomplete_end(self) -> int | None:
        """Return the second from which on a majority has the history, or None without a restore."""
        if (pending := self.get_pending_history()) is not None and self._incomplete_end is None:
            missing = clip_coverage(pending, get_horizon(self._durable))
            for known in collapse_history(self._durable.covered, self._durable.lost):
                missing = subtract_coverage(missing, known)
            self._incomplete_end = max(
                (each[-1][1] for each in missing.values()), default=MIN_SECOND
            )
        return self._incomplete_end

    def note_merge(self) -> None:
        """Account for old records that have become durable."""
        self._incomplete_end = None
