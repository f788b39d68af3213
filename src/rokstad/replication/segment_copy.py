"""The copy of the segments that one peer offers for one period of a link."""

from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from typing import Literal, TypeVar

from rokstad.replication import messages
from rokstad.replication.disk import FileOperation
from rokstad.replication.promise import Promise
from rokstad.replication.request_window import RepairRequest
from rokstad.replication.runtime import LinkContext
from rokstad.replication.transfers import MAX_COPY_COUNT, TransferScheduler
from rokstad.storage.files import require_free_space
from rokstad.storage.range_table import decode_table
from rokstad.storage.segment_transfer import IncomingSegment, Piece, offer_segments, read_piece
from rokstad.storage.store import Store

# A copy fails once its peer has sent nothing of use for this long.
_IDLE_TIMEOUT_SECONDS = 10.0

CopyResult = Literal["installed", "no_segments", "failed"]
_Result = TypeVar("_Result")


def answer_segment_request(
    context: LinkContext, peer: str, request: messages.SegmentRequest
) -> None:
    """Send the indexes of the segments that are worth copying to `peer`."""

    def list_offers(store: Store) -> list[bytes]:
        held = decode_table(request.held, request.period_start)
        return offer_segments(store, context.link, (request.start, request.end), held)

    def send_offers(offers: list[bytes] | None) -> None:
        if offers is not None:
            context.send_message(peer, messages.SegmentReply(request.request_id, offers))

    operation = FileOperation(context.link, list_offers, send_offers, is_write=False)
    context.runtime.disk.submit_read(operation)


def answer_piece_request(context: LinkContext, peer: str, request: messages.PieceRequest) -> None:
    """Send a piece of a segment's file to `peer`."""

    def send_piece(data: bytes | None) -> None:
        context.send_message(peer, messages.PieceReply(request.request_id, data or b""))

    read = partial(read_piece, link=context.link, piece=request.piece, verifies=request.verifies)
    context.runtime.disk.submit_read(FileOperation(context.link, read, send_piece, is_write=False))


class SegmentCopy:
    """Installs each segment once its pieces are written. A lost piece is requested again.

    It continues if its merge is given up, so that a slow peer still makes progress.
    """

    def __init__(
        self,
        context: LinkContext,
        promise: Promise,
        transfers: TransferScheduler,
        peer: str,
        on_end: Callable[[CopyResult], None],
    ) -> None:
        self.peer = peer
        # The pieces that have been requested, and are not yet written.
        self.active_piece_count = 0
        self._context, self._promise, self._transfers = context, promise, transfers
        self._runtime, self._on_end = context.runtime, on_end
        self._requests: dict[RepairRequest, None] = {}
        # Each with whether it has failed its checksums once.
        self._pieces: deque[tuple[IncomingSegment, Piece, bool]] = deque()
        # The segments that are not installed, with their number of unwritten pieces.
        self._unwritten_counts = Counter[IncomingSegment]()
        self._write_count = 0
        self._progress_time = self._runtime.clock.now
        self._is_closed = False

    @property
    def has_unrequested_pieces(self) -> bool:
        return bool(self._pieces)

    @property
    def is_peer_responsive(self) -> bool:
        return not self._runtime.repair_requests.is_unresponsive(self.peer)

    def request_offers(self, period_start: int, period_end: int) -> None:
        """Begin the copy."""

        def build_request(request_id: int) -> messages.SegmentRequest:
            local = self._context.get_local_summary()
            held, start = local.get_period(period_start).covered, max(period_start, local.horizon)
            return messages.SegmentRequest(request_id, period_start, held, start, period_end)

        self._transfers.add_copy(self)
        self._submit_request(build_request, self._receive_offers)

    def request_piece(self) -> None:
        """Request the next piece. Only the `TransferScheduler` calls this."""
        segment, piece, is_repeat = self._pieces.popleft()
        self.active_piece_count += 1
        self._submit_request(
            partial(messages.PieceRequest, piece=piece, verifies=is_repeat),
            partial(self._receive_piece, segment, piece, is_repeat),
        )

    def advance_time(self) -> None:
        now = self._runtime.clock.now
        if not self._requests:
            self._progress_time = now
        if now - self._progress_time > _IDLE_TIMEOUT_SECONDS:
            self._finish_copy("failed")

    def close(self) -> None:
        """Stop, and delete the incomplete segments. `on_end` is not called."""
        self._is_closed = True
        for request in self._requests:
            self._runtime.repair_requests.cancel_request(request)
        self._delete_files()
        self._transfers.remove_copy(self)

    def _submit_request(
        self,
        build_message: Callable[[int], messages.NodeMessage],
        on_reply: Callable[[messages.RepairReply | None], None],
    ) -> None:
        def send_message(request_id: int) -> None:
            self._context.send_message(self.peer, build_message(request_id))

        def finish_request(reply: messages.RepairReply | None) -> None:
            del self._requests[request]
            if reply is not None:
                self._progress_time = self._runtime.clock.now
            on_reply(reply)

        request = RepairRequest(self.peer, send_message, finish_request)
        self._requests[request] = None
        self._runtime.repair_requests.submit_request(request, is_continuation=True)

    def _submit_write(
        self, function: Callable[[Store], _Result], on_result: Callable[[_Result], None]
    ) -> None:
        def finish_write(result: _Result | None) -> None:
            self._write_count -= 1
            if self._is_closed:
                self._delete_files()
            elif result is None:
                self._finish_copy("failed")
            else:
                on_result(result)

        self._write_count += 1
        write = FileOperation(self._context.link, function, finish_write, is_write=True)
        self._runtime.disk.submit_file_write(write)

    def _receive_offers(self, reply: messages.RepairReply | None) -> None:
        if not (isinstance(reply, messages.SegmentReply) and reply.offers):
            self._finish_copy("no_segments" if reply else "failed")
            return
        link, now = self._context.link, self._runtime.get_unix_time()

        def create_segments(store: Store) -> int:
            for offer in reply.offers:
                segment = IncomingSegment(store, link, offer, now)
                self._unwritten_counts[segment] = len(segment.pieces)
            byte_count = sum(each.index.segment.byte_count for each in self._unwritten_counts)
            assert store.directory
            require_free_space(store.directory, "a copy of segments", MAX_COPY_COUNT * byte_count)
            return byte_count

        def prepare_files(is_written: bool) -> None:
            if is_written and not self._is_closed:
                self._submit_write(create_segments, self._queue_pieces)
            else:
                self._finish_copy("failed")

        self._promise.sync_identities(prepare_files)

    def _queue_pieces(self, _byte_count: int) -> None:
        for segment in self._unwritten_counts:
            self._pieces.extend((segment, piece, False) for piece in segment.pieces)
        self._transfers.request_pieces()

    def _receive_piece(
        self,
        segment: IncomingSegment,
        piece: Piece,
        is_repeat: bool,
        reply: messages.RepairReply | None,
    ) -> None:
        def finish_piece(is_intact: bool) -> None:
            if not is_intact and is_repeat:
                self._finish_copy("failed")
                return
            if is_intact:
                self._count_piece(segment, len(data))
            else:
                self._runtime.counters["damaged_pieces"] += 1
                self._pieces.appendleft((segment, piece, True))
            self._release_piece()

        if not isinstance(reply, messages.PieceReply):
            self._pieces.appendleft((segment, piece, is_repeat))
            self._release_piece()
        elif data := reply.data:
            self._submit_write(lambda _: segment.write_piece(piece, data), finish_piece)
        else:
            self._finish_copy("failed")

    def _release_piece(self) -> None:
        self.active_piece_count -= 1
        self._transfers.request_pieces()

    def _count_piece(self, segment: IncomingSegment, byte_count: int) -> None:
        def finish_segment(reading_count: int) -> None:
            del self._unwritten_counts[segment]
            self._runtime.counters["repaired_segments"] += 1
            self._transfers.rate.add_readings(reading_count, self._runtime.clock.now)
            if not self._unwritten_counts:
                self._finish_copy("installed")

        self._runtime.counters["repaired_bytes"] += byte_count
        self._unwritten_counts[segment] -= 1
        if not self._unwritten_counts[segment]:
            self._submit_write(lambda _: segment.install_files(), finish_segment)

    def _finish_copy(self, result: CopyResult) -> None:
        if not self._is_closed:
            self.close()
            self._on_end(result)

    def _delete_files(self) -> None:
        def delete_segments(_store: Store) -> None:
            for segment in segments:
                segment.delete_files()

        if not self._write_count and (segments := list(self._unwritten_counts)):
            self._unwritten_counts.clear()
            self._submit_write(delete_segments, lambda _: None)
