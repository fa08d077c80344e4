"""The processors that one placement search covers, with the tables that do not depend on load."""

import functools
import itertools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import shortest_path

from qlease.model.time_units import SECOND
from qlease.scheduler.performance.network import UNREACHABLE, BoolArray, FloatArray, IntArray, Network, compute_mean

# Above `MAX_FULL_SEARCH_SIZE` processors, the search covers only `REGION_SIZE` around the least loaded neighborhood.
MAX_FULL_SEARCH_SIZE = 128
REGION_SIZE = 40
# A region moves one hop from its shard's affinity set for this much less link utilization; see journal/connections.md.
AFFINITY_HOP_LOAD = 0.1
# Every processor is within this many hops of a neighborhood's center. Its load is that of those processors' links.
_CENTER_RADIUS = 2
# A link that is out of service counts with this load.
_UNAVAILABLE_LOAD = 2.0
_MIN_EXACT_HOP_COUNT = 3
_MAX_EXACT_HOP_COUNT = 8
# Keeps the weight of a link without delay positive.
_MIN_DELAY_S = 1e-15


class _Layer(NamedTuple):
    """The last hops of all shortest routes of one length. Pairs are flat indices into a square matrix.

    Candidate `i` extends the route of pair `prefixes[i]` over the region's link `links[i]`, and joins pair `pairs[i]`.
    """

    pairs: IntArray
    prefixes: IntArray
    links: IntArray


class Region:
    """The subgraph that `processors` induce. Its matrices are indexed by position in `processors`."""

    def __init__(self, network: Network, processors: IntArray) -> None:
        self._network = network
        self.processors = processors
        size = len(processors)
        positions = np.full(network.processor_count, -1)
        positions[processors] = np.arange(size)
        ends = positions[network.link_ends]
        self.links = np.flatnonzero(network.is_link_available & (ends >= 0).all(axis=1))
        self.link_ends = ends[self.links].T
        graph = csr_array((np.ones(len(self.links)), tuple(self.link_ends.astype(np.int32))), shape=(size, size))
        self.hop_counts: FloatArray = np.minimum(shortest_path(graph, directed=False, unweighted=True), UNREACHABLE)
        self.max_hop_count = int(self.hop_counts[self.hop_counts < UNREACHABLE].max())
        is_unusable = self._find_unusable_pairs()
        self.unusable_pairs, self.is_link_unusable = np.flatnonzero(is_unusable), is_unusable[tuple(self.link_ends)]
        self._get_layer = functools.cache(self._build_layer)

    def build_tables(self, part_count: int) -> Iterator[None]:
        """Fill the caches of `compute_route_prices`, one step for each."""
        for hop_count in range(1, min(_choose_exact_hop_count(part_count), self.max_hop_count) + 1):
            yield
            self._get_layer(hop_count)

    def compute_route_prices(self, link_prices: FloatArray, part_count: int) -> FloatArray:
        """Return the price of the cheapest route with the fewest hops between each two processors.

        `link_prices` has one for each of `links`.
        A good embedding of `part_count` parts has few long routes. Their price is an estimate: the highest exact one
        plus a mean link price for each further hop.
        """
        exact_hop_count = _choose_exact_hop_count(part_count)
        prices = np.where(self.hop_counts.ravel() > 0, np.inf, 0.0)
        max_price = 0.0
        for hop_count in range(1, min(exact_hop_count, self.max_hop_count) + 1):
            layer = self._get_layer(hop_count)
            np.minimum.at(prices, layer.pairs, prices[layer.prefixes] + link_prices[layer.links])
            max_price = float(prices[layer.pairs].max())
        further_counts = self.hop_counts - exact_hop_count
        mean_price = compute_mean(link_prices)
        return np.where(
            further_counts > 0, max_price + further_counts * mean_price, prices.reshape(further_counts.shape)
        )

    def _build_layer(self, hop_count: int) -> _Layer:
        size = len(self.processors)
        tails, heads = np.concatenate([self.link_ends, self.link_ends[::-1]], axis=1)
        is_last_hop = (self.hop_counts == hop_count - 1)[:, tails] & (self.hop_counts == hop_count)[:, heads]
        sources, arcs = np.nonzero(is_last_hop)
        return _Layer(sources * size + heads[arcs], sources * size + tails[arcs], arcs % len(self.links))

    def _find_unusable_pairs(self) -> BoolArray:
        """Estimate which pairs of processors no route joins within the pair lifetime. Routing decides exactly."""
        network = self._network
        delays_s = network.one_way_delay_s[self.processors]
        budget_s = network.testbed.lifetime_ns / SECOND
        measurements_s = network.measurement_ns[self.processors] / SECOND
        windows_s = budget_s - delays_s[:, None] - delays_s - np.maximum(measurements_s[:, None], measurements_s)
        windows_s -= self._compute_route_delays_s()
        if network.model.settings.is_pooling:
            # The reservation is a second trip over the same path, and a commit.
            windows_s = 2 * windows_s - budget_s - network.model.margin_ns / SECOND
        hop_counts = np.maximum(self.hop_counts, 1)
        spread = hop_counts - 1 if network.model.settings.swapping == "sequential" else np.log(hop_counts)
        is_unusable: BoolArray = (windows_s < spread * network.typical_generation_s) & (self.hop_counts > 0)
        return is_unusable

    def _compute_route_delays_s(self) -> FloatArray:
        """Return the least propagation delay between each two processors, over those that can swap."""
        size, link_delays_s = len(self.processors), self._network.link_delay_s[self.links]
        if len(np.unique(link_delays_s)) == 1 and all(self._network.can_swap):
            return np.where(self.hop_counts < UNREACHABLE, self.hop_counts * link_delays_s[0], np.inf)
        tails, heads = np.concatenate([self.link_ends, self.link_ends[::-1]], axis=1).astype(np.int32)
        delays_s = np.tile(link_delays_s, 2) + _MIN_DELAY_S
        # A processor that cannot swap is entered at a second vertex, which no arc leaves.
        targets = np.arange(size, dtype=np.int32) + np.int32(size) * ~np.array(self._network.can_swap)[self.processors]
        graph = csr_array((delays_s, (tails, targets[heads])), shape=(2 * size, 2 * size))
        route_delays_s: FloatArray = shortest_path(graph, "D", indices=np.arange(size))[:, targets]
        return route_delays_s


def _choose_exact_hop_count(part_count: int) -> int:
    return min(max(part_count // 3, _MIN_EXACT_HOP_COUNT), _MAX_EXACT_HOP_COUNT)


class _Neighborhoods:
    """Overlapping sets of processors that cover a large testbed. Each `Region` is built when it is first needed."""

    def __init__(self, network: Network) -> None:
        self._network = network
        centers, links, covered, member_links = [], [], set[int](), set(network.member_links.tolist())
        for processor in np.flatnonzero(network.is_processor_available).tolist():
            if processor in covered:
                continue
            members = {processor}
            for _ in range(_CENTER_RADIUS):
                members |= {end for member in members for end in network.neighbors[member]}
            covered |= members
            if own_links := member_links & {
                link for item in members for link in network.testbed.neighbors[item].values()
            }:
                centers.append(processor)
                links.append(sorted(own_links))
        self.centers = np.array(centers, np.intp)
        self._link_counts = np.array([len(items) for items in links], np.intp)
        self._starts = self._link_counts.cumsum() - self._link_counts
        self._links = np.fromiter(itertools.chain.from_iterable(links), np.intp)
        self._fixed_loads = _UNAVAILABLE_LOAD * self._average_links((~network.is_link_available).astype(float))
        self.get_small_region = functools.cache(functools.partial(self.build_region, size=REGION_SIZE))
        # Only small regions are worth their memory, but the steps of one search share a large one.
        self.get_large_region = functools.lru_cache(1)(self.build_region)

    def compute_loads(self, link_load: FloatArray) -> FloatArray:
        """Return the mean load around each of `centers`."""
        return self._average_links(link_load) + self._fixed_loads

    def build_region(self, center: int, size: int) -> Region:
        hop_counts = self._network.measure_hop_counts([center])
        nearest = hop_counts.argsort(kind="stable")[:size]
        return Region(self._network, np.sort(nearest[hop_counts[nearest] < UNREACHABLE]))

    def _average_links(self, values: FloatArray) -> FloatArray:
        means: FloatArray = np.add.reduceat(values[self._links], self._starts) / self._link_counts
        return means


def select_region(
    network: Network, part_count: int, fits: BoolArray, link_load: FloatArray, affinity_hop_counts: IntArray | None
) -> Region:
    """Return all processors, or those nearest to the neighborhood with the least `link_load`.

    `fits` marks the processors that have enough free data qubits for any of the `part_count` parts. Each of a
    neighborhood's `affinity_hop_counts` counts as `AFFINITY_HOP_LOAD` more load. A region with too few that fit grows.
    """
    size = max(REGION_SIZE, min(4 * part_count, 96), part_count * 3 // 2)
    if network.processor_count <= MAX_FULL_SEARCH_SIZE or not len(
        (cover := network.get_derived(_Neighborhoods)).centers
    ):
        return get_whole_region(network)
    loads = cover.compute_loads(link_load)
    if affinity_hop_counts is not None:
        loads += AFFINITY_HOP_LOAD * affinity_hop_counts[cover.centers]
    center = cover.centers.item(np.where(fits[cover.centers], loads, np.inf).argmin())
    while size * 4 // 3 < len(network.members):
        region = cover.get_small_region(center) if size == REGION_SIZE else cover.get_large_region(center, size)
        if np.count_nonzero(fits[region.processors]) >= part_count:
            return region
        size *= 2
    return get_whole_region(network)


def get_whole_region(network: Network) -> Region:
    return network.get_derived(_build_whole_region)


def _build_whole_region(network: Network) -> Region:
    return Region(network, network.members)
