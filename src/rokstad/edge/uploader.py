"""Sends a spool to the owners of its links, and deletes what a majority has."""

import itertools
import math
import random
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from rokstad.edge.spool import ChunkInfo, Priority, Spool
from rokstad.edge.window import UploadWindow
from rokstad.ownership.edge_messages import Upload, UploadResult, compress_value
from rokstad.ownership.spool_chunks import Chunk, DeviceRecords, merge_chunks
from rokstad.protocol.records import Block
from rokstad.replication.timers import Clock

# Chunks are sent together up to this many readings: for 300 sensors, two blocks of each.
_TRANSFER_READINGS = 1 << 15
# A link starts no transfer while it has this many pieces in flight.
_MAX_LINK_PIECES = 8
# An owner answers within 5 s, so only a lost message takes this long.
_RESULT_TIMEOUT_SECONDS = 15.0
_RETRY_SECONDS = 1.0


@dataclass(eq=False)
class _Transfer:
    """Chunks that are deleted together, once all pieces of their content are saved."""

    link: str
    infos: list[ChunkInfo]
    unsent: list[DeviceRecords]
    risk_balance: float | None
    pending_count: int = 0
    unplaced: list[DeviceRecords] = field(default_factory=list)


class _Piece(NamedTuple):
    transfer: _Transfer
    devices: list[DeviceRecords]
    byte_count: int
    sent_time: float


class Uploader:
    """Uploads the critical chunks, then the live ones newest first, then the backlog in order.

    Nothing about the progress is stored. A repeated piece adds nothing at the owner.
    """

    def __init__(
        self,
        spool: Spool,
        clock: Clock,
        rng: random.Random,
        send_frame: Callable[[str, bytes], None],
    ) -> None:
        self.window = UploadWindow()
        # The chunks that are in a transfer.
        self.claimed_ids: set[int] = set()
        # By link: when a piece was last saved.
        self.progress_times: dict[str, float] = {}
        self._spool, self._clock, self._send_frame = spool, clock, send_frame
        self._upload_ids = itertools.count(rng.getrandbits(48))
        self._pieces: dict[int, _Piece] = {}
        self._piece_counts: Counter[str] = Counter()
        # The transfer of each priority that has unsent pieces.
        self._open: dict[Priority, _Transfer] = {}
        self._retry_times: dict[str, float] = {}
        # By link: the number of its last live transfer among those of all links.
        self._live_turns: Counter[str] = Counter()
        # By link: the highest id of the unplaced chunks that are to be offered again.
        self._offered_ids: dict[str, int] = {}

    def offer_unplaced_chunks(self, link: str) -> None:
        """Upload the link's unplaced chunks once more."""
        chunk_ids = self._spool.indices[link].chunks[Priority.UNPLACED]
        self._offered_ids[link] = max(chunk_ids, default=0)

    def send_pieces(self, owners: Mapping[str, str]) -> None:
        """Fill the window. `owners` has the links whose owner is reachable."""
        while self.window.has_room and (selected := self._select_transfer(owners)):
            priority, transfer = selected
            self._send_piece(owners[transfer.link], transfer)
            if not transfer.unsent:
                del self._open[priority]

    def receive_result(self, result: UploadResult) -> None:
        if (piece := self._pieces.get(result.upload_id)) is None:
            return
        transfer, now = piece.transfer, self._clock.now
        if not result.is_saved:
            self.abort_transfers(transfer.link)
            self._retry_times[transfer.link] = now + _RETRY_SECONDS
            return
        round_trip_seconds = now - piece.sent_time - result.processing_seconds
        self.window.record_delivery(piece.byte_count, round_trip_seconds, now)
        self._remove_piece(result.upload_id)
        self.progress_times[transfer.link] = now
        unplaced_indices = set(result.unplaced_indices)
        transfer.unplaced += (each for i, each in enumerate(piece.devices) if i in unplaced_indices)
        if not (transfer.unsent or transfer.pending_count):
            if transfer.unplaced:
                second, chunk = transfer.infos[0].second, Chunk(transfer.unplaced)
                self._spool.add_chunk(transfer.link, Priority.UNPLACED, second, chunk)
            self._spool.delete_chunks(transfer.infos)
            self._release_chunks(transfer)

    def abort_transfers(self, link: str) -> None:
        """Forget what is in flight for `link`, so that it is sent again."""
        for upload_id, piece in list(self._pieces.items()):
            if piece.transfer.link == link:
                self._remove_piece(upload_id)
                self._release_chunks(piece.transfer)
        for priority, transfer in list(self._open.items()):
            if transfer.link == link:
                self._release_chunks(self._open.pop(priority))

    def advance_time(self) -> None:
        self.window.update_rate(now := self._clock.now)
        oldest = next(iter(self._pieces.values()), None)
        if oldest and now - oldest.sent_time >= _RESULT_TIMEOUT_SECONDS:
            self.abort_transfers(oldest.transfer.link)

    def _select_transfer(self, owners: Mapping[str, str]) -> tuple[Priority, _Transfer] | None:
        links = [
            link
            for link in owners
            if any(self._spool.indices[link].chunks)
            and self._piece_counts[link] < _MAX_LINK_PIECES
            and self._retry_times.get(link, -math.inf) <= self._clock.now
        ]
        for priority in Priority:
            if priority not in self._open and (link := self._select_link(links, priority)):
                self._open[priority] = self._start_transfer(link, priority)
            if priority in self._open:
                return priority, self._open[priority]
        return None

    def _select_link(self, links: list[str], priority: Priority) -> str | None:
        """Links take turns with their live chunks. Otherwise the oldest chunk is next."""
        firsts = filter(None, (next(self._iterate_chunks(link, priority), None) for link in links))
        if priority is not Priority.LIVE:
            oldest = min(firsts, key=lambda info: info.second, default=None)
            return oldest.link if oldest else None
        link = min((info.link for info in firsts), key=self._live_turns.__getitem__, default=None)
        if link is not None:
            self._live_turns[link] = max(self._live_turns.values(), default=0) + 1
        return link

    def _iterate_chunks(self, link: str, priority: Priority) -> Iterator[ChunkInfo]:
        """Yield the unclaimed chunks in the order of their upload."""
        chunks = self._spool.indices[link].chunks[priority].values()
        ordered: Iterable[ChunkInfo] = reversed(chunks) if priority is Priority.LIVE else chunks
        if priority is Priority.UNPLACED:
            last_id = self._offered_ids.get(link, 0)
            ordered = itertools.takewhile(lambda info: info.chunk_id <= last_id, chunks)
        return (info for info in ordered if info.chunk_id not in self.claimed_ids)

    def _start_transfer(self, link: str, priority: Priority) -> _Transfer:
        infos, reading_count = [], 0
        for info in self._iterate_chunks(link, priority):
            infos.append(info)
            if (reading_count := reading_count + info.reading_count + 1) > _TRANSFER_READINGS:
                break
        self.claimed_ids.update(info.chunk_id for info in infos)
        chunks = [self._spool.read_chunk(info) for info in sorted(infos)]
        chunk = merge_chunks(chunks) if len(chunks) > 1 else chunks[0]
        return _Transfer(link, infos, chunk.devices[::-1], chunk.risk_balance)

    def _send_piece(self, node: str, transfer: _Transfer) -> None:
        devices, payload_bytes = [], 0
        while transfer.unsent and payload_bytes < self.window.piece_bytes:
            devices.append(device := transfer.unsent.pop())
            payload_bytes += sum(
                len(each.payload) for each in device.records if type(each) is Block
            )
        upload = Upload(next(self._upload_ids), Chunk(devices, transfer.risk_balance))
        frame = compress_value([(transfer.link, upload)])
        transfer.risk_balance, transfer.pending_count = None, transfer.pending_count + 1
        self._pieces[upload.upload_id] = _Piece(transfer, devices, len(frame), self._clock.now)
        self._piece_counts[transfer.link] += 1
        self.window.used_bytes += len(frame)
        self._send_frame(node, frame)

    def _remove_piece(self, upload_id: int) -> None:
        piece = self._pieces.pop(upload_id)
        piece.transfer.pending_count -= 1
        self._piece_counts[piece.transfer.link] -= 1
        self.window.used_bytes -= piece.byte_count

    def _release_chunks(self, transfer: _Transfer) -> None:
        self.claimed_ids.difference_update(info.chunk_id for info in transfer.infos)
