"""What retries, commands and reserved airtime cost on one link, in on-air bits."""

import math

from rokstad.collector import tuning
from rokstad.collector.cost_history import SensorCosts
from rokstad.collector.sizing import Demand, get_packet_size
from rokstad.protocol.bodies import count_list_bits
from rokstad.protocol.link import RadioBudget
from rokstad.structs import compiled_struct, interpreted_method

# The size of a beacon that carries nothing.
_BEACON_BITS = 50.0
# A jump takes three increments or a fallback, and makes its block late.
_JUMP_RETRIES = 9
# Up to this share of a sensor's part of the airtime, slots of variable use get more headroom.
_AMPLE_SHARE = 0.2


@compiled_struct
class Prices:
    """An airtime price is what a reserved but unused bit costs, relative to a transmitted one."""

    retry_bits: float
    retry_framing_bits: float
    jump_bits: float
    command_bits: float
    max_standing_size: int
    _ample_bits: float
    _block_length: int

    def __init__(self, budget: RadioBudget, sensor_count: int, block_length: int) -> None:
        self._block_length = block_length
        # On a link with few blocks per second, a retry or command rarely shares its beacon.
        beacon_bits = _BEACON_BITS / (1 + (sensor_count / block_length) ** 2)
        self.retry_bits = tuning.RETRY_BITS + beacon_bits + 12 * budget.packet_overhead_bytes
        self.retry_framing_bits = self.retry_bits - tuning.RETRY_BITS / 2
        self.jump_bits = _JUMP_RETRIES * self.retry_bits
        self.command_bits = tuning.COMMAND_BITS + beacon_bits
        share = min(tuning.MAX_AIRTIME_SHARES * block_length / sensor_count, 0.5)
        self.max_standing_size = round(share * budget.bytes_per_second)
        self._ample_bits = (
            _AMPLE_SHARE * 8 * budget.bytes_per_second * block_length / sensor_count
            - 8 * budget.packet_overhead_bytes
        )

    def choose_max_size(
        self, use: Demand, tag_bits: int, airtime_price: float, overflow_bits: float = 0.0
    ) -> int:
        """Return the size to reserve for a packet whose bits after the tag follow `use`."""
        bit_count = use.get_best_bits((overflow_bits or self.retry_framing_bits) / airtime_price)
        ample_bits = min(2 * bit_count + 2 * self._block_length, self._ample_bits)
        return get_packet_size(max(bit_count, ample_bits * (1 - airtime_price)), tag_bits)

    def get_message_use(self, costs: SensorCosts, length: int, level: float = math.nan) -> Demand:
        """Return the law of the bits after the tag that a self-contained block needs."""
        if length <= costs.interval_seconds > 1:
            return Demand(self._count_list_bits(length, costs.magnitude) + 4.0, 0.25)
        deviation = costs.get_body().deviation
        if not math.isnan(level):
            deviation = min(deviation, costs.kind.message_error.deviation)
        deviation_bits = deviation * math.sqrt(length * self._block_length)
        return Demand(costs.estimate_body_bits(length, level) + 4, 0.7 * deviation_bits + 1)

    @interpreted_method
    def _count_list_bits(self, length: int, magnitude: int) -> int:
        return count_list_bits(length, magnitude)
