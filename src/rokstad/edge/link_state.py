"""What an edge collector knows of one link, and how that and its new records reach the spool."""

from bisect import bisect_right
from collections import deque
from collections.abc import Container, Iterable, Sequence
from operator import attrgetter

import msgspec

from rokstad.collector import risk
from rokstad.edge.spool import Priority, Spool
from rokstad.ownership.edge_messages import COMPLETE_KEY, Snapshot
from rokstad.ownership.spool_chunks import (
    Chunk,
    DeviceRecords,
    SpooledRecord,
    compute_identity,
    merge_chunks,
)
from rokstad.prediction.neighbourhood import get_history_seconds
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import DEFAULT_MAX_AGE
from rokstad.protocol.ranges import add_ranges
from rokstad.protocol.rates import NO_EPOCH, Epoch
from rokstad.protocol.records import (
    Block,
    Branch,
    Envelope,
    LinkSummary,
    LostRange,
    NewestReading,
    RateRecord,
    Record,
    SeriesStart,
    StateRecord,
    Stream,
)
from rokstad.protocol.streams import MIN_BRANCH_ID, get_address
from rokstad.storage.coverage import MIN_SECOND, subtract_coverage
from rokstad.storage.summary import merge_records

# Live chunks are merged once they are this old, and have so many readings or chunks.
_LIVE_SECONDS = 120
_BACKLOG_CHUNK_READINGS = 1 << 17
_MAX_MERGED_CHUNKS = 600
# A chunk is a backlog once it is this much older than the link's last tick.
_BACKLOG_SECONDS = 10
# Coverage alone is saved at this interval. What a restart forgets is requested again.
_SAVE_INTERVAL_SECONDS = 60.0


class SavedLink(msgspec.Struct, array_like=True):
    """`summary` covers what the cluster or the spool has. `epoch` is the highest of an owner."""

    sensors: tuple[SensorInfo, ...] = ()
    max_age: int = DEFAULT_MAX_AGE
    key_id: bytes = b""
    epoch: Epoch = NO_EPOCH
    summary: LinkSummary = msgspec.field(default_factory=LinkSummary)


class LinkState:
    """`history` has the recent blocks from which a predictor is trained."""

    def __init__(self, link: str, spool: Spool) -> None:
        self.link, self._spool, self._key = link, spool, f"link/{link}"
        self.saved = spool.read_state(self._key, SavedLink) or SavedLink()
        self.history: deque[Block] = deque()
        # The link time of the last tick that the edge has processed.
        self.second = MIN_SECOND
        self._newest_end = MIN_SECOND
        self._identities = list(map(compute_identity, self.saved.sensors))
        self._unspooled: dict[Priority, list[DeviceRecords]] = {}
        self._risk_balance: float | None = None
        self._is_save_due = self._has_unsaved_coverage = False
        self._save_time = 0.0
        self._load_history()

    @property
    def has_critical_records(self) -> bool:
        return Priority.CRITICAL in self._unspooled

    def find_backlog_start(self) -> int | None:
        """Return the earliest spooled second, unless the spool has only the last few ticks."""
        oldest = self._spool.indices[self.link].list_oldest_chunks()
        if not any(info.second < self.second - _BACKLOG_SECONDS for info in oldest):
            return None
        return min(min(info.start, info.second) for info in oldest)

    def observe_epoch(self, epoch: Epoch) -> None:
        if epoch > self.saved.epoch:
            self.saved.epoch, self._is_save_due = epoch, True

    def apply_snapshot(self, snapshot: Snapshot) -> bool:
        """Adopt the owner's state, and keep what the edge has collected of the same devices.

        Return whether seconds must be collected again, since the cluster has lost their upload,
        as in a restore. All collected records must be in the spool.
        """
        own, summary = self.saved.summary, snapshot.summary
        is_complete = summary.states.pop(COMPLETE_KEY, None) and self.find_backlog_start() is None
        identities = list(map(compute_identity, snapshot.sensors))
        kept = {
            old.address
            for old, new in zip(self.saved.sensors, snapshot.sensors, strict=False)
            if (compute_identity(old), old.sources) == (identities[new.address], new.sources)
        }
        if len(kept) < min(len(self._identities), len(identities)):
            self.history.clear()
        retained = self._summarize_spool() if is_complete else own
        for key, ranges in retained.covered.items():
            if get_address(key) in kept:
                add_ranges(summary.covered.setdefault(key, []), ranges)
        for key, start in retained.series_starts.items():
            if get_address(key) in kept:
                summary.series_starts.setdefault(key, start)
        summary.rates = {key: own.rates[key] for key in kept & own.rates.keys()} | summary.rates
        committed = summary.branches.values()
        summary.branches = {key: each for key, each in own.branches.items() if each.address in kept}
        _merge_committed_branches(summary, committed)
        saved = self.saved
        saved.sensors, saved.max_age, saved.key_id = (
            snapshot.sensors,
            snapshot.max_age,
            snapshot.key_id,
        )
        saved.summary = summary
        self._identities, self._is_save_due = identities, True
        return bool(subtract_coverage(own.covered, summary.covered))

    def add_committed_records(self, records: Sequence[Record]) -> None:
        """Merge what the owner has committed."""
        # The edge's own states have revisions of the same epoch, which say nothing of their order.
        states = {each.key: each for each in records if type(each) is StateRecord}
        self._merge_records([each for each in records if type(each) is not Branch])
        self.saved.summary.states.update(states)
        _merge_committed_branches(self.saved.summary, (r for r in records if type(r) is Branch))
        self._is_save_due |= any(isinstance(each, RateRecord | Branch) for each in records)

    def add_collected_records(self, records: Sequence[Record], critical: Iterable[Block]) -> None:
        """Queue the edge's own `records` for the spool, and the `critical` samples ahead of them.

        Rates and lost ranges are the cluster's to record, so they are not spooled.
        """
        summary = self.saved.summary
        for record in records:
            if type(record) is StateRecord and record.key == risk.STATE_KEY:
                summary.states[record.key], self._is_save_due = record, True
                self._risk_balance = risk.decode_balance(record.value)
            elif type(record) is Branch:
                summary.branches[record.stream_id], self._is_save_due = record, True
                self._queue_device(Priority.CRITICAL, record.address, [], record.streams)
            elif type(record) is SeriesStart:
                self._queue_record(Priority.CRITICAL, record)
                self._is_save_due = True
            elif isinstance(record, Block | Envelope | NewestReading):
                self._queue_record(Priority.LIVE, record)
        for block in critical:
            self._queue_record(Priority.CRITICAL, block)
        self._merge_records(
            [each for each in records if isinstance(each, Block | SeriesStart | LostRange)]
        )

    def write_changes(self, claimed_ids: Container[int], now: float) -> None:
        """Write what is queued or due to the spool. Chunks with `claimed_ids` stay as they are."""
        unspooled, self._unspooled = self._unspooled, {}
        for priority, devices in sorted(unspooled.items()):
            chunk, self._risk_balance = Chunk(devices, self._risk_balance), None
            self._spool.add_chunk(self.link, priority, self.second, chunk)
        while unspooled and self._merge_live_chunks(claimed_ids):
            self._is_save_due = True
        is_overdue = self._has_unsaved_coverage and now - self._save_time >= _SAVE_INTERVAL_SECONDS
        if self._is_save_due or is_overdue:
            self._spool.write_state(self._key, self.saved)
            self._is_save_due = self._has_unsaved_coverage = False
            self._save_time = now

    def _summarize_spool(self) -> LinkSummary:
        """Return what awaits its upload, and all of second devices, which a snapshot can omit."""
        own, summary = self.saved.summary, LinkSummary()
        for infos in self._spool.indices[self.link].chunks[: Priority.UNPLACED]:
            for chunk in map(self._spool.read_chunk, infos.values()):
                merge_records(summary, [each for it in chunk.devices for each in it.records])
        summary.covered |= {k: each for k, each in own.covered.items() if k >= MIN_BRANCH_ID}
        summary.series_starts |= {
            key: start for key, start in own.series_starts.items() if key >= MIN_BRANCH_ID
        }
        return summary

    def _queue_record(self, priority: Priority, record: SpooledRecord) -> None:
        branch = self.saved.summary.branches.get(record.stream_id)
        streams = branch.streams if branch else ()
        index = bisect_right(streams, record.start, key=attrgetter("start"))
        address = get_address(record.stream_id)
        self._queue_device(priority, address, [record], streams[max(index - 1, 0) :])

    def _queue_device(
        self,
        priority: Priority,
        address: int,
        records: list[SpooledRecord],
        streams: tuple[Stream, ...],
    ) -> None:
        if streams:
            device = DeviceRecords(address, self._identities[address], records, streams)
            self._unspooled.setdefault(priority, []).append(device)

    def _merge_records(self, records: Sequence[Record]) -> None:
        summary, history = self.saved.summary, self.history
        merge_records(summary, records)
        for address in list(summary.lost):
            add_ranges(summary.covered.setdefault(address, []), summary.lost.pop(address))
        self._has_unsaved_coverage |= bool(records)
        blocks = [
            each for each in records if type(each) is Block and each.stream_id < MIN_BRANCH_ID
        ]
        self._newest_end = max([self._newest_end, *(block.end for block in blocks)])
        oldest_end = self._newest_end - get_history_seconds(self.saved.max_age)
        history.extend(block for block in blocks if block.end > oldest_end)
        while history and history[0].end <= oldest_end:
            history.popleft()

    def _merge_live_chunks(self, claimed_ids: Container[int]) -> bool:
        """Replace the oldest live chunks by one of the backlog, if there are enough."""
        infos, reading_count = [], 0
        for info in self._spool.indices[self.link].chunks[Priority.LIVE].values():
            if info.second > self.second - _LIVE_SECONDS:
                break
            if info.chunk_id not in claimed_ids:
                infos.append(info)
                reading_count += info.reading_count
            if reading_count >= _BACKLOG_CHUNK_READINGS or len(infos) >= _MAX_MERGED_CHUNKS:
                chunk = merge_chunks(map(self._spool.read_chunk, infos))
                self._spool.add_chunk(self.link, Priority.BACKLOG, infos[-1].second, chunk)
                self._spool.delete_chunks(infos)
                return True
        return False

    def _load_history(self) -> None:
        """Read the newest chunks, which may be newer than the saved coverage."""
        infos = [info for each in self._spool.indices[self.link].chunks for info in each.values()]
        self.second = max((info.second for info in infos), default=MIN_SECOND)
        oldest_second = self.second - get_history_seconds(self.saved.max_age)
        for info in sorted(infos, key=lambda info: info.second):
            if info.second > oldest_second and info.priority in (Priority.LIVE, Priority.BACKLOG):
                devices = [
                    device
                    for device in self._spool.read_chunk(info).devices
                    if device.address < len(self._identities)
                    and device.identity == self._identities[device.address]
                ]
                self._merge_records(Chunk(devices).list_blocks())


def _merge_committed_branches(summary: LinkSummary, committed: Iterable[Branch]) -> None:
    """Take the owner's branches, except where the edge has heard a later stream."""
    for branch in committed:
        own = summary.branches.get(branch.stream_id)
        if own is None or own.streams[-1].start <= branch.streams[-1].start:
            summary.branches[branch.stream_id] = branch
