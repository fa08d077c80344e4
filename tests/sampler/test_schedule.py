"""Data qubits relax on the schedule of the declared hardware, whatever the hosts do. All times are virtual."""

import math
from random import Random
from types import NoneType

import numpy as np
import pytest
from msgspec.structs import replace

from qlease.devices import open_report
from qlease.devices.shard_session import ShardSession
from qlease.ledger.state import history
from qlease.ledger.stored.pages import unpack_requested_rows
from qlease.ledger.stored.result_tables import ResultTables, unpack_declared_times
from qlease.model.program import Submission
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.catalog_api import SetDrained
from qlease.sampler import outputs
from qlease.sampler.noise import schedule
from qlease.verify import simulated_cluster
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.dynamic_circuits import create_dynamic_operations, format_qasm
from tests.verify.harness import build_line_testbed, create_cluster

HEADER = 'OPENQASM 3; include "stdgates.inc"; qubit[8] q; bit[8] c; bit m;'
# Each pair takes 2 ms, so equal programs have equal schedules.
CERTAIN_LINKS = {"success_probability": 1, "attempt_period_us": 2000, "memory_loss_probability": 0}
FEED_FORWARD = "cx q[0], q[1]; t q[1]; m = measure q[0]; if (m) h q[1]; delay[3ms] q[1];"
CONTENDED_GATES = "cx q[0], q[1]; cx q[2], q[3]; cx q[4], q[5]; cx q[6], q[7];"


@pytest.fixture
def sampling_jobs(monkeypatch):
    jobs = []
    monkeypatch.setattr(simulated_cluster, "decode_job", lambda data: jobs.append(outputs.decode_job(data)) or jobs[-1])
    return jobs


def get_times_ns(job):
    return np.frombuffer(job.executed_times_ns, np.int64)


def restart_worker(cluster, worker="worker-1"):
    cluster.crash_node(worker)
    cluster.simulator.run_for(200 * MILLISECOND)
    cluster.start_node(worker)


def step_clock(cluster, worker):
    cluster.simulator.get_node(worker)._clock.adopt_network_time(3600 * SECOND)


def pause_nodes(cluster, names, duration_ms):
    for name in names:
        cluster.simulator.pause_node(name, duration_ms * MILLISECOND)
    cluster.simulator.run_for(duration_ms * MILLISECOND)


def pause_worker_repeatedly(cluster, worker):
    for duration_ms in (30, 60, 100, 300) * 2:
        pause_nodes(cluster, [worker], duration_ms)
        cluster.simulator.run_for(50 * MILLISECOND)


def set_drained(cluster, processor, is_drained):
    cluster.call(cluster.groups[0], SetDrained(is_drained, processor), NoneType)


def suspend_program(cluster):
    set_drained(cluster, 1, True)
    cluster.simulator.run_for(SECOND)
    set_drained(cluster, 1, False)


FAULTS = {
    "worker restart": restart_worker,
    "controller restart": lambda cluster: restart_worker(cluster, "worker-0"),
    "controller paused": lambda cluster: pause_worker_repeatedly(cluster, "worker-0"),
    "one worker paused": lambda cluster: pause_worker_repeatedly(cluster, "worker-1"),
    "its neighbor paused": lambda cluster: pause_worker_repeatedly(cluster, "worker-2"),
    "relays paused": lambda cluster: pause_nodes(cluster, cluster.layout.list_relays(), 300),
    "election": lambda cluster: cluster.crash_node(cluster.find_leader(cluster.groups[1])),
    "shard paused beyond its leases": lambda cluster: pause_nodes(cluster, cluster.groups[1], 3000),
    "suspension": suspend_program,
}


def run_program(body, partition, inject_fault=None, shots=1, period_ms=2, **settings):
    """Run `body` with a fault after 0.3 s, and return its status. Each pair takes `period_ms`."""
    links = CERTAIN_LINKS | {"attempt_period_us": 1000 * period_ms}
    testbed = build_line_testbed(4, t1_ms=2000.0, t2_ms=1000.0, **links)
    cluster = create_cluster(testbed, worker_count=4, **settings)
    cluster.run_until(SECOND)
    source, partition = f"{HEADER} {body} c = measure q;", partition * (8 // len(partition))
    job = cluster.submit(Submission(source, partition, pinned=True, executions=1, shots=shots, seed=1))
    cluster.simulator.run_for(300 * MILLISECOND)
    if inject_fault is not None:
        assert not job.is_done
        inject_fault(cluster)
    assert cluster.run_until_done(60 * SECOND)
    assert job.status.state == "completed"
    return job.status


def repeat(body, count):
    return f"for int i in [1:{count}] {{ {body} }}"


@pytest.mark.parametrize("corrections", ["frame", "local", "wait"])
@pytest.mark.parametrize("seed", range(4))
def test_schedule_without_a_pause_is_that_of_the_devices(monkeypatch, sampling_jobs, corrections, seed):
    random, pages, summarize_results = Random(seed), [], outputs.summarize_results
    monkeypatch.setattr(outputs, "summarize_results", lambda page: pages.append(page) or summarize_results(page))
    monkeypatch.setattr(schedule, "_CHUNK_EDGE_COUNT", 1 << 18 * (seed % 2))
    testbed = build_line_testbed(4, t1_ms=100.0, coordinator_round_trip_ms=(2, 20), seed=seed)
    cluster = create_cluster(testbed, worker_count=1, seed=seed, corrections=corrections, lookahead_ms=200.0)
    source = format_qasm(create_dynamic_operations(random, 4, 4), 4)
    cluster.submit(Submission(source, random.sample((0, 0, 1, 2, 3), 4), pinned=True, executions=2, shots=2))
    assert cluster.run_until_done()
    tables = [ResultTables(*unpack_requested_rows(page)) for page in pages]
    numbers = np.concatenate([item.results[0] for item in tables])
    declared_ns = np.concatenate(
        [
            unpack_declared_times(page.declared_times, item, page.format_version)[0]
            for page, item in zip(pages, tables, strict=True)
        ]
    )
    offsets_ns = declared_ns - get_times_ns(sampling_jobs[0])[numbers]
    executions = numbers // sampling_jobs[0].circuit.operation_count
    assert [np.ptp(offsets_ns[executions == execution]) for execution in range(2)] == [0, 0]


def compare_runs(sampling_jobs, body, partition, fault, **settings):
    """Return the times of the operations without and with `fault`, and the real time that it cost."""
    expected, actual = (run_program(body, partition, inject, **settings) for inject in (None, FAULTS[fault]))
    pause_ns = (actual.physical_time_s - expected.physical_time_s) * SECOND
    assert pause_ns > 30 * MILLISECOND
    return *map(get_times_ns, sampling_jobs), pause_ns


@pytest.mark.parametrize("fault", FAULTS)
def test_fault_changes_no_time_of_a_chain_on_one_link(sampling_jobs, fault):
    """The small lease window lets an election stall the program."""
    expected_ns, actual_ns, _ = compare_runs(sampling_jobs, repeat(FEED_FORWARD, 60), (1, 2), fault, lease_window=4)
    assert actual_ns.tolist() == expected_ns.tolist()


@pytest.mark.parametrize("fault", FAULTS)
def test_fault_is_left_out_of_a_chain_on_three_hops(sampling_jobs, fault):
    expected_ns, actual_ns, pause_ns = compare_runs(
        sampling_jobs, repeat(FEED_FORWARD, 30), (0, 3), fault, lease_window=4
    )
    assert np.abs(actual_ns - expected_ns).max() < 0.05 * pause_ns


@pytest.mark.parametrize(
    "fault", ["worker restart", "controller paused", "one worker paused", "its neighbor paused", "suspension"]
)
def test_fault_is_left_out_of_the_queue_of_a_link(sampling_jobs, fault):
    expected_ns, actual_ns, _ = compare_runs(sampling_jobs, repeat(CONTENDED_GATES, 100), (1, 2), fault)
    assert actual_ns.max() == pytest.approx(expected_ns.max(), rel=0.01)


@pytest.mark.parametrize("worker", ["worker-1", "worker-2", "worker-0"])
def test_rollback_is_left_out_of_a_chain_that_longer_routes_starve(sampling_jobs, worker):
    for inject_fault in (None, lambda cluster: restart_worker(cluster, worker)):
        run_program(repeat(CONTENDED_GATES, 100), (0, 3, 0, 2, 1, 3, 1, 2), inject_fault, claim_protocol="wound-wait")
    expected_end_ns, actual_end_ns = (get_times_ns(job).max() for job in sampling_jobs)
    assert actual_end_ns == pytest.approx(expected_end_ns, rel=0.05)


def restart_worker_twice(cluster):
    restart_worker(cluster)
    cluster.simulator.run_for(600 * MILLISECOND)
    restart_worker(cluster)


def compare_chain_ends_ms(sampling_jobs, partition, period_ms, gate_count, inject_fault):
    """Return the sorted end times of four chains of `gate_count` gates, without and with `inject_fault`."""
    for inject in (None, inject_fault):
        status = run_program(repeat(CONTENDED_GATES, gate_count), partition, inject, period_ms=period_ms)
    assert status.rollback_count
    return [np.sort(get_times_ns(job)[-8:])[1::2] / MILLISECOND for job in sampling_jobs]


@pytest.mark.parametrize(
    "inject_fault",
    [restart_worker, restart_worker_twice, FAULTS["shard paused beyond its leases"]],
    ids=["one restart", "two restarts", "expired leases"],
)
@pytest.mark.parametrize("period_ms", [130, 250])
def test_rollback_neither_adds_nor_removes_a_period_of_a_shared_link(sampling_jobs, period_ms, inject_fault):
    """In any order, the link serves one gate per period, so no two chains end together."""
    expected_ms, actual_ms = compare_chain_ends_ms(sampling_jobs, (1, 2), period_ms, 4, inject_fault)
    assert actual_ms[-1] == pytest.approx(expected_ms[-1], abs=5)
    assert np.diff(actual_ms).min() > period_ms - 5


def test_lost_gates_on_the_middle_link_of_a_route_are_counted_once(sampling_jobs):
    """The three-hop gates starve, so their own processors lose no step while the run continues uncommitted."""
    inject_fault = FAULTS["shard paused beyond its leases"]
    expected_ms, actual_ms = compare_chain_ends_ms(sampling_jobs, (0, 3, 1, 2), 20, 25, inject_fault)
    assert actual_ms[-1] == pytest.approx(expected_ms[-1], rel=0.02)


def test_rollback_keeps_the_order_of_the_gates_on_a_shared_link(sampling_jobs):
    expected_ms, actual_ms = compare_chain_ends_ms(sampling_jobs, (1, 2), 250, 2, restart_worker)
    assert actual_ms == pytest.approx(expected_ms, abs=5)


def test_rollback_removes_no_period_of_a_link_that_different_routes_share(sampling_jobs):
    """The link between processors 1 and 2 needs 32 periods for its 32 pairs."""

    def inject_fault(cluster):
        cluster.simulator.run_for(150 * MILLISECOND)
        pause_nodes(cluster, cluster.groups[1], 800)

    expected_ms, actual_ms = compare_chain_ends_ms(sampling_jobs, (0, 2, 1, 2), 35, 8, inject_fault)
    assert expected_ms[-1] >= 32 * 35
    assert actual_ms[-1] >= 32 * 35


@pytest.mark.parametrize("fault", ["one worker paused", "controller paused", "shard paused beyond its leases"])
def test_fault_is_left_out_of_the_waits_for_reservations(sampling_jobs, fault):
    settings = {"policy": "reserve-after-herald"}
    expected_ns, actual_ns, pause_ns = compare_runs(
        sampling_jobs, repeat(CONTENDED_GATES, 60), (1, 2), fault, **settings
    )
    assert actual_ns.max() == pytest.approx(expected_ns.max(), abs=min(pause_ns / 2, 150 * MILLISECOND))


@pytest.mark.parametrize("worker", ["worker-0", "worker-1"])
@pytest.mark.parametrize("partition", [(1, 2), (0, 3)])
def test_clock_step_changes_no_time(sampling_jobs, partition, worker):
    for inject_fault in (None, lambda cluster: step_clock(cluster, worker)):
        run_program(repeat(FEED_FORWARD, 30), partition, inject_fault, lease_window=4)
    expected_ns, actual_ns = map(get_times_ns, sampling_jobs)
    assert actual_ns.tolist() == expected_ns.tolist()


def test_election_changes_no_wait_for_a_reservation(sampling_jobs):
    for inject_fault in (None, FAULTS["election"]):
        run_program(repeat(CONTENDED_GATES, 60), (1, 2), inject_fault, policy="reserve-after-herald")
    expected_ns, actual_ns = map(get_times_ns, sampling_jobs)
    assert actual_ns.tolist() == expected_ns.tolist()


@pytest.mark.parametrize(
    "fault", ["worker restart", "one worker paused", "shard paused beyond its leases", "suspension"]
)
def test_fault_during_a_long_delay_does_not_change_the_distribution(fault):
    """Qubit 0 measures T1 and qubit 2 measures T2, while qubit 4 commits results in every epoch."""
    body = f"x q[0]; delay[2s] q[0]; h q[2]; delay[1s] q[2]; h q[2]; {repeat('delay[10ms] q[4]; x q[4];', 200)}"
    counts = run_program(body, (1,), FAULTS[fault], shots=20_000).counts
    probabilities = [sum(count for key, count in counts.items() if key[-1 - qubit] == "1") / 20_000 for qubit in (0, 2)]
    assert probabilities == pytest.approx([math.exp(-1), (1 - math.exp(-1)) / 2], abs=0.015)


def test_times_do_not_depend_on_pages_reports_or_the_estimates_of_log_time(monkeypatch, sampling_jobs):
    run_program(body := repeat(FEED_FORWARD, 30), (0, 3))
    random, get_offset_ns = Random(1), ShardSession.log_offset_ns.fget
    inexact_offset = property(lambda session: get_offset_ns(session) - random.randrange(3 * MILLISECOND))
    monkeypatch.setattr(ShardSession, "log_offset_ns", inexact_offset)
    monkeypatch.setattr(history, "PAGE_ROW_COUNT", 8)
    monkeypatch.setattr(open_report, "MAX_REPORTED_LOCAL_OPERATIONS", 2)
    run_program(body, (0, 3), FAULTS["election"])
    assert np.abs(get_times_ns(sampling_jobs[1]) - get_times_ns(sampling_jobs[0])).max() < MILLISECOND


def test_results_of_release_0_6_0_without_swap_times_get_a_schedule(monkeypatch, sampling_jobs):
    run_program(body := repeat(FEED_FORWARD, 10), (1, 2))
    summarize_results = outputs.summarize_results
    monkeypatch.setattr(outputs, "summarize_results", lambda page: summarize_results(replace(page, swap_times=b"")))
    run_program(body, (1, 2))
    assert sampling_jobs[1].executed_times_ns == sampling_jobs[0].executed_times_ns


def test_relay_that_is_slower_than_declared_adds_no_idle_time(sampling_jobs):
    testbed = build_line_testbed(2, t1_ms=10.0, coordinator_round_trip_ms=(0.1, 0.1), **CERTAIN_LINKS)
    for latency_ns in (1000, 2 * MILLISECOND):
        cluster = SimulatedCluster(build_layout(testbed, coordinator_count=1), latency_ns=latency_ns)
        cluster.submit(Submission(f"{HEADER} {repeat(FEED_FORWARD, 30)}", (0, 1) * 4, executions=1, shots=1))
        assert cluster.run_until_done()
    assert get_times_ns(sampling_jobs[1]).tolist() == get_times_ns(sampling_jobs[0]).tolist()


def test_fault_lengthens_none_of_the_default_executions(sampling_jobs):
    """Each starts at a barrier, after the previous one has committed."""
    cluster = create_cluster(build_line_testbed(4, t1_ms=100.0), worker_count=4)
    job = cluster.submit(Submission(f"{HEADER} {repeat(FEED_FORWARD, 3)} c = measure q;", (1, 2) * 4, pinned=True))
    cluster.simulator.run_for(300 * MILLISECOND)
    restart_worker(cluster)
    assert cluster.run_until_done()
    times_ns = get_times_ns(sampling_jobs[0]).reshape(job.status.point_executions, -1)
    assert job.status.rollback_count and len(times_ns) > 1
    lengths_ns = np.diff(np.sort(times_ns.max(axis=1)), prepend=0)
    assert np.ptp(lengths_ns) < 50 * MILLISECOND
