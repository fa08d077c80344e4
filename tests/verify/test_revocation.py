"""Which runs a shard revokes for P5, and what its log and reads guarantee after any delay. All times are virtual."""

from random import Random

import pytest

from qlease.model.program import Submission
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.herald_copies import HeraldResponse
from qlease.protocol.node import Kind
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program, wait_for_results

LEADER, CONTROLLER = "ledger-0-c0", "worker-0"
DELAY_PROGRAM = """OPENQASM 3; include "stdgates.inc"; qubit[2] q; bit[2] c;
h q[0]; cx q[0], q[1]; delay[2s] q; cx q[0], q[1]; h q[0]; c = measure q;"""


def create_cluster_with_controller():
    layout = create_cluster().layout
    return SimulatedCluster(build_layout(build_line_testbed(4), 3, True, settings=layout.settings))


def start_busy_and_idle_programs():
    """The idle program has consumed its first pair, and waits in a delay on the same workers."""
    cluster = create_cluster_with_controller()
    auditor = SimulatedAuditor(cluster)
    idle_job = cluster.submit(Submission(DELAY_PROGRAM, partition=(1, 2), pinned=True, executions=1, ideal=True))
    wait_for_results(cluster, idle_job, 5 * SECOND)
    program = generate_mirror_program(Random(0), (0, 3) * 2, 400, pinned=True)
    busy_job = cluster.submit(program.submission, expected=program.expected)
    wait_for_results(cluster, busy_job, 5 * SECOND)
    return cluster, auditor, busy_job, idle_job


def drop_messages(cluster, duration_ms, is_dropped):
    def intercept(source, destination, payload):
        return None if is_dropped(source, destination, payload) else payload

    cluster.simulator.interceptor = intercept
    cluster.simulator.run_for(duration_ms * MILLISECOND)
    cluster.simulator.interceptor = None


@pytest.mark.parametrize("worker", [CONTROLLER, "worker-1"])
def test_lagging_reports_spare_a_run_without_open_pairs(worker):
    cluster, auditor, _, idle_job = start_busy_and_idle_programs()
    drop_messages(cluster, 1100, lambda source, _, payload: source == worker and payload[0] == Kind.REPORT)
    assert auditor.audit_after_recovery().violations == []
    assert idle_job.status.rollback_count == 0


def test_lagging_reports_of_an_executor_end_the_run_with_its_first_overdue_pair():
    cluster, _, busy_job, _ = start_busy_and_idle_programs()
    drop_messages(cluster, 700, lambda source, _, payload: source == "worker-1" and payload[0] == Kind.REPORT)
    assert cluster.get_status(busy_job).rollback_count == 1


def test_lagging_controller_loses_its_runs_unless_a_majority_of_relays_answers():
    cluster, _, _, idle_job = start_busy_and_idle_programs()
    silent_relays = cluster.layout.list_relays()[:3]

    def is_dropped(source, _, payload):
        is_response = source in silent_relays and payload[0] == Kind.HERALD_RESPONSE
        return is_response or (source == CONTROLLER and payload[0] == Kind.REPORT)

    drop_messages(cluster, 900, is_dropped)
    assert cluster.get_status(idle_job).rollback_count == 1


def test_run_whose_grant_is_late_is_not_rolled_back():
    cluster = create_cluster_with_controller()
    first_job = submit_mirror_program(cluster, gate_count=10)
    assert cluster.run_until_done(10 * SECOND) and first_job.status.state == "completed"
    leases = cluster.simulator.get_node(LEADER)._leases
    send_grant, end_ns = leases._send_grant, cluster.time_ns + SECOND

    def send_no_grant(worker, *arguments):
        leases._get_contact(worker).silence_ns = 0
        if cluster.time_ns > end_ns:
            send_grant(worker, *arguments)

    leases._send_grant = send_no_grant
    job = submit_mirror_program(cluster, gate_count=10)
    assert cluster.run_until_done(10 * SECOND)
    assert (job.status.state, job.status.rollback_count) == ("completed", 0)


def test_read_after_a_pause_of_the_whole_shard_shows_no_overdue_pair_as_live():
    cluster = create_cluster(coordinator_count=1)
    job = submit_mirror_program(cluster, (0, 1, 2, 3) * 2, gate_count=400)
    wait_for_results(cluster, job, 5 * SECOND)
    drop_messages(cluster, 100, lambda source, _, payload: source == "worker-1" and payload[0] == Kind.REPORT)
    paused_at = cluster.simulator.get_node(LEADER).replica.read_log_time() / SECOND
    cluster.simulator.pause_node(LEADER, 1500 * MILLISECOND)
    cluster.simulator.run_for(1499 * MILLISECOND)
    states = {pair.state for pair in cluster.read_pairs(job) if pair.heralded_at < paused_at}
    assert "expired" in states and "live" not in states


def test_runs_that_fail_without_a_result_are_restarted_at_doubling_intervals():
    cluster = create_cluster()
    job = submit_mirror_program(cluster, (0, 1, 2, 3) * 2, gate_count=400)
    wait_for_results(cluster, job, 5 * SECOND)
    worker = cluster.simulator.get_node(CONTROLLER)
    worker._controller.add_run, add_run = None, worker._controller.add_run

    def fail_run(plan):
        add_run(plan)
        worker._timeline.schedule(0, lambda run: worker._fault_run(run, "late_step"), worker._host.runs[plan.run])

    worker._controller.add_run = fail_run
    worker._fault_run(next(iter(worker._host.runs.values())), "late_step")
    cluster.simulator.run_for(5 * SECOND)
    assert 6 <= cluster.get_status(job).rollback_count <= 8
    worker._controller.add_run = add_run
    assert cluster.run_until_done(20 * SECOND) and job.status.state == "completed"


def test_pushes_that_waited_for_a_leader_get_one_query():
    cluster, *_ = start_busy_and_idle_programs()
    relay, kinds = cluster.simulator.get_node("relay-0-c1"), []
    copies = [copy for stored in relay.heralds._copies.values() for copy, _ in stored.items.values()]
    cluster.simulator.interceptor = lambda _, __, payload: kinds.append(payload[0])
    for _ in range(20):
        cluster.simulator.get_node(LEADER)._leases.recovery.handle_response(HeraldResponse("relay-0-c1", True, copies))
    assert kinds == [Kind.HERALD_QUERY]


def test_successor_of_a_congested_leader_starts_with_its_window():
    cluster, *_ = start_busy_and_idle_programs()
    window = cluster.simulator.get_node(LEADER)._leases.window
    window.byte_count = window._initial_bytes = 50_000
    cluster.simulator.run_for(100 * MILLISECOND)
    cluster.kill_node(LEADER)
    cluster.simulator.run_for(200 * MILLISECOND)
    successor = cluster.simulator.get_node(cluster.find_leader(cluster.groups[1]))
    assert successor._leases.window.byte_count == pytest.approx(50_000, rel=0.05)
