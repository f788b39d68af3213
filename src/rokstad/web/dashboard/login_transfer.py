"""Tickets with which a browser's session moves to another node.

The token cookie belongs to one host, and scripts cannot read it. A ticket is that cookie and the
issuing node's URL, encrypted once per radio key, because nodes share only the earlier keys during a
rotation. Like the cookie, it is usable only with the session's key and while the token is valid, so
it depends on no clock.
"""

import base64
import hashlib
from contextlib import suppress
from typing import Literal

import msgspec
from cryptography.fernet import Fernet, InvalidToken
from msgspec.structs import replace

from rokstad.protocol.link import MASTER_KEY_BYTES
from rokstad.web.auth.session_cookies import SessionId


class Ticket(msgspec.Struct, frozen=True):
    """The content of a ticket."""

    cookie: str
    node_url: str
    # The session that a sign-out with this ticket ends on all nodes.
    session_id: SessionId | None = None
    version: Literal[2] = 2


class SessionTickets:
    """Issues the tickets of the node at `node_url`, and redeems those of any node."""

    def __init__(self, radio_key: bytes, node_url: str) -> None:
        self._ciphers = [
            _create_cipher(radio_key[start : start + MASTER_KEY_BYTES])
            for start in range(0, len(radio_key), MASTER_KEY_BYTES)
        ]
        self._node_url = node_url

    def issue_ticket(self, cookie: str, session_id: SessionId | None = None) -> str:
        content = msgspec.json.encode(Ticket(cookie, self._node_url, session_id))
        return ".".join(cipher.encrypt(content).decode() for cipher in self._ciphers)

    def redeem_ticket(self, ticket: str) -> Ticket | None:
        """Return the content of `ticket`, or None if it is invalid.

        An earlier key may have leaked, so only the newest one authenticates another `node_url`.
        """
        for cipher, part in reversed(list(zip(self._ciphers, ticket.split("."), strict=False))):
            with suppress(InvalidToken, msgspec.DecodeError):
                content = msgspec.json.decode(cipher.decrypt(part.encode()), type=Ticket)
                is_newest = cipher is self._ciphers[-1]
                return content if is_newest else replace(content, node_url=self._node_url)
        return None


def _create_cipher(master_key: bytes) -> Fernet:
    return Fernet(base64.urlsafe_b64encode(hashlib.blake2s(master_key, person=b"session").digest()))
