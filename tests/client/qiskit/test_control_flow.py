"""Loops and blocks of Qiskit circuits, with custom gates and parameters."""

import math
from random import Random

import numpy as np
import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister, transpile
from qiskit.circuit import BreakLoopOp, Clbit, Instruction, Parameter
from qiskit.circuit.classical import expr, types
from qiskit.circuit.library import HamiltonianGate, RXGate, UGate
from qiskit.transpiler import TranspilerError

from qlease.analysis.virtual import VirtualCluster
from qlease.client.qiskit.backend import QleaseBackend
from qlease.client.qiskit.sweeps import CircuitSweep, build_submissions
from qlease.client.sources import load_source
from qlease.compiler.source import parse_source
from qlease.model.circuit import Gate, view_int32
from qlease.model.errors import InvalidInputError
from qlease.model.results import SamplingJob
from qlease.sampler.sampling import sample_counts
from tests.expected_failures import expect_error


def list_outcomes(source):
    return list(sample_counts(SamplingJob("ab", parse_source(source), 1, 100, True, 1, b"", b"", b"")))


def build_custom_rotation(angle):
    circuit = QuantumCircuit(1, name="rotation")
    circuit.rx(angle, 0)
    return circuit.to_gate()


ROTATIONS = [
    build_custom_rotation,
    lambda angle: HamiltonianGate([[0, 0.5], [0.5, 0]], angle),
    lambda angle: UGate(angle, 2 * angle, -2 * angle).inverse(annotated=True),
]


@pytest.mark.parametrize(
    ("values", "text", "expected"), [(range(3, 0, -1), "{3, 2, 1}", "1"), (range(0, 0, -1), "[0:-1]", "0")]
)
def test_descending_range_does_not_depend_on_the_exporters_end(values, text, expected):
    circuit = QuantumCircuit(1, 1)
    with circuit.for_loop(values):
        circuit.rx(math.pi / 3, 0)
    circuit.measure(0, 0)
    assert text in load_source(circuit)
    assert list_outcomes(load_source(circuit)) == [expected]


@pytest.mark.parametrize("build_rotation", ROTATIONS)
def test_gate_in_a_block_gets_the_value_of_each_iteration(build_rotation):
    circuit = QuantumCircuit(1, 1)
    with circuit.for_loop(range(1, 3)) as index, circuit.if_test((0, 0)):
        circuit.append(build_rotation(math.pi * index), [0])
    circuit.measure(0, 0)
    assert list_outcomes(load_source(circuit)) == ["1"]


@pytest.mark.parametrize("build_rotation", ROTATIONS)
def test_gate_in_a_block_gets_the_value_of_each_job(build_rotation):
    circuit = QuantumCircuit(1, 1)
    with circuit.if_test((0, 0)):
        circuit.append(build_rotation(Parameter("theta")), [0])
    circuit.measure(0, 0)
    for angle, expected in ((math.pi, "1"), (0, "0")):
        (submission,) = build_submissions(CircuitSweep(circuit, np.array([[angle]]), None))
        assert list_outcomes(submission.source) == [expected]


def test_loop_with_a_local_variable_and_an_if_beside_a_custom_gate():
    circuit = QuantumCircuit(2, 2)
    circuit.append(build_custom_rotation(math.pi), [0])
    with circuit.for_loop(range(3)) as index:
        circuit.measure(0, 0)
        circuit.delay(index, 0)
        with circuit.if_test(circuit.add_var("flag", expr.lift(circuit.clbits[0]))):
            circuit.x(1)
    circuit.measure(1, 1)
    assert list_outcomes(load_source(circuit)) == ["11"]


@pytest.mark.parametrize(
    ("build_target", "expected"), [(expr.bit_not, "11"), (lambda register: expr.cast(register, types.Uint(3)), "01")]
)
def test_index_of_an_expression(build_target, expected):
    circuit = QuantumCircuit(2, 2)
    circuit.x(0)
    circuit.measure(0, 0)
    with circuit.if_test(expr.index(build_target(circuit.cregs[0]), 1)):
        circuit.x(1)
    circuit.measure(1, 1)
    assert list_outcomes(load_source(circuit)) == [expected]


def test_literal_in_an_index_wraps_around():
    circuit = QuantumCircuit(2, 2)
    circuit.x(0)
    circuit.measure(0, 0)
    index = circuit.add_var("index", expr.lift(1, types.Uint(1)))
    with circuit.if_test(expr.index(circuit.cregs[0], expr.add(index, 1))):
        circuit.x(1)
    circuit.measure(1, 1)
    assert list_outcomes(load_source(circuit)) == ["11"]


CONDITIONS = [
    lambda block: (block.clbits[1], 1),
    lambda block: (block.cregs[0], 2),
    lambda block: expr.greater(block.cregs[0], 1),
]


def build_block(build_condition):
    """Return a circuit that flips its qubit if its bits are 0b10."""
    block = QuantumCircuit(1, 2)
    with block.if_test(build_condition(block)):
        block.x(0)
    return block


def build_measured_circuit(clbit_count):
    circuit = QuantumCircuit(2, clbit_count)
    circuit.x(0)
    circuit.measure(0, 0)
    return circuit


@pytest.mark.parametrize("build_condition", CONDITIONS)
@pytest.mark.parametrize(("clbits", "expected"), [([1, 0], "101"), ([0, 1], "001")])
@pytest.mark.parametrize("container", ["loop", "loop beside a unitary", "instruction"])
def test_condition_in_a_block_reads_the_bits_of_its_instruction(build_condition, clbits, expected, container):
    circuit, block = build_measured_circuit(3), build_block(build_condition)
    if container == "instruction":
        instruction = Instruction("feedback", 1, 2, [])
        instruction.definition = block
        circuit.append(instruction, [1], clbits)
    else:
        circuit.for_loop(range(1), None, block, [1], clbits)
    if "unitary" in container:
        circuit.unitary(np.eye(2), 0)
    circuit.measure(1, 2)
    assert list_outcomes(load_source(circuit)) == [expected]


def test_nested_condition_of_a_composed_circuit():
    circuit, inner = build_measured_circuit(3), QuantumCircuit(1, 2)
    with inner.for_loop(range(1)), inner.if_test((1, 1)):
        inner.x(0)
    circuit.compose(inner, [1], [1, 0], inplace=True)
    circuit.measure(1, 2)
    assert list_outcomes(load_source(circuit)) == ["101"]


@pytest.mark.parametrize("is_composed", [False, True])
def test_bit_with_another_meaning_outside_its_block_is_refused(is_composed):
    circuit, inner = build_measured_circuit(2), QuantumCircuit(1, 2)
    if is_composed:
        with inner.for_loop(range(1)), inner.if_test((1, 1)):
            inner.measure(0, 0)
        circuit.compose(inner, [1], [1, 0], inplace=True)
    else:
        circuit.for_loop(range(1), None, build_block(CONDITIONS[1]), [1], [1, 0])
    with pytest.raises(InvalidInputError, match="ambiguous"):
        load_source(circuit)


def test_register_over_reordered_bits_is_tested_but_not_stored():
    clbits = [Clbit(), Clbit()]
    circuit = QuantumCircuit(QuantumRegister(2), clbits, register := ClassicalRegister(name="r", bits=clbits[::-1]))
    circuit.x(0)
    circuit.measure(0, 0)
    with circuit.switch(register) as case, case(2):
        circuit.x(1)
    circuit.measure(1, 1)
    assert list_outcomes(load_source(circuit)) == ["11"]
    circuit.store(register, 1)
    with pytest.raises(InvalidInputError, match="store into each bit"):
        load_source(circuit)


@pytest.mark.parametrize(("jump", "expected"), [("break_loop", "1"), ("continue_loop", "0")])
def test_jump_in_a_loop_with_parameters_and_a_custom_gate(jump, expected):
    circuit = QuantumCircuit(1, 1)
    with circuit.for_loop(range(1, 3)) as index:
        circuit.append(build_custom_rotation(Parameter("theta") * (2 * index - 1)), [0])
        getattr(circuit, jump)()
        circuit.h(0)
    circuit.measure(0, 0)
    (submission,) = build_submissions(CircuitSweep(circuit, np.array([[math.pi]]), None))
    assert list_outcomes(submission.source) == [expected]
    circuit.unitary(np.eye(2), 0)
    (submission,) = build_submissions(CircuitSweep(circuit, np.array([[math.pi]]), None))
    assert list_outcomes(submission.source) == [expected]
    circuit.pauli("Z", [0])
    with pytest.raises(InvalidInputError, match="needs synthesis"):
        build_submissions(CircuitSweep(circuit, np.array([[math.pi]]), None))


def test_jump_on_a_measured_bit_skips_the_rest_of_the_iteration():
    circuit = QuantumCircuit(1, 1)
    with circuit.for_loop(range(3)):
        circuit.measure(0, 0)
        with circuit.if_test((0, 1)):
            circuit.continue_loop()
        circuit.x(0)
    expected = QuantumCircuit(1, 1)
    expected.x(0)
    expected.measure(0, 0)
    assert list_outcomes(load_source(circuit)) == list_outcomes(load_source(expected))


@pytest.mark.parametrize(
    ("kind", "name"),
    [
        ("unused index", "_"),
        *(("loop parameter", name) for name in ("flags", "enabled", "q")),
        *(("local variable", name) for name in ("flags", "angle", "q", "switch_dummy")),
    ],
)
def test_local_name_shadows_no_register_variable_or_parameter(kind, name):
    circuit = QuantumCircuit(QuantumRegister(2), flags := ClassicalRegister(2, "flags"))
    enabled, angle = circuit.add_var("enabled", True), Parameter(name if kind == "unused index" else "angle")
    with circuit.for_loop(range(1), Parameter(name) if kind == "loop parameter" else None) as index:
        circuit.rx(angle, 0)
        if kind == "loop parameter":
            circuit.rx(index, 0)
        elif kind == "local variable":
            circuit.add_var(name, expr.lift(0, types.Uint(2)))
        circuit.measure(0, 0)
        with circuit.switch(flags) as case, case(1), circuit.if_test(enabled):
            circuit.x(1)
    circuit.measure(1, 1)
    sweep = CircuitSweep(circuit, np.array([[math.pi], [0]]), None)
    assert build_submissions(sweep) == build_submissions(sweep)
    result = QleaseBackend(VirtualCluster("small")).run(circuit, parameter_binds=[{angle: [math.pi, 0]}], ideal=True)
    assert result.result().get_counts() == [{"11": 1024}, {"00": 1024}]


@pytest.mark.parametrize("build_rotation", [RXGate, build_custom_rotation])
def test_inner_loop_rebinds_the_parameter_of_an_outer_loop(build_rotation):
    circuit, index = QuantumCircuit(1, 1), Parameter("index")
    with circuit.for_loop([2], index):
        circuit.append(build_rotation(math.pi * index), [0])
        with circuit.for_loop([1], index):
            circuit.append(build_rotation(math.pi * index), [0])
    circuit.measure(0, 0)
    assert list_outcomes(load_source(circuit)) == ["1"]


@pytest.mark.parametrize("name", ["noop", "barrier"])
@pytest.mark.parametrize("has_unitary", [False, True])
def test_idle_qubit_of_a_box_waits_for_its_duration(name, has_unitary):
    circuit = QuantumCircuit(3)
    with circuit.box(duration=100, unit="ms"):
        circuit.z(1)
        getattr(circuit, name)(0)
    if has_unitary:
        circuit.unitary(np.eye(2), 2)
    parsed = parse_source(load_source(circuit))
    delayed_qubits = view_int32(parsed.first_qubits)[np.frombuffer(parsed.gates, np.uint8) == Gate.DELAY]
    assert sorted(delayed_qubits) == [0, 1]


def test_block_that_compose_has_widened_is_refused_when_parameters_are_bound():
    circuit, inner = build_measured_circuit(3), QuantumCircuit(1, 2)
    with inner.for_loop(range(1)), inner.if_test((inner.cregs[0], 1)):
        inner.rx(Parameter("theta"), 0)
    circuit.compose(inner, [1], [1, 0], inplace=True)
    with pytest.raises(InvalidInputError, match="cannot export"):
        build_submissions(CircuitSweep(circuit, np.array([[1.0]]), None))


@pytest.mark.parametrize("level", range(4))
def test_transpile_keeps_while_loop_box_and_jumps(level):
    circuit = QuantumCircuit(4, 4)
    counter = circuit.add_var("counter", expr.lift(0, types.Uint(4)))
    with circuit.while_loop(expr.less(counter, 3)):
        circuit.x(0)
        circuit.store(counter, expr.add(counter, 1))
    with circuit.box():
        circuit.x(1)
    with circuit.for_loop(range(2)):
        circuit.append(build_custom_rotation(math.pi), [2])
        circuit.break_loop()
        circuit.rx(-math.pi, 2)
    with circuit.for_loop(range(3)):
        circuit.x(3)
        with circuit.if_test(expr.equal(counter, 3)):
            circuit.continue_loop()
        circuit.store(counter, 0)
        circuit.x([0, 3])
    circuit.measure(range(4), range(4))
    assert list_outcomes(load_source(transpile(circuit, QleaseBackend(), optimization_level=level))) == ["1111"]


@pytest.mark.parametrize("options", [{}, {"translation_method": "translator"}])
def test_transpile_refuses_a_jump_that_it_could_reorder(options):
    with_store = QuantumCircuit(1, 1)
    flag = with_store.add_var("flag", False)
    with with_store.for_loop(range(2)):
        with_store.x(0)
        with_store.break_loop()
        with_store.store(flag, True)
    with_other_qubit, body = QuantumCircuit(2), QuantumCircuit(2)
    body.append(BreakLoopOp(1, 0), [1])
    body.x(0)
    with_other_qubit.for_loop(range(2), None, body, [0, 1], [])
    for circuit in (with_store, with_other_qubit):
        with pytest.raises(TranspilerError, match="break_loop"):
            transpile(circuit, QleaseBackend(), **options)


EARLY_INIT_STAGE = expect_error(
    "the init stage's target has no jumps", TranspilerError, "Unable to translate.*break_loop"
)


@pytest.mark.parametrize("level", [None, 0, 1, pytest.param(3, marks=EARLY_INIT_STAGE)])
def test_transpile_keeps_a_jump_on_three_qubits(level):
    circuit = QuantumCircuit(3, 3)
    with circuit.for_loop(range(2)):
        circuit.x(range(3))
        circuit.break_loop()
    circuit.measure(range(3), range(3))
    assert list_outcomes(load_source(transpile(circuit, QleaseBackend(), optimization_level=level))) == ["111"]


def add_random_loop(circuit, random, depth):
    with circuit.for_loop(range(random.randint(1, 3))):
        for _ in range(random.randint(3, 8)):
            name, qubits = random.choice(["x", "x", "cx", "ccx", "swap", "jump", "loop"]), random.sample(range(4), 3)
            if name == "jump":
                circuit.measure(qubits[0], qubits[1])
                with circuit.if_test((circuit.clbits[qubits[1]], 1)):
                    random.choice([circuit.break_loop, circuit.continue_loop])()
            elif name != "loop":
                getattr(circuit, name)(*qubits[: {"x": 1, "ccx": 3}.get(name, 2)])
            elif depth:
                add_random_loop(circuit, random, depth - 1)


def test_default_transpile_keeps_the_outcome_of_random_loops_with_jumps():
    backend = QleaseBackend()
    for seed in range(60):
        circuit = QuantumCircuit(4, 4)
        add_random_loop(circuit, Random(seed), 1)
        circuit.measure(range(4), range(4))
        assert list_outcomes(load_source(transpile(circuit, backend))) == list_outcomes(load_source(circuit)), seed
    assert "break_loop" not in backend.target
