"""The path from a gateway's ticks, through the collector in a worker, to quorum writes."""

from collections import deque
from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace

from rokstad.ownership import worker_messages
from rokstad.ownership.gateway_session import GatewaySession
from rokstad.ownership.publication import Publisher
from rokstad.ownership.quorum import QuorumWriter
from rokstad.ownership.reconciliation import Reconciler
from rokstad.ownership.remote_collector import RemoteCollector
from rokstad.ownership.remote_predictor import RemotePredictor
from rokstad.ownership.runtime import ShardContext
from rokstad.ownership.side_information import SideInformation
from rokstad.protocol.link import LinkConfig
from rokstad.protocol.ranges import add_range, add_ranges, subtract_ranges
from rokstad.protocol.records import LinkSummary, LostRange, Record, Stream
from rokstad.replication import messages
from rokstad.replication.coverage import (
    find_missing_coverage,
    list_sensor_ranges,
)
from rokstad.series.view import SeriesView
from rokstad.storage.batches import PackedRecord, count_records, unpack_records
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND, Coverage, subtract_coverage
from rokstad.storage.range_list import collapse_history
from rokstad.storage.summary import get_horizon, list_metadata_records

# Asking every sensor for its rate costs airtime, so a recovered quorum is worth a short wait.
_RATE_TABLE_TIMEOUT_SECONDS = 2.0
# The airtime that an unknown rate costs: a status, its grant, and the retries that it delays.
_UNKNOWN_RATE_BYTES = 45
# A provisional first branch keeps a sparse id, which archives worse, so it awaits a recovery too.
_FIRST_BRANCH_TIMEOUT_SECONDS = 20.0


class CollectorDriver:
    """Runs one collector from the gateway's first tick, through consecutive epochs of one node.

    The collector's beacons, rate versions and revisions keep the epoch in which it was created.
    Its worker has one of its ticks at a time, so a backlog delays other links by one tick.
    """

    def __init__(
        self, context: ShardContext, config: LinkConfig, side_information: SideInformation
    ) -> None:
        self._context = context
        self._clock = context.runtime.clock
        self._config, self._side_information = config, side_information
        self._fault = side_information.faults.get_fault(context.link)
        self._predictor: RemotePredictor | None = None
        self._collector: RemoteCollector | None = None
        self._has_epoch = False
        # Whether a tick's result is awaited, and that result until an epoch can write it.
        self._has_pending_tick = False
        self._tick_result: worker_messages.TickResult | None = None
        self._is_rate_table_complete = False
        self._pending_writes: deque[tuple[Sequence[PackedRecord], Callable[[], None]]] = deque()
        # The ranges that the collector expects from repair, and so does not request by radio.
        self._repairing: Coverage = {}
        # The ranges that sensors have reported as overwritten.
        self._overwritten: Coverage = {}
        # The retention horizon that the collector has been told.
        self._horizon = MIN_SECOND
        self._assumed_history: Coverage | None = None
        # The view by which the collector's ids are converted. It can be that of an earlier epoch.
        self._view = SeriesView((), LinkSummary())
        # The streams that the collector has reported, and that no epoch has given a branch yet.
        self._proposed_streams: list[Stream] = []
        self.session: GatewaySession | None = None
        self.has_quorum = True
        self._is_outdated = False

    @property
    def needs_new_epoch(self) -> bool:
        """Whether the collector must be replaced. Its successor needs higher revisions."""
        parts = self._predictor, self._collector
        return (
            self._is_outdated
            or self._view.is_outdated
            or any(part and part.remote.is_closed for part in parts)
        )

    @property
    def is_busy(self) -> bool:
        """Whether a gateway's ticks wait for the collector's start or for its worker."""
        return self.session is not None and (self._collector is None or self._has_pending_tick)

    @property
    def expects_tick(self) -> bool:
        """Whether the gateway's next tick is due within a second."""
        return self.session is not None and self._clock.now - self.session.contact_time <= 1.0

    def begin_epoch(
        self, writer: QuorumWriter, publisher: Publisher, reconciler: Reconciler
    ) -> None:
        """Write through `writer` from now on, first what the previous epoch did not commit."""
        self._writer, self._reconciler, self._has_epoch = writer, reconciler, True
        self._durable, self._publisher = publisher.durable, publisher
        for records, _ in self._pending_writes:
            writer.submit_write(records, self._confirm_write)
        if self._collector:
            publisher.set_collector(self._collector)
            publisher.set_second(self._collector.submitted_second - self._has_pending_tick)

    def end_epoch(self) -> None:
        """Write nothing until the next `begin_epoch`."""
        self._has_epoch = False

    def close(self) -> None:
        """Delete the collector. The predictor remains for the link's next one."""
        if self._collector:
            self._collector.remote.close()

    def discard_idle_predictor(self) -> None:
        """Make the next collector train a new predictor, since an edge has added readings."""
        if self.session is None:
            self._side_information.release_predictor(self._context.link)

    def receive_ticks(self, peer: str, batch: messages.TickBatch) -> None:
        selected = self._context.gateways.select_session(
            batch, now=self._clock.now, max_age=self._config.max_age
        )
        if self.session and self.session.session != selected:
            # Another gateway may have another budget, and an earlier link time.
            self._is_outdated = True
        elif batch.session == selected:
            if self.session is None:
                key = self._config.derive_witness_key(self._context.runtime.cluster_incarnation)
                self.session = GatewaySession(self._context, peer, batch, key)
            self.session.receive_batch(peer, batch)
            if self._has_epoch and self._find_hidden_records(self.session) is None:
                self.session.send_reply([], requests_witness=True)
            self.process_ticks()

    def process_ticks(self) -> None:
        """Submit the next tick. Without a quorum, ticks stay in the gateway's buffer."""
        session = self.session
        if session is None or not self._has_epoch:
            return
        if self._collector and self._tick_result:
            self._finish_tick(self._collector, session, self._tick_result)
        if self._collector and self._proposed_streams and self._publisher.is_started:
            self._record_branches(self._collector, session)
        if self._has_pending_tick or not (session.ticks and self.has_quorum):
            return
        collector = self._collector or self._start_collector(session)
        if collector is None or self._writer.is_congested:
            return
        if (horizon := get_horizon(self._durable)) > self._horizon:
            self._horizon = horizon
            collector.remote.submit_request(worker_messages.SetHorizon(horizon))
        tick = session.ticks.popleft()
        if tick.second <= self._fault.second:
            tick = replace(tick, arrivals=[])
        self._has_pending_tick = True
        collector.process_tick(tick, self._store_result, session.get_beacon_deadline(tick.second))

    def confirm_merge(self, added: LinkSummary) -> None:
        """Pass on what the replicas' reports have shown to be durable."""
        collector, previous, self._view = self._collector, self._view, self._publisher.view
        if collector is None:
            self.process_ticks()
            return
        self._is_outdated |= previous.swapped_ids != self._view.swapped_ids
        if self._is_outdated or self._view.is_outdated:
            return
        if previous is not self._view:
            added = self._durable
        covered, lost = collapse_history(added.covered, added.lost)
        bounds = LinkSummary(lost=lost, series_starts=added.series_starts, branches=added.branches)
        collector.confirm_records(self._view.swap_records(list_metadata_records(bounds)))
        collector.confirm_coverage(self._view.swap_coverage(covered))
        self._declare_losses(collector)
        self._repairing = find_missing_coverage(self._durable, self._repairing)
        # Its successor requests the seconds that the backup could not supply.
        pending = self._publisher.restore.get_pending_history()
        self._is_outdated |= pending not in (None, self._assumed_history)
        # Its successor has the whole rate table.
        self._is_outdated |= (
            self._reconciler.has_complete_metadata and not self._is_rate_table_complete
        )
        if self._reconciler.has_merged_reports(self._writer.get_reachable_replicas()):
            available = self._reconciler.get_repairing_coverage()
            self._is_outdated |= bool(subtract_coverage(self._repairing, available))

    def _start_collector(self, session: GatewaySession) -> RemoteCollector | None:
        link = self._context.link
        if self._clock.now < self._fault.restart_time:
            return None
        predictor = self._predictor = self._predictor or self._side_information.acquire_predictor(
            link, session.start_second, self.process_ticks
        )
        is_overdue = self._clock.now - session.start_time >= self._get_rate_table_timeout(session)
        if not (
            predictor.is_ready(link) and (self._reconciler.has_complete_metadata or is_overdue)
        ):
            return None
        if (hidden := self._find_hidden_records(session)) != []:
            if hidden and not self._pending_writes:
                self._submit_write(hidden, self.process_ticks)
            return None
        self._repairing = self._reconciler.get_repairing_coverage()
        self._is_rate_table_complete = self._reconciler.has_complete_metadata
        # A collector requests neither covered nor lost seconds.
        covered, lost = collapse_history(self._durable.covered, self._durable.lost)
        # Nor those that are on their way from a backup.
        self._assumed_history = self._publisher.restore.get_pending_history()
        for key, ranges in (self._assumed_history or {}).items():
            covered[key] = list(covered.get(key, ()))
            add_ranges(covered[key], subtract_ranges(ranges, lost.get(key, ())))
        summary = replace(self._durable, covered=covered, lost=lost, chunks={}, time_errors={})
        request = worker_messages.CreateCollector(
            replace(self._config, budget=session.budget),
            predictor.remote.id,
            epoch=self._publisher.owned.epoch,
            summary=self._view.swap_summary(summary),
            repairing=self._view.swap_coverage(self._repairing),
            is_rate_table_complete=self._is_rate_table_complete,
            second=session.start_second,
            open_grants=session.inherited_grants,
            time_error=session.time_error,
        )
        remote = self._context.runtime.workers.create_object(
            predictor.remote.worker,
            self._record_failure,
            sensor_count=0,
            timeout_seconds=predictor.remote.timeout_seconds,
        )
        self._collector = RemoteCollector(remote, request)
        self._publisher.set_collector(self._collector)
        return self._collector

    def _find_hidden_records(self, session: GatewaySession) -> list[Record] | None:
        """Return what an old disk hides of the gateway's witness, or None if that is unknown."""
        if self._collector or self._reconciler.has_complete_metadata:
            return []
        return session.witness.find_missing_records(self._durable, len(self._config.sensors))

    def _knows_all_branches(self) -> bool:
        """An authentic witness does not show this, because the gateway's file can be old."""
        return self._is_rate_table_complete or self._reconciler.knows_first_branches

    def _record_failure(self, failure: worker_messages.Failure) -> None:
        assert self._collector
        link, side_information = self._context.link, self._side_information
        side_information.faults.record_failure(link, failure, self._collector.submitted_second)
        side_information.release_predictor(link)

    def _get_rate_table_timeout(self, session: GatewaySession) -> float:
        """Return the seconds to wait for a recovered quorum.

        Without it, each buffered periodic packet waits for a status. After a long outage,
        the wait therefore lasts as long as the link would need to replace the table by radio.
        """
        if session.current_second is not None:
            return _RATE_TABLE_TIMEOUT_SECONDS
        byte_count = _UNKNOWN_RATE_BYTES * len(self._config.sensors)
        return max(byte_count / session.budget.bytes_per_second, _RATE_TABLE_TIMEOUT_SECONDS)

    def _store_result(self, result: worker_messages.TickResult) -> None:
        self._tick_result = result
        self.process_ticks()

    def _finish_tick(
        self,
        collector: RemoteCollector,
        session: GatewaySession,
        result: worker_messages.TickResult,
    ) -> None:
        self._has_pending_tick, self._tick_result = False, None
        second = collector.submitted_second
        self._publisher.set_second(second)
        self._context.runtime.counters["missed_beacons"] += result.has_missed_beacon
        for lost in self._view.swap_records(result.overwritten):
            add_range(self._overwritten.setdefault(lost.stream_id, []), lost.start, lost.end)
        records = self._convert_records(result.records)
        session.mark_processed(second, has_records=bool(records))
        if second == session.current_second:
            self._context.gateways.count_on_air_second(session.session, result.empty_slot_count)
        if records:
            self._submit_write(
                records,
                partial(self._confirm_tick, collector, session, second, count_records(records)),
                may_wait=not (result.is_urgent or session.reports_commits),
            )
            self._side_information.publish_blocks(self._context.link, result.records)
        self._writer.release_held_writes()
        # An epoch's summary is empty until its first merge.
        has_witnessed = self._knows_all_branches() or session.witness.is_authentic
        may_update = self._publisher.is_started and has_witnessed
        update = session.witness.create_update(self._durable) if may_update else None
        session.send_reply(result.beacons, result.open_grants, update)
        if self._overwritten:
            self._declare_losses(collector)
        self._publisher.set_blocked(is_blocked=bool(self._overwritten))

    def _convert_records(self, records: list[PackedRecord]) -> Sequence[PackedRecord]:
        """Return what to store of a tick's `records`, and queue the streams among them."""
        self._proposed_streams += [each for each in records if type(each) is Stream]
        if self._view.changes_collected_records:
            return self._view.convert_collected_records(unpack_records(records))
        return records

    def _record_branches(self, collector: RemoteCollector, session: GatewaySession) -> None:
        recorder, view = self._publisher.owned.branches, self._view
        is_overdue = self._clock.now - session.start_time >= _FIRST_BRANCH_TIMEOUT_SECONDS
        streams, self._proposed_streams = self._proposed_streams, []
        recorder.knows_first_branches = self._knows_all_branches()
        if not (recorder.knows_first_branches or is_overdue):
            self._proposed_streams = [
                s for s in streams if not view.has_records(view.get_followed_id(s.address))
            ]
        held = set(self._proposed_streams)
        if branches := recorder.record_streams(each for each in streams if each not in held):
            self._submit_write(branches, partial(self._confirm_records, collector, branches))

    def _confirm_records(self, collector: RemoteCollector, records: Sequence[Record]) -> None:
        # Otherwise the next merge confirms them, once the epoch has a view.
        if self._view is self._publisher.view:
            collector.confirm_records(self._view.swap_records(records))

    def _submit_write(
        self,
        records: Sequence[PackedRecord],
        on_commit: Callable[[], None],
        *,
        may_wait: bool = False,
    ) -> None:
        self._pending_writes.append((records, on_commit))
        self._writer.submit_write(records, self._confirm_write, may_wait=may_wait)

    def _confirm_write(self) -> None:
        _, on_commit = self._pending_writes.popleft()
        on_commit()

    def _confirm_tick(
        self, collector: RemoteCollector, session: GatewaySession, second: int, record_count: int
    ) -> None:
        self._context.runtime.counters["committed_records"] += record_count
        collector.remote.confirm_ticks(second)
        session.mark_committed()

    def _declare_losses(self, collector: RemoteCollector) -> None:
        """Write as lost what sensors have overwritten, once no replica or edge can have it."""
        drained_second = self._context.runtime.drained_seconds.get(self._context.link, MAX_SECOND)
        if self.session and drained_second <= self.session.start_second:
            return
        if not self._reconciler.has_merged_reports(self._context.replica_set.nodes):
            return
        undelivered = find_missing_coverage(self._durable, self._overwritten)
        lost = subtract_coverage(undelivered, self._reconciler.get_repairing_coverage())
        self._overwritten = subtract_coverage(undelivered, lost)
        records: list[Record] = [LostRange(*each) for each in list_sensor_ranges(lost)]
        if records:
            self._submit_write(records, partial(self._confirm_records, collector, records))
