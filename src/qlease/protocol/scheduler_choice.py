"""Which scheduler decides a request: the catalog's leader, or that of a region."""

from collections.abc import Awaitable, Callable
from functools import partial
from itertools import takewhile
from typing import Final, TypeVar

from qlease.model.errors import ErrorDetail, OverloadedError, ProgramRefusedError, build_error
from qlease.model.program import Demand
from qlease.protocol.catalog_api import AdmitBatch, AdmitProgram, CheckAdmission, SchedulerRequest
from qlease.protocol.layout import Layout

T = TypeVar("T")

# Another region may not lack these.
_REGIONAL_RESOURCES: Final = frozenset(("queue", "worker CPU", "link", "data qubits", "devices"))
# When every region is full, a second refusal only costs time. So those that fail are limited to a share of the calls.
_RETRIES_PER_CALL: Final = 0.1
_MAX_RETRY_BUDGET: Final = 10.0
# A refusal costs a scheduler a seventh of an admission. So a caller repeats a refusal for a backlog for this long per
# gateway, and the scheduler sends a bounded number of them whatever the load; see journal/early-admissions.md.
_REFUSAL_LIFETIME_S_PER_GATEWAY: Final = 0.008
# The multiples of the golden ratio spread evenly over an interval.
_GOLDEN_RATIO: Final = (5**0.5 - 1) / 2


def find_home_region(layout: Layout, program_id: str, demand: Demand) -> int:
    """Return the first region of the pinned processors, or else one that shares the program's shard with few others.

    The shards and the processors, ordered by region, each divide one interval. So every region gets programs in
    proportion to its processors. One scheduler orders all programs of a sequential batch.
    """
    program_id = demand.sequential_batch_id or program_id
    position = (layout.get_shard(program_id) + int(program_id[:4], 16) / 0x10000) / layout.shard_count
    return _choose_region(layout, position, demand)


class SchedulerChooser:
    """Routes the requests of one caller."""

    def __init__(self, read_clock: Callable[[], float]) -> None:
        self._read_clock = read_clock
        # By region and user, or None for every user, the last refusal for a backlog and its time. The oldest is first.
        self._refusals: dict[tuple[int, str | None], tuple[float, ErrorDetail]] = {}
        self._call_count = 0
        self._retry_budget = _MAX_RETRY_BUDGET

    async def call_scheduler(
        self, call: Callable[[list[str]], Awaitable[T]], layout: Layout, request: SchedulerRequest
    ) -> T:
        """Pass the nodes of a scheduler to `call`. If it lacks capacity for an unpinned program, ask a neighbor."""
        call_region = partial(self._call_region, call, layout, request.user)
        if not layout.has_regional_schedulers:
            return await call_region(0)
        self._call_count += 1
        self._retry_budget = min(self._retry_budget + _RETRIES_PER_CALL, _MAX_RETRY_BUDGET)
        position = self._call_count * _GOLDEN_RATIO % 1
        region, demand = _route_request(layout, request, position)
        can_move = layout.region_count > 1 and (demand is None or demand.pinned_processors is None)
        try:
            return await call_region(region)
        except OverloadedError as error:
            if not can_move or error.resource not in _REGIONAL_RESOURCES or self._retry_budget < 1:
                raise
            overload = error
        except ProgramRefusedError as error:
            if not can_move or demand is None or demand.deadline_s is None or error.resource is not None:
                raise
            return await _call_other_regions(call_region, layout, region, error)
        self._retry_budget -= 1
        # The neighbors in the interval share shards with the first choice.
        neighbor = (region + (1 if position < 0.5 else -1)) % layout.region_count
        try:
            result = await call_region(neighbor)
        except ProgramRefusedError as error:
            # That another region can never run the program does not make the first refusal permanent.
            raise (error if isinstance(error, OverloadedError) else overload) from None
        self._retry_budget += 1
        return result

    async def _call_region(
        self, call: Callable[[list[str]], Awaitable[T]], layout: Layout, user: str, region: int
    ) -> T:
        refusals = self._refusals
        if refusals:
            min_time = self._read_clock() - _REFUSAL_LIFETIME_S_PER_GATEWAY * len(layout.list_gateways())
            for key in list(takewhile(lambda key: refusals[key][0] < min_time, refusals)):
                del refusals[key]
            if refusal := refusals.get((region, None)) or refusals.get((region, user)):
                raise build_error(refusal[1])
        is_regional = layout.has_regional_schedulers
        try:
            return await call(layout.rank_schedulers(region) if is_regional else layout.list_catalog_replicas())
        except OverloadedError as error:
            if error.backlog_scope is not None:
                key = (region, user if error.backlog_scope == "user" else None)
                refusals.setdefault(key, (self._read_clock(), error.to_detail()))
            raise


async def _call_other_regions(
    call_region: Callable[[int], Awaitable[T]], layout: Layout, region: int, refusal: ProgramRefusedError
) -> T:
    """A scheduler judges a deadline by its own region, so its refusal is permanent only if every region's is."""
    for offset in range(1, layout.region_count):
        try:
            return await call_region((region + offset) % layout.region_count)
        except OverloadedError as error:
            refusal = error
        except ProgramRefusedError:
            continue
    raise refusal


def _route_request(layout: Layout, request: SchedulerRequest, position: float) -> tuple[int, Demand | None]:
    """`position` decides the region of a request without a program ID."""
    if isinstance(request, AdmitBatch):
        return find_home_region(layout, request.members[0].program_id, request.demands[0]), request.demands[0]
    if isinstance(request, AdmitProgram):
        return find_home_region(layout, request.program_id, request.demand), request.demand
    demand = None if isinstance(request, CheckAdmission) else request.demand
    return _choose_region(layout, position, demand), demand


def _choose_region(layout: Layout, position: float, demand: Demand | None) -> int:
    regions = layout.processor_regions
    if demand is not None and demand.pinned_processors:
        return min(regions[index] if 0 <= index < len(regions) else 0 for index in demand.pinned_processors)
    return layout.sorted_processor_regions[int(position * len(regions))]
