"""Where the blocks of a backlog end.

A backlog is collected in rounds. In each, every sensor sends one block, and the blocks' ends are
evenly staggered, so that each finds most of its seconds decoded for most neighbours. A longer block
saves packet overhead, but a round must not outlast the interval of the newest readings, which its
packets carry. So the block length follows the measured throughput.
"""

import math
from collections.abc import Sequence

from rokstad.collector import tuning
from rokstad.collector.coverage import UNBOUNDED
from rokstad.collector.frames import PlannedFrame
from rokstad.collector.load import HEADER_BYTES
from rokstad.protocol.grants import Grant, GrantKind
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.schedule import BEACON_PERIOD_SECONDS, Airtime, BlockGrid

# The throughput is averaged over about this many seconds.
_MEMORY_SECONDS = 30
# A rise of the readings' cost makes the rounds longer once it has lasted for about this many.
_OVERLOAD_SECONDS = 1800
# A round takes this share of the newest readings' age limit: at least, and at most.
_MIN_ROUND_SHARE, _MAX_ROUND_SHARE = 0.7, 0.98
# The sweep ends once its blocks start at most this many block lengths ago.
_FINAL_BLOCKS = 1.5


class Sweep:
    """While it `is_active`, the blocks of the frontier have `length` seconds, and ignore the grid.

    A round then takes `round_seconds`, so that few newest readings exceed `max_newest_age`, unless
    the link is overloaded. Otherwise, a block skips one boundary that is before `grid_second`.
    """

    def __init__(self, grid: BlockGrid, airtime: Airtime, max_newest_age: int) -> None:
        self._grid, self._max_newest_age = grid, max_newest_age
        self._target_seconds = float(max_newest_age)
        self._airtime, self._bytes_per_second = airtime, airtime.budget.bytes_per_second
        self._max_length = tuning.MAX_SWEEP_BLOCKS * grid.block_length
        self._rank_count = math.ceil(len(grid.positions) / grid.block_length)
        self.is_active, self.grid_second = False, -UNBOUNDED
        self.length, self.round_seconds = float(self._max_length), self._target_seconds
        # By how much a round may exceed the time that `max_newest_age` allows.
        self.round_factor = 1.0
        # The earliest end of the next blocks, and the fraction of the rotation that ends there.
        self._head, self._phase = 0, 0.0
        # Decaying sums over the new blocks, and the airtime that grows with their lengths.
        self._block_count = self._reading_count = self._byte_count = self._variable_seconds = 0.0
        # The same for the beacons, whose airtime grows with the number of blocks.
        self._beacon_seconds = 0.0
        # The airtime per reading, averaged from the usual one over `_OVERLOAD_SECONDS`.
        self._lasting_cost = 0.0

    def find_end(self, address: int, start: int) -> int:
        """Return the end of the sensor's block from `start`. One behind the frontier has it too."""
        length = self._grid.block_length
        # Ends are rounded up, so the next one can be a fraction of a second before the head.
        earliest = max(start + length // 2, self._head - 1 if self.is_active else start)
        phase, rank = self._grid.positions[address]
        fraction = (phase + rank / self._rank_count) / length - self._phase
        round_count = math.ceil((earliest - self._head) / self.length - fraction)
        return self._head + math.ceil((round_count + fraction) * self.length)

    def record_frame(
        self,
        frame: PlannedFrame,
        grants: Sequence[Grant],
        packet_seconds: float,
    ) -> None:
        """Note a frame's new blocks, each of which takes `packet_seconds` besides its readings."""
        if not grants:
            return
        beacon, get_cell, period = frame.beacon, self._airtime.get_cell, BEACON_PERIOD_SECONDS
        beacon_us = beacon.copy_count * get_cell(frame.size) + self._airtime.delay_us
        envelope_us = sum(
            get_cell(each.size) for each in beacon.grants if each.terms.kind == GrantKind.ENVELOPE
        )
        frame_seconds = (max(each.delay for each in beacon.grants) // period + 1) * period
        granted_seconds = frame_seconds - (beacon_us + envelope_us) / MICROSECONDS
        beacon_seconds = beacon_us / MICROSECONDS
        second_count = granted_seconds + beacon_seconds
        decay = math.exp(-second_count / _MEMORY_SECONDS)
        self._block_count = decay * self._block_count + len(grants)
        self._reading_count = decay * self._reading_count + sum(
            each.end - each.start for each in grants
        )
        self._byte_count = decay * self._byte_count + sum(
            each.size - HEADER_BYTES for each in grants
        )
        self._variable_seconds *= decay
        self._variable_seconds += granted_seconds - packet_seconds * len(grants)
        self._beacon_seconds = decay * self._beacon_seconds + beacon_seconds
        self._lasting_cost += (
            (self._get_cost() - self._lasting_cost) * second_count / _OVERLOAD_SECONDS
        )

    def record_trailer(self, age: int) -> None:
        """Adjust the rounds, given the `age` that a newest reading had when it was replaced."""
        limit = self._max_newest_age
        # An older one is from before the rounds.
        if age < 1.5 * limit and self.round_factor == 1:
            error = tuning.LATE_NEWEST_SHARE * age - min(max(age - limit, 0), limit / 6)
            target = self._target_seconds + tuning.ROUND_GAIN * error / len(self._grid.positions)
            self._target_seconds = min(
                max(target, _MIN_ROUND_SHARE * limit), _MAX_ROUND_SHARE * limit
            )

    def follow_lag(
        self, second: int, lag_seconds: int, sensor_count: int, packet_seconds: float,
        retry_seconds: float, usual_cost: float, load: float,
    ) -> None:  # fmt: skip
        """Start, adjust or end the rounds, given that the oldest waiting block has that lag.

        Loss delays few blocks by more than `retry_seconds`.
        `usual_cost` is the airtime per reading before the backlog, without that per packet.
        """
        head, length = second - lag_seconds, self._grid.block_length
        # Rounds raise the ages, so a link with spare airtime drains a short lag without them.
        min_lag = length // 2 if load > tuning.USABLE_LOAD else length
        if lag_seconds >= min_lag and (not self.is_active or head < self._head - self._max_length):
            self._start_rounds(head)
            self._lasting_cost = usual_cost
            limit = self._max_newest_age
            self._target_seconds = max(limit - retry_seconds, _MIN_ROUND_SHARE * limit)
        elif not self.is_active:
            return
        age = lag_seconds + self._reading_count / max(self._block_count, 1)
        is_current = age <= _FINAL_BLOCKS * length and lag_seconds < length / 4
        if is_current and load <= tuning.MAX_LEASED_LOAD:
            self.is_active, self.grid_second = False, second + 1
            self.length, self.round_seconds = self._max_length, self._target_seconds
        else:
            packet_seconds += self._beacon_seconds / max(self._block_count, 1)
            self._fit_length(max(head, self._head), lag_seconds, sensor_count, packet_seconds)

    def _start_rounds(self, head: int) -> None:
        """Leave the grid at `head`, in the order that the sensors have there."""
        self.is_active, self._head, self._phase = True, head, head / self._grid.block_length % 1
        self._block_count = self._reading_count = self._byte_count = self._variable_seconds = 0.0
        self._beacon_seconds = 0.0

    def _get_cost(self) -> float:
        """Return the recent seconds of airtime per reading, without those per packet."""
        return min(self._variable_seconds / max(self._reading_count, 1), 1.0)

    def _fit_length(
        self, head: int, lag_seconds: int, sensor_count: int, packet_seconds: float
    ) -> None:
        self._head, self._phase = head, (self._phase + (head - self._head) / self.length) % 1
        # A round takes `fixed_seconds`, and `slope` seconds for each second of its blocks.
        fixed_seconds, block_length = sensor_count * packet_seconds, self._grid.block_length
        slope = max(sensor_count * self._get_cost(), 1e-3)
        lasting_slope = min(sensor_count * self._lasting_cost, slope)
        target_seconds = self.round_factor * self._target_seconds
        timely_length = (target_seconds - fixed_seconds) / slope
        draining_length = fixed_seconds / max(1 / tuning.MIN_SWEEP_SPEED - lasting_slope, 1e-3)
        # Near the present, the ends move closer together, so that none waits for its samples.
        max_length: float = min(
            block_length + tuning.SWEEP_LAG_GAIN * lag_seconds, self._max_length
        )
        # No packet crosses a second, so large ones waste more at its end than they save.
        max_size = tuning.SWEEP_PAYLOAD_FACTOR * math.sqrt(packet_seconds) * self._bytes_per_second
        if self._byte_count > 0:
            max_length = min(max_length, max_size * self._reading_count / self._byte_count)
        self.length = max(min(max(timely_length, draining_length), max_length), block_length)
        self.round_seconds = max(fixed_seconds + lasting_slope * self.length, target_seconds)
