"""The simulated cluster with one edge collector for all links, and the faults of a dam."""

import random
from collections import Counter
from contextlib import closing
from functools import partial
from itertools import product

from rokstad.edge.host import EdgeHost
from rokstad.edge.spool import Priority, Spool
from rokstad.errors import UnavailableError
from rokstad.formats.scenario import RadioSettings, SensorReboot
from rokstad.gateway.host import GatewayHost
from rokstad.ownership import events
from rokstad.ownership.edge_intake import EdgeIntake
from rokstad.protocol import beacon
from rokstad.protocol.link import MICROSECONDS, RadioBudget
from rokstad.storage.coverage import MIN_SECOND
from tests.support.simulated_cluster.cluster import (
    LINK,
    WARM_UP_SECONDS,
    ClusterOptions,
    SimulatedCluster,
)
from tests.support.simulated_cluster.faults import FaultInjector
from tests.support.simulated_cluster.history import Acknowledgement
from tests.support.simulated_cluster.node import GATEWAY_NAME, RADIO_KEY, SimulatedNode
from tests.support.simulated_cluster.scheduler import Process
from tests.support.simulated_cluster.site import Site
from tests.support.simulated_cluster.validators import validate_history

EDGE_NAME = "edge"
FAULT_SECONDS = 150


class RecordingSpool(Spool):
    """Records a deletion as an acknowledgement, so that a majority must have its blocks."""

    def __init__(self, history):
        super().__init__(None)
        self._history, self._is_merging = history, False

    def add_chunk(self, link, priority, second, chunk):
        self._is_merging = priority is Priority.BACKLOG
        super().add_chunk(link, priority, second, chunk)

    def delete_chunks(self, infos):
        for info in () if self._is_merging else infos:
            blocks = self.read_chunk(info).list_blocks()
            self._history.events.append(Acknowledgement(info.link, blocks))
        self._is_merging = False
        super().delete_chunks(infos)


class SimulatedEdge(Process):
    """Killing it is a power loss."""

    def __init__(self, scheduler, network, history, configuration):
        super().__init__(EDGE_NAME, scheduler)
        self._network, self._history, self._configuration = network, history, configuration
        self.spool = RecordingSpool(history)

    def start_process(self):
        if not self.is_running:
            configuration, rng = self._configuration, self.scheduler.create_rng()
            keys = {
                link: configuration.build_link_config(link, RADIO_KEY, RadioBudget()).master_key
                for link in configuration.links
            }
            self.host = EdgeHost(keys, self.spool, configuration.nodes, rng)
            self.is_running = True

    def kill_process(self):
        super().kill_process()
        self.spool.discard_changes()

    def destroy_disk(self):
        self.kill_process()
        self.spool.close()
        self.spool = RecordingSpool(self._history)

    def receive_frame(self, sender, frame):
        if sender == GATEWAY_NAME:
            self.host.receive_gateway_frame(sender, frame)
        else:
            self.host.receive_node_frame(sender, frame, self.scheduler.now + self.clock_offset)

    def advance_time(self, now):
        self.host.advance_time(now)

    def flush_output(self):
        assert not self.host.failures, self.host.failures[0][1]
        for peer, frame in self.host.drain_gateway_frames() + self.host.drain_node_frames():
            self._network.send_frame(self.name, peer, frame)


class EdgeNode(SimulatedNode):
    """The node of its `intake`, as `EdgeService` is."""

    is_spool_abandoned = False

    def start_process(self):
        if not self.is_running:
            super().start_process()
            self.intake, self.owned_links = EdgeIntake(self, self.scheduler.create_rng()), {}
            self.drained_seconds = self.plane._runtime.drained_seconds
            if not self.is_spool_abandoned:
                self.drained_seconds.update(dict.fromkeys(self.configuration.links, MIN_SECOND))

    def get_time(self):
        return self.scheduler.now

    def get_nodes(self):
        return self.configuration.nodes

    def get_elected_owner(self, link):
        return self.owners.get(link)

    def build_link_config(self, link):
        return self.configuration.build_link_config(link, RADIO_KEY, RadioBudget())

    def authorize_edge(self, peer, link):
        return None

    def write_records(self, link, records, on_result):
        pending, owner = [on_result], self.plane.get_owner(link)

        def finish_write(is_saved):
            while pending:
                pending.pop()(is_saved)

        self.scheduler.call_later(5.0, partial(self.apply_input, partial(finish_write, False)))
        try:
            owner.driver.discard_idle_predictor()
            owner.write_records(records, partial(finish_write, True))
        except UnavailableError:
            finish_write(False)

    def record_drained_spool(self, link, second):
        if link in self.drained_seconds:
            self.drained_seconds[link] = second

    def receive_frame(self, sender, frame):
        if sender == EDGE_NAME:
            self.intake.receive_frame(sender, frame)
        else:
            super().receive_frame(sender, frame)

    def flush_output(self):
        super().flush_output()
        for peer, frame in self.intake.drain_frames():
            self._network.send_frame(self.name, peer, frame)

    def _handle_event(self, event):
        super()._handle_event(event)
        match event:
            case events.OwnershipStarted():
                self.owned_links[event.link] = event.owned
            case events.OwnershipEnded():
                del self.owned_links[event.link]
            case events.RecordsCommitted():
                self.intake.publish_records(event.link, event.records)


class EdgeSite(Site):
    """Checks that no beacon of the edge has a rate command or an acknowledgement."""

    edge_beacon_count = 0

    def start_process(self):
        if not self.is_running:
            budgets = {link: config.budget for link, config in self._configs.items()}
            rng = self.scheduler.create_rng()
            self.host = GatewayHost(budgets, self._node_names, rng, edge_links=budgets)
            self.is_running = True

    def receive_frame(self, sender, frame):
        if sender != EDGE_NAME:
            super().receive_frame(sender, frame)
            return
        edge = self._network.processes[EDGE_NAME]
        for link, packet in self.host.receive_edge_frame(frame):
            collection = edge.host.links[link].collection
            if self.fields[link].transmit_beacon(packet) and collection:
                scheduler, key = (
                    collection.collector.scheduler,
                    collection.config.derive_beacon_key(),
                )
                second = packet.time_us // MICROSECONDS
                if decoded := beacon.decode_beacon(
                    packet.payload, key, scheduler.rotation, second, scheduler.session
                ):
                    self.edge_beacon_count += 1
                    for item in decoded.announcements:
                        assert type(item) is not beacon.RateCommand, decoded
                        assert getattr(item, "until", None) is None, decoded
                        assert getattr(item, "is_provisional", True), decoded

    def flush_output(self):
        super().flush_output()
        if frame := self.host.drain_edge_frame():
            self._network.send_frame(self.name, EDGE_NAME, frame)


class EdgeCluster(SimulatedCluster):
    node_type, site_type = EdgeNode, EdgeSite

    def __init__(self, options):
        super().__init__(options)
        self.edge = SimulatedEdge(
            self.scheduler, self.network, self.history, self.initial_configuration
        )
        self.network.processes[EDGE_NAME] = self.edge
        self.edge.start_process()

    def close(self):
        super().close()
        self.edge.spool.close()

    def uses_edge(self, link=LINK):
        return self.site.host.gateways[link].uses_edge

    def cut_backhaul(self, *, upstream=True, downstream=True):
        """Return the action that repairs it."""
        dam = GATEWAY_NAME, EDGE_NAME
        routes = [*product(dam, self.nodes)] * upstream + [*product(self.nodes, dam)] * downstream
        return self.network.block_routes(routes)

    def abandon_spool(self):
        for node in self.nodes.values():
            node.is_spool_abandoned = True
            node.drained_seconds.clear()

    def heal_faults(self):
        super().heal_faults()
        self.edge.start_process()
        self.edge.resume_process()

    def finish_run(self, timeout_seconds=600.0):
        """Heal, wait until all is delivered and the spool is empty, and check every promise."""
        try:
            self.heal_faults()
            self.wait_for_convergence(timeout_seconds)
            self.wait_until(lambda: not self.edge.spool.byte_count)
            # A spool that is uploaded late causes a takeover, and flapping delays a handback.
            self.wait_until(lambda: not any(map(self.uses_edge, self.links)), 330)
        finally:
            validate_history(self.history)
        for field in self.site.fields.values():
            assert not field.radio.violations, f"broken radio rules: {field.radio.violations}"
            collision_count = field.radio.counters["collisions"]
            assert not collision_count, f"{collision_count} packets collided in granted airtime"


class EdgeFaultInjector(FaultInjector):
    """Adds the dam's faults, and always cuts the backhaul."""

    def __init__(self, cluster):
        super().__init__(cluster)
        self._faults += ["_inject_backhaul_outage"] * (1 + len(self._faults) // 8)
        # With denser faults, the edge would rarely be able to collect.
        self._mean_interval_seconds = self._rng.choice((1.5, 4.0, 8.0, 12.0))

    def _inject_backhaul_outage(self, _):
        upstream, downstream = self._rng.choice([(True, True)] * 2 + [(True, False), (False, True)])
        repair = self._cluster.cut_backhaul(upstream=upstream, downstream=downstream)
        return partial(self._cluster.scheduler.call_later, self._rng.uniform(0, 40), repair)

    def _inject_edge_power_loss(self, _):
        self._cluster.edge.kill_process()
        return self._cluster.edge.start_process

    def _inject_edge_pause(self, _):
        self._cluster.edge.pause_process()
        return self._cluster.edge.resume_process

    def _inject_edge_disk_loss(self, _):
        self._cluster.edge.destroy_disk()
        return self._cluster.edge.start_process

    def _inject_dam_power_cut(self, node):
        actions = self._inject_edge_power_loss(node), self._inject_gateway_restart(node)
        return lambda: [action() for action in actions]


def run_edge_seed(seed):
    """Like `run_seed`, with an edge collector."""
    rng = random.Random(seed)
    replica_count, is_warm = rng.choice((1, 3, 3, 5)), rng.random() < 0.5
    options = ClusterOptions(
        seed=seed,
        replica_count=replica_count,
        node_count=replica_count + rng.randint(0, 1),
        link_count=rng.choice((1, 1, 2)),
        sensor_count=rng.choice((2, 4, 8, 20)),
        sample_count=is_warm * WARM_UP_SECONDS + FAULT_SECONDS + 10,
        has_varying_noise=True,
        max_age=rng.choice((6, 10, 20)),
        radio=RadioSettings(
            loss=rng.choice((0.0, 0.05, 0.2)), duplicate=0.02, corrupt=0.01, reorder=0.02
        ),
        radio_events=[SensorReboot(LINK, start=rng.randrange(300), fraction=0.5)],
    )
    with closing(EdgeCluster(options)) as cluster:
        cluster.network.mean_delay_seconds = rng.choice((0.002, 0.002, 0.05))
        cluster.scheduler.run_until(lambda: cluster.site.coding_count, is_warm * WARM_UP_SECONDS)
        injector = EdgeFaultInjector(cluster)
        injector.run_for(FAULT_SECONDS)
        # A repair that is still scheduled must not undo the healing.
        cluster.run_for(61)
        cluster.finish_run()
    counts = Counter({f"fault_{name}": count for name, count in injector.counts.items()})
    counts["readings"] = sum(cluster.clients.delivered_counts.values())
    counts["edge_beacons"] = cluster.site.edge_beacon_count
    return counts
