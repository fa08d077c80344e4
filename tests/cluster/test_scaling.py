"""Planned deployments in the simulator, with the same load on each processor at every size."""

import pytest

from qlease.cluster.deployment.inventory import Host
from qlease.cluster.deployment.planner import plan_deployment
from qlease.cluster.options import ClusterOptions
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.layout import get_role
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.workloads.generation import WorkloadOptions, generate_workload
from tests.expected_failures import expect_failure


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
        traffic.setdefault(get_role(name), []).append(item)
    return traffic


@pytest.fixture(scope="module")
def traffic_by_size():
    return run_deployment("reference", 330, 40_000), run_deployment("large", 1000, 133_000)


ONE_CONTROLLER = expect_failure(
    "one controller schedules the whole testbed, and sends every herald to its own relays",
    "large < 2 * small",
)


@pytest.mark.parametrize(
    "role", [pytest.param("worker", marks=ONE_CONTROLLER), pytest.param("relay", marks=ONE_CONTROLLER), "ledger"]
)
@pytest.mark.parametrize("quantity", ["message_count", "peer_count"])
def test_busiest_node_does_not_grow_with_the_cluster(traffic_by_size, role, quantity):
    small, large = (max(getattr(item, quantity) for item in traffic[role]) for traffic in traffic_by_size)
    # The testbed grows by a factor of 3.3.
    assert large < 2 * small
