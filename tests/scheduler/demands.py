"""Builders of demands and networks for the scheduler and catalog tests."""

import itertools

from qlease.model.program import Demand
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.scheduler.performance.network import Network
from qlease.scheduler.performance.route_model import RouteModel


def list_chain_edges(part_count):
    return list(itertools.pairwise(range(part_count)))


def list_ring_edges(part_count):
    return [*list_chain_edges(part_count), (0, part_count - 1)]


def list_star_edges(part_count):
    return [(0, part) for part in range(1, part_count)]


def list_complete_edges(part_count):
    return list(itertools.combinations(range(part_count), 2))


def build_demand(edges=((0, 1),), *, remote_count=600, depth=None, qubit_count=12, pinned=None, **fields):
    """Return a demand with `remote_count` operations spread evenly over `edges`."""
    part_count = len(pinned) if pinned else 1 + max((max(edge) for edge in edges), default=0)
    edge_count = max(remote_count // max(len(edges), 1), 1)
    remote_count = edge_count * len(edges)
    return Demand(
        qubit_counts=(qubit_count,) * part_count if isinstance(qubit_count, int) else qubit_count,
        pinned_processors=pinned,
        edges=tuple((first, second, edge_count) for first, second in edges),
        operation_count=1 + remote_count * 10 // 3,
        remote_operation_count=remote_count,
        remote_depth=remote_count // 10 if depth is None else depth,
        local_path_ns=1_000_000,
        **fields,
    )


def build_line_spec(processor_count, **fields):
    return TestbedSpec(processor_count=processor_count, links=tuple(list_chain_edges(processor_count)), **fields)


def build_network(
    spec=None, *, excluded_processors=frozenset(), excluded_links=frozenset(), regions=(), own_region=None, **settings
):
    model = RouteModel(
        Testbed(spec or TestbedSpec()), Settings(**settings), processor_regions=regions, own_region=own_region
    )
    return Network(model, excluded_processors, excluded_links)
