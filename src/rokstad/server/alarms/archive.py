"""Replication, repair and expiry of the files of the alarm logs' segments."""

import asyncio
import random
from collections.abc import Sequence
from typing import Annotated

import msgspec
import structlog

from rokstad.alarms.model import LogEntry
from rokstad.alarms.segments import (
    decode_entries,
    encode_entries,
    encode_segment_record,
    list_segments,
)
from rokstad.errors import UnavailableError
from rokstad.net.calls import Call
from rokstad.processes import wait_for_event
from rokstad.server.context import NodeContext
from rokstad.storage.blobs import BlobStore, compute_digest

# The period of repair and expiry. A change of the configuration starts a pass at once.
_PASS_INTERVAL_SECONDS = 10.0
# The time for which a node is waited for, to sync or to return a segment.
_REQUEST_TIMEOUT_SECONDS = 3.0


class _SegmentData(msgspec.Struct):
    link: str
    data: bytes


class _SegmentName(msgspec.Struct):
    link: str
    digest: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{32}$")]


_WRITE = Call("alarms/segments/write", _SegmentData, bool)
# The reply is empty if the node has no intact copy.
_READ = Call("alarms/segments/read", _SegmentName, bytes)

_logger = structlog.get_logger()


class LogArchive:
    """Keeps each announced segment on every replica of its link."""

    def __init__(self, context: NodeContext) -> None:
        assert context.store.directory is not None
        self._context, self._blobs = context, BlobStore(context.store.directory)
        self._has_changed = asyncio.Event()
        context.add_listener(self._has_changed.set)
        _WRITE.register_handler(context.transport, self._write_file)
        _READ.register_handler(context.transport, self._read_file)

    async def store_segment(self, link: str, entries: Sequence[LogEntry]) -> tuple[str, bytes]:
        """Sync `entries` on a majority. Return the key and value of the record to announce them."""
        request = _SegmentData(link, await asyncio.to_thread(encode_entries, entries))
        replicas = self._context.configuration.placements[link]
        replies = await _WRITE.gather_replies(
            self._context.transport, replicas.nodes, request, _REQUEST_TIMEOUT_SECONDS
        )
        if not replicas.is_quorum(replies):
            raise UnavailableError(f"no majority has stored the alarm log of link {link!r}")
        return encode_segment_record(compute_digest(request.data), entries)

    async def read_segment(self, link: str, digest: str) -> list[LogEntry]:
        """Return the entries of an announced segment, or raise `UnavailableError`."""
        return await asyncio.to_thread(decode_entries, await self._repair_file(link, digest))

    async def run(self) -> None:
        """Maintain the local files until cancelled."""
        while True:
            await wait_for_event(self._has_changed, _PASS_INTERVAL_SECONDS)
            await self.maintain_files()

    async def maintain_files(self) -> None:
        """Copy missing segments, delete expired ones, and hand over those of former links."""
        context, placements = self._context, self._context.configuration.placements
        stored = await asyncio.to_thread(self._blobs.list_digests, list(placements))
        for link, replicas in placements.items():
            try:
                if context.name in replicas.nodes:
                    await self._maintain_link(link, stored[link])
                elif context.may_delete_data():
                    await self._hand_over_files(link, stored[link], replicas.nodes)
            except UnavailableError as error:
                _logger.warning("alarm_log_repair_delayed", link=link, error=str(error))

    async def _maintain_link(self, link: str, stored: set[str]) -> None:
        store = self._context.store
        (horizon, _), segments = (
            store.get_time_bounds(link),
            list_segments(store.get_states(link).values()),
        )
        expired = {segment.digest for segment in segments if segment.is_expired(horizon)}
        for digest in expired & stored:
            await asyncio.to_thread(self._blobs.delete_blob, link, digest)
        if retained := {segment.digest for segment in segments} - expired:
            # One random file per pass is verified, so that damage is found while copies remain.
            for digest in retained - stored | {random.choice(list(retained))}:
                await self._repair_file(link, digest)

    async def _hand_over_files(self, link: str, stored: set[str], nodes: Sequence[str]) -> None:
        for digest in stored:
            if data := await asyncio.to_thread(self._blobs.read_blob, link, digest):
                for node in nodes:
                    await _WRITE.send_request(
                        self._context.transport,
                        node,
                        _SegmentData(link, data),
                        _REQUEST_TIMEOUT_SECONDS,
                    )
            await asyncio.to_thread(self._blobs.delete_blob, link, digest)

    async def _repair_file(self, link: str, digest: str) -> bytes:
        """Return a segment's data, after copying it from any node if no intact copy is here."""
        name, context = _SegmentName(link, digest), self._context
        if data := await self._read_file(name):
            return data
        replies = await _READ.gather_replies(
            context.transport,
            context.configuration.nodes,
            name,
            _REQUEST_TIMEOUT_SECONDS,
            is_sufficient=lambda replies: any(replies.values()),
        )
        data = max(replies.values(), default=b"")
        if compute_digest(data) != digest:
            raise UnavailableError(
                f"no reachable node has part {digest} of the alarm log of {link!r}"
            )
        await self._write_file(_SegmentData(link, data))
        return data

    async def _write_file(self, request: _SegmentData) -> bool:
        await asyncio.to_thread(self._blobs.write_blob, request.link, request.data)
        return True

    async def _read_file(self, name: _SegmentName) -> bytes:
        return await asyncio.to_thread(self._blobs.read_blob, name.link, name.digest) or b""
