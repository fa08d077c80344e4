"""The Qiskit adapter on one embedded cluster, with Aer as the reference."""

import msgspec
import numpy as np
import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister, transpile
from qiskit.circuit import Clbit, Parameter
from qiskit.primitives import BackendEstimatorV2
from qiskit.providers import JobStatus, JobTimeoutError
from qiskit.quantum_info import SparsePauliOp
from qiskit_aer import AerSimulator

import qlease
from qlease.model.testbed import BUILT_IN_TESTBEDS

pytestmark = pytest.mark.cluster

THETA = Parameter("theta")


@pytest.fixture(scope="module")
def backend():
    testbed = msgspec.structs.replace(BUILT_IN_TESTBEDS["small"], time_scale=4.0)
    with qlease.QleaseBackend(testbed=testbed, ideal=True) as instance:
        yield instance


def build_rotation(angle=THETA, gate_count=1):
    circuit = QuantumCircuit(2)
    circuit.ry(angle, 0)
    for _ in range(gate_count):
        circuit.cx(0, 1)
    circuit.measure_all()
    return circuit


def build_register_layouts():
    first, second, loose = ClassicalRegister(2, "a"), ClassicalRegister(3, "b"), [Clbit(), Clbit()]
    return [(first, second), (first, loose, second), ([Clbit() for _ in range(5)],), (second[::-1], first, second)]


@pytest.mark.parametrize("layout", build_register_layouts())
def test_counts_have_the_keys_of_aer(backend, layout):
    circuit = QuantumCircuit(QuantumRegister(5), *layout)
    circuit.x([0, 1])
    circuit.cx(0, 3)
    circuit.measure(range(5), range(5))
    actual, expected = (runner.run(circuit, shots=8).result() for runner in (backend, AerSimulator()))
    assert actual.data()["counts"] == expected.data()["counts"]
    assert actual.get_counts(circuit) == expected.get_counts(circuit)


@pytest.mark.parametrize("optimization_level", [0, 3])
def test_transpiled_dynamic_circuit_keeps_its_width_and_answer(backend, optimization_level):
    circuit = QuantumCircuit(3, 3)
    circuit.x(0)
    circuit.swap(0, 2)
    circuit.measure(2, 0)
    with circuit.if_test((0, 1)):
        circuit.x(1)
    circuit.mcx([1, 2], 0)
    circuit.measure([0, 1], [1, 2])
    transpiled = transpile(circuit, backend, optimization_level=optimization_level)
    assert transpiled.num_qubits == 3
    assert backend.run(transpiled, shots=16).result().get_counts() == {"111": 16}


def test_memory_is_shuffled_and_seeded(backend):
    job = backend.run([build_rotation(np.pi / 2)] * 2, shots=200, memory=True, seed_simulator=5)
    memory = job.result().get_memory(0)
    assert job.status() == JobStatus.DONE
    assert memory.count("11") == job.result().get_counts(0)["11"]
    assert sorted(memory) != memory != job.result().get_memory(1)
    assert (
        backend.run(build_rotation(np.pi / 2), shots=200, memory=True, seed_simulator=5).result().get_memory() == memory
    )


def test_parameter_binds_expand_in_order(backend):
    result = backend.run(build_rotation(), shots=4, parameter_binds=[{THETA: [0, np.pi]}]).result()
    assert result.get_counts() == [{"00": 4}, {"11": 4}]


def test_sampler_broadcasts_parameters(backend):
    angles = np.linspace(0, np.pi, 6).reshape(2, 3, 1)
    pubs = [(build_rotation(), angles), (build_rotation(np.pi), None, 7)]
    swept, fixed = qlease.SamplerV2(backend, default_shots=2000, seed=1).run(pubs).result()
    assert (swept.data.meas.array == 3).mean(axis=2) == pytest.approx(np.sin(angles / 2) ** 2, abs=0.05)
    assert fixed.data.meas.get_counts() == {"11": 7}


def test_stock_estimator_runs_on_the_backend(backend):
    circuit = build_rotation(np.pi / 2).remove_final_measurements(inplace=False)
    result = BackendEstimatorV2(backend=backend).run([(circuit, SparsePauliOp(["XX", "ZZ"]))]).result()
    assert result[0].data.evs == pytest.approx(2)


def test_batch_waits_for_a_quota(backend):
    client = backend.get_client()
    with qlease.QleaseBackend(client.urls[0], token=client.create_user("limited", max_active_programs=2)) as limited:
        assert limited.run([build_rotation(0)] * 5, shots=3, ideal=True).result().get_counts() == [{"00": 3}] * 5


def test_refusal_cancels_the_rest_of_the_batch(backend):
    too_wide = QuantumCircuit(5000)
    too_wide.h(0)
    with pytest.raises(qlease.QleaseError, match="qubits"):
        backend.run([build_rotation(0, 5000), too_wide])
    assert backend.get_client().list_programs(1)[0].state == "cancelled"


def test_timeout_and_cancellation(backend):
    job = backend.run(build_rotation(0, 5000))
    with pytest.raises(JobTimeoutError):
        job.result(timeout=0.01)
    job.cancel()
    assert job.cancelled()
    record = job.programs[0].fetch_record()
    assert len(record.results) == record.status.acknowledged_operation_count


def test_misspelled_option_names_the_nearest(backend):
    with pytest.raises(qlease.InvalidInputError, match="'shots'"):
        backend.run(build_rotation(0), shot=3)
