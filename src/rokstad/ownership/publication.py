"""What an owner knows to be durable, and the part of it that consumers may read."""

from collections.abc import Sequence
from dataclasses import dataclass

from rokstad.ownership.events import OwnedLink, OwnershipEnded, OwnershipStarted, RecordsCommitted
from rokstad.ownership.remote_collector import RemoteCollector
from rokstad.ownership.runtime import ShardContext
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Block, LinkSummary, LogChunk, Record
from rokstad.replication.timers import RetryTimer
from rokstad.storage.coverage import subtract_coverage
from rokstad.storage.summary import copy_summary, find_missing_chunks, merge_records

_LOCAL_WRITE_TIMEOUT_SECONDS = 2.0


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

    def __init__(self, context: ShardContext, epoch: Epoch) -> None:
        self._context = context
        self._clock = context.runtime.clock
        self._unpublished: dict[int, _UnpublishedWrite] = {}
        self._refresh_timer = RetryTimer(self._clock, 0.25)
        self.durable = LinkSummary()
        self.owned = OwnedLink(context.link, epoch, LinkSummary(), gateways=context.gateways)
        self.is_started = False
        # Whether the local replica lacks durable blocks that only repair can supply.
        self.is_behind = False

    @property
    def has_read_quorum(self) -> bool:
        """See `OwnedLink.has_read_quorum`."""
        return self.owned.has_read_quorum

    def is_published(self, sequence: int) -> bool:
        """Return whether no committed write up to `sequence` waits for the local replica."""
        return next(iter(self._unpublished), sequence + 1) > sequence

    def add_committed_write(self, sequence: int, records: list[Record], is_local: bool) -> None:
        """Account for a write that is on a quorum, and if `is_local` in the local store."""
        merge_records(self.durable, records)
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
        has_read_quorum = has_read_quorum and not self.is_behind
        if has_read_quorum != self.owned.has_read_quorum:
            self.owned.has_read_quorum = has_read_quorum
            self._emit_records([])

    def set_sensors(self, sensors: Sequence[SensorInfo]) -> None:
        """Publish the inventory with which this epoch collects."""
        self.owned.sensors = sensors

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
        for sequence, write in list(self._unpublished.items()):
            if self._clock.now >= write.deadline:
                del self._unpublished[sequence]
                self.is_behind = True
                self.set_read_quorum(False)
        if self.is_behind and self._refresh_timer.poll_expiry():
            self.refresh_summary()

    def refresh_summary(self) -> None:
        """Publish everything in `durable` that the local store holds."""
        local = self._context.get_local_summary()
        missing = subtract_coverage(self.durable.covered, local.covered)
        missing_chunks = find_missing_chunks(local, self.durable.chunks.values())
        expected = LinkSummary()
        for write in self._unpublished.values():
            merge_records(expected, write.records)
        self.is_behind = bool(
            subtract_coverage(missing, expected.covered)
            or find_missing_chunks(expected, missing_chunks)
        )
        self.set_read_quorum(self.owned.has_read_quorum)
        summary = copy_summary(self.durable)
        if missing:
            summary.covered = subtract_coverage(summary.covered, missing)
        if summary != self.owned.summary:
            for name in summary.__struct_fields__:
                setattr(self.owned.summary, name, getattr(summary, name))
            self._emit_records([])

    def announce_ownership(self) -> None:
        self.is_started = True
        self._context.runtime.events.append(OwnershipStarted(self._context.link, self.owned))

    def end_ownership(self) -> None:
        self.owned.has_read_quorum = False
        self._context.runtime.events.append(OwnershipEnded(self._context.link))

    def _publish_records(self, records: list[Record]) -> None:
        if records:
            merge_records(self.owned.summary, records)
            self._emit_records(records)

    def _emit_records(self, records: list[Record]) -> None:
        if self.is_started:
            self._context.runtime.events.append(RecordsCommitted(self._context.link, records))
