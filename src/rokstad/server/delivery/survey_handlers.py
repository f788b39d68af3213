"""The owner's answers about extents, gaps, newest readings and health."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable

from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import reconstruct_values
from rokstad.delivery import reader
from rokstad.delivery.messages import (
    GapReport,
    LatestReport,
    LinkReport,
    NodeReport,
    SensorReport,
    SurveyRequest,
)
from rokstad.errors import UnavailableError
from rokstad.protocol.ranges import Range
from rokstad.server.collection import CollectionService
from rokstad.server.context import NodeContext
from rokstad.server.delivery import calls
from rokstad.server.delivery.owned import ServedLink, ServedLinks
from rokstad.server.delivery.workers import WorkerPool

_BARRIER_TIMEOUT_SECONDS = calls.SURVEY_TIMEOUT_SECONDS / 2
# A survey lets replication run at this interval. On a busy node each pause lasts a whole round.
_SLICE_SECONDS = 0.025


class SurveyHandlers:
    """Serves metadata. A claim that something is absent needs a read barrier first.

    Without it, an owner that was paused or partitioned would report an old end of a series.
    """

    def __init__(
        self,
        context: NodeContext,
        collection: CollectionService,
        served: ServedLinks,
        workers: WorkerPool,
    ) -> None:
        self._context = context
        self._collection = collection
        self._served = served
        self._workers = workers
        calls.EXTENTS.register_handler(context.transport, self._answer_extents)
        calls.GAPS.register_handler(context.transport, self._answer_gaps)
        calls.LATEST.register_handler(context.transport, self._answer_latest)
        calls.SENSORS.register_handler(context.transport, self._answer_sensors)
        calls.NODE.register_handler(context.transport, self._answer_node)

    async def _answer_extents(self, request: SurveyRequest) -> dict[str, dict[int, Range]]:
        configuration, extents = self._context.configuration, {}
        async for link, served in self._iterate_answerable(request):
            sensors, addresses = configuration.links.get(link, ()), request.addresses[link]
            closed_before = served.compute_closing_second(configuration.max_age)
            # The sender can have a newer inventory. It then repeats the request.
            if max(addresses, default=0) < len(sensors):
                extents[link] = {
                    address: served.source.find_extent(
                        sensors[address], request.start, request.end, closed_before
                    )
                    for address in addresses
                }
        return extents

    async def _answer_gaps(self, request: SurveyRequest) -> dict[str, list[GapReport]]:
        return {
            link: [
                gap
                for address in request.addresses[link]
                for gap in served.source.list_gaps(address, request.start, request.end)
            ]
            async for link, served in self._iterate_answerable(request)
        }

    async def _answer_latest(self, request: SurveyRequest) -> dict[str, dict[int, LatestReport]]:
        return {
            link: await self._read_latest(served, request.addresses[link])
            async for link, served in self._iterate_answerable(request)
        }

    async def _answer_sensors(self, request: SurveyRequest) -> dict[str, dict[int, SensorReport]]:
        return {
            link: _report_sensors(served, request.addresses[link])
            async for link, served in self._iterate_answerable(request)
        }

    async def _answer_node(self, _request: None) -> NodeReport:
        self._served.sample_links()
        links = [served for served in self._served.links.values() if served.has_quorum]
        reports = {
            link: self._report_link(served) async for link, served in _iterate_in_slices(links)
        }
        recovering_links = [
            link
            for link, status in self._collection.get_replica_statuses().items()
            if status.state == "recovering"
        ]
        return NodeReport(reports, sorted(recovering_links))

    async def _iterate_answerable(
        self, request: SurveyRequest
    ) -> AsyncIterator[tuple[str, ServedLink]]:
        checks = (self._confirm_link(link, request) for link in request.addresses)
        async for item in _iterate_in_slices(filter(None, await asyncio.gather(*checks))):
            yield item

    async def _confirm_link(self, link: str, request: SurveyRequest) -> ServedLink | None:
        served = self._served.links.get(link)
        if served is None or request.is_partial:
            return served
        if served.source.is_fully_covered(request.addresses[link], request.start, request.end):
            return served
        try:
            async with asyncio.timeout(_BARRIER_TIMEOUT_SECONDS):
                owned = await self._collection.confirm_ownership(link)
        except (TimeoutError, UnavailableError):
            return None
        return served if owned is served.owned else None

    async def _read_latest(
        self, served: ServedLink, addresses: list[int]
    ) -> dict[int, LatestReport]:
        blocks, plans = [], []
        for address in addresses:
            if block := served.source.find_newest_block(address):
                blocks.append(block)
            elif (second := served.source.get_newest_second(address)) is not None:
                plans.append(served.source.plan_span((address, second, second + 1)))
        if plans:
            blocks += await self._workers.run_function(
                reader.read_blocks, self._context.store, served.owned.link, plans
            )
        values = reconstruct_values(unpack_symbols([block.payload for block in blocks]))
        now, reports, index = served.estimate_second(), {}, -1
        for block in blocks:
            index += block.end - block.start
            second = block.end - 1
            reports[block.address] = LatestReport(
                second, float(values[index]), max(0, now - second)
            )
        return reports

    def _report_link(self, served: ServedLink) -> LinkReport:
        owned = served.owned
        sensors = self._context.configuration.links.get(owned.link, ())
        addresses = [sensor.address for sensor in sensors if sensor.valid_until is None]
        seconds = [
            each for each in map(served.source.get_newest_second, addresses) if each is not None
        ]
        drifting = owned.collector.state.drifting if owned.collector else set()
        return LinkReport(
            epoch=owned.epoch.number,
            is_recovered=owned.is_vouched,
            status=owned.collector.get_status() if owned.collector else None,
            gateway_idle_seconds=served.sample_idle_seconds(),
            age=max(0, served.estimate_second() - min(seconds)) if seconds else None,
            drifting_count=len(drifting.intersection(addresses)),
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
    for address in addresses:
        newest_second = served.source.get_newest_second(address)
        reports[address] = SensorReport(
            statuses[address] if address < len(statuses) else None,
            owned.summary.series_starts.get(address),
            None if newest_second is None else max(0, now - newest_second),
        )
    return reports
