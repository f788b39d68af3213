"""The UDP envelope of a radio packet. `docs/reference/devices.md` specifies it."""

import hashlib
import hmac
import struct

import msgspec

# The first bytes of a datagram.
MAGIC = b"RK"
# The version of the envelope. It adds the optional fields of `Subscription` and of `TimeReply`.
VERSION = 4
# Any other datagram is sent in this version, which is all that a forwarder needs.
_BASE_VERSION = 2
# The limit of a UDP payload.
MAX_DATAGRAM_BYTES = 65_507
# A subscription that is not renewed ends after this long.
SUBSCRIPTION_TIMEOUT_SECONDS = 30

# The magic, the version and the kind.
_HEADER = struct.Struct(">2sBB")
# The size of the message authentication code, which ends a datagram.
_MAC_BYTES = 16


class Subscription(msgspec.Struct, frozen=True):
    """Asks for the link's downlink packets, and for a `TimeReply` with the same `nonce`."""

    nonce: int
    # A sensor adds all of these, and then gets `TimeReply.error_us`. They are the earliest link
    # time that leaves a second for each of its samples, its own link time, and the error of that.
    min_link_us: int | None = None
    link_us: int | None = None
    error_us: int | None = None


class Uplink(msgspec.Struct, frozen=True):
    """A sensor's packet, which starts on air at the link time `time_us`."""

    time_us: int
    payload: bytes


class Downlink(msgspec.Struct, frozen=True):
    """A beacon, which starts on air at the link time `time_us`."""

    time_us: int
    payload: bytes


class TimeReply(msgspec.Struct, frozen=True):
    """The current link time, and the link time at which the last vote on it began."""

    # That of the subscription, or its complement if another address has sent the same.
    nonce: int
    link_us: int
    verified_us: int
    # Link time is within this of true time.
    error_us: int | None = None


Datagram = Subscription | Uplink | Downlink | TimeReply

# The type of each kind.
_TYPES: tuple[type[Datagram], ...] = (Subscription, Uplink, Downlink, TimeReply)


def derive_datagram_key(beacon_key: bytes) -> bytes:
    """Return the key of a link's datagrams."""
    return hashlib.blake2s(key=beacon_key, person=b"datagram").digest()


def encode_datagram(datagram: Datagram, key: bytes) -> bytes:
    """Return the authenticated bytes of `datagram`."""
    body = _HEADER.pack(MAGIC, _get_version(datagram), _TYPES.index(type(datagram))) + b"".join(
        field if isinstance(field, bytes) else struct.pack(">q", field)
        for field in msgspec.structs.astuple(datagram)
        if field is not None
    )
    return body + _compute_mac(body, key)


def decode_datagram(data: bytes, key: bytes) -> Datagram | None:
    """Return None if `data` is malformed, of another version or of another link."""
    body, mac = data[:-_MAC_BYTES], data[-_MAC_BYTES:]
    if len(body) < _HEADER.size or not hmac.compare_digest(mac, _compute_mac(body, key)):
        return None
    magic, version, kind = _HEADER.unpack_from(body)
    if magic != MAGIC or kind >= len(_TYPES):
        return None
    datagram_type, content = _TYPES[kind], body[_HEADER.size :]
    if datagram_type in (Uplink, Downlink):
        layout = struct.Struct(f">q{max(1, len(content) - 8)}s")
    else:
        optional_count = len(datagram_type.__struct_defaults__) * (version != VERSION)
        layout = struct.Struct(f">{len(datagram_type.__struct_fields__) - optional_count}q")
    datagram = datagram_type(*layout.unpack(content)) if len(content) == layout.size else None
    return datagram if datagram and version == _get_version(datagram) else None


def _get_version(datagram: Datagram) -> int:
    is_extended = isinstance(datagram, Subscription | TimeReply)
    has_last_field = msgspec.structs.astuple(datagram)[-1] is not None
    return VERSION if is_extended and has_last_field else _BASE_VERSION


def _compute_mac(body: bytes, key: bytes) -> bytes:
    return hashlib.blake2s(body, digest_size=_MAC_BYTES, key=key).digest()
