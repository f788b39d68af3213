"""The ids of device streams.

A stream is a run of consecutive seconds that one device stamped in one boot, under one
installation, with one bound on its time error. The device computes the id, so that no two devices
share one, and a stored `(link, stream_id, second)` has one value, whoever decodes it.
"""

import hashlib
import struct

# Every computed id is at least this. A smaller one is a legacy stream: the readings that a release
# before 0.3.0 stored under the address with that number.
MIN_STREAM_ID = 1 << 62
# The `parent_id` of the first stream of a new flash.
NO_PARENT = 0
# A `time_error` of k bounds the error of the timestamps by 2**k seconds, except for this one.
UNKNOWN_TIME_ERROR = 31

_FIELDS = struct.Struct(">QQIqB")


def compute_stream_id(
    parent_id: int, installation_id: int, nonce: int, start: int, time_error: int
) -> int:
    """Return `2**62` plus the first 62 bits of the unkeyed BLAKE2s-64 digest of the fields.

    They are encoded in big-endian order as u64, u64, u32, i64 and u8.
    """
    message = _FIELDS.pack(parent_id, installation_id, nonce, start, time_error)
    return MIN_STREAM_ID | int.from_bytes(hashlib.blake2s(message, digest_size=8).digest()) >> 2


def is_legacy_stream(stream_id: int) -> bool:
    """Return whether `stream_id` is an address, and so has no `Stream` record."""
    return stream_id < MIN_STREAM_ID
