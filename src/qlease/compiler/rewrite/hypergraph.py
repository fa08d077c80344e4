"""Plans without moves, by partitioning a hypergraph with Mt-KaHyPar.

Its vertices are the wires, of weight 1, and the blocks, of weight 0. Each run is a hyperedge over its wire and its
blocks, and needs one pair for each part that it touches after the first. That is the connectivity objective.
"""

from collections.abc import Sequence

import numpy as np

from qlease.compiler.min_cut import prepare_mtkahypar
from qlease.compiler.rewrite.blocks import Block
from qlease.compiler.rewrite.plan import AS_WRITTEN, RewritePlan


def plan_statically(
    blocks: Sequence[Block], start_parts: Sequence[int], max_sizes: list[int], is_start_fixed: bool
) -> RewritePlan | None:
    """Return a plan in which no wire moves, or None if Mt-KaHyPar violates a constraint on the parts."""
    wire_count = len(start_parts)
    indices = [index for index, block in enumerate(blocks) if not block.is_fixed]
    runs: dict[tuple[int, int], list[int]] = {}
    for vertex, index in enumerate(indices, wire_count):
        for pin in blocks[index].pins:
            for run in {pin.entry_run, pin.exit_run}:
                runs.setdefault((pin.wire, run), [pin.wire]).append(vertex)
    library, context = prepare_mtkahypar(len(max_sizes), "KM1", tuple(max_sizes))
    weights = [1] * wire_count + [0] * len(indices)
    hypergraph = library.create_hypergraph(
        context, len(weights), len(runs), list(runs.values()), weights, [1] * len(runs)
    )
    if is_start_fixed:
        hypergraph.add_fixed_vertices([*start_parts, *[-1] * len(indices)], len(max_sizes))
    partition = hypergraph.partition(context)
    vertex_parts: list[int] = partition.get_partition()
    parts = vertex_parts[:wire_count]
    sizes = np.bincount(parts, minlength=len(max_sizes))
    if not sizes.all() or (sizes > max_sizes).any() or (is_start_fixed and parts != list(start_parts)):
        return None
    locations = [AS_WRITTEN] * len(blocks)
    for index, location in zip(indices, vertex_parts[wire_count:], strict=True):
        locations[index] = location
    return RewritePlan(partition.km1(), parts, locations, {})
