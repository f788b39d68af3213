"""The on-air cost of a coder that uses no side information, estimated from sampled blocks."""

from collections.abc import Callable, Sequence

import numpy as np

from rokstad.arrays import FloatArray
from rokstad.codec.quantizer import ERROR_BOUND, quantize_values
from rokstad.codec.self_contained import encode_block
from rokstad.codec.tags import MIN_TAG_BITS
from rokstad.formats.scenario import RadioSettings, Scenario
from rokstad.protocol.schedule import get_block_length
from rokstad.protocol.uplink import get_message_size

_MAX_SENSORS = 500


def sample_blocks(scenario: Scenario, max_age: int, block_count: int = 5000) -> list[FloatArray]:
    """Return about `block_count` blocks, from evenly spaced times and up to 500 sensors.

    The values are scaled so that every sensor has the default error bound.
    """
    indices = np.random.default_rng(0).permutation(len(scenario.sensors))[:_MAX_SENSORS]
    sensor_ids = [scenario.sensors[index].sensor_id for index in indices]
    length = min(get_block_length(max_age), scenario.row_count)
    period_count = scenario.row_count // length
    stride = -(-period_count * len(sensor_ids) // block_count)
    selected, offset = [], 0
    for chunk in scenario.iterate_readings(sensor_ids):
        periods = (offset + np.arange(len(chunk))) // length
        selected.append(chunk[(periods % stride == 0) & (periods < period_count)])
        offset += len(chunk)
    scales = np.array([ERROR_BOUND / scenario.sensors[index].error_bound for index in indices])
    return list(np.ascontiguousarray((np.vstack(selected) * scales).T).reshape(-1, length))


def measure_self_contained(values: FloatArray) -> int:
    """Return the size in bytes of a block under the sensors' self-contained coder."""
    return len(encode_block(quantize_values(values)))


def estimate_uplink_bits(
    blocks: Sequence[FloatArray],
    radio: RadioSettings,
    measure_block: Callable[[FloatArray], int] = measure_self_contained,
) -> float:
    """Return bits per reading, with headers, tags, overhead and the repeats that loss causes.

    Beacons, fragmentation and warm-up are not included.
    """
    byte_count = sum(
        get_message_size(measure_block(block), MIN_TAG_BITS) + radio.packet_overhead_bytes
        for block in blocks
    )
    return 8 * byte_count / sum(map(len, blocks)) / (1 - radio.loss) / (1 - radio.corrupt)
