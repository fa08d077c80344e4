"""Chooses a deployment's sizes and assigns its nodes to hosts.

It sizes every role for a falling series of goodputs, from well above the target, and keeps the first layout that fits
the hosts by `cost_model`. A host serves at most one coordinator, so two replicas of a group never share a host.
"""

import collections
import functools
import math
import statistics
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from qlease.cluster.config import Address, ClusterConfig, list_node_names
from qlease.cluster.deployment import cost_model
from qlease.cluster.deployment.cost_model import ONE_HOP_TRAFFIC, HostLimit, RoleCost, Traffic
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
from qlease.protocol.layout import Layout, get_coordinator, get_role, get_worker_name
from qlease.protocol.versions import MAX_PROTOCOL_VERSION

DEFAULT_BASE_PORT: Final = 7400
MAX_PORT: Final = 16383
MAX_POOL_SIZE: Final = 4
# Hosts permitting, every role is sized for this many times the target: for slow hosts, long routes and failures.
MAX_HEADROOM: Final = 2
# A shard with less load commits more often, so more shards hardly relieve a leader, and they load every controller.
MAX_SHARD_HEADROOM: Final = 1.6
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
MAX_EXECUTOR_PROCESSOR_COUNT: Final = 25
# Each executor costs itself and the relays frames, so that limit yields on fewer cores than this for each.
MIN_CORES_PER_EXECUTOR: Final = 5
# Workers and spares share no host with a coordinator, if that leaves each coordinator this many cores.
MIN_COORDINATOR_CORE_COUNT: Final = 2


class _Candidate(NamedTuple):
    """A layout that is sized for `demand`. `groups` has each coordinator's hosts.

    `goodput` is a weighted mean of that with all coordinators and that after the loss of one.
    """

    goodput: float
    demand: float
    layout: Layout
    groups: list[list[Host]]


def plan_deployment(
    hosts: Sequence[Host],
    options: ClusterOptions,
    target_goodput: float,
    base_port: int = DEFAULT_BASE_PORT,
    traffic: Traffic = ONE_HOP_TRAFFIC,
) -> ClusterConfig:
    """Return the configuration of a deployment, without credentials. Sizes in `options` override the planner's."""
    planner = _Planner([host._replace(speed=1.0) for host in hosts], options, traffic)
    speed = statistics.median(host.speed for host in hosts)
    _, demand, layout, groups = planner.choose_candidate(max(target_goodput / speed, 1))
    spare_count = _count_spares(planner.assign_hosts(layout, groups, demand), planner.core_counts)
    spare_count = options.resolve_spare_count(spare_count)
    layout = msgspec.structs.replace(layout, spare_count=spare_count, protocol_version=MAX_PROTOCOL_VERSION)
    assignment = _match_speeds(
        planner.assign_hosts(layout, groups, demand), planner.tabulate_cores(layout, demand), hosts
    )
    pool_size = min(MAX_POOL_SIZE, *(host.core_count for group in groups for host in group))
    limit = min(cost_model.list_host_limits(layout, ONE_HOP_TRAFFIC, assignment, {host.name: host for host in hosts}))
    return ClusterConfig(
        is_local=False,
        use_tls=options.use_tls is not False,
        admin_token_hash=b"",
        # With two compilers, one user cannot occupy a whole gateway.
        compiler_process_count=options.compiler_process_count or max(2, pool_size),
        sampler_process_count=math.ceil((options.sampler_process_count or pool_size) / layout.sampler_count),
        layout=layout,
        addresses=_assign_ports({name: assignment[name] for name in list_node_names(layout)}, base_port),
        initial_running_limit=cost_model.estimate_program_limit(layout.testbed, limit.goodput),
    )


class _Planner:
    def __init__(self, hosts: Sequence[Host], options: ClusterOptions, traffic: Traffic) -> None:
        self.core_counts = {host.name: host.core_count for host in hosts}
        self._hosts, self._options, self._traffic = hosts, options, traffic
        self._spec = options.testbed or TestbedSpec()
        self._coordinator_count = _choose_coordinator_count(hosts, options)
        self._assign_workers = functools.cache(functools.partial(assign_workers, self._spec))

    def choose_candidate(self, target_goodput: float) -> _Candidate:
        best = None
        for step in range(SIZING_STEP_COUNT):
            demand = MAX_HEADROOM * target_goodput * SIZING_STEP**step
            if best is not None and best.goodput >= demand:
                break
            layout = self._size_roles(demand, min(demand, MAX_SHARD_HEADROOM * target_goodput))
            for groups in self._iterate_host_groups(layout, demand):
                goodput = self._estimate_goodput(layout, self.assign_hosts(layout, groups, demand), demand)
                if best is None or goodput > best.goodput:
                    best = _Candidate(goodput, demand, layout, groups)
        assert best is not None
        return best

    def assign_hosts(self, layout: Layout, groups: list[list[Host]], demand: float) -> dict[str, str]:
        """Put each node, heaviest first, on the host whose load is then the least. Workers and spares come last.

        Loads include the worst loss of one coordinator, so a leader's successor gets a host with capacity for leading.
        """
        cores = self.tabulate_cores(layout, demand)
        names: dict[int | None, list[str]] = collections.defaultdict(list)
        for name in sorted(cores, key=lambda name: (get_role(name) == "spare", -_weigh_loads(cores[name]))):
            names[get_coordinator(name)].append(name)
        worker_hosts = [host for host in self._hosts if host.coordinator is None] or self._hosts
        assignment, host_loads = {}, {host.name: np.zeros(layout.coordinator_count + 1) for host in self._hosts}
        for coordinator, candidates in (*enumerate(groups), (None, worker_hosts)):
            loads = np.array([host_loads[host.name] for host in candidates])
            core_counts = np.array([[host.core_count] for host in candidates])
            for name in names[coordinator]:
                new_loads = loads + cores[name] / core_counts
                index = int(_weigh_loads(new_loads).argmin())
                assignment[name] = candidates[index].name
                loads[index] = host_loads[assignment[name]] = new_loads[index]
        return assignment

    def _estimate_goodput(self, layout: Layout, assignment: Mapping[str, str], demand: float) -> float:
        """No size relieves a controller, scheduler or catalog replica on its own host, so their limits are left out."""
        controllers = map(get_worker_name, (layout.controller, *layout.regional_controllers))
        node_counts = collections.Counter(assignment.values())
        fixed_hosts = {
            assignment[name] for name in (*controllers, *layout.list_catalog_replicas(), *layout.list_schedulers())
        }
        fixed_hosts = {host for host in fixed_hosts if node_counts[host] == 1}

        def find_limit(limits: list[HostLimit]) -> float:
            return min([demand, *(goodput for goodput, host in limits if host not in fixed_hosts)])

        arguments = (layout, self._traffic, assignment, {host.name: host for host in self._hosts})
        goodput = find_limit(cost_model.list_host_limits(*arguments))
        return goodput + FAILOVER_WEIGHT * (find_limit(cost_model.list_failover_limits(*arguments)) - goodput)

    def _size_roles(self, demand: float, shard_demand: float) -> Layout:
        """Return a layout whose shards sustain `shard_demand`, and whose other nodes `demand`."""
        spec, options, count = self._spec, self._options, self._coordinator_count
        workers = self._assign_workers(options.worker_count or self._count_workers(demand))
        relay_cost = cost_model.RELAY_COST._replace(
            frame_cores=cost_model.RELAY_COST.frame_cores * len(set(workers[0]))
        )
        relay_cores = relay_cost.estimate_node_cost(self._traffic).compute_cores(demand)
        pool_size = min(MAX_POOL_SIZE, *self.core_counts.values())
        needs_regions = len(set(workers[1])) > 1 and self._count_nodes(cost_model.SCHEDULING_LEADER_COST, demand) > 1
        return Layout(
            spec,
            *workers,
            count,
            has_regional_schedulers=options.resolve_regional_schedulers(needs_regions),
            shard_count=options.shard_count or self._count_nodes(cost_model.LEADER_COST, shard_demand),
            gateway_count=options.gateway_count
            or self._count_nodes(cost_model.GATEWAY_COST, demand / count, pool_size),
            relay_count=options.relay_count or math.ceil(relay_cores / RELAY_UTILIZATION / count),
            sampler_count=self._count_nodes(cost_model.SAMPLER_COST, demand / count, pool_size),
            settings=options.resolve_settings(build_default_settings(spec)),
        )

    def _count_nodes(self, cost: RoleCost, demand: float, core_count: int = 1) -> int:
        return math.ceil(demand / cost_model.compute_max_goodput([cost.estimate_node_cost(self._traffic)], core_count))

    def _count_workers(self, demand: float) -> int:
        """Return the controllers that the testbed needs, and equally many executors for each region."""
        regional_count = len(set(self._assign_workers(PER_DEVICE)[1]) - {0})
        isolating_count = min(
            math.ceil(self._spec.processor_count / MAX_EXECUTOR_PROCESSOR_COUNT),
            sum(self.core_counts.values()) // MIN_CORES_PER_EXECUTOR,
        )
        executor_count = max(self._count_nodes(cost_model.EXECUTOR_COST, demand * WORKER_IMBALANCE), isolating_count)
        region_count = max(regional_count, 1)
        return 1 + regional_count + math.ceil(executor_count / region_count) * region_count

    def _iterate_host_groups(self, layout: Layout, demand: float) -> Iterator[list[list[Host]]]:
        """Yield each coordinator's hosts: with a core left for every worker and spare, then in proportion to load."""
        hosts, count = self._hosts, layout.coordinator_count
        if any(host.coordinator is not None for host in hosts):
            yield [[host for host in hosts if host.coordinator == index] for index in range(count)]
            return
        loads: dict[int | None, list[float]] = collections.defaultdict(list)
        for name, cores in self.tabulate_cores(layout, demand).items():
            loads[get_coordinator(name)].append(_weigh_loads(cores))
        coordinator_loads = [loads[index] for index in range(count)]
        spare_count = self._options.resolve_spare_count(math.ceil(layout.worker_count / WORKERS_PER_SPARE))
        mean_core_count = sum(self.core_counts.values()) / len(hosts)
        host_count = len(hosts) - math.ceil((layout.worker_count + spare_count) / mean_core_count)
        yield _divide_hosts(hosts, max(host_count, count), coordinator_loads)
        min_core_count = 1 if self._options.worker_count == PER_DEVICE else MIN_COORDINATOR_CORE_COUNT
        if host_count < count or host_count * mean_core_count < min_core_count * count:
            host_count = round(len(hosts) * (1 - sum(loads[None]) / sum(map(sum, loads.values()))))
            yield _divide_hosts(hosts, max(host_count, count), coordinator_loads)

    def tabulate_cores(self, layout: Layout, demand: float) -> dict[str, NDArray[np.float64]]:
        """Return each node's cores at `demand`: by the coordinator that is lost, and last with none lost.

        A relay's include the headroom of `RELAY_UTILIZATION`, so that it is among the last to share its host.
        """
        count, costs = layout.coordinator_count, cost_model.estimate_node_costs(layout, self._traffic)
        cores = {name: np.full(count + 1, cost.compute_cores(demand)) for name, cost in costs.items()}
        for lost in range(count):
            for name, cost in cost_model.estimate_coordinator_costs(layout, self._traffic, lost).items():
                cores[name][lost] = cost.compute_cores(demand)
        for name in cores:
            if get_role(name) == "relay":
                cores[name] *= cost_model.MAX_UTILIZATION / RELAY_UTILIZATION
        return cores | dict.fromkeys(layout.list_spares(), max(map(cores.__getitem__, layout.list_workers()), key=max))


def _divide_hosts(hosts: Sequence[Host], host_count: int, node_loads: list[list[float]]) -> list[list[Host]]:
    """Give each of the `host_count` largest hosts to the coordinator with the most load per core.

    `node_loads` has the cores of each coordinator's nodes. One that has a core for each node gets no further host.
    """
    groups: list[list[Host]] = [[] for _ in node_loads]
    core_counts, totals = [0] * len(groups), list(map(sum, node_loads))
    for host in sorted(hosts, key=lambda host: -host.core_count)[:host_count]:
        if indexes := [index for index, loads in enumerate(node_loads) if core_counts[index] < len(loads)]:
            index = min(indexes, key=lambda index: (core_counts[index] / totals[index], -totals[index]))
            groups[index].append(host)
            core_counts[index] += host.core_count
    return groups


def _match_speeds(
    assignment: Mapping[str, str], cores: Mapping[str, NDArray[np.float64]], hosts: Sequence[Host]
) -> dict[str, str]:
    """Exchange hosts that differ only in speed, so that the busiest are the fastest, and the slowest stay unused."""
    loads: dict[str, Any] = collections.defaultdict(lambda: np.zeros(1))
    for name, host_name in assignment.items():
        loads[host_name] = loads[host_name] + cores[name]
    equal_hosts: dict[Host, list[Host]] = collections.defaultdict(list)
    for host in hosts:
        equal_hosts[host._replace(name="", speed=1.0)].append(host)
    new_names = {}
    for members in equal_hosts.values():
        by_load = sorted(members, key=lambda host: -_weigh_loads(loads[host.name]))
        for old, new in zip(by_load, sorted(by_load, key=lambda host: -host.speed), strict=True):
            new_names[old.name] = new.name
    return {name: new_names[host_name] for name, host_name in assignment.items()}


def _count_idle_cores(assignment: Mapping[str, str], core_counts: Mapping[str, int]) -> int:
    node_counts = collections.Counter(assignment.values())
    return sum(max(core_count - node_counts[host], 0) for host, core_count in core_counts.items())


def _count_spares(assignment: Mapping[str, str], core_counts: Mapping[str, int]) -> int:
    """Return enough spares for the workers of any one host, or for a share of all, as far as cores are idle."""
    worker_counts = collections.Counter(host for name, host in assignment.items() if get_role(name) == "worker")
    idle_core_count = _count_idle_cores(assignment, core_counts)
    return min(max(*worker_counts.values(), math.ceil(worker_counts.total() / WORKERS_PER_SPARE)), idle_core_count)


def _weigh_loads(loads: NDArray[np.float64]) -> Any:
    return (1 - FAILOVER_WEIGHT) * loads[..., -1] + FAILOVER_WEIGHT * loads.max(axis=-1)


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
