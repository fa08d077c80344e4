"""Runs a gateway with fake back ends on a loopback port, in a thread."""

import asyncio
import socket
import ssl
import threading
import time
from concurrent.futures import Future

import httpx
import uvloop

from qlease.gateway.context import Gateway
from qlease.gateway.options import GatewayLimits, GatewayOptions
from qlease.gateway.server import serve_http
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.protocol.layout import Layout
from tests.gateway.fakes import FakeCluster, FakePool

TIMEOUT_S = 30
PROGRAM_ID = "a" * 24
PROGRAM_PATH = f"/v1/programs/{PROGRAM_ID}"
ADVERTISED_URLS = ("http://127.0.0.1:1", "http://127.0.0.1:2")


class RunningGateway:
    """`admin`, `alice`, `bob` and `anonymous` are HTTP clients."""

    def __init__(self, testbed=BUILT_IN_TESTBEDS["small"], process_count=2, urls=ADVERTISED_URLS, **limits):
        layout = Layout(testbed, (0,) * testbed.processor_count, (0,) * len(testbed.links), 3, shard_count=2)
        self.cluster = FakeCluster(layout)
        options = GatewayOptions(
            node_name="gateway-0-c0",
            port=0,
            compiler_process_count=process_count,
            urls=urls,
            probe_client=self.cluster,
            limits=GatewayLimits(**limits),
        )
        self.pool = FakePool()
        self.state = Gateway(layout, self.cluster, self.pool, options)
        started = Future()
        self._thread = threading.Thread(target=uvloop.run, args=(self._serve(started),), daemon=True)
        self._thread.start()
        self.port = started.result(TIMEOUT_S)
        self.url = f"http://127.0.0.1:{self.port}"
        self._clients = []
        self.admin, self.alice, self.bob = (self.create_client(f"{name}-token") for name in ("admin", "alice", "bob"))
        self.anonymous = self.create_client(None)

    def create_client(self, token):
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        # An empty context saves loading the system's certificates.
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        client = httpx.Client(base_url=self.url, headers=headers, timeout=TIMEOUT_S, trust_env=False, verify=context)
        self._clients.append(client)
        return client

    def send_raw(self, data):
        """Return a socket on which `data` was sent."""
        connection = socket.create_connection(("127.0.0.1", self.port), TIMEOUT_S)
        self._clients.append(connection)
        connection.sendall(data.encode("latin-1"))
        return connection

    def call_in_loop(self, callback):
        self._loop.call_soon_threadsafe(callback)

    def stop(self):
        for client in self._clients:
            client.close()
        self.call_in_loop(self._stopping.set)
        self._thread.join(TIMEOUT_S)

    async def _serve(self, started):
        self._loop, self._stopping = asyncio.get_running_loop(), asyncio.Event()
        async with serve_http(self.state) as port:
            await self.state.start_compilers()
            started.set_result(port)
            await self._stopping.wait()


def format_request(method, path, *headers, version="1.1"):
    """Return the head of a request by alice."""
    lines = [f"{method} {path} HTTP/{version}", "Host: localhost", "Authorization: Bearer alice-token", *headers]
    return "\r\n".join([*lines, "", ""])


def wait_until(predicate):
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        assert time.monotonic() < deadline, f"the condition did not hold within {TIMEOUT_S} s"
        time.sleep(0.005)


def assert_error(response, status, code, text=""):
    error = response.json()["error"]
    assert (response.status_code, error["code"]) == (status, code), error
    assert text in error["message"]
