import pytest

from tests.client.stub_gateway import StubGateway


@pytest.fixture
def start_gateway(monkeypatch):
    """Return a function that starts a stub gateway with one callback, or with responses of which the last repeats."""
    for variable in ("QLEASE_URL", "QLEASE_TOKEN", "QLEASE_CA_FILE"):
        monkeypatch.delenv(variable, raising=False)
    gateways = []

    def start(*responses, ssl_context=None):
        queue = list(responses)
        respond = queue[0] if callable(queue[0]) else lambda request: queue.pop(0) if len(queue) > 1 else queue[0]
        gateways.append(StubGateway(respond, ssl_context))
        return gateways[-1]

    yield start
    for gateway in gateways:
        gateway.stop()
