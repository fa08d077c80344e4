"""A shard's leader whose time goes to costs that do not depend on the size of its reports. All times are virtual."""

from collections import Counter
from random import Random

import msgspec
import pytest

from qlease.ledger.leader.batching import ReportBatcher
from qlease.ledger.leader.congestion import CongestionWindow
from qlease.ledger.service import LedgerService
from qlease.ledger.state.attempts import AttemptTable
from qlease.ledger.state.machine import LedgerState
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.herald_copies import FIRST_HERALD_NUMBER
from qlease.protocol.node import Kind
from qlease.protocol.report_codec import decode_report
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.gateway import SimulatedGateway
from tests.verify.harness import build_line_testbed, submit_mirror_program, use_longest_report_interval

LEADER = "ledger-0-c0"


def create_cluster(monkeypatch, shard_count=1):
    use_longest_report_interval(monkeypatch)
    layout = build_layout(build_line_testbed(8), 2, True, coordinator_count=3, shard_count=shard_count)
    cluster = SimulatedCluster(layout, create_gateway=SimulatedGateway)
    assert cluster.wait_until_ready()
    return cluster


def add_cost(monkeypatch, cluster, owner, name, cost_ms, get_instance):
    """Make each call of the method take `cost_ms` on the instance that `get_instance` finds in the leader."""
    method, simulator = getattr(owner, name), cluster.simulator

    def call_slowly(instance, *arguments):
        if instance is get_instance(simulator.get_node(LEADER)):
            simulator.hosts[LEADER].process.local_time_ns += round(cost_ms * MILLISECOND)
        return method(instance, *arguments)

    monkeypatch.setattr(owner, name, call_slowly)


def slow_down_entries(monkeypatch, cluster, cost_ms):
    add_cost(monkeypatch, cluster, LedgerState, "finish_entry", cost_ms, lambda node: node.state)


def start_long_programs(cluster):
    for first in (0, 2, 4, 6):
        submit_mirror_program(cluster, (first, first + 1), gate_count=200, executions=60)


def count_events(cluster):
    return Counter(cluster.simulator.get_node(LEADER).state.count_events())


def count_remote_operations(cluster):
    """Return the number in the second of the next two seconds."""
    cluster.simulator.run_for(SECOND)
    start_counts = count_events(cluster)
    cluster.simulator.run_for(SECOND)
    return (count_events(cluster) - start_counts)["remote_operations"]


def test_fixed_costs_of_joins_and_entries_do_not_lower_the_goodput(monkeypatch):
    cluster = create_cluster(monkeypatch)
    auditor = SimulatedAuditor(cluster)
    start_long_programs(cluster)
    usual_count = count_remote_operations(cluster)
    slow_down_entries(monkeypatch, cluster, 25)
    add_cost(monkeypatch, cluster, AttemptTable, "merge_rows", 30, lambda node: node.state._joiner.attempts)
    cluster.simulator.run_for(2 * SECOND)
    assert count_remote_operations(cluster) > 0.9 * usual_count
    assert count_events(cluster)["rollbacks"] == 0
    for job in cluster.jobs:
        cluster.cancel(job)
    assert auditor.audit_after_recovery().violations == []


def test_requests_get_a_share_of_long_steps(monkeypatch):
    cluster = create_cluster(monkeypatch)
    slow_down_entries(monkeypatch, cluster, 50)
    add_cost(monkeypatch, cluster, LedgerService, "handle_request", 2, lambda node: node)
    start_long_programs(cluster)
    cluster.simulator.run_for(SECOND)
    jobs = [submit_mirror_program(cluster, (1, 2), gate_count=4) for _ in range(20)]
    assert cluster.simulator.wait_until(lambda: all(job.is_done for job in jobs), 4 * SECOND)


def test_slow_leader_that_receives_the_reports_gets_no_copies_of_their_heralds(monkeypatch):
    cluster, kinds = create_cluster(monkeypatch), Counter()
    start_long_programs(cluster)
    cluster.simulator.run_for(SECOND)
    slow_down_entries(monkeypatch, cluster, 90)
    cluster.simulator.run_for(SECOND)
    cluster.simulator.interceptor = lambda _, __, payload: kinds.update(payload[:1]) or payload
    cluster.simulator.run_for(3 * SECOND)
    assert kinds[Kind.REPORT] and kinds[Kind.HERALD_QUERY] + kinds[Kind.HERALD_RESPONSE] == 0
    assert count_events(cluster)["rollbacks"] == 0


def test_heralds_of_queued_reports_are_listed_before_those_reports(monkeypatch):
    cluster, kinds, herald_stops = create_cluster(monkeypatch), Counter(), []
    auditor, simulator = SimulatedAuditor(cluster), cluster.simulator

    def record_message(source, destination, payload):
        kinds[payload[0]] += 1
        if (source, payload[0]) == ("worker-0", Kind.REPORT):
            herald_stops.extend(stop for _, stop in decode_report(payload).herald_ranges)
        return payload

    start_long_programs(cluster)
    simulator.run_for(SECOND)
    simulator.interceptor = record_message
    with monkeypatch.context() as context:
        context.setattr(ReportBatcher, "_has_capacity", lambda _: False)
        simulator.run_for(150 * MILLISECOND)
        expected_stop, record = max(herald_stops), simulator.get_node(LEADER).state.record.workers[0]
        assert record.listed_heralds[record.incarnation][-1] < expected_stop
        simulator.run_for(200 * MILLISECOND)
        first_number, listed_stop = record.listed_heralds[record.incarnation]
    assert first_number == FIRST_HERALD_NUMBER and listed_stop >= expected_stop
    assert kinds[Kind.HERALD_QUERY] + kinds[Kind.HERALD_RESPONSE] == 0
    simulator.run_for(SECOND)
    for job in cluster.jobs:
        cluster.cancel(job)
    assert auditor.audit_after_recovery().violations == []


@pytest.mark.parametrize(("cause", "cost_ms"), [("entries", 60), ("entries", 90), ("steps", 70)])
def test_new_programs_avoid_a_leader_with_long_steps_until_they_are_short_again(monkeypatch, cause, cost_ms):
    """The cost of steps is outside the application of entries, as that of frames and requests is."""
    cluster = create_cluster(monkeypatch, shard_count=2)
    submission = msgspec.structs.replace(generate_mirror_program(Random(1), (0, 1), 150).submission, shots=0)

    def list_outcomes(count):
        jobs = [cluster.submit(submission, at_ns=cluster.time_ns + index * SECOND // 5) for index in range(count)]
        cluster.simulator.run_for(count * SECOND // 5 + SECOND)
        return {(cluster.layout.get_shard(job.id), job.refusal and job.refusal.resource) for job in jobs}

    for first in (2, 4, 6) * 3:
        submit_mirror_program(cluster, (first, first + 1), gate_count=200, executions=60)
    with monkeypatch.context() as context:
        if cause == "entries":
            slow_down_entries(context, cluster, cost_ms)
        else:
            add_cost(context, cluster, LedgerService, "advance_leader", cost_ms, lambda node: node)
        cluster.simulator.run_for(3 * SECOND)
        assert list_outcomes(10) == {(0, "shard"), (1, None)}
    cluster.simulator.run_for(3 * SECOND)
    assert list_outcomes(10) == {(0, None), (1, None)}


def test_host_that_only_stalls_an_idle_leader_causes_no_refusal_and_no_window(monkeypatch):
    cluster = create_cluster(monkeypatch)
    start_long_programs(cluster)
    cluster.simulator.run_for(SECOND)
    for _ in range(30):
        cluster.simulator.pause_node(LEADER, 85 * MILLISECOND)
        cluster.simulator.run_for(100 * MILLISECOND)
    leases = cluster.simulator.get_node(LEADER)._leases
    assert leases.window.byte_count is None and leases.estimate_backlogs_s() == {}
    job = submit_mirror_program(cluster, (1, 2), gate_count=4)
    assert cluster.simulator.wait_until(lambda: job.is_done, 5 * SECOND) and job.status.state == "completed"


def test_open_window_does_not_limit_a_program_with_a_deadline(monkeypatch):
    cluster = create_cluster(monkeypatch)
    leader = cluster.simulator.get_node(LEADER)
    submission = generate_mirror_program(Random(1), (0, 1), 400, pinned=True, executions=4).submission
    for deadline_s in (None, 60):
        cluster.submit(msgspec.structs.replace(submission, deadline_s=deadline_s))
    assert cluster.simulator.wait_until(lambda: len(leader.state.live_runs) == 2, SECOND)
    window = CongestionWindow(leader.state.testbed, byte_count=1000)
    for program in leader.state.live_runs.values():
        is_limited = window.compute_rank_limit(program, 2) < program.record.rank_limit
        assert is_limited == (program.compiled.demand.deadline_s is None)


def test_many_shards_query_the_relays_of_a_failed_controller_without_detours(monkeypatch):
    cluster, kinds = create_cluster(monkeypatch, shard_count=16), set()
    auditor = SimulatedAuditor(cluster)

    def record_kind(source, destination, payload):
        kinds.add(payload[0])
        return payload

    cluster.simulator.interceptor = record_kind
    start_long_programs(cluster)
    cluster.simulator.run_for(3500 * MILLISECOND)
    cluster.crash_node("worker-0")
    cluster.simulator.run_for(SECOND)
    assert Kind.HERALD_QUERY in kinds and Kind.HERALD_DETOUR not in kinds
    cluster.start_node("worker-0")
    for job in cluster.jobs:
        cluster.cancel(job)
    assert auditor.audit_after_recovery().violations == []
