"""Loops on measured bits unroll to circuits that act as the source does, in a size linear in `max_iterations`."""

import textwrap
from random import Random

import msgspec
import pytest

from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.pipeline import compile_submission
from qlease.compiler.source import parse_source
from qlease.model.circuit import Circuit, Gate, view_int32
from qlease.model.errors import InvalidInputError, LimitExceededError
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec
from tests.compiler.reference import QASM3, evaluate_condition, list_operations

HEADER = f"{QASM3}qubit[4] q; bit a; bit b; bit[4] result; uint[4] n = 0; array[uint[4], 2] v = {{0, 0}};\n"
SUBROUTINES = (
    "def draw(qubit r) -> bit { return measure r; } def add(mutable array[uint[4], 2] w) { w[1] += 3; }"
    "def retry(qubit r) -> uint[4] { uint[4] k = 1; while (draw(r)) k += 1; return k; }\n"
)
# Each entry has an OpenQASM and a Python form.
CONDITIONS = [
    *((text, text) for text in ("a", "b", "a != b", "n < 5", "v[0] == 1")),
    ("!a", "not a"),
    ("a || b", "a or b"),
    ("b && n != 2", "b and n != 2"),
    ("true", "True"),
    ("draw(q[0])", "measure()"),
]
STATEMENTS = [
    *[("a = measure q[0];", "a = measure()"), ("b = measure q[0];", "b = measure()")] * 3,
    *((f"x q[{qubit}];", f"trace.append({qubit})") for qubit in (1, 2, 3)),
    ("a = a ^ b;", "a ^= b"),
    ("b = 1;", "b = 1"),
    ("n += 1;", "n = (n + 1) % 16"),
    ("v[0] += 1;", "v[0] = (v[0] + 1) % 16"),
    ("add(v);", "v[1] = (v[1] + 3) % 16"),
    ("n = retry(q[0]);", "n = (1 + sum(1 for _ in repeat(measure))) % 16"),
]


def create_block(random, depth, is_in_loop):
    """Return random statements in OpenQASM and in Python."""
    statements = [create_statement(random, depth, is_in_loop) for _ in range(random.randint(1, 4))]
    return "{" + " ".join(qasm for qasm, _ in statements) + "}", "\n".join(python for _, python in statements)


def create_statement(random, depth, is_in_loop):
    kind = random.choice(["plain"] * 3 + ["if", "while", "for"] * (depth > 0) + ["jump"] * 2 * is_in_loop)
    condition, python_condition = random.choice(CONDITIONS)
    if kind == "plain":
        return random.choice(STATEMENTS)
    if kind == "jump":
        keyword = random.choice(["break", "continue"])
        return f"if ({condition}) {keyword};", f"if {python_condition}: {keyword}"
    body, python_body = create_block(random, depth - 1, is_in_loop or kind != "if")
    python_body = textwrap.indent(python_body, " ")
    if kind == "if":
        other, python_other = create_block(random, depth - 1, is_in_loop)
        python = f"if {python_condition}:\n{python_body}\nelse:\n{textwrap.indent(python_other, ' ')}"
        return f"if ({condition}) {body} else {other}", python
    if kind == "for":
        return f"for int i in [1:2] {body}", f"for _ in range(2):\n{python_body}"
    # Each `while` loop starts with a measurement, because the Python form bounds every loop.
    if random.random() < 0.5:
        condition, python_condition = random.choice([("a", "a"), ("!a", "not a"), ("a != b", "a != b")])
        python = f"a = measure()\nfor _ in repeat(lambda: {python_condition}):\n{python_body}"
        return f"a = measure q[0]; while ({condition}) {body}", python
    return (
        f"while ({condition}) {{ bit e = measure q[0]; if (e) break; {body} }}",
        f"for _ in repeat(lambda: {python_condition}):\n if measure(): break\n{python_body}",
    )


def run_python(program, max_iterations, random):
    """Return the qubits of the X gates, the final bits, and whether the bound stopped a loop."""
    state = {"a": 0, "b": 0, "n": 0, "v": [0, 0], "trace": [], "is_exhausted": False}

    def repeat(test):
        for index in range(max_iterations + 1):
            if not test():
                return
            if index < max_iterations:
                yield
        state["is_exhausted"] = True

    state.update(repeat=repeat, measure=lambda: int(random.random() < 0.4))
    exec(program, state)
    result = state["n"] ^ state["v"][0] ^ state["v"][1]
    return state["trace"], [state["a"], state["b"], *(result >> i & 1 for i in range(4))], state["is_exhausted"]


def run_circuit(circuit, random):
    """Return what `run_python` does. Each measurement that runs takes the next outcome of `random`."""
    bits, trace = [0] * circuit.clbit_count, []
    columns = map(view_int32, (circuit.first_qubits, circuit.clbits, circuit.condition_indices))
    for gate, qubit, clbit, index in zip(circuit.gates, *columns, strict=True):
        if index >= 0 and not evaluate_condition(circuit.conditions[index], bits):
            if value := circuit.conditions[index].skipped_value:
                bits[clbit] = int(evaluate_condition(value, bits))
        elif gate == Gate.MEASURE:
            bits[clbit] = int(random.random() < 0.4)
        else:
            trace.append(qubit)
    computed = {clbit: int(evaluate_condition(condition, bits)) for clbit, condition in circuit.computed_bits}
    final_bits = [computed.get(clbit, bits[clbit]) for clbit in range(6)]
    return trace, final_bits, bool(evaluate_condition(circuit.exhaustion, bits))


@pytest.mark.parametrize("seed", range(150))
def test_random_program_runs_the_operations_of_its_python_form(seed):
    random = Random(seed)
    depth, max_iterations = random.choice([(1, 12), (2, 4), (2, 3), (3, 2)])
    statements = [create_statement(random, depth, False) for _ in range(4)]
    source = HEADER + SUBROUTINES + "\n".join(qasm for qasm, _ in statements) + "result = bit[4](n ^ v[0] ^ v[1]);"
    circuit = parse_source(source, max_iterations=max_iterations)
    program = "\n".join(python for _, python in statements)
    for shot in range(12):
        assert run_circuit(circuit, Random(shot)) == run_python(program, max_iterations, Random(shot)), source


@pytest.mark.parametrize(
    "loop",
    [
        "while (!a) { x q[1]; a = measure q[0]; }",
        "while (true) { bit e = measure q[0]; if (e) break; x q[1]; }",
        "while (!a) { a = measure q[0]; b = measure q[1]; if (b) continue; n += 1; } result = bit[4](n);",
        "uint[6] k = 0; while (!a) { a = measure q[0]; k += 1; } if (k == 3) x q[1];",
        "for int i in [1:100000] { a = measure q[0]; b = a ^ b; if (b) break; }",
    ],
)
def test_size_is_linear_in_the_bound(loop):
    small, large = (parse_source(HEADER + loop, max_iterations=bound) for bound in (200, 800))
    assert large.operation_count < 4.6 * small.operation_count
    assert large.count_condition_terms() < 4.6 * small.count_condition_terms()


def test_loop_on_a_bit_needs_no_further_operation():
    circuit = parse_source(HEADER + "while (!a) { x q[1]; a = measure q[0]; }", max_iterations=100)
    assert circuit.operation_count == 200
    assert {len(condition.list_clbits()) for condition in circuit.conditions} == {1}


def test_counters_and_floats_are_constants_within_the_loop():
    loop = "float t = 0.25; int k = 1; while (!a && k < 4) { rz(t) q[k]; t *= 2; k += 1; a = measure q[0]; }"
    circuit = parse_source(HEADER + loop, max_iterations=10)
    rotations = [operation[1:3] for operation in list_operations(circuit) if operation[0] == "rz"]
    assert [(*qubits, *angles) for qubits, angles in rotations] == [(1, 0.25), (2, 0.5), (3, 1.0)]
    with pytest.raises(InvalidInputError, match="'t' has no value"):
        parse_source(f"{HEADER}{loop} rz(t) q[0];", max_iterations=10)


def test_bound_applies_only_to_loops_on_measured_bits():
    source = HEADER + "while (n < 9) { n += 1; x q[1]; } for int i in [1:5] { a = measure q[0]; if (a) continue; }"
    assert parse_source(source, max_iterations=2).operation_count == 14


def test_range_bounds_a_for_loop_without_the_field():
    source = HEADER + "for int i in [1:3] { a = measure q[0]; if (a) break; }"
    assert [parse_source(source, max_iterations=bound).operation_count for bound in (None, 2, 9)] == [3, 2, 3]


@pytest.mark.parametrize("loop", ["while (a) x q;", "while (true) { a = measure q[0]; if (a) break; }"])
def test_refusal_without_a_bound_names_the_field(loop):
    with pytest.raises(InvalidInputError, match=r"^line 4, .*`max_iterations`"):
        parse_source(HEADER + loop)


def test_return_after_a_measured_exit_is_refused():
    source = HEADER + "def f(qubit r) -> int { while (true) { bit e = measure r; if (e) break; return 1; } return 0; }"
    with pytest.raises(InvalidInputError, match="'return' under a condition"):
        parse_source(source + "n = f(q[0]);", max_iterations=3)


@pytest.mark.parametrize(
    ("loop", "max_iterations"),
    [
        ("while (!a) { h q; a = measure q[0]; }", 300_000),
        ("while (true) { a = measure q[0]; if (a) break; h q; }", 2_000_000),
        ("while (!a) { b = 0; while (!b) b = measure q[1]; a = measure q[0]; }", 2000),
    ],
)
def test_bound_beyond_the_limits_is_refused_before_unrolling(loop, max_iterations, monkeypatch):
    iteration_counts = []
    monkeypatch.setattr(CircuitBuilder, "count_iterations", lambda _, count: iteration_counts.append(count))
    with pytest.raises(LimitExceededError, match="lower `max_iterations`"):
        parse_source(HEADER + loop, max_iterations=max_iterations)
    assert sum(iteration_counts) < 10


@pytest.mark.parametrize("max_iterations", [0, -1, 10**30])
def test_bound_out_of_range_is_refused(max_iterations):
    with pytest.raises(InvalidInputError, match=r"^max_iterations"):
        compile_submission(Submission(HEADER + "x q;", max_iterations=max_iterations), Testbed(TestbedSpec()))


def test_circuit_of_an_earlier_release_decodes():
    circuit = parse_source(HEADER + "a = measure q[0]; if (a) x q[1];")
    fields = msgspec.structs.asdict(circuit)
    del fields["exhaustion"]
    assert b"is_in_loop" not in (encoded := msgspec.msgpack.encode(fields))
    assert msgspec.msgpack.decode(encoded, type=Circuit) == circuit
