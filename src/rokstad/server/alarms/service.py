"""The owner's side of the alarms: a worker per owned link, and answers to other nodes."""

import time
from collections.abc import Iterable

import msgspec

from rokstad.alarms.listing import list_alarms, list_events
from rokstad.alarms.model import Acknowledgement, Condition
from rokstad.alarms.views import create_alarm_view
from rokstad.cluster.actions import OperatorAction
from rokstad.cluster.events import LinkEvent, OwnedLink, OwnershipEnded, OwnershipStarted
from rokstad.errors import UnavailableError
from rokstad.server.alarms.directory import (
    CHANNEL,
    AcknowledgeAlarms,
    ListAlarms,
    ListEvents,
    Request,
    Response,
)
from rokstad.server.alarms.mailer import Mailer
from rokstad.server.alarms.senders import NotificationSender
from rokstad.server.alarms.settings import AlarmSettings
from rokstad.server.alarms.worker import ConditionSource, LinkWorker
from rokstad.server.collection import CollectionService
from rokstad.server.context import NodeContext
from rokstad.server.delivery.service import DeliveryService
from rokstad.server.documents import DocumentHandle
from rokstad.server.link_tasks import LinkTasks

_REQUEST_DECODER = msgspec.msgpack.Decoder(Request)


class AlarmService:
    """Evaluates the alarms of the links that this node owns."""

    def __init__(
        self, context: NodeContext, collection: CollectionService, delivery: DeliveryService
    ) -> None:
        self.settings = DocumentHandle(context, "alarms", AlarmSettings)
        self.sender = NotificationSender()
        self._mailer = Mailer(context.transport, self.sender, lambda: context.live_nodes)
        self.workers: dict[str, LinkWorker] = {}
        self._sources: dict[Condition, ConditionSource] = {}
        self._context, self._collection, self._delivery = context, collection, delivery
        self._tasks = LinkTasks(collection, self._run_worker)
        collection.add_listener(self._handle_event)
        context.transport.register_request_handler(CHANNEL, self._handle_request)

    async def run(self) -> None:
        """Run the workers until cancelled."""
        await self._tasks.run()

    def add_condition_source(self, condition: Condition, get_findings: ConditionSource) -> None:
        """Poll `get_findings`, the only source of `condition`, for each owned link."""
        if self._sources.setdefault(condition, get_findings) is not get_findings:
            raise ValueError(f"condition {condition!r} already has a source")

    async def record_action(self, link: str, action: OperatorAction) -> None:
        """Log `action` on a majority of the replicas of `link`, which this node must own."""
        if link not in (workers := self._find_current_workers([link])):
            raise UnavailableError(f"{self._context.name} does not serve the alarms of {link!r}")
        await workers[link].record_action(action)

    def _handle_event(self, event: LinkEvent) -> None:
        if isinstance(event, OwnershipStarted):
            self.workers[event.link] = LinkWorker(
                self._context, self._collection, event.owned, self._sources
            )
        elif isinstance(event, OwnershipEnded):
            self.workers.pop(event.link, None)
        elif worker := self.workers.get(event.link):
            worker.handle_event(event)

    async def _run_worker(self, owned: OwnedLink) -> None:
        get_second = self._delivery.served.links[owned.link].estimate_second
        worker = self.workers[owned.link]
        await worker.run(self.sender, self._mailer, self.settings.get_value, get_second)

    async def _handle_request(self, peer: str, data: bytes) -> bytes:
        request = _REQUEST_DECODER.decode(data)
        workers = self._find_current_workers(request.links)
        inventory = self._context.configuration.links
        result: object
        match request.operation:
            case ListAlarms(selection, limit):
                alarms = {link: worker.open_alarms for link, worker in workers.items()}
                result = alarm_list = list_alarms(alarms, inventory, selection, limit)
                for worker in workers.values():
                    alarm_list.failing_channels += worker.notifier.failing_channels
            case ListEvents(selection, limit):
                events = {
                    link: worker.state.log.get_committed_events()
                    for link, worker in workers.items()
                    if worker.state is not None
                }
                result = list_events(events, inventory, selection, limit)
            case AcknowledgeAlarms(alarm_ids, user, comment):
                acknowledgement = Acknowledgement(user, time.time(), comment)
                result = [
                    create_alarm_view(alarm, inventory[link])
                    for link, worker in workers.items()
                    if self.workers.get(link) is worker
                    for alarm in await worker.acknowledge_alarms(alarm_ids, acknowledgement)
                ]
        links = [link for link, worker in workers.items() if self.workers.get(link) is worker]
        return msgspec.msgpack.encode(Response(links, result))

    def _find_current_workers(self, links: Iterable[str]) -> dict[str, LinkWorker]:
        """Return the loaded workers among `links`, except those that may have been replaced."""
        placements = self._context.configuration.placements
        return {
            link: worker
            for link in links
            if (worker := self.workers.get(link))
            and worker.state is not None
            and placements[link].is_quorum(self._collection.get_reachable_replicas(link))
        }
