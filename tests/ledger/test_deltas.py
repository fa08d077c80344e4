"""Followers adopt their leader's deltas, and reach the state that applying the log gives. All times are virtual."""

from collections import Counter
from itertools import pairwise
from random import Random

import pytest

from qlease.ledger.state import history
from qlease.ledger.state.machine import LedgerState
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.node import Kind
from qlease.raft import messages
from qlease.raft.health.load import LoadMeter
from qlease.raft.replication.deltas import DELTA_INTERVAL_NS
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import create_cluster, submit_mirror_program

LEADER, ADOPTER, REPLAYER = (f"ledger-0-c{index}" for index in range(3))


def is_delta(payload):
    return payload[0] == Kind.CONSENSUS and isinstance(messages.decode_message(payload), messages.Delta)


def list_rows(cluster, name):
    return cluster.disks[name].database.execute("SELECT * FROM records ORDER BY key").fetchall()


@pytest.mark.parametrize("policy", ["reserve-ahead", "reserve-after-herald"])
@pytest.mark.parametrize("loss_share", [0, 0.3])
def test_adopted_state_equals_the_replayed_one(monkeypatch, policy, loss_share):
    """One follower gets no delta, and the other loses some. Pages are sealed, and a paused worker causes a rollback."""
    monkeypatch.setattr(history, "PAGE_ROW_COUNT", 64)
    cluster, random = create_cluster(policy=policy), Random(1)
    snapshots, entry_counts = {}, Counter()
    finish_entry, adopt_delta = LedgerState.finish_entry, LedgerState.adopt_delta

    def record_entry(state, index, time_ns):
        finish_entry(state, index, time_ns)
        # Every follower applies the entries before the first delta.
        entry_counts[state] += bool(adopted_snapshots)
        if state is cluster.simulator.get_node(REPLAYER).state:
            snapshots[index] = hash(b"".join(state.create_snapshot()))

    def record_delta(state, data):
        adopt_delta(state, data)
        adoption_times_ns.append(cluster.time_ns - start_ns)
        index = cluster.simulator.get_node(ADOPTER).replica.applied_index
        adopted_snapshots[index] = hash(b"".join(state.create_snapshot()))

    def drop_deltas(_, destination, payload):
        return None if is_delta(payload) and (destination == REPLAYER or random.random() < loss_share) else payload

    adopted_snapshots, auditor = {}, SimulatedAuditor(cluster)
    adoption_times_ns, start_ns = [], cluster.time_ns
    monkeypatch.setattr(LedgerState, "finish_entry", record_entry)
    monkeypatch.setattr(LedgerState, "adopt_delta", record_delta)
    cluster.simulator.interceptor = drop_deltas
    jobs = [submit_mirror_program(cluster, (1, 2, 1, 2), gate_count=80, executions=count) for count in (1, 3)]
    assert cluster.simulator.wait_until(lambda: all(job.status for job in jobs), 5 * SECOND)
    cluster.simulator.run_for(300 * MILLISECOND)
    cluster.simulator.pause_node("worker-0", 700 * MILLISECOND)
    assert cluster.run_until_done()
    cluster.simulator.run_for(4 * SECOND)
    monkeypatch.undo()

    assert jobs[1].status.rollback_count and len(adopted_snapshots) >= 3
    assert adopted_snapshots == {index: snapshots[index] for index in adopted_snapshots}
    assert list_rows(cluster, ADOPTER) == list_rows(cluster, REPLAYER) != []
    adopter, replayer = (entry_counts[cluster.simulator.get_node(name).state] for name in (ADOPTER, REPLAYER))
    assert replayer and adopter <= replayer * (0.9 if loss_share else 0)
    assert loss_share or adoption_times_ns[0] < 3 * DELTA_INTERVAL_NS
    assert auditor.audit_after_recovery().violations == []


@pytest.mark.parametrize("is_loaded", [False, True])
def test_only_the_new_leader_applies_entries_in_a_failover(monkeypatch, is_loaded):
    """The successor of a loaded leader applies its log before its election."""
    monkeypatch.setattr(LoadMeter, "is_loaded", lambda *_: is_loaded)
    monkeypatch.setattr(LoadMeter, "estimate_applied_bytes", lambda *_: 0)
    cluster = create_cluster()
    auditor, applying_states, finish_entry = SimulatedAuditor(cluster), set(), LedgerState.finish_entry
    submit_mirror_program(cluster, gate_count=200, executions=20)
    cluster.simulator.run_for(SECOND)
    monkeypatch.setattr(
        LedgerState,
        "finish_entry",
        lambda state, *arguments: applying_states.add(state) or finish_entry(state, *arguments),
    )
    cluster.crash_node(LEADER)
    cluster.simulator.run_for(2 * SECOND)
    assert applying_states == {cluster.simulator.get_node(ADOPTER).state}
    cluster.start_node(LEADER)
    assert auditor.audit_after_recovery().violations == []


def test_a_long_tail_is_stored_in_bounded_pages(monkeypatch):
    monkeypatch.setattr(history, "PAGE_ROW_COUNT", 2)
    cluster = create_cluster()
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, gate_count=200)
    assert cluster.run_until_done()
    tail = cluster.simulator.get_node(LEADER).state.programs[job.id].record.history
    for starts in (tail.result_starts, tail.pair_starts):
        assert max(end - start for start, end in pairwise(starts)) < 4
    assert auditor.audit_after_recovery().violations == []
