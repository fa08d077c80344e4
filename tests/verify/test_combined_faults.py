"""P5 under several faults at once. Each scenario scripts its faults, and ends them. All times are virtual.

See journal/bugs/late-pairs-under-combined-faults.md.
"""

from random import Random

import pytest

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.relay_choice import list_candidates
from qlease.verify.audit.evidence import AuditReport
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.simulator import NetworkFaults
from tests.expected_failures import expect_failure
from tests.verify.harness import (
    assert_no_violation,
    build_line_testbed,
    create_cluster,
    delay_paths,
    list_heralds,
    submit_mirror_program,
    use_longest_report_interval,
    wait_for_results,
)

# It hosts link 0 and both of its ends.
WORKER = "worker-0"
LATE = "assert not late_pairs"


def start_program(cluster):
    """Return the auditor of `cluster`, at a time when heralds have been computed and not yet reported."""
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, (0, 1) * 4, gate_count=400)
    wait_for_results(cluster, job, 5 * SECOND)
    herald_count = len(list_heralds(cluster))
    assert cluster.simulator.wait_until(lambda: len(list_heralds(cluster)) > herald_count, SECOND)
    return auditor


def check_recovery(auditor):
    """Pairs that only the isolation of their worker delays are another known issue."""
    assert_no_violation(auditor.audit_after_recovery().omit_explained_violations())


def list_other_nodes(cluster, names):
    return [name for name in cluster.simulator.hosts if name not in names]


def restart_nodes(cluster, names, downtime_ms=0):
    for name in names:
        cluster.crash_node(name)
    cluster.simulator.run_for(downtime_ms * MILLISECOND)
    for name in names:
        cluster.start_node(name)


def partition_for(cluster, duration_ms, sources, destinations, is_one_way=False):
    heal_partition = cluster.simulator.partition_network(sources, destinations, is_one_way)
    cluster.simulator.run_for(duration_ms * MILLISECOND)
    heal_partition()


def test_pairs_are_final_in_time_if_the_replicas_can_send_only_to_each_other():
    auditor = start_program(cluster := create_cluster())
    restart_nodes(cluster, [WORKER])
    partition_for(cluster, 2000, cluster.groups[1], list_other_nodes(cluster, cluster.groups[1]), is_one_way=True)
    check_recovery(auditor)


def test_pairs_are_final_in_time_if_restarted_replicas_cannot_send_to_the_workers():
    auditor = start_program(cluster := create_cluster())
    workers = cluster.layout.list_workers()
    restart_nodes(cluster, list_other_nodes(cluster, workers), downtime_ms=2000)
    partition_for(cluster, 2000, cluster.groups[1], workers, is_one_way=True)
    check_recovery(auditor)


@pytest.mark.parametrize(
    ("faults", "is_leader_paused", "seeds"),
    [
        (NetworkFaults(0.3), True, (1, 2, 6, 7)),
        (NetworkFaults(0.3, 0.5, 0.5, 400 * MILLISECOND), False, (6, 8, 11, 17)),
    ],
)
def test_pairs_are_final_in_time_with_a_bare_majority_and_heavy_loss(monkeypatch, faults, is_leader_paused, seeds):
    use_longest_report_interval(monkeypatch)
    for seed in seeds:
        auditor = start_program(cluster := create_cluster(coordinator_count=5, seed=seed))
        cluster.simulator.network_faults = faults
        cluster.simulator.run_for(seed % 10 * 40 * MILLISECOND)
        for name in cluster.groups[1][not is_leader_paused :][:2]:
            cluster.simulator.pause_node(name, 2500 * MILLISECOND)
        cluster.simulator.run_for(2500 * MILLISECOND)
        cluster.simulator.network_faults = None
        check_recovery(auditor)


@pytest.mark.parametrize("delay_ms", [0, 200, 400])
def test_pairs_are_final_in_time_if_a_worker_loses_packets_and_the_leader_loses_power(delay_ms):
    auditor, random = start_program(cluster := create_cluster()), Random(delay_ms)
    cluster.simulator.interceptor = lambda source, destination, payload: (
        None if WORKER in (source, destination) and random.random() < 0.3 else payload
    )
    cluster.simulator.run_for(delay_ms * MILLISECOND)
    restart_nodes(cluster, [cluster.find_leader(cluster.groups[1])], downtime_ms=1500)
    cluster.simulator.interceptor = None
    check_recovery(auditor)


@expect_failure("an election takes several round trips", LATE)
def test_pairs_are_final_in_time_through_an_election_on_slow_links():
    auditor = start_program(cluster := create_cluster())
    replicas = cluster.groups[1]
    delay_paths(cluster, replicas, replicas, 200)
    partition_for(cluster, 3000, [cluster.find_leader(replicas)], replicas)
    cluster.simulator.interceptor = None
    check_recovery(auditor)


@expect_failure("no majority is timely", LATE)
def test_pairs_are_final_in_time_if_the_leader_fails_while_every_path_loses_and_delays_messages():
    """Most of these schedules have a late pair, so no change of timing decides the result."""
    report = AuditReport()
    for seed in range(12):
        auditor = start_program(cluster := create_cluster(seed=seed))
        cluster.simulator.network_faults = NetworkFaults(0.3, 0.05, 0.5, 400 * MILLISECOND)
        cluster.simulator.run_for(400 * MILLISECOND)
        restart_nodes(cluster, [cluster.find_leader(cluster.groups[1]) or cluster.groups[1][0]], downtime_ms=1500)
        cluster.simulator.network_faults = None
        cluster.cancel(cluster.jobs[0])
        report.merge(auditor.audit_after_recovery().omit_explained_violations())
        if not report.is_clean:
            break
    assert_no_violation(report)


def test_pairs_are_final_in_time_through_elections_and_a_restart_with_one_slow_disk():
    """The disk recovers before or during the election."""
    report = AuditReport()
    for slow_duration_ms in (1000, 1300, 1600):
        auditor = start_program(cluster := create_cluster(coordinator_count=5))
        replicas = cluster.groups[1]
        for _ in range(2):
            cluster.crash_node(cluster.find_leader(replicas))
            assert cluster.wait_until_ready()
        cluster.disk_delays_ns[replicas[0]] = 600 * MILLISECOND
        restart_nodes(cluster, replicas)
        cluster.simulator.run_for(slow_duration_ms * MILLISECOND)
        cluster.disk_delays_ns.clear()
        report.merge(auditor.audit_after_recovery())
    assert_no_violation(report.omit_explained_violations())


def test_pairs_are_final_in_time_if_a_survivor_succeeds_a_majority_with_slow_wall_clocks():
    cluster = create_cluster()
    cluster.run_until(SECOND)
    *majority, survivor = cluster.groups[1]
    for name in majority:
        cluster.simulator.hosts[name].wall_clock_offset_ns = -10 * SECOND
        cluster.kill_node(name)
    cluster.simulator.run_for(2 * SECOND)
    heal_partition = cluster.simulator.partition_network([survivor], majority)
    for name in majority:
        cluster.start_node(name)
    assert cluster.simulator.wait_until(lambda: cluster.find_leader(majority), 5 * SECOND)
    heal_partition()
    auditor = start_program(cluster)
    leader = cluster.find_leader(majority)
    cluster.simulator.get_node(leader).replica.transfer_leadership(survivor)
    cluster.kill_node(WORKER)
    cluster.simulator.run_for(2 * SECOND)
    cluster.start_node(WORKER)
    check_recovery(auditor)


def test_pairs_are_listed_if_every_node_restarts_with_a_fast_wall_clock():
    auditor = SimulatedAuditor(cluster := create_cluster())
    submit_mirror_program(cluster, (0, 1) * 4)
    assert cluster.simulator.wait_until(lambda: list_heralds(cluster), 5 * SECOND)
    for host in cluster.simulator.hosts.values():
        host.wall_clock_offset_ns = 5 * SECOND
    restart_nodes(cluster, list(cluster.simulator.hosts))
    check_recovery(auditor)


@pytest.mark.parametrize("settings", [{}, {"feed_forward": "ledger"}, {"policy": "reserve-after-herald"}])
@pytest.mark.parametrize("downtime_ms", [0, 3000])
def test_pairs_are_final_in_time_through_a_power_failure_of_every_node(settings, downtime_ms):
    testbed = build_line_testbed(4, coordinator_round_trip_ms=(1, 10))
    auditor = start_program(cluster := create_cluster(testbed, **settings))
    restart_nodes(cluster, list(cluster.simulator.hosts), downtime_ms)
    assert_no_violation(auditor.audit_after_recovery())


@pytest.mark.parametrize("is_full", [False, True])
def test_slow_or_full_disks_on_a_minority_of_the_relays_cause_no_rollback(is_full):
    auditor = start_program(cluster := create_cluster(coordinator_count=5))
    for name in cluster.layout.list_relays()[:2]:
        cluster.herald_disks[name].is_full, cluster.disk_delays_ns[name] = is_full, 600 * MILLISECOND * (not is_full)
    assert_no_violation(auditor.audit_after_recovery())
    assert cluster.jobs[0].status.rollback_count == 0


def test_pairs_are_listed_if_a_partition_cuts_off_two_workers_until_they_move():
    cluster = create_cluster(build_line_testbed(3), worker_count=3)
    auditor = start_program(cluster)
    workers = [f"worker-{cluster.layout.processor_workers[processor]}" for processor in (0, 1)]
    partition_for(cluster, 6000, workers, list_other_nodes(cluster, workers))
    unlisted_pairs = [item for item in auditor.audit_after_recovery().violations if "never listed" in item.message]
    assert not unlisted_pairs


def test_pairs_are_listed_if_a_worker_dies_with_two_relays_and_no_query_reaches_the_third():
    auditor = start_program(cluster := create_cluster(coordinator_count=5))
    first, second, third, *_ = list_candidates(cluster.layout, 0)
    restart_nodes(cluster, [WORKER, first, second])
    partition_for(cluster, 20_000, cluster.groups[1], [third], is_one_way=True)
    check_recovery(auditor)
