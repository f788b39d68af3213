"""Authorizes a request's change of the configuration when it commits, and applies it once."""

import hashlib
import secrets
from collections.abc import AsyncIterator
from dataclasses import dataclass

import msgspec
from fastapi import Request

from rokstad.configuration.model import Configuration, Inventory
from rokstad.configuration.requests import IdentifiedRequest
from rokstad.context.forwarded_requests import require_valid_token
from rokstad.context.node_context import EDIT_GUARD, ConfigurationEdit, NodeContext
from rokstad.delivery.schemas import GENERATION_HEADER, IDEMPOTENCY_HEADER
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.series.register import has_start
from rokstad.web.auth.authentication import PUBLIC_PATHS, READ_METHODS


@dataclass
class _RequestGuard:
    """`inventory` is at most as new as the one against which the route checks the token's dams."""

    context: NodeContext
    token_hash: str
    inventory: Inventory
    request_id: bytes | None
    observed_generation: int
    edit_count: int = 0

    def apply_edit(self, edit: ConfigurationEdit, base: Configuration) -> Configuration:
        """Return the result of `edit`, or `base` if another copy of the request has applied it."""
        require_valid_token(self.context, self.token_hash, base)
        if dams := base.tokens[self.token_hash].dams:
            self._refuse_moved_sensors(base.links, dams)
        if self.request_id is None:
            return edit(base)
        self.edit_count += 1
        edit_id = _compute_id(self.request_id, self.edit_count)
        request = IdentifiedRequest(edit_id, self.observed_generation)
        return base if request.find_outcome(base) else request.record_outcome(edit(base))

    def _refuse_moved_sensors(self, inventory: Inventory, dams: tuple[str, ...]) -> None:
        for link, sensors in inventory.items():
            for address in range(len(self.inventory.get(link, ())), len(sensors)):
                if has_start(sensors[address]) and sensors[address].dam not in dams:
                    raise UnavailableError("the inventory changed during the request; repeat it")


async def guard_changes(request: Request) -> AsyncIterator[None]:
    """A dependency of the whole application, so that no route commits without the checks.

    It sets `request.state.id`, which is the same for all copies of a request with a key.
    """
    if request.method in READ_METHODS or request.scope["path"] in PUBLIC_PATHS:
        yield
        return
    context: NodeContext = request.app.state.context
    body, token_hash = await request.body(), request.state.token_hash
    require_valid_token(context, token_hash)
    key = request.headers.get(IDEMPOTENCY_HEADER)
    target = request.method, request.scope["path"], request.scope["query_string"]
    request.state.id = _compute_id(token_hash, key or secrets.token_hex(), target, body)
    guard = _RequestGuard(
        context,
        token_hash,
        context.configuration.links,
        request.state.id if key else None,
        _parse_generation(request) if key else 0,
    )
    previous = EDIT_GUARD.set(guard.apply_edit)
    try:
        yield
    finally:
        EDIT_GUARD.reset(previous)


def _parse_generation(request: Request) -> int:
    text = request.headers.get(GENERATION_HEADER, "")
    try:
        return int(text)
    except ValueError:
        raise InvalidInputError(
            f"with {IDEMPOTENCY_HEADER}, the header {GENERATION_HEADER} must repeat that of a "
            f"response before the first attempt, got {text[:80]!r}"
        ) from None


def _compute_id(*parts: object) -> bytes:
    return hashlib.blake2s(msgspec.msgpack.encode(parts), digest_size=16).digest()
