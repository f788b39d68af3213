"""The routes of the dashboard. Only signing in and out needs no token."""

import base64
import hashlib
import html
import importlib.util
from pathlib import Path
from string import Template
from typing import Annotated
from urllib.parse import parse_qsl, quote

import httpx
import msgspec
from fastapi import APIRouter, HTTPException, Query, Request, Response, status
from fastapi.responses import FileResponse, HTMLResponse, RedirectResponse

from rokstad.configuration.model import Token
from rokstad.context.node_context import NodeContext
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import convert_optional_second
from rokstad.web.api.responses import encode_json_response
from rokstad.web.auth.authentication import SIGN_IN_PATH, SIGN_OUT_PATH, Viewer
from rokstad.web.auth.dam_scope import NO_DAM_DATA, CallerScope
from rokstad.web.auth.session_cookies import SessionCookies, delete_session_cookies
from rokstad.web.auth.sign_outs import SignOuts
from rokstad.web.dashboard.login_transfer import SessionTickets, Ticket
from rokstad.web.dashboard.lookup import (
    DEFAULT_MATCH_COUNT,
    MAX_MATCH_COUNT,
    find_neighbours,
    search_inventory,
)

_DIRECTORY = Path(__file__).parent
_PLOTLY_FILE = "plotly.min.js"
# The form of a login transfer has the view, with the entries of an open dialog.
_MAX_FORM_BYTES = 100_000
# The script that is part of the page, so that it runs even if no other file can be loaded.
_LOADER = (_DIRECTORY / "static" / "loader.js").read_text(encoding="utf-8")
_HOST_PROBES = (_DIRECTORY / "static" / "host-probes.js").read_text(encoding="utf-8")
# The sign-out page has no session with which to load a file.
_SUBMIT_SCRIPT = f"{_HOST_PROBES}continueSignOut(document.forms[0]);"


def _create_headers(inline_script: str = "") -> dict[str, str]:
    """Return the headers of a page. One with an `inline_script` may probe and post to nodes."""
    # Plotly sets inline styles, and renders a downloaded image from a blob.
    policy = (
        "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data: blob:; "
        "base-uri 'none'; frame-ancestors 'none'; form-action 'self'"
    )
    if inline_script:
        digest = base64.b64encode(hashlib.sha256(inline_script.encode()).digest()).decode()
        # The policy is fixed when the page loads, and nodes can be added later.
        node = "https://*:*"
        policy += (
            f" {node}{SIGN_IN_PATH} {node}{SIGN_OUT_PATH}; script-src 'self' 'sha256-{digest}'; "
            f"connect-src 'self' {node}/readyz {node}/healthz {node}{SIGN_OUT_PATH}"
        )
    return {"Content-Security-Policy": policy, "Cache-Control": "no-cache"}


_HEADERS = _create_headers()


def create_page_router(context: NodeContext) -> APIRouter:
    """Return the routes of the sign-in page and the static files."""
    router = APIRouter(include_in_schema=False)
    files, tickets = _list_static_files(), _create_tickets(context)
    sign_outs = SignOuts(context)
    sign_outs.resume_commit()
    sign_in_page = Template((_DIRECTORY / "sign-in.html").read_text(encoding="utf-8"))
    index_page = Template((_DIRECTORY / "index.html").read_text(encoding="utf-8"))
    sign_out_page = Template((_DIRECTORY / "sign-out.html").read_text(encoding="utf-8"))

    def render_sign_in(
        error: str, status_code: int, heading: str = "Rokstad", action: str = ""
    ) -> Response:
        page = sign_in_page.substitute(error=error, heading=heading, action=action)
        return HTMLResponse(page, status_code, _HEADERS)

    def verify_ticket(origin: str | None, form: dict[str, str]) -> Ticket | None:
        """Return the ticket of `form`, if `origin` is its issuer or a node of the cluster."""
        if (ticket := tickets.redeem_ticket(form.get("ticket", ""))) is None:
            return None
        # Like a browser, httpx converts the host to lower case and omits the default port.
        urls = [httpx.URL(url) for url in (ticket.node_url, *_list_node_urls(context))]
        # A node's certificate is also valid for these hosts.
        urls += [url.copy_with(host=host) for url in urls for host in ("localhost", "127.0.0.1")]
        return ticket if origin in set(map(str, urls)) else None

    @router.get(SIGN_IN_PATH)
    async def get_sign_in_page() -> Response:
        return render_sign_in("", status.HTTP_200_OK)

    def accept_login_transfer(origin: str | None, form: dict[str, str]) -> Response:
        # A redirect would count as a cross-site request, and so would not carry the cookies.
        route = quote(form.get("route", ""), safe="/%?=&+")
        headers = {"Refresh": f"0; url=/#{route}"}
        response = HTMLResponse("Switching to this node…", headers=_HEADERS | headers)
        ticket = verify_ticket(origin, form)
        cookies = SessionCookies(ticket.cookie if ticket else "", form.get("key", ""))
        if context.find_valid_token(cookies.decrypt_secret()):
            cookies.set_cookies(response)
        return response

    @router.post(SIGN_IN_PATH)
    async def sign_in(request: Request) -> Response:
        form = await _read_form(request)
        if "ticket" in form:
            return accept_login_transfer(request.headers.get("Origin"), form)
        # Another site could otherwise sign the user in under someone else's name.
        if request.headers.get("Sec-Fetch-Site", "none") not in ("same-origin", "none"):
            return render_sign_in("Sign in from this page.", status.HTTP_403_FORBIDDEN)
        secret = form.get("token", "").strip()
        if context.find_valid_token(secret) is None:
            return render_sign_in(
                "The token is unknown, expired or revoked.", status.HTTP_401_UNAUTHORIZED
            )
        response = RedirectResponse("/", status.HTTP_303_SEE_OTHER)
        session_id = sign_outs.create_session_id(request, secret)
        SessionCookies.encrypt_secret(secret, session_id).set_cookies(response)
        return response

    @router.post(SIGN_OUT_PATH)
    async def sign_out(request: Request) -> Response:
        """Only a navigation can delete a host's cookies, so the tab visits each host in turn."""
        form = await _read_form(request)
        if (ticket := verify_ticket(request.headers.get("Origin"), form)) is None:
            error = "This host and others may still be signed in. Sign out in its dashboard."
            return render_sign_in(error, status.HTTP_403_FORBIDDEN, action=SIGN_IN_PATH)
        if ticket.session_id:
            await sign_outs.record_sign_out(ticket.session_id)
        remaining_urls = form.get("remaining_urls", "")
        browser_time, return_url = form.get("time", ""), form.get("return_url", "")
        response = render_sign_in("", status.HTTP_200_OK, "Signed out", SIGN_IN_PATH)
        if remaining_urls or return_url:
            page = sign_out_page.substitute(
                ticket=tickets.issue_ticket("", ticket.session_id),
                time=html.escape(browser_time),
                remaining_urls=html.escape(remaining_urls),
                return_url=html.escape(return_url),
                script=_SUBMIT_SCRIPT,
            )
            response = HTMLResponse(page, headers=_create_headers(_SUBMIT_SCRIPT))
        delete_session_cookies(response, quote(browser_time))
        return response

    @router.get("/", dependencies=[NO_DAM_DATA])
    async def get_index_page(caller: Viewer, request: Request) -> Response:
        """The page has all that it needs to move to another node, even if no request succeeds."""
        other_nodes = [
            {"name": name, "url": node.api_url, "is_reachable": name in context.live_nodes}
            for name, node in context.configuration.nodes.items()
            if name != context.name
        ]
        page = index_page.substitute(
            loader=_LOADER,
            session=_encode_attribute(_describe_session(caller, request, tickets)),
            nodes=_encode_attribute(other_nodes),
        )
        headers = _create_headers(_LOADER) | {"Cache-Control": "no-store"}
        return HTMLResponse(page, headers=headers)

    @router.get("/dashboard/{name:path}", dependencies=[NO_DAM_DATA])
    async def get_static_file(name: str) -> Response:
        if name not in files:
            raise HTTPException(status.HTTP_404_NOT_FOUND)
        headers = {"Cache-Control": "private, max-age=86400"} if name == _PLOTLY_FILE else _HEADERS
        return FileResponse(files[name], headers=headers)

    return router


def create_lookup_router(context: NodeContext, delivery: DeliveryService) -> APIRouter:
    """Return the API routes that only the dashboard needs."""
    router = APIRouter(prefix="/api/v1", tags=["dashboard"])
    tickets = _create_tickets(context)

    @router.get("/session", dependencies=[NO_DAM_DATA])
    async def get_session(caller: Viewer, request: Request) -> dict[str, object]:
        """The caller's token without its secret, and a ticket that moves a browser's session."""
        return _describe_session(caller, request, tickets)

    @router.get("/search")
    async def search_text(
        scope: CallerScope,
        text: Annotated[str, Query(min_length=1, max_length=200)],
        limit: Annotated[int, Query(ge=1, le=MAX_MATCH_COUNT)] = DEFAULT_MATCH_COUNT,
        sensors_only: bool = False,
    ) -> Response:
        """The first `limit` dams, links and sensors that match every word of `text`."""
        catalog = await delivery.get_catalog()
        result = await delivery.query_workers.run_function(
            lambda: search_inventory(
                catalog.links, text, limit, sensors_only=sensors_only, dams=scope.dams
            )
        )
        return encode_json_response(result)

    @router.get("/neighbours")
    async def get_neighbours(sensor: str, scope: CallerScope) -> dict[str, list[str]]:
        """The ids of the four nearest sensors of the same dam, kind and unit."""
        catalog = await delivery.get_catalog()
        origin = catalog.select_installations(scope.restrict_selection(Selection((sensor,))))[-1]
        nearest = await delivery.query_workers.run_function(find_neighbours, catalog.links, origin)
        return {"neighbours": [neighbour.sensor_id for neighbour in nearest]}

    return router


def _create_tickets(context: NodeContext) -> SessionTickets:
    return SessionTickets(context.radio_key, context.configuration.nodes[context.name].api_url)


async def _read_form(request: Request) -> dict[str, str]:
    return dict(parse_qsl((await request.body())[:_MAX_FORM_BYTES].decode("latin-1")))


def _describe_session(
    caller: Token, request: Request, tickets: SessionTickets
) -> dict[str, object]:
    cookies = SessionCookies.read_cookies(request.cookies)
    return {
        "name": caller.name,
        "role": caller.role,
        "dams": caller.dams or None,
        "expires_at": convert_optional_second(caller.expires_at),
        "ticket": tickets.issue_ticket(cookies.encrypted_token, cookies.decrypt_session()[1]),
    }


def _encode_attribute(value: object) -> str:
    return html.escape(msgspec.json.encode(value).decode())


def _list_node_urls(context: NodeContext) -> list[str]:
    return [node.api_url for node in context.configuration.nodes.values()]


def _list_static_files() -> dict[str, Path]:
    static_directory = _DIRECTORY / "static"
    files = {
        path.relative_to(static_directory).as_posix(): path
        for path in static_directory.rglob("*.*")
    }
    # Located without importing plotly, which a node does not otherwise need.
    plotly = importlib.util.find_spec("plotly")
    assert plotly is not None and plotly.origin is not None
    return files | {_PLOTLY_FILE: Path(plotly.origin).parent / "package_data" / _PLOTLY_FILE}
