"""The link settings that a sensor keeps in flash."""

import enum

import msgspec

from rokstad.protocol.grants import NO_LIMITS, Limits
from rokstad.protocol.rates import INITIAL_RATE, NO_SESSION, Rate, Session


class Admission(enum.IntEnum):
    """Whether the collector of the current session stores this device's series, or another's."""

    UNKNOWN = 0
    ADMITTED = 1
    DISPLACED = 2


class Settings(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`beacon_second` is that of the last beacon that changed another field."""

    rate: Rate = INITIAL_RATE
    session: Session = NO_SESSION
    admission: Admission = Admission.UNKNOWN
    limits: Limits = NO_LIMITS
    acknowledged_until: int | None = None
    beacon_second: int | None = None


def decode_settings(data: bytes) -> Settings:
    """Return the settings in `data`, which is empty on a new flash."""
    return msgspec.msgpack.decode(data, type=Settings) if data else Settings()
