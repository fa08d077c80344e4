"""Routes whose workers differ in their stalls or in the latency of their paths. All times are virtual."""

import re

import pytest

from qlease.model.errors import OverloadedError
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import build_line_testbed, delay_paths, submit_mirror_program
from tests.verify.test_lone_programs import build_chains

BRANCHED_LINE = TestbedSpec(processor_count=6, links=((0, 1), (1, 2), (2, 3), (3, 4), (2, 5)))


def create_cluster(testbed, worker_count, **settings):
    layout = build_layout(testbed, worker_count, coordinator_count=1, settings=Settings(trace=True, **settings))
    return SimulatedCluster(layout, 1)


def pause_periodically(cluster, name, duration_ms, interval_ms):
    for time_ms in range(interval_ms, 30_000, interval_ms):
        cluster.simulator.schedule(time_ms * MILLISECOND, cluster.simulator.pause_node, name, duration_ms * MILLISECOND)


def run_program(cluster, ends, start_s=2, timeout_s=5):
    auditor = SimulatedAuditor(cluster)
    cluster.run_until(start_s * SECOND)
    job = submit_mirror_program(cluster, ends * 2, gate_count=30)
    assert cluster.run_until_done(timeout_s * SECOND)
    assert auditor.audit_after_recovery().violations == []
    return job.status


def start_with_stalling_worker(device):
    cluster = create_cluster(BRANCHED_LINE, None)
    layout = cluster.layout
    delay_paths(cluster, layout.list_workers(), layout.list_workers(), 3)
    worker = {"neighbor": layout.processor_workers[5], "controller": layout.controller}[device]
    pause_periodically(cluster, f"worker-{worker}", 60, 700)
    return cluster


@pytest.mark.parametrize("device", ["neighbor", "controller"])
def test_stalls_of_one_worker_time_out_no_route(device):
    status = run_program(start_with_stalling_worker(device), (0, 4), start_s=6)
    assert status.consumed_pair_count > 0.85 * status.heralded_pair_count


@pytest.mark.parametrize("ends", [(2, 3), (2, 4), (0, 5)])
@pytest.mark.parametrize("delay_ms", [18, 27])
def test_slow_path_between_two_workers_wastes_no_pair(ends, delay_ms):
    status = run_on_slow_path(ends, delay_ms)
    assert status.rollback_count == 0
    assert status.consumed_pair_count > 0.9 * status.heralded_pair_count


def run_on_slow_path(ends, delay_ms, **settings):
    cluster = create_cluster(build_line_testbed(6, coordinator_round_trip_ms=(15, 15)), 2, **settings)
    delay_paths(cluster, ["worker-0"], ["worker-1"], delay_ms)
    return run_program(cluster, ends, timeout_s=20)


@pytest.mark.parametrize(("ends", "delay_ms"), [((2, 3), 80), ((2, 4), 45), ((0, 5), 60)])
def test_path_that_is_slower_than_the_lifetime_is_usable(ends, delay_ms):
    run_on_slow_path(ends, delay_ms)


@pytest.mark.parametrize(("ends", "delay_ms"), [((2, 3), 120), ((2, 4), 60), ((2, 4), 100)])
def test_lookahead_grows_for_a_path_that_needs_it(ends, delay_ms):
    status = run_on_slow_path(ends, delay_ms)
    assert status.rollback_count == 0
    assert status.consumed_pair_count > 0.9 * status.heralded_pair_count


def test_longest_lookahead_rolls_back_no_other_program():
    cluster = create_cluster(build_line_testbed(9), 3)
    delay_paths(cluster, ["worker-0"], ["worker-1"], 100)
    jobs = [cluster.submit(build_chains((7, 8), 20), at_ns=(2000 + 150 * index) * MILLISECOND) for index in range(20)]
    run_program(cluster, (2, 4), timeout_s=20)
    assert {(job.status.state, job.status.rollback_count) for job in jobs} == {("completed", 0)}


def test_longest_configured_lookahead_leaves_the_time_for_final_states():
    layout = build_layout(build_line_testbed(4), 2, settings=Settings(trace=True, lookahead_ms=1000.0))
    cluster = SimulatedCluster(layout, 1)
    auditor = SimulatedAuditor(cluster)
    for ends in ((0, 1), (1, 2), (2, 3), (0, 2)):
        cluster.submit(build_chains(ends, 400, shots=0), at_ns=SECOND)
    cluster.run_until(2 * SECOND)
    cluster.crash_node("worker-1")
    cluster.simulator.run_for(SECOND // 2)
    cluster.simulator.pause_node(cluster.find_leader(cluster.groups[1]), SECOND)
    cluster.start_node("worker-1")
    assert cluster.run_until_done(30 * SECOND)
    assert auditor.audit_after_recovery().violations == []


def run_at_time_scale(policy, delay_ms, time_scale):
    testbed = build_line_testbed(6, coordinator_round_trip_ms=(5, 5), time_scale=time_scale)
    cluster = create_cluster(testbed, 2, policy=policy, unavailable_timeout_s=5)
    delay_paths(cluster, ["worker-0"], ["worker-1"], delay_ms)
    job = cluster.submit(build_chains((2, 4), 4, shots=0), at_ns=round(3 * time_scale * SECOND))
    assert cluster.run_until_done(round(15 * time_scale * SECOND))
    return job


def check_named_time_scale(error, policy, delay_ms):
    assert re.search(f"add up to {2 * delay_ms // 10}. ms", error), error
    status = run_at_time_scale(policy, delay_ms, float(re.search(r"a time_scale of (\d+)", error)[1])).status
    assert (status.state, status.rollback_count) == ("completed", 0)


@pytest.mark.parametrize(("policy", "delay_ms"), [("reserve-ahead", 550), ("reserve-after-herald", 550)])
def test_program_on_an_unusable_path_is_refused_with_a_time_scale_that_works(policy, delay_ms):
    refusal = run_at_time_scale(policy, delay_ms, 1).refusal
    assert isinstance(refusal, OverloadedError)
    check_named_time_scale(str(refusal), policy, delay_ms)


@pytest.mark.parametrize(("policy", "delay_ms"), [("reserve-ahead", 550), ("reserve-after-herald", 550)])
def test_program_on_an_unusable_path_waits_until_it_is_usable(policy, delay_ms, monkeypatch):
    """A path can become slow after the admission."""
    monkeypatch.setattr("qlease.scheduler.admission.decision.check_route_latency", lambda *_: None)
    testbed = build_line_testbed(6, coordinator_round_trip_ms=(5, 5))
    cluster = create_cluster(testbed, 2, policy=policy, unavailable_timeout_s=5)
    delay_paths(cluster, ["worker-0"], ["worker-1"], delay_ms)
    job = cluster.submit(build_chains((2, 4), 4, shots=0), at_ns=3 * SECOND)
    assert not cluster.run_until_done(25 * SECOND)
    cluster.simulator.interceptor = None
    assert cluster.run_until_done(10 * SECOND) and job.status.state == "completed"


def test_refusal_for_a_slow_path_covers_only_its_routes_and_ends_with_the_latency():
    cluster = create_cluster(build_line_testbed(6), 2)
    delay_paths(cluster, ["worker-0"], ["worker-1"], 480)
    jobs = [
        cluster.submit(build_chains(ends, 4, shots=0), at_ns=time_s * SECOND)
        for ends, time_s in (((2, 4), 3), ((0, 2), 3), ((2, 4), 9))
    ]
    cluster.run_until(4 * SECOND)
    cluster.simulator.interceptor = None
    assert cluster.run_until_done(10 * SECOND)
    assert isinstance(jobs[0].refusal, OverloadedError)
    assert [job.status.state for job in jobs[1:]] == ["completed"] * 2


@pytest.mark.parametrize("delay_ms", [66, 160, 300, 345, 460, 470, 475])
def test_program_just_below_the_refused_latency_finishes(delay_ms):
    testbed = build_line_testbed(4, coordinator_round_trip_ms=(5, 5), communication_qubits=2)
    cluster = create_cluster(testbed, 4, unavailable_timeout_s=5)
    delay_paths(cluster, cluster.layout.list_workers(), cluster.layout.list_workers(), delay_ms)
    job = cluster.submit(build_chains((1, 3), 4, shots=0), at_ns=3 * SECOND)
    assert cluster.run_until_done(15 * SECOND)
    assert job.refusal or job.status.state == "completed"


@pytest.mark.parametrize("ends", [(2, 3), (0, 5)])
@pytest.mark.parametrize("worker", ["worker-0", "worker-1"])
def test_slow_path_to_the_relay_causes_no_rollback(ends, worker):
    cluster = create_cluster(build_line_testbed(6), 2)
    delay_paths(cluster, [worker], cluster.layout.list_relays(), 25)
    assert run_program(cluster, ends, timeout_s=10).rollback_count == 0


def test_shared_slots_are_usable_beside_slow_paths():
    cluster = create_cluster(TestbedSpec(processor_count=9, links=build_grid_links(3, 3), communication_qubits=2), 2)
    delay_paths(cluster, ["worker-1"], ["worker-0", *cluster.layout.list_relays()], 21)
    run_program(cluster, (0, 8), timeout_s=15)


def test_lead_covers_the_demand_for_a_shared_slot():
    cluster = create_cluster(TestbedSpec(processor_count=9, links=build_grid_links(3, 3), communication_qubits=2), 2)
    delay_paths(cluster, ["worker-1"], ["worker-0"], 27)
    status = run_program(cluster, (0, 8), timeout_s=15)
    assert status.consumed_pair_count > 0.95 * status.heralded_pair_count


@pytest.mark.parametrize(("slot_count", "swapping"), [(2, "parallel"), (8, "sequential")])
def test_route_learns_the_lead_that_its_estimates_miss(slot_count, swapping):
    testbed = TestbedSpec(processor_count=9, links=build_grid_links(3, 3), communication_qubits=slot_count)
    cluster = create_cluster(testbed, 3, swapping=swapping)
    delay_paths(cluster, cluster.layout.list_workers(), cluster.layout.list_workers(), 30)
    status = run_program(cluster, (0, 8), timeout_s=25)
    assert status.consumed_pair_count > 0.4 * status.heralded_pair_count


@pytest.mark.parametrize(("slot_count", "attempt_period_us"), [(2, 400), (8, 400), (8, 100)])
def test_lead_covers_every_hop_of_a_sequential_route(slot_count, attempt_period_us):
    testbed = build_line_testbed(
        3, communication_qubits=slot_count, attempt_period_us=attempt_period_us, swap_success_probability=0.9
    )
    cluster = create_cluster(testbed, None, swapping="sequential")
    delay_paths(cluster, cluster.layout.list_workers(), cluster.layout.list_workers(), 25)
    status = run_program(cluster, (0, 2), timeout_s=40)
    assert status.consumed_pair_count > 0.7 * status.heralded_pair_count


def test_pools_are_usable_on_slow_paths():
    testbed = build_line_testbed(3, coordinator_round_trip_ms=(2, 2), pair_lifetime_ms=200, communication_qubits=2)
    cluster = create_cluster(testbed, None, policy="reserve-after-herald")
    delay_paths(cluster, cluster.layout.list_workers(), cluster.layout.list_workers(), 10)
    auditor = SimulatedAuditor(cluster)
    jobs = [cluster.submit(build_chains(ends, 4, shots=0), at_ns=2 * SECOND) for ends in ((0, 1), (1, 2), (0, 2))]
    assert cluster.run_until_done(5 * SECOND)
    assert {(job.status.state, job.status.rollback_count) for job in jobs} == {("completed", 0)}
    assert auditor.audit_after_recovery().violations == []


def count_rollbacks_of_contended_routes(testbed, ends, delay_ms, seed):
    cluster = SimulatedCluster(build_layout(testbed, 2, coordinator_count=1), seed)
    delay_paths(cluster, ["worker-0"], ["worker-1"], delay_ms)
    for index, pair in enumerate(ends):
        cluster.submit(build_chains(pair, 6, 12, shots=0), f"user-{index}", at_ns=2 * SECOND)
    assert cluster.run_until_done(30 * SECOND)
    assert {job.status.state for job in cluster.jobs} == {"completed"}
    return sum(job.status.rollback_count for job in cluster.jobs)


def test_contended_routes_with_one_slow_hop_cause_no_rollback():
    testbed, ends = build_line_testbed(6), [(0, 3), (4, 2), (1, 5), (3, 1)]
    assert [count_rollbacks_of_contended_routes(testbed, ends, 18, seed) for seed in range(4)] == [0] * 4


def test_contended_routes_with_several_slow_hops_cause_no_rollback():
    testbed, ends = TestbedSpec(9, build_grid_links(3, 3)), [(0, 8), (5, 0), (6, 2), (8, 3)]
    assert not any(count_rollbacks_of_contended_routes(testbed, ends, 24, seed) for seed in range(1, 7))


def test_latency_of_several_pair_lifetimes_makes_no_route_unusable():
    job = run_at_time_scale("reserve-ahead", 130, 1)
    assert job.refusal is None
    assert job.status.state == "completed"
