"""The changes of installations that depend on the readings which their links have stored."""

import asyncio
import time
from collections.abc import Sequence
from functools import partial

import structlog

from rokstad.alarms.findings import Finding
from rokstad.configuration import sensor_changes
from rokstad.configuration.register import Author
from rokstad.delivery.messages import EndReport, SurveyRequest
from rokstad.delivery.selection import get_installed_range, group_addresses
from rokstad.delivery.times import format_time
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.protocol.inventory import SensorInfo
from rokstad.replication.events import OwnedLink
from rokstad.server.admin.calls import RESOLVE_END, EndRequest
from rokstad.server.context import NodeContext
from rokstad.server.delivery import calls
from rokstad.server.delivery.service import DeliveryService

# The time between two checks of the provisional starts of the owned links.
_CHECK_INTERVAL_SECONDS = 2.0

_logger = structlog.get_logger()


class InstallationService:
    """Dates the ends of installations, and reports their backlogs."""

    def __init__(self, context: NodeContext, delivery: DeliveryService) -> None:
        self._context, self._delivery = context, delivery
        RESOLVE_END.register_handler(context.transport, self._resolve_end)

    async def run(self) -> None:
        """Move each provisional start back to an earlier first sample, until cancelled.

        A device cannot sample before its installation exists, unless a restore has undone the
        installation and an operator has repeated it. Those samples may have been acknowledged.
        """
        while True:
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
            for served in list(self._delivery.served.links.values()):
                starts = served.owned.summary.series_starts
                for sensor in served.owned.sensors:
                    if sensor.is_start_provisional and sensor.address in starts:
                        await self._check_start(sensor, starts[sensor.address])

    def list_overdue_backlogs(self, owned: OwnedLink) -> list[Finding] | None:
        """Return the ended installations of a link whose last readings are overdue."""
        served = self._delivery.served.links.get(owned.link)
        if served is None or not served.has_read_quorum:
            return None
        due_second = served.estimate_second() - 2 * self._context.configuration.max_age
        return [
            Finding(
                sensor.address,
                sensor.valid_until,
                f"The device that was in use until {format_time(sensor.valid_until)} has not "
                "delivered all its readings, and streams wait for them. Reconnect it, or give "
                "them up with `rokstad instrument abandon-backlog`.",
            )
            for sensor in owned.sensors
            if sensor.valid_until is not None
            and served.source.get_series(sensor.address).has_backlog(due_second)
        ]

    async def _resolve_end(self, request: EndRequest) -> int:
        """Return the second at which the installations end, or raise `InvalidInputError`."""
        installed = await self._delivery.query_workers.run_function(
            sensor_changes.find_installed, self._context.configuration, request.sensor_ids
        )
        reports = await _survey_ends(self._context, installed)
        now = max((max(report.now, report.stored_end) for _, report in reports), default=0)
        if request.second is None:
            return now
        for sensor, report in reports:
            if request.second < report.stored_end:
                raise InvalidInputError(
                    f"--at must not precede {format_time(report.stored_end)}, the end of the "
                    f"stored readings of {sensor.sensor_id!r}, got {format_time(request.second)}; "
                    "to mark readings as invalid, use `rokstad annotation flag`"
                )
        if request.abandons_backlog and request.second > now:
            raise InvalidInputError(
                "--at must not be in the future with --abandon-backlog, "
                f"got {format_time(request.second)}"
            )
        return request.second

    async def _check_start(self, sensor: SensorInfo, first_sample: int) -> None:
        valid_from = get_installed_range(sensor)[0]
        chain = (await self._delivery.get_catalog()).chains[sensor.sensor_id]
        earlier = [each for each in chain if get_installed_range(each)[0] < valid_from]
        # A change restarts the link's collector, so it is made only if it has an effect.
        if first_sample >= valid_from and not any(each.is_end_provisional for each in earlier):
            return
        reason = (
            f"the new device's first sample precedes the assumed time {format_time(valid_from)}; "
            "`rokstad export --address` reads all that one device has delivered"
        )
        try:
            # A device that began after a predecessor had replaced it before the restore. Any other
            # has a predecessor's flash, whose stored readings stay with that predecessor.
            ends = [
                report.stored_end
                for _, report in await _survey_ends(self._context, earlier)
                if report.first_sample is None or report.first_sample >= first_sample
            ]
            await self._context.update_configuration(
                partial(
                    sensor_changes.redate_installation,
                    link=sensor.link,
                    address=sensor.address,
                    second=max([first_sample, *ends]),
                    author=Author(self._context.name, int(time.time()), reason),
                )
            )
        except UnavailableError as error:
            _logger.warning("redating_delayed", sensor_id=sensor.sensor_id, error=str(error))


async def abandon_backlogs(
    context: NodeContext, sensors: Sequence[SensorInfo], author: Author
) -> list[SensorInfo]:
    """Give up those of `sensors` that have ended with undelivered readings, and return them."""
    reports = await _survey_ends(context, sensors)
    waiting = [sensor for sensor, report in reports if report.has_backlog]
    configuration = await context.update_configuration(
        partial(sensor_changes.abandon_backlogs, installations=waiting, author=author)
    )
    return [configuration.links[sensor.link][sensor.address] for sensor in waiting]


async def _survey_ends(
    context: NodeContext, sensors: Sequence[SensorInfo]
) -> list[tuple[SensorInfo, EndReport]]:
    request = SurveyRequest(group_addresses(sensors))
    reports = await calls.survey_owners(context, calls.ENDS, request)
    return [(sensor, reports[sensor.link][sensor.address]) for sensor in sensors]
