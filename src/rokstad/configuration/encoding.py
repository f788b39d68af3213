"""The encoding of the configuration on disk and between processes.

It is a version byte and zlib-compressed MessagePack; zlib supplies the checksum. The inventory is
large and rarely changes, so it is encoded separately and identified by its SHA-256 digest.
"""

import hashlib
import zlib
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from rokstad.configuration.legacy_inventory import decode_legacy_links
from rokstad.configuration.local_copy import CopyUpdate
from rokstad.configuration.model import Configuration, Inventory
from rokstad.errors import DECODE_ERRORS, InvalidInputError
from rokstad.protocol.inventory import SensorInfo, is_radio_link
from rokstad.protocol.sensor_columns import SensorColumns
from rokstad.storage.errors import UnsupportedFormatError

_Value = TypeVar("_Value")

_FORMAT_VERSION = b"\x04"
# Each version adds fields with defaults. An earlier reader would drop them, so it must refuse.
_READABLE_VERSIONS = (b"\x01", b"\x02", b"\x03", _FORMAT_VERSION)
_FIRST_SEALED_VERSION = b"\x04"
_MAX_DECOMPRESSED_BYTES = 1 << 30
# About 70,000 sensors. A larger inventory is kept in columns, which are slower to access.
_MAX_EXPANDED_INVENTORY_BYTES = 10 << 20

# The hook encodes `SensorColumns` as an array.
_encoder = msgspec.msgpack.Encoder(enc_hook=tuple)
_sensor_decoder = msgspec.msgpack.Decoder(tuple[SensorInfo, ...])


def encode_compressed(value: object) -> bytes:
    return _FORMAT_VERSION + zlib.compress(_encoder.encode(value), level=3)


def decode_compressed(data: bytes, value_type: type[_Value]) -> _Value:
    """Raises `InvalidInputError` if `data` is damaged or has another format version."""
    if data[:1] not in _READABLE_VERSIONS:
        raise InvalidInputError(
            f"expected a format version in {_READABLE_VERSIONS}, got {data[:1]!r}"
        )
    try:
        decompressor = zlib.decompressobj()
        content = decompressor.decompress(data[1:], _MAX_DECOMPRESSED_BYTES)
        if not decompressor.eof:
            raise zlib.error("the stream is truncated or too large")
        return msgspec.msgpack.decode(content, type=value_type)
    except (zlib.error, *DECODE_ERRORS) as error:
        raise InvalidInputError(f"damaged configuration data: {error}") from error


def refuse_unknown_version(name: object, files: Iterable[bytes]) -> None:
    """Raise `UnsupportedFormatError` if two of `files` have one later format version.

    No checksum covers the version, so in a single file it may be damage.
    """
    counts = Counter[int]()
    for data in files:
        if data[:1] > _FORMAT_VERSION:
            with suppress(zlib.error):
                zlib.decompress(data[1:])
                counts[data[0]] += 1
    for version, count in counts.items():
        if count > 1:
            raise UnsupportedFormatError(name, version, _FORMAT_VERSION[0])


def encode_configuration(configuration: Configuration) -> bytes:
    """Return the configuration without its inventory."""
    return encode_compressed(replace(configuration, links={}))


def remove_inventories(update: CopyUpdate) -> CopyUpdate:
    if update.acceptor and (proposal := update.acceptor.proposal):
        acceptor = replace(update.acceptor, proposal=replace(proposal, links={}))
        update = replace(update, acceptor=acceptor)
    if update.configuration:
        update = replace(update, configuration=replace(update.configuration, links={}))
    return update


def compute_digest(inventory_data: bytes) -> str:
    return hashlib.sha256(inventory_data).hexdigest()


def decode_inventory(data: bytes, previous: Inventory) -> Inventory:
    """Decode one link at a time, sharing unchanged links with `previous` to save memory."""
    inventory: Inventory = {}
    links = decode_compressed(data, dict[str, msgspec.Raw])
    # Computed sensors have too little in common to gain from columns.
    is_large = (
        sum(len(links[each]) for each in filter(is_radio_link, links))
        > _MAX_EXPANDED_INVENTORY_BYTES
    )
    converted = decode_legacy_links(links) if data[:1] < _FIRST_SEALED_VERSION else {}
    for link, encoded in links.items():
        columns = SensorColumns(converted.get(link) or _sensor_decoder.decode(encoded))
        # The sensors of the tuple share their equal strings.
        sensors = columns if is_large and is_radio_link(link) else tuple(columns)
        inventory[link] = previous[link] if sensors == previous.get(link) else sensors
    return inventory
