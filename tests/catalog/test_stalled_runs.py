"""A run that has lost a message is restarted before its program fails for a lack of progress."""

from qlease.model.program import Submission
from qlease.model.testbed import ProcessorOverride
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


def test_delay_that_outlasts_the_critical_path_neither_restarts_nor_fails_its_program():
    """The chain is the nominal critical path, but ends early on its processors. Only the delay then remains."""
    overrides = tuple(ProcessorOverride(processor=index, coordinator_round_trip_ms=2) for index in (0, 1))
    testbed = build_line_testbed(4, coordinator_round_trip_ms=(25, 25), processor_overrides=overrides)
    cluster = create_cluster(testbed, unavailable_timeout_s=4)
    source = """OPENQASM 3.0; include "stdgates.inc"; qubit[3] q; bit[3] c; delay[7s] q[2];
        for int i in [1:600] { cx q[0], q[1]; h q[1]; t q[1]; h q[1]; t q[1]; } c = measure q;"""
    job = cluster.submit(Submission(source=source, partition=(0, 1, 0), pinned=True, shots=0))
    assert cluster.simulator.wait_until(lambda: job.is_done, 30 * SECOND, SECOND)
    assert (job.status.state, job.status.rollback_count) == ("completed", 0)
