"""The owner's answers about extents, gaps, newest readings and health."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable

from rokstad.context.node_context import NodeContext
from rokstad.delivery import reader
from rokstad.delivery.extremes import ExtremesReport, LinkExtremes
from rokstad.delivery.messages import (
    GatherRequest,
    LatestReport,
    LinkExtents,
    LinkReport,
    NodeReport,
    SensorReport,
)
from rokstad.delivery.overview import compute_delay
from rokstad.delivery.radio_paths import find_weak_sensors, summarize_paths
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.entry_reads import EntryAnswers
from rokstad.delivery.serving.owned import ServedLink, ServedLinks
from rokstad.delivery.serving.workers import WorkerPool
from rokstad.errors import UnavailableError
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.inventory import is_in_service, is_radio_link
from rokstad.protocol.records import HAS_ENTRIES_KEY
from rokstad.series.stored import GapReport, StoredSeries
from rokstad.storage.summary import get_horizon

_BARRIER_TIMEOUT_SECONDS = calls.GATHER_TIMEOUT_SECONDS / 2
# A handler lets replication run at this interval. On a busy node each pause lasts a whole round.
_SLICE_SECONDS = 0.025


class GatherHandlers:
    """Serves metadata. A claim that something is absent needs a read barrier first.

    Without it, an owner that was paused or partitioned would report an old end of a series.
    """

    def __init__(
        self,
        context: NodeContext,
        data_plane: DataPlaneService,
        served: ServedLinks,
        workers: WorkerPool,
        entries: EntryAnswers,
    ) -> None:
        self._context = context
        self._data_plane = data_plane
        self._served = served
        self._workers = workers
        self._entries = entries
        calls.EXTENTS.register_handler(context.transport, self.answer_extents)
        calls.GAPS.register_handler(context.transport, self._answer_gaps)
        calls.EXTREMES.register_handler(context.transport, self._answer_extremes)
        calls.LATEST.register_handler(context.transport, self._answer_latest)
        calls.SENSORS.register_handler(context.transport, self._answer_sensors)
        calls.NODE.register_handler(context.transport, self._answer_node)

    async def answer_extents(self, request: GatherRequest) -> dict[str, LinkExtents]:
        max_age, extents = self._context.configuration.max_age, {}
        async for link, served, installations in self._iterate_sealed(request):
            silent_before = served.compute_silence_threshold(max_age)
            ranges = {
                each.sensor.address: each.find_extent(request.start, request.end, silent_before)
                for each in installations
            }
            revision = served.entries.revision
            if request.entry_revisions is not None:
                requested, index = request.entry_revisions.get(link, 0), served.entries.index
                # Rows from before an overlap cannot be read again, so their result has changed.
                if index is None or requested >= index.overlap_revision:
                    revision = min(revision, requested)
            period = request.start, request.end
            addresses = () if request.is_device_query and is_radio_link(link) else ranges
            pieces = await self._entries.list_pieces(served, addresses, period, revision)
            extents[link] = LinkExtents(ranges, pieces, revision)
        return extents

    async def _answer_gaps(self, request: GatherRequest) -> dict[str, list[GapReport]]:
        gaps = {}
        async for link, served, installations in self._iterate_sealed(request):
            bounds = request.start, request.end, served.estimate_second()
            gaps[link] = [gap for each in installations for gap in each.list_gaps(*bounds)]
        return gaps

    async def _answer_extremes(
        self, request: GatherRequest
    ) -> dict[str, dict[int, ExtremesReport]]:
        reports = {}
        async for link, served, installations in self._iterate_sealed(request):
            extremes = LinkExtremes((request.start, request.end), served.estimate_second())
            flagged = request.flagged.get(link, {})
            for series in installations:
                extremes.add_installation(series, flagged.get(series.sensor.address, ()))
            while plans := extremes.plan_reads():
                arguments = self._context.store, link, plans
                extremes.examine_symbols(
                    await self._workers.run_function(reader.read_symbols, *arguments)
                )
            reports[link], period = extremes.build_reports(), (request.start, request.end)
            await self._entries.complete_extremes(served, reports[link], period, flagged)
        return reports

    async def _answer_latest(self, request: GatherRequest) -> dict[str, dict[int, LatestReport]]:
        reports = {}
        async for link, served in self._iterate_answerable(request):
            found = await self._read_latest(served, request.addresses[link])
            others = (each for each in request.addresses[link] if each not in found)
            reports[link] = found | await self._entries.find_latest(served, others)
        return reports

    async def _answer_sensors(self, request: GatherRequest) -> dict[str, dict[int, SensorReport]]:
        await self._data_plane.refresh_statuses(request.addresses, includes_sensors=True)
        reports = {}
        async for link, served in self._iterate_answerable(request):
            reports[link] = _report_sensors(served, request.addresses[link])
            await self._entries.complete_reports(served, reports[link])
        return reports

    async def _answer_node(self, dams: tuple[str, ...]) -> NodeReport:
        await self._data_plane.refresh_statuses(self._served.links, includes_sensors=False)
        self._served.sample_links()
        links = [served for served in self._served.links.values() if served.has_quorum]
        reports = {
            link: self._report_link(served, dams)
            async for link, served in _iterate_in_slices(links)
        }
        recovering_links = [
            link
            for link, status in self._data_plane.get_replica_statuses().items()
            if status.state == "recovering"
        ]
        return NodeReport(reports, sorted(recovering_links))

    async def _iterate_sealed(
        self, request: GatherRequest
    ) -> AsyncIterator[tuple[str, ServedLink, list[StoredSeries]]]:
        """Yield the links that wait for no seal. The sender repeats the request for the others."""
        async for link, served in self._iterate_answerable(request):
            try:
                await self._served.confirm_boundaries(served, request.addresses[link])
            except UnavailableError:
                continue
            if not served.source.may_serve_rows(self._context.configuration):
                continue
            installations = [
                served.source.get_series(
                    address, is_device_query=request.is_device_query, branch_id=request.branch_id
                )
                for address in request.addresses[link]
            ]
            if all(each.is_sealed(request.start, request.end) for each in installations):
                yield link, served, installations

    async def _iterate_answerable(
        self, request: GatherRequest
    ) -> AsyncIterator[tuple[str, ServedLink]]:
        checks = (self._confirm_link(link, request) for link in request.addresses)
        async for item in _iterate_in_slices(filter(None, await asyncio.gather(*checks))):
            yield item

    async def _confirm_link(self, link: str, request: GatherRequest) -> ServedLink | None:
        served, addresses = self._served.links.get(link), request.addresses[link]
        # The sender can have a newer inventory. It then repeats the request.
        if served is None or max(addresses, default=0) >= len(served.source.sensors):
            return None
        if link in request.checksums and request.checksums[link] != (
            calls.compute_inventory_checksum(served.source.sensors, addresses)
        ):
            return None
        if request.is_partial or all(
            served.source.get_series(
                address, is_device_query=request.is_device_query, branch_id=request.branch_id
            ).is_fully_covered(request.start, request.end)
            for address in addresses
        ):
            return served
        try:
            async with asyncio.timeout(_BARRIER_TIMEOUT_SECONDS):
                owned = await self._data_plane.confirm_ownership(link)
        except (TimeoutError, UnavailableError):
            return None
        owned.require_restored(request.start)
        if owned.restored_from is not None and HAS_ENTRIES_KEY in owned.summary.states:
            ranges = (served.source.get_series(each).get_entry_range() for each in addresses)
            if any(max(start, request.start) < min(end, request.end) for start, end in ranges):
                raise UnavailableError(f"the entries of link {link!r} are still being restored")
        return served if owned is served.owned and owned.is_complete_from(request.start) else None

    async def _read_latest(
        self, served: ServedLink, addresses: list[int]
    ) -> dict[int, LatestReport]:
        reports: dict[int, LatestReport] = {}
        while True:
            ready, plans = served.latest.plan_reads(addresses, served.estimate_second())
            reports |= ready
            if not plans:
                return reports
            blocks = await self._workers.run_function(
                reader.read_blocks, self._context.store, served.owned.link, plans
            )
            for plan, block in zip(plans, blocks, strict=True):
                served.latest.examine_block(block, plan.list_covered())
            addresses = [address for address in addresses if address not in reports]

    def _report_link(self, served: ServedLink, dams: tuple[str, ...]) -> LinkReport:
        owned, now = served.owned, served.estimate_second()
        sensors = [
            each
            for each in owned.sensors
            if is_in_service(each, now) and (not dams or each.dam in dams)
        ]
        addresses, covered = {each.address for each in sensors}, owned.summary.covered
        # The sensor whose next sample was due first has the longest delay.
        due_seconds = {
            ranges[-1][1] + each.interval_seconds: each.address
            for each in sensors
            if (ranges := covered.get(each.address))
        }
        statuses = owned.collector.get_sensor_statuses() if owned.collector else []
        drift = served.drift
        return LinkReport(
            epoch=owned.epoch.number,
            is_recovered=owned.has_read_quorum,
            status=owned.collector.get_status() if owned.collector else None,
            gateway_idle_seconds=served.estimate_gateway_idle_seconds()
            if is_radio_link(owned.link)
            else None,
            age=_measure_delay(owned, due_seconds[min(due_seconds)], now) if due_seconds else None,
            drifting_count=len(addresses.intersection(drift.drifting_since)) if drift else None,
            paths=summarize_paths(owned.sensors, statuses, addresses, now) if statuses else None,
            link_second=now,
        )


async def _iterate_in_slices(links: Iterable[ServedLink]) -> AsyncIterator[tuple[str, ServedLink]]:
    deadline = time.monotonic() + _SLICE_SECONDS
    for served in links:
        yield served.owned.link, served
        if time.monotonic() >= deadline:
            await asyncio.sleep(0)
            deadline = time.monotonic() + _SLICE_SECONDS


def _report_sensors(served: ServedLink, addresses: list[int]) -> dict[int, SensorReport]:
    owned, now, reports = served.owned, served.estimate_second(), {}
    statuses = owned.collector.get_sensor_statuses() if owned.collector else []
    weak_addresses = find_weak_sensors(owned.sensors, statuses, now)
    horizon = get_horizon(owned.summary)
    for address in addresses:
        reports[address] = SensorReport(
            statuses[address] if address < len(statuses) else None,
            owned.summary.series_starts.get(address),
            _measure_delay(owned, address, now),
            is_drifting=address in served.drift.drifting_since if served.drift else None,
            drift_score=served.drift.get_score(address) if served.drift else None,
            is_weak=address in weak_addresses,
            horizon=horizon,
            link_second=now,
        )
    return reports


def _measure_delay(owned: OwnedLink, address: int, now: int) -> int | None:
    covered = owned.summary.covered.get(address)
    return compute_delay(owned.sensors[address], now - covered[-1][1] + 1) if covered else None
