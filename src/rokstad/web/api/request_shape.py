"""Limits on the structure of every request, which bound the cost of parsing and validating it.

A size limit does not: 4 MiB hold 400,000 unknown keys, each of which becomes a validation error.
"""

import json
import re
from contextlib import suppress

from fastapi import HTTPException, Request, status
from fastapi.responses import JSONResponse
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from rokstad.delivery.entry_views import BATCH_PATH
from rokstad.web.api.limits import (
    MAX_BODY_VALUES,
    MAX_FIELD_COUNT,
    MAX_HEADER_BYTES,
    MAX_PARAMETER_COUNT,
)

# The closing quote is optional, so that an unterminated string is scanned only once.
_JSON_STRING_PATTERN = re.compile(r'"(?:[^"\\]++|\\.)*+"?', re.DOTALL)


class RequestShapeMiddleware:
    """Answers 400 to a request with too many header bytes, parameters, keys or values."""

    def __init__(self, app: ASGIApp) -> None:
        self._app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        chunks: list[bytes] = []

        async def receive_validated() -> Message:
            message = await receive()
            if message["type"] == "http.request":
                chunks.append(message.get("body", b""))
                if not message.get("more_body"):
                    _validate_body(b"".join(chunks))
                    chunks.clear()
            return message

        if detail := _describe_exceeded_limit(scope):
            await JSONResponse({"detail": detail}, status.HTTP_400_BAD_REQUEST)(
                scope, receive, send
            )
        elif scope["path"] == BATCH_PATH:  # Its body is binary.
            await self._app(scope, receive, send)
        else:
            await self._app(scope, receive_validated, send)


def _describe_exceeded_limit(scope: Scope) -> str | None:
    # The parser applies its limit only to headers that are still incomplete after a read.
    lines = (b"%b: %b\r\n" % (name, value) for name, value in scope["headers"])
    size = sum(map(len, (scope["raw_path"], scope["query_string"], *lines)))
    if size > MAX_HEADER_BYTES:
        return f"the URL and headers must have at most {MAX_HEADER_BYTES} bytes, got {size}"
    if (name_count := len(Request(scope).query_params)) > MAX_PARAMETER_COUNT:
        return f"a request has at most {MAX_PARAMETER_COUNT} parameters, got {name_count}"
    return None


def _validate_body(body: bytes) -> None:
    """Raise status 400 if `body` exceeds a limit. The route reports any other fault."""
    text = body.decode(json.detect_encoding(body), "replace")
    # A value has at most two strings: its key and itself.
    structure, string_count = _JSON_STRING_PATTERN.subn("", text, 2 * MAX_BODY_VALUES + 1)
    if max(string_count / 2, sum(map(structure.count, ",[{"))) > MAX_BODY_VALUES:
        raise HTTPException(
            status.HTTP_400_BAD_REQUEST, f"the body must have at most {MAX_BODY_VALUES} values"
        )
    with suppress(ValueError, RecursionError):
        json.loads(text, object_pairs_hook=_validate_keys, parse_int=len)


def _validate_keys(members: list[tuple[str, object]]) -> None:
    if len(members) > MAX_FIELD_COUNT:
        raise HTTPException(
            status.HTTP_400_BAD_REQUEST,
            f"an object in the body must have at most {MAX_FIELD_COUNT} keys, got {len(members)}",
        )
