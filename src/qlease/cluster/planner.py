"""Chooses a deployment's sizes and assigns its nodes to hosts.

A host serves at most one coordinator, so two replicas of a group never share a host.
"""

import collections
import heapq
import math
from collections.abc import Mapping, Sequence
from typing import Final

import msgspec

from qlease.cluster.capacity import estimate_node_cores, estimate_role_cores, has_small_host_per_processor
from qlease.cluster.config import Address, ClusterConfig, list_node_names
from qlease.cluster.inventory import Host
from qlease.cluster.options import (
    COORDINATOR_COUNTS,
    PER_DEVICE,
    ClusterOptions,
    assign_workers,
    build_default_settings,
)
from qlease.model.errors import InvalidInputError
from qlease.model.layout import Layout, get_coordinator, get_role
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec

DEFAULT_BASE_PORT: Final = 7400
MAX_PORT: Final = 16383
# The roles that grow with the load. Each coordinator also has one catalog replica.
SCALED_ROLES: Final = ("ledger", "relay", "gateway", "sampler")
MAX_POOL_SIZE: Final = 4


def plan_deployment(
    hosts: Sequence[Host], options: ClusterOptions, target_goodput: float, base_port: int = DEFAULT_BASE_PORT
) -> ClusterConfig:
    """Return the configuration of a deployment, without credentials. Sizes in `options` override the planner's."""
    spec = options.testbed or TestbedSpec()
    coordinator_count = _choose_coordinator_count(hosts, options)
    needed_cores = estimate_role_cores(hosts, spec, max(target_goodput, 1))
    role_cores = _estimate_coordinator_cores(options, coordinator_count, needed_cores)
    has_small_hosts = has_small_host_per_processor(hosts, spec)
    worker_cores = spec.processor_count if has_small_hosts else math.ceil(needed_cores["worker"])
    device_count = spec.processor_count + len(spec.links)
    full_core_count = 1 + sum(role_cores.values())
    has_host_per_device = len(hosts) >= device_count + coordinator_count * full_core_count
    worker_count = options.worker_count or (PER_DEVICE if has_host_per_device and not has_small_hosts else None)
    worker_share = worker_cores / (worker_cores + coordinator_count * full_core_count)
    worker_host_count = device_count if worker_count == PER_DEVICE else round(worker_share * len(hosts))
    if has_small_hosts and worker_count != PER_DEVICE:
        worker_host_count = spec.processor_count
    coordinator_hosts, worker_hosts = _split_hosts(hosts, coordinator_count, full_core_count, worker_host_count)

    core_count = min(map(_count_cores, coordinator_hosts))
    if _count_cores(worker_hosts) < worker_cores and (not worker_hosts or core_count > full_core_count):
        # Workers share the coordinators' hosts.
        worker_hosts = list(hosts)
        available_worker_cores = min(worker_cores, round(worker_share * _count_cores(hosts)))
        core_count = min(core_count, round((1 - worker_share) * _count_cores(hosts) / coordinator_count))
    else:
        available_worker_cores = _count_cores(worker_hosts)
    _shrink_roles(role_cores, core_count - 1, coordinator_count, needed_cores)

    pool_limit = min(MAX_POOL_SIZE, *(host.core_count for group in coordinator_hosts for host in group))
    gateway_count = options.gateway_count or math.ceil(role_cores["gateway"] / pool_limit)
    sampler_count = math.ceil(role_cores["sampler"] / pool_limit)
    layout = Layout(
        spec,
        *assign_workers(spec, worker_count or max(1, available_worker_cores)),
        coordinator_count=coordinator_count,
        shard_count=options.shard_count or role_cores["ledger"],
        gateway_count=gateway_count,
        relay_count=options.relay_count or role_cores["relay"],
        sampler_count=sampler_count,
        settings=options.resolve_settings(
            build_small_host_settings(spec) if has_small_hosts else build_default_settings(spec)
        ),
    )
    return ClusterConfig(
        is_local=False,
        use_tls=options.use_tls is not False,
        admin_token_hash=b"",
        # With two compilers, one user cannot occupy a whole gateway.
        compiler_process_count=options.compiler_process_count or max(2, min(pool_limit, role_cores["gateway"])),
        sampler_process_count=math.ceil((options.sampler_process_count or role_cores["sampler"]) / sampler_count),
        layout=layout,
        addresses=_assign_ports(_assign_hosts(layout, coordinator_hosts, worker_hosts, needed_cores), base_port),
    )


def build_small_host_settings(spec: TestbedSpec) -> Settings:
    """Return settings that accept longer delays for fewer frames and wake-ups."""
    max_delay_us = 500 * spec.coordinator_round_trip_ms[1]
    return msgspec.structs.replace(
        build_default_settings(spec),
        worker_tick_us=min(1000.0, 25 * spec.pair_lifetime_ms),
        relay_batch_us=max_delay_us,
        relay_hold_us=max_delay_us,
        relay_min_hold_us=5000.0,
        request_hold_us=6000.0,
        herald_lookahead_us=10_000.0,
        link_transit_us=1500.0,
        credit_hold_us=6000.0,
        delay_tcp_acks=True,
        report_interval_ms=100.0,
        log_batch_ms=40.0,
        election_timeout_ms=400.0,
        catalog_batch_ms=50.0,
        max_late_share=0.01,
        long_poll_shards=False,
    )


def _choose_coordinator_count(hosts: Sequence[Host], options: ClusterOptions) -> int:
    declared = sorted({host.coordinator for host in hosts if host.coordinator is not None})
    count = options.coordinator_count or len(declared) or (5 if len(hosts) >= 5 else 3)
    if declared and (declared != list(range(count)) or count not in COORDINATOR_COUNTS):
        raise InvalidInputError(f"the inventory names coordinators {declared}; it must name 0 to 2, 0 to 4 or 0 to 6")
    if len(hosts) < count:
        raise InvalidInputError(f"{count} coordinators need at least {count} hosts; the inventory has {len(hosts)}")
    return count


def _estimate_coordinator_cores(
    options: ClusterOptions, coordinator_count: int, needed_cores: Mapping[str, float]
) -> dict[str, int]:
    """Return the cores that each scaled role needs on one coordinator, with one coordinator down."""
    requested = {
        "ledger": options.shard_count,
        "relay": options.relay_count,
        "gateway": options.gateway_count,
        "sampler": options.sampler_process_count,
    }
    cores = {}
    for role in SCALED_ROLES:
        divisor = 1 if role == "ledger" else coordinator_count - 1
        cores[role] = requested[role] or max(1, math.ceil(needed_cores[role] / divisor))
    return cores


def _shrink_roles(
    role_cores: dict[str, int], core_count: int, coordinator_count: int, needed_cores: Mapping[str, float]
) -> None:
    """Reduce `role_cores` to a sum of `core_count`, always in the role whose remaining cores are least loaded."""

    def compute_load(role: str) -> float:
        return needed_cores[role] / (1 if role == "ledger" else coordinator_count) / (role_cores[role] - 1)

    while sum(role_cores.values()) > max(core_count, len(role_cores)):
        role_cores[min((role for role in role_cores if role_cores[role] > 1), key=compute_load)] -= 1


def _split_hosts(
    hosts: Sequence[Host], coordinator_count: int, core_count: int, worker_host_count: int
) -> tuple[list[list[Host]], list[Host]]:
    """Return each coordinator's hosts, with up to `core_count` cores, and the remaining hosts."""
    groups = [[host for host in hosts if host.coordinator == index] for index in range(coordinator_count)]
    free_hosts = sorted((host for host in hosts if host.coordinator is None), key=lambda host: -host.core_count)
    if any(groups):
        return groups, free_hosts
    while not groups[0] or (
        min(map(_count_cores, groups)) < core_count and len(free_hosts) - coordinator_count >= worker_host_count
    ):
        for group in groups:
            group.append(free_hosts.pop(0))
    return groups, free_hosts


def _count_cores(hosts: Sequence[Host]) -> int:
    return sum(host.core_count for host in hosts)


def _assign_hosts(
    layout: Layout, coordinator_hosts: list[list[Host]], worker_hosts: list[Host], needed_cores: Mapping[str, float]
) -> dict[str, str]:
    """Put each node, largest first, on the least loaded host that may take it. A relay counts as a whole core."""
    node_cores = estimate_node_cores(layout, needed_cores)
    node_cores |= {name: max(1, node_cores[name]) for name in layout.list_relays()}
    names_by_coordinator = collections.defaultdict(list)
    for name in sorted(node_cores, key=lambda name: -node_cores[name]):
        names_by_coordinator[get_coordinator(name)].append(name)
    assignment: dict[str, str] = {}
    loads: dict[str, float] = collections.defaultdict(float)
    for coordinator, hosts in (*enumerate(coordinator_hosts), (None, worker_hosts)):
        heap = sorted((loads[host.name], index, host) for index, host in enumerate(hosts))
        for name in names_by_coordinator[coordinator]:
            _, index, host = heap[0]
            assignment[name] = host.name
            loads[host.name] += node_cores[name] / host.core_count
            heapq.heapreplace(heap, (loads[host.name], index, host))
    return {name: assignment[name] for name in list_node_names(layout)}


def _assign_ports(assignment: dict[str, str], base_port: int) -> dict[str, Address]:
    """Number each host's ports from `base_port`. Gateways come first, so a host's first HTTP port is `base_port`."""
    next_ports = dict.fromkeys(assignment.values(), base_port)
    addresses = {}
    for name, host in assignment.items():
        port = next_ports[host]
        addresses[name] = Address(host, port + 1, port) if get_role(name) == "gateway" else Address(host, port)
        next_ports[host] = addresses[name].port + 1
    last_port = max(next_ports.values()) - 1
    if base_port < 1024 or last_port > MAX_PORT:
        raise InvalidInputError(f"the plan needs ports {base_port} to {last_port}; they must be in 1024..{MAX_PORT}")
    return addresses
