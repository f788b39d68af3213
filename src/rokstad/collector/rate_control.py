"""The rate controller: it learns what blocks cost, and decides how each one is coded."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from rokstad.codec.activity import measure_activity
from rokstad.codec.quantizer import ABSENT, MISSING, OVERWRITTEN
from rokstad.codec.self_contained import encode_block
from rokstad.collector import events, tuning
from rokstad.collector.cost_history import create_costs
from rokstad.collector.coverage import Series, has_markers
from rokstad.collector.events import BlockId
from rokstad.collector.grants import FrameContext, GrantPlanner
from rokstad.collector.prices import Prices
from rokstad.collector.rate_review import RateReviewer
from rokstad.collector.rate_table import RateState, RateTable
from rokstad.collector.risk import RiskBudget
from rokstad.collector.side_information import SideInformation
from rokstad.collector.slow_sensors import ListSizer
from rokstad.protocol.grants import Grant, GrantKind, get_min_size
from rokstad.protocol.link import LinkConfig
from rokstad.protocol.rates import Mode, Rate
from rokstad.protocol.records import RateRecord
from rokstad.protocol.schedule import BlockGrid

# One syndrome block in this many is also coded self-contained, to compare the modes.
_COMPARISON_PERIOD = 16
# A syndrome clearly wins below this share of the self-contained body.
_MISSED_SAVING_SHARE = 0.5
# After this many periodic slots without a verified block, the sensor's rate is in doubt. A slot
# with a packet counts double.
_MAX_UNVERIFIED_SLOTS = 8
# The bytes of a first packet that do not grow with its span.
_HEADER_BYTES = 5
# A sensor that has no model after this many blocks is not waiting for one.
_WARM_UP_BLOCKS = 4


class RateController:
    """Its outputs are events for the scheduler and records to replicate. It only reads `series`."""

    def __init__(
        self,
        config: LinkConfig,
        table: RateTable,
        series: Sequence[Series],
        side_information: SideInformation,
        risk: RiskBudget,
        second: int,
    ) -> None:
        self.table, self._series, self._side_information = table, series, side_information
        self._grid, self._first_second = BlockGrid.from_config(config), second
        self._costs = create_costs(config.sensors, self._grid.block_length)
        prices = Prices(config.budget, len(series), self._grid.block_length)
        is_inherited = [entry.active.coding is not None for entry in table.entries]
        self._reviewer = RateReviewer(risk, self._costs, prices, is_inherited)
        self._planner = GrantPlanner(self._costs, side_information, risk, prices)
        self._list_sizer = ListSizer(config.sensors)
        self._unverified_counts = [0] * len(series)
        self._block_counts = [0] * len(series)
        self._learned_ends = [second - (1 << 40)] * len(series)
        self._outputs: list[events.RateEvent | RateRecord] = []
        for address, entry in enumerate(table.entries):
            self._announce_rate(address)
            if entry.series_id:
                self._outputs.append(events.SeriesBound(address))

    def drain_outputs(self) -> list[events.RateEvent | RateRecord]:
        """Return the events and records since the previous call."""
        outputs, self._outputs = self._outputs, []
        return outputs

    def handle_event(self, event: events.ReceiverEvent) -> None:
        """Learn from what the receiver has observed."""
        match event:
            case events.BlockDecoded(block=block, verified_rate=rate):
                if rate and rate in self.table.entries[block.address].list_accepted_rates():
                    self._adopt_rate(block.address, rate)
                self._learn_block(event)
            case events.PeriodicSlotEnded():
                self._check_rate(event.address, event.rate)
            case events.ReportVerified(report=Rate() as reported):
                self._adopt_rate(event.address, reported)
            case events.PacketRefused(reason=events.Refusal.STALE_VERSION):
                self._request_rate(event.address)

    def bind_series(self, address: int, series_id: int) -> None:
        """Store the readings of the device with `series_id` from now on."""
        self._publish_record(self.table.bind_series(address, series_id))
        if self.table.entries[address].state is RateState.UNKNOWN:
            self._request_rate(address)

    def confirm_record(self, record: RateRecord) -> None:
        """Note that `record` is on a majority of replicas."""
        self.table.confirm_record(record)
        self._announce_rate(record.address)
        if record.series_id == self.table.entries[record.address].series_id:
            self._outputs.append(events.SeriesBound(record.address))

    def review_rates(self, second: int, *, are_slots_useful: bool) -> None:
        """Review the rates of the blocks that end soon, now that most neighbours are known."""
        self._planner.expire_plans(second)
        length = self._grid.block_length
        end = second + min(tuning.REVIEW_SECONDS, length - 1)
        for address in self._grid.get_addresses(end):
            entry, series = self.table.entries[address], self._series[address]
            is_installed = end - length < series.valid_until
            if entry.state is RateState.UNKNOWN and is_installed:
                self._request_rate(address)
            elif entry.state is not RateState.STABLE:
                continue
            elif not is_installed and entry.active.coding:
                self._publish_record(self.table.propose_rate(address, None))
            elif is_installed and self._block_counts[address]:
                # A rate that needs no forecast can be chosen however far behind the sensor is.
                is_current = are_slots_useful and self._learned_ends[address] >= end - 2 * length
                if is_current or not self._side_information.has_model(address):
                    self._review_rate(BlockId(end, address, end - length))

    def allows_long_blocks(self, address: int) -> bool:
        """Long blocks would delay the complete seconds from which a young model learns."""
        kind = self._costs[address].kind
        return kind.settled_share > 0.5 and not kind.is_failing

    def get_report_tag_bits(self) -> int:
        """Return the tag length for a report."""
        return self._planner.choose_tag_bits(Mode.SELF_CONTAINED)

    def plan_grant(
        self, block: BlockId, progress: events.SyndromeProgress | None, context: FrameContext
    ) -> Grant:
        """Return the grant that continues `block` most cheaply, at its preferred size."""
        start = self._series[block.address].start
        is_bound = self.table.entries[block.address].series_id != 0
        # The search cannot find the markers that precede a series.
        is_searchable = is_bound and not self._costs[block.address].has_raw_symbols
        if is_searchable and start is not None and start <= block.start:
            grant = self._planner.plan_grant(block, progress, context)
            length, tag_bits = block.end - block.start, grant.terms.tag_bits
            size = self._list_sizer.get_max_size(block.address, length, tag_bits)
            return replace(grant, size=max(size, get_min_size(grant.terms))) if size else grant
        # A series whose start is unknown has probably begun with this collector.
        first = max(block.start, self._first_second if start is None else start)
        kind = GrantKind.MESSAGE if is_bound else GrantKind.INTRODUCTION
        return self._planner.plan_message(block, max(block.end - first, 1), context, kind)

    def _publish_record(self, record: RateRecord | None) -> None:
        if record:
            self._outputs.append(record)
            self._announce_rate(record.address)

    def _announce_rate(self, address: int) -> None:
        entry = self.table.entries[address]
        command = entry.pending if entry.state is RateState.COMMANDED else None
        self._outputs.append(events.RateUpdated(address, command, entry.active.coding is not None))

    def _request_rate(self, address: int) -> None:
        is_bound = self.table.entries[address].series_id != 0
        kind = GrantKind.RATE_REPORT if is_bound else GrantKind.SERIES_REPORT
        self._outputs.append(events.ReportNeeded(address, kind))

    def _adopt_rate(self, address: int, rate: Rate) -> None:
        self._unverified_counts[address] = 0
        self._publish_record(self.table.adopt_rate(address, rate))

    def _check_rate(self, address: int, used_rate: Rate | None) -> None:
        """Repeat a command that the sensor missed, or ask for its rate when that is in doubt."""
        entry = self.table.entries[address]
        self._unverified_counts[address] += bool(entry.active.coding or entry.pending) + bool(
            used_rate
        )
        is_unconfirmed = entry.pending is not None and used_rate != entry.pending
        # A sensor that gave up its slot sends no packet that could confirm the change.
        is_released = entry.pending and entry.pending.coding is None and used_rate is None
        if (
            entry.state is RateState.UNKNOWN
            or (entry.state is RateState.INHERITED and is_unconfirmed)
            or (entry.state is RateState.COMMANDED and is_released)
            or self._unverified_counts[address] > _MAX_UNVERIFIED_SLOTS
        ):
            self._request_rate(address)
        if is_unconfirmed:
            self._announce_rate(address)

    def _review_rate(self, block: BlockId) -> None:
        if not self._reviewer.is_review_due(block.address):
            return
        current = self.table.entries[block.address].active.coding
        group, index = self._side_information.find_group(block)
        # Grants follow a young model's falling code lengths more cheaply.
        if current is None and group and group.row_count < tuning.MIN_RATE_ROWS:
            return
        entropies = None
        if group and not self._costs[block.address].has_raw_symbols:
            entropies = group.forecast_entropies(index, block.start, block.end, is_typical=True)
        if coding := self._reviewer.review_coding(block.address, current, entropies):
            self._publish_record(self.table.propose_rate(block.address, coding))

    def _learn_block(self, event: events.BlockDecoded) -> None:
        block, fit, samples = event.block, event.fit, event.symbols
        address, length = block.address, self._grid.block_length
        costs, forecast = self._costs[address], self._planner.take_forecast(block)
        if has_markers(samples):
            samples = samples[~np.isin(samples, (ABSENT, OVERWRITTEN))]
        if not len(samples):
            return
        activity, count = measure_activity(samples), len(samples) / length
        self._block_counts[address] += 1
        if event.body_size is not None:
            costs.has_raw_symbols = bool(samples.min() < -MISSING or samples.max() > MISSING)
            costs.record_body_size(event.body_size, len(samples), activity)
        elif (
            (self._block_counts[address] + address) % _COMPARISON_PERIOD == 0
            or event.transfer.retry_count > 1
            or costs.body.weight < 1
        ):
            costs.record_body_size(len(encode_block(samples)), len(samples), activity)
        self._record_transfer(address, event.transfer)
        is_whole = len(samples) == len(event.symbols)
        if block.end > self._learned_ends[address]:
            self._learned_ends[address] = block.end
            was_erratic, costs.is_erratic = costs.is_erratic, event.transfer.retry_count > 1
            if not (fit and fit.is_settled) or (was_erratic and costs.is_erratic):
                costs.restart_line(round(activity / count))
            elif is_whole:
                costs.record_cost(fit.cost_bits / count, round(activity / count))
        if fit:
            costs.jump_probability = min(fit.jump_probability * length, 1.0)
            if event.transfer.abandoned_bits:
                self._planner.record_abandonment(event.transfer.abandoned_bits, fit.cost_bits)
            if fit.cost_bits < _MISSED_SAVING_SHARE * 8 * ((event.body_size or 0) - _HEADER_BYTES):
                costs.fade_retries(0.3)  # The model predicted this self-contained block well.
            if forecast is not None and is_whole:
                costs.record_grant(fit.cost_bits, forecast, activity, count)
        if is_whole:
            self._estimate_size(event, count)

    def _record_transfer(self, address: int, transfer: events.Transfer) -> None:
        costs, has_failed = self._costs[address], transfer.retry_count > 0
        # Increments that are no longer tried regain their chance.
        costs.kind.increment_success += max(0.7 - costs.kind.increment_success, 0.0) / 200
        if has_failed and not transfer.abandoned_bits:
            self._planner.record_increment(address, transfer.retry_count, has_failed=False)
        if not transfer.is_syndrome:
            costs.fade_retries(0.01)
            costs.kind.failure_share *= 1 - 1 / (20 + costs.kind.sensor_count)
            return
        costs.kind.failure_share += (has_failed - costs.kind.failure_share) / 40
        if transfer.rate or transfer.abandoned_bits:
            self._reviewer.record_outcome(address, transfer.retry_count, transfer.retry_bits)
        elif not transfer.is_truncated:
            self._planner.record_outcome(address, has_failed=has_failed)

    def _estimate_size(self, event: events.BlockDecoded, span: float) -> None:
        address, transfer = event.block.address, event.transfer
        size = transfer.first_size + transfer.retry_bits / 8 - _HEADER_BYTES
        size = size if event.body_size is None else event.body_size
        kind, is_settled = self._costs[address].kind, self._block_counts[address] > _WARM_UP_BLOCKS
        kind.settled_share += (
            (event.fit.is_settled if event.fit else is_settled) - kind.settled_share
        ) / 4
        self._outputs.append(events.SizeEstimated(address, _HEADER_BYTES, size / span))
