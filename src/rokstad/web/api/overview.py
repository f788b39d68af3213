"""The routes that describe sensors, links and nodes, and the probes."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Annotated

from fastapi import APIRouter, Query, Response

from rokstad.context.node_context import NodeContext
from rokstad.delivery import overview, views
from rokstad.delivery.health import add_health
from rokstad.delivery.messages import GatherRequest, NodeReport
from rokstad.delivery.schemas import GENERATION_HEADER
from rokstad.delivery.selection import group_addresses
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.calls import NODE_HEALTH
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import parse_time_range
from rokstad.errors import UnavailableError
from rokstad.formulas.register import get_formula_index
from rokstad.web.api.admission import Admission, Reservations
from rokstad.web.api.parameters import GapParameters, LatestParameters, SelectionParameters
from rokstad.web.api.responses import encode_json_response
from rokstad.web.auth.dam_scope import CallerScope, DamScope

_Body = views.SensorList | views.LatestList | views.GapList


def create_overview_router(
    context: NodeContext, delivery: DeliveryService, admission: Admission
) -> APIRouter:
    """Return /sensors, /latest, /gaps, /links and /cluster."""
    router = APIRouter(prefix="/api/v1", tags=["overview"])

    async def encode_body(build_body: Callable[[], _Body], input_links: set[str]) -> Response:
        """`input_links` are the unavailable links from which selected sensors are computed."""

        def build_response() -> Response:
            body = build_body()
            body.unavailable_links = sorted(input_links.union(body.unavailable_links))
            return encode_json_response(body)

        return await delivery.query_workers.run_function(build_response)

    @router.get("/sensors", response_model=views.SensorList)
    async def get_sensors(
        parameters: Annotated[SelectionParameters, Query()],
        reservations: Reservations,
        scope: CallerScope,
    ) -> Response:
        """The inventory, with each sensor's mode, rate version and age."""
        sensors = await admission.admit_query(reservations, scope, parameters)
        request = GatherRequest(group_addresses(sensors), is_partial=True)
        replies, input_links = await delivery.answers.gather_sensors(request)
        max_age = context.configuration.max_age
        return await encode_body(
            partial(overview.build_sensor_list, sensors, replies, max_age), input_links
        )

    @router.get("/latest", response_model=views.LatestList)
    async def get_latest(
        parameters: Annotated[LatestParameters, Query()],
        reservations: Reservations,
        scope: CallerScope,
    ) -> Response:
        """Each sensor's newest verified reading, even while older ones are being backfilled."""
        sensors = await admission.admit_query(reservations, scope, parameters)
        request = GatherRequest(group_addresses(sensors), is_partial=parameters.partial)
        max_age, annotations = context.configuration.max_age, delivery.get_annotations()
        replies, input_links = await delivery.answers.gather_latest(request)
        run_function = delivery.query_workers.run_function
        if parameters.link and (
            predecessors := await run_function(
                overview.find_unselected_predecessors,
                await delivery.get_catalog(),
                scope.restrict_selection(parameters.build_selection()),
                sensors,
                replies,
            )
        ):
            request = GatherRequest(group_addresses(predecessors), is_partial=parameters.partial)
            replies |= await calls.gather_from_owners(context, calls.LATEST, request)
            sensors = await run_function(overview.merge_installations, sensors, predecessors)
        arguments = max_age, annotations, get_formula_index(context.configuration.links)
        return await encode_body(
            partial(overview.build_latest_list, sensors, replies, *arguments), input_links
        )

    @router.get("/gaps", response_model=views.GapList)
    async def get_gaps(
        parameters: Annotated[GapParameters, Query()],
        reservations: Reservations,
        scope: CallerScope,
    ) -> Response:
        """The undecoded and lost ranges before each sensor's newest reading or its retirement."""
        start, end = parse_time_range(parameters.start, parameters.end)
        sensors = await admission.admit_query(reservations, scope, parameters)
        request = GatherRequest(group_addresses(sensors), start, end, parameters.partial)
        replies, input_links = await delivery.answers.gather_gaps(request)
        return await encode_body(partial(overview.build_gap_list, sensors, replies), input_links)

    @router.get("/links", response_model=views.LinkList)
    async def get_links(scope: CallerScope) -> Response:
        """The placement and health of every link."""
        return encode_json_response(
            views.LinkList((await _gather_cluster(context, delivery, scope)).links)
        )

    @router.get("/cluster", response_model=views.ClusterView)
    async def get_cluster(scope: CallerScope) -> Response:
        """The nodes and links, as the answering node sees them."""
        health_request = NODE_HEALTH.gather_replies(
            context.transport, context.configuration.nodes, None, calls.GATHER_TIMEOUT_SECONDS
        )
        view, reports = await asyncio.gather(
            _gather_cluster(context, delivery, scope), health_request
        )
        mismatches = context.transport.version_mismatches
        add_health(view, context.configuration, reports, mismatches, is_limited=bool(scope.dams))
        return encode_json_response(view)

    return router


def create_probe_router(context: NodeContext) -> APIRouter:
    """Return the probes. They need no token, so they contact no other node and name nothing."""
    router = APIRouter(tags=["probes"])

    @router.get("/healthz")
    async def check_health() -> dict[str, str]:
        """Succeeds while the process is running."""
        return {"status": "ok"}

    @router.get("/readyz")
    async def check_readiness(response: Response) -> dict[str, str]:
        """Succeeds while the node is a live member of the cluster."""
        if not context.has_lease() or not context.is_configuration_current:
            raise UnavailableError("the node is not a live member of the cluster")
        # The dashboard of a failed node looks for one that is ready.
        response.headers["Access-Control-Allow-Origin"] = "*"
        response.headers[GENERATION_HEADER] = str(context.configuration.generation)
        return {"status": "ok"}

    return router


async def _gather_cluster(
    context: NodeContext, delivery: DeliveryService, scope: DamScope
) -> views.ClusterView:
    reports: dict[str, NodeReport] = {}

    async def gather_node_report(node: str) -> None:
        with suppress(UnavailableError):
            reports[node] = await calls.NODE.send_request(
                context.transport, node, scope.dams, calls.GATHER_TIMEOUT_SECONDS
            )

    await asyncio.gather(*map(gather_node_report, context.configuration.nodes))
    return await delivery.stream_workers.run_function(
        overview.build_cluster_view,
        context.name,
        context.configuration,
        dict(context.owners),
        reports,
        scope.dams,
    )
