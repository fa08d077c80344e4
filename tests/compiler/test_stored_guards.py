"""A measurement into a bit that its guard still tests, on devices and in the compiled circuit."""

import pytest

from qlease.compiler.source import parse_source
from qlease.model.errors import InvalidInputError
from qlease.model.program import Submission
from qlease.model.results import SamplingJob
from qlease.sampler.sampling import sample_counts
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.compiler.reference import QASM3
from tests.expected_failures import expect_error
from tests.verify.harness import create_cluster


@pytest.mark.parametrize("corrections", ["frame", "local", "wait"])
@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        (
            "x q[0]; cx q[0], q[2]; c = measure q[2]; if (c) { c = measure q[1]; cx q[0], q[2]; } else { x q[1]; }",
            "001 0",
        ),
        ("x q[1]; if (!c) { c = measure q[1]; cx q[1], q[0]; } else { x q[2]; }", "011 1"),
        ("x q[0]; cx q[0], q[1]; c = measure q[2]; if (c) { c = measure q[1]; x q[0]; } else { x q[2]; }", "111 0"),
    ],
)
def test_a_stored_guard_gives_its_bitstring_and_a_clean_audit(statements, expected, corrections):
    cluster = create_cluster(corrections=corrections)
    auditor = SimulatedAuditor(cluster)
    source = f"{QASM3}qubit[3] q; bit c; bit[3] d; {statements} d = measure q;"
    submission = Submission(source, partition=(0, 1, 3), pinned=True, executions=4, shots=16, ideal=True)
    job = cluster.submit(submission, expected=expected, follow_results=True)
    assert auditor.audit_after_recovery().violations == []
    assert any(condition.skipped_value for condition in job.program.circuit.conditions)
    assert job.status.counts == {expected: 16}


@pytest.mark.parametrize("test", ["c != 0", "c[0] ^ c[1]", "d && c == 2"])
def test_conditions_do_not_grow_with_the_rounds_of_a_loop(test):
    circuit = parse_source(
        f"{QASM3}qubit[3] q; bit[2] c; bit d; h q; c = measure q[0:1]; d = measure q[2];"
        f"for int i in [1:2000] if ({test}) {{ h q; c = measure q[0:1]; z q[2]; }}"
    )
    assert circuit.operation_count == 6 + 2000 * 6
    assert max(condition.count_terms() for condition in circuit.conditions) < 10


@pytest.mark.parametrize(
    "statements",
    [
        "bool b; if (c) b = true; if (b) x q[1];",
        "bool b; if (c) { b = true; c = measure q[2]; } if (b) x q[1]; c = measure q[0];",
        "int n; if (c) { if (!d) n = 5; } if (n == 5) x q[1];",
        "uint[2] n; if (!d) { if (c) n[1] = 1; } if (n == 2) x q[1];",
        "array[int, 2] a; if (c) a[1] = 3; if (a[1] == 3) x q[1];",
        "uint n; if (c) n = 2; else n = 1; if (n == 2 || n == 0) x q[1];",
        "int n; float t; if (c) { n = 1; t = pi; rx(t) q[n]; }",
    ],
)
def test_first_assignment_under_a_guard_applies_only_to_its_shots(statements):
    source = f"{QASM3}qubit[3] q; bit c; bit d; h q[0]; c = measure q[0]; {statements} d = measure q[1];"
    counts = sample_counts(SamplingJob("ab", parse_source(source), 1, 100, True, 1, b"", b"", b""))
    assert counts.keys() == {"0 0", "1 1"}


def test_float_that_only_some_shots_assign_cannot_be_read():
    with pytest.raises(InvalidInputError, match="'t' has no value"):
        parse_source(f"{QASM3}qubit q; bit c = measure q; float t; if (c) t = pi; rx(t) q;")


def parse_guarded_source(statements, values=None):
    """Put `statements` between a random bit `c` and the measurement of q[1] into `d`. `values` binds the input `a`."""
    source = f"{QASM3}qubit[3] q; bit c; bit d; h q[0]; c = measure q[0]; {statements} d = measure q[1];"
    return parse_source(source, values and {"a": values})


def sample_outcomes(circuit):
    counts = sample_counts(SamplingJob("ab", circuit, 1, 100, True, 1, b"", b"", b""))
    return set(counts[0] if isinstance(counts, list) else counts)


@pytest.mark.parametrize(
    "statements",
    [
        "int n; if (c) n = a; if (n == 3) x q[1];",
        "int n; if (c) n = a; else n = 2; if (n == 3) x q[1];",
        "int n; if (!d) { if (c) n = a; } if (d) n = 2; if (a == n) x q[1];",
        "uint[3] n; if (c) n = a; n[2] = 1; if (n == 7) x q[1];",
        "array[int, 2] n; if (c) n[1] = a; else n[1] = 2; if (n[1] == 3) x q[1];",
    ],
)
def test_input_as_first_value_under_a_guard_is_kept_unless_it_varies(statements):
    statements = f"input int a; {statements}"
    assert sample_outcomes(parse_guarded_source(statements, (3.0,))) == {"0 0", "1 1"}
    with pytest.raises(InvalidInputError, match="the input 'a' changes the structure"):
        parse_guarded_source(statements, (3.0, 1.0))


def test_swept_first_value_is_valid_within_its_arm_and_can_be_overwritten():
    statements = "input float a; angle t; if (c) { t = a; rx(t) q[1]; } t = a; rx(t) q[1];"
    assert parse_guarded_source(statements, (0.5, 1.0)).points.count == 2


@pytest.mark.parametrize(
    "statements",
    [
        "uint k; if (c == 0) k = 5; else k = 7; k -= 1; if (k == 6) x q[1];",
        "uint k; if (d) k = 3; else if (c) k = 7; else k = 5; k -= 1; if (k == 6) x q[1];",
        "int k; if (c == 0) k = 1; else k = 1; if (c) x q[k];",
        "int k; if (c) { if (d) k = 1; else k = 1; } if (!c) k = 1; if (c) x q[k];",
        "array[int, 2] k; if (c) k[0] = 1; else k[0] = 1; if (c) x q[k[0]];",
    ],
)
def test_bit_that_every_arm_initializes_to_one_is_a_constant(statements):
    assert sample_outcomes(parse_guarded_source(statements)) == {"0 0", "1 1"}


@expect_error("a read does not use the enclosing guards", InvalidInputError, "depends on a measurement")
def test_first_value_is_a_constant_under_a_later_equal_guard():
    assert sample_outcomes(parse_guarded_source("int k; if (c) k = 1; if (c) x q[k];")) == {"0 0", "1 1"}


@pytest.mark.parametrize(
    ("bit_count", "type_name", "update", "condition"),
    [
        (10, "uint", "if (m[i]) n += 1;", "n > 3"),
        (16, "uint", "n += int(m[i]);", "n > 3"),
        (10, "int[8]", "if (m[i]) n += int[8](1);", "n > uint[8](3)"),
        (7, "int", "if (m[i]) n += 1;", "(uint[4](1) << n) == 0"),
    ],
)
def test_count_of_measured_bits_is_not_negative(bit_count, type_name, update, condition):
    source = f"""{QASM3}qubit[{bit_count}] q; qubit t; bit[{bit_count}] m; bit r; h q[0]; x q[1:3]; m = measure q;
        {type_name} n = 0; for int i in [0:{bit_count - 1}] {{ {update} }} if ({condition}) x t; r = measure t;"""
    assert sample_outcomes(parse_source(source)) == {f"0 {14:0{bit_count}b}", f"1 {15:0{bit_count}b}"}
