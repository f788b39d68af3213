"""Virtual time, and processes that can be paused and killed."""

import heapq
import itertools
import random
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from rokstad.replication.timers import TIMER_INTERVAL_SECONDS

Action = Callable[[], object]


class Scheduler:
    """Runs actions in the order of their times. All randomness of a run comes from `rng`."""

    def __init__(self, seed: int) -> None:
        self.now = 0.0
        self.rng = random.Random(seed)
        self._queue: list[tuple[float, int, Action]] = []
        self._sequence = itertools.count()

    def call_later(self, delay_seconds: float, action: Action) -> None:
        heapq.heappush(self._queue, (self.now + delay_seconds, next(self._sequence), action))

    def run_until(self, condition: Callable[[], object], timeout_seconds: float) -> bool:
        """Return whether `condition`, which is tested after every action, became true in time."""
        deadline = self.now + timeout_seconds
        while not condition():
            if not self._queue or self._queue[0][0] > deadline:
                self.now = deadline
                return False
            self.now, _, action = heapq.heappop(self._queue)
            action()
        return True

    def create_rng(self) -> random.Random:
        return random.Random(self.rng.getrandbits(64))


@dataclass(frozen=True)
class CpuCosts:
    """The time for which a process is busy with an input, and with each byte of a frame."""

    input_seconds: float
    byte_seconds: float


class Process(ABC):
    """The driver of a state machine. A paused process buffers its inputs, as a socket does.

    With `cpu_costs`, inputs wait until the earlier ones are paid for, and bulk ones wait for all
    others. As in a node, the timer has one step in the queue at a time.
    """

    def __init__(self, name: str, scheduler: Scheduler) -> None:
        self.name = name
        self.scheduler = scheduler
        self.is_running = self.is_paused = False
        self.clock_offset = 0.0
        self.cpu_costs: CpuCosts | None = None
        self.busy_seconds = 0.0
        self._backlog: list[Action] = []
        # The inputs that wait for the CPU, by whether they are bulk.
        self._queues: dict[bool, deque[Action]] = {False: deque(), True: deque()}
        self._is_busy = False
        scheduler.call_later(scheduler.rng.random() * TIMER_INTERVAL_SECONDS, self._run_timer)

    @abstractmethod
    def receive_frame(self, sender: str, frame: bytes) -> None: ...

    @abstractmethod
    def advance_time(self, now: float) -> None: ...

    @abstractmethod
    def flush_output(self) -> None: ...

    @property
    def queued_input_count(self) -> int:
        return len(self._backlog) + sum(map(len, self._queues.values()))

    def apply_input(self, action: Action, *, is_bulk: bool = False) -> None:
        if self.is_paused:
            self._backlog.append(action)
        elif self.is_running and self.cpu_costs:
            self._queues[is_bulk].append(action)
            if not self._is_busy:
                self._run_queued_input()
        elif self.is_running:
            action()
            self.flush_output()

    def charge_frame(self, frame: bytes) -> None:
        """Add the cost of a frame that the current input receives or sends."""
        if self.cpu_costs:
            self.busy_seconds += len(frame) * self.cpu_costs.byte_seconds

    def kill_process(self) -> None:
        self.is_running = self.is_paused = False
        self._backlog = []
        for queue in self._queues.values():
            queue.clear()

    def pause_process(self) -> None:
        self.is_paused = self.is_running

    def resume_process(self) -> None:
        backlog, self._backlog, self.is_paused = self._backlog, [], False
        for action in backlog:
            self.apply_input(action)

    def _run_queued_input(self) -> None:
        queue = self._queues[False] or self._queues[True]
        self._is_busy = bool(queue)
        if queue:
            start_seconds = self.busy_seconds
            queue.popleft()()
            self.flush_output()
            self.busy_seconds += self.cpu_costs.input_seconds if self.cpu_costs else 0.0
            self.scheduler.call_later(self.busy_seconds - start_seconds, self._run_queued_input)

    def _run_timer(self) -> None:
        self.scheduler.call_later(TIMER_INTERVAL_SECONDS, self._run_timer)
        if not (self.is_paused or self._step_clock in self._queues[False]):
            self.apply_input(self._step_clock)

    def _step_clock(self) -> None:
        self.advance_time(self.scheduler.now + self.clock_offset)
