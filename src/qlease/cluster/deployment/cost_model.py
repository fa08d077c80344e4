"""The CPU time of each role as a function of goodput, and the goodput at which the first host or event loop is full.

The figures are shares of a one-core host with TLS, its kernel and its network tunnel included. See
journal/deployment-layout.md.
"""

import collections
from collections.abc import Iterable, Mapping
from typing import Final, NamedTuple

from qlease.cluster.deployment.inventory import Host
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.model.time_units import SECOND
from qlease.protocol.assignment import choose_region_count
from qlease.protocol.layout import Layout, get_coordinator, get_role, get_worker_name

# What `probe.HostMeasurement.cpu_iteration_ns` is on the hosts that were measured.
REFERENCE_ITERATION_NS: Final = 50.0
# Above this, a host stalls for so long that programs roll back.
MAX_UTILIZATION: Final = 0.88
# A core does this many times the work if all nodes share one machine, without a network between them.
LOCAL_EFFICIENCY: Final = 2.3
# With this many running programs per link, goodput is half of the links' rate.
HALF_RATE_PROGRAMS_PER_LINK: Final = 0.33
# The roles whose work runs in child processes, and so on any number of cores.
POOLED_ROLES: Final = ("gateway", "sampler")
# A node that handles more remote operations per second puts more into each frame, and sends no more frames.
MAX_UNBATCHED_GOODPUT: Final = 4000
# The mean length of a pinned route.
PINNED_HOP_COUNT: Final = 5.9


class Traffic(NamedTuple):
    """What the costs of a workload depend on. `pinned_share` of its remote operations have `PINNED_HOP_COUNT` hops.

    At its peak it consumes `link_utilization` of the pairs that the links can make. A testbed with regions, which
    divide their slots with the backbone, reaches `regional_factor` times that; see journal/regions.md.
    """

    pairs_per_operation: float
    operations_per_program: float
    pinned_share: float
    link_utilization: float
    regional_factor: float


TRAFFIC_BY_WORKLOAD: Final = {
    "adjacent": Traffic(1, 1400, 0, 0.85, 0.94),
    "mixed": Traffic(1.46, 1400, 0.08, 0.83, 0.76),
    "pinned": Traffic(PINNED_HOP_COUNT, 1400, 1, 0.52, 0.67),
    "service": Traffic(1.43, 395, 0.08, 0.83, 0.59),
}
ONE_HOP_TRAFFIC: Final = TRAFFIC_BY_WORKLOAD["adjacent"]


class Cost(NamedTuple):
    """A node's core seconds per remote operation of the cluster, for work and for frames, and the latter's limit."""

    operation_s: float
    frame_s: float = 0.0
    max_frame_cores: float = 0.0

    def compute_cores(self, goodput: float) -> float:
        return goodput * self.operation_s + min(goodput * self.frame_s, self.max_frame_cores)


class RoleCost(NamedTuple):
    """The cores for a busy node's frames and timers, and core seconds per remote operation, swap and program."""

    frame_cores: float
    operation_s: float = 0.0
    swap_s: float = 0.0
    program_s: float = 0.0

    def estimate_node_cost(self, traffic: Traffic, share: float = 1.0) -> Cost:
        """Return the cost of a node that handles `share` of `traffic`."""
        swap_count = traffic.pairs_per_operation - 1
        operation_s = self.operation_s + self.swap_s * swap_count + self.program_s / traffic.operations_per_program
        return Cost(operation_s * share, self.frame_cores / MAX_UNBATCHED_GOODPUT * share, self.frame_cores)


CONTROLLER_COST: Final = RoleCost(0.3, 7.6e-6, 6e-6, 1.2e-3)
EXECUTOR_COST: Final = RoleCost(0.25, 10e-6, 4e-6, 2e-3)
# `frame_cores` is per executor that the relay serves.
RELAY_COST: Final = RoleCost(0.2, 3e-6, 2e-6)
LEADER_COST: Final = RoleCost(0.48, 10e-6, 2e-6, 11e-3)
FOLLOWER_COST: Final = RoleCost(0.12, 1.5e-6, 0.4e-6, 1.2e-3)
# A region's scheduler costs as much for a program, and the catalog's leader then only commits its batches.
SCHEDULING_LEADER_COST: Final = RoleCost(0.28, program_s=4e-3)
SCHEDULER_COST: Final = RoleCost(0.15, program_s=4e-3)
STANDBY_SCHEDULER_COST: Final = RoleCost(0.01)
CATALOG_LEADER_COST: Final = RoleCost(0.4, program_s=0.2e-3)
CATALOG_FOLLOWER_COST: Final = RoleCost(0.06, program_s=0.05e-3)
GATEWAY_COST: Final = RoleCost(0.05, 5e-6, program_s=32e-3)
SAMPLER_COST: Final = RoleCost(0.03, 1.2e-6, program_s=13e-3)


class HostLimit(NamedTuple):
    goodput: float
    host: str


def compute_link_rate(spec: TestbedSpec) -> float:
    """Return the pairs per second that all links can make."""
    return sum(SECOND / link.mean_generation_ns for link in Testbed(spec).links)


def compute_link_goodput(spec: TestbedSpec, traffic: Traffic = ONE_HOP_TRAFFIC) -> float:
    """Return the peak goodput on hosts that are never the limit."""
    factor = traffic.regional_factor if choose_region_count(Testbed(spec), None) > 1 else 1
    return factor * traffic.link_utilization * compute_link_rate(spec) / traffic.pairs_per_operation


def estimate_node_costs(layout: Layout, traffic: Traffic, lost_coordinator: int | None = None) -> dict[str, Cost]:
    """Return each node's cost while all but `lost_coordinator` serve."""
    costs = _estimate_worker_costs(layout, traffic) | dict.fromkeys(layout.list_spares(), Cost(0))
    return costs | estimate_coordinator_costs(layout, traffic, lost_coordinator)


def estimate_coordinator_costs(layout: Layout, traffic: Traffic, lost_coordinator: int | None) -> dict[str, Cost]:
    """Return the costs of the coordinators' nodes. The first live replica of each group leads it."""

    def list_live_nodes(names: Iterable[str]) -> list[str]:
        return [name for name in names if get_coordinator(name) != lost_coordinator]

    def add_group(ranking: Iterable[str], leader_cost: RoleCost, follower_cost: RoleCost, share: float) -> None:
        leader, *followers = list_live_nodes(ranking)
        costs[leader] = leader_cost.estimate_node_cost(traffic, share)
        costs.update(dict.fromkeys(followers, follower_cost.estimate_node_cost(traffic, share)))

    costs: dict[str, Cost] = {}
    for shard in range(layout.shard_count):
        add_group(layout.rank_ledger_replicas(shard), LEADER_COST, FOLLOWER_COST, 1 / layout.shard_count)
    *others, preferred = layout.list_catalog_replicas()
    leader_cost = CATALOG_LEADER_COST if layout.has_regional_schedulers else SCHEDULING_LEADER_COST
    add_group([preferred, *others], leader_cost, CATALOG_FOLLOWER_COST, 1)
    for region, count in (
        collections.Counter(layout.processor_regions).items() if layout.has_regional_schedulers else ()
    ):
        share = count / len(layout.processor_regions)
        add_group(layout.rank_schedulers(region), SCHEDULER_COST, STANDBY_SCHEDULER_COST, share)
    relays = list_live_nodes(layout.list_relays())
    frame_cores = RELAY_COST.frame_cores * len(set(layout.processor_workers)) / len(relays)
    for names, cost in (
        (relays, RELAY_COST._replace(frame_cores=frame_cores)),
        (list_live_nodes(layout.list_gateways()), GATEWAY_COST),
        (list_live_nodes(layout.list_samplers()), SAMPLER_COST),
    ):
        costs |= dict.fromkeys(names, cost.estimate_node_cost(traffic, 1 / len(names)))
    return costs


def compute_max_goodput(costs: Iterable[Cost], core_count: float) -> float:
    """Return the goodput at which nodes with `costs` together fill `core_count` cores."""
    remaining = sorted(costs, key=lambda cost: cost.max_frame_cores / (cost.frame_s or 1), reverse=True)
    free_cores, total_s = MAX_UTILIZATION * core_count, sum(cost.operation_s + cost.frame_s for cost in remaining)
    # One node after another reaches its limit for frames.
    while remaining and total_s and free_cores / total_s * remaining[-1].frame_s >= remaining[-1].max_frame_cores:
        cost = remaining.pop()
        free_cores, total_s = free_cores - cost.max_frame_cores, total_s - cost.frame_s
    return free_cores / total_s if total_s > 0 else float("inf")


def list_host_limits(
    layout: Layout,
    traffic: Traffic,
    node_hosts: Mapping[str, str],
    hosts: Mapping[str, Host],
    lost_coordinator: int | None = None,
    efficiency: float = 1.0,
) -> list[HostLimit]:
    """Return the goodput at which each host is full, and each event loop, which cannot use a second core."""
    host_costs, limits = collections.defaultdict(list), []
    for name, cost in estimate_node_costs(layout, traffic, lost_coordinator).items():
        host_costs[node_hosts[name]].append(cost)
        if get_role(name) not in POOLED_ROLES:
            limits.append(HostLimit(compute_max_goodput([cost], efficiency), node_hosts[name]))
    limits += (
        HostLimit(compute_max_goodput(costs, hosts[host].core_count * efficiency), host)
        for host, costs in host_costs.items()
    )
    return [HostLimit(goodput * hosts[host].speed, host) for goodput, host in limits]


def list_failover_limits(
    layout: Layout, traffic: Traffic, node_hosts: Mapping[str, str], hosts: Mapping[str, Host]
) -> list[HostLimit]:
    """Return the limits of `list_host_limits` after the loss of each coordinator."""
    return [
        limit
        for lost in range(layout.coordinator_count)
        for limit in list_host_limits(layout, traffic, node_hosts, hosts, lost)
    ]


def estimate_program_limit(spec: TestbedSpec, goodput: float) -> int | None:
    """Return how many running one-hop programs make `goodput`, or None if the links limit goodput first."""
    if goodput >= compute_link_goodput(spec):
        return None
    return max(round(HALF_RATE_PROGRAMS_PER_LINK * len(spec.links) * goodput / (compute_link_rate(spec) - goodput)), 2)


def _estimate_worker_costs(layout: Layout, traffic: Traffic) -> dict[str, Cost]:
    """A controller has its links' share of the traffic. The backbone has the pinned routes that leave a region."""
    costs: dict[int, list[Cost]] = {index: [Cost(0)] for index in range(layout.worker_count)}
    for index, count in collections.Counter(layout.processor_workers).items():
        costs[index].append(EXECUTOR_COST.estimate_node_cost(traffic, count / len(layout.processor_workers)))
    link_counts = collections.Counter(layout.generator_workers)
    if layout.regional_controllers:
        crossing_share = 1 - (1 - link_counts.pop(layout.controller, 0) / len(layout.link_workers)) ** PINNED_HOP_COUNT
        pinned_traffic = TRAFFIC_BY_WORKLOAD["pinned"]
        crossing_cost = CONTROLLER_COST.estimate_node_cost(pinned_traffic, traffic.pinned_share * crossing_share)
        # Every region waits for the backbone as soon as one program crosses, so it gets as much CPU time as they do.
        regional_cost = CONTROLLER_COST.estimate_node_cost(traffic, 1 / len(link_counts))
        costs[layout.controller].append(max(crossing_cost, regional_cost))
    for index, count in link_counts.items():
        costs[index].append(CONTROLLER_COST.estimate_node_cost(traffic, count / link_counts.total()))
    return {get_worker_name(index): Cost(*map(sum, zip(*items, strict=True))) for index, items in costs.items()}
