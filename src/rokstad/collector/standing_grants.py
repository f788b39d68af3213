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

    Only a sensor that `is_gone` loses it without that.
    """

    def __init__(
        self, grid: BlockGrid, airtime: Airtime, rates: Sequence[RateEntry],
        is_gone: Callable[[int], bool],
    ) -> None:  # fmt: skip
        self.has_alerts, self.airtime = False, airtime
        self._grid, self._rates, self._is_gone = grid, rates, is_gone
        self._get_width_ms = cache(lambda size: -(-airtime.get_cell(size) // 1000))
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
        limit_us = MICROSECONDS
        if self.list_alert_starts(second):
            limit_us -= self._alert_cells.duration_us
        for grant in self._list_grants(second + 1) if is_leased else ():
            limit_us = min(limit_us, 1000 * grant.start_ms)
        return limit_us

    def get_end_ms(self, grant: StandingGrant) -> int:
        """Return the millisecond after the cell of `grant`."""
        return grant.start_ms + self._get_width_ms(grant.size)

    def is_obstructing(self, grant: StandingGrant | None) -> bool:
        """Return whether `grant` overlaps the alert cells."""
        return grant is not None and self.get_end_ms(grant) > self._get_limit_ms()

    def find_cell(self, address: int, size: int, min_size: int) -> tuple[int, int] | None:
        """Return the start and size of the latest free cell of `size`, or else of the largest."""
        phase, limit_ms = self._grid.positions[address].phase, self._get_limit_ms()
        cells = [(each.start_ms, each.size) for each in self._list_grants(phase, address)]
        has_beacons = (phase | self._grid.block_length) % BEACON_PERIOD_SECONDS
        first_us = self.airtime.delay_us + has_beacons * self.airtime.get_cell(SYNC_BEACON_BYTES)
        best, gap_start = (0, 0), -(-first_us // 1000)
        for start_ms, cell_size in [*sorted(cells), (limit_ms, 0)]:
            if (gap_end := min(start_ms, limit_ms)) > gap_start:
                capacity = self.airtime.get_capacity(1000 * (gap_end - gap_start))
                best = max(best, (min(size, capacity), gap_end))
            gap_start = max(gap_start, start_ms + self._get_width_ms(cell_size))
        size, end_ms = best
        return (end_ms - self._get_width_ms(size), size) if size >= min_size else None

    def _get_limit_ms(self) -> int:
        return (MICROSECONDS - self.has_alerts * self._alert_cells.duration_us) // 1000

    def _list_grants(self, end: int, excluded_address: int | None = None) -> list[StandingGrant]:
        """Return the active and pending grants of the blocks that end at `end`."""
        grants = []
        for address in self._grid.get_addresses(end):
            if address != excluded_address and not self._is_gone(address):
                entry = self._rates[address]
                if entry.active.grant:
                    grants.append(entry.active.grant)
                if entry.pending and entry.pending.grant:
                    grants.append(entry.pending.grant)
        return grants
