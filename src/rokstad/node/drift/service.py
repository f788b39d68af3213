"""The owner's side of drift surveillance: a worker per owned link, and answers to other nodes."""

import time
from collections.abc import Callable, Iterable
from functools import partial

from rokstad.alarms.conditions import AlarmCondition
from rokstad.alarms.drift import DRIFT_CONDITIONS
from rokstad.alarms.model import Condition
from rokstad.context.forwarded_requests import authorize_change
from rokstad.context.node_context import NodeContext
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import convert_to_datetime
from rokstad.drift import calls
from rokstad.drift.series import SensorDrift
from rokstad.drift.state import Acceptance, Departure
from rokstad.drift.views import DepartureView
from rokstad.errors import UnavailableError
from rokstad.node.alarms.service import AlarmService
from rokstad.node.drift.history_loader import HistoryLoader
from rokstad.node.drift.worker import DriftWorker
from rokstad.node.link_evaluation import LinkEvaluators
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.edge_messages import SpoolStatus
from rokstad.ownership.events import OwnedLink


class DriftService:
    """Watches the links that this node owns, and reports their departures to the alarms."""

    def __init__(
        self,
        context: NodeContext,
        data_plane: DataPlaneService,
        delivery: DeliveryService,
        alarms: AlarmService,
        get_spool_status: Callable[[str], SpoolStatus | None] = lambda _: None,
    ) -> None:
        self._context, loader = context, HistoryLoader(data_plane.is_busy)

        def create_worker(owned: OwnedLink) -> DriftWorker:
            served = delivery.served.links[owned.link]
            return DriftWorker(context, data_plane, alarms, served, loader, get_spool_status)

        self._evaluators = LinkEvaluators(context, data_plane, create_worker)
        alarms.watch_evaluators("drift", self._evaluators)
        for condition in DRIFT_CONDITIONS:
            alarms.add_condition_source(condition, partial(self._get_conditions, condition))
        calls.DEPARTURES.register_handler(context.transport, self._answer_departures)
        calls.REFERENCES.register_handler(context.transport, self._answer_references)
        calls.ACCEPT.register_handler(context.transport, self._accept_departures)

    async def run(self) -> None:
        """Run the workers until cancelled."""
        await self._evaluators.run()

    def _get_conditions(
        self, condition: Condition, owned: OwnedLink
    ) -> list[AlarmCondition] | None:
        worker = self._evaluators.workers.get(owned.link)
        return worker.alarm_conditions[condition] if worker and worker.is_loaded else None

    async def _answer_departures(self, request: GatherRequest) -> dict[str, list[DepartureView]]:
        replies = {}
        for link, worker in self._evaluators.find_current_workers(request.addresses).items():
            addresses = set(request.addresses[link])
            active = (each for each in worker.departures if each.end is None)
            selected = (each for each in active if each.address in addresses)
            replies[link] = self._build_views(worker, selected)
        return replies

    async def _answer_references(self, request: GatherRequest) -> dict[str, list[SensorDrift]]:
        replies = {}
        for link, worker in self._evaluators.find_current_workers(request.addresses).items():
            if monitor := worker.monitor:
                starts = worker.drifting_since
                accepted = {each.address: each.acceptance for each in worker.departures}
                replies[link] = [
                    SensorDrift(monitor.get_reference(each), starts.get(each), accepted.get(each))
                    for each in request.addresses[link]
                ]
        return replies

    async def _accept_departures(self, request: calls.AcceptRequest) -> list[DepartureView]:
        await authorize_change(self._context, request.token_hash)
        if not (worker := self._evaluators.find_current_workers([request.link]).get(request.link)):
            raise UnavailableError(f"{self._context.name} does not serve link {request.link!r}")
        acceptance = Acceptance(request.user, time.time(), request.comment)
        accepted = await worker.accept_departures(
            request.addresses, acceptance, is_link_wide_only=request.is_link_wide_only
        )
        return self._build_views(worker, accepted)

    def _build_views(
        self, worker: DriftWorker, departures: Iterable[Departure]
    ) -> list[DepartureView]:
        sensors = self._context.configuration.links[worker.owned.link]
        return [
            DepartureView(
                sensors[each.address].sensor_id,
                sensors[each.address].dam,
                worker.owned.link,
                convert_to_datetime(each.start),
                each.is_link_wide,
                worker.monitor.residuals.get(each.address) if worker.monitor else None,
                sensors[each.address].unit,
            )
            for each in departures
        ]
