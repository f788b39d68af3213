"""Copies the tier sets that another replica has already derived from the same readings.

Deriving them takes a rebuilt node longer than the copy of the readings, if those have many gaps.
A row proves by itself that it applies, so the copy need not come from the same segments.
"""

import asyncio
import hashlib
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated

import msgspec
import structlog

from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.net.calls import Call
from rokstad.node.backup_calls import LinkView, create_link_view
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.protocol.ranges import Range
from rokstad.storage.checksums import open_stored_file
from rokstad.storage.coverage import DAY_SECONDS
from rokstad.storage.errors import translate_os_errors
from rokstad.storage.files import create_staging_directory, require_free_space
from rokstad.storage.range_table import RangeTable
from rokstad.storage.segment import Segment
from rokstad.storage.tier_builder import TierPlan
from rokstad.storage.tier_set import TIER_SECONDS, list_tier_paths, write_tier_copy

_PIECE_BYTES = 4 << 20
_SEARCH_TIMEOUT_SECONDS = 2.0
_READ_TIMEOUT_SECONDS = 20.0


class _Search(msgspec.Struct, frozen=True, array_like=True):
    view: LinkView
    period: Range
    rule_checksum: int
    coverage_digest: bytes


class _Offer(msgspec.Struct, frozen=True, array_like=True):
    """`sizes` are in the order of `list_tier_paths`."""

    name: str
    sizes: list[int]


class _PieceRequest(msgspec.Struct, frozen=True, array_like=True):
    link: str
    name: str
    file_index: Annotated[int, msgspec.Meta(ge=0, le=len(TIER_SECONDS))]
    offset: Annotated[int, msgspec.Meta(ge=0)]


_SEARCH = Call("tiers/1/search", _Search, _Offer)
_READ_PIECE = Call("tiers/1/read_piece", _PieceRequest, bytes, is_bulk=True)

_logger = structlog.get_logger()


class TierCopier:
    """Both ends of the copy. Whatever it fails to copy, the archiver derives."""

    def __init__(self, context: NodeContext, data_plane: DataPlaneService) -> None:
        self._context, self._archive, self._data_plane = context, context.store.archive, data_plane
        _SEARCH.register_handler(context.transport, self._answer_search)
        _READ_PIECE.register_handler(context.transport, self._read_piece)

    async def copy_tier_sets(self, plans: Iterable[TierPlan], executor: ThreadPoolExecutor) -> None:
        """`executor` is the archiver's. A link's first failure ends its part of `plans`."""
        loop, skipped_links = asyncio.get_running_loop(), set[str]()
        # The sets of single days are cheap, and change every hour.
        for plan in (each for each in plans if each.period[1] - each.period[0] > DAY_SECONDS):
            if plan.link in skipped_links:
                continue
            try:
                if files := await self._fetch_files(plan):
                    await loop.run_in_executor(executor, self._install_copy, plan, files)
                    self._data_plane.counters["copied_tier_sets"] += 1
                    continue
            except UnavailableError as error:
                _logger.warning("tier_copy_failed", link=plan.link, error=str(error))
            skipped_links.add(plan.link)

    def _create_view(self, link: str) -> LinkView | None:
        """Return None unless the addresses of the local replica are those of the configuration."""
        configuration = self._context.configuration
        is_usable = link in configuration.placements and self._data_plane.get_replica_state(link)
        return create_link_view(configuration, link) if is_usable else None

    async def _fetch_files(self, plan: TierPlan) -> list[bytes]:
        context, link = self._context, plan.link
        if (view := self._create_view(link)) is None:
            return []
        peers = context.live_nodes.intersection(context.configuration.placements[link].nodes)
        digest = await asyncio.to_thread(_compute_coverage_digest, plan.sources, plan.period)
        tier_set = await asyncio.to_thread(plan.create_tier_set, 0)
        search = _Search(view, plan.period, tier_set.rule_checksum, digest)
        offers = await _SEARCH.gather_replies(
            context.transport, peers - {context.name}, search, _SEARCH_TIMEOUT_SECONDS, bool
        )
        if not offers:
            return []
        (peer, offer), files = next(iter(offers.items())), []
        for index, size in enumerate(offer.sizes):
            pieces = []
            for offset in range(0, size, _PIECE_BYTES):
                request = _PieceRequest(link, offer.name, index, offset)
                pieces.append(
                    await _READ_PIECE.send_request(
                        context.transport, peer, request, _READ_TIMEOUT_SECONDS
                    )
                )
            files.append(b"".join(pieces))
        return files

    def _install_copy(self, plan: TierPlan, files: list[bytes]) -> None:
        store_directory = self._context.store.directory
        assert store_directory
        with translate_os_errors(), create_staging_directory(store_directory) as directory:
            require_free_space(directory, "a tier set", sum(map(len, files)))
            tier_set = plan.create_tier_set(time.time())
            write_tier_copy(directory, tier_set, files)
            if catalog := self._archive.find_catalog(plan.link):
                self._archive.tiers.install_tier_set(catalog, tier_set, directory)

    async def _answer_search(self, search: _Search) -> _Offer:
        def find_offer() -> _Offer:
            catalog = self._archive.get_catalog(search.view.link)
            for each in self._archive.tiers.find_current_sets(catalog, *search.period):
                sources = list(filter(None, map(catalog.segments.get, each.sources)))
                if ((each.start, each.end), each.rule_checksum) == (
                    search.period,
                    search.rule_checksum,
                ) and (_compute_coverage_digest(sources, search.period) == search.coverage_digest):
                    paths = list_tier_paths(self._archive.tiers.get_directory(catalog), each.name)
                    return _Offer(each.name, [path.stat().st_size for path in paths])
            raise UnavailableError("it has no such tier set")

        if self._create_view(search.view.link) != search.view:
            raise UnavailableError("it has another replica set or inventory")
        return await asyncio.to_thread(find_offer)

    async def _read_piece(self, request: _PieceRequest) -> bytes:
        def read_piece() -> bytes:
            catalog, tiers = self._archive.find_catalog(request.link), self._archive.tiers
            if catalog is None or request.name not in (
                each.name for each in tiers.list_tier_sets(catalog)
            ):
                raise UnavailableError(f"tier set {request.name} has been replaced")
            path = list_tier_paths(tiers.get_directory(catalog), request.name)[request.file_index]
            with open_stored_file(path) as file:
                file.seek(request.offset)
                return file.read(_PIECE_BYTES)

        return await asyncio.to_thread(read_piece)


def _compute_coverage_digest(segments: Iterable[Segment], period: Range) -> bytes:
    table = RangeTable.from_tables([each.decode_coverage() for each in segments])
    return hashlib.blake2b(
        b"".join(each.tobytes() for each in table.clip_seconds(*period))
    ).digest()
