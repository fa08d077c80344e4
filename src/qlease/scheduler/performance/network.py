"""The part of a testbed that is in service, as the arrays and adjacency lists that the policies read."""

import functools
from collections.abc import Sequence, Set

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from qlease.model.time_units import MICROSECOND, SECOND
from qlease.scheduler.performance.link_rate import compute_reuse_ns
from qlease.scheduler.performance.noise import PlacementNoise
from qlease.scheduler.performance.route_model import RouteModel

FloatArray = NDArray[np.float64]
IntArray = NDArray[np.intp]
BoolArray = NDArray[np.bool_]

UNREACHABLE = 1_000_000
_CACHED_SOURCE_COUNT = 1024


def compute_mean(values: FloatArray) -> float:
    """Return the mean of `values`, or 0 if there are none."""
    return float(values.sum()) / max(len(values), 1)


class Network:
    """An immutable view of a testbed without `excluded_processors` and `excluded_links`. Times are in seconds.

    A *resource* is a link or the communication qubits of one processor. Resource `i` is link `i` for
    `i < link_count`, and otherwise processor `i - link_count`.

    `neighbors[a]` maps each processor that a link in service joins to `a` to that link's index.
    """

    def __init__(
        self, model: RouteModel, excluded_processors: Set[int] = frozenset(), excluded_links: Set[int] = frozenset()
    ) -> None:
        testbed = model.testbed
        self.model = model
        self.testbed = testbed
        self.noise = PlacementNoise(testbed)
        self.processor_count = len(testbed.processors)
        self.link_count = len(testbed.links)
        self.resource_count = self.link_count + self.processor_count
        self.excluded_processors, self.excluded_links = frozenset(excluded_processors), frozenset(excluded_links)
        self.is_complete = not excluded_processors and not excluded_links

        self.is_processor_available = np.array([i not in excluded_processors for i in range(self.processor_count)])
        self.data_qubits: IntArray = np.array([spec.data_qubits for spec in testbed.processors], dtype=np.intp)
        self.one_way_delay_s: FloatArray = np.array([spec.one_way_delay_ns for spec in testbed.processors]) / SECOND
        self.measurement_ns: IntArray = np.array(
            [spec.gate_duration_ns + spec.measurement_duration_ns for spec in testbed.processors]
        )
        # By processor, what a gate and a measurement take beyond the testbed's default durations.
        defaults_ns = [
            testbed.scale(us * MICROSECOND)
            for us in (testbed.spec.gate_duration_us, testbed.spec.measurement_duration_us)
        ]
        durations_ns = np.array([(spec.gate_duration_ns, spec.measurement_duration_ns) for spec in testbed.processors])
        self.excess_durations_s: FloatArray = (durations_ns - defaults_ns) / SECOND
        self.can_swap = [spec.communication_qubits >= 2 for spec in testbed.processors]

        self.link_ends: IntArray = np.array([link.ends for link in testbed.links], dtype=np.intp).reshape(-1, 2)
        # Each link's column has its own resource, and those of its two ends.
        self.link_resources: IntArray = np.vstack([np.arange(self.link_count), self.link_count + self.link_ends.T])
        self.is_link_available: BoolArray = np.logical_and(*self.is_processor_available[self.link_ends.T])
        self.is_link_available[list(excluded_links)] = False
        self.generation_s: FloatArray = np.array([link.mean_generation_ns for link in testbed.links]) / SECOND
        self.link_delay_s: FloatArray = np.array([link.delay_ns for link in testbed.links]) / SECOND
        self.typical_generation_s = float(np.median(self.generation_s)) if testbed.links else 1.0
        self.typical_link_delay_s = float(np.median(self.link_delay_s)) if testbed.links else 0.0
        self.degrees: IntArray = np.bincount(self.link_ends.ravel(), minlength=self.processor_count)
        self.slot_counts: IntArray = np.array([spec.communication_qubits for spec in testbed.processors])
        # By resource, the factor for other programs' work. A free slot waits for the other end of the most urgent link.
        self.contention_factors = np.ones(self.resource_count)
        scarce_ends = self.link_ends[(self.slot_counts < self.degrees)[self.link_ends].all(axis=1)]
        self.contention_factors[self.link_count + scarce_ends] += 1 / self.slot_counts[scarce_ends]
        reuse_ns = [compute_reuse_ns(testbed, model.settings, link) for link in range(self.link_count)]
        holding_s = self.generation_s + np.array(reuse_ns) / SECOND
        # slot_work_s[link, end] is the share of that end's communication qubits that one pair takes, times the time.
        self.slot_work_s: FloatArray = holding_s[:, None] / self.slot_counts[self.link_ends]
        # By resource, the typical work of one pair.
        typical_holding_s = float(np.median(holding_s)) if testbed.links else 1.0
        self.service_s: FloatArray = np.concatenate([self.generation_s, typical_holding_s / self.slot_counts])
        self.nominal_pair_s = self.typical_generation_s + 2 * self.typical_link_delay_s
        self.nominal_correction_s = 2 * float(self.one_way_delay_s.mean())

        is_available = self.is_link_available.tolist()
        self.neighbors = [
            {end: link for end, link in links.items() if is_available[link]} for links in testbed.neighbors
        ]
        self.get_hop_counts = functools.lru_cache(_CACHED_SOURCE_COUNT)(self._compute_hop_counts)

    def describe_resource(self, resource: int) -> str:
        if resource < self.link_count:
            return "link {}-{}".format(*self.testbed.links[resource].ends)
        return f"the communication qubits of processor {resource - self.link_count}"

    def measure_hop_counts(self, sources: Sequence[int]) -> IntArray:
        """Return the fewest hops from any of `sources` to each processor, or `UNREACHABLE`."""
        neighbors = [end for source in sources for end in self.neighbors[source]]
        hop_counts = np.full(self.processor_count, UNREACHABLE)
        if neighbors:
            distances = dijkstra(self._swap_graph, indices=np.unique(neighbors), unweighted=True, min_only=True)
            hop_counts = np.minimum(distances + 1, UNREACHABLE).astype(np.intp)
        hop_counts[list(sources)] = 0
        return hop_counts

    @functools.cached_property
    def _swap_graph(self) -> csr_array:
        """The links in service, as arcs that leave a processor which can swap."""
        ends = self.link_ends[self.is_link_available].astype(np.int32)
        arcs = np.concatenate([ends, ends[:, ::-1]])
        arcs = arcs[np.array(self.can_swap)[arcs[:, 0]]]
        return csr_array((np.ones(len(arcs)), tuple(arcs.T)), shape=(self.processor_count,) * 2)

    def _compute_hop_counts(self, source: int) -> list[int]:
        hop_counts: list[int] = self.measure_hop_counts([source]).tolist()
        return hop_counts
