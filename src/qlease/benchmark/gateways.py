"""Asynchronous requests that are spread over a cluster's gateways and fail over between them."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from typing import Any, NamedTuple, TypeVar

import aiohttp
import msgspec

from qlease.client.http import protocol
from qlease.client.http.failover import RetriedRequest, RetryBudget
from qlease.model.errors import QleaseError

T = TypeVar("T")

_PROBE_INTERVAL_S = 0.2
# Beyond this many gateways the interval grows, so that a process sends no more probes.
_MAX_PROBED_GATEWAY_COUNT = 10
_PROBE_TIMEOUT_S = 0.5
# Consecutive failed probes before a gateway's requests are abandoned. A busy gateway, or a busy event loop in this
# process, fails one probe; resending its submissions then would only add load.
_ABANDON_FAILURE_COUNT = 4
_ATTEMPT_TIMEOUT_S = 90.0
_RETRY_TIMEOUT_S = 120.0
# Below a gateway's idle timeout. A TLS handshake costs it as much as several requests.
_KEEPALIVE_TIMEOUT_S = 50.0


class Endpoint(msgspec.Struct, frozen=True):
    """How to reach a cluster."""

    urls: list[str]
    token: str
    ca_file: str | None


class Download(NamedTuple):
    byte_count: int
    line_count: int
    headers: Mapping[str, str]


class GatewayGroup:
    """Sends requests round robin to the gateways that answer a health probe.

    A slow answer is no reason to retry, because that would add compilations to an overloaded cluster. Instead, the
    requests in flight at a gateway are abandoned when it has failed several probes in a row.
    """

    def __init__(self, session: aiohttp.ClientSession, urls: list[str]) -> None:
        self.retry_count = 0
        self._session = session
        self._urls = urls
        self._budget = RetryBudget()
        self._healthy_urls = set(urls)
        self._rotations: dict[str, itertools.count[int]] = {}
        self._attempts: dict[str, set[asyncio.Timeout]] = {url: set() for url in urls}

    async def call(
        self,
        method: str,
        path: str,
        token: str,
        response_type: type[T],
        body: object = None,
        idempotency_key: str | None = None,
    ) -> T:
        """Return the decoded response, retrying while the outcome is unknown. `idempotency_key` must be new."""
        request = RetriedRequest(method, path, token, body, idempotency_key, idempotency_key is not None)
        while True:
            url = self._choose_url(method)
            try:
                return msgspec.json.decode(await self._send_request(url, request), type=response_type)
            except (aiohttp.ClientError, TimeoutError) as error:
                has_connected = not isinstance(error, aiohttp.ClientConnectorError)
                request.record_failure(url, str(error) or "no response", may_have_applied=has_connected)
            except QleaseError as error:
                if request.skip_full_gateway(url, error, len(self._urls), self._budget):
                    self.retry_count += 1
                    continue
                request.record_error_response(url, error)
            self.retry_count += 1
            for delay_s in request.iterate_retry_delays_s(len(self._urls), _RETRY_TIMEOUT_S, self._budget):
                await asyncio.sleep(delay_s)

    async def download(self, path: str, token: str) -> Download | None:
        """Read a response without storing or decoding it. Return None if the only attempt fails."""
        url, request = self._choose_url("download") + path, RetriedRequest("GET", path, token, None, None, False)
        byte_count = line_count = 0
        with suppress(aiohttp.ClientError, TimeoutError):
            exchange = self._session.get(url, headers=request.headers, auto_decompress=False)
            async with asyncio.timeout(_ATTEMPT_TIMEOUT_S), exchange as response:
                async for chunk in response.content.iter_any():
                    byte_count, line_count = byte_count + len(chunk), line_count + chunk.count(b"\n")
                if response.ok:
                    return Download(byte_count, line_count, response.headers)
        return None

    async def probe_gateway(self, session: aiohttp.ClientSession, url: str) -> None:
        """Track the health of one gateway until cancelled."""
        failure_count = 0
        while True:
            try:
                async with asyncio.timeout(_PROBE_TIMEOUT_S), session.get(f"{url}/healthz") as response:
                    await response.read()
                self._healthy_urls.add(url)
                failure_count = 0
            except (aiohttp.ClientError, TimeoutError):
                self._healthy_urls.discard(url)
                failure_count += 1
            if failure_count >= _ABANDON_FAILURE_COUNT and self._healthy_urls:
                for attempt in self._attempts[url]:
                    if not attempt.expired():
                        attempt.reschedule(0)
            factor = 1 if failure_count else max(len(self._urls) / _MAX_PROBED_GATEWAY_COUNT, 1)
            await asyncio.sleep(_PROBE_INTERVAL_S * factor)

    def _choose_url(self, method: str) -> str:
        """Each method has its own rotation, so that reads do not unbalance the compilers."""
        urls = [url for url in self._urls if url in self._healthy_urls] or self._urls
        return urls[next(self._rotations.setdefault(method, itertools.count())) % len(urls)]

    async def _send_request(self, url: str, request: RetriedRequest) -> bytes:
        async with asyncio.timeout(_ATTEMPT_TIMEOUT_S) as attempt:
            self._attempts[url].add(attempt)
            try:
                async with self._session.request(
                    request.method, url + request.path, headers=request.headers, data=request.content
                ) as response:
                    body = await response.read()
            finally:
                self._attempts[url].discard(attempt)
        if not response.ok:
            raise protocol.decode_error(response.status, body, response.headers.get("Retry-After"))
        self._budget.record_success()
        return body


@asynccontextmanager
async def open_gateways(endpoint: Endpoint) -> AsyncIterator[GatewayGroup]:
    asyncio.get_running_loop().set_exception_handler(_log_loop_error)
    # Probes have their own connections, so that they never wait for a handshake behind a burst of submissions.
    async with _open_session(endpoint) as session, _open_session(endpoint) as probe_session:
        gateways = GatewayGroup(session, endpoint.urls)
        probes = [asyncio.create_task(gateways.probe_gateway(probe_session, url)) for url in endpoint.urls]
        try:
            yield gateways
        finally:
            await cancel_tasks(probes)


def _log_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """uvloop reports an error if an abandoned TLS connection still has data to read. Its request has been retried."""
    transport = context.get("transport")
    if not (context["message"] == "Fatal error on SSL protocol" and transport is not None and transport.is_closing()):
        loop.default_exception_handler(context)


def _open_session(endpoint: Endpoint) -> aiohttp.ClientSession:
    context = protocol.create_ssl_context(endpoint.urls, endpoint.ca_file)
    connector = aiohttp.TCPConnector(limit=0, ssl=context, keepalive_timeout=_KEEPALIVE_TIMEOUT_S)
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())


async def cancel_tasks(tasks: list[asyncio.Task[None]]) -> None:
    """Cancel `tasks` and wait for them. Raise the first error that one of them ended with."""
    for task in tasks:
        task.cancel()
    for result in await asyncio.gather(*tasks, return_exceptions=True):
        if isinstance(result, Exception):
            raise result
