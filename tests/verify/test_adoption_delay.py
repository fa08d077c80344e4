"""The time until a spare runs a dead worker's programs, by pair lifetime. All times are virtual."""

import pytest

from qlease.model.time_units import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed, submit_mirror_program, wait_for_results


@pytest.mark.parametrize("lifetime_ms", [40, 8000])
def test_pinned_program_resumes_on_a_spare(lifetime_ms):
    testbed = build_line_testbed(2, pair_lifetime_ms=lifetime_ms)
    cluster = SimulatedCluster(build_layout(testbed, 2, coordinator_count=3, spare_count=1))
    job = submit_mirror_program(cluster, (0, 1) * 2, gate_count=600)
    wait_for_results(cluster, job, 5 * SECOND)
    cluster.crash_node("worker-1")
    deadline_ns = cluster.time_ns + 3 * SECOND // 2
    cluster.simulator.run_for(SECOND // 2)
    operation_count = cluster.get_status(job).acknowledged_remote_operation_count
    cluster.run_until(deadline_ns)
    assert cluster.get_status(job).acknowledged_remote_operation_count > operation_count
