"""Calendars, which space the starts of multi-hop attempts so that their links keep up."""

from bisect import bisect_right, insort
from collections import Counter, defaultdict
from typing import NamedTuple

from qlease.forecast.routes import Attempt, RoutePlan
from qlease.model.calendar import (
    MAX_OVERLAP_COUNT,
    compute_hub_capacity,
    compute_median_generation_ns,
    compute_overlap_count,
)
from qlease.model.testbed import Testbed


class _Need(NamedTuple):
    """The interval of one `hop` in one calendar. It begins `offset_ns` after the start, beside `max_other_count`."""

    hop: int
    calendar: int
    max_other_count: int
    offset_ns: float
    width_ns: float


class Calendars:
    """A booking takes an interval on each of its links, and at each hub. It starts after those that fill them."""

    def __init__(self, testbed: Testbed, slack: float) -> None:
        self._testbed = testbed
        self._slack = slack
        # By link, and by the complement of a hub's index, the ascending ends of the intervals.
        self._ends_ns = defaultdict[int, list[float]](list)
        self._open_counts = Counter[int]()
        # By attempt and hop, the (calendar, end) of its intervals.
        self._intervals: dict[tuple[Attempt, int], list[tuple[int, float]]] = {}
        self._needs: dict[RoutePlan, list[_Need]] = {}

    def find_start_ns(self, plan: RoutePlan, earliest_ns: float) -> float:
        """Claimed slots are idle until the start, so a claim waits for at most one pair lifetime."""
        start_ns = earliest_ns
        for need in self._get_needs(plan):
            if len(ends_ns := self._ends_ns[need.calendar]) > need.max_other_count:
                start_ns = max(start_ns, ends_ns[-1 - need.max_other_count] - need.offset_ns)
        return min(start_ns, earliest_ns + self._testbed.lifetime_ns) if plan.needs_claim else start_ns

    def add_booking(self, attempt: Attempt, start_ns: float, now_ns: float) -> None:
        for need in self._get_needs(attempt.plan):
            ends_ns, end_ns = self._ends_ns[need.calendar], start_ns + need.offset_ns + need.width_ns
            del ends_ns[: bisect_right(ends_ns, now_ns)]
            insort(ends_ns, end_ns)
            self._intervals.setdefault((attempt, need.hop), []).append((need.calendar, end_ns))
        self._open_counts.update(attempt.plan.links)

    def close_booking(self, attempt: Attempt, hop: int) -> None:
        """An interval that was used stays booked while others wait, or they would start before their turn."""
        if (intervals := self._intervals.pop((attempt, hop), None)) is None:
            return
        link = attempt.plan.links[hop]
        self._open_counts[link] -= 1
        if not attempt.is_open or not self._open_counts[link]:
            for calendar, end_ns in intervals:
                ends_ns = self._ends_ns[calendar]
                if index := bisect_right(ends_ns, end_ns):
                    del ends_ns[index - 1]

    def _get_needs(self, plan: RoutePlan) -> list[_Need]:
        if plan not in self._needs:
            self._needs[plan] = self._list_needs(plan)
        return self._needs[plan]

    def _list_needs(self, plan: RoutePlan) -> list[_Need]:
        testbed, needs = self._testbed, []
        stride_ns = self._slack * compute_median_generation_ns(testbed)
        for hop, link in enumerate(plan.links):
            overlap_count = compute_overlap_count(testbed, link)
            width_ns = overlap_count * self._slack * testbed.links[link].mean_generation_ns
            offset_ns = stride_ns * {0: 0, 1: hop, -1: len(plan.links) - 1 - hop}[plan.generation_step]
            needs.append(_Need(hop, link, overlap_count - 1, offset_ns, width_ns))
            for position in (hop, hop + 1):
                if capacity := compute_hub_capacity(testbed, processor := plan.route[position]):
                    unit_count = MAX_OVERLAP_COUNT // overlap_count
                    other_count = capacity - unit_count * len(plan.adjacent_hops[position])
                    # The intervals of a swap that alone exceeds the capacity follow each other.
                    hub_width_ns = width_ns * (2 if other_count < 0 and position == hop else 1)
                    needs += [_Need(hop, ~processor, max(other_count, 0), offset_ns, hub_width_ns)] * unit_count
        return needs
