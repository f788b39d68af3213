"""The two cookies of a browser's session.

One holds the encrypted token, and scripts cannot read it. The other holds its key, and scripts can
delete it. A page can therefore end its session while its node does not answer.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Annotated, NamedTuple, Self

import msgspec
from cryptography.fernet import Fernet, InvalidToken
from fastapi import Response

_TOKEN_COOKIE = "__Host-rokstad_token"
_KEY_COOKIE = "__Host-rokstad_key"
# The dashboard's scripts read these two.
_DESTINATION_COOKIE = "__Host-rokstad_destination"
_SIGN_OUT_COOKIE = "__Host-rokstad_sign_out"


class SessionId(NamedTuple):
    """A browser, and the number of its sign-outs before the session began."""

    browser_id: Annotated[str, msgspec.Meta(max_length=16)]
    sign_out_count: Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]


@dataclass(frozen=True)
class SessionCookies:
    """The values of the cookies, without the Base64 padding, which a cookie would quote."""

    encrypted_token: str
    key: str

    @classmethod
    def encrypt_secret(cls, secret: str, session_id: SessionId | None = None) -> Self:
        key = Fernet.generate_key()
        plaintext = " ".join(map(str, (secret, *(session_id or ()))))
        encrypted_token = Fernet(key).encrypt(plaintext.encode())
        return cls(encrypted_token.decode().rstrip("="), key.decode().rstrip("="))

    @classmethod
    def read_cookies(cls, cookies: Mapping[str, str]) -> Self:
        return cls(cookies.get(_TOKEN_COOKIE, ""), cookies.get(_KEY_COOKIE, ""))

    def decrypt_secret(self) -> str:
        """Return the secret of the token, or "" if a cookie is missing or invalid."""
        return self.decrypt_session()[0]

    def decrypt_session(self) -> tuple[str, SessionId | None]:
        """Also return the session's id, which the cookies of earlier releases lack."""
        padding = "=" * (-len(self.encrypted_token) % 4)
        try:
            plaintext = Fernet(f"{self.key}=").decrypt(self.encrypted_token + padding).decode()
            secret, *fields = plaintext.split(" ")
            return secret, msgspec.convert(fields or None, SessionId | None, strict=False)
        except (InvalidToken, ValueError, msgspec.ValidationError):
            return "", None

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
