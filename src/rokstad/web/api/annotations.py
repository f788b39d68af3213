"""The routes of flags and notes."""

import time
from functools import reduce
from typing import Annotated

import msgspec
from fastapi import APIRouter, Query, Request, Response, status
from pydantic import Field

from rokstad.delivery import register_views
from rokstad.delivery.annotations import (
    Annotation,
    AnnotationType,
    append_annotation,
    split_by_dam,
    undo_annotation,
)
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import parse_time_range
from rokstad.errors import InvalidInputError
from rokstad.web.api.admission import Admission, Reservations
from rokstad.web.api.bodies import JsonBody
from rokstad.web.api.parameters import RangeParameters, SelectionParameters
from rokstad.web.api.responses import encode_json_response
from rokstad.web.auth.authentication import Operator
from rokstad.web.auth.dam_scope import CallerScope, DamScope, OutOfScopeError


class AnnotationParameters(RangeParameters):
    """Parameters of /annotations."""

    undone: bool = Field(False, description="Also list the annotations that were undone.")


class NewAnnotation(msgspec.Struct, forbid_unknown_fields=True):
    """A flag on a sensor, or a note on a sensor or a dam. `start` and `end` are RFC 3339."""

    type: AnnotationType
    start: str
    end: str
    text: str
    sensor: str | None = None
    dam: str | None = None

    def build_selectors(self) -> SelectionParameters:
        """Return the selector of the sensor or the dam."""
        if self.sensor is not None and self.dam is None:
            return SelectionParameters(sensor=[self.sensor])
        if self.type == "note" and self.sensor is None and self.dam is not None:
            return SelectionParameters(dam=[self.dam])
        raise InvalidInputError("a flag needs sensor alone, and a note either sensor or dam")


_BODY = JsonBody[NewAnnotation](NewAnnotation)


def create_annotation_router(delivery: DeliveryService, admission: Admission) -> APIRouter:
    """Return the routes that list, add and undo flags and notes."""
    router = APIRouter(prefix="/api/v1/annotations", tags=["annotations"])

    def list_visible_annotations(scope: DamScope) -> list[Annotation]:
        return [each for each in delivery.get_annotations().log if scope.includes_dam(each.dam)]

    @router.get("", response_model=register_views.AnnotationList)
    async def list_annotations(
        parameters: Annotated[AnnotationParameters, Query()],
        reservations: Reservations,
        scope: CallerScope,
    ) -> Response:
        """The flags and notes on the selected sensors and their dams that overlap a range."""
        start, end = parse_time_range(parameters.start, parameters.end)
        sensors = await admission.admit_query(reservations, scope, parameters)
        body = await delivery.query_workers.run_function(
            register_views.build_annotation_list,
            list_visible_annotations(scope),
            sensors,
            start,
            end,
            parameters.undone,
        )
        return encode_json_response(body)

    @router.post(
        "",
        status_code=status.HTTP_201_CREATED,
        response_model=register_views.AnnotationView,
        openapi_extra=_BODY.openapi,
    )
    async def add_annotation(
        caller: Operator, request: Request, reservations: Reservations, scope: CallerScope
    ) -> Response:
        """Flag a range of a sensor as invalid, or comment on a range of a sensor or a dam."""
        body = await _BODY.read_value(request)
        sensors = await admission.admit_query(reservations, scope, body.build_selectors())
        annotation = Annotation(
            request.state.id[:6].hex(),
            body.type,
            body.sensor,
            sensors[-1].dam,
            *parse_time_range(body.start, body.end),
            body.text,
            caller.name,
            int(time.time()),
        )
        entries = split_by_dam(annotation, sensors)
        if not entries:
            # The range may belong to an installation in another dam.
            scope.require_sensors([] if body.sensor is None else [body.sensor])
            entries = [annotation]
        await delivery.update_annotations(lambda log: reduce(append_annotation, entries, log))
        # A repeated request has stored nothing, and the first one had another `created_at`.
        stored = {each.id: each for each in list_visible_annotations(scope)}
        view = register_views.build_annotation_view(stored.get(entries[-1].id, entries[-1]))
        return encode_json_response(view, status.HTTP_201_CREATED)

    @router.delete("/{annotation_id}", status_code=status.HTTP_204_NO_CONTENT)
    async def delete_annotation(caller: Operator, annotation_id: str, scope: CallerScope) -> None:
        """Undo a flag or a note. It stays in the log. Repeating this changes nothing."""
        if scope.dams and all(each.id != annotation_id for each in list_visible_annotations(scope)):
            raise OutOfScopeError(f"annotation {annotation_id[:60]!r}")
        now = int(time.time())
        await delivery.update_annotations(
            lambda log: undo_annotation(log, annotation_id, caller.name, now, scope.dams)
        )

    return router
