"""A network that delays, reorders, duplicates and drops frames."""

from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from itertools import product

from rokstad.replication.frames import is_bulk_frame
from tests.support.simulated_cluster.scheduler import Action, Process, Scheduler

_MAX_DELAY_SECONDS = 15.0


class Network:
    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self.processes: dict[str, Process] = {}
        self.byte_count = 0
        self.heal_faults()

    def heal_faults(self) -> None:
        self.mean_delay_seconds = 0.002
        self.loss_probability = self.duplicate_probability = self.long_delay_probability = 0.0
        # Receives (sender, recipient, frame), and returns whether to deliver the frame.
        self.frame_filter: Callable[[str, str, bytes], bool] | None = None
        self._blocked: Counter[tuple[str, str]] = Counter()

    def block_routes(self, routes: Iterable[tuple[str, str]]) -> Action:
        """Drop the frames of each (sender, recipient) pair, and return the reverse action."""
        routes = list(routes)
        self._blocked.update(routes)
        return partial(self._blocked.subtract, routes)

    def isolate_group(self, *group: str) -> Action:
        """Separate `group` from all other processes, and return the reverse action."""
        others = [name for name in self.processes if name not in group]
        return self.block_routes([*product(group, others), *product(others, group)])

    def send_frame(self, sender: str, recipient: str, frame: bytes) -> None:
        self.byte_count += len(frame)
        process = self.processes.get(recipient)
        if process and (not self.frame_filter or self.frame_filter(sender, recipient, frame)):
            action = partial(process.receive_frame, sender, frame)
            self.send_input(sender, recipient, action, is_bulk=is_bulk_frame(frame))

    def send_input(
        self, sender: str, recipient: str, action: Action, *, is_bulk: bool = False
    ) -> None:
        """Have `recipient` run `action`, with the faults of a message from `sender`."""
        rng = self._scheduler.rng
        deliver = partial(self.processes[recipient].apply_input, action, is_bulk=is_bulk)
        if sender == recipient:
            self._scheduler.call_later(0.0, deliver)
            return
        if self._blocked[sender, recipient] or rng.random() < self.loss_probability:
            return
        for _ in range(1 + (rng.random() < self.duplicate_probability)):
            delay = rng.expovariate(1 / self.mean_delay_seconds)
            if rng.random() < self.long_delay_probability:
                delay = rng.uniform(0, _MAX_DELAY_SECONDS)
            self._scheduler.call_later(delay, deliver)
