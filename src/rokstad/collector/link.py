"""The collector of one link. It performs no I/O: ticks go in, records and beacons come out.

A receiver, a rate controller and a scheduler each own their state. This module passes events
between them, and turns what is verified into records.
"""

import dataclasses
import itertools
from bisect import bisect_right
from collections.abc import Iterable, Mapping, Sequence
from operator import attrgetter
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from rokstad.codec.search import get_workspace
from rokstad.collector import events, risk
from rokstad.collector.coverage import UNBOUNDED, Series, load_series
from rokstad.collector.decoder import Decoder
from rokstad.collector.devices import DeviceTracker, load_streams
from rokstad.collector.envelopes import STATE_KEY as ENVELOPES_KEY
from rokstad.collector.envelopes import EnvelopePlanner
from rokstad.collector.events import Refusal
from rokstad.collector.identity import Suspicions
from rokstad.collector.rate_control import RateController
from rokstad.collector.rate_table import RateState, RateTable
from rokstad.collector.receiver import Receiver
from rokstad.collector.routine import RoutinePath
from rokstad.collector.scheduler import Scheduler
from rokstad.collector.second_devices import SecondDevices
from rokstad.collector.sensor_table import SensorTable
from rokstad.collector.side_information import SideInformation
from rokstad.collector.slot_matching import SlotMatcher
from rokstad.collector.standing_grants import StandingLayout
from rokstad.collector.statistics import LinkStatistics
from rokstad.collector.status import LinkStatus, SensorStatus
from rokstad.prediction.neighbourhood import Neighbourhood
from rokstad.protocol import reports
from rokstad.protocol.beacon import Beacon, RateCommand, encode_beacon
from rokstad.protocol.grants import GrantKind
from rokstad.protocol.link import MICROSECONDS, LinkConfig, Packet
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.ranges import Range
from rokstad.protocol.rates import Epoch, Limits, Mode, Session
from rokstad.protocol.records import (
    UNVERIFIED_RATES_KEY,
    Block,
    Branch,
    Envelope,
    LinkSummary,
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

# The key of the `_LinkMemory`.
MEMORY_KEY = "collector/link/2"
# The key of its version 1, which ends with the same field.
_OLD_MEMORY_KEY = "collector/link/1"

_get_block = attrgetter("block")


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
    `time_error` is that of link time.

    A `Stream` among its records is a proposal, which the owner answers by confirming a `Branch`.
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
        time_error: int = 0,
    ) -> None:
        self.second, self._config, self._epoch = second, config, epoch
        sensor_count, length = len(config.sensors), get_block_length(config.max_age)
        self._records: list[Record] = []
        # The slots since the last second in which any slot had a packet.
        self.empty_slot_count = 0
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
        branches = [each for each in summary.branches.values() if each.address < sensor_count]
        self._suspicions = Suspicions(length)

        side_information = SideInformation(config, neighbourhood)
        self._rate_revision = summary.rate_revision
        unverified = summary.states.get(UNVERIFIED_RATES_KEY)
        if open_grants and open_grants.rate_revision > self._rate_revision:
            # The replicas have lost a record whose command a sensor may have taken.
            self._rate_revision = open_grants.rate_revision
            unverified = StateRecord(UNVERIFIED_RATES_KEY, self._get_revision(), b"")
            self._records.append(unverified)
        table = RateTable(
            [config.derive_sensor_key(each) for each in range(sensor_count)], epoch, summary,
            is_complete=is_rate_table_complete, get_revision=self._get_revision,
            unverified_revision=unverified.revision if unverified else None,
        )  # fmt: skip
        # After an inclusion, the former series is another branch, whose device was no duplicate.
        other_branches = [
            each
            for each in branches
            if each.stream_id != each.address
            and each.address in self._memory.duplicates
            and each.streams[-1].stream_id != table.entries[each.address].stream_id
        ]
        self._records += load_streams(table, branches, second)
        decoder = Decoder(self._risk, self._statistics.counters)
        self.receiver = Receiver(config, table, side_information, decoder, self._statistics)
        self._others = SecondDevices(
            config, summary, repairing or {}, self.receiver, decoder, self._series
        )
        for branch in other_branches:
            self._others.record_branch(branch, second, is_heard=True)
        self._sensors = SensorTable(self._series, table.entries, config.budget, length, second)
        self._layout = StandingLayout(
            BlockGrid.from_config(config),
            self._airtime,
            table,
            [each.valid_until < UNBOUNDED for each in self._series],
            self._is_gone,
        )
        self.rate_controller = RateController(
            config, table, self._layout, self._series, side_information, self._risk, second
        )
        # A beacon precedes its record, so only the gateway can rule out a lease. An edge records
        # none, and its lease also applies to the cells that this collector assigns.
        has_predecessor = bool(saved_memory or table.has_unknown_cells.any() or table.cells.any())
        self._follows_other_gateway = open_grants is not None and open_grants.is_outdated
        known_grants = None if self._follows_other_gateway else open_grants
        has_lease = second < known_grants.lease_end if known_grants else has_predecessor
        ends = {key: envelopes[-1].end for key, envelopes in summary.envelopes.items()}
        saved_planner = summary.states.get(ENVELOPES_KEY)
        self._envelopes = EnvelopePlanner(
            config.sensors, self._sensors, ends, self._airtime, length, second,
            saved_planner.value if saved_planner else None,
        )  # fmt: skip
        self.scheduler = Scheduler(
            config, Session(epoch, 0, sensor_count, time_error), self._sensors, self._layout,
            self.rate_controller, self._envelopes,
            was_leasing=has_lease or self._memory.has_lease,
            frame_seconds=self._memory.frame_seconds, second=second,
        )  # fmt: skip
        self._routine = RoutinePath(
            self.receiver, decoder, self.scheduler, self.rate_controller, side_information,
            self._statistics, self._envelopes.detector, self._airtime,
        )  # fmt: skip
        self._devices = DeviceTracker(
            config.sensors, branches, self.scheduler, self.rate_controller, self._others
        )
        self._record_released_events()
        if open_grants or has_predecessor:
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
        beacons: list[Packet] = []
        if can_transmit:
            if self._follows_other_gateway:
                # The other gateway transmitted throughout the ticks that were replayed.
                self._follows_other_gateway = False
                self.scheduler.inherit_grants(None)
            self._risk.accrue_allowance(self._count_installed())
            beacons = self._plan_beacons()
        self._save_state()
        if rates := self.rate_controller.drain_records():
            change_count = sum(each.pending is not None for each in rates)
            self._statistics.counters["rate_changes"] += change_count
        records, self._records = rates + self._records, []
        return Step(records, beacons)

    def restrict_to_edge(self, generation: int) -> None:
        """Change no rate, and acknowledge only alerts. Call it before the first tick.

        The beacons continue the epoch of an owner, so `generation` gives them their own session.
        """
        for entry in self.rate_controller.table.entries:
            entry.is_frozen = True
        self.scheduler.acknowledger.is_provisional = True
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
        for series in (*self._series, *self._others.series.values()):
            series.set_horizon(horizon)

    def confirm_records(self, records: Sequence[Record]) -> None:
        """Note that `records` are synced on a majority, so that they may be acted on."""
        for record in records:
            if type(record) is Block and record.stream_id < len(self._series):
                self._sensors.confirm_range(record.stream_id, record.start, record.end)
                continue
            match record:
                case Block() | LostRange() if series := self._find_series(record.stream_id):
                    series.confirm_range(record.start, record.end)
                case SeriesStart() if series := self._find_series(record.stream_id):
                    series.confirm_start(record.start)
                case RateRecord() if record.address < len(self._series):
                    self.rate_controller.table.confirm_record(record)
                    self._rate_revision = max(self._rate_revision, record.revision)
                    self._sensors.changed.add(record.address)
                case Branch() if record.address < len(self._series):
                    self._devices.confirm_branch(record, self.second)
                    self._record_released_events()

    def confirm_coverage(self, covered: Mapping[int, Sequence[Range]]) -> None:
        """Note that the ranges in `covered`, by branch, are on a majority."""
        for key, ranges in covered.items():
            if series := self._find_series(key):
                for start, end in ranges:
                    series.confirm_range(start, end)

    def get_open_grants(self) -> OpenGrants:
        """Return what the beacons so far leave in force."""
        return self.scheduler.get_open_grants(self._rate_revision)

    def get_alert_time(self) -> int:
        """Return the timestamp in µs at which this second's alert cells start, or UNBOUNDED."""
        starts = self._layout.list_alert_starts(self.second)
        return starts[0] + round(self._matcher.offset_us) if starts else UNBOUNDED

    def get_status(self) -> LinkStatus:
        """Return the link's health. The backlog counts readings older than `max_age`."""
        status = self._statistics.get_status(
            self._sensors, self.rate_controller.learner, self.second
        )
        count = len(self._series) - bisect_right(self._installation_ends, self.second)
        return dataclasses.replace(status, spare_sensors=self.scheduler.count_spare_sensors(count))

    def get_sensor_statuses(self) -> list[SensorStatus]:
        """Return each sensor's state, by address."""
        return [self._get_sensor_status(address) for address in range(len(self._series))]

    def list_duplicate_addresses(self) -> list[int]:
        """Return the addresses whose status has `has_duplicate_device`."""
        return self._others.list_addresses()

    def _find_series(self, branch_id: int) -> Series | None:
        is_address = branch_id < len(self._series)
        return self._series[branch_id] if is_address else self._others.series.get(branch_id)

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
            has_duplicate_device=row.has_second_device,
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
                if not isinstance(alert, events.AlertVerified):
                    statistics.record_packet("malformed", payload)
        workspace, block_slots = get_workspace(), sorted(filter(_get_block, slots), key=_get_block)
        for slot in (*itertools.filterfalse(_get_block, slots), *block_slots):
            # An earlier slot of this second may have changed the sensor.
            if (
                slot.is_routine
                and len(payloads := matched.get(slot.starts_us[0], [])) == 1
                and slot.address not in self._sensors.changed
                and (record := self._routine.receive_block(slot, payloads[0], workspace))
            ):
                self._records.append(record)
                continue
            payloads = [each for at in set(slot.starts_us) for each in matched.get(at, ())]
            size = len(payloads[0]) if payloads else 0
            if slot.grant and self._sensors.rows[slot.address].has_second_device:
                if device := self._others.find_device(slot.grant):
                    for payload in payloads[:1]:
                        records = self._others.receive_packet(device, slot, payload, self.second)
                        self._records += records
                    continue
                # Its answer to a call must not make the sensor present.
                size *= slot.grant.terms.kind != GrantKind.CALL or not size or ~payloads[0][0] & 1
            if slot.grant and slot.grant.terms.kind == GrantKind.BRANCH:
                continue
            if scheduler.record_slot(slot, size):
                if slot.block:
                    statistics.record_slot(slot.copy_count, not payloads)
                self._dispatch_events(self.receiver.receive_slot(slot, payloads))
        # Two devices with one address collide, which looks like a weak path or an absence.
        for address in self._sensors.drain_outliers():
            self._suspicions.record_outlier(address, self.second)
        if self.receiver.has_searches:
            can_request = scheduler.can_plan(self.second)
            self._dispatch_events(
                self.receiver.search_waiting(
                    self.second, scheduler.lacks_predecessor, can_request=can_request
                )
            )
        for payload in unmatched + (self._matcher.drain_arrivals(starts) if is_last else []):
            statistics.record_packet("unscheduled", payload)
            # It may come from the standing grant of a device that is not known.
            scheduler.acknowledger.is_claim_due = True

    def _dispatch_events(self, receiver_events: Iterable[events.ReceiverEvent]) -> None:
        devices = self._devices
        for event in receiver_events:
            self.rate_controller.handle_event(event)
            self.scheduler.handle_event(event)
            match event:
                case events.ReportVerified(report=reports.StreamReport() as report):
                    devices.record_report(event.address, report, event.depth, self.second)
                case events.ReportVerified(report=reports.RateReport()):
                    self._dispatch_events(self.receiver.release_packets(event.address, self.second))
                case events.BlockDecoded(block=block):
                    if event.stream:
                        devices.record_report(block.address, event.stream, 0, self.second)
                    if devices.admit_event(block.address, event):
                        self._record_event(event)
                case events.ReportVerified() | events.AlertVerified() | events.EnvelopeVerified():
                    if devices.admit_event(event.address, event):
                        self._record_event(event)
                case events.PacketRefused(reason=Refusal.SECOND_DEVICE):
                    self._suspicions.record_suspicion(event.address, self.second)
        self._record_released_events()

    def _record_released_events(self) -> None:
        devices = self._devices
        while devices.released_events:
            self._record_event(devices.released_events.pop(0))
        if devices.proposals:
            self._records += devices.proposals
            devices.proposals.clear()

    def _record_event(self, event: events.ReceiverEvent) -> None:
        if isinstance(event, events.BlockDecoded):
            address, start = event.block.address, event.block.start
            self._add_records(self._series[address].record_symbols(address, start, event.symbols))
            if event.newest:
                self._record_report(address, event.newest)
        elif isinstance(event, events.AlertVerified):
            self._record_alert(event)
        elif isinstance(event, events.EnvelopeVerified):
            self._record_envelope(event)
        elif isinstance(event, events.ReportVerified):
            self._record_report(event.address, event.report)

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
        if isinstance(report, reports.Reading):
            reading = NewestReading(address, report.second, report.symbol)
            self._add_records(
                self._series[address].record_newest(
                    reading, self.rate_controller.get_limits(address)
                )
            )
        elif isinstance(report, reports.BoundsReport):
            bounds = report.first_second, report.oldest_second
            self._add_records(self._series[address].record_bounds(address, *bounds))

    def _add_records(self, records: list[Record]) -> None:
        self._records += records
        for record in records:
            if isinstance(record, Block):
                self._statistics.record_block(
                    record.stream_id, record.start, record.end, self.second
                )

    def _plan_beacons(self) -> list[Packet]:
        scheduler = self.scheduler
        self.rate_controller.review_rates(
            self.second, scheduler.estimate_load(is_usual=True), is_congested=scheduler.is_congested
        )
        for address in self._suspicions.list_due(self.second):
            scheduler.request_identity(address)
        if not scheduler.can_plan(self.second):
            return []
        others = self._others.list_requests(self.second, self.rate_controller.get_report_tag_bits())
        beacon = scheduler.plan_frame(self.rate_controller.list_biases(), others)
        return self._encode_copies(beacon) if beacon else []

    def _encode_copies(self, beacon: Beacon) -> list[Packet]:
        counters, packets = self._statistics.counters, []
        self._others.record_beacon(beacon)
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
        if (saved_planner := self._envelopes.save_if_changed(self.second)) is not None:
            self._records.append(StateRecord(ENVELOPES_KEY, self._get_revision(), saved_planner))
        duplicates = tuple(self._others.list_addresses())
        for address in (*duplicates, *self._memory.duplicates):
            if address < len(self._series):
                self._sensors.rows[address].has_second_device = address in duplicates
        memory = self.scheduler.has_lease, duplicates, self.scheduler.frame_seconds
        if memory != self._memory:
            self._memory, value = _LinkMemory(*memory), msgspec.msgpack.encode(memory)
            self._records.append(StateRecord(MEMORY_KEY, self._get_revision(), value))
