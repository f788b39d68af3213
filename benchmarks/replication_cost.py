"""Measures the CPU time of the gateway messages, replication and storage of a block.

    python -m benchmarks.replication_cost --links 40

Five data planes with stores on disk exchange encoded frames in one thread. A generator of blocks
replaces the collector, so decoding, TLS, sockets and the event loop are not included.
"""

import argparse
import random
import tempfile
import time
from collections import Counter, deque
from pathlib import Path

import numpy as np

from rokstad.codec.packing import pack_symbols
from rokstad.collector.link import LinkCollector, Step
from rokstad.configuration.model import Freshness
from rokstad.gateway.host import GatewayHost
from rokstad.ownership.collector_host import CollectorHost
from rokstad.ownership.data_plane import DataPlane
from rokstad.ownership.runtime import NodeRuntime
from rokstad.ownership.worker_messages import ENCODER
from rokstad.protocol.link import Packet, RadioBudget
from rokstad.protocol.rates import Coding, Mode, Rate, RateVersion
from rokstad.protocol.records import Block, RateRecord, SeriesStart
from rokstad.replication.coverage import count_readings
from rokstad.replication.timers import TIMER_INTERVAL_SECONDS
from rokstad.storage.store import Store
from tests.support.simulated_cluster.cluster import (
    START_SECOND,
    ClusterOptions,
    build_configuration,
)
from tests.support.simulated_cluster.node import GATEWAY_NAME, RADIO_KEY

# The number of sensors.
SENSOR_COUNT = 300
# The length of a block.
BLOCK_SECONDS = 58
PAYLOAD = pack_symbols(np.random.default_rng(0).integers(-20, 20, BLOCK_SECONDS).cumsum())
PACKET = Packet(START_SECOND * 10**6, bytes(20))


class BlockGenerator(LinkCollector):
    """Emits each sensor's block on schedule, without decoding."""

    def __init__(self, config, *, epoch, summary, **arguments):
        super().__init__(config, epoch=epoch, summary=summary, **arguments)
        rate = Rate(RateVersion(epoch, 1), Coding(Mode.SYNDROME, 20, 40))
        addresses = [address for address in range(SENSOR_COUNT) if address not in summary.rates]
        self._metadata = [RateRecord(each, (epoch.number, each), rate, None) for each in addresses]
        self._metadata += [SeriesStart(address, START_SECOND) for address in addresses]

    def advance(self, second, _arrivals, *, can_transmit):
        records, self._metadata = self._metadata, []
        for address in range(second % BLOCK_SECONDS, SENSOR_COUNT, BLOCK_SECONDS):
            records.append(Block(address, second - BLOCK_SECONDS, second, PAYLOAD))
        return Step(records, [PACKET] * can_transmit)

    def confirm_records(self, _records):
        pass

    confirm_coverage = confirm_records


class Harness:
    """A cluster whose network and disks have no latency."""

    def __init__(self, directory: Path, link_count: int) -> None:
        options = ClusterOptions(link_count=link_count, sensor_count=SENSOR_COUNT, max_age=60)
        self.configuration = configuration = build_configuration(options)
        rng = random.Random(0)
        self.stores = {name: Store(directory / name) for name in configuration.nodes}
        self.planes, self.pools, self.hosts = {}, {}, {}
        for name, store in self.stores.items():
            runtime = NodeRuntime(name, store, rng, lambda: True, time.time)
            self.planes[name] = DataPlane(runtime, configuration, RADIO_KEY)
            self.pools[name], self.hosts[name] = runtime.workers, CollectorHost(BlockGenerator)
        budgets = dict.fromkeys(configuration.links, RadioBudget())
        self.host = GatewayHost(budgets, list(self.planes), rng)
        self.second = START_SECOND
        self.totals: Counter[str] = Counter()

    def elect_owners(self, member_index: int) -> None:
        placements = self.configuration.placements
        owners = {link: placements[link].members[member_index] for link in placements}
        for plane in self.planes.values():
            plane.apply_configuration(self.configuration, owners, Freshness.RECOVERED)

    def measure_seconds(self, second_count: int) -> Counter[str]:
        """Advance link time, and return the CPU seconds and bytes that it took."""
        self.totals = Counter(cpu=-time.process_time())
        for _ in range(second_count):
            self.second += 1
            for link in self.configuration.links:
                self.host.submit_tick(link, self.second, 5 * [PACKET])
            for offset in np.arange(0, 1, TIMER_INTERVAL_SECONDS).tolist():
                for machine in (self.host, *self.planes.values()):
                    machine.advance_time(self.second + offset)
                while self._exchange_frames():
                    pass
        self.totals["cpu"] += time.process_time()
        return self.totals

    def _exchange_frames(self) -> bool:
        frames = deque((GATEWAY_NAME, *each) for each in self.host.drain_frames())
        has_operations = False
        for name, plane in self.planes.items():
            output = plane.drain_output()
            frames += [(name, *each) for each in output.frames]
            for worker_id, frame in self.pools[name].drain_frames():
                results = [result for result, _ in self.hosts[name].execute_round(frame)]
                self.pools[name].receive_frame(worker_id, ENCODER.encode(results))
                has_operations = True
            for operation in output.disk_operations:
                self.totals["store_cpu"] -= time.process_time()
                operation.execute_on(self.stores[name])
                self.totals["store_cpu"] += time.process_time()
                plane.finish_disk_operation(operation)
                has_operations = True
        for sender, recipient, frame in frames:
            self.totals["bytes"] += len(frame)
            if recipient == GATEWAY_NAME:
                self.host.receive_frame(sender, frame)
            elif sender == GATEWAY_NAME:
                self.planes[recipient].receive_gateway_frame(sender, frame)
            else:
                self.planes[recipient].receive_node_frame(sender, frame)
        return has_operations or bool(frames)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--links", type=int, default=40)
    parser.add_argument("--seconds", type=int, default=900, help="link time to measure")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        harness = Harness(Path(directory), arguments.links)
        harness.elect_owners(0)
        harness.measure_seconds(5)
        steady = harness.measure_seconds(arguments.seconds)
        harness.elect_owners(1)
        failover = harness.measure_seconds(2)
        block_count = arguments.links * arguments.seconds * SENSOR_COUNT / BLOCK_SECONDS
        for store in harness.stores.values():
            counts = [count_readings(store.get_summary(link).covered) for link in store.get_links()]
            assert min(counts) >= (arguments.seconds + 5) * SENSOR_COUNT, counts
            store.close()
    print(f"CPU per block, 5 replicas:  {1e6 * steady['cpu'] / block_count:6.0f} us")
    print(f"  of which in the stores:   {1e6 * steady['store_cpu'] / block_count:6.0f} us")
    print(f"Bytes sent per block:       {steady['bytes'] / block_count:6.0f}")
    print(f"CPU per link and failover:  {1e3 * failover['cpu'] / arguments.links:6.0f} ms")


if __name__ == "__main__":
    main()
