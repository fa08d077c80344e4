"""Planned deployments in the simulator, with the same load on each processor at every size."""

import pytest

from qlease.cluster.deployment.inventory import Host
from qlease.cluster.deployment.planner import plan_deployment
from qlease.cluster.options import ClusterOptions
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.layout import get_role, get_worker_name
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.workloads.generation import WorkloadOptions, generate_workload


def run_deployment(testbed_name, host_count, goodput):
    """Return the traffic of each node by role, over three seconds with one program for every eight processors."""
    spec = BUILT_IN_TESTBEDS[testbed_name]
    hosts = [Host(f"host{index}") for index in range(host_count)]
    layout = plan_deployment(hosts, ClusterOptions(testbed=spec), goodput).layout
    cluster = SimulatedCluster(layout, latency_ns=MILLISECOND)
    options = WorkloadOptions(
        testbed=spec, duration_s=0, burst=spec.processor_count // 8, min_operations=300, max_operations=300
    )
    for job in generate_workload("adjacent", options).jobs:
        cluster.submit(job.submission, expected=job.expected)
    cluster.run_until(3 * SECOND)
    assert [list(job.status.counts) for job in cluster.jobs] == [[job.expected] for job in cluster.jobs]
    traffic = {}
    for name, item in cluster.get_traffic().items():
        if layout.regional_controllers and name == get_worker_name(layout.controller):
            # The backbone reaches the controller of each region, so its peers have a test of their own.
            traffic["backbone"] = [item]
            item = item._replace(peer_count=item.peer_count - len(layout.regional_controllers))
        traffic.setdefault(get_role(name), []).append(item)
    return traffic


@pytest.fixture(scope="module")
def traffic_by_testbed():
    sizes = {"reference": (330, 40_000), "large": (1000, 133_000), "xlarge": (3000, 426_000)}
    return {name: run_deployment(name, *size) for name, size in sizes.items()}


# Each testbed is 3.3 or 3.2 times the last. `reference` has only five workers, which bounds a relay's traffic there.
@pytest.mark.parametrize(
    ("role", "testbeds"),
    [
        *((role, ("reference", "large")) for role in ("worker", "ledger")),
        *((role, ("large", "xlarge")) for role in ("worker", "relay", "ledger")),
    ],
)
@pytest.mark.parametrize("quantity", ["message_count", "peer_count"])
def test_busiest_node_does_not_grow_with_the_cluster(traffic_by_testbed, role, testbeds, quantity):
    small, large = (max(getattr(item, quantity) for item in traffic_by_testbed[name][role]) for name in testbeds)
    assert large < 2 * small


def test_backbone_has_few_peers_beside_the_21_regions_of_the_largest_testbed(traffic_by_testbed):
    (backbone,) = traffic_by_testbed["xlarge"]["backbone"]
    assert backbone.peer_count <= 21 + 8
