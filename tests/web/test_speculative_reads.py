"""A query runs during the confirmation of the configuration, and is answered only after it."""

import asyncio
from unittest.mock import MagicMock

import httpx
import pytest
from starlette.requests import Request
from starlette.responses import Response

from rokstad.web.auth.authentication import AuthenticationMiddleware


@pytest.mark.parametrize(
    ("outcome", "expected_status", "expected_body", "expected_runs"),
    [
        ("unchanged", 200, b"1:selection", 1),
        ("changed", 200, b"2:selection", 2),
        ("revoked", 401, b"revoked", 1),
        ("unconfirmed", 503, b"cannot confirm", 1),
    ],
)
def test_response_reflects_the_confirmed_configuration(
    outcome, expected_status, expected_body, expected_runs
):
    context, generations = MagicMock(), []
    context.configuration = MagicMock(generation=1, tokens={})
    context.check_history.return_value = None

    async def send_request():
        has_run = asyncio.Event()

        async def answer_query(scope, receive, send):
            generations.append(context.configuration.generation)
            body = await Request(scope, receive).body()
            has_run.set()
            await Response(b"%d:%b" % (generations[-1], body))(scope, receive, send)

        async def confirm_configuration(_timeout_seconds):
            await asyncio.wait_for(has_run.wait(), 30)
            await asyncio.sleep(0.01)
            if outcome in ("changed", "revoked"):
                context.configuration = MagicMock(generation=2, tokens={})
            if outcome == "revoked":
                context.find_valid_token.return_value = None
            return outcome != "unconfirmed"

        context.confirm_configuration = confirm_configuration
        transport = httpx.ASGITransport(AuthenticationMiddleware(answer_query, context))
        async with httpx.AsyncClient(transport=transport, base_url="https://node") as http:
            headers = {"Authorization": "Bearer secret"}
            return await http.post("/api/v1/readings", content=b"selection", headers=headers)

    response = asyncio.run(send_request())
    assert (response.status_code, len(generations)) == (expected_status, expected_runs)
    assert expected_body in response.content
