"""Reads the revocations that commit 5d861fb kept apart from the configuration."""

import hashlib
from pathlib import Path

import msgspec
from msgspec.structs import replace

from rokstad.configuration.encoding import decode_compressed
from rokstad.configuration.model import Configuration, Token
from rokstad.errors import InvalidInputError

REVOKED_TOKENS_NAME = "revoked-tokens.bin"


def remove_revoked_tokens(configuration: Configuration, directory: Path) -> Configuration:
    """Return `configuration` without the tokens that the file in `directory` lists, if any."""
    try:
        digests = decode_compressed((directory / REVOKED_TOKENS_NAME).read_bytes(), set[bytes])
    except (OSError, InvalidInputError):
        return configuration
    tokens = configuration.tokens.items()
    return replace(
        configuration,
        tokens={key: token for key, token in tokens if _compute_digest(token) not in digests},
    )


def _compute_digest(token: Token) -> bytes:
    fields = token.name, token.role, token.created_at, token.created_by, token.expires_at
    return hashlib.blake2s(msgspec.msgpack.encode((*fields, token.dams)), digest_size=16).digest()
