"""Random QNodes give the results of `default.qubit`."""

import random

import numpy as np
import pytest

from qlease import InvalidInputError
from qlease.compiler.source import parse_source
from qlease.model.circuit import Gate
from tests.client.libraries.distributions import SHOTS, assert_unitary, draw_unitary

qml = pytest.importorskip("pennylane")
export_operations = pytest.importorskip("qlease.client.libraries.pennylane_export").export_operations

ONE_ANGLE_NAMES = (
    "RX RY RZ PhaseShift U1 CRX CRY CRZ ControlledPhaseShift CPhaseShift00 CPhaseShift01 CPhaseShift10 IsingXX IsingYY "
    "IsingZZ IsingXY PSWAP SingleExcitation SingleExcitationPlus SingleExcitationMinus FermionicSWAP DoubleExcitation "
    "DoubleExcitationPlus OrbitalRotation"
)
OTHER_NAMES = "X Y Z H S T SX CNOT CY CZ CH SWAP ISWAP SISWAP ECR CSWAP Toffoli CCZ Rot CRot U2 U3 QubitSum QubitCarry"


def draw_named_gate(rng, wires, name):
    kind = getattr(qml, name)
    return kind(*(rng.uniform(-7, 7) for _ in range(kind.num_params)), wires=wires[: kind.num_wires])


GATES = [
    *(
        lambda rng, wires, name=name: draw_named_gate(rng, wires, name)
        for name in f"{ONE_ANGLE_NAMES} {OTHER_NAMES}".split()
    ),
    *(lambda rng, wires, count=count: qml.QubitUnitary(draw_unitary(rng, count), wires[:count]) for count in (1, 2, 3)),
    lambda rng, wires: qml.DiagonalQubitUnitary(np.exp(1j * np.angle(draw_unitary(rng, 2)[0])), wires[:2]),
    lambda rng, wires: qml.PauliRot(rng.random(), "".join(rng.choices("IXYZ", k=3)), wires[:3]),
    lambda rng, wires: qml.MultiRZ(rng.random(), wires[:3]),
    lambda rng, wires: qml.PCPhase(rng.random(), rng.randrange(5), wires[:2]),
    lambda rng, wires: qml.MultiControlledX(wires, [rng.random() < 0.5 for _ in wires[1:]]),
    lambda rng, wires: qml.IntegerComparator(rng.randrange(8), geq=rng.random() < 0.5, wires=wires),
    lambda rng, wires: qml.SpecialUnitary(np.array([rng.random() for _ in range(15)]), wires[:2]),
    lambda rng, wires: qml.exp(qml.X(wires[0]) @ qml.Y(wires[1]), 1j * rng.random()),
    lambda rng, wires: qml.prod(qml.RX(rng.random(), wires[0]), qml.CNOT(wires[:2])),
    lambda rng, wires: qml.GlobalPhase(rng.random(), wires[0]),
    lambda rng, wires: qml.QFT(wires[:3]),
    lambda rng, wires: qml.GroverOperator(wires[:3]),
    lambda rng, wires: qml.Permute(wires[:3], rng.sample(wires[:3], 3)),
]


def draw_gate(rng, wires, build_gate):
    """Return a gate on some of `wires` in any order, which may be inverted, raised to a power or controlled."""
    gate = build_gate(rng, rng.sample(wires, len(wires)))
    gate = rng.choice(
        [gate, gate, qml.adjoint(gate), qml.pow(gate, rng.choice([2, 3, 0.5] if gate.has_matrix else [2]))]
    )
    controls = [wire for wire in wires if wire not in gate.wires and rng.random() < 0.4]
    return qml.ctrl(gate, controls, [rng.choice([0, 1, False, True]) for _ in controls]) if controls else gate


def draw_wires(rng):
    return rng.sample(rng.choice([[0, 1, 2, 3], [0, 1, 2, 3], [1, 2, 5, 7], ["b", 0, "a", 1]]), 4)


def draw_layer(rng, wires):
    return [qml.Rot(*(rng.uniform(0, 3) for _ in range(3)), wires=wire) for wire in rng.sample(wires, len(wires))]


def draw_observable(rng, wires):
    def draw_word(letters="IXYZ"):
        return qml.prod(*(getattr(qml, rng.choice(letters))(wire) for wire in rng.sample(wires, rng.randint(1, 3))))

    matrix, first, second = draw_unitary(rng, 2), *rng.sample(wires, 2)
    return rng.choice(
        [
            *(draw_word(), draw_word("IXYZH"), -0.5 * draw_word(), qml.I(first), draw_word("IZ") + draw_word("IZ")),
            *(0.5 * draw_word() - draw_word(), qml.Hamiltonian([0.3, -0.6, 0.2], [draw_word() for _ in range(3)])),
            qml.Hermitian((matrix + matrix.conj().T) / 2, [first, second]),
            qml.Projector([0, 1], [first, second]) + 0.5 * qml.X(first),
            qml.Projector(matrix[0], [first, second]),
            qml.Z(first) @ (qml.X(second) + qml.Y(second)),
        ]
    )


def draw_measurement(rng, wires):
    word = qml.prod(*(rng.choice([qml.I, qml.X, qml.Y, qml.Z])(wire) for wire in rng.sample(wires, rng.randint(1, 3))))
    statistics = [statistic(draw_observable(rng, wires)) for statistic in (qml.expval, qml.var, qml.sample, qml.counts)]
    return rng.choice([*statistics, qml.probs(), qml.probs(rng.sample(wires, 2)), qml.probs(op=word)])


def assert_simulated_results(cluster, operations, measurements, wires=None, mcm_method=None):
    device = qml.device("qlease.qubit", wires=wires, cluster=cluster, ideal=True, seed=1)
    tape = qml.tape.QuantumScript(operations, measurements, shots=SHOTS)
    (results,) = qml.execute([tape], device, mcm_method=mcm_method)
    for measurement, actual in zip(measurements, results if len(measurements) > 1 else [results], strict=True):
        expected_measurements = [measurement]
        if isinstance(measurement, qml.measurements.SampleMP | qml.measurements.CountsMP):
            values = np.repeat(list(actual), list(actual.values())) if isinstance(actual, dict) else actual
            assert np.shape(values) == (SHOTS,)
            operand = measurement.mv if measurement.obs is None else measurement.obs
            actual, expected_measurements = (values.mean(), values.var()), [qml.expval(operand), qml.var(operand)]
        analytic = qml.tape.QuantumScript(operations, expected_measurements)
        (expected,) = qml.execute([analytic], qml.device("default.qubit", wires=wires))
        assert np.shape(actual) == np.shape(expected)
        tolerance = 0.018 if isinstance(measurement, qml.measurements.ProbabilityMP) else 0.07
        assert np.array(actual) == pytest.approx(np.array(expected), abs=tolerance, rel=0.03)


@pytest.mark.parametrize("seed", range(len(GATES)))
def test_random_tape_has_the_results_of_default_qubit(cluster, seed):
    rng = random.Random(seed)
    wires = draw_wires(rng)
    preparation = rng.choice(
        [[], [qml.StatePrep(draw_unitary(rng, 2)[0], wires[:2])], [qml.BasisState([1, 0], wires[2:])]]
    )
    gates = [draw_gate(rng, wires, build_gate) for build_gate in (GATES[seed % len(GATES)], rng.choice(GATES))]
    operations = [*preparation, *draw_layer(rng, wires), *gates, *draw_layer(rng, wires)]
    measurements = [qml.probs(), *(draw_measurement(rng, wires) for _ in range(3))]
    assert_simulated_results(cluster, operations, measurements, rng.choice([None, rng.sample(wires, 4)]))


@pytest.mark.parametrize("seed", range(16))
def test_random_conditions_have_the_results_of_default_qubit(cluster, seed):
    rng, is_deferred = random.Random(seed), seed % 2
    wires = draw_wires(rng)
    layers, gates = (
        [draw_layer(rng, wires) for _ in range(2)],
        [draw_gate(rng, wires, rng.choice(GATES)) for _ in range(2)],
    )
    bits = [qml.measure(wire, reset=is_deferred and rng.random() < 0.5) for wire in rng.sample(wires, 2)]
    first, second = rng.sample(bits, 2)
    conditions = [
        first,
        ~first,
        second == 0,
        second == 1,
        *([first & second, first + second == 1] if is_deferred else []),
    ]
    operations = [
        *layers[0],
        *(bit.measurements[0] for bit in bits),
        *(qml.ops.Conditional(rng.choice(conditions), gate) for gate in gates),
        *layers[1],
    ]
    measurements = [qml.probs(wires), qml.expval(draw_observable(rng, wires))]
    if is_deferred:
        measurements += [qml.expval(first), qml.expval(2 * first - second), qml.var(first + second), qml.counts(second)]
        measurements += [qml.probs(op=first), qml.probs(op=[first, second]), qml.sample(~first + 0)]
    assert_simulated_results(cluster, operations, measurements, mcm_method="deferred" if is_deferred else None)


@pytest.mark.parametrize("other", [qml.X, qml.Y, qml.Z])
def test_probabilities_read_an_identity_in_the_computational_basis(cluster, other):
    measurements = [qml.expval(other(1)), qml.probs(op=qml.X(0) @ qml.I(1)), qml.probs(op=qml.I(1)), qml.var(qml.I(0))]
    assert_simulated_results(cluster, [qml.H(0), qml.X(1)], measurements)


class MisleadingGate(qml.operation.Operation):
    """A gate whose decomposition is that of another gate."""

    num_wires = 2

    @staticmethod
    def compute_matrix():
        return qml.ISWAP.compute_matrix()

    @staticmethod
    def compute_decomposition(wires):
        return [qml.SWAP(wires)]


def test_matrix_replaces_a_wrong_decomposition(cluster):
    layer = draw_layer(random.Random(0), [0, 1])
    assert_simulated_results(cluster, [*layer, MisleadingGate([1, 0]), *layer], [qml.probs()])


class MisleadingObservable(qml.Hadamard):
    """An observable whose rotation is that of another basis."""

    pauli_rep = None

    def diagonalizing_gates(self):
        return [qml.H(self.wires)]


def test_matrix_replaces_a_wrong_diagonalization(cluster):
    device = qml.device("qlease.qubit", cluster=cluster, ideal=True, seed=1)
    tape = qml.tape.QuantumScript([qml.RY(np.pi / 4, 0)], [qml.expval(MisleadingObservable(0))], shots=100)
    assert qml.execute([tape], device) == pytest.approx([1])


def test_gate_whose_decomposition_raises_runs_as_its_matrix(cluster):
    assert_simulated_results(cluster, [qml.pow(qml.exp(qml.X(0) @ qml.Y(1), 0.3j), 2)], [qml.probs()])


@pytest.mark.parametrize(
    ("gate", "max_two_qubit_count"),
    [
        (qml.MultiControlledX([1, 2, 3, 4], work_wires=[0]), 24),
        (qml.adjoint(qml.MultiControlledX([1, 2, 3, 4], work_wires=[0])), 24),
        (qml.ctrl(qml.RZ(1.3, 4), range(4)), 24),
        (qml.ctrl(qml.RY(1.3, 6), range(6)), 96),
        (qml.ctrl(qml.Z(6), range(6)), 200),
        (qml.GroverOperator(range(1, 7), work_wires=[0]), 72),
    ],
    ids=lambda value: getattr(value, "name", None),
)
def test_gate_with_work_wires_keeps_its_decomposition(cluster, gate, max_two_qubit_count):
    circuit = parse_source(export_operations([gate], range(7), can_add_wires=False))
    assert sum(kind in (Gate.CX, Gate.CZ) for kind in circuit.gates) <= max_two_qubit_count
    layer = [qml.RY(2.5, wire) for wire in range(7)]
    assert_simulated_results(cluster, [*layer, gate, *layer], [qml.probs(range(7))])


@pytest.mark.parametrize("wrap_gate", [lambda gate: gate, qml.adjoint])
@pytest.mark.parametrize(
    "gate",
    [
        qml.PauliRot(0.9, "XYZIXYZ", [3, 0, 1, 2, 6, 5, 4]),
        qml.exp(2 * qml.pauli.string_to_pauli_word("XYZZXYZ"), 0.4j),
        qml.evolve(qml.pauli.string_to_pauli_word("YYZZXYZ"), 0.4),
    ],
    ids=lambda gate: gate.name,
)
def test_wide_pauli_rotation_is_compared_without_its_dense_matrix(cluster, monkeypatch, gate, wrap_gate):
    layer = draw_layer(random.Random(0), range(7))
    assert_simulated_results(cluster, [*layer, wrap_gate(gate), *layer], [qml.probs(range(7))])
    monkeypatch.setattr(type(gate), "matrix", None)
    assert "cx " in export_operations([wrap_gate(gate)], range(7), can_add_wires=False)
    monkeypatch.setattr(type(gate), "decomposition", lambda gate: [qml.X(0)])
    with pytest.raises(InvalidInputError):
        export_operations([gate], range(7), can_add_wires=False)


@pytest.mark.parametrize("wire_count", [6, 7])
def test_state_in_single_precision_keeps_its_decomposition(cluster, wire_count):
    amplitudes, wires = np.exp(-(np.linspace(-6, 6, 2**wire_count) ** 2)), range(wire_count)
    single, double = (qml.AmplitudeEmbedding(amplitudes.astype(kind), wires, normalize=True) for kind in "fd")
    single_text, double_text = (export_operations([gate], wires, can_add_wires=False) for gate in (single, double))
    assert 0 < single_text.count("cx ") == double_text.count("cx ")
    assert_simulated_results(cluster, [single], [qml.probs(wires)])


@pytest.mark.parametrize("control_values", [[0, 0, 1, 1, 0, 0], [1, 1, 0, 1, 1, 1]])
def test_controlled_rotation_near_a_full_turn_is_exact(control_values):
    """PennyLane's decomposition rounds this angle."""
    wires = range(len(control_values) + 1)
    gate = qml.ctrl(qml.RX(1.999 * np.pi, 0), wires[1:], control_values)
    text = export_operations([gate], wires, can_add_wires=False).partition("c[0] = measure")[0]
    assert_unitary(text, gate.matrix(wire_order=wires))
