"""How many multi-hop attempts a link and a hub take at once. The devices and the forecast use the same limits."""

from statistics import median

from qlease.model.slots import MIN_CALENDAR_SLOT_COUNT
from qlease.model.testbed import Testbed

MAX_OVERLAP_COUNT = 3
# A link is behind when its unserved bookings need this share of the pair lifetime, and number at least the minimum.
BACKLOG_LIFETIME_SHARE = 0.22
MIN_BACKLOG_LIMIT = 2
# Later attempts of an operation are never released, so a long route cannot starve.
RELEASABLE_ATTEMPT_COUNT = 4
# Without calendars, how many attempts may hold a claim on one link at once.
MAX_CLAIMED_REQUEST_COUNT = 3
# The pair lifetimes after which a claim without a pair yields to a waiting one. The births of a successful attempt
# span less than one, so at least half of the slice is usable.
TIME_SLICE_FACTOR = 2
# The longest backoff of `try-release`, in mean generation times.
MAX_BACKOFF_FACTOR = 16


def compute_median_generation_ns(testbed: Testbed) -> float:
    return median([link.mean_generation_ns for link in testbed.links] or [0])


def compute_backlog_limit(testbed: Testbed, link: int) -> int:
    limit = BACKLOG_LIFETIME_SHARE * testbed.lifetime_ns / testbed.links[link].mean_generation_ns
    return max(round(limit), MIN_BACKLOG_LIMIT)


def compute_overlap_count(testbed: Testbed, link: int) -> int:
    """Return how many bookings may overlap on `link`. Each lasts as many generation times."""
    return min(compute_backlog_limit(testbed, link) - 1, MAX_OVERLAP_COUNT)


def compute_hub_capacity(testbed: Testbed, processor: int) -> int:
    """Return the capacity of the calendar of a processor with too many links for its slots, or 0 for any other.

    A link that is fully booked takes `MAX_OVERLAP_COUNT` of it.
    """
    # A generating link needs one slot, and about one more for the half that waits for its swap.
    slot_count = testbed.processors[processor].communication_qubits
    max_link_count = max(2, slot_count // 2)
    if len(testbed.neighbors[processor]) <= max_link_count:
        return 0
    # With slots for only two swaps, a third that overlaps them would leave each of them short of a slot.
    return slot_count if slot_count == MIN_CALENDAR_SLOT_COUNT else MAX_OVERLAP_COUNT * max_link_count
