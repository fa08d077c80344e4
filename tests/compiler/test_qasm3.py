"""OpenQASM 3, compared with Qiskit's importer and with direct evaluation."""

import math
import random

import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister, qasm3
from qiskit.circuit.classical import expr
from qiskit.circuit.library import MCPhaseGate, MCXGate, RYGate
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import random_statevector

from qlease.compiler.source import parse_source
from qlease.model.errors import InvalidInputError
from tests.compiler.reference import (
    QASM3,
    assert_equivalent,
    compute_distribution,
    convert_to_qiskit,
    count_two_qubit_gates,
    evaluate_condition,
    format_operations,
    list_operations,
)

# Qiskit's importer calls one of Qiskit's own deprecated functions for `negctrl`.
pytestmark = pytest.mark.filterwarnings("ignore:.*annotated.*:DeprecationWarning")

DEFINITIONS = """
gate one(θ) a { rx(θ) a; t a; gphase(θ / 3); }
gate two a, b { h a; ctrl @ ry(1.3) a, b; inv @ sx b; gphase(0.2); swap a, b; }
"""
ONE_QUBIT_CALLS = "id x y z h s sdg t tdg sx rx(0.7) ry(-2) rz(3) p(1) U(1,2,3) u2(1,2) u3(3,2,1) one(0.9)"
TWO_QUBIT_CALLS = "cx cy ch swap cphase(1) crx(2) cu(1,2,3,4)"
# Qiskit 2.6 inverts a multi-controlled `cu` wrongly, so `inv` is innermost here.
MODIFIERS = {"ctrl @": 1, "negctrl(2) @": 2, "ctrl @ negctrl @ ctrl @ inv @": 3, "pow(3) @": 0, "ctrl @ pow(-2) @": 1}
FRACTIONAL_MODIFIERS = {"pow(0.5) @": 0, "ctrl @ pow(-0.3) @": 1}


def assert_calls_match_qiskit(calls, operand_count):
    operands = ", ".join(f"q[{index}]" for index in random.Random(1).sample(range(operand_count), operand_count))
    source = f"{QASM3}{DEFINITIONS}qubit[{operand_count}] q;" + "".join(f"{call} {operands};\n" for call in calls)
    assert_equivalent(parse_source(source), qasm3.loads(source))


@pytest.mark.parametrize(("modifier", "control_count"), (MODIFIERS | FRACTIONAL_MODIFIERS).items())
def test_modified_gates_match_qiskit(modifier, control_count):
    assert_calls_match_qiskit([f"{modifier} {call}" for call in ONE_QUBIT_CALLS.split()], control_count + 1)
    calls = TWO_QUBIT_CALLS.split() + ["two"] * (modifier in MODIFIERS)
    assert_calls_match_qiskit([f"{modifier} {call}" for call in calls], control_count + 2)


def test_controlled_global_phase_is_a_phase_gate():
    circuit = parse_source(f"{QASM3}qubit q; gphase(1); ctrl @ gphase(0.5) q;")
    assert list_operations(circuit) == [("p", (0,), (0.5,))]


def test_power_of_a_rotation_is_one_rotation():
    circuit = parse_source(f"{QASM3}qubit[2] q; pow(2**30) @ rz(0.5) q[0]; ctrl @ pow(1024) @ p(1) q[0], q[1];")
    assert list_operations(circuit)[0] == ("rz", (0,), (2.0**29,))
    assert count_two_qubit_gates(circuit) == 2


@pytest.mark.parametrize("control_count", [4, 8, 9])
@pytest.mark.parametrize("call", ["x", "p(0.4)", "ry(1.1)"])
def test_many_controls(call, control_count):
    count = control_count + 1
    circuit = parse_source(f"{QASM3}ctrl({control_count}) @ {call} {','.join(f'${i}' for i in range(count))};")
    gate = {
        "x": MCXGate(control_count),
        "p(0.4)": MCPhaseGate(0.4, control_count),
        "ry(1.1)": RYGate(1.1).control(control_count, annotated=False),
    }[call]
    state = random_statevector(2**count, seed=1)
    assert state.evolve(convert_to_qiskit(circuit)).equiv(state.evolve(gate))


@pytest.mark.parametrize("seed", range(8))
def test_exported_random_circuit_matches_qiskit(seed):
    expected = random_circuit(5, 8, max_operands=4, seed=seed)
    assert_equivalent(parse_source(qasm3.dumps(expected)), expected)


def test_exported_control_flow():
    qubits, first, second = QuantumRegister(4, "q"), ClassicalRegister(2, "a"), ClassicalRegister(2, "b")
    circuit = QuantumCircuit(qubits, first, second)
    circuit.h([0, 1])
    circuit.delay(100, 0)
    circuit.measure([0, 1], first)
    with circuit.if_test(expr.logic_and(first[0], expr.logic_not(first[1]))) as otherwise:
        circuit.x(2)
    with otherwise, circuit.for_loop(range(3)):
        circuit.x(3)
    with circuit.switch(first) as case:
        with case(0, 1):
            circuit.id(3)
        with case(2), circuit.box():
            circuit.x(2)
        with case(case.DEFAULT):
            circuit.x(3)
    circuit.measure([2, 3], second)
    expected = dict.fromkeys(["0001", "1010", "0111", "1100"], 0.25)
    assert compute_distribution(parse_source(qasm3.dumps(circuit))) == pytest.approx(expected)


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ("for int i in [0:2] cx q[i], q[i + 1];", "cx0,1 cx1,2 cx2,3"),
        ("for uint[8] i in [3:-2:0] { x q[i]; } for i in {2, 0} z q[i]; for i in [1:0] y q;", "x3 x1 z2 z0"),
        ("for i in [0:3] { if (i == 1) continue; else if (i > 2) break; x q[i]; }", "x0 x2"),
        ("int i = 0; while (i < 4) { x q[i]; i += 3; }", "x0 x3"),
        ("x q[1:2]; y q[-1]; z q[{3, 0}]; h q[:1]; s q[0:2:];", "x1 x2 y3 z3 z0 h0 h1 s0 s2"),
        ("let r = q[2:3] ++ q[0]; let a = r[1]; x r; h a; y r[2];", "x2 x3 x0 h3 y0"),
        ("const int n = 7 / 2; qubit[n - 1] r; qubit last; cx r[n % 2], last;", "cx5,6"),
        ('const bit[4] s = "0110"; for i in [0:3] if (s[i]) x q[i];', "x1 x2"),
        ("uint[2] v = 6; x q[v]; v <<= 1; x q[v]; x q[int(2.9)]; x q[0b11 ^ 0x2];", "x2 x0 x2 x1"),
        ("array[int, 2] order = {3, 1}; for i in order x q[i]; h q[order[sizeof(order) - 1]];", "x3 x1 h1"),
        ("switch (2) { case 1 { x q[0]; } case 2, 3 { x q[1]; } default { x q[2]; } }", "x1"),
        ("#pragma a; b\n@note c\nduration d = 1ns; delay[d] q; barrier; box[1us] { x q[0]; }", "x0"),
        ("measure q[0]; bit b = measure q[1]; creg c[1]; measure q[2] -> c[0];", "measure0 measure1 measure2"),
    ],
)
def test_compile_time_constructs(body, expected):
    assert format_operations(parse_source(f"{QASM3}qubit[4] q;\n{body}")) == expected


def test_constants_and_loop_indices_in_angles():
    source = "const float k = 2; gate g(t) a { rz(t / k) a; } qubit q; for i in [1:2] g(τ / 2 ** i) q;"
    assert [angles for _, _, angles in list_operations(parse_source(QASM3 + source))] == [
        (math.pi / 2,),
        (math.pi / 4,),
    ]


def test_physical_qubits():
    circuit = parse_source(f"{QASM3}bit c; h $4; cx $4, $1; c = measure $1;")
    assert (circuit.qubit_count, format_operations(circuit)) == (5, "h4 cx4,1 measure1")


@pytest.mark.parametrize(
    ("condition", "evaluate"),
    [
        ("a", lambda a, b: a != 0),
        ("!a[0] || b[1] == true", lambda a, b: not a & 1 or b & 2),
        ("a[0] ^ a[1] ^ b[0]", lambda a, b: (a.bit_count() + b) % 2),
        ('a == "10" && b != 1', lambda a, b: a == 2 and b != 1),
        ("a < 2 || 2 <= b", lambda a, b: a < 2 or b >= 2),
        ("a <= 3 && b > -1 && uint[2](a) > 1", lambda a, b: a > 1),
        ("a == b", lambda a, b: a == b),
        ("a < b", lambda a, b: a < b),
        ("a >= b", lambda a, b: a >= b),
        ("(a & 2 | ~b) == 2", lambda a, b: (a & 2 | 3 - b) == 2),
        ("(a << 1) == (b >> 1 ^ 2)", lambda a, b: a << 1 & 3 == b >> 1 ^ 2),
        ("int[2](a) == -1 || int[2](b) == 2", lambda a, b: a == 3 or b == 2),
        ("b[{1, 0}] == 1", lambda a, b: b == 2),
    ],
)
def test_condition_truth_table(condition, evaluate):
    circuit = parse_source(f"{QASM3}qubit q; bit[2] a; bit[2] b; if ({condition}) x q; else z q;")
    for a in range(4):
        for b in range(4):
            truths = [evaluate_condition(item, (a & 1, a >> 1, b & 1, b >> 1)) for item in circuit.conditions]
            assert truths == [bool(evaluate(a, b)), not evaluate(a, b)]


def generate_block(generator, depth):
    """Return a random block of X gates, measurements and branches, as OpenQASM and as Python."""
    qasm, python = "", []
    for _ in range(generator.randint(1, 3)):
        qubit, bit, other = (generator.randrange(3) for _ in range(3))
        kind = generator.randrange(3 if depth else 2)
        if kind < 2:
            qasm += (f"x q[{qubit}];", f"c[{bit}] = measure q[{qubit}];")[kind]
            python.append((f"q[{qubit}] ^= 1", f"c[{bit}] = q[{qubit}]")[kind])
            continue
        conditions = [f"(c[{bit}] ^ c[{other}]) == 0", f"c[{other}] == {bit % 2}"]
        headers = [(f"if ({conditions[qubit % 2]})", f"if {conditions[qubit % 2]}:")]
        headers += [(f"else if (c[{qubit}])", f"elif c[{qubit}]:")] * generator.randrange(2)
        headers += [("else", "else:")] * generator.randrange(2)
        for qasm_header, python_header in headers:
            qasm_body, python_body = generate_block(generator, depth - 1)
            qasm += f"{qasm_header} {{ {qasm_body} }}"
            python += [python_header, *(" " + line for line in python_body)]
    return qasm, python


@pytest.mark.parametrize("seed", range(40))
def test_bodies_that_overwrite_tested_bits_match_direct_evaluation(seed):
    generator = random.Random(seed)
    blocks = [generate_block(generator, 2) for _ in range(4)]
    variables = {"q": [1, 0, 1], "c": [0, 0, 0]}
    exec("\n".join(line for _, lines in blocks for line in lines), variables)
    source = f"qubit[3] q; bit[3] c; x q[{{0, 2}}]; {''.join(text for text, _ in blocks)} bit[3] final = measure q;"
    expected = "".join(map(str, variables["c"] + variables["q"]))
    assert compute_distribution(parse_source(QASM3 + source)) == pytest.approx({expected: 1})


def test_repeat_until_success_keeps_entanglement():
    source = """qubit[2] q; bit c; bit d;
        for i in [1:3] if (!c) { reset q; h q[0]; cx q[0], q[1]; c = measure q[0]; id q[0]; }
        d = measure q[1];"""
    assert compute_distribution(parse_source(QASM3 + source)) == pytest.approx({"00": 1 / 8, "11": 7 / 8})


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("input float theta;", "column 1: 'input' is not supported; bind"),
        ("def f() { }", "column 1: 'def' is not supported"),
        ("while (c[0]) x q;", "column 1: 'while' on measured bits"),
        ("for i in [0:1] { if (c[0]) break; }", "column 18: 'break' under a condition"),
        ("break;", "column 1: 'break' is allowed only in a loop"),
        ("int n = 0; if (c[0]) n = 1;", "column 22: 'n' cannot be assigned under a condition"),
        ("bool b = c[0]; c = measure q; if (b) x q;", "column 35: 'b' was computed from bits"),
        ("const int n = 1; n = 2;", "column 18: 'n' is not a variable"),
        ('c = "01";', "column 1: only a measurement can be assigned"),
        ('bit[2] d = "01";', "column 1: bits start at 0"),
        ("rz(c[0]) q;", "column 1: expected a number, found a value that depends on a measurement"),
        ("rz(1/2*pi) q;", "column 1: 1/2 is an integer division"),
        ("float t; t = 1 / 2;", "column 10: 1/2 is an integer division"),
        ("if (c + 1 == 2) x q;", r"column 1: '\+' is supported only on numbers"),
        ("for i in [0:2] { x q[i]; }", "column 20: 'q': index 2 is out of range"),
        ("for i in [0:0:2] x q;", "column 1: the step of a range must not be 0"),
        ("for i in [0:1] { qubit r; }", "column 18: 'qubit' is allowed only at the top level"),
        ("x $0;", "column 1: a program that declares qubits cannot also use physical"),
        ("let r = q ++ q[0];", "column 1: .* do not overlap"),
        ("gate g a, b { h a; cx a, b; } pow(0.5) @ g q[0], q[1];", "column 31: pow.0.5. is not supported here"),
        ("if (c[0]) { x q;", "column 17: expected '}'"),
    ],
)
def test_unsupported_statement_is_refused_with_line_and_column(statement, message):
    with pytest.raises(InvalidInputError, match=f"^line 4, {message}"):
        parse_source(f"{QASM3}qubit[2] q; bit[2] c;\n{statement}")
