"""The radio specifications on which a link can run."""

import math

from rokstad.errors import InvalidInputError
from rokstad.protocol.link import MAX_BYTES_PER_SECOND, MIN_PAYLOAD_BYTES_PER_SECOND, RadioBudget

# The inclusive range of each field of `RadioBudget`, whatever the other fields are.
_RANGES = {
    "bytes_per_second": (1, MAX_BYTES_PER_SECOND),
    "packet_overhead_bytes": (0, MAX_BYTES_PER_SECOND),
    "guard_ms": (0, 100),
    "sensor_delay_ms": (0, 500),
    "timestamp_jitter_ms": (0, 50),
    "max_packet_bytes": (MIN_PAYLOAD_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND),
    "downlink_duty_cycle": (0.001, 1),
}


def validate_budget(budget: RadioBudget) -> None:
    """Raise `InvalidInputError` unless a second holds a packet with its overhead and margins."""
    for name, (minimum, maximum) in _RANGES.items():
        if not minimum <= (value := getattr(budget, name)) <= maximum:
            raise InvalidInputError(f"{name} must be in [{minimum}, {maximum}], got {value}")
    margin_ms = budget.guard_ms + 2 * budget.timestamp_jitter_ms
    packet_bytes = MIN_PAYLOAD_BYTES_PER_SECOND + budget.packet_overhead_bytes
    min_rate = math.ceil(1000 * packet_bytes / (1000 - margin_ms))
    if budget.bytes_per_second < min_rate:
        raise InvalidInputError(
            f"bytes_per_second must be at least {min_rate}, for a payload of "
            f"{MIN_PAYLOAD_BYTES_PER_SECOND} bytes with packet_overhead_bytes "
            f"({budget.packet_overhead_bytes}), guard_ms and timestamp_jitter_ms, "
            f"got {budget.bytes_per_second}"
        )
