"""Requests that a gateway serves with outdated credentials, or after it was paused. The processes are real."""

import json
import os
import signal
import socket
import time
from contextlib import ExitStack, contextmanager
from urllib.parse import urlsplit

import httpx
import pytest

from qlease.cluster.admin_recovery import reset_admin_token
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.gateway.middleware.stalls import MIN_STALL_S, StallMonitor
from qlease.model.testbed import BUILT_IN_TESTBEDS
from tests.gateway.harness import TIMEOUT_S, assert_error, wait_until

BELL = {"source": "H 0\nCX 0 1\nM 0 1", "partition": [0, 1], "shots": 0}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ClusterOptions(testbed=BUILT_IN_TESTBEDS["small"], is_embedded=True, shard_count=1, worker_count=1)
    with start_cluster(tmp_path_factory.mktemp("cluster"), options) as handle:
        yield handle


@pytest.fixture
def connect(cluster):
    """Return a function that opens a client of each gateway for a token."""
    with ExitStack() as stack:
        yield lambda token: [
            stack.enter_context(
                httpx.Client(base_url=url, headers={"Authorization": f"Bearer {token}"}, timeout=60, trust_env=False)
            )
            for url in cluster.urls
        ]


@contextmanager
def hold_submission(cluster, token, key):
    """Send a submission to the paused first gateway. The yielded list gets its HTTP status at the end."""
    pid = next(node.pid for node in cluster.list_nodes() if node.role == "gateway" and node.coordinator == 0)
    body, url, statuses = json.dumps(BELL), urlsplit(cluster.urls[0]), []
    headers = f"Authorization: Bearer {token}\r\nIdempotency-Key: {key}"
    request = f"POST /v1/programs HTTP/1.1\r\nHost: localhost\r\n{headers}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    with socket.create_connection((url.hostname, url.port), TIMEOUT_S) as connection:
        os.kill(pid, signal.SIGSTOP)
        try:
            connection.sendall(request.encode())
            time.sleep(2 * MIN_STALL_S)
            yield statuses
        finally:
            os.kill(pid, signal.SIGCONT)
        statuses.append(int(connection.recv(4096).split()[1]))


def run_program(client, key):
    path = client.post("/v1/programs", json=BELL, headers={"Idempotency-Key": key}).headers["Location"]
    assert client.get(path, params={"wait_s": 30}).json()["state"] == "completed"
    return path


@pytest.mark.cluster
@pytest.mark.parametrize("is_revoked", [True, False])
def test_withdrawn_token_or_role_changes_nothing_through_another_gateway(cluster, connect, is_revoked):
    admin, name = connect(cluster.admin_token)[0], f"former-admin-{is_revoked}"
    client = connect(admin.post("/v1/users", json={"name": name, "role": "admin"}).json()["token"])[1]
    path = run_program(admin, name)
    assert client.get(path).status_code == 200
    if is_revoked:
        admin.delete(f"/v1/users/{name}/token").raise_for_status()
    else:
        admin.patch(f"/v1/users/{name}", json={"role": "user"}).raise_for_status()
    responses = [
        client.post("/v1/users", json={"name": "new", "role": "admin"}),
        client.post("/v1/users/admin/token"),
        client.patch(f"/v1/users/{name}", json={"role": "admin"}),
        client.post("/v1/drain", json={"processor": 0, "drained": True}),
        client.put("/v1/retention", json={"retention_s": 1}),
    ]
    assert {response.status_code for response in responses} == {401 if is_revoked else 403}
    assert client.delete(path).status_code == (401 if is_revoked else 404)
    assert client.post("/v1/programs", json=BELL).status_code == (401 if is_revoked else 201)
    assert admin.get(path).status_code == 200


@pytest.mark.cluster
def test_submission_in_a_paused_gateway_does_not_restore_a_deleted_program(cluster, connect):
    client = connect(cluster.admin_token)[1]
    with hold_submission(cluster, cluster.admin_token, "deleted") as statuses:
        path = run_program(client, "deleted")
        wait_until(lambda: client.delete(path).status_code == 204)
    assert statuses == [409]
    assert_error(client.get(path), 404, "not_found")


@pytest.mark.cluster
def test_refused_key_starts_a_program_only_when_it_is_sent_again(cluster, connect):
    admin = connect(cluster.admin_token)[1]
    token = admin.post("/v1/users", json={"name": "limited", "max_active_programs": 0}).json()["token"]
    client = connect(token)[1]
    with hold_submission(cluster, token, "refused") as statuses:
        refusal = client.post("/v1/programs", json=BELL, headers={"Idempotency-Key": "refused"})
        assert (refusal.status_code, refusal.json()["error"]["resource"]) == (429, "quota")
        admin.patch("/v1/users/limited", json={"max_active_programs": None}).raise_for_status()
    assert statuses == [503]
    assert client.get("/v1/programs").json()["programs"] == []
    run_program(client, "refused")


@pytest.mark.cluster
@pytest.mark.parametrize("route", ["POST /token", "DELETE /token", "PATCH "])
def test_retry_on_another_gateway_gets_the_outcome_that_withdrew_its_own_access(cluster, connect, route):
    (method, suffix), admin = route.split(" "), connect(cluster.admin_token)[0]
    clients = connect(admin.post("/v1/users", json={"name": method, "role": "admin"}).json()["token"])

    def send_request(client, key):
        path, headers = f"/v1/users/{method}{suffix}", {"Idempotency-Key": 32 * key}
        return client.request(method, path, json={"role": "user"}, headers=headers)

    first = send_request(clients[0], "a").raise_for_status()
    wait_until(lambda: not any(client.get("/v1/users").is_success for client in clients))
    for client in clients:
        retry = send_request(client, "a")
        assert (retry.status_code, retry.content) == (first.status_code, first.content)
        assert send_request(client, "b").status_code == (403 if method == "PATCH" else 401)
        assert not client.get("/v1/users", headers={"Idempotency-Key": 32 * "a"}).is_success
    if method == "POST":
        assert connect(first.json()["token"])[1].get("/v1/users").status_code == 200


@pytest.mark.cluster
def test_owner_of_the_data_directory_regains_admin_access(cluster, connect):
    admin = connect(cluster.admin_token)[0]
    path = run_program(admin, "kept")
    successor = connect(admin.post("/v1/users", json={"name": "successor", "role": "admin"}).json()["token"])[0]
    successor.patch("/v1/users/admin", json={"role": "user"}).raise_for_status()
    lost = connect(successor.post("/v1/users/admin/token").json()["token"])[0]
    reset_admin_token(cluster)
    admin = connect(cluster.admin_token)[0]
    assert (admin.get("/v1/users").status_code, admin.get(path).status_code) == (200, 200)
    assert_error(lost.get("/v1/me"), 401, "unauthenticated")


def test_request_that_is_read_after_a_stall_counts_from_the_start_of_the_stall():
    times = iter([0.0, 0.1, 30.0, 30.1, 30.2 + MIN_STALL_S, *(30.5 + index / 5 for index in range(7))])
    monitor = StallMonitor(lambda: next(times))
    arrivals = [monitor.get_earliest_arrival() for _ in range(11)]
    assert arrivals == [0.1] * 9 + [31.5, 31.7]


@pytest.mark.cluster
@pytest.mark.parametrize("route", ["estimates", "programs", "batches"])
@pytest.mark.parametrize("is_retry", [False, True])
def test_token_that_is_revoked_during_the_upload_is_refused(cluster, connect, route, is_retry):
    admin, url = connect(cluster.admin_token)[0], urlsplit(cluster.urls[0])
    name = f"{route}-{is_retry}"
    token = admin.post("/v1/users", json={"name": name}).json()["token"]
    batch = {"source": "OPENQASM 3; input float a; qubit q; U(a, 0, 0) q;", "bindings": {"a": [0, 1]}}
    body = json.dumps(batch if route == "batches" else BELL)
    if is_retry:
        connect(token)[0].post(f"/v1/{route}", content=body, headers={"Idempotency-Key": "a"}).raise_for_status()
    headers = f"Host: localhost\r\nIdempotency-Key: a\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}"
    with socket.create_connection((url.hostname, url.port), TIMEOUT_S) as connection:
        connection.sendall(f"POST /v1/{route} HTTP/1.1\r\n{headers}\r\n\r\n{body[:-1]}".encode())
        connect(token)[0].get("/v1/me").raise_for_status()
        admin.delete(f"/v1/users/{name}/token").raise_for_status()
        connection.sendall(body[-1:].encode())
        assert int(connection.recv(4096).split()[1]) == 401
