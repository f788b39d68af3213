"""The rate controller: it learns what blocks cost, and decides how each one is coded."""

import math
from collections.abc import Sequence
from itertools import chain
from statistics import median_high

from msgspec.structs import astuple

from rokstad.arrays import IntMatrix, allocation_free_kernel
from rokstad.codec.quantizer import ABSENT, OVERWRITTEN
from rokstad.collector import events, tuning
from rokstad.collector.cost_history import SensorCosts, create_costs
from rokstad.collector.cost_learning import CostLearner
from rokstad.collector.coverage import UNBOUNDED, Series, has_markers
from rokstad.collector.events import BlockId
from rokstad.collector.grants import FrameContext, GrantPlanner
from rokstad.collector.prices import Prices
from rokstad.collector.rate_review import Choice, RateReviewer
from rokstad.collector.rate_table import RateEntry, RateState, RateTable, load_coding
from rokstad.collector.risk import RiskBudget
from rokstad.collector.side_information import SideInformation
from rokstad.collector.standing_grants import StandingLayout
from rokstad.protocol.beacon import BIAS_UNIT_BITS, Announcement, Bias
from rokstad.protocol.grants import Grant, GrantKind
from rokstad.protocol.link import LinkConfig
from rokstad.protocol.rates import NO_LIMITS, Limits, Mode, StandingGrant
from rokstad.protocol.records import RateRecord
from rokstad.protocol.reports import RateReport
from rokstad.protocol.schedule import BlockGrid
from rokstad.structs import compiled_struct, interpreted_method

# After this many standing grants without a verified block, the sensor's rate is in doubt.
_MAX_UNVERIFIED_SLOTS = 4
# A shorter block is always a message.
_MIN_SYNDROME_SECONDS = 4
# Sensors get limits only if a beacon of this size fits a second.
_MIN_LIMITS_BYTES = 28
# The lowest price of a standing grant's unused airtime.
_MIN_STANDING_PRICE = 0.01


@compiled_struct
class RateController:
    """It keeps each sensor's rate at what is desired. It only reads `series`."""

    # The lists are by address.
    _entries: list[RateEntry]
    _series: list[Series]
    _costs: list[SensorCosts]
    _codings: IntMatrix
    _side_information: SideInformation
    _reviewer: RateReviewer
    _block_length: int

    def __init__(
        self, config: LinkConfig, table: RateTable, layout: StandingLayout,
        series: list[Series], side_information: SideInformation, risk: RiskBudget, second: int,
    ) -> None:  # fmt: skip
        self.table, self._series, self._side_information = table, series, side_information
        self._grid, self._layout, self._first_second = BlockGrid.from_config(config), layout, second
        self._entries, self._codings = table.entries, table.codings
        self._block_length = self._grid.block_length
        self._costs = create_costs(config.sensors, self._grid.block_length)
        self._kinds = {
            each.kind.bias_group: each.kind for each in self._costs if each.kind.bias_group
        }
        prices = Prices(config.budget, len(series), self._grid.block_length)
        self._reviewer = RateReviewer(risk, self._costs, prices, layout, table)
        self._planner = GrantPlanner(self._costs, side_information, risk, prices)
        self.learner = CostLearner(self._costs, self._reviewer)
        # None until the alarms have stated them. Until then, every sensor keeps its own.
        self._limits: Sequence[Limits] | None = None
        self._records: list[RateRecord] = []
        # By address, the latest start of a message with a wrong tag. The symbol before such a
        # message may be overwritten, so no block up to that start is requested as a continuation.
        self._refused_starts: dict[int, int] = {}
        self._stalled_starts = _find_stalled_starts(series, self._grid.block_length)
        self._reserve_alert_cells()

    def drain_records(self) -> list[RateRecord]:
        """Return the records to replicate since the previous call."""
        records, self._records = self._records, []
        return records

    def get_limits(self, address: int) -> Limits:
        """Return the limits that the sensor is to have."""
        return self._limits[address] if self._limits else self.table.entries[address].active.limits

    def set_limits(self, limits: Sequence[Limits]) -> bool:
        """Give the sensors their critical limits, by address. Return whether that is a change."""
        if self._layout.airtime.max_size < _MIN_LIMITS_BYTES or limits == self._limits:
            return False
        self._limits = [(low, high) for low, high in limits]
        self._reserve_alert_cells()
        for address in range(len(self._series)):
            self._update_setup(address)
        return True

    def handle_event(self, event: events.ReceiverEvent) -> None:
        """Learn from what the receiver has observed."""
        table = self.table
        match event:
            case events.BlockDecoded(block=block, verified_rate=rate):
                if rate is event.transfer.rate and not event.transfer.abandoned_bits:
                    table.entries[block.address].unverified_count = 0
                if rate and rate is table.entries[block.address].pending:
                    self._publish_record(table.adopt_rate(block.address, rate))
                self._learn_block(event)
            case events.PacketRefused(reason=events.Refusal.WRONG_TAG, block=BlockId() as block):
                if self._allows_continuation(block):
                    self._refused_starts[block.address] = block.start
            case events.ReportVerified(report=RateReport() as report):
                table.entries[event.address].unverified_count = 0
                self._publish_record(table.adopt_report(event.address, report))
                self._update_setup(event.address)
            case events.CommandMissed(address=address):
                entry = table.entries[address]
                entry.is_doubted |= entry.state is RateState.INHERITED
            case events.PacketRefused(reason=events.Refusal.STALE_VERSION):
                table.entries[event.address].is_doubted = True
            case events.PacketRefused(address=address, reason=events.Refusal.UNVERIFIED_RATE):
                entry = table.entries[address]
                entry.unverified_count += 1
                entry.is_doubted |= entry.unverified_count > _MAX_UNVERIFIED_SLOTS
                entry.is_doubted |= entry.state is RateState.UNKNOWN

    def bind_stream(self, address: int, stream_id: int, second: int) -> None:
        """Verify the sensor's packets under `stream_id`, and admit it from the beacon `second`."""
        self._publish_record(self.table.bind_stream(address, stream_id, second))

    def review_rates(self, second: int, usual_load: float, *, is_congested: bool) -> None:
        """Review the rates of the blocks that end soon, now that most neighbours are known."""
        self._planner.expire_plans(second)
        length = self._grid.block_length
        end = second + min(tuning.REVIEW_SECONDS, length - 1)
        price = min(max(usual_load**tuning.STANDING_PRICE_EXPONENT, _MIN_STANDING_PRICE), 1.0)
        if self._layout.has_alerts and second % length == 0:
            self._reserve_alert_cells()
        self._review_sensors(self._grid.rotation.get_address(end, 0), end, price, is_congested)

    @allocation_free_kernel
    def _review_sensors(self, first: int, end: int, price: float, is_congested: bool) -> None:
        """Review the sensors from address `first` on whose blocks end at `end`."""
        length = self._block_length
        for address in range(first, len(self._entries), length):
            entry, costs = self._entries[address], self._costs[address]
            is_installed = end - length < self._series[address].valid_until
            entry.is_doubted |= entry.is_unknown
            if not entry.can_change:
                continue
            if not is_installed and load_coding(self._codings, address).tag_bits:
                self._withdraw_grant(address)
            elif is_installed and costs.decoded_count:
                # A rate that needs no forecast can be chosen however far behind the sensor is.
                is_useful = costs.decoded_end >= end - 2 * length and not is_congested
                is_useful = is_useful or not self._side_information.has_model(address)
                if is_useful and self._reviewer.is_review_due(address):
                    self._review_rate(address, end, price)
            if not entry.is_set_up:
                self._update_setup(address)

    def list_biases(self) -> list[Bias]:
        """Return the biases that have moved far from what the sensors were told."""
        return [
            Bias(group, BIAS_UNIT_BITS * round(kind.bias / BIAS_UNIT_BITS))
            for group, kind in self._kinds.items()
            if abs(kind.bias - kind.announced_bias) >= tuning.BIAS_STEP_BITS
        ]

    def record_announcements(self, items: Sequence[Announcement]) -> None:
        """Note what a beacon carries."""
        for item in items:
            if isinstance(item, Bias):
                self._kinds[item.group].announced_bias = item.bit_count

    def allows_long_blocks(self, address: int) -> bool:
        """Long blocks would delay the complete seconds from which a young model learns."""
        return self._costs[address].kind.settled_share > 0.5

    def allows_trailer(self, address: int) -> bool:
        """A trailer states an index, and only that of the previous second."""
        costs = self._costs[address]
        return costs.interval_seconds == 1 and not costs.has_raw_symbols

    def get_report_tag_bits(self) -> int:
        """Return the tag length for a report."""
        return self._planner.choose_tag_bits(Mode.SELF_CONTAINED)

    def plan_grant(
        self, block: BlockId, progress: events.SyndromeProgress | None, context: FrameContext,
        *, is_urgent: bool,
    ) -> Grant:  # fmt: skip
        """Return the grant that continues `block` most cheaply, or soonest if it `is_urgent`."""
        address, start = block.address, self._series[block.address].start
        is_bound = self.table.entries[address].stream_id != 0
        # The search cannot find the markers that precede a series.
        is_searchable = is_bound and start is not None and start <= block.start
        is_searchable &= not (is_urgent or self._costs[address].has_raw_symbols)
        is_searchable &= block.end - block.start >= _MIN_SYNDROME_SECONDS
        # Its syndromes may have failed, and this collector may end before another series of them.
        is_searchable &= block.start != self._stalled_starts.get(address)
        # So may those of a block that was overdue for an earlier collector's retries.
        is_searchable &= block.end >= self._first_second or block.end not in context.overdue_ends
        if is_searchable and (grant := self._planner.plan_grant(block, progress, context)):
            return grant
        kind = GrantKind.MESSAGE if is_bound else GrantKind.INTRODUCTION
        if (
            is_bound
            and self._allows_continuation(block)
            and self._side_information.get_previous(block) is not None
        ):
            kind = GrantKind.CONTINUATION
        # A series whose start is unknown has probably begun with this collector.
        first = max(block.start, self._first_second if start is None else start)
        sample_count, is_fallback = max(block.end - first, 1), progress is not None
        return self._planner.plan_message(
            block, sample_count, context, kind, is_fallback=is_fallback
        )

    def _allows_continuation(self, block: BlockId) -> bool:
        refused_start = self._refused_starts.get(block.address)
        return refused_start is None or block.start > refused_start

    def _publish_record(self, record: RateRecord | None) -> None:
        if record:
            self._records.append(record)
            self._update_setup(record.address)

    def _propose_rate(self, address: int, choice: Choice) -> None:
        self._records.append(self.table.propose_rate(address, *choice, self.get_limits(address)))

    @interpreted_method
    def _withdraw_grant(self, address: int) -> None:
        self._propose_rate(address, (None, None))

    def _reserve_alert_cells(self) -> None:
        rates = (rate for entry in self.table.entries for rate in (entry.active, entry.pending))
        limits = chain(self._limits or (), (rate.limits for rate in rates if rate))
        self._layout.has_alerts = any(each != NO_LIMITS for each in limits)

    @interpreted_method
    def _update_setup(self, address: int) -> None:
        """Propose a change that does not wait until it pays: of an unknown rate, or for alerts."""
        entry = self.table.entries[address]
        active, grant = entry.active, entry.active.grant
        # A report confirms a pending change sooner than the next block, so that limits can follow.
        if entry.pending and entry.state is not RateState.REPLICATING:
            entry.is_doubted |= entry.pending.limits != self.get_limits(address)
        entry.is_set_up = entry.can_change
        if not entry.can_change:
            return
        if grant and self._layout.is_obstructing(grant):
            start_ms, size = self._layout.find_cell(address, grant.size, grant.size)
            grant = StandingGrant(start_ms, size, grant.bias_group) if size else None
        is_outdated = grant is not active.grant or self.get_limits(address) != active.limits
        if is_outdated or entry.has_unknown_grant:
            self._propose_rate(address, (active.coding if grant else None, grant))

    @interpreted_method
    def _review_rate(self, address: int, end: int, airtime_price: float) -> None:
        rate, start = self._entries[address].active, end - self._block_length
        group, index = self._side_information.find_model(address, start, end)
        # Grants follow a young model's falling code lengths more cheaply.
        if rate.coding is None and group and group.row_count < tuning.MIN_RATE_ROWS:
            return
        entropies = None
        if group and not self._costs[address].has_raw_symbols:
            entropies = group.forecast_entropies(index, start, end, is_typical=True)
        if choice := self._reviewer.review_rate(address, rate, entropies, airtime_price):
            self._propose_rate(address, choice)

    def _learn_block(self, event: events.BlockDecoded) -> None:
        block, fit, transfer, samples = event.block, event.fit, event.transfer, event.symbols
        address, planner = block.address, self._planner
        forecast = planner.take_forecast(block)
        if has_markers(samples):
            samples = samples[(samples != ABSENT) & (samples != OVERWRITTEN)]
        if not len(samples):
            return
        is_standing, is_whole = transfer.rate is not None, len(samples) == len(event.symbols)
        is_periodic = is_standing or (transfer.is_syndrome and transfer.abandoned_bits > 0)
        self.learner.learn_transfer(
            address, is_periodic, transfer.is_syndrome, transfer.is_truncated,
            transfer.retry_count, transfer.retry_bits,
        )  # fmt: skip
        activity = self.learner.learn_samples(
            address, block.end, samples, is_whole, transfer.retry_count,
            -1 if event.body_size is None else event.body_size,
            *(astuple(fit) if fit else (math.nan, False, 0.0)),
        )  # fmt: skip
        if transfer.retry_count and not transfer.abandoned_bits:
            planner.record_increment(address, transfer.retry_count, has_failed=False)
        if transfer.is_syndrome and not (is_periodic or transfer.is_truncated):
            planner.record_outcome(address, has_failed=transfer.retry_count > 0)
        if fit and transfer.abandoned_bits:
            planner.record_abandonment(transfer.abandoned_bits, fit.cost_bits)
        if fit and forecast is not None and is_whole:
            count = len(samples) / self._grid.block_length
            self._costs[address].record_grant(fit.cost_bits, forecast, activity, count)


def _find_stalled_starts(series: Sequence[Series], block_length: int) -> dict[int, int]:
    """Return by address the first undecoded second, if earlier collectors have gone beyond it.

    They have if the sensor has a later block, or most sensors are ahead by more than a long block.
    """
    ends = {key: each.prefix_end for key, each in enumerate(series) if each.prefix_end > -UNBOUNDED}
    if not ends:
        return {}
    threshold = median_high(ends.values()) - tuning.FRONTIER_BLOCKS * block_length
    return {
        address: end
        for address, end in ends.items()
        if end < max(threshold, series[address].known[-1][0])
    }
