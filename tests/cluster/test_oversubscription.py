"""A machine with more runnable processes than cores stalls every replica alike."""

from random import Random

import pytest

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.expected_failures import expect_failure
from tests.verify.harness import build_line_testbed

LIMITED_GRACE = expect_failure("P5 limits the election timeout", "first_term <= 2")


@pytest.mark.parametrize("group_index", [0, pytest.param(1, marks=LIMITED_GRACE)], ids=["catalog", "shard"])
def test_elections_stop_when_every_replica_stalls_alike(group_index):
    cluster = SimulatedCluster(build_layout(build_line_testbed(2), coordinator_count=3), 0)
    cluster.wait_until_ready()
    replicas, random = cluster.groups[group_index], Random(0)

    def run_with_stalls(duration_ns):
        end_ns = cluster.time_ns + duration_ns
        while cluster.time_ns < end_ns:
            cluster.simulator.pause_node(random.choice(replicas), random.randrange(100, 600) * MILLISECOND)
            cluster.simulator.run_for(300 * MILLISECOND)
        return max(cluster.simulator.get_node(name).replica.term for name in replicas)

    first_term = run_with_stalls(30 * SECOND)
    assert run_with_stalls(30 * SECOND) - first_term <= 2
