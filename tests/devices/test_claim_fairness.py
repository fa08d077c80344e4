"""One program's slot claims must not block another's. All times are virtual."""

import pytest

from qlease.model.program import Submission
from qlease.model.testbed import LinkOverride, TestbedSpec
from qlease.model.time_units import SECOND
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.test_lone_programs import build_chains, start_cluster

SETTINGS = [{}, {"claim_protocol": "wound-wait"}, {"swapping": "sequential"}, {"policy": "reserve-after-herald"}]


def start_star(success_probability, slot_count, worker_count, settings):
    """Return a cluster whose links from processor 0 to 1 and 2 have `success_probability`."""
    testbed = TestbedSpec(
        processor_count=5,
        links=tuple((0, end) for end in range(1, 5)),
        communication_qubits=slot_count,
        coordinator_round_trip_ms=(5, 5),
        link_overrides=tuple(LinkOverride((0, end), success_probability=success_probability) for end in (1, 2)),
    )
    return start_cluster(testbed, worker_count, **settings)


def submit_parallel_gates(cluster, ends, gate_count, user):
    source = f'include "qelib1.inc"; qreg a[{gate_count}]; qreg b[{gate_count}]; cx a, b;'
    partition = [ends[0]] * gate_count + [ends[1]] * gate_count
    return cluster.submit(Submission(source, partition=tuple(partition), pinned=True, optimize=False, shots=0), user)


@pytest.mark.parametrize("settings", SETTINGS, ids=str)
@pytest.mark.parametrize(
    ("success_probability", "gate_count", "slot_count", "worker_count"),
    [(0.0002, 8, 3, 2), (0.00005, 8, 3, 1), (0.0002, 32, 2, 3), (0.002, 32, 3, 1)],
)
def test_claims_on_a_slow_route_leave_a_turn_for_a_fast_one(
    success_probability, gate_count, slot_count, worker_count, settings
):
    cluster = start_star(success_probability, slot_count, worker_count, settings)
    slow_job = submit_parallel_gates(cluster, (1, 2), gate_count, "alice")
    cluster.simulator.run_for(SECOND // 4)
    for _ in range(3):
        job = submit_parallel_gates(cluster, (3, 4), 1, "bob")
        assert cluster.simulator.wait_until(lambda job=job: job.is_done, SECOND)
        assert (job.status.state, job.status.rollback_count) == ("completed", 0)
    assert cluster.get_status(slow_job).state == "running"


@pytest.mark.parametrize("settings", SETTINGS, ids=str)
def test_slow_routes_that_preempt_each_other_finish(settings):
    cluster = start_star(0.001, 3, 2, settings)
    auditor = SimulatedAuditor(cluster)
    for ends in ((1, 2), (2, 1), (1, 3)):
        cluster.submit(build_chains(ends, 1, 3, shots=1), f"user-{ends[0]}")
    assert cluster.run_until_done(20 * SECOND)
    assert {(job.status.state, job.status.rollback_count) for job in cluster.jobs} == {("completed", 0)}
    assert auditor.audit_after_recovery().violations == []
