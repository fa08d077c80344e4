"""`TransportPool` with transports that only record their use."""

import httpx
import pytest

from qlease.client.http import pool as pool_module
from qlease.client.http.pool import TransportPool


class RecordingTransport(httpx.BaseTransport):
    def __init__(self, transports):
        self.index, self.is_closed = len(transports), False
        transports.append(self)

    def handle_request(self, request):
        if request.url.path == "/fail":
            raise httpx.ConnectError("refused")
        return httpx.Response(200, stream=httpx.ByteStream(b"%d" % self.index))

    def close(self):
        self.is_closed = True


def test_open_stream_keeps_its_transport_and_idle_ones_expire(monkeypatch):
    transports = []
    pool = TransportPool(lambda: RecordingTransport(transports))
    with httpx.Client(transport=pool, base_url="http://gateway") as client:
        with client.stream("GET", "/"):
            assert client.get("/").text == "1"
            with pytest.raises(httpx.ConnectError):
                client.get("/fail")
            assert client.get("/").text == "1"
        monkeypatch.setattr(pool_module, "_MAX_IDLE_S", -1)
        assert client.get("/").text == "0"
        assert [transport.is_closed for transport in transports] == [False, True]
    assert transports[0].is_closed
