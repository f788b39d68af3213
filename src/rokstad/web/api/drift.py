"""The routes of drift surveillance: departures, expected values and acceptance."""

import time
from collections.abc import Collection
from functools import partial
from typing import Annotated

import pyarrow as pa
from fastapi import APIRouter, Query, Request, Response
from pydantic import Field

from rokstad.alarms.log_query import LogQuery
from rokstad.alarms.request_router import AlarmRequestRouter
from rokstad.configuration.actions import OperatorAction, record_actions
from rokstad.configuration.sensor_changes import is_scheduled
from rokstad.context.node_context import NodeContext
from rokstad.delivery.grids import FixedGrid
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.schemas import INTERVAL_SCHEMA
from rokstad.delivery.selection import Selection, group_addresses
from rokstad.delivery.serving.calls import LATEST, call_owner, gather_from_owners
from rokstad.delivery.serving.link_times import fetch_link_seconds
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import parse_step, parse_time_range
from rokstad.drift import calls
from rokstad.drift.installations import list_comparable_addresses
from rokstad.drift.series import SensorDrift, build_series
from rokstad.drift.views import AcceptedList, DepartureList, DriftSeries
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.protocol.inventory import SensorInfo
from rokstad.web.api.limits import Quota
from rokstad.web.api.parameters import LatestParameters, RangeParameters, SelectionParameters
from rokstad.web.api.responses import encode_json_response
from rokstad.web.auth.authentication import Operator
from rokstad.web.auth.dam_scope import CallerScope, DamScope

# The largest number of intervals in a series.
MAX_SERIES_POINTS = 20_000
# The number of drift queries that a node runs at once.
MAX_CONCURRENT_QUERIES = 16
# A request to accept a departure that was accepted this recently is logged as a comment.
_COMMENT_WINDOW_SECONDS = 86_400


class SeriesParameters(RangeParameters):
    """Parameters of /drift/series."""

    step: str = Field("60", description="Seconds per interval, or a duration such as 5m.")

    def parse_step(self) -> int:
        if isinstance(step := parse_step("step", self.step), str):
            raise InvalidInputError(f"step must be seconds or a duration such as 1d, got {step!r}")
        return step


class AcceptanceBody(SelectionParameters):
    """The sensors, or the link-wide changes, to accept, and the comment to log."""

    comment: str = Field("", max_length=200)


def create_drift_router(context: NodeContext, delivery: DeliveryService) -> APIRouter:
    """Return the routes under /api/v1/drift."""
    router = APIRouter(prefix="/api/v1/drift", tags=["drift"])
    quota = Quota(MAX_CONCURRENT_QUERIES, "drift queries")

    async def select_sensors(scope: DamScope, parameters: SelectionParameters) -> list[SensorInfo]:
        selection = scope.restrict_selection(parameters.build_selection())
        catalog, workers = await delivery.get_catalog(), delivery.query_workers
        return list(await workers.run_function(catalog.select_installations, selection))

    @router.get("", response_model=DepartureList)
    async def list_departures(
        parameters: Annotated[LatestParameters, Query()], scope: CallerScope
    ) -> Response:
        """The sensors that depart from their expected values, alone or in a link-wide change."""
        with quota.reserve_units():
            sensors = await select_sensors(scope, parameters)
            addresses = group_addresses(sensors)
            request = GatherRequest(addresses, is_partial=parameters.partial)
            replies = await gather_from_owners(context, calls.DEPARTURES, request)
        departures = [view for link in sorted(replies) for view in replies[link]]
        # An owner may lack a confirmed edit of the unit.
        units = {sensor.sensor_id: sensor.unit for sensor in sensors}
        for view in departures:
            view.unit = units[view.sensor_id]
        return encode_json_response(DepartureList(departures, sorted(addresses.keys() - replies)))

    @router.get("/series", response_model=DriftSeries)
    async def get_series(
        parameters: Annotated[SeriesParameters, Query()], scope: CallerScope
    ) -> Response:
        """One sensor's expected value and residual per `step`. They are estimates, not readings."""
        if len(parameters.sensor) != 1:
            raise InvalidInputError(f"sensor must be given once, got {len(parameters.sensor)}")
        start, end = parse_time_range(parameters.start, parameters.end)
        with quota.reserve_units():
            if not (sensors := await select_sensors(scope, parameters)):
                raise InvalidInputError(f"no sensor {parameters.sensor[0]!r} matches the selectors")
            series = await _query_series(
                context, delivery, scope, sensors, start, end, parameters.parse_step()
            )
        return encode_json_response(series)

    @router.post("/acceptances", response_model=AcceptedList)
    async def accept_departures(
        caller: Operator, scope: CallerScope, request: Request, body: AcceptanceBody
    ) -> Response:
        """Accept the new behaviour of each `sensor`, or else each `link`'s link-wide change."""
        if not (body.sensor or body.link):
            raise InvalidInputError("sensor or link is required")
        addresses, accepted = group_addresses(await select_sensors(scope, body)), []
        replies = await gather_from_owners(context, calls.DEPARTURES, GatherRequest(addresses))
        # Without an active departure, the request may repeat one whose reply was lost.
        for link in sorted([link for link, views in replies.items() if views] or replies):
            acceptance = calls.AcceptRequest(
                link,
                addresses[link],
                not body.sensor,
                caller.name,
                body.comment,
                request.state.token_hash,
            )
            accepted += await call_owner(context, link, calls.ACCEPT, acceptance)
        if not accepted:
            selection = scope.restrict_selection(body.build_selection())
            if user := await _log_late_comment(
                context, addresses, selection, caller.name, body.comment
            ):
                suffix = "; your comment is in the alarm log" if body.comment else ""
                raise InvalidInputError(f"the change was already accepted by {user}{suffix}")
            raise InvalidInputError(
                "no selected sensor departs from its expected value"
                if body.sensor
                else "no selected link has a link-wide change; accept single sensors by `sensor`"
            )
        return encode_json_response(AcceptedList(accepted))

    return router


async def _log_late_comment(
    context: NodeContext, links: Collection[str], selection: Selection, user: str, comment: str
) -> str | None:
    """Log `comment` once on a recent acceptance of `selection`, and return who made that one."""
    now = time.time()
    query = LogQuery(selection, start=int(now) - _COMMENT_WINDOW_SECONDS)
    actions = [
        action
        async for page in AlarmRequestRouter(context).iterate_events(links, query)
        for action in page.actions
        if action.type.startswith("drift_") and (selection.sensors or action.sensor is None)
    ]
    accepted = next((action for action in actions if action.type == "drift_accepted"), None)
    if accepted is None:
        return None
    responses = {(each.user, each.comment) for each in actions[: actions.index(accepted) + 1]}
    if comment and (user, comment) not in responses:
        action = OperatorAction(
            type="drift_commented",
            user=user,
            wall_time=now,
            message=f"The change was already accepted by {accepted.user}",
            comment=comment,
            sensor=accepted.sensor,
            link=accepted.link,
        )
        await context.update_configuration(partial(record_actions, actions=[action]))
    return accepted.user


async def _find_reference(
    context: NodeContext, installations: list[SensorInfo]
) -> tuple[SensorInfo, SensorDrift]:
    """Return the newest installation, or its predecessor before a move or with a departure."""
    sensor = installations[-1]
    request = GatherRequest({sensor.link: [sensor.address]})
    if len(installations) > 1 and installations[-2].link != sensor.link:
        former = installations[-2]
        is_future = is_scheduled(sensor, (await fetch_link_seconds(context, [former]))[former.link])
        if is_future or not (await gather_from_owners(context, LATEST, request))[sensor.link]:
            return await _find_reference(context, installations[:-1])
        gather_request = GatherRequest({former.link: [former.address]}, is_partial=True)
        for drift in (await gather_from_owners(context, calls.REFERENCES, gather_request)).get(
            former.link, ()
        ):
            if drift.drifting_since is not None:
                return former, drift
    [drift] = (await gather_from_owners(context, calls.REFERENCES, request))[sensor.link]
    return sensor, drift


async def _query_series(
    context: NodeContext,
    delivery: DeliveryService,
    scope: DamScope,
    installations: list[SensorInfo],
    start: int,
    end: int,
    step: int,
) -> DriftSeries:
    sensor, drift = await _find_reference(context, installations)
    sensors, batches = [sensor], []
    if drift.reference:
        inventory = context.configuration.links[sensor.link]
        if max(drift.reference.addresses) >= len(inventory):
            raise UnavailableError(f"this node's inventory of link {sensor.link!r} is outdated")
        sensors = [inventory[address] for address in drift.reference.addresses]
        if not all(scope.includes_dam(each.dam) for each in sensors):
            # The expected values would reveal the readings of another dam.
            drift.reference = None
    if drift.reference:
        addresses = list_comparable_addresses(inventory, drift.reference)
        selection = Selection(tuple(each.sensor_id for each in sensors), (sensor.link,), scope.dams)
        selected = (await delivery.get_catalog()).select_installations(selection)
        members = [each for each in selected if each.address in addresses]
        plan = await delivery.plan_query(members, start, end, FixedGrid(step))
        if (point_count := plan.count_rows() // len(sensors)) > MAX_SERIES_POINTS:
            raise InvalidInputError(
                f"a series has at most {MAX_SERIES_POINTS} intervals, got {point_count}; "
                "use a shorter range or a larger step"
            )
        batches = [batch async for batch in delivery.execute_query(plan)]
    intervals = pa.Table.from_batches(batches, INTERVAL_SCHEMA)
    return await delivery.query_workers.run_function(build_series, drift, sensors, intervals, step)
