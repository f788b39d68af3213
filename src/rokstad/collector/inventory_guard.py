"""Makes a rollback past the end of an installation show.

Under an earlier configuration, an owner collects a device whose seconds a successor has provided,
or whose backlog streams have delivered as `lost`. So the gateway keeps the number of a link's ends
and abandonments, and each increase gives some sensors a new rate version.
"""

import itertools
from collections.abc import Sequence

from rokstad.collector.sensor_table import SensorRow
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.records import LinkSummary

# The key of the `count_ends` of the newest inventory that an owner has known of.
END_COUNT_KEY = "collector/ends/1"
# This many sensors get a new rate version, which shows a rollback past a change of device.
WITNESS_COUNT = 3
# Every present sensor delivers a reading within this many block lengths.
_WITNESS_SEARCH_BLOCKS = 2


def count_ends(sensors: Sequence[SensorInfo]) -> int:
    """Return the number of ends and abandonments, which only a rollback or a restore lowers."""
    return sum((sensor.valid_until is not None) + sensor.is_abandoned for sensor in sensors)


def get_end_count(summary: LinkSummary) -> int:
    """Return the count under `END_COUNT_KEY`, or 0."""
    record = summary.states.get(END_COUNT_KEY)
    return int.from_bytes(record.value) if record else 0


class InventoryGuard:
    """Maintains `end_count` for the gateway, and under `END_COUNT_KEY`.

    With `has_complete_history`, the configuration has recovered, so a lower count is a restore's.
    """

    def __init__(
        self, sensors: Sequence[SensorInfo], summary: LinkSummary, open_grants: OpenGrants | None,
        *, has_complete_history: bool, block_length: int, second: int,
    ) -> None:  # fmt: skip
        self._saved_count = get_end_count(summary)
        self.end_count = own_count = count_ends(sensors)
        if not has_complete_history:
            gateway_count = open_grants.end_count if open_grants else 0
            self.end_count = max(own_count, self._saved_count, gateway_count)
        self.is_outdated = self.end_count > own_count
        self._witnesses: set[int] = set()
        self._start_second, self._deadline = second, second + _WITNESS_SEARCH_BLOCKS * block_length
        # The devices of a link without readings have delivered no row that could change.
        self._needs_witnesses = (
            self._saved_count < own_count and bool(summary.covered) and not self.is_outdated
        )

    def select_witnesses(self, rows: Sequence[SensorRow], second: int) -> list[int]:
        """Return the addresses to give a new rate version now."""
        if not self._needs_witnesses:
            return []
        candidates = (
            row.address
            for row in rows
            if row.series.known_end > self._start_second and row.rate.can_change
            and row.address not in self._witnesses
        )  # fmt: skip
        selected = list(itertools.islice(candidates, WITNESS_COUNT - len(self._witnesses)))
        self._witnesses.update(selected)
        self._needs_witnesses = len(self._witnesses) < WITNESS_COUNT and second < self._deadline
        return selected

    def save_if_changed(self) -> bytes | None:
        """Return a new value of `END_COUNT_KEY`. Until then, a later collector finds witnesses."""
        if self._needs_witnesses or self.end_count == self._saved_count:
            return None
        self._saved_count = self.end_count
        return self.end_count.to_bytes(4)
