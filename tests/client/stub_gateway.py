"""An HTTP server on loopback whose responses a test scripts."""

import json
import threading
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import msgspec

from qlease.model.program import ProgramStatus
from qlease.model.results import OperationResult
from qlease.model.settings import Settings

# Responses besides (status, JSON value): never answer, or close the connection without an answer.
PAUSE = "pause"
DISCONNECT = "disconnect"


@dataclass
class Request:
    method: str
    path: str
    query: dict
    headers: dict
    body: object


@dataclass
class Stream:
    """A chunked response. Unless `ending` is None it ends like PAUSE or DISCONNECT, without the final chunk."""

    data: bytes
    ending: str | None = None


def build_status(**changes):
    values = dict.fromkeys(field.name for field in msgspec.structs.fields(ProgramStatus) if field.required)
    values |= {name: 0 for name in values if name.endswith("_count")}
    values |= {"id": "ab12", "user": "alice", "state": "running", "submitted_at": 100.0, "executions": 1}
    return ProgramStatus(**values | {"estimated_fidelity": 1.0, "shots": 0} | changes)


def build_error(status, code, **fields):
    return status, {"error": {"code": code, "message": f"{code} message", **fields}}


def encode_results(sequences):
    results = [OperationResult(index, 0, index, "h", (0,), (), (0,), 100.0, 0) for index in sequences]
    return msgspec.json.Encoder().encode_lines(results)


class StubGateway:
    """`respond(request)` gives each response, except those of the health and discovery routes."""

    def __init__(self, respond, ssl_context=None):
        self.respond = respond
        self.requests = []
        self.cluster_status = {"urls": []}
        self.user_name = None
        self.testbed = None
        self.is_paused = False
        self.stopped = threading.Event()
        self._server = ThreadingHTTPServer(("127.0.0.1", 0), _Handler)
        self._server.gateway = self
        if ssl_context is not None:
            self._server.socket = ssl_context.wrap_socket(self._server.socket, server_side=True)
        self.url = f"{'https' if ssl_context else 'http'}://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, args=(0.01,), daemon=True).start()

    def stop(self):
        if not self.stopped.is_set():
            self.stopped.set()
            self._server.shutdown()
            self._server.server_close()

    def get_response(self, request):
        if self.stopped.is_set():
            return DISCONNECT
        if request.path in ("/v1/cluster", "/v1/cluster?replicas=false", "/healthz"):
            return PAUSE if self.is_paused else (200, self.cluster_status)
        if request.path == "/v1/testbed" and self.testbed is not None:
            return 200, self.testbed
        if request.path == "/v1/configuration" and self.testbed is not None:
            return 200, {"version": "0", "testbed": self.testbed, "settings": Settings()}
        if request.path == "/v1/me" and self.user_name is not None:
            return 200, {"name": self.user_name}
        self.requests.append(request)
        return PAUSE if self.is_paused else self.respond(request)


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self):
        url = urlsplit(self.path)
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null")
        request = Request(self.command, url.path, dict(parse_qsl(url.query)), dict(self.headers), body)
        response = self.server.gateway.get_response(request)
        if isinstance(response, Stream):
            self.send_response(200)
            self.send_header("Transfer-Encoding", "chunked")
            self.end_headers()
            if response.data:
                self.wfile.write(b"%x\r\n%s\r\n" % (len(response.data), response.data))
            if response.ending is None:
                self.wfile.write(b"0\r\n\r\n")
                return
            response = response.ending
        if response == PAUSE:
            self.server.gateway.stopped.wait()
        if response in (PAUSE, DISCONNECT):
            self.close_connection = True
            return
        content = msgspec.json.encode(response[1])
        self.send_response(response[0])
        self.send_header("Content-Length", str(len(content)))
        self.send_header("Qlease-Gateways", str(self.server.gateway.cluster_status.get("urls")))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = handle_request  # noqa: N815

    def log_message(self, *arguments):
        pass
