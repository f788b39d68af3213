"""What to ask for next, for one block: a first packet, an increment or a fallback."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from rokstad.arrays import FloatArray
from rokstad.codec.hash_tree import MAX_INCREMENTS, PROFILE_COUNT, SCALED_PROFILE_COUNT
from rokstad.collector import tuning
from rokstad.collector.cost_history import NATURAL_DEVIATION, Average, Forecast, SensorCosts
from rokstad.collector.events import BlockId, SyndromeProgress
from rokstad.collector.prices import Prices
from rokstad.collector.risk import RiskBudget
from rokstad.collector.side_information import SideInformation
from rokstad.collector.sizing import (
    Demand,
    compute_penalties,
    compute_tail_margins,
    create_demand,
    get_packet_size,
)
from rokstad.prediction.group import Group
from rokstad.protocol.fields import DEFAULT_TAG_BITS, get_min_packet_size
from rokstad.protocol.grants import OFFSET_UNIT_BITS, Grant, GrantKind, Terms
from rokstad.protocol.rates import Mode
from rokstad.protocol.reports import INTRODUCTION_BYTES
from rokstad.protocol.uplink import count_syndrome_bits

# What a message saves if it continues from the symbol before it.
LITERAL_BITS = 16
# The step of first increments adapts so that this share of them fails.
_INCREMENT_FAILURE_SHARE = 0.25
# The largest such step, in bits per square root of the block's length.
_MAX_INCREMENT_STEP = 8.0
# A smaller deficit of hash bits does not explain a failure.
_MIN_DEFICIT_BITS = 4
# The increments that may follow a failure that the model cannot explain.
_MAX_UNEXPLAINED_INCREMENTS = 2
# The margin, in spreads, that one failed granted syndrome adds.
_CAUTION_GAIN = 0.1
# The most margin that failures add, in spreads.
_MAX_CAUTION = 1.5
# A syndrome was corrupted if its block cost at most this many bits more than it held.
_BRIDGED_BITS = 8
# What a grant saves if it repeats the terms of another one in its beacon.
_REPETITION_BITS = 8.0
# This many of a kind's syndromes may be undecoded at once by chance.
_MAX_RANDOM_FAILURES = 3
# A planned block counts as a known neighbour of later ones for this many seconds.
_EXPECTED_SECONDS = 24


class FrameContext(NamedTuple):
    """The frame that a grant is for.

    `airtime_price` is what a reserved but unused bit costs, relative to a transmitted one.
    `known_terms` are those that the beacon can repeat cheaply. A block whose end is in
    `overdue_ends` is delayed by its own retries, and not by a backlog.
    """

    second: int
    is_leased: bool
    airtime_price: float
    miss_probability: float
    known_terms: Sequence[Terms]
    overdue_ends: range = range(0)


class _Plan(NamedTuple):
    """When a block was last planned, its sensor's index in the model, and its forecast."""

    second: int
    index_in_group: int
    forecast: Forecast | None
    increment_count: int


class GrantPlanner:
    """Sizes the grants of one link, given that the blocks that it planned earlier decode first."""

    def __init__(
        self,
        costs: list[SensorCosts],
        side_information: SideInformation,
        risk: RiskBudget,
        prices: Prices,
    ) -> None:
        self._costs, self._side_information = costs, side_information
        self._risk, self._prices = risk, prices
        self._length = costs[0].kind.block_length
        self._plans: dict[Group, dict[BlockId, _Plan]] = {}
        self._corrupted_share = 0.0
        # The planned blocks whose syndromes failed although they had enough bits for the model.
        self._unexplained: set[BlockId] = set()

    def expire_plans(self, second: int) -> None:
        """Stop expecting the blocks that have not been planned for a long time."""
        if not self._plans:
            return
        oldest = second - _EXPECTED_SECONDS
        self._plans = {
            group: {block: plan for block, plan in plans.items() if plan.second >= oldest}
            for group, plans in self._plans.items()
            if plans
        }
        self._unexplained = {
            block
            for block in self._unexplained
            if any(block in each for each in self._plans.values())
        }

    def take_forecast(self, block: BlockId) -> Forecast | None:
        """Forget a decoded block. Return the forecast from which its first packet was sized."""
        self._unexplained.discard(block)
        for plans in self._plans.values():
            if plan := plans.pop(block, None):
                return plan.forecast
        return None

    def record_abandonment(self, abandoned_bits: int, cost_bits: float) -> None:
        """Note whether an abandoned syndrome should have sufficed, which shows a corruption."""
        was_corrupted = cost_bits < abandoned_bits + _BRIDGED_BITS
        self._corrupted_share += (was_corrupted - self._corrupted_share) / 5

    def record_outcome(self, address: int, *, has_failed: bool) -> None:
        """Note whether a granted syndrome needed an increment."""
        kind = self._costs[address].kind
        caution = kind.grant_caution + _CAUTION_GAIN * (has_failed - tuning.GRANTED_FAILURE_SHARE)
        kind.grant_caution = min(max(caution, -1.0), _MAX_CAUTION)

    def record_increment(self, address: int, lane: int, *, has_failed: bool) -> None:
        """Note whether the increment in `lane` sufficed."""
        kind = self._costs[address].kind
        kind.increment_success += (1 - has_failed - kind.increment_success) / 8
        if lane == 1:
            step = kind.increment_step + has_failed - _INCREMENT_FAILURE_SHARE
            kind.increment_step = min(max(step, 0.0), _MAX_INCREMENT_STEP)

    def choose_tag_bits(self, mode: Mode) -> int:
        """Return the tag length of grants. Stating a slightly shorter one would cost more."""
        tag_bits, default = self._risk.get_tag_bits(mode), DEFAULT_TAG_BITS[mode]
        return default if -3 <= tag_bits - default <= mode else tag_bits

    def plan_message(
        self, block: BlockId, sample_count: int, context: FrameContext, kind: GrantKind,
        *, is_fallback: bool,
    ) -> Grant:  # fmt: skip
        """Return a grant of `kind` for a self-contained block, which is rarely too small."""
        tag_bits = self.choose_tag_bits(Mode.SELF_CONTAINED)
        costs = self._costs[block.address]
        use = self._prices.get_message_use(costs, sample_count, self._estimate_level(block))
        if kind != GrantKind.CONTINUATION and costs.interval_seconds == 1:
            use = Demand(use.median_bits + LITERAL_BITS, use.spread_bits)
        size = self._prices.choose_max_size(use, tag_bits, context.airtime_price)
        if is_fallback:
            # What made the syndrome fail often makes the message longer too.
            size += round(size * tuning.FALLBACK_HEADROOM * (1 - context.airtime_price))
        if kind == GrantKind.INTRODUCTION:
            # A cold start is fastest if the margin holds one byte of the stream's header.
            size = max(size - 1, get_min_packet_size(tag_bits)) + INTRODUCTION_BYTES
        return Grant(block.address, Terms(kind, tag_bits), size, block.start, block.end)

    def plan_grant(
        self, block: BlockId, progress: SyndromeProgress | None, context: FrameContext
    ) -> Grant | None:
        """Return the next syndrome or increment of `block`, unless a message is cheaper."""
        entropies, estimation_error = self._compute_entropies(block, context, progress)
        option = None
        if self._is_model_outdated(block.address):
            entropies = None
        if progress and entropies is not None:
            option = self._plan_increment(block, progress, entropies, context)
        is_first = progress is None or self._suspects_corruption(progress)
        if not option and is_first and entropies is not None:
            if self._costs[block.address].is_slow:
                option = self._plan_adaptive_syndrome(block, float(entropies.sum()), context)
            else:
                option = self._plan_syndrome(block, entropies, estimation_error, context)
        return Grant(block.address, *option, block.start, block.end) if option else None

    def _is_model_outdated(self, address: int) -> bool:
        """Return whether the field has changed. Only decoded blocks can tell the model so."""
        kind = self._costs[address].kind
        count = sum(self._costs[block.address].kind is kind for block in self._unexplained)
        return (
            count
            >= _MAX_RANDOM_FAILURES
            + tuning.OUTDATED_MODEL_SECONDS * kind.sensor_count / self._length
        )

    def _estimate_level(self, block: BlockId) -> float:
        return self._costs[block.address].kind.timeline.estimate_level(block.start, block.end)

    def _estimate_body_bits(self, block: BlockId) -> float:
        level = self._estimate_level(block)
        return self._costs[block.address].estimate_body_bits(block.end - block.start, level)

    def _get_span(self, block: BlockId) -> float:
        return (block.end - block.start) / self._length

    def _compute_penalties(self, needs: FloatArray, bit_count: int) -> FloatArray:
        """Only a grant with a range can state every profile."""
        count = SCALED_PROFILE_COUNT if len(needs) == self._length else PROFILE_COUNT
        return compute_penalties(needs, bit_count, count)

    def _compute_entropies(
        self, block: BlockId, context: FrameContext, progress: SyndromeProgress | None
    ) -> tuple[FloatArray | None, float]:
        """Return each symbol's bits and the estimation error. Later blocks will expect `block`."""
        group, index = self._side_information.find_group(block)
        if group is None:
            return None, 1.0
        plans = self._plans.setdefault(group, {})
        if context.is_leased and block.start + self._length == block.end >= context.second:
            entropies = group.forecast_entropies(index, block.start, block.end)
        else:
            expected = [
                (plan.index_in_group, other.start, other.end)
                for other, plan in plans.items()
                if other < block and other.end > block.start and other.address != block.address
            ]
            entropies = group.compute_entropies(index, block.start, block.end, expected)
        estimation_error = (tuning.SMALL_SAMPLE_ROWS / max(group.row_count, 1)) ** 2
        if (kind := self._costs[block.address].kind).regime_start != group.regime_start:
            kind.start_regime(group.regime_start)
        forecast = None
        if entropies is not None:
            forecast = Forecast(float(entropies.sum()), estimation_error, kind.regime_start)
        count, previous = progress.increment_count if progress else 0, plans.get(block)
        first_forecast = (previous.forecast if previous else None) if progress else forecast
        if previous and count > previous.increment_count:
            self.record_increment(block.address, count, has_failed=True)
        plans[block] = _Plan(context.second, index, first_forecast, count)
        return entropies, estimation_error

    def _suspects_corruption(self, progress: SyndromeProgress) -> bool:
        """Return whether a second syndrome is more likely to decode than not."""
        return not progress.is_second_syndrome and self._corrupted_share > 0.6

    def _get_demand(
        self, costs: SensorCosts, error: Average, forecast: Forecast, span: float
    ) -> Demand:
        estimation_bits = (
            span * forecast.estimation_error * NATURAL_DEVIATION * math.sqrt(self._length)
        )
        deviation = math.hypot(error.deviation * math.sqrt(span), estimation_bits)
        bits = forecast.bits + span * error.mean + estimation_bits
        return create_demand(bits, deviation, round(span * self._length), costs.kind.grant_caution)

    def _is_message_cheaper(self, block: BlockId, syndrome_bits: float) -> bool:
        costs, span = self._costs[block.address], self._get_span(block)
        syndrome_bits *= 1 + tuning.FAILING_PENALTY * costs.kind.is_failing
        syndrome_bits += costs.jump_probability * self._prices.jump_bits * span
        syndrome_bits += DEFAULT_TAG_BITS[Mode.SYNDROME] - DEFAULT_TAG_BITS[Mode.SELF_CONTAINED]
        return syndrome_bits >= self._estimate_body_bits(block)

    def _plan_adaptive_syndrome(
        self, block: BlockId, entropy: float, context: FrameContext
    ) -> tuple[Terms, int] | None:
        """Return a syndrome that the sensor sizes, or None if a message is cheaper."""
        costs, span = self._costs[block.address], self._get_span(block)
        kind, tag_bits = costs.kind, self.choose_tag_bits(Mode.SYNDROME)
        demand = self._get_demand(costs, kind.activity_error, Forecast(0.0, 0.0), span)
        offset = max(demand.get_best_bits(self._prices.retry_bits), 0.0)
        margin = offset + span * (costs.excess_bits - kind.activity_error.mean)
        bit_count = max(entropy + span * kind.grant_error.mean + margin, offset)
        if self._is_message_cheaper(block, bit_count + demand.spread_bits):
            return None
        use = Demand(bit_count, 0.7 * kind.grant_error.deviation * math.sqrt(span) + 1)
        # An overflow costs increments, about three times the cost of a message's fragment.
        size = self._prices.choose_max_size(use, tag_bits, context.airtime_price / 3)
        parameter = round(offset / OFFSET_UNIT_BITS)
        return Terms(GrantKind.ADAPTIVE_SYNDROME, tag_bits, 0, parameter), size

    def _plan_syndrome(
        self, block: BlockId, entropies: FloatArray, estimation_error: float, context: FrameContext
    ) -> tuple[Terms, int] | None:
        """Return a syndrome of a fixed size, or None if a message is cheaper."""
        costs, span = self._costs[block.address], self._get_span(block)
        tag_bits = self.choose_tag_bits(Mode.SYNDROME)
        bits = float(entropies.sum()) + span * costs.excess_bits
        demand = self._get_demand(
            costs, costs.kind.grant_error, Forecast(bits, estimation_error), span
        )
        # A longer or less certain block needs a larger increment.
        retry_bits = self._prices.retry_bits + 2 * demand.spread_bits
        bit_count = demand.get_best_bits(retry_bits)
        # A message sizes itself. That saves bits but no airtime, which is reserved in full.
        penalty_factor = 1 + tuning.FIXED_SIZE_PENALTY * (1 - context.airtime_price)
        if self._is_message_cheaper(block, penalty_factor * bit_count + demand.spread_bits):
            return None
        size = get_packet_size(bit_count, tag_bits)
        if span > 1:
            entropies = entropies + compute_tail_margins(len(entropies), self._length)
        penalties = self._compute_penalties(entropies, count_syndrome_bits(size, tag_bits))
        best = Terms(GrantKind.SYNDROME, tag_bits, int(penalties.argmin()))
        # A grant with a range states its profile even if that repeats.
        repeatable = [
            terms
            for terms in context.known_terms
            if terms[:2] == best[:2] and terms.profile < SCALED_PROFILE_COUNT and span == 1
        ]
        terms = min(
            [*repeatable, best],
            key=lambda each: (
                penalties.item(each.profile) - _REPETITION_BITS / 2 * (each in repeatable)
            ),
        )
        return terms, get_packet_size(bit_count + penalties.item(terms.profile) / 2, tag_bits)

    def _plan_increment(
        self,
        block: BlockId,
        progress: SyndromeProgress,
        entropies: FloatArray,
        context: FrameContext,
    ) -> tuple[Terms, int] | None:
        """Return the next increment, or None if starting again is cheaper."""
        costs, count = self._costs[block.address], progress.increment_count
        length, deficits = len(entropies), entropies - progress.symbol_bits
        # No earlier bit checks the end of a block, so the worst suffix decides the size.
        deficit_bits = max(0.0, float(np.cumsum(deficits[::-1]).max()))
        is_explained = deficit_bits >= _MIN_DEFICIT_BITS
        # A backlog's syndromes also fail in long runs, for lack of one another.
        if context.is_leased and deficits.sum() < 0:
            self._unexplained.add(block)
        step_bits = costs.kind.increment_step + tuning.INCREMENT_STEP_BITS * count
        # Spare bits save a further grant, which a lossy link repeats and delays.
        step_bits += tuning.INCREMENT_STEP_BITS * context.miss_probability
        bit_count = 1.15 * deficit_bits + tuning.INCREMENT_DEVIATIONS * costs.get_deviation()
        bit_count += step_bits * math.sqrt(length)
        if progress.is_truncated and not count:
            bit_count += tuning.SEARCH_BITS_PER_SYMBOL * length - max(0.0, -float(deficits.sum()))
        # Failures all over the link come from the model, which the next blocks will correct. A
        # single one is a step, a corrupted packet or the like, but a backlog can wait for that.
        max_count = _MAX_UNEXPLAINED_INCREMENTS
        if is_explained or costs.kind.is_failing or not context.is_leased:
            max_count = MAX_INCREMENTS
        elif costs.is_erratic or self._suspects_corruption(progress):
            max_count = 1
        # Each further increment may fail and take another round trip, which a message rules out.
        if block.end in context.overdue_ends:
            max_count = 1
        message_bits = DEFAULT_TAG_BITS[Mode.SYNDROME] + self._estimate_body_bits(block)
        if count >= max_count or bit_count > costs.kind.increment_success * message_bits:
            return None
        size, profile = max(1, round(bit_count / 8)), 0
        if is_explained:
            needs = np.maximum(deficits, 0.0)
            needs *= deficit_bits / needs.sum()
            profile = int(self._compute_penalties(needs, 8 * size).argmin())
        return Terms(GrantKind.INCREMENT, 0, profile, count + 1), size
