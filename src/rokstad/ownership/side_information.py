"""The predictors of a node, and the best-effort exchange of blocks between them.

Nothing here is retried or replicated: a missing neighbour costs bits, and never a reading.
"""

from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from rokstad.configuration.model import Configuration
from rokstad.ownership.link_faults import LinkFaults
from rokstad.ownership.remote_predictor import RemotePredictor, TrainingState
from rokstad.ownership.runtime import NodeRuntime
from rokstad.prediction.neighbourhood import plan_neighbourhoods
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block
from rokstad.replication import messages
from rokstad.storage.batches import PackedRecord, unpack_blocks

# Predictors load serially, so that the first links resume early. A load that takes longer than
# this delays no other.
_EXCLUSIVE_LOAD_SECONDS = 0.5
# More loads at once would expire in the queue of a busy node's disk, and leave their models cold.
_MAX_LOAD_COUNT = 6


def remove_edits(sensors: Sequence[SensorInfo]) -> tuple[SensorInfo, ...]:
    """Return `sensors` without what `instrument edit` changes, on which no epoch depends."""
    return tuple(
        replace(
            each, unit="", description="", valid_min=None, valid_max=None, attributes=(),
            changes=tuple(change for change in each.changes if change.action != "edited"),
        )
        for each in sensors
    )  # fmt: skip


def remove_editable_fields(sensors: Sequence[SensorInfo]) -> tuple[SensorInfo, ...]:
    """Return `sensors` without the log, seals and editable fields, which no collector reads."""
    return tuple(
        replace(
            each, changes=(), is_start_unsealed=False, is_end_unsealed=False, sealed_gaps=None,
            recovered_ranges=(), corrections=(),
        )
        for each in remove_edits(sensors)
    )  # fmt: skip


def _index_neighbourhoods(configuration: Configuration) -> dict[str, tuple[str, ...]]:
    return {link: links for links in plan_neighbourhoods(configuration.links) for link in links}


class SideInformation:
    """Creates, trains and feeds the predictor of each link that this node collects.

    The links of a neighbourhood usually share one. A running collector keeps its predictor when
    another link's inventory changes, so a neighbourhood can have several, which feed each other.
    """

    def __init__(self, runtime: NodeRuntime, configuration: Configuration) -> None:
        self._runtime = runtime
        self._configuration = configuration
        self._owners: Mapping[str, str] = {}
        self.faults = LinkFaults(runtime)
        self._neighbourhoods = _index_neighbourhoods(configuration)
        # By link, the other nodes that own a link of its neighbourhood. It is filled on demand.
        self._remote_owners: dict[str, list[str]] = {}
        self._predictors: list[RemotePredictor] = []
        # By link, the predictors that model it.
        self._subscribers: dict[str, list[RemotePredictor]] = {}
        self._exclusive_load_deadline = 0.0
        self._is_training = False

    def apply_configuration(self, configuration: Configuration, owners: Mapping[str, str]) -> None:
        previous, self._configuration, self._owners = self._configuration, configuration, owners
        if previous.links is not configuration.links and previous.links != configuration.links:
            self._neighbourhoods = _index_neighbourhoods(configuration)
        self._remote_owners = {}

    def acquire_predictor(
        self, link: str, second: int, on_change: Callable[[], None]
    ) -> RemotePredictor:
        """Return the predictor for a collector of `link` that starts at `second`.

        It replaces the link's previous one. `on_change` is called when it may have become ready.
        """
        configuration, fault = self._configuration, self.faults.get_fault(link)
        names = self._neighbourhoods[link]
        links: dict[str, Sequence[SensorInfo]] = {
            name: remove_editable_fields(configuration.links[name])
            for name in (names if fault.may_use_neighbours else [link])
        }
        for predictor in self._subscribers.get(link, ()):
            is_equal = (predictor.links, predictor.max_age) == (links, configuration.max_age)
            if is_equal and not predictor.remote.is_closed:
                break
        else:
            predictor = RemotePredictor(
                self._runtime,
                self.faults,
                links,
                max_age=configuration.max_age,
                second=second,
                fault=fault,
            )
            self._predictors.append(predictor)
            for name in links:
                self._subscribers.setdefault(name, []).append(predictor)
        predictor.users[link] = on_change
        self.release_predictor(link, kept=predictor)
        self._advance_training()
        return predictor

    def release_predictor(self, link: str, kept: RemotePredictor | None = None) -> None:
        """End the use by `link` of any predictor but `kept`. One without users is deleted."""
        for predictor in list(self._subscribers.get(link, ())):
            if predictor is not kept:
                predictor.users.pop(link, None)
            if not predictor.users:
                self._remove_predictor(predictor)

    def publish_blocks(self, link: str, records: list[PackedRecord]) -> None:
        """Pass the blocks among a local collector's `records` to the other predictors of `link`."""
        if (nodes := self._remote_owners.get(link)) is None:
            owners = filter(None, map(self._owners.get, self._neighbourhoods[link]))
            nodes = self._remote_owners[link] = sorted({*owners} - {self._runtime.name})
        others = [each for each in self._subscribers.get(link, ()) if link not in each.users]
        if (nodes or others) and (blocks := unpack_blocks(records)):
            for node in nodes:
                self._runtime.send_message(node, link, messages.SideBlocks(blocks))
            for predictor in others:
                predictor.observe_blocks(link, blocks)

    def receive_side_blocks(self, link: str, blocks: list[Block]) -> None:
        if self._owners.get(link) == self._runtime.name:
            return
        for predictor in self._subscribers.get(link, ()):
            if link not in predictor.users:
                self._runtime.counters["side_blocks"] += len(blocks)
                predictor.observe_blocks(link, blocks)

    def receive_history(self, link: str, source: str, reply: messages.BlockReply) -> None:
        for predictor in list(self._subscribers.get(link, ())):
            predictor.receive_history(link, source, reply)
        self._advance_training()

    def advance_time(self, *, includes_idle: bool) -> None:
        """Run the timers. Without `includes_idle`, they run only while a predictor is trained."""
        if not (includes_idle or self._is_training):
            return
        for predictor in list(self._predictors):
            if predictor.remote.is_closed:
                self._remove_predictor(predictor)
            else:
                predictor.advance_time()
        self._advance_training()

    def _remove_predictor(self, predictor: RemotePredictor) -> None:
        predictor.remote.close()
        self._predictors.remove(predictor)
        for link in predictor.links:
            self._subscribers[link].remove(predictor)

    def _advance_training(self) -> None:
        """A worker fits one predictor at a time, so that its other links' ticks run in between."""
        now = self._runtime.clock.now
        training = [each for each in self._predictors if each.state is not TrainingState.TRAINED]
        busy = {each.remote.worker for each in training if each.state is TrainingState.FITTING}
        self._is_training, load_count = bool(training), 0
        for predictor in training:
            is_due = load_count < _MAX_LOAD_COUNT and now >= self._exclusive_load_deadline
            may_load = is_due or not load_count
            if predictor.state is TrainingState.QUEUED and may_load:
                self._exclusive_load_deadline = now + _EXCLUSIVE_LOAD_SECONDS
                predictor.start_loads(self._configuration.placements, self._owners)
            if not predictor.can_fit:
                load_count += predictor.state is TrainingState.LOADING
            elif predictor.remote.worker not in busy:
                busy.add(predictor.remote.worker)
                predictor.start_fit(self._advance_training)
