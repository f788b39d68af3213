"""Decides where and when a planned read runs.

Small reads have their own threads. Large ones queue for theirs, and one that has to wait goes to
an idle replica. That is consistent because the owner's plan names the majority-durable seconds,
whose symbols never change: a replica returns exactly those, or fails.
"""

import asyncio
import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

from rokstad.context.node_context import NodeContext
from rokstad.delivery.reader import PlannedRead, read_page
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.remote_reads import send_read
from rokstad.delivery.serving.workers import WorkerPool
from rokstad.errors import UnavailableError
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.steps import Steps
from rokstad.storage.identities import list_identities

# The number of large reads that run at once. More would mostly wait for the GIL.
MAX_RUNNING_READS = 3
# About a round trip between sites. A shorter wait for a thread costs less than another replica.
_SHARING_DELAY_SECONDS = 0.05
# The interval at which a read on another replica checks that this is still reachable.
_REACHABILITY_INTERVAL_SECONDS = 0.25


@dataclass
class _Progress:
    step_count: int = 0
    is_queued: bool = False
    polled_at: float = field(default_factory=time.monotonic)

    def count_step(self) -> None:
        """Raise UnavailableError if the sender has given up, so that its retry adds no work."""
        self.step_count += 1
        if time.monotonic() - self.polled_at > calls.FAILOVER_TIMEOUT_SECONDS:
            raise UnavailableError("the sender of the read has stopped asking for its progress")


class ReadScheduler:
    """Runs the reads that this node has planned as an owner, and those that owners share."""

    def __init__(
        self,
        context: NodeContext,
        data_plane: DataPlaneService,
        small_workers: WorkerPool,
        large_workers: WorkerPool,
    ) -> None:
        self._context, self._data_plane = context, data_plane
        self._small_workers, self._large_workers = small_workers, large_workers
        # A large read that has begun holds several megabytes, so the others wait in order.
        self._large_slots = asyncio.Semaphore(MAX_RUNNING_READS)
        self._large_step_count = 0
        self._progress_by_id: dict[int, _Progress] = {}
        calls.PLANNED_READ.register_handler(context.transport, self._answer_shared_read)
        calls.READ_PROGRESS.register_handler(context.transport, self._answer_progress)

    async def execute_read(self, read: PlannedRead, *, is_large: bool) -> bytes:
        """Return the result of `read_page` on this node or on another replica."""
        steps = read_page(self._context.store, read)
        return await self.execute_steps(read.read_id, steps, is_large=is_large, shared_read=read)

    async def execute_steps(
        self,
        read_id: int,
        steps: Steps[bytes],
        *,
        is_large: bool,
        shared_read: PlannedRead | None = None,
    ) -> bytes:
        """Return the result of `steps`, or that of the equal `shared_read` on another replica."""
        with self._track_progress(read_id) as progress:
            if not is_large:
                return await self._small_workers.run_steps(steps, progress.count_step)
            if not await self._acquire_slot(_SHARING_DELAY_SECONDS):
                with suppress(UnavailableError):
                    if shared_read:
                        return await self._share_read(shared_read, progress.count_step)
                progress.is_queued = True
                await self._large_slots.acquire()
                progress.is_queued = False
            return await self._run_in_slot(steps, progress)

    async def _answer_shared_read(self, read: PlannedRead) -> bytes:
        if self._large_slots.locked():
            raise UnavailableError("all its threads for large queries are in use")
        self._require_identities(read)
        with self._track_progress(read.read_id) as progress:
            await self._large_slots.acquire()
            reply = await self._run_in_slot(read_page(self._context.store, read), progress)
        self._require_identities(read)
        return reply

    async def _answer_progress(self, read_id: int) -> int:
        """A queued read advances whenever those before it do."""
        if (progress := self._progress_by_id.get(read_id)) is None:
            raise UnavailableError(f"no running read has {read_id=}")
        progress.polled_at = time.monotonic()
        return -self._large_step_count if progress.is_queued else progress.step_count

    async def _acquire_slot(self, timeout_seconds: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                return await self._large_slots.acquire()
        return False

    async def _run_in_slot(self, steps: Steps[bytes], progress: _Progress) -> bytes:
        def note_progress() -> None:
            progress.count_step()
            self._large_step_count += 1

        try:
            note_progress()
            return await self._large_workers.run_steps(steps, note_progress)
        finally:
            self._large_slots.release()

    async def _share_read(self, read: PlannedRead, note_progress: Callable[[], None]) -> bytes:
        """Return the reply of a random other replica, or raise UnavailableError."""
        context, get_replicas = self._context, self._data_plane.get_reachable_replicas
        if not (nodes := sorted(set(get_replicas(read.link)) - {context.name})):
            raise UnavailableError("no other replica is reachable")
        node = random.choice(nodes)
        task = asyncio.create_task(
            send_read(context, node, calls.PLANNED_READ, read, note_progress)
        )
        try:
            while not task.done():
                if node not in get_replicas(read.link):
                    raise UnavailableError(f"{node} is no longer reachable")
                await asyncio.wait([task], timeout=_REACHABILITY_INTERVAL_SECONDS)
            return task.result()
        finally:
            calls.discard_tasks([task])

    def _require_identities(self, read: PlannedRead) -> None:
        """After a restore, an address of this store may denote another installation."""
        identities = self._context.store.identities.links.get(read.link, ())
        for sensor in (plan.sensor for plan in read.plans):
            if identities[sensor.address : sensor.address + 1] != list_identities([sensor]):
                raise UnavailableError(f"address {sensor.address} is not {sensor.sensor_id!r} here")

    @contextmanager
    def _track_progress(self, read_id: int) -> Iterator[_Progress]:
        self._progress_by_id[read_id] = progress = _Progress()
        try:
            yield progress
        finally:
            self._progress_by_id.pop(read_id, None)
