"""The goodput that the best mix of placements could give a workload, if no link or slot ever lacked work.

A linear program chooses, for each program, a share of several placements. Column generation adds the placement that is
cheapest at the resources' dual prices. That search is heuristic, so the result is an estimate of the bound from below.

Usage: python benchmarks/placement_bound.py WORKLOAD [--topology NAME] [--link-share 0.96] [--slot-share 1]
"""

import argparse
from dataclasses import dataclass

import numpy as np
from scipy.optimize import linprog
from scipy.sparse import csc_array
from scipy.sparse.csgraph import dijkstra

from qlease.compiler.pipeline import compile_submission
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.scheduler.performance.footprint import FootprintBuilder
from qlease.scheduler.performance.network import Network
from qlease.scheduler.performance.route_model import RouteModel
from qlease.scheduler.placement.embedding import EmbeddingProblem, solve_embedding
from qlease.scheduler.placement.routing import find_route
from qlease.workloads.generation import WorkloadOptions, generate_workload

ROUND_COUNT = 60
# Noise in the prices gives programs of one shape different placements.
PRICE_NOISE = 0.1


@dataclass
class Column:
    program: int
    work_s: np.ndarray
    pair_count: float


def find_cheapest_footprint(network, demand, prices):
    link_count, count = network.link_count, network.processor_count
    slot_prices = (network.slot_work_s * prices[link_count + network.link_ends]).sum(axis=1)
    link_prices = prices[:link_count] * network.generation_s + slot_prices
    if (processors := demand.pinned_processors) is None:
        graph = csc_array((link_prices, tuple(network.link_ends.T.astype(np.int32))), shape=(count, count))
        weights = np.zeros((len(demand.qubit_counts),) * 2)
        for first, second, operation_count in demand.edges:
            weights[first, second] = weights[second, first] = operation_count
        hop_counts = np.array([network.get_hop_counts(source) for source in range(count)])
        distances, part_costs = dijkstra(graph, directed=False), np.zeros((len(weights), count))
        processors = solve_embedding(EmbeddingProblem(weights, part_costs, distances, hop_counts, link_prices.mean()))
        processors = tuple(processors.tolist())
    builder = FootprintBuilder(network, demand, processors)
    for first, second, operation_count in demand.edges:
        route = find_route(network, processors[first], processors[second], link_prices.tolist(), link_prices.min())
        builder.add_edge((route,), operation_count)
    return builder.build_footprint()


def solve_shares(columns, program_count, capacities):
    """Return the least time for all programs, each column's share of its program, and the resources' dual prices."""
    count = len(columns)
    loads = csc_array(np.column_stack([*(column.work_s for column in columns), -capacities]))
    owners = ([column.program for column in columns], range(count))
    sums = csc_array((np.ones(count), owners), shape=(program_count, count + 1))
    objective = np.append(np.zeros(count), 1)
    result = linprog(objective, loads, np.zeros(len(capacities)), sums, np.ones(program_count), method="highs-ipm")
    return result.x[-1], result.x[:-1], -result.ineqlin.marginals


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("--topology", default="grid")
    parser.add_argument("--programs", type=int, default=400)
    parser.add_argument("--link-share", type=float, default=0.96, help="the usable share of a link's time")
    parser.add_argument("--slot-share", type=float, default=1.0, help="the usable share of a processor's slots")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    options = WorkloadOptions(seed=arguments.seed, topology=arguments.topology, duration_s=0, burst=arguments.programs)
    workload = generate_workload(arguments.workload, options)
    network = Network(RouteModel(Testbed(workload.testbed), Settings(calendar_slack=1.0)))
    demands = [compile_submission(job.submission, network.testbed).demand for job in workload.jobs]
    capacities = np.repeat([arguments.link_share, arguments.slot_share], [network.link_count, network.processor_count])
    random, prices, columns = np.random.default_rng(arguments.seed), np.ones(network.resource_count), []
    for _ in range(ROUND_COUNT):
        for program, demand in enumerate(demands):
            noise = random.uniform(1 - PRICE_NOISE, 1 + PRICE_NOISE, len(prices))
            footprint = find_cheapest_footprint(network, demand, (prices + 1e-3) * noise)
            work_s = np.bincount(footprint.resources, footprint.work_s, network.resource_count)
            columns.append(Column(program, work_s, footprint.pair_count))
        duration_s, shares, dual_prices = solve_shares(columns, len(demands), capacities)
        pair_count = shares @ [column.pair_count for column in columns]
        columns = [column for column, share in zip(columns, shares, strict=True) if share > 0]
        prices = (prices + dual_prices / dual_prices.mean()) / 2
    operation_count = sum(demand.remote_operation_count for demand in demands)
    print(f"{operation_count / duration_s:,.0f} remote operations/s, {pair_count / operation_count:.2f} pairs each")


if __name__ == "__main__":
    main()
