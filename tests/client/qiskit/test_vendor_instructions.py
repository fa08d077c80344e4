"""Circuits that were written for IBM Runtime, Aer or PennyLane run unchanged."""

import copy

import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.circuit import Instruction, Parameter
from qiskit.quantum_info import Kraus
from qiskit_aer import noise

import qlease


@pytest.fixture(scope="module")
def backend():
    return qlease.QleaseBackend(qlease.VirtualCluster("small"), ideal=True, shots=4000, seed_simulator=1)


def run_circuit(backend, circuit, is_transpiled=False):
    counts = backend.run(transpile(circuit, backend) if is_transpiled else circuit).result().get_counts()
    return {outcome: count / 4000 for outcome, count in counts.items()}


def build_noisy_circuit(error):
    circuit = QuantumCircuit(3)
    circuit.append(error, [2, 0, 1][: error.num_qubits])
    circuit.measure_all()
    return circuit


@pytest.mark.parametrize("is_transpiled", [False, True])
def test_mid_circuit_measurement_and_reset_of_ibm(backend, is_transpiled):
    circuit = QuantumCircuit(2, 3)
    circuit.h(0)
    circuit.append(Instruction("measure_2", 1, 1, []), [0], [0])
    with circuit.if_test((0, 1)):
        circuit.x(1)
        circuit.append(Instruction("reset_2", 1, 0, []), [0])
    circuit.measure([0, 1], [1, 2])
    assert run_circuit(backend, circuit, is_transpiled) == pytest.approx({"000": 0.5, "101": 0.5}, abs=0.03)


def test_instruction_with_the_name_of_a_measurement_keeps_its_definition(backend):
    body, circuit = QuantumCircuit(1, 1, name="measure_x"), QuantumCircuit(1, 1)
    body.h(0)
    body.measure(0, 0)
    circuit.h(0)
    circuit.append(body.to_instruction(), [0], [0])
    assert run_circuit(backend, circuit) == {"0": 1}


@pytest.mark.parametrize("is_transpiled", [False, True])
@pytest.mark.parametrize(
    ("error", "expected"),
    [
        (noise.depolarizing_error(0.4, 2), {"000": 0.7, "001": 0.1, "100": 0.1, "101": 0.1}),
        (noise.pauli_error([("IX", 0.3), ("YZ", 0.1), ("II", 0.6)]), {"000": 0.6, "100": 0.3, "001": 0.1}),
        (noise.PauliError(["XI", "II"], [0.2, 0.8]), {"000": 0.8, "001": 0.2}),
        (noise.PauliLindbladError(["Y"], [0.3466]), {"000": 0.75, "100": 0.25}),
        (noise.pauli_error([("X", 1)]), {"100": 1}),
        (noise.phase_damping_error(0.5), {"000": 1}),
        (Kraus(noise.depolarizing_error(0.5, 1)), {"000": 0.75, "100": 0.25}),
    ],
)
def test_pauli_error_of_aer(backend, error, expected, is_transpiled):
    assert run_circuit(backend, build_noisy_circuit(error), is_transpiled) == pytest.approx(expected, abs=0.03)


def test_pauli_error_in_a_loop_of_a_batch(backend):
    circuit = QuantumCircuit(1, 1)
    circuit.rx(angle := Parameter("angle"), 0)
    with circuit.for_loop(range(2)):
        circuit.append(noise.pauli_error([("X", 0.1), ("I", 0.9)]), [0])
    circuit.measure(0, 0)
    results = backend.run(circuit, parameter_binds=[{angle: [0, 3.14159]}]).result().get_counts()
    assert [counts["1"] / 4000 for counts in results] == pytest.approx([0.18, 0.82], abs=0.03)


@pytest.mark.parametrize(
    ("error", "message"),
    [(noise.amplitude_damping_error(0.1), "only Pauli channels"), (noise.depolarizing_error(0.1, 3), "on 3 qubits")],
)
def test_other_noise_is_refused(backend, error, message):
    with pytest.raises(qlease.InvalidInputError, match=message):
        backend.run(build_noisy_circuit(error))


@pytest.mark.filterwarnings("ignore:Providing `coupling_map`")
@pytest.mark.parametrize("options", [{}, {"basis_gates": ["cx", "u"]}])
def test_qubit_count_of_the_backend_pads_no_circuit(backend, options):
    circuit = QuantumCircuit(3)
    circuit.cx(0, 2)
    assert backend.num_qubits >= 96 * 256
    assert transpile(circuit, backend, **options).num_qubits == 3


def test_copy_of_the_backend_shares_its_cluster_but_not_its_options():
    with qlease.QleaseBackend("http://127.0.0.1:1", token="secret") as backend:
        clone = copy.deepcopy(backend)
        clone.set_options(shots=7)
        client = clone.get_client()
        clone.close()
        assert backend.get_client() is client
        assert (backend.options.shots, clone.options.shots) == (1024, 7)
