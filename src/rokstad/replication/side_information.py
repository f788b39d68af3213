"""The predictors of a node, and the best-effort exchange of blocks between their owners.

Nothing here is retried or replicated: a missing neighbour costs bits, and never a reading.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field

from rokstad.configuration.model import Configuration, Inventory
from rokstad.prediction.neighbourhood import Neighbourhood, plan_neighbourhoods
from rokstad.protocol.records import Block, Record
from rokstad.replication import messages
from rokstad.replication.history import HistoryLoad
from rokstad.replication.runtime import Runtime

# Training blocks the event loop. Neighbourhoods therefore load serially, so the first links
# resume early and the node keeps voting. A load that takes longer than this delays no other.
_EXCLUSIVE_LOAD_SECONDS = 0.5
# A link does not wait for a neighbour whose replicas are silent for this long. That load continues.
_NEIGHBOUR_TIMEOUT_SECONDS = 2.0


@dataclass(eq=False)
class _Group:
    """The links of one neighbourhood. It has a predictor while this node collects one of them."""

    links: Inventory
    max_age: int
    remote_owners: list[str] = field(default_factory=list)
    neighbourhood: Neighbourhood | None = None
    # Until a collector has the predictor, a side block would make it fit a partial history.
    is_in_use: bool = False


class SideInformation:
    """Creates, trains and feeds the `Neighbourhood` of each link that this node owns."""

    def __init__(self, runtime: Runtime, configuration: Configuration) -> None:
        self._runtime = runtime
        self._configuration = configuration
        self._owners: Mapping[str, str] = {}
        self._groups: dict[str, _Group] = {}
        self._loads: dict[str, HistoryLoad] = {}
        self._exclusive_load_deadline = 0.0
        self._plan_groups()

    def apply_configuration(self, configuration: Configuration, owners: Mapping[str, str]) -> None:
        previous, self._configuration, self._owners = self._configuration, configuration, owners
        if (previous.links, previous.max_age) != (configuration.links, configuration.max_age):
            self._plan_groups()
        for group in dict.fromkeys(self._groups.values()):
            nodes = {owners[link] for link in group.links if link in owners}
            group.remote_owners = sorted(nodes - {self._runtime.name})
            if self._runtime.name not in nodes:
                group.neighbourhood, group.is_in_use = None, False
        self._loads = {
            link: load for link, load in self._loads.items() if self._get_neighbourhood(link)
        }

    def get_neighbours(self, link: str) -> Inventory:
        """Return the links that share a predictor with `link`, including itself."""
        return self._groups[link].links

    def prepare_neighbourhood(self, link: str, second: int) -> Neighbourhood | None:
        """Return the predictor of `link`, or None while its history before `second` is loading."""
        group = self._groups[link]
        if group.neighbourhood is None:
            if self._loads and self._runtime.clock.now < self._exclusive_load_deadline:
                return None
            self._exclusive_load_deadline = self._runtime.clock.now + _EXCLUSIVE_LOAD_SECONDS
            group.neighbourhood = Neighbourhood(group.links, group.max_age)
            for member in group.links:
                self._start_load(member, second - group.neighbourhood.history_seconds, second)
        if link in self._loads or any(
            self._loads[member].idle_seconds < _NEIGHBOUR_TIMEOUT_SECONDS
            for member in self._loads.keys() & group.links.keys()
        ):
            return None
        group.is_in_use = True
        return group.neighbourhood

    def publish_blocks(self, link: str, records: list[Record]) -> None:
        """Send the blocks among `records` to the other owners of the link's neighbourhood."""
        nodes = self._groups[link].remote_owners
        if nodes and (blocks := [record for record in records if isinstance(record, Block)]):
            for node in nodes:
                self._runtime.send_message(node, link, messages.SideBlocks(blocks))

    def receive_side_blocks(self, link: str, blocks: list[Block]) -> None:
        neighbourhood = self._get_neighbourhood(link)
        is_remote = self._owners.get(link) != self._runtime.name
        if neighbourhood and is_remote and self._groups[link].is_in_use:
            self._runtime.counters["side_blocks"] += len(blocks)
            neighbourhood.observe_blocks(link, self._select_known_blocks(link, blocks))

    def receive_history(self, link: str, source: str, reply: messages.BlockReply) -> bool:
        """Return whether `reply` completed the history of `link`."""
        if link not in self._loads:
            return False
        self._loads[link].receive_blocks(source, reply)
        return self._finish_load(link)

    def advance_time(self) -> None:
        for link, load in list(self._loads.items()):
            load.advance_time()
            self._finish_load(link)

    def _plan_groups(self) -> None:
        inventory, max_age = self._configuration.links, self._configuration.max_age
        previous_groups, self._groups = self._groups, {}
        for names in plan_neighbourhoods(inventory):
            links = {link: inventory[link] for link in names}
            group = previous_groups.get(names[0])
            if group is None or (group.links, group.max_age) != (links, max_age):
                group = _Group(links, max_age)
            self._groups.update(dict.fromkeys(names, group))

    def _get_neighbourhood(self, link: str) -> Neighbourhood | None:
        group = self._groups.get(link)
        return group.neighbourhood if group else None

    def _select_known_blocks(self, link: str, blocks: list[Block]) -> list[Block]:
        """Omit the blocks of sensors that only the sender's newer inventory has."""
        sensor_count = len(self._configuration.links[link])
        return [block for block in blocks if 0 <= block.address < sensor_count]

    def _start_load(self, link: str, start: int, end: int) -> None:
        addresses = range(len(self._configuration.links[link]))
        requested = {address: [(start, end)] for address in addresses}
        self._loads[link] = HistoryLoad(
            self._runtime,
            link,
            requested,
            self._configuration.placements[link],
            self._owners.get(link),
        )

    def _finish_load(self, link: str) -> bool:
        if not self._loads[link].is_finished:
            return False
        blocks = self._select_known_blocks(link, self._loads.pop(link).blocks)
        if blocks and (neighbourhood := self._get_neighbourhood(link)):
            self._runtime.counters["history_blocks"] += len(blocks)
            neighbourhood.load_history(link, blocks)
        return True
