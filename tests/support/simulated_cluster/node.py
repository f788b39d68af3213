"""A node: the production `DataPlane` on an in-memory `Store` with a simulated disk."""

from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

from rokstad.configuration.local_copy import CopyUpdate
from rokstad.configuration.model import Configuration
from rokstad.configuration.replica_set import ChangeReady
from rokstad.delivery.source import LinkSource
from rokstad.ownership import events, worker_messages
from rokstad.ownership.data_plane import DataPlane
from rokstad.ownership.owner import Owner
from rokstad.ownership.runtime import NodeRuntime
from rokstad.ownership.workers import RemoteObject, WorkerPool
from rokstad.protocol.records import Block, LostRange, Record
from rokstad.replication.coverage import list_sensor_ranges
from rokstad.replication.disk import DiskOperation, FileOperation, WriteOperation
from rokstad.replication.timers import Clock
from rokstad.storage.batches import unpack_records
from rokstad.storage.coverage import subtract_coverage
from rokstad.storage.errors import DamagedDataError, DiskFullError
from rokstad.storage.store import Store
from rokstad.storage.summary import list_metadata_records
from tests.support.simulated_cluster.configuration_driver import ConfigurationDriver
from tests.support.simulated_cluster.history import Acknowledgement, History, Sync
from tests.support.simulated_cluster.network import Network
from tests.support.simulated_cluster.scheduler import Process, Scheduler
from tests.support.simulated_cluster.workers import SimulatedWorkers

RADIO_KEY = bytes(range(32))
GATEWAY_NAME = "gateway"
NORMAL_DISK_DELAY_SECONDS = 0.003

DiskSnapshot = tuple[bytes | None, CopyUpdate]


class RecordingPool(WorkerPool):
    """Records what the owner calls durable, which is earlier than any beacon that says so."""

    def __init__(self, history: History, clock: Clock) -> None:
        super().__init__(clock, max_shared_count=1)
        self._history = history

    def create_object(self, *arguments: Any, **options: Any) -> RemoteObject:
        remote = super().create_object(*arguments, **options)
        submit_request, link = remote.submit_request, None
        submit_tick, confirm_ticks, unconfirmed = remote.submit_tick, remote.confirm_ticks, {}

        def record_request(request, on_result=None):
            nonlocal link
            covered, records = {}, []
            match request:
                case worker_messages.CreateCollector(config=config, summary=summary):
                    link, covered, records = config.link, summary.covered, summary.rates.values()
                case worker_messages.ConfirmRecords():
                    records = request.records
                case worker_messages.ConfirmCoverage():
                    covered = request.covered
            if covered or records:
                blocks = [Block(*each, b"") for each in list_sensor_ranges(covered)]
                self._history.events.append(Acknowledgement(link, [*blocks, *records]))
            submit_request(request, on_result)

        def record_tick(queued, on_result):
            def record_result(result):
                unconfirmed[queued.tick.second] = unpack_records(result.records)
                on_result(result)

            submit_tick(queued, record_result)

        def record_confirmation(second):
            for each in [each for each in unconfirmed if each <= second]:
                if records := unconfirmed.pop(each):
                    self._history.events.append(Acknowledgement(link, records))
            confirm_ticks(second)

        remote.submit_request, remote.submit_tick = record_request, record_tick
        remote.confirm_ticks = record_confirmation
        return remote


class SimulatedNode(Process):
    """A write reaches `store` only when it completes, so killing the process is a power loss."""

    def __init__(
        self,
        name: str,
        scheduler: Scheduler,
        network: Network,
        history: History,
        configuration: Configuration,
    ) -> None:
        super().__init__(name, scheduler)
        self._network = network
        self._history = history
        self._operations: list[DiskOperation] = []
        self.control = ConfigurationDriver(self, network, history, configuration)
        self.store = Store(None)
        self.counters: Counter[str] = Counter()
        self.sources: dict[str, LinkSource] = {}
        self.disk_delay_seconds = NORMAL_DISK_DELAY_SECONDS
        self.read_delay_seconds = self._read_end_time = 0.0
        self.is_disk_full = False
        self.workers = SimulatedWorkers(self)
        # A collector's failure fails the test, unless this is a list.
        self.expected_failures: list[events.CollectorFailed] | None = None
        self.has_lease = True
        self.send_control_event: Callable[[str, events.Event], None] = lambda *_: None

    @property
    def configuration(self) -> Configuration:
        return self.control.copy.configuration

    def start_process(self) -> None:
        if self.is_running:
            return
        runtime = NodeRuntime(
            self.name,
            self.store,
            self.scheduler.create_rng(),
            has_lease=lambda: self.has_lease,
            get_unix_time=lambda: self.scheduler.now + self.clock_offset,
            counters=self.counters,
        )
        runtime.workers = RecordingPool(self._history, runtime.clock)
        self.workers.attach_pool(runtime.workers)
        self.control.load_copy()
        self.plane = DataPlane(runtime, self.configuration, RADIO_KEY)
        self.owners: Mapping[str, str] = {}
        self.is_running = True

    def kill_process(self) -> None:
        super().kill_process()
        for operation in self._operations:
            if self.scheduler.rng.random() < 0.5:
                self._execute_operation(operation)
        self._operations, self.sources = [], {}

    def take_snapshot(self) -> DiskSnapshot:
        return self.store.take_snapshot(), self.control.stored

    def replace_disk(self, snapshot: DiskSnapshot | None = None) -> None:
        """Kill the process, and give the node an old disk or by default an empty one."""
        self.kill_process()
        self.store.close()
        store_data, self.control.stored = snapshot or (None, self.control.provisioned)
        self.store = Store(None, snapshot=store_data)
        self.control.load_copy()

    def write_records(self, link: str, records: list[Record]) -> None:
        """Put `records` on the disk, as if an earlier owner had sent them."""
        self.store.write({link: records})
        self._history.events.append(Sync(link, self.name, records))

    def corrupt_blocks(self, link: str) -> None:
        """Lose half of the link's block ranges, as a failed checksum does."""
        store, rng = self.store, self.scheduler.rng
        summary, epoch = store.get_summary(link), store.get_epoch(link)
        intact = [each for each in list_sensor_ranges(summary.covered) if rng.random() < 0.5]
        records = [*store.read_blocks(link, intact), *list_metadata_records(summary)]
        store.drop_link(link)
        while store.delete_released_entries():
            pass
        store.write({link: records}, {link: epoch})
        self.apply_input(partial(self.plane.report_damage, link))

    def apply_view(self, owners: Mapping[str, str]) -> None:
        """Give the data plane `owners` and the node's own copy of the configuration."""
        self.owners = dict(owners)
        copy = self.control.copy
        view = self.configuration, self.owners, copy.freshness
        self.apply_input(partial(self.plane.apply_configuration, *view))

    def get_owner(self, link: str) -> Owner | None:
        return self.plane.get_owner(link) if self.is_running and not self.is_paused else None

    def get_replica_state(self, link: str) -> str | None:
        status = self.plane.get_replica_statuses().get(link) if self.is_running else None
        return status.state if status else None

    def receive_frame(self, sender: str, frame: bytes) -> None:
        self.charge_frame(frame)
        if sender.startswith(GATEWAY_NAME):
            self.plane.receive_gateway_frame(sender, frame)
        else:
            self.plane.receive_node_frame(sender, frame)

    def advance_time(self, now: float) -> None:
        self.plane.advance_time(now)

    def flush_output(self) -> None:
        output = self.plane.drain_output()
        self.workers.flush_output()
        for peer, frame in output.frames:
            self.charge_frame(frame)
            self._network.send_frame(self.name, peer, frame)
        for operation in output.disk_operations:
            self._operations.append(operation)
            delay = self.disk_delay_seconds * self.scheduler.rng.uniform(0.2, 1.8)
            if self.read_delay_seconds and not isinstance(operation, WriteOperation):
                # One thread executes all reads.
                now = self.scheduler.now
                self._read_end_time = max(self._read_end_time, now) + self.read_delay_seconds
                delay += self._read_end_time - now
            finish_operation = partial(self._finish_operation, operation)
            self.scheduler.call_later(delay, partial(self.apply_input, finish_operation))
        for event in output.events:
            self._handle_event(event)

    def _finish_operation(self, operation: DiskOperation) -> None:
        if operation in self._operations:
            self._operations.remove(operation)
            self._execute_operation(operation)
            self.plane.finish_disk_operation(operation)

    def _execute_operation(self, operation: DiskOperation) -> None:
        if isinstance(operation, FileOperation) and operation.is_write:
            self._write_files(operation)
            return
        written = operation.records if isinstance(operation, WriteOperation) else {}
        if written and self.is_disk_full:
            operation.errors = {link: DiskFullError("full") for link, _ in operation.callbacks}
            return
        operation.execute_on(self.store)
        self._check_errors(operation)
        self._history.events += [
            Sync(link, self.name, unpack_records(written[link])) for link in written
        ]

    def _write_files(self, operation: FileOperation) -> None:
        """Record what the operation has added to the store, as that reads back."""
        link, store = operation.link, self.store
        # Deleting an incomplete copy needs no space.
        if self.is_disk_full and operation.function.__name__ != "delete_segments":
            operation.errors = {link: DiskFullError("full")}
            return
        previous = store.get_summary(link)
        operation.execute_on(store)
        self._check_errors(operation)
        current = store.get_summary(link)
        added = subtract_coverage(current.covered, previous.covered)
        lost = list_sensor_ranges(subtract_coverage(current.lost, previous.lost))
        blocks = None
        while blocks is None:
            # The read also opens the hour's older segments, whose injected damage it then detects.
            with suppress(DamagedDataError):
                blocks = store.read_blocks(link, list_sensor_ranges(added))
        assert not subtract_coverage(added, store.get_summary(link).covered), "the copy is damaged"
        records = [*blocks, *(LostRange(*each) for each in lost)]
        self._history.events.append(Sync(link, self.name, records))

    def _check_errors(self, operation: DiskOperation) -> None:
        assert not operation.errors, operation.errors

    def _handle_event(self, event: events.Event) -> None:
        match event:
            case events.OwnershipStarted():
                self.sources[event.link] = LinkSource(
                    event.owned.summary, event.owned.sensors, event.owned.view
                )
            case events.OwnershipEnded():
                del self.sources[event.link]
            case events.SensorsEdited():
                self.sources[event.link].set_edited_sensors(event.sensors)
            case events.RecordsCommitted(records=[]):
                self.sources[event.link].scan_summary()
            case events.RecordsCommitted():
                self.sources[event.link].note_records(event.records)
            case events.CollectorFailed():
                assert self.expected_failures is not None, event.failure.traceback or event
                self.expected_failures.append(event)
            case ChangeReady() | events.ResignationRequested():
                self.send_control_event(self.name, event)
