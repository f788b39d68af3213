"""Records where each superseded installation ends, before any row of its successor is delivered.

An owner with an earlier configuration collects a device beyond `valid_until`. Without the record,
those readings would replace the successor's rows. The end of an installation without a successor is
only confirmed, so that queries of later seconds need no recovered majority.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from rokstad.delivery.selection import Catalog
from rokstad.delivery.serving.owned import ServedLink, ServedLinks
from rokstad.delivery.times import MAX_SECOND
from rokstad.errors import UnavailableError
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Record

_CHECK_INTERVAL_SECONDS = 0.5


class EndFinalizer:
    """Replicates the final and confirmed ends of the owned links."""

    def __init__(
        self,
        data_plane: DataPlaneService,
        served: ServedLinks,
        get_catalog: Callable[[], Awaitable[Catalog]],
    ) -> None:
        self._data_plane, self._served, self._get_catalog = data_plane, served, get_catalog

    async def run(self) -> None:
        """Work until cancelled. Each link has its own task, so none delays another."""
        tasks: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                tasks = {link: task for link, task in tasks.items() if not task.done()}
                for link, served in self._served.links.items():
                    if link not in tasks and served.has_read_quorum:
                        tasks[link] = group.create_task(self._finalize_ends(served))
                await asyncio.sleep(_CHECK_INTERVAL_SECONDS)

    async def list_pending_installations(self, served: ServedLink) -> list[SensorInfo]:
        """Return the installations of `served` that have a successor, but no final end."""
        sensors = served.source.list_extensible_installations()
        if not sensors:
            return []
        return list(filter((await self._get_catalog()).find_last_successor, sensors))

    async def _finalize_ends(self, served: ServedLink) -> None:
        owned, sensors = served.owned, await self.list_pending_installations(served)
        superseded = {sensor.address for sensor in sensors}
        addresses = [
            sensor.address
            for sensor in served.source.list_extensible_installations()
            if sensor.address in superseded
            or served.source.get_series(sensor.address).confirmed_end >= MAX_SECOND
        ]
        with suppress(UnavailableError):
            if addresses and await self._data_plane.confirm_ownership(owned.link) is owned:
                records: list[Record] = [
                    series.build_final_end(owned.epoch.number)
                    if series.sensor.address in superseded
                    else series.build_confirmed_end()
                    for series in map(served.source.get_series, addresses)
                ]
                await self._data_plane.write_records(owned.link, records)
