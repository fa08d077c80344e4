"""Multi-hop programs on a network whose latency is a large share of the pair lifetime. All times are virtual."""

import pytest
from msgspec.structs import replace

from qlease.model.errors import OverloadedError
from qlease.model.settings import Settings
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.scenario import SLOW_HOST_SETTINGS
from tests.expected_failures import expect_failure
from tests.verify.harness import (
    build_line_testbed,
    create_cluster,
    delay_paths,
    submit_mirror_program,
    use_longest_report_interval,
    wait_for_results,
)

MEASURED_NS = 6 * SECOND


def create_slow_cluster(testbed, latency_us, has_small_hosts=False, **fields):
    """Return a cluster with a worker per processor. A quarter of the mean one-way latency is jitter."""
    settings = replace(SLOW_HOST_SETTINGS if has_small_hosts else Settings(), trace=True, **fields)
    layout = build_layout(testbed, testbed.processor_count, coordinator_count=3, settings=settings)
    jitter_ns = latency_us * MICROSECOND // 4
    return SimulatedCluster(layout, 1, latency_ns=3 * jitter_ns, jitter_ns=jitter_ns)


@pytest.mark.parametrize(
    ("hop_count", "latency_us", "round_trips_ms", "options"),
    [
        (3, 1500, (20, 20), {}),
        (8, 700, (15, 15), {}),
        (13, 2000, (25, 25), {}),
        (13, 2000, (25, 25), {"has_small_hosts": True}),
        (3, 1400, (18, 18), {"has_small_hosts": True}),
        (3, 1200, (18, 18), {"swapping": "sequential"}),
        (3, 1500, (18, 18), {"claim_protocol": "try-release"}),
        (1, 1500, (8, 8), {"policy": "reserve-after-herald"}),
        (3, 900, (6, 6), {"policy": "reserve-after-herald"}),
    ],
)
def test_latency_causes_no_rollback(hop_count, latency_us, round_trips_ms, options):
    testbed = build_line_testbed(hop_count + 1, coordinator_round_trip_ms=round_trips_ms)
    cluster = create_slow_cluster(testbed, latency_us, **options)
    auditor = SimulatedAuditor(cluster)
    cluster.run_until(MEASURED_NS)
    job = submit_mirror_program(cluster, (0, hop_count) * 3, gate_count=100)
    assert auditor.audit_after_recovery().violations == []
    assert (job.status.state, job.status.rollback_count) == ("completed", 0)
    if options.get("policy") is None and options.get("swapping") is None:
        assert job.status.consumed_pair_count > (0.95 if hop_count < 13 else 0.4) * job.status.heralded_pair_count


def run_with_uniform_latency(latency_ms, worker_count, time_scale=1, jitter_ms=0, coordinator_count=3):
    """Return the job of a program whose gates wait for their frames, after checking the audit."""
    testbed, settings = build_line_testbed(4, time_scale=time_scale), Settings(trace=True)
    layout = build_layout(testbed, worker_count, coordinator_count=coordinator_count, settings=settings)
    cluster = SimulatedCluster(layout, 1, latency_ns=latency_ms * MILLISECOND, jitter_ns=jitter_ms * MILLISECOND)
    auditor = SimulatedAuditor(cluster)
    cluster.run_until(MEASURED_NS)
    job = submit_mirror_program(cluster, (0, 3) * 3, is_clifford=False, condition_count=3)
    assert cluster.run_until_done(20 * SECOND)
    assert auditor.audit_after_recovery().violations == []
    return job


@pytest.mark.parametrize("worker_count", [1, 4])
@pytest.mark.parametrize("latency_ms", [60, 80])
def test_program_completes_with_the_same_latency_between_all_nodes(latency_ms, worker_count):
    status = run_with_uniform_latency(latency_ms, worker_count).status
    assert (status.state, status.rollback_count) == ("completed", 0)


@pytest.mark.parametrize(("latency_ms", "worker_count"), [(90, 4), (120, 1)])
def test_latency_beyond_the_timeout_for_reports_is_refused(latency_ms, worker_count):
    assert "a time_scale of 2 " in str(run_with_uniform_latency(latency_ms, worker_count).refusal)
    assert run_with_uniform_latency(latency_ms, worker_count, time_scale=2).status.state == "completed"


@pytest.mark.parametrize("worker_count", [1, 4])
@pytest.mark.parametrize(("latency_ms", "jitter_ms"), [(70, 8), (70, 20), (82, 8), (82, 25), (87, 0), (105, 10)])
def test_program_near_the_limit_completes_or_is_refused(latency_ms, jitter_ms, worker_count, monkeypatch):
    use_longest_report_interval(monkeypatch)
    job = run_with_uniform_latency(latency_ms, worker_count, jitter_ms=jitter_ms, coordinator_count=5)
    assert (job.refusal and latency_ms + jitter_ms > 80) or job.status.state == "completed"


@pytest.mark.parametrize(("delay_ms", "lease_duration_ms"), [(150, 1500), (230, 10_000)])
def test_controller_that_is_too_far_from_the_coordinators_is_refused(delay_ms, lease_duration_ms):
    layout = build_layout(build_line_testbed(4), 3, True, settings=Settings(lease_duration_ms=lease_duration_ms))
    cluster = SimulatedCluster(layout, 1)
    delay_paths(cluster, [f"worker-{layout.controller}"], [*layout.list_relays(), *cluster.groups[1]], delay_ms)
    cluster.run_until(MEASURED_NS)
    job = submit_mirror_program(cluster)
    assert cluster.run_until_done(5 * SECOND)
    assert isinstance(job.refusal, OverloadedError)


@expect_failure("admission's round trips follow a rise slowly", "assert job.refusal or")
def test_program_is_refused_or_completes_just_after_the_latency_has_passed_its_limit():
    cluster = SimulatedCluster(build_layout(build_line_testbed(2), coordinator_count=1), 1)
    cluster.run_until(MEASURED_NS)
    delay_paths(cluster, ["worker-0"], [*cluster.layout.list_relays(), *cluster.groups[1]], 400)
    cluster.simulator.run_for(2 * SECOND)
    job = submit_mirror_program(cluster, (0, 1), gate_count=2)
    cluster.run_until_done(10 * SECOND)
    assert job.refusal or (job.is_done and job.status.state == "completed")


@pytest.mark.parametrize("delay_ms", [400, 1200])
def test_running_program_waits_for_latency_far_above_the_limit_to_fall(delay_ms):
    cluster = create_cluster(unavailable_timeout_s=8.0)
    job = submit_mirror_program(cluster, (0, 1, 2, 3) * 2, gate_count=200)
    wait_for_results(cluster, job, 5 * SECOND)
    delay_paths(cluster, cluster.layout.list_workers(), list(cluster.simulator.hosts), delay_ms)
    assert not cluster.run_until_done(25 * SECOND)
    cluster.simulator.interceptor = None
    assert cluster.run_until_done(10 * SECOND) and job.status.state == "completed"
