"""The routes of alarms and their log."""

from collections.abc import AsyncGenerator, Awaitable, Sequence
from typing import Annotated, Literal

from fastapi import APIRouter, Query, Request, Response
from msgspec.structs import replace
from pydantic import BaseModel, ConfigDict, Field

from rokstad.alarms.chunks import Clock
from rokstad.alarms.log_export import LOG_SCHEMA, format_log_page
from rokstad.alarms.log_query import LogQuery, parse_log_cursor
from rokstad.alarms.model import MAX_ACKNOWLEDGED_COUNT, MAX_LISTED_COUNT, MAX_SHELF_SECONDS
from rokstad.alarms.request_router import (
    AcknowledgeAlarms,
    AlarmRequestRouter,
    ListAlarms,
    ShelveAlarms,
)
from rokstad.alarms.rules import Severity
from rokstad.alarms.settings import AlarmSettingsHandle
from rokstad.alarms.views import AlarmList, AlarmView, EventList
from rokstad.context.node_context import NodeContext
from rokstad.delivery.formats import CsvEncoder
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import parse_time_range
from rokstad.errors import InvalidInputError
from rokstad.web.api.limits import Quota
from rokstad.web.api.parameters import ExportParameters, LatestParameters
from rokstad.web.api.responses import ChunkedResponse, encode_json_response
from rokstad.web.api.scoped_alarms import ScopedAlarms
from rokstad.web.auth.authentication import Operator
from rokstad.web.auth.dam_scope import CallerScope, DamScope, OutOfScopeError

MAX_CONCURRENT_LISTINGS = 64


class ListingParameters(LatestParameters):
    """Parameters of both listings."""

    limit: int = Field(1000, ge=0, le=MAX_LISTED_COUNT)


class AlarmParameters(ListingParameters):
    """Parameters of /alarms."""

    search: str = Field(
        "", max_length=200, description="Words of an alarm's source, message, rule or state."
    )


class LogParameters(ListingParameters, ExportParameters):
    """Parameters of /alarms/events."""

    clock: Clock = Field("recorded", description="The time that `start` and `end` select by.")
    cursor: str | None = Field(None, description="The `next_cursor` of the previous page.")
    format: Literal["json", "csv"] = Field("json", description="`csv` has every page.")

    def build_query(self, scope: DamScope) -> LogQuery:
        if self.is_timezone_unused(self.format):
            raise InvalidInputError(
                "timezone needs format 'csv' with an excel dialect, "
                f"got format '{self.format}' and dialect '{self.dialect}'"
            )
        start, end = parse_time_range(self.start, self.end)
        before = None if self.cursor is None else parse_log_cursor(self.cursor)
        query = LogQuery(
            scope.restrict_selection(self.build_selection()),
            start=start,
            end=end,
            clock=self.clock,
            before=before,
        )
        return query if self.format == "csv" else replace(query, limit=self.limit)


class _ResponseBody(BaseModel):
    """The alarms to which an operator responds, and the comment to log with each."""

    model_config = ConfigDict(extra="forbid")

    ids: list[Annotated[str, Field(max_length=64)]] = Field(
        min_length=1, max_length=MAX_ACKNOWLEDGED_COUNT
    )
    comment: str = Field("", max_length=200)


class AcknowledgementBody(_ResponseBody):
    """An alarm beyond its entry in `occurrence_counts` or `severities` is not acknowledged."""

    occurrence_counts: dict[
        Annotated[str, Field(max_length=64)], Annotated[int, Field(ge=0, lt=1 << 62)]
    ] = Field({}, max_length=MAX_ACKNOWLEDGED_COUNT)
    severities: dict[Annotated[str, Field(max_length=64)], Severity] = Field(
        {}, max_length=MAX_ACKNOWLEDGED_COUNT
    )


class ShelfBody(_ResponseBody):
    """A `duration_seconds` of 0 unshelves."""

    duration_seconds: int = Field(ge=0, le=MAX_SHELF_SECONDS)


def create_alarm_router(
    context: NodeContext, settings: AlarmSettingsHandle, delivery: DeliveryService
) -> APIRouter:
    """Return the routes that list, acknowledge and shelve alarms."""
    router = APIRouter(prefix="/api/v1/alarms", tags=["alarms"])
    directory = AlarmRequestRouter(context)
    quota = Quota(MAX_CONCURRENT_LISTINGS, "alarm listings")

    async def select_links(selection: Selection) -> set[str]:
        catalog = await delivery.get_catalog()
        if selection == Selection():
            return set(catalog.links)
        sensors = await delivery.query_workers.run_function(catalog.select_installations, selection)
        return {sensor.link for sensor in sensors}

    @router.get("", response_model=AlarmList)
    async def list_alarms(
        parameters: Annotated[AlarmParameters, Query()], scope: CallerScope
    ) -> Response:
        """The alarms that are active or unacknowledged, most urgent first."""
        operation = ListAlarms(
            scope.restrict_selection(parameters.build_selection()),
            parameters.limit,
            search=parameters.search,
            visible_dams=scope.dams,
        )
        alarms = ScopedAlarms(context, settings, scope)
        with quota.reserve_units():
            links = await select_links(operation.selection)
            result = await alarms.list_alarms(links, operation, is_partial=parameters.partial)
        return encode_json_response(result)

    @router.get("/events", response_model=EventList)
    async def list_events(
        parameters: Annotated[LogParameters, Query()], scope: CallerScope
    ) -> Response:
        """The log of alarm events and of operators' actions such as rule changes, newest first."""
        query, zone = parameters.build_query(scope), parameters.parse_timezone()
        alarms = ScopedAlarms(context, settings, scope)
        with quota.reserve_units():
            links = await select_links(query.selection)
            if parameters.format == "json":
                result = await alarms.list_events(links, query, is_partial=parameters.partial)
                return encode_json_response(result)
            pages = alarms.iterate_events(links, query)
            first_page = await anext(pages)

        async def format_pages(page: EventList | None) -> AsyncGenerator[bytes, None]:
            encoder = CsvEncoder(LOG_SCHEMA, parameters.dialect, is_ascii=True, zone=zone)
            with quota.reserve_units():
                while page:
                    yield await delivery.query_workers.run_function(format_log_page, page, encoder)
                    page = await anext(pages, None)
            yield encoder.encode_end()

        headers = {"Content-Disposition": 'attachment; filename="alarm-log.csv"'}
        return ChunkedResponse(format_pages(first_page), "text/csv; charset=utf-8", headers)

    @router.post("/acknowledgements")
    async def acknowledge_alarms(
        caller: Operator, scope: CallerScope, request: Request, body: AcknowledgementBody
    ) -> Response:
        """Acknowledge alarms in the name of the caller's token. Repeating it changes nothing.

        For the outcomes `already_acknowledged` and `raised_again`, only the comment is logged.
        """
        operation = AcknowledgeAlarms(
            set(body.ids),
            caller.name,
            body.comment,
            body.occurrence_counts,
            body.severities,
            dams=scope.dams,
            token_hash=request.state.token_hash,
        )
        return await _report_outcomes(scope, directory.acknowledge_alarms(operation))

    @router.post("/shelves")
    async def shelve_alarms(
        caller: Operator, scope: CallerScope, request: Request, body: ShelfBody
    ) -> Response:
        """Stop the notifications of alarms for a time. Their events are still logged.

        For the outcomes `already_shelved` and `not_shelved`, only the comment is logged.
        """
        operation = ShelveAlarms(
            set(body.ids),
            caller.name,
            body.comment,
            body.duration_seconds,
            dams=scope.dams,
            token_hash=request.state.token_hash,
        )
        return await _report_outcomes(scope, directory.shelve_alarms(operation))

    return router


async def _report_outcomes(
    scope: DamScope, operation: Awaitable[Sequence[tuple[AlarmView, str]]]
) -> Response:
    try:
        results = await operation
    except InvalidInputError as error:
        if scope.dams:
            raise OutOfScopeError("an alarm", str(error)) from None
        raise
    outcomes = {alarm.id: outcome for alarm, outcome in results}
    return encode_json_response({"alarms": [alarm for alarm, _ in results], "outcomes": outcomes})
