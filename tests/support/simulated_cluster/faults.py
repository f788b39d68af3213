"""Random faults. Each `_inject_` method returns the action that ends its fault."""

from collections import Counter
from functools import partial
from itertools import permutations, product

from msgspec.structs import replace

from rokstad.configuration.model import Freshness
from rokstad.configuration.replica_set import ReplicaSet
from tests.support.simulated_cluster.cluster import SimulatedCluster
from tests.support.simulated_cluster.node import (
    NORMAL_DISK_DELAY_SECONDS,
    DiskSnapshot,
    SimulatedNode,
)
from tests.support.simulated_cluster.scheduler import Action

_DURATIONS_SECONDS = (0.01, 0.3, 2.0, 6.0, 20.0)
_CLOCK_JUMPS_SECONDS = (-3600.0, -30.0, 30.0, 3600.0, 2e9, -2e9)


class FaultInjector:
    """Overlaps faults without limit, except for the disk conditions of docs/guarantees.md."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._rng = rng = cluster.scheduler.rng
        self._snapshots: dict[str, list[DiskSnapshot | None]] = {
            name: [None] for name in cluster.nodes
        }
        # The nodes whose configuration was rolled back and has not recovered since.
        self._rolled_back: set[SimulatedNode] = set()
        # The nodes that have lost data of a link and have not recovered since.
        self._damaged: dict[str, set[str]] = {link: set() for link in cluster.links}
        # A run uses a random subset of the faults, which makes rare combinations more frequent.
        faults = [name for name in dir(self) if name.startswith("_inject_")]
        self._faults = rng.sample(faults, rng.randint(2, len(faults)))
        self._mean_interval_seconds = rng.choice((0.5, 1.5, 4.0))
        self.counts: Counter[str] = Counter()

    def run_for(self, seconds: float) -> None:
        scheduler, rng = self._cluster.scheduler, self._rng
        deadline = scheduler.now + seconds
        while scheduler.now < deadline:
            self._cluster.run_for(rng.expovariate(1 / self._mean_interval_seconds))
            if rng.random() < 0.5:
                # Writes are in flight for a few milliseconds after each whole second.
                self._cluster.run_for(1 - scheduler.now % 1 + rng.uniform(0.002, 0.012))
            node = self._choose_node()
            self._snapshots[node.name].append(node.take_snapshot())
            fault = rng.choice(self._faults)
            if end_fault := getattr(self, fault)(self._choose_node()):
                self.counts[fault.removeprefix("_inject_")] += 1
                scheduler.call_later(
                    rng.choice(_DURATIONS_SECONDS) * rng.uniform(0.5, 1), end_fault
                )

    def _choose_node(self) -> SimulatedNode:
        names = [*self._cluster.nodes, *2 * list(self._cluster.coordinator.owners.values())]
        return self._cluster.nodes[self._rng.choice(names)]

    def _choose_group(self, node: SimulatedNode) -> list[str]:
        processes = self._cluster.network.processes
        return [name for name in processes if name == node.name or self._rng.random() < 0.3]

    def _tolerates_damage(self, link: str, replica_set: ReplicaSet, *names: str) -> bool:
        nodes = self._cluster.nodes
        self._damaged[link] = {
            name
            for name in self._damaged[link]
            if nodes[name].get_replica_state(link) != "recovered"
            or nodes[name].configuration is not self._cluster.coordinator.configuration
        }
        return replica_set.is_quorum(set(replica_set.nodes) - self._damaged[link] - set(names))

    def _reserve_damage(self, node: SimulatedNode) -> bool:
        placements = self._cluster.coordinator.configuration.placements
        if not all(self._tolerates_damage(*item, node.name) for item in placements.items()):
            return False
        for link in placements:
            self._damaged[link].add(node.name)
        return True

    def _replace_disk(self, node: SimulatedNode, snapshot_index: int) -> Action | None:
        self._rolled_back = {
            each
            for each in self._rolled_back
            if each.control.copy.freshness is not Freshness.RECOVERED or not each.control.is_synced
        }
        limit = 2 if self._cluster.options.replica_count >= 5 else 1
        if not self._reserve_damage(node):
            return None
        snapshot = self._snapshots[node.name][snapshot_index]
        if len(self._rolled_back | {node}) <= limit:
            self._rolled_back.add(node)
        else:
            # Durability holds per replica set, so the store is still rolled back.
            snapshot = snapshot[0] if snapshot else None, node.control.stored
        node.replace_disk(snapshot)
        for link in self._cluster.links:
            self._cluster.clients.audit_disks(link, list(self._cluster.nodes))
        return node.start_process

    def _inject_power_loss(self, node: SimulatedNode) -> Action:
        node.kill_process()
        return node.start_process

    def _inject_cluster_restart(self, _: SimulatedNode) -> Action:
        names = list(self._cluster.nodes)
        self._cluster.kill_nodes(names)
        for node in self._cluster.nodes.values():
            self._cluster.scheduler.call_later(self._rng.expovariate(0.5), node.start_process)
        return partial(self._cluster.start_nodes, names)

    def _inject_empty_disk(self, node: SimulatedNode) -> Action | None:
        return self._replace_disk(node, 0)

    def _inject_old_disk(self, node: SimulatedNode) -> Action | None:
        return self._replace_disk(node, self._rng.randrange(len(self._snapshots[node.name])))

    def _inject_corrupt_disk(self, node: SimulatedNode) -> Action | None:
        if node.is_paused or not node.store.get_links() or not self._reserve_damage(node):
            return None
        node.corrupt_blocks(self._rng.choice(node.store.get_links()))
        return lambda: None

    def _inject_full_disk(self, node: SimulatedNode) -> Action:
        node.is_disk_full = True
        return partial(setattr, node, "is_disk_full", False)

    def _inject_slow_disk(self, node: SimulatedNode) -> Action:
        node.disk_delay_seconds = self._rng.choice((0.2, 1.0, 5.0))
        return partial(setattr, node, "disk_delay_seconds", NORMAL_DISK_DELAY_SECONDS)

    def _inject_pause(self, node: SimulatedNode) -> Action:
        node.pause_process()
        return node.resume_process

    def _inject_clock_jump(self, node: SimulatedNode) -> Action:
        process = self._rng.choice((node, node, self._cluster.site))
        process.clock_offset += self._rng.choice(_CLOCK_JUMPS_SECONDS)
        return partial(setattr, process, "clock_offset", 0.0)

    def _inject_partition(self, node: SimulatedNode) -> Action:
        return self._cluster.network.isolate_group(*self._choose_group(node))

    def _inject_one_way_partition(self, node: SimulatedNode) -> Action:
        group = self._choose_group(node)
        others = [name for name in self._cluster.network.processes if name not in group]
        return self._cluster.network.block_routes(product(*self._rng.sample((group, others), 2)))

    def _inject_partial_partition(self, _: SimulatedNode) -> Action:
        routes = permutations(self._cluster.network.processes, 2)
        return self._cluster.network.block_routes(r for r in routes if self._rng.random() < 0.25)

    def _inject_unreliable_network(self, _: SimulatedNode) -> Action:
        name = self._rng.choice(("loss", "duplicate", "long_delay")) + "_probability"
        setattr(self._cluster.network, name, self._rng.uniform(0.05, 0.5))
        return partial(setattr, self._cluster.network, name, 0.0)

    def _inject_lease_expiry(self, node: SimulatedNode) -> Action:
        self._cluster.coordinator.disconnected.add(node.name)
        self._cluster.coordinator.false_leases.discard(node.name)
        return partial(self._cluster.coordinator.disconnected.discard, node.name)

    def _inject_etcd_outage(self, _: SimulatedNode) -> Action:
        self._cluster.coordinator.disconnected.update(self._cluster.nodes)
        return self._cluster.coordinator.disconnected.clear

    def _inject_dual_election(self, node: SimulatedNode) -> Action | None:
        if not node.is_running or node.is_paused:
            return None
        reconnect_node = self._inject_lease_expiry(node)
        self._cluster.coordinator.false_leases.add(node.name)
        node.apply_view(dict.fromkeys(self._cluster.links, node.name))
        return reconnect_node

    def _inject_gateway_restart(self, _: SimulatedNode) -> Action:
        self._cluster.site.kill_process()
        return self._cluster.site.start_process

    def _inject_gateway_pause(self, _: SimulatedNode) -> Action:
        self._cluster.site.pause_process()
        return self._cluster.site.resume_process

    def _inject_replica_set_change(self, node: SimulatedNode) -> Action | None:
        coordinator, rng = self._cluster.coordinator, self._rng
        link = rng.choice(self._cluster.links)
        current = coordinator.configuration.placements[link]
        spare_nodes = [name for name in self._cluster.nodes if name not in current.nodes]
        leaving = node.name if node.name in current.members else rng.choice(current.members)
        if current.is_changing:
            return None
        if len(current.members) > self._cluster.options.replica_count:
            changed = current.begin_change(leaving=leaving)
        elif spare_nodes:
            joining = rng.choice(spare_nodes)
            changed = current.begin_change(joining=joining, leaving=rng.choice((leaving, None)))
        else:
            return None
        if not self._tolerates_damage(link, changed):
            return None
        coordinator.submit_placement(self._choose_node().name, link, current, changed)

        def abort_change() -> None:
            if rng.random() < 0.3:
                name = self._choose_node().name
                coordinator.submit_placement(name, link, changed, changed.abort_change())

        return abort_change

    def _inject_forgotten_change(self, node: SimulatedNode) -> Action | None:
        """A minority misses a change, and is then partitioned with `node`, which forgets it."""
        cluster, rng = self._cluster, self._rng
        others = [name for name in cluster.nodes if name != node.name]
        unaware = rng.sample(others, len(others) // 2)
        self._snapshots[node.name].append(node.take_snapshot())
        reconnect_minority = cluster.network.isolate_group(*unaware)
        if is_submitted := self._inject_replica_set_change(self._choose_node()):
            cluster.run_for(rng.uniform(0, 8))
        reconnect_minority()
        if not (is_submitted and self._replace_disk(node, -1)):
            return None
        reconnect_group = cluster.network.isolate_group(*unaware, node.name, cluster.site.name)
        node.start_process()
        end_election = self._inject_dual_election(node)
        cluster.run_for(rng.uniform(0, 15))
        end_election()
        return reconnect_group

    def _inject_concurrent_edits(self, node: SimulatedNode) -> Action:
        """Two nodes commit at once, and one of them may be cut off in the middle."""
        cluster = self._cluster
        for writer in node, self._choose_node():
            edit = partial(replace, rebuild_after_seconds=self._rng.getrandbits(32))
            submit_edit = partial(cluster.coordinator.submit_edit, writer.name, edit)
            cluster.scheduler.call_later(self._rng.uniform(0, 0.04), submit_edit)
        cluster.run_for(self._rng.uniform(0, 0.08))
        return cluster.network.isolate_group(*self._rng.choice(((), [node.name])))
