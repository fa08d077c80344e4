import msgspec

from qlease.ledger.leader import leasing
from qlease.protocol.node import Kind
from qlease.protocol.reports import Grant
from tests.verify.harness import create_cluster, submit_mirror_program


def test_wide_programs_that_start_together_get_a_grant_each(monkeypatch):
    monkeypatch.setattr(leasing, "WIDE_PLAN_EDGE_COUNT", 2)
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
