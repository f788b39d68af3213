"""Chooses the coding of a sensor's periodic slot from forecasts and from what its blocks cost."""

import math
from dataclasses import dataclass

import msgspec

from rokstad.arrays import FloatArray
from rokstad.codec.hash_tree import WEIGHT_UNIT
from rokstad.collector import tuning
from rokstad.collector.cost_history import SensorCosts
from rokstad.collector.prices import Prices
from rokstad.collector.risk import RiskBudget
from rokstad.collector.sizing import Demand, compute_penalties, create_demand
from rokstad.protocol.rates import Coding, Mode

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


class _CostModel(msgspec.Struct, frozen=True, gc=False):
    """The code length at the sensor's mean activity, its slope, and each profile's penalty."""

    cost_bits: float
    slope: float
    penalties: FloatArray


@dataclass(slots=True)
class _Review:
    """`regret_bits` is what a sensor's rate has lost against the best one."""

    trusted_blocks: int
    unreviewed_blocks: int = 0
    regret_bits: float = 0.0
    loss_bits: float = 0.0
    skipped_blocks: int = 0


class RateReviewer:
    """The rate decisions of one link. `is_inherited` marks the rates of an earlier owner."""

    def __init__(
        self, risk: RiskBudget, costs: list[SensorCosts], prices: Prices, is_inherited: list[bool]
    ) -> None:
        self._risk, self._costs, self._prices = risk, costs, prices
        self._length = costs[0].kind.block_length
        self._reviews = [_Review(_TRUSTED_BLOCKS * each) for each in is_inherited]

    def record_outcome(self, address: int, retry_count: int, retry_bits: int) -> None:
        """Note the increments and fallback packets that a periodic syndrome needed."""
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

    def review_coding(
        self, address: int, current: Coding | None, entropies: FloatArray | None
    ) -> Coding | None:
        """Return a better coding if the `current` one has cost more than a command would."""
        costs, review = self._costs[address], self._reviews[address]
        cost_model = None if entropies is None else self._create_cost_model(costs, entropies)
        best, best_cost = self._find_best_coding(costs, cost_model)
        earlier_blocks, review.unreviewed_blocks = review.unreviewed_blocks - 1, 0
        if current is None:
            return best
        # A short tag spends risk that longer tags elsewhere must save.
        shortfall_bits = self._risk.get_required_bits(current.mode) - current.tag_bits
        loss_bits = self._estimate_cost(costs, current, cost_model) - best_cost
        loss_bits += max(2**shortfall_bits - 1, 0.0) - tuning.IGNORED_LOSS * costs.get_deviation()
        earlier_bits = earlier_blocks * min(loss_bits, max(review.loss_bits, _ADEQUATE_LOSS_BITS))
        review.regret_bits = max(review.regret_bits + earlier_bits + loss_bits, 0.0)
        review.loss_bits = loss_bits
        remaining_bits = self._prices.command_bits - review.regret_bits
        due_blocks = remaining_bits / (max(loss_bits, 0.0) + _LOSS_MARGIN_BITS)
        review.skipped_blocks = min(int(due_blocks), _MAX_SKIPPED_BLOCKS)
        if best == current or loss_bits < remaining_bits:
            return None
        review.regret_bits = 0.0
        return best

    def _create_cost_model(self, costs: SensorCosts, entropies: FloatArray) -> _CostModel:
        forecast = float(entropies.sum())
        slope = costs.get_slope()
        # The forecast is for the present, and the sensor's last activity stands for that.
        change_bits = slope * (costs.last_activity - costs.mean_activity)
        excess = costs.mean_cost + costs.kind.bias + change_bits - forecast
        excess *= 1 - _FORECAST_BLOCKS / (_FORECAST_BLOCKS + costs.block_count**1.5)
        limit = _MAX_FORECAST_ERROR * self._length
        excess = min(max(excess, -limit), limit + costs.get_deviation())
        costs.excess_bits += 0.4 * (excess - costs.excess_bits)
        cost_bits = forecast + excess - change_bits
        demand = create_demand(forecast + excess, costs.get_deviation(), self._length, 0.0)
        needs = entropies * (max(forecast + excess, 8.0) / forecast)
        bit_count = max(int(demand.get_best_bits(self._prices.retry_bits)), 16)
        return _CostModel(cost_bits, slope, compute_penalties(needs, bit_count))

    def _get_demand(self, costs: SensorCosts, cost_model: _CostModel, weight: int) -> Demand:
        """Return the demand at the mean activity, for a syndrome of the activity `weight`."""
        mismatch = (weight / WEIGHT_UNIT - cost_model.slope) ** 2 * costs.get_activity_variance()
        deviation = math.sqrt(costs.get_deviation() ** 2 + 2 / math.pi * mismatch)
        caution = costs.kind.periodic_caution + _ERRATIC_CAUTION * costs.is_erratic
        return create_demand(cost_model.cost_bits, deviation, self._length, caution)

    def _find_best_coding(
        self, costs: SensorCosts, cost_model: _CostModel | None
    ) -> tuple[Coding, float]:
        codings = [Coding(Mode.SELF_CONTAINED, 0, self._risk.get_tag_bits(Mode.SELF_CONTAINED))]
        if cost_model is not None:
            tag_bits = self._risk.get_tag_bits(Mode.SYNDROME)
            profile = int(cost_model.penalties.argmin())
            weight = min(max(round(cost_model.slope * WEIGHT_UNIT), 1), WEIGHT_UNIT)
            demand = self._get_demand(costs, cost_model, weight)
            bit_count = demand.get_best_bits(self._prices.retry_bits)
            bit_count += cost_model.penalties.item(profile)
            offset = round(bit_count - weight / WEIGHT_UNIT * costs.mean_activity)
            codings.append(Coding(Mode.SYNDROME, 0, tag_bits, profile, weight, offset))
        options = ((coding, self._estimate_cost(costs, coding, cost_model)) for coding in codings)
        return min(options, key=lambda option: option[1])

    def _estimate_cost(
        self, costs: SensorCosts, coding: Coding, cost_model: _CostModel | None
    ) -> float:
        """Return the expected bits of a block in a periodic slot, with its retries."""
        prices, weight = self._prices, coding.activity_weight
        message_bits = 2 + coding.tag_bits + costs.estimate_mean_body_bits()
        if coding.mode == Mode.SELF_CONTAINED:
            return message_bits
        bit_count = max(weight / WEIGHT_UNIT * costs.mean_activity + coding.activity_offset, 0.0)
        if cost_model is None:
            return coding.tag_bits + bit_count + prices.retry_bits + message_bits
        demand = self._get_demand(costs, cost_model, weight)
        unmodelled_bits = costs.get_retry_bits() - _MODELLED_FAILURE_SHARE * prices.retry_bits
        useful_bits = bit_count - cost_model.penalties.item(coding.profile)
        return (
            (1 + coding.tag_bits + bit_count)
            + tuning.UNTRIED_RATE_COMMANDS * prices.command_bits / (1 + costs.block_count) ** 2
            + demand.estimate_retry_cost(useful_bits, prices.retry_bits)
            + max(unmodelled_bits, costs.jump_probability * prices.jump_bits)
        )
