"""Gates that a matrix or a vector defines are exported exactly, and every gate on its own operands."""

import numpy as np
import pytest
import scipy.linalg
from qiskit import ClassicalRegister, QuantumCircuit, qasm3, transpile
from qiskit.circuit import AnnotatedOperation, Gate, InverseModifier, Parameter
from qiskit.circuit.library import (
    HalfAdderGate,
    HamiltonianGate,
    Isometry,
    MCMTGate,
    MCXGate,
    PauliEvolutionGate,
    RXXGate,
    RYGate,
    StatePreparation,
    UCGate,
    UnitaryGate,
    WeightedSumGate,
    XGate,
)
from qiskit.quantum_info import (
    Clifford,
    Operator,
    SparsePauliOp,
    Statevector,
    random_clifford,
    random_statevector,
    random_unitary,
)
from qiskit.synthesis import MatrixExponential
from qiskit.transpiler import TranspilerError, generate_preset_pass_manager
from qiskit.utils import should_run_in_parallel

from qlease import QleaseBackend
from qlease.client.qiskit.sizes import estimate_operation_count
from qlease.client.qiskit.source import export_circuit, export_parameterized
from qlease.client.submissions import build_submission
from qlease.compiler.source import parse_source
from qlease.model.errors import InvalidInputError
from tests.expected_failures import expect_error, expect_failure

WEAK_RXX = RXXGate(5e-5).to_matrix()
ROTATIONS = [RYGate(angle).to_matrix() for angle in (1e-7, 1e-9, np.pi / 2, 1e-7)]
ISING = SparsePauliOp(["ZZII", "IZZI", "IIZZ", "XIII", "IXII", "IIXI", "IIIX"])
HEISENBERG = SparsePauliOp(["XX", "YY", "ZZ"], [1, 2, -3]).to_matrix()


def build_gaussian(qubit_count, exponent, center=0.0, wave_number=0.0):
    positions = np.linspace(-1, 1, 2**qubit_count)
    amplitudes = np.exp(-exponent * (positions - center) ** 2 + 1j * wave_number * positions)
    return amplitudes / np.linalg.norm(amplitudes)


def build_circuit(operation):
    circuit = QuantumCircuit(operation.num_qubits)
    circuit.append(operation, circuit.qubits)
    return circuit


def export_and_load(circuit, optimization_level=None):
    if optimization_level is not None:
        circuit = transpile(circuit, QleaseBackend(testbed="small"), optimization_level=optimization_level)
    return qasm3.loads(export_circuit(circuit))


def add_control(matrix, control_count=1, state=1):
    projector = np.diag(np.arange(2**control_count) == state)
    return np.kron(matrix, projector) + np.kron(np.eye(len(matrix)), np.eye(len(projector)) - projector)


def assert_equal_up_to_phase(actual, expected):
    phase = np.exp(1j * np.angle(np.vdot(actual, expected)))
    assert abs(actual * phase - expected).max() < 2e-9


@pytest.mark.parametrize("optimization_level", [None, 0, 2, 3])
@pytest.mark.parametrize("arguments", [(3, 100), (5, 200, 0.3, 10), (6, 200, 0.5, 1), (8, 10, 0.5, 5), (8, 37.3)])
def test_initialize_prepares_the_phases(arguments, optimization_level):
    amplitudes = build_gaussian(*arguments)
    circuit = QuantumCircuit(arguments[0])
    circuit.x(0)
    circuit.initialize(amplitudes)
    assert_equal_up_to_phase(Statevector(export_and_load(circuit, optimization_level)).data, amplitudes)


@pytest.mark.parametrize("optimization_level", [None, 2])
def test_inverse_and_controlled_state_preparation_use_one_unitary(optimization_level):
    amplitudes = build_gaussian(3, 100)
    gate = StatePreparation(amplitudes)
    forward, inverse, controlled = (
        Operator(export_and_load(build_circuit(item), optimization_level)).data
        for item in (gate, gate.inverse(), gate.control(annotated=False))
    )
    assert_equal_up_to_phase(forward[:, 0], amplitudes)
    assert_equal_up_to_phase(inverse, forward.conj().T)
    assert_equal_up_to_phase(controlled, add_control(forward * np.vdot(forward[:, 0], amplitudes)))


MATRIX_CASES = {
    "unitary": (lambda: UnitaryGate(WEAK_RXX), WEAK_RXX),
    "three_interactions": (lambda: HamiltonianGate(HEISENBERG, 3e-6), scipy.linalg.expm(-3e-6j * HEISENBERG)),
    "hamiltonian": (lambda: HamiltonianGate(ISING, 0.01), scipy.linalg.expm(-0.01j * ISING.to_matrix())),
    "evolution": (
        lambda: PauliEvolutionGate(ISING, 0.01, synthesis=MatrixExponential()),
        scipy.linalg.expm(-0.01j * ISING.to_matrix()),
    ),
    "multiplexer": (lambda: UCGate(ROTATIONS), scipy.linalg.block_diag(*ROTATIONS)),
    "multiplexer_with_unused_control": (
        lambda: UCGate(ROTATIONS[:2] * 2 + ROTATIONS[2:] * 2),
        scipy.linalg.block_diag(*ROTATIONS[:2] * 2, *ROTATIONS[2:] * 2),
    ),
    "controlled": (lambda: UnitaryGate(WEAK_RXX).control(), add_control(WEAK_RXX)),
}
MODIFIER_CASES = {
    "open_controls": (lambda: UnitaryGate(WEAK_RXX).control(2, ctrl_state=1), add_control(WEAK_RXX, 2, 1)),
    "annotated": (lambda: UnitaryGate(1j * WEAK_RXX).control(annotated=True), add_control(1j * WEAK_RXX)),
    "controlled_circuit": (
        lambda: build_circuit(UnitaryGate(1j * WEAK_RXX)).to_gate().control(2, ctrl_state=2, annotated=False),
        add_control(1j * WEAK_RXX, 2, 2),
    ),
    "power": (lambda: UnitaryGate(WEAK_RXX @ WEAK_RXX).power(0.5, annotated=True), WEAK_RXX),
    "controlled_power": (
        lambda: UnitaryGate(WEAK_RXX @ WEAK_RXX).power(0.5, annotated=True).control(),
        add_control(WEAK_RXX),
    ),
}


@pytest.mark.parametrize(
    ("name", "optimization_level"),
    [(name, level) for name in MATRIX_CASES for level in (None, 1, 2)] + [(name, None) for name in MODIFIER_CASES],
)
def test_gate_has_its_matrix(name, optimization_level):
    build_gate, expected = (MATRIX_CASES | MODIFIER_CASES)[name]
    assert_equal_up_to_phase(Operator(export_and_load(build_circuit(build_gate()), optimization_level)).data, expected)


@pytest.mark.parametrize("optimization_level", [None, 2])
@pytest.mark.parametrize("column_count", [1, 2, 8])
def test_isometry_has_its_columns(column_count, optimization_level):
    amplitudes = build_gaussian(3, 100)[:, None]
    columns = np.hstack([amplitudes, scipy.linalg.null_space(amplitudes.T)])[:, :column_count]
    exported = export_and_load(build_circuit(Isometry(columns, 1, 1)), optimization_level)
    assert_equal_up_to_phase(Operator(exported).data[:8, :column_count], columns)


@pytest.mark.parametrize(
    ("gate", "cx_count"),
    [
        (UnitaryGate(WEAK_RXX), 2),
        (HamiltonianGate(HEISENBERG, 3e-6), 3),
        (UnitaryGate(random_unitary(4, seed=1)), 3),
        (StatePreparation(random_statevector(16, seed=1)), 11),
    ],
)
def test_cx_count(gate, cx_count):
    assert export_and_load(build_circuit(gate)).count_ops()["cx"] == cx_count


@pytest.mark.parametrize("optimization_level", [None, 2])
@pytest.mark.parametrize("method_name", ["initialize", "prepare_state"])
@pytest.mark.parametrize(("argument", "label"), [("r-1", "r-1"), (6, "110")])
def test_state_from_a_label_or_an_integer(argument, label, method_name, optimization_level):
    circuit = QuantumCircuit(3)
    getattr(circuit, method_name)(argument)
    actual = Statevector(export_and_load(circuit, optimization_level))
    assert_equal_up_to_phase(actual.data, Statevector.from_label(label).data)


def test_clifford_matrix_is_exported_as_clifford_gates():
    for seed in range(20):
        clifford = random_clifford(2, seed=seed)
        assert Clifford(export_and_load(build_circuit(UnitaryGate(clifford)))) == clifford


@pytest.mark.parametrize(("entry", "message"), [(0.5, "not unitary"), (np.nan, "not finite")])
def test_invalid_matrix_is_refused(entry, message):
    with pytest.raises(InvalidInputError, match=message):
        export_circuit(build_circuit(UnitaryGate(np.diag([1, entry]), check_input=False)))


def test_inexact_controlled_gate_with_assigned_parameter():
    body = build_circuit(UnitaryGate(WEAK_RXX))
    body.rxx(Parameter("angle"), 0, 1)
    eager, annotated = (
        build_circuit(body.to_gate().control(annotated=value)).assign_parameters([0.3]) for value in (False, True)
    )
    for circuit in (eager, annotated):
        assert_equal_up_to_phase(Operator(export_and_load(circuit)).data, add_control(RXXGate(0.30005).to_matrix()))


@expect_failure("Qiskit discards the matrix before the export", "actual * phase - expected")
def test_inverse_of_a_multiplexer():
    exported = export_and_load(build_circuit(UCGate(ROTATIONS).inverse()))
    assert_equal_up_to_phase(Operator(exported).data, scipy.linalg.block_diag(*ROTATIONS).conj().T)


def build_controlled_preparation(form, amplitudes):
    """Return a circuit that prepares `amplitudes` on its first three qubits, and leaves 1 and 0 on the next two."""
    gate = StatePreparation(amplitudes)
    controlled = build_circuit(gate).to_gate().control(annotated=False)
    operation = {
        "circuit": controlled,
        "nested": build_circuit(controlled).to_instruction(),
        "many_controls": gate.control(4, ctrl_state=1, annotated=False),
    }[form]
    circuit = QuantumCircuit(max(5, operation.num_qubits + 1))
    circuit.x(4)
    circuit.append(operation, [*range(4, operation.num_qubits + 1), 0, 1, 2])
    circuit.swap(3, 4)
    return circuit


@pytest.mark.parametrize(
    ("form", "optimization_level"), [*(("circuit", level) for level in range(4)), ("nested", 2), ("many_controls", 2)]
)
def test_transpile_keeps_the_state_of_a_controlled_preparation(form, optimization_level):
    amplitudes = build_gaussian(3, 100)
    circuit = build_controlled_preparation(form, amplitudes)
    transpiled = transpile(circuit, QleaseBackend(), optimization_level=optimization_level)
    assert_equal_up_to_phase(Statevector(export_and_load(transpiled)).data[8:16], amplitudes)
    assert transpiled.layout is None or transpiled.layout.final_index_layout() == list(range(circuit.num_qubits))


def test_transpile_checks_each_circuit_of_a_list_in_other_processes():
    states = [build_gaussian(3, exponent) for exponent in (1, 100)]
    circuits = [build_controlled_preparation("circuit", state) for state in states]
    with should_run_in_parallel.override(True):
        results = transpile(circuits, QleaseBackend(), num_processes=2)
        with pytest.raises(TranspilerError, match="differs from its matrix or state"):
            transpile(circuits, target=QleaseBackend().target, num_processes=2)
    for transpiled, state in zip(results, states, strict=True):
        assert Statevector(export_and_load(transpiled)).probabilities(range(3)) == pytest.approx(abs(state) ** 2)


@pytest.mark.filterwarnings("ignore:Providing `coupling_map`")
@pytest.mark.parametrize("optimization_level", range(4))
@pytest.mark.parametrize("has_backend", [True, False])
def test_transpile_raises_only_for_a_wrong_synthesis_that_it_cannot_keep(has_backend, optimization_level):
    backend = QleaseBackend()
    options = {"backend": backend, "basis_gates": ["cx", "u"]} if has_backend else {"target": backend.target}
    pass_manager = generate_preset_pass_manager(optimization_level, **options)
    with pytest.raises(TranspilerError, match="'state_preparation' differs from its matrix or state"):
        pass_manager.run(build_controlled_preparation("circuit", build_gaussian(3, 100)))
    circuit = build_controlled_preparation("circuit", build_gaussian(3, 1))
    assert Statevector(Operator.from_circuit(pass_manager.run(circuit)).data[:, 0]).equiv(Statevector(circuit))


@pytest.mark.parametrize("is_in_block", [False, True])
@pytest.mark.parametrize(
    "gate",
    [
        MCXGate(4),
        MCXGate(4, ctrl_state=5),
        XGate().power(1, annotated=True).control(4),
        MCMTGate(XGate(), 4, 2),
        HalfAdderGate(3),
    ],
)
def test_gate_acts_only_on_its_operands(gate, is_in_block):
    circuit = QuantumCircuit(gate.num_qubits + 3)
    circuit.append(gate, range(gate.num_qubits))
    if is_in_block:
        body, circuit = circuit, circuit.copy_empty_like()
        circuit.box(body, circuit.qubits, [])
    source = export_circuit(circuit)
    assert [index for index in range(circuit.num_qubits) if f"q[{index}]" in source] == list(range(gate.num_qubits))
    assert_equal_up_to_phase(Operator(export_and_load(build_circuit(gate))).data, Operator(gate).data)


def test_gate_that_needs_ancillas_uses_qubits_that_were_reset():
    gate = WeightedSumGate(2, [1, 2])
    circuit = QuantumCircuit(gate.num_qubits + 6)
    circuit.reset(circuit.qubits)
    circuit.barrier()
    circuit.x([0, 1])
    circuit.append(gate, range(gate.num_qubits))
    assert Statevector(export_and_load(circuit)).probabilities()[0b1111] == pytest.approx(1)


@pytest.mark.parametrize(("iteration_count", "executions"), [(150, 1), (1, 300)])
def test_circuit_beyond_the_operation_limit_uses_ancillas(iteration_count, executions):
    body = QuantumCircuit(33)
    body.mcx(list(range(30)), 30)
    circuit = body.copy_empty_like()
    circuit.for_loop(range(iteration_count), None, body, circuit.qubits, [])
    with pytest.warns(UserWarning, match="ancillas"):
        submission = build_submission(circuit, executions=executions)
    assert parse_source(submission.source).operation_count * executions < 400_000


def test_operation_count_estimate_equals_that_of_the_compiler():
    circuit = QuantumCircuit(3)
    with circuit.for_loop(range(3)):
        circuit.h(0)
        circuit.swap(0, 1)
    circuit.ccx(0, 1, 2)
    circuit.crx(0.3, 0, 1)
    circuit.measure_all()
    assert estimate_operation_count(circuit) == parse_source(export_circuit(circuit)).operation_count


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("names", ["xy", "yx"])
def test_controlled_gate_gets_the_values_of_mapped_parameters(names, is_nested):
    parameters = [Parameter("a"), Parameter("b")]
    body = build_circuit(UnitaryGate(WEAK_RXX))
    body.rxx(parameters[0] + 2 * parameters[1], 0, 1)
    gate = body.to_gate(dict(zip(parameters, map(Parameter, names), strict=True)))
    for control_count in (1, 1) if is_nested else (2,):
        gate = gate.control(control_count, ctrl_state=0, annotated=False)
    circuit = build_circuit(gate).assign_parameters({names[0]: 0.1, names[1]: 0.3})
    assert_equal_up_to_phase(Operator(export_and_load(circuit)).data, add_control(RXXGate(0.70005).to_matrix(), 2, 0))


def test_hamiltonian_with_unbound_time_is_refused():
    with pytest.raises(InvalidInputError, match="unbound time"):
        export_parameterized(build_circuit(HamiltonianGate(ISING, Parameter("time"))))


# Qiskit's syntheses of these states have errors of 1.3e-9 and 1.4.
ROUNDED_STATE = np.exp(-(np.arange(16) ** 2)) / np.linalg.norm(np.exp(-(np.arange(16) ** 2)))
WRONG_SIGN_STATE = build_gaussian(3, 100)
INVERSE_EXPANSIONS = {
    "annotated": lambda gate: AnnotatedOperation(gate, InverseModifier()),
    "multiplexers": lambda gate: build_circuit(gate.inverse()).decompose(reps=2),
    "standard_gates": lambda gate: build_circuit(gate.inverse()).decompose(reps=9),
    "controlled": lambda gate: build_circuit(gate.inverse()).to_gate().control(annotated=False),
}


def build_round_trip(gate, inverse):
    """Any controls of `inverse` are in state 1 while it runs."""
    circuit = QuantumCircuit(inverse.num_qubits)
    controls = circuit.qubits[gate.num_qubits :]
    circuit.append(gate, range(gate.num_qubits))
    for control in controls:
        circuit.x(control)
    circuit.append(inverse, controls + circuit.qubits[: gate.num_qubits])
    for control in controls:
        circuit.x(control)
    return circuit


@pytest.mark.parametrize("name", INVERSE_EXPANSIONS)
def test_corrected_state_preparation_cancels_with_its_expanded_inverse(name):
    gate = StatePreparation(ROUNDED_STATE)
    circuit = build_round_trip(gate, INVERSE_EXPANSIONS[name](gate))
    prefix = circuit.copy_empty_like()
    prefix.u(1, 2, 3, range(4))
    actual = Statevector(export_and_load(prefix.compose(circuit), 1))
    assert abs(actual.inner(Statevector(prefix))) == pytest.approx(1, abs=1e-9)


@pytest.mark.parametrize(
    ("gate", "optimization_level"),
    [(Isometry(state, 0, 0), level) for state in (ROUNDED_STATE, WRONG_SIGN_STATE) for level in (None, 1)]
    + [(Isometry(WRONG_SIGN_STATE, 1, 0), 2), (UCGate(ROTATIONS), None)],
)
def test_replaced_gate_cancels_with_its_inverse(gate, optimization_level):
    exported = export_and_load(build_round_trip(gate.inverse(), gate), optimization_level)
    assert_equal_up_to_phase(Operator(exported).data, np.eye(2**gate.num_qubits))


@pytest.mark.parametrize("optimization_level", [0, 2])
@pytest.mark.parametrize("name", ["multiplexers", "standard_gates"])
def test_gate_beside_its_wrong_expansion_is_refused(name, optimization_level):
    gate = StatePreparation(WRONG_SIGN_STATE)
    with pytest.raises(InvalidInputError, match="without transpile or decompose"):
        export_and_load(build_round_trip(gate, INVERSE_EXPANSIONS[name](gate)), optimization_level)


@expect_error("standard gates do not show where they came from", InvalidInputError, "may have derived from")
def test_gate_beside_the_expansion_of_another_state_is_accepted():
    other = build_circuit(StatePreparation(random_statevector(8, seed=1)).inverse()).decompose(reps=9)
    actual = Statevector(export_and_load(build_round_trip(StatePreparation(WRONG_SIGN_STATE), other)))
    assert_equal_up_to_phase(actual.data, Statevector(WRONG_SIGN_STATE).evolve(other).data)


@pytest.mark.parametrize(("control_count", "optimization_level"), [(1, 0), (1, 2), (2, 1)])
def test_transpiled_gate_cancels_with_its_controlled_inverse(control_count, optimization_level):
    gate = StatePreparation(WRONG_SIGN_STATE)
    inverse = build_circuit(gate.inverse()).to_gate().control(control_count, annotated=False)
    exported = export_and_load(build_round_trip(gate, inverse), optimization_level)
    assert Statevector(exported).probabilities()[0] == pytest.approx(1, abs=1e-9)


@pytest.mark.parametrize("optimization_level", [0, 2])
@pytest.mark.parametrize(
    ("control_count", "state", "annotated"), [(1, 0, False), (2, 3, False), (3, 5, False), (4, 2, True)]
)
def test_transpile_keeps_a_controlled_state_preparation(control_count, state, annotated, optimization_level):
    circuit = QuantumCircuit(control_count + 3)
    circuit.prepare_state(state, range(control_count))
    gate = StatePreparation(WRONG_SIGN_STATE).control(control_count, ctrl_state=state, annotated=annotated)
    circuit.append(gate, circuit.qubits)
    actual = Statevector(export_and_load(circuit, optimization_level)).data
    assert_equal_up_to_phase(actual[state :: 2**control_count], WRONG_SIGN_STATE)


@pytest.mark.parametrize("control_count", [0, 1])
def test_gate_beside_the_matrix_of_its_wrong_expansion_is_refused(control_count):
    gate = StatePreparation(WRONG_SIGN_STATE)
    inverse = gate.power(-1).control(control_count, annotated=False) if control_count else gate.power(-1)
    with pytest.raises(InvalidInputError, match="UnitaryGate"):
        export_and_load(build_round_trip(gate, inverse))


def test_gate_beside_its_wrong_expansion_in_another_basis_is_refused():
    gate = StatePreparation(WRONG_SIGN_STATE)
    inverse = transpile(build_circuit(gate.inverse()), basis_gates=["cz", "rz", "sx"], optimization_level=1)
    with pytest.raises(InvalidInputError, match="without transpile or decompose"):
        export_and_load(build_round_trip(gate, inverse))


def test_gate_beside_a_controlled_preparation_of_another_state_is_accepted():
    other = StatePreparation(random_statevector(8, seed=1)).control(1, annotated=False)
    assert export_and_load(build_round_trip(StatePreparation(WRONG_SIGN_STATE), other)).num_qubits == 4


def test_gate_beside_the_decomposed_matrix_of_its_wrong_expansion_is_refused():
    gate = StatePreparation(WRONG_SIGN_STATE)
    inverse = transpile(build_circuit(gate.power(-1)), basis_gates=["cx", "u"], optimization_level=1)
    with pytest.raises(InvalidInputError, match="differs from its matrix or state"):
        export_and_load(build_round_trip(gate, inverse))


@expect_error("a matrix does not show where it came from", InvalidInputError, "may have derived from")
def test_gate_beside_an_unrelated_unitary_is_accepted():
    unitary = UnitaryGate(np.fft.fft(np.eye(8), norm="ortho"))
    assert export_and_load(build_round_trip(StatePreparation(WRONG_SIGN_STATE), unitary)).num_qubits == 3


def test_transpiled_multiplexer_beside_its_wrong_inverse_is_refused():
    (hadamards := QuantumCircuit(3)).h(range(3))
    circuit = build_round_trip(UCGate(ROTATIONS), UCGate(ROTATIONS).inverse())
    with pytest.raises(InvalidInputError, match="without transpile or decompose"):
        export_and_load(hadamards.compose(circuit).compose(hadamards), 2)


@pytest.mark.parametrize("optimization_level", [2, 3])
@pytest.mark.parametrize("is_annotated", [False, True])
def test_transpiled_state_preparation_of_two_qubits(is_annotated, optimization_level):
    amplitudes = np.exp(-((np.arange(4) / 100) ** 2))
    gate = StatePreparation(amplitudes, normalize=True)
    circuit = build_circuit(gate.power(1, annotated=True) if is_annotated else gate)
    circuit.add_register(ClassicalRegister(1, "flag"))
    circuit.if_test((0, 0), circuit.copy(), circuit.qubits, circuit.clbits)
    exported = export_and_load(circuit, optimization_level)
    for gates in (exported.data.pop().operation.blocks[0], exported):
        assert Statevector(gates).equiv(Statevector(gate.params), atol=1e-4)


@pytest.mark.parametrize("depth", [1, 2])
def test_transpiled_decomposition_of_an_inverse_state_preparation(depth):
    amplitudes = build_gaussian(4, 200, 0.3)
    exported = export_and_load(build_circuit(StatePreparation(amplitudes).inverse()).decompose(reps=depth), 2)
    assert Statevector(amplitudes).evolve(exported).probabilities()[0] == pytest.approx(1)


@expect_failure("transpile removes nearly identical gates", "approx(5e-7")
def test_transpile_keeps_a_very_small_angle():
    (circuit := QuantumCircuit(2)).rxx(1e-6, 0, 1)
    assert abs(Operator(export_and_load(circuit, 2)).data[3, 0]) == pytest.approx(5e-7, rel=1e-3)


ANCILLA_FAILURE = expect_failure("transpile takes idle qubits to be 0", "probabilities()[-1]")


@pytest.mark.parametrize("is_initially_zero", [False, pytest.param(True, marks=ANCILLA_FAILURE)])
def test_transpiled_circuit_composed_after_other_gates(is_initially_zero):
    circuit, suffix = QuantumCircuit(9), QuantumCircuit(9)
    circuit.x([0, 1, 2, 3, 4, 6, 7, 8])
    suffix.mcx(list(range(5)), 5)
    suffix = transpile(suffix, QleaseBackend(testbed="small"), qubits_initially_zero=is_initially_zero)
    assert Statevector(export_and_load(circuit.compose(suffix))).probabilities()[-1] == pytest.approx(1)


@pytest.mark.parametrize("optimization_level", [0, 2])
def test_transpile_does_not_take_prepared_qubits_for_clean_ancillas(optimization_level):
    circuit = QuantumCircuit(9)
    circuit.initialize("111011111")
    circuit.mcx(list(range(5)), 5)
    assert Statevector(export_and_load(circuit, optimization_level)).probabilities()[-1] == pytest.approx(1)


@pytest.mark.parametrize("synthesis", [None, MatrixExponential()])
@pytest.mark.parametrize("constant", [0, 1])
def test_evolution_whose_time_cancels_to_a_constant(constant, synthesis):
    time = Parameter("time")
    circuit = build_circuit(PauliEvolutionGate(SparsePauliOp("XX"), time - time + constant, synthesis=synthesis))
    exported = qasm3.loads(export_parameterized(circuit)[0])
    assert_equal_up_to_phase(Operator(exported).data, RXXGate(2 * constant).to_matrix())
    assert circuit.data[0].operation.time.parameters == {time}


class WeakStepGate(Gate):
    def __init__(self, angle):
        super().__init__("weak_step", 2, [angle, 0.5])

    def _define(self):
        self.definition = build_circuit(UnitaryGate(WEAK_RXX))
        self.definition.rxx(sum(self.params), 0, 1)


def test_controlled_subclass_gets_the_value_of_an_expression():
    circuit = build_circuit(WeakStepGate(2 * Parameter("angle")).control(annotated=False)).assign_parameters([0.1])
    assert_equal_up_to_phase(Operator(export_and_load(circuit)).data, add_control(RXXGate(0.70005).to_matrix()))
