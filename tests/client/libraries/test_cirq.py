"""Cirq circuits give the results of Cirq's simulator."""

import numpy as np
import pytest

import qlease
from tests.client.libraries.distributions import SHOTS, assert_distribution

cirq = pytest.importorskip("cirq")
sympy = pytest.importorskip("sympy")

QUBITS = A, B, C = cirq.LineQubit.range(3)
T, S = sympy.symbols("t θ")
KEY, BODY = cirq.MeasurementKey("k"), cirq.FrozenCircuit(cirq.X(A), cirq.measure(A, key="k"))


def run_circuit(cluster, circuit, shots=SHOTS, **options):
    return qlease.convert_counts(circuit, cluster.submit(circuit, shots=shots, ideal=True, **options).result().counts)


def assert_simulated_result(result, circuit):
    state = cirq.drop_terminal_measurements(circuit).final_state_vector(qubit_order=QUBITS, dtype=np.complex128)
    assert_distribution(result.measurements["m"], np.abs(state) ** 2)


def build_interference(*operations):
    """Surround `operations` with rotations, so that the outcomes depend on their phases."""
    layer = [cirq.PhasedXPowGate(phase_exponent=0.2 * i + 0.1, exponent=0.4)(qubit) for i, qubit in enumerate(QUBITS)]
    return cirq.Circuit(layer, operations, layer, cirq.measure(*QUBITS, key="m"))


@pytest.mark.parametrize(
    "operation",
    [
        cirq.FSimGate(0.4, 0.9)(A, C),
        cirq.ISWAP(C, B) ** 0.3,
        cirq.CCZ(A, B, C) ** 0.5,
        cirq.CSWAP(B, A, C),
        cirq.rx(0.7)(B).controlled_by(A, C, control_values=[0, 1]),
        cirq.XPowGate(global_shift=0.3)(B).controlled_by(A),
        cirq.MatrixGate(cirq.testing.random_unitary(8, random_state=1))(B, C, A),
        cirq.CircuitOperation(cirq.FrozenCircuit(cirq.CNOT(A, B) ** 0.2, cirq.T(B)), repetitions=3).with_tags("tag"),
        cirq.qft(*QUBITS),
        cirq.rx(np.float32(0.7))(A),
        cirq.MatrixGate(cirq.testing.random_unitary(4, random_state=1).astype(np.complex64), unitary_check_atol=1e-6)(
            C, A
        ),
    ],
    ids=lambda operation: str(operation)[:12],
)
def test_gate_has_the_distribution_of_the_simulator(cluster, operation):
    circuit = build_interference(operation)
    assert_simulated_result(run_circuit(cluster, circuit), circuit)


def test_keys_and_bits_are_in_the_order_of_cirq(cluster):
    first, second, third = cirq.GridQubit(0, 1), cirq.GridQubit(1, 0), cirq.GridQubit(0, 0)
    circuit = cirq.FrozenCircuit(
        cirq.X(first),
        cirq.CNOT(first, third),
        cirq.measure(first, second, third, key="z key", invert_mask=(False, False, True)),
        cirq.measure(second, third, key="a"),
        cirq.measure(first),
    )
    result, expected = run_circuit(cluster, circuit, 5), cirq.Simulator().run(circuit, repetitions=5)
    assert result.data.equals(expected.data) and result.histogram(key="z key") == {0b100: 5}
    results = cluster.submit(circuit, partition=[0, 3, 3], pinned=True).fetch_record().results
    assert results.query("name == 'cx'")["processors"].map(list).tolist() == [[3, 0]]


@pytest.mark.parametrize("bits", [(0, 0), (0, 1), (1, 0)])
@pytest.mark.parametrize("condition", ["c", *(sympy.Eq(sympy.Symbol("c"), value) for value in (1, 2, 4))], ids=str)
def test_condition_covers_a_whole_gate_and_reads_big_endian(cluster, bits, condition):
    circuit = cirq.Circuit(
        [cirq.X(qubit) for qubit, bit in zip((A, B), bits, strict=True) if bit],
        cirq.measure(A, B, key="c"),
        cirq.reset_each(A, B),
        cirq.DensePauliString("XXX").on(*QUBITS).with_classical_controls(condition),
        cirq.CCZ(*QUBITS).with_classical_controls(condition),
        cirq.measure(*QUBITS, key="m"),
    )
    assert run_circuit(cluster, circuit, 20).data.equals(cirq.Simulator().run(circuit, repetitions=20).data)


def test_batch_binds_symbols(cluster):
    circuit = build_interference(
        cirq.rx(T)(A),
        cirq.Y(B) ** (S / 2 + sympy.Rational(1, 3)),
        cirq.ZZ(A, C) ** (T * S),
        cirq.FSimGate(T, sympy.cos(S))(B, C),
        cirq.CNOT(A, B) ** (T**2),
        cirq.rz(S)(C).controlled_by(A),
        cirq.PhasedXPowGate(phase_exponent=S, exponent=T)(B),
        cirq.ISWAP(A, C) ** S,
    )
    bindings = {T: [0.3, 1.1], "θ": [0.9, -0.4]}
    batch = cluster.submit_batch(circuit, bindings, shots=SHOTS, ideal=True)
    for counts, t, s in zip(batch.result().counts, *bindings.values(), strict=True):
        assert_simulated_result(qlease.convert_counts(circuit, counts), cirq.resolve_parameters(circuit, {T: t, S: s}))
    with pytest.raises(qlease.InvalidInputError, match="parameter 'θ' has no values"):
        cluster.submit_batch(circuit, {T: [0.1]})


def test_wait_relaxes_each_of_its_qubits(cluster):
    circuit = cirq.Circuit(cirq.X.on_each(A, B), cirq.wait(A, B, millis=10), cirq.measure(A, B, key="m"))
    counts = cluster.submit(circuit, shots=SHOTS, noise={"t1_ms": 10}).result().counts
    assert qlease.convert_counts(circuit, counts).measurements["m"].mean(axis=0) == pytest.approx(np.exp(-1), abs=0.02)


@pytest.mark.parametrize(
    ("operations", "message"),
    [
        ([cirq.X(A) ** T], "symbol 't' has no value"),
        ([cirq.depolarize(0.1)(A)], "depolarize"),
        ([cirq.measure(A, key="m"), cirq.measure(B, key="m")], "'m' is used twice"),
        ([cirq.measure_single_paulistring(cirq.X(A))], "only `cirq.measure`"),
        ([cirq.X(A).with_classical_controls("k")], "'k', which is not measured"),
        ([cirq.measure(A, key="k"), cirq.X(A).with_classical_controls(sympy.Symbol("k") > 0)], "neither a key"),
        ([cirq.X(A).with_classical_controls("k"), cirq.measure(A, key="k")], "'k', which is not measured before"),
        ([cirq.measure(A, key="k"), cirq.X(A).with_classical_controls(cirq.KeyCondition(KEY, -2))], r"k\[-2\]"),
        ([cirq.CircuitOperation(BODY, repeat_until=cirq.KeyCondition(KEY))], "repeat_until=k; write the loop"),
        ([cirq.CircuitOperation(BODY, repetitions=T)], "repetitions=t"),
        ([cirq.CircuitOperation(BODY, repetitions=10**9)], "limit of 1,000,000 operations"),
        ([cirq.measure(A, confusion_map={(0,): np.eye(2)})], "confusion_map"),
        ([cirq.wait(A, millis=1).controlled_by(B)], "a wait takes no control"),
        ([cirq.X(A) ** np.nan], r"X\*\*nan"),
        ([cirq.IdentityGate(qid_shape=(3,))(cirq.LineQid(0, 3))], "qudit"),
    ],
)
def test_unsupported_circuit_is_refused(cluster, operations, message):
    with pytest.raises(qlease.InvalidInputError, match=message):
        cluster.submit(cirq.Circuit(operations))


@pytest.mark.parametrize(
    ("operation", "message"),
    [
        (cirq.wait(A, millis=T), r"WaitGate\(t ms\).*the input 't' changes the structure"),
        (cirq.X(A) ** (1 / (T - 6)), r"X\*\*.*the input 't' is not finite at point 6"),
        (cirq.X(A) ** sympy.sinh(T), r"sinh\(t\) is not supported"),
    ],
)
def test_refusal_of_a_point_has_the_names_of_the_gate_and_the_symbol(cluster, operation, message):
    with pytest.raises(qlease.InvalidInputError, match=message):
        cluster.submit_batch(cirq.Circuit(operation), {"t": range(100)})
