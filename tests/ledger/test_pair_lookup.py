"""What a client can read of a pair's final state, and when. All times are virtual."""

import pytest

from qlease.ledger.stored.pages import PairPage, iterate_pairs
from qlease.ledger.stored.pair_lookup import describe_unlisted_pair, find_pair, list_revocations
from qlease.model.errors import NotFoundError
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.node import Kind
from qlease.verify.audit.lines import decode_trace
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.simulator import START_UNIX_NS
from tests.verify.harness import create_cluster, submit_mirror_program, wait_for_results


def start_program(**options):
    cluster = create_cluster(**options)
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, (0, 1) * 4, gate_count=600)
    wait_for_results(cluster, job, 5 * SECOND)
    return cluster, auditor, job


def read_page(cluster, job):
    page = cluster.call(cluster.groups[1], api.ReadPairs(job.id, None, 0), PairPage)
    assert page.is_last
    return page


def read_pair(page, pair_id):
    return find_pair(page, pair_id) or describe_unlisted_pair(page, pair_id)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_unreported_herald_is_final_within_the_limit_and_stays_so(fault):
    cluster, auditor, job = start_program()
    heal_partition = cluster.simulator.partition_network(["worker-0"], cluster.groups[1], is_one_way=True)
    cluster.simulator.run_for(60 * MILLISECOND)
    for name in cluster.layout.list_relays():
        cluster.kill_node(name)
    cluster.kill_node("worker-0") if fault == "kill" else cluster.simulator.pause_node("worker-0", 3 * SECOND)
    heal_partition()
    records = [decode_trace(encoded) for encoded, _, _ in cluster.traces]
    heralded_ids = [record.pair_id for record in records if hasattr(record, "is_lost")]
    cluster.simulator.run_for(800 * MILLISECOND)
    page = read_page(cluster, job)
    pairs = [read_pair(page, pair_id) for pair_id in heralded_ids]
    unreported = [pair for pair in pairs if pair.heralded_at is None]
    (revocation,) = list_revocations(page)
    assert unreported and "live" not in {pair.state for pair in pairs}
    assert {(pair.reason, pair.finalized_at) for pair in unreported} == {("lease_revoked", None)}
    assert all(pair.id.startswith(revocation.id_prefix) for pair in unreported)
    for name in cluster.layout.list_relays() + ["worker-0"] * (fault == "kill"):
        cluster.start_node(name)
    assert auditor.audit_after_recovery().list_unexplained_violations() == []
    page = read_page(cluster, job)
    for pair in pairs:
        later = read_pair(page, pair.id)
        assert (later.state, later.reason) == (pair.state, pair.reason)
        assert pair.finalized_at in (None, later.finalized_at)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_herald_of_a_lost_report_is_listed_within_the_limit_and_stays_so(fault):
    cluster, auditor, job = start_program()
    cluster.simulator.interceptor = lambda _, __, payload: None if payload[0] == Kind.REPORT else payload
    cluster.simulator.run_for(60 * MILLISECOND)
    cluster.kill_node("worker-0") if fault == "kill" else cluster.simulator.pause_node("worker-0", 3 * SECOND)
    cluster.simulator.interceptor = None
    records = [decode_trace(encoded) for encoded, _, _ in cluster.traces]
    cluster.simulator.run_for(800 * MILLISECOND)
    page = read_page(cluster, job)
    pairs = [find_pair(page, record.pair_id) for record in records if hasattr(record, "is_lost")]
    assert all(pair is not None and pair.finalized_at for pair in pairs)
    assert "lease_revoked" in {pair.reason for pair in pairs}
    if fault == "kill":
        cluster.start_node("worker-0")
    assert auditor.audit_after_recovery().violations == []
    page = read_page(cluster, job)
    assert [find_pair(page, pair.id) for pair in pairs] == pairs


def test_finalized_at_includes_the_wait_for_a_majority():
    cluster, _, job = start_program()
    leader = cluster.find_leader(cluster.groups[1])
    paused_at = (START_UNIX_NS + cluster.time_ns) / SECOND
    for name in set(cluster.groups[1]) - {leader}:
        cluster.simulator.pause_node(name, 200 * MILLISECOND)
    cluster.simulator.run_for(400 * MILLISECOND)
    times = [pair.finalized_at - paused_at for pair in iterate_pairs(read_page(cluster, job)) if pair.finalized_at]
    assert not [time for time in times if 0.02 < time < 0.18]
    assert max(times) > 0.2


@pytest.mark.parametrize("suffix", ["", "-9-0-0-0-0-0", "-0-1-0-0-0-0", "-0-0-999999-0-0-0", "-0-0-01-0-0-0", "-0-é"])
def test_id_outside_of_every_lease_is_not_found(suffix):
    cluster, _, job = start_program(coordinator_count=1)
    with pytest.raises(NotFoundError):
        read_pair(read_page(cluster, job), job.id + suffix)


def test_pairs_of_a_paused_worker_are_listed_within_the_limit():
    cluster, _, job = start_program()
    cluster.simulator.run_for(10 * MILLISECOND)
    cluster.simulator.pause_node("worker-0", 1800 * MILLISECOND)
    records = [decode_trace(encoded) for encoded, _, _ in cluster.traces]
    heralded_ids = {record.pair_id for record in records if hasattr(record, "is_lost")}
    cluster.simulator.run_for(1200 * MILLISECOND)
    assert heralded_ids <= {pair.id for pair in iterate_pairs(read_page(cluster, job)) if pair.state != "live"}
