"""Reads of a backup's segments, in which every byte is checked."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager

from rokstad.admin.cluster_backup.nodes import gather_results
from rokstad.admin.cluster_backup.object_store import ObjectStore
from rokstad.admin.cluster_backup.repository import (
    LinkContent,
    PeriodContent,
    Repository,
    Snapshot,
    format_segment_object,
)
from rokstad.resolver import run_event_loop
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.segment import INDEX_SUFFIX, Segment, SegmentIndex
from rokstad.storage.segment_transfer import PIECE_BYTES, Piece, verify_piece

# One request to the store reads this much, and this many are in progress.
_RANGE_BYTES = 8 * PIECE_BYTES
_MAX_ACTIVE_RANGES = 12
_MAX_ACTIVE_PERIODS = 8


class SegmentDownloader:
    """Limits the memory and the requests of all segments that are being read."""

    def __init__(self, repository: Repository) -> None:
        self.byte_count = 0
        self._objects = repository.objects
        self._limit = asyncio.Semaphore(_MAX_ACTIVE_RANGES)

    async def read_pieces(
        self, index: SegmentIndex, consume_piece: Callable[[Piece, memoryview], Awaitable[None]]
    ) -> None:
        """Pass each piece, in any order, to `consume_piece`, which must check it."""

        async def read_range(suffix: str, start: int) -> None:
            name = format_segment_object(index.segment, suffix)
            async with self._limit:
                end = min(start + _RANGE_BYTES, index.checksums[suffix].size)
                data = await self._objects.read_range(name, start, end)
                await gather_results(
                    consume_piece(
                        Piece(index.segment.name, suffix, offset),
                        data[offset - start :][:PIECE_BYTES],
                    )
                    for offset in range(start, end, PIECE_BYTES)
                )
                self.byte_count += len(data)

        await gather_results(
            read_range(suffix, start)
            for suffix, checksums in index.checksums.items()
            for start in range(0, checksums.size, _RANGE_BYTES)
        )


class Verification:
    """`damage` describes each damaged object by its name. That of a segment is its index."""

    def __init__(self, repository: Repository, report_progress: Callable[[str], None]) -> None:
        self.damage: dict[str, str] = {}
        self.downloader = SegmentDownloader(repository)
        self._repository, self._report_progress = repository, report_progress
        self._limit = asyncio.Semaphore(_MAX_ACTIVE_PERIODS)

    async def check_inventory(self, snapshot: Snapshot) -> None:
        digest = snapshot.decode_configuration().inventory_digest
        with self._record_damage(snapshot.inventory_object):
            await self._repository.read_inventory(snapshot.inventory_object, digest)

    async def check_links(self, snapshot: Snapshot) -> None:
        for name in snapshot.links.values():
            with self._record_damage(name):
                periods = (await self._repository.read_document(name, LinkContent)).periods
                await gather_results(self._check_period(entry.name) for entry in periods.values())

    async def _check_period(self, name: str) -> None:
        async with self._limit:
            with self._record_damage(name):
                content = await self._repository.read_document(name, PeriodContent)
                await gather_results(map(self._check_segment, content.segments))
        self._report_progress(f"Checked {self.downloader.byte_count:,} bytes")

    async def _check_segment(self, segment: Segment) -> None:
        async def check_piece(piece: Piece, data: memoryview) -> None:
            await asyncio.to_thread(verify_piece, index, piece, data)

        with self._record_damage(format_segment_object(segment, INDEX_SUFFIX)):
            _, index = await self._repository.read_index(segment)
            await self.downloader.read_pieces(index, check_piece)

    @contextmanager
    def _record_damage(self, name: str) -> Iterator[None]:
        try:
            yield
        except DamagedDataError as error:
            self.damage[name] = str(error)


def verify_backup(
    location: str, number: int | None, report_progress: Callable[[str], None]
) -> tuple[int, Snapshot, Verification]:
    """Read all of a snapshot, by default the newest. Return its number, itself and the result."""

    async def check_snapshot() -> tuple[int, Snapshot, Verification]:
        repository = Repository(ObjectStore(location))
        await repository.load_listing()
        snapshot = await repository.read_snapshot(selected := repository.select_snapshot(number))
        verification = Verification(repository, report_progress)
        await verification.check_inventory(snapshot)
        await verification.check_links(snapshot)
        return selected, snapshot, verification

    return run_event_loop(check_snapshot())
