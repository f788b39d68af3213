"""Virtual time, and processes that can be paused and killed."""

import heapq
import itertools
import random
from abc import ABC, abstractmethod
from collections.abc import Callable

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


class Process(ABC):
    """The driver of a state machine. A paused process buffers its inputs, as a socket does."""

    def __init__(self, name: str, scheduler: Scheduler) -> None:
        self.name = name
        self.scheduler = scheduler
        self.is_running = self.is_paused = False
        self.clock_offset = 0.0
        self._backlog: list[Action] = []
        scheduler.call_later(scheduler.rng.random() * TIMER_INTERVAL_SECONDS, self._run_timer)

    @abstractmethod
    def receive_frame(self, sender: str, frame: bytes) -> None: ...

    @abstractmethod
    def advance_time(self, now: float) -> None: ...

    @abstractmethod
    def flush_output(self) -> None: ...

    def apply_input(self, action: Action) -> None:
        if self.is_paused:
            self._backlog.append(action)
        elif self.is_running:
            action()
            self.flush_output()

    def kill_process(self) -> None:
        self.is_running = self.is_paused = False
        self._backlog = []

    def pause_process(self) -> None:
        self.is_paused = self.is_running

    def resume_process(self) -> None:
        backlog, self._backlog, self.is_paused = self._backlog, [], False
        for action in backlog:
            self.apply_input(action)

    def _run_timer(self) -> None:
        self.scheduler.call_later(TIMER_INTERVAL_SECONDS, self._run_timer)
        if self.is_running and not self.is_paused:
            self.advance_time(self.scheduler.now + self.clock_offset)
            self.flush_output()
