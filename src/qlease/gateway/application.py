"""Assembles the HTTP application: routes, authentication, error responses and security headers."""

import functools
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import ExitStack

from aiohttp import hdrs, web

from qlease.gateway.context import Call, Gateway, Handler, convert_uncommitted_refusal
from qlease.gateway.middleware.connection import HttpConnection
from qlease.gateway.middleware.headers import answer_preflight
from qlease.gateway.middleware.responses import build_error_response
from qlease.gateway.routes import (
    batch_routes,
    cluster_routes,
    dashboard_routes,
    pair_routes,
    program_routes,
    storage_routes,
    stream_routes,
    testbed_routes,
    user_routes,
)
from qlease.gateway.routes.downloads import send_large_response
from qlease.gateway.routes.public_routes import PublicRoutes
from qlease.model.errors import InvalidInputError, NotFoundError, QleaseError

logger = logging.getLogger(__name__)

RequestHandler = Callable[[web.Request], Awaitable[web.StreamResponse]]

GATEWAY_KEY = web.AppKey("gateway", Gateway)

# The status that the metrics record for a request whose client disconnected, as in nginx.
CLIENT_CLOSED_REQUEST = 499

# The routes that need a token.
ROUTES = [
    *program_routes.ROUTES,
    *batch_routes.ROUTES,
    *stream_routes.ROUTES,
    *pair_routes.ROUTES,
    *user_routes.ROUTES,
    *testbed_routes.ROUTES,
    *cluster_routes.ROUTES,
    *dashboard_routes.ROUTES,
    *storage_routes.ROUTES,
]


def build_application(gateway: Gateway) -> web.Application:
    application = web.Application(middlewares=[_handle_request])
    application[GATEWAY_KEY] = gateway
    application.add_routes(PublicRoutes(gateway).list_routes())
    for method, path, handler in ROUTES:
        application.router.add_route(method, path, _require_token(gateway, handler))
    application.on_response_prepare.append(lambda request, response: gateway.headers.add_headers(request, response))
    return application


def _require_token(gateway: Gateway, handler: Handler) -> RequestHandler:
    @functools.wraps(handler)
    async def handle_call(request: web.Request) -> web.StreamResponse:
        connection = request.protocol
        assert isinstance(connection, HttpConnection)
        identity = await gateway.authenticator.authenticate_request(request)
        connection.record_request(identity.user.name)
        with convert_uncommitted_refusal(request):
            gateway.rate_limiter.count_request(identity.user.name)
            if request.method != "GET":
                gateway.buffers.check_user(identity.user.name)
        with ExitStack() as resources:
            response = await handler(call := Call(gateway, request, identity, resources, connection.history))
            if response.prepared:
                return response
            # A read may have waited for the end of a partition in which its token was revoked.
            if request.method == "GET":
                await call.revalidate()
            return await send_large_response(call, response)

    return handle_call


@web.middleware
async def _handle_request(request: web.Request, handler: RequestHandler) -> web.StreamResponse:
    if (preflight_response := answer_preflight(request)) is not None:
        return preflight_response
    started_at = time.perf_counter()
    try:
        response = await handler(request)
    except Exception as error:
        response = _convert_exception(request, error)
        _drop_tracebacks(error)
    handler_name = "unmatched" if request.match_info.http_exception else request.match_info.handler.__name__
    request.app[GATEWAY_KEY].metrics.record_request(handler_name, response.status, time.perf_counter() - started_at)
    return response


def _convert_exception(request: web.Request, error: Exception) -> web.Response:
    if isinstance(error, QleaseError):
        return build_error_response(error)
    if isinstance(error, web.HTTPException):
        return _convert_http_exception(request, error)
    if isinstance(error, ConnectionError):
        return web.Response(status=CLIENT_CLOSED_REQUEST)
    logger.error("%s %s failed", request.method, request.path, exc_info=error)
    return build_error_response(QleaseError("internal error; the gateway's log has the details"))


def _drop_tracebacks(error: BaseException | None) -> None:
    """Free the frames of a failed request, which hold its body.

    A frame that refers to the failed task closes a reference cycle, and a busy gateway rarely collects those.
    """
    while error is not None:
        error.__traceback__, error = None, error.__cause__ or error.__context__


def _convert_http_exception(request: web.Request, error: web.HTTPException) -> web.Response:
    if isinstance(error, web.HTTPNotFound):
        return build_error_response(NotFoundError(f"path {request.path!r} does not exist"))
    if isinstance(error, web.HTTPMethodNotAllowed):
        allowed = ", ".join(sorted(error.allowed_methods))
        message = f"path {request.path!r} allows {allowed}, not {request.method}"
        response = build_error_response(InvalidInputError(message), error.status)
        response.headers[hdrs.ALLOW] = allowed
        return response
    return build_error_response(InvalidInputError(error.reason), error.status)
