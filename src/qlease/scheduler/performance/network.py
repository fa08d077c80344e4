"""The part of a testbed that is in service, as the arrays and adjacency lists that the policies read."""

import copy
import functools
from collections.abc import Callable, Sequence, Set
from typing import TypeVar, cast

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from qlease.model.program import Demand
from qlease.model.time_units import MICROSECOND, SECOND
from qlease.scheduler.performance.link_rate import compute_reuse_ns
from qlease.scheduler.performance.noise import PlacementNoise
from qlease.scheduler.performance.route_model import RouteModel

FloatArray = NDArray[np.float64]
IntArray = NDArray[np.intp]
BoolArray = NDArray[np.bool_]
T = TypeVar("T")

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
    `members` and `member_links` are all devices, in service or not, or those of one region in a view of it.
    `own_processors` and `own_links` are those of `RouteModel.own_region`, or all.
    `available_qubits` has the data qubits of each processor, or -1 if it is out of service.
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

        self.processor_regions: IntArray = np.array(model.processor_regions, np.intp)
        first_regions, second_regions = self.processor_regions[self.link_ends.T]
        # A link between two regions has the index after the last region's.
        self.link_regions: IntArray = np.where(first_regions == second_regions, first_regions, model.region_count)
        is_own = (
            np.ones(self.processor_count, np.bool_)
            if model.own_region is None
            else self.processor_regions == model.own_region
        )
        self.own_processors: IntArray = np.flatnonzero(is_own)
        self.own_links: IntArray = np.flatnonzero(np.logical_and(*is_own[self.link_ends.T]))
        self._restrict_devices(np.ones(self.processor_count, np.bool_))

    def get_region(self, region: int) -> "Network":
        """Return the view in which only the devices of `region` are in service."""
        if region not in self._regions:
            view = self._regions[region] = copy.copy(self)
            view._restrict_devices(self.processor_regions == region)
        return self._regions[region]

    def select_version(self, demand: Demand) -> "Network":
        """Return the network with the pair lifetime of `demand`. This one must not be the view of a region."""
        if (lifetime_ms := demand.pair_lifetime_ms) is UNSET or lifetime_ms == self.testbed.spec.pair_lifetime_ms:
            return self
        if (key := (Network, lifetime_ms)) not in self._derived:
            model = self.model.select_lifetime(lifetime_ms)
            self._derived[key] = Network(model, self.excluded_processors, self.excluded_links)
        return cast(Network, self._derived[key])

    def get_derived(self, compute: Callable[["Network"], T]) -> T:
        """Return `compute(self)`, which is cached for as long as this view exists."""
        if compute not in self._derived:
            self._derived[compute] = compute(self)
        return cast(T, self._derived[compute])

    def _restrict_devices(self, is_member: BoolArray) -> None:
        self.members: IntArray = np.flatnonzero(is_member)
        self.member_links: IntArray = np.flatnonzero(np.logical_and(*is_member[self.link_ends.T]))
        self.is_complete = not self.excluded_processors and not self.excluded_links and bool(is_member.all())
        self.is_processor_available = is_member.copy()
        self.is_processor_available[list(self.excluded_processors)] = False
        self.is_link_available: BoolArray = np.logical_and(*self.is_processor_available[self.link_ends.T])
        self.is_link_available[list(self.excluded_links)] = False
        self.available_qubits: IntArray = np.where(self.is_processor_available, self.data_qubits, -1)
        is_available = self.is_link_available.tolist()
        self.neighbors: list[dict[int, int]] = [{}] * self.processor_count
        for processor in self.members.tolist():
            links = self.testbed.neighbors[processor]
            self.neighbors[processor] = {end: link for end, link in links.items() if is_available[link]}
        self.get_hop_counts = functools.lru_cache(_CACHED_SOURCE_COUNT)(self._compute_hop_counts)
        self._regions: dict[int, Network] = {}
        self._derived: dict[object, object] = {}

    def describe_resource(self, resource: int) -> str:
        if resource < self.link_count:
            return "link {}-{}".format(*self.testbed.links[resource].ends)
        return f"the communication qubits of processor {resource - self.link_count}"

    def measure_hop_counts(self, sources: Sequence[int]) -> IntArray:
        """Return the fewest hops from any of `sources` to each processor, or `UNREACHABLE`."""
        neighbors = [end for source in sources for end in self.neighbors[source]]
        hop_counts = np.full(self.processor_count, UNREACHABLE)
        if neighbors:
            distances = dijkstra(
                self.get_derived(_build_swap_graph), indices=np.unique(neighbors), unweighted=True, min_only=True
            )
            hop_counts = np.minimum(distances + 1, UNREACHABLE).astype(np.intp)
        hop_counts[list(sources)] = 0
        return hop_counts

    def _compute_hop_counts(self, source: int) -> list[int]:
        hop_counts: list[int] = self.measure_hop_counts([source]).tolist()
        return hop_counts


def _build_swap_graph(network: Network) -> csr_array:
    """Return the links in service, as arcs that leave a processor which can swap."""
    ends = network.link_ends[network.is_link_available].astype(np.int32)
    arcs = np.concatenate([ends, ends[:, ::-1]])
    arcs = arcs[np.array(network.can_swap)[arcs[:, 0]]]
    return csr_array((np.ones(len(arcs)), tuple(arcs.T)), shape=(network.processor_count,) * 2)
