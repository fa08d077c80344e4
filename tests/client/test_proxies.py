"""Proxy variables. Every proxy is a server of the test on loopback, so the gateway's name is never resolved."""

import os
import socket
import socketserver
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import qlease
from qlease.client.http.proxies import find_proxy
from tests.client.stub_gateway import build_status

REMOTE_URL = "http://gateway.invalid:8000"


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)


def copy_stream(source, destination):
    with suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


class SocksHandler(socketserver.BaseRequestHandler):
    """Connects every SOCKS 5 request to `server.gateway_port`, and records the host that it names."""

    def handle(self):
        self.request.recv(64)
        self.request.sendall(b"\x05\x00")
        self.server.hosts.append(self.request.recv(512)[5:-2].decode())
        self.request.sendall(b"\x05\x00\x00\x01" + bytes(6))
        with (
            socket.create_connection(("127.0.0.1", self.server.gateway_port)) as upstream,
            ThreadPoolExecutor() as pool,
        ):
            pool.submit(copy_stream, upstream, self.request)
            copy_stream(self.request, upstream)


class GarbageHandler(socketserver.BaseRequestHandler):
    def handle(self):
        self.request.recv(64)
        self.request.sendall(b"HTTP/1.1 400 Bad Request\r\n\r\n")


@pytest.fixture
def start_proxy(monkeypatch):
    servers = []

    def start(handler, scheme="socks5"):
        server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler)
        server.daemon_threads, server.hosts = True, []
        servers.append(server)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        monkeypatch.setenv("ALL_PROXY", f"{scheme}://user:password@127.0.0.1:{server.server_address[1]}")
        return server

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.mark.parametrize("scheme", ["socks5", "socks5h", "socks"])
def test_request_goes_through_a_socks_proxy(start_gateway, start_proxy, monkeypatch, scheme):
    proxy = start_proxy(SocksHandler)
    proxy.gateway_port = int(start_gateway((200, build_status())).url.rpartition(":")[2])
    monkeypatch.setenv("ALL_PROXY", f"{scheme}://127.0.0.1:{proxy.server_address[1]}")
    monkeypatch.setenv("NO_PROXY", "fd00::/8,10.0.0.0/8")
    with qlease.Client(REMOTE_URL, "secret") as client:
        assert client.get_job("ab12").id == "ab12"
    assert set(proxy.hosts) == {"gateway.invalid"}


def test_request_goes_through_an_http_proxy(start_gateway, monkeypatch):
    proxy = start_gateway((200, build_status()))
    monkeypatch.setenv("HTTP_PROXY", proxy.url.removeprefix("http://"))
    with qlease.Client(REMOTE_URL, "secret") as client:
        client.get_job("ab12")
    assert proxy.requests[0].headers["Host"] == "gateway.invalid:8000"


def test_stalled_socks_handshake_times_out(start_proxy):
    class StalledHandler(socketserver.StreamRequestHandler):
        timeout = 30

        def handle(self):
            self.rfile.read()

    start_proxy(StalledHandler)
    client = qlease.Client(REMOTE_URL, "secret", attempt_timeout_s=0.2, first_contact_timeout_s=0)
    with client, pytest.raises(qlease.UnavailableError, match="handshake timed out"):
        client.get_job("ab12")


def test_failing_proxy_is_named_without_its_password(start_proxy):
    start_proxy(GarbageHandler)
    client = qlease.Client(REMOTE_URL, "secret", first_contact_timeout_s=0)
    with client, pytest.raises(qlease.UnavailableError, match=r"through proxy socks5://127\.0\.0\.1") as caught:
        client.get_job("ab12")
    assert "password" not in caught.value.message


@pytest.mark.parametrize(
    ("url", "no_proxy", "is_direct"),
    [
        ("http://[fd00::5]:1", "fd00::/8", True),
        ("http://[fe00::5]:1", "fd00::/8", False),
        ("http://[fd00::5]:1", "example.invalid, [fd00::5]", True),
        ("http://192.0.2.7:1", "192.0.2.0/24", True),
        ("http://192.0.2.7:1", "192.0.2.128/25,,<local>", False),
        ("https://a.lab.invalid:1", ".lab.invalid", True),
        ("https://a.lab.invalid:1", "other.invalid,*", True),
        ("https://collab.invalid:1", "lab.invalid", False),
        ("http://localhost:1", "", True),
    ],
)
def test_no_proxy_takes_names_and_networks(monkeypatch, url, no_proxy, is_direct):
    monkeypatch.setenv("ALL_PROXY", "socks5://127.0.0.1:1080")
    monkeypatch.setenv("NO_PROXY", no_proxy)
    assert (find_proxy(url) is None) == is_direct


@pytest.mark.parametrize("address", ["socks4://127.0.0.1:1080", "http://127.0.0.1:port"])
def test_unusable_proxy_is_refused_only_where_it_applies(monkeypatch, address):
    monkeypatch.setenv("ALL_PROXY", address)
    with pytest.raises(qlease.InvalidInputError, match="ALL_PROXY"):
        find_proxy(REMOTE_URL)
    monkeypatch.setenv("NO_PROXY", "gateway.invalid")
    assert find_proxy(REMOTE_URL) is None
