"""Bearer tokens and roles. A path needs a token unless it is listed as public."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Annotated

from fastapi import Depends, HTTPException, Request, status
from fastapi.responses import JSONResponse, RedirectResponse, Response
from starlette.datastructures import MutableHeaders
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from rokstad.configuration.model import Role, Token, hash_token
from rokstad.context.node_context import NodeContext
from rokstad.delivery.schemas import GENERATION_HEADER
from rokstad.delivery.serving.calls import discard_tasks
from rokstad.errors import UnavailableError
from rokstad.web.auth.session_cookies import SessionCookies, SessionId
from rokstad.web.auth.sign_outs import SignOuts

SIGN_IN_PATH = "/sign-in"
SIGN_OUT_PATH = "/sign-out"
PUBLIC_PATHS = frozenset({"/healthz", "/readyz", SIGN_IN_PATH, SIGN_OUT_PATH})
# The methods that change nothing.
READ_METHODS = ("GET", "HEAD")

# A page of another origin cannot send this header without a CORS preflight, which fails.
_CSRF_HEADER = "X-Requested-With"
# How long a request waits for a majority of the nodes to confirm the configuration.
_CONFIRMATION_TIMEOUT_SECONDS = 6.0
# The same for a request that is answered without that confirmation too.
_OPTIONAL_CONFIRMATION_SECONDS = 1.0
# The routes under /api/ that need no majority of the nodes. They describe an outage, list the links
# that they lack, or are only delayed by an old configuration.
_MINORITY_PATHS = frozenset(
    f"/api/v1/{name}"
    for name in (
        *("cluster", "links", "session", "stream"),
        *("alarms", "alarms/acknowledgements", "alarms/shelves"),
    )
)
# The routes that change nothing and ask other nodes, so that they run during the confirmation.
_SPECULATIVE_PATHS = frozenset({"/api/v1/readings", "/api/v1/latest"})


class AuthenticationMiddleware:
    """Confirms the configuration, and refuses an invalid token before the body is read."""

    def __init__(self, app: ASGIApp, context: NodeContext) -> None:
        self._app = app
        self._context = context
        self._sign_outs = SignOuts(context)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] == "lifespan" or scope["path"] in PUBLIC_PATHS:
            if scope.get("method") == "POST":  # The token of a sign-in can be new.
                await self._context.confirm_configuration(_OPTIONAL_CONFIRMATION_SECONDS)
            await self._app(scope, receive, send)
            return
        request = Request(scope)
        secret, _ = _get_credentials(request)
        request.state.token_hash = hash_token(secret)
        if scope["path"] in _SPECULATIVE_PATHS and self._context.find_valid_token(secret):
            await self._answer_speculatively(request, receive, send)
        elif await self._confirm_configuration(request, has_secret=bool(secret)):
            await self._answer_request(scope, receive, send)
        else:
            await _build_unconfirmed_response(self._context)(scope, receive, send)

    async def _answer_speculatively(self, request: Request, receive: Receive, send: Send) -> None:
        """Withhold the response until the confirmation. If that finds a change, begin again."""
        scope, configuration = request.scope, self._context.configuration
        messages, is_released = deque[Message](), asyncio.Event()

        async def receive_and_record() -> Message:
            messages.append(await receive())
            return messages[-1]

        async def receive_again() -> Message:
            return messages.popleft() if messages else await receive()

        async def send_when_released(message: Message) -> None:
            await is_released.wait()
            await send(message)

        request.state.is_configuration_confirmed = True
        attempt = asyncio.create_task(
            self._answer_request(dict(scope), receive_and_record, send_when_released)
        )
        try:
            is_confirmed = await self._confirm_configuration(request, has_secret=True)
            is_unchanged = self._context.configuration is configuration
            if is_confirmed and is_unchanged and request.state.is_configuration_confirmed:
                is_released.set()
                return await attempt
        finally:
            discard_tasks([attempt])
        await asyncio.wait([attempt])
        if is_confirmed:
            await self._answer_request(scope, receive_again, send)
        else:
            await _build_unconfirmed_response(self._context)(scope, receive_again, send)

    async def _answer_request(self, scope: Scope, receive: Receive, send: Send) -> None:
        request = Request(scope)
        secret, session_id = _get_credentials(request)
        request.state.token = self._context.find_valid_token(secret)

        def is_signed_out() -> bool:
            return bool(session_id and self._sign_outs.is_signed_out(session_id))

        if request.state.token is None or is_signed_out():
            await _build_refusal(request, self._context)(scope, receive, send)
            return

        async def send_while_valid(message: Message) -> None:
            if message["type"] == "http.response.start":
                generation = self._context.configuration.generation
                MutableHeaders(scope=message)[GENERATION_HEADER] = str(generation)
            if message.get("more_body") and self._context.find_valid_token(secret) is None:
                raise UnavailableError("the token expired or was revoked during the response")
            if message.get("more_body") and is_signed_out():
                raise UnavailableError("the session was signed out during the response")
            await send(message)

        await self._app(scope, receive, send_while_valid)

    async def _confirm_configuration(self, request: Request, *, has_secret: bool) -> bool:
        """A node that was paused or cut off has missed changes, and cannot tell that by itself."""
        context, path, state = self._context, request.scope["path"], request.state
        has_partial = request.query_params.get("partial", "").lower() in ("true", "1")
        is_partial = has_partial and request.method in READ_METHODS
        needs_majority = path.startswith("/api/") and path not in _MINORITY_PATHS and not is_partial
        is_confirmed = state.is_configuration_confirmed = await context.confirm_configuration(
            _CONFIRMATION_TIMEOUT_SECONDS if needs_majority else _OPTIONAL_CONFIRMATION_SECONDS
        )
        if needs_majority:
            return is_confirmed
        # An unknown token may be newer than this node's copy.
        if not is_confirmed and has_secret and state.token_hash not in context.configuration.tokens:
            return False
        # An old disk can hold a token that has been revoked since.
        return context.is_configuration_current


def _get_credentials(request: Request) -> tuple[str, SessionId | None]:
    """Return the secret of the token, and the id of a browser's session."""
    scheme, _, secret = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() == "bearer":
        return secret.strip(), None
    if request.method in READ_METHODS or _CSRF_HEADER in request.headers:
        return SessionCookies.read_cookies(request.cookies).decrypt_session()
    return "", None


def _build_unconfirmed_response(context: NodeContext) -> Response:
    body = {"detail": "the node cannot confirm its configuration with a majority of nodes"}
    # There may be no node that can answer `status`.
    if problem := context.check_history():
        body["detail"] += f": it {problem}"
    # With Refresh, a browser that asked for a page loads it again.
    headers = {"Retry-After": "1", "Refresh": "3"}
    return JSONResponse(body, status.HTTP_503_SERVICE_UNAVAILABLE, headers)


def _build_refusal(request: Request, context: NodeContext) -> Response:
    is_page = not request.scope["path"].startswith("/api/")
    if is_page and "text/html" in request.headers.get("Accept", ""):
        return RedirectResponse(SIGN_IN_PATH, status.HTTP_303_SEE_OTHER)
    detail = "the token is missing, unknown, expired or revoked; send 'Authorization: Bearer TOKEN'"
    token = context.configuration.tokens.get(request.state.token_hash)
    if token and token.is_suspended:
        detail = (
            "the token is suspended, since the cluster was restored or recovered; an administrator "
            f"can run `rokstad token reinstate {token.name}`"
        )
    return JSONResponse(
        {"detail": detail},
        status.HTTP_401_UNAUTHORIZED,
        headers={"WWW-Authenticate": "Bearer"},
    )


def _require_role(role: Role) -> Callable[[Request], Awaitable[Token]]:
    async def get_token(request: Request) -> Token:
        token: Token = request.state.token
        if not token.role.includes_role(role):
            raise HTTPException(
                status.HTTP_403_FORBIDDEN,
                f"the request needs the role {role}, and token {token.name!r} has {token.role}",
            )
        return token

    return get_token


Viewer = Annotated[Token, Depends(_require_role(Role.VIEWER))]
Recorder = Annotated[Token, Depends(_require_role(Role.RECORDER))]
Operator = Annotated[Token, Depends(_require_role(Role.OPERATOR))]
Admin = Annotated[Token, Depends(_require_role(Role.ADMIN))]
