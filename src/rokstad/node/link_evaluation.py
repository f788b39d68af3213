"""What the alarm and drift workers share: their steps, checkpoint and failure handling."""

import asyncio
import math
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from typing import ClassVar, Generic, TypeVar

import structlog

from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.net.outbound import compute_retry_delay
from rokstad.node.reading_feed import ReadingFeed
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
from rokstad.processes import run_concurrently, wait_for_period
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Record

# The period at which the workers are asked whether they need a step.
_TICK_SECONDS = 2.0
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


class Checkpoint:
    """A worker's state record. Hold `lock` from encoding a value until its result is published."""

    def __init__(self, data_plane: DataPlaneService, owned: OwnedLink, key: str) -> None:
        self.lock = asyncio.Lock()
        self._data_plane, self._owned, self._key = data_plane, owned, key
        self._value: bytes | None = None

    @property
    def value(self) -> bytes | None:
        """The value that this owner has written, or None while the replicated one is unknown."""
        return self._value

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

    # Every link has a step when link time passes a multiple of this, or else a tick later. Python
    # is several times faster for the second link in a row than for the first.
    step_seconds: ClassVar[int]

    def __init__(
        self, context: NodeContext, data_plane: DataPlaneService, owned: OwnedLink, key: str
    ) -> None:
        self.owned, self.feed = owned, ReadingFeed(context, owned)
        self.is_loaded = False
        # The last exception, until an evaluation has caught up with the stored readings.
        self.failure: str | None = None
        self._context, self._checkpoint = context, Checkpoint(data_plane, owned, key)
        self._failure_count, self._is_waiting = 0, False
        # The period of link time in which the last step began, and when the next is due at last.
        self._step_period, self._step_deadline, self._is_new_period = 0, 0.0, True

    @property
    def is_idle(self) -> bool:
        """Whether the last step has ended, and no further one is requested."""
        return self._is_waiting and not self.feed.wakeup.is_set()

    def add_records(self, records: Sequence[Record]) -> None:
        """Queue the `records` of a `RecordsCommitted` for the next step."""
        self.feed.add_records(records)

    def needs_step(self) -> bool:
        """Return whether this idle worker has anything to do."""
        return (
            self.feed.is_behind
            or self.failure is not None
            or self._get_period() != self._step_period
            or time.monotonic() >= self._step_deadline
        )

    async def run(self) -> None:
        """Evaluate and commit until cancelled."""
        await wait_for_current_configuration(self._context)
        while True:
            try:
                async with asyncio.TaskGroup() as group:
                    if self.failure is None:
                        await self._prepare_link()
                    await wait_for_current_state(self._context, self.owned)
                    await self._run_steps(group)
            except ExceptionGroup as errors:
                _logger.exception("evaluation_failed", link=self.owned.link)
                self.failure = repr(errors.exceptions[0])[:200]
                self._failure_count += 1
            await asyncio.sleep(compute_retry_delay(1))

    async def _prepare_link(self) -> None:  # noqa: B027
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

    def _get_period(self) -> int:
        return (self.owned.second or 0) // self.step_seconds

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
                self._is_new_period = self._get_period() != self._step_period
                self._step_period = self._get_period()
                self._step_deadline = time.monotonic() + self.step_seconds + _TICK_SECONDS
                try:
                    if time.monotonic() >= resume_time and await self._evaluate_readings():
                        self.failure, self._failure_count = None, 0
                    await self._commit_results()
                except UnavailableError as error:
                    _delay_log.add_delay(self.owned.link, error)
                    self.feed.is_behind = True
                self._is_waiting = True
                await self.feed.wakeup.wait()
                self.feed.wakeup.clear()
                self._is_waiting = False
        finally:
            self._is_waiting = False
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
        await run_concurrently(self._tasks.run(), self._request_steps())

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

    async def _request_steps(self) -> None:
        while True:
            await wait_for_period(_TICK_SECONDS)
            for worker in [each for each in self.workers.values() if each.is_idle]:
                needs_step = True
                # The step then meets the same exception, and reports it.
                with suppress(Exception):
                    needs_step = worker.is_idle and worker.needs_step()
                if needs_step:
                    worker.feed.wakeup.set()
                    await asyncio.sleep(0)  # Other work proceeds between two links.

    def _handle_event(self, event: LinkEvent) -> None:
        if isinstance(event, OwnershipStarted):
            self.workers[event.link] = self._create_worker(event.owned)
        elif isinstance(event, OwnershipEnded):
            self.workers.pop(event.link, None)
        elif worker := self.workers.get(event.link):
            if isinstance(event, SensorsEdited):
                worker.feed.wakeup.set()
            else:
                worker.add_records(event.records)
