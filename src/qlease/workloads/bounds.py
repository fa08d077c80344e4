"""Bounds on goodput and turnaround from a workload's files alone, whatever the placement and the admission."""

import functools
import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
import rustworkx
from scipy import sparse
from scipy.sparse import csgraph

from qlease.model.errors import InvalidInputError
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.workloads.link_flow import RELATIVE_GAP, compute_flow_time_s
from qlease.workloads.profiles import compute_mean_delays_s
from qlease.workloads.workload import ProgramProfile

DEFAULT_CONCURRENCY = 200

_MAX_EXACT_CUT_PART_COUNT = 12
_FLOW_RESOLUTION = 1_000_000


class Bound(msgspec.Struct, frozen=True):
    """`terms` gives each limit in remote operations per second. `goodput` is the least, and `binding_term` its name.

    `capacity` is the least term apart from the arrivals. `pair_count` is the fewest pairs that the workload needs.
    """

    goodput: float
    binding_term: str
    capacity: float
    terms: dict[str, float]
    concurrency: int
    remote_operation_count: int
    pair_count: float


class TestbedCapacity:
    """What a testbed's declared parameters allow. Rates are usable pairs per second."""

    __test__ = False

    def __init__(self, testbed: Testbed) -> None:
        self.testbed = testbed
        processor_count = len(testbed.processors)
        self.link_ends = np.array([link.ends for link in testbed.links], dtype=np.int64).reshape(-1, 2)
        self.link_rates = np.array([SECOND / link.mean_generation_ns for link in testbed.links])
        self.processor_rates = np.bincount(self.link_ends.ravel(), np.repeat(self.link_rates, 2), processor_count)
        one_way = sparse.csr_array((self.link_rates, tuple(self.link_ends.T)), (processor_count, processor_count))
        self._rates = (one_way + one_way.T).tocsr()
        self.hop_counts = csgraph.shortest_path(self._rates, unweighted=True)
        graph: rustworkx.PyGraph[None, None] = rustworkx.PyGraph()
        graph.extend_from_edge_list([link.ends for link in testbed.links])
        self._is_bipartite = rustworkx.is_bipartite(graph)
        self._max_degree = max(map(len, testbed.neighbors))
        self._get_flow_rate = functools.cache(self._compute_flow_rate)
        self.generation_s, self.correction_s = compute_mean_delays_s(testbed.spec)

    def compute_critical_path_s(self, profile: ProgramProfile) -> float:
        """A Clifford circuit waits for each pair on its longest chain, and only for the last corrections."""
        if profile.critical_path_s is not None:
            return profile.critical_path_s
        return profile.remote_depth * self.generation_s + self.correction_s * bool(profile.remote_depth)

    def compute_ideal_turnaround_s(self, profile: ProgramProfile) -> float:
        """Return max(critical path, the program's own link bound, 1 s), against which turnaround is measured."""
        return max(self.compute_min_running_s(profile), 1.0)

    def compute_min_running_s(self, profile: ProgramProfile) -> float:
        return max(self.compute_critical_path_s(profile), self.compute_own_link_time_s(profile))

    def compute_own_link_time_s(self, profile: ProgramProfile) -> float:
        """Return a lower bound on the generation time of a program that has the testbed to itself."""
        if not profile.edges:
            return 0.0
        part_loads = _sum_part_loads(profile.edges)
        if not profile.is_pinned:
            return max(part_loads.values()) / float(self.processor_rates.max())
        return max(
            *(count / self._get_flow_rate(first, second) for first, second, count in profile.edges),
            *(load / float(self.processor_rates[processor]) for processor, load in part_loads.items()),
        )

    def count_minimum_pairs(self, profile: ProgramProfile) -> float:
        """Return a lower bound on the pairs that a program consumes under any placement.

        An unpinned edge takes one hop, unless no placement can make all edges adjacent. In a bipartite testbed the
        one-hop edges form a cut of the part graph, and no part has more of them than the highest degree.
        """
        if profile.is_pinned:
            return float(sum(count * self.hop_counts[first, second] for first, second, count in profile.edges))
        incident_counts = defaultdict(list)
        for first, second, count in profile.edges:
            incident_counts[first].append(count)
            incident_counts[second].append(count)
        excesses = [sum(sorted(counts)[: -self._max_degree]) for counts in incident_counts.values()]
        two_hop_count = max([*excesses, sum(excesses) / 2])
        if self._is_bipartite and len(incident_counts) <= _MAX_EXACT_CUT_PART_COUNT:
            two_hop_count = max(two_hop_count, _count_uncut_operations(profile.edges))
        return profile.remote_operation_count + two_hop_count

    def compute_flow_times_s(
        self, demands: Mapping[tuple[int, int], int], free_pair_count: float
    ) -> tuple[float, float]:
        """Return the least time that the links allow, and the least that links and slots allow together."""
        link_times_s = sparse.diags_array(1 / self.link_rates, format="csr")
        slot_times_s = self._build_slot_times_s()
        # Only a processor whose links can need more slots than it has adds a constraint.
        scarce = np.flatnonzero(slot_times_s @ self.link_rates > 1)
        systems = [link_times_s]
        if len(scarce):
            systems.append(sparse.vstack((link_times_s, slot_times_s[scarce]), format="csr"))
        count = len(self.testbed.processors)
        times_s = [compute_flow_time_s(count, self.link_ends, system, demands, free_pair_count) for system in systems]
        return times_s[0], times_s[-1]

    def _build_slot_times_s(self) -> sparse.csr_array:
        """Return, by processor and link, the time for which one pair holds a slot, divided by the number of slots."""
        specs = self.testbed.processors
        ends, links = self.link_ends.ravel(), np.arange(len(self.link_rates)).repeat(2)
        measurement_s = np.array([spec.gate_duration_ns + spec.measurement_duration_ns for spec in specs]) / SECOND
        slot_counts = np.array([spec.communication_qubits for spec in specs])
        times_s = (1 / self.link_rates[links] + measurement_s[ends]) / slot_counts[ends]
        return sparse.csr_array((times_s, (ends, links)), (len(specs), len(self.link_rates)))

    def _compute_flow_rate(self, source: int, destination: int) -> float:
        unit = float(self.link_rates.max()) / _FLOW_RESOLUTION
        capacities = (self._rates / unit).ceil().astype(np.int32)
        return float(csgraph.maximum_flow(capacities, source, destination).flow_value) * unit


def _sum_part_loads(edges: Sequence[tuple[int, int, int]]) -> Counter[int]:
    loads: Counter[int] = Counter()
    for first, second, count in edges:
        loads[first] += count
        loads[second] += count
    return loads


def _count_uncut_operations(edges: Sequence[tuple[int, int, int]]) -> int:
    """Return the weight of the edges outside a maximum cut, by trying every cut."""
    if not edges:
        return 0
    table = np.array(edges)
    parts, indices = np.unique(table[:, :2].ravel(), return_inverse=True)
    sides = np.arange(1 << (len(parts) - 1))[:, None] >> indices & 1
    return int(((sides[:, ::2] == sides[:, 1::2]) @ table[:, 2]).min())


def compute_bound(
    profiles: Sequence[ProgramProfile],
    capacity: TestbedCapacity,
    concurrency: int = DEFAULT_CONCURRENCY,
    arrival_span_s: float = 0.0,
    is_batch: bool = False,
    is_sample: bool = False,
) -> Bound:
    """Return the bound on the goodput of this mix of programs, with at most `concurrency` of them running at once.

    An `arrival_span_s` of 0 omits the arrivals. With `is_batch` the bound applies to the time until the last program
    ends, which is at least the longest critical path. If `profiles` `is_sample` of a longer stream, whose pinned
    programs use other processors, then only the hop counts of its pinned routes matter.
    """
    remote_count = sum(profile.remote_operation_count for profile in profiles)
    if not remote_count:
        raise InvalidInputError("the workload has no remote operation, so its goodput is undefined")
    demands: Counter[tuple[int, int]] = Counter()
    for first, second, count in (edge for profile in profiles if profile.is_pinned for edge in profile.edges):
        if math.isinf(capacity.hop_counts[first, second]):
            raise InvalidInputError(f"a job is pinned to processors {first} and {second}, which no route joins")
        demands[first, second] += count
    if not capacity.testbed.links:
        raise InvalidInputError("the workload has remote operations, but its testbed has no link")
    pair_counts = [capacity.count_minimum_pairs(profile) for profile in profiles]
    free_pair_count = sum(count for count, profile in zip(pair_counts, profiles, strict=True) if not profile.is_pinned)
    if is_sample:
        demands, free_pair_count = Counter(), sum(pair_counts)
    paths_s = [capacity.compute_critical_path_s(profile) for profile in profiles]
    link_time_s, joint_time_s = capacity.compute_flow_times_s(demands, free_pair_count)
    slot_time_s = _compute_slot_time_s(capacity.testbed, sum(pair_counts), demands)
    times_s = {
        "links": link_time_s,
        "memory_slots": max(slot_time_s, joint_time_s if joint_time_s > link_time_s * (1 + RELATIVE_GAP) else 0.0),
        "critical_paths": max(sum(paths_s) / concurrency, max(paths_s) if is_batch else 0.0),
    }
    capacity_rate = remote_count / max(times_s.values())
    if arrival_span_s > 0:
        times_s["arrivals"] = arrival_span_s
    terms = {name: remote_count / time_s for name, time_s in times_s.items()}
    binding_term = min(terms, key=terms.__getitem__)
    return Bound(terms[binding_term], binding_term, capacity_rate, terms, concurrency, remote_count, sum(pair_counts))


def _compute_slot_time_s(testbed: Testbed, pair_count: float, demands: Counter[tuple[int, int]]) -> float:
    """Return the least time that the slots allow. A pair holds one at each end from generation until measurement."""
    holding_ns = min(link.mean_generation_ns for link in testbed.links)
    holding_ns += min(spec.gate_duration_ns + spec.measurement_duration_ns for spec in testbed.processors)
    slot_counts = [spec.communication_qubits for spec in testbed.processors]
    end_loads = _sum_part_loads([(first, second, count) for (first, second), count in demands.items()])
    loads = [2 * pair_count / sum(slot_counts), *(load / slot_counts[index] for index, load in end_loads.items())]
    return max(loads) * holding_ns / SECOND
