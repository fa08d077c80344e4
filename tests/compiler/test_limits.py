"""Each limit at ten times the usual size and past the limit, in a process with caps on memory and CPU time."""

import os
import resource
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import pytest

from qlease.compiler import limits
from qlease.compiler.pipeline import compile_submission
from qlease.model.errors import LimitExceededError, QleaseError
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec

MEMORY_LIMIT_BYTES = 2 * 2**30
CPU_LIMIT_S = 60
HEADER = "OPENQASM 3; qubit[2] q; bit[2] c;\n"


def define_gate_chain(first_body, depth, call_count):
    definitions = "".join(f"gate g{index + 1} a {{ {f'g{index} a; ' * call_count}}}\n" for index in range(depth))
    return f"{HEADER}gate g0 a {{ {first_body} }}\n{definitions}g{depth} q[0];"


def apply_controls(count):
    return f"OPENQASM 3; ctrl({count}) @ x {','.join(f'${index}' for index in range(count + 1))};"


# Name -> (source, other fields, expected number of operations)
LARGE_INPUTS = {
    "operations": (HEADER + "h q[0];\ncx q[0], q[1];\n" * 100_000, {}, 200_000),
    "source bytes": (HEADER + f"// {'a' * 1000}\n" * 10_000 + "h q;", {}, 2),
    "qubits": ("qreg q[2500]; qreg r[2500]; cx q, r;", {}, 2500),
    "classical bits": ("REPEAT 50000 {\nM 0\n}", {"shots": 0}, 50_000),
    "noise channels": ("REPEAT 100000 {\nDEPOLARIZE1(0.1) 0 1\n}\nH 0", {}, 1),
    "two-qubit noise": ("REPEAT 900000 {\nDEPOLARIZE2(0.1) 0 1 1 2\n}\nH 0", {}, 1),
    "long while loop": (HEADER + "uint[8] n = 9; while (n != 3) { x q[0]; n += 1; }", {}, 250),
    "branch that stops holding": (
        HEADER + "int n = 0; for i in [1:999] if (n < 1) { n = 1; for j in [1:2000] x q[0]; }",
        {},
        2000,
    ),
    "range that shrinks": (HEADER + "for i in [1:999] for j in [1:3000 / i ** 9] x q[0];", {}, 3005),
    "loop that leaves early": (HEADER + "for i in [1:1500000] { if (i > 50) break; x q[0]; }", {}, 50),
    "break after the update": (HEADER + "int n = 0; while (true) { x q[0]; n += 1; if (n == 34) break; }", {}, 34),
    "break before the update": (HEADER + "int n = 0; while (true) { if (n == 33) break; x q[0]; n += 1; }", {}, 33),
    "break on a second counter": (
        HEADER + "int n = 0; int m = 90; while (n < 10**9) { n += 1; m -= 1; x q[0]; if (m > 0) {} else break; }",
        {},
        90,
    ),
    "break on a moving bound": (
        HEADER + "int n = 0; int m = 99; while (true) { n -= 1; m -= 2; x q[0]; if (n >= m) break; }",
        {},
        99,
    ),
    "loop iterations": (HEADER + "for i in [1:50000] x q[i % 2];", {}, 50_000),
    "gate expansion": (define_gate_chain("x a;", 15, 2), {}, 2**15),
    "long expressions in a loop": (HEADER + f"for i in [1:8000] rz({'i + ' * 400}i) q[0];", {}, 8000),
    "gate nesting": (define_gate_chain("x a;", 63, 1), {}, 1),
    "block nesting": (HEADER + "if (c[0]) " * 64 + "x q[0];", {}, 1),
    "expression nesting": (HEADER + f"rz({'1 + (' * 60}1{')' * 60}) q[0];", {}, 1),
    "long expression": (HEADER + f"rz({'1 + ' * 20_000}1) q[0];", {}, 1),
    "long else-if chain": (HEADER + "if (c == 1) x q[0]; else " * 200 + "x q[1];", {}, 201),
    "wide condition": ("qreg q[1]; creg c[1000];" + f"if (c == {2**999}) x q[0];" * 100, {}, 100),
    "executions and shots": ("H 0\nCX 0 1\nM 0 1", {"executions": 1000, "shots": 100_000}, 4000),
}
# Name -> (source, part of the message)
EXCESSIVE_INPUTS = {
    "qubits": ("qreg q[100001];", "qubits"),
    "huge register": (f"qreg q[{2**70}];", "qubits"),
    "huge physical qubit": (f"OPENQASM 3; x ${'9' * 5000};", "qubits"),
    "huge Stim qubit": (f"H {'9' * 5000}", "qubits"),
    "classical bits": ("creg c[1000001];", "classical bits"),
    "broadcast": ("qreg q[100000];" + "h q;" * 21, "operations"),
    "one execution": ("qreg q[1000];" + "h q;" * 1001, "1,000,000 operations"),
    "exponential gate": (define_gate_chain("x a;", 60, 2), "operations"),
    "exponential empty gate": (define_gate_chain("", 60, 2), "expansion steps"),
    "exponential global phase": (define_gate_chain("gphase(1);", 60, 2), "expansion steps"),
    "large empty gate": (define_gate_chain("", 19, 2), "emit too few operations"),
    "empty loop after a broadcast": (
        f"OPENQASM 3; qubit[20000] q; h q; for i in [1:20000] gphase({'i + ' * 500}i);",
        "emit too few operations",
    ),
    "gate nesting": (define_gate_chain("x a;", 10_000, 1), "nested gate definitions"),
    "block nesting": (HEADER + "{" * 100_000, "nested blocks"),
    "if nesting": (HEADER + "if (c) " * 100_000, "nested blocks"),
    "Stim nesting": ("REPEAT 1 {\n" * 100_000, "nested blocks"),
    "parentheses": (HEADER + "rz(" + "(" * 100_000, "nested expressions"),
    "signs": (HEADER + "rz(" + "- " * 100_000, "nested expressions"),
    "indices": (HEADER + "x " + "q[" * 100_000, "nested expressions"),
    "combined nesting": (HEADER + "if (c) " * 60 + "rz(" + "1||1&&1|1^1&1==1<1<<1+1*(" * 60, "nested too deeply"),
    "loop": (HEADER + "for i in [0:10**30] { }", "loop iterations"),
    "Stim loop": (f"REPEAT {10**18} {{\n}}", "loop iterations"),
    "Stim operations": ("REPEAT 1000000 {\nH 0 1 2\n}", "operations"),
    "endless loop": (HEADER + "int n = 0; while (true) { n += 1; x q[0]; }", "never ends"),
    "missed bound": (HEADER + "int n = 0; while (n != (500 + 501)) { x q[0]; n = n + 2; }", "never ends"),
    "wrong direction": (HEADER + "float t = 0; while (t < 1) { t -= 0.1; x q[0]; }", "never ends"),
    "wrapping counter": (HEADER + "uint[8] n = 0; while (true) { n += 1; if (n > 255) break; x q[0]; }", "never ends"),
    "missed break": (HEADER + "int n = 0; while (true) { n += 2; x q[0]; if (n == 1001) break; }", "never ends"),
    "distant break": (HEADER + "int n = 0; while (true) { if (n > 10**9) break; n += 1; x q[0]; }", "loop iterations"),
    "distant bound": (HEADER + "int[32] n = 0; while (n < 10**9) { n += 1; x q[0]; }", "loop iterations"),
    "nested loops": (HEADER + "for i in [1:1000] for j in [1:1001] x q[0];", "operations"),
    "triangular loops": (HEADER + "for i in [1:1500] for j in [1:i] x q[0];", "operations"),
    "conditioned loop": (HEADER + "for i in [1:600000] if (c[0]) { x q[0]; c[1] = measure q[0]; }", "operations"),
    "exponential subroutine": (
        HEADER
        + "def f0() { x q[0]; }"
        + "".join(f"def f{i + 1}() {{ f{i}(); f{i}(); }}" for i in range(50))
        + "f50();",
        "operations",
    ),
    "array": (HEADER + "array[int, 1001, 1000] a;", "elements in an array"),
    "Stim noise": ("REPEAT 2000 {\nREPEAT 1001 {\nX_ERROR(0.1) 0\n}\n}", "noise channels"),
    "Stim detectors": ("M 0\nREPEAT 1000000 {\nDETECTOR" + " rec[-1]" * 8 + "\n}", "terms in detectors"),
    "gate power": (HEADER + "pow(10**9) @ h q;", "operations"),
    "exponent": (HEADER + "pow(1e300) @ rz(1) q;", "exponent"),
    "integer power": (HEADER + "x q[9**9**9];", "bits in an integer"),
    "shift": (HEADER + "x q[1 << 10**12];", "bits in an integer"),
    "squaring": (HEADER + "int n = 3; while (true) n *= n;", "bits in an integer"),
    "integer width": (HEADER + "int[10**12] n = 1;", "bits in an integer"),
    "literal": (HEADER + f"x q[{'9' * 10_000}];", "characters in a number"),
    "controls": (apply_controls(65), "controls"),
    "exponential condition": (
        HEADER + "bit[400] r; if (popcount(r) == 200) x q[0];",
        "terms in a condition",
    ),
    "deep condition": (
        HEADER + "bit[200] r; bool b = c[0]; for i in [1:99] b = b && r[2 * i] || r[2 * i + 1];",
        "operators in a condition",
    ),
    "condition reads": ("qreg q[10000]; creg c[10000]; if (c == 0) x q;", "read by conditions"),
}


def set_resource_limits():
    resource.setrlimit(resource.RLIMIT_AS, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES))
    resource.setrlimit(resource.RLIMIT_CPU, (CPU_LIMIT_S, CPU_LIMIT_S))


def count_operations(source, fields):
    demand = compile_submission(Submission(source, **fields), Testbed(TestbedSpec())).demand
    return demand.source_operation_count or demand.operation_count


@pytest.fixture(scope="module")
def compile_with_caps():
    with ProcessPoolExecutor(1, get_context("spawn"), set_resource_limits) as executor:
        with pytest.MonkeyPatch.context() as patch:
            # Each BLAS thread reserves address space when NumPy is imported.
            patch.setenv("OPENBLAS_NUM_THREADS", "1")
            executor.submit(os.getpid).result()
        yield lambda source, **fields: executor.submit(count_operations, source, fields).result()


@pytest.mark.parametrize("name", LARGE_INPUTS)
def test_large_input_compiles(compile_with_caps, name):
    source, fields, expected_count = LARGE_INPUTS[name]
    assert compile_with_caps(source, **fields) == expected_count


def test_most_controls_compile(compile_with_caps):
    assert compile_with_caps(apply_controls(limits.MAX_CONTROLS)) < 250_000


@pytest.mark.parametrize("name", EXCESSIVE_INPUTS)
def test_excessive_input_is_refused(compile_with_caps, name):
    source, message = EXCESSIVE_INPUTS[name]
    with pytest.raises(LimitExceededError, match=rf"^line \d+, column \d+: .*{message}"):
        compile_with_caps(source)


def test_variable_that_doubles_its_terms_compiles_within_the_caps(compile_with_caps):
    source = HEADER + "bit[400] r; r[0] = measure q[1]; bool b = bool(r); for i in [1:99] b = b ^ b; if (b) x q[0];"
    assert compile_with_caps(source) < 200


def test_excessive_source_is_refused(compile_with_caps):
    with pytest.raises(LimitExceededError, match="bytes of source"):
        compile_with_caps("é" * (limits.MAX_SOURCE_BYTES // 2 + 1))


def test_huge_index_is_refused_with_a_short_message(compile_with_caps):
    with pytest.raises(QleaseError, match=r"^.{,100}out of range for size 2$"):
        compile_with_caps(HEADER + f"x q[{2**4000}];")


@pytest.mark.parametrize(
    ("limit", "source", "message"),
    [
        ("MAX_OPERATIONS", HEADER + "x q[0];" * 1001, "operations"),
        ("MAX_OPERATIONS", "H 0\n" * 1001, "operations"),
        ("MAX_NOISE_CHANNELS", "X_ERROR(0.1) 0\n" * 1001, "noise channels"),
        ("MAX_CLBITS", "M 0\n" * 1001, "classical bits"),
        ("MAX_LOOP_ITERATIONS", HEADER + "while (true) { }", "loop iterations"),
        ("MAX_LOOP_ITERATIONS", HEADER + "for i in [1:40] for j in [1:40] { }", "loop iterations"),
        ("MAX_EXPANSION_STEPS", HEADER + "for i in [1:400] barrier q;", "expansion steps"),
        ("MAX_EXPANSION_STEPS", "//\n" * 1001, "expansion steps"),
    ],
    ids=lambda value: value[-30:],
)
def test_cumulative_limit_is_enforced(monkeypatch, limit, source, message):
    monkeypatch.setattr(limits, limit, 1000)
    with pytest.raises(LimitExceededError, match=f"1,000 {message}"):
        count_operations(source, {})
