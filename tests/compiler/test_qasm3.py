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
from qlease.model.testbed import TestbedSpec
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
# Qiskit's importer gives these gates its own global phases, so it gets definitions with the specified ones.
SPECIFIED_PHASES = {"U(1,2,3)": 0.5, "u2(1,2)": -1.5, "u3(3,2,1)": -1.5}
ONE_QUBIT_CALLS = "id x y z h s sdg t tdg sx rx(0.7) ry(-2) rz(3) p(1) U(1,2,3) u2(1,2) u3(3,2,1) one(0.9)"
TWO_QUBIT_CALLS = "cx cy ch swap cphase(1) crx(2) cu(1,2,3,4)"
# Qiskit 2.6 inverts a multi-controlled `cu` wrongly, so `inv` is innermost here.
MODIFIERS = {"ctrl @": 1, "negctrl(2) @": 2, "ctrl @ negctrl @ ctrl @ inv @": 3, "pow(3) @": 0, "ctrl @ pow(-2) @": 1}
FRACTIONAL_MODIFIERS = {"pow(0.5) @": 0, "ctrl @ pow(-0.3) @": 1}


def assert_calls_match_qiskit(calls, operand_count):
    operands = ", ".join(f"q[{index}]" for index in random.Random(1).sample(range(operand_count), operand_count))
    source = f"{QASM3}{DEFINITIONS}qubit[{operand_count}] q;" + "".join(f"{call} {operands};\n" for call in calls)
    with_phases = source
    for index, (call, phase) in enumerate(SPECIFIED_PHASES.items()):
        definition = f"gate specified{index} a {{ {call} a; gphase({phase}); }}"
        with_phases = with_phases.replace(f"{call} q", f"specified{index} q").replace(QASM3, QASM3 + definition)
    assert_equivalent(parse_source(source), qasm3.loads(with_phases))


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
        ("#pragma user a; b\n@noswap\nduration d = 1ns; delay[d] q[1:2]; barrier; box { x q[0]; }", "delay1 delay2 x0"),
        (
            "array[int, 2, 2] m; m[0] = {1, 2}; m[1, 0] = 3; m[:, 1] = {0, 2}; for i in m[0] ++ m[1] x q[i];",
            "x1 x0 x3 x2",
        ),
        ("array[int, 3] a = {0, 1, 2}; array[int, 3] b = a; a[1:2] = a[0:1]; x q[a[2]]; x q[b[2]];", "x1 x2"),
        ('uint[4] v = 0; v[1] = 1; x q[v]; v[0:1] = "01"; x q[v]; for bit b in v[0:1] x q[b];', "x2 x1 x1 x0"),
        ("def f(qubit[2] r, int n) -> int { cx r[0], r[1]; return n + 1; } x q[f(q[1:2], 2)];", "cx1,2 x3"),
        ("def f(int n) -> int { for i in [1:9] if (i == n) return i * f(n - 1); return 1; } x q[f(3) - 5];", "x1"),
        (
            "def f(mutable array[int, #dim=1] a) { a[-1] += 2; } array[int, 1] a = {1}; f(a); x q[a[0]];",
            "x3",
        ),
        ("def f(int n) { n = 0; } int n = 2; f(n); x q[n];", "x2"),
        ("gate g(t) { gphase(t); } g(1); gphase(1) q[0]; ctrl @ g(1) q[2];", "p2"),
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


def test_gates_that_the_specification_defines_with_u_work_under_a_control():
    definitions = """
        gate x a { U(π, 0, π) a; gphase(-π/2); }  gate y a { U(π, π/2, π/2) a; gphase(-π/2); }
        gate h a { U(π/2, 0, π) a; gphase(-π/4); }  gate p(λ) a { ctrl @ gphase(λ) a; }  gate z a { p(π) a; }
        gate s a { pow(1/2) @ z a; }  gate tdg a { inv @ pow(0.5) @ s a; }  gate sx a { pow(0.5) @ x a; }
        gate rx(θ) a { U(θ, -π/2, π/2) a; gphase(-θ/2); }  gate rz(λ) a { gphase(-λ/2); U(0, 0, λ) a; }
        gate cu(θ, φ, λ, γ) a, b { p(γ - θ/2) a; ctrl @ U(θ, φ, λ) a, b; }"""  # noqa: RUF001
    calls = "".join(
        f"ctrl @ {call} q[0], q[1];" for call in ["x", "h", "y", "s", "tdg", "sx", "z", "rx(1)", "rz(2)", "p(3)"]
    )
    body = f"qubit[2] q; {calls} cu(1, 2, 3, 4) q[1], q[0];"
    assert_equivalent(parse_source(f"OPENQASM 3; {definitions} {body}"), qasm3.loads(QASM3 + body))


@pytest.mark.parametrize("seed", range(3))
def test_export_without_the_standard_library_matches_qiskit(seed):
    expected = random_circuit(4, 8, max_operands=3, seed=seed)
    expected.cx(0, 1)
    assert_equivalent(parse_source(qasm3.dumps(expected, includes=[], basis_gates=["U", "id"])), expected)


def test_durations():
    source = """qubit[2] q; bit c; duration d = 1.5us + 500 ns;
        delay[d * 2 - d / 4] q[0]; delay[0dt] q[0]; if (d / 1ns == 2000 && d < 1ms) delay[1µs];
        delay[durationof({x q[0]; cx q[0], q[1]; h q[0]; delay[d] q[1]; c = measure q[1];})] q[1];
        box[20us] { x q[0]; h q[0]; rz(1) q[1]; }"""
    circuit = parse_source(QASM3 + source, testbed=TestbedSpec(gate_duration_us=3, measurement_duration_us=50))
    delays = [(*qubits, *angles) for name, qubits, angles in list_operations(circuit) if name == "delay"]
    assert delays == [(0, 3.5e-6), (0, 0), (0, 1e-6), (1, 1e-6), (1, 58e-6), (0, 14e-6), (1, 17e-6)]
    assert circuit.operation_count == len(delays) + 3


def test_dt_is_the_unit_of_the_testbed_and_stretch_is_minimal():
    source = """qubit q; stretch s; delay[100dt] q; if (250dt == 1us) delay[1dt + 1ns] q;
        delay[2 * s + 3ns] q; delay[s - 3ns] q;"""
    circuit = parse_source(QASM3 + source, testbed=TestbedSpec(dt_ns=4))
    assert [angles[0] for _, _, angles in list_operations(circuit)] == [400e-9, 5e-9, 3e-9, 0]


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
        ("int[2](a) == -1 || int[2](b) == 2", lambda a, b: a == 3),
        ("int[2](a) < int[2](b)", lambda a, b: a ^ 2 < b ^ 2),
        ("popcount(a) + b[0] + b[1] >= 3", lambda a, b: a.bit_count() + b.bit_count() >= 3),
        ("b[{1, 0}] == 1", lambda a, b: b == 2),
    ],
)
def test_condition_truth_table(condition, evaluate):
    circuit = parse_source(f"{QASM3}qubit q; bit[2] a; bit[2] b; if ({condition}) x q; else z q;")
    for a in range(4):
        for b in range(4):
            truths = [evaluate_condition(item, (a & 1, a >> 1, b & 1, b >> 1)) for item in circuit.conditions]
            assert truths == [bool(evaluate(a, b)), not evaluate(a, b)]


SIMPLE_STATEMENTS = [
    ("x q[{0}];", "q[{0}] ^= 1"),
    ("c[{1}] = measure q[{0}];", "c[{1}] = q[{0}]"),
]
CLASSICAL_STATEMENTS = [
    ("c[{0}] = c[{1}] ^ !c[{2}];", "c[{0}] = c[{1}] ^ c[{2}] ^ 1"),
    ("c[{0}] = {1} > 0;", "c[{0}] = int({1} > 0)"),
    ("saved = c[{0}];", "saved = c[{0}]"),
    ("if (saved) x q[{0}];", "q[{0}] ^= saved"),
    ("c[{1}] = read(q[{0}], c[{2}]);", "c[{1}], q[{0}] = q[{0}], q[{0}] ^ c[{2}]"),
]
READ_SUBROUTINE = "def read(qubit a, bit flip) -> bit { bit b = measure a; if (flip) x a; return b; }"


def generate_block(generator, depth, statements):
    """Return a random block of `statements` and branches, as OpenQASM and as Python."""
    qasm, python = "", []
    for _ in range(generator.randint(1, 3)):
        qubit, bit, other = (generator.randrange(3) for _ in range(3))
        kind = generator.randrange(len(statements) + (len(statements) // 2 if depth else 0))
        if kind < len(statements):
            qasm += statements[kind][0].format(qubit, bit, other)
            python.append(statements[kind][1].format(qubit, bit, other))
            continue
        conditions = [f"(c[{bit}] ^ c[{other}]) == 0", f"c[{other}] == {bit % 2}"]
        headers = [(f"if ({conditions[qubit % 2]})", f"if {conditions[qubit % 2]}:")]
        headers += [(f"else if (c[{qubit}])", f"elif c[{qubit}]:")] * generator.randrange(2)
        headers += [("else", "else:")] * generator.randrange(2)
        for qasm_header, python_header in headers:
            qasm_body, python_body = generate_block(generator, depth - 1, statements)
            qasm += f"{qasm_header} {{ {qasm_body} }}"
            python += [python_header, *(" " + line for line in python_body)]
    return qasm, python


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize(
    ("statements", "depth"), [(SIMPLE_STATEMENTS, 2), (SIMPLE_STATEMENTS * 2 + CLASSICAL_STATEMENTS, 1)]
)
def test_bodies_that_overwrite_tested_bits_match_direct_evaluation(seed, statements, depth):
    generator = random.Random(seed)
    blocks = [generate_block(generator, depth, statements) for _ in range(4)]
    variables = {"q": [1, 0, 1], "c": [0, 0, 0], "saved": 0}
    exec("\n".join(line for _, lines in blocks for line in lines), variables)
    body = "".join(text for text, _ in blocks)
    source = f"{READ_SUBROUTINE} qubit[3] q; bit[3] c; bool saved = 0; x q[{{0, 2}}]; {body} bit[3] final = measure q;"
    expected = "".join(map(str, variables["c"] + variables["q"]))
    assert compute_distribution(parse_source(QASM3 + source)) == pytest.approx({expected: 1})


def test_counter_of_measured_ones():
    source = """qubit[2] q; bit[2] total; uint[2] n = 0;
        for i in [1:5] { h q[0]; bit b = measure q[0]; if (b) n += 1; } total = n;"""
    expected = {"00": 6 / 32, "10": 6 / 32, "01": 10 / 32, "11": 10 / 32}
    assert compute_distribution(parse_source(QASM3 + source)) == pytest.approx(expected)


def test_repeat_until_success_keeps_entanglement():
    source = """qubit[2] q; bit c; bit d;
        for i in [1:3] if (!c) { reset q; h q[0]; cx q[0], q[1]; c = measure q[0]; id q[0]; }
        d = measure q[1];"""
    assert compute_distribution(parse_source(QASM3 + source)) == pytest.approx({"00": 1 / 8, "11": 7 / 8})


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("input float theta;", "column 1: the input 'theta' has no value"),
        ("extern f(int);", "column 1: 'extern' is not supported"),
        ("def f() { f(); } f();", "column 11: .* nested subroutine calls"),
        ("def f() { c[0] = 1; } f();", "column 11: a subroutine cannot use the global variable 'c'"),
        ("def f(bit b) -> int { if (b) return 1; return 0; } x q[f(c[0])];", "column 23: 'return' under a condition"),
        ("def f() -> int { } x q[f()];", "column 20: 'f' ends without returning"),
        ("def f() -> bit { return measure q[0]; } if (c[0] && f()) x q;", "column 53: a subroutine call after '&&'"),
        ("#pragma qiskit.simulator noise", "column 1: the directive '#pragma qiskit.simulator noise' is not supported"),
        ("@twirl", "column 1: the directive '@twirl' is not supported"),
        ("stretch a; if (a > 1ns) x q;", "column 12: a duration with a 'stretch' term"),
        ("delay[1ns - 1us] q;", "column 1: a duration must not be negative"),
        ("delay[3] q;", "column 1: expected a duration"),
        ("gate g a { delay[1ns] a; }", "column 12: a gate body can contain only"),
        ("delay[durationof({c[0] = 1;})] q;", "column 19: the block of 'durationof'"),
        ("array[int, 2] a; x q[a[0]];", "column 22: this element of 'a' has no value"),
        ("array[int, 2] a = {1, 2, 3};", "column 1: expected an array of 2 element"),
        ("uint n = -1;", "column 1: -1 is out of the range of uint"),
        ("float[8] f;", r"column 1: the type float\[8\] is not supported"),
        ('c = "101";', r"column 1: expected a value that converts to bit\[2\]"),
        ("if (c[0] << 1) x q;", "column 1: '<<' is not supported on a single bit"),
        ("if (int[2](-1) < uint[2](1)) x q;", "column 1: '<' is not supported on uint.2. and an int that may be"),
        ("while (c[0]) x q;", "column 1: a 'while' loop on measured bits needs a bound"),
        ("break;", "column 1: 'break' is allowed only in a loop"),
        ("float t = 0; if (c[0]) t = 1;", "column 24: a float cannot be assigned under a condition"),
        ("const int n = 1; n = 2;", "column 18: 'n' is not a variable"),
        ("rz(c[0]) q;", "column 1: expected a number, found a value that depends on a measurement"),
        ("rz(1/2*pi) q;", "column 1: 1/2 is an integer division"),
        ("float t; t = 1 / 2;", "column 10: 1/2 is an integer division"),
        ("if (c + 1 == 2) x q;", r"column 1: '\+' is not supported on measured bits and an integer without a width"),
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
