"""The changes of installations that depend on the readings which their links have stored."""

import asyncio
import math
import time
from collections.abc import Mapping, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import structlog

from rokstad.alarms.findings import Finding
from rokstad.arrays import IntArray
from rokstad.codec.packing import unpack_symbols
from rokstad.configuration import sensor_changes
from rokstad.configuration.model import Configuration
from rokstad.configuration.register import Author
from rokstad.context.node_context import NodeContext
from rokstad.delivery.messages import GatherRequest, ReadRequest
from rokstad.delivery.redating import (
    InstallationReport,
    Redating,
    RedatingBatcher,
    choose_start,
    report_installation,
)
from rokstad.delivery.selection import group_addresses
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.owned import ServedLink
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND, format_time
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.net.calls import Call
from rokstad.node.administrator_calls import RESOLVE_END, EndRequest
from rokstad.node.clocks import vote_link_time
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.inventory import SensorInfo, is_collectable
from rokstad.protocol.ranges import Range
from rokstad.series.register import get_installed_range

# The time between two checks of the provisional starts of the owned links.
_CHECK_INTERVAL_SECONDS = 2.0
# A clock disagrees with another one, or with a stored reading, beyond this difference.
_CLOCK_TOLERANCE_SECONDS = 5

_logger = structlog.get_logger()


class _LinkSurvey(msgspec.Struct, array_like=True):
    """`second` is the extrapolated link time, or None if the owner has had no tick."""

    second: int | None
    has_read_quorum: bool
    reports: dict[int, InstallationReport]
    has_recent_tick: bool = False


class _StartChange(NamedTuple):
    sensor: SensorInfo
    redating: Redating
    hidden_start: int | None


_SURVEY_INSTALLATIONS = Call("inventory/1/survey", GatherRequest, dict[str, _LinkSurvey])


class InstallationService:
    """Dates the ends of installations, and reports their backlogs."""

    def __init__(self, context: NodeContext, delivery: DeliveryService) -> None:
        self._context, self._delivery = context, delivery
        # By link and address: the restored start to which it has moved back as far as it can.
        self._checked_starts: dict[tuple[str, int], int | None] = {}
        self._batcher = RedatingBatcher()
        RESOLVE_END.register_handler(context.transport, self._resolve_end)
        _SURVEY_INSTALLATIONS.register_handler(context.transport, self._answer_gather_request)

    async def run(self) -> None:
        """Fix each provisional start once it is known how far it moves back, until cancelled.

        A device has samples from before its installation if its flash was reassigned, or if a
        restore has undone the installation and an operator has repeated it.
        """
        while True:
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
            for served in list(self._delivery.served.links.values()):
                try:
                    await self._redate_starts(served)
                except UnavailableError as error:
                    _logger.warning("redating_delayed", link=served.owned.link, error=str(error))

    def list_overdue_backlogs(
        self, owned: OwnedLink, reported_ends: Sequence[int]
    ) -> list[Finding] | None:
        """Return the ended installations of a link whose last readings are overdue.

        `reported_ends` are those of the active alarms. They stay overdue until the first tick,
        since the estimate of link time may be too early.
        """
        served = self._delivery.served.links.get(owned.link)
        if served is None or not served.has_read_quorum:
            return None
        due_second = served.estimate_second() - 2 * self._context.configuration.max_age
        if owned.second is None:
            due_second = max([due_second, *reported_ends])
        findings = []
        for sensor in owned.sensors:
            if sensor.valid_until is None or sensor.valid_until > due_second:
                continue
            series, end = served.source.get_series(sensor.address), format_time(sensor.valid_until)
            if series.has_backlog(due_second):
                remedy = "Reconnect it, or give them up with `rokstad instrument abandon-backlog`."
            elif series.is_waiting_for_successor():
                remedy = (
                    "Its successor may have them: start that device, or end its installation with "
                    "`rokstad cluster retire-sensors --abandon-backlog`."
                )
            else:
                continue
            message = (
                f"The device that was in use until {end} has not delivered all its readings, "
                f"and streams wait for them. {remedy}"
            )
            findings.append(Finding(sensor.address, sensor.valid_until, message))
        return findings

    async def _resolve_end(self, request: EndRequest) -> int:
        """Return the second at which the installations end, or raise `InvalidInputError`."""
        arrival_time = time.monotonic()
        if (earliest_end := request.second) is None:
            earliest_end = min(int(time.time()), request.administrator_second or MAX_SECOND)
        installed = await self._delivery.query_workers.run_function(
            sensor_changes.find_installed_from,
            self._context.configuration,
            request.sensor_ids,
            earliest_end,
        )
        # No read quorum is needed, since an end that precedes stored readings does not hide them.
        surveys = await _survey_installations(self._context, installed)
        votes = []
        if request.administrator_second is not None:
            votes.append(request.administrator_second + int(time.monotonic() - arrival_time))
        voted = await _vote_link_times(self._context, surveys, votes)
        times = {link: _narrow_vote(voted[link], survey) for link, survey in surveys.items()}
        stored_ends = [surveys[each.link].reports[each.address].stored_end for each in installed]
        # An end that is too early drops samples. One that is too late is redated by the successor.
        now = max([0, *stored_ends, *(latest for _, latest in times.values())])
        if request.second is None:
            _validate_clocks(surveys, times)
            # Streams do not wait for an empty installation, although its start may move back.
            return now + any(
                each.is_start_provisional and each.valid_from == now for each in installed
            )
        for sensor, stored_end in zip(installed, stored_ends, strict=True):
            # Only a change that is still in the future can be advanced.
            valid_from, valid_until = get_installed_range(sensor)
            if valid_from <= now:
                sensor_changes.validate_end(sensor, request.second)
            if valid_until <= now:
                raise InvalidInputError(f"sensor_id {sensor.sensor_id!r} is already retired")
            if request.second < stored_end:
                raise InvalidInputError(
                    f"--at must not precede {format_time(stored_end)}, the end of the "
                    f"stored readings of {sensor.sensor_id!r}, got {format_time(request.second)}; "
                    "to mark readings as invalid, use `rokstad annotation flag`"
                )
        if request.abandons_backlog and request.second > now:
            raise InvalidInputError(
                "--at must not be in the future with --abandon-backlog, "
                f"got {format_time(request.second)}"
            )
        return request.second

    async def _answer_gather_request(self, request: GatherRequest) -> dict[str, _LinkSurvey]:
        # Only `_gather_predecessors` sets a start, and it repeats its survey until the recovery.
        if request.start > MIN_SECOND:
            for link in request.addresses.keys() & self._delivery.served.links.keys():
                self._delivery.served.links[link].redating_survey_time = time.monotonic()
        return {
            link: _LinkSurvey(
                None if served.owned.second is None else served.estimate_second(),
                served.has_read_quorum,
                {
                    address: report_installation(served.source.get_series(address), request.start)
                    for address in addresses
                },
                served.sample_idle_seconds() <= _CLOCK_TOLERANCE_SECONDS,
            )
            for link, addresses in request.addresses.items()
            if (served := self._delivery.served.links.get(link))
            and max(addresses) < len(sensors := served.source.sensors)
            and request.checksums[link] == calls.compute_inventory_checksum(sensors, addresses)
        }

    def _may_move_start(self, served: ServedLink, sensor: SensorInfo) -> bool:
        if sensor.is_start_provisional or sensor.valid_from is None:
            return sensor.is_start_provisional
        hidden_start = served.source.get_series(sensor.address).find_hidden_start()
        return hidden_start not in (None, self._checked_starts.get((sensor.link, sensor.address)))

    async def _redate_starts(self, served: ServedLink) -> None:
        """Commit the link's due redatings together, since each commit restarts its collector."""
        changes, expects_more = await self._list_start_changes(served)
        if not self._batcher.poll_commit(
            served.owned.link, len(changes), expects_more=expects_more, now=time.monotonic()
        ):
            return
        await self._context.update_configuration(
            partial(
                _apply_start_changes, changes=changes, node=self._context.name, now=int(time.time())
            )
        )
        for sensor, _, hidden_start in changes:
            if not sensor.is_start_provisional:
                self._checked_starts[sensor.link, sensor.address] = hidden_start

    async def _list_start_changes(self, served: ServedLink) -> tuple[list[_StartChange], bool]:
        """Return at most one change per sensor id, and whether first reports may add others."""
        changes: dict[str, _StartChange] = {}
        expects_more, deadline = False, math.inf
        for sensor in served.owned.sensors:
            if sensor.sensor_id in changes or not (
                self._may_move_start(served, sensor) and served.has_read_quorum
            ):
                continue
            if time.monotonic() > deadline:
                # The first change would be outdated by the readings that are stored meanwhile.
                return list(changes.values()), False
            series = served.source.get_series(sensor.address)
            hidden_start = series.find_hidden_start()
            try:
                redating = await self._choose_start(served, sensor)
            except UnavailableError as error:
                _logger.warning("redating_delayed", sensor_id=sensor.sensor_id, error=str(error))
                continue
            if redating:
                changes[sensor.sensor_id] = _StartChange(sensor, redating, hidden_start)
                deadline = min(deadline, time.monotonic() + _CHECK_INTERVAL_SECONDS)
            elif is_collectable(sensor) and series.may_start_earlier():
                expects_more = True
        return list(changes.values()), expects_more

    async def _choose_start(self, served: ServedLink, sensor: SensorInfo) -> Redating | None:
        chain = (await self._delivery.get_catalog()).chains.get(sensor.sensor_id, ())
        return await choose_start(
            served.source,
            sensor.address,
            chain,
            self._gather_predecessors,
            self._read_symbols,
            served.owned.second,
            self._context.configuration.incarnation.number,
        )

    async def _gather_predecessors(
        self, sensors: Sequence[SensorInfo], start: int
    ) -> list[InstallationReport]:
        surveys = await _survey_installations(self._context, sensors, start)
        for link, survey in surveys.items():
            if not survey.has_read_quorum:
                raise UnavailableError(f"link {link!r} has no recovered majority of replicas")
        return [surveys[sensor.link].reports[sensor.address] for sensor in sensors]

    async def _read_symbols(self, sensor: SensorInfo, start: int, end: int) -> IntArray:
        request = ReadRequest(sensor.link, [(sensor.address, start, end)], None)
        reply = await calls.call_owner(self._context, sensor.link, calls.READ, request)
        return unpack_symbols([reply])


async def abandon_backlogs(
    context: NodeContext, sensors: Sequence[SensorInfo], author: Author
) -> list[SensorInfo]:
    """Give up those of `sensors` that have ended with undelivered readings, and return them."""
    surveys = await _survey_installations(context, sensors)
    times = await _vote_link_times(context, surveys)
    waiting = [
        sensor
        for sensor in sensors
        if surveys[sensor.link].reports[sensor.address].has_backlog
        and get_installed_range(sensor)[1] <= times[sensor.link][0]
    ]
    configuration = await context.update_configuration(
        partial(sensor_changes.abandon_backlogs, installations=waiting, author=author)
    )
    return [configuration.links[sensor.link][sensor.address] for sensor in waiting]


def _apply_start_changes(
    configuration: Configuration, changes: Sequence[_StartChange], node: str, now: int
) -> Configuration:
    for sensor, redating, _ in changes:
        valid_from = get_installed_range(sensor)[0]
        reason = (
            f"the new device's first sample precedes the assumed time {format_time(valid_from)}; "
            "`rokstad export --address` reads all that one device has delivered"
        )
        configuration = sensor_changes.redate_installation(
            configuration,
            sensor.link,
            sensor.address,
            redating.second,
            Author(node, now, reason),
            replaces_readings=redating.replaces_readings,
            is_provisional=redating.is_provisional,
            is_restored=not sensor.is_start_provisional,
        )
    return configuration


def _narrow_vote(vote: Range, survey: _LinkSurvey) -> Range:
    """Return `vote` without a median that the gateway's ticks or the stored readings refute."""
    earliest, latest = vote
    if latest - earliest <= _CLOCK_TOLERANCE_SECONDS:
        return vote
    if survey.second is None:
        stored_end = max(report.stored_end for report in survey.reports.values())
        if stored_end - earliest > _CLOCK_TOLERANCE_SECONDS:
            return latest, latest
    elif survey.has_recent_tick and earliest - survey.second <= _CLOCK_TOLERANCE_SECONDS:
        return earliest, earliest
    return vote


def _validate_clocks(surveys: Mapping[str, _LinkSurvey], times: Mapping[str, Range]) -> None:
    """Raise `InvalidInputError` if the voted `times` are undecided, or precede stored readings."""
    for link, (earliest, latest) in times.items():
        if latest - earliest > _CLOCK_TOLERANCE_SECONDS:
            raise InvalidInputError(
                f"the change needs --at: the clocks of the nodes and of this machine give link "
                f"{link!r} the times {format_time(earliest)} and {format_time(latest)}, and no "
                "majority decides; nothing was changed"
            )
    second = max((latest for _, latest in times.values()), default=0)
    for link, survey in surveys.items():
        stored_end = max(report.stored_end for report in survey.reports.values())
        if survey.second is None and stored_end - second > _CLOCK_TOLERANCE_SECONDS:
            raise InvalidInputError(
                f"the clocks show {format_time(second)}, but link {link!r} has readings until "
                f"{format_time(stored_end)}; correct the clocks, or pass --at"
            )


async def _survey_installations(
    context: NodeContext, sensors: Sequence[SensorInfo], start: int = MIN_SECOND
) -> dict[str, _LinkSurvey]:
    request = GatherRequest(group_addresses(sensors), start)
    return await calls.gather_from_owners(context, _SURVEY_INSTALLATIONS, request)


async def _vote_link_times(
    context: NodeContext, surveys: Mapping[str, _LinkSurvey], other_seconds: Sequence[int] = ()
) -> dict[str, Range]:
    votes = (
        vote_link_time(context, link, survey.second, other_seconds)
        for link, survey in surveys.items()
    )
    return dict(zip(surveys, await asyncio.gather(*votes), strict=True))
