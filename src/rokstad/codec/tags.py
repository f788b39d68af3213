"""Truncated keyed BLAKE2s, for tags and hash-tree seeds."""

import hashlib

# The shortest tag that verifies a block.
MIN_TAG_BITS = 32
# The longest tag that verifies a block.
MAX_TAG_BITS = 62


def compute_tag(key: bytes, purpose: bytes, message: bytes, bit_count: int) -> int:
    """Return the first `bit_count` bits, at most 64, of the MAC of `message`.

    `purpose` is the personalization string: it names the message type and the format version.
    """
    digest = hashlib.blake2s(message, digest_size=8, key=key, person=purpose).digest()
    return int.from_bytes(digest) >> (64 - bit_count)
