"""Approximates the plan of a wide placement from its hops, of which there are far fewer than routes."""

from collections import Counter
from dataclasses import replace
from itertools import chain, pairwise

from qlease.model.program import Demand, Placement
from qlease.scheduler.performance.footprint import FootprintBuilder
from qlease.scheduler.performance.network import Network
from qlease.scheduler.placement.planner import Plan


def approximate_placement(network: Network, demand: Demand, placement: Placement) -> Plan:
    """Like `measure_placement`, with the same devices, data qubits and regions, but only rough times.

    Each route gets equally many operations, and each hop the work of a hop of the longest route, which is the most.
    """
    network = network.select_version(demand)
    routes = list(chain.from_iterable(placement.routes))
    longest, swapping = max(routes, key=len), network.model.choose_swapping(demand)
    long_s, short_s = (network.model.get_profile(route, swapping).link_work_s for route in (longest, longest[:2]))
    operation_count = demand.remote_operation_count / len(routes) * long_s / (len(longest) - 1) / short_s
    builder = FootprintBuilder(network, demand, placement.processors)
    for hop, route_count in Counter(chain.from_iterable(map(pairwise, routes))).items():
        builder.add_edge((hop,), max(round(route_count * operation_count), 1))
    builder.add_edge((longest,), 1)
    return Plan(placement, replace(builder.build_footprint(), is_approximate=True))
