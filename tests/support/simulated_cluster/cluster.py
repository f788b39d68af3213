"""Assembles the simulated nodes, site, control plane and clients."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np

from rokstad.arrays import FloatArray
from rokstad.configuration.model import Configuration, NodeInfo
from rokstad.configuration.replica_set import ReplicaSet, get_majority_size
from rokstad.formats.scenario import RadioOutage, RadioSettings, SensorReboot
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Branch, Record, Stream
from rokstad.sensor.flash import DEFAULT_CAPACITY
from tests.support.simulated_cluster.clients import Clients
from tests.support.simulated_cluster.coordinator import Coordinator
from tests.support.simulated_cluster.history import History
from tests.support.simulated_cluster.network import Network
from tests.support.simulated_cluster.node import NORMAL_DISK_DELAY_SECONDS, SimulatedNode
from tests.support.simulated_cluster.scheduler import Scheduler
from tests.support.simulated_cluster.site import Site

START_SECOND = 1_700_000_000
LINK = "link-0"
WARM_UP_SECONDS = 250


class LivenessError(AssertionError):
    pass


@dataclass(frozen=True, kw_only=True)
class ClusterOptions:
    """Nodes are named A, B, ... Link N has the replicas from node N on, and the first owns it."""

    seed: int = 0
    node_count: int = 5
    joining_nodes: str = ""
    replica_count: int = 5
    link_count: int = 1
    sensor_count: int = 6
    sample_count: int = 120
    # Samples from before the run, which the test must put on the disks.
    archived_count: int = 0
    # Whether the noise level changes every few blocks, which causes rate changes.
    has_varying_noise: bool = False
    # [links, seconds, sensors], instead of generated samples.
    samples: FloatArray | None = None
    max_age: int = 10
    radio: RadioSettings = field(default_factory=lambda: RadioSettings(loss=0.0))
    radio_events: Sequence[RadioOutage | SensorReboot] = ()
    flash_capacity: int = DEFAULT_CAPACITY


class SimulatedCluster:
    """The nodes' wall clocks start in 1970, so they do not help to order epochs."""

    node_type, site_type = SimulatedNode, Site

    def __init__(self, options: ClusterOptions) -> None:
        self.options = options
        self.initial_configuration = configuration = build_configuration(options)
        self.links = list(configuration.links)
        self.scheduler = scheduler = Scheduler(options.seed)
        self.network = network = Network(scheduler)
        self.history = history = History(
            START_SECOND - options.archived_count,
            dict(zip(self.links, _generate_samples(options), strict=True)),
            get_majority_size(options.replica_count),
        )
        self.nodes = {
            name: self.node_type(name, scheduler, network, history, configuration)
            for name in configuration.nodes
        }
        self.site = self.site_type(
            scheduler,
            network,
            history,
            configuration,
            radio=options.radio,
            events=options.radio_events,
            flash_capacity=options.flash_capacity,
            first_row=options.archived_count,
        )
        self.coordinator = Coordinator(scheduler, self.nodes, configuration)
        self.clients = Clients(scheduler, self.nodes, history, configuration)
        for process in (*self.nodes.values(), self.site):
            network.processes[process.name] = process
            process.start_process()

    def record_first_streams(self) -> None:
        """Store each device's branch, so that the records that a test writes are that device's."""
        for link, link_field in self.site.fields.items():
            link_field._probes.load_until(START_SECOND + 1, START_SECOND)
            branches: list[Record] = []
            for address, device in enumerate(link_field.devices):
                device.take_samples(link_field._probes, START_SECOND + 1)
                stream = Stream(device.flash.stream_id, address, *device.flash.find_stream(0))
                branches.append(Branch(address, (0, 1), (stream,)))
            for name in self.initial_configuration.placements[link].nodes:
                self.nodes[name].write_records(link, branches)

    def close(self) -> None:
        for node in self.nodes.values():
            node.store.close()

    def run_for(self, seconds: float) -> None:
        self.scheduler.run_until(lambda: False, seconds)

    def wait_until(self, condition: Callable[[], object], timeout_seconds: float = 30.0) -> None:
        if not self.scheduler.run_until(condition, timeout_seconds):
            raise LivenessError(f"the condition was not met within {timeout_seconds} s")

    def wait_for_rate_command(self) -> None:
        """Run until the predictor has settled and the first coding is on air."""
        self.wait_until(lambda: self.site.coding_count, WARM_UP_SECONDS)

    def get_owned_link(self, link: str = LINK) -> OwnedLink | None:
        """Return the link on its elected owner, if that node has established an epoch."""
        owner = self.nodes[self.coordinator.owners[link]].get_owner(link)
        return owner.publisher.owned if owner else None

    def kill_nodes(self, names: Sequence[str]) -> None:
        for name in names:
            self.nodes[name].kill_process()

    def start_nodes(self, names: Sequence[str]) -> None:
        for name in names:
            self.nodes[name].start_process()

    def heal_faults(self) -> None:
        self.network.heal_faults()
        self.clients.is_enabled = True
        self.coordinator.disconnected.clear()
        for process in (*self.nodes.values(), self.site):
            process.start_process()
            process.resume_process()
        for node in self.nodes.values():
            node.is_disk_full, node.disk_delay_seconds = False, NORMAL_DISK_DELAY_SECONDS

    def wait_for_convergence(self, timeout_seconds: float = 300.0) -> None:
        """Run until all samples are acknowledged, delivered and on exactly the link's replicas."""
        deadline = max(self.scheduler.now, self.options.sample_count) + timeout_seconds
        while problems := [each for link in self.links if (each := self._find_divergence(link))]:
            if self.scheduler.now >= deadline:
                raise LivenessError(f"no convergence after {timeout_seconds} s: {problems}")
            self.run_for(1.0)

    def _find_divergence(self, link: str) -> str | None:
        replica_set = self.coordinator.configuration.placements[link]
        owned = self.get_owned_link(link)
        if owned is None or not owned.has_read_quorum:
            return f"{link} has no owner with a read quorum"
        if replica_set.is_changing:
            return f"{link} has an incomplete change: {replica_set}"
        if self.clients.delivered_counts[link] != self.history.samples[link].size:
            return f"{link} has delivered {self.clients.delivered_counts[link]} readings"
        if not self.site.fields[link].is_finished:
            return f"{link} has unacknowledged readings"
        for name, node in self.nodes.items():
            is_member = name in replica_set.nodes
            state, covered = node.get_replica_state(link), node.store.get_summary(link).covered
            if state != ("recovered" if is_member else None):
                return f"{link} is {state} on {name}"
            if covered != (owned.view.stored.covered if is_member else {}):
                return f"{link} has other blocks on {name}"
        return None


def build_configuration(options: ClusterOptions) -> Configuration:
    names = [chr(ord("A") + index) for index in range(options.node_count)]
    links = [f"link-{index}" for index in range(options.link_count)]
    return Configuration(
        cluster_id="simulated",
        nodes={
            name: NodeInfo(
                name, "localhost", 0, state="joining" if name in options.joining_nodes else "active"
            )
            for name in names
        },
        replica_count=options.replica_count,
        max_age=options.max_age,
        links={
            link: tuple(
                SensorInfo(f"{link}/{address}", "dam", link, "strain", address=address)
                for address in range(options.sensor_count)
            )
            for link in links
        },
        placements={
            link: ReplicaSet(
                tuple(names[(first + index) % len(names)] for index in range(options.replica_count))
            )
            for first, link in enumerate(links)
        },
    )


def _generate_samples(options: ClusterOptions) -> FloatArray:
    """Return a common random walk plus noise, of shape [links, seconds, sensors]."""
    if options.samples is not None:
        return options.samples
    rng = np.random.default_rng(options.seed)
    row_count = options.archived_count + options.sample_count
    common = rng.normal(size=(row_count, 1)).cumsum(axis=0)
    shape = (options.link_count, row_count, options.sensor_count)
    is_noisy = options.has_varying_noise & (np.arange(row_count) % 60 < 25)
    return common + rng.normal(size=shape) * np.where(is_noisy, 0.8, 0.04)[:, None]
