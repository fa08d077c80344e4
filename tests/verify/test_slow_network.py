"""Multi-hop programs on a network whose latency is a large share of the pair lifetime. All times are virtual."""

from random import Random

import pytest
from msgspec.structs import replace

from qlease.cluster.planner import build_small_host_settings
from qlease.model.errors import OverloadedError
from qlease.model.node import MICROSECOND, MILLISECOND, SECOND
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_audit import SimulatedAuditor
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed, submit_mirror_program

MEASURED_NS = 6 * SECOND


def create_slow_cluster(testbed, latency_us, has_small_hosts=False, **fields):
    """Return a cluster with a worker per processor. A quarter of the mean one-way latency is jitter."""
    settings = replace(build_small_host_settings(testbed) if has_small_hosts else Settings(), trace=True, **fields)
    layout = build_layout(testbed, testbed.processor_count, coordinator_count=3, settings=settings)
    jitter_ns = latency_us * MICROSECOND // 4
    return SimulatedCluster(layout, 1, latency_ns=3 * jitter_ns, jitter_ns=jitter_ns)


def slow_down_path(cluster, workers, delay_ns):
    simulator = cluster.simulator

    def delay_payload(source, destination, payload):
        if {source, destination} != set(workers):
            return payload
        simulator.schedule(simulator.time_ns + delay_ns, simulator._deliver, source, destination, payload)
        return None

    simulator.interceptor = delay_payload


@pytest.mark.parametrize(
    ("hop_count", "latency_us", "round_trips_ms", "options"),
    [
        (3, 1500, (20, 20), {}),
        (8, 700, (15, 15), {}),
        (3, 1400, (18, 18), {"has_small_hosts": True}),
        (3, 1200, (18, 18), {"swapping": "sequential"}),
        (3, 1500, (18, 18), {"claim_protocol": "try-release"}),
        (1, 1500, (8, 8), {"policy": "reserve-after-herald"}),
        (3, 900, (6, 6), {"policy": "reserve-after-herald"}),
    ],
)
def test_latency_costs_pairs_and_no_rollback(hop_count, latency_us, round_trips_ms, options):
    testbed = build_line_testbed(hop_count + 1, coordinator_round_trip_ms=round_trips_ms)
    cluster = create_slow_cluster(testbed, latency_us, **options)
    auditor = SimulatedAuditor(cluster)
    cluster.run_until(MEASURED_NS)
    job = submit_mirror_program(cluster, (0, hop_count) * 3, gate_count=100)
    assert auditor.audit_after_recovery().violations == []
    assert (job.status.state, job.status.rollback_count) == ("completed", 0)
    assert job.status.heralded_pair_count > 1.05 * job.status.consumed_pair_count


def test_route_that_cannot_work_is_refused_and_a_shorter_one_is_not():
    cluster = create_slow_cluster(build_line_testbed(9), 1500)
    cluster.run_until(MEASURED_NS)
    long_job, short_job = submit_mirror_program(cluster, (0, 8)), submit_mirror_program(cluster, (0, 2))
    assert cluster.run_until_done(10 * SECOND)
    assert isinstance(long_job.refusal, OverloadedError)
    assert long_job.refusal.message.startswith("worker latency: no usable route: on the 8-hop route")
    assert "the network and the workers add" in long_job.refusal.message
    assert short_job.status.state == "completed"


def test_pinned_route_at_the_limit_is_refused_before_latency_can_fail_it():
    cluster = create_slow_cluster(build_line_testbed(9), 1500)
    cluster.run_until(MEASURED_NS)
    jobs = [submit_mirror_program(cluster, (0, hop_count), 10) for hop_count in range(2, 9)]
    assert cluster.run_until_done(10 * SECOND)
    assert jobs[0].status.state == "completed"
    assert any("the network and the workers add rose by 25%" in job.refusal.message for job in jobs if job.refusal)


def test_program_that_was_accepted_before_the_measurement_stops_and_fails_with_the_reason():
    cluster = create_slow_cluster(build_line_testbed(9), 1500, unavailable_timeout_s=3)
    job = submit_mirror_program(cluster, (0, 8))
    cluster.run_until(MEASURED_NS)
    device_event_count = len(cluster.traces)
    assert cluster.run_until_done(10 * SECOND)
    assert len(cluster.traces) == device_event_count
    assert job.status.state == "failed"
    assert "the network and the workers add" in job.status.error


def test_running_program_moves_off_a_slow_path():
    ring = TestbedSpec(processor_count=5, links=((0, 1), (1, 2), (2, 3), (3, 4), (0, 4)))
    cluster = create_slow_cluster(ring, 100)
    slow_down_path(cluster, ("worker-0", "worker-1"), 15 * MILLISECOND)
    job = submit_mirror_program(cluster, (0, 2) * 2)
    assert cluster.run_until_done(20 * SECOND)
    assert list(job.status.counts) == [job.expected]
    assert {len(result.pairs) for result in cluster.read_results(job) if result.pairs} == {3}


def test_refusal_ends_when_the_network_recovers():
    cluster = create_slow_cluster(build_line_testbed(3), 100)
    slow_down_path(cluster, ("worker-0", "worker-1"), 15 * MILLISECOND)
    cluster.run_until(MEASURED_NS)
    refused_job = submit_mirror_program(cluster, (0, 2))
    assert cluster.run_until_done(SECOND)
    cluster.simulator.interceptor = None
    cluster.simulator.run_for(2 * MEASURED_NS)
    job = submit_mirror_program(cluster, (0, 2))
    assert cluster.run_until_done(10 * SECOND)
    assert isinstance(refused_job.refusal, OverloadedError)
    assert job.status.state == "completed"


def test_refusal_for_latency_is_temporary_with_a_deadline_or_a_down_processor():
    cluster = create_slow_cluster(build_line_testbed(7), 3000)
    cluster.run_until(MEASURED_NS)
    submission = generate_mirror_program(Random(0), (0, 6), 60, pinned=True).submission
    jobs = [cluster.submit(replace(submission, deadline_s=100.0))]
    submit_mirror_program(cluster, (0, 1), 2000)
    cluster.simulator.run_for(SECOND)
    cluster.crash_node("worker-0")
    cluster.simulator.run_for(5 * SECOND)
    jobs.append(submit_mirror_program(cluster, (0, 6)))
    cluster.simulator.run_for(2 * SECOND)
    for job in jobs:
        assert isinstance(job.refusal, OverloadedError)
        assert job.refusal.message.startswith("worker latency: no usable route")
