"""The rate of a link with a backlog of requests, which the communication qubits at its ends can limit."""

from qlease.model.slots import MIN_CALENDAR_SLOT_COUNT, count_dedicated_slots
from qlease.model.testbed import LinkSpec, Testbed
from qlease.scheduler.performance.route_model import RouteModel

# The share of a link's time that can be used with the communication qubits of the reference testbed.
LINK_CAPACITY = 0.96
# A link that borrows its slots, as it does for bookings, has one for its present pair and one for the next.
_BORROWED_SLOT_COUNT = 2
# Four slots for more than two links are booked for only two swaps at once, which takes this multiple of their work.
_BOOKED_SLOTS_FACTOR = 1.5


def compute_processor_factor(testbed: Testbed, processor: int) -> float:
    """Return the factor by which the calendar of `processor` serves bookings more slowly than its slots could."""
    has_four_slots = testbed.processors[processor].communication_qubits == MIN_CALENDAR_SLOT_COUNT
    return _BOOKED_SLOTS_FACTOR if has_four_slots and len(testbed.neighbors[processor]) > 2 else 1.0


def compute_link_factor(model: RouteModel, link: LinkSpec, reuse_ns: float, *, is_booked: bool) -> float:
    """Return the factor, at least 1, by which `link` serves a backlog more slowly than at `LINK_CAPACITY`.

    After each pair, a slot is unavailable for `reuse_ns`.
    """
    testbed = model.testbed
    dedicated_counts = [count_dedicated_slots(testbed, end) for end in link.ends]
    # A processor never lends its last slot to a link that fills a pool.
    lendable_counts = [testbed.processors[end].communication_qubits - model.settings.is_pooling for end in link.ends]
    slot_count = min(
        dedicated_count or min(max(lendable_count, 1), _BORROWED_SLOT_COUNT)
        for dedicated_count, lendable_count in zip(dedicated_counts, lendable_counts, strict=True)
    )
    if is_booked:
        slot_count = min(slot_count, _BORROWED_SLOT_COUNT)
    # An end without dedicated slots lends each one on demand, which takes another round trip.
    reuse_ratio = (reuse_ns + 2 * link.delay_ns * dedicated_counts.count(0)) / link.mean_generation_ns
    constant_factor = max((1 + reuse_ratio) / slot_count, 1)
    # With exponential generation times, Erlang's loss formula gives the share of the time without a slot.
    idle_share = 1.0
    for count in range(1, slot_count + 1):
        idle_share = reuse_ratio * idle_share / (count + reuse_ratio * idle_share)
    # The squared coefficient of variation of a geometric distribution interpolates between the two.
    factor = constant_factor + (1 - link.success_probability) * (1 / (1 - idle_share) - constant_factor)
    return max(LINK_CAPACITY * factor, 1.0)
