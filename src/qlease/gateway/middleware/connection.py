"""The HTTP connection protocol: aiohttp's, with a write timeout and JSON for errors below the router."""

import asyncio
import logging

from aiohttp import web

from qlease.gateway.middleware.connection_table import ConnectionTable
from qlease.gateway.middleware.responses import build_error_response
from qlease.gateway.middleware.stalls import StallMonitor
from qlease.gateway.options import GatewayLimits
from qlease.gateway.submission.refusals import ConnectionHistory
from qlease.model.errors import InvalidInputError

logger = logging.getLogger(__name__)


class HttpConnection(web.RequestHandler):
    """One client connection. It is aborted once its send buffer has stayed full for `write_timeout_s`.

    `table` is shared by one listener, and chooses the connection to close beyond `max_connections`.
    """

    def __init__(
        self, server: web.Server, limits: GatewayLimits, table: ConnectionTable["HttpConnection"], stalls: StallMonitor
    ) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            keepalive_timeout=limits.idle_timeout_s,
            access_log=None,  # type: ignore[arg-type]
            # `bodies.read_body` decompresses, so a refused body is never inflated.
            auto_decompress=False,
        )
        self.history = ConnectionHistory(stalls.get_earliest_arrival())
        self._stalls = stalls
        self._table = table
        self._write_timeout_s = limits.write_timeout_s
        self._write_timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        if (evicted := self._table.add_connection(self)) is not None and evicted.transport is not None:
            evicted.transport.abort()

    def record_request(self, user: str) -> None:
        self._table.record_request(self, user)

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        self.history.idle_since = self._stalls.get_earliest_arrival()
        if isinstance(resp, web.HTTPExpectationFailed):
            # aiohttp raises this before any middleware runs.
            resp = build_error_response(InvalidInputError("the Expect header allows only 100-continue"), resp.status)
        result = await super().finish_response(request, resp, start_time)
        if isinstance(resp, web.Response):
            # aiohttp keeps the last response of an idle connection.
            resp.body = None
        return result

    def pause_writing(self) -> None:
        super().pause_writing()
        if self.transport is not None:
            self._write_timer = asyncio.get_running_loop().call_later(self._write_timeout_s, self.transport.abort)

    def resume_writing(self) -> None:
        self._cancel_write_timer()
        super().resume_writing()

    def connection_lost(self, exc: BaseException | None) -> None:
        self._table.remove_connection(self)
        self._cancel_write_timer()
        super().connection_lost(exc)

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        if status != 400:
            return super().handle_error(request, status, exc, message)
        # The parser's message quotes the offending header line, which may hold a token, so it is not logged.
        logger.debug("malformed HTTP request from %s: %s", request.remote, type(exc).__name__)
        response = build_error_response(InvalidInputError(f"malformed HTTP request ({type(exc).__name__})"))
        response.force_close()
        return response

    def _cancel_write_timer(self) -> None:
        if self._write_timer is not None:
            self._write_timer.cancel()
            self._write_timer = None
