"""Recent refusals outlast the catalog leader that recorded them."""

import pytest

from qlease.model.errors import OverloadedError
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import CheckAdmission
from qlease.protocol.versions import RELEASE_0_8_VERSION
from tests.catalog.harness import CatalogCluster


def refuse_user(cluster, user):
    with pytest.raises(OverloadedError):
        cluster.call(CheckAdmission(user))


@pytest.mark.parametrize("outage_s", [0, 30])
def test_next_leader_keeps_and_continues_the_recent_refusals(outage_s):
    cluster = CatalogCluster()
    cluster.free_disk_bytes = 0
    cluster.run_for(1)
    for user in ("ada", "ada", "bob"):
        refuse_user(cluster, user)
    cluster.run_for(1.1)
    before = cluster.get_status()
    cluster.crash_replica(before.leader)
    for name in cluster.replicas:
        cluster.simulator.pause_node(name, outage_s * SECOND)
    cluster.run_for(outage_s + 3)
    after = cluster.get_status()
    assert after.leader != before.leader and after.recent_refusals == before.recent_refusals
    refuse_user(cluster, "ada")
    assert [(item.user, item.count) for item in cluster.get_status().recent_refusals] == [("ada", 3), ("bob", 1)]


def test_restarted_leader_gets_the_recent_refusals_from_a_follower():
    cluster = CatalogCluster(protocol_version=RELEASE_0_8_VERSION)
    cluster.free_disk_bytes = 0
    cluster.run_for(1)
    refuse_user(cluster, "ada")
    cluster.run_for(1.1)
    before = cluster.get_status()
    survivor, *restarted_names = sorted(cluster.replicas, key=before.leader.__eq__)
    cluster.simulator.pause_node(survivor, 3 * SECOND)
    for name in restarted_names:
        cluster.crash_replica(name)
        cluster.simulator.start_node(name)
    cluster.run_for(6)
    after = cluster.get_status()
    assert after.leader != survivor and after.recent_refusals == before.recent_refusals
