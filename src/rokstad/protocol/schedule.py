"""When each sensor's blocks end, and how a second of airtime is divided.

    | beacon copies, every other second | single grants | standing grants | alert cells |

A standing grant carries the block that ends at `end` (exclusive) in the second `end - 1`.
"""

import math
import zlib
from functools import cache
from typing import NamedTuple, Self

from rokstad.protocol.link import MICROSECONDS, LinkConfig, RadioBudget
from rokstad.protocol.rates import GrantFields, StandingGrant
from rokstad.structs import compiled_struct

# Beacons start only at this interval, so sensors sleep in between.
BEACON_PERIOD_SECONDS = 2
# The packets that one beacon grants lie within this many seconds.
MAX_FRAME_SECONDS = 16
# A sensor transmits for at most this long after a beacon. Then its clock may be too inexact.
MAX_LEASE_SECONDS = 120
# The shortest lease, which outlasts a failover.
_MIN_LEASE_SECONDS = 16
# Within those limits, a link that nobody hears stops after this many packets.
_LEASE_PACKETS = 80
# The size of the longest alert.
ALERT_BYTES = 16
# A block that is lost in its standing grant can arrive through a single one this much later.
RETRY_SECONDS = 2
# Further seconds of `max_age` that are left for retries.
_MAX_SPARE_SECONDS = 2
# The error that a sensor's clock may accumulate between beacons.
CLOCK_ERROR_US = 500
# The first alert cell takes at most this much of each second, on average.
_MAX_ALERT_US = 125_000
# A link has a second alert cell if both fit beside blocks of this size.
_AMPLE_BLOCK_BYTES = 32


class Position(NamedTuple):
    """A sensor's blocks end at the seconds congruent to `phase`. `rank` is unique per phase."""

    phase: int
    rank: int


def get_block_length(max_age: int) -> int:
    """Return the seconds per block, which leave time for retries within `max_age`."""
    return max_age - RETRY_SECONDS - min(max_age // 30, _MAX_SPARE_SECONDS)


def get_lease_seconds(sensor_count: int, block_length: int) -> int:
    """Return for how long a beacon that renews the lease keeps the standing grants in force."""
    seconds = _LEASE_PACKETS * block_length // sensor_count
    return min(max(seconds, _MIN_LEASE_SECONDS), MAX_LEASE_SECONDS)


def _sum_quotients(dividend: int, divisor: int) -> int:
    return dividend // divisor + _sum_quotients(divisor, dividend % divisor) if divisor else 0


@cache
def _choose_stride(block_length: int) -> int:
    """Return the stride with the smallest continued fraction, which spreads most evenly."""
    strides = (each for each in range(1, block_length) if math.gcd(each, block_length) == 1)
    return min(strides, key=lambda stride: _sum_quotients(block_length, stride))


class Rotation(NamedTuple):
    """The order in which sensors complete blocks. Adding a sensor moves no other sensor."""

    block_length: int
    stride: int
    offset: int

    @property
    def beacon_phase(self) -> int:
        """The parity of the beacons' seconds. Links differ, so that a node plans half at a time."""
        return (self.offset + 1) % BEACON_PERIOD_SECONDS

    def get_beacon_second(self, second: int) -> int:
        """Return the last second up to `second` in which a beacon can start."""
        return second - (second - self.beacon_phase) % BEACON_PERIOD_SECONDS

    def get_address(self, end: int, rank: int) -> int:
        """Return the sensor of `rank` that has a block boundary at `end`."""
        return (end * self.stride + self.offset) % self.block_length + rank * self.block_length


class BlockGrid:
    """The block boundaries of a link's sensors."""

    def __init__(self, link: str, sensor_count: int, max_age: int) -> None:
        self.block_length = length = get_block_length(max_age)
        # The offset interleaves the links that share side information.
        stride, offset = _choose_stride(length), zlib.crc32(link.encode()) % length
        self.rotation = Rotation(length, stride, offset)
        self.positions = [
            Position((address - offset) * pow(stride, -1, length) % length, address // length)
            for address in range(sensor_count)
        ]
        firsts = (self.rotation.get_address(phase, 0) for phase in range(length))
        self._addresses = [range(first, sensor_count, length) for first in firsts]

    @classmethod
    def from_config(cls, config: LinkConfig) -> Self:
        """Return the grid of a configured link."""
        return cls(config.link, len(config.sensors), config.max_age)

    def get_addresses(self, end: int) -> range:
        """Return the sensors that have a block boundary at `end`, by rank."""
        return self._addresses[end % self.block_length]

    def get_boundary(self, address: int, second: int) -> int:
        """Return the sensor's last block boundary at or before `second`."""
        return second - (second - self.positions[address].phase) % self.block_length


@compiled_struct
class Airtime:
    """The durations on one radio, in microseconds. A cell is a packet with a margin each side."""

    bytes_per_second: int
    delay_us: int
    margin_us: int
    max_size: int
    _overhead: int
    _max_packet_bytes: int

    def __init__(self, budget: RadioBudget) -> None:
        self.budget, self._max_packet_bytes = budget, budget.max_packet_bytes
        self.bytes_per_second, self._overhead = (
            budget.bytes_per_second,
            budget.packet_overhead_bytes,
        )
        self.jitter_us = round(1000 * budget.timestamp_jitter_ms)
        self.delay_us = round(1000 * budget.sensor_delay_ms)
        self.margin_us = (round(1000 * budget.guard_ms) + 1) // 2 + self.jitter_us + CLOCK_ERROR_US
        self.max_size = self.get_capacity(MICROSECONDS)

    def get_duration(self, size: int) -> int:
        """Return how long a packet of `size` bytes occupies the link."""
        return -(-(size + self._overhead) * MICROSECONDS // self.bytes_per_second)

    def get_cell(self, size: int) -> int:
        """Return the airtime to reserve for a packet of `size` bytes."""
        return 2 * self.margin_us - (
            -(size + self._overhead) * MICROSECONDS // self.bytes_per_second
        )

    def get_capacity(self, cell_us: int) -> int:
        """Return the size in bytes of the largest packet that fits a cell of `cell_us`."""
        size = (
            cell_us - 2 * self.margin_us
        ) * self.bytes_per_second // MICROSECONDS - self._overhead
        return min(size, self._max_packet_bytes)

    def get_beacon_start(self, second: int, size: int, copy_index: int) -> int:
        """Return the link time at which a copy of the beacon of `second` starts."""
        return second * MICROSECONDS + copy_index * self.get_cell(size) + self.margin_us

    def get_ready_time(self, end: int) -> int:
        """Return the link time from which a packet can depend on the samples before `end`."""
        return (end - 1) * MICROSECONDS + self.delay_us

    def get_standing_start(self, second: int, grant: StandingGrant | GrantFields) -> int:
        """Return the link time at which the packet of a standing grant starts in `second`."""
        return second * MICROSECONDS + 1000 * grant.start_ms + self.margin_us


class AlertCells:
    """The `count` cells that all sensors share for alerts. They take the last `duration_us`."""

    def __init__(self, airtime: Airtime, sensor_count: int, rotation: Rotation) -> None:
        self._phase, block_length = rotation.beacon_phase, rotation.block_length
        self._cell_us, self._margin_us = airtime.get_cell(ALERT_BYTES), airtime.margin_us
        period = -(-self._cell_us // _MAX_ALERT_US)
        # With an even period, alerts fall into the seconds that have no beacon.
        self.period = period + (period > 1 and period % 2)
        blocks_us = sensor_count * airtime.get_cell(_AMPLE_BLOCK_BYTES) // block_length
        self.count = 1 + (period == 1 and blocks_us + 2 * self._cell_us <= MICROSECONDS)
        self.duration_us = self.count * self._cell_us

    def list_starts(self, second: int) -> range:
        """Return the link times at which an alert can start in `second`."""
        end_us = (second + 1) * MICROSECONDS + self._margin_us
        has_cells = (second + 1 - self._phase) % self.period == 0
        return range(end_us - has_cells * self.duration_us, end_us, self._cell_us)
