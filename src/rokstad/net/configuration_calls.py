"""The requests with which gateways and administrators read and change the configuration."""

from typing import TypeVar

import msgspec

from rokstad.configuration.encoding import decode_compressed, encode_compressed
from rokstad.configuration.incarnations import Recovery
from rokstad.configuration.local_copy import CopyStatus
from rokstad.configuration.model import Configuration
from rokstad.configuration.requests import CommandRequest
from rokstad.net.calls import Call
from rokstad.net.transport import PeerKind

_Request = TypeVar("_Request")
_Reply = TypeVar("_Reply")
_Value = TypeVar("_Value")


class CompressedCall(Call[_Request, _Reply]):
    """A call whose messages have the encoding of the configuration."""

    def encode_message(self, value: object) -> bytes:
        return encode_compressed(value)

    def decode_message(self, data: bytes, value_type: type[_Value]) -> _Value:
        return decode_compressed(data, value_type)


class CopyDescription(msgspec.Struct, frozen=True):
    """A node's configuration without its inventory, whether or not a majority has confirmed it."""

    configuration: Configuration
    status: CopyStatus


# The reply has no inventory.
GET_CONFIGURATION = CompressedCall(
    "configuration.get", type(None), Configuration, senders=(PeerKind.GATEWAY, PeerKind.ADMIN)
)
# From the digest of an inventory to its encoding.
GET_INVENTORY = Call(
    "inventory.get", str, bytes, senders=(PeerKind.NODE, PeerKind.GATEWAY, PeerKind.ADMIN)
)
# The reply includes the command, and has no inventory.
EXECUTE_COMMAND = CompressedCall(
    "configuration.execute", CommandRequest, Configuration, senders=(PeerKind.ADMIN,)
)
DESCRIBE_COPY = CompressedCall(
    "configuration.describe", type(None), CopyDescription, senders=(PeerKind.ADMIN,)
)
# The new incarnation continues from the recipient's copy. The reply has no inventory.
BEGIN_INCARNATION = CompressedCall(
    "configuration.recover", Recovery, Configuration, senders=(PeerKind.ADMIN,)
)
