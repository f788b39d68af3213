"""When each sensor's blocks end, and how a second of airtime is divided.

    | beacon copies, in even seconds | granted packets | periodic slots, by rank | alert slot |

A sensor transmits the block that ends at `end` (exclusive) in its periodic slot of second
`end - 1`. Sensors and the collector derive every start time with this module, so none is sent.
"""

import copy
import math
import zlib
from functools import cache
from typing import NamedTuple, Self

from rokstad.protocol.link import MICROSECONDS, LinkConfig, RadioBudget

# Beacons start only in the seconds that are a multiple of this, so sensors sleep in between.
BEACON_PERIOD_SECONDS = 2
# The packets that one beacon grants lie within this many seconds.
MAX_FRAME_SECONDS = 16
# A sensor uses its slots for at most this long after a beacon. Then its clock may be too inexact.
MAX_LEASE_SECONDS = 120
# The shortest lease, which outlasts a failover.
_MIN_LEASE_SECONDS = 40
# Within those limits, a link that nobody hears stops after this many periodic packets.
_LEASE_PACKETS = 200
# Periodic slots take `level + 2` tenths of the airtime, and none at level 0.
MAX_SLOT_LEVEL = 7
# The size of the longest alert.
ALERT_BYTES = 16
# A block that is lost in its periodic slot can arrive through a grant this much later.
RETRY_SECONDS = 2
# Further seconds of `max_age` that are left for retries.
_MAX_SPARE_SECONDS = 2
# The error that a sensor's clock may accumulate between beacons.
_CLOCK_ERROR_US = 500
# Alert slots take at most this much of each second, on average.
_MAX_ALERT_US = 125_000


class Position(NamedTuple):
    """A sensor's blocks end at the seconds congruent to `phase`. `rank` is unique per phase."""

    phase: int
    rank: int


def get_block_length(max_age: int) -> int:
    """Return the seconds per block, which leave time for retries within `max_age`."""
    return max_age - RETRY_SECONDS - min(max_age // 30, _MAX_SPARE_SECONDS)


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

    @classmethod
    def from_config(cls, config: LinkConfig) -> Self:
        """Return the grid of a configured link."""
        return cls(config.link, len(config.sensors), config.max_age)

    def get_addresses(self, end: int) -> range:
        """Return the sensors that have a block boundary at `end`, by rank."""
        return range(self.rotation.get_address(end, 0), len(self.positions), self.block_length)

    def get_boundary(self, address: int, second: int) -> int:
        """Return the sensor's last block boundary at or before `second`."""
        return second - (second - self.positions[address].phase) % self.block_length


class Airtime:
    """The durations on one radio, in microseconds. A cell is a packet with a margin each side."""

    def __init__(self, budget: RadioBudget) -> None:
        self.budget = budget
        self._rate, self._overhead = budget.bytes_per_second, budget.packet_overhead_bytes
        self.jitter_us = round(1000 * budget.timestamp_jitter_ms)
        self.delay_us = round(1000 * budget.sensor_delay_ms)
        self.margin_us = (round(1000 * budget.guard_ms) + 1) // 2 + self.jitter_us + _CLOCK_ERROR_US
        self.max_size = self.get_capacity(MICROSECONDS)

    def get_duration(self, size: int) -> int:
        """Return how long a packet of `size` bytes occupies the link."""
        return -(-(size + self._overhead) * MICROSECONDS // self._rate)

    def get_cell(self, size: int) -> int:
        """Return the airtime to reserve for a packet of `size` bytes."""
        return self.get_duration(size) + 2 * self.margin_us

    def get_capacity(self, cell_us: int) -> int:
        """Return the size in bytes of the largest packet that fits a cell of `cell_us`."""
        size = (cell_us - 2 * self.margin_us) * self._rate // MICROSECONDS - self._overhead
        return min(size, self.budget.max_packet_bytes)

    def get_beacon_start(self, second: int, size: int, copy_index: int) -> int:
        """Return the link time at which a copy of the beacon of `second` starts."""
        return second * MICROSECONDS + copy_index * self.get_cell(size) + self.margin_us


class SlotPlan:
    """The slots that need no grant. `width` is the size in bytes of a periodic one."""

    def __init__(
        self, rotation: Rotation, airtime: Airtime, sensor_count: int, level: int, has_alerts: bool
    ) -> None:
        self.airtime, self.level, self.has_alerts = airtime, level, has_alerts
        self._rotation, self._sensor_count = rotation, sensor_count
        length, share_us = rotation.block_length, (level + 2) * MICROSECONDS // 10
        self.pitch_us = share_us * length // max(sensor_count, length) if level else 0
        lease_seconds = max(_LEASE_PACKETS * length // sensor_count, _MIN_LEASE_SECONDS)
        self.lease_seconds = min(lease_seconds, MAX_LEASE_SECONDS)
        self.width = airtime.get_capacity(self.pitch_us)
        self._alert_us = airtime.get_cell(ALERT_BYTES) if has_alerts else 0
        period = max(-(-self._alert_us // _MAX_ALERT_US), 1)
        # With an even period, alerts fall into the seconds that have no beacon.
        self._alert_period = period + (period > 1 and period % 2)

    def get_slot_start(self, second: int, rank: int) -> int:
        """Return the link time at which the periodic slot of `rank` starts in `second`."""
        return self._get_slots_end(second) - (rank + 1) * self.pitch_us + self.airtime.margin_us

    def get_alert_start(self, second: int) -> int | None:
        """Return the link time at which the alert slot of `second` starts, if it has one."""
        end_us = self._get_slots_end(second)
        return end_us + self.airtime.margin_us if end_us % MICROSECONDS else None

    def get_grants_end(self, second: int) -> int:
        """Return the link time at which the slots of `second` begin."""
        first = self._rotation.get_address(second + 1, 0)
        slot_count = len(range(first, self._sensor_count, self._rotation.block_length))
        return self._get_slots_end(second) - slot_count * self.pitch_us

    @property
    def is_valid(self) -> bool:
        """Whether every slot starts late enough for its block's last sample."""
        rank_count = math.ceil(self._sensor_count / self._rotation.block_length)
        return rank_count * self.pitch_us + self._alert_us + self.airtime.delay_us <= MICROSECONDS

    def get_free_airtime(self) -> tuple[float, int]:
        """Return the microseconds that no slot takes: of a mean second, and of a median one."""
        slot_count = self._sensor_count / self._rotation.block_length
        mean_us = MICROSECONDS - slot_count * self.pitch_us - self._alert_us / self._alert_period
        alert_us = self._alert_us * (self._alert_period == 1)
        return mean_us, MICROSECONDS - round(slot_count) * self.pitch_us - alert_us

    def _get_slots_end(self, second: int) -> int:
        has_alert_slot = (second + 1) % self._alert_period == 0
        return (second + 1) * MICROSECONDS - has_alert_slot * self._alert_us


class Frame:
    """Allocates the airtime that follows a beacon, by first fit over whole seconds."""

    def __init__(
        self,
        plan: SlotPlan,
        second: int,
        beacon_size: int,
        copy_count: int,
        second_count: int = MAX_FRAME_SECONDS,
    ) -> None:
        self._airtime, seconds = plan.airtime, range(second, second + second_count)
        beacons_end = second * MICROSECONDS + copy_count * plan.airtime.get_cell(beacon_size)
        ready_us = beacons_end + plan.airtime.delay_us
        self._cursors = [max(each * MICROSECONDS, ready_us) for each in seconds]
        self._limits = [plan.get_grants_end(each) for each in seconds]

    def copy_frame(self) -> Self:
        """Return a frame with the same allocations, which can be continued separately."""
        frame = copy.copy(self)
        frame._cursors = self._cursors.copy()
        return frame

    def get_free_airtime(self) -> int:
        """Return the microseconds that are not allocated."""
        pairs = zip(self._cursors, self._limits, strict=True)
        return sum(max(limit - cursor, 0) for cursor, limit in pairs)

    def get_max_size(self, end: int) -> int:
        """Return the size of the largest packet that `allocate_packet` would accept."""
        ready_us, pairs = self._get_ready_time(end), zip(self._cursors, self._limits, strict=True)
        return self._airtime.get_capacity(max(limit - max(at, ready_us) for at, limit in pairs))

    def allocate_packet(self, size: int, end: int) -> int | None:
        """Return the start of a packet that depends on the samples before `end`, if it fits."""
        ready_us, cell_us = self._get_ready_time(end), self._airtime.get_cell(size)
        for index, limit in enumerate(self._limits):
            start_us = max(self._cursors[index], ready_us)
            if start_us + cell_us <= limit:
                self._cursors[index] = start_us + cell_us
                return start_us + self._airtime.margin_us
        return None

    def _get_ready_time(self, end: int) -> int:
        return (end - 1) * MICROSECONDS + self._airtime.delay_us
