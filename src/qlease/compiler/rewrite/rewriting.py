"""Runs the planners, and keeps the rewritten circuit that needs the fewest pairs, if it needs fewer than the source."""

from array import array
from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import rustworkx

from qlease.compiler.bipartitions import is_enumerable, list_bipartitions
from qlease.compiler.partition import Partition
from qlease.compiler.rewrite.blocks import Block, build_blocks
from qlease.compiler.rewrite.emitter import emit_plan
from qlease.compiler.rewrite.greedy import plan_greedily
from qlease.compiler.rewrite.hypergraph import plan_statically
from qlease.compiler.rewrite.output import Output
from qlease.compiler.rewrite.plan import RewritePlan
from qlease.compiler.rewrite.search import MAX_PART_COUNT, Problem, rank_partitions, search_plan
from qlease.compiler.rewrite.swaps import remove_swaps
from qlease.model.circuit import Circuit, view_int32
from qlease.model.testbed import Testbed

# The search's work in states times blocks, of which about 100,000 take a second. It is no time limit, so that a
# circuit is always rewritten in the same way. A circuit that needs few pairs has little to gain and gets less.
_MAX_WORK = 60_000
_WORK_PER_PAIR = 600
_MAX_WIDTH = 64
_REVERSE_WIDTH_DIVISOR = 4
# A larger circuit gets a beam of one state, unless it is so wide that a step costs more than this.
_MAX_WORK_PER_BLOCK = 3
# A step of the search takes twice as long for this many wires as for few.
_WIRE_COUNT_SCALE = 64
# Mt-KaHyPar takes 40 to 200 us for each block.
_MAX_HYPERGRAPH_BLOCK_COUNT = 5000
# Up to this many operations, a search from the best of all partitions replaces Mt-KaHyPar and the reversed search.
# It needs fewer pairs on average, in a quarter of the time (journal/small-programs.md).
_MAX_SMALL_OPERATION_COUNT = 128
_STATIC_START_COUNT = 8
_MOVING_START_COUNT = 16
_MIN_SMALL_WIDTH = 16
_SMALL_WIDTH_PER_PAIR = 2


class Rewriting(NamedTuple):
    """`source_operations` (int32) has the source's index for each operation. `final_qubits[i]` ends as qubit i."""

    circuit: Circuit
    parts: tuple[int, ...]
    source_operations: bytes
    final_qubits: list[int]


def rewrite_circuit(circuit: Circuit, partition: Partition, is_given: bool, testbed: Testbed) -> Rewriting | None:
    """Return an equivalent circuit on the same number of parts that needs fewer pairs, or None.

    If `is_given`, the qubits start in `partition`. No part is ever empty or holds more than one qubit of `circuit`
    above its given or balanced size, and with its copies it fits the data qubits of its processor.
    """
    # A Pauli on one of several copies of a qubit is not that Pauli on the qubit.
    if circuit.observables.pauli_targets:
        return None
    # Added teleportations have no condition, so their errors would affect the shots that skip an iteration.
    if any(condition.is_in_loop for condition in circuit.conditions):
        return None
    written_counts = _count_pairs(circuit, partition.parts)
    # No plan joins the same parts with fewer pairs than one between each two.
    if written_counts.total() <= len(written_counts) < len(set(partition.parts)):
        return None
    max_sizes, data_qubits = _find_limits(partition, is_given, testbed)
    wiring = remove_swaps(circuit)
    blocks, tails = build_blocks(circuit, wiring)
    best: Output | None = None
    best_key = (written_counts.total(), 0)
    written_pair_count = _estimate_link_pairs(written_counts, partition, testbed)
    is_small = circuit.operation_count <= _MAX_SMALL_OPERATION_COUNT and is_enumerable(circuit.qubit_count, max_sizes)
    plans = (_list_small_plans if is_small else _list_plans)(blocks, partition, is_given, max_sizes)
    for plan in sorted(plans, key=lambda plan: plan.pair_count):
        if best is not None and plan.pair_count > best_key[0]:
            break
        output = emit_plan(blocks, tails, wiring, plan, data_qubits)
        key = (output.pair_counts.total(), max(output.depths))
        counts = output.pair_counts
        if key < best_key and (
            counts <= written_counts or _estimate_link_pairs(counts, partition, testbed) <= written_pair_count
        ):
            best, best_key = output, key
    if best is None or not best.sources:
        return None
    return Rewriting(
        best.build_circuit(circuit), tuple(best.parts), array("i", best.sources).tobytes(), best.final_qubits
    )


def _list_plans(blocks: list[Block], partition: Partition, is_given: bool, max_sizes: list[int]) -> list[RewritePlan]:
    """Return the plans of each planner whose time is affordable for this many blocks."""
    wire_count, block_count = len(partition.parts), sum(not block.is_fixed for block in blocks)
    plans = [plan_greedily(blocks, partition.parts)]
    if plans[0].pair_count and block_count <= _MAX_HYPERGRAPH_BLOCK_COUNT:
        plans += filter(None, [plan_statically(blocks, partition.parts, max_sizes, is_given)])
    pair_count = min(plan.pair_count for plan in plans)
    step_work = block_count * (1 + wire_count / _WIRE_COUNT_SCALE)
    max_work = max(_MAX_WORK, _MAX_WORK_PER_BLOCK * block_count)
    if not pair_count or len(max_sizes) > MAX_PART_COUNT or step_work > max_work:
        return plans
    width = min(max(1, int(min(_MAX_WORK, _WORK_PER_PAIR * pair_count) / step_work)), _MAX_WIDTH)
    starts = [plan.start_parts for plan in plans]
    if not is_given and width >= _REVERSE_WIDTH_DIVISOR:
        # The end of a plan for the reversed circuit suits the circuit's first blocks.
        starts.append(
            search_plan(Problem(blocks, wire_count, True), starts, max_sizes, width // _REVERSE_WIDTH_DIVISOR)[1]
        )
    return [*plans, search_plan(Problem(blocks, wire_count), starts, max_sizes, width)[0]]


def _list_small_plans(
    blocks: list[Block], partition: Partition, is_given: bool, max_sizes: list[int]
) -> list[RewritePlan]:
    """Return greedy plans for `partition` and, unless `is_given`, for the best static one, and the plan of a search."""
    plans, starts = [plan_greedily(blocks, partition.parts)], [list(partition.parts)]
    if not plans[0].pair_count:
        return plans
    problem = Problem(blocks, len(partition.parts))
    if not is_given:
        partitions = list_bipartitions(problem.wire_count, *max_sizes)
        static_starts = rank_partitions(problem, partitions, is_static=True)[:_STATIC_START_COUNT].tolist()
        starts += rank_partitions(problem, partitions, is_static=False)[:_MOVING_START_COUNT].tolist()
        starts += [parts for parts in static_starts if parts not in starts]
        if static_starts[0] != starts[0]:
            plans.append(plan_greedily(blocks, static_starts[0]))
    width = min(_MIN_SMALL_WIDTH + _SMALL_WIDTH_PER_PAIR * min(plan.pair_count for plan in plans), _MAX_WIDTH)
    return [*plans, search_plan(problem, starts, max_sizes, width)[0]]


def _find_limits(partition: Partition, is_given: bool, testbed: Testbed) -> tuple[list[int], list[int]]:
    """Return the most wires and the data qubits of each part. A larger part gets a larger processor."""
    sizes = np.bincount(partition.parts)
    capacities = np.array([processor.data_qubits for processor in testbed.processors])
    if partition.pinned_processors is None:
        data_qubits = np.sort(capacities)[::-1][np.argsort(np.argsort(-sizes, kind="stable"))]
    else:
        data_qubits = capacities[list(partition.pinned_processors)]
    return np.minimum((sizes if is_given else sizes.max()) + 1, data_qubits).tolist(), data_qubits.tolist()


def _count_pairs(circuit: Circuit, parts: tuple[int, ...]) -> Counter[tuple[int, int]]:
    seconds = view_int32(circuit.second_qubits)
    ends = np.sort(np.array(parts)[np.stack((view_int32(circuit.first_qubits), seconds))[:, seconds >= 0]], axis=0)
    return Counter(zip(*ends[:, ends[0] != ends[1]].tolist(), strict=True))


def _estimate_link_pairs(counts: Mapping[tuple[int, int], int], partition: Partition, testbed: Testbed) -> float:
    """Return the pairs over all hops. Unless they are pinned, parts count as linked by their busiest spanning tree."""
    graph = rustworkx.PyGraph()
    processors = partition.pinned_processors
    if processors is None:
        graph.extend_from_weighted_edge_list([(*parts, -count) for parts, count in counts.items()])
        graph = rustworkx.minimum_spanning_tree(graph, float)
    else:
        graph.add_nodes_from(range(len(testbed.processors)))
        graph.add_edges_from_no_data(list(testbed.spec.links))
        counts = {(processors[first], processors[second]): count for (first, second), count in counts.items()}
    hop_counts = rustworkx.distance_matrix(graph, null_value=np.inf)
    return float(sum(count * hop_counts[ends] for ends, count in counts.items()))
