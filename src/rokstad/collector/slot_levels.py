"""Estimates a link's load from its block sizes, and chooses the width of its periodic slots."""

import math
from functools import partial

import numpy as np

from rokstad.arrays import BoolArray
from rokstad.collector import tuning
from rokstad.collector.events import SizeEstimated
from rokstad.protocol.beacon import EMPTY_BEACON_BYTES, SYNC_BEACON_BYTES
from rokstad.protocol.grants import MAX_SPAN
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.schedule import (
    BEACON_PERIOD_SECONDS,
    MAX_SLOT_LEVEL,
    Airtime,
    BlockGrid,
    SlotPlan,
)

# The size of a block that has not been observed yet.
_INITIAL_BLOCK_BYTES = 8.0
# A slot of fewer bytes cannot hold every header.
_MIN_WIDTH = 8
# The bytes of a beacon that a retry's grant takes.
_GRANT_BYTES = 3
# The size of a typical report of the newest reading, with its grant.
_NEWEST_BYTES = 8
# With more blocks than this that need a grant anyway, polling all of them is cheaper.
_MAX_GRANTED_SHARE = 0.5
# The level changes only for one whose cost is lower by this factor.
_HYSTERESIS = 1.2
# The usual load is the mean over about this many blocks per sensor.
_USUAL_BLOCKS = 40
# The share of the airtime that delivers packets, until a backlog has shown it.
_INITIAL_EFFICIENCY = 0.75
# The efficiency is averaged over about this many seconds of backlog.
_EFFICIENCY_SECONDS = 100


def has_capacity_for_beacons(plan: SlotPlan) -> bool:
    """Return whether the slots of `plan` fit, and leave most seconds room for a sync beacon."""
    beacon_us = plan.airtime.get_cell(SYNC_BEACON_BYTES) + plan.airtime.delay_us
    return plan.is_valid and plan.get_free_airtime()[1] >= beacon_us


class LoadEstimator:
    """What the sensors' blocks take on air, in bytes and in microseconds."""

    def __init__(self, grid: BlockGrid, airtime: Airtime) -> None:
        self._grid, self._airtime = grid, airtime
        self._sizes = np.full(len(grid.positions), _INITIAL_BLOCK_BYTES)
        self._efficiency = _INITIAL_EFFICIENCY
        self._peaks = self._sizes.copy()
        self._usual_cell_us, self._block_count = 0.0, 0
        # The results of `choose_span`, by the sizes of the header and of the longest body.
        self._spans: dict[tuple[int, int], int] = {}

    def record_size(self, address: int, size: float) -> None:
        """Note the bytes that one block of the sensor took."""
        sensor_count = len(self._sizes)
        self._sizes[address] = (self._sizes.item(address) + 2 * size) / 3
        self._peaks[address] = max(size, (self._peaks.item(address) + 2 * size) / 3)
        # A sensor beyond its share is served last, so it adds no more to the others' load.
        share_us = MICROSECONDS * self._grid.block_length / sensor_count
        cell_us = min(self._airtime.get_cell(round(size)), tuning.MAX_AIRTIME_SHARES * share_us)
        self._block_count = min(self._block_count + 1, _USUAL_BLOCKS * sensor_count)
        self._usual_cell_us += (cell_us - self._usual_cell_us) / self._block_count

    def record_backlog_second(self, answered_us: int) -> None:
        """Note the airtime of the answered slots in a second during which blocks were waiting."""
        self._efficiency += (answered_us / MICROSECONDS - self._efficiency) / _EFFICIENCY_SECONDS

    def choose_span(self, estimate: SizeEstimated) -> int:
        """Return the span that takes the least airtime per block, with the rest of its second."""

        key = estimate.header_size, math.ceil(MAX_SPAN * estimate.body_size)
        if key not in self._spans:
            self._spans[key] = min((1, 2, MAX_SPAN), key=partial(self._estimate_airtime, estimate))
        return self._spans[key]

    @property
    def has_estimate(self) -> bool:
        """Whether the blocks of about half of the sensors have been observed."""
        return 2 * self._block_count >= len(self._sizes)

    def has_capacity_for_newest(self, present_count: int, report_rate: float) -> bool:
        """Return whether `report_rate` newest readings per second fit beside the usual load.

        The backlog then still drains, since its long blocks take less than the usual ones.
        """
        load_us = self._usual_cell_us * present_count / self._grid.block_length
        load_us += report_rate * self._airtime.get_cell(_NEWEST_BYTES)
        return self.has_estimate and load_us <= self._efficiency * MICROSECONDS

    def choose_level(
        self, current: SlotPlan, is_active: BoolArray, has_rate: BoolArray, loss: float
    ) -> int:
        """Return the level that needs the fewest grants, or 0 if none leaves room for them."""
        best_level, best_cost = 0, math.inf
        for level in range(MAX_SLOT_LEVEL, 0, -1):
            plan = SlotPlan(
                self._grid.rotation, self._airtime, len(self._sizes), level, current.has_alerts
            )
            tolerance = _HYSTERESIS if level == current.level else 1.0
            cost = self._estimate_cost(plan, is_active, has_rate[is_active], loss, tolerance)
            if cost < best_cost:
                best_level, best_cost = level, cost
        return best_level

    def _estimate_airtime(self, estimate: SizeEstimated, span: int) -> float:
        size = math.ceil(estimate.get_packet_size(span))
        cell_us = self._airtime.get_cell(size)
        if size > self._airtime.max_size:
            return math.inf
        # Smaller packets fill about half of what equal ones would leave.
        return (cell_us + MICROSECONDS / (MICROSECONDS // cell_us)) / span

    def _estimate_cost(
        self, plan: SlotPlan, is_active: BoolArray, has_rate: BoolArray, loss: float,
        tolerance: float,
    ) -> float:  # fmt: skip
        """Return the granted airtime per second, raised for its queueing delay."""
        airtime, length = self._airtime, self._grid.block_length
        if plan.width < _MIN_WIDTH or not has_capacity_for_beacons(plan):
            return math.inf
        sizes, peaks = self._sizes[is_active], self._peaks[is_active]
        # The probability that a block exceeds the width. Its tail is heavy, for gusts.
        ratios = peaks / (plan.width + 1)
        overflows = np.minimum(0.4 * ratios**24 + 0.1 * ratios**6, 1.0)
        # A block that exceeds every packet needs a further grant even if it is polled.
        avoidable = overflows * (sizes < airtime.max_size)
        if np.where(has_rate, avoidable, 1.0).mean() > tolerance * _MAX_GRANTED_SHARE:
            return math.inf
        byte_us = MICROSECONDS / airtime.budget.bytes_per_second
        grant_us = airtime.get_cell(_GRANT_BYTES)
        whole_us = grant_us + byte_us * sizes
        rest_us = grant_us + byte_us * (np.maximum(sizes - plan.width, 0) + _GRANT_BYTES)
        granted_us = np.where(has_rate, loss * whole_us + overflows * rest_us, whole_us)
        demand_us = float(granted_us.sum()) / length / (1 - loss) ** 2
        demand_us += airtime.get_cell(EMPTY_BEACON_BYTES) / BEACON_PERIOD_SECONDS
        utilization = demand_us / plan.get_free_airtime()[0]
        if utilization > tolerance * tuning.MAX_RETRY_UTILIZATION:
            return math.inf
        return demand_us * (1 + 2 * utilization) / tolerance
