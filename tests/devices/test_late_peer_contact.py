"""A restarted worker reaches its shard before its neighbor. All times are virtual."""

import pytest

from qlease.model.time_units import SECOND
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import create_cluster
from tests.verify.test_lone_programs import build_chains


@pytest.mark.parametrize("worker", ["worker-0", "worker-1"])
@pytest.mark.parametrize("ends", [(0, 3), (3, 0), (1, 2)])
def test_run_whose_messages_went_to_the_earlier_process_starts_again(ends, worker):
    cluster = create_cluster()
    auditor, job = SimulatedAuditor(cluster), cluster.submit(build_chains(ends, 40, shots=1))
    assert cluster.simulator.wait_until(lambda: len(cluster.traces) > 20, 5 * SECOND)
    cluster.crash_node(worker)
    heal_partition = cluster.simulator.partition_network(["worker-0"], ["worker-1"])
    cluster.start_node(worker)
    cluster.simulator.run_for(SECOND)
    heal_partition()
    assert not job.is_done
    assert cluster.run_until_done(2 * SECOND)
    assert auditor.audit_after_recovery().violations == []
