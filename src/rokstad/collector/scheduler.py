"""The scheduler: it decides who transmits when. docs/architecture.md says why it is stable."""

import heapq
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import partial

import numpy as np

from rokstad.codec.quantizer import ABSENT, OVERWRITTEN
from rokstad.collector import events, tuning
from rokstad.collector.accounts import BlockAccounts
from rokstad.collector.acknowledgements import Acknowledger
from rokstad.collector.coverage import UNBOUNDED
from rokstad.collector.envelopes import EnvelopePlanner
from rokstad.collector.events import BlockId, Slot, get_block_id
from rokstad.collector.frames import FrameBuilder, PlannedFrame, get_max_beacon_size
from rokstad.collector.grants import FrameContext
from rokstad.collector.load import HEADER_BYTES, LoadEstimator
from rokstad.collector.pacing import Pacer
from rokstad.collector.requests import Need, Request, RequestFinder
from rokstad.collector.sensor_table import Presence, SensorRow, SensorTable
from rokstad.collector.service import FrameService, GrantSizer
from rokstad.collector.standing_grants import StandingLayout
from rokstad.collector.sweep import Sweep
from rokstad.protocol import reports
from rokstad.protocol.beacon import (
    EMPTY_BEACON_BYTES,
    SYNC_BEACON_BYTES,
    Admission,
    AlertAcknowledgement,
    Beacon,
    Bias,
    RateCommand,
)
from rokstad.protocol.duty_cycle import DutyCredit
from rokstad.protocol.grants import (
    BLOCK_KINDS,
    FIRST_PACKET_MODES,
    STREAM_KINDS,
    GrantKind,
    get_max_block_seconds,
)
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.rates import Session
from rokstad.protocol.records import Revision
from rokstad.protocol.schedule import BEACON_PERIOD_SECONDS, BlockGrid, get_lease_seconds

# A session starts with this many sync beacons. A sensor without the time needs two.
_INITIAL_SYNC_BEACONS = 3
# Any further beacon in a session's first seconds is a sync beacon too.
_INITIAL_SYNC_SECONDS = 12
# Some beacon is a sync beacon every this many block lengths, for devices that nobody misses.
_SYNC_PERIOD_BLOCKS = 5
# A beacon with fewer spare bytes than this may have no room for a command.
_COMMAND_ROOM_BYTES = 16
# The usual size of a trailer.
_TRAILER_BYTES = 1
# Beyond their share, weak sensors get airtime while the gateway has this share of its duty credit.
_SPARE_CREDIT_SHARE = 0.4
# A retired sensor is called for as long as its flash may hold unacknowledged readings.
_RETIREMENT_SECONDS = 72 * 3600
# A stream report is granted this many times for a device that has asked to be identified.
_STREAM_ATTEMPTS = 11
# A device with another key asks forever, so it is asked once in this many block lengths.
_FOREIGN_DEVICE_BLOCKS = 4
# The share of the airtime in which each need goes before the frontier's blocks.
_SHARES = {
    Need.ALERT_ACKNOWLEDGEMENT: 1.0,
    Need.URGENT_BLOCK: 0.25,
    Need.REPORT: 0.5,
    Need.ENVELOPE: 1.0,
    Need.NEWEST_READING: 0.2,
    Need.SETUP: 0.08,
    Need.ADMISSION: 0.08,
    Need.WEAK_PATH: 0.05,
    Need.SECOND_DEVICE: 0.05,
}


class Scheduler:
    """Plans the airtime of one link from `second` on.

    If the previous owner `was_leasing`, its lease may still be in force. So may its last frame,
    of `frame_seconds`.
    """

    def __init__(
        self, config: LinkConfig, session: Session, table: SensorTable, layout: StandingLayout,
        sizer: GrantSizer, envelopes: EnvelopePlanner, *, was_leasing: bool, frame_seconds: int,
        second: int,
    ) -> None:  # fmt: skip
        self.session, self.table, self.is_leasing = session, table, was_leasing
        self.urgent_starts: Mapping[int, int] = {}
        self._envelopes = envelopes
        self._layout, self._sizer, self._airtime = layout, sizer, layout.airtime
        self._grid, self._max_age, self._second = (
            BlockGrid.from_config(config),
            config.max_age,
            second,
        )
        self.rotation, length, count = self._grid.rotation, self._grid.block_length, len(table.rows)
        self._phase = self.rotation.beacon_phase
        self._load = LoadEstimator(self._airtime, count, length)
        self._pacer = Pacer(self._airtime, config.max_age, count)
        self.accounts = BlockAccounts(self._load, self._pacer.lateness, length)
        self.acknowledger = Acknowledger(table, length, second)
        self._duty = DutyCredit(config.budget, second, has_credit=True)
        self._credits_us = dict.fromkeys(Need, 0.0)
        # The limit of the calls' share. It falls while they displace other requests.
        self._max_call_share = 1.0
        self._lease_seconds = get_lease_seconds(count, length)
        # The seconds of the last two leases.
        self._lease = range(second, second + was_leasing * (self._lease_seconds + 4))
        self._previous_lease, self._has_inherited_lease = self._lease, was_leasing
        # The end of the last lease that this scheduler has renewed.
        self._own_lease_end = second
        self._granted: dict[int, list[Slot]] = defaultdict(list)
        # A heap of (second, address), for the sensors that need no beacon before that. Those in
        # `_waiting` can be served by an earlier one. Their deadlines assume `_wait_seconds`.
        self._wake_ups: list[tuple[int, int]] = []
        self._waiting: set[int] = set()
        self._wait_seconds = 0
        self._frame_end = self._beacon_second = self._session_second = self._sync_second = second
        # The previous owner may have just begun another frame as long as its last one.
        self.frame_seconds = frame_seconds
        self._frame_end += second - self.rotation.get_beacon_second(second) + frame_seconds
        self._sync_count, self._was_sync_full = _INITIAL_SYNC_BEACONS, False
        self.frontier, self._frontier_second = second, -UNBOUNDED
        self._kinds = [sensor.kind for sensor in config.sensors]
        self._sweep = Sweep(self._grid, self._airtime, 2 * config.max_age)
        self._overflow_second = -UNBOUNDED
        # On a young link, a sensor that has not delivered has probably begun with the others.
        known = [row.series.known for row in table.rows if row.series.known]
        self._origin: int | None = min((each[0][0] for each in known), default=second)
        if min((each[0][0] for each in known), default=second) < second - 2 * length:
            # A call is much shorter than a block, so sensors that may be off are called first.
            self._origin, newest = None, max(each[-1][1] for each in known)
            for row in table.rows:
                if row.series.known_end < newest - 2 * tuning.FRONTIER_BLOCKS * length:
                    table.set_presence(row, Presence.ABSENT, second)

    @property
    def has_lease(self) -> bool:
        """Whether sensors may use their standing grants, although the lease is not renewed."""
        return self.is_leasing or self._second < self._lease.stop

    @property
    def is_congested(self) -> bool:
        """Whether the airtime is too scarce for a lease, so that new rates would not be used."""
        has_queue = not self.is_leasing and self._pacer.queue_seconds > tuning.MAX_QUEUE_SECONDS
        return has_queue or self._sweep.is_active or self.estimate_load() > tuning.MAX_LEASED_LOAD

    def inherit_grants(self, grants: OpenGrants | None) -> None:
        """Avoid an earlier collector's `grants`. None stands for the longest frame and lease."""
        if grants is None:
            self._frame_end = self.rotation.get_beacon_second(self._second) + BEACON_PERIOD_SECONDS
            self._frame_end += self._pacer.longest_frame_seconds
            self._layout.inherit_lease(self._lease.stop, len(self.table.rows))
        else:
            self._frame_end = max(self._frame_end, grants.free_second + 1)
            self._layout.inherit_lease(grants.lease_end, grants.sensor_count)

    def get_open_grants(self, rate_revision: Revision) -> OpenGrants:
        """Return what the beacons so far, and the inherited ones, leave in force."""
        earliest = max(self._second + 2, self._frame_end)
        free_second = self.rotation.get_beacon_second(earliest + BEACON_PERIOD_SECONDS - 1) - 1
        lease_end = max(self._own_lease_end, self._layout.inherited_lease_end or self._second)
        return OpenGrants(free_second, lease_end, self._layout.address_count, rate_revision)

    def request_identity(self, address: int) -> None:
        """Ask the devices at `address` once who they are."""
        self.table.rows[address].needed_report = GrantKind.IDENTITY_REPORT
        self.table.changed.add(address)

    def request_stream(self, address: int, depth: int) -> None:
        """Ask a device that is not admitted for the stream that is `depth` before its newest."""
        row = self.table.rows[address]
        row.stream_depth, row.stream_attempts = depth, _STREAM_ATTEMPTS
        self.table.changed.add(address)

    def resume_sensor(self, address: int) -> None:
        """Request the blocks of a sensor that had stopped."""
        row = self.table.rows[address]
        row.sampled_until, row.wrong_tag_count, row.resume_second = None, 0, -UNBOUNDED
        self.table.changed.add(address)

    def estimate_load(self, *, is_usual: bool = False) -> float:
        """Return the share of the airtime that the live blocks need, with beacons and alerts."""
        return self._get_fixed_share() + self.table.reachable_count * self._get_share(is_usual)

    def count_spare_sensors(self, count: int) -> int | None:
        """Return how many more sensors than the present `count` the link would carry on time."""
        if not (share := self._get_share(is_usual=True)):
            return None
        return max(int((tuning.USABLE_LOAD - self._get_fixed_share()) / share) - count, 0)

    def list_slots(self, second: int) -> list[Slot]:
        """Return the slots of the finished `second`."""
        self._second, slots = second + 1, self._granted.pop(second, [])
        self._layout.expire_lease(second)
        addresses = self._grid.get_addresses(second + 1)
        if not self._is_leased(second):
            self.table.changed.update(addresses)
            return slots
        search_second = second + 1 + self._pacer.wait_seconds // 3
        end, start = second + 1, second + 1 - self._grid.block_length
        for address in addresses:
            block = BlockId(end, address, start)
            start_us, size = self._layout.find_routine_cell(self.table, address, end)
            if size and self.is_leasing:
                slots.append(Slot(address, [start_us], size, block, search_second, is_routine=True))
            elif slot := self._create_standing_slot(self.table.rows[address], block, search_second):
                slots.append(slot)
            else:
                self.table.changed.add(address)
        return slots

    def _create_standing_slot(
        self, row: SensorRow, block: BlockId, search_second: int
    ) -> Slot | None:
        if not (grants := [rate.grant for rate in row.rate.list_accepted_rates() if rate.grant]):
            return None
        second, size = block.end - 1, max(each.size for each in grants)
        is_open = any(each.start <= second < each.end for each in row.blocks)
        is_needed = not is_open and row.series.find_unknown(block.start, block.end)
        starts = [self._airtime.get_standing_start(second, each) for each in grants]
        return Slot(row.address, starts, size, block if is_needed else None, search_second)

    def skip_to(self, second: int) -> None:
        """Pass over the seconds before `second`, in which nothing was received."""
        self._granted.clear()
        for row in self.table.rows:
            row.awaits_stream = False
            self.table.changed.add(row.address)
            for state in row.blocks.values():
                state.slot_count = 0
        self._second = second

    def record_slot(self, slot: Slot, size: int) -> bool:
        """Note the `size` of the packet in `slot`, or 0. Return whether the receiver needs it."""
        row, grant, block = self.table.rows[slot.address], slot.grant, slot.block
        is_answered, get_duration = size > 0, self._airtime.get_duration
        if grant and grant.terms.kind == GrantKind.CLAIM:
            return is_answered
        self.table.changed.add(row.address)
        if grant and grant.terms.kind in STREAM_KINDS:
            row.awaits_stream = False
            # Any device may have asked for it, so it says nothing about the sensor.
            if row.rate.stream_id:
                return is_answered
        is_due = grant.terms.kind != GrantKind.IDENTITY_REPORT if grant else self._is_standing(row)
        row.unaccounted_us += self._airtime.get_cell(slot.size)
        # A sensor that is still acquiring the session says nothing about the radio.
        if is_answered or (is_due and not self._sync_count):
            frame_second = self._second if slot.beacon_second is None else slot.beacon_second
            self.table.record_slot(row, frame_second, slot.copy_count, self._second, is_answered)
        if grant:
            # The whole grant was charged with its beacon, so a shorter answer gets a refund.
            unused_us = get_duration(slot.size) - get_duration(size or slot.size)
            row.duty.spend_credit(self._second, -unused_us)
        elif is_due or is_answered:
            sent_size = size or HEADER_BYTES + round(row.body_size)
            row.duty.spend_credit(self._second, get_duration(sent_size))
            if block and row.is_reachable:
                opened = row.open_block(block)
                opened.slot_count = opened.packet_count = 1
        if block and (state := row.blocks.get(block)):
            state.slot_count = max(state.slot_count - 1, 0)
            state.is_held |= is_answered
        elif block and grant:
            return False
        return is_answered or is_due

    def handle_event(self, event: events.ReceiverEvent) -> None:
        """Take an event of the receiver."""
        rows = self.table.rows
        match event:
            case events.BlockDecoded(block=block):
                self._close_block(row := rows[block.address], event)
                self._envelopes.record_block(event)
            case events.BlockIncomplete(block=block):
                if state := (row := rows[block.address]).blocks.get(block):
                    state.progress, state.is_held = event.progress, False
            case events.PresenceReceived(slot=slot):
                self._record_presence(row := rows[slot.address], event)
            case events.AlertVerified():
                (row := rows[event.address]).alert_second = event.reading.second
            case events.EnvelopeVerified():
                (row := rows[event.address]).newest_second = self._second - BEACON_PERIOD_SECONDS
            case events.ReportVerified(report=reports.Reading()):
                if not (row := rows[event.address]).is_weak and self._sweep.is_active:
                    self._sweep.record_newest_age(self._second - row.newest_second)
                row.newest_second = self._second - BEACON_PERIOD_SECONDS
            case events.ReportVerified(report=reports.StreamReport()):
                (row := rows[event.address]).is_restarting = event.is_restart
            case events.ReportVerified(report=reports.BoundsReport() as report):
                (row := rows[event.address]).needed_report = None
                if report.oldest_second > report.first_second:
                    for block in [each for each in row.blocks if each.start < report.oldest_second]:
                        del row.blocks[block]
            case events.ReportVerified() | events.CommandMissed():
                (row := rows[event.address]).sent_command = None
            case events.PacketRefused(reason=events.Refusal.WRONG_TAG):
                row = rows[event.address]
                row.wrong_tag_count += 1
                delay = min((1 << min(row.wrong_tag_count, 16)) // 8, self._grid.block_length)
                row.resume_second = self._second + delay
                if row.wrong_tag_count > 1:
                    row.needed_report = row.needed_report or GrantKind.IDENTITY_REPORT
            case events.PacketRefused(reason=events.Refusal.UNKNOWN_DEVICE):
                self._start_inquiry(row := rows[event.address], _STREAM_ATTEMPTS)
            case events.PacketRefused(reason=events.Refusal.WRONG_ALERT):
                self._start_inquiry(row := rows[event.address], 1)
            case events.PacketRefused(reason=events.Refusal.FOREIGN_DEVICE):
                # It has reported, so the sensor's admission displaces it.
                row = rows[event.address]
                row.stream_attempts, row.needs_admission = 0, True
                row.inquiry_second = self._second + _FOREIGN_DEVICE_BLOCKS * self._grid.block_length
            case _:
                row = rows[event.address]
        row.update_blocks()
        self.table.changed.add(row.address)

    def _start_inquiry(self, row: SensorRow, attempt_count: int) -> None:
        """Ask for a stream report, which suspends the sensor's blocks and acknowledgements."""
        if not row.is_identifying and self._second >= row.inquiry_second:
            row.stream_depth, row.stream_attempts = 0, attempt_count

    def lacks_predecessor(self, block: BlockId) -> bool:
        """Return whether a neighbour's block that ends just before `block` is still expected."""
        first = block.end - tuning.PREDECESSOR_SHARE * (block.end - block.start)
        kind = self._kinds[block.address]
        return any(
            first <= other.end and other < block
            for row in self.table.rows
            if row.blocks
            and row.answer_count
            and self._kinds[row.address] == kind
            and not row.is_weak
            and row.miss_count <= 1 + 3 * row.mean_misses
            for other in row.blocks
        )

    def can_plan(self, second: int) -> bool:
        """Return whether a frame can start in the second after `second`."""
        return (second + 1) % BEACON_PERIOD_SECONDS == self._phase and self._frame_end <= second + 1

    def plan_frame(
        self, biases: Sequence[Bias], other_requests: Iterable[Request]
    ) -> Beacon | None:
        """Return the beacon that starts the next second, if one is due."""
        second, pacer, rows = self._second + 1, self._pacer, self.table.rows
        if not self.can_plan(self._second) or self._duty.get_credit(second) <= 0:
            return None
        if self._has_inherited_lease:
            # The previous owner may have renewed it throughout the ticks that were replayed.
            end = max(self._lease.stop, second + 1 + self._lease_seconds)
            self._lease, self._has_inherited_lease = range(self._lease.start, end), False
        free_us = self._layout.get_free_airtime(second, is_leased=self._is_leased(second))
        if get_max_beacon_size(self._airtime, free_us, 1) < SYNC_BEACON_BYTES:
            return None
        self._update_frontier()
        self._envelopes.order_envelopes(self._second, self.frontier, pacer.lag_seconds)
        self.is_leasing = self._should_lease()
        is_full = self.estimate_load() > tuning.MAX_SHORT_FRAME_LOAD
        second_count = pacer.choose_frame_seconds(is_leased=self.is_leasing, is_full=is_full)
        # A burst probably hides this beacon too, and the link is idle until the next one.
        if self.table.miss_count >= tuning.BURST_SLOTS:
            second_count = BEACON_PERIOD_SECONDS
        if not self.table.reachable_count:
            second_count = pacer.max_frame_seconds
        if self._envelopes.detector.is_shaking:
            second_count = min(second_count, 2 * BEACON_PERIOD_SECONDS)
        if self._sync_count > 1:
            second_count = BEACON_PERIOD_SECONDS
        finder = self._create_finder(second + second_count)
        addresses = self._select_due_addresses(finder)
        waiting = self._waiting - addresses
        requests = [*self._list_requests(finder, addresses), *other_requests]
        keepalive_seconds = min(
            self._grid.block_length, int(tuning.KEEPALIVE_SHARE * self._lease_seconds)
        )
        serves_weak = self._duty.get_credit_share(second) > _SPARE_CREDIT_SHARE
        deadlines = (
            each.deadline for each in requests if serves_weak or not rows[each.address].is_weak
        )
        if not (
            self._sync_count
            or self.acknowledger.is_awaited
            or second >= self._beacon_second + keepalive_seconds
            or any(deadline <= second for deadline in deadlines)
        ):
            pacer.record_lags([])
            return None
        requests += self._list_requests(finder, waiting)
        builder = self._start_frame(range(second, second + second_count), requests)
        self.acknowledger.add_announcements(builder)
        for bias in biases if self.is_leasing else ():
            builder.add_announcement(bias)
        miss_probability = self.table.get_miss_probability(builder.beacon.copy_count)
        context = FrameContext(
            second,
            self._is_leased(second + 1),
            pacer.airtime_price,
            miss_probability,
            builder.known_terms,
            self._list_overdue_ends(second),
        )
        self._accrue_credits(requests, second_count)
        service = FrameService(
            builder, finder, self._sizer, context, self._credits_us, serves_weak=serves_weak
        )
        service.serve_requests(requests)
        frame = builder.finish_frame(is_filled=pacer.lag_seconds > self._grid.block_length // 2)
        pacer.record_lags(service.list_lags(frame))
        share = self._max_call_share
        share = share / 2 if service.has_overflowed else share + tuning.MIN_SHARE
        self._max_call_share = min(max(share, tuning.MIN_SHARE), 1.0)
        if pacer.lag_seconds > BEACON_PERIOD_SECONDS:
            self._overflow_second = second
        self._update_sweep(frame)
        self._commit_frame(frame)
        self.frame_seconds = second_count
        return frame.beacon

    # Events

    def _close_block(self, row: SensorRow, event: events.BlockDecoded) -> None:
        block, transfer, last_symbol = event.block, event.transfer, event.symbols.item(-1)
        state, size = row.blocks.pop(block, None), event.body_size
        if size is None:
            size = transfer.first_size + transfer.retry_bits // 8 - HEADER_BYTES
        self.accounts.record_block(
            row, block.start, block.end, size, state.packet_count - 1 if state else 0,
            transfer.retry_count, self.frontier, self._second,
        )  # fmt: skip
        if event.newest and not row.is_weak:
            self._sweep.record_newest_age(self._second - row.newest_second)
            row.newest_second = max(event.newest.second, row.newest_second)
        if last_symbol == ABSENT:
            if len(sample_indices := np.flatnonzero(event.symbols != ABSENT)):
                row.sampled_until = block.start + int(sample_indices[-1]) + 1
            else:
                self._origin = None
                row.needed_report = None if event.stream else GrantKind.BOUNDS_REPORT
        elif row.sampled_until is not None and block.end > row.sampled_until:
            self.resume_sensor(row.address)
        if last_symbol == OVERWRITTEN:
            row.needed_report = GrantKind.BOUNDS_REPORT

    def _record_presence(self, row: SensorRow, event: events.PresenceReceived) -> None:
        slot = event.slot
        kind = slot.grant.terms.kind if slot.grant else None
        if slot.block:
            row.blocks.pop(slot.block, None)
            previous = UNBOUNDED if row.sampled_until is None else row.sampled_until
            row.sampled_until = min(slot.block.start, previous)
        elif kind == GrantKind.BOUNDS_REPORT or (kind in STREAM_KINDS and not row.rate.stream_id):
            row.sampled_until, row.needed_report = reports.NEVER_SAMPLED, None
        elif kind == GrantKind.NEWEST_REPORT:
            # The reading may have been too long for its cell, or there may be none.
            row.has_long_readings = not row.has_long_readings
            row.newest_second = row.newest_second if row.has_long_readings else self._second
        elif kind == GrantKind.ENVELOPE:
            self._envelopes.record_presence(row.address, self._second)
        elif event.has_new_samples:
            self.resume_sensor(row.address)

    # The lease

    def _is_leased(self, second: int) -> bool:
        # An inherited lease of fewer sensors is longer than `_lease_seconds`.
        is_inherited = second < (self._layout.inherited_lease_end or second)
        return is_inherited or second in self._lease or second in self._previous_lease

    def _should_lease(self) -> bool:
        """Standing grants save beacons, but they would overtake blocks that wait for airtime."""
        table, second, length = self.table, self._second, self._grid.block_length
        changed = [row for address in table.changed if (row := table.rows[address]).is_reachable]
        # A backlog needs twice the airtime of its sensors' live blocks to drain at real time.
        behind_share = sum(row.is_behind for row in changed) / max(table.reachable_count, 1)
        if (
            not table.reachable_count
            or self.estimate_load() * (1 + 2 * behind_share) > tuning.MAX_LEASED_LOAD
            or self.frontier < second - length - self._max_age
            or any(row.rate.has_unknown_grant for row in changed)
            or self._sweep.is_active
        ):
            return False
        if self.is_leasing:
            has_queue = self._pacer.queue_seconds > tuning.MAX_QUEUE_SECONDS
            return not has_queue and self._pacer.lag_seconds <= length // 2
        has_queue = self._pacer.queue_seconds > tuning.MAX_INITIAL_QUEUE_SECONDS
        if has_queue or second < self._overflow_second + length:
            return False
        # A lease also reserves the cells of unsent commands, whose sensors still need grants.
        standing_count = sum(map(self._is_standing, table.rows))
        waiting_count = sum(
            bool(row.rate.pending and row.rate.pending.grant) and not self._is_standing(row)
            for row in changed
        )
        return standing_count > 0 and waiting_count <= tuning.MAX_UNSENT_CELL_SHARE * standing_count

    def _is_standing(self, row: SensorRow) -> bool:
        """Return whether the sensor is expected to use a standing grant while the lease lasts."""
        command = row.sent_command
        rate = row.rate.pending if command and command is row.rate.command else row.rate.active
        return (
            bool(rate and rate.grant)
            and row.is_reachable
            and row.sampled_until is None
            and self._second < row.series.valid_until
        )

    def _has_standing_grant(self, row: SensorRow, end: int) -> bool:
        is_leased = self._is_leased(end - 1) or (self.is_leasing and end > self._second + 2)
        is_due = is_leased and self._grid.get_boundary(row.address, end) == end
        return is_due and self._is_standing(row)

    # Frames

    def _get_fixed_share(self) -> float:
        return self._load.beacon_share + self._layout.alert_share

    def _get_share(self, is_usual: bool) -> float:
        """Return the share of the airtime that one sensor needs, with the retries after losses."""
        load, table = self._load, self.table
        share = min(load.usual, load.recent) if is_usual else load.recent
        return share * (1 + table.loss / (1 - table.get_miss_probability(2)))

    def _list_overdue_ends(self, second: int) -> range:
        """Return the ends of the overdue blocks. A backlog has none, since it must cost no more."""
        if self._sweep.is_active or self._pacer.lag_seconds > BEACON_PERIOD_SECONDS:
            return range(0)
        return range(second - self._grid.block_length, second - tuning.OVERDUE_SECONDS)

    def _update_frontier(self) -> None:
        if self._second - self._frontier_second >= self._grid.block_length / 8:
            frontier, self._frontier_second = self.table.find_frontier(), self._second
            self.frontier = self.frontier if frontier is None else frontier

    def _get_max_body_size(self) -> int:
        """Return the bytes after the tag that suit one packet."""
        used_share = self.estimate_load() if self.is_leasing else self._layout.alert_share
        room_us = round(max(1 - used_share, 0.1) * tuning.MAX_PACKET_SHARE * MICROSECONDS)
        # A packet that needs a full duty credit would wait for as long as reports spend some.
        room_us = min(room_us, self.table.rows[0].duty.depth_us // 4)
        return self._airtime.get_capacity(room_us) - HEADER_BYTES

    def _get_max_length(self, max_body_size: int, row: SensorRow) -> int:
        """Return the seconds that suit one packet of the sensor, and at least a block length."""
        length = self._grid.block_length
        # After shaking, the packets that short blocks add cost more than a sooner model saves.
        if not (self._sizer.allows_long_blocks(row.address) or self._envelopes.has_shaken):
            return length
        span = max_body_size / max(row.body_size, 0.1)
        return min(int(span * length), get_max_block_seconds(length)) if span >= 1.5 else length

    def _update_sweep(self, frame: PlannedFrame) -> None:
        """Fit the length of a backlog's blocks to the throughput of `frame`."""
        table, beacon, get_cell = self.table, frame.beacon, self._airtime.get_cell
        success = 1 - table.get_miss_probability(beacon.copy_count)
        packet_seconds = get_cell(HEADER_BYTES + _TRAILER_BYTES) / MICROSECONDS / success
        if self._sweep.is_active:
            new_grants = [
                grant
                for grant in beacon.grants
                if grant.terms.kind in FIRST_PACKET_MODES
                and get_block_id(grant) not in table.rows[grant.address].blocks
            ]
            self._sweep.record_frame(frame, new_grants, packet_seconds)
        self._sweep.round_factor = tuning.SHAKEN_ROUND_FACTOR if self._envelopes.has_shaken else 1
        header_share = get_cell(HEADER_BYTES) / MICROSECONDS / self._grid.block_length
        self._sweep.follow_lag(
            self._second, self._pacer.lag_seconds, table.reachable_count, packet_seconds,
            self._pacer.max_frame_seconds * self._count_attempts(),
            max(self._load.usual - header_share, 0) / success,
            self.estimate_load(),
        )  # fmt: skip

    def _count_attempts(self) -> float:
        """Return the number of grants after which hardly any packet is still missing."""
        miss_probability = max(self.table.get_miss_probability(1), 0.01)
        return math.log(tuning.NEWEST_LATE_PROBABILITY, miss_probability)

    def _get_newest_interval(self) -> float:
        """Return the age at which a newest reading is requested, if no trailer is expected."""
        frame_seconds, attempt_count = self._pacer.max_frame_seconds, self._count_attempts()
        # A report waits for a frame to begin, and a retry can miss the next one.
        lead_seconds = frame_seconds + attempt_count * (frame_seconds + 2 * BEACON_PERIOD_SECONDS)
        return 2 * self._max_age - min(lead_seconds, 0.7 * self._max_age)

    def _create_finder(self, horizon: int) -> RequestFinder:
        return RequestFinder(
            self.table, self._grid, self._airtime, self._second, horizon, self.frontier,
            self._origin, self._sweep, self._pacer.wait_seconds,
            self._get_newest_interval(), self.urgent_starts,
            partial(self._get_max_length, self._get_max_body_size()),
            self._sizer.allows_trailer, self._has_standing_grant, self._envelopes,
        )  # fmt: skip

    def _select_due_addresses(self, finder: RequestFinder) -> set[int]:
        """Return the sensors whose requests may force the next frame."""
        table, second = self.table, self._second
        addresses, table.changed = table.changed | self.urgent_starts.keys(), set()
        if finder.wait_seconds < self._wait_seconds or not self.is_leasing:
            addresses |= self._waiting
        self._wait_seconds = finder.wait_seconds
        while self._wake_ups and self._wake_ups[0][0] <= second + 1:
            wake_second, address = heapq.heappop(self._wake_ups)
            if wake_second == table.rows[address].wake_second:
                addresses.add(address)
        for end in range(second + 1, finder.horizon + 1):
            due, polled = self._grid.get_addresses(end), self._layout.polled_addresses
            addresses.update(polled.intersection(due) if self._is_leased(end - 1) else due)
        return addresses

    def _list_requests(self, finder: RequestFinder, addresses: set[int]) -> list[Request]:
        """Return the requests of `addresses` that the next frame can serve."""
        table, second, requests = self.table, self._second, list[Request]()
        self._waiting -= addresses
        for address in addresses:
            row, count = table.rows[address], len(requests)
            series = row.series
            if second < series.valid_until + _RETIREMENT_SECONDS or (
                series.find_next_unknown(series.installed_start) < UNBOUNDED
            ):
                requests += finder.iterate_requests(row)
            elif row.presence is not Presence.RETIRED:
                table.set_presence(row, Presence.RETIRED, second)
            # The blocks of a sweep do not become due at the sensor's boundaries.
            if row.alert_second is not None or self._sweep.is_active:
                table.changed.add(address)
            elif len(requests) > count:
                self._schedule_scan(row, requests[count:])
            else:
                row.wake_second = 0
        return [each for each in requests if each.block or each.ready_second <= second + 1]

    def _schedule_scan(self, row: SensorRow, requests: Sequence[Request]) -> None:
        """Derive the sensor's requests again for the first frame that they force or can join."""
        wake_second, is_ready = UNBOUNDED, False
        for each in requests:
            has_turn = each.block is not None or each.ready_second <= self._second + 1
            wake_second = min(wake_second, each.deadline if has_turn else each.ready_second)
            is_ready |= has_turn
        # An absent sensor's call depends on the other sensors, and the others count for the lease.
        is_counted = row.rate.has_unknown_grant or (
            is_ready and (row.is_behind or not self.is_leasing)
        )
        if wake_second <= self._second + 1 or is_counted or not row.is_present:
            self.table.changed.add(row.address)
            return
        if is_ready:
            self._waiting.add(row.address)
        if row.wake_second != wake_second:
            row.wake_second = wake_second
            heapq.heappush(self._wake_ups, (wake_second, row.address))

    def _accrue_credits(self, requests: Sequence[Request], second_count: int) -> None:
        """Calls and blocks behind the frontier get one equal share for each of their sensors."""
        shares = dict.fromkeys(Need, 0.0) | _SHARES | {Need.COMMAND: tuning.COMMAND_SHARE}
        is_full = self._pacer.lag_seconds > BEACON_PERIOD_SECONDS or not self.is_leasing
        shares[Need.PROBE] = tuning.MIN_SHARE * is_full
        if self._pacer.lag_seconds:
            shares[Need.ADMISSION] = tuning.COMMAND_SHARE
        # Until the frontier overflows its frames, it leaves more than that.
        needs = (
            (Need.BACKLOG, Need.EXCESS, Need.PRE_INSTALLATION)
            if self._pacer.lag_seconds > self._grid.block_length // 2
            else ()
        )
        for need in (Need.CALL, *needs):
            count = len({each.address for each in requests if each.need is need})
            shares[need] = max(count / len(self.table.rows), tuning.MIN_SHARE)
        shares[Need.CALL] = min(shares[Need.CALL], self._max_call_share)
        # These take many bytes of a beacon for their airtime, and so of the gateway's duty cycle.
        scale = min(max(self._duty.get_credit_share(self._second) / _SPARE_CREDIT_SHARE, 0.2), 1.0)
        for need in (Need.NEWEST_READING, Need.WEAK_PATH, Need.PROBE):
            shares[need] *= scale
        for need, share in shares.items():
            earned_us = share * second_count * MICROSECONDS
            self._credits_us[need] = min(self._credits_us[need], 0.0) + earned_us

    def _start_frame(self, seconds: range, requests: Sequence[Request]) -> FrameBuilder:
        second, rows = seconds.start, self.table.rows
        is_sync = second < self._session_second + _INITIAL_SYNC_SECONDS
        is_sync |= second - self._sync_second >= _SYNC_PERIOD_BLOCKS * self._grid.block_length
        is_sync |= any(rows[request.address].needs_sync for request in requests)
        # Where a sync beacon has room for little else, it alternates with an ordinary one.
        is_sync = (is_sync and not self._was_sync_full) or self._sync_count > 0
        if self.is_leasing:
            if second not in self._lease:
                self._previous_lease, self._lease = self._lease, range(second + 1, second + 1)
            self._lease = range(self._lease.start, second + 1 + self._lease_seconds)
            self._own_lease_end = self._lease.stop
        limits_us = [
            self._layout.get_free_airtime(each, is_leased=self._is_leased(each)) for each in seconds
        ]
        header_size = SYNC_BEACON_BYTES - 3 if is_sync else EMPTY_BEACON_BYTES
        has_backlog = any(each.boundary < second - 2 * self._grid.block_length for each in requests)
        request_count = UNBOUNDED if has_backlog else len(requests)
        has_commands = any(isinstance(each.announcement, RateCommand) for each in requests)
        extra_size = _COMMAND_ROOM_BYTES * has_commands
        copy_count, size = self._pacer.choose_shape(
            limits_us,
            request_count,
            header_size + extra_size,
            self.table.loss,
            self._duty.get_credit_share(second),
        )
        beacon = Beacon(second, self.session, is_sync, self.is_leasing, copy_count)
        builder = FrameBuilder(
            beacon, self.rotation, self._airtime, limits_us, size - extra_size + 1
        )
        self._was_sync_full = is_sync and builder.spare_bytes < _COMMAND_ROOM_BYTES
        return builder

    def _commit_frame(self, frame: PlannedFrame) -> None:
        beacon, table, pacer = frame.beacon, self.table, self._pacer
        self._frame_end = beacon.second + 1
        attempt_count = 1 / (1 - table.get_miss_probability(beacon.copy_count))
        for item in beacon.announcements:
            if isinstance(item, RateCommand):
                row = table.rows[item.address]
                row.sent_command, row.command_second = item, beacon.second
            elif isinstance(item, AlertAcknowledgement):
                table.rows[item.address].alert_second = None
            elif isinstance(item, Admission):
                self.acknowledger.record_admission(item, beacon.second)
        for grant, start_us in frame.answers:
            row, kind, second = (
                table.rows[grant.address],
                grant.terms.kind,
                start_us // MICROSECONDS,
            )
            block, search_second, predecessor_seconds = None, second + 1, 0
            if kind in BLOCK_KINDS:
                block = get_block_id(grant)
                state = row.open_block(block)
                state.slot_count, state.packet_count = state.slot_count + 1, state.packet_count + 1
                table.charge_airtime(row, self._airtime.get_cell(grant.size), self._second)
                is_backlog = second - grant.end > self._grid.block_length // 2
                if is_backlog and (pacer.lag_seconds or grant.end < self.frontier - self._max_age):
                    predecessor_seconds = round(tuning.PREDECESSOR_WAIT_SECONDS * attempt_count**2)
                else:
                    search_second = max(search_second, grant.end + pacer.wait_seconds // 3)
            else:
                row.answer_seconds[kind] = beacon.second
                if kind == GrantKind.ENVELOPE:
                    self._envelopes.record_cell(grant.address, second)
                if kind in STREAM_KINDS:
                    row.awaits_stream = kind == GrantKind.STREAM_REPORT or row.stream_attempts > 0
                    row.stream_attempts = max(row.stream_attempts - 1, 0)
                    row.stream_depth *= row.stream_attempts > 0
                if kind == row.needed_report == GrantKind.IDENTITY_REPORT:
                    row.needed_report = None
            if kind != GrantKind.BRANCH:
                row.duty.spend_credit(beacon.second, self._airtime.get_duration(grant.size))
            self._granted[second].append(
                Slot(
                    grant.address, [start_us], grant.size, block, search_second, beacon.second,
                    beacon.copy_count, beacon.session, grant, row.sampled_until,
                    predecessor_seconds,
                )
            )  # fmt: skip
            self._frame_end = max(self._frame_end, second + 1)
        pacer.record_frame(frame)
        self._duty.spend_credit(
            beacon.second, beacon.copy_count * self._airtime.get_duration(frame.size)
        )
        self._beacon_second, self._sync_count = beacon.second, max(self._sync_count - 1, 0)
        self._sync_second = beacon.second if beacon.is_sync else self._sync_second
