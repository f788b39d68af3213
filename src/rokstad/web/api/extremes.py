"""The route that ranks sensors by how far they moved in a period."""

from collections.abc import Mapping, Sequence
from typing import Annotated

import pyarrow as pa
from fastapi import APIRouter, Query, Response
from pydantic import Field

from rokstad.context.node_context import NodeContext
from rokstad.delivery.extreme_ranking import rank_extremes, select_comparable
from rokstad.delivery.extreme_views import ExtremesList, ExtremesOrder
from rokstad.delivery.extremes import ExtremesReport
from rokstad.delivery.grids import FixedGrid
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.selection import group_addresses
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND, parse_time_range
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.web.api.admission import Admission, Reservations
from rokstad.web.api.parameters import GapParameters
from rokstad.web.api.responses import encode_json_response
from rokstad.web.auth.dam_scope import CallerScope


class ExtremesParameters(GapParameters):
    """Parameters of /extremes."""

    order: ExtremesOrder = Field("excursion", description="The column that ranks the sensors.")


def create_extremes_router(
    context: NodeContext, delivery: DeliveryService, admission: Admission
) -> APIRouter:
    """Return /extremes."""
    router = APIRouter(prefix="/api/v1", tags=["readings"])
    run_function = delivery.query_workers.run_function

    @router.get("/extremes", response_model=ExtremesList)
    async def get_extremes(
        parameters: Annotated[ExtremesParameters, Query()],
        reservations: Reservations,
        scope: CallerScope,
    ) -> Response:
        """Each sensor's largest and smallest sample and change of level, also during a backlog."""
        period = parse_time_range(parameters.start, parameters.end)
        selected = await admission.admit_query(reservations, scope, parameters)
        sensors = await run_function(select_comparable, selected, period)
        request = GatherRequest(group_addresses(sensors), *period, parameters.partial)
        annotations = delivery.get_annotations()
        for sensor in sensors if annotations.log else ():
            if flagged := annotations.find_flagged_ranges(sensor, MIN_SECOND, MAX_SECOND):
                request.flagged.setdefault(sensor.link, {})[sensor.address] = flagged
        reports, input_links = await delivery.answers.gather_extremes(request)
        # Read second, so that it has every reading that a report counts as known.
        extremes = await _read_extremes(delivery, sensors, reports, period)
        # A period that ends now always has seconds whose blocks are not due yet.
        tolerated_age = 2 * context.configuration.max_age if parameters.end is None else None

        def build_response() -> Response:
            body = rank_extremes(sensors, reports, extremes, tolerated_age, parameters.order)
            body.unavailable_links = sorted(input_links.union(body.unavailable_links))
            return encode_json_response(body)

        return await run_function(build_response)

    return router


async def _read_extremes(
    delivery: DeliveryService,
    sensors: Sequence[SensorInfo],
    reports: Mapping[str, Mapping[int, ExtremesReport]],
    period: Range,
) -> dict[str, tuple[float, float]]:
    """Return the minimum and maximum of the valid readings, by sensor id."""
    known = {
        sensor: report.known
        for sensor in sensors
        if sensor.link in reports
        and (report := reports[sensor.link][sensor.address]).known
        and not report.is_scanned
    }
    start = max(period[0], min((each[0] for each in known.values()), default=MAX_SECOND))
    end = min(period[1], max((each[1] for each in known.values()), default=MIN_SECOND))
    if start >= end:
        return {}
    plan = await delivery.plan_query(list(known), start, end, FixedGrid(end - start, start))
    table = pa.Table.from_batches(
        [each async for each in delivery.execute_query(plan)], plan.schema
    )
    columns = (table[name].to_pylist() for name in ("sensor_id", "min", "max"))
    return {
        sensor_id: (minimum, maximum)
        for sensor_id, minimum, maximum in zip(*columns, strict=True)
        if minimum is not None
    }
