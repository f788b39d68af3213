"""Where the blocks of a backlog end.

A backlog is collected in rounds. In each, every sensor sends one block, and the blocks' ends are
evenly staggered, so that each finds most of its seconds decoded for most neighbours. A longer block
saves packet overhead, but a round must not outlast the interval of the newest readings, which its
packets carry. So the block length follows the measured throughput.

The sensors keep the order of the grid. Long blocks move their ends ahead of it by a growing
*shift*, and the sweep ends when that is a multiple of the block length. So it saves a whole number
of packets per sensor, and the return to the grid takes no short block.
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
# Until the shift is complete, blocks are at least this many block lengths long.
_MIN_STRETCH = 1.1
# A round takes this share of the newest readings' age limit: at least, and at most.
_MIN_ROUND_SHARE, _MAX_ROUND_SHARE = 0.7, 0.98


class Sweep:
    """While it `is_active`, the blocks of the frontier have `length` seconds, and ignore the grid.

    A round then takes `round_seconds`, so that few newest readings exceed `max_newest_age`, unless
    the link is overloaded.
    """

    def __init__(self, grid: BlockGrid, airtime: Airtime, max_newest_age: int) -> None:
        self._grid, self._max_newest_age = grid, max_newest_age
        self._target_seconds = float(max_newest_age)
        self._airtime, self._bytes_per_second = airtime, airtime.budget.bytes_per_second
        self._max_length = tuning.MAX_SWEEP_BLOCKS * grid.block_length
        self.is_active = False
        self.length, self.round_seconds = float(self._max_length), self._target_seconds
        # By how much a round may exceed the time that `max_newest_age` allows.
        self.round_factor = 1.0
        # The earliest end of the next blocks, and the shift that is to be added after it.
        self._head, self._remaining_shift = 0, 0.0
        # The head at which the shift was complete. The blocks of the next round are still long.
        self._grid_second = -UNBOUNDED
        # Decaying sums over the new blocks, and the airtime that grows with their lengths.
        self._block_count = self._reading_count = self._byte_count = self._variable_seconds = 0.0
        # The same for the beacons, whose airtime grows with the number of blocks.
        self._beacon_seconds = 0.0
        # The airtime per reading, averaged from the usual one over `_OVERLOAD_SECONDS`.
        self._lasting_cost = 0.0

    def find_end(self, address: int, start: int) -> int:
        """Return the end of the sensor's block from `start`. One behind the frontier has it too."""
        length, head, shift = self._grid.block_length, self._head, self._remaining_shift
        # Ends are rounded up, so the next one can be a fraction of a second before the head.
        earliest = max(start + length // 2, head - 1 if self.is_active else start)
        stretch, max_shift = self.length / length, shift if self.is_active else math.inf
        # The distances from the head, in seconds of the grid, to `earliest` and to the end.
        first = max((earliest - 1 - head) / stretch, earliest - 1 - head - max_shift)
        distance = first + (self._grid.positions[address].phase - head - shift - first) % -length
        distance += length
        offset = math.ceil(min(distance * stretch, distance + max_shift) - 5e-7)
        return max(head + offset, earliest)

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

    def record_newest_age(self, age: int) -> None:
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
        # Rounds raise the ages, so they start only if the lag would make more readings late. Their
        # number is the lag's square over twice the share of the airtime that drains it.
        spare_share = max(tuning.MAX_POLLED_LOAD - load, tuning.MIN_SPARE_SHARE)
        max_lag = length * math.sqrt(tuning.SWEEP_LATE_BLOCKS * spare_share)
        has_moved = not self.is_active or head < self._head - self._max_length
        if lag_seconds >= min(max_lag, length) and has_moved:
            self._start_rounds(head)
            self._lasting_cost = usual_cost
            limit = self._max_newest_age
            self._target_seconds = max(limit - retry_seconds, _MIN_ROUND_SHARE * limit)
        elif not self.is_active:
            return
        self._move_head(max(head, self._head), lag_seconds - tuning.FINAL_LAG_SHARE * max_lag)
        if self.is_active:
            packet_seconds += self._beacon_seconds / max(self._block_count, 1)
            self._fit_length(lag_seconds, sensor_count, packet_seconds)
        else:
            self.length, self.round_seconds = self._max_length, self._target_seconds

    def _move_head(self, head: int, min_shift: float) -> None:
        """Aim for the first return to the grid after a further shift of `min_shift`."""
        length = self._grid.block_length
        shift = self._remaining_shift - (head - self._head) * (1 - length / self.length)
        shift = max(shift, 0.0)
        shift += length * math.ceil((min_shift - shift) / length)
        if shift < 0:
            # The link has the airtime for shorter blocks, which return to the grid at once.
            head, shift = head + round(shift), 0.0
        if shift or self._remaining_shift:
            self._grid_second = head
        self._head, self._remaining_shift = head, shift
        self.is_active = shift > 0 or head < self._grid_second + length

    def _start_rounds(self, head: int) -> None:
        """Leave the grid at `head`, in the order that the sensors have there."""
        self.is_active, self._head, self._remaining_shift = True, head, 0.0
        self._block_count = self._reading_count = self._byte_count = self._variable_seconds = 0.0
        self._beacon_seconds = 0.0

    def _get_cost(self) -> float:
        """Return the recent seconds of airtime per reading, without those per packet."""
        return min(self._variable_seconds / max(self._reading_count, 1), 1.0)

    def _fit_length(self, lag_seconds: int, sensor_count: int, packet_seconds: float) -> None:
        # A round takes `fixed_seconds`, and `slope` seconds for each second of its blocks.
        fixed_seconds, block_length = sensor_count * packet_seconds, self._grid.block_length
        slope = max(sensor_count * self._get_cost(), 1e-3)
        lasting_slope = min(sensor_count * self._lasting_cost, slope)
        target_seconds = self.round_factor * self._target_seconds
        timely_length = (target_seconds - fixed_seconds) / slope
        draining_length = fixed_seconds / max(1 / tuning.MIN_SWEEP_SPEED - lasting_slope, 1e-3)
        # Near the present, the ends move closer together, so that none waits for its samples.
        min_length = _MIN_STRETCH * block_length
        shift = max(tuning.SWEEP_LAG_GAIN * lag_seconds, tuning.SHIFT_GAIN * self._remaining_shift)
        max_length: float = min(min_length + shift, self._max_length)
        # No packet crosses a second, so large ones waste more at its end than they save.
        max_size = tuning.SWEEP_PAYLOAD_FACTOR * math.sqrt(packet_seconds) * self._bytes_per_second
        if self._byte_count > 0:
            max_length = min(max_length, max_size * self._reading_count / self._byte_count)
        self.length = max(min(max(timely_length, draining_length), max_length), min_length)
        self.round_seconds = max(fixed_seconds + lasting_slope * self.length, target_seconds)
