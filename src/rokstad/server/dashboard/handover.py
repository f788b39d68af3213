"""Tickets with which a browser's session moves to another node.

The token cookie belongs to one host, and scripts cannot read it. A ticket is that cookie and the
issuing node's URL, encrypted under a key that all nodes share. Like the cookie, it is usable only
with the session's key and while the token is valid, so it depends on no clock.
"""

import base64
import hashlib
from typing import Literal

import msgspec
from cryptography.fernet import Fernet, InvalidToken


class Ticket(msgspec.Struct, frozen=True):
    """The content of a ticket."""

    cookie: str
    node_url: str
    version: Literal[2] = 2


class SessionTickets:
    """Issues the tickets of the node at `node_url`, and redeems those of any node."""

    def __init__(self, radio_key: bytes, node_url: str) -> None:
        key = hashlib.blake2s(radio_key, person=b"session").digest()
        self._fernet = Fernet(base64.urlsafe_b64encode(key))
        self._node_url = node_url

    def issue_ticket(self, cookie: str) -> str:
        return self._fernet.encrypt(msgspec.json.encode(Ticket(cookie, self._node_url))).decode()

    def redeem_ticket(self, ticket: str) -> Ticket | None:
        """Return the content of `ticket`, or None if it is invalid."""
        try:
            return msgspec.json.decode(self._fernet.decrypt(ticket.encode()), type=Ticket)
        except (InvalidToken, msgspec.DecodeError):
            return None
