"""Dates the ends of installations, and reports backlogs and excluded readings."""

import asyncio
import time
from collections.abc import Iterator, Mapping, Sequence
from functools import partial

from rokstad.alarms.conditions import AlarmCondition
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.configuration import sensor_changes
from rokstad.configuration.register import Author
from rokstad.context.node_context import NodeContext
from rokstad.delivery.serving.installation_reports import LinkInstallations, gather_installations
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import MAX_SECOND, format_time
from rokstad.errors import InvalidInputError
from rokstad.node.administrator_calls import RESOLVE_END, EndRequest
from rokstad.node.clocks import vote_link_time
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, subtract_ranges
from rokstad.series.branch_inclusions import list_branch_reports
from rokstad.series.branch_names import format_branch
from rokstad.series.register import get_installed_range, has_bounds, has_ended
from rokstad.series.view import SeriesView

# A clock disagrees with another one, or with a stored reading, beyond this difference.
_CLOCK_TOLERANCE_SECONDS = 5


class InstallationService:
    """Answers an administrator's requests, and is the source of two alarm conditions."""

    def __init__(self, context: NodeContext, delivery: DeliveryService) -> None:
        self._context, self._delivery = context, delivery
        # By link: an inventory, and those of its installations that have a start or an end.
        self._bounded: dict[str, tuple[Sequence[SensorInfo], list[SensorInfo]]] = {}
        RESOLVE_END.register_handler(context.transport, self._resolve_end)

    def list_overdue_backlogs(
        self, owned: OwnedLink, reported_ends: Sequence[int]
    ) -> list[AlarmCondition] | None:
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
        alarm_conditions = []
        for sensor in self._list_bounded(owned):
            if has_ended(sensor, due_second) and (
                series := served.source.get_series(sensor.address)
            ).has_backlog(due_second):
                message = (
                    f"The device that was in use until {format_time(series.end)} has not delivered "
                    "all its readings, and streams wait for them. Reconnect it, take them from its "
                    "reassigned flash with `rokstad instrument include`, or give them up with "
                    "`rokstad instrument abandon-backlog`."
                )
                alarm_conditions.append(AlarmCondition(sensor.address, series.end, message))
        return alarm_conditions

    def list_excluded_readings(self, owned: OwnedLink) -> list[AlarmCondition] | None:
        """Return an event for each boundary beyond which a device has stored readings.

        Each is raised once, and stays open until an operator acknowledges it. The late readings of
        a spool concern most sensors, so they are one condition of the link, until their inclusion.
        """
        served = self._delivery.served.links.get(owned.link)
        if served is None:
            return None
        alarm_conditions = []
        if (second := served.source.find_first_late_second()) is not None:
            message = (
                f"An abandoned spool has supplied readings from {format_time(second)} on whose "
                "seconds are `lost` in their series. `rokstad instrument excluded` lists them, and "
                "`rokstad instrument include` with `--link` or `--dam` brings them in."
            )
            alarm_conditions.append(AlarmCondition(LINK_ADDRESS, second, message))
        for sensor in self._list_bounded(owned):
            series = served.source.get_series(sensor.address)
            if excluded := subtract_ranges(series.list_excluded(), series.late):
                boundary = series.start if excluded[-1][1] <= series.start else series.end
                message = (
                    f"The device at address {sensor.address} has readings from "
                    f"{format_time(excluded[0][0])} on that are stored, but not in its series. "
                    "`rokstad instrument excluded` lists them, and `rokstad instrument include` "
                    "brings them in."
                )
                alarm_conditions.append(AlarmCondition(sensor.address, boundary, message, boundary))
        return [*alarm_conditions, *_list_branch_conditions(owned.view)]

    def _list_bounded(self, owned: OwnedLink) -> list[SensorInfo]:
        if owned.link not in self._bounded or self._bounded[owned.link][0] is not owned.sensors:
            self._bounded[owned.link] = owned.sensors, list(filter(has_bounds, owned.sensors))
        return self._bounded[owned.link][1]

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
        # No read quorum is needed, since the seal extends an end that precedes stored readings.
        answers = await gather_installations(self._context, installed)
        votes = []
        if request.administrator_second is not None:
            votes.append(request.administrator_second + int(time.monotonic() - arrival_time))
        voted = await _vote_link_times(self._context, answers, votes)
        times = {link: _narrow_vote(voted[link], answer) for link, answer in answers.items()}
        stored_ends = [answers[each.link].reports[each.address].stored_end for each in installed]
        # An end that is too early drops samples. One that is too late can be corrected.
        now = max([0, *stored_ends, *(latest for _, latest in times.values())])
        if request.abandons_backlog:
            _validate_edges(self._context, answers, dict.fromkeys(answers, request.second or now))
        if request.second is None:
            _validate_clocks(answers, times)
            # A start within the clocks' tolerance is that of a change which has just been made.
            starts = (get_installed_range(each)[0] for each in installed)
            return max([now, *(each for each in starts if each <= now + _CLOCK_TOLERANCE_SECONDS)])
        for sensor, stored_end in zip(installed, stored_ends, strict=True):
            # Only a change that is still in the future can be advanced.
            valid_from, valid_until = get_installed_range(sensor)
            if valid_from <= now:
                sensor_changes.validate_end(sensor, request.second)
            if valid_until <= now:
                raise InvalidInputError(f"sensor_id {sensor.sensor_id!r} is already retired")
            if request.second < stored_end and not request.replaces_readings:
                raise InvalidInputError(
                    f"--at must not precede {format_time(stored_end)}, the end of the "
                    f"stored readings of {sensor.sensor_id!r}, got {format_time(request.second)}; "
                    "to take them out of the series, pass --replace-readings, and to mark them as "
                    "invalid, use `rokstad annotation flag`"
                )
        if (request.abandons_backlog or request.replaces_readings) and request.second > now:
            option = "--abandon-backlog" if request.abandons_backlog else "--replace-readings"
            raise InvalidInputError(
                f"--at must not be in the future with {option}, got {format_time(request.second)}"
            )
        return request.second


async def abandon_backlogs(
    context: NodeContext, sensors: Sequence[SensorInfo], author: Author
) -> list[SensorInfo]:
    """Give up those of `sensors` that have ended with undelivered readings, and return them."""
    answers = await gather_installations(context, sensors)
    times = await _vote_link_times(context, answers)
    waiting = [
        sensor
        for sensor in sensors
        if answers[sensor.link].reports[sensor.address].has_backlog
        and get_installed_range(sensor)[1] <= times[sensor.link][0]
    ]
    for sensor in waiting:
        _validate_edges(context, answers, {sensor.link: get_installed_range(sensor)[1]})
    configuration = await context.update_configuration(
        partial(sensor_changes.abandon_backlogs, installations=waiting, author=author)
    )
    return [configuration.links[sensor.link][sensor.address] for sensor in waiting]


def _list_branch_conditions(view: SeriesView) -> Iterator[AlarmCondition]:
    """Yield an event for each branch that has readings, and that no series has ever followed."""
    for address in view.list_forked_addresses():
        selected = {each.stream_id for each in view.get_sources(address)} | {address}
        for branch in list_branch_reports(view, address):
            if branch.stream_id not in selected:
                start, name = branch.first_sample, format_branch(branch.stream_id)
                message = (
                    f"A new, restored or copied flash at address {address} has readings from "
                    f"{format_time(start)} on. They are stored, but not in the series, and no "
                    "alarm evaluates them. If it is the right device, run `rokstad instrument "
                    f"include` with `--address {address} --branch {name}`."
                )
                yield AlarmCondition(address, start, message, start)


def _validate_edges(
    context: NodeContext, answers: Mapping[str, LinkInstallations], ends: Mapping[str, int]
) -> None:
    """Raise `InvalidInputError` if an edge collector may hold the backlog before one of `ends`.

    No abandonment could be sealed until its upload, and the installation would be unavailable.
    """
    for link, end in ends.items():
        if answers[link].drained_second < end - 2 * context.configuration.max_age:
            raise InvalidInputError(
                f"the edge collector of link {link!r} may hold the backlog; abandon it after the "
                "edge has uploaded its readings, or has been revoked; nothing was changed"
            )


def _narrow_vote(vote: Range, answer: LinkInstallations) -> Range:
    """Return `vote` without a median that the gateway's ticks or the stored readings refute."""
    earliest, latest = vote
    if latest - earliest <= _CLOCK_TOLERANCE_SECONDS:
        return vote
    if answer.second is None:
        stored_end = max(report.stored_end for report in answer.reports.values())
        if stored_end - earliest > _CLOCK_TOLERANCE_SECONDS:
            return latest, latest
    elif max(answer.idle_seconds, earliest - answer.second) <= _CLOCK_TOLERANCE_SECONDS:
        return earliest, earliest
    return vote


def _validate_clocks(answers: Mapping[str, LinkInstallations], times: Mapping[str, Range]) -> None:
    """Raise `InvalidInputError` if the voted `times` are undecided, or precede stored readings."""
    for link, (earliest, latest) in times.items():
        if latest - earliest > _CLOCK_TOLERANCE_SECONDS:
            raise InvalidInputError(
                f"the change needs --at: the clocks of the nodes and of this machine give link "
                f"{link!r} the times {format_time(earliest)} and {format_time(latest)}, and no "
                "majority decides; nothing was changed"
            )
    second = max((latest for _, latest in times.values()), default=0)
    for link, answer in answers.items():
        stored_end = max(report.stored_end for report in answer.reports.values())
        if answer.second is None and stored_end - second > _CLOCK_TOLERANCE_SECONDS:
            raise InvalidInputError(
                f"the clocks show {format_time(second)}, but link {link!r} has readings until "
                f"{format_time(stored_end)}; correct the clocks, or pass --at"
            )


async def _vote_link_times(
    context: NodeContext,
    answers: Mapping[str, LinkInstallations],
    other_seconds: Sequence[int] = (),
) -> dict[str, Range]:
    votes = (
        vote_link_time(context, link, answer.second, other_seconds)
        for link, answer in answers.items()
    )
    return dict(zip(answers, await asyncio.gather(*votes), strict=True))
