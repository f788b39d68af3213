"""Makes a rollback past the end of an installation show.

Under an earlier configuration, an owner collects a device whose seconds a successor has provided,
or whose backlog streams have delivered as `lost`. So the gateway keeps a link's ends and
abandonments, and each new one gives some sensors a new rate version.
"""

import itertools
import zlib
from collections.abc import Sequence

import msgspec

from rokstad.collector.sensor_table import SensorRow
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.records import LinkSummary

# The key of the encoded `InventoryEnds` of the newest inventory that an owner has known of.
ENDS_KEY = "collector/ends/1"
# This many sensors get a new rate version, which shows a rollback past a change of device.
WITNESS_COUNT = 3
# Every present sensor delivers a reading within this many block lengths.
_WITNESS_SEARCH_BLOCKS = 2


class InventoryEnds(msgspec.Struct, frozen=True, array_like=True):
    """The `valid_until` of each address that has one, and the abandoned addresses."""

    seconds: dict[int, int] = {}
    abandoned: frozenset[int] = frozenset()

    def list_new_ends(self, base: "InventoryEnds") -> dict[int, int]:
        """Return the `seconds` that `base` lacks, or that precede its own."""
        return {
            address: second
            for address, second in self.seconds.items()
            if second < base.seconds.get(address, second + 1)
        }

    def list_new_addresses(self, base: "InventoryEnds") -> set[int]:
        """Return the addresses with a new end, or with an abandonment that `base` lacks."""
        return self.list_new_ends(base).keys() | (self.abandoned - base.abandoned)

    def merge_ends(self, other: "InventoryEnds") -> "InventoryEnds":
        """Return the earlier end of each address, and the abandonments of both."""
        seconds = self.seconds | other.list_new_ends(self)
        return InventoryEnds(seconds, self.abandoned | other.abandoned)


def collect_ends(sensors: Sequence[SensorInfo]) -> InventoryEnds:
    """Return the ends and abandonments of a link's inventory."""
    return InventoryEnds(
        {each.address: each.valid_until for each in sensors if each.valid_until is not None},
        frozenset(each.address for each in sensors if each.is_abandoned),
    )


def encode_ends(ends: InventoryEnds) -> bytes:
    """Return `ends` compressed, since each reply to the gateway repeats them."""
    return zlib.compress(msgspec.msgpack.encode(ends)) if ends.seconds else b""


def decode_ends(value: bytes) -> InventoryEnds:
    """Return the argument of `encode_ends`."""
    if not value:
        return InventoryEnds()
    return msgspec.msgpack.decode(zlib.decompress(value), type=InventoryEnds)


def get_saved_ends(summary: LinkSummary) -> bytes:
    """Return the value of `ENDS_KEY`, which is empty without any end."""
    record = summary.states.get(ENDS_KEY)
    return record.value if record else b""


class InventoryGuard:
    """Maintains `encoded_ends` for the gateway, and under `ENDS_KEY`.

    With `has_complete_history`, the configuration has recovered, so a restore has undone any end
    that it lacks. Otherwise `outdated_addresses` have a change that it lacks.
    """

    def __init__(
        self, sensors: Sequence[SensorInfo], summary: LinkSummary, open_grants: OpenGrants | None,
        *, has_complete_history: bool, block_length: int, second: int,
    ) -> None:  # fmt: skip
        saved = decode_ends(get_saved_ends(summary))
        ends = own = collect_ends(sensors)
        if not has_complete_history:
            gateway_ends = decode_ends(open_grants.inventory_ends if open_grants else b"")
            ends = own.merge_ends(saved).merge_ends(gateway_ends)
        self.encoded_ends, self._is_saved = encode_ends(ends), ends == saved
        self.outdated_addresses = ends.list_new_addresses(own).intersection(range(len(sensors)))
        self._witnesses: set[int] = set()
        self._start_second, self._deadline = second, second + _WITNESS_SEARCH_BLOCKS * block_length
        # The devices of a link without readings have delivered no row that could change.
        self._needs_witnesses = (
            bool(own.list_new_addresses(saved) and summary.covered) and not self.outdated_addresses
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
        """Return a new value of `ENDS_KEY`. Until then, a later collector finds witnesses."""
        if self._needs_witnesses or self._is_saved:
            return None
        self._is_saved = True
        return self.encoded_ends
