"""Clients that use every node that considers itself an owner, stale ones too."""

import itertools
from collections.abc import Mapping
from functools import partial

from rokstad.configuration.model import Configuration
from rokstad.delivery.cursor import Cursor
from rokstad.delivery.reader import read_blocks
from rokstad.delivery.selection import Catalog, Selection
from rokstad.delivery.stream import OrderedStream
from rokstad.ownership.owner import Owner
from rokstad.protocol.inventory import group_by_link
from rokstad.protocol.records import LinkSummary
from rokstad.series.view import SeriesView
from rokstad.storage.summary import copy_summary, merge_summary
from tests.support.simulated_cluster.history import (
    COUNTER_KEY,
    Acknowledgement,
    Delivery,
    History,
    Read,
)
from tests.support.simulated_cluster.node import SimulatedNode
from tests.support.simulated_cluster.scheduler import Scheduler

_INTERVAL_SECONDS = 0.7
_MAX_POLL_ROWS = 10_000


class Clients:
    """One ordered stream of all links, open-ended reads, and writes of a counter."""

    def __init__(
        self,
        scheduler: Scheduler,
        nodes: Mapping[str, SimulatedNode],
        history: History,
        configuration: Configuration,
    ) -> None:
        self._scheduler = scheduler
        self._nodes = nodes
        self._history = history
        sensors = [sensor for link in configuration.links.values() for sensor in link]
        self._stream = OrderedStream(
            Cursor(Selection()), Catalog(group_by_link(sensors), generation=1)
        )
        self._counter = itertools.count(1)
        self.delivered_counts = dict.fromkeys(configuration.links, 0)
        self.is_enabled = True
        scheduler.call_later(_INTERVAL_SECONDS, self._run_round)

    def start_read(self, node: SimulatedNode, link: str) -> Read:
        """Begin an open-ended read from the owner on `node`."""
        owner, read = node.get_owner(link), Read(link)
        self._history.events.append(read)

        def finish_read() -> None:
            read.result = copy_summary(owner.publisher.owned.summary)

        node.apply_input(partial(owner.confirm_ownership, finish_read))
        return read

    def audit_disks(self, link: str, names: list[str]) -> None:
        """Record the union of the disks of `names` as a read."""
        union = LinkSummary()
        for name in names:
            merge_summary(union, self._nodes[name].store.get_summary(link))
        self._history.events.append(Read(link, SeriesView((), union).select_summary(union)))

    def _run_round(self) -> None:
        self._scheduler.call_later(_INTERVAL_SECONDS, self._run_round)
        rng = self._scheduler.rng
        for link in self.delivered_counts if self.is_enabled else ():
            self._audit_recovered_quorum(link)
            for node in self._nodes.values():
                if owner := node.get_owner(link):
                    self._poll_stream(node, link)
                    if rng.random() < 0.3:
                        self.start_read(node, link)
                    if rng.random() < 0.2 and not owner.writer.is_congested:
                        node.apply_input(partial(self._write_counter, owner, link))

    def _poll_stream(self, node: SimulatedNode, link: str) -> None:
        poll = self._stream.build_poll(link)
        delta, plans, _ = node.sources[link].plan_poll(poll, _MAX_POLL_ROWS)
        if plans:
            delta.blocks += read_blocks(node.store, link, plans)
        self._history.events += [Delivery(link, block) for block in delta.blocks]
        self.delivered_counts[link] += self._stream.apply_deltas({link: delta}).num_rows

    def _write_counter(self, owner: Owner, link: str) -> None:
        def confirm_write() -> None:
            event = Acknowledgement(link, [owner.publisher.durable.states[COUNTER_KEY]])
            owner.confirm_ownership(partial(self._history.events.append, event))

        owner.write_state(COUNTER_KEY, next(self._counter).to_bytes(4), confirm_write)

    def _audit_recovered_quorum(self, link: str) -> None:
        """Read a random minimal quorum of recovered replicas, as the next owner could."""
        nodes = [
            each for each in self._nodes.values() if each.get_replica_state(link) == "recovered"
        ]
        self._scheduler.rng.shuffle(nodes)
        names = []
        for node in nodes:
            replica_set = nodes[0].configuration.placements[link]
            if node.configuration.placements[link] == replica_set:
                names.append(node.name)
            if replica_set.is_quorum(names):
                self.audit_disks(link, names)
                return
