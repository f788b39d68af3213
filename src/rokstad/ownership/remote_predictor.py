"""The node's handle of a `Neighbourhood` in a worker process, and its training."""

import enum
from collections.abc import Callable, Mapping

from rokstad.configuration.model import Inventory
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.ownership import worker_messages as messages
from rokstad.ownership.link_faults import LinkFault, LinkFaults
from rokstad.ownership.runtime import NodeRuntime
from rokstad.prediction.neighbourhood import get_history_seconds
from rokstad.protocol.records import Block
from rokstad.protocol.streams import MIN_BRANCH_ID
from rokstad.replication.history import HistoryLoad
from rokstad.replication.messages import BlockReply

# A link does not wait for a neighbour whose replicas are silent for this long. That load continues.
_NEIGHBOUR_TIMEOUT_SECONDS = 2.0


class TrainingState(enum.Enum):
    """The states of a predictor, in order."""

    QUEUED = enum.auto()
    LOADING = enum.auto()
    FITTING = enum.auto()
    TRAINED = enum.auto()


class RemotePredictor:
    """A predictor of `links` that is trained on their blocks before `second`."""

    def __init__(
        self,
        runtime: NodeRuntime,
        faults: LinkFaults,
        links: Inventory,
        *,
        max_age: int,
        second: int,
        fault: LinkFault,
    ) -> None:
        self._runtime, self._faults, self._second = runtime, faults, second
        self.links, self.max_age = links, max_age
        self.state = TrainingState.QUEUED if fault.may_load_history else TrainingState.TRAINED
        # The links that use it, each with a function to call when `is_ready` may have changed.
        self.users: dict[str, Callable[[], None]] = {}
        self._loads: dict[str, HistoryLoad] = {}
        # By link. Before the fit, a new block would make the predictor fit a partial history.
        self._early_blocks: dict[str, list[Block]] = {link: [] for link in links}
        # By link and address, the end of the loaded history.
        self._history_ends: dict[tuple[str, int], int] = {}
        sensor_count = sum(map(len, links.values()))
        self.remote = runtime.workers.create_object(
            runtime.workers.choose_worker(is_exclusive=fault.is_fatal),
            self._record_failure,
            sensor_count=sensor_count,
            timeout_seconds=fault.compute_timeout(sensor_count),
        )
        self.remote.submit_request(messages.CreatePredictor(links, max_age))

    @property
    def can_fit(self) -> bool:
        """Whether a user has all the history for which it waits."""
        return (
            self.state is TrainingState.LOADING
            and not self._loads.keys() >= self.users.keys()
            and all(
                each.idle_seconds >= _NEIGHBOUR_TIMEOUT_SECONDS for each in self._loads.values()
            )
        )

    def is_ready(self, link: str) -> bool:
        """Return whether a collector of `link` can start."""
        is_trained = self.state is TrainingState.TRAINED
        return is_trained and link not in self._loads and not self.remote.is_closed

    def start_loads(self, placements: Mapping[str, ReplicaSet], owners: Mapping[str, str]) -> None:
        self.state = TrainingState.LOADING
        period = self._second - get_history_seconds(self.max_age), self._second
        for link in filter(placements.__contains__, self.links):
            requested = {address: [period] for address in range(len(self.links[link]))}
            self._loads[link] = HistoryLoad(
                self._runtime, link, requested, placements[link], owners.get(link)
            )

    def start_fit(self, on_finish: Callable[[], None]) -> None:
        def finish_fit(_result: None) -> None:
            self.state = TrainingState.TRAINED
            self._notify_users()
            on_finish()

        self.state = TrainingState.FITTING
        self.remote.submit_request(messages.FitHistory(), finish_fit)
        ends = self._history_ends
        for link, blocks in self._early_blocks.items():
            self.observe_blocks(
                link, [each for each in blocks if each.end > ends.get((link, each.stream_id), 0)]
            )
        self._early_blocks, self._history_ends = {}, {}

    def observe_blocks(self, link: str, blocks: list[Block]) -> None:
        """Learn from new blocks of a link whose collector has another predictor."""
        blocks = [each for each in blocks if each.stream_id < MIN_BRANCH_ID]
        if self.state in (TrainingState.QUEUED, TrainingState.LOADING):
            self._early_blocks[link] += blocks
        elif blocks and not self.remote.worker.is_congested:
            self.remote.submit_request(messages.ObserveBlocks(link, blocks))

    def receive_history(self, link: str, source: str, reply: BlockReply) -> None:
        if load := self._loads.get(link):
            load.receive_blocks(source, reply)
            self._finish_load(link)

    def advance_time(self) -> None:
        for link, load in list(self._loads.items()):
            load.advance_time()
            self._finish_load(link)

    def _finish_load(self, link: str) -> None:
        if not self._loads[link].is_finished:
            return
        if blocks := self._loads.pop(link).blocks:
            self._runtime.counters["history_blocks"] += len(blocks)
            self.remote.submit_request(messages.LoadHistory(link, blocks))
            for block in sorted(blocks, key=lambda each: each.end):
                self._history_ends[link, block.stream_id] = block.end
        self._notify_users()

    def _notify_users(self) -> None:
        for on_change in list(self.users.values()):
            on_change()

    def _record_failure(self, failure: messages.Failure) -> None:
        for link in self.users:
            self._faults.record_failure(link, failure)
