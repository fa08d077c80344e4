"""A 429 stays true, whatever becomes of the other requests with its key."""

import threading

import pytest

from qlease.model.errors import LimitExceededError, OverloadedError, ProgramRefusedError
from qlease.model.program import FIRST_ATTEMPT_HEADER, derive_program_id
from qlease.protocol.catalog_api import AdmitProgram
from qlease.protocol.ledger_api import GetProgram, StoredRefusal
from qlease.runtime.processes.pool import JobTimeoutError
from tests.gateway.harness import assert_error, format_request, wait_until

BODY = '{"source":"circuit"}'
KEY = {"Idempotency-Key": "key"}
REQUEST = format_request("POST", "/v1/programs", "Idempotency-Key: key", f"Content-Length: {len(BODY)}") + BODY


def refuse_key(gateway):
    gateway.cluster.fail_requests(AdmitProgram, OverloadedError("queue is full", 1.0))
    assert_error(gateway.alice.post("/v1/programs", content=BODY, headers=KEY), 429, "overloaded")
    gateway.cluster.interceptors.clear()


@pytest.mark.parametrize("sent_size", [0, REQUEST.index("\r\n\r\n"), len(REQUEST) - 1])
def test_attempt_that_the_network_delays_past_a_refusal_creates_no_program(gateway, sent_size):
    connection = gateway.send_raw(REQUEST[:sent_size])
    # The gateway accepts connections in order.
    gateway.bob.get("/healthz")
    refuse_key(gateway)
    connection.sendall(REQUEST[sent_size:].encode())
    assert connection.recv(4096).split()[1] == b"503"
    assert not gateway.cluster.programs


def test_request_that_follows_a_refusal_on_its_connection_is_accepted_at_any_age(gateway):
    async def get_fresh_refusal(request, replicas):
        return StoredRefusal(gateway.cluster.refusal_times[request.program_id], 0.0)

    refuse_key(gateway)
    gateway.cluster._get_refusal = get_fresh_refusal
    assert gateway.alice.post("/v1/programs", content=BODY, headers=KEY).status_code == 201


@pytest.mark.parametrize("error", [OverloadedError("quota", 1.0), LimitExceededError("compilation took too long")])
def test_retry_that_shares_a_refused_first_attempt_finds_the_program_of_another_gateway(gateway, executor, error):
    blocker = gateway.pool.blockers["circuit"] = threading.Event()
    gateway.pool.errors["circuit"] = error
    first_headers = KEY | {FIRST_ATTEMPT_HEADER: "true"}
    executor.submit(gateway.alice.post, "/v1/programs", content=BODY, headers=first_headers)
    wait_until(lambda: gateway.pool.sources)
    retry = executor.submit(gateway.alice.post, "/v1/programs", content=BODY, headers=KEY)
    wait_until(lambda: gateway.cluster.list_requests(GetProgram))
    gateway.cluster.add_program(program_id := derive_program_id("alice", "key"))
    gateway.cluster.digests[program_id] = gateway.cluster.list_requests(GetProgram)[0].digest
    blocker.set()
    assert retry.result().status_code == 201


def test_declared_first_attempt_creates_no_program_after_a_refusal_even_on_a_new_connection(gateway):
    refuse_key(gateway)
    headers = KEY | {FIRST_ATTEMPT_HEADER: "true"}
    response = gateway.create_client("alice-token").post("/v1/programs", content=BODY, headers=headers)
    assert_error(response, 503, "unavailable", "refused after")
    assert not gateway.cluster.programs


def test_repetition_on_a_new_connection_is_a_retry_once_it_is_younger_than_the_refusal(gateway):
    """A request that a proxy has delayed has the same bytes, so the gateway cannot treat it differently."""

    async def get_old_refusal(request, replicas):
        return StoredRefusal(gateway.cluster.refusal_times[request.program_id], 60.0)

    refuse_key(gateway)
    gateway.cluster._get_refusal = get_old_refusal
    assert gateway.send_raw(REQUEST).recv(4096).split()[1] == b"201"


def test_refusal_says_whether_another_copy_of_the_request_may_be_accepted(gateway):
    gateway.pool.errors = {"slow": JobTimeoutError("timed out"), "wide": ProgramRefusedError("too many qubits")}
    gateway.cluster.fail_requests(AdmitProgram, ProgramRefusedError("deadline_s cannot be met"))
    for source, expected in [("slow", True), ("circuit", True), ("wide", None)]:
        error = gateway.alice.post("/v1/programs", json={"source": source}).json()["error"]
        assert error.get("is_state_dependent") is expected
