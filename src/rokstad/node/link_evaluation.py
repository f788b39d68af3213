"""What the alarm and drift workers share: the queue, catch-up, checkpoint and failure handling."""

import asyncio
import math
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence
from functools import cached_property
from itertools import islice
from typing import Generic, TypeVar

import structlog

from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.net.outbound import compute_retry_delay
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.events import (
    LinkEvent,
    OwnedLink,
    OwnershipEnded,
    OwnershipStarted,
    SensorsEdited,
)
from rokstad.ownership.link_tasks import (
    LinkTasks,
    require_ownership,
    wait_for_current_configuration,
    wait_for_current_state,
)
from rokstad.processes import wait_for_event
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block, NewestReading, Record, SymbolRecord
from rokstad.series.reads import SeriesStore
from rokstad.series.register import get_installed_range, has_bounds
from rokstad.series.stored import find_series_coverage
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND, Coverage, SensorRange

# The period of a worker's steps, unless its queue or a request asks for one earlier.
_TICK_SECONDS = 2.0
# This many queued records cause a step, as in a replay at a high speed.
DEFAULT_WAKEUP_COUNT = 300
# Further records are not queued, and are read from the store instead.
_MAX_QUEUED_RECORDS = 20_000
# The stored readings that one step reads.
_MAX_CATCH_UP_READINGS = 200_000
# The ranges of those readings. Evaluating one takes about 10 µs of the event loop.
_MAX_CATCH_UP_RANGES = 4096
# The least time between two log lines about delayed evaluations.
_DELAY_LOG_SECONDS = 60.0

_logger = structlog.get_logger()


class _DelayLog:
    """Logs the delays of all links together, because one lost site can delay hundreds at once."""

    def __init__(self) -> None:
        self._links: set[str] = set()
        self._next_time = -math.inf

    def add_delay(self, link: str, error: Exception) -> None:
        self._links.add(link)
        if (now := time.monotonic()) >= self._next_time:
            count, self._links = len(self._links), set()
            _logger.warning("evaluation_delayed", link=link, link_count=count, error=str(error))
            self._next_time = now + _DELAY_LOG_SECONDS


_delay_log = _DelayLog()


class ReadingFeed:
    """The committed readings of a link: from a queue, or from the store if that missed any.

    It omits the readings that the register excludes from their sensor's series.
    """

    def __init__(self, context: NodeContext, owned: OwnedLink) -> None:
        self._context, self._owned = context, owned
        self._records: list[SymbolRecord] = []
        # Whether the summary may have readings that are neither evaluated nor queued.
        self.is_behind = True
        self.wakeup, self.wakeup_count = asyncio.Event(), DEFAULT_WAKEUP_COUNT

    @cached_property
    def _installation_starts(self) -> dict[int, int]:
        sensors = filter(has_bounds, self._owned.sensors)
        return {sensor.address: get_installed_range(sensor)[0] for sensor in sensors}

    @property
    def store(self) -> SeriesStore:
        return SeriesStore(self._context.store, self._owned.link, self._owned.view)

    def get_series_end(self, address: int) -> int:
        """Return the second from which `address` supplies no reading, or MAX_SECOND."""
        # Like the rules, this inventory can be newer than that of the epoch.
        sensors = self._context.configuration.links[self._owned.link]
        return get_installed_range(sensors[address])[1] if address < len(sensors) else MAX_SECOND

    def list_newest_readings(self) -> list[NewestReading]:
        """Return the stored readings that have arrived ahead of their blocks."""
        readings = self._owned.summary.newest.values()
        return [each for each in readings if each.end <= self.get_series_end(each.stream_id)]

    def add_records(self, records: Sequence[Record]) -> None:
        """Queue the `records` of a `RecordsCommitted`."""
        if records and len(self._records) < _MAX_QUEUED_RECORDS:
            self._records += [
                each
                for each in records
                if isinstance(each, SymbolRecord)
                and each.end > self._installation_starts.get(each.stream_id, MIN_SECOND)
            ]
        else:
            self.is_behind = True
        if len(self._records) + (not records) >= self.wakeup_count:
            self.wakeup.set()

    def take_records(self) -> list[SymbolRecord]:
        """Empty the queue. If it may have missed any, the newest readings are included."""
        queued, self._records = self._records, []
        records: list[SymbolRecord] = []
        for record in queued:
            if record.end <= (end := self.get_series_end(record.stream_id)):
                records.append(record)
            elif record.start < end:
                self.is_behind = True  # The store supplies the part before `end`.
        return [*records, *self.list_newest_readings()] if self.is_behind else records

    async def read_missed_blocks(
        self, find_missing: Callable[[Coverage], Iterable[SensorRange]]
    ) -> tuple[list[Block], bool]:
        """Return a batch of the ranges that `find_missing` yields, and if more are ready."""
        if not self.is_behind:
            return [], False
        self.is_behind = False
        sensors = self._context.configuration.links[self._owned.link]
        covered = find_series_coverage(sensors, self._owned.summary)
        ranges = list(islice(find_missing(covered), _MAX_CATCH_UP_RANGES))
        blocks = await self.read_blocks(ranges, _MAX_CATCH_UP_READINGS)
        is_partial = sum(block.end - block.start for block in blocks) < _count_readings(ranges)
        is_partial |= len(ranges) == _MAX_CATCH_UP_RANGES
        self.is_behind |= is_partial
        if has_more := is_partial and bool(blocks):
            self.wakeup.set()
        return blocks, has_more

    async def read_blocks(
        self, ranges: Iterable[SensorRange], max_readings: int | None = None
    ) -> list[Block]:
        """Return the stored part of `ranges`, or at most `max_readings` of it."""
        ranges = [
            (address, start, clipped_end)
            for address, start, end in ranges
            if start < (clipped_end := min(end, self.get_series_end(address)))
        ]
        if not ranges:
            return []
        count = max_readings or _count_readings(ranges)
        return await asyncio.to_thread(self.store.read_blocks, ranges, count)


class Checkpoint:
    """A worker's state record. Hold `lock` from encoding a value until its result is published."""

    def __init__(self, data_plane: DataPlaneService, owned: OwnedLink, key: str) -> None:
        self.lock = asyncio.Lock()
        self._data_plane, self._owned, self._key = data_plane, owned, key
        # None while the replicated value is unknown.
        self._value: bytes | None = None

    async def write_value(self, value: bytes, *, may_wait: bool = False) -> None:
        """Sync `value` on a majority, unless it is there. See `DataPlaneService.write_state`."""
        if value != self._value:
            self._value = None
            require_ownership(self._data_plane, self._owned)
            await self._data_plane.write_state(
                self._owned.link, self._key, value, may_wait=may_wait
            )
            self._value = value


class LinkEvaluator(ABC):
    """Evaluates one link during one ownership.

    Every owner evaluates the same readings, so an exception must not stop the node. It sets
    `failure` and reloads the checkpoint. Evaluation then pauses, while results are still served.
    """

    def __init__(
        self, context: NodeContext, data_plane: DataPlaneService, owned: OwnedLink, key: str
    ) -> None:
        self.owned, self.feed = owned, ReadingFeed(context, owned)
        self.is_loaded = False
        # The last exception, until an evaluation has caught up with the stored readings.
        self.failure: str | None = None
        self._context, self._checkpoint = context, Checkpoint(data_plane, owned, key)
        self._failure_count = 0

    async def run(self) -> None:
        """Evaluate and commit until cancelled."""
        await wait_for_current_configuration(self._context)
        while True:
            try:
                async with asyncio.TaskGroup() as group:
                    if self.failure is None:
                        self._prepare_link()
                    await wait_for_current_state(self._context, self.owned)
                    await self._run_steps(group)
            except ExceptionGroup as errors:
                _logger.exception("evaluation_failed", link=self.owned.link)
                self.failure = repr(errors.exceptions[0])[:200]
                self._failure_count += 1
            await asyncio.sleep(compute_retry_delay(1))

    def _prepare_link(self) -> None:  # noqa: B027
        """Do what needs only a current configuration."""

    @abstractmethod
    def _load_state(self, group: asyncio.TaskGroup) -> None:
        """Replace all state by that of the summary, and start any tasks in `group`."""

    def _discard_state(self) -> None:
        """Stop serving and committing a state that an exception may have left inconsistent."""
        self.is_loaded = False

    @abstractmethod
    async def _evaluate_readings(self) -> bool:
        """Evaluate a batch from `feed`, and return whether no further batch is ready."""

    @abstractmethod
    async def _commit_results(self) -> None:
        """Write the checkpoint if that is due."""

    def _get_sensors(self) -> Sequence[SensorInfo]:
        return self._context.configuration.links[self.owned.link]

    async def _run_steps(self, group: asyncio.TaskGroup) -> None:
        async with self._checkpoint.lock:
            self._load_state(group)
        self.is_loaded = self.feed.is_behind = True
        delay = compute_retry_delay(self._failure_count) if self._failure_count else 0.0
        resume_time = time.monotonic() + delay
        try:
            while True:
                try:
                    if time.monotonic() >= resume_time and await self._evaluate_readings():
                        self.failure, self._failure_count = None, 0
                    await self._commit_results()
                except UnavailableError as error:
                    _delay_log.add_delay(self.owned.link, error)
                    self.feed.is_behind = True
                await wait_for_event(self.feed.wakeup, _TICK_SECONDS)
        finally:
            self._discard_state()


_Evaluator = TypeVar("_Evaluator", bound=LinkEvaluator)


class LinkEvaluators(Generic[_Evaluator]):
    """Runs a worker from `create_worker` for each link that this node owns."""

    def __init__(
        self,
        context: NodeContext,
        data_plane: DataPlaneService,
        create_worker: Callable[[OwnedLink], _Evaluator],
    ) -> None:
        self.workers: dict[str, _Evaluator] = {}
        self._context, self._data_plane, self._create_worker = context, data_plane, create_worker
        self._tasks = LinkTasks(data_plane, lambda owned: self.workers[owned.link].run())
        data_plane.add_listener(self._handle_event)

    async def run(self) -> None:
        """Run the workers until cancelled."""
        await self._tasks.run()

    def find_current_workers(self, links: Iterable[str]) -> dict[str, _Evaluator]:
        """Return the loaded workers among `links`, except those that may have been replaced."""
        placements = self._context.configuration.placements
        return {
            link: worker
            for link in links
            if (worker := self.workers.get(link))
            and worker.is_loaded
            and placements[link].is_quorum(self._data_plane.get_reachable_replicas(link))
        }

    def describe_failure(self, subject: str, links: Iterable[str] | None = None) -> str | None:
        """Return why the `subject` of one of `links`, or of any link, is not evaluated."""
        for link in self.workers if links is None else links:
            if (worker := self.workers.get(link)) and worker.failure:
                return f"cannot evaluate the {subject} of link {link!r}: {worker.failure}"
        return None

    def _handle_event(self, event: LinkEvent) -> None:
        if isinstance(event, OwnershipStarted):
            self.workers[event.link] = self._create_worker(event.owned)
        elif isinstance(event, OwnershipEnded):
            self.workers.pop(event.link, None)
        elif worker := self.workers.get(event.link):
            if isinstance(event, SensorsEdited):
                worker.feed.wakeup.set()
            else:
                worker.feed.add_records(event.records)


def _count_readings(ranges: Iterable[SensorRange]) -> int:
    return sum(end - start for _, start, end in ranges)
