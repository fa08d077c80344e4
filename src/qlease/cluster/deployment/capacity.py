"""The planner's verdict on a set of hosts, from `cost_model`. `qlease bench` measures instead."""

from collections.abc import Sequence
from typing import Final

import msgspec

from qlease.cluster.config import ClusterConfig, list_replicas
from qlease.cluster.deployment.cost_model import (
    PEAK_LINK_UTILIZATION,
    compute_link_rate,
    estimate_failover_goodput,
    find_host_limit,
)
from qlease.cluster.deployment.disk_forecast import DiskForecast, forecast_disk
from qlease.cluster.deployment.inventory import Host
from qlease.protocol.layout import get_role
from qlease.protocol.low_disk import compute_usable_bytes

NODE_MEMORY_GIB: Final = {
    "worker": 0.15,
    "spare": 0.15,
    "ledger": 0.5,
    "relay": 0.05,
    "gateway": 0.3,
    "sampler": 0.1,
    "catalog": 0.3,
}
POOL_PROCESS_MEMORY_GIB: Final = 0.5


class CapacityReport(msgspec.Struct, frozen=True):
    """Goodput is in remote operations per second, of one-hop programs. The hosts suffice if there are no `problems`.

    `limit` names what keeps `estimated_goodput` from being higher. `failover_goodput` is that without one coordinator.
    `disk` is the forecast at `target_goodput`.
    """

    target_goodput: int
    estimated_goodput: int
    failover_goodput: int
    limit: str
    busiest_host: str
    unused_host_count: int
    problems: list[str]
    disk: DiskForecast


def assess_capacity(config: ClusterConfig, hosts: Sequence[Host], target_goodput: float) -> CapacityReport:
    nodes_by_host = config.group_nodes_by_host()
    problems: list[str] = []
    for host in hosts:
        memory_gib = sum(_estimate_memory_gib(config, name) for name in nodes_by_host.get(host.name, ()))
        if memory_gib > host.memory_gib and len(problems) < 5:
            problems.append(f"{host.name} needs {memory_gib:.1f} GiB of memory and has {host.memory_gib:g}")
    disk_sizes = {host.name: round(host.disk_gib * 2**30) for host in hosts if host.disk_gib is not None}
    problems += _list_disk_problems(config, disk_sizes)[:5]
    core_counts = {host.name: host.core_count for host in hosts}
    goodput, limit, busiest_host = estimate_goodput(config, core_counts)
    if goodput < target_goodput * 0.999:
        problems.append(f"{limit} limits goodput to {goodput:,.0f}/s")
    unused_count = len(hosts) - len(nodes_by_host)
    node_hosts = {name: address.host for name, address in config.addresses.items()}
    failover_goodput = min(estimate_failover_goodput(config.layout, node_hosts, core_counts), goodput)
    disk = forecast_disk(config, disk_sizes, max(target_goodput, 1))
    return CapacityReport(
        round(target_goodput),
        round(goodput),
        round(failover_goodput),
        limit,
        busiest_host,
        unused_count,
        problems,
        disk,
    )


def estimate_goodput(config: ClusterConfig, core_counts: dict[str, int], speed: float = 1.0) -> tuple[float, str, str]:
    """Return the peak goodput, what limits it, and the busiest host. `speed` scales the model's cores."""
    node_hosts = {name: address.host for name, address in config.addresses.items()}
    goodput, host = find_host_limit(config.layout, node_hosts, core_counts)
    link_goodput = PEAK_LINK_UTILIZATION * compute_link_rate(config.layout.testbed)
    if link_goodput <= goodput * speed:
        return link_goodput, "the links' rate", host
    roles = ", ".join(sorted(set(map(get_role, config.group_nodes_by_host()[host]))))
    return goodput * speed, f"the CPU of {host} ({roles})", host


def _list_disk_problems(config: ClusterConfig, disk_sizes: dict[str, int]) -> list[str]:
    settings = config.layout.settings
    replica_hosts = {config.addresses[name].host for name in list_replicas(config.layout)}
    return [
        f"every submission would be refused, because disk_gib = {size / 2**30:g} of {host} leaves nothing above "
        f"min_free_disk_mib = {settings.min_free_disk_mib}; give it a larger disk"
        for host, size in disk_sizes.items()
        if host in replica_hosts and compute_usable_bytes(size, settings) <= 0
    ]


def _estimate_memory_gib(config: ClusterConfig, name: str) -> float:
    role = get_role(name)
    pool_size = {"gateway": config.compiler_process_count, "sampler": config.sampler_process_count}.get(role, 0)
    return NODE_MEMORY_GIB[role] + pool_size * POOL_PROCESS_MEMORY_GIB
