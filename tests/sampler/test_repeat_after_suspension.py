"""A program that resumes on its former placement is judged by its whole run. All times are virtual."""

import pytest

from qlease.model.program import Submission
from qlease.model.time_units import MILLISECOND
from tests.sampler.test_repeated_executions import start_small_cluster


@pytest.mark.parametrize("delay_ms", [2600, 4800, 5000])
def test_deadline_with_ample_time_gets_its_repeat(delay_ms):
    """The remote gates take 5 s, and the other program has the first one suspended after `delay_ms`."""
    cluster, header = start_small_cluster(250), 'OPENQASM 3; include "stdgates.inc";'
    source = f"{header} qubit[8] q; bit c; x q; {'cz q[0], q[4];' * 20} delay[6s] q[0]; c = measure q[0];"
    job = cluster.submit(Submission(source, (0,) * 4 + (1,) * 4, pinned=True, shots=64, deadline_s=80))
    other = Submission(f"{header} qubit q; bit c; x q; c = measure q;", (0,), pinned=True)
    cluster.submit(other, "other", at_ns=cluster.time_ns + delay_ms * MILLISECOND)
    assert cluster.run_until_done()
    assert (job.status.rollback_count, job.status.executions, job.status.sampling_note) == (1, 2, None)
    assert job.status.finished_at - job.status.submitted_at < 80
