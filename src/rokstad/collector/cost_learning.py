"""The kernels that update a sensor's costs after each of its decoded blocks."""

import math

from rokstad.arrays import IntArray, allocation_free_kernel
from rokstad.codec.quantizer import MISSING
from rokstad.codec.self_contained import encode_block
from rokstad.collector import tuning
from rokstad.collector.cost_history import SensorCosts
from rokstad.collector.load import HEADER_BYTES
from rokstad.collector.rate_review import RateReviewer
from rokstad.structs import compiled_struct, interpreted_method

# One syndrome block in this many is also coded self-contained, to compare the modes.
_COMPARISON_PERIOD = 16
# A syndrome clearly wins below this share of the self-contained body.
_MISSED_SAVING_SHARE = 0.5
# A sensor that has no model after this many blocks is not waiting for one.
_WARM_UP_BLOCKS = 4


@compiled_struct
class CostLearner:
    """Updates `costs`, which are by address, and tells `reviewer` of failures."""

    _costs: list[SensorCosts]
    _reviewer: RateReviewer

    def __init__(self, costs: list[SensorCosts], reviewer: RateReviewer) -> None:
        self._costs, self._reviewer = costs, reviewer

    @allocation_free_kernel
    def learn_transfer(
        self, address: int, is_periodic: bool, is_syndrome: bool, is_truncated: bool,
        retry_count: int, retry_bits: int,
    ) -> None:  # fmt: skip
        """Learn from a block's `Transfer`. One that `is_periodic` counts for the sensor's rate."""
        costs = self._costs[address]
        kind = costs.kind
        # Increments that are no longer tried regain their chance.
        kind.increment_success += max(0.7 - kind.increment_success, 0.0) / 200
        if is_syndrome:
            kind.failure_share += ((retry_count > 0) - kind.failure_share) / 40
            if is_periodic:
                self._reviewer.record_outcome(address, retry_count, retry_bits)
            return
        if is_periodic and is_truncated:
            self._reviewer.hasten_review(address)
        costs.fade_retries(0.01)
        kind.failure_share *= 1 - 1 / (20 + kind.sensor_count)

    @allocation_free_kernel
    def learn_samples(
        self, address: int, end: int, samples: IntArray, is_whole: bool, retry_count: int,
        body_size: int, cost_bits: float, is_settled: bool, jump_probability: float,
    ) -> int:  # fmt: skip
        """Learn from the `samples` of the block at `end`, and return their activity.

        The block `is_whole` if it had no markers. `body_size` is negative after a syndrome. The
        last three arguments are its `ModelFit`, with a `cost_bits` of NaN for none.
        """
        costs = self._costs[address]
        kind, count = costs.kind, len(samples) / costs.kind.block_length
        kind.timeline.add_block(samples, end)
        activity, level = kind.timeline.block_bits, kind.timeline.block_level
        costs.decoded_count += 1
        if not math.isnan(level):
            costs.record_level(activity, len(samples), level, body_size)
        self._learn_body(address, samples, body_size, activity, retry_count)
        if end > costs.decoded_end:
            costs.decoded_end = end
            was_erratic, costs.is_erratic = costs.is_erratic, retry_count > 1
            if not is_settled or (was_erratic and costs.is_erratic):
                costs.restart_line(round(activity / count))
            elif is_whole and count > 0.5:
                costs.record_cost(cost_bits / count, round(activity / count))
        if math.isnan(cost_bits):
            is_settled = costs.decoded_count > _WARM_UP_BLOCKS
        else:
            costs.jump_probability = min(jump_probability * kind.block_length, 1.0)
            if cost_bits < _MISSED_SAVING_SHARE * 8 * (max(body_size, 0) - HEADER_BYTES):
                costs.fade_retries(0.3)  # The model predicted this self-contained block well.
            # A model that is already good gains less from short blocks than their packets cost.
            is_settled |= cost_bits < tuning.LONG_BLOCK_BITS * len(samples)
        if is_whole:
            kind.settled_share += (is_settled - kind.settled_share) / 4
        return activity

    def estimate_message_size(self, address: int) -> float:
        """Return the bytes after the tag that one block of the sensor would take as a message."""
        costs = self._costs[address]
        return costs.estimate_body_bits(costs.kind.block_length) / 8

    def _learn_body(
        self, address: int, samples: IntArray, body_size: int, activity: int, retry_count: int
    ) -> None:
        costs, magnitude, has_raw_symbols = self._costs[address], -1, False
        for symbol in samples:
            has_raw_symbols |= (symbol < -MISSING) | (symbol > MISSING)
            magnitude = max(magnitude, -1 if symbol == MISSING else abs(symbol))
        if costs.interval_seconds > 1 and magnitude >= 0:
            costs.magnitude = magnitude
        is_due = (costs.decoded_count + address) % _COMPARISON_PERIOD == 0
        if body_size >= 0:
            costs.has_raw_symbols = has_raw_symbols
            costs.record_body_size(body_size, len(samples), activity)
        elif is_due or retry_count > 1 or costs.body.weight < 1:
            costs.record_body_size(self._measure_body(samples), len(samples), activity)

    @interpreted_method
    def _measure_body(self, samples: IntArray) -> int:
        return len(encode_block(samples))
