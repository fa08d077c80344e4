"""A slot that is lent for one-hop requests must not block a swap until its cutoff. All times are virtual."""

import pytest

from qlease.model.node import SECOND
from qlease.model.testbed import TestbedSpec
from qlease.verify.simulated_audit import SimulatedAuditor
from tests.verify.test_lone_programs import build_chains, start_cluster

# Processor 0 shares both of its slots. Processor 1 dedicates one to each link, or shares both too.
DEDICATED_NEIGHBOR_LINKS = ((0, 1), (0, 2), (0, 3), (1, 4))
SHARING_NEIGHBOR_LINKS = (*DEDICATED_NEIGHBOR_LINKS, (1, 5))


@pytest.mark.xfail(reason="a credit waits for the slot of a half that waits for it", raises=AssertionError, strict=True)
@pytest.mark.parametrize("worker_count", [1, 3])
@pytest.mark.parametrize("links", [DEDICATED_NEIGHBOR_LINKS, SHARING_NEIGHBOR_LINKS], ids=["dedicated", "sharing"])
def test_swaps_beside_one_hop_requests_finish_within_one_pair_lifetime(links, worker_count):
    testbed = TestbedSpec(len(links) + 1, links, communication_qubits=2, pair_lifetime_ms=2000)
    cluster = start_cluster(testbed, worker_count)
    auditor = SimulatedAuditor(cluster)
    cluster.submit(build_chains((0, 1), 30, 6, shots=1), "one-hop")
    for ends in ((1, 2), (3, 1)):
        cluster.submit(build_chains(ends, 20, shots=1), f"two-hop-{ends[0]}")
    assert cluster.run_until_done(2 * SECOND)
    assert {(job.status.state, job.status.rollback_count) for job in cluster.jobs} == {("completed", 0)}
    assert auditor.audit_after_recovery().violations == []
