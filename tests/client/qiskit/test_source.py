"""Exported Qiskit circuits, compiled and sampled, against Aer's counts."""

import random

import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister, transpile
from qiskit.circuit import Clbit, Parameter, Qubit
from qiskit.circuit.classical import expr, types
from qiskit.circuit.library import GlobalPhaseGate, QFTGate
from qiskit.quantum_info import Clifford, random_unitary
from qiskit_aer import AerSimulator

import qlease
from qlease.client.sources import load_source
from qlease.compiler.source import parse_source
from qlease.model.results import SamplingJob
from qlease.sampler.sampling import sample_counts

SHOT_COUNT = 4000


def build_library_gates():
    circuit = QuantumCircuit(4)
    circuit.initialize([0.6, 0, 0, 0.8j], [1, 3])
    circuit.unitary(random_unitary(4, seed=1), [0, 1])
    circuit.append(QFTGate(3), [2, 0, 1])
    circuit.mcx([0, 1, 2], 3)
    circuit.append(QFTGate(2).inverse(annotated=True), [3, 0])
    circuit.append(Clifford.from_label("HS"), [1, 2])
    circuit.measure_all()
    return circuit


def build_standard_gates():
    circuit = QuantumCircuit(3, global_phase=0.3)
    circuit.ry(1.0, 0)
    circuit.rxx(0.7, 0, 1)
    circuit.ecr(1, 2)
    circuit.iswap(0, 2)
    circuit.r(0.4, 0.2, 1)
    circuit.delay(100, 0)
    circuit.append(GlobalPhaseGate(0.7), [])
    circuit.measure_all()
    return circuit


def build_control_flow():
    first, second = ClassicalRegister(2, "q"), ClassicalRegister(3, "second")
    circuit = QuantumCircuit(QuantumRegister(3, "data"), first, second)
    circuit.h([0, 1])
    circuit.measure([0, 1], first)
    with circuit.if_test((first, 2)) as otherwise:
        circuit.x(2)
    with otherwise:
        circuit.unitary(random_unitary(2, seed=2), [0])
    with circuit.if_test(expr.logic_and(first[0], expr.logic_not(first[1]))):
        circuit.cx(0, 1)
    with circuit.for_loop(range(3)) as index:
        circuit.rx(0.2 * index, 2)
        circuit.ry((index + 1) / 4, 2)
    circuit.measure([0, 1, 2], second)
    return circuit


def build_switch():
    circuit = QuantumCircuit(3, 3)
    circuit.h([0, 1])
    circuit.measure([0, 1], [0, 1])
    with circuit.switch(circuit.cregs[0]) as case:
        with case(1, 2):
            circuit.x(2)
        with case(case.DEFAULT):
            circuit.h(2)
    circuit.measure(2, 2)
    return circuit


def build_switch_in_branch():
    circuit = QuantumCircuit(4, 4)
    circuit.h([0, 1, 2])
    circuit.measure([0, 1, 2], [0, 1, 2])
    with circuit.for_loop(range(3)), circuit.if_test((0, 1)), circuit.switch(circuit.cregs[0]) as case:
        with case(3, 5):
            circuit.x(3)
            circuit.measure(3, 3)
        with case(case.DEFAULT):
            circuit.h(3)
    circuit.measure(3, 3)
    return circuit


def test_variable_keeps_its_value_when_its_bits_are_measured_again():
    circuit = QuantumCircuit(3, 3)
    register = circuit.cregs[0]
    circuit.h([0, 1])
    circuit.measure([0, 1], [0, 1])
    saved = circuit.add_var("saved", expr.bit_not(register))
    circuit.x(0)
    circuit.measure(0, 0)
    with circuit.if_test(expr.cast(expr.bit_and(saved, 2), types.Bool())):
        circuit.store(saved, expr.bit_xor(saved, 3))
    with circuit.if_test(expr.less(saved, 5)):
        circuit.x(2)
    circuit.measure(2, 2)
    counts = sample_counts(SamplingJob("ab", parse_source(load_source(circuit)), 1, 200, True, 1, b"", b"", b""))
    assert set(counts) == {"101", "000", "011", "110"}


def build_loose_bits():
    circuit = QuantumCircuit([Qubit(), Qubit()], [Clbit(), Clbit()])
    circuit.x(0)
    circuit.measure([0, 1], [0, 1])
    return circuit


def build_transpiled():
    circuit = QuantumCircuit(2)
    circuit.x(0)
    circuit.cx(0, 1)
    circuit.x(0)
    circuit.measure_all()
    coupling_map = [[0, 1], [1, 2], [2, 3]]
    return transpile(circuit, basis_gates=["x", "cx", "u"], coupling_map=coupling_map, initial_layout=[2, 3])


@pytest.mark.parametrize(
    "build_circuit",
    [
        build_library_gates,
        build_standard_gates,
        build_control_flow,
        build_switch,
        build_switch_in_branch,
        build_loose_bits,
        build_transpiled,
    ],
)
def test_exported_circuit_has_aers_distribution(build_circuit):
    circuit = build_circuit()
    lowered = parse_source(load_source(circuit))
    counts = sample_counts(SamplingJob("ab", lowered, 1, SHOT_COUNT, True, 1, b"", b"", b""))
    simulator = AerSimulator(seed_simulator=1, max_parallel_threads=1)
    reference = transpile(circuit, simulator, optimization_level=0)
    expected = simulator.run(reference, shots=SHOT_COUNT).result().get_counts()
    assert lowered.qubit_count == circuit.num_qubits
    assert sum(abs(counts.get(key, 0) - expected.get(key, 0)) for key in {*counts, *expected}) / 2 < 0.06 * SHOT_COUNT


def generate_expression(generator, registers, width, depth):
    """Return a random expression of the type `Uint(width)`. Aer has no shifts and no arithmetic."""
    kind = generator.randrange(6 if depth else 2)
    if kind == 0:
        return expr.lift(generator.randrange(2**width), types.Uint(width))
    if kind == 1:
        return expr.cast(generator.choice([item for item in registers if item.size <= width]), types.Uint(width))
    operand = generate_expression(generator, registers, width, depth - 1)
    if kind == 2:
        return expr.bit_not(operand)
    other = generate_expression(generator, registers, width, depth - 1)
    return (expr.bit_and, expr.bit_or, expr.bit_xor)[kind - 3](operand, other)


@pytest.mark.parametrize("seed", range(6))
def test_random_expressions_match_aer(seed):
    generator = random.Random(seed)
    registers, results = [ClassicalRegister(2, "a"), ClassicalRegister(3, "b")], ClassicalRegister(30, "results")
    circuit = QuantumCircuit(QuantumRegister(1), *registers, results)
    for clbit in circuit.clbits[:5]:
        circuit.h(0)
        circuit.measure(0, clbit)
    for result in results:
        operands = [generate_expression(generator, registers, generator.randint(3, 6), 3) for _ in range(2)]
        compare = generator.choice([expr.less, expr.greater_equal, expr.not_equal, expr.less_equal])
        circuit.reset(0)
        with circuit.if_test(expr.logic_or(compare(*operands), expr.logic_and(False, registers[0][0]))):
            circuit.x(0)
        circuit.measure(0, result)
    counts = sample_counts(SamplingJob("ab", parse_source(load_source(circuit)), 1, 600, True, 1, b"", b"", b""))
    expected = AerSimulator(seed_simulator=1, max_parallel_threads=1).run(circuit, shots=600).result().get_counts()
    assert (len(counts), set(counts)) == (32, set(expected))


def test_arithmetic_wraps_to_the_width_of_its_operands():
    circuit = QuantumCircuit(2, 2)
    circuit.x([0, 1])
    circuit.measure([0, 1], [0, 1])
    with circuit.if_test(expr.equal(expr.add(circuit.cregs[0], 2), 1)):
        circuit.x(0)
    circuit.measure(0, 0)
    assert sample_counts(SamplingJob("ab", parse_source(load_source(circuit)), 1, 5, True, 1, b"", b"", b"")) == {
        "10": 5
    }


def test_gates_are_not_optimized_away():
    circuit = QuantumCircuit(2)
    circuit.unitary([[0, 1], [1, 0]], [0])
    for _ in range(10):
        circuit.cx(0, 1)
    assert parse_source(load_source(circuit)).operation_count == 11


def test_unbound_parameter_is_named():
    circuit = QuantumCircuit(1)
    circuit.rx(Parameter("theta"), 0)
    with pytest.raises(qlease.InvalidInputError, match="theta"):
        load_source(circuit)


def test_delays_keep_their_units_beside_a_gate_that_needs_synthesis():
    circuit = QuantumCircuit(1)
    circuit.delay(100, 0)
    circuit.delay(3, 0, "us")
    circuit.unitary(random_unitary(2, seed=1), 0)
    assert "delay[100dt] q[0];\ndelay[3us] q[0];" in load_source(circuit).replace("3.0us", "3us")
