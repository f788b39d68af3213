"""Chooses a sensor's coding and standing grant from forecasts and from what its blocks cost."""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple

from rokstad.arrays import FloatArray, FloatMatrix, IntMatrix, allocation_free_kernel
from rokstad.codec.hash_tree import SCALED_PROFILE_COUNT, WEIGHT_UNIT
from rokstad.collector import tuning
from rokstad.collector.cost_history import SensorCosts
from rokstad.collector.prices import Prices
from rokstad.collector.rate_table import RateTable, load_coding
from rokstad.collector.risk import RiskBudget
from rokstad.collector.sizing import (
    Demand,
    create_demand,
    fill_penalties,
    get_packet_size,
    get_profile_shares,
)
from rokstad.collector.standing_grants import StandingLayout
from rokstad.protocol.rates import Coding, CodingFields, GrantFields, Mode, Rate, StandingGrant
from rokstad.protocol.uplink import count_syndrome_bits
from rokstad.structs import compiled_struct

# A rate is next reviewed when its loss, plus this many bits per block, has paid for a command.
_LOSS_MARGIN_BITS = 0.5
# The most blocks between two reviews.
_MAX_SKIPPED_BLOCKS = 24
# A failed syndrome brings the next review forward by this many blocks.
_BLOCKS_PER_FAILURE = 7
# A loss above this, and above that at the last review, is taken to be new.
_ADEQUATE_LOSS_BITS = 3.0
# An inherited rate was chosen with more history than a new owner has. It is kept for this many
# blocks, of which a failed one counts double.
_TRUSTED_BLOCKS = 5
# The forecast counts as this many blocks of history.
_FORECAST_BLOCKS = 2.0
# The history may differ from the forecast by this much per symbol, since a slowly moving
# sensor's cost depends on where its level lies in a quantizer cell.
_MAX_FORECAST_ERROR = 0.6
# The share of syndromes that the demand's law expects to fail. Bursty sensors fail more often.
_MODELLED_FAILURE_SHARE = 0.1
# The most margin that failures add, in spreads.
_MAX_CAUTION = 1.5
# The margin of a sensor whose last block took several retries, in spreads.
_ERRATIC_CAUTION = 1.5
# A standing grant moves only if that saves this many bits per block.
_MOVE_BITS = 1.5
# A packet that exceeds its standing grant costs this share of a retry, since some still decode.
_OVERFLOW_RETRY_SHARE = 0.5

# What a sensor sends in its standing grant, and that grant. A polled sensor has neither.
Choice = tuple[Coding | None, StandingGrant | None]


_SELF_CONTAINED, _SYNDROME = Mode.SELF_CONTAINED.value, Mode.SYNDROME.value
_NO_ENTROPIES = np.empty(0)


class _CostModel(NamedTuple):
    """The code length at the sensor's mean activity, or NaN without a forecast, and its slope."""

    cost_bits: float
    slope: float


@compiled_struct
class _Review:
    """`regret_bits` is what a sensor's rate has lost against the best one."""

    trusted_blocks: int
    unreviewed_blocks: int
    skipped_blocks: int
    regret_bits: float
    loss_bits: float

    def __init__(self, trusted_blocks: int) -> None:
        self.trusted_blocks = trusted_blocks


@compiled_struct
class RateReviewer:
    """The rate decisions of one link. The initial codings of `table` are inherited."""

    _risk: RiskBudget
    _prices: Prices
    # Both are by address.
    _costs: list[SensorCosts]
    _reviews: list[_Review]
    _layout: StandingLayout
    _codings: IntMatrix
    _length: int
    # The arguments of `fill_penalties`, for the sensor under review.
    _profile_shares: FloatMatrix
    _penalties: FloatMatrix

    def __init__(
        self,
        risk: RiskBudget,
        costs: list[SensorCosts],
        prices: Prices,
        layout: StandingLayout,
        table: RateTable,
    ) -> None:
        self._risk, self._costs, self._prices, self._layout = risk, costs, prices, layout
        self._length = costs[0].kind.block_length
        self._reviews = [
            _Review(_TRUSTED_BLOCKS * bool(each.active.coding)) for each in table.entries
        ]
        self._codings = table.codings
        self._profile_shares = get_profile_shares(self._length)
        self._penalties = np.zeros((2, SCALED_PROFILE_COUNT))

    def record_outcome(self, address: int, retry_count: int, retry_bits: int) -> None:
        """Note the increments and fallback packets that the syndrome of a standing grant needed."""
        costs, has_failed = self._costs[address], retry_count > 0
        kind = costs.kind
        step = (has_failed - tuning.PERIODIC_FAILURE_SHARE) / (kind.sensor_count + 20)
        kind.periodic_caution = min(max(kind.periodic_caution + step, 0.0), _MAX_CAUTION)
        costs.record_retries(retry_bits + retry_count * self._prices.retry_framing_bits)
        if has_failed:
            self._reviews[address].trusted_blocks -= 1
            self._reviews[address].skipped_blocks -= _BLOCKS_PER_FAILURE

    def is_review_due(self, address: int) -> bool:
        """Count a block, and return whether its rate is worth a review's CPU."""
        review, costs = self._reviews[address], self._costs[address]
        review.trusted_blocks -= 1
        if review.trusted_blocks >= 0:
            return False
        review.unreviewed_blocks += 1
        if review.unreviewed_blocks <= min(review.skipped_blocks, costs.block_count // 3):
            return costs.kind.is_failing
        return costs.body.weight > 0

    def hasten_review(self, address: int) -> None:
        """Note a message that exceeded its standing grant."""
        self._reviews[address].skipped_blocks -= _BLOCKS_PER_FAILURE

    def review_rate(
        self, address: int, rate: Rate, entropies: FloatArray | None, airtime_price: float
    ) -> Choice | None:
        """Return a better choice if that of `rate` has cost more than a command would.

        It overwrites `entropies`, the forecast of the sensor's next block.
        """
        is_changed, coding, grant = self._choose_rate(
            address,
            astuple(rate.grant) if rate.grant else (0,) * 3,
            _NO_ENTROPIES if entropies is None else entropies,
            airtime_price,
        )
        if not (is_changed and grant[1]):
            return (None, None) if is_changed else None
        return Coding(Mode(coding[0]), *coding[1:]), StandingGrant(*grant)

    @allocation_free_kernel
    def _choose_rate(
        self, address: int, grant_fields: tuple[int, ...],
        entropies: FloatArray, airtime_price: float,
    ) -> tuple[bool, tuple[int, ...], tuple[int, ...]]:  # fmt: skip
        """Return whether to change the rate, and the fields of the best coding and grant."""
        costs, review = self._costs[address], self._reviews[address]
        current, current_grant = load_coding(self._codings, address), GrantFields(*grant_fields)
        cost_model = _CostModel(math.nan, 0.0)
        if len(entropies):
            cost_model = self._create_cost_model(costs, entropies)
        best, best_cost = self._find_best_coding(costs, cost_model)
        use, tag_bits = self._get_use(costs, best), best.tag_bits
        grant, grant_cost = self._find_best_grant(
            address, use, tag_bits, current_grant, airtime_price
        )
        earlier_blocks, review.unreviewed_blocks = review.unreviewed_blocks - 1, 0
        if not current.tag_bits:
            return grant.size > 0, best[:], grant[:]
        # A short tag spends risk that longer tags elsewhere must save.
        shortfall_bits = self._risk.get_required_bits(current.mode) - current.tag_bits
        loss_bits = self._estimate_cost(costs, current, cost_model) - best_cost
        loss_bits += (
            self._estimate_grant_cost(use, tag_bits, current_grant, airtime_price) - grant_cost
        )
        loss_bits += max(2.0**shortfall_bits - 1, 0.0) - tuning.IGNORED_LOSS * costs.get_deviation()
        earlier_bits = earlier_blocks * min(loss_bits, max(review.loss_bits, _ADEQUATE_LOSS_BITS))
        review.regret_bits = max(review.regret_bits + earlier_bits + loss_bits, 0.0)
        review.loss_bits = loss_bits
        remaining_bits = self._prices.command_bits - review.regret_bits
        due_blocks = remaining_bits / (max(loss_bits, 0.0) + _LOSS_MARGIN_BITS)
        review.skipped_blocks = min(int(due_blocks), _MAX_SKIPPED_BLOCKS)
        is_changed = loss_bits >= remaining_bits and (best != current or grant != current_grant)
        if is_changed:
            review.regret_bits = 0.0
        return is_changed, best[:], grant[:]

    def _get_use(self, costs: SensorCosts, coding: CodingFields) -> Demand:
        """Return the law of the bits after the tag that a standing grant must hold."""
        if coding.mode == _SELF_CONTAINED:
            use = self._prices.get_message_use(costs, self._length)
            # A message that no packet holds needs fragments with any grant.
            max_bits = count_syndrome_bits(self._layout.airtime.max_size, coding.tag_bits)
            return use if use.median_bits < max_bits else Demand(max_bits - 8.0, 1.0)
        slope, kind = coding.activity_weight / WEIGHT_UNIT, costs.kind
        variance = slope**2 * costs.get_activity_variance() + kind.bias_variance
        spread = math.hypot(0.55 * math.sqrt(variance), tuning.MIN_STANDING_SPREAD_BITS)
        bit_count = slope * costs.mean_activity + coding.activity_offset
        return Demand(bit_count - tuning.TOLERATED_CUT_BITS, spread)

    def _estimate_grant_cost(
        self, use: Demand, tag_bits: int, grant: GrantFields, airtime_price: float
    ) -> float:
        """Return the bits per block that unused airtime and overflows cost, or single grants."""
        if not grant.size:
            return self._prices.retry_framing_bits
        bit_count = count_syndrome_bits(grant.size, tag_bits)
        retry_bits = _OVERFLOW_RETRY_SHARE * self._prices.retry_bits
        unused_bits = max(bit_count - use.median_bits, 0.0)
        return airtime_price * unused_bits + use.estimate_retry_cost(bit_count, retry_bits)

    def _find_best_grant(
        self, address: int, use: Demand, tag_bits: int, current: GrantFields, airtime_price: float
    ) -> tuple[GrantFields, float]:
        """Return the cheapest of no grant, the `current` one and a free cell, and its cost."""
        best, retry_bits = GrantFields(0, 0, 0), _OVERFLOW_RETRY_SHARE * self._prices.retry_bits
        best_cost = self._estimate_grant_cost(use, tag_bits, best, airtime_price)
        is_kept = current.size >= get_packet_size(0.0, tag_bits)
        cost = self._estimate_grant_cost(use, tag_bits, current, airtime_price)
        if is_kept and cost < best_cost:
            best, best_cost = current, cost
        size = self._prices.choose_max_size(use, tag_bits, airtime_price, retry_bits)
        layout, min_size = self._layout, get_packet_size(use.median_bits, tag_bits)
        max_size = min(size, self._prices.max_standing_size)
        start_ms, cell_size = layout.find_cell(address, max_size, min_size)
        grant = GrantFields(start_ms, cell_size, self._costs[address].kind.bias_group)
        if not cell_size or (is_kept and grant == current):
            return best, best_cost
        cost = self._estimate_grant_cost(use, tag_bits, grant, airtime_price)
        if current.size:
            # Moving towards the end of the second closes a gap that nothing else could use.
            shift_ms = layout.get_end_ms(start_ms, cell_size)
            shift_ms -= layout.get_end_ms(current.start_ms, current.size)
            shift_size = shift_ms * layout.airtime.bytes_per_second / 1000
            cost += _MOVE_BITS - 8 * airtime_price * min(max(shift_size, -size / 4), size)
        return (grant, cost) if cost < best_cost else (best, best_cost)

    def _create_cost_model(self, costs: SensorCosts, entropies: FloatArray) -> _CostModel:
        """Return the sensor's cost model, and set `_penalties` for it."""
        forecast, slope = float(entropies.sum()), costs.get_slope()
        # The forecast is for the present, and the sensor's last activity stands for that.
        change_bits = slope * (costs.last_activity - costs.mean_activity)
        excess = costs.mean_cost + costs.kind.bias + change_bits - forecast
        excess *= 1 - _FORECAST_BLOCKS / (_FORECAST_BLOCKS + costs.block_count**1.5)
        limit = _MAX_FORECAST_ERROR * self._length
        excess = min(max(excess, -limit), limit + costs.get_deviation())
        costs.excess_bits += 0.4 * (excess - costs.excess_bits)
        cost_bits = forecast + excess - change_bits
        demand = create_demand(forecast + excess, costs.get_deviation(), self._length, 0.0)
        for index in range(len(entropies)):
            entropies[index] *= max(forecast + excess, 8.0) / forecast
        bit_count = max(int(demand.get_best_bits(self._prices.retry_bits)), 16)
        self._penalties[:] = 0.0
        fill_penalties(entropies, bit_count, self._profile_shares, self._penalties)
        return _CostModel(cost_bits, slope)

    def _get_demand(self, costs: SensorCosts, cost_model: _CostModel, weight: int) -> Demand:
        """Return the demand at the mean activity, for a syndrome of the activity `weight`."""
        mismatch = (weight / WEIGHT_UNIT - cost_model.slope) ** 2 * costs.get_activity_variance()
        deviation = math.sqrt(costs.get_deviation() ** 2 + 2 / math.pi * mismatch)
        caution = costs.kind.periodic_caution + _ERRATIC_CAUTION * costs.is_erratic
        return create_demand(cost_model.cost_bits, deviation, self._length, caution)

    def _find_best_coding(
        self, costs: SensorCosts, cost_model: _CostModel
    ) -> tuple[CodingFields, float]:
        message = CodingFields(
            _SELF_CONTAINED, 0, self._risk.get_tag_bits(_SELF_CONTAINED), 0, 0, 0
        )
        message_cost = self._estimate_cost(costs, message, cost_model)
        if math.isnan(cost_model.cost_bits):
            return message, message_cost
        profile = 0
        for other in range(SCALED_PROFILE_COUNT):
            if self._penalties[1, other] < self._penalties[1, profile]:
                profile = other
        weight = min(max(round(cost_model.slope * WEIGHT_UNIT), 1), WEIGHT_UNIT)
        demand = self._get_demand(costs, cost_model, weight)
        bit_count = demand.get_best_bits(self._prices.retry_bits) + self._penalties[1, profile]
        bit_count -= costs.kind.announced_bias
        offset = round(bit_count - weight / WEIGHT_UNIT * costs.mean_activity)
        syndrome = CodingFields(
            _SYNDROME, 0, self._risk.get_tag_bits(_SYNDROME), profile, weight, offset
        )
        cost = self._estimate_cost(costs, syndrome, cost_model)
        return (syndrome, cost) if cost < message_cost else (message, message_cost)

    def _estimate_cost(
        self, costs: SensorCosts, coding: CodingFields, cost_model: _CostModel
    ) -> float:
        """Return the expected bits of a block in a standing grant, with its retries."""
        prices, weight = self._prices, coding.activity_weight
        message_bits = 2 + coding.tag_bits + costs.estimate_mean_body_bits()
        if coding.mode == _SELF_CONTAINED:
            return message_bits
        offset = coding.activity_offset + costs.kind.announced_bias
        bit_count = max(weight / WEIGHT_UNIT * costs.mean_activity + offset, 0.0)
        if math.isnan(cost_model.cost_bits):
            return coding.tag_bits + bit_count + prices.retry_bits + message_bits
        demand = self._get_demand(costs, cost_model, weight)
        unmodelled_bits = costs.get_retry_bits() - _MODELLED_FAILURE_SHARE * prices.retry_bits
        useful_bits = bit_count - float(self._penalties[1, coding.profile])
        return (
            (1 + coding.tag_bits + bit_count)
            + tuning.UNTRIED_RATE_COMMANDS * prices.command_bits / (1 + costs.block_count) ** 2
            + demand.estimate_retry_cost(useful_bits, prices.retry_bits)
            + max(unmodelled_bits, costs.jump_probability * prices.jump_bits)
        )
