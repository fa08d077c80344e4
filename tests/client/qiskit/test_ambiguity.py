"""A gate beside any form of its inverse gives exact counts, or is refused because Qiskit's synthesis of it is wrong."""

import numpy as np
import pytest
import qiskit
import scipy.linalg
import scipy.stats
from qiskit import QuantumCircuit, qasm3, transpile
from qiskit.circuit import AnnotatedOperation, InverseModifier, Parameter
from qiskit.circuit.library import DiagonalGate, Initialize, Isometry, QFTGate, StatePreparation
from qiskit.quantum_info import Statevector

from qlease import QleaseBackend
from qlease.client.qiskit.source import export_circuit, export_parameterized
from qlease.client.qiskit_definitions import inline_definitions
from qlease.model.errors import InvalidInputError
from tests.expected_failures import expect_error

AMPLITUDE_FAMILIES = {
    "narrow_gaussian": lambda rng, indices: np.exp(-rng.uniform(2, 10) * (indices - indices.mean()) ** 2),
    "wave_packet": lambda rng, indices: np.exp(-rng.uniform(2, 10) * (indices - rng.uniform(0, 7)) ** 2 + 1j * indices),
    "wide_gaussian": lambda rng, indices: np.exp(-((indices / rng.uniform(20, 400)) ** 2)),
    "poisson": lambda rng, indices: scipy.stats.poisson.pmf(indices, rng.uniform(0.1, 4)) ** 0.5,
}
WRONG_SIGN_GATE = StatePreparation(np.exp(-100 * np.linspace(-1, 1, 8) ** 2), normalize=True)


def build_circuit(*operations):
    circuit = QuantumCircuit(max(operation.num_qubits for operation in operations))
    for operation in operations:
        circuit.compose(operation, range(operation.num_qubits), inplace=True)
    return circuit


def add_open_controls(gate, control_count, annotated=False):
    """The controls are the last qubits, and in state 0."""
    circuit = QuantumCircuit(gate.num_qubits + control_count)
    operands = circuit.qubits[gate.num_qubits :] + circuit.qubits[: gate.num_qubits]
    circuit.append(gate.control(control_count, ctrl_state=0, annotated=annotated), operands)
    return circuit


def translate_gate(gate, *basis_gates):
    return transpile(build_circuit(gate), basis_gates=list(basis_gates), optimization_level=1)


RECOGNIZED_INVERSES = {
    "inverse": lambda gate: gate.inverse(),
    "annotated_inverse": lambda gate: AnnotatedOperation(gate, InverseModifier()),
    "annotated_power": lambda gate: gate.power(-1, annotated=True),
    "annotated_control": lambda gate: add_open_controls(gate.inverse(), 1, annotated=True),
    "two_controls": lambda gate: add_open_controls(gate.inverse(), 2),
    "uncompute": lambda gate: Initialize(gate.params).gates_to_uncompute(),
    "isometry": lambda gate: Isometry(np.array(gate.params), 0, 0).inverse(),
}
EXPANDED_INVERSES = {
    "power": lambda gate: gate.power(-1),
    "controlled_power": lambda gate: add_open_controls(gate.power(-1), 1),
    "decomposed_power": lambda gate: build_circuit(gate.power(-1)).decompose(),
    "controlled_circuit": lambda gate: add_open_controls(build_circuit(gate.inverse()).to_gate(), 2),
    "decomposed": lambda gate: build_circuit(gate.inverse()).decompose(reps=9),
    "nested": lambda gate: build_circuit(gate.inverse()).decompose(reps=9).to_gate(),
    "multiplexers": lambda gate: Isometry(np.array(gate.params), 0, 0).inv_gate(),
    "cz_basis": lambda gate: translate_gate(gate.inverse(), "cz", "rz", "sx"),
    "ecr_basis": lambda gate: translate_gate(gate.inverse(), "ecr", "rz", "sx", "x"),
    "cp_basis": lambda gate: translate_gate(gate.power(-1), "cp", "u"),
}
INVERSES = RECOGNIZED_INVERSES | EXPANDED_INVERSES


@pytest.fixture(scope="module")
def sampled_states():
    """Pairs of a state and whether Qiskit's synthesis is wrong. Of each family, the one with the largest error."""
    rng, result = np.random.default_rng(1), []
    for build_amplitudes in AMPLITUDE_FAMILIES.values():
        candidates = []
        for _ in range(150):
            state = build_amplitudes(rng, np.arange(8))
            state /= np.linalg.norm(state)
            try:
                candidates.append((np.linalg.norm(Statevector(StatePreparation(state)).data - state), state))
            except ValueError:
                # Qiskit cannot derive any gate from this state.
                continue
        error, state = max(candidates, key=lambda candidate: candidate[0])
        result.append((state, error > 1e-5))
    assert {is_wrong for _, is_wrong in result} == {False, True}
    return result


def assert_exact_amplification(state, gate, inverse, optimization_level=None):
    """Prepare `state`, apply Hadamard gates, reflect about `state`, and compare the probabilities with NumPy's."""
    (hadamards := QuantumCircuit(3)).h(range(3))
    # `transpile` keeps an annotated diagonal, so every `cx` is from `gate` or `inverse`.
    reflection = DiagonalGate([-1] + [1] * 7).power(1, annotated=True)
    circuit = build_circuit(gate, hadamards, inverse, reflection, gate)
    if optimization_level is not None:
        backend = QleaseBackend(testbed="small")
        circuit = transpile(circuit, backend, optimization_level=optimization_level, seed_transpiler=1)
    actual = Statevector(qasm3.loads(export_circuit(circuit))).probabilities(range(3))
    marked = scipy.linalg.hadamard(8) @ state / np.sqrt(8)
    assert actual == pytest.approx(abs(marked - 2 * np.vdot(state, marked) * state) ** 2, abs=1e-4)


@pytest.mark.parametrize("optimization_level", [None, 0, 1, 2, 3])
@pytest.mark.parametrize("name", INVERSES)
def test_amplification_is_exact_or_refused(name, optimization_level, sampled_states):
    if qiskit.__version__.startswith("2.4.") and name in ("uncompute", "decomposed_power", "cp_basis"):
        pytest.skip("Qiskit 2.4 cannot decompose these powers, and its gates_to_uncompute() is refused")
    for state, is_wrong in sampled_states:
        gate, message = StatePreparation(state), None
        try:
            assert_exact_amplification(state, gate, INVERSES[name](gate), optimization_level)
        except InvalidInputError as error:
            message = str(error)
        assert message is None or (is_wrong and name in EXPANDED_INVERSES and "inline_definitions" in message)


@pytest.mark.parametrize("name", ["power", "decomposed_power", "controlled_circuit", "cz_basis"])
def test_advice_of_the_refusal_gives_exact_counts(name):
    gate = inline_definitions(build_circuit(WRONG_SIGN_GATE)).to_gate()
    assert_exact_amplification(np.array(WRONG_SIGN_GATE.params), gate, INVERSES[name](gate), 2)


@pytest.mark.parametrize("optimization_level", [None, 1, 2])
@pytest.mark.parametrize("other", [QFTGate(3), QFTGate(3).inverse(), StatePreparation(np.arange(8), normalize=True)])
def test_underived_and_disconnected_gates_are_accepted_at_any_width(other, optimization_level):
    circuit = build_circuit(QuantumCircuit(40), WRONG_SIGN_GATE, other)
    circuit.cx(3, range(4, 40))
    circuit.measure_all()
    if optimization_level is not None:
        circuit = transpile(circuit, QleaseBackend(testbed="small"), optimization_level=optimization_level)
    assert export_circuit(circuit).count("measure") == 40


def test_gates_are_accepted_if_the_sign_error_does_not_change_the_counts():
    circuit = QuantumCircuit(4, 1)
    circuit.initialize(WRONG_SIGN_GATE.params, range(3))
    circuit.ccx(0, 1, 3)
    circuit.h(range(3))
    circuit.measure(3, 0)
    exported = qasm3.loads(export_circuit(circuit)).remove_final_measurements(inplace=False)
    assert Statevector(exported).probabilities([3]) == pytest.approx([0.5, 0.5])


@pytest.mark.parametrize("obstacle", ["width", "parameter", "measurement", "reset", "loop"])
def test_circuit_whose_counts_cannot_be_compared_is_refused(obstacle):
    circuit = QuantumCircuit(40 if obstacle == "width" else 3, 1)
    circuit.append(WRONG_SIGN_GATE, range(3))
    inverse = translate_gate(WRONG_SIGN_GATE.power(-1), "cx", "u")
    if obstacle == "loop":
        circuit.for_loop(range(1), None, inverse, range(3), [])
    else:
        if obstacle == "parameter":
            circuit.rx(Parameter("angle"), 0)
        elif obstacle == "measurement":
            circuit.measure(0, 0)
        elif obstacle == "reset":
            circuit.reset(0)
        circuit.compose(inverse, range(3), inplace=True)
    with pytest.raises(InvalidInputError, match="inline_definitions"):
        export_parameterized(circuit)


def test_wrong_global_phase_matters_only_under_a_control():
    gate = StatePreparation([-1, 0])
    uncontrolled = build_circuit(QuantumCircuit(40), gate)
    uncontrolled.cx(0, 1)
    assert "cx" in export_circuit(uncontrolled)
    (hadamard := QuantumCircuit(2)).h(1)
    controlled = build_circuit(hadamard, add_open_controls(gate, 1), add_open_controls(gate.power(-1), 1), hadamard)
    with pytest.raises(InvalidInputError, match="inline_definitions"):
        export_circuit(controlled)


@expect_error("every cx counts as derived from the wrong synthesis", InvalidInputError, "may have derived from")
def test_distribution_followed_by_one_cx_is_accepted():
    suffix = QuantumCircuit(3)
    suffix.cx(0, 1)
    suffix.ry(1.0, range(3))
    actual = Statevector(qasm3.loads(export_circuit(build_circuit(WRONG_SIGN_GATE, suffix))))
    assert actual.equiv(Statevector(WRONG_SIGN_GATE.params).evolve(suffix))
