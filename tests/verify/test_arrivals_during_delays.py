"""A controller whose only event is the end of a long delay must not take its idle time for a pause of its host."""

import pytest

from qlease.model.program import Submission
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed

HEADER = 'OPENQASM 3.0; include "stdgates.inc"; qubit[2] q; '


@pytest.mark.parametrize("arrival_ms", [2500, 2970, 2990, 3000])
@pytest.mark.parametrize(
    ("worker_count", "region_count", "partition"), [(2, 1, (2, 3)), (5, 2, (0, 1)), (5, 2, (2, 3))]
)
def test_program_that_starts_during_a_delay_neither_waits_nor_lengthens_it(
    worker_count, region_count, partition, arrival_ms
):
    layout = build_layout(build_line_testbed(6), worker_count, True, region_count)
    cluster = SimulatedCluster(layout)
    delay = Submission(HEADER + "cx q[0], q[1]; delay[3s] q; x q;", partition, pinned=True, shots=0)
    gate = Submission(HEADER + "cx q[0], q[1];", partition, pinned=True, shots=0)
    jobs = [cluster.submit(delay, at_ns=SECOND), cluster.submit(gate, at_ns=SECOND + arrival_ms * MILLISECOND)]
    assert cluster.run_until_done(20 * SECOND)
    delay_s, gate_s = (job.status.finished_at - job.status.submitted_at for job in jobs)
    assert 3 < delay_s < 3.4 and gate_s < 0.4
