"""One user cannot take a gateway's memory, its connections or its path to the catalog."""

import asyncio
import gc
import http.client
import socket

import pytest
from aiohttp import web

from qlease.gateway.backend import MAX_USER_READ_COUNT
from qlease.gateway.middleware.connection_table import ConnectionTable
from qlease.gateway.options import MIB
from qlease.model.errors import NotFoundError
from qlease.protocol.catalog_api import GetRetention, GetTestbed, UpdateUser
from qlease.protocol.ledger_api import GetStorageUsage, RevokeCredentials
from tests.gateway.harness import assert_error, format_request, wait_until


def read_response(connection):
    (response := http.client.HTTPResponse(connection)).begin()
    response.read()
    return response.status


def test_unread_listing_counts_toward_its_users_buffered_bytes(start_gateway):
    gateway = start_gateway(max_buffered_bytes_per_user=48 * MIB)
    gateway.cluster.add_program("a" * 24, name="x" * 32 * MIB)
    connection = gateway.send_raw(format_request("GET", "/v1/programs"))
    assert connection.recv(12, socket.MSG_PEEK | socket.MSG_WAITALL) == b"HTTP/1.1 200"
    assert_error(gateway.alice.get("/v1/programs"), 429, "overloaded", "buffered bytes")
    assert len(gateway.admin.get("/v1/programs").json()["programs"][0]["name"]) == 32 * MIB
    assert read_response(connection) == 200
    wait_until(lambda: gateway.state.buffers.total == 0)


def test_unread_response_to_a_cancellation_counts_toward_its_users_buffered_bytes(start_gateway):
    gateway, path = start_gateway(max_buffered_bytes_per_user=16 * MIB), f"/v1/programs/{'a' * 24}/cancel"
    gateway.cluster.add_program("a" * 24, name="x" * 32 * MIB)
    connection = gateway.send_raw(format_request("POST", path))
    assert connection.recv(12, socket.MSG_PEEK | socket.MSG_WAITALL) == b"HTTP/1.1 200"
    assert gateway.state.buffers.total > 16 * MIB
    assert_error(gateway.alice.post(path), 429, "overloaded", "buffered bytes")
    assert read_response(connection) == 200
    wait_until(lambda: gateway.state.buffers.total == 0)


def test_idle_connection_does_not_keep_the_body_of_its_last_response(gateway):
    gateway.cluster.add_program("a" * 24, name="retained-name", state="completed")
    connection = gateway.send_raw(format_request("POST", f"/v1/programs/{'a' * 24}/cancel"))
    assert read_response(connection) == 200
    responses = [item for item in gc.get_objects() if type(item) is web.Response]
    wait_until(lambda: not any(isinstance(r.body, bytes) and b"retained-name" in r.body for r in responses))


def test_new_connection_replaces_the_oldest_of_the_user_who_fills_the_table(start_gateway):
    gateway, connections = start_gateway(max_connections=4), []
    for _ in range(4):
        connections.append(gateway.send_raw(format_request("GET", "/v1/me")))
        assert read_response(connections[-1]) == 200
    assert gateway.bob.get("/v1/me").is_success
    assert connections[0].recv(1) == b""
    connections[1].sendall(format_request("GET", "/v1/me").encode())
    assert read_response(connections[1]) == 200


def test_full_table_evicts_only_from_the_largest_owner_beyond_its_share():
    table = ConnectionTable(16)
    for index in range(16):
        assert table.add_connection(index) is None
        table.record_request(index, "alice" if index >= 13 else f"user-{index}")
    table.record_request(13, "alice")
    assert [table.add_connection(16), table.add_connection(17)] == [14, 17]
    table.remove_connection(17)
    table.remove_connection(0)
    assert table.add_connection(18) is None


@pytest.mark.parametrize(
    ("method", "path", "request_type", "fan_out"),
    [
        ("GET", "/v1/testbeds/latest", GetTestbed, 1),
        ("GET", "/v1/configuration?testbed_version=9", GetTestbed, 1),
        ("GET", "/v1/retention", GetRetention, 1),
        ("GET", "/v1/storage", GetStorageUsage, 2),
        ("PATCH", "/v1/users/alice", UpdateUser, 1),
        ("POST", "/v1/users/alice/token", RevokeCredentials, 2),
    ],
)
def test_concurrent_requests_of_one_user_wait_in_the_gateway(gateway, method, path, request_type, fan_out):
    released, users = asyncio.Event(), []

    async def block_request(request):
        await released.wait()
        raise NotFoundError("the request was released")

    gateway.cluster.interceptors[request_type] = block_request
    gateway.state.rate_limiter.count_request = users.append
    request = format_request(method, path, f"Idempotency-Key: {'k' * 32}", "Content-Length: 2") + "{}"
    connections = [gateway.send_raw(request) for _ in range(2 * MAX_USER_READ_COUNT)]
    wait_until(lambda: len(users) == len(connections))
    wait_until(lambda: len(gateway.cluster.list_requests(request_type)) >= fan_out * MAX_USER_READ_COUNT)
    assert gateway.bob.get("/v1/me").is_success
    assert len(gateway.cluster.list_requests(request_type)) == fan_out * MAX_USER_READ_COUNT
    gateway.call_in_loop(released.set)
    assert {read_response(connection) for connection in connections} <= {404, 503}


@pytest.mark.parametrize("path", ["/v1/dashboard", "/v1/cluster"])
def test_concurrent_reads_of_the_aggregator_wait_in_the_gateway(gateway, monkeypatch, path):
    released, users, requests = asyncio.Event(), [], []

    async def block_request(request, response_type):
        requests.append(request)
        await released.wait()
        raise NotFoundError("the request was released")

    monkeypatch.setattr(gateway.state.aggregators, "read", block_request)
    gateway.state.rate_limiter.count_request = users.append
    connections = [gateway.send_raw(format_request("GET", path)) for _ in range(2 * MAX_USER_READ_COUNT)]
    wait_until(lambda: len(users) == len(connections))
    assert gateway.bob.get("/v1/me").is_success
    assert len(requests) == MAX_USER_READ_COUNT
    gateway.call_in_loop(released.set)
    assert set(map(read_response, connections)) == {404}
