"""The owner's side of the alarms: a worker per owned link, and answers to other nodes."""

import asyncio
import time
from collections.abc import Callable, Iterable
from functools import partial
from itertools import compress
from typing import Any

from rokstad.alarms.conditions import AlarmCondition, continue_link_alarm
from rokstad.alarms.listing import list_alarms
from rokstad.alarms.log_query import LogPart, LogQuery, LogScan
from rokstad.alarms.model import LINK_ADDRESS, Acknowledgement, Condition, Shelf
from rokstad.alarms.request_router import (
    AcknowledgeAlarms,
    ExportSeries,
    ListAlarms,
    RecordOutage,
    RefreshShelves,
    Request,
    Response,
    ShelveAlarms,
    create_call,
)
from rokstad.alarms.settings import AlarmSettingsHandle
from rokstad.alarms.views import AlarmList, create_alarm_view, list_dams
from rokstad.configuration.actions import OperatorAction
from rokstad.context.components import Component
from rokstad.context.forwarded_requests import authorize_change, fetch_generation
from rokstad.context.node_context import NodeContext
from rokstad.delivery.serving.owned import ServedLinks
from rokstad.delivery.serving.service import DeliveryService
from rokstad.errors import UnavailableError
from rokstad.node.alarms.series_worker import SeriesWorker
from rokstad.node.alarms.sites import SiteMonitor
from rokstad.node.alarms.watchdog import LinkWatchdog
from rokstad.node.alarms.worker import ConditionSource, LinkWorker, WorkerResources
from rokstad.node.link_evaluation import LinkEvaluators
from rokstad.notifications.dispatcher_pool import DispatcherPool
from rokstad.notifications.mailer import Mailer
from rokstad.notifications.senders import NotificationSender
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.events import OwnedLink
from rokstad.processes import run_concurrently
from rokstad.protocol.inventory import is_radio_link


class AlarmService:
    """Evaluates the alarms of the links that this node owns."""

    def __init__(
        self, context: NodeContext, data_plane: DataPlaneService, delivery: DeliveryService
    ) -> None:
        self.settings = AlarmSettingsHandle(context)
        self.sender = NotificationSender()
        mailer = Mailer(context.transport, self.sender, lambda: context.live_nodes)
        dispatchers, self._sites = DispatcherPool(self.sender, mailer), SiteMonitor(context)
        self._sources: dict[Condition, ConditionSource] = {}
        self._context, self._data_plane, self._delivery = context, data_plane, delivery
        resources = WorkerResources(
            context, data_plane, self.settings, dispatchers,
            lambda owned: delivery.served.links[owned.link].estimate_own_second(),
            self._list_failures, self._sources, self._record_voted_second,
        )  # fmt: skip
        self._evaluators = LinkEvaluators(
            context, data_plane, partial(_create_worker, resources, delivery.served)
        )
        self.workers = self._evaluators.workers
        self._failure_checks: list[Callable[[Iterable[str]], str | None]] = []
        self.watch_evaluators("alarms", self._evaluators)
        self._watchdog = LinkWatchdog(context, self.settings, dispatchers, self._get_served_links)
        self.add_condition_source("notification_refused", self._take_refusals)
        self.add_condition_source("site_unavailable", self._find_down_sites)
        self._configuration, self._freshness = (
            context.configuration,
            context.configuration_freshness,
        )
        context.add_listener(self._wake_workers)
        create_call(Response[object]).register_handler(context.transport, self._handle_request)

    async def run(self) -> None:
        """Run the workers until cancelled."""
        await run_concurrently(self._evaluators.run(), self._watchdog.run())

    def add_condition_source(self, condition: Condition, get_conditions: ConditionSource) -> None:
        """Poll `get_conditions`, the only source of `condition`, for each owned link."""
        if self._sources.setdefault(condition, get_conditions) is not get_conditions:
            raise ValueError(f"condition {condition!r} already has a source")

    def list_active_starts(self, link: str, condition: Condition) -> list[int]:
        """Return the latest start of each active alarm of `condition` on the owned `link`."""
        table = self.workers[link].state.table
        alarms = (table.find_active_alarm(each, condition) for each in table.active_conditions)
        return [alarm.last_raise.second for alarm in alarms if alarm]

    def request_step(self, link: str) -> None:
        """Poll the sources of `link` now, if this node owns it."""
        if worker := self.workers.get(link):
            worker.feed.wakeup.set()

    def watch_evaluators(self, component: Component, evaluators: LinkEvaluators[Any]) -> None:
        """Report a failure of one of `evaluators` in the node's health, and as its link's alarm."""
        check = partial(evaluators.describe_failure, component)
        self._context.health_checks[component] = check
        self._failure_checks.append(check)

    async def record_action(self, link: str, action: OperatorAction) -> None:
        """Log `action` on a majority of the replicas of `link`, which this node must own."""
        if link not in (workers := self._evaluators.find_current_workers([link])):
            raise UnavailableError(f"{self._context.name} does not serve the alarms of {link!r}")
        workers[link].state.log.append_action(action)
        await workers[link].committer.commit_state()

    def _take_refusals(self, owned: OwnedLink) -> list[AlarmCondition]:
        worker = self.workers[owned.link]
        is_new = worker.notifier.has_new_refusal
        if not (message := "; ".join(worker.notifier.take_refusals())):
            return []
        active = worker.state.table.find_active_alarm(LINK_ADDRESS, "notification_refused")
        is_repeated = is_new and bool(active and active.acknowledgement)
        return continue_link_alarm(
            active, self._estimate_second(owned), message, is_repeated=is_repeated
        )

    def _find_down_sites(self, owned: OwnedLink) -> list[AlarmCondition] | None:
        if owned.link != next(iter(self._context.configuration.links)):
            return []
        table = self.workers[owned.link].state.table
        active = table.find_active_alarm(LINK_ADDRESS, "site_unavailable")
        return self._sites.get_conditions(self._estimate_second(owned), active)

    def _wake_workers(self) -> None:
        """A change of the owners or the live nodes needs no step of every link."""
        configuration, freshness = (
            self._context.configuration,
            self._context.configuration_freshness,
        )
        if configuration is not self._configuration or freshness != self._freshness:
            self._configuration, self._freshness = configuration, freshness
            for worker in self.workers.values():
                worker.feed.wakeup.set()

    def _get_served_links(self) -> dict[str, str]:
        workers = self._evaluators.find_current_workers(self.workers)
        return {
            link: worker.committer.action_id
            for link, worker in workers.items()
            if not worker.committer.is_failing
        }

    def _record_voted_second(self, owned: OwnedLink, second: int) -> None:
        # The ownership may have ended during the vote.
        if (served := self._delivery.served.links.get(owned.link)) and served.owned is owned:
            served.record_voted_second(second)

    def _estimate_second(self, owned: OwnedLink) -> int:
        return self._delivery.served.links[owned.link].estimate_second()

    def _list_failures(self, owned: OwnedLink) -> list[AlarmCondition]:
        for check in self._failure_checks:
            if message := check([owned.link]):
                second = self._estimate_second(owned)
                return [AlarmCondition(LINK_ADDRESS, second, f"{self._context.name} {message}")]
        return []

    async def _handle_request(self, request: Request) -> Response[object]:
        operation = request.operation
        if isinstance(operation, AcknowledgeAlarms | ShelveAlarms):
            await authorize_change(self._context, operation.token_hash)
        else:
            is_current = await fetch_generation(self._context, request.generation)
            # The log includes the changes of rules that the configuration has queued.
            if isinstance(operation, LogQuery) and not is_current:
                raise UnavailableError(f"{self._context.name} has an outdated configuration")
        workers = self._evaluators.find_current_workers(request.links)
        result: object = None
        if isinstance(operation, ListAlarms):
            result = await self._list_alarms(workers, operation)
        elif isinstance(operation, LogQuery):
            checks = await asyncio.gather(*map(self._has_whole_log, workers.values()))
            workers = dict(compress(workers.items(), checks))
            result = await self._query_log(workers, operation)
        elif isinstance(operation, ExportSeries):
            result = [
                transfer
                for worker in workers.values()
                for transfer in await worker.export_series(operation.requests)
            ]
        elif isinstance(operation, RefreshShelves):
            for worker in workers.values():
                await worker.refresh_shelves(operation.sensor_ids)
        elif isinstance(operation, RecordOutage):
            for worker in workers.values():
                # A watcher and its successor can both end one outage.
                if operation.events[0].alarm.id not in worker.state.table.index_known_alarms():
                    worker.state.table.add_notified_events(operation.events)
                await worker.committer.commit_state()
        else:
            result = [
                each
                for link, worker in workers.items()
                for each in await self._apply_response(link, worker, operation)
            ]
        if any(self.workers.get(link) is not worker for link, worker in workers.items()):
            raise UnavailableError(f"{self._context.name} lost a link during the request")
        return Response(list(workers), result)

    async def _list_alarms(
        self, workers: dict[str, LinkWorker], operation: ListAlarms
    ) -> AlarmList:
        alarms = {link: worker.committer.open_alarms for link, worker in workers.items()}
        for link, worker in workers.items():
            if operation.ended_by is not None and alarms[link]:
                alarms[link] = await worker.find_ending_alarms(operation.ended_by, alarms[link])
        inventory = self._context.configuration.links
        result = list_alarms(
            alarms,
            inventory,
            operation.selection,
            operation.limit,
            operation.search,
            operation.visible_dams,
        )
        for worker in workers.values():
            result.failing_channels += worker.notifier.failing_channels
        return result

    async def _has_whole_log(self, worker: LinkWorker) -> bool:
        """Return whether the worker's summary has every chunk that was committed until now."""
        owned, confirm_ownership = worker.owned, self._data_plane.confirm_ownership
        try:
            return owned.has_read_quorum and await confirm_ownership(owned.link) is owned
        except UnavailableError:
            return False

    async def _query_log(self, workers: dict[str, LinkWorker], query: LogQuery) -> LogPart:
        scan, inventory, chunks = LogScan(query), self._context.configuration.links, []
        for link, worker in workers.items():
            scan.add_entries(worker.list_recent_entries(), inventory[link])
            reader = worker.create_log_reader()
            chunks += [(reader, header) for header in reader.headers]
            await asyncio.sleep(0)
        for reader, header in sorted(chunks, key=lambda item: -item[1].recorded[1]):
            if scan.needs_chunk(header):
                scan.add_entries(await reader.read_original_entries(header), inventory[reader.link])
        return await asyncio.to_thread(scan.create_part)

    async def _apply_response(
        self, link: str, worker: LinkWorker, operation: AcknowledgeAlarms | ShelveAlarms
    ) -> list[object]:
        table, sensors = worker.state.table, self._context.configuration.links[link]
        alarm_ids = operation.alarm_ids
        if operation.dams:
            known = table.index_known_alarms()
            alarm_ids = {
                alarm_id
                for alarm_id in alarm_ids & known.keys()
                if {*list_dams(table.resolve_alarm(known[alarm_id]), sensors)} <= {*operation.dams}
            }
        response = Acknowledgement(operation.user, time.time(), operation.comment)
        if isinstance(operation, ShelveAlarms):
            shelf = Shelf(response, response.wall_time + operation.duration_seconds)
            shelved = table.shelve_alarms(alarm_ids, shelf)
            worker.feed.wakeup.set()  # The step notes when the shelf expires.
            await worker.committer.commit_state()
            return [(create_alarm_view(alarm, sensors), outcome) for alarm, outcome in shelved]
        results = table.acknowledge_alarms(
            alarm_ids, response, operation.occurrence_counts, operation.severities
        )
        await worker.committer.commit_state()
        return [(create_alarm_view(alarm, sensors), outcome) for alarm, outcome in results]


def _create_worker(resources: WorkerResources, served: ServedLinks, owned: OwnedLink) -> LinkWorker:
    if is_radio_link(owned.link):
        return LinkWorker(resources, owned)
    return SeriesWorker(resources, owned, served)
