"""The cursor of an ordered stream: its selection and the next second of every installation.

Version 2 is `2.` and the URL-safe Base64 of a zlib stream of MessagePack. It holds no node's
state, so any node resumes it. Positions are coded as differences, which are small and repetitive.
Version 1, which consumers may have stored, lacks the selector `kind`.
"""

import base64
import zlib
from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import accumulate
from typing import Annotated

import msgspec
import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.delivery.selection import Selection
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES

CURSOR_VERSION = "2"
# The position that a link's owner resolves to the sensor's newest reading.
LATEST = MIN_SECOND - 1

_MAX_DECOMPRESSED_BYTES = 8 << 20
# The number of links in a cursor, each of which takes an array when it is decoded.
_MAX_LINK_COUNT = 100_000

_AddressCount = Annotated[int, msgspec.Meta(ge=0, le=MAX_LINK_ADDRESSES)]


@dataclass(frozen=True)
class Cursor:
    """Where a stream continues.

    `positions` has an array per link, indexed by address. Other installations begin at `start`.
    `generation` is that of the inventory to which the positions refer, and None for a new stream.
    """

    selection: Selection
    start: int = MIN_SECOND
    generation: int | None = None
    positions: Mapping[str, IntArray] = field(default_factory=dict)


class _PackedCursor(msgspec.Struct, array_like=True):
    selection: Selection
    start: Annotated[int, msgspec.Meta(ge=LATEST, le=MAX_SECOND)]
    generation: int | None
    address_counts: Annotated[dict[str, _AddressCount], msgspec.Meta(max_length=_MAX_LINK_COUNT)]
    positions: bytes


def encode_cursor(cursor: Cursor) -> str:
    """Return the opaque text of `cursor`."""
    packed = _PackedCursor(
        cursor.selection,
        cursor.start,
        cursor.generation,
        {link: positions.size for link, positions in cursor.positions.items()},
        pack_symbols(np.concatenate([np.empty(0, np.int64), *cursor.positions.values()])),
    )
    compressed = zlib.compress(msgspec.msgpack.encode(packed), level=1)
    return f"{CURSOR_VERSION}.{base64.urlsafe_b64encode(compressed).decode()}"


def decode_cursor(text: str) -> Cursor:
    """Parse the result of `encode_cursor`. Raise InvalidInputError for any other text."""
    version, _, body = text.partition(".")
    if version not in ("1", CURSOR_VERSION):
        raise InvalidInputError(
            f"cursor must have version 1 or {CURSOR_VERSION}, got {text[:20]!r}"
        )
    corrupt_error = InvalidInputError(f"cursor is truncated or corrupt: {text[:20]!r}...")
    decompressor = zlib.decompressobj()
    try:
        compressed = base64.b64decode(body, altchars="-_", validate=True)
        data = decompressor.decompress(compressed, _MAX_DECOMPRESSED_BYTES)
        packed = msgspec.msgpack.decode(data, type=_PackedCursor)
    except (ValueError, zlib.error, msgspec.DecodeError, RecursionError):
        raise corrupt_error from None
    counts = packed.address_counts
    positions = unpack_symbols([packed.positions])
    if (
        not decompressor.eof
        or positions.size != sum(counts.values())
        or ((positions < LATEST) | (positions > MAX_SECOND)).any()
    ):
        raise corrupt_error
    by_link = {
        link: positions[end - count : end]
        for (link, count), end in zip(counts.items(), accumulate(counts.values()), strict=True)
    }
    return Cursor(packed.selection, packed.start, packed.generation, by_link)
