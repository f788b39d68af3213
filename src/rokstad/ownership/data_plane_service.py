"""Runs a node's data plane on asyncio, its transport and its store."""

import asyncio
import random
import time
from collections.abc import Callable, Iterable
from contextlib import closing
from functools import partial

import structlog

from rokstad.configuration.replica_set import ChangeReady
from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.net.transport import PeerKind, get_peer_kind
from rokstad.ownership import events
from rokstad.ownership.collector_failures import CollectorFailures
from rokstad.ownership.data_plane import DataPlane
from rokstad.ownership.disk_threads import DiskThreads
from rokstad.ownership.link_offers import LinkOffers
from rokstad.ownership.load_monitor import LoadMonitor
from rokstad.ownership.owner import REQUEST_TIMEOUT_SECONDS, Owner
from rokstad.ownership.ownership_transfers import PREPARE_OWNERSHIP
from rokstad.ownership.replica_changes import ChangeCommitter
from rokstad.ownership.restore_progress import RestoreProgress
from rokstad.ownership.rounds import RoundScheduler
from rokstad.ownership.runtime import NodeRuntime
from rokstad.ownership.worker_processes import (
    WorkerLauncher,
    WorkerProcesses,
    count_available_cores,
)
from rokstad.ownership.write_pacing import WritePacer
from rokstad.processes import compute_period_delay
from rokstad.protocol.records import Record
from rokstad.replication.frames import is_bulk_frame, is_routine_frame
from rokstad.replication.messages import CHANNEL
from rokstad.replication.timers import TIMER_INTERVAL_SECONDS
from rokstad.storage.identities import IdentityMap

# After this long, a gather request uses the previous statuses of a busy worker's collectors.
_STATUS_TIMEOUT_SECONDS = 0.5

_logger = structlog.get_logger()


class DataPlaneService:
    """The links that this node stores and owns. Use it on the event loop only.

    Every input of the data plane is queued, and then applied in a round of a `RoundScheduler`.
    An exception stops the node.
    """

    def __init__(self, context: NodeContext, launcher: WorkerLauncher) -> None:
        self._context, self._launcher = context, launcher
        runtime = NodeRuntime(
            context.name,
            context.store,
            random.Random(),
            context.has_lease,
            time.time,
            max_worker_count=count_available_cores(),
        )
        self.workers = runtime.workers
        self.failures = CollectorFailures(context)
        self.load = LoadMonitor(self.workers.get_delay)
        context.health_checks["load"] = self.load.check_load
        self._plane = DataPlane(runtime, context.configuration, context.radio_key)
        self.get_replica_state = self._plane.get_replica_state
        context.is_catching_up = self._plane.is_catching_up
        self.is_busy = self._plane.is_busy
        self.describe_repair = self._plane.describe_repair
        self.counters = runtime.counters
        self.drained_seconds = runtime.drained_seconds
        self.owned_links: dict[str, events.OwnedLink] = {}
        self._listeners: list[Callable[[events.LinkEvent], None]] = []
        self._rounds = RoundScheduler()
        self._pacer = WritePacer(self.workers, runtime.disk, self._rounds.request_round)
        self._requests: dict[str, set[asyncio.Future[bool]]] = {}
        self._offers = LinkOffers(context, self._plane.accept_link)
        self._change_committer = ChangeCommitter(context)
        self._disk = DiskThreads(
            context.store, self._plane.finish_disk_operation, self._rounds.queue_input
        )
        context.transport.register_message_handler(
            CHANNEL, self._receive_frame, senders=(PeerKind.NODE, PeerKind.GATEWAY)
        )
        PREPARE_OWNERSHIP.register_handler(context.transport, self._prepare_ownership)
        context.add_listener(partial(self._rounds.queue_input, self._apply_configuration))

    @property
    def is_disk_healthy(self) -> bool:
        """Whether the last write succeeded and the current one is not overdue."""
        return self._disk.is_healthy

    def add_listener(self, listener: Callable[[events.LinkEvent], None]) -> None:
        """Call `listener`, which must not block, with each event of an owned link."""
        self._listeners.append(listener)

    def get_replica_statuses(self) -> dict[str, events.ReplicaStatus]:
        return self._plane.get_replica_statuses()

    def lock_conflicting_links(self) -> IdentityMap:
        """See `DataPlane.lock_conflicting_links`."""
        return self._plane.lock_conflicting_links()

    def unlock_conflicting_links(self) -> None:
        """Resume those of the locked links whose conflicts have been resolved."""
        self._plane.unlock_conflicting_links()
        self._rounds.queue_input(self._apply_configuration)

    def get_reachable_replicas(self, link: str) -> dict[str, bool]:
        """Return whether each replica that has recently answered the local owner had recovered."""
        owner = self._plane.get_owner(link)
        return owner.writer.get_reachable_replicas() if owner else {}

    def has_reconciled_replicas(self, link: str) -> bool:
        """Return whether every replica has recovered, and holds no record that is not durable."""
        return self._get_owner(link).writer.has_reconciled_replicas()

    def get_restore_progress(self, link: str) -> RestoreProgress:
        return self._get_owner(link).publisher.restore

    def request_copies(self, link: str) -> None:
        """See `Owner.request_copies`."""
        self._get_owner(link).request_copies()
        self._rounds.request_round()

    def compare_replicas(self, link: str) -> None:
        """See `Owner.compare_replicas`."""
        self._get_owner(link).compare_replicas()
        self._rounds.request_round()

    async def write_state(
        self, link: str, key: str, value: bytes, *, may_wait: bool = False
    ) -> None:
        """Sync a `StateRecord` on a majority. After `UnavailableError` it may still commit.

        With `may_wait`, it waits for a batch, or for the link's next urgent write.
        """
        owner = self._get_owner(link)
        await self._run_request(link, partial(owner.write_state, key, value, may_wait=may_wait))

    async def write_records(
        self, link: str, records: list[Record], *, may_wait: bool = False
    ) -> None:
        """Sync `records` on a majority, as `write_state` does."""
        owner = self._get_owner(link)
        await self._run_request(link, partial(owner.write_records, records, may_wait=may_wait))

    async def write_spooled_records(self, link: str, records: list[Record]) -> None:
        """Like `write_records`, for records that an edge collector has verified."""
        self._get_owner(link).driver.discard_idle_predictor()
        await self.write_records(link, records)

    async def confirm_ownership(self, link: str) -> events.OwnedLink:
        """Return the link once its summary has everything acknowledged before this call."""
        owner = self._get_owner(link)
        await self._run_request(link, owner.confirm_ownership)
        return owner.publisher.owned

    async def refresh_statuses(self, links: Iterable[str], *, includes_sensors: bool) -> None:
        """Update the statuses of the local collectors of `links`, as far as they answer in time."""
        futures: list[asyncio.Future[bool]] = []
        for owned in map(self.owned_links.get, links):
            if owned and owned.collector and not owned.collector.remote.is_closed:
                futures.append(asyncio.get_running_loop().create_future())
                on_refresh = partial(_resolve_future, futures[-1], True)
                owned.collector.refresh_status(on_refresh, includes_sensors=includes_sensors)
        if futures:
            self._rounds.request_round()
            await asyncio.wait(futures, timeout=_STATUS_TIMEOUT_SECONDS)

    async def run(self) -> None:
        """Work until cancelled."""
        loop, queue_input = asyncio.get_running_loop(), self._rounds.queue_input

        def report_damage(link: str) -> None:
            loop.call_soon_threadsafe(queue_input, partial(self._plane.report_damage, link))

        self._context.store.add_damage_listener(report_damage)
        queue_input(self._apply_configuration)
        queue_input(self._advance_time)
        with closing(self._disk):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._change_committer.run())
                processes = WorkerProcesses(self.workers, self._launcher, tasks, queue_input)
                await self._rounds.run(partial(self._finish_round, processes))

    def _advance_time(self) -> None:
        """One step of the clock is queued at a time, so a backlog slows retries and timeouts."""
        self._plane.advance_time(time.monotonic())
        self._pacer.sample_load()
        delay_seconds = compute_period_delay(TIMER_INTERVAL_SECONDS)
        due_time = time.monotonic() + delay_seconds
        asyncio.get_running_loop().call_later(delay_seconds, self._handle_timer, due_time)

    def _handle_timer(self, due_time: float) -> None:
        self.load.record_probe(max(time.monotonic() - due_time, 0.0))
        self._rounds.queue_input(self._advance_time)

    async def _prepare_ownership(self, link: str) -> bool:
        self._rounds.request_round()
        return self._plane.prepare_ownership(link)

    def _apply_configuration(self) -> None:
        context = self._context
        self._plane.apply_configuration(
            context.configuration,
            context.owners,
            context.configuration_freshness,
        )

    def _receive_frame(self, peer: str, frame: bytes) -> None:
        if get_peer_kind(peer) is not PeerKind.NODE:
            self._rounds.queue_input(partial(self._plane.receive_gateway_frame, peer, frame))
            return
        apply_frame = partial(self._plane.receive_node_frame, peer, frame)
        if is_routine_frame(frame):
            self._rounds.defer_input(apply_frame)
        elif not is_bulk_frame(frame):
            self._rounds.queue_input(apply_frame)
        elif not self._rounds.queue_bulk_frame(apply_frame, len(frame)):
            self.counters["dropped_frames"] += 1

    def _finish_round(self, processes: WorkerProcesses) -> None:
        # The workers need not wait for the disk.
        processes.flush_output()
        self._pacer.update_hold()
        for operation in self._plane.start_disk_operations():
            self._disk.start_operation(operation, may_block=True)
        output = self._plane.drain_output()
        processes.flush_output()
        for peer, frame in output.frames:
            is_sent = self._context.transport.send_message(
                peer, CHANNEL, frame, is_bulk=is_bulk_frame(frame)
            )
            self.counters["sent_frames" if is_sent else "dropped_frames"] += 1
        for operation in output.disk_operations:
            self._disk.start_operation(operation, may_block=False)
        for event in output.events:
            if isinstance(event, ChangeReady):
                self._change_committer.report_change(event)
            elif isinstance(event, events.ResignationRequested) and event.reason == "overloaded":
                self._offers.offer_link(event.link)
            elif isinstance(event, events.ResignationRequested):
                _logger.warning("ownership_resigned", link=event.link, reason=event.reason)
                self._context.resigned_links.add(event.link)
            elif isinstance(event, events.CollectorFailed):
                self.failures.record_failure(event.link, event.failure)
            else:
                self._dispatch_event(event)

    def _dispatch_event(self, event: events.LinkEvent) -> None:
        if isinstance(event, events.OwnershipStarted):
            _logger.info("ownership_started", link=event.link, epoch=event.owned.epoch.number)
            self.owned_links[event.link] = event.owned
        elif isinstance(event, events.OwnershipEnded):
            _logger.info("ownership_ended", link=event.link)
            del self.owned_links[event.link]
            for future in self._requests.pop(event.link, ()):
                _resolve_future(future, False)
        for listener in self._listeners:
            listener(event)

    def _get_owner(self, link: str) -> Owner:
        owner = self._plane.get_owner(link)
        if owner is None:
            raise UnavailableError(f"{self._context.name} does not own link {link!r}")
        return owner

    async def _run_request(self, link: str, submit: Callable[[Callable[[], None]], None]) -> None:
        future: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        submit(partial(_resolve_future, future, True))
        self._rounds.request_round()
        requests = self._requests.setdefault(link, set())
        requests.add(future)
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                is_successful = await future
        except TimeoutError:
            raise UnavailableError(
                f"no majority of up-to-date replicas of link {link!r} answered "
                f"in {REQUEST_TIMEOUT_SECONDS:g} s"
            ) from None
        finally:
            requests.discard(future)
        if not is_successful:
            raise UnavailableError(f"{self._context.name} no longer owns link {link!r}")


def _resolve_future(future: asyncio.Future[bool], is_successful: bool) -> None:
    if not future.done():
        future.set_result(is_successful)
