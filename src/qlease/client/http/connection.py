"""HTTP requests that fail over between gateways."""

import ssl
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

import httpx
import msgspec

from qlease.client.http import protocol
from qlease.client.http.failover import AdmissionBackoff, RetriedRequest, RetryBudget
from qlease.client.http.proxies import ProxyTransport
from qlease.model.errors import AuthenticationError, NotFoundError, OverloadedError, QleaseError, UnavailableError
from qlease.model.program import GATEWAYS_HEADER

T = TypeVar("T")

_CONNECT_TIMEOUT_S = 2.0
_DEFAULT_RETRY_TIMEOUT_S = 60.0
# A gateway compiles for up to 120 s.
_MAX_ATTEMPT_TIMEOUT_S = 150.0
# The doubling attempts up to one of the maximum duration fit in this time.
_COMPILATION_RETRY_TIMEOUT_S = 360.0
# Compilation precedes the response, so a request's timeout grows with its body.
_BODY_BYTES_PER_SECOND = 200_000


class _AdvertisedUrls(msgspec.Struct):
    urls: list[str] = []


class Connection:
    """Sends each request to the gateway that answered last, and to the next one when its outcome is unknown.

    A paused gateway accepts connections and never answers, so an attempt times out after `attempt_timeout_s`. The
    timeout doubles each time, so that a slow cluster still gets to answer. Instances are thread-safe.
    """

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        ca_file: str | Path | None,
        attempt_timeout_s: float,
        retry_timeout_s: float | None,
        first_contact_timeout_s: float,
    ) -> None:
        self.urls = self._given_urls = list(urls)
        self._token = token
        self._attempt_timeout_s = attempt_timeout_s
        self._retry_timeout_s = _DEFAULT_RETRY_TIMEOUT_S if retry_timeout_s is None else retry_timeout_s
        self._compilation_timeout_s = _COMPILATION_RETRY_TIMEOUT_S if retry_timeout_s is None else retry_timeout_s
        self._first_contact_timeout_s = min(first_contact_timeout_s, self._retry_timeout_s)
        self._gateway_index = 0
        self._has_connected = False
        self._budget = RetryBudget()
        self._gateways_digest: str | None = None
        # The idempotency keys of submissions that ended with an attempt which may still be delivered.
        self._unresolved_keys: set[str | None] = set()
        self._http = httpx.Client(
            transport=ProxyTransport(protocol.create_ssl_context(urls, ca_file)),
            trust_env=False,
        )

    def close(self) -> None:
        self._http.close()

    def call(
        self,
        method: str,
        path: str,
        response_type: type[T],
        *,
        body: object = None,
        query: Mapping[str, Any] | None = None,
        idempotency_key: str | None = None,
        is_new_key: bool = False,
        wait_s: float = 0.0,
        admission: AdmissionBackoff | None = None,
    ) -> T:
        """Return the decoded response. `wait_s` is how long the request lets the gateway hold it."""
        response = self.send(
            method,
            path,
            body=body,
            query=query,
            idempotency_key=idempotency_key,
            is_new_key=is_new_key,
            wait_s=wait_s,
            admission=admission,
        )
        try:
            return msgspec.json.decode(response.content, type=response_type)
        except msgspec.DecodeError as error:
            raise QleaseError(f"unexpected response from {response.url}: {error}") from error

    def send(
        self,
        method: str,
        path: str,
        *,
        body: object = None,
        query: Mapping[str, Any] | None = None,
        idempotency_key: str | None = None,
        is_new_key: bool = False,
        wait_s: float = 0.0,
        is_stream: bool = False,
        is_deletion: bool = False,
        admission: AdmissionBackoff | None = None,
        gateway_offset: int = 0,
    ) -> httpx.Response:
        """Return the first successful response. With `is_stream` its body is unread, and the caller closes it.

        With `is_deletion`, a 404 counts as success after an attempt whose outcome is unknown. After such an attempt,
        `admission` paces the retries of a 429, which do not count toward `retry_timeout_s`.
        The first attempt goes to the gateway that is `gateway_offset` positions after the preferred one.
        """
        retried = RetriedRequest(method, path, self._token, body, idempotency_key, is_new_key)
        retried.may_have_applied = retried.is_compiled and idempotency_key in self._unresolved_keys
        parameters = {name: value for name, value in (query or {}).items() if value is not None}
        try:
            return self._send_attempts(retried, parameters, wait_s, is_stream, is_deletion, admission, gateway_offset)
        except BaseException as error:
            if idempotency_key and (retried.may_have_applied or not isinstance(error, QleaseError)):
                self._unresolved_keys.add(idempotency_key)
            raise

    def _send_attempts(
        self,
        retried: RetriedRequest,
        parameters: Mapping[str, Any],
        wait_s: float,
        is_stream: bool,
        is_deletion: bool,
        admission: AdmissionBackoff | None,
        gateway_offset: int,
    ) -> httpx.Response:
        method, path = retried.method, retried.path
        timeout_s = first_timeout_s = self._attempt_timeout_s + len(retried.content or b"") / _BODY_BYTES_PER_SECOND
        retry_deadline, limit_s = time.monotonic() + self._retry_timeout_s, self._retry_timeout_s
        while True:
            url, gateway_offset = self.urls[(self._gateway_index + gateway_offset) % len(self.urls)], 0
            attempt_timeout_s = max(first_timeout_s, min(timeout_s, limit_s - retried.elapsed_s)) + wait_s
            timeout = httpx.Timeout(attempt_timeout_s, connect=_CONNECT_TIMEOUT_S)
            request = self._http.build_request(
                method, url + path, content=retried.content, params=parameters, headers=retried.headers, timeout=timeout
            )
            try:
                return self._send_once(url, request, is_stream)
            except (httpx.ConnectError, httpx.ConnectTimeout) as error:
                _raise_if_untrusted(url, error)
                retried.record_failure(url, f"cannot connect: {error}", may_have_applied=False)
            except httpx.TimeoutException:
                retried.record_failure(url, f"no response within {attempt_timeout_s:.3g} s", may_have_applied=True)
                timeout_s = min(2 * timeout_s, _MAX_ATTEMPT_TIMEOUT_S)
                if self._may_be_compiling(url, retried):
                    limit_s = self._compilation_timeout_s
            except httpx.TransportError as error:
                # A TLS listener closes a plaintext connection without a response.
                may_need_tls = url.startswith("http:") and not self._has_connected
                hint = " If the cluster uses TLS, the URL must start with https://" if may_need_tls else ""
                retried.record_failure(url, f"{error}{hint}", may_have_applied=True)
            except QleaseError as error:
                if is_deletion and retried.may_have_applied and isinstance(error, NotFoundError):
                    return httpx.Response(httpx.codes.NO_CONTENT, request=request)
                if retried.skip_full_gateway(url, error, len(self.urls), self._budget):
                    self.skip_gateway(url)
                    continue
                retried.record_error_response(url, error)
                limit_s = self._retry_timeout_s
                if admission is not None and isinstance(error, OverloadedError):
                    if not admission.wait_for_retry(error, retry_deadline):
                        raise UnavailableError(
                            f"{error.message}; the outcome of an earlier attempt is unknown"
                        ) from None
                    retried.restart_timeout()
                    self.skip_gateway(url)
                    continue
            self.skip_gateway(url)
            has_contact = self._has_connected or retried.may_have_applied
            timeout_limit_s = limit_s if has_contact else self._first_contact_timeout_s
            for delay_s in retried.iterate_retry_delays_s(len(self.urls), timeout_limit_s, self._budget):
                time.sleep(delay_s)

    def _may_be_compiling(self, url: str, retried: RetriedRequest) -> bool:
        """Return whether a request that has used up `retry_timeout_s` is held by a gateway that still runs."""
        if not (retried.is_compiled and self._retry_timeout_s <= retried.elapsed_s < self._compilation_timeout_s):
            return False
        try:
            return self._http.get(f"{url}/healthz", timeout=_CONNECT_TIMEOUT_S).is_success
        except httpx.HTTPError:
            return False

    def skip_gateway(self, url: str) -> None:
        """Prefer the next gateway, unless `url` no longer belongs to the preferred one."""
        preferred = self.urls[self._gateway_index % len(self.urls)]
        if f"{url}/".startswith(f"{preferred}/"):
            self._gateway_index = (self._gateway_index + 1) % len(self.urls)

    def _send_once(self, url: str, request: httpx.Request, is_stream: bool) -> httpx.Response:
        response = self._http.send(request, stream=is_stream)
        self._has_connected = True
        if response.is_success:
            self._budget.record_success()
            self._discover_gateways(url, response.headers.get(GATEWAYS_HEADER, ""))
            return response
        error = protocol.decode_error(response.status_code, response.read(), response.headers.get("Retry-After"))
        if isinstance(error, AuthenticationError) and not self._token:
            raise AuthenticationError(
                f"no token: set {protocol.TOKEN_VARIABLE} to the output of `qlease user create`, "
                "or to the content of admin.token in the cluster's data directory"
            )
        raise error

    def _discover_gateways(self, url: str, digest: str) -> None:
        """Learn the cluster's gateways when they have changed. After a failure the next successful request tries."""
        if digest == self._gateways_digest:
            return
        try:
            status_url, headers = f"{url}/v1/cluster?replicas=false", {"Authorization": f"Bearer {self._token}"}
            response = self._http.get(status_url, headers=headers, timeout=_CONNECT_TIMEOUT_S).raise_for_status()
            advertised = msgspec.json.decode(response.content, type=_AdvertisedUrls).urls
        except (httpx.HTTPError, msgspec.DecodeError):
            return
        # A given URL that is not advertised may be that of a dead host, so it is tried last.
        preferred, peers = self.urls[self._gateway_index % len(self.urls)], protocol.select_peer_urls(url, advertised)
        given_peers = [item for item in self._given_urls if item in peers]
        self.urls = list(dict.fromkeys([preferred, *given_peers, *peers, *self._given_urls]))
        self._gateway_index, self._gateways_digest = 0, digest


def _raise_if_untrusted(url: str, error: BaseException | None) -> None:
    while error is not None:
        if isinstance(error, ssl.SSLCertVerificationError):
            raise QleaseError(
                f"the certificate of {url} is not trusted ({error.verify_message}); "
                f"pass the cluster's CA file or set {protocol.CA_FILE_VARIABLE}"
            ) from error
        error = error.__cause__ or error.__context__
