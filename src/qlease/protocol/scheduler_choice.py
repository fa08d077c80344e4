"""Which scheduler decides a request: the catalog's leader, or that of a region."""

from collections.abc import Awaitable, Callable
from typing import Final, TypeVar

from qlease.model.errors import OverloadedError
from qlease.model.program import Demand
from qlease.protocol.catalog_api import AdmitBatch, AdmitProgram, CheckAdmission, SchedulerRequest
from qlease.protocol.layout import Layout

T = TypeVar("T")

# Another region may not lack these.
_REGIONAL_RESOURCES: Final = frozenset(("queue", "worker CPU", "link", "data qubits", "devices"))
# The multiples of the golden ratio spread evenly over an interval.
_GOLDEN_RATIO: Final = (5**0.5 - 1) / 2


def find_home_region(layout: Layout, program_id: str, demand: Demand) -> int:
    """Return the first region of the pinned processors, or else one that shares the program's shard with few others.

    The shards and the processors, ordered by region, each divide one interval. So every region gets programs in
    proportion to its processors.
    """
    position = (layout.get_shard(program_id) + int(program_id[:4], 16) / 0x10000) / layout.shard_count
    return _choose_region(layout, position, demand)


async def call_scheduler(
    call: Callable[[list[str]], Awaitable[T]], layout: Layout, request: SchedulerRequest, call_index: int
) -> T:
    """Pass the nodes of a scheduler to `call`. If it lacks capacity for an unpinned program, ask one other region.

    `call_index` counts the caller's calls, which spreads the choices that no program ID decides.
    """
    if not layout.has_regional_schedulers:
        return await call(layout.list_catalog_replicas())
    position = call_index * _GOLDEN_RATIO % 1
    demand: Demand | None
    if isinstance(request, AdmitBatch):
        region = find_home_region(layout, request.members[0].program_id, demand := request.demands[0])
    elif isinstance(request, AdmitProgram):
        region = find_home_region(layout, request.program_id, demand := request.demand)
    else:
        region = _choose_region(
            layout, position, demand := None if isinstance(request, CheckAdmission) else request.demand
        )
    try:
        return await call(layout.rank_schedulers(region))
    except OverloadedError as error:
        is_pinned = demand is not None and demand.pinned_processors is not None
        if is_pinned or layout.region_count == 1 or error.resource not in _REGIONAL_RESOURCES:
            raise
    # The neighbors in the interval share shards with the first choice.
    return await call(layout.rank_schedulers((region + (1 if position < 0.5 else -1)) % layout.region_count))


def _choose_region(layout: Layout, position: float, demand: Demand | None) -> int:
    regions = layout.processor_regions
    if demand is not None and demand.pinned_processors:
        return min(regions[index] if 0 <= index < len(regions) else 0 for index in demand.pinned_processors)
    return layout.sorted_processor_regions[int(position * len(regions))]
