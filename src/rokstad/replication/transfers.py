"""Limits on a node's transfers of blocks and segments, so that they do not delay live writes."""

from collections import Counter
from collections.abc import Callable, Hashable
from operator import attrgetter
from typing import NamedTuple, Protocol

from rokstad.replication.disk import MAX_BATCH_READINGS
from rokstad.replication.messages import MAX_REQUEST_RANGES
from rokstad.replication.progress import RepairRate
from rokstad.storage.coverage import HOUR_SECONDS, SensorRange
from rokstad.storage.range_table import RangeTable

# No transfer starts while those of a node have this many readings. A busy peer in another site
# takes seconds to answer, and a node can lack two minutes of 700 links.
_MAX_ACTIVE_READINGS = 8 * MAX_BATCH_READINGS
MAX_COPY_COUNT = 8
# One copy from a peer transfers pieces while the other waits for an offer or for the disk.
_MAX_PEER_COPY_COUNT = 2
# 16 MiB. 1 Gbit/s carries 6 in a round trip of 50 ms. A live write can queue behind them.
_MAX_ACTIVE_PIECES = 16
# The copies from one peer fit in its send buffer, and leave part of its window to comparisons.
_MAX_COPY_PIECES = 6


class Copy(Protocol):
    """What the scheduler needs of a `SegmentCopy`."""

    peer: str
    active_piece_count: int

    @property
    def has_unrequested_pieces(self) -> bool: ...

    @property
    def is_peer_responsive(self) -> bool: ...

    def request_piece(self) -> None: ...


class CopyRequest(NamedTuple):
    """The lowest `priority` goes first. `start_copy` need not add a copy."""

    peer: str
    priority: tuple[int, ...]
    start_copy: Callable[[], None]


def plan_batch(missing: RangeTable) -> list[SensorRange]:
    """Return the newest whole hours of `missing`.

    Streams and sensors wait for the newest readings, and the archive decodes whole hours.
    """
    if not missing.range_count:
        return []
    newest_second = int(missing.ends.max()) - 1
    hour_count = max(1, MAX_BATCH_READINGS // (HOUR_SECONDS * missing.list_streams().size))
    if missing.count_seconds() > MAX_BATCH_READINGS:
        missing = missing.clip_seconds(
            (newest_second // HOUR_SECONDS - hour_count + 1) * HOUR_SECONDS
        )
    return missing.list_ranges(MAX_REQUEST_RANGES)


class TransferScheduler:
    """Admits batches of blocks in round-robin order of links, and copies by priority."""

    def __init__(self) -> None:
        self.rate = RepairRate()
        self._copies: list[Copy] = []
        self._copy_requests: dict[Hashable, CopyRequest] = {}
        # The reading count of each link's batch.
        self._active: dict[str, int] = {}
        self._waiting: dict[str, tuple[int, Callable[[], None]]] = {}

    def acquire_slot(
        self, link: str, reading_count: int, start_transfer: Callable[[], None]
    ) -> None:
        """Call `start_transfer` once `link`, which lacks `reading_count` readings, has a slot."""
        self._waiting[link] = min(reading_count, MAX_BATCH_READINGS), start_transfer
        self._start_transfers()

    def release_slot(self, link: str) -> None:
        """Free the slot of `link`, or cancel its request for one."""
        self._active.pop(link, None)
        self._waiting.pop(link, None)
        self._start_transfers()

    def queue_copy(self, key: Hashable, request: CopyRequest) -> None:
        """Add or replace the request of `key`. The next `start_copies` considers it."""
        self._copy_requests[key] = request

    def cancel_copy_request(self, key: Hashable) -> None:
        self._copy_requests.pop(key, None)

    def start_copies(self) -> None:
        """Give the free slots to the first requests whose peers are not busy."""
        while self._copy_requests and len(self._copies) < MAX_COPY_COUNT:
            counts, requests = Counter(copy.peer for copy in self._copies), self._copy_requests
            keys = [key for key in requests if counts[requests[key].peer] < _MAX_PEER_COPY_COUNT]
            if not keys:
                return
            first = min(keys, key=lambda key: (requests[key].priority, counts[requests[key].peer]))
            requests.pop(first).start_copy()

    def add_copy(self, copy: Copy) -> None:
        self._copies.append(copy)

    def remove_copy(self, copy: Copy) -> None:
        self._copies.remove(copy)
        self.request_pieces()

    def request_pieces(self) -> None:
        """Share the window of pieces evenly. Those of an unresponsive peer do not count."""
        copies = [copy for copy in self._copies if copy.is_peer_responsive]
        for _ in range(_MAX_ACTIVE_PIECES - sum(copy.active_piece_count for copy in copies)):
            ready = [copy for copy in copies if copy.has_unrequested_pieces]
            copy = min(ready, key=attrgetter("active_piece_count"), default=None)
            if copy is None or copy.active_piece_count >= _MAX_COPY_PIECES:
                return
            copy.request_piece()

    def advance_time(self) -> None:
        """Use the slots of closed copies, and the window of peers that have fallen silent."""
        if self._copies or self._copy_requests:
            self.start_copies()
            self.request_pieces()

    def _start_transfers(self) -> None:
        while self._waiting and sum(self._active.values()) < _MAX_ACTIVE_READINGS:
            link = next(iter(self._waiting))
            self._active[link], start_transfer = self._waiting.pop(link)
            start_transfer()
