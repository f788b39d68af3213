"""Lets sensors show a rollback past the end of an installation, after the gateway has restarted.

Under an earlier configuration, an owner would collect a backlog whose seconds a successor has
provided, or that streams have delivered as `lost`. So each change of a link's ends gives some
sensors a new rate version, which `BacklogGuard` takes as evidence if a majority lacks it.
"""

import hashlib
import itertools
from collections.abc import Sequence

import msgspec

from rokstad.collector.sensor_table import SensorRow
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import LinkSummary

# The key of the hash of the ends that have witnesses.
WITNESSED_ENDS_KEY = "collector/witnessed-ends/1"
# This many sensors get a new rate version, which shows a rollback past a change of device.
WITNESS_COUNT = 3
# Every present sensor delivers a reading within this many block lengths.
_WITNESS_SEARCH_BLOCKS = 2


def _hash_ends(sensors: Sequence[SensorInfo]) -> bytes:
    """Return a hash of the ends and abandonments, which is empty without any end."""
    ends = [
        (each.address, each.valid_until, each.is_abandoned)
        for each in sensors
        if each.valid_until is not None
    ]
    return hashlib.blake2b(msgspec.msgpack.encode(ends), digest_size=8).digest() if ends else b""


class EndWitnesses:
    """Selects the witnesses of the ends of `sensors`, unless an earlier collector has."""

    def __init__(
        self, sensors: Sequence[SensorInfo], summary: LinkSummary, block_length: int, second: int
    ) -> None:
        record = summary.states.get(WITNESSED_ENDS_KEY)
        self._hash = _hash_ends(sensors)
        self._is_saved = self._hash == (record.value if record else b"")
        self._witnesses: set[int] = set()
        self._start_second, self._deadline = second, second + _WITNESS_SEARCH_BLOCKS * block_length
        # The devices of a link without readings have delivered no row that could change.
        self._needs_witnesses = bool(summary.covered) and not self._is_saved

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
        """Return a new value of `WITNESSED_ENDS_KEY`, once the search for witnesses has ended."""
        if self._needs_witnesses or self._is_saved:
            return None
        self._is_saved = True
        return self._hash
