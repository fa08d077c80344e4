"""What a placed program needs from each resource."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from operator import itemgetter

import numpy as np

from qlease.model.program import Demand
from qlease.model.time_units import SECOND
from qlease.scheduler.performance.network import FloatArray, IntArray, Network
from qlease.scheduler.performance.route_model import Route

# Operations choose among an edge's routes by their bookings, so the busiest gets more than its planned share.
_ROUTE_IMBALANCE_FACTOR = 1.1


@dataclass(frozen=True, eq=False)
class Footprint:
    """The needs of one whole program with `demand`.

    It occupies `resources[i]` for `work_s[i]`, and links for `link_work_s` in all. `chain_s` is the duration of its
    longest dependency chain, and `duration_s` the least that it takes alone on the testbed.
    `max_chain_s` is `chain_s` if that chain has the slowest remote operations. `max_step_s` bounds the expected time
    between two results on an idle testbed, and `max_pair_s` the expected time for which one operation waits for its
    pairs. Work on `resources[i]` delays the program by `delay_factors[i]` times its duration.

    A remote operation takes `visits[i]` pairs of `resources[i]` on average. One on the chain takes `step_s` on an idle
    testbed, and the program has `parallelism` remote operations for each of those. Its processors and routes are in
    `regions`.
    """

    demand: Demand
    processors: IntArray
    qubit_counts: IntArray
    resources: IntArray
    work_s: FloatArray
    link_work_s: float
    chain_s: float
    duration_s: float
    mean_hop_count: float
    has_alternative_routes: bool
    max_chain_s: float
    delay_factors: FloatArray
    makes_bookings: bool
    pair_count: float
    max_step_s: float
    max_pair_s: float
    visits: FloatArray
    step_s: float
    parallelism: float
    regions: tuple[int, ...]
    is_approximate: bool = False

    @property
    def spans_regions(self) -> bool:
        return len(self.regions) > 1

    @property
    def is_ordered_by_deadline(self) -> bool:
        """Whether a link serves its requests and others by deadline. Bookings and the backbone's periods go first."""
        return not (self.makes_bookings or self.spans_regions)

    @property
    def utilization(self) -> FloatArray:
        """The share of each of `resources` that the program uses while nothing slows it."""
        return self.work_s / self.duration_s

    @property
    def queue_share(self) -> float:
        """The share of its work that a deadline's request must overtake: one step, or all if it goes first."""
        return self.step_s / max(self.chain_s, 1e-9) if self.is_ordered_by_deadline else 1.0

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
        self._model = network.model if demand.deadline_s is None else network.model.guaranteed
        self._swapping = network.model.choose_swapping(demand)
        self._passed_processors = set(processors)
        self._works_s: defaultdict[int, float] = defaultdict(float)
        # By route, the time of one operation and the number of those.
        self._pair_times_s: list[tuple[float, float]] = []
        self._correction_times_s: list[tuple[float, float]] = []
        self._backlogs_s: defaultdict[int, float] = defaultdict(float)
        self._link_work_s = self._hop_count = self._pair_count = self._max_latency_s = 0.0
        self._operation_count = 0
        self._has_alternative_routes = self._makes_bookings = False

    def add_edge(self, routes: tuple[Route, ...], operation_count: int) -> None:
        model, works_s, first_processor = self._model, self._works_s, self._network.link_count
        self._operation_count += operation_count
        self._has_alternative_routes |= len(set(routes)) > 1
        for route, repeat_count in Counter(routes).items() if len(routes) > 1 else [(routes[0], 1)]:
            profile = model.get_profile(route, self._swapping)
            share = operation_count * repeat_count / len(routes)
            self._passed_processors.update(route)
            resources = [*profile.links, *(first_processor + processor for processor in route)]
            for resource, work_s, factor in zip(resources, profile.work_s, profile.backlog_factors, strict=True):
                works_s[resource] += share * work_s
                self._backlogs_s[resource] += share * work_s * factor
            self._makes_bookings |= profile.is_booked
            self._link_work_s += share * profile.link_work_s
            self._pair_times_s.append((profile.pair_s, share))
            self._correction_times_s.append((profile.correction_s, share))
            self._max_latency_s = max(self._max_latency_s, profile.pair_s + profile.correction_s)
            self._hop_count += share * len(profile.links)
            self._pair_count += share * len(profile.links) * profile.attempt_count * 2**profile.round_count

    def build_footprint(self) -> Footprint:
        network, demand, works_s = self._network, self._demand, self._works_s
        used = sorted(resource for resource, work_s in works_s.items() if work_s)
        resources, work_s = np.array(used, np.intp), np.array([works_s[resource] for resource in used])
        imbalance = _ROUTE_IMBALANCE_FACTOR if self._has_alternative_routes else 1
        divisor = max(self._operation_count, 1)
        local_s = _estimate_local_path_s(network, demand, self._processors)
        get_delay_s, processors = network.one_way_delay_s.item, self._processors
        signals_s = [(get_delay_s(processors[a]) + get_delay_s(processors[b]), n) for a, b, n in demand.signal_edges]
        # The trips through a coordinator are those of corrections and of measured bits.
        trip_times_s = [*self._correction_times_s, *signals_s]
        pairs_s, max_pairs_s = _sum_chain_s(self._pair_times_s, demand.remote_depth)
        trips_s, max_trips_s = _sum_chain_s(trip_times_s, demand.correction_wait_count)
        chain_s = local_s + pairs_s + trips_s
        # The critical path is the longest at nominal times. Another may have more steps that exceed those times.
        hidden_s = _sum_excess_s(
            self._pair_times_s, network.nominal_pair_s, demand.remote_depth, demand.max_remote_depth or 0
        )
        hidden_s += _sum_excess_s(
            trip_times_s, network.nominal_correction_s, demand.correction_depth or 0, demand.max_correction_depth or 0
        )
        return Footprint(
            demand=demand,
            processors=np.array(self._processors, dtype=np.intp),
            qubit_counts=np.array(demand.qubit_counts, dtype=np.intp),
            resources=resources,
            work_s=work_s,
            link_work_s=self._link_work_s,
            chain_s=chain_s,
            duration_s=max(chain_s, *works_s.values(), 1e-6),
            mean_hop_count=self._hop_count / divisor,
            has_alternative_routes=self._has_alternative_routes,
            max_chain_s=local_s + max_pairs_s + max_trips_s + hidden_s,
            delay_factors=np.array([self._backlogs_s[item] / works_s[item] * imbalance for item in used]),
            makes_bookings=self._makes_bookings,
            pair_count=self._pair_count,
            max_step_s=max([self._max_latency_s, *(time_s for time_s, _ in signals_s)]) + local_s,
            max_pair_s=max(self._pair_times_s, default=(0.0,))[0],
            visits=work_s / network.service_s[resources] / divisor,
            step_s=chain_s / max(demand.remote_depth, 1),
            parallelism=demand.parallelism,
            regions=tuple(sorted({network.model.processor_regions[index] for index in self._passed_processors})),
        )


def _sum_chain_s(steps: list[tuple[float, float]], step_count: float) -> tuple[float, float]:
    """Return the mean and the greatest time of `step_count` of `steps`, each of which is a time and a count."""
    total_s = total_count = max_s = time_s = 0.0
    for time_s, count in sorted(steps, reverse=True):
        max_s += time_s * max(min(count, step_count - total_count), 0)
        total_s, total_count = total_s + time_s * count, total_count + count
    mean_s = step_count * total_s / max(total_count, 1)
    return mean_s, max(max_s, mean_s)


def _sum_excess_s(steps: list[tuple[float, float]], nominal_s: float, step_count: float, max_count: float) -> float:
    """Return the most by which the `steps` of a chain beyond `step_count`, up to `max_count`, exceed `nominal_s`."""
    if max_count <= step_count:
        return 0.0
    added_s = _sum_chain_s(steps, max_count)[1] - _sum_chain_s(steps, step_count)[1]
    return max(added_s - (max_count - step_count) * nominal_s, 0.0)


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
    link_s = max(map(itemgetter(2), demand.edges), default=0) * network.typical_generation_s
    return chain_s, max(chain_s, link_s, 1e-6)
