"""The noise of data qubits against closed forms and against Aer's density matrix."""

import math
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit
from qiskit.quantum_info import Chi
from qiskit_aer import AerSimulator
from qiskit_aer.noise import depolarizing_error, pauli_error, thermal_relaxation_error

from qlease.model.circuit import Condition, Gate
from qlease.model.testbed import ProcessorOverride, Testbed, TestbedSpec
from qlease.sampler.sampling import sample_counts
from tests.sampler.circuits import (
    METHODS,
    Operation,
    assert_probabilities,
    build_circuit,
    build_job,
    create_mirror_operations,
    measure_qubits,
)

PROCESSORS = (0, 0, 1, 1)
NOISY_SPEC = TestbedSpec(
    processor_count=2,
    links=((0, 1),),
    t1_ms=300,
    t2_ms=200,
    one_qubit_gate_error=0.004,
    two_qubit_gate_error=0.02,
    readout_error=0.01,
    processor_overrides=(ProcessorOverride(1, t1_ms=150, t2_ms=250, two_qubit_gate_error=0.01, readout_error=0.03),),
)


def build_scheduled_job(operations, times_ms, spec, shots):
    """`times_ms` has one row of end times for each execution."""
    operations = [Operation(*operation) for operation in operations]
    processors = [(PROCESSORS[operation.first], PROCESSORS[operation.second]) for operation in operations]
    return replace(
        build_job(build_circuit(operations), shots, executions=len(times_ms)),
        executed_times_ns=(np.array(times_ms) * 1e6).astype(np.int64).tobytes(),
        processors=np.int32(processors * len(times_ms)).tobytes(),
        processor_specs=tuple(Testbed(replace(spec, measurement_duration_us=0)).processors),
    )


def build_relaxation(values, wait_ms, is_twirled):
    error = thermal_relaxation_error(values["t1_ms"], values["t2_ms"], wait_ms)
    return pauli_error(list(zip("IXYZ", Chi(error).data.diagonal().real / 2, strict=True))) if is_twirled else error


def compute_density_matrix_probabilities(operations, times_ms, spec, is_twirled):
    """Run the noisy circuit on Aer. A remote gate is teleported through qubits 4 and 5, with deferred measurements."""
    keys = ("t1_ms", "t2_ms", "one_qubit_gate_error", "two_qubit_gate_error", "readout_error")
    values = [{key: getattr(spec, key) for key in keys} for _ in range(2)]
    for override in spec.processor_overrides:
        values[override.processor] |= {key: getattr(override, key) for key in keys if getattr(override, key)}
    circuit, last_times_ms = QuantumCircuit(6), {}

    def add_gate(name, angles, qubits, own):
        getattr(circuit, name)(*angles, *qubits)
        error = own["two_qubit_gate_error"] * 4 / 3 if len(qubits) == 2 else own["one_qubit_gate_error"] * 2
        circuit.append(depolarizing_error(error, len(qubits)), qubits)

    def add_readout_error(qubit, own):
        circuit.append(pauli_error([("X", own["readout_error"]), ("I", 1 - own["readout_error"])]), [qubit])

    for operation, time_ms in zip(operations, times_ms, strict=True):
        qubits, name = [qubit for qubit in operation[1:3] if qubit >= 0], operation.gate.name.lower()
        ends = [values[PROCESSORS[qubit]] for qubit in qubits]
        if name == "id":
            continue
        for qubit, own in zip(qubits, ends, strict=True):
            wait_ms = time_ms - last_times_ms.get(qubit, time_ms)
            circuit.append(build_relaxation(own, wait_ms, is_twirled and name != "measure"), [qubit])
            last_times_ms[qubit] = time_ms
        if name == "measure":
            add_readout_error(qubits[0], ends[0])
        elif ends[0] is ends[-1]:
            add_gate(name, operation.angles, qubits, ends[0])
        else:
            circuit.reset([4, 5])
            circuit.h(4)
            circuit.cx(4, 5)
            add_gate("cx", (), [qubits[0], 4], ends[0])
            add_gate(name, (), [5, qubits[1]], ends[1])
            circuit.h(5)
            add_readout_error(4, ends[0])
            add_readout_error(5, ends[1])
            getattr(circuit, name)(4, qubits[1])
            circuit.cz(5, qubits[0])
    circuit.save_probabilities(range(4))
    return AerSimulator(method="density_matrix", max_parallel_threads=1).run(circuit).result().data()["probabilities"]


def create_scheduled_circuit(seed, is_clifford):
    random = Random(seed)
    operations, _ = create_mirror_operations(random, 4, 24, is_clifford)
    return operations, np.cumsum([random.uniform(0, 2) for _ in operations])


@pytest.mark.parametrize("is_clifford", [True, False])
@pytest.mark.parametrize("seed", range(4))
def test_counts_match_the_density_matrix(seed, is_clifford):
    operations, times_ms = create_scheduled_circuit(seed, is_clifford)
    twirled, exact = (
        compute_density_matrix_probabilities(operations, times_ms, NOISY_SPEC, is_twirled) for is_twirled in (1, 0)
    )
    shots = 200_000 if is_clifford else 10_000
    counts = sample_counts(build_scheduled_job(operations, [times_ms], NOISY_SPEC, shots))
    observed = np.array([counts.get(f"{key:04b}", 0) for key in range(16)])
    assert (np.abs(observed - shots * twirled) <= 5 * np.sqrt(shots * twirled) + 1).all()
    # The bound on the distance from exact relaxation is that of docs/reference/sampling.md.
    assert np.abs(observed / shots - exact).sum() / 2 < 0.13


@pytest.mark.parametrize("method", METHODS)
class TestWait:
    SPEC = TestbedSpec(t1_ms=10, t2_ms=4)

    def test_excited_qubit_decays_to_0_with_t1_of_its_own_execution(self, method):
        operations = [(Gate.X, 0), Operation(Gate.DELAY, 0, angles=(0.01,)), *measure_qubits(1)]
        job = build_scheduled_job(operations, [[0, 10, 10], [20, 50, 50]], self.SPEC, 40_000)
        probability = (math.exp(-1) + math.exp(-3)) / 2
        assert_probabilities(sample_counts(job, method), {"1": probability, "0": 1 - probability})
        assert sample_counts(replace(job, ideal=True), method) == {"1": 40_000}

    def test_superposition_decays_with_t2(self, method):
        job = build_scheduled_job([(Gate.H, 0), (Gate.H, 0), *measure_qubits(1)], [[0, 2, 2]], self.SPEC, 40_000)
        probability = (1 + math.exp(-0.5)) / 2
        assert_probabilities(sample_counts(job, method), {"0": probability, "1": 1 - probability})

    def test_unused_or_reset_qubit_does_not_relax(self, method):
        operations = [(Gate.X, 0), (Gate.RESET, 0), (Gate.ID, 0), (Gate.ID, 1), (Gate.CX, 0, 1), *measure_qubits(2)]
        job = build_scheduled_job(operations, [[0, 0, 20, 20, 50, 50, 50]], self.SPEC, 1000)
        assert sample_counts(job, method) == {"00": 1000}

    def test_condition_sees_the_readout_error(self, method):
        flip = Operation(Gate.X, 2, condition=Condition("equals", (0,), (1,)))
        spec = TestbedSpec(processor_overrides=(ProcessorOverride(0, readout_error=0.2),))
        job = build_scheduled_job([*measure_qubits(1), flip, (Gate.MEASURE, 2, -1, 1)], [[0, 0, 0]], spec, 10_000)
        assert_probabilities(sample_counts(job, method), {"00": 0.8, "11": 0.2})
