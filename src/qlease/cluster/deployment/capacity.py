"""The planner's verdict on a set of hosts, from `cost_model`. `qlease bench` measures instead."""

from collections.abc import Mapping, Sequence
from typing import Final

import msgspec

from qlease.cluster.config import ClusterConfig, list_replicas
from qlease.cluster.deployment.cost_model import (
    LOCAL_EFFICIENCY,
    ONE_HOP_TRAFFIC,
    TRAFFIC_BY_WORKLOAD,
    Traffic,
    compute_link_goodput,
    list_failover_limits,
    list_host_limits,
)
from qlease.cluster.deployment.disk_forecast import DiskForecast, forecast_disk
from qlease.cluster.deployment.inventory import Host
from qlease.protocol.layout import get_role
from qlease.protocol.low_disk import compute_usable_bytes

NODE_MEMORY_GIB: Final = {
    "worker": 0.4,
    "spare": 0.4,
    "ledger": 0.5,
    "relay": 0.05,
    "gateway": 0.3,
    "sampler": 0.1,
    "catalog": 0.3,
    "scheduler": 0.15,
}
POOL_PROCESS_MEMORY_GIB: Final = 0.5


class CapacityReport(msgspec.Struct, frozen=True):
    """Goodput is in remote operations/s of the planned workload. The hosts suffice if there are no `problems`.

    `limit` names what keeps `estimated_goodput` from being higher. `failover_goodput` is that without one coordinator.
    `goodput_by_workload` has the peak of each built-in workload, and `disk` is the forecast at `target_goodput`.
    """

    target_goodput: int
    estimated_goodput: int
    failover_goodput: int
    goodput_by_workload: dict[str, int]
    limit: str
    busiest_host: str
    unused_host_count: int
    problems: list[str]
    disk: DiskForecast


def assess_capacity(
    config: ClusterConfig, hosts: Sequence[Host], target_goodput: float, traffic: Traffic = ONE_HOP_TRAFFIC
) -> CapacityReport:
    nodes_by_host = config.group_nodes_by_host()
    problems: list[str] = []
    for host in hosts:
        memory_gib = sum(_estimate_memory_gib(config, name) for name in nodes_by_host.get(host.name, ()))
        if memory_gib > host.memory_gib and len(problems) < 5:
            problems.append(f"{host.name} needs {memory_gib:.1f} GiB of memory and has {host.memory_gib:g}")
    disk_sizes = {host.name: round(host.disk_gib * 2**30) for host in hosts if host.disk_gib is not None}
    problems += _list_disk_problems(config, disk_sizes)[:5]
    hosts_by_name = {host.name: host for host in hosts}
    goodput, limit, busiest_host = estimate_goodput(config, traffic, hosts_by_name)
    if goodput < target_goodput * 0.999:
        problems.append(f"{limit} limits goodput to {goodput:,.0f}/s")
    unused_count = len(hosts) - len(nodes_by_host)
    node_hosts = {name: address.host for name, address in config.addresses.items()}
    failover_limit = min(list_failover_limits(config.layout, traffic, node_hosts, hosts_by_name))
    disk = forecast_disk(config, disk_sizes, max(target_goodput, 1))
    return CapacityReport(
        round(target_goodput),
        round(goodput),
        round(min(failover_limit.goodput, goodput)),
        {name: round(estimate_goodput(config, item, hosts_by_name)[0]) for name, item in TRAFFIC_BY_WORKLOAD.items()},
        limit,
        busiest_host,
        unused_count,
        problems,
        disk,
    )


def estimate_goodput(config: ClusterConfig, traffic: Traffic, hosts: Mapping[str, Host]) -> tuple[float, str, str]:
    """Return the peak goodput, what limits it, and the busiest host."""
    node_hosts = {name: address.host for name, address in config.addresses.items()}
    efficiency = LOCAL_EFFICIENCY if config.is_local else 1.0
    goodput, host = min(list_host_limits(config.layout, traffic, node_hosts, hosts, efficiency=efficiency))
    link_goodput = compute_link_goodput(config.layout.testbed, traffic)
    if link_goodput <= goodput:
        return link_goodput, "the links' rate", host
    names = config.group_nodes_by_host()[host]
    roles = ", ".join(names if len(names) == 1 else sorted(set(map(get_role, names))))
    return goodput, f"the CPU of {host} ({roles})", host


def format_goodputs(goodput_by_workload: dict[str, int]) -> str:
    return ", ".join(f"{name} {goodput:,}/s" for name, goodput in goodput_by_workload.items())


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
