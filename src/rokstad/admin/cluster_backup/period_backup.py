"""Adds to a backup what the replicas have of one period of a link."""

import asyncio
import hashlib
import secrets
import tempfile
import time
import zlib
from collections.abc import Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from rokstad.admin.cluster_backup.nodes import Nodes, gather_results
from rokstad.admin.cluster_backup.repository import (
    PeriodContent,
    PeriodEntry,
    Repository,
    format_segment_object,
    is_whole_period,
)
from rokstad.errors import UnavailableError
from rokstad.net.calls import Call
from rokstad.node import backup_calls as calls
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import ENTRY_PAGE_PREFIX, Block
from rokstad.replication.messages import MAX_REQUEST_CHUNKS, MAX_REQUEST_RANGES
from rokstad.series.entry_commits import decode_page, encode_page
from rokstad.storage.catalog import derive_directory_name
from rokstad.storage.checksums import encode_document
from rokstad.storage.coverage import HOUR_SECONDS
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.packed_summary import PERIOD_SECONDS, Period
from rokstad.storage.range_table import RangeTable, encode_table
from rokstad.storage.segment import (
    ARCHIVE_VERSION,
    INDEX_SUFFIX,
    Segment,
    SegmentIndex,
    create_segment_name,
    list_segment_paths,
)
from rokstad.storage.segment_transfer import Piece, decode_offer, list_pieces, verify_piece
from rokstad.storage.segment_writer import SegmentPlan, write_segment
from rokstad.storage.store import Store

_Request = TypeVar("_Request")
_Reply = TypeVar("_Reply")


class PeriodVersion(NamedTuple):
    """A period as `nodes` have reported it."""

    period: Period
    nodes: list[str]


@dataclass
class LinkSource:
    """One attempt to read a link. The backup's `damaged_objects` must not be used."""

    nodes: Nodes
    repository: Repository
    view: calls.LinkView
    sensors: Sequence[SensorInfo]
    lineage: str
    horizon: int
    damaged_objects: set[str]
    failed_nodes: set[str] = field(default_factory=set)

    async def send_request(
        self, call: Call[_Request, _Reply], node: str, request: _Request
    ) -> _Reply:
        try:
            return await self.nodes.send_request(call, node, request)
        except UnavailableError:
            self.failed_nodes.add(node)
            raise

    def choose_node(self, version: PeriodVersion) -> str:
        """Spread the periods over the replicas that have not failed."""
        if not (nodes := [node for node in version.nodes if node not in self.failed_nodes]):
            raise UnavailableError(f"{version.nodes[0]} has failed")
        return nodes[zlib.crc32(f"{self.view.link}/{version.period.start}".encode()) % len(nodes)]


class PeriodBackup:
    """The result has the union of `previous` and `versions`. Nothing unexpired is dropped."""

    def __init__(
        self, source: LinkSource, previous: PeriodEntry | None, versions: Sequence[PeriodVersion]
    ) -> None:
        self._source, self._repository, self._previous = source, source.repository, previous
        self._versions = sorted(versions, key=lambda each: -each.period.reading_count)
        self._start = versions[0].period.start
        self._content = PeriodContent()

    async def run(self) -> PeriodEntry:
        name = self._derive_name()
        if name in self._repository.sizes:
            # An interrupted backup has completed this period.
            with suppress(DamagedDataError):
                self._content = await self._repository.read_document(name, PeriodContent)
                if not self._remove_damaged_segments():
                    return self._build_entry(name)
            name, self._content = f"{name}-{secrets.token_hex(4)}", PeriodContent()
        original = None
        if self._previous:
            with suppress(DamagedDataError):
                original = await self._repository.read_document(self._previous.name, PeriodContent)
                self._content = PeriodContent([*original.segments], original.lost, original.chunks)
        self._remove_damaged_segments()
        if self._start + PERIOD_SECONDS <= (horizon := self._source.horizon):
            # Only its entries keep this period.
            chunks = [each for each in self._content.chunks if not each.header.is_expired(horizon)]
            self._content = PeriodContent(chunks=chunks)
        for version in self._versions:
            is_first = version is self._versions[0] and version.period.covered
            if is_first or self._find_missing(version).range_count:
                await self._copy_segments(self._source.choose_node(version))
            await self._copy_chunks(version)
        await self._copy_unsealed_hours()
        lost = [Period(self._start, lost=self._content.lost), *(v.period for v in self._versions)]
        tables = [period.decode_lost() for period in lost]
        self._content.lost = encode_table(RangeTable.from_tables(tables), self._start)
        if self._previous and self._content == original:
            return self._build_entry(self._previous.name)
        await self._repository.write_document(name, self._content)
        return self._build_entry(name)

    def _derive_name(self) -> str:
        """Return a name that a repetition of this backup finds again."""
        digests = sorted(version.period.digest for version in self._versions)
        inputs = self._source.lineage, self._previous and self._previous.name, digests
        digest = hashlib.blake2b(msgspec.msgpack.encode(inputs), digest_size=8).hexdigest()
        return f"periods/{derive_directory_name(self._source.view.link)}/{self._start}_{digest}"

    def _build_entry(self, name: str) -> PeriodEntry:
        segments = self._content.segments
        period = self._content.build_period(self._start, self._source.horizon)
        known = RangeTable.from_tables([period.decode_covered(), period.decode_lost()])
        names = [each for segment in segments for each in _list_objects(segment)]
        return PeriodEntry(
            name,
            period.digest,
            is_merged=len(segments) <= 1 and all(map(is_whole_period, segments)),
            known=encode_table(known, self._start),
            sizes={each: self._repository.sizes[each] for each in names},
            has_entries=any(chunk.header.has_readings for chunk in self._content.chunks),
        )

    def _remove_damaged_segments(self) -> bool:
        """Return whether there were any."""
        segments, sizes = self._content.segments, self._repository.sizes
        self._content.segments = [
            segment
            for segment in segments
            if self._source.damaged_objects.isdisjoint(names := _list_objects(segment))
            and all(name in sizes for name in names)
            and sum(sizes[name] for name in names[:-1]) == segment.byte_count
        ]
        return len(self._content.segments) < len(segments)

    def _find_missing(self, version: PeriodVersion) -> RangeTable:
        covered = version.period.decode_covered().clip_seconds(self._source.horizon)
        return covered.subtract_table(self._content.decode_coverage())

    async def _copy_segments(self, node: str) -> None:
        """Copy those that add a reading, or that replace the short segments of the period."""
        request = calls.PeriodRequest(self._source.view, self._start, self._start + PERIOD_SECONDS)
        segments = await self._source.send_request(calls.LIST_SEGMENTS, node, request)
        for segment in sorted(segments, key=lambda each: -each.byte_count):
            rivals = self._content.segments
            if is_whole_period(segment):
                rivals = list(filter(is_whole_period, rivals))
            covered = segment.decode_coverage().clip_seconds(self._source.horizon)
            if covered.subtract_table(PeriodContent(rivals).decode_coverage()).range_count:
                await self._copy_segment(node, segment)

    async def _copy_segment(self, node: str, segment: Segment) -> None:
        request = calls.IndexRequest(self._source.view, segment.name)
        index = decode_offer(await self._source.send_request(calls.READ_INDEX, node, request), node)
        files = {suffix: bytearray(each.size) for suffix, each in index.checksums.items()}

        async def read_piece(piece: Piece, *, verifies: bool = False) -> None:
            request = calls.PieceRequest(segment.link, piece, verifies)
            data = await self._source.send_request(calls.READ_PIECE, node, request)
            try:
                await asyncio.to_thread(verify_piece, index, piece, data)
            except DamagedDataError:
                if verifies:
                    raise
                await read_piece(piece, verifies=True)
            else:
                files[piece.suffix][piece.offset : piece.offset + len(data)] = data

        await gather_results(map(read_piece, list_pieces(index)))
        await self._add_segment(index, files)

    async def _add_segment(self, index: SegmentIndex, files: dict[str, bytearray]) -> None:
        segment = index.segment
        segment = replace(segment, name=create_segment_name(segment.start, segment.end))
        index_data = encode_document(ARCHIVE_VERSION, replace(index, segment=segment))
        await gather_results(
            self._repository.write_object(format_segment_object(segment, suffix), data)
            for suffix, data in (*files.items(), (INDEX_SUFFIX, bytearray(index_data)))
        )
        covered, horizon = segment.decode_coverage(), self._source.horizon
        self._content.segments = [
            each
            for each in self._content.segments
            if each.decode_coverage().clip_seconds(horizon).subtract_table(covered).range_count
        ] + [segment]

    async def _copy_chunks(self, version: PeriodVersion) -> None:
        chunks = {chunk.header.key: chunk for chunk in self._content.chunks}
        ends = {header.key: header.end for header in version.period.decode_chunks()}
        keys = [key for key in ends if key not in chunks or chunks[key].header.end < ends[key]]
        for offset in range(0, len(keys), MAX_REQUEST_CHUNKS):
            requested = keys[offset : offset + MAX_REQUEST_CHUNKS]
            request = calls.RecordsRequest(self._source.view, [], requested)
            node = self._source.choose_node(version)
            reply = await self._source.send_request(calls.READ_RECORDS, node, request)
            if len(reply.chunks) < len(requested):
                raise UnavailableError(f"{node} no longer has a chunk that it reported")
            for chunk in reply.chunks:
                key, recorded_at = chunk.header.key, chunk.header.recorded[0]
                if key.startswith(ENTRY_PAGE_PREFIX) and chunk.header.end > ends[key]:
                    # A commit after the report can name parts that the report lacks.
                    chunk = encode_page(key, recorded_at, decode_page(chunk)[: ends[key]])
                chunks[key] = chunk
        self._content.chunks = list(chunks.values())

    async def _copy_unsealed_hours(self) -> None:
        """Seal what no replica has sealed, so that a backup has every reading in a segment."""
        hours: dict[int, list[tuple[PeriodVersion, RangeTable]]] = {}
        for version in self._versions:
            for hour, table in self._find_missing(version).split_periods(HOUR_SECONDS):
                hours.setdefault(hour, []).append((version, table))
        for hour, parts in hours.items():
            blocks: list[Block] = []
            for version, table in parts:
                while (missing := table.subtract_table(_find_coverage(blocks))).range_count:
                    ranges, node = (
                        missing.list_ranges(MAX_REQUEST_RANGES),
                        self._source.choose_node(version),
                    )
                    request = calls.RecordsRequest(self._source.view, ranges, [])
                    reply = await self._source.send_request(calls.READ_RECORDS, node, request)
                    if not reply.blocks:
                        raise UnavailableError(f"{node} no longer has readings that it reported")
                    blocks += reply.blocks
            await self._add_segment(*await asyncio.to_thread(self._seal_blocks, hour, blocks))

    def _seal_blocks(
        self, hour: int, blocks: list[Block]
    ) -> tuple[SegmentIndex, dict[str, bytearray]]:
        link, coverage = self._source.view.link, _find_coverage(blocks).build_coverage()
        plan = SegmentPlan(link, self._source.sensors, (hour, hour + HOUR_SECONDS), coverage)
        with closing(Store(None)) as store, tempfile.TemporaryDirectory() as name:
            store.write({link: blocks})
            directory = Path(name)
            segment = write_segment(
                directory, plan, lambda _, runs: store.read_ranges(link, runs), time.time()
            )
            index = decode_offer((directory / f"{segment.name}{INDEX_SUFFIX}").read_bytes(), name)
            paths = {suffix: directory / f"{segment.name}{suffix}" for suffix in index.checksums}
            return index, {suffix: bytearray(path.read_bytes()) for suffix, path in paths.items()}


def _find_coverage(blocks: Sequence[Block]) -> RangeTable:
    return RangeTable.from_ranges([(block.stream_id, block.start, block.end) for block in blocks])


def _list_objects(segment: Segment) -> list[str]:
    """Return the objects of `segment`, with the index last."""
    paths = list_segment_paths(Path(), segment.name)
    return [format_segment_object(segment, path.name.removeprefix(segment.name)) for path in paths]
