"""The ids of device streams and of their branches.

A stream is a run of consecutive seconds that one device stamped in one boot, with one bound on its
time error. The device computes its id, which commits to the parent stream and enters every tag.

A branch is a run of streams, each a descendant of the previous one. Records are stored under the id
of their branch, so a stored `(link, stream_id, second)` has one value, and a restart adds no key.
"""

import hashlib
import struct
from typing import NamedTuple

from rokstad.protocol.inventory import MAX_LINK_ADDRESSES

# The `parent_id` of the first stream of a new flash.
NO_PARENT = 0
# A `time_error` of k bounds the error of the timestamps by 2**k seconds, except for this one.
UNKNOWN_TIME_ERROR = 31
# The width of a stream id.
STREAM_ID_BITS = 32
# The width of the random number that a device draws at each boot.
NONCE_BITS = 24
# The id of a branch is either its address, or at least this.
MIN_BRANCH_ID = 1 << 62

_FIELDS = struct.Struct(">IIqB")


def compute_stream_id(parent_id: int, nonce: int, start: int, time_error: int) -> int:
    """Return the unkeyed BLAKE2s-32 digest of the fields, or 1 instead of 0.

    They are encoded in big-endian order as u32, u32, i64 and u8.
    """
    message = _FIELDS.pack(parent_id, nonce, start, time_error)
    return int.from_bytes(hashlib.blake2s(message, digest_size=4).digest()) or 1


class StreamHeader(NamedTuple):
    """The fields of one stream. `start` is the end of its parent, or the flash's first second."""

    parent_id: int
    nonce: int
    start: int
    time_error: int

    @property
    def stream_id(self) -> int:
        """The hash of the fields."""
        return compute_stream_id(*self)


def derive_branch_id(stream_id: int, address: int, index: int = 0) -> int:
    """Return the id of the `index`-th branch that the stream `stream_id` begins at `address`."""
    return MIN_BRANCH_ID + ((index << 32) + stream_id) * MAX_LINK_ADDRESSES + address


def get_address(branch_id: int) -> int:
    """Return the address of a branch."""
    return branch_id % MAX_LINK_ADDRESSES


def replace_address(branch_id: int, address: int) -> int:
    """Return the id that a branch has once its installation is at `address`."""
    return branch_id - get_address(branch_id) + address
