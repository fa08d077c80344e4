"""Corrections of multi-hop operations during a one-way partition. All times are virtual."""

import pytest

from qlease.model.settings import Settings
from qlease.model.time_units import SECOND
from qlease.protocol.relay_choice import list_candidates
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import build_line_testbed, submit_mirror_program


@pytest.mark.parametrize(("feed_forward", "copy_count"), [("relay", 2), ("ledger", 1)])
def test_corrections_avoid_relays_that_the_receiver_hears_but_cannot_ping(feed_forward, copy_count):
    settings = Settings(trace=True, feed_forward=feed_forward)
    cluster = SimulatedCluster(build_layout(build_line_testbed(6), 2, coordinator_count=5, settings=settings), 1)
    auditor = SimulatedAuditor(cluster)
    cluster.run_until(2 * SECOND)
    relays = list_candidates(cluster.layout, 0)[:copy_count]
    heal_partition = cluster.simulator.partition_network(["worker-1"], relays, is_one_way=True)
    cluster.simulator.run_for(2 * SECOND)
    job = submit_mirror_program(cluster, (0, 5) * 2, gate_count=60)
    assert cluster.run_until_done(10 * SECOND)
    assert job.status.state == "completed"
    heal_partition()
    assert auditor.audit_after_recovery().violations == []
