"""The route of the periodic report, and the collection of its inputs."""

import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import aclosing
from typing import Annotated

import msgspec
from fastapi import APIRouter, Query
from fastapi.responses import HTMLResponse
from pydantic import BaseModel, ConfigDict, Field

from rokstad.alarms.log_query import LogQuery
from rokstad.alarms.request_router import AlarmRequestRouter, ListAlarms
from rokstad.alarms.settings import AlarmSettingsHandle
from rokstad.alarms.views import ActionView
from rokstad.context.node_context import NodeContext
from rokstad.delivery.grids import FixedGrid
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.selection import Selection, group_addresses
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import parse_time, parse_zone
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.storage.coverage import DAY_SECONDS
from rokstad.web.api.limits import Quota
from rokstad.web.api.scoped_alarms import ScopedAlarms
from rokstad.web.auth.authentication import Viewer
from rokstad.web.auth.dam_scope import CallerScope
from rokstad.web.report.alarm_history import MAX_ALARM_COUNT, AlarmHistory
from rokstad.web.report.limit_history import (
    LimitSpan,
    date_addition,
    get_addition_second,
    list_limit_spans,
)
from rokstad.web.report.page import Report, render_report
from rokstad.web.report.readings import Aggregate, SpanReadings

# The number of reports that a node builds at once.
MAX_CONCURRENT_REPORTS = 2
# The longest period: a leap year, and a margin for a change of the UTC offset.
MAX_PERIOD_DAYS = 367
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

    def parse_period(self) -> Range:
        """Return `[start, end)` in Unix seconds."""
        zone = parse_zone(self.timezone)
        start, end = parse_time("start", self.start, zone), parse_time("end", self.end, zone)
        if not 0 < end - start <= MAX_PERIOD_DAYS * DAY_SECONDS:
            raise InvalidInputError(
                f"end must be after start, by at most {MAX_PERIOD_DAYS} days, "
                f"got start {self.start} and end {self.end}"
            )
        return start, end


def create_report_router(
    context: NodeContext, settings: AlarmSettingsHandle, delivery: DeliveryService
) -> APIRouter:
    """Return /report."""
    router = APIRouter(prefix="/api/v1", tags=["report"])
    quota = Quota(MAX_CONCURRENT_REPORTS, "reports")
    run_function = delivery.query_workers.run_function

    @router.get("/report", response_class=HTMLResponse)
    async def get_report(
        caller: Viewer, scope: CallerScope, parameters: Annotated[ReportParameters, Query()]
    ) -> HTMLResponse:
        """A dam's report for a period, as self-contained HTML. It is complete, or it fails."""
        period = parameters.parse_period()
        selection = scope.restrict_selection(Selection(dams=(parameters.dam,)))
        with quota.reserve_units():
            sensors = (await delivery.get_catalog()).select_installations(selection)
            # Read before the log, so that the log has every change that led to them.
            rules = settings.get_rules()
            alarms = ScopedAlarms(context, settings, scope)
            history, actions = await _read_history(context, alarms, selection, sensors, period)
            installations = await _date_additions(context, sensors, period)
            spans = await run_function(list_limit_spans, installations, period, rules, actions)
            annotations = delivery.get_annotations().log
            report = Report(
                dam=parameters.dam,
                period=period,
                zone=parse_zone(parameters.timezone),
                user=caller.name,
                created_at=int(time.time()),
                due_seconds=2 * context.configuration.max_age,
                sensors=sensors,
                readings=await _read_spans(context, delivery, sensors, spans, period),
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
    context: NodeContext, sensors: Sequence[SensorInfo], period: Range
) -> list[SensorInfo]:
    """Return `sensors`, with the actual start of those that were added after `period` began."""
    added = [sensor for sensor in sensors if get_addition_second(sensor) > period[0]]
    request = GatherRequest(group_addresses(added), *period)
    reports = await calls.gather_from_owners(context, calls.SENSORS, request)
    return [
        date_addition(sensor, report.series_start)
        if (report := reports.get(sensor.link, {}).get(sensor.address))
        # A device that has delivered readings may have yet to report its first sample.
        and (report.series_start is not None or report.age is None)
        else sensor
        for sensor in sensors
    ]


async def _read_spans(
    context: NodeContext,
    delivery: DeliveryService,
    sensors: Sequence[SensorInfo],
    spans: Sequence[LimitSpan],
    period: Range,
) -> list[SpanReadings]:
    """Return the readings of each of `spans`. Those with the same range share a query."""
    request = GatherRequest(group_addresses(sensors), *period)
    extents = await calls.gather_from_owners(context, calls.EXTENTS, request)
    ids_by_range: dict[Range, set[str]] = defaultdict(set)
    for span in spans:
        ids_by_range[span.start, span.end].add(span.sensor.sensor_id)
    aggregates: dict[tuple[str, int], Aggregate] = defaultdict(Aggregate)
    for (start, end), ids in ids_by_range.items():
        members = [sensor for sensor in sensors if sensor.sensor_id in ids]
        plan = await delivery.plan_query(members, start, end, FixedGrid(end - start, start))
        async with aclosing(delivery.execute_query(plan)) as batches:
            async for batch in batches:
                for row in batch.to_pylist():
                    aggregates[row["sensor_id"], start] = msgspec.convert(row, Aggregate)
    # Read last, so that it covers an expiry during the queries.
    reports = await calls.gather_from_owners(context, calls.SENSORS, request)
    return [
        SpanReadings(
            span,
            aggregates[span.sensor.sensor_id, span.start],
            extents[span.sensor.link][span.sensor.address],
            reports[span.sensor.link][span.sensor.address].horizon,
        )
        for span in spans
    ]
