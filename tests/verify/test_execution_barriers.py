"""Default executions with T1 or T2 never overlap, also after a fault."""

import numpy as np

from qlease.analysis.virtual import start_simulation
from qlease.model.program import Submission
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import SECOND
from qlease.protocol.layout import get_worker_name


def test_executions_stay_in_order_across_a_rollback():
    cluster = start_simulation(BUILT_IN_TESTBEDS["trapped-ion"], None, 1)
    job = cluster.submit(Submission("qreg q[2]; creg c[2]; h q[0]; cx q[0], q[1]; measure q -> c;"))
    cluster.simulator.run_for(SECOND // 2)
    cluster.crash_node(get_worker_name(0))
    cluster.start_node(get_worker_name(0))
    assert cluster.run_until_done(60 * SECOND)
    status, results = cluster.get_status(job), cluster.read_results(job)
    assert (status.state, sum(status.counts.values())) == ("completed", 1024)
    assert status.rollback_count > 0
    assert [result.execution for result in results] == np.repeat(range(status.executions), 4).tolist()
