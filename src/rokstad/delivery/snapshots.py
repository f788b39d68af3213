"""The snapshot of a query: the seconds of each installation that its result has.

Series grow, so a continued query has the rows of the first one only if it takes them from this.
Version 1 is `1.` and the opaque text of `Snapshot`.
"""

import zlib
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from rokstad.arrays import IntArray
from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.delivery.computed_spans import ComputedPlan
from rokstad.delivery.opaque_text import decode_text, encode_text
from rokstad.delivery.selection import group_addresses
from rokstad.errors import ConflictError, InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.series.register import get_revision

_VERSION_PREFIX = "1."


class ResultChangedError(ConflictError):
    """The remaining rows of a snapshot no longer exist."""

    def __init__(self) -> None:
        super().__init__(
            "the result cannot be continued: its snapshot is from another query, or its readings "
            "have since expired or been corrected; repeat the query from its beginning"
        )


class Snapshot(msgspec.Struct, frozen=True, array_like=True):
    """`starts` and `ends` are packed, and have an element per installation in result order."""

    # By link. An installation that is added later has a higher address.
    last_addresses: dict[str, int]
    id_checksum: int
    starts: bytes
    ends: bytes
    # That of the newest correction of a selected installation.
    revision: int = 0
    # By link, unless it is 0: the revision of the entries.
    entry_revisions: dict[str, int] = {}
    # For computed sensors: the revision of their inputs, and the packed ends of their rows.
    input_revision: int = 0
    computed_ends: bytes = b""

    def select_installations(self, sensors: Sequence[SensorInfo]) -> list[SensorInfo]:
        """Return those of `sensors` that the first query selected."""
        last_addresses = self.last_addresses
        selected = [each for each in sensors if each.address <= last_addresses.get(each.link, -1)]
        if (_compute_id_checksum(selected), get_revision(selected)) != (
            self.id_checksum,
            self.revision,
        ):
            raise ResultChangedError
        return selected

    def unpack_bounds(self, installation_count: int) -> tuple[IntArray, IntArray]:
        """Return the starts and the ends."""
        starts, ends = unpack_symbols([self.starts]), unpack_symbols([self.ends])
        if not starts.size == ends.size == installation_count:
            raise ResultChangedError
        return starts, ends

    def restore_ends(self, computed: ComputedPlan) -> None:
        """Limit `computed` to the rows of the first query."""
        ends = unpack_symbols([self.computed_ends]).tolist() if self.computed_ends else []
        if (len(ends), self.input_revision) != (len(computed.spans), computed.revision):
            raise ResultChangedError
        computed.restore_ends(ends)


def encode_snapshot(
    sensors: Sequence[SensorInfo],
    starts: IntArray,
    ends: IntArray,
    revision: int,
    entry_revisions: dict[str, int],
    computed: ComputedPlan | None = None,
) -> str:
    """Return the opaque text for a result that has `[starts, ends)` of `sensors`."""
    last_addresses = {link: max(each) for link, each in group_addresses(sensors).items()}
    bounds = pack_symbols(starts), pack_symbols(ends)
    snapshot = Snapshot(
        last_addresses, _compute_id_checksum(sensors), *bounds, revision, entry_revisions
    )
    if computed:
        computed_ends = pack_symbols(np.array(computed.list_ends()))
        snapshot = replace(snapshot, input_revision=computed.revision, computed_ends=computed_ends)
    return _VERSION_PREFIX + encode_text(snapshot)


def decode_snapshot(text: str) -> Snapshot:
    """Parse the result of `encode_snapshot`. Raise InvalidInputError for any other text."""
    if not text.startswith(_VERSION_PREFIX):
        raise InvalidInputError(f"snapshot must begin with {_VERSION_PREFIX!r}, got {text[:20]!r}")
    try:
        return decode_text(text.removeprefix(_VERSION_PREFIX), Snapshot)
    except ValueError:
        raise InvalidInputError(f"snapshot is truncated or corrupt: {text[:20]!r}...") from None


def _compute_id_checksum(sensors: Sequence[SensorInfo]) -> int:
    return zlib.crc32("\0".join(sensor.sensor_id for sensor in sensors).encode())
