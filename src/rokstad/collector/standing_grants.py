"""Where the standing grants lie. They are stacked backwards from the end of their second."""

from collections.abc import Callable, Sequence
from functools import cache

from rokstad.collector.rate_table import RateEntry
from rokstad.protocol.beacon import SYNC_BEACON_BYTES
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.rates import StandingGrant
from rokstad.protocol.schedule import BEACON_PERIOD_SECONDS, Airtime, AlertCells, BlockGrid


class StandingLayout:
    """A view of `rates`. A cell stays reserved until its sensor has confirmed another one.

    Only a sensor that `is_gone` loses it without that. An unknown cell reserves its whole second
    until `inherited_lease_end`. Later leases exclude its sensor, since no renewal admits it.
    """

    def __init__(
        self, grid: BlockGrid, airtime: Airtime, rates: Sequence[RateEntry],
        is_gone: Callable[[int], bool],
    ) -> None:  # fmt: skip
        self.has_alerts, self.airtime = False, airtime
        # The end of an earlier collector's lease, or None after it, and that lease's addresses.
        self.inherited_lease_end: int | None = None
        self.address_count = len(rates)
        self._grid, self._rates, self._is_gone = grid, rates, is_gone
        self.get_width_ms = cache(lambda size: -(-airtime.get_cell(size) // 1000))
        self._alert_cells = AlertCells(airtime, len(rates), grid.block_length)

    @property
    def alert_share(self) -> float:
        """The share of the airtime that is reserved for alerts."""
        cells = self._alert_cells
        return self.has_alerts * cells.duration_us / cells.period / MICROSECONDS

    def list_alert_starts(self, second: int) -> Sequence[int]:
        """Return the link times at which an alert can start in `second`."""
        return self._alert_cells.list_starts(second) if self.has_alerts else ()

    def get_free_airtime(self, second: int, *, is_leased: bool) -> int:
        """Return the microseconds at the start of `second` that a beacon can use or grant."""
        limit_us, lease_end = MICROSECONDS, self.inherited_lease_end
        if lease_end is not None and second < lease_end and self._has_unknown_cell(second + 1):
            return 0
        if self.list_alert_starts(second):
            limit_us -= self._alert_cells.duration_us
        for grant in self._list_grants(second + 1) if is_leased else ():
            limit_us = min(limit_us, 1000 * grant.start_ms)
        return limit_us

    def inherit_lease(self, lease_end: int, sensor_count: int) -> None:
        """Note that `sensor_count` addresses have an earlier collector's lease."""
        self.inherited_lease_end = lease_end
        self.address_count = max(sensor_count, len(self._rates))

    def expire_lease(self, second: int) -> None:
        """Forget the inherited lease if it has ended by `second`."""
        if self.inherited_lease_end is not None and self.inherited_lease_end <= second:
            self.inherited_lease_end, self.address_count = None, len(self._rates)

    def get_end_ms(self, grant: StandingGrant) -> int:
        """Return the millisecond after the cell of `grant`."""
        return grant.start_ms + self.get_width_ms(grant.size)

    def is_obstructing(self, grant: StandingGrant | None) -> bool:
        """Return whether `grant` overlaps the alert cells."""
        return grant is not None and self.get_end_ms(grant) > self._get_limit_ms()

    def find_cell(self, address: int, size: int, min_size: int) -> tuple[int, int] | None:
        """Return the start and size of the latest free cell of `size`, or else of the largest."""
        phase, limit_ms = self._grid.positions[address].phase, self._get_limit_ms()
        if self._has_unknown_cell(phase, address):
            return None
        cells = [(each.start_ms, each.size) for each in self._list_grants(phase, address)]
        has_beacons = (phase | self._grid.block_length) % BEACON_PERIOD_SECONDS
        first_us = self.airtime.delay_us + has_beacons * self.airtime.get_cell(SYNC_BEACON_BYTES)
        best, gap_start = (0, 0), -(-first_us // 1000)
        for start_ms, cell_size in [*sorted(cells), (limit_ms, 0)]:
            if (gap_end := min(start_ms, limit_ms)) > gap_start:
                capacity = self.airtime.get_capacity(1000 * (gap_end - gap_start))
                best = max(best, (min(size, capacity), gap_end))
            gap_start = max(gap_start, start_ms + self.get_width_ms(cell_size))
        size, end_ms = best
        return (end_ms - self.get_width_ms(size), size) if size >= min_size else None

    def _has_unknown_cell(self, end: int, excluded_address: int | None = None) -> bool:
        """Return whether a block that ends at `end` may have a cell that the rates lack."""
        first, rates = self._grid.rotation.get_address(end, 0), self._rates
        return any(
            address >= len(rates)
            or (rates[address].has_unknown_cell and not self._is_gone(address))
            for address in range(first, self.address_count, self._grid.block_length)
            if address != excluded_address
        )

    def _get_limit_ms(self) -> int:
        return (MICROSECONDS - self.has_alerts * self._alert_cells.duration_us) // 1000

    def _list_grants(self, end: int, excluded_address: int | None = None) -> list[StandingGrant]:
        """Return the active and pending grants of the blocks that end at `end`."""
        grants = []
        for address in self._grid.get_addresses(end):
            if address != excluded_address and not self._is_gone(address):
                grants += self._rates[address].list_grants()
        return grants
