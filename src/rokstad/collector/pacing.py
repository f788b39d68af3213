"""How often beacons are sent, in how many copies, and for how long a frame."""

import math
from itertools import product

from rokstad.collector import tuning
from rokstad.collector.events import BlockId
from rokstad.collector.frames import get_max_beacon_size
from rokstad.protocol.beacon import EMPTY_BEACON_BYTES, MAX_COPY_COUNT, SYNC_BEACON_BYTES, Beacon
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.schedule import (
    BEACON_PERIOD_SECONDS,
    MAX_FRAME_SECONDS,
    MAX_LEASE_SECONDS,
    RETRY_SECONDS,
    Airtime,
    SlotPlan,
    get_block_length,
)

# The late share is averaged over about this many blocks per sensor.
_LATENESS_BLOCKS = 3
# The lasting late share is averaged over about this many.
_LASTING_LATENESS_BLOCKS = 150
# The period over which a duty cycle is measured.
_DUTY_CYCLE_SECONDS = 3600
# The share of the duty cycle that can be saved up for a burst of beacons.
_DUTY_BURST_SHARE = 0.1
# The running averages over frames have this gain.
_FRAME_GAIN = 0.25
# A beacon that fewer sensors than this share would miss gets no further copy.
_NEGLIGIBLE_LOSS = 0.03
# The size of a reading before any model exists, from which the first price of airtime follows.
_COLD_BYTES_PER_READING = 0.8
# The price of reserved airtime while no frame overflows.
_MIN_AIRTIME_PRICE = 0.1


class Pacer:
    """Trades beacon bytes for age: retries wait for a shared beacon only while few are late."""

    def __init__(self, airtime: Airtime, max_age: int, sensor_count: int, second: int) -> None:
        cell_us = airtime.get_cell(round(_COLD_BYTES_PER_READING * get_block_length(max_age)))
        cold_load = sensor_count * cell_us / get_block_length(max_age) / MICROSECONDS
        self.beacon_second, self.airtime_price = (
            second,
            min(max(cold_load, _MIN_AIRTIME_PRICE), 1.0),
        )
        frame_seconds = tuning.BACKLOG_FRAME_BYTES / airtime.budget.bytes_per_second
        self.max_frame_seconds = min(_round_to_period(frame_seconds), MAX_FRAME_SECONDS)
        self._airtime, self._max_age = airtime, max_age
        self._block_length = get_block_length(max_age)
        self._late_share = tuning.LATE_SHARE / 2
        self._lasting_late_share, self._block_count = 0.0, 0
        self._max_block_count = _LASTING_LATENESS_BLOCKS * sensor_count
        self._late_gain = 1 / max(_LATENESS_BLOCKS * sensor_count, 100)
        self._overflow_count, self._overflow_second, self.lag_seconds = 0, second, 0
        # Per recent grant: the bytes of its beacon, and the airtime of its answer.
        self._grant_size, self._grant_us = 3.0, float(airtime.get_cell(SYNC_BEACON_BYTES))
        self._byte_us = MICROSECONDS / airtime.budget.bytes_per_second
        self._duty_us = airtime.budget.downlink_duty_cycle * MICROSECONDS
        self._duty_credit_us = _DUTY_BURST_SHARE * _DUTY_CYCLE_SECONDS * self._duty_us / 2

    @property
    def wait_seconds(self) -> int:
        """How long after its end a lost block may wait for a beacon."""
        max_seconds = min(tuning.MAX_WAIT_SECONDS, self._block_length / 8)
        # After a disturbance has spent the hours' allowance, waiting must make no reading late.
        if self._lasting_late_share > tuning.LATE_SHARE:
            max_seconds = min(max_seconds, self._max_age - self._block_length - RETRY_SECONDS)
        return round(max_seconds * max(1 - (self._late_share / tuning.LATE_SHARE) ** 2, 0.0))

    @property
    def is_overflowing(self) -> bool:
        """Whether several consecutive frames could not hold the overdue blocks."""
        return self._overflow_count >= tuning.OVERFLOW_FRAMES

    @property
    def is_airtime_scarce(self) -> bool:
        """Whether frames have overflowed lately, or a cold start is about to make them."""
        return self.airtime_price > 0.5

    def is_overflow_free(self, second: int) -> bool:
        """Return whether no frame has overflowed for a while."""
        return (
            not self._overflow_count
            and second - self._overflow_second >= tuning.OVERFLOW_FREE_SECONDS
        )

    def restart_counts(self, second: int) -> None:
        """Judge only the frames from `second` on."""
        self._overflow_count, self._overflow_second = 0, second

    def get_search_delay(self) -> int:
        """Return how long a live block's failed syndrome waits for neighbours."""
        return self.wait_seconds // 3

    def get_acknowledgement_period(self, is_awaited: bool) -> int:
        """Return the seconds between acknowledgements. Sensors that have stopped await one."""
        return min(self._block_length, MAX_LEASE_SECONDS // 2) // (1 + 3 * is_awaited)

    def needs_keepalive(self, plan: SlotPlan, second: int) -> bool:
        """Return whether the sensors' leases and acknowledgements need a beacon."""
        return second - self.beacon_second >= min(self._block_length, plan.lease_seconds // 3 - 2)

    def is_within_duty_cycle(self, second: int) -> bool:
        """Return whether the gateway may transmit in `second`."""
        return self._get_duty_credit(second) > 0

    def choose_frame_seconds(self, *, has_slots: bool) -> int:
        """Return a frame's length. A longer one saves beacons, but delays its retries."""
        allows_long_frames = self._overflow_count if has_slots else self.wait_seconds > 2
        min_seconds = BEACON_PERIOD_SECONDS * (2 if allows_long_frames else 1)
        return max(min(_round_to_period(self.lag_seconds / 2), self.max_frame_seconds), min_seconds)

    def choose_shape(
        self, plan: SlotPlan, seconds: range, grant_count: int, loss: float, *, is_sync: bool
    ) -> tuple[int, int]:
        """Return the copies, and how many of `seconds`, that take the least airtime per answer."""
        header_size = SYNC_BEACON_BYTES - 2 if is_sync else EMPTY_BEACON_BYTES
        free_us = plan.get_free_airtime()[0]

        def estimate_airtime(shape: tuple[int, int]) -> float:
            copy_count, second_count = shape
            share_us = self._grant_us + copy_count * self._grant_size * self._byte_us
            target_count = max(min(grant_count, second_count * free_us / share_us), 0.5)
            spare_size = get_max_beacon_size(plan, seconds.start, copy_count) - header_size
            count = min(target_count, spare_size / self._grant_size)
            if count < min(target_count, 1):
                return math.inf
            size = round(header_size + count * self._grant_size)
            overhead_us = tuning.COPY_PRICE * copy_count * self._airtime.get_cell(size)
            # A full beacon ends its frame early, and the rest of a beacon period stays idle.
            overhead_us += min((target_count - count) * share_us, MICROSECONDS)
            return (self._grant_us + overhead_us / count) / (1 - loss**copy_count)

        max_count = sum(loss**count > _NEGLIGIBLE_LOSS for count in range(MAX_COPY_COUNT))
        second_counts = range(len(seconds), 0, -BEACON_PERIOD_SECONDS)
        return min(product(range(1, max_count + 1), second_counts), key=estimate_airtime)

    def record_block(self, block: BlockId, second: int) -> None:
        """Note a decoded block. A reading of exactly `max_age` is late once it is replicated."""
        late_share = (second + 1 - self._max_age - block.start) / (block.end - block.start)
        late_share = min(max(late_share, 0.0), 1.0)
        self._block_count = min(self._block_count + 1, self._max_block_count)
        self._lasting_late_share += (late_share - self._lasting_late_share) / self._block_count
        self._late_share += self._late_gain * (late_share - self._late_share)
        self._late_share = min(self._late_share, 2 * tuning.LATE_SHARE)

    def record_frame(self, second: int, lag_seconds: int, frontier_lag_seconds: int) -> None:
        """Note the age of the oldest block that got no airtime: of all, and on the frontier."""
        has_overflowed, self.lag_seconds = lag_seconds > BEACON_PERIOD_SECONDS, frontier_lag_seconds
        self._overflow_count = (self._overflow_count + 1) * has_overflowed
        self._overflow_second = second if has_overflowed else self._overflow_second
        price = 1.0 if has_overflowed else _MIN_AIRTIME_PRICE
        self.airtime_price += (price - self.airtime_price) * (0.5 if has_overflowed else 0.03)

    def record_beacon(self, beacon: Beacon, size: int, granted_us: int) -> None:
        """Note a beacon of `size` bytes that grants `granted_us` of airtime."""
        duration_us = beacon.copy_count * self._airtime.get_duration(size)
        self._duty_credit_us = self._get_duty_credit(beacon.second) - duration_us
        self.beacon_second = beacon.second
        if (count := len(beacon.grants)) > 1 and not (beacon.is_sync or beacon.roll_call):
            self._grant_size += _FRAME_GAIN * (
                (size - EMPTY_BEACON_BYTES) / count - self._grant_size
            )
            self._grant_us += _FRAME_GAIN * (granted_us / count - self._grant_us)

    def _get_duty_credit(self, second: int) -> float:
        """A token bucket. Its depth and its rate together stay within any hour's allowance."""
        earned_us = (second - self.beacon_second) * (1 - _DUTY_BURST_SHARE) * self._duty_us
        depth_us = _DUTY_BURST_SHARE * _DUTY_CYCLE_SECONDS * self._duty_us
        return min(self._duty_credit_us + earned_us, max(depth_us - MICROSECONDS, 1.0))


def _round_to_period(seconds: float) -> int:
    return BEACON_PERIOD_SECONDS * max(round(seconds / BEACON_PERIOD_SECONDS), 1)
