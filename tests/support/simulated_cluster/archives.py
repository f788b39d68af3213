"""Seeded runs whose nodes have real archives, so that repair copies files under faults.

A period is one hour, and an extent 512 bytes. Each node has sealed the history in its own way.
"""

import random
import shutil
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from itertools import count, pairwise
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from rokstad.codec.quantizer import quantize_values
from rokstad.protocol.ranges import subtract_ranges
from rokstad.protocol.records import LostRange, SeriesStart
from rokstad.replication import merges
from rokstad.replication.coverage import clip_coverage, list_sensor_ranges
from rokstad.replication.disk import DiskOperation, WriteOperation
from rokstad.storage import checksums, segment, segment_transfer
from rokstad.storage.archiver import Archiver
from rokstad.storage.coverage import HOUR_SECONDS
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.store import Store
from tests.support.simulated_cluster.cluster import START_SECOND, ClusterOptions, SimulatedCluster
from tests.support.simulated_cluster.faults import FaultInjector
from tests.support.simulated_cluster.fixtures import shorten_periods
from tests.support.simulated_cluster.history import Sync
from tests.support.simulated_cluster.node import DiskSnapshot, SimulatedNode
from tests.support.simulated_cluster.validators import validate_history
from tests.support.storage import create_block, flip_bit, install_segment

# The whole hours before the run end here.
ARCHIVE_END = START_SECOND - START_SECOND % HOUR_SECONDS
_FAULT_SECONDS = 40
# The archiver's clock runs this much faster, so that it seals and merges during a run.
_MAINTENANCE_SPEED = 50


class ArchivingNode(SimulatedNode):
    """Its store is in a directory. A kill reopens it, and so deletes the incomplete copies."""

    def attach_directory(self, directory: Path) -> None:
        self._directories = (directory / f"{self.name}-{index}" for index in count())
        self.store.close()
        self._open_store(next(self._directories))

    def kill_process(self) -> None:
        if self.is_running and self.store.directory:
            self.counters["interrupted_copies"] += any(self.store.directory.glob("staging/*"))
            super().kill_process()
            self.store.close()
            self._open_store(self.store.directory)
        else:
            super().kill_process()

    def take_snapshot(self) -> DiskSnapshot:
        return shutil.copytree(self.store.directory, next(self._directories)), self.control.stored

    def replace_disk(self, snapshot: DiskSnapshot | None = None) -> None:
        self.kill_process()
        self.store.close()
        source, self.control.stored = snapshot or (None, self.control.provisioned)
        directory = next(self._directories)
        self._open_store(shutil.copytree(source, directory) if source else directory)
        self.control.load_copy()

    def corrupt_blocks(self, link: str) -> None:
        """Damage a file, which the scrub then finds."""
        self.damage_file(link)
        self.scrub_segments()

    def damage_file(self, link: str) -> None:
        """Flip a bit of a file of the history, without the node's knowledge."""
        catalog, rng = self.store.archive.get_catalog(link), self.scheduler.rng
        if segments := catalog.find_segments(0, ARCHIVE_END):
            paths = segment.list_segment_paths(catalog.directory, rng.choice(segments).name)
            path = rng.choice([paths[0], *paths[:-1]])
            flip_bit(path, rng.randrange(path.stat().st_size))

    def scrub_segments(self) -> None:
        for each in self.store.archive.list_segments():
            with suppress(DamagedDataError), self.store.handle_damage(each.link):
                self.store.archive.verify_segment(each, 0)

    def run_maintenance(self) -> None:
        """Run a pass of the archiver, now and at random intervals."""
        self.scheduler.call_later(self.scheduler.rng.uniform(1, 8), self.run_maintenance)
        if self.is_running and not self.is_paused:
            now = self.scheduler.now * _MAINTENANCE_SPEED
            self._archiver.run_pass(self.configuration.links, now)

    def _open_store(self, directory: Path) -> None:
        self.store = Store(directory)
        self.store.add_damage_listener(self._report_damage)
        self._archiver = Archiver(self.store)
        # Tiers play no part in repair, and would take most of the run's time.
        self._archiver._update_tiers = lambda *_: False

    def _report_damage(self, link: str) -> None:
        self.counters["detected_damage"] += 1
        if self.is_running:
            self.plane.report_damage(link)

    def _check_errors(self, operation: DiskOperation) -> None:
        for error in operation.errors.values():
            assert isinstance(error, DamagedDataError), error
            assert not isinstance(operation, WriteOperation)


class ArchivingCluster(SimulatedCluster):
    """`hour_count` hours precede the run. They have `gap_count` lost ranges per sensor."""

    node_type = ArchivingNode

    def __init__(self, directory: Path, hour_count: int, gap_count: int = 0, **options) -> None:
        first_second = ARCHIVE_END - hour_count * HOUR_SECONDS
        super().__init__(ClusterOptions(archived_count=START_SECOND - first_second, **options))
        rng, addresses = self.scheduler.rng, range(self.options.sensor_count)
        seconds = range(first_second + 10, START_SECOND - 10, 10)
        self._gaps = {
            address: [(each, each + 3) for each in sorted(rng.sample(seconds, gap_count))]
            for address in addresses
        }
        self.kill_nodes(self.nodes)
        for node in self.nodes.values():
            node.attach_directory(directory)
            for link, replica_set in self.initial_configuration.placements.items():
                if node.name in replica_set.nodes:
                    self._write_history(node, link)
        self.record_first_streams()
        self.start_nodes(self.nodes)
        poll_stream = self.clients._poll_stream

        def poll_unless_damaged(*arguments) -> None:
            with suppress(DamagedDataError):
                poll_stream(*arguments)

        self.clients._poll_stream = poll_unless_damaged

    def _write_history(self, node: ArchivingNode, link: str) -> None:
        start, rng = self.history.start, self.scheduler.rng
        symbols = quantize_values(self.history.samples[link].T.copy())
        covered = {
            address: subtract_ranges([(start, START_SECOND)], gaps)
            for address, gaps in self._gaps.items()
        }

        def get_symbols(address, first, end):
            return symbols[address, first - start : end - start]

        def list_blocks(first, end):
            runs = list_sensor_ranges(clip_coverage(covered, first, end))
            return [create_block(run[0], run[1], get_symbols(*run)) for run in runs]

        sensors = self.initial_configuration.links[link]
        for hour in range(start, ARCHIVE_END, HOUR_SECONDS):
            period = hour, hour + HOUR_SECONDS
            cuts = sorted(rng.sample(range(*period), rng.choice((0, 0, 1, 2))))
            for part in pairwise([hour, *cuts, period[1]]):
                clipped = clip_coverage(covered, *part)
                install_segment(node.store, link, sensors, period, clipped, get_symbols)
        node.store.rebuild_coverage(link)
        self.history.events.append(Sync(link, node.name, list_blocks(start, ARCHIVE_END)))
        records = [SeriesStart(address, start) for address in covered]
        records += [LostRange(*run) for run in list_sensor_ranges(self._gaps)]
        node.write_records(link, [*records, *list_blocks(ARCHIVE_END, START_SECOND)])


@contextmanager
def run_archiving_cluster(hour_count: int, **options) -> Iterator[ArchivingCluster]:
    """Yield a recovered cluster. Afterwards, heal it and check every promise and every file."""
    with ExitStack() as stack:
        stack.enter_context(shorten_periods(HOUR_SECONDS))
        names = random.Random(0)
        for module, name, value in (
            (checksums, "EXTENT_BYTES", 512),
            (segment_transfer, "PIECE_BYTES", 1024),
            (merges, "_SMALL_REPAIR_READINGS", 200),
            (
                segment,
                "secrets",
                SimpleNamespace(token_hex=lambda size: names.randbytes(size).hex()),
            ),
        ):
            stack.enter_context(patch.object(module, name, value))
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(closing(ArchivingCluster(directory, hour_count, **options)))
        cluster.run_for(3.5)
        try:
            yield cluster
            cluster.heal_faults()
            cluster.wait_for_convergence()
            # A copy that outlives its merge ends within its timeout.
            cluster.run_for(12)
            assert not [*(path for n in cluster.nodes.values() for path in _list_staged(n))]
        finally:
            validate_history(cluster.history)


def run_archive_seed(seed: int) -> Counter[str]:
    """Like `run_seed`. Wiped nodes crash during their copies, and one has undetected damage."""
    rng = random.Random(seed)
    options = {
        "seed": seed,
        "node_count": rng.randint(5, 7),
        "link_count": rng.choice((1, 1, 2)),
        "sensor_count": 2,
        "sample_count": _FAULT_SECONDS + 10,
        "gap_count": rng.choice((0, 30)),
    }
    with run_archiving_cluster(rng.randint(1, 3), **options) as cluster:
        cluster.network.mean_delay_seconds = rng.choice((0.002, 0.05, 0.2))
        injector = _ArchiveFaults(cluster)
        for node in cluster.nodes.values():
            node.run_maintenance()
        injector.run_for(_FAULT_SECONDS)
        cluster.heal_faults()
        cluster.wait_for_convergence()
        for node in cluster.nodes.values():
            failure_count = node.counters["detected_damage"]
            node.scrub_segments()
            assert node.name == "B" or node.counters["detected_damage"] == failure_count
    counts = sum((node.counters for node in cluster.nodes.values()), Counter[str]())
    counts.update({f"fault_{name}": count for name, count in injector.counts.items()})
    return counts


class _ArchiveFaults(FaultInjector):
    def __init__(self, cluster: ArchivingCluster) -> None:
        super().__init__(cluster)
        self._faults += ["_inject_interrupted_copy", "_inject_undetected_damage"] * 2

    def _inject_interrupted_copy(self, node: ArchivingNode):
        """Kill a wiped node, or a source, while the node has an incomplete segment."""
        if not self._inject_empty_disk(node):
            return None
        node.start_process()
        self._cluster.scheduler.run_until(partial(_list_staged, node), 5)
        return self._inject_power_loss(self._rng.choice((node, self._choose_node())))

    def _inject_undetected_damage(self, _: ArchivingNode):
        """Only one node has any, since the limits of the other faults cannot account for it."""
        self._cluster.nodes["B"].damage_file(self._rng.choice(self._cluster.links))
        return lambda: None


def _list_staged(node: ArchivingNode) -> list[Path]:
    return list(node.store.directory.glob("staging/*/*"))
