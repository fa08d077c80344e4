"""No timeout of a shard fires because the testbed is slow. All times are virtual."""

import pytest

from qlease.model.program import Submission
from qlease.model.testbed import ProcessorOverride
from qlease.model.time_units import SECOND
from qlease.protocol.node import Kind
from tests.verify.harness import build_line_testbed, create_cluster

SOURCE = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; h q[0];' + "cx q[0],q[1];" * 5


def run_programs(cluster, count=1):
    jobs = [cluster.submit(Submission(SOURCE, (0, 1), pinned=True, shots=0)) for _ in range(count)]
    assert cluster.simulator.wait_until(lambda: all(job.is_done for job in jobs), 100 * SECOND)
    return [(job.status.state, job.status.rollback_count) for job in jobs]


@pytest.mark.parametrize(
    "fields",
    [
        {"success_probability": 3e-5},
        {"gate_duration_us": 6e6, "pair_lifetime_ms": 60_000, "memory_coherence_ms": 1e7},
        {"coordinator_round_trip_ms": (1500, 1500), "pair_lifetime_ms": 5000},
        {"time_scale": 0.1},
    ],
    ids=["slow link", "slow gates", "distant coordinators", "compressed time"],
)
def test_slow_testbed_causes_no_rollback(fields):
    cluster = create_cluster(build_line_testbed(2, **fields), coordinator_count=1, max_backlog_s=1000.0)
    assert run_programs(cluster) == [("completed", 0)]


def build_delay_program(delay_s, **fields):
    gates = f"x q[0]; cx q[0], q[1]; delay[{delay_s}s] q[0]; c = measure q;"
    source = f'OPENQASM 3; include "stdgates.inc"; qubit[2] q; bit[2] c; {gates}'
    return Submission(source, (0, 1), pinned=True, shots=0, **fields)


@pytest.mark.parametrize(("delay_s", "has_failover"), [(12, False), (12, True), (100, False)])
def test_long_delay_runs_once(delay_s, has_failover):
    cluster = create_cluster(build_line_testbed(2))
    job = cluster.submit(build_delay_program(delay_s))
    cluster.run_until(7 * SECOND)
    if has_failover:
        cluster.crash_node(cluster.find_leader(cluster.groups[1]))
    assert cluster.run_until_done(delay_s * SECOND)
    assert (job.status.state, job.status.rollback_count) == ("completed", 0)
    assert job.status.physical_time_s == pytest.approx(delay_s, abs=0.05)


def test_pending_delay_does_not_postpone_the_rollback_of_a_stalled_run():
    cluster = create_cluster(build_line_testbed(2), coordinator_count=1)
    cluster.run_until(SECOND)
    cluster.simulator.interceptor = lambda _, __, payload: None if payload[0] == Kind.LINK_FRAME else payload
    job = cluster.submit(build_delay_program(100))
    cluster.run_until(SECOND + SECOND // 2)
    # The catalog would suspend the program for its link.
    cluster.crash_node(cluster.groups[0][0])
    cluster.run_until(8 * SECOND)
    assert cluster.get_status(job).rollback_count == 1


@pytest.mark.parametrize("field", ["gate_duration_us", "measurement_duration_us"])
@pytest.mark.parametrize("duration_s", [0.7, 20])
def test_slow_local_operation_does_not_delay_the_reports_of_its_worker(field, duration_s):
    overrides = (ProcessorOverride(processor=2, **{field: duration_s * 1e6}),)
    cluster = create_cluster(build_line_testbed(3, processor_overrides=overrides), worker_count=1, coordinator_count=1)
    source = 'include "qelib1.inc"; qreg q[1]; creg c[1]; x q[0]; measure q[0] -> c[0];'
    slow_job = cluster.submit(Submission(source, (2,), pinned=True, shots=0), at_ns=SECOND)
    fast_job = cluster.submit(Submission(SOURCE, (0, 1), pinned=True, shots=0), at_ns=SECOND + SECOND // 10)
    cluster.run_until(SECOND + SECOND // 2)
    assert fast_job.is_done and not slow_job.is_done
    assert cluster.run_until_done(30 * SECOND)
    assert [(job.status.state, job.status.rollback_count) for job in cluster.jobs] == [("completed", 0)] * 2


@pytest.mark.parametrize("time_scale", [0.1, 0.01])
def test_idle_workers_stay_reachable_in_compressed_time(time_scale):
    cluster = create_cluster(build_line_testbed(4, time_scale=time_scale), coordinator_count=1)
    cluster.run_until(SECOND)
    for _ in range(100):
        cluster.simulator.run_for(SECOND // 50)
        assert cluster.simulator.get_node("worker-0").get_status().unreachable_workers == []
