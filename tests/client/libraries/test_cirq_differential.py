"""Random Cirq circuits give the results of Cirq's simulator, and Cirq's wrong decompositions are not used."""

import itertools
import random

import numpy as np
import pytest
from qiskit.quantum_info import Statevector

import qlease
from qlease.client.sources import load_source
from qlease.compiler.source import parse_source
from tests.client.libraries.distributions import (
    SHOTS,
    assert_distribution,
    assert_unitary,
    draw_expression,
    draw_unitary,
)
from tests.compiler.reference import convert_to_qiskit

cirq = pytest.importorskip("cirq")
sympy = pytest.importorskip("sympy")
QasmUGate = cirq.circuits.qasm_output.QasmUGate

# Names that OpenQASM defines, an input's own name, and one that is no identifier.
SYMBOL_NAMES = ["tau", "euler", "input_1", "q", "a b"]
EIGEN_GATES = [cirq.X, cirq.Y, cirq.Z, cirq.H, cirq.CZ, cirq.CX, cirq.SWAP, cirq.ISWAP, cirq.ZZ, cirq.CCZ, cirq.CCX]
# Each takes a function that draws an angle, which may have symbols.
SYMBOLIC_GATES = [
    *(lambda draw, gate=gate: gate ** draw() for gate in [*EIGEN_GATES, cirq.XX, cirq.YY]),
    *(lambda draw, build=build: build(draw()) for build in (cirq.rx, cirq.ry, cirq.rz, cirq.ms, cirq.givens)),
    lambda draw: cirq.ZPowGate(exponent=draw(), global_shift=0.3),
    lambda draw: cirq.PhasedXPowGate(phase_exponent=draw(), exponent=draw()),
    lambda draw: cirq.PhasedXZGate(x_exponent=draw(), z_exponent=draw(), axis_phase_exponent=draw()),
    lambda draw: cirq.FSimGate(draw(), draw()),
    lambda draw: cirq.PhasedFSimGate(draw(), draw(), draw(), draw(), draw()),
    lambda draw: QasmUGate(draw(), draw(), draw()),
    lambda draw: cirq.TwoQubitDiagonalGate([draw() for _ in range(4)]),
    lambda draw: cirq.ThreeQubitDiagonalGate([draw() for _ in range(8)]),
    lambda draw: cirq.DiagonalGate([draw() for _ in range(4)]),
    lambda draw: cirq.PhaseGradientGate(num_qubits=3, exponent=draw()),
    lambda draw: cirq.ParallelGate(cirq.Y ** draw(), 2),
    lambda draw: cirq.PauliStringPhasorGate(cirq.DensePauliString("XZY"), exponent_neg=draw(), exponent_pos=draw()),
]
NUMERIC_GATES = [
    *(lambda rng, gate=gate: gate for gate in [*EIGEN_GATES, cirq.S, cirq.T**-1, cirq.CSWAP, cirq.IdentityGate(2)]),
    *(lambda rng, count=count: cirq.MatrixGate(draw_unitary(rng, count)) for count in (1, 2, 3)),
    lambda rng: cirq.UniformSuperpositionGate(rng.randint(1, 8), 3),
    lambda rng: cirq.QubitPermutationGate(rng.sample(range(3), 3)),
    lambda rng: cirq.QuantumFourierTransformGate(3, without_reverse=rng.random() < 0.5) ** -1,
    lambda rng: cirq.DensePauliString(rng.choices("IXYZ", k=3), coefficient=rng.choice([1, -1, 1j])),
    lambda rng: rng.choice(cirq.SingleQubitCliffordGate.all_single_qubit_cliffords),
    lambda rng: cirq.PauliInteractionGate(cirq.X, True, cirq.Y, False, exponent=rng.random()),
    lambda rng: cirq.BooleanHamiltonianGate(["a", "b"], ["a & ~b"], rng.random()),
    lambda rng: cirq.GlobalPhaseGate(np.exp(1j * rng.random())),
    *(lambda rng, build=build: build(lambda: draw_expression(rng, ())) for build in SYMBOLIC_GATES),
]


def draw_qubits(rng, count):
    kind = rng.choice(
        [cirq.LineQubit, lambda index: cirq.GridQubit(*divmod(index, 2)), lambda index: cirq.q(f"n{index}")]
    )
    return [kind(index) for index in range(count)]


def apply_gate(rng, gate, qubits, max_control_count=2):
    """Return `gate` on some of `qubits` in any order, and under controls with any values."""
    operands = rng.sample(qubits, len(qubits))
    operation = gate.on(*operands[: cirq.num_qubits(gate)])
    if not (controls := operands[cirq.num_qubits(gate) :][: rng.randint(0, max_control_count)]):
        return operation
    values = [rng.choice([0, 1, False, True, (0, 1)]) for _ in controls]
    values = [value if isinstance(value, tuple) else (value,) for value in values]
    if rng.random() < 0.2:
        values = cirq.SumOfProducts(rng.sample(list(itertools.product((False, True), repeat=len(controls))), 2))
    return operation.controlled_by(*controls, control_values=values)


def draw_condition(rng):
    return rng.choice(["first", "z key", sympy.Eq(sympy.Symbol("first"), rng.randrange(5))])


@pytest.mark.parametrize("seed", range(len(NUMERIC_GATES)))
def test_gate_has_its_matrix_under_any_controls(seed):
    rng = random.Random(seed)
    for max_control_count in (0, 0, 1, 2):
        qubits = draw_qubits(rng, 4)
        circuit = cirq.Circuit(
            cirq.I.on_each(qubits),
            apply_gate(rng, NUMERIC_GATES[seed % len(NUMERIC_GATES)](rng), qubits, max_control_count),
        )
        assert_unitary(circuit, circuit.unitary())


@pytest.mark.parametrize("exponent", [0, 0.25, -0.25, 0.5, -0.5, 1, -1, 1.5, 2, 3, 0.3])
def test_unchecked_gates_have_their_matrices_at_special_exponents(exponent):
    qubits = cirq.LineQubit.range(2)
    kinds = cirq.XPowGate, cirq.YPowGate, cirq.ZPowGate, cirq.HPowGate, cirq.CZPowGate, cirq.CXPowGate
    gates = [kind(exponent=exponent, global_shift=shift) for kind in kinds for shift in (0, -0.5, 0.3)]
    for gate in [*gates, *(build(exponent * np.pi) for build in (cirq.rx, cirq.ry, cirq.rz))]:
        circuit = cirq.Circuit(gate(*qubits[: gate.num_qubits()][::-1]))
        assert_unitary(circuit, circuit.unitary())


@pytest.mark.parametrize("seed", range(len(SYMBOLIC_GATES)))
def test_random_circuit_has_the_distribution_of_the_simulator(cluster, seed):
    rng = random.Random(seed)
    *data, first, second = qubits = rng.sample(draw_qubits(rng, 6), 6)
    symbols = [sympy.Symbol(name) for name in rng.sample(SYMBOL_NAMES, 2)]
    layer = [cirq.MatrixGate(draw_unitary(rng, 1))(qubit) for qubit in data]
    circuit = cirq.Circuit(
        layer,
        [cirq.X(qubit) ** rng.randrange(2) for qubit in (first, second)],
        cirq.measure(first, second, key="first", invert_mask=(rng.random() < 0.5,)),
        cirq.measure(second, key="z key"),
        [cirq.rx(symbol)(data[0]) for symbol in symbols],
    )
    gate = SYMBOLIC_GATES[seed % len(SYMBOLIC_GATES)](lambda: draw_expression(rng, symbols))
    circuit.append(apply_gate(rng, gate, data, max_control_count=0))
    for _ in range(4):
        operation = apply_gate(rng, rng.choice(NUMERIC_GATES)(rng), data)
        for _ in range(rng.randrange(3)):
            body = cirq.FrozenCircuit(operation.with_classical_controls(draw_condition(rng)), cirq.T(data[1]))
            operation = cirq.CircuitOperation(body, repetitions=rng.randint(1, 2)).with_tags("tag")
        circuit.append(operation.with_classical_controls(*(draw_condition(rng) for _ in range(rng.randrange(2)))))
    circuit.append(layer)
    measured = circuit + cirq.measure(*data, key="m")
    points = [{symbol: rng.uniform(-5, 5) for symbol in symbols} for _ in range(2)]
    bindings = {symbol.name: [point[symbol] for point in points] for symbol in symbols}
    for point, counts in zip(
        points, cluster.submit_batch(measured, bindings, shots=SHOTS, ideal=True).result().counts, strict=True
    ):
        expected = cirq.Simulator(dtype=np.complex128).simulate(circuit, point, qubit_order=qubits)
        result = qlease.convert_counts(measured, counts)
        assert_distribution(
            result.measurements["m"], (abs(expected.final_state_vector) ** 2).reshape(16, 4).sum(axis=1)
        )
        assert all((result.measurements[key] == bits).all() for key, bits in expected.measurements.items())


def run_points(cluster, operations, bindings, qubits):
    circuit = cirq.Circuit(operations, cirq.measure(*qubits, key="m"))
    counts = cluster.submit_batch(circuit, bindings, shots=20, ideal=True).result().counts
    return [set(qlease.convert_counts(circuit, item).histogram(key="m")) for item in counts]


@pytest.mark.parametrize("name", SYMBOL_NAMES)
@pytest.mark.parametrize("assumptions", [{"real": True}, {"nonnegative": True}])
def test_symbol_with_assumptions_takes_its_values(cluster, name, assumptions):
    symbol, (first, second) = sympy.Symbol(name, **assumptions), cirq.LineQubit.range(2)
    operations = [cirq.X(first) ** symbol, cirq.SWAP(first, second) ** sympy.sin(symbol * sympy.pi / 2)]
    assert run_points(cluster, operations, {name: [0, 1]}, (first, second)) == [{0b00}, {0b01}]


@pytest.mark.parametrize("seed", range(len(SYMBOLIC_GATES)))
def test_controlled_gate_with_symbols_is_exact_or_refused_by_name(cluster, seed):
    rng, qubits, symbol = random.Random(seed), cirq.LineQubit.range(4), sympy.Symbol("t", real=True)
    gate = SYMBOLIC_GATES[seed % len(SYMBOLIC_GATES)](lambda: rng.uniform(-2, 2) * symbol)
    control, *targets = rng.sample(qubits, 1 + gate.num_qubits())
    operation = gate.on(*targets).controlled_by(control, control_values=[rng.random() < 0.7])
    layer = [cirq.MatrixGate(draw_unitary(rng, 1))(qubit) for qubit in qubits]
    circuit, values = cirq.Circuit(layer, operation, layer), [-3.3, 0.4, 5.1]
    measured = circuit + cirq.measure(*qubits, key="m")
    try:
        batch = cluster.submit_batch(measured, {"t": values}, shots=SHOTS, ideal=True)
    except qlease.InvalidInputError as error:
        assert str(operation)[:30] in error.message
        with pytest.raises((ValueError, TypeError), match=r"can't be decomposed|Cannot convert expression"):
            cirq.decompose(cirq.resolve_parameters_once(operation, {"t": sympy.Symbol("s")}), keep=is_rotation)
        return
    for value, counts in zip(values, batch.result().counts, strict=True):
        state = cirq.final_state_vector(circuit, param_resolver={"t": value}, dtype=np.complex128)
        assert_distribution(qlease.convert_counts(measured, counts).measurements["m"], abs(state) ** 2)


def is_rotation(operation):
    gate = operation.gate
    kinds = cirq.XPowGate, cirq.YPowGate, cirq.ZPowGate, cirq.CZPowGate, cirq.GlobalPhaseGate
    is_phase = isinstance(getattr(gate, "sub_gate", None), cirq.GlobalPhaseGate)
    return not cirq.is_parameterized(operation) or isinstance(gate, kinds) or is_phase


class MisleadingGate(cirq.Gate):
    """A gate whose text and decomposition are those of other gates."""

    def __init__(self, exponent=1):
        self.exponent = exponent

    def _num_qubits_(self):
        return 2

    def _unitary_(self):
        return cirq.unitary(cirq.ISWAP**self.exponent, NotImplemented)

    def _is_parameterized_(self):
        return cirq.is_parameterized(self.exponent)

    def _resolve_parameters_(self, resolver, recursive):
        return MisleadingGate(resolver.value_of(self.exponent))

    def _decompose_(self, qubits):
        return cirq.SWAP(*qubits) ** self.exponent

    def _qasm_(self, args, qubits):
        return args.format("cz {0},{1};\n", *qubits)

    def __str__(self):
        return "Misleading"


@pytest.mark.parametrize("control_count", [0, 1])
def test_matrix_replaces_a_wrong_decomposition(control_count):
    first, second, *controls = cirq.LineQubit.range(2 + control_count)
    circuit = cirq.Circuit(MisleadingGate(0.7)(second, first).controlled_by(*controls))
    assert_unitary(circuit, circuit.unitary())


def test_wrong_decomposition_is_refused_where_no_matrix_replaces_it(cluster):
    first, second, *controls = cirq.LineQubit.range(12)
    with pytest.raises(qlease.InvalidInputError, match=r"Misleading.*no decomposition that equals it"):
        run_points(cluster, MisleadingGate(sympy.Symbol("t"))(first, second), {"t": [0, 0, 1]}, [first])
    with pytest.raises(qlease.InvalidInputError, match=r"Misleading.*differs from its matrix"):
        cluster.submit(cirq.Circuit(MisleadingGate()(first, second).controlled_by(*controls)))


@pytest.mark.parametrize(
    "build_operation",
    [
        lambda qubits: cirq.UniformSuperpositionGate(1027, 11).on(*qubits),
        lambda qubits: cirq.rz(2 * np.pi)(qubits[0]).controlled_by(*qubits[1:], control_values=[False] * 9 + [True]),
        lambda qubits: (
            cirq.ThreeQubitDiagonalGate([0, np.pi] * 4).on(qubits[0], qubits[2], qubits[1]).controlled_by(*qubits[3:])
        ),
    ],
)
def test_gate_that_is_too_wide_for_a_comparison_has_its_state(build_operation):
    qubits = cirq.LineQubit.range(11)
    circuit = cirq.Circuit(cirq.H.on_each(qubits), build_operation(qubits))
    actual = Statevector(convert_to_qiskit(parse_source(load_source(circuit)))).reverse_qargs()
    assert actual.equiv(circuit.final_state_vector(dtype=np.complex128), atol=1e-6)


@pytest.mark.parametrize(
    "gate", [cirq.Z**1e-4, cirq.ry(3e-4), cirq.PhasedXZGate(x_exponent=1e-4, z_exponent=0.3, axis_phase_exponent=0.1)]
)
def test_small_rotation_under_six_controls_is_exact(gate):
    """Cirq's decomposition rounds these angles."""
    circuit = cirq.Circuit(gate.controlled(6, [1, 0, 1, 1, 1, 0]).on(*cirq.LineQubit.range(7)[::-1]))
    assert_unitary(circuit, circuit.unitary())
