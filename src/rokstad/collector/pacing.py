"""How often beacons are sent, in how many copies, and for how long a frame."""

import math

from rokstad.collector import tuning
from rokstad.collector.accounts import Lateness
from rokstad.collector.frames import GRANT_BITS, PlannedFrame, get_max_beacon_size
from rokstad.protocol.beacon import MAX_COPY_COUNT, SYNC_BEACON_BYTES
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.schedule import (
    BEACON_PERIOD_SECONDS,
    MAX_FRAME_SECONDS,
    RETRY_SECONDS,
    Airtime,
    get_block_length,
)

# The running averages over frames have this gain.
_FRAME_GAIN = 0.25
# A beacon that fewer sensors than this share would miss gets no further copy.
_NEGLIGIBLE_LOSS = 0.03
# Below this share of the gateway's duty credit, a copy's price rises in inverse proportion.
_SCARCE_CREDIT_SHARE = 0.25
# The price of reserved airtime while no frame overflows.
_MIN_AIRTIME_PRICE = 0.1
# The size of a reading before any model exists, from which the first price of airtime follows.
_COLD_BYTES_PER_READING = 0.8


class Pacer:
    """Trades beacon bytes for age: retries wait for a shared beacon only while few are late.

    `lag_seconds` is for how long the oldest block that the last frame left out had been due.
    The link produces as many blocks as it left out in `queue_seconds`.
    """

    def __init__(self, airtime: Airtime, max_age: int, sensor_count: int) -> None:
        self._airtime, self._max_age = airtime, max_age
        self._block_length = length = get_block_length(max_age)
        cell_us = airtime.get_cell(round(_COLD_BYTES_PER_READING * length))
        cold_load = sensor_count * cell_us / length / MICROSECONDS
        self.airtime_price, self.lag_seconds = min(max(cold_load, _MIN_AIRTIME_PRICE), 1.0), 0
        frame_seconds = tuning.BACKLOG_FRAME_BYTES / airtime.budget.bytes_per_second
        self.max_frame_seconds = min(_round_to_period(frame_seconds), MAX_FRAME_SECONDS)
        self.longest_frame_seconds = max(self.max_frame_seconds, 2 * BEACON_PERIOD_SECONDS)
        self.queue_seconds, self._block_rate = 0.0, sensor_count / length
        self.lateness = Lateness(max_age, sensor_count)
        # Per recent grant: the bytes of its beacon, and the airtime of its answer.
        self._grant_size, self._grant_us = (
            GRANT_BITS / 8,
            float(airtime.get_cell(SYNC_BEACON_BYTES)),
        )

    @property
    def wait_seconds(self) -> int:
        """How long after its end a lost block may wait for a beacon."""
        max_seconds = min(tuning.MAX_WAIT_SECONDS, self._block_length / 4)
        # After a disturbance has spent the hours' allowance, waiting must make no reading late.
        if self.lateness.lasting_share > tuning.LASTING_LATE_SHARE:
            max_seconds = min(max_seconds, self._max_age - self._block_length - RETRY_SECONDS)
        return round(max_seconds * max(1 - (self.lateness.share / tuning.LATE_SHARE) ** 2, 0.0))

    def choose_frame_seconds(self, *, is_leased: bool, is_full: bool) -> int:
        """Return a frame's length. A longer one saves beacons, but delays its retries."""
        if self.lag_seconds > BEACON_PERIOD_SECONDS or (
            (self.queue_seconds or is_full) and not is_leased
        ):
            seconds = max(_round_to_period(self.lag_seconds / 2), 2 * BEACON_PERIOD_SECONDS)
            return min(seconds, self.longest_frame_seconds)
        return BEACON_PERIOD_SECONDS * (1 + (self.wait_seconds > 2 * BEACON_PERIOD_SECONDS))

    def choose_shape(
        self,
        limits_us: list[int],
        request_count: int,
        header_size: int,
        loss: float,
        credit_share: float,
    ) -> tuple[int, int]:
        """Return the copies that take the least airtime per answer, and the beacon's size.

        A copy costs more once the gateway has only a small `credit_share` of its duty cycle left.
        """
        price = tuning.COPY_PRICE / min(max(credit_share / _SCARCE_CREDIT_SHARE, 0.05), 1.0)
        airtime, free_us = self._airtime, sum(limits_us)
        byte_us = MICROSECONDS / airtime.budget.bytes_per_second
        options = [(math.inf, 1, header_size)]
        for copy_count in range(1, MAX_COPY_COUNT + 1):
            share_us = self._grant_us + copy_count * self._grant_size * byte_us
            target_count = max(min(request_count, free_us / share_us), 0.5)
            spare_size = get_max_beacon_size(airtime, limits_us[0], copy_count) - header_size
            count = min(target_count, spare_size / self._grant_size)
            if spare_size < 3 or loss ** (copy_count - 1) <= _NEGLIGIBLE_LOSS:
                break
            size = round(header_size + count * self._grant_size)
            overhead_us = price * copy_count * airtime.get_cell(size)
            # A full beacon ends its frame early, and a part of a beacon period stays idle.
            overhead_us += min((target_count - count) * share_us, MICROSECONDS / 2)
            cost_us = (self._grant_us + overhead_us / count) / (1 - loss**copy_count)
            options.append((cost_us, copy_count, size))
        return min(options)[1:]

    def record_lags(self, lags: list[int]) -> None:
        """Note for how long each block that got no airtime has been due."""
        self.lag_seconds = max([0, *lags])
        self.queue_seconds = min(len(lags) / self._block_rate, self.lag_seconds + RETRY_SECONDS)
        has_overflowed = self.lag_seconds > BEACON_PERIOD_SECONDS
        price = 1.0 if has_overflowed else _MIN_AIRTIME_PRICE
        self.airtime_price += (price - self.airtime_price) * (0.5 if has_overflowed else 0.03)

    def record_frame(self, frame: PlannedFrame) -> None:
        """Learn the sizes of grants and of their answers."""
        if (count := len(frame.answers)) > 1:
            granted_us = sum(self._airtime.get_cell(grant.size) for grant, _ in frame.answers)
            grant_size = (frame.size - frame.header_size) / count
            self._grant_size += _FRAME_GAIN * (max(grant_size, 0.5) - self._grant_size)
            self._grant_us += _FRAME_GAIN * (granted_us / count - self._grant_us)


def _round_to_period(seconds: float) -> int:
    return BEACON_PERIOD_SECONDS * max(round(seconds / BEACON_PERIOD_SECONDS), 1)
