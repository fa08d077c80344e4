import msgspec
import pytest

from qlease.ledger.leader import leasing
from qlease.model.time_units import SECOND
from qlease.protocol.node import Kind
from qlease.protocol.reports import Grant
from tests.verify.harness import create_cluster, submit_mirror_program, wait_for_results


def test_wide_programs_that_start_together_get_a_grant_each(monkeypatch):
    monkeypatch.setattr(leasing, "MAX_PLAN_COST", leasing.MIN_PLAN_COST + 2)
    cluster, plan_counts = create_cluster(), []

    def count_plans(source, destination, payload):
        if payload[0] == Kind.GRANT:
            plan_counts.append(len(msgspec.msgpack.decode(payload[1:], type=Grant).plans))
        return payload

    cluster.simulator.interceptor = count_plans
    jobs = [submit_mirror_program(cluster) for _ in range(10)]
    assert cluster.run_until_done()
    assert {(job.status.state, job.status.rollback_count) for job in jobs} == {("completed", 0)}
    assert max(plan_counts) == 1


@pytest.mark.parametrize("is_restarted", [False, True])
def test_rollback_of_many_runs_sends_each_piece_at_most_once_and_only_to_a_new_process(is_restarted):
    cluster, batches = create_cluster(), []
    jobs = [submit_mirror_program(cluster, gate_count=600) for _ in range(10)]
    for job in jobs:
        wait_for_results(cluster, job, 5 * SECOND)

    def record_pieces(source, destination, payload):
        if payload[0] == Kind.GRANT and destination == "worker-0":
            batches.append(msgspec.msgpack.decode(payload[1:], type=Grant).pieces)
        return payload

    cluster.simulator.interceptor = record_pieces
    if is_restarted:
        cluster.crash_node("worker-0")
        cluster.start_node("worker-0")
    else:
        cluster.simulator.pause_node("worker-1", SECOND)
    assert cluster.run_until_done()
    assert all(job.status.state == "completed" and job.status.rollback_count for job in jobs)
    # A program's pieces have 87 kB, or 20 kB compressed, and so cost 167 kB. The seventh fills a grant's 1 MiB.
    program_counts = [len({item.digest for item in batch}) for batch in batches]
    assert (max(program_counts), sum(program_counts)) == ((7, 10) if is_restarted else (0, 0))
    keys = [(item.digest, item.section) for batch in batches for item in batch]
    assert len(keys) == len(set(keys))
