"""Retries must not multiply an overload, however many gateways a cluster has. The clock is virtual."""

import heapq
import random
from types import SimpleNamespace

import pytest

from qlease.client.http import failover
from qlease.client.http.failover import RetriedRequest, RetryBudget
from qlease.model.errors import OverloadedError, UnavailableError

GATEWAY_COUNT = 65
TIMEOUT_S = 60


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(failover, "time", clock)
    monkeypatch.setattr(failover, "random", random.Random(1))
    return clock


def list_attempt_times_s(clock, error, request_count=1, recovery_s=float("inf")):
    """Each attempt before `recovery_s` fails at once with `error`, or without a connection if that is None."""
    budget, times_s = RetryBudget(), []

    def send_request():
        request = RetriedRequest("GET", "/v1/programs", "token", None, None, False)
        while clock.now_s < recovery_s:
            times_s.append(clock.now_s)
            if error:
                request.record_error_response("url", error)
            else:
                request.record_failure("url", "cannot connect", may_have_applied=False)
            try:
                yield from request.iterate_retry_delays_s(GATEWAY_COUNT, TIMEOUT_S, budget)
            except UnavailableError:
                return
        budget.record_success()

    timers = [(0.0, index, send_request()) for index in range(request_count)]
    while timers:
        clock.now_s, index, request = heapq.heappop(timers)
        if (delay_s := next(request, None)) is not None:
            heapq.heappush(timers, (clock.now_s + delay_s, index, request))
    return times_s


def test_every_gateway_is_tried_at_once_while_none_accepts_a_connection(clock):
    assert list_attempt_times_s(clock, None).count(0) == GATEWAY_COUNT


@pytest.mark.parametrize(("error_type", "prompt_count"), [(UnavailableError, 3), (OverloadedError, 1)])
def test_retry_after_an_error_response_waits_for_retry_after(clock, error_type, prompt_count):
    times_s = list_attempt_times_s(clock, error_type("message", 1.0))
    assert times_s.count(0) == prompt_count and 1 < times_s[prompt_count] < 1.5
    assert len(times_s) < 35 and times_s[-1] == pytest.approx(TIMEOUT_S)


def test_requests_of_one_client_share_a_budget_of_retries(clock):
    times_s = list_attempt_times_s(clock, UnavailableError("message", 1.0), request_count=200, recovery_s=20)
    assert 200 < len(times_s) <= 200 + 100 + 20 * 10
    assert clock.now_s < 40
