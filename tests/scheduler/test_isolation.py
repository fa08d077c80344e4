"""One user's program on every data qubit, beside another's short programs. All times are virtual."""

import pytest

from qlease.model.program import Submission
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.scheduler.demands import build_line_spec

BELL = Submission("H 0\nCX 0 1\nM 0 1", partition=(0, 1), shots=0)
CHAIN = Submission("REPEAT 200 {\nCX 0 1\n}", partition=(0, 1), shots=0)
WIDE = Submission(
    f"X 0\nREPEAT 2001 {{\nCX 0 16\n}}\nM 16 {' '.join(map(str, range(17, 64)))}",
    partition=tuple(qubit // 16 for qubit in range(64)),
    shots=4,
    ideal=True,
)


def test_program_that_starts_and_ends_between_two_polls_frees_its_position():
    cluster = SimulatedCluster(build_layout(build_line_spec(2), coordinator_count=1, shard_count=26))
    cluster.wait_until_ready()
    for index in range(8):
        cluster.submit(BELL, at_ns=cluster.time_ns + index * 30 * MILLISECOND)
    assert cluster.run_until_done()
    cluster.simulator.run_for(600 * MILLISECOND)
    assert cluster.get_cluster_status().running_count == 0


@pytest.mark.parametrize("bell_interval_ms", [40, 100])
@pytest.mark.parametrize("has_chains", [False, True])
def test_bell_circuits_stay_fast_and_the_wide_program_finishes(bell_interval_ms, has_chains):
    cluster = SimulatedCluster(build_layout(build_line_spec(4, data_qubits=16), coordinator_count=1))
    auditor, wide = SimulatedAuditor(cluster), cluster.submit(WIDE, "heavy", expected="0" * 47 + "1")
    times_ns = range(SECOND, 16 * SECOND, bell_interval_ms * MILLISECOND)
    bells = [cluster.submit(BELL, "light", at_ns=time_ns) for time_ns in times_ns]
    chains = [cluster.submit(CHAIN, "light", at_ns=second * SECOND) for second in range(1, 16) if has_chains]
    assert auditor.audit_after_recovery().violations == []
    assert all(job.status.state == "completed" and not job.status.rollback_count for job in bells + chains)
    assert max(job.status.finished_at - job.status.submitted_at for job in bells) < 0.9
    assert wide.status.rollback_count > 0 and wide.status.counts == {wide.expected: 4}
