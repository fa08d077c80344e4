"""The CPU time of each role as a function of goodput, and the goodput at which the first host or event loop is full.

The figures are shares of a one-core host, its kernel included, under `adjacent` with TLS; see
journal/deployment-layout.md. Nodes batch more as load rises, so the cost of frames stops growing at a limit.
"""

import collections
from collections.abc import Iterable, Mapping
from typing import Final, NamedTuple

from qlease.model.testbed import Testbed, TestbedSpec
from qlease.model.time_units import SECOND
from qlease.protocol.layout import Layout, get_coordinator, get_role, get_worker_name

# What `probe.HostMeasurement.cpu_iteration_ns` is on the hosts that were measured.
REFERENCE_ITERATION_NS: Final = 50.0
# Above this, a host stalls for so long that programs roll back.
MAX_UTILIZATION: Final = 0.88
# The share of the links' pairs that one-hop programs consume at their peak.
PEAK_LINK_UTILIZATION: Final = 0.85
# With this many running programs per link, goodput is half of the links' rate.
HALF_RATE_PROGRAMS_PER_LINK: Final = 0.33
# The roles whose work runs in child processes, and so on any number of cores.
POOLED_ROLES: Final = ("gateway", "sampler")


class Cost(NamedTuple):
    """Core seconds per remote operation, for itself and for frames, and the cores at which the latter stop growing."""

    operation_s: float
    frame_s: float = 0.0
    max_frame_cores: float = 0.0

    def scale_share(self, share: float) -> "Cost":
        """Return the cost per operation of the cluster, for a node that handles `share` of them."""
        return Cost(self.operation_s * share, self.frame_s * share, self.max_frame_cores)

    def compute_cores(self, goodput: float) -> float:
        return goodput * self.operation_s + min(goodput * self.frame_s, self.max_frame_cores)


CONTROLLER_COST: Final = Cost(8e-6, 40e-6, 0.1)
# Over all executors. The limit is per executor.
EXECUTOR_COST: Final = Cost(8e-6, 200e-6, 0.12)
# Over all relays. The limit is per executor.
RELAY_COST: Final = Cost(1e-6, 50e-6, 0.03)
LEADER_COST: Final = Cost(22e-6, 150e-6, 0.4)
# A shard with little load writes its entries more often, so a follower's cost hardly falls with more shards.
FOLLOWER_COST: Final = Cost(5e-6, 120e-6, 0.12)
CATALOG_LEADER_COST: Final = Cost(2.5e-6, 8e-6, 0.2)
CATALOG_FOLLOWER_COST: Final = Cost(1.5e-6)
GATEWAY_COST: Final = Cost(28e-6)
SAMPLER_COST: Final = Cost(11e-6)


class HostLimit(NamedTuple):
    goodput: float
    host: str


def compute_link_rate(spec: TestbedSpec) -> float:
    """Return the pairs per second that all links can make."""
    return sum(SECOND / link.mean_generation_ns for link in Testbed(spec).links)


def estimate_node_costs(layout: Layout, lost_coordinator: int | None = None) -> dict[str, Cost]:
    """Return each node's cost per remote operation of the cluster, while all but `lost_coordinator` serve."""
    costs = _estimate_worker_costs(layout) | dict.fromkeys(layout.list_spares(), Cost(0))
    return costs | estimate_coordinator_costs(layout, lost_coordinator)


def estimate_coordinator_costs(layout: Layout, lost_coordinator: int | None) -> dict[str, Cost]:
    """Return the costs of the coordinators' nodes. The first live replica of each group leads it."""

    def list_live_nodes(names: Iterable[str]) -> list[str]:
        return [name for name in names if get_coordinator(name) != lost_coordinator]

    costs = {}
    for shard in range(layout.shard_count):
        leader, *followers = list_live_nodes(layout.rank_ledger_replicas(shard))
        costs[leader] = LEADER_COST.scale_share(1 / layout.shard_count)
        costs |= dict.fromkeys(followers, FOLLOWER_COST.scale_share(1 / layout.shard_count))
    *others, preferred = layout.list_catalog_replicas()
    leader, *followers = list_live_nodes([preferred, *others])
    costs |= dict.fromkeys(followers, CATALOG_FOLLOWER_COST) | {leader: CATALOG_LEADER_COST}
    relays = list_live_nodes(layout.list_relays())
    frame_cores = RELAY_COST.max_frame_cores * len(set(layout.processor_workers)) / len(relays)
    for names, cost in (
        (relays, RELAY_COST._replace(max_frame_cores=frame_cores)),
        (list_live_nodes(layout.list_gateways()), GATEWAY_COST),
        (list_live_nodes(layout.list_samplers()), SAMPLER_COST),
    ):
        costs |= dict.fromkeys(names, cost.scale_share(1 / len(names)))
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


def find_host_limit(
    layout: Layout, node_hosts: Mapping[str, str], core_counts: Mapping[str, float], lost_coordinator: int | None = None
) -> HostLimit:
    """Return the host that is full first, and the goodput then. An event loop cannot use a second core."""
    host_costs, limits = collections.defaultdict(list), []
    for name, cost in estimate_node_costs(layout, lost_coordinator).items():
        host_costs[node_hosts[name]].append(cost)
        if get_role(name) not in POOLED_ROLES:
            limits.append(HostLimit(compute_max_goodput([cost], 1), node_hosts[name]))
    limits += (HostLimit(compute_max_goodput(costs, core_counts[host]), host) for host, costs in host_costs.items())
    return min(limits)


def estimate_failover_goodput(layout: Layout, node_hosts: Mapping[str, str], core_counts: Mapping[str, float]) -> float:
    """Return the goodput at which the first host is full, after the worst loss of one coordinator."""
    return min(
        find_host_limit(layout, node_hosts, core_counts, lost) for lost in range(layout.coordinator_count)
    ).goodput


def estimate_program_limit(spec: TestbedSpec, goodput: float) -> int | None:
    """Return how many running programs make `goodput`, or None if the links limit goodput first."""
    link_rate = compute_link_rate(spec)
    if goodput >= PEAK_LINK_UTILIZATION * link_rate:
        return None
    return max(round(HALF_RATE_PROGRAMS_PER_LINK * len(spec.links) * goodput / (link_rate - goodput)), 2)


def _estimate_worker_costs(layout: Layout) -> dict[str, Cost]:
    counts = collections.Counter(layout.processor_workers)
    costs = [EXECUTOR_COST.scale_share(counts[index] / counts.total()) for index in range(layout.worker_count)]
    costs[layout.controller] = (
        Cost(*map(sum, zip(CONTROLLER_COST, costs[layout.controller], strict=True)))
        if counts[layout.controller]
        else CONTROLLER_COST
    )
    return {get_worker_name(index): cost for index, cost in enumerate(costs)}
