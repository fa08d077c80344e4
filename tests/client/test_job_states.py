"""Suspension, revocations, single pairs and the latency histogram, as a client of a real cluster sees them."""

from itertools import pairwise

import msgspec
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter

import qlease
from qlease.client.submission_group import SubmissionGroup
from qlease.model.errors import OverloadedError
from qlease.model.testbed import BUILT_IN_TESTBEDS
from tests.gateway.harness import wait_until

pytestmark = pytest.mark.cluster


def test_drained_processor_suspends_its_pinned_program():
    with qlease.LocalCluster(msgspec.structs.replace(BUILT_IN_TESTBEDS["small"], time_scale=2.0)) as client:
        job = client.submit("CX 0 1\nM 0 1\n", partition=[0, 1], pinned=True, executions=50_000, shots=0)
        first_result = next(result for result in job.stream_results() if result.pairs)
        assert not job.get_status().is_suspended
        client.drain_processor(1)
        wait_until(lambda: job.get_status().is_suspended)
        assert [(item.state, item.is_suspended) for item in client.list_programs(unfinished=True)] == [
            ("running", True)
        ]
        assert job.get_pair(first_result.pairs[0]).state == "consumed"
        wait_until(job.list_revocations)
        assert first_result.pairs[0].startswith(job.list_revocations()[0].id_prefix)
        status = client.get_cluster_status()
        assert {node["state"] for node in status["services"]} == {"up"}
        assert not job.cancel().is_suspended


def test_default_executions_follow_the_detour_around_a_drained_link():
    options = {"partition": [0, 1], "pinned": True, "shots": 32, "noise": {"memory_coherence_ms": 10}}
    with qlease.LocalCluster("small") as client:
        assert client.submit("CX 0 1\nM 0 1\n", **options).result().executions == 1
        client.drain_link((0, 1))
        assert client.submit("CX 0 1\nM 0 1\n", **options).result().executions > 8


@pytest.fixture(scope="module")
def small_cluster():
    with qlease.LocalCluster("small") as client:
        yield client


def build_delayed_circuit():
    circuit = QuantumCircuit(2)
    circuit.delay(Parameter("duration"), 0, unit="us")
    circuit.cx(0, 1)
    circuit.measure_all()
    return circuit


def assert_programs_ran_in_sequence(programs):
    programs = sorted(programs, key=lambda program: program.submitted_at)
    assert len(programs) == 4
    assert all(later.submitted_at > earlier.operations_finished_at for earlier, later in pairwise(programs))


WAIT_DEPENDENT_OPTIONS = pytest.mark.parametrize(
    "options",
    [
        {"partition": [0, 1], "pinned": True, "noise": {"t2_ms": 100}},
        {"partition": [0, 2], "pinned": True},
        {"partition": [0, 1], "pinned": True, "noise": {"t2_ms": 100}, "deadline_s": 600},
        {"partition": [0, 2], "pinned": True, "deadline_s": 600},
    ],
    ids=["relaxation", "hops", "relaxation with a deadline", "hops with a deadline"],
)


@WAIT_DEPENDENT_OPTIONS
def test_primitive_runs_programs_in_sequence_if_waits_change_their_noise(small_cluster, options):
    sampler = qlease.SamplerV2(qlease.QleaseBackend(small_cluster), **options)
    sampler.run([(build_delayed_circuit(), [[10]] * 4)], shots=1).result()
    assert_programs_ran_in_sequence(small_cluster.list_programs(4))


@WAIT_DEPENDENT_OPTIONS
@pytest.mark.parametrize("is_polled", [False, True])
def test_backend_runs_circuits_in_sequence_if_waits_change_their_noise(small_cluster, options, is_polled):
    circuits = [build_delayed_circuit().assign_parameters([10])] * 4
    job = qlease.QleaseBackend(small_cluster).run(circuits, shots=1, **options)
    if is_polled:
        wait_until(job.done)
    else:
        assert len(job.result().results) == 4
    assert_programs_ran_in_sequence(program.last_status for program in job.programs)


@WAIT_DEPENDENT_OPTIONS
def test_pennylane_runs_tapes_in_sequence_if_waits_change_their_noise(small_cluster, options):
    qml = pytest.importorskip("pennylane")
    device = qml.device("qlease.qubit", wires=2, cluster=small_cluster, **options)
    device.execute([qml.tape.QuantumScript([qml.CNOT([0, 1])], [qml.expval(qml.Z(1))], shots=1)] * 4)
    assert_programs_ran_in_sequence(program.last_status for program in device.programs)


def test_pennylane_repeats_its_tapes_only_after_all_have_ended(small_cluster, monkeypatch):
    qml = pytest.importorskip("pennylane")
    submit_in_sequence, states = SubmissionGroup.submit_in_sequence, []

    def record_states(group, *arguments):
        states.extend(handle.get_status().state for handle in group.handles)
        return submit_in_sequence(group, *arguments)

    monkeypatch.setattr(SubmissionGroup, "submit_in_sequence", record_states)
    device = qml.device("qlease.qubit", wires=2, cluster=small_cluster, partition=[0, 2], pinned=True, optimize=False)
    operations = [[qml.CNOT([0, 1])] * gate_count for gate_count in (1, 300)]
    device.execute([qml.tape.QuantumScript(item, [qml.expval(qml.Z(1))], shots=1) for item in operations])
    assert states == ["completed"] * 2


@pytest.mark.parametrize("options", [{"partition": [0, 1]}, {"partition": [0, 2], "executions": 1}])
def test_backend_does_not_repeat_other_circuits(small_cluster, options):
    circuits = [build_delayed_circuit().assign_parameters([10])] * 4
    job = qlease.QleaseBackend(small_cluster).run(circuits, shots=1, pinned=True, **options)
    programs = job.programs
    job.result()
    assert job.programs == programs


def test_circuits_in_sequence_share_the_deadline_of_their_call(small_cluster):
    backend, circuit = qlease.QleaseBackend(small_cluster), build_delayed_circuit().assign_parameters([10])
    job = backend.run([circuit] * 3, shots=1, partition=[0, 2], pinned=True, deadline_s=600)
    first_programs = job.programs
    wait_until(lambda: job.programs != first_programs)
    deadlines_s = [program.last_status.deadline_s for program in job.programs]
    assert 600 > deadlines_s[0] > deadlines_s[1] > deadlines_s[2]


def test_circuit_that_no_longer_fits_the_deadline_of_its_call_is_refused(small_cluster):
    backend, circuit = qlease.QleaseBackend(small_cluster), build_delayed_circuit().assign_parameters([1_000_000])
    with pytest.raises(qlease.ProgramRefusedError) as caught:
        backend.run([circuit] * 5, shots=1, partition=[0, 1], noise={"t2_ms": 100}, deadline_s=4)
    assert "run in sequence" in caught.value.__notes__[0]


def test_each_retry_of_a_circuit_in_sequence_has_the_time_that_remains(small_cluster, monkeypatch):
    def refuse_second_circuit(path, submission, status_type, admission, key):
        deadlines_s.append(submission.deadline_s)
        while len(deadlines_s) > 1:
            if not admission.wait_for_retry(error := OverloadedError("link: busy", 0.2, "link")):
                raise error
            deadlines_s.append(submission.deadline_s)
        return post_submission(path, submission, status_type, admission, key)

    deadlines_s, post_submission = [], small_cluster._post_submission
    monkeypatch.setattr(small_cluster, "_post_submission", refuse_second_circuit)
    backend, circuit = qlease.QleaseBackend(small_cluster), build_delayed_circuit().assign_parameters([10])
    with pytest.raises(OverloadedError):
        backend.run([circuit] * 2, shots=1, noise={"t2_ms": 100}, deadline_s=3, admission_timeout_s=8)
    assert len(deadlines_s) > 2 and deadlines_s == sorted(set(deadlines_s), reverse=True)
