"""Disk operations as data, with group commit.

The driver takes operations from a `DiskQueue`, executes them wherever blocking is harmless, and
passes them back. One write is in progress at a time, and the writes that all links submit
meanwhile share the next transaction and fsync. That starts by the earliest deadline of its writes.
Write callbacks run in submission order.
"""

import math
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Block, LogChunk, StateRecord
from rokstad.storage.batches import BlockBatch, PackedRecord
from rokstad.storage.coverage import SensorRange
from rokstad.storage.errors import StorageError, translate_os_errors
from rokstad.storage.identities import IdentityMap
from rokstad.storage.store import Store

# Slightly more than the archive's unit of decoding, 32 sensors for one hour.
MAX_BATCH_READINGS = 120_000
# Beyond these limits a stalled disk refuses work, so that memory stays bounded.
_MAX_QUEUED_BYTES = 64 << 20
_MAX_QUEUED_READS = 1024
# The result of a read waits behind the ticks, so a busy node would finish few, one at a time.
_MAX_ACTIVE_READS = 6
# The memory of a queued write with its callback, and that of a record, apart from its payload.
_WRITE_BYTES = 600
_RECORD_BYTES = 200

WriteCallback = Callable[[bool], None]
_Result = TypeVar("_Result")


@dataclass(eq=False)
class WriteOperation:
    """One transaction. Each callback learns whether its link's part is on disk."""

    records: dict[str, list[PackedRecord]] = field(default_factory=dict)
    epochs: dict[str, Epoch] = field(default_factory=dict)
    dropped_links: list[str] = field(default_factory=list)
    # Those of `dropped_links` that the store has kept for a backup in progress.
    retained_links: list[str] = field(default_factory=list)
    identities: IdentityMap = field(default_factory=dict)
    callbacks: list[tuple[str, WriteCallback]] = field(default_factory=list)
    # An estimate of the memory that it holds.
    byte_count: int = 0
    # The time at which the transaction starts, unless another is in progress.
    deadline: float = math.inf
    errors: dict[str, Exception] = field(default_factory=dict)

    def execute_on(self, store: Store) -> None:
        try:
            self.retained_links = [link for link in self.dropped_links if not store.drop_link(link)]
            for link, identities in self.identities.items():
                store.identities.extend_link(link, identities)
            if self.records:
                self._write_links(store, list(self.records))
        except StorageError as error:
            self.errors = {link: error for link, _ in self.callbacks}

    def _write_links(self, store: Store, links: list[str]) -> None:
        epochs = {link: self.epochs[link] for link in links if link in self.epochs}
        try:
            store.write({link: self.records[link] for link in links}, epochs)
        except ValueError as error:
            # An invalid record of one link must not block the others.
            if len(links) == 1:
                self.errors[links[0]] = error
            else:
                for link in links:
                    self._write_links(store, [link])

    def run_callbacks(self) -> None:
        for link, callback in self.callbacks:
            callback(link not in self.errors and link not in self.retained_links)


@dataclass(eq=False)
class ReadOperation:
    """A read of at most `max_readings` readings. The callback runs only on success."""

    link: str
    ranges: list[SensorRange]
    callback: Callable[[list[Block], list[LogChunk]], None]
    chunk_keys: Sequence[str] = ()
    max_readings: int = MAX_BATCH_READINGS
    blocks: list[Block] = field(default_factory=list)
    chunks: list[LogChunk] = field(default_factory=list)
    errors: dict[str, Exception] = field(default_factory=dict)

    def execute_on(self, store: Store) -> None:
        try:
            self.blocks = store.read_blocks(self.link, self.ranges, self.max_readings)
            self.chunks = store.read_chunks(self.link, self.chunk_keys)
        except (StorageError, ValueError) as error:
            self.errors[self.link] = error

    def run_callbacks(self) -> None:
        if not self.errors:
            self.callback(self.blocks, self.chunks)


@dataclass(eq=False)
class FileOperation(Generic[_Result]):
    """A call of `function` on the files of the archive. `callback` gets None if it fails.

    Reads keep their order with `ReadOperation`. Writes run concurrently, and delay no transaction.
    """

    link: str
    function: Callable[[Store], _Result]
    callback: Callable[[_Result | None], None]
    is_write: bool
    result: _Result | None = None
    errors: dict[str, Exception] = field(default_factory=dict)

    def execute_on(self, store: Store) -> None:
        try:
            with translate_os_errors():
                self.result = self.function(store)
        except StorageError as error:
            self.errors[self.link] = error

    def run_callbacks(self) -> None:
        self.callback(self.result)


_Read = ReadOperation | FileOperation[Any]
DiskOperation = WriteOperation | _Read


class DiskQueue:
    """The operations of a node that have not completed."""

    def __init__(self) -> None:
        # What the addresses of the records that are submitted from now on denote.
        self.identities: IdentityMap = {}
        # While this is set, no write starts.
        self.is_held = False
        self._next_write = WriteOperation()
        self._reads: deque[_Read] = deque()
        self._urgent_reads = self._reads.copy()
        self._queued_file_writes: list[FileOperation[Any]] = []
        # By link: the number of file writes that are queued or in progress.
        self._file_write_counts = Counter[str]()
        self._active_write: WriteOperation | None = None
        self._active_read_count = 0
        # In submission order: each read, with None, and each callback of `wait_for_reads`.
        self._unfinished_reads = OrderedDict[object, Callable[[], None] | None]()
        self._now = 0.0

    def advance_time(self, now: float) -> None:
        """Set the time with which the deadlines of writes are compared."""
        self._now = now

    def has_pending_write(self, link: str) -> bool:
        """Return whether a write of records, an epoch or a file of `link` has yet to complete."""
        writes = (self._active_write, self._next_write)
        has_records = any(write is not None and link in write.records for write in writes)
        return has_records or self._file_write_counts[link] > 0

    def submit_write(
        self,
        link: str,
        records: Sequence[PackedRecord],
        epoch: Epoch | None,
        callback: WriteCallback,
        delay_seconds: float = 0.0,
    ) -> None:
        """Sync `records` and `epoch`. With neither, only wait for the earlier writes.

        The write waits up to `delay_seconds` for others with which it can share its fsync.
        """
        write = self._next_write
        write.deadline = min(write.deadline, self._now + delay_seconds)
        if write.byte_count >= _MAX_QUEUED_BYTES:
            callback(False)
            return
        if records or epoch:
            write.records.setdefault(link, []).extend(records)
            write.identities[link] = self.identities.get(link, ())
        if epoch:
            write.epochs[link] = epoch
        write.byte_count += _WRITE_BYTES + sum(map(_estimate_record_bytes, records))
        write.callbacks.append((link, callback))

    def submit_drop(self, link: str, callback: WriteCallback) -> None:
        """Delete the link's data, except that of writes that have not started."""
        self._next_write.dropped_links.append(link)
        self._next_write.callbacks.append((link, callback))
        self.expedite_writes()

    def expedite_writes(self) -> None:
        """End the delay of the queued writes."""
        if self._next_write.callbacks:
            self._next_write.deadline = self._now

    def submit_read(self, read: _Read, *, is_urgent: bool = False) -> None:
        """Queue `read`. An urgent one, for which a link's collection waits, precedes repair."""
        reads = self._urgent_reads if is_urgent else self._reads
        if len(reads) < _MAX_QUEUED_READS:
            reads.append(read)
            self._unfinished_reads[read] = None

    def wait_for_reads(self, callback: Callable[[], None]) -> None:
        """Call `callback` after the callbacks of the reads so far, or never if too many wait."""
        if not self._unfinished_reads:
            callback()
        elif len(self._unfinished_reads) < 4 * _MAX_QUEUED_READS:
            self._unfinished_reads[object()] = callback

    def submit_file_write(self, write: FileOperation[Any]) -> None:
        """The caller bounds the number of these, whose callbacks always run."""
        self._queued_file_writes.append(write)
        self._file_write_counts[write.link] += 1

    def start_operations(self) -> list[DiskOperation]:
        """Return the operations to execute now: at most one transaction and a few reads."""
        operations: list[DiskOperation] = [*self._queued_file_writes]
        self._queued_file_writes.clear()
        if self._next_write.deadline <= self._now and not (self._active_write or self.is_held):
            operations.append(self._next_write)
            self._active_write, self._next_write = self._next_write, WriteOperation()
        while (reads := self._urgent_reads or self._reads) and (
            self._active_read_count < _MAX_ACTIVE_READS
        ):
            operations.append(reads.popleft())
            self._active_read_count += 1
        return operations

    def finish_operation(self, operation: DiskOperation) -> None:
        """Continue the work that waited for the executed `operation`."""
        if isinstance(operation, WriteOperation):
            self._active_write = None
        elif isinstance(operation, FileOperation) and operation.is_write:
            self._file_write_counts[operation.link] -= 1
        else:
            self._active_read_count -= 1
        operation.run_callbacks()
        waiting = self._unfinished_reads
        waiting.pop(operation, None)
        while callback := next(iter(waiting.values()), None):
            waiting.popitem(last=False)
            callback()


def _estimate_record_bytes(record: PackedRecord) -> int:
    if type(record) is BlockBatch:
        return _RECORD_BYTES + len(record.headers) + len(record.payloads)
    if type(record) is Block or type(record) is LogChunk:
        return _RECORD_BYTES + len(record.payload)
    return _RECORD_BYTES + (len(record.value) if type(record) is StateRecord else 0)
