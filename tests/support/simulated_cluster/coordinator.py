"""A model of etcd and of the coordinator. The configuration itself uses the production protocol."""

from collections.abc import Mapping
from functools import partial

from msgspec.structs import replace

from rokstad.configuration import paxos as protocol
from rokstad.configuration.local_copy import CopyUpdate
from rokstad.configuration.model import Configuration, Freshness
from rokstad.configuration.replica_moves import complete_changes
from rokstad.configuration.replica_set import ChangeReady, ReplicaSet
from rokstad.context.node_context import ConfigurationEdit
from rokstad.ownership import events
from tests.support.simulated_cluster.node import SimulatedNode
from tests.support.simulated_cluster.scheduler import Scheduler

LEASE_SECONDS = 4.0
_INTERVAL_SECONDS = 0.2
_ROTATION_SECONDS = 5.0


class Coordinator:
    """Its view of the nodes is independent of the partitions between them.

    It tells a node the owners and whether a newer version exists, but never a configuration. It has
    no lock, so the nodes' commits contend as they do when etcd has split or lost its data.
    """

    def __init__(
        self,
        scheduler: Scheduler,
        nodes: Mapping[str, SimulatedNode],
        configuration: Configuration,
    ) -> None:
        self._scheduler = scheduler
        self._nodes = nodes
        self._contact_times = dict.fromkeys(nodes, 0.0)
        # The newest one that any node has adopted.
        self.configuration = configuration
        self.owners = {link: each.members[0] for link, each in configuration.placements.items()}
        # Nodes that keep their last view. With all of them, etcd has no quorum.
        self.disconnected: set[str] = set()
        # Disconnected nodes that wrongly believe that their lease is valid.
        self.false_leases: set[str] = set()
        # Links that keep their owner, as while a successor warms up.
        self.deferred_links: set[str] = set()
        for node in nodes.values():
            node.send_control_event = self._receive_event
        scheduler.call_later(0.0, self._run_round)

    def submit_edit(self, name: str, edit: ConfigurationEdit) -> None:
        """Have node `name` make one attempt to commit `edit`."""
        control = self._nodes[name].control

        def commit_edit() -> protocol.Operation[None]:
            rng = self._scheduler.rng
            ballot, base = yield from protocol.prepare_change(control.copy, rng)
            if (edited := edit(base)) != base:
                stamp = {"generation": base.generation + 1, "updated_at_ns": rng.getrandbits(60)}
                yield from protocol.commit_change(ballot, base, replace(edited, **stamp))

        control.start_task("writer", commit_edit())

    def submit_placement(self, name: str, link: str, old: ReplicaSet, new: ReplicaSet) -> None:
        def set_placement(base: Configuration) -> Configuration:
            is_unchanged = base.placements[link].fingerprint == old.fingerprint
            return replace(base, placements=base.placements | {link: new}) if is_unchanged else base

        self.submit_edit(name, set_placement)

    def _list_candidates(self, link: str) -> list[str]:
        oldest_time = self._scheduler.now - LEASE_SECONDS
        candidates = self.configuration.placements[link].owner_candidates
        return [name for name in candidates if self._contact_times[name] > oldest_time]

    def _run_round(self) -> None:
        self._scheduler.call_later(_INTERVAL_SECONDS, self._run_round)
        rng = self._scheduler.rng
        copies = (self.configuration, *(node.configuration for node in self._nodes.values()))
        self.configuration = max(copies, key=lambda each: each.version)
        for link in self.owners:
            candidates = [] if link in self.deferred_links else self._list_candidates(link)
            if candidates and self.owners[link] not in candidates:
                self.owners[link] = rng.choice(candidates)
        for name, node in self._nodes.items():
            node.has_lease = name not in self.disconnected or name in self.false_leases
            if node.is_running and not node.is_paused:
                self._serve_node(node)
        now = self._scheduler.now
        if live_nodes := [name for name, time in self._contact_times.items() if time == now]:
            node = self._nodes[live_nodes[int(now / _ROTATION_SECONDS) % len(live_nodes)]]
            if node.configuration.find_unsettled_changes():
                node.control.start_task("settlement", self._settle_changes(node))

    def _serve_node(self, node: SimulatedNode) -> None:
        control, rng = node.control, self._scheduler.rng
        if not control.is_synced and control.copy.freshness >= Freshness.CURRENT:
            control.receive_update(CopyUpdate(), lambda _: None)
        is_connected = node.name not in self.disconnected
        is_outdated = is_connected and node.configuration.version < self.configuration.version
        is_recovered = control.copy.freshness is Freshness.RECOVERED
        if not is_recovered or ((is_outdated or not node.has_lease) and rng.random() < 0.1):
            control.start_task("follower", protocol.synchronize_copy(control.copy))
        if is_connected:
            self._contact_times[node.name] = self._scheduler.now
            if node.owners != self.owners and rng.random() < 0.7:
                node.apply_view(self.owners)

    def _settle_changes(self, node: SimulatedNode) -> protocol.Operation[None]:
        if changes := (yield from protocol.find_settled_changes(node.configuration)):
            self.submit_edit(node.name, partial(Configuration.settle_changes, changes=changes))

    def _receive_event(self, name: str, event: events.Event) -> None:
        if name in self.disconnected:
            return
        if isinstance(event, ChangeReady):
            self.submit_edit(name, partial(complete_changes, {event}))
        elif self.owners[event.link] == name:
            others = [other for other in self._list_candidates(event.link) if other != name]
            successor = self._scheduler.rng.choice(others or [name])
            node = self._nodes[successor]
            if event.reason != "overloaded" or (
                node.is_running and node.plane.accept_link(event.link)
            ):
                self.owners[event.link] = successor
