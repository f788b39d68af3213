"""What an owner knows to be durable, and the part of it that consumers may read."""

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from rokstad.ownership.events import (
    OwnedLink,
    OwnershipEnded,
    OwnershipStarted,
    RecordsCommitted,
    SensorsEdited,
)
from rokstad.ownership.remote_collector import RemoteCollector
from rokstad.ownership.restore_progress import RestoreProgress
from rokstad.ownership.runtime import ShardContext
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Block, LinkSummary, LogChunk, Record
from rokstad.replication.coverage import clip_coverage
from rokstad.replication.timers import RetryTimer
from rokstad.series.view import SeriesView
from rokstad.storage.coverage import MAX_SECOND, subtract_coverage
from rokstad.storage.range_list import pack_long_lists
from rokstad.storage.summary import (
    get_horizon,
    merge_chunks,
    merge_coverage,
    merge_records,
    merge_summary,
)

_LOCAL_WRITE_TIMEOUT_SECONDS = 2.0
# A backfill unpacks lists of ranges. They are packed again at this interval.
_PACKING_INTERVAL_SECONDS = 60.0


@dataclass(slots=True)
class _UnpublishedWrite:
    records: list[Record]
    deadline: float


class Publisher:
    """The only writer of an `OwnedLink`.

    Consumers read blocks from the owner's store, but a quorum need not include the owner. So a
    durable block is published only when the local replica has it too. Acknowledgements to sensors
    do not wait for that.
    """

    def __init__(self, context: ShardContext, epoch: Epoch, sensors: Sequence[SensorInfo]) -> None:
        self._context = context
        self._clock = context.runtime.clock
        self._unpublished: dict[int, _UnpublishedWrite] = {}
        self._refresh_timer = RetryTimer(self._clock, 0.25)
        self._packing_timer = RetryTimer(self._clock, _PACKING_INTERVAL_SECONDS)
        self.durable = LinkSummary()
        self.owned = OwnedLink(
            context.link,
            epoch,
            LinkSummary(),
            sensors=sensors,
            gateways=context.gateways,
        )
        self.view = self.owned.view = SeriesView(sensors, self.durable)
        self.is_started = False
        # Like `OwnedLink.has_read_quorum`, but also while a backup's history is being restored.
        self.has_read_quorum = False
        self.restore = RestoreProgress(self.durable)
        # Whether the local replica lacks durable blocks that only repair can supply.
        self.is_behind = False
        # Those blocks, and the published chunks that it lacks.
        self._withheld = LinkSummary()
        # What was committed before the first merge, which the view needs.
        self._early_records: list[Record] = []

    def is_published(self, sequence: int) -> bool:
        """Return whether no committed write up to `sequence` waits for the local replica."""
        return next(iter(self._unpublished), sequence + 1) > sequence

    def add_committed_write(self, sequence: int, records: list[Record], is_local: bool) -> None:
        """Account for a write that is on a quorum, and if `is_local` in the local store."""
        merge_records(self.durable, records)
        if self.is_started:
            self.view.note_records(records)
        if is_local or not any(isinstance(record, Block | LogChunk) for record in records):
            self._publish_records(records)
        else:
            deadline = self._clock.now + _LOCAL_WRITE_TIMEOUT_SECONDS
            self._unpublished[sequence] = _UnpublishedWrite(records, deadline)

    def confirm_local_write(self, sequence: int) -> None:
        if write := self._unpublished.pop(sequence, None):
            self._publish_records(write.records)

    def set_read_quorum(self, has_read_quorum: bool) -> None:
        """Record whether a recovered quorum confirms `durable`."""
        self.has_read_quorum = has_read_quorum and not self.is_behind
        restored_from = self.restore.get_incomplete_end() if self.has_read_quorum else None
        state, owned = (self.has_read_quorum and restored_from is None, restored_from), self.owned
        if state != (owned.has_read_quorum, owned.restored_from):
            owned.has_read_quorum, owned.restored_from = state
            self._emit_records([])

    def set_sensors(self, sensors: Sequence[SensorInfo]) -> None:
        """Publish the inventory with which this epoch collects."""
        self.owned.sensors = sensors
        if self.is_started:
            self._context.runtime.events.append(SensorsEdited(self._context.link, sensors))

    def set_collector(self, collector: RemoteCollector) -> None:
        self.owned.collector = collector
        if self.owned.limits is not None:
            collector.set_limits(self.owned.limits)

    def set_second(self, second: int) -> None:
        """Publish the link time that the collector has reached."""
        self.owned.second = second

    def set_blocked(self, *, is_blocked: bool) -> None:
        """Publish whether some streams wait for an absent replica."""
        if not is_blocked:
            self.owned.blocked_since = None
        elif self.owned.blocked_since is None:
            self.owned.blocked_since = self.owned.second

    def advance_time(self) -> None:
        if self._packing_timer.poll_expiry():
            pack_long_lists(self.owned.summary.covered, self.durable.covered)
            pack_long_lists(self.owned.summary.lost, self.durable.lost)
        for sequence, write in list(self._unpublished.items()) if self.is_started else ():
            if self._clock.now >= write.deadline:
                del self._unpublished[sequence]
                added = LinkSummary()
                merge_records(added, write.records)
                self.publish_merge(stored=LinkSummary(), unverified=added)
        if self.is_behind and self._refresh_timer.poll_expiry() and self._publish_arrivals():
            self._emit_records([])

    def publish_merge(self, *, stored: LinkSummary, unverified: LinkSummary) -> None:
        """Publish durable records. The blocks of `unverified` wait for the local store."""
        self.view.refresh()
        self.restore.note_merge()
        merge_coverage(self._withheld, unverified.covered)
        merge_chunks(self._withheld, unverified.chunks.values())
        parts = [
            each for each in (stored, replace(unverified, covered={})) if each != LinkSummary()
        ]
        for part in parts:
            merge_summary(self.owned.summary, self.view.select_summary(part))
        if self._publish_arrivals() or parts:
            self._emit_records([])

    def withdraw_damaged_records(self) -> None:
        """Withhold the published blocks that the local store has lost."""
        summary, local = self.owned.summary, self._context.get_local_summary()
        missing = subtract_coverage(self.durable.covered, local.unpack_coverage())
        summary.covered = subtract_coverage(summary.covered, self.view.select_coverage(missing))
        merge_coverage(self._withheld, missing)
        merge_chunks(self._withheld, summary.chunks.values())
        if self._publish_arrivals() or missing:
            self._emit_records([])

    def announce_ownership(self) -> None:
        merge_records(self.owned.summary, self.view.select_records(self._early_records))
        self._early_records, self.is_started = [], True
        self._context.runtime.events.append(OwnershipStarted(self._context.link, self.owned))

    def end_ownership(self) -> None:
        self.has_read_quorum = self.owned.has_read_quorum = False
        self.owned.restored_from = None
        self._context.runtime.events.append(OwnershipEnded(self._context.link))

    def _publish_arrivals(self) -> bool:
        """Publish the withheld blocks that are now stored, and return whether there are any."""
        withheld, arrived = self._withheld, {}
        if withheld.covered or withheld.chunks:
            local, horizon = self._context.get_local_summary(), get_horizon(self.durable)
            awaited = clip_coverage(withheld.covered, horizon)
            start = min((ranges[0][0] for ranges in awaited.values()), default=MAX_SECOND)
            withheld.covered = subtract_coverage(awaited, local.unpack_coverage(start))
            arrived = subtract_coverage(awaited, withheld.covered)
            merge_coverage(self.owned.summary, self.view.select_coverage(arrived))
            chunks = local.find_missing_chunks(withheld.chunks.values())
            withheld.chunks = {each.key: each for each in chunks if not each.is_expired(horizon)}
        self.is_behind = bool(withheld.covered or withheld.chunks)
        self.set_read_quorum(self.has_read_quorum)
        return bool(arrived)

    def _publish_records(self, records: list[Record]) -> None:
        if not self.is_started:
            self._early_records += records
        elif selected := self.view.select_records(records):
            merge_records(self.owned.summary, selected)
            self._emit_records(selected)

    def _emit_records(self, records: list[Record]) -> None:
        if self.is_started:
            self._context.runtime.events.append(RecordsCommitted(self._context.link, records))
