"""Chooses a deployment's sizes and assigns its nodes to hosts.

It sizes every role for a falling series of goodputs, from well above the target, and keeps the first layout that fits
the hosts by `cost_model`. A host serves at most one coordinator, so two replicas of a group never share a host.
"""

import collections
import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from qlease.cluster.config import Address, ClusterConfig, list_node_names
from qlease.cluster.deployment import cost_model
from qlease.cluster.deployment.cost_model import Cost, compute_max_goodput, estimate_node_costs, find_host_limit
from qlease.cluster.deployment.inventory import Host
from qlease.cluster.options import (
    COORDINATOR_COUNTS,
    PER_DEVICE,
    ClusterOptions,
    assign_workers,
    build_default_settings,
)
from qlease.model.errors import InvalidInputError
from qlease.model.testbed import TestbedSpec
from qlease.protocol.layout import Layout, get_coordinator, get_role
from qlease.protocol.versions import MAX_PROTOCOL_VERSION

DEFAULT_BASE_PORT: Final = 7400
MAX_PORT: Final = 16383
MAX_POOL_SIZE: Final = 4
# Hosts permitting, every role is sized for this many times the target: for slow hosts, long routes and failures.
MAX_HEADROOM: Final = 2.5
SIZING_STEP: Final = 0.9
SIZING_STEP_COUNT: Final = 50
# The busiest worker's load, relative to the mean.
WORKER_IMBALANCE: Final = 1.1
# A relay adds latency when it is busy, and takes over the workers of a lost coordinator's relay.
RELAY_UTILIZATION: Final = 0.4
# How much the worst loss of one coordinator counts, against the state with all of them.
FAILOVER_WEIGHT: Final = 0.5
WORKERS_PER_SPARE: Final = 12
# The failure of an executor rolls back the programs on this many processors.
MAX_EXECUTOR_PROCESSOR_COUNT: Final = 24


class _Candidate(NamedTuple):
    """A layout that is sized for `demand`. `groups` has each coordinator's hosts.

    `goodput` is a weighted mean of that with all coordinators and that after the loss of one.
    """

    goodput: float
    demand: float
    layout: Layout
    groups: list[list[Host]]


def compute_default_goodput(spec: TestbedSpec) -> float:
    return cost_model.PEAK_LINK_UTILIZATION * cost_model.compute_link_rate(spec)


def plan_deployment(
    hosts: Sequence[Host], options: ClusterOptions, target_goodput: float, base_port: int = DEFAULT_BASE_PORT
) -> ClusterConfig:
    """Return the configuration of a deployment, without credentials. Sizes in `options` override the planner's."""
    spec, core_counts = options.testbed or TestbedSpec(), {host.name: host.core_count for host in hosts}
    _, demand, layout, groups = _choose_candidate(hosts, options, spec, max(target_goodput, 1))
    spare_count = options.resolve_spare_count(_count_spares(_assign_hosts(layout, hosts, groups, demand), core_counts))
    layout = msgspec.structs.replace(layout, spare_count=spare_count, protocol_version=MAX_PROTOCOL_VERSION)
    assignment = _assign_hosts(layout, hosts, groups, demand)
    pool_size = min(MAX_POOL_SIZE, *(host.core_count for group in groups for host in group))
    goodput = find_host_limit(layout, assignment, core_counts).goodput
    return ClusterConfig(
        is_local=False,
        use_tls=options.use_tls is not False,
        admin_token_hash=b"",
        # With two compilers, one user cannot occupy a whole gateway.
        compiler_process_count=options.compiler_process_count or max(2, pool_size),
        sampler_process_count=math.ceil((options.sampler_process_count or pool_size) / layout.sampler_count),
        layout=layout,
        addresses=_assign_ports({name: assignment[name] for name in list_node_names(layout)}, base_port),
        initial_running_limit=cost_model.estimate_program_limit(spec, goodput),
    )


def _choose_candidate(hosts: Sequence[Host], options: ClusterOptions, spec: TestbedSpec, target: float) -> _Candidate:
    best = None
    for candidate in _iterate_candidates(hosts, options, spec, target):
        # No later candidate is sized for more than this one.
        if best is not None and best.goodput >= candidate.demand:
            break
        if best is None or candidate.goodput > best.goodput:
            best = candidate
    assert best is not None
    return best


def _iterate_candidates(
    hosts: Sequence[Host], options: ClusterOptions, spec: TestbedSpec, target: float
) -> Iterator[_Candidate]:
    coordinator_count = _choose_coordinator_count(hosts, options)
    core_counts = {host.name: host.core_count for host in hosts}
    settings = options.resolve_settings(build_default_settings(spec))
    for step in range(SIZING_STEP_COUNT):
        demand = MAX_HEADROOM * target * SIZING_STEP**step
        layout = _size_roles(spec, options, coordinator_count, demand, min(core_counts.values()))
        layout = msgspec.structs.replace(layout, settings=settings)
        for groups in _iterate_host_groups(hosts, layout, options, demand):
            assignment = _assign_hosts(layout, hosts, groups, demand)
            goodput = min(find_host_limit(layout, assignment, core_counts).goodput, demand)
            failover_goodput = min(cost_model.estimate_failover_goodput(layout, assignment, core_counts), demand)
            yield _Candidate(goodput + FAILOVER_WEIGHT * (failover_goodput - goodput), demand, layout, groups)


def _size_roles(
    spec: TestbedSpec, options: ClusterOptions, coordinator_count: int, demand: float, core_count: int
) -> Layout:
    """Return a layout whose every node sustains `demand`."""

    def count_nodes(cost: Cost, cores: float = 1) -> int:
        return math.ceil(demand / compute_max_goodput([cost], cores))

    if options.worker_count == PER_DEVICE:
        processor_workers, link_workers = assign_workers(spec, PER_DEVICE)
    else:
        needed_count = count_nodes(cost_model.EXECUTOR_COST.scale_share(WORKER_IMBALANCE))
        needed_count = max(needed_count, math.ceil(spec.processor_count / MAX_EXECUTOR_PROCESSOR_COUNT))
        processor_workers, link_workers = assign_workers(spec, options.worker_count or 1 + needed_count)
    sender_count = len(set(processor_workers))
    relay_cost = cost_model.RELAY_COST
    relay_cost = relay_cost._replace(max_frame_cores=relay_cost.max_frame_cores * sender_count)
    pool_cores = min(core_count, MAX_POOL_SIZE) * coordinator_count
    return Layout(
        spec,
        processor_workers,
        link_workers,
        coordinator_count,
        shard_count=options.shard_count or count_nodes(cost_model.LEADER_COST),
        gateway_count=options.gateway_count or count_nodes(cost_model.GATEWAY_COST, pool_cores),
        relay_count=options.relay_count
        or math.ceil(relay_cost.compute_cores(demand) / RELAY_UTILIZATION / coordinator_count),
        sampler_count=count_nodes(cost_model.SAMPLER_COST, pool_cores),
    )


def _iterate_host_groups(
    hosts: Sequence[Host], layout: Layout, options: ClusterOptions, demand: float
) -> Iterator[list[list[Host]]]:
    """Yield each coordinator's hosts: first with a core left for every worker and spare, then in proportion to load."""
    count = layout.coordinator_count
    if any(host.coordinator is not None for host in hosts):
        yield [[host for host in hosts if host.coordinator == index] for index in range(count)]
        return
    ordered = sorted(hosts, key=lambda host: -host.core_count)
    mean_core_count = sum(host.core_count for host in hosts) / len(hosts)
    cores = {name: cost.compute_cores(demand) for name, cost in estimate_node_costs(layout).items()}
    coordinator_cores = [value for name, value in cores.items() if get_coordinator(name) is not None]
    max_size = min(math.ceil(len(coordinator_cores) / count / mean_core_count), len(hosts) // count)
    spare_count = options.resolve_spare_count(len(set(layout.processor_workers)) // WORKERS_PER_SPARE)
    sizes = (
        (len(hosts) - math.ceil((layout.worker_count + spare_count) / mean_core_count)) // count,
        round(len(hosts) * sum(coordinator_cores) / sum(cores.values()) / count),
    )
    is_exclusive = options.worker_count == PER_DEVICE and sizes[0] > 0
    for size in dict.fromkeys(max(min(size, max_size), 1) for size in sizes[: 1 if is_exclusive else 2]):
        yield [ordered[index : size * count : count] for index in range(count)]


def _count_idle_cores(assignment: Mapping[str, str], core_counts: Mapping[str, int]) -> int:
    node_counts = collections.Counter(assignment.values())
    return sum(max(core_count - node_counts[host], 0) for host, core_count in core_counts.items())


def _count_spares(assignment: Mapping[str, str], core_counts: Mapping[str, int]) -> int:
    """Return enough spares for the workers of any one host, or for a share of all, as far as cores are idle."""
    worker_counts = collections.Counter(host for name, host in assignment.items() if get_role(name) == "worker")
    idle_core_count = _count_idle_cores(assignment, core_counts)
    return min(max(*worker_counts.values(), math.ceil(worker_counts.total() / WORKERS_PER_SPARE)), idle_core_count)


def _assign_hosts(layout: Layout, hosts: Sequence[Host], groups: list[list[Host]], demand: float) -> dict[str, str]:
    """Put each node, heaviest first, on the host whose load is then the least. Workers and spares come last.

    Loads include the worst loss of one coordinator, so a leader's successor gets a host with room for leading.
    """
    cores = _tabulate_cores(layout, demand)
    names: dict[int | None, list[str]] = collections.defaultdict(list)
    for name in sorted(cores, key=lambda name: (get_role(name) == "spare", -_weigh_loads(cores[name]))):
        names[get_coordinator(name)].append(name)
    worker_hosts = [host for host in hosts if host.coordinator is None] or hosts
    assignment, host_loads = {}, {host.name: np.zeros(layout.coordinator_count + 1) for host in hosts}
    for coordinator, candidates in (*enumerate(groups), (None, worker_hosts)):
        loads = np.array([host_loads[host.name] for host in candidates])
        core_counts = np.array([[host.core_count] for host in candidates])
        for name in names[coordinator]:
            new_loads = loads + cores[name] / core_counts
            index = int(_weigh_loads(new_loads).argmin())
            assignment[name] = candidates[index].name
            loads[index] = host_loads[assignment[name]] = new_loads[index]
    return assignment


def _weigh_loads(loads: NDArray[np.float64]) -> Any:
    return (1 - FAILOVER_WEIGHT) * loads[..., -1] + FAILOVER_WEIGHT * loads.max(axis=-1)


def _tabulate_cores(layout: Layout, demand: float) -> dict[str, NDArray[np.float64]]:
    """Return each node's cores at `demand`: by the coordinator that is lost, and last with none lost."""
    count = layout.coordinator_count
    cores = {name: np.full(count + 1, cost.compute_cores(demand)) for name, cost in estimate_node_costs(layout).items()}
    for lost in range(count):
        for name, cost in cost_model.estimate_coordinator_costs(layout, lost).items():
            cores[name][lost] = cost.compute_cores(demand)
    return cores | dict.fromkeys(layout.list_spares(), cores["worker-0"])


def _choose_coordinator_count(hosts: Sequence[Host], options: ClusterOptions) -> int:
    declared = sorted({host.coordinator for host in hosts if host.coordinator is not None})
    count = options.coordinator_count or len(declared) or (5 if len(hosts) >= 5 else 3)
    if declared and (declared != list(range(count)) or count not in COORDINATOR_COUNTS):
        raise InvalidInputError(f"the inventory names coordinators {declared}; it must name 0 to 2, 0 to 4 or 0 to 6")
    if len(hosts) < count:
        raise InvalidInputError(f"{count} coordinators need at least {count} hosts; the inventory has {len(hosts)}")
    return count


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
