"""An edge collector's own HTTPS API, which needs no node."""

import contextlib
import secrets
import socket
from collections.abc import Awaitable, Callable, Iterator

import msgspec
import uvicorn
from starlette.applications import Starlette
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route

from rokstad.edge.clock_voter import EdgeClockVoter
from rokstad.edge.edge_file import EdgeFile
from rokstad.edge.host import EdgeHost
from rokstad.edge.views import create_link_view, iterate_latest_readings
from rokstad.net.credentials import Credentials

_MAX_CONNECTION_COUNT = 100


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """The process handles them."""
        yield


def create_app(settings: EdgeFile, host: EdgeHost, voter: EdgeClockVoter) -> Starlette:
    def get_latest(request: Request) -> object:
        sensor_ids, links = map(set, map(request.query_params.getlist, ("sensor", "link")))
        readings = [
            each
            for each in iterate_latest_readings(host)
            if (not sensor_ids or each.sensor_id in sensor_ids)
            and (not links or each.link in links)
        ]
        return {"readings": readings}

    def get_status(_request: Request) -> object:
        status = host.get_status(next(iter(host.links)))
        return {
            "name": settings.name,
            "has_time_reference": voter.can_vote,
            "used_share": status.used_share,
            "catch_up_seconds": status.catch_up_seconds,
            "links": [create_link_view(host, link) for link in host.links],
        }

    def require_token(get_body: Callable[[Request], object]) -> Callable[..., Awaitable[Response]]:
        async def answer_request(request: Request) -> Response:
            actual, expected = request.headers.get("Authorization", ""), f"Bearer {settings.token}"
            if secrets.compare_digest(actual.encode(), expected.encode()):
                return _create_response(get_body(request))
            response = _create_response({"detail": "the token of edge.toml is required"}, 401)
            response.headers["WWW-Authenticate"] = "Bearer"
            return response

        return answer_request

    routes = {"/api/v1/latest": get_latest, "/api/v1/edge": get_status}
    return Starlette(routes=[Route(path, require_token(each)) for path, each in routes.items()])


async def serve_api(app: Starlette, credentials: Credentials, address: tuple[str, int]) -> None:
    """Serve until cancelled."""
    config = uvicorn.Config(
        app,
        lifespan="off",
        log_config=None,
        access_log=False,
        server_header=False,
        limit_concurrency=_MAX_CONNECTION_COUNT,
    )
    config.load()
    config.ssl = credentials.create_api_context()
    family = socket.AF_INET6 if ":" in address[0] else socket.AF_INET
    with socket.create_server(address, family=family) as listener:
        await _Server(config).serve([listener])


def _create_response(body: object, status_code: int = 200) -> Response:
    return Response(msgspec.json.encode(body), status_code, media_type="application/json")
