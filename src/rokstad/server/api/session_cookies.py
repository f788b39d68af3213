"""The two cookies of a browser's session.

One holds the encrypted token, and scripts cannot read it. The other holds its key, and scripts can
delete it. A page can therefore end its session while its node does not answer.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Self

from cryptography.fernet import Fernet, InvalidToken
from fastapi import Response

_TOKEN_COOKIE = "__Host-rokstad_token"
_KEY_COOKIE = "__Host-rokstad_key"
# The dashboard's scripts read these two.
_DESTINATION_COOKIE = "__Host-rokstad_destination"
_SIGN_OUT_COOKIE = "__Host-rokstad_sign_out"


@dataclass(frozen=True)
class SessionCookies:
    """The values of the cookies, without the Base64 padding, which a cookie would quote."""

    encrypted_token: str
    key: str

    @classmethod
    def encrypt_secret(cls, secret: str) -> Self:
        key = Fernet.generate_key()
        encrypted_token = Fernet(key).encrypt(secret.encode())
        return cls(encrypted_token.decode().rstrip("="), key.decode().rstrip("="))

    @classmethod
    def read_cookies(cls, cookies: Mapping[str, str]) -> Self:
        return cls(cookies.get(_TOKEN_COOKIE, ""), cookies.get(_KEY_COOKIE, ""))

    def decrypt_secret(self) -> str:
        """Return the secret of the token, or "" if a cookie is missing or invalid."""
        try:
            return Fernet(f"{self.key}=").decrypt(f"{self.encrypted_token}==").decode()
        except (InvalidToken, ValueError):
            return ""

    def set_cookies(self, response: Response) -> None:
        response.set_cookie(
            _TOKEN_COOKIE, self.encrypted_token, secure=True, httponly=True, samesite="strict"
        )
        response.set_cookie(_KEY_COOKIE, self.key, secure=True, samesite="strict")


def delete_session_cookies(response: Response, browser_time: str) -> None:
    """End the session of this host, and record that the user signed out at `browser_time`."""
    for name in (_TOKEN_COOKIE, _KEY_COOKIE, _DESTINATION_COOKIE):
        response.delete_cookie(name, secure=True, samesite="strict")
    response.set_cookie(_SIGN_OUT_COOKIE, browser_time, secure=True, samesite="strict")
