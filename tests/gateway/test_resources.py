"""A gateway frees what a request held, shares its event loop, and notices the loss of its processes."""

import asyncio
import contextlib
import gc
import signal
import tracemalloc
import weakref
from random import Random

import pytest

from qlease.gateway.submission import digests
from qlease.model.errors import InvalidInputError, ProgramRefusedError, UnavailableError
from qlease.protocol.catalog_api import AdmitBatch, AdmitProgram
from qlease.protocol.ledger_api import CreateProgram, GetRefusal
from qlease.protocol.program_codec import decode_summary
from qlease.runtime.processes.pool import ProcessPool
from qlease.runtime.rpc.client import AsyncRequestClient
from tests.gateway.harness import assert_error, format_request
from tests.gateway.test_batches import BODY, use_real_compiler

PADDING_BYTES = 500_000


@pytest.fixture
def disabled_collector():
    """A compilation would undo `gc.disable`."""
    thresholds = gc.get_threshold()
    gc.set_threshold(0)
    yield
    gc.set_threshold(*thresholds)


@pytest.mark.parametrize("path", ["/v1/programs", "/v1/batches"])
@pytest.mark.parametrize("expected_status", [400, 422, 503])
def test_failed_submissions_leave_no_body_to_the_garbage_collector(gateway, disabled_collector, path, expected_status):
    async def refuse_admission(request):
        raise ProgramRefusedError("deadline_s cannot be met")

    async def fail_compilation(payload, timeout_s):
        raise InvalidInputError("unknown gate")

    async def fail_creation(request):
        points = decode_summary(request.program).circuit.points
        if points.first or path == "/v1/programs":
            raise UnavailableError("no leader")

    def submit_body(index):
        body = gateway.alice.build_request("POST", path, json=BODY).content + b" " * PADDING_BYTES
        headers = [f"Idempotency-Key: {index}", f"Content-Length: {len(body)}"]
        status = gateway.send_raw(format_request("POST", path, *headers) + body.decode()).recv(4096).split()[1]
        assert int(status) == expected_status

    interceptors = use_real_compiler(gateway).interceptors
    interceptors[CreateProgram] = fail_creation
    if expected_status == 422:
        interceptors |= dict.fromkeys([AdmitProgram, AdmitBatch], refuse_admission)
    if expected_status == 400:
        gateway.pool.run = fail_compilation
    submit_body(0)
    tracemalloc.start()
    try:
        for index in range(10):
            submit_body(index)
        retained_bytes = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert retained_bytes < 4 * PADDING_BYTES


def test_metrics_and_the_digest_of_a_larger_body_take_a_turn_of_their_user(gateway):
    async def record_turn(user):
        users.append(user.name)

    users, gateway.state.turns.wait_for_turn = [], record_turn
    gateway.alice.post("/v1/programs", json={"source": "circuit"}).raise_for_status()
    gateway.alice.post("/v1/programs", json={"source": "circuit" * 2000}).raise_for_status()
    gateway.bob.get("/metrics").raise_for_status()
    assert users == ["alice", "bob"]


def test_gateway_without_compilers_is_not_ready(gateway):
    assert gateway.anonymous.get("/readyz").status_code == 200
    gateway.pool.has_processes = False
    assert_error(gateway.anonymous.get("/readyz"), 503, "unavailable", "compiler processes")


def test_unknown_expectation_gets_a_json_error(gateway):
    assert_error(gateway.alice.post("/v1/programs", content="{}", headers={"Expect": "other"}), 417, "invalid_input")


@pytest.mark.cluster
def test_pool_notices_the_exit_of_its_idle_process_and_replaces_it():
    async def run_scenario():
        pool = ProcessPool("zlib:compress", 1)
        await pool.start()
        try:
            assert pool.has_processes
            next(iter(pool._children)).send_signal(signal.SIGKILL)
            async with asyncio.timeout(30):
                for expected in (False, True):
                    while pool.has_processes != expected:
                        await asyncio.sleep(0.005)
        finally:
            await pool.close()

    asyncio.run(run_scenario())


def test_digest_process_that_does_not_answer_gives_503(monkeypatch):
    async def run_scenario():
        digester = digests.Digester()
        monkeypatch.setattr(digester._pool, "reserve_processes", lambda count: None)
        await asyncio.wait_for(digester.compute_digests("alice", b" " * (digests.MAX_INLINE_BYTES + 1)), 10)

    monkeypatch.setattr(digests, "DIGEST_TIMEOUT_S", 0.01)
    with pytest.raises(UnavailableError, match="no process decoded"):
        asyncio.run(run_scenario())


def test_failed_request_of_a_shard_frees_the_frames_of_its_callers(disabled_collector):
    class Environment:
        name, random = "gateway-0-c0", Random(1)

        def __getattr__(self, name):
            return lambda *arguments: 0

    async def ignore_failure(client, body):
        with contextlib.suppress(UnavailableError):
            await client.call(["ledger-0-c0"], GetRefusal("0a"), None, timeout_s=0)

    async def run_scenario():
        client = AsyncRequestClient(Environment(), lambda: asyncio.get_running_loop().call_soon(client.advance))
        reference = weakref.ref(body := Environment())
        await asyncio.wait_for(ignore_failure(client, body), 10)
        del body
        await asyncio.sleep(0)
        return reference()

    assert asyncio.run(run_scenario()) is None
