"""A run that starts or stops while the others only wait for long operations delays none of them."""

import pytest

from qlease.model.program import Submission
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import submit_mirror_program


def submit_delay(cluster, partition, delay_s):
    source = f"OPENQASM 3; qubit[{len(partition)}] q; delay[{delay_s}s] q;"
    return cluster.submit(Submission(source, partition=partition, pinned=True, shots=0))


@pytest.mark.parametrize(
    ("worker_count", "region_count", "partition"),
    [(1, 1, (0,)), (5, 2, (0,)), (5, 2, (0, 47))],
    ids=["one controller", "region", "backbone"],
)
def test_start_and_cancellation_lengthen_no_delay(worker_count, region_count, partition):
    layout = build_layout(TestbedSpec(48, build_grid_links(6, 8)), worker_count, region_count=region_count)
    cluster = SimulatedCluster(layout)
    cluster.wait_until_ready()
    long_job, cancelled_job = submit_delay(cluster, partition, 8), submit_delay(cluster, partition, 60)
    cluster.cancel(cancelled_job, cluster.time_ns + 6 * SECOND)
    cluster.simulator.run_for(3 * SECOND)
    jobs = [long_job, submit_delay(cluster, partition, 1), submit_mirror_program(cluster, (0, 1), gate_count=4)]
    assert cluster.run_until_done(30 * SECOND)
    durations_s = [job.status.finished_at - job.status.submitted_at for job in jobs]
    assert durations_s == pytest.approx([8.2, 1.2, 0.3], abs=0.3)
