"""The period that the cluster reports is never longer than one that a shard applies. All times are virtual."""

from random import Random
from types import NoneType

import pytest

from qlease.ledger.state.commands import Format4SetRetention, encode_command
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.catalog_api import GetRetention, Retention, SetRetentionPeriod, find_shortest_period
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed


def create_cluster(seed=0):
    cluster = SimulatedCluster(build_layout(build_line_testbed(2), coordinator_count=1, shard_count=3), seed)
    cluster.run_until(3 * SECOND)
    return cluster


def list_shard_periods(cluster):
    nodes = (cluster.simulator.get_node(group[0]) for group in cluster.groups[1:])
    return [node.state.record.retention_s for node in nodes if node is not None]


@pytest.mark.parametrize("seed", range(5))
def test_shards_converge_and_are_never_reported_to_keep_more_than_they_do(seed):
    cluster, random = create_cluster(seed), Random(seed)
    catalog = cluster.groups[0]
    for _ in range(30):
        period_s = random.choice([None, 10.0, 20.0, 30.0])
        cluster.call(catalog, SetRetentionPeriod(period_s), NoneType)
        cluster.simulator.run_for(random.randint(0, 700) * MILLISECOND)
        if random.random() < 0.2:
            cluster.crash_node(catalog[0])
            cluster.start_node(catalog[0])
        elif random.random() < 0.3:
            cluster.simulator.pause_node(random.choice(cluster.groups[1:])[0], 2 * SECOND)
        reported_s = cluster.get_cluster_status().retention_s
        assert find_shortest_period([reported_s, *list_shard_periods(cluster)]) == reported_s
    cluster.simulator.run_for(8 * SECOND)
    retention = cluster.call(catalog, GetRetention(), Retention)
    assert list_shard_periods(cluster) == [period_s] * 3
    assert (retention.shortest_s, retention.confirmed_version) == (period_s, retention.version)


@pytest.mark.parametrize(("periods_s", "expected_s"), [([None, 5, 9], None), ([5, 9, 7], 9), ([5, 5, 5], 5)])
def test_periods_that_an_earlier_release_left_in_the_shards_become_the_longest(periods_s, expected_s):
    cluster = create_cluster()
    cluster.crash_node(cluster.groups[0][0])
    for group, period_s in zip(cluster.groups[1:], periods_s, strict=True):
        cluster.simulator.get_node(group[0]).replica.propose(encode_command(Format4SetRetention(period_s)))
    cluster.simulator.run_for(SECOND)
    assert list_shard_periods(cluster) == periods_s
    cluster.start_node(cluster.groups[0][0])
    cluster.simulator.run_for(4 * SECOND)
    assert list_shard_periods(cluster) == [expected_s] * 3
    assert cluster.get_cluster_status().retention_s == expected_s
