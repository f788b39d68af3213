"""The scheduler: it decides who transmits when. `docs/scheduler.md` says why it is stable."""

import enum
import heapq
import math
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence

import numpy as np

from rokstad.arrays import BoolArray
from rokstad.codec.quantizer import ABSENT
from rokstad.collector import events, tuning
from rokstad.collector.control import ControlTraffic
from rokstad.collector.coverage import UNBOUNDED, Series
from rokstad.collector.demand import BlockDemand
from rokstad.collector.events import BlockId, Slot
from rokstad.collector.frames import FrameBuilder, PlannedFrame, get_max_beacon_size
from rokstad.collector.grants import FrameContext
from rokstad.collector.pacing import Pacer
from rokstad.collector.placement import MODEL_KINDS, BlockPlacer, GrantSizer
from rokstad.collector.roster import Roster
from rokstad.collector.slot_levels import LoadEstimator, has_capacity_for_beacons
from rokstad.protocol import reports
from rokstad.protocol.beacon import SYNC_BEACON_BYTES, Beacon
from rokstad.protocol.grants import (
    MAX_SPAN,
    NO_LIMITS,
    GrantKind,
    Limits,
)
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.protocol.rates import Rate, Session
from rokstad.protocol.schedule import (
    ALERT_BYTES,
    BEACON_PERIOD_SECONDS,
    Airtime,
    BlockGrid,
    SlotPlan,
)
from rokstad.protocol.uplink import SERIES_ID_BYTES

# A session starts with this many sync beacons. A sensor without the time needs two.
_INITIAL_SYNC_BEACONS = 3
# Any further beacon in a session's first seconds is a sync beacon too.
_INITIAL_SYNC_SECONDS = 12
# Some beacon is a sync beacon every this many block lengths, for devices that nobody misses.
_SYNC_PERIOD_BLOCKS = 5
# A change of the slots is repeated until this share of the sensors may have missed it.
_MAX_STALE_SHARE = 0.02
# The assumed probability that a burst hides all copies of a beacon.
_BURST_PROBABILITY = 0.2
# Blocks are considered this many seconds before they end.
_LOOKAHEAD_SECONDS = 5
# The share of a frame that calls may take while other sensors are present.
_CALL_SHARE = 0.25
# The longest time between the beacons of a silent link, in seconds.
_MAX_SILENT_INTERVAL = 10
# The seconds between two choices of the slot level.
_LEVEL_REVIEW_SECONDS = 16
# A retired sensor is called for as long as its flash may hold unacknowledged readings.
_RETIREMENT_SECONDS = 72 * 3600
# A sensor is granted nothing for a doubling time, after this many packets with a wrong tag.
_MAX_WRONG_TAGS = 3
_REPORT_KINDS = {
    reports.SeriesReport: GrantKind.SERIES_REPORT,
    Rate: GrantKind.RATE_REPORT,
    reports.Reading: GrantKind.NEWEST_REPORT,
}


class State(enum.Enum):
    """How the airtime is assigned."""

    # Live blocks use periodic slots, and beacons grant the rest.
    SLOTTED = enum.auto()
    # Beacons grant all the airtime.
    POLLED = enum.auto()
    # No sensor answers. Beacons only call them.
    SILENT = enum.auto()
    # The radio works again. Every sensor is called once, so that all resume together.
    ROLL_CALL = enum.auto()


class Condition(enum.Enum):
    """What the scheduler observes before it plans a frame."""

    NONE_PRESENT = enum.auto()
    ANY_PRESENT = enum.auto()
    ALL_CALLED = enum.auto()
    # Frames keep overflowing, or no slot level leaves room for the retries.
    SLOTS_INFEASIBLE = enum.auto()
    # No frame has overflowed for a while, and some slot level leaves room for the retries.
    SLOTS_FEASIBLE = enum.auto()


# In each state, the first condition that holds decides.
TRANSITIONS = {
    State.SLOTTED: {
        Condition.NONE_PRESENT: State.SILENT,
        Condition.SLOTS_INFEASIBLE: State.POLLED,
    },
    State.POLLED: {
        Condition.NONE_PRESENT: State.SILENT,
        Condition.SLOTS_FEASIBLE: State.SLOTTED,
    },
    State.SILENT: {Condition.ANY_PRESENT: State.ROLL_CALL},
    State.ROLL_CALL: {
        Condition.NONE_PRESENT: State.SILENT,
        Condition.ALL_CALLED: State.POLLED,
    },
}


class Scheduler:
    """Plans the airtime of one link from `second` on. It only reads `series`.

    `slots` is the (level, has_alerts) that the sensors were last told.
    """

    def __init__(
        self,
        config: LinkConfig,
        session: Session,
        series: Sequence[Series],
        sizer: GrantSizer,
        compute_token: Callable[[int, Session], int],
        *,
        slots: tuple[int, bool],
        window_seconds: int,
        second: int,
    ) -> None:
        self.session, self._series, self._sizer = session, series, sizer
        self._compute_token, self._max_age, self._second = compute_token, config.max_age, second
        self._grid, self._airtime = BlockGrid.from_config(config), Airtime(config.budget)
        self.rotation = self._grid.rotation
        self.state = State.SLOTTED if slots[0] else State.POLLED
        self.are_slots_useful = self.state is State.SLOTTED
        self.plan = self._previous_plan = self._create_plan(*slots)
        self._level, self._has_alerts = slots
        # The expected share of the sensors that still follow `_previous_plan`.
        self._stale_share = 0.0
        # The probability that no grant of the last beacon is answered so far, had it been heard.
        self._unanswered_probability = 1.0
        self._plan_second = self._level_second = self._state_second = self._frame_end = second
        self.roster = Roster([bool(each.known) for each in series], self._grid.block_length, second)
        # On a young link, a sensor that has not delivered has probably begun with the others.
        origin: int | None = min(
            (each.known[0][0] for each in series if each.known), default=second
        )
        # A call is much shorter than a block, so sensors that may be off are called first.
        recent = max(each.known_end for each in series) - 2 * MAX_SPAN * self._grid.block_length
        stale = (address for address, each in enumerate(series) if each.known_end < recent)
        if origin is not None and origin < second - 2 * self._grid.block_length:
            origin = None
            self.roster.mark_absent(stale, second)
        self._demand = BlockDemand(
            self._grid, series, sizer.allows_long_blocks, window_seconds, origin, second
        )
        self._control = ControlTraffic(self._grid, self._airtime, series, second)
        self._load = LoadEstimator(self._grid, self._airtime)
        self._pacer = Pacer(self._airtime, config.max_age, len(series), second)
        self._has_coding = [False] * len(series)
        # By second: the granted slots, and how many copies their beacon had.
        self._granted: dict[int, list[tuple[Slot, int]]] = defaultdict(list)
        self._session_second = self._sync_second = second
        self._answered_us = 0
        self._sync_count, self._was_sync_full = _INITIAL_SYNC_BEACONS, False
        # By address: consecutive packets with a wrong tag, and when grants resume.
        self._wrong_tags: dict[int, tuple[int, int]] = {}
        # By address: when the sensor last stated its newest reading.
        self._newest_seconds = [second - config.max_age * (origin is None)] * len(series)

    def set_urgent_starts(self, starts: Mapping[int, int]) -> None:
        """See `LinkCollector`."""
        self._demand.urgent_starts = starts

    def set_limits(self, limits: Sequence[Limits]) -> None:
        """Give the sensors their critical limits, and a slot for alerts if any has one."""
        has_limits = any(each != NO_LIMITS for each in limits)
        self._has_alerts = has_limits and self._airtime.max_size >= ALERT_BYTES
        self._control.set_limits(limits, self._second)

    def replace_device(self, address: int) -> None:
        """Start a new session, in which the former device at `address` is not admitted."""
        self.session = self.session._replace(generation=self.session.generation + 1)
        self._sync_count, self._session_second = _INITIAL_SYNC_BEACONS, self._second
        self._cancel_slots(-UNBOUNDED)
        self._control.mark_unbound(address)
        self._control.repeat_admissions(range(len(self._series)), self._second)
        self._resume_sensor(address)

    def get_series_end(self, address: int) -> int:
        """Return where the series of a sensor that has stopped sampling ends, or UNBOUNDED."""
        return self._demand.sampled_until.get(address, UNBOUNDED)

    def get_alert_start(self, second: int) -> int | None:
        """Return the link time of the alert slot in `second`, if it has one."""
        return self._get_plan(second).get_alert_start(second)

    def list_slots(self, second: int) -> list[tuple[Slot, int]]:
        """Return the slots of the finished `second`, and the copies of each one's beacon."""
        self._second, plan = second + 1, self._get_plan(second)
        if self._pacer.lag_seconds > BEACON_PERIOD_SECONDS and self.state is State.POLLED:
            self._load.record_backlog_second(self._answered_us)
        slots, self._answered_us = self._granted.pop(second, []), 0
        addresses = self._grid.get_addresses(second + 1)
        search_second = second + 1 + self._pacer.get_search_delay()
        for rank, address in enumerate(addresses if plan.level else ()):
            start_us = plan.get_slot_start(second, rank)
            block = self._demand.get_live_block(address, second + 1)
            slots.append((Slot(address, start_us, plan.width, block, search_second), 0))
        # A block with a periodic slot needs no grant before that slot is over.
        upcoming = self._grid.get_addresses(second + 1 + _LOOKAHEAD_SECONDS)
        polled = [each for each in upcoming if not (self.plan.level and self._has_rate(each))]
        self._demand.addresses.update(addresses, polled)
        return slots

    def skip_to(self, second: int) -> None:
        """Pass over the seconds before `second`, in which nothing was received."""
        self._cancel_slots(-UNBOUNDED)
        self._demand.addresses.update(range(len(self._series)))
        self._second = second

    def record_slot(self, slot: Slot, copy_count: int, *, is_answered: bool) -> Slot | None:
        """Note whether `slot` had a packet. Return it, unless the receiver can ignore it."""
        address, is_granted = slot.address, slot.beacon_second is not None
        is_due = is_granted or (self._is_active(address) and self._has_rate(address))
        self._answered_us += is_answered * self._airtime.get_cell(slot.size)
        if slot.beacon_second == self._pacer.beacon_second and (slot.grant or is_answered):
            miss_probability = self.roster.get_miss_probability(copy_count)
            self._unanswered_probability *= (
                math.inf if is_answered else max(miss_probability, _BURST_PROBABILITY)
            )
        # A sensor that is still acquiring the session says nothing about the radio.
        if is_answered or (is_due and not self._sync_count):
            frame_second = self._second if slot.beacon_second is None else slot.beacon_second
            # Two devices with one address collide, which looks like the absence of both.
            if is_answered and self.roster.is_absent_alone(address, self._second):
                self._control.repeat_admissions([address], self._second)
            if self.roster.record_slot(
                address, self._second, frame_second, copy_count, is_answered=is_answered
            ):
                self._demand.demote_sensor(address)
        if slot.block and not self._demand.record_slot(
            slot.block, self._second, is_granted=is_granted, is_answered=is_answered
        ):
            return None if is_granted or not is_due else slot
        return slot if is_answered or is_due else None

    def handle_event(self, event: events.ReceiverEvent | events.RateEvent) -> None:
        """Take an event of the receiver or the rate controller."""
        match event:
            case events.BlockDecoded():
                self._close_block(event)
            case events.SizeEstimated():
                self._record_size(event)
            case events.BlockIncomplete(progress=progress):
                missing = progress.missing if isinstance(progress, events.MessageProgress) else ()
                missing_us = sum(self._airtime.get_cell(end - start) for start, end in missing)
                self._demand.record_progress(event.block, progress, missing_us)
            case events.PresenceReceived():
                self._record_presence(event)
            case events.ReportVerified(address=address):
                self._control.close_report(address, _REPORT_KINDS[type(event.report)])
                if isinstance(event.report, reports.Reading):
                    self._newest_seconds[address] = self._second - BEACON_PERIOD_SECONDS
                self._demand.addresses.add(address)
            case events.PacketRefused():
                self._record_refusal(event)
            case events.RateUpdated(address=address):
                self._has_coding[address] = event.has_coding
                self._control.set_command(address, event.command)
            case events.ReportNeeded():
                self._control.request_report(event.address, event.kind, self._second)
            case events.SeriesBound():
                self._control.mark_bound(event.address, self._second)

    def can_plan(self, second: int) -> bool:
        """Return whether a frame can start in the second after `second`."""
        # If nobody answers, a burst has hidden the beacon, and the rest of its frame is free.
        is_beacon_lost = self._unanswered_probability < tuning.ABSENCE_PROBABILITY
        is_beacon_lost &= self.roster.is_silent_since(self._pacer.beacon_second)
        is_free = second + 1 >= self._frame_end or (is_beacon_lost and self.state is State.POLLED)
        return is_free and (second + 1) % BEACON_PERIOD_SECONDS == 0

    def plan_frame(self) -> Beacon | None:
        """Return the beacon that starts the next second, if one is due."""
        second = self._second + 1
        if not (self.can_plan(self._second) and self._pacer.is_within_duty_cycle(second)):
            return None
        self._cancel_slots(second)
        self._update_state()
        level = self._level if self.state is State.SLOTTED else 0
        is_changed = (level, self._has_alerts) != (self.plan.level, self.plan.has_alerts)
        plan = self._create_plan(level, self._has_alerts) if is_changed else self.plan
        plans = plan, self._get_widest_plan(second)
        if any(get_max_beacon_size(each, second, 1) < SYNC_BEACON_BYTES for each in plans):
            return None
        if is_changed:
            self._previous_plan, self.plan = self.plan, plan
            self._plan_second, self._stale_share = second, 1.0
            self._demand.addresses.update(range(len(self._series)))
        is_due = self._sync_count > 0 or self._stale_share > _MAX_STALE_SHARE
        if self.state in (State.SILENT, State.ROLL_CALL):
            frame = self._plan_roll_call(second, is_due)
        else:
            frame = self._plan_collection(second, is_due)
        if frame is None:
            return None
        self._commit_frame(frame)
        return frame.beacon

    # The state machine

    def _update_state(self) -> None:
        if self._second - self._level_second >= _LEVEL_REVIEW_SECONDS:
            self._review_level()
            self._request_series_ids()
        for _ in State:
            transitions = TRANSITIONS[self.state]
            if (condition := next(filter(self._is_met, transitions), None)) is None:
                return
            self.state, self._state_second = transitions[condition], self._second
            self._pacer.restart_counts(self._second)

    def _is_met(self, condition: Condition) -> bool:
        match condition:
            case Condition.NONE_PRESENT:
                return self.roster.is_empty
            case Condition.ANY_PRESENT:
                return not self.roster.is_empty
            case Condition.ALL_CALLED:
                return not self._filter_callable(self.roster.list_uncalled())
            case Condition.SLOTS_INFEASIBLE:
                return self._pacer.is_overflowing or not self._level
            case Condition.SLOTS_FEASIBLE:
                return self._pacer.is_overflow_free(self._second) and self._level > 0

    def _review_level(self) -> None:
        self._level_second, addresses = self._second, range(len(self._series))
        self.roster.mark_absent(
            set(addresses).difference(self._filter_callable(addresses)), self._second
        )
        is_active: BoolArray = np.array([self._is_active(address) for address in addresses])
        # A new owner keeps the level until it knows what the blocks take.
        is_inherited = self.state is State.SLOTTED and not self._load.has_estimate
        plan = self._create_plan(self.plan.level, self._has_alerts)
        if not has_capacity_for_beacons(self._create_plan(self._level, self._has_alerts)):
            self._level = 0
        if is_inherited or not is_active.any():
            return
        has_rate = np.array([self._has_rate(address) for address in addresses])
        self._level = self._load.choose_level(plan, is_active, has_rate, self.roster.loss)
        self.are_slots_useful = not self._pacer.is_overflowing and bool(
            self._level or self._load.choose_level(plan, is_active, is_active, self.roster.loss)
        )

    def _request_series_ids(self) -> None:
        """Ask the unbound devices that send no more blocks, so that they can be acknowledged.

        A migrated flash has stored readings, but a series id that no block has stated yet.
        """
        for address, series in enumerate(self._series):
            is_unbound = series.known and not self._control.is_bound(address)
            if is_unbound and not (address in self.roster.absences or self._is_active(address)):
                self._control.request_report(address, GrantKind.SERIES_REPORT, self._second)

    # Events

    def _close_block(self, event: events.BlockDecoded) -> None:
        block, address = event.block, event.block.address
        self._demand.close_request(block)
        self._wrong_tags.pop(address, None)
        if self._demand.is_on_frontier(address):
            self._pacer.record_block(block, self._second)
        if event.symbols.item(-1) == ABSENT:
            sample_indices = np.flatnonzero(event.symbols != ABSENT)
            if len(sample_indices):
                self._demand.sampled_until[address] = block.start + int(sample_indices[-1]) + 1
            else:
                self._demand.origin = None
        elif block.end > self._demand.sampled_until.get(address, UNBOUNDED):
            self._resume_sensor(address)

    def _record_size(self, event: events.SizeEstimated) -> None:
        self._load.record_size(event.address, event.get_packet_size(1))
        self._demand.set_max_span(event.address, self._load.choose_span(event))

    def _record_presence(self, event: events.PresenceReceived) -> None:
        slot, address = event.slot, event.slot.address
        kind = slot.grant.terms.kind if slot.grant else None
        self._control.record_presence(event, self._second)
        if slot.block:
            self._demand.close_request(slot.block)
            previous = self._demand.sampled_until.get(address, UNBOUNDED)
            self._demand.sampled_until[address] = min(slot.block.start, previous)
        elif kind == GrantKind.SERIES_REPORT:
            self._control.close_report(address, kind)
            self._demand.sampled_until[address] = reports.NEVER_SAMPLED
        elif kind == GrantKind.NEWEST_REPORT and not self._control.enlarge_newest_report(address):
            self._control.close_report(address, kind)
            self._newest_seconds[address] = self._second
        elif event.has_new_samples:
            self._resume_sensor(address)

    def _resume_sensor(self, address: int) -> None:
        self._demand.sampled_until.pop(address, None)
        self._demand.addresses.add(address)
        self._wrong_tags.pop(address, None)
        self._demand.demote_sensor(address)

    def _record_refusal(self, event: events.PacketRefused) -> None:
        address = event.address
        if event.reason is events.Refusal.WRONG_TAG:
            count = self._wrong_tags.get(address, (0, 0))[0] + 1
            delay = min(2 ** min(count - _MAX_WRONG_TAGS, 10), self._grid.block_length)
            self._wrong_tags[address] = count, self._second + int(delay)
            if count > 1:
                self._control.request_report(address, GrantKind.SERIES_REPORT, self._second)
        elif event.reason is not events.Refusal.STALE_VERSION:
            self._control.repeat_admissions([address], self._second)

    # Frames

    def _plan_roll_call(self, second: int, is_due: bool) -> PlannedFrame | None:
        interval = min(tuning.CALL_BACKOFF * (second - self._state_second), _MAX_SILENT_INTERVAL)
        is_silent = self.state is State.SILENT
        if is_silent and not is_due and second - self._pacer.beacon_second < interval:
            return None
        calls = self.roster.list_absent() if is_silent else self.roster.list_uncalled()
        builder = self._start_frame(second, self._pacer.max_frame_seconds, len(calls), is_sync=True)
        builder.add_roll_call(self._filter_callable(calls), 0.9)
        return builder.finish_frame()[0]

    def _plan_collection(self, second: int, is_due: bool) -> PlannedFrame | None:
        roster, control, pacer = self.roster, self._control, self._pacer
        held = (address for address, (_, until) in self._wrong_tags.items() if until > second)
        excluded = {*roster.absences, *held}
        horizon = self._second + _LOOKAHEAD_SECONDS
        candidates = [
            each
            for each in self._demand.list_candidates(
                self._second, horizon, excluded, roster.present_count, pacer.lag_seconds
            )
            if self._needs_grant(each.block)
        ]
        self._request_reports(excluded)
        calls, is_call_due = self._list_calls(second)
        if not (
            is_due
            or is_call_due
            or pacer.needs_keepalive(self.plan, second)
            or any(self._get_deadline(each.block) <= self._second + 1 for each in candidates)
            or control.needs_beacon(second, excluded, has_slots=self.plan.level > 0)
        ):
            pacer.record_frame(self._second, 0, 0)
            return None

        # A frame can also leave a backlog behind because the models' windows limit it.
        quorum = max(roster.present_count // 2, 1)
        behind = heapq.nsmallest(quorum, (each.block for each in candidates))[quorum - 1 :]
        behind = [each for each in behind if each.end < second - self._grid.block_length]
        addressed = [*calls, *control.list_addressed(second, excluded)]
        addressed += [each.block.address for each in candidates]
        second_count = pacer.choose_frame_seconds(has_slots=self.plan.level > 0)
        builder = self._start_frame(
            second,
            second_count,
            len(addressed) + (pacer.lag_seconds > self._grid.block_length) * UNBOUNDED,
            is_sync=any(map(roster.needs_sync, addressed)),
        )
        is_waiting = bool(self._demand.sampled_until)
        control.add_announcements(builder, excluded, pacer.get_acknowledgement_period(is_waiting))
        builder.add_roll_call(calls, _CALL_SHARE)
        control.add_reports(builder, excluded, self._sizer.get_report_tag_bits())
        control.add_setups(
            builder,
            excluded,
            self._compute_session_token,
            is_airtime_scarce=pacer.is_airtime_scarce,
        )
        miss_probability = roster.get_miss_probability(builder.beacon.copy_count)
        context = FrameContext(
            second, self.plan.level > 0, pacer.airtime_price, miss_probability, builder.known_terms
        )
        unplaced = BlockPlacer(
            builder, self.plan, self._demand, self._sizer, context, self._needs_grant,
            self._grid.block_length,
        ).add_blocks(candidates)  # fmt: skip
        frame, dropped = builder.finish_frame()
        unplaced += [BlockId(each.end, each.address, 0) for each in dropped if each.terms.span]
        lags = [
            (self._second - each.end, self._demand.is_on_frontier(each.address))
            for each in unplaced + behind
        ]
        frontier_lag = max((lag for lag, is_on_frontier in lags if is_on_frontier), default=0)
        pacer.record_frame(self._second, max(lags, default=(0,))[0], frontier_lag)
        roster.is_airtime_scarce = frontier_lag > BEACON_PERIOD_SECONDS
        return frame

    def _get_widest_plan(self, second: int) -> SlotPlan:
        """A beacon must also end before the slots of the sensors that have missed a change."""
        plans = [self.plan] + [self._previous_plan] * (self._stale_share > _MAX_STALE_SHARE)
        return min(plans, key=lambda each: each.get_grants_end(second))

    def _start_frame(
        self, second: int, second_count: int, grant_count: int, *, is_sync: bool
    ) -> FrameBuilder:
        """Start a frame for which about `grant_count` grants are waiting."""
        is_sync |= second < self._session_second + _INITIAL_SYNC_SECONDS
        is_sync |= second - self._sync_second >= _SYNC_PERIOD_BLOCKS * self._grid.block_length
        # Where a sync beacon has room for nothing else, it alternates with an ordinary one.
        is_sync = (is_sync and not self._was_sync_full) or self._sync_count > 0
        if self._stale_share > _MAX_STALE_SHARE or self._sync_count > 1:
            second_count = BEACON_PERIOD_SECONDS
        plan, widest = self.plan, self._get_widest_plan(second)
        copy_count, second_count = self._pacer.choose_shape(
            widest,
            range(second, second + second_count),
            grant_count,
            self.roster.loss,
            is_sync=is_sync,
        )
        beacon = Beacon(second, self.session, is_sync, plan.level, plan.has_alerts, copy_count)
        max_size = get_max_beacon_size(widest, second, copy_count)
        builder = FrameBuilder(beacon, self._grid.rotation, plan, second_count, max_size)
        self._was_sync_full = is_sync and builder.spare_bytes < 2 * SERIES_ID_BYTES
        return builder

    def _cancel_slots(self, first_second: int) -> None:
        """Stop waiting for the granted slots from `first_second` on."""
        for second in [each for each in self._granted if each >= first_second]:
            for slot, _ in self._granted.pop(second):
                if slot.block:
                    self._demand.record_slot(slot.block, second, is_granted=True, is_answered=False)
        self._frame_end = min(self._frame_end, first_second)

    def _commit_frame(self, frame: PlannedFrame) -> None:
        beacon, length = frame.beacon, self._grid.block_length
        self._frame_end, granted_us = beacon.second + 1, 0
        self._unanswered_probability = 1.0
        attempt_count = 1 / (1 - self.roster.get_miss_probability(beacon.copy_count))
        for address, grant, start_us in frame.answers:
            second, block, size = start_us // MICROSECONDS, None, grant.size if grant else 1
            cell_us, search_second = self._airtime.get_cell(size), second + 1
            if grant is None:
                self.roster.record_call(address, beacon.second)
            elif grant.terms.span:
                block = BlockId(grant.end, address, grant.end - grant.terms.span * length)
                needs_model = grant.terms.kind in MODEL_KINDS
                self._demand.record_grant(block, cell_us, self._second, needs_model=needs_model)
                if min(second - grant.end, self._pacer.lag_seconds) > length // 2:
                    search_second += round(tuning.BACKLOG_SEARCH_SECONDS * attempt_count**2)
                else:
                    search_second = max(search_second, grant.end + self._pacer.get_search_delay())
            sampled_until = self._demand.sampled_until.get(address)
            slot = Slot(
                address, start_us, size, block, search_second, beacon.second, grant, sampled_until
            )
            self._granted[second].append((slot, beacon.copy_count))
            self._frame_end, granted_us = max(self._frame_end, second + 1), granted_us + cell_us
        self._control.record_frame(frame)
        self._pacer.record_beacon(beacon, frame.size, granted_us)
        self._sync_second = beacon.second if beacon.is_sync else self._sync_second
        self._sync_count = max(self._sync_count - 1, 0)
        self._stale_share *= max(self.roster.loss**beacon.copy_count, _BURST_PROBABILITY)

    def _request_reports(self, excluded: set[int]) -> None:
        """Ask for the start of unknown series, and for the newest reading of lagging ones."""
        miss_probability = max(self.roster.get_miss_probability(1), 0.01)
        attempt_count = math.log(tuning.NEWEST_LATE_PROBABILITY, miss_probability)
        # A report waits for a frame to begin, and a retry can miss the next one.
        frame_seconds = self._pacer.max_frame_seconds
        lead_seconds = frame_seconds + attempt_count * (frame_seconds + 2 * BEACON_PERIOD_SECONDS)
        interval = 2 * self._max_age - min(lead_seconds, 0.7 * self._max_age)
        addresses, stale = self._demand.addresses - excluded, []
        for address in addresses:
            series, sampled_until = self._series[address], self._demand.sampled_until.get(address)
            if series.start is None:
                needs_series_report = self._demand.origin is None or series.known or sampled_until
                if needs_series_report and sampled_until != reports.NEVER_SAMPLED:
                    self._control.request_report(address, GrantKind.SERIES_REPORT, self._second)
            elif self._second - max(series.known_end, self._newest_seconds[address]) < interval:
                self._control.close_report(address, GrantKind.NEWEST_REPORT)
            elif self._is_active(address) and self._control.is_bound(address):
                stale.append(address)
        has_capacity = self._load.has_capacity_for_newest(
            self.roster.present_count, len(addresses) / interval
        )
        for address in sorted(stale, key=lambda each: self._grid.positions[each]):
            if has_capacity:
                self._control.request_report(address, GrantKind.NEWEST_REPORT, self._second)
            else:
                self._control.close_report(address, GrantKind.NEWEST_REPORT)

    def _list_calls(self, second: int) -> tuple[list[int], bool]:
        """Return the absent and the stopped sensors to call, and whether one is overdue."""
        roster = self.roster
        urgencies = {
            address: roster.get_call_urgency(address, second)
            for address in self._filter_callable(roster.list_absent())
        }
        # Stopped sensors are called together, so that their addresses form few ranges.
        length = self._grid.block_length
        for address, sampled_until in self._demand.sampled_until.items():
            last_second = max(roster.get_called_second(address), sampled_until + length // 2)
            urgencies.setdefault(address, second / length - last_second // length)
        calls = [address for address, urgency in urgencies.items() if urgency >= 1]
        return calls, max(urgencies.values(), default=0.0) >= 1.5

    def _compute_session_token(self, address: int) -> int:
        return self._compute_token(address, self.session)

    def _filter_callable(self, addresses: Sequence[int]) -> list[int]:
        """Omit the sensors that were retired long ago, and of which nothing is outstanding."""
        return [
            address
            for address in addresses
            if self._second < (series := self._series[address]).valid_until + _RETIREMENT_SECONDS
            or series.find_next_unknown(series.start or -UNBOUNDED) < UNBOUNDED
        ]

    def _get_deadline(self, block: BlockId) -> int:
        """Return the last tick at which to grant `block`, if no beacon is needed before."""
        is_lost = self._has_slot(block) and self._demand.get_progress(block) is None
        wait_seconds = self._pacer.wait_seconds
        return block.end + (
            wait_seconds if is_lost else wait_seconds // 2 - 2 * (not self._has_slot(block))
        )

    def _needs_grant(self, block: BlockId) -> bool:
        return block.end <= self._second or not self._has_slot(block)

    def _has_slot(self, block: BlockId) -> bool:
        return self._get_plan(block.end - 1).level > 0 and self._has_rate(block.address)

    def _has_rate(self, address: int) -> bool:
        return self._has_coding[address] or address in self._control.commanded

    def _is_active(self, address: int) -> bool:
        """Return whether the sensor is installed, answers and samples."""
        return (
            address not in self.roster.absences
            and address not in self._demand.sampled_until
            and self._second < self._series[address].valid_until
        )

    def _get_plan(self, second: int) -> SlotPlan:
        return self.plan if second >= self._plan_second else self._previous_plan

    def _create_plan(self, level: int, has_alerts: bool) -> SlotPlan:
        return SlotPlan(self._grid.rotation, self._airtime, len(self._series), level, has_alerts)
