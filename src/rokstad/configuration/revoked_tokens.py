"""The tokens that any history of the configuration has revoked.

A restore or a fork can undo a generation, so these are kept apart from the configuration, as a
grow-only set of digests.
"""

import hashlib

import msgspec

from rokstad.configuration.model import Configuration, Token

TokenDigests = frozenset[bytes]


def compute_token_digest(token: Token) -> bytes:
    """Identify `token` by the fields in the token log, which has no hash of a secret."""
    fields = token.name, token.role, token.created_at, token.created_by, token.expires_at
    data = msgspec.msgpack.encode((*fields, token.dams))
    return hashlib.blake2s(data, digest_size=16).digest()


def list_revoked_digests(configuration: Configuration) -> TokenDigests:
    """Return the digests of the tokens that the log of `configuration` shows as revoked."""
    revoked = {event.token for event in configuration.token_events if event.type == "revoked"}
    # An earlier release could create an equal token in the same second.
    return frozenset(map(compute_token_digest, revoked.difference(configuration.tokens.values())))


def are_all_admins_revoked(configuration: Configuration, digests: TokenDigests) -> bool:
    """Return whether `configuration` has permanent admin tokens, and all are in `digests`."""
    admins = [token for token in configuration.tokens.values() if token.is_permanent_admin]
    return bool(admins) and digests.issuperset(map(compute_token_digest, admins))
