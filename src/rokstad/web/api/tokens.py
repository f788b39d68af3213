"""The routes that create, list, revoke and reinstate API tokens."""

import asyncio
import time
from typing import Annotated, Literal

import msgspec
import structlog
from fastapi import APIRouter, Request, Response, status

from rokstad.alarms.rules import Name
from rokstad.configuration.model import (
    Revocation,
    Role,
    Token,
    generate_token_secret,
    hash_token,
)
from rokstad.configuration.token_commands import CreateToken, ReinstateToken, RevokeToken
from rokstad.context.node_context import NodeContext
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import convert_optional_second, convert_to_datetime, parse_time
from rokstad.errors import ConflictError, InvalidInputError
from rokstad.web.api.bodies import JsonBody
from rokstad.web.api.responses import encode_json_response
from rokstad.web.auth.authentication import Admin

MAX_TOKEN_DAMS = 1000
# Longer than the coordinator needs to find out that a node does not respond.
_CONFIRMATION_TIMEOUT_SECONDS = 10.0
_POLL_SECONDS = 0.1


class TokenRequest(msgspec.Struct, forbid_unknown_fields=True):
    """`name` identifies the holder in the logs. `expires_at` is an RFC 3339 time."""

    name: Name
    role: Literal["viewer", "recorder", "operator", "admin"] = "viewer"
    expires_at: str | None = None
    # An empty list is refused, because it would mean all dams.
    dams: Annotated[list[str], msgspec.Meta(min_length=1, max_length=MAX_TOKEN_DAMS)] | None = None


_TOKEN_BODY = JsonBody[TokenRequest](TokenRequest)
_logger = structlog.get_logger()


def create_token_router(context: NodeContext, delivery: DeliveryService) -> APIRouter:
    """Return the routes of /tokens."""
    router = APIRouter(prefix="/api/v1/tokens", tags=["tokens"])

    @router.get("")
    async def list_tokens(_caller: Admin) -> Response:
        """The tokens, without their secrets, and the revocations that some node may lack."""
        configuration = context.configuration
        tokens = [
            _describe_token(token)
            | {"is_expired": token.is_expired(time.time()), "is_suspended": token.is_suspended}
            for token in sorted(configuration.tokens.values(), key=lambda token: token.name)
        ]
        revocations = [
            _describe_revocation(each)
            for each in configuration.incomplete_revocations
            if each.credential_type == "token"
        ]
        return encode_json_response({"tokens": tokens, "incomplete_revocations": revocations})

    @router.get("/events")
    async def list_token_events(_caller: Admin) -> Response:
        """Who created, revoked and reinstated which token, newest first."""
        events = [
            {
                "type": event.type,
                "time": convert_to_datetime(event.wall_time),
                "user": event.user,
                "token": _describe_token(event.token),
            }
            for event in reversed(context.configuration.token_events)
        ]
        return encode_json_response({"events": events})

    @router.post("", status_code=status.HTTP_201_CREATED, openapi_extra=_TOKEN_BODY.openapi)
    async def create_token(caller: Admin, request: Request) -> Response:
        """Create a token. Only this response contains its secret."""
        body = await _TOKEN_BODY.read_value(request)
        secret, token = generate_token_secret(), _build_token(body, caller)
        (await delivery.get_catalog()).select_installations(Selection(dams=token.dams))
        command = CreateToken(hash_token(secret), token)
        committed = await context.update_configuration(command.apply_to)
        if command.secret_hash not in committed.tokens:
            raise ConflictError(
                f"an earlier copy of this request created token {token.name!r}, and only its "
                "response had the secret; revoke the token and create it again"
            )
        _logger.info("token_created", user=caller.name, name=token.name, role=token.role)
        content = _describe_token(token) | {"token": secret}
        return encode_json_response(content, status.HTTP_201_CREATED)

    @router.delete(
        "/{name}",
        status_code=status.HTTP_204_NO_CONTENT,
        responses={status.HTTP_202_ACCEPTED: {"description": "Some nodes may lack the revocation"}},
    )
    async def revoke_token(caller: Admin, name: str) -> Response:
        """Revoke a token, which also ends its streams and dashboard sessions."""
        command = RevokeToken(name, caller.name, int(time.time()))
        await context.update_configuration(command.apply_to)
        _logger.info("token_revoked", user=caller.name, name=name)
        if revocation := await _wait_for_confirmation(context, name):
            return encode_json_response(_describe_revocation(revocation), status.HTTP_202_ACCEPTED)
        return Response(status_code=status.HTTP_204_NO_CONTENT)

    @router.post("/{name}/reinstatement", status_code=status.HTTP_204_NO_CONTENT)
    async def reinstate_token(caller: Admin, name: str) -> Response:
        """Make a token valid again that a restore or a forced recovery has suspended."""
        command = ReinstateToken(name, caller.name, int(time.time()))
        await context.update_configuration(command.apply_to)
        _logger.info("token_reinstated", user=caller.name, name=name)
        return Response(status_code=status.HTTP_204_NO_CONTENT)

    return router


def _build_token(body: TokenRequest, caller: Token) -> Token:
    expires_at = None if body.expires_at is None else parse_time("expires_at", body.expires_at)
    dams = tuple(sorted(set(body.dams or ())))
    token = Token(body.name, Role(body.role), int(time.time()), caller.name, expires_at, dams)
    if dams and token.role is Role.ADMIN:
        raise InvalidInputError("dams must be omitted for the role admin, which manages all tokens")
    if token.is_expired(token.created_at):
        raise InvalidInputError(f"expires_at must be in the future, got {body.expires_at!r}")
    return token


async def _wait_for_confirmation(context: NodeContext, name: str) -> Revocation | None:
    """Return the token's revocation if it is still incomplete after the coordinator's check."""
    deadline = time.monotonic() + _CONFIRMATION_TIMEOUT_SECONDS
    while True:
        configuration = context.configuration
        revocation = {
            (each.credential_type, each.name): each for each in configuration.incomplete_revocations
        }.get(("token", name))
        is_checked = not revocation or configuration.voters.difference(revocation.unconfirmed_nodes)
        if is_checked or time.monotonic() > deadline:
            return revocation
        await asyncio.sleep(_POLL_SECONDS)


def _describe_token(token: Token) -> dict[str, object]:
    return {
        "name": token.name,
        "role": token.role,
        "created_at": convert_to_datetime(token.created_at),
        "dams": token.dams or None,
        "created_by": token.created_by or None,
        "expires_at": convert_optional_second(token.expires_at),
    }


def _describe_revocation(revocation: Revocation) -> dict[str, object]:
    return {"name": revocation.name, "unconfirmed_nodes": revocation.unconfirmed_nodes}
