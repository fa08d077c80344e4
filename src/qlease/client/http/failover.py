"""The retry rules of an HTTP request, without I/O. The synchronous client and the load generator both follow them.

An attempt fails in one of three ways. Without a connection, nothing was applied. After a timeout, a broken connection
or a 503, the outcome is unknown. A 429 promises that this attempt was not applied, so it is the request's answer only
if no earlier attempt has an unknown outcome. Nor does a refusal of the token, a conflict without an idempotency key,
or a submission's refusal with `is_state_dependent` speak for such an attempt, which a proxy can deliver at any later
time. Only a submission or an estimate can be refused for overload; any other request may concern a program that was
accepted, so its 429 is retried like an outage.

A refusal for full compilers concerns one gateway, so a request that has no earlier attempt tries the next ones first.
An attempt without a response moves to the next gateway at once. An error response shows that the cluster has worked on
the attempt, so retries after it wait and draw on the client's `RetryBudget`. See journal/client-failover.md.
"""

import math
import random
import threading
import time
from collections.abc import Iterator

import msgspec

from qlease.model.errors import (
    AuthenticationError,
    ConflictError,
    OverloadedError,
    PermissionDeniedError,
    QleaseError,
    UnavailableError,
)
from qlease.model.program import FIRST_ATTEMPT_HEADER

_INITIAL_BACKOFF_S = 0.025
_MAX_BACKOFF_S = 1.0
_MAX_OVERLOAD_BACKOFF_S = 10.0
_COMPILED_PATHS = ("/v1/programs", "/v1/batches", "/v1/estimates")
# Consecutive gateways are on different coordinators, of which a cluster has at most this many.
_MAX_COORDINATOR_COUNT = 7
# The gateways of two coordinators may be cut off, so this many responses with status 503 are retried without a wait.
_PROMPT_RETRY_COUNT = 2
_MAX_ERROR_BACKOFF_S = 2.0
_BUDGET_CAPACITY = 100.0
_BUDGET_PER_SECOND = 10.0
_BUDGET_PER_SUCCESS = 0.2


class RetryBudget:
    """A token bucket for the retries of all requests of one client. Time and successful requests refill it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._credit, self._updated_at = _BUDGET_CAPACITY, time.monotonic()

    def record_success(self) -> None:
        with self._lock:
            self._credit += _BUDGET_PER_SUCCESS

    def acquire_retry(self) -> bool:
        """Return whether the caller may retry now."""
        with self._lock:
            now = time.monotonic()
            credit = min(self._credit + (now - self._updated_at) * _BUDGET_PER_SECOND, _BUDGET_CAPACITY)
            self._credit, self._updated_at = credit - (credit >= 1), now
            return credit >= 1


class AdmissionBackoff:
    """The retries of one submission after refusals for overload. They end after `timeout_s` or at `stop_event`."""

    def __init__(self, timeout_s: float, stop_event: threading.Event | None = None) -> None:
        self._deadline = time.monotonic() + timeout_s
        self._stop_event = stop_event or threading.Event()
        self._refusal_count = 0

    def wait_for_retry(self, error: OverloadedError, min_deadline: float = -math.inf) -> bool:
        """Wait until the next attempt is due, or return False if there is none. `min_deadline` is monotonic time."""
        remaining_s = max(self._deadline, min_deadline) - time.monotonic()
        backoff_s = compute_backoff_s(self._refusal_count, 0.1, _MAX_OVERLOAD_BACKOFF_S)
        self._refusal_count += 1
        return remaining_s > 0 and not self._stop_event.wait(min((error.retry_after_s or 0.0) + backoff_s, remaining_s))


class RetriedRequest:
    """The headers and the body of a request's next attempt, and what its failed attempts imply.

    `is_new_key` declares that no earlier request has used `idempotency_key`.
    """

    def __init__(
        self, method: str, path: str, token: str, body: object, idempotency_key: str | None, is_new_key: bool
    ) -> None:
        self.method = method
        self.path = path
        self.is_compiled = method == "POST" and path in _COMPILED_PATHS
        self.content = None if body is None else msgspec.json.encode(body)
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}
        if self.content:
            self.headers["Content-Type"] = "application/json"
        if idempotency_key is not None:
            self.headers["Idempotency-Key"] = idempotency_key
        if is_new_key:
            self.headers[FIRST_ATTEMPT_HEADER] = "true"
        self.may_have_applied = False
        self._failure_count = self._error_response_count = 0
        self._is_first_request = is_new_key or idempotency_key is None
        self._full_gateway_urls: set[str] = set()
        self._last_failure = ""
        # The last attempt's error response, if it had one.
        self._last_error: QleaseError | None = None
        self._started_at = self._attempted_at = time.monotonic()

    @property
    def elapsed_s(self) -> float:
        return time.monotonic() - self._started_at

    def restart_timeout(self) -> None:
        self._started_at = self._attempted_at = time.monotonic()

    def record_failure(self, url: str, reason: str, *, may_have_applied: bool) -> None:
        self.headers.pop(FIRST_ATTEMPT_HEADER, None)
        self.may_have_applied |= may_have_applied
        self._failure_count += 1
        self._last_error = None
        self._last_failure = f"last at {url}: {reason}"

    def record_error_response(self, url: str, error: QleaseError) -> None:
        """Raise `error` if it is the request's answer."""
        if self.may_have_applied and self.method != "GET" and self._is_specific_to_attempt(error):
            raise UnavailableError(f"{error.message}; an earlier attempt may have taken effect, or still may")
        is_unknown = isinstance(error, UnavailableError)
        is_overload = isinstance(error, OverloadedError)
        if not (is_unknown or (is_overload and (self.may_have_applied or not self.is_compiled))):
            raise error
        self.record_failure(url, error.message, may_have_applied=is_unknown)
        self._error_response_count += 1
        self._last_error = error

    def skip_full_gateway(self, url: str, error: QleaseError, gateway_count: int, budget: RetryBudget) -> bool:
        """Return whether to repeat at another gateway, at once and unchanged, the attempt that `url` has refused."""
        if not (isinstance(error, OverloadedError) and error.resource == "compiler"):
            return False
        if self.may_have_applied or not self._is_first_request or url in self._full_gateway_urls:
            return False
        self._full_gateway_urls.add(url)
        return len(self._full_gateway_urls) < min(gateway_count, 1 + _PROMPT_RETRY_COUNT) and budget.acquire_retry()

    def _is_specific_to_attempt(self, error: QleaseError) -> bool:
        has_key = "Idempotency-Key" in self.headers
        if error.is_state_dependent:
            # Overload is retried instead.
            return has_key and not isinstance(error, OverloadedError)
        is_unkeyed_conflict = isinstance(error, ConflictError) and not has_key
        return is_unkeyed_conflict or isinstance(error, AuthenticationError | PermissionDeniedError)

    def iterate_retry_delays_s(self, gateway_count: int, timeout_s: float, budget: RetryBudget) -> Iterator[float]:
        """Yield the waits before the next attempt. After `timeout_s`, raise once each coordinator was tried."""
        if self.elapsed_s >= timeout_s and self._failure_count >= min(gateway_count, _MAX_COORDINATOR_COUNT):
            raise UnavailableError(
                f"{self.method} {self.path} failed {self._failure_count} times, {self._last_failure}"
            )
        yield max(min(self._compute_delay_s(gateway_count), timeout_s - self.elapsed_s), 0.0)
        while self._last_error and not budget.acquire_retry() and (remaining_s := timeout_s - self.elapsed_s) > 0:
            yield min(compute_backoff_s(0, _MAX_BACKOFF_S, _MAX_BACKOFF_S), remaining_s)
        self._attempted_at = time.monotonic()

    def _compute_delay_s(self, gateway_count: int) -> float:
        error, round_count = self._last_error, self._failure_count // gateway_count
        if error is None or (isinstance(error, UnavailableError) and self._error_response_count <= _PROMPT_RETRY_COUNT):
            return compute_backoff_s(round_count, _INITIAL_BACKOFF_S, _MAX_BACKOFF_S) if round_count else 0.0
        backoff_s = compute_backoff_s(self._error_response_count, _INITIAL_BACKOFF_S, _MAX_ERROR_BACKOFF_S)
        # A 503 that a gateway sends after its own timeout has already spaced the attempts.
        spent_s = time.monotonic() - self._attempted_at if isinstance(error, UnavailableError) else 0.0
        return (error.retry_after_s or 0.0) + backoff_s - spent_s


def compute_backoff_s(retry_count: int, initial_s: float, limit_s: float) -> float:
    """Return an exponential delay with jitter, so that clients which failed together do not retry together."""
    return min(initial_s * 2.0 ** min(retry_count, 30), limit_s) * random.uniform(0.5, 1.0)
