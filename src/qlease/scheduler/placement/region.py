"""The processors that one placement search covers, with the tables that do not depend on load."""

import functools
import itertools
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import shortest_path

from qlease.model.steps import Steps, process_slices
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
# The cells of a matrix that one step computes, in up to 10 ms.
_CELLS_PER_STEP = 1 << 15


class _Layer(NamedTuple):
    """The last hops of all shortest routes of one length. Pairs are flat indices into a square matrix.

    Candidate `i` extends the route of pair `prefixes[i]` over the region's link `links[i]`, and joins pair `pairs[i]`.
    """

    pairs: IntArray
    prefixes: IntArray
    links: IntArray


class Region:
    """The subgraph that `processors` induce. Its matrices are indexed by position in `processors`.

    They are filled by `build_tables`, in blocks of rows, because those of 4,096 processors take seconds.
    `is_unusable` estimates which pairs no route joins within the pair lifetime. Routing decides exactly.
    """

    def __init__(self, network: Network, processors: IntArray) -> None:
        self._network = network
        self.processors = processors
        size = len(processors)
        positions = np.full(network.processor_count, -1)
        positions[processors] = np.arange(size)
        ends = positions[network.link_ends]
        self.links = np.flatnonzero(network.is_link_available & (ends >= 0).all(axis=1))
        self.link_ends = ends[self.links].T
        self.hop_counts: FloatArray = np.empty((size, size))
        self.is_unusable: BoolArray = np.empty((size, size), np.bool_)
        self.is_link_unusable: BoolArray = np.empty(0, np.bool_)
        self._max_hop_count = 0
        self._arcs = np.concatenate([self.link_ends, self.link_ends[::-1]], axis=1)
        self._layers: list[_Layer] = []
        # Concurrent searches share the work.
        self._table_steps = self._iterate_table_steps()

    def build_tables(self, part_count: int = 0) -> Steps[None]:
        """Fill the matrices, and the tables of `compute_route_prices` for `part_count` parts unless that is 0."""
        while not self._max_hop_count or (part_count and len(self._layers) < self._count_layers(part_count)):
            next(self._table_steps)
            yield

    def process_rows(self, process_slice: Callable[[slice], object], row_count: int | None = None) -> Steps[None]:
        """Pass on blocks of the rows of a matrix with a column for each processor. By default it is square."""
        size = len(self.processors)
        return process_slices(size if row_count is None else row_count, _CELLS_PER_STEP // size + 1, process_slice)

    def compute_route_prices(self, link_prices: FloatArray, part_count: int) -> Steps[FloatArray]:
        """Return the price of the cheapest route with the fewest hops between each two processors.

        `link_prices` has one for each of `links`.
        A good embedding of `part_count` parts has few long routes. Their price is an estimate: the highest exact one
        plus a mean link price for each further hop.
        """

        def initialize_prices(rows: slice) -> None:
            prices[rows] = np.where(self.hop_counts[rows] > 0, np.inf, 0.0)

        def estimate_long_routes(rows: slice) -> None:
            further_counts = self.hop_counts[rows] - _choose_exact_hop_count(part_count)
            prices[rows] = np.where(further_counts > 0, max_price + further_counts * mean_price, prices[rows])

        yield from self.build_tables(part_count)
        prices, max_price, mean_price = np.empty(self.hop_counts.shape), 0.0, compute_mean(link_prices)
        yield from self.process_rows(initialize_prices)
        flat_prices = prices.ravel()
        for layer in self._layers[: self._count_layers(part_count)]:
            if prices.size > _CELLS_PER_STEP:
                yield
            np.minimum.at(flat_prices, layer.pairs, flat_prices[layer.prefixes] + link_prices[layer.links])
            max_price = float(flat_prices[layer.pairs].max(initial=0))
        yield from self.process_rows(estimate_long_routes)
        return prices

    def _count_layers(self, part_count: int) -> int:
        return min(_choose_exact_hop_count(part_count), self._max_hop_count)

    def _iterate_table_steps(self) -> Iterator[None]:
        """Fill the matrices, and then one layer after another."""
        size, max_hop_counts = len(self.processors), [1]
        graph = csr_array((np.ones(self._arcs.shape[1]), tuple(self._arcs.astype(np.int32))), shape=(size, size))
        compute_route_delays_s = self._build_delay_function()

        def fill_rows(rows: slice) -> None:
            hop_counts = shortest_path(graph, "D", unweighted=True, indices=np.arange(size)[rows])
            self.hop_counts[rows] = np.minimum(hop_counts, UNREACHABLE)
            max_hop_counts.append(int(hop_counts[hop_counts < UNREACHABLE].max()))
            self.is_unusable[rows] = self._find_unusable_pairs(rows, compute_route_delays_s(rows))

        yield from self.process_rows(fill_rows)
        self.is_link_unusable, self._max_hop_count = self.is_unusable[tuple(self.link_ends)], max(max_hop_counts)
        for hop_count in itertools.count(1):
            yield
            blocks: list[_Layer] = []
            yield from self.process_rows(functools.partial(self._add_block, blocks, hop_count))
            self._layers.append(_Layer(*map(np.concatenate, zip(*blocks, strict=True))))

    def _add_block(self, blocks: list[_Layer], hop_count: int, rows: slice) -> None:
        """Append the part of a layer whose routes begin at `rows`."""
        (tails, heads), hop_counts = self._arcs, self.hop_counts[rows]
        sources, arcs = np.nonzero((hop_counts == hop_count - 1)[:, tails] & (hop_counts == hop_count)[:, heads])
        offsets = (rows.start + sources) * len(self.processors)
        blocks.append(_Layer(offsets + heads[arcs], offsets + tails[arcs], arcs % max(len(self.links), 1)))

    def _find_unusable_pairs(self, rows: slice, route_delays_s: FloatArray) -> BoolArray:
        network = self._network
        delays_s = network.one_way_delay_s[self.processors]
        budget_s = network.testbed.lifetime_ns / SECOND
        measurements_s = network.measurement_ns[self.processors] / SECOND
        windows_s = budget_s - delays_s[rows, None] - delays_s - np.maximum(measurements_s[rows, None], measurements_s)
        windows_s -= route_delays_s
        if network.model.settings.is_pooling:
            # The reservation is a second trip over the same path, and a commit.
            windows_s = 2 * windows_s - budget_s - network.model.margin_ns / SECOND
        hop_counts = np.maximum(self.hop_counts[rows], 1)
        spread = hop_counts - 1 if network.model.settings.swapping == "sequential" else np.log(hop_counts)
        is_unusable: BoolArray = (windows_s < spread * network.typical_generation_s) & (self.hop_counts[rows] > 0)
        return is_unusable

    def _build_delay_function(self) -> Callable[[slice], FloatArray]:
        """It returns the least propagation delay from some rows to each processor, over those that can swap."""
        size, link_delays_s, hops = len(self.processors), self._network.link_delay_s[self.links], self.hop_counts
        if len(np.unique(link_delays_s)) == 1 and all(self._network.can_swap):
            return lambda rows: np.where(hops[rows] < UNREACHABLE, hops[rows] * link_delays_s[0], np.inf)
        tails, heads = self._arcs.astype(np.int32)
        delays_s = np.tile(link_delays_s, 2) + _MIN_DELAY_S
        # A processor that cannot swap is entered at a second vertex, which no arc leaves.
        targets = np.arange(size, dtype=np.int32) + np.int32(size) * ~np.array(self._network.can_swap)[self.processors]
        graph = csr_array((delays_s, (tails, targets[heads])), shape=(2 * size, 2 * size))
        return lambda rows: shortest_path(graph, "D", indices=np.arange(size)[rows])[:, targets]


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
