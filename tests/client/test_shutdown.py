"""A request that is in flight when its node stops."""

import asyncio

import httpx
from fastapi import FastAPI

from rokstad.web.api.app import CancellationMiddleware


def test_cancelled_request_gets_a_retryable_error():
    app = FastAPI()
    app.add_middleware(CancellationMiddleware)

    @app.get("/")
    async def wait_until_cancelled():
        asyncio.current_task().cancel()
        await asyncio.Event().wait()

    async def send_request():
        async with httpx.AsyncClient(transport=httpx.ASGITransport(app)) as client:
            return await client.get("https://localhost/")

    response = asyncio.run(send_request())
    assert (response.status_code, response.json()) == (503, {"detail": "the node is stopping"})
