"""A run that has lost a message is restarted before its program fails for a lack of progress."""

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.node import Kind
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program, wait_for_results


def test_lost_correction_fails_no_program_whose_pairs_outlive_the_timeout():
    cluster = create_cluster(build_line_testbed(4, pair_lifetime_ms=100_000), worker_count=4)
    job = submit_mirror_program(cluster, gate_count=300)
    wait_for_results(cluster, job, 5 * SECOND)
    cluster.simulator.interceptor = lambda _, __, payload: None if payload[0] == Kind.RELAY_OUTPUT else payload
    cluster.simulator.run_for(100 * MILLISECOND)
    cluster.simulator.interceptor = None
    assert cluster.simulator.wait_until(lambda: job.is_done, 70 * SECOND, SECOND)
    assert (job.status.state, job.status.rollback_count) == ("completed", 1)
    assert list(job.status.counts) == [job.expected]
