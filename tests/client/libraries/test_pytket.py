"""pytket circuits give the results of pytket's own state vector."""

import numpy as np
import pytest

import qlease
from tests.client.libraries.distributions import SHOTS, assert_distribution

pytket = pytest.importorskip("pytket")
pauli = pytest.importorskip("pytket.pauli")
sympy = pytest.importorskip("sympy")


def run_circuit(cluster, circuit, shots=SHOTS):
    return qlease.convert_counts(circuit, cluster.submit(circuit, shots=shots, ideal=True).result().counts)


def add_layers(gates):
    """Surround `gates` with rotations, so that the outcomes depend on their phases."""
    layer = pytket.Circuit(3)
    for qubit in range(3):
        layer.PhasedX(0.4, 0.2 * qubit + 0.1, qubit)
    circuit = layer.copy()
    circuit.append(gates)
    circuit.append(layer)
    return circuit


def build_box():
    return pytket.circuit.PauliExpBox([pauli.Pauli.X, pauli.Pauli.Y, pauli.Pauli.Z], 0.3)


@pytest.mark.parametrize(
    "add_gate",
    [
        lambda circuit: circuit.TK1(0.1, 0.5, 0.7, 1).TK2(0.1, 0.2, 0.3, 2, 0),
        lambda circuit: circuit.ZZPhase(0.3, 0, 1).ISWAP(0.4, 1, 2).FSim(0.2, 0.6, 2, 0),
        lambda circuit: circuit.CRz(0.3, 0, 1).CU3(0.1, 0.2, 0.3, 1, 2).CCX(2, 0, 1).CSWAP(1, 0, 2),
        lambda circuit: circuit.CV(0, 1).CSX(1, 2).ECR(2, 0).XXPhase3(0.2, 0, 1, 2),
        lambda circuit: circuit.add_gate(build_box(), [2, 0, 1]),
    ],
)
def test_gates_have_the_distribution_of_the_state_vector(cluster, add_gate):
    circuit = add_layers(add_gate(pytket.Circuit(3)))
    probabilities = np.abs(circuit.get_statevector()) ** 2
    assert_distribution(run_circuit(cluster, circuit.measure_all()).get_shots(), probabilities)


def test_bits_are_in_the_order_of_pytket(cluster):
    circuit = pytket.Circuit()
    qubits, (last, first) = circuit.add_q_register("q", 3), (circuit.add_c_register(name, 2) for name in "za")
    circuit.add_bit(single := pytket.Bit("m", 0))
    circuit.X(qubits[0]).SWAP(qubits[0], qubits[2]).Measure(qubits[2], last[0]).Measure(qubits[2], single)
    circuit.replace_SWAPs()
    result = run_circuit(cluster, circuit, 7)
    assert result.get_counts() == {(0, 0, 1, 1, 0): 7}
    assert result.get_counts([last[0], first[0]]) == {(1, 0): 7}


def test_conditions_read_measured_bits(cluster):
    circuit = pytket.Circuit(4, 4).H(0).H(1).Measure(0, 0).Measure(1, 1)
    bits = circuit.bits
    circuit.X(2, condition_bits=[1], condition_value=0).X(3, condition=bits[0] ^ bits[1]).Measure(2, 2).Measure(3, 3)
    outcomes = set(run_circuit(cluster, circuit, 200).get_counts(bits))
    assert outcomes == {(a, b, 1 - b, a ^ b) for a in (0, 1) for b in (0, 1)}


def test_batch_binds_symbols(cluster):
    t, s = sympy.symbols("t s")
    circuit = add_layers(pytket.Circuit(3).Rx(t, 0).ZZPhase(s / 2 + sympy.Rational(1, 3), 0, 1).TK1(t * s, t**2, 1, 2))
    measured, bindings = circuit.copy().measure_all(), {t: [0.3, 1.1], "s": [0.9, -0.4]}
    batch = cluster.submit_batch(measured, bindings, shots=SHOTS, ideal=True)
    for counts, *values in zip(batch.result().counts, *bindings.values(), strict=True):
        (bound := circuit.copy()).symbol_substitution(dict(zip((t, s), values, strict=True)))
        assert_distribution(qlease.convert_counts(measured, counts).get_shots(), np.abs(bound.get_statevector()) ** 2)
    with pytest.raises(qlease.InvalidInputError, match="symbol 's' has no value"):
        cluster.submit(measured)


def test_unsupported_circuit_is_refused(cluster):
    circuit = pytket.Circuit()
    circuit.add_qubit(pytket.Qubit("grid", 0, 1))
    with pytest.raises(qlease.InvalidInputError, match="cannot export the pytket circuit"):
        cluster.submit(circuit)


@pytest.mark.parametrize(
    ("add_operation", "message"),
    [
        (lambda circuit: circuit.add_gate(pytket.OpType.Collapse, [0]), "Collapse"),
        (lambda circuit: circuit.add_c_transform([1, 0], [0]), "ClassicalTransform"),
        (lambda circuit: circuit.add_c_predicate([True, False, False, False], [0, 1], 2, "AND"), "ExplicitPredicate"),
        (lambda circuit: circuit.get_rng_num(circuit.add_c_register("r", 32)), "RNGNum"),
        (lambda circuit: circuit.add_bit(pytket.Bit("gap", 1)), "'gap' has a gap"),
    ],
)
def test_unsupported_operation_is_refused_by_name(cluster, add_operation, message):
    add_operation(circuit := pytket.Circuit(1, 3))
    with pytest.raises(qlease.InvalidInputError, match=message):
        cluster.submit(circuit)


def test_barrier_may_include_bits(cluster):
    circuit = pytket.Circuit(2, 2).X(0).Measure(0, 0).add_barrier([0, 1], [0, 1])
    circuit.X(1, condition=pytket.circuit.reg_eq(circuit.get_c_register("c"), 1)).Measure(1, 1)
    assert cluster.submit(circuit, shots=5, ideal=True).result().counts == {"11": 5}


def test_partition_follows_qubits_whose_indices_have_gaps(cluster):
    circuit, (first, second) = pytket.Circuit(), (pytket.Qubit("node", index) for index in (2, 5))
    circuit.add_qubit(second)
    circuit.add_qubit(first)
    results = cluster.submit(circuit.CX(first, second), partition=[3, 0], pinned=True).fetch_record().results
    assert results["processors"].map(list).tolist() == [[3, 0]]
