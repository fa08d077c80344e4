"""The client, the commands and the benchmark on one embedded cluster."""

import json
import subprocess
import sys
from pathlib import Path
from random import Random

import httpx
import msgspec
import pytest
import stim
from qiskit import QuantumCircuit

import qlease
from qlease.model.errors import ConflictError, NotFoundError
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.testbed_file import load_testbed
from qlease.workloads.algorithms import build_inverse_qft
from tests.client.test_interruptions import run_in_fork

pytestmark = pytest.mark.cluster

EXAMPLES = Path(__file__).parents[2] / "examples"
TESTBED = msgspec.structs.replace(BUILT_IN_TESTBEDS["small"], time_scale=4.0)


@pytest.fixture(scope="module")
def cluster():
    with qlease.LocalCluster(TESTBED) as client:
        yield client
    assert not client.data_directory.exists()


def run_command(cluster, *arguments):
    environment = {"QLEASE_URL": cluster.urls[0], "QLEASE_TOKEN": cluster.token}
    command = [sys.executable, "-m", "qlease", *map(str, arguments)]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=400)


def test_program_names_a_testbed_version_that_loads_as_a_file(cluster, tmp_path):
    record = cluster.submit("M 0", shots=1).fetch_record()
    assert (record.status.testbed_version, record.testbed) == (1, TESTBED)
    (tmp_path / "shown.toml").write_text(run_command(cluster, "testbed", "show", "--version", 1).stdout)
    assert load_testbed(tmp_path / "shown.toml") == TESTBED
    assert json.loads(run_command(cluster, "testbed", "show", "--json").stdout)["version"] == 1
    with pytest.raises(NotFoundError, match="version 2 does not exist; the last version is 1"):
        cluster.get_testbed_version(2)


def test_qiskit_circuit_gives_results_pairs_and_counts(cluster):
    circuit = QuantumCircuit(2)
    circuit.h(0)
    circuit.cx(0, 1)
    circuit.measure_all()
    job = cluster.submit(circuit, shots=200, ideal=True)
    results = list(job.stream_results())
    assert [result.name for result in results] == ["h", "cx", "measure", "measure"]
    assert set(job.result().counts) == {"00", "11"}
    assert {pair.id for pair in job.list_pairs() if pair.state == "consumed"} == set(results[1].pairs)
    assert list(job.stream_results(start=2, follow=False)) == results[2:]


def test_forked_process_that_closes_its_client_leaves_the_cluster_running(cluster):
    run_in_fork(cluster.close)
    assert cluster.data_directory.is_dir() and cluster.get_current_user().role == "admin"


def test_idempotency_key_returns_the_same_program(cluster):
    circuit = stim.Circuit("X 0\nCX 0 1\nM 0 1")
    first, second = (cluster.submit(circuit, shots=4, ideal=True, idempotency_key="once") for _ in range(2))
    assert first.id == second.id
    assert second.result().counts == {"11": 4}


def test_user_sees_cancels_and_deletes_only_their_programs(cluster):
    other = cluster.submit(EXAMPLES / "bell.qasm")
    with qlease.Client(cluster.urls, cluster.create_user("alice")) as client:
        job = client.submit(EXAMPLES / "bell.qasm", executions=10_000, shots=0)
        assert [status.id for status in client.list_programs()] == [job.id]
        with pytest.raises(qlease.NotFoundError):
            client.get_job(other.id)
        assert job.cancel().state == "cancelled"
        job.delete()
        assert client.list_programs() == []


def test_infeasible_deadline_is_refused(cluster):
    with pytest.raises(qlease.ProgramRefusedError, match="deadline"):
        cluster.submit(EXAMPLES / "grover.qasm", deadline_s=0.01)


def test_grover_example_finds_its_answer(cluster):
    estimate = json.loads(run_command(cluster, "estimate", EXAMPLES / "grover.qasm", "--json").stdout)
    process = run_command(cluster, "run", EXAMPLES / "grover.qasm", "--ideal", "--shots", 100, "--seed", 1, "--json")
    program = json.loads(process.stdout)
    assert program["counts"]["101010"] > 90
    assert program["operation_count"] == estimate["operation_count"] > 2000


def test_benchmark_exits_with_1_on_a_wrong_answer_only(cluster, tmp_path):
    sizes = ["--min-operations", 200, "--max-operations", 300, "--duration", 0, "--burst", 6]
    process = run_command(cluster, "bench", "mixed", *sizes, "--check-streams", 1, "--json")
    assert process.returncode == 0, process.stderr
    report = json.loads(process.stdout)
    assert report["checks"]["answer_count"] == report["checks"]["stream_count"] == 6
    assert report["goodput"] > 0

    (tmp_path / "bell.qasm").write_text((EXAMPLES / "bell.qasm").read_text())
    job = {"at_s": 0, "user": "a", "circuit": "bell.qasm", "ideal": True, "expected": "00"}
    (tmp_path / "jobs.jsonl").write_text(json.dumps(job))
    process = run_command(cluster, "bench", tmp_path)
    assert process.returncode == 1
    assert "expected ['00']" in process.stderr


def test_create_user_returns_a_valid_token_after_a_lost_response(cluster, monkeypatch):
    send, lost_responses = httpx.Client.send, []

    def lose_first_response(self, request, **options):
        response = send(self, request, **options)
        if not lost_responses:
            lost_responses.append(response)
            raise httpx.ReadError("connection reset")
        return response

    monkeypatch.setattr(httpx.Client, "send", lose_first_response)
    token = cluster.create_user("retried")
    assert token == lost_responses[0].json()["token"]
    with qlease.Client(cluster.urls, token) as client:
        assert client.get_current_user().name == "retried"
    with pytest.raises(ConflictError):
        cluster.create_user("retried")


def test_every_interface_optimizes_unless_told_not_to(cluster, tmp_path):
    source, expected = build_inverse_qft(Random(1), 6)
    path = tmp_path / "qft.qasm"
    path.write_text(source)
    estimate = cluster.estimate(path)
    assert (estimate.remote_operation_count, estimate.as_written.remote_operation_count) == (2, 18)
    assert len(estimate.partition) == 6
    assert (estimate.pair_count, estimate.as_written.pair_count) == pytest.approx((2, 18), rel=0.01)
    assert estimate.mean_remote_fidelity == pytest.approx(0.989, abs=0.001)
    assert "As written" in run_command(cluster, "estimate", path).stdout
    assert cluster.estimate(path, optimize=False).as_written is None

    job = cluster.submit(path, ideal=True, shots=16)
    assert job.result().counts == {expected: 16}
    assert {result.source_operation for result in job.stream_results()} == set(
        range(estimate.as_written.operation_count)
    )
    assert "as written, 99 and 18" in run_command(cluster, "explain", job.id).stdout
    status = json.loads(run_command(cluster, "run", path, "--no-optimize", "--json").stdout)
    assert (status["remote_operation_count"], status["source_remote_operation_count"]) == (18, None)
    circuit = QuantumCircuit.from_qasm_str(source)
    for optimize, pair_count in ((None, 2), (False, 18)):
        (program,) = qlease.QleaseBackend(cluster).run(circuit, optimize=optimize).programs
        assert program.result().remote_operation_count == pair_count
