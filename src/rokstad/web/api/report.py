"""The route of the periodic report, and the collection of its inputs."""

import asyncio
import time
from collections.abc import Sequence
from typing import Annotated

from fastapi import APIRouter, Query
from fastapi.responses import HTMLResponse
from pydantic import BaseModel, ConfigDict, Field

from rokstad.alarms.log_query import LogQuery
from rokstad.alarms.request_router import AlarmRequestRouter, ListAlarms
from rokstad.alarms.settings import AlarmSettingsHandle
from rokstad.alarms.views import ActionView
from rokstad.context.node_context import NodeContext
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.selection import Selection, group_addresses
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import parse_time, parse_zone
from rokstad.errors import InvalidFieldError, InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.storage.coverage import DAY_SECONDS
from rokstad.web.api.limits import Quota
from rokstad.web.api.scoped_alarms import ScopedAlarms
from rokstad.web.auth.authentication import Viewer
from rokstad.web.auth.dam_scope import CallerScope
from rokstad.web.report.alarm_history import MAX_ALARM_COUNT, AlarmHistory
from rokstad.web.report.limit_history import (
    date_addition,
    get_addition_second,
    list_limit_spans,
)
from rokstad.web.report.page import Report, render_report
from rokstad.web.report.plots import Plot, build_plot
from rokstad.web.report.reader import ReportReader
from rokstad.web.report.readings import SpanReadings, find_plotted_period

# The number of reports that a node builds at once.
MAX_CONCURRENT_REPORTS = 2
# The number of instruments that a report plots. Each adds up to 40 kB.
MAX_PLOT_COUNT = 200
# The log before the period is scanned in ranges, so that no call to an owner exceeds its timeout.
_MIN_SCAN_SECONDS = 7 * DAY_SECONDS
_MAX_SCAN_COUNT = 200


class ReportParameters(BaseModel):
    """Parameters of /report."""

    model_config = ConfigDict(extra="forbid")

    dam: str
    start: str = Field(description="A date or an RFC 3339 time, inclusive.")
    end: str = Field(description="A date or an RFC 3339 time, exclusive.")
    timezone: str = Field("UTC", description="Of the report, and of a time without an offset.")
    plot: list[str] = Field(
        [],
        max_length=MAX_PLOT_COUNT,
        description="Sensors to plot. Default: those that reached a limit.",
    )
    reservoir: str | None = Field(
        None, description="The sensor beside them. Default: the first whose kind has 'reservoir'."
    )

    def find_reservoir(self, sensors: Sequence[SensorInfo]) -> str | None:
        """Return the id of the reservoir level. Raise if a chosen sensor is not in `sensors`."""
        sensor_ids = {sensor.sensor_id for sensor in sensors}
        for name, value in (("reservoir", self.reservoir), *(("plot", each) for each in self.plot)):
            if value is not None and value not in sensor_ids:
                raise InvalidFieldError(
                    name, f"{name} must be a sensor of dam {self.dam!r}, got {value[:80]!r}"
                )
        matches = (each.sensor_id for each in sensors if "reservoir" in each.kind.casefold())
        return next(matches, None) if self.reservoir is None else self.reservoir

    def parse_period(self) -> Range:
        """Return `[start, end)` in Unix seconds."""
        zone = parse_zone(self.timezone)
        start, end = parse_time("start", self.start, zone), parse_time("end", self.end, zone)
        if end <= start:
            raise InvalidInputError(
                f"end must be after start, got start {self.start} and end {self.end}"
            )
        return start, end


def create_report_router(
    context: NodeContext, settings: AlarmSettingsHandle, delivery: DeliveryService
) -> APIRouter:
    """Return /report."""
    router = APIRouter(prefix="/api/v1", tags=["report"])
    quota = Quota(MAX_CONCURRENT_REPORTS, "reports")
    run_function = delivery.large_query_workers.run_function

    @router.get("/report", response_class=HTMLResponse)
    async def get_report(
        caller: Viewer, scope: CallerScope, parameters: Annotated[ReportParameters, Query()]
    ) -> HTMLResponse:
        """A dam's report for a period, as self-contained HTML. It is complete, or it fails."""
        period = parameters.parse_period()
        selection = scope.restrict_selection(Selection(dams=(parameters.dam,)))
        with quota.reserve_units():
            sensors = (await delivery.get_catalog()).select_installations(selection)
            reservoir_id = parameters.find_reservoir(sensors)
            # Read before the log, so that the log has every change that led to them.
            rules = settings.get_rules()
            alarms = ScopedAlarms(context, settings, scope)
            history, actions = await _read_history(context, alarms, selection, sensors, period)
            installations = await _date_additions(delivery, sensors, period)
            spans = await run_function(list_limit_spans, installations, period, rules, actions)
            annotations = delivery.get_annotations().log
            reader = ReportReader(context, delivery, sensors)
            readings = await reader.read_spans(spans, period)
            created_at = int(time.time())
            plot_period = find_plotted_period(readings, period, created_at)
            report = Report(
                dam=parameters.dam,
                period=period,
                zone=parse_zone(parameters.timezone),
                user=caller.name,
                created_at=created_at,
                due_seconds=2 * context.configuration.max_age,
                sensors=sensors,
                readings=readings,
                plots=await _build_plots(reader, parameters, readings, reservoir_id, plot_period),
                history=history,
                annotations=[each for each in annotations if scope.includes_dam(each.dam)],
            )
            return HTMLResponse(await run_function(render_report, report))

    return router


async def _read_history(
    context: NodeContext,
    alarms: ScopedAlarms,
    selection: Selection,
    sensors: Sequence[SensorInfo],
    period: Range,
) -> tuple[AlarmHistory, list[ActionView]]:
    """Return what the token may see, and the unredacted actions, which lead back to the limits."""
    history, links = AlarmHistory(period), {sensor.link for sensor in sensors}
    listing = ListAlarms(selection, MAX_ALARM_COUNT + 1)
    history.add_open_alarms((await alarms.list_alarms(links, listing, is_partial=False)).alarms)
    actions: dict[str, ActionView] = {}
    # Later entries end the period's alarms and lead back to its rules. Both clocks are needed,
    # since a link's time can be behind the wall clock or ahead of it.
    for query in (
        LogQuery(selection, start=period[0], clock="recorded"),
        LogQuery(selection, start=period[0], clock="sampled"),
    ):
        async for page in AlarmRequestRouter(context).iterate_events(links, query):
            actions |= {action.id: action for action in page.actions}
            history.add_page(await alarms.redact_page(page))
    await _read_earlier_responses(alarms, selection, history, period[0])
    return history, [actions[action_id] for action_id in sorted(actions)]


async def _read_earlier_responses(
    directory: AlarmRequestRouter, selection: Selection, history: AlarmHistory, end: int
) -> None:
    """Add the responses to those alarms of `history` that started before `end`.

    A response has the sample time of its alarm's last raise, so none precedes the alarm's start.
    """
    alarms = history.list_alarms()
    first_second = int(alarms[0].started_at.timestamp()) if alarms else end
    scan_seconds = max(_MIN_SCAN_SECONDS, (end - first_second) // _MAX_SCAN_COUNT)
    while alarms := [alarm for alarm in alarms if alarm.started_at.timestamp() < end]:
        start, ids = max(end - scan_seconds, first_second), frozenset(each.id for each in alarms)
        query = LogQuery(selection, start=start, end=end, clock="sampled", response_alarm_ids=ids)
        async for page in directory.iterate_events({alarm.link for alarm in alarms}, query):
            for event in page.events:
                history.add_response(event)
        end = start


async def _date_additions(
    delivery: DeliveryService, sensors: Sequence[SensorInfo], period: Range
) -> list[SensorInfo]:
    """Return `sensors`, with the actual start of those that were added after `period` began."""
    added = [sensor for sensor in sensors if get_addition_second(sensor) > period[0]]
    request = GatherRequest(group_addresses(added), *period)
    reports, _ = await delivery.answers.gather_sensors(request)
    return [
        date_addition(sensor, report.series_start)
        if (report := reports.get(sensor.link, {}).get(sensor.address))
        # A device that has delivered readings may have yet to report its first sample.
        and (report.series_start is not None or report.age is None)
        else sensor
        for sensor in sensors
    ]


async def _build_plots(
    reader: ReportReader,
    parameters: ReportParameters,
    readings: Sequence[SpanReadings],
    reservoir_id: str | None,
    period: Range,
) -> list[Plot]:
    """Plot the chosen instruments, or by default the first ones that reached a limit."""
    reached = (each.span.sensor.sensor_id for each in readings if each.list_reached_limits())
    sensor_ids = list(dict.fromkeys(parameters.plot or reached))[:MAX_PLOT_COUNT]
    reservoir_ids = [] if reservoir_id is None else [reservoir_id]
    if not (sensor_ids := sensor_ids or reservoir_ids):
        return []
    series = await reader.read_series([*sensor_ids, *reservoir_ids], period)
    zone, plots = parse_zone(parameters.timezone), []
    for sensor_id in sensor_ids:
        spans = [each.span for each in readings if each.span.sensor.sensor_id == sensor_id]
        reservoir = None if reservoir_id in (None, sensor_id) else series[reservoir_ids[0]][-1]
        for each in series[sensor_id]:
            own_spans = [span for span in spans if span.sensor.unit == each.sensor.unit]
            plots.append(build_plot(each, own_spans, reservoir, period, zone))
            await asyncio.sleep(0)
    return plots
