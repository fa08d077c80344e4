"""Checks that a placement is one of its program. Shards, schedulers and workers each do so before they use one."""

from collections.abc import Sequence
from itertools import chain, pairwise

from qlease.model.program import Demand, Placement
from qlease.model.purification import MAX_ROUND_COUNT


def describe_placement_defect(demand: Demand, placement: Placement | None) -> str | None:
    """Return why `placement` cannot run a program with `demand`, or None. It does not depend on the testbed."""
    if placement is None:
        return None
    if len(placement.processors) != len(demand.qubit_counts):
        return f"it has {len(placement.processors)} processors for {len(demand.qubit_counts)} parts"
    if demand.pinned_processors not in (None, placement.processors):
        return "its processors are not the pinned ones"
    if placement.purification_rounds and not demand.options.may_purify:
        return "it purifies, and the program does not"
    return describe_route_defect(demand.edges, placement)


def describe_route_defect(edges: Sequence[tuple[int, ...]], placement: Placement) -> str | None:
    """Return why the routes of `placement` do not join `edges`, each of which begins with two parts, or None."""
    processors, routes, rounds = placement.processors, placement.routes, placement.purification_rounds
    if len(set(processors)) != len(processors) or min(processors, default=-1) < 0:
        return "its processors are not distinct indices"
    if len(routes) != len(edges):
        return f"it has routes for {len(routes)} pairs of parts, not {len(edges)}"
    if rounds and list(map(len, rounds)) != list(map(len, routes)):
        return "its purification rounds do not match its routes"
    if any(not 0 <= count <= MAX_ROUND_COUNT for counts in rounds for count in counts):
        return f"it has a number of purification rounds outside 0 to {MAX_ROUND_COUNT}"
    for (first, second, *_), alternatives in zip(edges, routes, strict=True):
        if second >= len(processors) or not alternatives:
            return f"it has no route from part {first} to part {second}"
        ends = processors[first], processors[second]
        for route in dict.fromkeys(alternatives):
            if route[:1] + route[-1:] != ends or len(set(route)) != len(route) or min(route) < 0:
                return f"{route} is not a route from processor {ends[0]} to processor {ends[1]}"
    return None


def collect_hops(placement: Placement) -> set[tuple[int, int]]:
    """Thousands of routes share a few hundred hops."""
    return set(chain.from_iterable(map(pairwise, set(chain.from_iterable(placement.routes)))))


def format_placement_error(defect: str) -> str:
    """Return the `error` of a program that fails because of `defect`."""
    return f"the scheduler's placement does not fit the circuit: {defect}; discard its results, and submit it again"
