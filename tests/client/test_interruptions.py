"""Timeouts, overload, interrupts and forks, against stub gateways."""

import multiprocessing
import pickle
import signal
import subprocess
import sys
import threading
import time
from unittest import mock

import pytest
from qiskit import QuantumCircuit
from qiskit.primitives import PrimitiveJob
from qiskit.providers import JobStatus

import qlease
from qlease.client.http import connection
from tests.analysis.circuits import TESTBED
from tests.client.stub_gateway import DISCONNECT, PAUSE, build_error, build_status
from tests.client.test_failover import ACCEPTED, SOURCE, connect, list_keys
from tests.gateway.harness import wait_until

COMPLETED = (200, build_status(state="completed", counts={"1": 3}))
OVERLOADED = build_error(429, "overloaded", retry_after_s=0.01)


def build_circuit(name):
    circuit = QuantumCircuit(1, name=name)
    circuit.measure_all()
    return circuit


def list_cancellations(gateway):
    return [request.path for request in gateway.requests if request.path.endswith("/cancel")]


def run_in_fork(function):
    context = multiprocessing.get_context("fork")
    reader, writer = context.Pipe(duplex=False)
    process = context.Process(target=lambda: writer.send(function()))
    process.start()
    assert reader.poll(60)
    process.join()
    return reader.recv()


def test_forked_process_opens_its_own_connection(start_gateway):
    # The stub serves each connection in one thread.
    gateway = start_gateway(lambda request: (200, build_status(name=threading.current_thread().name)))
    with connect(gateway, attempt_timeout_s=30) as client:
        job = client.get_job("ab12")
        parent_thread_name = job.last_status.name
        assert run_in_fork(lambda: job.get_status().name) != parent_thread_name == job.get_status().name


def test_forked_processes_draw_different_seeds_on_the_virtual_clock():
    cluster = qlease.VirtualCluster(TESTBED)
    assert len({run_in_fork(lambda: cluster.submit("H 0\nCX 0 1\n").submission.seed) for _ in range(2)}) == 2


def test_status_of_another_program_is_an_error(start_gateway):
    gateway = start_gateway(ACCEPTED, (200, build_status(id="cd34", state="completed")))
    with connect(gateway, attempt_timeout_s=30) as client, pytest.raises(qlease.QleaseError, match="cd34"):
        client.submit(SOURCE).result()


def test_failure_of_a_program_crosses_processes():
    error = qlease.ProgramFailedError(build_status(state="failed", error="no route"))
    restored = pickle.loads(pickle.dumps(error))
    assert (restored.status, str(restored)) == (error.status, str(error))


def test_overload_of_a_poll_is_retried_and_is_never_a_refusal(start_gateway):
    with connect(start_gateway(ACCEPTED, OVERLOADED, OVERLOADED, COMPLETED)) as client:
        assert client.submit(SOURCE).result().counts == {"1": 3}
    with connect(start_gateway(ACCEPTED, OVERLOADED), retry_timeout_s=0.1, attempt_timeout_s=30) as client:
        job = client.submit(SOURCE)
        for send_request in (job.result, job.cancel, job.list_pairs, job.delete):
            with pytest.raises(qlease.UnavailableError, match="ab12"):
                send_request()


@pytest.mark.parametrize("failure", [PAUSE, build_error(503, "unavailable")])
def test_result_times_out_during_an_outage(start_gateway, failure):
    with connect(start_gateway(ACCEPTED, failure), attempt_timeout_s=30) as client:
        job, started_at = client.submit(SOURCE), time.monotonic()
        with pytest.raises(TimeoutError):
            job.result(timeout_s=0.1)
        assert time.monotonic() - started_at < 20


def test_repeated_timeouts_share_one_slow_response(start_gateway):
    released = threading.Event()
    gateway = start_gateway(lambda request: ACCEPTED if request.method == "POST" else released.wait(20) and COMPLETED)
    with connect(gateway, attempt_timeout_s=30) as client:
        job = client.submit(SOURCE)
        with pytest.raises(TimeoutError):
            job.result(timeout_s=0)
        released.set()
        assert job.result(timeout_s=30).counts == {"1": 3}
    assert len(gateway.requests) == 2


@pytest.mark.parametrize("failure", [DISCONNECT, build_error(503, "unavailable")])
def test_key_of_an_unknown_outcome_repeats_the_same_body(start_gateway, failure):
    gateway = start_gateway(failure, ACCEPTED)
    with connect(gateway, retry_timeout_s=0, attempt_timeout_s=30) as client:
        with pytest.raises(qlease.UnavailableError) as caught:
            client.submit(SOURCE)
        assert caught.value.message.endswith(f"retry with Idempotency-Key {list_keys(gateway)[0]}")
        job = client.submit(SOURCE, idempotency_key=caught.value.idempotency_key)
    assert [request.body for request in gateway.requests] == 2 * [{"source": SOURCE, "seed": job.submission.seed}]


@pytest.mark.parametrize("key", ["run-1", "0f" * 16])
def test_users_with_the_same_key_have_different_seeds(start_gateway, key):
    gateway, seeds = start_gateway(ACCEPTED), []
    for user_name in ("alice", "bob", "alice"):
        gateway.user_name = user_name
        with connect(gateway) as client:
            seeds.append(client.submit(SOURCE, idempotency_key=key).submission.seed)
    assert seeds[0] == seeds[2] != seeds[1]


def test_key_finds_a_program_that_was_submitted_without_a_seed(start_gateway):
    gateway = start_gateway(lambda request: build_error(409, "conflict") if "seed" in request.body else ACCEPTED)
    gateway.user_name = "alice"
    with connect(gateway) as client:
        assert client.submit(SOURCE, idempotency_key="earlier").submission.seed is None
        with pytest.raises(qlease.ConflictError):
            client.submit(SOURCE, idempotency_key="earlier", seed=1)


def test_admission_timeout_holds_after_an_unknown_outcome(start_gateway):
    gateway = start_gateway(DISCONNECT, *4 * [OVERLOADED], ACCEPTED)
    with connect(gateway, retry_timeout_s=0, attempt_timeout_s=30) as client:
        client._connection.urls *= 2
        assert client.submit(SOURCE, admission_timeout_s=60).id == "ab12"


@pytest.mark.parametrize("is_paused", [False, True])
def test_compilation_may_outlast_the_default_retry_timeout(start_gateway, monkeypatch, is_paused):
    monkeypatch.setattr(connection, "_DEFAULT_RETRY_TIMEOUT_S", 0.2)
    gateway = start_gateway(lambda request: time.sleep(1.5) or ACCEPTED)
    gateway.is_paused = is_paused
    with connect(gateway, attempt_timeout_s=0.2) as client:
        if is_paused:
            with pytest.raises(qlease.UnavailableError):
                client.submit(SOURCE)
        else:
            assert client.submit(SOURCE).id == "ab12"


def respond_with_quota(request):
    """Accept the circuit named `accepted`, keep others waiting, and cancel on request."""
    if request.path.endswith("/cancel"):
        return 200, build_status(state="cancelled")
    return ACCEPTED if request.body["name"] == "accepted" else OVERLOADED


def test_refusal_stops_the_circuits_that_wait_for_admission(start_gateway):
    def respond(request):
        if request.body and request.body["name"] == "refused":
            wait_until(lambda: {"accepted", "waiting"} <= {item.body["name"] for item in gateway.requests if item.body})
            return build_error(422, "infeasible")
        return respond_with_quota(request)

    gateway, started_at = start_gateway(respond), time.monotonic()
    gateway.testbed = qlease.TestbedSpec()
    with connect(gateway, attempt_timeout_s=30) as client, pytest.raises(qlease.ProgramRefusedError) as caught:
        circuits = map(build_circuit, ["waiting", "refused", "accepted"])
        qlease.QleaseBackend(client, admission_timeout_s=60).run(circuits)
    assert caught.value.code == "infeasible" and time.monotonic() - started_at < 40
    assert set(list_cancellations(gateway)) == {"/v1/programs/ab12/cancel"}


@pytest.mark.parametrize("is_interrupted", [False, True])
@pytest.mark.parametrize("names", [["accepted"], ["accepted", "waiting"]])
def test_cancelled_sampler_job_cancels_its_programs(start_gateway, monkeypatch, names, is_interrupted):
    def respond(request):
        if request.method == "GET":
            return 200, build_status(state="cancelled" if list_cancellations(gateway) else "running")
        return respond_with_quota(request)

    gateway = start_gateway(respond)
    gateway.testbed = qlease.TestbedSpec()
    with connect(gateway, attempt_timeout_s=30) as client:
        job = qlease.SamplerV2(qlease.QleaseBackend(client)).run(map(build_circuit, names))
        wait_until(lambda: set(names) <= {request.body["name"] for request in gateway.requests if request.body})
        if is_interrupted:
            monkeypatch.setattr(PrimitiveJob, "result", mock.Mock(side_effect=KeyboardInterrupt))
            with pytest.raises(KeyboardInterrupt):
                job.result()
        else:
            assert job.cancel()
        assert job.status() == JobStatus.CANCELLED
    assert list_cancellations(gateway)


def test_interrupt_during_the_submission_cancels_the_program(start_gateway, tmp_path):
    released = threading.Event()
    gateway = start_gateway(lambda request: released.wait(120) and respond_with_quota(request))
    (tmp_path / "accepted").write_text(SOURCE)
    command = [sys.executable, "-m", "qlease", "run", tmp_path / "accepted", "--url", gateway.url]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        wait_until(lambda: gateway.requests)
        process.send_signal(signal.SIGINT)
        assert "Waiting for the answer" in process.stderr.readline()
        released.set()
        assert (process.communicate(timeout=120)[1], process.returncode) == ("error: program ab12 was cancelled\n", 1)
