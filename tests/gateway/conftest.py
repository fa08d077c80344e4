from concurrent.futures import ThreadPoolExecutor

import pytest

from qlease.gateway.routes import stream_routes
from tests.gateway.browser import browser, page  # noqa: F401
from tests.gateway.harness import RunningGateway


@pytest.fixture
def start_gateway(monkeypatch):
    """Return a function that starts a gateway with fake back ends; its keyword arguments override limits."""
    monkeypatch.setattr(stream_routes, "format_results", lambda content: content.lines)
    monkeypatch.setattr(stream_routes, "split_results", lambda content, start: [content])
    monkeypatch.setattr(stream_routes, "format_pairs", lambda content: content.lines)
    gateways = []

    def start(**options):
        gateways.append(RunningGateway(**options))
        return gateways[-1]

    yield start
    for gateway in gateways:
        gateway.stop()


@pytest.fixture
def gateway(start_gateway):
    return start_gateway()


@pytest.fixture
def executor():
    with ThreadPoolExecutor(16) as pool:
        yield pool
