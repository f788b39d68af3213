"""The tokens in a replica's votes. See `ownership.quorum` for their purpose.

The high bits are drawn again whenever the replica's records may have changed without a write of the
owner. The low bits count the recoveries that it has served since, which change none of its records.
"""

import random

_COUNTER_BITS = 12


def create_token(rng: random.Random) -> int:
    """Return a token with a count of 0. An overflow of the count resembles a new token."""
    return rng.getrandbits(63) >> _COUNTER_BITS << _COUNTER_BITS


def has_same_records(token: int | None, other: int) -> bool:
    """Return whether the replica has at most served recoveries between the two tokens."""
    return token is not None and token >> _COUNTER_BITS == other >> _COUNTER_BITS
