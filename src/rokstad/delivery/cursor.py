"""The cursor of an ordered stream: its selection and the position of every sensor.

Version 5 is `5.` and the URL-safe Base64 of a zlib stream of MessagePack. It holds no node's
state, so any node resumes it, and no address, which a restore can give to another sensor.
Version 4 lacks the fields from `revision` on, and version 3 also `request_second`.
Versions 1 and 2, which consumers may have stored, have a position per address.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import accumulate
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.delivery.opaque_text import decode_text, encode_text
from rokstad.delivery.selection import Selection
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES

# The prefix of a new cursor.
CURSOR_VERSION = "5"
# The position that a link's owner resolves to the sensor's newest reading.
LATEST = MIN_SECOND - 1

# The number of links, and that of named sensors, in a cursor.
_MAX_ENTRY_COUNT = 100_000

_AddressCount = Annotated[int, msgspec.Meta(ge=0, le=MAX_LINK_ADDRESSES)]
_Second = Annotated[int, msgspec.Meta(ge=LATEST, le=MAX_SECOND)]
_Revision = Annotated[int, msgspec.Meta(ge=0)]
_ENTRY_LIMIT = msgspec.Meta(max_length=_MAX_ENTRY_COUNT)


class SensorPosition(NamedTuple):
    """A sensor's next second, and the number of its installations that are complete."""

    second: _Second
    completed_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_SECOND)] = 0


class LinkPositions(NamedTuple):
    """The positions of a link's first origins, and `Catalog.compute_origin_checksum` of those."""

    checksum: int
    seconds: IntArray
    completed_counts: IntArray


@dataclass(frozen=True)
class Cursor:
    """Where a stream continues. A sensor with no position begins at `start`.

    `generation` is that of the inventory to which the positions refer, and None for a new stream.
    `address_seconds` has the positions of versions 1 and 2, by link and address.
    `request_second` is the node's Unix time of the request to which the positions LATEST refer.
    `revision` is that of the register under which the earlier rows were delivered, and
    `entry_revisions` has those of each link's entries: 0 if absent, and None if not yet known.
    A stream that `is_live` has begun at LATEST, and so does each computed sensor that is added.
    """

    selection: Selection
    start: int = MIN_SECOND
    generation: int | None = None
    links: Mapping[str, LinkPositions] = field(default_factory=dict)
    sensors: dict[str, SensorPosition] = field(default_factory=dict)
    address_seconds: Mapping[str, IntArray] = field(default_factory=dict)
    request_second: int | None = None
    revision: int = 0
    entry_revisions: Mapping[str, int | None] = field(default_factory=dict)
    is_live: bool = False
    # Not encoded. Written entries that are older than this are announced, and not delivered.
    max_entry_age: int | None = None


class _PackedCursor(msgspec.Struct, array_like=True):
    selection: Selection
    start: _Second
    generation: int | None
    counts: Annotated[dict[str, _AddressCount], _ENTRY_LIMIT]
    seconds: bytes
    completed_counts: bytes = b""
    checksums: Annotated[list[int], _ENTRY_LIMIT] = []
    sensors: Annotated[dict[str, SensorPosition], _ENTRY_LIMIT] = {}
    request_second: _Second | None = None
    revision: _Revision = 0
    entry_revisions: Annotated[dict[str, _Revision | None], _ENTRY_LIMIT] = {}
    is_live: bool = False


def encode_cursor(cursor: Cursor) -> str:
    """Return the opaque text of `cursor`."""
    links, empty = cursor.links.values(), np.empty(0, np.int64)
    packed = _PackedCursor(
        cursor.selection,
        cursor.start,
        cursor.generation,
        {link: positions.seconds.size for link, positions in cursor.links.items()},
        pack_symbols(np.concatenate([empty, *(each.seconds for each in links)])),
        pack_symbols(np.concatenate([empty, *(each.completed_counts for each in links)])),
        [each.checksum for each in links],
        cursor.sensors,
        cursor.request_second,
        cursor.revision,
        dict(cursor.entry_revisions),
        cursor.is_live,
    )
    return f"{CURSOR_VERSION}.{encode_text(packed)}"


def decode_cursor(text: str) -> Cursor:
    """Parse the result of `encode_cursor`. Raise InvalidInputError for any other text."""
    version, _, body = text.partition(".")
    if version not in ("1", "2", "3", "4", CURSOR_VERSION):
        raise InvalidInputError(
            f"cursor must have a version from 1 to {CURSOR_VERSION}, got {text[:20]!r}"
        )
    try:
        return _decode_body(body, version)
    except ValueError:
        raise InvalidInputError(f"cursor is truncated or corrupt: {text[:20]!r}...") from None


def _decode_body(body: str, version: str) -> Cursor:
    packed = decode_text(body, _PackedCursor)
    header = packed.selection, packed.start, packed.generation
    seconds = _unpack_by_link(packed.seconds, packed.counts, LATEST)
    if version in ("1", "2"):
        return Cursor(*header, address_seconds=seconds)
    completed_counts = _unpack_by_link(packed.completed_counts, packed.counts, 0)
    links = {
        link: LinkPositions(checksum, seconds[link], completed_counts[link])
        for link, checksum in zip(packed.counts, packed.checksums, strict=True)
    }
    revisions = packed.revision, packed.entry_revisions
    return Cursor(
        *header, links, packed.sensors, {}, packed.request_second, *revisions, packed.is_live
    )


def _unpack_by_link(data: bytes, counts: Mapping[str, int], minimum: int) -> dict[str, IntArray]:
    values = unpack_symbols([data])
    if values.size != sum(counts.values()) or ((values < minimum) | (values > MAX_SECOND)).any():
        raise ValueError("the positions have the wrong size or range")
    ends = accumulate(counts.values())
    return {link: values[end - counts[link] : end] for link, end in zip(counts, ends, strict=True)}
