"""The routes that set, list, redate and remove formulas."""

import time
import zlib
from collections.abc import Callable
from typing import Annotated

import msgspec
from fastapi import APIRouter, Query, Request, Response

from rokstad.configuration import formula_changes
from rokstad.configuration.formula_changes import FormulaEdit
from rokstad.configuration.model import Configuration
from rokstad.configuration.register import Author
from rokstad.context.node_context import NodeContext
from rokstad.delivery import formula_views as views
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import parse_time
from rokstad.errors import InvalidInputError
from rokstad.formulas.definitions import Definition
from rokstad.formulas.expression import list_quoted_ids
from rokstad.formulas.register import get_formula_index
from rokstad.web.api.admission import Admission, Reservations
from rokstad.web.api.bodies import JsonBody
from rokstad.web.api.limits import MAX_EDITED_SENSORS
from rokstad.web.api.parameters import SelectionParameters
from rokstad.web.api.responses import encode_json_response
from rokstad.web.auth.authentication import Operator
from rokstad.web.auth.dam_scope import CallerScope, DamScope

# The size of a body with `Content-Encoding: gzip` after decompression: about 100,000 formulas.
_MAX_UPDATE_BYTES = 32 << 20


class FormulaRemoval(msgspec.Struct, forbid_unknown_fields=True):
    """The sensors lose their formulas that take effect at `start`, or without it all of them."""

    sensor: Annotated[list[str], msgspec.Meta(min_length=1, max_length=MAX_EDITED_SENSORS)]
    start: str | None = None
    reason: str = ""


class Redating(msgspec.Struct, forbid_unknown_fields=True):
    """The formula from `start` is to take effect at `new_start`. Null is the series' beginning."""

    sensor: str
    start: str | None = None
    new_start: str | None = None
    reason: str = ""


_UPDATE_BODY = JsonBody[views.FormulaUpdate](views.FormulaUpdate)
_REMOVAL_BODY = JsonBody[FormulaRemoval](FormulaRemoval)
_REDATING_BODY = JsonBody[Redating](Redating)


def create_formula_router(
    context: NodeContext, delivery: DeliveryService, admission: Admission
) -> APIRouter:
    """Return the routes under /formulas."""
    router = APIRouter(prefix="/api/v1/formulas", tags=["formulas"])
    run_function = delivery.large_query_workers.run_function

    async def commit_edit(edit: Callable[[Configuration], FormulaEdit]) -> Response:
        changed_ids: list[str] = []

        def edit_configuration(configuration: Configuration) -> Configuration:
            edited, changed_ids[:] = edit(configuration)
            return edited

        committed = await context.update_configuration(edit_configuration)
        result = views.FormulaResult(len(changed_ids), committed.register_revision)
        return encode_json_response(result)

    @router.get("", response_model=views.FormulaList)
    async def list_formulas(
        parameters: Annotated[SelectionParameters, Query()],
        reservations: Reservations,
        scope: CallerScope,
    ) -> Response:
        """The formulas of the selected sensors, with their effective dates and constants."""
        sensors = await admission.admit_query(reservations, scope, parameters)
        index = get_formula_index((await delivery.get_catalog()).links)
        return await run_function(
            lambda: encode_json_response(views.build_formula_list(sensors, index))
        )

    @router.get("/history", response_model=views.FormulaHistory)
    async def list_formula_changes(
        parameters: Annotated[SelectionParameters, Query()],
        reservations: Reservations,
        scope: CallerScope,
    ) -> Response:
        """Who changed which formula or constant, when and why."""
        sensors = await admission.admit_query(reservations, scope, parameters)
        return await run_function(
            lambda: encode_json_response(views.build_formula_history(sensors))
        )

    @router.put("", response_model=views.FormulaResult, openapi_extra=_UPDATE_BODY.openapi)
    async def set_formulas(caller: Operator, request: Request, scope: CallerScope) -> Response:
        """Define sensors by formulas. A large body needs `Content-Encoding: gzip`."""
        content = await request.body()
        if request.headers.get("Content-Encoding") == "gzip":
            content = await run_function(_decompress_body, content)
        update = await run_function(_UPDATE_BODY.decode_value, content)
        definitions = await run_function(_convert_definitions, update, scope)
        author = Author(caller.name, int(time.time()), update.reason)

        def edit(configuration: Configuration) -> FormulaEdit:
            return formula_changes.set_formulas(configuration, definitions, author)

        if not update.dry_run:
            return await commit_edit(edit)
        configuration = context.configuration
        changed_count = len((await run_function(edit, configuration)).changed_ids)
        result = views.FormulaResult(changed_count, configuration.register_revision)
        return encode_json_response(result)

    @router.patch("", response_model=views.FormulaResult, openapi_extra=_REDATING_BODY.openapi)
    async def redate_formula(caller: Operator, request: Request, scope: CallerScope) -> Response:
        """Change the effective date of a formula."""
        body = await _REDATING_BODY.read_value(request)
        scope.require_current_sensors([body.sensor])
        starts = _parse_start("start", body.start), _parse_start("new_start", body.new_start)
        author = Author(caller.name, int(time.time()), body.reason)
        return await commit_edit(
            lambda base: formula_changes.redate_formula(base, body.sensor, *starts, author)
        )

    @router.put(
        "/removals", response_model=views.FormulaResult, openapi_extra=_REMOVAL_BODY.openapi
    )
    async def remove_formulas(caller: Operator, request: Request, scope: CallerScope) -> Response:
        """Remove formulas. They stay in the history, and their sensors in the inventory."""
        body = await _REMOVAL_BODY.read_value(request)
        scope.require_current_sensors(body.sensor)
        start = _parse_start("start", body.start)
        author = Author(caller.name, int(time.time()), body.reason)
        return await commit_edit(
            lambda base: formula_changes.remove_formulas(base, body.sensor, start, author)
        )

    return router


def _decompress_body(content: bytes) -> bytes:
    decompressor = zlib.decompressobj(16 + zlib.MAX_WBITS)
    try:
        content = decompressor.decompress(content, _MAX_UPDATE_BYTES)
    except zlib.error as error:
        raise InvalidInputError(f"the body is not valid gzip: {error}") from None
    if not decompressor.eof:
        raise InvalidInputError(f"the body is truncated, or exceeds {_MAX_UPDATE_BYTES} bytes")
    return content


def _parse_start(name: str, text: str | None) -> int | None:
    return None if text is None else parse_time(name, text)


def _convert_definitions(update: views.FormulaUpdate, scope: DamScope) -> list[Definition]:
    """A new sensor is in the dam of its inputs, so only they need to be in `scope`."""
    if scope.dams:
        new_ids = {
            each.sensor_id
            for each in update.formulas
            if each.expression and not scope.is_registered(each.sensor_id)
        }
        named_ids = {
            sensor_id
            for each in update.formulas
            for sensor_id in (each.sensor_id, *list_quoted_ids(each.expression or ""))
        }
        scope.require_current_sensors(named_ids - new_ids)
    definitions = []
    for each in update.formulas:
        fields = msgspec.structs.asdict(each)
        fields["start"] = _parse_start("start", each.start)
        definitions.append(Definition(**fields))
    return definitions
