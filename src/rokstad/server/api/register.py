"""The routes of the instrument register."""

import time
from functools import partial
from typing import Annotated

import msgspec
from fastapi import APIRouter, Query, Request, Response

from rokstad.configuration.register import Author, EditableFields, SensorFields
from rokstad.configuration.sensor_changes import edit_sensors
from rokstad.delivery.register_views import InstallationList, build_installation_list
from rokstad.server import installations
from rokstad.server.api.admission import Admission, Reservations
from rokstad.server.api.authentication import Operator
from rokstad.server.api.bodies import JsonBody
from rokstad.server.api.dam_scope import CallerScope
from rokstad.server.api.limits import MAX_EDITED_SENSORS
from rokstad.server.api.parameters import SelectionParameters
from rokstad.server.api.responses import encode_json_response
from rokstad.server.context import NodeContext
from rokstad.server.delivery.link_times import fetch_link_seconds
from rokstad.server.delivery.service import DeliveryService

_SensorIds = Annotated[list[str], msgspec.Meta(min_length=1, max_length=MAX_EDITED_SENSORS)]


class SensorEdit(EditableFields, frozen=True, kw_only=True):
    """New values for the sensors `sensor`. A field that is omitted stays as it is."""

    sensor: _SensorIds
    reason: str = ""


class Abandonment(msgspec.Struct, forbid_unknown_fields=True):
    """The sensors whose ended installations are no longer waited for."""

    sensor: _SensorIds
    reason: str = ""


_EDIT_BODY = JsonBody[SensorEdit](SensorEdit)
_ABANDONMENT_BODY = JsonBody[Abandonment](Abandonment)


def create_register_router(
    context: NodeContext, delivery: DeliveryService, admission: Admission
) -> APIRouter:
    """Return the routes that list installations, edit sensors and abandon backlogs."""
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
        await context.update_configuration(
            partial(
                edit_sensors,
                sensor_ids=edit.sensor,
                fields=SensorFields(**values),
                author=Author(caller.name, int(time.time()), edit.reason),
                link_seconds=await fetch_link_seconds(context, predecessors),
            )
        )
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
        abandoned = await installations.abandon_backlogs(context, sensors, author)
        return encode_json_response(build_installation_list(abandoned))

    return router
