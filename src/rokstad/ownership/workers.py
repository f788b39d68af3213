"""The node's side of its worker processes, without I/O.

A driver starts a process for the first frame of each worker id, runs a `CollectorHost` in it, and
passes back its frames and its exit.
"""

import itertools
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import msgspec

from rokstad.errors import DECODE_ERRORS
from rokstad.ownership import worker_messages as messages
from rokstad.replication.messages import Tick
from rokstad.replication.timers import BATCH_DELAY_SECONDS, Clock
from rokstad.storage.coverage import MIN_SECOND

# A process costs memory, and fills the caches anew in each second. So another one starts only when
# each has at least this many sensors.
_MIN_SENSORS_PER_WORKER = 4000
# Each wakeup finds the caches cold, which costs as much as a few ticks. So an idle worker's ticks
# wait for those of its other links: for `BATCH_DELAY_SECONDS`, and until there are this many.
_MAX_WAITING_TICKS = 32
# A link's next tick is expected between these times after its last one, by the steps of the clock.
_MIN_TICK_INTERVAL_SECONDS, _MAX_TICK_INTERVAL_SECONDS = 0.75, 1.25
# A request without a callback waits this long for one that wakes the worker anyway.
_MAX_DEFERRAL_SECONDS = 2.0
# A worker with this many unsent requests gets no further one that it can do without.
_MAX_UNSENT_REQUESTS = 4096
# A worker that has many short requests answers some of them within this time.
_BLOCKED_SECONDS = 1.0


class QueuedTick(NamedTuple):
    """A round takes its ticks by rising `rank`. One that starts after `deadline` gets no beacon."""

    tick: Tick
    deadline: float
    rank: tuple[int, ...]
    # Whether it may wait for the ticks of other links.
    may_wait: bool


@dataclass(eq=False)
class RemoteObject:
    """A collector or predictor in a worker. Once `is_closed`, it gets no callback."""

    worker: "Worker"
    id: int
    # Its share of the worker's load.
    sensor_count: int
    # The longest time that one of its requests may take.
    timeout_seconds: float
    on_failure: Callable[[messages.Failure], None]
    # Whether it was released, has failed, or was lost with its worker.
    is_closed: bool = False
    # See `LinkTick`.
    confirmed_second: int = MIN_SECOND
    # When its last tick was submitted.
    tick_time: float = -math.inf

    def submit_request(
        self, request: messages.Request, on_result: Callable[[Any], None] | None = None
    ) -> None:
        """Queue a copy of `request`."""
        if not self.is_closed:
            self.worker.submit_request(self, request, on_result)

    def submit_tick(
        self, queued: QueuedTick, on_result: Callable[[messages.TickResult], None]
    ) -> None:
        """Queue a collector's tick. Its previous one must have had its result."""
        if not self.is_closed:
            self.worker.submit_tick(self, queued, on_result)

    def confirm_ticks(self, second: int) -> None:
        """Note that the records of a collector's ticks up to `second` are durable."""
        self.confirmed_second = second

    def close(self) -> None:
        """Delete the object in its worker."""
        self.submit_request(messages.Release())
        self.is_closed = True
        self.worker.objects.pop(self.id, None)


class _PendingRequest(NamedTuple):
    target: RemoteObject
    on_result: Callable[[Any], None] | None
    submit_time: float


@dataclass(eq=False)
class Worker:
    """One process. An exclusive one has a single link, which has stopped a worker before."""

    id: int
    is_exclusive: bool
    _clock: Clock
    objects: dict[int, RemoteObject] = field(default_factory=dict)
    # Whether the driver was told to kill the process.
    is_stopping: bool = False
    # The next round, and the time at which any part of it is due.
    _requests: list[tuple[_PendingRequest, msgspec.Raw]] = field(default_factory=list)
    _ticks: list[tuple[_PendingRequest, QueuedTick]] = field(default_factory=list)
    send_deadline: float = math.inf
    # The requests and ticks of the current round that have no result yet.
    _pending: deque[_PendingRequest] = field(default_factory=deque)
    # The time of the latest frame to or from the worker.
    contact_time: float = 0.0

    @property
    def sensor_count(self) -> int:
        """The worker's load."""
        return sum(each.sensor_count for each in self.objects.values())

    @property
    def is_busy(self) -> bool:
        """Whether a round is in progress."""
        return bool(self._pending)

    @property
    def is_congested(self) -> bool:
        """Whether optional requests must be dropped, so that the queue stays bounded."""
        return len(self._requests) >= _MAX_UNSENT_REQUESTS

    @property
    def is_overdue(self) -> bool:
        """Whether it has been silent for longer than any pending request may take."""
        seconds, pending = self._clock.now - self.contact_time, self._pending
        return bool(pending) and all(seconds > each.target.timeout_seconds for each in pending)

    def get_delay(self) -> float:
        """Return the age, in seconds, of the oldest request for whose result a caller waits."""
        times = [each.submit_time for each in self._pending if each.on_result]
        return self._clock.now - min(times) if times else 0.0

    def submit_request(
        self,
        target: RemoteObject,
        request: messages.Request,
        on_result: Callable[[Any], None] | None,
    ) -> None:
        now, encoded = self._clock.now, msgspec.Raw(messages.ENCODER.encode((target.id, request)))
        self._requests.append((_PendingRequest(target, on_result, now), encoded))
        deadline = now if on_result else now + _MAX_DEFERRAL_SECONDS
        self.send_deadline = min(self.send_deadline, deadline)

    def submit_tick(
        self,
        target: RemoteObject,
        queued: QueuedTick,
        on_result: Callable[[messages.TickResult], None],
    ) -> None:
        now = target.tick_time = self._clock.now
        self._ticks.append((_PendingRequest(target, on_result, now), queued))
        may_wait = queued.may_wait and not self._pending and len(self._ticks) < _MAX_WAITING_TICKS
        deadline = now + BATCH_DELAY_SECONDS if may_wait and self._expects_tick() else now
        self.send_deadline = min(self.send_deadline, deadline)

    def _expects_tick(self) -> bool:
        """Return whether a link that runs in real time has yet to submit this second's tick."""
        now = self._clock.now
        return any(
            _MIN_TICK_INTERVAL_SECONDS < now - each.tick_time < _MAX_TICK_INTERVAL_SECONDS
            for each in self.objects.values()
        )

    def drain_frame(self) -> bytes | None:
        """Return the next round if the worker is idle."""
        if self._pending or self.is_stopping:
            return None
        requests, ticks = [], []
        for pending, request in self._requests:
            self._pending.append(pending)
            requests.append(request)
        self._ticks.sort(key=lambda each: each[1].rank)
        for (target, on_result, submit_time), (tick, deadline, _, _) in self._ticks:
            if not target.is_closed:
                # The wait for other ticks is no sign of an overload.
                due_time = max(submit_time, self.send_deadline)
                self._pending.append(_PendingRequest(target, on_result, due_time))
                seconds = deadline - self._clock.now
                ticks.append(messages.LinkTick(target.id, tick, seconds, target.confirmed_second))
        self._requests, self._ticks = [], []
        self.send_deadline, self.contact_time = math.inf, self._clock.now
        return messages.ENCODER.encode((requests, ticks))

    def receive_frame(self, frame: bytes) -> None:
        self.contact_time = self._clock.now
        for encoded in messages.ANSWER_DECODER.decode(frame):
            target, on_result, _ = self._pending.popleft()
            if target.is_closed:
                continue
            try:
                result = messages.RESULT_DECODER.decode(encoded)
            except DECODE_ERRORS as error:
                result = messages.Failure("returned a malformed result", str(error))
            if type(result) is messages.Failure:
                target.close()
                target.on_failure(result)
            elif on_result:
                on_result(result)


class WorkerPool:
    """Has up to `max_shared_count` shared workers, and stops those that are unused or blocked."""

    def __init__(self, clock: Clock, max_shared_count: int) -> None:
        self._clock = clock
        self._max_shared_count = max_shared_count
        self._ids = itertools.count(1)
        self._stopped_ids: list[int] = []
        self.workers: dict[int, Worker] = {}
        # The number of frames that workers have sent.
        self.answer_count = 0
        # The shared workers with a round in progress. Each step of the clock asks for them.
        self._busy_workers: dict[int, Worker] = {}

    @property
    def is_busy(self) -> bool:
        """Whether any shared worker is busy."""
        return bool(self._busy_workers)

    def get_delay(self, max_silent_seconds: float = math.inf) -> float:
        """Return the largest `Worker.get_delay` of the shared workers that are not that silent."""
        delay_seconds = 0.0
        for worker in self._busy_workers.values():
            if self._clock.now - worker.contact_time < max_silent_seconds:
                delay_seconds = max(delay_seconds, worker.get_delay())
        return delay_seconds

    def get_queueing_delay(self) -> float:
        """Like `get_delay`, without a worker that one long request blocks, which is no overload."""
        return self.get_delay(_BLOCKED_SECONDS)

    def choose_worker(self, *, is_exclusive: bool) -> Worker:
        """Return the worker for a new predictor and its collectors."""
        workers = self.workers.values()
        shared = [each for each in workers if not (each.is_exclusive or each.is_stopping)]
        if shared and not is_exclusive:
            worker = min(shared, key=lambda each: each.sensor_count)
            is_pool_full = len(shared) >= self._max_shared_count
            if is_pool_full or worker.sensor_count < _MIN_SENSORS_PER_WORKER:
                return worker
        worker = Worker(next(self._ids), is_exclusive, self._clock)
        self.workers[worker.id] = worker
        return worker

    def create_object(
        self,
        worker: Worker,
        on_failure: Callable[[messages.Failure], None],
        *,
        sensor_count: int,
        timeout_seconds: float,
    ) -> RemoteObject:
        """Return a new handle. Its first request must create the object."""
        remote = RemoteObject(worker, next(self._ids), sensor_count, timeout_seconds, on_failure)
        worker.objects[remote.id] = remote
        return remote

    def advance_time(self) -> None:
        for worker in self.workers.values():
            if not worker.is_stopping and (not worker.objects or worker.is_overdue):
                worker.is_stopping = True
                self._stopped_ids.append(worker.id)
                self._busy_workers.pop(worker.id, None)

    def drain_frames(self) -> list[tuple[int, bytes]]:
        """Return the (worker id, frame) pairs to send."""
        frames = []
        for worker in self.workers.values():
            if self._clock.now >= worker.send_deadline and (frame := worker.drain_frame()):
                frames.append((worker.id, frame))
                if worker.is_busy and not worker.is_exclusive:
                    self._busy_workers[worker.id] = worker
        return frames

    def drain_stopped_ids(self) -> list[int]:
        """Return the workers to kill. Each needs `handle_exit`, even if it has had no frame."""
        stopped_ids, self._stopped_ids = self._stopped_ids, []
        return stopped_ids

    def receive_frame(self, worker_id: int, frame: bytes) -> None:
        self.answer_count += 1
        if worker := self.workers.get(worker_id):
            worker.receive_frame(frame)
            if not worker.is_busy:
                self._busy_workers.pop(worker_id, None)

    def handle_exit(self, worker_id: int, object_id: int) -> None:
        """Close a worker's objects. It exited during a request to `object_id`, or idle if 0."""
        self._busy_workers.pop(worker_id, None)
        worker = self.workers.pop(worker_id, None)
        if worker is None:
            return
        for remote in worker.objects.values():
            remote.is_closed = True
        if failed := worker.objects.get(object_id):
            cause = "crashed its worker process"
            if worker.is_stopping:
                cause = f"blocked its worker process for {failed.timeout_seconds:g} s"
            failed.on_failure(messages.Failure(cause, is_fatal=True))
        else:
            for remote in list(worker.objects.values()):
                remote.on_failure(
                    messages.Failure("lost its worker process", is_attributable=False)
                )
