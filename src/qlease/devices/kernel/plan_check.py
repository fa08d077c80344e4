"""Compiled code checks no index, so a worker checks each plan against its graphs before the kernel loads it."""

from itertools import chain, pairwise

import numpy as np

from qlease.devices.kernel.loading import RunFrame
from qlease.model.part_graph import REMOTE, decode_part_graph
from qlease.model.placement_check import describe_route_defect
from qlease.model.testbed import Testbed
from qlease.protocol.reports import RunPlan


def describe_plan_defect(testbed: Testbed, plan: RunPlan) -> str | None:
    """Return why `plan` would index outside its tables or `testbed`, or None. An executor's plan has no parts."""
    placement, neighbors = plan.placement, testbed.neighbors
    if defect := describe_route_defect(plan.edges, placement):
        return defect
    if max(placement.collect_processors()) >= len(neighbors):
        return "it names a processor that does not exist"
    if plan.frame and RunFrame(plan).output_parts.max(initial=0) >= len(placement.processors):
        return "its frame has a part without a processor"
    if not plan.parts:
        return None
    for first, second in set(chain.from_iterable(map(pairwise, set(chain.from_iterable(placement.routes))))):
        if second not in neighbors[first]:
            return f"no link joins processor {first} to processor {second}"
    if [part.part for part in plan.parts] != list(range(len(placement.processors))):
        return "its parts do not match its processors"
    kinds = np.frombuffer(b"".join(decode_part_graph(part.graph).kinds for part in plan.parts), np.int32)
    if kinds.max(initial=0) >= REMOTE + 2 * len(plan.edges):
        return "a remote operation has no route"
    return None
