"""Serves a node's replicas to a backup, and takes the history of a restore."""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import TypeVar

from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.node import backup_calls as calls
from rokstad.node.backup_records import record_backup_time
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.protocol.seconds import format_time
from rokstad.replication.comparison import answer_query
from rokstad.storage.coverage import MIN_SECOND
from rokstad.storage.files import require_free_space
from rokstad.storage.pending_history import PENDING_HISTORY_KEY, encode_pending_history
from rokstad.storage.range_table import RangeTable, decode_table
from rokstad.storage.segment import Segment
from rokstad.storage.segment_transfer import IncomingSegment, encode_offer, read_piece

_THREAD_COUNT = 4
_MAX_UPLOAD_COUNT = 64
# An upload is deleted once it has had no request for this long.
_UPLOAD_TIMEOUT_SECONDS = 120.0

_Result = TypeVar("_Result")


class BackupService:
    """Its own threads do the work, so that it delays neither queries nor repair."""

    def __init__(self, context: NodeContext, data_plane: DataPlaneService) -> None:
        self._context, self._store, self._data_plane = context, context.store, data_plane
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, thread_name_prefix="backup")
        # Each with the monotonic time of its last request.
        self._uploads: dict[bytes, tuple[IncomingSegment, float]] = {}
        transport = context.transport
        calls.READ_PAGE.register_handler(transport, self._read_page)
        calls.LIST_SEGMENTS.register_handler(transport, self._list_segments)
        calls.READ_INDEX.register_handler(transport, self._read_index)
        calls.READ_PIECE.register_handler(transport, self._read_piece)
        calls.READ_RECORDS.register_handler(transport, self._read_records)
        calls.RECORD_BACKUP.register_handler(transport, self._record_backup)
        calls.BEGIN_UPLOAD.register_handler(transport, self._begin_upload)
        calls.WRITE_PIECE.register_handler(transport, self._write_piece)
        calls.END_UPLOAD.register_handler(transport, self._end_upload)
        calls.WRITE_LOST_RANGES.register_handler(transport, self._write_lost_ranges)
        calls.CHECK_PERIOD.register_handler(transport, self._check_period)
        calls.UPDATE_RESTORE.register_handler(transport, self._update_restore)
        context.health_checks["restore"] = self._check_restore

    async def run(self) -> None:
        """Work until cancelled. The store can then be closed."""
        try:
            while True:
                await asyncio.sleep(_UPLOAD_TIMEOUT_SECONDS / 4)
                for upload_id, (_, request_time) in list(self._uploads.items()):
                    if time.monotonic() > request_time + _UPLOAD_TIMEOUT_SECONDS:
                        await self._end_upload((upload_id, False))
        finally:
            self._executor.shutdown(cancel_futures=True)

    def _check_restore(self) -> str | None:
        ends = [each.restored_from for each in self._data_plane.owned_links.values()]
        if not (pending := [end for end in ends if end is not None]):
            return None
        part = (
            "alarm log or entries"
            if max(pending) == MIN_SECOND
            else f"history before {format_time(max(pending))}"
        )
        return f"owns {len(pending)} link(s) whose {part} must come from `rokstad cluster restore`"

    async def _run_function(self, function: Callable[[], _Result]) -> _Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function)

    def _check_view(self, view: calls.LinkView, address_count: int = 0) -> bool:
        """Return whether the replica has recovered. Raise an error unless it matches `view`."""
        configuration, link = self._context.configuration, view.link
        state = self._data_plane.get_replica_state(link)
        if (
            link not in configuration.placements
            or calls.create_link_view(configuration, link) != view
        ):
            raise UnavailableError(f"it has another replica set or inventory of link {link!r}")
        if state is None or len(self._store.identities.links.get(link, ())) < address_count:
            raise UnavailableError(f"its replica of link {link!r} is not ready")
        return state == "recovered"

    async def _read_page(self, request: calls.PageRequest) -> calls.PageReply:
        is_recovered, link = self._check_view(request.view), request.view.link
        page = answer_query(self._store.get_packed_summary(link), request.query)
        return calls.PageReply(is_recovered, self._store.get_epoch(link), page)

    async def _list_segments(self, request: calls.PeriodRequest) -> list[Segment]:
        self._check_view(request.view)
        catalog = self._store.archive.find_catalog(request.view.link)
        segments = catalog.find_segments(request.start, request.end) if catalog else []
        return [segment for segment in segments if not segment.is_damaged]

    async def _read_index(self, request: calls.IndexRequest) -> bytes:
        self._check_view(request.view)
        read = partial(encode_offer, self._store, request.view.link, request.name)
        if not (offer := await self._run_function(read)):
            raise UnavailableError(f"segment {request.name} has been replaced")
        return offer

    async def _read_piece(self, request: calls.PieceRequest) -> bytes:
        read = partial(
            read_piece, self._store, request.link, request.piece, verifies=request.verifies
        )
        if not (data := await self._run_function(read)):
            raise UnavailableError(f"segment {request.piece.name} has been replaced")
        return data

    async def _read_records(self, request: calls.RecordsRequest) -> calls.RecordsReply:
        def read_records() -> calls.RecordsReply:
            blocks = self._store.read_blocks(request.view.link, request.ranges)
            return calls.RecordsReply(
                blocks, self._store.read_chunks(request.view.link, request.chunk_keys)
            )

        self._check_view(request.view)
        return await self._run_function(read_records)

    async def _record_backup(self, start_time: float) -> None:
        directory = self._context.settings.data_directory
        await self._run_function(partial(record_backup_time, directory, start_time))

    async def _begin_upload(self, upload: calls.Upload) -> None:
        def create_segment() -> IncomingSegment:
            segment = IncomingSegment(self._store, upload.view.link, upload.offer, time.time())
            self._uploads[upload.upload_id] = segment, time.monotonic()
            return segment

        self._check_view(upload.view, upload.address_count)
        if len(self._uploads) >= _MAX_UPLOAD_COUNT:
            raise UnavailableError(f"it is busy with {len(self._uploads)} uploads")
        await self._run_function(create_segment)
        byte_count = sum(each.index.segment.byte_count for each, _ in list(self._uploads.values()))
        require_free_space(self._context.settings.data_directory, "the restore", byte_count)

    async def _write_piece(self, request: calls.UploadedPiece) -> bool:
        if request.upload_id not in self._uploads:
            raise UnavailableError("the upload has expired")
        segment, _ = self._uploads[request.upload_id]
        self._uploads[request.upload_id] = segment, time.monotonic()
        return await self._run_function(partial(segment.write_piece, request.piece, request.data))

    async def _end_upload(self, request: tuple[bytes, bool]) -> None:
        def end_upload() -> None:
            try:
                if request[1]:
                    segment.install_files()
            finally:
                segment.delete_files()

        if request[0] in self._uploads:
            segment, _ = self._uploads.pop(request[0])
            await self._run_function(end_upload)
        elif request[1]:
            raise UnavailableError("the upload has expired")

    async def _write_lost_ranges(self, request: calls.LostRanges) -> None:
        self._check_view(request.view, request.address_count)
        arguments = request.view.link, request.start, request.data
        await self._run_function(partial(self._store.write_lost_period, *arguments))

    async def _check_period(self, request: calls.PeriodCheck) -> bool:
        def check_period() -> bool:
            summary = self._store.get_packed_summary(request.view.link)
            period, known = (
                summary.get_period(request.start),
                decode_table(request.known, request.start),
            )
            missing = known.clip_seconds(summary.horizon).subtract_table(period.decode_covered())
            return not missing.subtract_table(period.decode_lost()).range_count

        self._check_view(request.view)
        return await self._run_function(check_period)

    async def _update_restore(self, update: calls.RestoreUpdate) -> int | None:
        self._check_view(update.view)
        data_plane, link = self._data_plane, update.view.link
        # Only a recovered majority shows that no restore is in progress.
        await data_plane.confirm_ownership(link)
        progress = data_plane.get_restore_progress(link)
        if (pending := progress.get_pending_history()) is None:
            return None
        if update.chunks:
            await data_plane.write_records(link, list(update.chunks))
        if update.abandoned:
            tables = [decode_table(data, start) for start, data in update.abandoned.items()]
            remaining = RangeTable.from_coverage(pending).subtract_table(
                RangeTable.from_tables(tables)
            )
            value = encode_pending_history(remaining.build_coverage())
            await data_plane.write_state(link, PENDING_HISTORY_KEY, value)
        if update.requests_copies:
            data_plane.request_copies(link)
        if update.compares_replicas:
            data_plane.compare_replicas(link)
        if update.is_final and progress.get_incomplete_end() == MIN_SECOND:
            await data_plane.write_state(link, PENDING_HISTORY_KEY, b"")
        return progress.get_incomplete_end()
