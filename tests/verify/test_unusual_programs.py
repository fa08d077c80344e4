"""Graph shapes that random mirror circuits never have, through the devices, the ledger and the sampler."""

import pytest

from qlease.model.program import Submission
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import create_cluster

PREFIX = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[3]; creg c[1]; creg d[1];'
SET_BIT = "x q[0]; cx q[0],q[2]; measure q[0] -> c[0];"
# Name -> (statements, expected bitstring "d c")
PROGRAMS = {
    "measurement clears its own condition": (
        SET_BIT + "if(c==1) measure q[1] -> c[0]; if(c==0) x q[1]; measure q[1] -> d[0];",
        "1 0",
    ),
    "measurement is skipped by its own condition": (
        SET_BIT + "if(c==0) measure q[1] -> c[0]; if(c==1) x q[2]; measure q[2] -> d[0];",
        "0 1",
    ),
    "measurement sets its unwritten condition": (
        "x q[1]; cx q[1],q[0]; if(c==0) measure q[1] -> c[0]; if(c==1) x q[2]; measure q[2] -> d[0];",
        "1 1",
    ),
    "middle part has no operation": (SET_BIT + "measure q[2] -> d[0];", "1 1"),
    "first part has no operation": ("x q[1]; cx q[1],q[2]; measure q[2] -> d[0];", "1 0"),
    "only one part has operations": ("x q[1]; measure q[1] -> c[0];", "0 1"),
}


@pytest.mark.parametrize(("pinned", "has_rollback"), [(True, False), (False, False), (True, True)])
@pytest.mark.parametrize("name", PROGRAMS)
def test_program_gives_its_bitstring_and_a_clean_audit(name, pinned, has_rollback):
    statements, expected = PROGRAMS[name]
    cluster = create_cluster()
    auditor = SimulatedAuditor(cluster)
    submission = Submission(PREFIX + statements, partition=(0, 1, 3), pinned=pinned, executions=4, shots=16, ideal=True)
    job = cluster.submit(submission, expected=expected, follow_results=True)
    if has_rollback:
        assert cluster.simulator.wait_until(lambda: cluster.get_status(job).started_at if job.status else None, SECOND)
        cluster.crash_node("worker-0")
        cluster.simulator.run_for(100 * MILLISECOND)
        cluster.start_node("worker-0")
    assert auditor.audit_after_recovery().violations == []
    assert (job.status.counts, job.status.rollback_count > 0) == ({expected: 16}, has_rollback)
