"""Chooses the region of a program. One that spans regions is slower, and takes slots from the regions' own programs."""

import itertools
from collections.abc import Iterable

import numpy as np

from qlease.model.program import Demand
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import IntArray, Network
from qlease.scheduler.placement.region import AFFINITY_HOP_LOAD

# The regions in which one placement is attempted.
_MAX_ATTEMPT_COUNT = 3


def choose_networks(
    network: Network, demand: Demand, load: Load, free_data_qubits: IntArray, affinity_hop_counts: IntArray | None
) -> list[Network]:
    """Return the views in which to attempt a placement, in order.

    A program that fits an idle region waits for data qubits there. It may span regions only if all data qubits are
    free and it still has no usable routes in one.
    """
    if network.model.region_count == 1:
        return [network]
    if demand.pinned_processors is not None:
        return [*_find_pinned_region(network, demand, demand.pinned_processors), network]
    views = map(network.get_region, _rank_regions(network, load, affinity_hop_counts))
    large_enough = (view for view in views if not describe_qubit_shortage(demand, view.available_qubits))
    if (first := next(large_enough, None)) is None:
        return [network]
    is_regional = network.model.own_region is not None
    if is_regional or not describe_qubit_shortage(demand, np.minimum(first.available_qubits, free_data_qubits)):
        fitting = [first]
    else:
        fitting = _select_fitting(large_enough, demand, free_data_qubits) or [first]
    return [*fitting, network] if np.array_equal(free_data_qubits, network.data_qubits) else fitting


def describe_qubit_shortage(demand: Demand, free_data_qubits: IntArray) -> str | None:
    """Return why the parts of `demand` do not fit, or None. A processor that is out of service has -1 free."""
    if demand.pinned_processors is not None:
        for processor, qubit_count in zip(demand.pinned_processors, demand.qubit_counts, strict=True):
            if not 0 <= processor < len(free_data_qubits):
                return (
                    f"pinned processor {processor} does not exist: the testbed has {len(free_data_qubits)} processors"
                )
            if free_data_qubits[processor] < 0:
                return f"pinned processor {processor} is down or drained"
            if qubit_count > free_data_qubits[processor]:
                return f"pinned processor {processor} has {free_data_qubits[processor]} data qubits, not {qubit_count}"
        return None
    if np.count_nonzero(free_data_qubits >= max(demand.qubit_counts, default=0)) >= len(demand.qubit_counts):
        return None
    available = np.sort(free_data_qubits[free_data_qubits >= 0])[::-1].tolist()
    if len(demand.qubit_counts) > len(available):
        return f"the program needs {len(demand.qubit_counts)} processors, but {len(available)} are in service"
    for rank, qubit_count in enumerate(sorted(demand.qubit_counts, reverse=True)):
        if qubit_count > available[rank]:
            return (
                f"the program needs {rank + 1} processor(s) with at least {qubit_count} data qubits, but {rank} "
                f"have that many and the next has {available[rank]}"
            )
    return None


def _select_fitting(views: Iterable[Network], demand: Demand, free_data_qubits: IntArray) -> list[Network]:
    fitting = (
        view
        for view in views
        if not describe_qubit_shortage(demand, np.minimum(view.available_qubits, free_data_qubits))
    )
    return list(itertools.islice(fitting, _MAX_ATTEMPT_COUNT))


def _find_pinned_region(network: Network, demand: Demand, processors: tuple[int, ...]) -> list[Network]:
    """Return the region of all `processors`, unless leaving it shortens a route."""
    regions = {
        network.model.processor_regions[index] if 0 <= index < network.processor_count else -1 for index in processors
    }
    if len(regions) != 1 or (region := regions.pop()) < 0:
        return []
    view = network.get_region(region)
    ends = [(processors[first], processors[second]) for first, second, _ in demand.edges]
    is_shortest = all(view.get_hop_counts(end)[start] == network.get_hop_counts(end)[start] for start, end in ends)
    return [view] if is_shortest else []


def _rank_regions(network: Network, load: Load, affinity_hop_counts: IntArray | None) -> list[int]:
    """Order the regions by the mean load of their links in service, and by their distance from the affinity set.

    A region's scheduler knows only its own load, so it takes the next region only if its own is too small.
    """
    count, regions = network.model.region_count, network.link_regions
    if (own_region := network.model.own_region) is not None:
        return [(own_region + offset) % count for offset in range(count)]
    link_counts = np.bincount(regions, network.is_link_available, count)[:count]
    costs = np.bincount(regions, load.utilization[: network.link_count], count)[:count] / link_counts.clip(min=1)
    if affinity_hop_counts is not None:
        hop_counts = np.full(count, affinity_hop_counts.max())
        np.minimum.at(hop_counts, network.processor_regions, affinity_hop_counts)
        costs += AFFINITY_HOP_LOAD * hop_counts
    ranking: list[int] = costs.argsort(kind="stable").tolist()
    return ranking
