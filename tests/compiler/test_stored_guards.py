"""A measurement into a bit that its guard still tests, on devices and in the compiled circuit."""

import pytest

from qlease.compiler.source import parse_source
from qlease.model.program import Submission
from qlease.verify.simulated_audit import SimulatedAuditor
from tests.compiler.reference import QASM3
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
