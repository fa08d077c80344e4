"""What a placed program needs from each resource."""

import operator
from collections import Counter, defaultdict
from dataclasses import dataclass

import numpy as np

from qlease.model.program import Demand
from qlease.model.time_units import SECOND
from qlease.scheduler.performance.network import FloatArray, IntArray, Network
from qlease.scheduler.performance.route_model import Route


@dataclass(frozen=True, slots=True, eq=False)
class Footprint:
    """The needs of one whole program.

    It occupies `resources[i]` for `work_s[i]`, and links for `link_work_s` in all. `chain_s` is the duration of its
    longest dependency chain, and `duration_s` the least that it takes alone on the testbed.
    `min_window_ns` is the least generation window of its routes. `max_step_s` bounds the expected time between two
    results on an idle testbed, and `max_pair_s` the expected time for which one operation waits for its pairs.

    A remote operation takes `visits[i]` pairs of `resources[i]` on average. One on the chain takes `step_s` on an idle
    testbed, and the program has `parallelism` remote operations for each of those.
    """

    processors: IntArray
    qubit_counts: IntArray
    resources: IntArray
    work_s: FloatArray
    link_work_s: float
    chain_s: float
    duration_s: float
    mean_hop_count: float
    has_alternative_routes: bool
    has_slot_claims: bool
    pair_count: float
    min_window_ns: int
    max_step_s: float
    max_pair_s: float
    visits: FloatArray
    step_s: float
    parallelism: float

    @property
    def utilization(self) -> FloatArray:
        """The share of each of `resources` that the program uses while nothing slows it."""
        return self.work_s / self.duration_s

    @property
    def queue_share(self) -> float:
        """The share of its work that a deadline's request must overtake: one step, or all if it makes bookings."""
        return 1.0 if self.mean_hop_count > 1 else self.step_s / max(self.chain_s, 1e-9)

    @property
    def queue_s(self) -> FloatArray:
        return self.work_s * self.queue_share

    def shares_resource(self, other: "Footprint") -> bool:
        return not set(self.resources.tolist()).isdisjoint(other.resources.tolist())


class FootprintBuilder:
    """Accumulates a `Footprint` one edge at a time, so that a caller can yield between edges."""

    def __init__(self, network: Network, demand: Demand, processors: tuple[int, ...]) -> None:
        self._network = network
        self._demand = demand
        self._processors = processors
        self._link_pair_counts: defaultdict[int, float] = defaultdict(float)
        self._half_waits_s: defaultdict[int, float] = defaultdict(float)
        self._pair_s = self._correction_s = self._hop_count = self._pair_count = 0.0
        self._operation_count = 0
        self._has_alternative_routes = self._has_slot_claims = False
        self._max_latency_s = self._max_pair_s = 0.0
        self._min_window_ns = network.testbed.lifetime_ns

    def add_edge(self, routes: tuple[Route, ...], operation_count: int) -> None:
        model = self._network.model
        self._operation_count += operation_count
        self._has_alternative_routes |= len(set(routes)) > 1
        for route, repeat_count in Counter(routes).items() if len(routes) > 1 else [(routes[0], 1)]:
            profile = model.get_profile(route)
            share = operation_count * repeat_count / len(routes)
            hop_count = len(profile.links)
            # A multi-hop attempt books a whole calendar interval on each of its links.
            booked_count = share * profile.attempt_count * (model.settings.booked_work_factor if hop_count > 1 else 1)
            for link in profile.links:
                self._link_pair_counts[link] += booked_count
            if hop_count > 1:
                self._has_slot_claims |= model.needs_slot_claim(route)
                for processor, wait_s in zip(route, profile.half_waits_s, strict=True):
                    self._half_waits_s[processor] += share * wait_s
            self._pair_s += share * profile.pair_s
            self._correction_s += share * profile.correction_s
            self._max_latency_s = max(self._max_latency_s, profile.pair_s + profile.correction_s)
            self._max_pair_s = max(self._max_pair_s, profile.pair_s)
            self._hop_count += share * hop_count
            self._pair_count += share * hop_count * profile.attempt_count
            self._min_window_ns = min(self._min_window_ns, profile.window_ns)

    def build_footprint(self) -> Footprint:
        network, demand = self._network, self._demand
        works_s = {link: count * network.generation_s.item(link) for link, count in self._link_pair_counts.items()}
        link_work_s, first_processor = sum(works_s.values(), 0.0), network.link_count
        for processor, wait_s in self._half_waits_s.items():
            works_s[first_processor + processor] = wait_s / network.slot_counts.item(processor)
        for link, count in self._link_pair_counts.items():
            for end in (0, 1):
                resource = first_processor + network.link_ends.item(link, end)
                works_s[resource] = works_s.get(resource, 0.0) + count * network.slot_work_s.item(link, end)
        used = sorted(resource for resource, work_s in works_s.items() if work_s)
        resources, work_s = np.array(used, np.intp), np.array([works_s[resource] for resource in used])
        divisor = max(self._operation_count, 1)
        local_s = _estimate_local_path_s(network, demand, self._processors)
        signal_counts = [count for _, _, count in demand.signal_edges]
        get_delay_s, processors = network.one_way_delay_s.item, self._processors
        signal_times_s = [get_delay_s(processors[a]) + get_delay_s(processors[b]) for a, b, _ in demand.signal_edges]
        # The mean trip through a coordinator, of corrections and of measured bits.
        trip_s = self._correction_s + sum(map(operator.mul, signal_counts, signal_times_s))
        trip_s /= max(self._operation_count + sum(signal_counts), 1)
        chain_s = local_s + demand.remote_depth * self._pair_s / divisor + demand.correction_wait_count * trip_s
        return Footprint(
            processors=np.array(self._processors, dtype=np.intp),
            qubit_counts=np.array(demand.qubit_counts, dtype=np.intp),
            resources=resources,
            work_s=work_s,
            link_work_s=link_work_s,
            chain_s=chain_s,
            duration_s=max(chain_s, *works_s.values(), 1e-6),
            mean_hop_count=self._hop_count / divisor,
            has_alternative_routes=self._has_alternative_routes,
            has_slot_claims=self._has_slot_claims,
            pair_count=self._pair_count,
            min_window_ns=self._min_window_ns,
            max_step_s=max([self._max_latency_s, *signal_times_s]) + local_s,
            max_pair_s=self._max_pair_s,
            visits=work_s / network.service_s[resources] / divisor,
            step_s=chain_s / max(demand.remote_depth, 1),
            parallelism=demand.parallelism,
        )


def _estimate_local_path_s(network: Network, demand: Demand, processors: tuple[int, ...]) -> float:
    """Return the local operations' share of the longest chain, at the durations of `processors`.

    Slow processors lengthen the compiler's critical path, or make a chain within one part the longest.
    """
    default_s = demand.local_path_ns / SECOND
    if not demand.part_depths:
        return default_s
    excess_s = network.excess_durations_s[list(processors)]
    path_excess_s = float(excess_s.max(axis=0) @ (demand.gate_depth, demand.measurement_depth))
    part_excess_s = (excess_s.clip(min=0) * demand.part_depths).sum(axis=1)
    if not part_excess_s.any():
        return max(default_s + min(path_excess_s, 0.0), 0.0)
    return default_s + max(float(part_excess_s.max()), min(float(part_excess_s.sum()), path_excess_s))


def estimate_nominal_times(network: Network, demand: Demand) -> tuple[float, float]:
    """Return the chain time and the duration of `demand` if each edge had a typical link to itself."""
    chain_s = demand.local_path_ns / SECOND + demand.remote_depth * network.nominal_pair_s
    chain_s += demand.correction_wait_count * network.nominal_correction_s
    link_s = max((count for _, _, count in demand.edges), default=0) * network.typical_generation_s
    return chain_s, max(chain_s, link_s, 1e-6)
