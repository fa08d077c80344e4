"""How a processor divides its communication qubits among its links."""

import math
from collections.abc import Sequence
from itertools import pairwise

from qlease.model.settings import Settings
from qlease.model.testbed import Testbed

# One credit for the next pair, and one that covers the time until a used credit is replaced.
CREDIT_TARGET = 2
# A link gets no second credit if that would raise its rate by about this share or less.
MIN_CREDIT_GAIN = 0.02
# Many links are seldom busy at once, so with fewer slots than this for each, a processor shares all of its slots.
MIN_HUB_LINK_COUNT = 6
MIN_HUB_SLOTS_PER_LINK = 1.5
# Bookings in a calendar overlap, so a processor needs the slots for two swaps at once.
MIN_CALENDAR_SLOT_COUNT = 4
# A calendar counts a link's generation, and not its demand for a slot. So that must take this many link delays.
MIN_CALENDAR_DELAY_COUNT = 4


def count_dedicated_slots(testbed: Testbed, processor: int) -> int:
    link_count = len(testbed.neighbors[processor])
    slots_per_link = testbed.processors[processor].communication_qubits / max(link_count, 1)
    return 0 if link_count >= MIN_HUB_LINK_COUNT and slots_per_link < MIN_HUB_SLOTS_PER_LINK else int(slots_per_link)


def compute_credit_limit(testbed: Testbed, link: int) -> int:
    """Return how many slots a link may borrow from each end: enough to generate while the used ones are replaced."""
    spec = testbed.links[link]
    measurement_ns = max(
        testbed.processors[end].gate_duration_ns + testbed.processors[end].measurement_duration_ns for end in spec.ends
    )
    replaced_count = (2 * spec.delay_ns + measurement_ns) / spec.mean_generation_ns
    share = max(min(count_dedicated_slots(testbed, end) for end in spec.ends), CREDIT_TARGET)
    return min(1 + math.ceil(CREDIT_TARGET * replaced_count - MIN_CREDIT_GAIN), share)


def list_demand_times_ns(testbed: Testbed, route: Sequence[int]) -> list[int]:
    """Return, by hop, the time in which its generator asks each end that dedicates no slot to it, one after another."""
    is_shared = [not count_dedicated_slots(testbed, processor) for processor in route]
    hops = zip(testbed.list_route_links(route), pairwise(is_shared), strict=True)
    return [2 * testbed.links[link].delay_ns * sum(ends) for link, ends in hops]


def needs_slot_claim(testbed: Testbed, settings: Settings, route: Sequence[int]) -> bool:
    """Return whether an attempt claims its slots at every processor of `route` before any of its pairs is generated.

    Only a calendar can replace that. It does not know when a sequential hop will start.
    """
    if len(route) == 2 or settings.policy == "greedy":
        return False
    if settings.swapping == "sequential" or not settings.has_calendars:
        return True
    if any(testbed.processors[index].communication_qubits < MIN_CALENDAR_SLOT_COUNT for index in route):
        return True
    return any(_can_starve_link(testbed, index) for index in route[1:-1])


def _can_starve_link(testbed: Testbed, processor: int) -> bool:
    """Return whether some links can fill every slot of `processor` with halves before another's demand arrives."""
    if count_dedicated_slots(testbed, processor):
        return False
    links = [testbed.links[link] for link in testbed.neighbors[processor].values()]
    max_delay_ns = max(link.delay_ns for link in links)
    return min(link.mean_generation_ns for link in links) < MIN_CALENDAR_DELAY_COUNT * max_delay_ns
