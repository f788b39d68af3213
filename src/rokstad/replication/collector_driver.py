"""The path from a gateway's ticks, through the `LinkCollector`, to quorum writes."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from rokstad.collector.link import LinkCollector
from rokstad.configuration.model import Inventory
from rokstad.protocol.link import LinkConfig, Packet
from rokstad.protocol.ranges import add_range
from rokstad.protocol.records import LostRange, Record, SeriesStart
from rokstad.replication import messages
from rokstad.replication.coverage import (
    find_missing_coverage,
    list_sensor_ranges,
)
from rokstad.replication.gateway_session import GatewaySession
from rokstad.replication.publication import Publisher
from rokstad.replication.quorum import QuorumWriter
from rokstad.replication.reconciliation import Reconciler
from rokstad.replication.runtime import LinkContext
from rokstad.replication.side_information import SideInformation
from rokstad.storage.coverage import Coverage, subtract_coverage
from rokstad.storage.summary import copy_summary

# Asking every sensor for its rate costs airtime, so a recovered quorum is worth a short wait.
_RATE_TABLE_TIMEOUT_SECONDS = 2.0
# The airtime that an unknown rate costs: a status, its grant, and the retries that it delays.
_UNKNOWN_RATE_BYTES = 45
# If a recovered quorum appears later, a new collector is cheaper than asking for more rates.
_MAX_UNKNOWN_RATES = 20


@dataclass(frozen=True)
class CollectorInputs:
    """What a link's collector is built from. The gateway supplies the budget of `config`."""

    config: LinkConfig
    # A change replaces the shared predictor, so the collector must be rebuilt too.
    neighbours: Inventory
    side_information: SideInformation
    create_collector: Callable[..., LinkCollector]


class CollectorDriver:
    """Runs one collector from the gateway's first tick, through consecutive epochs of one node.

    The collector's beacons, rate versions and revisions keep the epoch in which it was created.
    """

    def __init__(self, context: LinkContext, inputs: CollectorInputs) -> None:
        self._context = context
        self._clock = context.runtime.clock
        self._inputs = inputs
        self._collector: LinkCollector | None = None
        self._is_rate_table_complete = False
        self._pending_writes: deque[tuple[list[Record], Callable[[], None]]] = deque()
        # The ranges that the collector expects from repair, and so does not request by radio.
        self._repairing: Coverage = {}
        # The ranges that sensors have reported as overwritten.
        self._overwritten: Coverage = {}
        self.session: GatewaySession | None = None
        self.has_quorum = True
        # Set if the collector's premises no longer hold. Its successor needs higher revisions.
        self.needs_new_epoch = False

    @property
    def is_starting(self) -> bool:
        """Whether a gateway has sent ticks, but the collector does not exist yet."""
        return self.session is not None and self._collector is None

    def begin_epoch(
        self, writer: QuorumWriter, publisher: Publisher, reconciler: Reconciler
    ) -> None:
        """Write through `writer` from now on, first what the previous epoch did not commit."""
        self._writer, self._reconciler = writer, reconciler
        self._durable, self._publisher = publisher.durable, publisher
        publisher.set_sensors(self._inputs.config.sensors)
        for records, _ in self._pending_writes:
            writer.submit_write(records, self._confirm_write)
        if self._collector is None:
            return
        publisher.set_collector(self._collector)
        publisher.set_second(self._collector.second)

    def receive_ticks(self, peer: str, batch: messages.TickBatch) -> None:
        selected = self._context.gateways.select_session(batch, now=self._clock.now)
        if self.session and self.session.session != selected:
            # Another gateway may have another budget, and an earlier link time.
            self.needs_new_epoch = True
        elif batch.session == selected:
            self.session = self.session or GatewaySession(self._context, peer, batch)
            self.session.receive_batch(peer, batch)
            self.process_ticks()

    def process_ticks(self) -> None:
        """Process the waiting ticks. Without a quorum they stay in the gateway's buffer."""
        session = self.session
        if not (session and session.ticks and self.has_quorum) or self._writer.is_congested:
            return
        collector = self._collector or self._start_collector(session)
        if collector is None:
            return
        beacons: list[Packet] = []
        while session.ticks:
            beacons = self._process_tick(collector, session, session.ticks.popleft())
        session.send_reply(beacons)
        if self._overwritten:
            self._declare_losses(collector)

    def confirm_merge(self, metadata: list[Record], covered: Coverage) -> None:
        """Pass on what the replicas' reports have shown to be durable."""
        collector = self._collector
        if collector is None:
            self.process_ticks()
            return
        collector.confirm_coverage(covered)
        collector.confirm_records([r for r in metadata if isinstance(r, SeriesStart | LostRange)])
        self._declare_losses(collector)
        self._repairing = find_missing_coverage(self._durable, self._repairing)
        if self._reconciler.has_complete_metadata and not self._is_rate_table_complete:
            self._is_rate_table_complete = True
            modes = [status.mode for status in collector.get_sensor_statuses()]
            self.needs_new_epoch |= modes.count("unknown") > _MAX_UNKNOWN_RATES
        if self._reconciler.has_merged_reports(self._writer.get_reachable_replicas()):
            available = self._reconciler.get_repairing_coverage()
            self.needs_new_epoch |= bool(subtract_coverage(self._repairing, available))

    def _start_collector(self, session: GatewaySession) -> LinkCollector | None:
        neighbourhood = self._inputs.side_information.prepare_neighbourhood(
            self._context.link, session.start_second
        )
        is_overdue = self._clock.now - session.start_time >= self._get_rate_table_timeout(session)
        if neighbourhood is None or not (self._reconciler.has_complete_metadata or is_overdue):
            return None
        self._repairing = self._reconciler.get_repairing_coverage()
        self._is_rate_table_complete = self._reconciler.has_complete_metadata
        self._collector = self._inputs.create_collector(
            replace(self._inputs.config, budget=session.budget),
            epoch=self._publisher.owned.epoch,
            summary=copy_summary(self._durable),
            repairing=self._reconciler.get_repairing_coverage(),
            is_rate_table_complete=self._is_rate_table_complete,
            neighbourhood=neighbourhood,
            second=session.start_second,
        )
        self._publisher.set_collector(self._collector)
        return self._collector

    def _get_rate_table_timeout(self, session: GatewaySession) -> float:
        """Return the seconds to wait for a recovered quorum.

        Without it, each buffered periodic packet waits for a status. After a long outage,
        the wait therefore lasts as long as the link would need to replace the table by radio.
        """
        if session.current_second is not None:
            return _RATE_TABLE_TIMEOUT_SECONDS
        byte_count = _UNKNOWN_RATE_BYTES * len(self._inputs.config.sensors)
        return max(byte_count / session.budget.bytes_per_second, _RATE_TABLE_TIMEOUT_SECONDS)

    def _process_tick(
        self, collector: LinkCollector, session: GatewaySession, tick: messages.Tick
    ) -> list[Packet]:
        link = self._context.link
        can_transmit = tick.second == session.current_second and not session.ticks
        step = collector.advance(tick.second, tick.arrivals, can_transmit=can_transmit)
        self._publisher.set_second(tick.second)
        records: list[Record] = []
        for record in step.records:
            if type(record) is LostRange:
                add_range(
                    self._overwritten.setdefault(record.address, []), record.start, record.end
                )
            else:
                records.append(record)
        session.mark_processed(tick.second, has_records=bool(records))
        if records:
            self._submit_write(records, partial(self._confirm_tick, collector, session, records))
            self._inputs.side_information.publish_blocks(link, records)
        return step.beacons

    def _submit_write(self, records: list[Record], on_commit: Callable[[], None]) -> None:
        self._pending_writes.append((records, on_commit))
        self._writer.submit_write(records, self._confirm_write)

    def _confirm_write(self) -> None:
        _, on_commit = self._pending_writes.popleft()
        on_commit()

    def _confirm_tick(
        self, collector: LinkCollector, session: GatewaySession, records: list[Record]
    ) -> None:
        self._context.runtime.counters["committed_records"] += len(records)
        collector.confirm_records(records)
        session.mark_committed()

    def _declare_losses(self, collector: LinkCollector) -> None:
        """Write as lost what sensors have overwritten, once every replica has shown it absent."""
        if not self._reconciler.has_merged_reports(self._context.replica_set.nodes):
            return
        undelivered = find_missing_coverage(self._durable, self._overwritten)
        lost = subtract_coverage(undelivered, self._reconciler.get_repairing_coverage())
        self._overwritten = subtract_coverage(undelivered, lost)
        records: list[Record] = [LostRange(*each) for each in list_sensor_ranges(lost)]
        if records:
            self._submit_write(records, partial(collector.confirm_records, records))
