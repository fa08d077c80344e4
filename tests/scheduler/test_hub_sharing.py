"""Bookings and one-hop requests share the slots of a hub. All times are virtual."""

from msgspec.structs import replace

from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.scheduler.demands import list_star_edges
from tests.verify.tight_deadlines import build_submission


def test_swaps_and_one_hop_programs_each_get_a_third_of_the_pairs_of_a_hub():
    testbed = TestbedSpec(processor_count=17, links=tuple(list_star_edges(17)))
    cluster = SimulatedCluster(build_layout(testbed, coordinator_count=1))
    cluster.wait_until_ready()
    ends = [(leaf, leaf + 4) for leaf in range(1, 5)] + [(0, leaf) for leaf in range(9, 17)]
    jobs = [
        cluster.submit(replace(build_submission(1, 4, 300), partition=(first,) * 4 + (last,) * 4), f"user-{last}")
        for first, last in ends
    ]
    cluster.simulator.run_for(SECOND)
    pair_counts = [cluster.get_status(job).consumed_pair_count for job in jobs]
    assert 1 / 3 < sum(pair_counts[:4]) / sum(pair_counts) < 2 / 3
