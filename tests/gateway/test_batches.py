"""A batch when the catalog or a shard fails partway, or one of its programs is missing."""

import asyncio
import threading

import pytest

from qlease.compiler.pipeline import compile_payload
from qlease.model.batch import derive_member_id
from qlease.model.errors import OverloadedError, UnavailableError
from qlease.model.program import derive_program_id
from qlease.protocol.catalog_api import AdmitBatch, AdmitProgram, RenewAdmissions
from qlease.protocol.ledger_api import CreateProgram, GetProgram, PlaceProgram
from tests.gateway.harness import assert_error, wait_until

SOURCE = 'OPENQASM 3; include "stdgates.inc"; input float a; qubit[2] q; rx(a) q[0]; cx q[0], q[1];'
BODY = {"source": SOURCE, "bindings": {"a": list(range(7))}}
KEY = {"Idempotency-Key": "sweep"}
BATCH_ID = derive_program_id("alice", "batch\nsweep")
BATCH_PATH = f"/v1/batches/{BATCH_ID}"
MEMBER_IDS = [derive_member_id(BATCH_ID, index) for index in range(4)]


def use_real_compiler(gateway):
    async def compile_in_process(payload, timeout_s):
        return compile_payload(payload)

    gateway.pool.run = compile_in_process
    return gateway.cluster


@pytest.fixture
def cluster(gateway):
    return use_real_compiler(gateway)


def submit_batch(gateway):
    return gateway.alice.post("/v1/batches", json=BODY, headers=KEY)


def submit_first_program_only(gateway):
    async def fail_later_creations(request):
        if request.program_id != BATCH_ID:
            raise UnavailableError("no leader")

    gateway.cluster.interceptors[CreateProgram] = fail_later_creations
    assert_error(submit_batch(gateway), 503, "unavailable", "Key sweep")
    gateway.cluster.interceptors.clear()
    assert list(gateway.cluster.programs) == [BATCH_ID]


def block_later_creations(cluster):
    """Return the event that lets the programs after the first be created."""
    event = threading.Event()

    async def wait_for_event(request):
        while request.program_id != BATCH_ID and not event.is_set():
            await asyncio.sleep(0.002)

    cluster.interceptors[CreateProgram] = wait_for_event
    return event


def complete_programs(cluster):
    for program in list(cluster.programs.values()):
        indices = range(program.points.first, program.points.first + program.points.count)
        cluster.update_program(program.id, state="completed", point_counts=[{str(index): 1} for index in indices])


def test_batch_is_admitted_or_refused_in_one_request(gateway, cluster):
    cluster.fail_requests(AdmitBatch, OverloadedError("queue: full", 1.0))
    assert_error(submit_batch(gateway), 429, "overloaded")
    (request,) = cluster.list_requests(AdmitBatch)
    assert [member.program_id for member in request.members] == MEMBER_IDS and not cluster.programs
    assert [member.demand_index for member in request.members] == [0, 0, 0, 1]
    assert all(member.memory_bytes for member in request.members)


def test_first_program_gets_its_placement_together_with_the_others(gateway, cluster):
    async def admit_batch(request, replicas):
        return [PlaceProgram(member.program_id, 1, None) for member in request.members]

    cluster._admit_batch = admit_batch
    assert submit_batch(gateway).status_code == 201
    first, *later = cluster.list_requests(CreateProgram)
    assert (first.program_id, first.first_placement) == (BATCH_ID, None)
    assert sorted(request.first_placement.program_id for request in later) == sorted(MEMBER_IDS)


def test_retry_creates_the_missing_programs_and_is_never_refused(gateway, cluster):
    submit_first_program_only(gateway)
    complete_programs(cluster)
    batch = gateway.alice.get(BATCH_PATH, params={"wait_s": 0.05}).json()
    assert (batch["state"], batch["point_count"], batch["counts"]) == ("queued", 7, None)
    assert "5 of 7 points are not stored yet" in batch["error"]
    cluster.fail_requests(AdmitBatch, OverloadedError("queue: full", 1.0))
    assert_error(submit_batch(gateway), 503, "unavailable", "partly stored")
    cluster.interceptors.clear()
    response = submit_batch(gateway)
    assert (response.status_code, response.json()["id"], response.json()["error"]) == (201, BATCH_ID, None)
    assert set(cluster.programs) == set(MEMBER_IDS)


def test_batch_beyond_the_memory_of_all_shards_is_refused_by_the_compiler(gateway, cluster):
    async def get_memory_limit(request, replicas):
        return 100_000

    cluster._get_memory_limit = get_memory_limit
    assert_error(submit_batch(gateway), 422, "infeasible", "memory: ")
    assert not cluster.list_requests(AdmitBatch)


def test_unreachable_shard_refuses_the_batch(gateway, cluster, monkeypatch):
    monkeypatch.setattr("qlease.gateway.monitoring.health.SHARD_LIST_TIMEOUT_S", 30)
    cluster.unreachable_shards = [1]
    response = gateway.alice.post("/v1/batches", json=BODY)
    assert_error(response, 429, "overloaded", "shard 1")
    assert response.json()["error"]["resource"] == "shard" and not cluster.list_requests(AdmitBatch)


@pytest.mark.parametrize("deleted_indices", [[0], [1], [3], [0, 1, 2]])
def test_batch_that_lacks_a_program_has_no_counts_and_can_be_deleted(gateway, cluster, deleted_indices):
    submit_batch(gateway)
    complete_programs(cluster)
    assert gateway.alice.get(BATCH_PATH).json()["counts"] == [{str(index): 1} for index in range(7)]
    for index in deleted_indices:
        assert gateway.alice.delete(f"/v1/programs/{MEMBER_IDS[index]}").status_code == 204
    for batch in (gateway.alice.post(f"{BATCH_PATH}/cancel").json(), gateway.alice.get(BATCH_PATH).json()):
        assert (batch["id"], batch["state"], batch["point_count"], batch["counts"]) == (BATCH_ID, "cancelled", 7, None)
        assert "were deleted" in batch["error"] and len(batch["programs"]) == 4 - len(deleted_indices)
    assert_error(gateway.bob.get(BATCH_PATH), 404, "not_found")
    assert gateway.alice.delete(BATCH_PATH).status_code == 204 and not cluster.programs
    assert_error(gateway.alice.post(f"{BATCH_PATH}/cancel"), 404, "not_found")


def test_retry_does_not_start_the_missing_programs_of_a_cancelled_batch(gateway, cluster):
    submit_first_program_only(gateway)
    assert gateway.alice.post(f"{BATCH_PATH}/cancel").json()["state"] == "cancelled"
    assert submit_batch(gateway).json()["state"] == "cancelled"
    assert list(cluster.programs) == [BATCH_ID]


def test_submission_under_way_creates_nothing_of_a_deleted_batch(gateway, cluster, executor):
    event = block_later_creations(cluster)
    submission = executor.submit(submit_batch, gateway)
    wait_until(lambda: cluster.programs)
    assert_error(gateway.alice.delete(BATCH_PATH), 409, "conflict", "1 unfinished")
    assert not cluster.tombstones
    complete_programs(cluster)
    assert gateway.alice.delete(BATCH_PATH).status_code == 204
    event.set()
    assert_error(submission.result(), 409, "conflict", "deleted")
    assert not cluster.programs


def test_admissions_are_renewed_while_the_programs_are_stored(gateway, cluster, executor):
    event = block_later_creations(cluster)
    submission = executor.submit(submit_batch, gateway)
    wait_until(lambda: cluster.list_requests(RenewAdmissions))
    event.set()
    assert submission.result().status_code == 201
    assert cluster.list_requests(RenewAdmissions)[0].program_ids == MEMBER_IDS


@pytest.mark.parametrize(
    ("path", "body", "request_type"),
    [("/v1/batches", BODY, AdmitBatch), ("/v1/programs", {"source": "H 0\nCX 0 1\nM 0 1"}, AdmitProgram)],
)
def test_admission_that_may_have_lapsed_is_decided_again(gateway, cluster, monkeypatch, path, body, request_type):
    async def delay_and_then_refuse(_request):
        if len(cluster.list_requests(request_type)) > 1:
            raise OverloadedError("quota: another program took the capacity", 1.0, "quota")
        await asyncio.sleep(0.1)

    monkeypatch.setattr("qlease.gateway.submission.programs.ADMISSION_LAPSE_S", 0.05, raising=False)
    cluster.interceptors[request_type] = delay_and_then_refuse
    assert_error(gateway.alice.post(path, json=body), 429, "overloaded", "quota")
    assert not cluster.programs


def test_stream_limit_never_reports_an_accepted_batch_as_refused(start_gateway):
    gateway = start_gateway(max_open_streams_per_user=0)
    use_real_compiler(gateway)
    submit_batch(gateway)
    complete_programs(gateway.cluster)
    assert_error(submit_batch(gateway), 503, "unavailable", "Key sweep")
    assert_error(gateway.alice.post(f"{BATCH_PATH}/cancel"), 503, "unavailable", "may be cancelled")


def test_long_poll_waits_for_few_programs_at_a_time(gateway, cluster, executor, monkeypatch):
    def list_polled_ids():
        return [request.program_id for request in cluster.list_requests(GetProgram) if request.wait_ms]

    monkeypatch.setattr("qlease.gateway.routes.batch_routes.MAX_AWAITED_COUNT", 2)
    submit_batch(gateway)
    poll = executor.submit(gateway.alice.get, BATCH_PATH, params={"wait_s": 20})
    wait_until(lambda: len(list_polled_ids()) >= 8)
    assert len(set(list_polled_ids())) == 2
    complete_programs(cluster)
    assert len(poll.result().json()["counts"]) == 7


def test_retry_creates_the_programs_whose_admissions_have_lapsed(gateway, cluster):
    submit_first_program_only(gateway)
    cluster.refusal_times |= dict.fromkeys(MEMBER_IDS[1:], 1)
    assert submit_batch(gateway).status_code == 201


def test_retry_needs_memory_only_for_the_missing_programs(gateway, cluster):
    async def get_memory_limit(request, replicas):
        return 100_000

    submit_first_program_only(gateway)
    cluster._get_memory_limit = get_memory_limit
    assert submit_batch(gateway).status_code == 201
    assert [member.program_id for member in cluster.list_requests(AdmitBatch)[-1].members] == MEMBER_IDS[1:]
