import asyncio
import hashlib
import threading

import pytest

from qlease.gateway.submission import digests
from qlease.gateway.submission import programs as submission
from qlease.model.errors import (
    AuthenticationError,
    InvalidInputError,
    OverloadedError,
    ProgramRefusedError,
    UnavailableError,
)
from qlease.model.program import FIRST_ATTEMPT_HEADER, derive_program_id
from qlease.protocol.catalog_api import AdmitProgram, CheckAdmission
from qlease.protocol.ledger_api import CreateProgram, GetProgram, GetRefusal, StoredRefusal
from qlease.protocol.tokens import hash_token
from qlease.runtime.processes.pool import ChildExitedError, JobTimeoutError
from tests.gateway.harness import assert_error, wait_until


def submit_source(client, source="circuit", key=None):
    return client.post("/v1/programs", json={"source": source}, headers={"Idempotency-Key": key} if key else {})


def test_submission_is_admitted_before_it_is_stored(gateway):
    response = submit_source(gateway.alice)
    assert response.status_code == 201
    assert gateway.alice.get(response.headers["Location"]).json() == response.json()
    request_types = [type(request) for _, request in gateway.cluster.requests]
    assert request_types[-3:-1] == [AdmitProgram, CreateProgram]


def test_submission_without_key_avoids_an_unreachable_shard(gateway):
    gateway.cluster.unreachable_shards = [0]
    program_ids = [submit_source(gateway.alice).json()["id"] for _ in range(12)]
    assert 0 not in map(gateway.cluster.layout.get_shard, program_ids)


def test_key_of_an_unreachable_shard_is_503_until_the_shard_returns(gateway):
    shard = gateway.cluster.layout.get_shard(derive_program_id("alice", "key"))
    gateway.cluster.unreachable_shards = [shard]
    assert_error(submit_source(gateway.alice, key="key"), 503, "unavailable", f"ledger shard {shard}, which")
    assert not gateway.pool.sources
    gateway.cluster.unreachable_shards = []
    assert submit_source(gateway.alice, key="key").status_code == 201


def test_first_attempt_needs_no_lookup_and_is_refused_if_its_shard_is_unreachable(gateway):
    gateway.cluster.unreachable_shards = [0]
    for index in range(8):
        headers = {"Idempotency-Key": f"key-{index}", FIRST_ATTEMPT_HEADER: "true"}
        response = gateway.alice.post("/v1/programs", json={"source": "circuit"}, headers=headers)
        shard = gateway.cluster.layout.get_shard(derive_program_id("alice", f"key-{index}"))
        assert response.status_code == (201 if shard else 429)
    assert 0 < len(gateway.cluster.programs) < 8 and not gateway.cluster.list_requests(GetProgram)


def test_submissions_without_key_are_distinct(gateway):
    assert submit_source(gateway.alice).json()["id"] != submit_source(gateway.alice).json()["id"]


def test_retry_returns_same_program_even_under_overload(gateway):
    first = submit_source(gateway.alice, key="key")
    gateway.cluster.fail_requests(AdmitProgram, OverloadedError("queue is full", 2))
    body = b'\xef\xbb\xbf{"executions": 1,\r\n "source": "circuit"}'
    retry = gateway.alice.post("/v1/programs", content=body, headers={"Idempotency-Key": "key"})
    assert (retry.status_code, retry.json()) == (201, first.json())
    assert gateway.pool.sources == ["circuit"]


def test_one_execution_conflicts_with_a_program_that_has_several_by_default(gateway):
    gateway.cluster.update_program(submit_source(gateway.alice, key="key").json()["id"], executions=35)
    body = {"source": "circuit", "executions": 1}
    assert gateway.alice.post("/v1/programs", json=body, headers={"Idempotency-Key": "key"}).status_code == 409


def test_keys_are_scoped_to_their_user(gateway):
    assert submit_source(gateway.alice, key="key").json()["id"] != submit_source(gateway.bob, key="key").json()["id"]


@pytest.mark.parametrize("inline_bytes", [0, digests.MAX_CANONICAL_BYTES])
def test_same_key_with_another_body_conflicts(gateway, monkeypatch, inline_bytes):
    monkeypatch.setattr(digests, "MAX_CANONICAL_BYTES", inline_bytes)
    assert [submit_source(gateway.alice, key="key").status_code for _ in range(2)] == [201, 201]
    assert_error(submit_source(gateway.alice, "other", key="key"), 409, "conflict")


def test_order_of_the_bindings_is_no_other_body(gateway):
    bodies = [{"source": "circuit", "bindings": {name: [ord(name)] for name in names}} for names in ("ba", "ab", "ac")]
    responses = [gateway.alice.post("/v1/programs", json=body, headers={"Idempotency-Key": "key"}) for body in bodies]
    assert [response.status_code for response in responses] == [201, 201, 409]


def test_retry_finds_a_program_whose_stored_digest_has_unsorted_bindings(gateway):
    body = b'{"source":"circuit","bindings":{"b":[1.0],"a":[2.0]}}'
    gateway.cluster.add_program(program_id := derive_program_id("alice", "key"))
    gateway.cluster.digests[program_id] = hashlib.sha256(body).digest()
    assert gateway.alice.post("/v1/programs", content=body, headers={"Idempotency-Key": "key"}).status_code == 201


def test_concurrent_retries_compile_once(gateway, executor):
    blocker = gateway.pool.blockers["circuit"] = threading.Event()
    retries = [executor.submit(submit_source, gateway.alice, key="key") for _ in range(5)]
    wait_until(lambda: gateway.pool.sources and gateway.state.buffers.total == 5 * len('{"source":"circuit"}'))
    assert_error(submit_source(gateway.alice, "other", key="key"), 409, "conflict")
    blocker.set()
    assert {retry.result().json()["id"] for retry in retries} == {derive_program_id("alice", "key")}
    assert gateway.pool.sources == ["circuit"]


def test_retry_with_a_new_token_does_not_get_the_error_of_the_replaced_one(gateway, executor):
    async def check_token(request):
        if request.caller_token_hash != gateway.cluster.token_hashes["alice"]:
            raise AuthenticationError("the token is unknown or revoked")

    gateway.cluster.interceptors[AdmitProgram] = check_token
    blocker = gateway.pool.blockers["circuit"] = threading.Event()
    first = executor.submit(submit_source, gateway.alice, key="key")
    wait_until(lambda: gateway.pool.sources)
    gateway.cluster.token_hashes["alice"] = hash_token("new-token")
    lookup_count = len(gateway.cluster.list_requests(GetRefusal))
    retry = executor.submit(submit_source, gateway.create_client("new-token"), key="key")
    wait_until(lambda: len(gateway.cluster.list_requests(GetRefusal)) > lookup_count)
    gateway.anonymous.get("/healthz")
    blocker.set()
    assert (first.result().status_code, retry.result().status_code) == (401, 201)


def test_overload_is_refused_before_compilation_after_the_first_refusal(gateway):
    gateway.cluster.fail_requests(AdmitProgram, OverloadedError("queue is full", 2.2))
    assert_error(submit_source(gateway.bob), 429, "overloaded", "queue is full")
    gateway.pool.sources.clear()
    gateway.cluster.fail_requests(CheckAdmission, OverloadedError("queue is full", 2.2))
    response = submit_source(gateway.alice, key="key")
    assert_error(response, 429, "overloaded", "queue is full")
    assert response.headers["Retry-After"] == "3"
    assert not gateway.pool.sources and not gateway.cluster.programs


def test_infeasible_program_is_not_stored(gateway):
    gateway.cluster.fail_requests(AdmitProgram, ProgramRefusedError("deadline_s cannot be met"))
    assert_error(submit_source(gateway.alice), 422, "infeasible", "deadline_s")
    assert not gateway.cluster.programs


def test_refusal_yields_to_acceptance_by_another_gateway(gateway):
    async def accept_elsewhere(request):
        gateway.cluster.add_program(request.program_id)
        gateway.cluster.digests[request.program_id] = hashlib.sha256(b'{"source":"circuit"}').digest()
        raise OverloadedError("queue is full", 1)

    gateway.cluster.interceptors[AdmitProgram] = accept_elsewhere
    assert submit_source(gateway.alice, key="key").status_code == 201


@pytest.mark.parametrize(("age_s", "expected_time_us"), [(5.0, 123), (0.0, 0)])
def test_only_a_request_that_arrived_after_a_refusal_acknowledges_it(gateway, age_s, expected_time_us):
    async def get_refusal(request, replicas):
        return StoredRefusal(123, age_s)

    gateway.cluster._get_refusal = get_refusal
    submit_source(gateway.alice, key="key")
    assert gateway.cluster.list_requests(CreateProgram)[0].seen_refusal_us == expected_time_us


def test_rate_limit_gives_a_possible_retry_503_because_its_key_may_be_stored(start_gateway):
    gateway = start_gateway(requests_per_second=0.001, request_burst=1)
    statuses = [submit_source(gateway.alice, key=key).status_code for key in ("key", "key", None)]
    assert statuses == [201, 503, 429]


@pytest.mark.parametrize("error", [UnavailableError("timed out"), OverloadedError("log backlog", 1)])
def test_unknown_outcome_is_503_and_names_the_key_to_retry_with(gateway, error):
    gateway.cluster.fail_requests(CreateProgram, error)
    response = submit_source(gateway.alice)
    assert_error(response, 503, "unavailable", error.message)
    gateway.cluster.interceptors.clear()
    retry = submit_source(gateway.alice, key=response.json()["error"]["message"].split()[-1])
    assert retry.json()["id"] == gateway.cluster.list_requests(CreateProgram)[0].program_id


@pytest.mark.parametrize(
    ("error", "status", "text"),
    [
        (InvalidInputError("line 3: unknown gate"), 400, "line 3"),
        (JobTimeoutError("job timed out"), 413, "compilation exceeded"),
        (ChildExitedError("exited with status -11"), 503, "-11"),
    ],
)
def test_compiler_failure_affects_only_its_request(gateway, error, status, text):
    gateway.pool.errors["bad"] = error
    assert_error(submit_source(gateway.alice, "bad"), status, error.code, text)
    assert submit_source(gateway.bob).status_code == 201


def test_flooding_user_is_refused_while_another_is_served(start_gateway, executor):
    gateway = start_gateway(max_pending_compilations_per_user=4)
    blocker = gateway.pool.blockers["slow"] = threading.Event()
    flood = [executor.submit(submit_source, gateway.alice, "slow") for _ in range(5)]
    wait_until(lambda: any(request.done() for request in flood))
    assert submit_source(gateway.bob).status_code == 201
    blocker.set()
    assert sorted(request.result().status_code for request in flood) == [201, 201, 201, 201, 429]
    assert len(gateway.cluster.programs) == 5


def test_admission_is_checked_again_after_a_queue_wait(gateway, monkeypatch):
    async def refuse_second_check(request):
        await asyncio.sleep(0)
        gateway.cluster.fail_requests(CheckAdmission, OverloadedError("queue is full", 1))

    monkeypatch.setattr(submission, "RECHECK_AFTER_S", -1)
    monkeypatch.setattr(submission, "LARGE_BODY_BYTES", 0)
    gateway.cluster.interceptors[CheckAdmission] = refuse_second_check
    assert_error(submit_source(gateway.alice), 429, "overloaded")
    assert not gateway.pool.sources


@pytest.mark.parametrize(("large_body_bytes", "expected_sources"), [(0, []), (1 << 20, ["circuit"])])
def test_program_accepted_elsewhere_during_a_queue_wait_is_returned(
    gateway, monkeypatch, large_body_bytes, expected_sources
):
    async def restore_program(request):
        gateway.cluster.programs.update(stored)

    first = submit_source(gateway.alice, key="key")
    stored = dict(gateway.cluster.programs)
    gateway.cluster.programs.clear()
    gateway.pool.sources.clear()
    monkeypatch.setattr(submission, "RECHECK_AFTER_S", -1)
    monkeypatch.setattr(submission, "LARGE_BODY_BYTES", large_body_bytes)
    gateway.cluster.interceptors[CheckAdmission] = restore_program
    assert submit_source(gateway.alice, key="key").json() == first.json()
    assert gateway.pool.sources == expected_sources
    assert len(gateway.cluster.list_requests(AdmitProgram)) == 1


def test_estimate_admits_nothing(gateway):
    estimate = gateway.alice.post("/v1/estimates", json={"source": "circuit"}).json()
    assert estimate["placement"]["processors"] == [4, 5]
    expected = {"operation_count": 10, "shots": 64, "sampling_note": None, "partition": [0, 1], "duration_s": 0.05}
    assert expected.items() <= estimate.items()
    assert not gateway.cluster.list_requests(AdmitProgram) and not gateway.cluster.programs


@pytest.mark.cluster
def test_body_that_is_decoded_in_a_process_has_the_same_digest_and_errors():
    async def run_scenario():
        digester, padding = digests.Digester(), b" " * digests.MAX_INLINE_BYTES
        try:
            with pytest.raises(InvalidInputError, match="did you mean `shots`"):
                await digester.compute_digests("alice", b'{"source": "H 0", "shot": 1}' + padding)
            return await digester.compute_digests("alice", b'{"source": "H 0", "ideal": false}' + padding)
        finally:
            await digester.close()

    assert asyncio.run(run_scenario()).canonical == hashlib.sha256(b'{"source":"H 0"}').digest()
