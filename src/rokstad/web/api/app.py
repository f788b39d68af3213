"""Assembly of the FastAPI application."""

import asyncio
from collections.abc import Sequence

from fastapi import APIRouter, Depends, FastAPI, Request, status
from fastapi.exceptions import RequestValidationError
from fastapi.responses import JSONResponse
from fastapi.security import HTTPBearer
from starlette.middleware.body_limit import RequestBodyLimitMiddleware
from starlette.requests import ClientDisconnect
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from rokstad.context.forwarded_requests import InvalidTokenError, require_valid_token
from rokstad.context.node_context import NodeContext
from rokstad.delivery.serving.service import DeliveryService
from rokstad.errors import ConflictError, InvalidFieldError, InvalidInputError, UnavailableError
from rokstad.web.api.admission import Admission
from rokstad.web.api.annotations import create_annotation_router
from rokstad.web.api.changes import guard_changes
from rokstad.web.api.entries import create_entry_router
from rokstad.web.api.extremes import create_extremes_router
from rokstad.web.api.formulas import create_formula_router
from rokstad.web.api.limits import MAX_BODY_BYTES
from rokstad.web.api.overview import create_overview_router, create_probe_router
from rokstad.web.api.parameters import refuse_unknown_parameters
from rokstad.web.api.readings import create_readings_router
from rokstad.web.api.register import AbandonBacklogs, create_register_router
from rokstad.web.api.request_shape import RequestShapeMiddleware
from rokstad.web.auth.authentication import AuthenticationMiddleware
from rokstad.web.auth.dam_scope import OutOfScopeError, refuse_undeclared_route


class CancellationMiddleware:
    """Answers a request that the node's shutdown cancels with 503. Uvicorn would send 500."""

    def __init__(self, app: ASGIApp) -> None:
        self._app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        has_responded = False

        async def send_message(message: Message) -> None:
            nonlocal has_responded
            has_responded = True
            await send(message)

        try:
            await self._app(scope, receive, send_message)
        except asyncio.CancelledError:
            if has_responded:
                raise
            error = UnavailableError("the node is stopping")
            response = await _report_unavailability(Request(scope), error)
            await response(scope, receive, send)


def create_app(
    context: NodeContext,
    delivery: DeliveryService,
    routers: Sequence[APIRouter],
    abandon: AbandonBacklogs,
) -> FastAPI:
    """Return the application, with `routers` behind the same authentication and limits."""
    # The interactive documentation pages would load scripts from the internet.
    app = FastAPI(
        title="Rokstad",
        version="1",
        docs_url=None,
        redoc_url=None,
        dependencies=[
            Depends(refuse_undeclared_route),
            Depends(refuse_unknown_parameters),
            Depends(guard_changes, scope="function"),
        ],
    )
    app.state.context = context
    app.state.get_catalog = delivery.get_catalog
    app.add_middleware(RequestShapeMiddleware)
    app.add_middleware(RequestBodyLimitMiddleware, max_body_size=MAX_BODY_BYTES)
    app.add_middleware(AuthenticationMiddleware, context=context)
    app.add_middleware(CancellationMiddleware)
    app.exception_handler(InvalidInputError)(_report_refusal)
    app.exception_handler(ClientDisconnect)(_report_incomplete_body)
    app.exception_handler(RequestValidationError)(_report_invalid_parameter)
    app.exception_handler(UnavailableError)(_report_unavailability)
    admission = Admission(delivery)
    app.include_router(create_probe_router(context))
    for router in (
        create_readings_router(delivery, admission),
        create_overview_router(context, delivery, admission),
        create_extremes_router(context, delivery, admission),
        create_register_router(context, delivery, admission, abandon),
        create_formula_router(context, delivery, admission),
        create_annotation_router(delivery, admission),
        create_entry_router(context, delivery),
        *routers,
    ):
        # The dependency only declares the scheme in the OpenAPI document.
        app.include_router(router, dependencies=[Depends(HTTPBearer(auto_error=False))])
    return app


async def _report_invalid_input(_request: Request, error: InvalidInputError) -> JSONResponse:
    field = {"field": error.field} if isinstance(error, InvalidFieldError) else {}
    is_conflict = isinstance(error, ConflictError)
    status_code = status.HTTP_409_CONFLICT if is_conflict else status.HTTP_400_BAD_REQUEST
    return JSONResponse({"detail": str(error)} | field, status_code)


async def _report_refusal(request: Request, error: InvalidInputError) -> JSONResponse:
    """Report a route's refusal, which can depend on the configuration."""
    try:
        # An owner's refusal of the token loses its type in the transport.
        require_valid_token(request.app.state.context, request.state.token_hash)
    except InvalidTokenError as token_error:
        headers = {"WWW-Authenticate": "Bearer"}
        return JSONResponse({"detail": str(token_error)}, status.HTTP_401_UNAUTHORIZED, headers)
    if not request.state.is_configuration_confirmed:
        # A refusal would end the client's retries, although another node may accept the request.
        message = f"{error}, according to a node that cannot confirm its configuration"
        return await _report_unavailability(request, UnavailableError(message))
    if isinstance(error, OutOfScopeError):
        return JSONResponse({"detail": str(error)}, status.HTTP_403_FORBIDDEN)
    return await _report_invalid_input(request, error)


async def _report_incomplete_body(request: Request, _error: ClientDisconnect) -> JSONResponse:
    return await _report_invalid_input(request, InvalidInputError("the body is incomplete"))


async def _report_invalid_parameter(
    request: Request, error: RequestValidationError
) -> JSONResponse:
    problem = error.errors()[0]
    name = ".".join(map(str, problem["loc"][1:] or problem["loc"]))
    message = f"{name[:80]}: {problem['msg']}, got {repr(problem.get('input'))[:80]}"
    if isinstance(problem.get("input"), bytes):
        message = "the body must be a JSON object, sent with 'Content-Type: application/json'"
    return await _report_invalid_input(request, InvalidInputError(message))


async def _report_unavailability(_request: Request, error: UnavailableError) -> JSONResponse:
    return JSONResponse(
        {"detail": str(error)}, status.HTTP_503_SERVICE_UNAVAILABLE, headers={"Retry-After": "1"}
    )
