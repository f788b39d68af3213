"""The collector of one link. It performs no I/O: ticks go in, records and beacons come out.

A receiver, a rate controller and a scheduler each own their state. This module passes events
between them, and turns what is verified into records.
"""

import dataclasses
import itertools
from bisect import bisect_right
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from rokstad.collector import events, risk
from rokstad.collector.backlog_guard import BacklogGuard
from rokstad.collector.coverage import UNBOUNDED, load_series
from rokstad.collector.decoder import Decoder
from rokstad.collector.end_witnesses import WITNESS_COUNT, WITNESSED_ENDS_KEY, EndWitnesses
from rokstad.collector.envelopes import EnvelopePlanner
from rokstad.collector.events import Refusal
from rokstad.collector.identity import (
    SupersededSeries,
    UnboundDevices,
    Verdict,
    find_takeover_second,
    get_takeover_key,
)
from rokstad.collector.load import HEADER_BYTES
from rokstad.collector.rate_control import RateController
from rokstad.collector.rate_table import RateState, RateTable
from rokstad.collector.receiver import Receiver
from rokstad.collector.scheduler import Scheduler
from rokstad.collector.sensor_table import SensorTable
from rokstad.collector.side_information import SideInformation
from rokstad.collector.slot_matching import SlotMatcher
from rokstad.collector.standing_grants import StandingLayout
from rokstad.collector.statistics import LinkStatistics
from rokstad.collector.status import LinkStatus, SensorStatus
from rokstad.prediction.neighbourhood import Neighbourhood
from rokstad.protocol import reports
from rokstad.protocol.beacon import Beacon, RateCommand, encode_beacon
from rokstad.protocol.link import MICROSECONDS, LinkConfig, Packet
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.ranges import Range
from rokstad.protocol.rates import Epoch, Limits, Mode, Session
from rokstad.protocol.records import (
    DEFERRED_BACKLOGS_KEY,
    NO_BACKLOGS,
    UNVERIFIED_RATES_KEY,
    Block,
    Envelope,
    LinkSummary,
    LogChunk,
    LostRange,
    NewestReading,
    RateRecord,
    Record,
    Revision,
    SeriesStart,
    StateRecord,
)
from rokstad.protocol.schedule import (
    MAX_LEASE_SECONDS,
    Airtime,
    BlockGrid,
    get_block_length,
)
from rokstad.protocol.uplink import SERIES_ID_BYTES

# The key of the `_LinkMemory`.
MEMORY_KEY = "collector/link/2"
# The key of its version 1, which ends with the same field.
_OLD_MEMORY_KEY = "collector/link/1"


class _LinkMemory(NamedTuple):
    """What a new owner needs to avoid its predecessor's grants, and to keep alarms raised."""

    has_lease: bool = False
    duplicates: tuple[int, ...] = ()
    frame_seconds: int = 0


class Step(NamedTuple):
    """Records to replicate, and the copies of a beacon to transmit at their exact times."""

    records: list[Record]
    beacons: list[Packet]


class LinkCollector:
    """Collects one link under one epoch, from link time `second` on.

    `summary` holds what is on a majority of replicas. `repairing` holds ranges that are on fewer:
    they are neither requested nor acknowledged. Unless `is_rate_table_complete`, each sensor is
    asked for its rate before the packets of its standing grant are accepted. `open_grants` are
    those of the gateway's last beacon, or None if it has sent none since it started.

    Unless `has_complete_history`, `summary` may lack a device and its readings: see `BacklogGuard`.
    """

    def __init__(
        self,
        config: LinkConfig,
        *,
        epoch: Epoch,
        summary: LinkSummary,
        is_rate_table_complete: bool,
        neighbourhood: Neighbourhood | None,
        second: int,
        repairing: Mapping[int, Sequence[Range]] | None = None,
        open_grants: OpenGrants | None = None,
        has_complete_history: bool = True,
    ) -> None:
        self.second, self._config, self._epoch = second, config, epoch
        sensor_count, length = len(config.sensors), get_block_length(config.max_age)
        self._records: list[Record] = []
        # The slots since the last second in which any slot had a packet.
        self.empty_slot_count = 0
        # Sequence number 0 is that of the deferral which the owner writes for an empty disk.
        self._sequence = itertools.count(1)
        self._beacon_key, self._airtime = config.derive_beacon_key(), Airtime(config.budget)
        self._series = load_series(config.sensors, summary, repairing or {})
        self._installation_starts = sorted(
            min(each.valid_from, each.valid_until) for each in self._series
        )
        self._installation_ends = sorted(each.valid_until for each in self._series)
        self._statistics = LinkStatistics(config)
        self._matcher = SlotMatcher(self._airtime)
        saved_risk, saved_memory = map(summary.states.get, (risk.STATE_KEY, MEMORY_KEY))
        self._risk = risk.RiskBudget(sensor_count, length, saved_risk.value if saved_risk else None)
        self._memory = _LinkMemory()
        if saved_memory:
            self._memory = msgspec.msgpack.decode(saved_memory.value, type=_LinkMemory)
        elif old_memory := summary.states.get(_OLD_MEMORY_KEY):
            self._memory = _LinkMemory(False, tuple(msgspec.msgpack.decode(old_memory.value)[-1]))
        duplicates = (address for address in self._memory.duplicates if address < sensor_count)
        self._unbound = UnboundDevices(length, duplicates, second)
        self._superseded = SupersededSeries(summary.states)

        side_information = SideInformation(config, neighbourhood)
        self._rate_revision = summary.rate_revision
        unverified = summary.states.get(UNVERIFIED_RATES_KEY)
        if open_grants and open_grants.rate_revision > self._rate_revision:
            # The replicas have lost a record whose command a sensor may have taken.
            self._rate_revision = open_grants.rate_revision
            unverified = StateRecord(UNVERIFIED_RATES_KEY, self._get_revision(), b"")
            self._records.append(unverified)
        table = RateTable(
            config, epoch, summary,
            is_complete=is_rate_table_complete, get_revision=self._get_revision,
            unverified_revision=unverified.revision if unverified else None,
        )  # fmt: skip
        self._restore_takeovers(table, summary)
        self._end_witnesses = EndWitnesses(config.sensors, summary, length, second)
        self._guard: BacklogGuard | None = None
        if not has_complete_history:
            saved = summary.states.get(DEFERRED_BACKLOGS_KEY)
            self._guard = BacklogGuard(
                self._series, table.entries, length, second, saved.value if saved else NO_BACKLOGS
            )
            if self._rate_revision > summary.rate_revision:
                self._guard.record_loss()
            for address in self._unbound.list_duplicates():
                self._guard.defer_backlog(address)
        decoder = Decoder(self._risk, self._statistics.counters)
        self.receiver = Receiver(config, table.entries, side_information, decoder, self._statistics)
        self._sensors = SensorTable(self._series, table.entries, config.budget, length, second)
        self._layout = StandingLayout(
            BlockGrid.from_config(config), self._airtime, table.entries, self._is_gone
        )
        self.rate_controller = RateController(
            config, table, self._layout, self._series, side_information, self._risk, second
        )
        # A beacon precedes its record, so only the gateway can rule out a lease.
        has_cells = any(entry.has_unknown_cell or entry.list_grants() for entry in table.entries)
        self._follows_other_gateway = open_grants is not None and open_grants.is_outdated
        known_grants = None if self._follows_other_gateway else open_grants
        has_lease = second < known_grants.lease_end if known_grants else has_cells
        ends = {key: envelopes[-1].end for key, envelopes in summary.envelopes.items()}
        self._envelopes = EnvelopePlanner(
            config.sensors, self._sensors, ends, self._airtime, length, second
        )
        self.scheduler = Scheduler(
            config, Session(epoch, 0, sensor_count), self._sensors, self._layout,
            self.rate_controller, self._envelopes,
            was_leasing=has_lease or self._memory.has_lease,
            frame_seconds=self._memory.frame_seconds, second=second,
        )  # fmt: skip
        if open_grants or saved_memory or has_cells:
            self.scheduler.inherit_grants(known_grants)

    def advance(
        self, second: int, arrivals: Sequence[Packet], *, can_transmit: bool = True
    ) -> Step:
        """Process the uplink `arrivals` since the previous tick, now that it is `second`.

        `can_transmit` is false for a tick so old that a beacon would miss its time.
        """
        if second <= self.second:
            return Step([], [])
        self._statistics.advance_time(second - self.second)
        if second - self.second > MAX_LEASE_SECONDS:
            self.second = second - MAX_LEASE_SECONDS
            self.scheduler.skip_to(self.second)
        self._matcher.add_arrivals(arrivals)
        while self.second < second:
            self.second += 1
            self._receive_second(self.second - 1, is_last=self.second == second)
        if self._guard:
            self._sensors.changed.update(self._guard.release_backlogs(self.second))
        beacons: list[Packet] = []
        if can_transmit:
            if self._follows_other_gateway:
                # The other gateway transmitted throughout the ticks that were replayed.
                self._follows_other_gateway = False
                self.scheduler.inherit_grants(None)
            self._risk.accrue_allowance(self._count_installed())
            beacons = self._plan_beacons()
        self._save_state()
        rates = self.rate_controller.drain_records()
        self._statistics.counters["rate_changes"] += sum(each.pending is not None for each in rates)
        records, self._records = rates + self._records, []
        return Step(records, beacons)

    def restrict_to_edge(self, generation: int) -> None:
        """Change no rate or device, and acknowledge only alerts. Call it before the first tick.

        The beacons continue the epoch of an owner, so `generation` gives them their own session.
        """
        for entry in self.rate_controller.table.entries:
            entry.is_frozen = True
        self.scheduler.acknowledger.omits_acknowledgements = True
        self.scheduler.session = self.scheduler.session._replace(generation=generation)

    def set_limits(self, limits: Sequence[Limits]) -> None:
        """Make each sensor report at once a symbol at or beyond its (low, high), by address."""
        if self.rate_controller.set_limits(limits):
            self._sensors.changed.update(range(len(self._series)))

    def set_urgent_starts(self, starts: Mapping[int, int]) -> None:
        """Request the readings of each address from its second on, ahead of any backlog."""
        self.scheduler.urgent_starts = starts

    def set_horizon(self, horizon: int) -> None:
        """Note that the retention has expired the seconds before `horizon`."""
        for series in self._series:
            series.set_horizon(horizon)

    def confirm_records(self, records: Sequence[Record]) -> None:
        """Note that `records` are synced on a majority, so that they may be acted on."""
        for record in records:
            if isinstance(record, StateRecord | LogChunk):
                continue
            key = record.address if isinstance(record, RateRecord) else record.stream_id
            if key >= len(self._series):
                continue
            match record:
                case Block() | LostRange():
                    self._series[record.stream_id].confirm_range(record.start, record.end)
                case SeriesStart():
                    self._series[record.stream_id].confirm_start(record.start)
                case RateRecord():
                    self.rate_controller.table.confirm_record(record)
                    self._rate_revision = max(self._rate_revision, record.revision)
                    self._sensors.changed.add(record.address)

    def confirm_coverage(self, covered: Mapping[int, Sequence[Range]]) -> None:
        """Note that the ranges in `covered`, by address, are on a majority."""
        for address, ranges in covered.items():
            for start, end in ranges if address < len(self._series) else ():
                self._series[address].confirm_range(start, end)

    def get_open_grants(self) -> OpenGrants:
        """Return what the beacons so far leave in force."""
        return self.scheduler.get_open_grants(self._rate_revision)

    def get_status(self) -> LinkStatus:
        """Return the link's health. The backlog counts readings older than `max_age`."""
        backlog = available_backlog = sample_rate = 0.0
        due_before = self.second - self._config.max_age
        header_size = HEADER_BYTES + self._config.budget.packet_overhead_bytes
        size = message_size = 0.0
        for row, interval in zip(self._sensors.rows, self._statistics.intervals, strict=True):
            end = due_before if row.sampled_until is None else min(due_before, row.sampled_until)
            count = row.series.count_outstanding(end)
            backlog += count / interval
            if row.is_reachable:
                available_backlog += count / interval
                sample_rate += (end == due_before < row.series.valid_until) / interval
            if row.is_reachable and row.block_count > 1:
                size += header_size + row.body_size
                message_size += header_size + self.rate_controller.estimate_message_size(
                    row.address
                )
        return dataclasses.replace(
            self._statistics.get_status(self.second, int(backlog), available_backlog, sample_rate),
            saving=1 - size / message_size if message_size else None,
            spare_sensors=self.scheduler.count_spare_sensors(),
        )

    def get_sensor_statuses(self) -> list[SensorStatus]:
        """Return each sensor's state, by address."""
        return [self._get_sensor_status(address) for address in range(len(self._series))]

    def list_duplicate_addresses(self) -> list[int]:
        """Return the addresses whose status has `has_duplicate_device`."""
        return self._unbound.list_duplicates()

    def list_deferred_addresses(self) -> list[int]:
        """Return the addresses whose backlog waits for a recovered majority."""
        series = self._series if self._guard else ()
        return [address for address, each in enumerate(series) if each.deferred]

    def _restore_takeovers(self, table: RateTable, summary: LinkSummary) -> None:
        """Displace each device that an owner kept because a rollback had hidden its successor."""
        for address, entry in enumerate(table.entries):
            takeover = summary.states.get(get_takeover_key(address))
            if takeover and entry.series_id not in (0, series_id := int.from_bytes(takeover.value)):
                entry.series_id = series_id
                self._records.append(table.revoke_admission(address))

    def _get_sensor_status(self, address: int) -> SensorStatus:
        entry, end = self.rate_controller.table.entries[address], self._series[address].known_end
        mode: Literal["syndrome", "self_contained", "polled", "unknown"] = "polled"
        version_text = None
        if version := entry.durable_version:
            version_text = f"{version.epoch.number}-{version.epoch.nonce:08x}-{version.counter}"
        if entry.state is RateState.UNKNOWN:
            mode = "unknown"
        elif entry.active.coding:
            mode = "syndrome" if entry.active.coding.mode == Mode.SYNDROME else "self_contained"
        row, block_us = (
            self._sensors.rows[address],
            MICROSECONDS * self.scheduler.rotation.block_length,
        )
        return SensorStatus(
            mode=mode,
            rate_version=version_text,
            newest_second=end - 1 if end > -UNBOUNDED else None,
            has_duplicate_device=self._unbound.has_duplicate(address),
            loss=row.loss if row.block_count or row.miss_count else None,
            retries_per_block=row.retry_count if row.block_count else None,
            airtime_share=row.airtime_us / block_us if row.block_count else None,
            has_weak_path=row.is_weak,
        )

    def _count_installed(self) -> int:
        started_count = bisect_right(self._installation_starts, self.second)
        return started_count - bisect_right(self._installation_ends, self.second)

    def _get_revision(self) -> Revision:
        """Return a revision above that of every earlier record of this link."""
        return self._epoch.number, next(self._sequence)

    def _is_gone(self, address: int) -> bool:
        row = self._sensors.rows[address]
        return row.series.valid_until <= self.second and not row.is_reachable

    def _receive_second(self, second: int, *, is_last: bool) -> None:
        """Process the slots of `second`. Older blocks go first, since they predict newer ones."""
        scheduler, statistics = self.scheduler, self._statistics
        slots, alert_starts = scheduler.list_slots(second), self._layout.list_alert_starts(second)
        starts = [start_us for slot in slots for start_us in slot.starts_us] + list(alert_starts)
        matched, unmatched = self._matcher.match_slots(starts)
        self.empty_slot_count = 0 if matched else self.empty_slot_count + len(slots)
        if matched:
            statistics.record_arrival(self.second)
        for start_us in alert_starts:
            for payload in matched.get(start_us, ()):
                if alert := self.receiver.receive_alert(second, payload):
                    self._dispatch_events([alert])
                else:
                    statistics.record_packet("malformed", payload)
        for slot in sorted(slots, key=lambda each: each.block or ()):
            payloads = [each for at in set(slot.starts_us) for each in matched.get(at, ())]
            if scheduler.record_slot(slot, len(payloads[0]) if payloads else 0):
                if slot.block:
                    statistics.record_slot(slot.copy_count, is_empty=not payloads)
                self._dispatch_events(self.receiver.receive_slot(slot, payloads))
        # Two devices with one address collide, which looks like a weak path or an absence.
        for address in self._sensors.drain_outliers():
            self._unbound.record_outlier(address, self.second)
        self._dispatch_events(
            self.receiver.search_waiting(
                self.second,
                scheduler.lacks_predecessor,
                can_request=scheduler.can_plan(self.second),
            )
        )
        for payload in unmatched + (self._matcher.drain_arrivals(starts) if is_last else []):
            statistics.record_packet("unscheduled", payload)
            # It may come from the standing grant of a device that has missed its displacement.
            scheduler.acknowledger.repeat_renewals()

    def _dispatch_events(self, receiver_events: Iterable[events.ReceiverEvent]) -> None:
        for event in receiver_events:
            if isinstance(event, events.BlockDecoded):
                self._record_block(event)
            elif isinstance(event, events.AlertVerified):
                self._record_alert(event)
            elif isinstance(event, events.EnvelopeVerified):
                self._record_envelope(event)
            elif isinstance(event, events.PacketRefused) and event.reason is Refusal.SECOND_DEVICE:
                self._unbound.record_suspicion(event.address, self.second)
            elif (
                self._guard
                and isinstance(event, events.ReportVerified)
                and isinstance(event.report, reports.RateReport)
            ):
                self._guard.check_rate(event.address, event.report.version, self.second)
            self.rate_controller.handle_event(event)
            self.scheduler.handle_event(event)
            if isinstance(event, events.ReportVerified):
                self._record_report(event.address, event.report)

    def _record_block(self, event: events.BlockDecoded) -> None:
        address, start = event.block.address, event.block.start
        if not self.rate_controller.table.entries[address].series_id:
            self.rate_controller.bind_series(address, event.series_id)
        self._unbound.record_bound_device(address, self.second)
        self._add_records(self._series[address].record_symbols(address, start, event.symbols))
        if event.newest:
            self._record_report(address, event.newest)

    def _record_alert(self, alert: events.AlertVerified) -> None:
        """A critical sample is a block, so that it outlasts newer readings and its sensor."""
        address, reading = alert.address, alert.reading
        symbols = np.array([reading.symbol], np.int64)
        self._add_records(self._series[address].record_symbols(address, reading.second, symbols))
        self._record_report(address, reading)

    def _record_envelope(self, event: events.EnvelopeVerified) -> None:
        address, report = event.address, event.report
        if extremes := self._envelopes.accept_report(address, report):
            self._records.append(
                Envelope(
                    address, report.start, report.end, extremes.minimum, extremes.maximum,
                    extremes.last, extremes.last_second, report.is_complete,
                )
            )  # fmt: skip
        if extremes := report.extremes:
            self._record_report(address, reports.Reading(extremes.last_second, extremes.last))

    def _record_report(self, address: int, report: reports.Report) -> None:
        if isinstance(report, reports.SeriesReport):
            self._record_series(address, report)
            return
        self._unbound.record_bound_device(address, self.second)
        if isinstance(report, reports.Reading):
            reading = NewestReading(address, report.second, report.symbol)
            self._add_records(
                self._series[address].record_newest(
                    reading, self.rate_controller.get_limits(address)
                )
            )
        else:
            self._dispatch_events(self.receiver.release_packets(address, self.second))

    def _record_series(self, address: int, report: reports.SeriesReport) -> None:
        series = self._series[address]
        entry = self.rate_controller.table.entries[address]
        series_id = entry.series_id
        if self._guard and not self._may_judge_report(self._guard, address, report):
            return
        verdict = self._unbound.judge_report(
            address,
            report,
            series_id,
            series,
            self.second,
            is_revoked=entry.is_revoked,
            has_diverged=self._superseded.has_diverged(report, series.stored_end),
        )
        if verdict is Verdict.SUCCESSOR and entry.is_frozen:
            return
        if verdict is Verdict.COPIED:
            self.rate_controller.revoke_admission(address)
        if verdict is Verdict.SUCCESSOR:
            if series_id not in (0, report.series_id):
                second, revision = find_takeover_second(report, series), self._get_revision()
                self._records.append(self._superseded.record_takeover(series_id, second, revision))
            self._record_takeover(address, report.series_id)
        if verdict is Verdict.SUCCESSOR or (verdict is Verdict.BOUND and not series_id):
            self.rate_controller.bind_series(address, report.series_id, is_admission_due=True)
        if verdict in (Verdict.COPIED, Verdict.SUCCESSOR):
            # The sender of these packets will not be asked for its rate.
            self._dispatch_events(self.receiver.release_packets(address, self.second))
        if verdict in (Verdict.BOUND, Verdict.SUCCESSOR):
            self._add_records(series.record_bounds(address, report.start, report.oldest_second))

    def _may_judge_report(
        self, guard: BacklogGuard, address: int, report: reports.SeriesReport
    ) -> bool:
        """Pass the evidence in `report` to `guard`, and return whether its sender may be bound."""
        entry = self.rate_controller.table.entries[address]
        if not entry.series_id:
            # Only an owner that had bound another device can have displaced this one.
            if report.is_displaced:
                guard.record_loss()
            return not report.is_displaced
        is_bound_series = report.series_id == entry.series_id
        if is_bound_series and not report.is_displaced:
            return True
        guard.defer_backlog(address)
        if not guard.has_lost_records:
            return guard.has_all_reports(self.second)
        if not self._series[address].deferred:
            return is_bound_series
        # Either device may be the one whose readings an absent replica holds.
        if not (is_bound_series or entry.is_revoked):
            self.rate_controller.revoke_admission(address)
            self._dispatch_events(self.receiver.release_packets(address, self.second))
        return False

    def _record_takeover(self, address: int, series_id: int) -> None:
        self.scheduler.start_generation()
        self.scheduler.resume_sensor(address)
        if series_id == self.rate_controller.table.entries[address].series_id:
            return
        if self._guard:
            self._guard.defer_all_gaps(address)
        value = series_id.to_bytes(SERIES_ID_BYTES)
        self._records.append(StateRecord(get_takeover_key(address), self._get_revision(), value))
        witnesses = (
            row.address
            for row in self._sensors.rows
            if row.address != address and row.is_reachable and row.rate.can_change
        )
        for witness in itertools.islice(witnesses, WITNESS_COUNT):
            self.rate_controller.renew_version(witness)

    def _add_records(self, records: list[Record]) -> None:
        self._records += records
        for record in records:
            if isinstance(record, Block):
                self._statistics.record_block(record, self.second)

    def _plan_beacons(self) -> list[Packet]:
        scheduler = self.scheduler
        self.rate_controller.review_rates(
            self.second, scheduler.estimate_load(is_usual=True), is_congested=scheduler.is_congested
        )
        for address in self._end_witnesses.select_witnesses(self._sensors.rows, self.second):
            self.rate_controller.renew_version(address)
        for address in self._unbound.list_due(self.second):
            scheduler.request_identity(address)
        beacon = scheduler.plan_frame(self.rate_controller.list_biases())
        return self._encode_copies(beacon) if beacon else []

    def _encode_copies(self, beacon: Beacon) -> list[Packet]:
        counters, packets = self._statistics.counters, []
        self.rate_controller.record_announcements(beacon.announcements)
        counters["rate_commands"] += sum(type(item) is RateCommand for item in beacon.announcements)
        counters["grants"] += len(beacon.grants)
        for index in range(beacon.copy_count):
            copy = replace(beacon, copy_index=index)
            payload = encode_beacon(copy, self._beacon_key, self.scheduler.rotation)
            self._statistics.record_packet("beacon", payload)
            start_us = self._airtime.get_beacon_start(beacon.second, len(payload), index)
            packets.append(Packet(start_us, payload))
        return packets

    def _save_state(self) -> None:
        if (saved_risk := self._risk.save_if_changed()) is not None:
            self._records.append(StateRecord(risk.STATE_KEY, self._get_revision(), saved_risk))
        if self._guard and (deferred := self._guard.save_if_changed()) is not None:
            self._records.append(StateRecord(DEFERRED_BACKLOGS_KEY, self._get_revision(), deferred))
        if (ends := self._end_witnesses.save_if_changed()) is not None:
            self._records.append(StateRecord(WITNESSED_ENDS_KEY, self._get_revision(), ends))
        duplicates = tuple(self._unbound.list_duplicates())
        memory = _LinkMemory(self.scheduler.has_lease, duplicates, self.scheduler.frame_seconds)
        if memory != self._memory:
            self._memory, value = memory, msgspec.msgpack.encode(memory)
            self._records.append(StateRecord(MEMORY_KEY, self._get_revision(), value))
