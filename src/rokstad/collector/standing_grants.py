"""Where the standing grants lie. They are stacked backwards from the end of their second."""

from collections.abc import Callable, Sequence
from typing import Annotated

import numpy as np

from rokstad.arrays import BoolArray, IntArray, allocation_free_kernel
from rokstad.collector.rate_table import RateTable
from rokstad.collector.sensor_table import SensorTable
from rokstad.protocol.beacon import SYNC_BEACON_BYTES
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.rates import GrantFields, StandingGrant
from rokstad.protocol.schedule import BEACON_PERIOD_SECONDS, Airtime, AlertCells, BlockGrid
from rokstad.structs import compiled_struct, interpreted_method


@compiled_struct
class StandingLayout:
    """A view of `rates`. A cell stays reserved until its sensor has confirmed another one.

    Only a sensor that `is_gone` loses it without that, which needs an entry in `has_ends`. An
    unknown cell reserves its whole second until `inherited_lease_end`. Later leases exclude its
    sensor, since no renewal admits it.
    """

    airtime: Airtime
    has_alerts: bool
    # The addresses of an earlier collector's lease, or else those of `rates`.
    address_count: int
    _alert_us: int
    _block_length: int
    # By address: whether a beacon can share the second of its cell, and the arrays of `RateTable`.
    _has_beacons: BoolArray
    _has_ends: BoolArray
    _cells: Annotated[IntArray, 3]
    _has_unknown_cells: BoolArray

    def __init__(
        self, grid: BlockGrid, airtime: Airtime, rates: RateTable, has_ends: Sequence[bool],
        is_gone: Callable[[int], bool],
    ) -> None:  # fmt: skip
        self.airtime, self.address_count = airtime, len(rates.entries)
        # The end of an earlier collector's lease, or None after it.
        self.inherited_lease_end: int | None = None
        self._rotation, self._block_length = grid.rotation, grid.block_length
        phases = np.array([each.phase for each in grid.positions]) - grid.rotation.beacon_phase
        self._has_beacons = (phases | grid.block_length) % BEACON_PERIOD_SECONDS == 1
        self.polled_addresses = rates.polled_addresses
        self._cells, self._has_unknown_cells = rates.cells, rates.has_unknown_cells
        self._has_ends, self._is_gone_callback = np.array(has_ends, np.bool_), is_gone
        self._alert_cells = AlertCells(airtime, self.address_count, grid.rotation)
        self._alert_us = self._alert_cells.duration_us

    @property
    def alert_share(self) -> float:
        """The share of the airtime that is reserved for alerts."""
        return self.has_alerts * self._alert_us / self._alert_cells.period / MICROSECONDS

    def list_alert_starts(self, second: int) -> Sequence[int]:
        """Return the link times at which an alert can start in `second`."""
        return self._alert_cells.list_starts(second) if self.has_alerts else ()

    def get_free_airtime(self, second: int, *, is_leased: bool) -> int:
        """Return the microseconds at the start of `second` that a beacon can use or grant."""
        first, lease_end = self._rotation.get_address(second + 1, 0), self.inherited_lease_end
        if lease_end is not None and second < lease_end and self._has_unknown_cell(first, -1):
            return 0
        limit_us = MICROSECONDS - (self._alert_us if self.list_alert_starts(second) else 0)
        return min(limit_us, 1000 * self._find_next_cell(first, -1, 0)) if is_leased else limit_us

    @allocation_free_kernel
    def find_routine_cell(self, table: SensorTable, address: int, end: int) -> tuple[int, int]:
        """Return the start and size of the packet of the block at `end`, or 0s unless routine."""
        start_ms, size = self._cells[address, 0]
        if not (size and table.rows[address].is_routine(end - self._block_length, end)):
            return 0, 0
        return self.airtime.get_standing_start(end - 1, GrantFields(start_ms, size, 0)), size

    def inherit_lease(self, lease_end: int, sensor_count: int) -> None:
        """Note that `sensor_count` addresses have an earlier collector's lease."""
        self.inherited_lease_end = lease_end
        self.address_count = max(sensor_count, len(self._cells))

    def expire_lease(self, second: int) -> None:
        """Forget the inherited lease if it has ended by `second`."""
        if self.inherited_lease_end is not None and self.inherited_lease_end <= second:
            self.inherited_lease_end, self.address_count = None, len(self._cells)

    def get_end_ms(self, start_ms: int, size: int) -> int:
        """Return the millisecond after the cell for `size` bytes at `start_ms`."""
        return start_ms - (-self.airtime.get_cell(size) // 1000)

    def is_obstructing(self, grant: StandingGrant) -> bool:
        """Return whether `grant` overlaps the alert cells."""
        return self.has_alerts and self.get_end_ms(grant.start_ms, grant.size) > self._limit_ms

    def find_cell(self, address: int, size: int, min_size: int) -> tuple[int, int]:
        """Return the start and size of the latest free cell of `size`, or else of the largest.

        Both are 0 if that would be less than `min_size`.
        """
        airtime, first = self.airtime, address % self._block_length
        if self._has_unknown_cell(first, address):
            return 0, 0
        has_beacons = self._has_beacons[address]
        first_us = airtime.delay_us + has_beacons * airtime.get_cell(SYNC_BEACON_BYTES)
        best, gap_start = (0, 0), -(-first_us // 1000)
        while gap_start < self._limit_ms:
            gap_end = min(self._find_next_cell(first, address, gap_start), self._limit_ms)
            if gap_end <= gap_start:
                gap_start = self._skip_cells(first, address, gap_start)
                continue
            option = min(size, airtime.get_capacity(1000 * (gap_end - gap_start))), gap_end
            best, gap_start = option if option > best else best, gap_end
        size, end_ms = best
        return (
            (int(end_ms) - self.get_end_ms(0, int(size)), int(size)) if size >= min_size else (0, 0)
        )

    # The following take the `first` address of a second's blocks, and one that is `excluded`.

    def _has_unknown_cell(self, first: int, excluded: int) -> bool:
        """Return whether one of those blocks may have a cell that the rates lack."""
        is_found = False
        for address in range(first, self.address_count, self._block_length):
            is_found |= address >= len(self._cells) or (
                self._has_unknown_cells[address] and self._is_reserved(address, excluded)
            )
        return is_found

    @allocation_free_kernel
    def _find_next_cell(self, first: int, excluded: int, after_ms: int) -> int:
        """Return the start of the first cell that ends after `after_ms`, or the second's end."""
        next_ms = MICROSECONDS // 1000
        for address in range(first, len(self._cells), self._block_length):
            for rate in range(2 * self._is_reserved(address, excluded)):
                start_ms, size = self._cells[address, rate]
                if size and self.get_end_ms(start_ms, size) > after_ms:
                    next_ms = min(next_ms, start_ms)
        return next_ms

    def _skip_cells(self, first: int, excluded: int, time_ms: int) -> int:
        """Return the latest end of the cells that start by `time_ms`."""
        end_ms = time_ms
        for address in range(first, len(self._cells), self._block_length):
            for rate in range(2 * self._is_reserved(address, excluded)):
                start_ms, size = self._cells[address, rate]
                if size and start_ms <= time_ms:
                    end_ms = max(end_ms, self.get_end_ms(start_ms, size))
        return end_ms

    def _is_reserved(self, address: int, excluded: int) -> bool:
        return address != excluded and not (self._has_ends[address] and self._is_gone(address))

    @interpreted_method
    def _is_gone(self, address: int) -> bool:
        return self._is_gone_callback(address)

    @property
    def _limit_ms(self) -> int:
        return (MICROSECONDS - self.has_alerts * self._alert_us) // 1000
