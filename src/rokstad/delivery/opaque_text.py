"""The envelope of cursors and snapshots: the URL-safe Base64 of a zlib stream of MessagePack."""

import base64
import zlib
from typing import TypeVar

import msgspec

_Value = TypeVar("_Value")

# The limit of the MessagePack.
_MAX_DECOMPRESSED_BYTES = 8 << 20
_MIN_WINDOW_BITS = 11


def encode_text(value: object) -> str:
    """Return the text of anything that msgspec can encode."""
    data = msgspec.msgpack.encode(value)
    # Clearing the tables of the largest window takes longer than compressing a link's cursor.
    window_bits = min(max(len(data).bit_length(), _MIN_WINDOW_BITS), zlib.MAX_WBITS)
    compressor = zlib.compressobj(1, wbits=window_bits, memLevel=window_bits - 7)
    return base64.urlsafe_b64encode(compressor.compress(data) + compressor.flush()).decode()


def decode_text(text: str, value_type: type[_Value]) -> _Value:
    """Parse the result of `encode_text`. Raise ValueError for any other text."""
    decompressor = zlib.decompressobj()
    try:
        compressed = base64.b64decode(text, altchars="-_", validate=True)
        data = decompressor.decompress(compressed, _MAX_DECOMPRESSED_BYTES)
        if not decompressor.eof:
            raise ValueError("the zlib stream is truncated or too large")
        return msgspec.msgpack.decode(data, type=value_type)
    except (zlib.error, msgspec.DecodeError, RecursionError) as error:
        raise ValueError(str(error)) from error
