"""The routes of the instrument register."""

import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Annotated

import msgspec
from fastapi import APIRouter, Query, Request, Response

from rokstad.configuration.formula_changes import record_revisions
from rokstad.configuration.model import Configuration
from rokstad.configuration.register import Author, EditableFields, SensorFields
from rokstad.configuration.sensor_changes import edit_sensors
from rokstad.context.node_context import NodeContext
from rokstad.delivery.register_views import (
    ExcludedList,
    InclusionResult,
    InstallationList,
    build_excluded_list,
    build_inclusion_result,
    build_installation_list,
)
from rokstad.delivery.selection import select_device
from rokstad.delivery.serving.installation_reports import fetch_complete_reports
from rokstad.delivery.serving.link_times import fetch_link_seconds
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import parse_time_range
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.series.branch_names import parse_branch
from rokstad.series.corrections import Inclusion, include_late_readings, include_readings
from rokstad.web.api.admission import Admission, Reservations
from rokstad.web.api.bodies import JsonBody
from rokstad.web.api.limits import MAX_EDITED_SENSORS
from rokstad.web.api.parameters import SelectionParameters
from rokstad.web.api.responses import encode_json_response
from rokstad.web.auth.authentication import Operator
from rokstad.web.auth.dam_scope import CallerScope, OutOfScopeError

_SensorIds = Annotated[list[str], msgspec.Meta(min_length=1, max_length=MAX_EDITED_SENSORS)]


class SensorEdit(EditableFields, frozen=True, kw_only=True):
    """New values for the sensors `sensor`. A field that is omitted stays as it is."""

    sensor: _SensorIds
    reason: str = ""


class Abandonment(msgspec.Struct, forbid_unknown_fields=True):
    """The sensors whose ended installations are no longer waited for."""

    sensor: _SensorIds
    reason: str = ""


class InclusionRequest(msgspec.Struct, forbid_unknown_fields=True):
    """The device at `address` is to supply its excluded readings in `[start, end)`.

    Without `start` or `end`, that side stops at the readings of the sensor's other devices. `link`
    is needed only if the sensor has had that address on several links.

    With `branch`, the readings are those of a second device at that address. Without `end`, the
    sensor then follows that device.

    Without `address`, the devices of `sensor`, `link` or `dam` are to supply the readings that an
    abandoned spool has uploaded for `lost` seconds.
    """

    sensor: str | None = None
    address: int | None = None
    branch: str | None = None
    link: str | None = None
    dam: str | None = None
    start: str | None = None
    end: str | None = None
    reason: str = ""


_INCLUSION_BODY = JsonBody[InclusionRequest](InclusionRequest)
_EDIT_BODY = JsonBody[SensorEdit](SensorEdit)
_ABANDONMENT_BODY = JsonBody[Abandonment](Abandonment)
# Gives up the backlogs of the sensors that have ended with one, and returns those sensors.
AbandonBacklogs = Callable[[NodeContext, Sequence[SensorInfo], Author], Awaitable[list[SensorInfo]]]


def create_register_router(
    context: NodeContext, delivery: DeliveryService, admission: Admission, abandon: AbandonBacklogs
) -> APIRouter:
    """Return the routes that list installations, and edit, abandon or correct them."""
    router = APIRouter(prefix="/api/v1", tags=["register"])

    @router.get("/installations", response_model=InstallationList)
    async def list_installations(
        parameters: Annotated[SelectionParameters, Query()],
        reservations: Reservations,
        scope: CallerScope,
    ) -> Response:
        """Each sensor's installations, with the log of their changes."""
        sensors = await admission.admit_query(reservations, scope, parameters)
        return await delivery.query_workers.run_function(
            lambda: encode_json_response(build_installation_list(sensors))
        )

    @router.patch("/sensors", response_model=InstallationList, openapi_extra=_EDIT_BODY.openapi)
    async def update_sensors(
        caller: Operator, request: Request, reservations: Reservations, scope: CallerScope
    ) -> Response:
        """Correct the unit, description, valid range or attributes of sensors."""
        edit = await _EDIT_BODY.read_value(request)
        scope.require_sensors(edit.sensor)
        values = {name: getattr(edit, name) for name in EditableFields.__struct_fields__}
        chains = (await delivery.get_catalog()).chains
        predecessors = [each for name in edit.sensor for each in chains.get(name, ())[:-1]]
        author = Author(caller.name, int(time.time()), edit.reason)
        link_seconds = await fetch_link_seconds(context, predecessors)

        def edit_configuration(base: Configuration) -> Configuration:
            edited = edit_sensors(base, edit.sensor, SensorFields(**values), author, link_seconds)
            # Formulas depend on attributes and valid ranges.
            return record_revisions(base, edited, edit.sensor, author)

        await context.update_configuration(edit_configuration)
        return await list_installations(
            SelectionParameters(sensor=edit.sensor), reservations, scope
        )

    @router.post(
        "/installations/abandonments",
        response_model=InstallationList,
        openapi_extra=_ABANDONMENT_BODY.openapi,
    )
    async def abandon_backlogs(
        caller: Operator, request: Request, reservations: Reservations, scope: CallerScope
    ) -> Response:
        """Make the seconds `lost` that ended installations have not delivered, and list those."""
        body = await _ABANDONMENT_BODY.read_value(request)
        sensors = await admission.admit_query(
            reservations, scope, SelectionParameters(sensor=body.sensor)
        )
        author = Author(caller.name, int(time.time()), body.reason)
        abandoned = await abandon(context, sensors, author)
        return encode_json_response(build_installation_list(abandoned))

    @router.get("/installations/excluded", response_model=ExcludedList)
    async def list_excluded_readings(
        parameters: Annotated[SelectionParameters, Query()],
        reservations: Reservations,
        scope: CallerScope,
    ) -> Response:
        """The stored readings that are outside their sensor's series."""
        sensors = await admission.admit_query(reservations, scope, parameters)
        reports = await fetch_complete_reports(context, sensors, is_excluded_only=True)
        return encode_json_response(build_excluded_list(reports))

    @router.post(
        "/installations/inclusions",
        response_model=InclusionResult,
        openapi_extra=_INCLUSION_BODY.openapi,
    )
    async def include_excluded_readings(
        caller: Operator, request: Request, reservations: Reservations, scope: CallerScope
    ) -> Response:
        """Bring excluded readings into their sensors' series, as a new revision."""
        body = await _INCLUSION_BODY.read_value(request)
        if body.branch is not None and body.address is None:
            raise InvalidInputError(f"branch {body.branch[:60]!r} needs a sensor and an address")
        if body.sensor is not None:
            scope.require_sensors([body.sensor])
        elif body.address is not None:
            raise InvalidInputError(f"address {body.address} needs a sensor")
        elif body.link is None and body.dam is None:
            raise InvalidInputError("one of sensor, link and dam is required")
        start, end = parse_time_range(body.start, body.end)
        author = Author(caller.name, int(time.time()), body.reason)
        selection = SelectionParameters(sensor=_list_value(body.sensor))
        if body.sensor is None:
            selection = SelectionParameters(link=_list_value(body.link), dam=_list_value(body.dam))
        sensors = await admission.admit_query(reservations, scope, selection)
        selected = [e for e in sensors if body.link in (None, e.link) and body.dam in (None, e.dam)]
        if body.sensor is None or body.address is None:
            reports = await fetch_complete_reports(context, selected, is_excluded_only=True)
            edit = partial(include_late_readings, reports=reports, bounds=(start, end))
        else:
            if len(sensors) < len((await delivery.get_catalog()).chains.get(body.sensor, ())):
                raise OutOfScopeError(f"an installation of sensor {body.sensor!r}")
            (device,) = select_device(selected, body.address)
            inclusion = Inclusion(
                device.link,
                device.address,
                None if body.start is None else start,
                None if body.end is None else end,
                None if body.branch is None else parse_branch(body.branch, device.address),
            )
            reports = await fetch_complete_reports(context, sensors)
            edit = partial(include_readings, reports=reports, inclusion=inclusion)
        configuration = await context.update_configuration(partial(edit, author=author))
        return encode_json_response(build_inclusion_result(configuration, reports))

    return router


def _list_value(value: str | None) -> list[str]:
    return [] if value is None else [value]
