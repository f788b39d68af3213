"""Tickets with which a browser's session moves to another node.

The token cookie belongs to one host, and scripts cannot read it. A ticket is that cookie, encrypted
under a key that all nodes share.
"""

import base64
import hashlib

from cryptography.fernet import Fernet, InvalidToken

TICKET_LIFETIME_SECONDS = 900


class SessionTickets:
    """Issues and redeems tickets."""

    def __init__(self, radio_key: bytes) -> None:
        key = hashlib.blake2s(radio_key, person=b"session").digest()
        self._fernet = Fernet(base64.urlsafe_b64encode(key))

    def issue_ticket(self, cookie: str) -> str:
        return self._fernet.encrypt(cookie.encode()).decode()

    def redeem_ticket(self, ticket: str) -> str:
        """Return the cookie, or "" if `ticket` is invalid or has expired."""
        try:
            return self._fernet.decrypt(ticket.encode(), TICKET_LIFETIME_SECONDS).decode()
        except InvalidToken:
            return ""
