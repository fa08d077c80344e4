"""The base class of placement policies."""

import abc
import functools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from qlease.model.program import Demand
from qlease.model.swapping import Swapping
from qlease.scheduler.performance.footprint import estimate_nominal_times
from qlease.scheduler.performance.network import FloatArray, IntArray, Network
from qlease.scheduler.performance.queueing import Contention, LinkPrices, compute_link_prices
from qlease.scheduler.placement.routing import LoadAwareRouter


@dataclass(frozen=True)
class PlacementRequest:
    """One program to place, and the state of the testbed. Policies must not modify it.

    With default executions, `demand` is that of one, so that the placement depends on neither shots nor points.
    `utilization` is the running programs' planned load on each resource of `network`; its first
    `network.link_count` values are the links'. `free_data_qubits` is -1 for a processor that is out of service.
    `contention` is the queueing model's solution for the running programs. `affinity_hop_counts` is each processor's
    distance from the affinity set of the program's shard; on a large testbed, programs near it need fewer connections.
    `unusable_pairs` are processors that an earlier attempt chose for an edge, and that no usable route joins.
    """

    demand: Demand
    network: Network
    utilization: FloatArray
    free_data_qubits: IntArray
    contention: Contention
    affinity_hop_counts: IntArray | None = None
    unusable_pairs: frozenset[tuple[int, int]] = frozenset()

    @functools.cached_property
    def link_prices(self) -> LinkPrices:
        return compute_link_prices(self.network, self.contention, self.demand)

    @functools.cached_property
    def swapping(self) -> Swapping:
        return self.network.model.choose_swapping(self.demand)

    @functools.cached_property
    def router(self) -> LoadAwareRouter:
        _, duration_s = estimate_nominal_times(self.network, self.demand)
        get_link_prices = functools.partial(compute_link_prices, self.network, self.contention, self.demand)
        return LoadAwareRouter(self.network, self.utilization, get_link_prices, duration_s, self.swapping)


class PlacementPolicy(abc.ABC):
    """Chooses processors and routes. Name a subclass in `Settings.placement` as "module:Class".

    The catalog constructs it without arguments and calls it on its event loop, so a call must return within a few
    milliseconds. The catalog validates every result, and refuses the program if one is invalid.
    """

    @abc.abstractmethod
    def choose_processors(self, request: PlacementRequest) -> Sequence[int]:
        """Return a distinct processor with enough free data qubits for each part of `request.demand`.

        This is called only if such an assignment exists, and never for a pinned program.
        """

    def prepare_search(self, request: PlacementRequest) -> Iterator[None]:
        """Fill caches before `choose_processors` gets many edges or `unusable_pairs`. Yield every few milliseconds."""
        return iter(())

    def choose_routes(
        self, request: PlacementRequest, source: int, destination: int, operation_count: int
    ) -> Sequence[Sequence[int]]:
        """Return the routes that `operation_count` remote operations from `source` to `destination` take in turn.

        Routes that cannot meet the pair lifetime are dropped. If none is left, a shortest usable route is taken.
        """
        return request.router.choose_routes(source, destination, operation_count)
