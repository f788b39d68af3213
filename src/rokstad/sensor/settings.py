"""The link settings that a sensor keeps in flash."""

import struct
from typing import Any

import msgspec

from rokstad.protocol.rates import (
    INITIAL_RATE,
    NO_SESSION,
    Epoch,
    Rate,
    Session,
    pack_rate,
    unpack_rate,
)

# The first byte. The settings of radio format 2 are a MessagePack array instead.
_FORMAT_VERSION = 4
# Its byte in place of `time_error` is obsolete, as are 4 after the rate.
_PREVIOUS_VERSION = 3
# The format version, the session and the two seconds. The rate follows.
_HEADER = struct.Struct(">BIIQHBqq")
# Stands for a second that is None.
_NO_SECOND = -(1 << 63)


class Settings(msgspec.Struct, frozen=True, gc=False):
    """`beacon_second` is that of the beacon after which they were last written."""

    rate: Rate = INITIAL_RATE
    session: Session = NO_SESSION
    acknowledged_until: int | None = None
    beacon_second: int | None = None


def encode_settings(settings: Settings) -> bytes:
    """Return the bytes to store."""
    epoch, generation, sensor_count, time_error = settings.session
    seconds = settings.acknowledged_until, settings.beacon_second
    header = _HEADER.pack(
        _FORMAT_VERSION, epoch.number, epoch.nonce, generation, sensor_count, time_error,
        *(_NO_SECOND if second is None else second for second in seconds),
    )  # fmt: skip
    return header + pack_rate(settings.rate)


def decode_settings(data: bytes) -> Settings:
    """Return the settings in `data`, which is empty on a new flash."""
    if not data:
        return Settings()
    if data[0] not in (_PREVIOUS_VERSION, _FORMAT_VERSION):
        # The collector sends the rate and the limits again.
        layout = tuple[Any, Session, Any, Any, int | None, int | None]
        _, session, _, _, *seconds = msgspec.msgpack.decode(data, type=layout)
        return Settings(INITIAL_RATE, session, *seconds)
    version, number, nonce, generation, count, time_error, *seconds = _HEADER.unpack_from(data)
    return Settings(
        unpack_rate(data[_HEADER.size :]),
        Session(Epoch(number, nonce), generation, count, time_error * (version == _FORMAT_VERSION)),
        *(None if second == _NO_SECOND else second for second in seconds),
    )
