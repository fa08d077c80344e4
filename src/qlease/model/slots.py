"""How many slots and bookings a link may have at once. Admission and the devices use the same limits."""

import math

from msgspec.structs import replace

from qlease.model.testbed import Testbed

# One credit for the next pair, and one that covers the time until a used credit is replaced.
CREDIT_TARGET = 2
# A link gets no second credit if that would raise its rate by about this share or less.
MIN_CREDIT_GAIN = 0.02
# Many links are seldom busy at once, so with fewer slots than this for each, a processor shares all of its slots.
MIN_HUB_LINK_COUNT = 6
MIN_HUB_SLOTS_PER_LINK = 1.5
# A link is behind when its unserved bookings need this share of the pair lifetime, and number at least 2.
BACKLOG_LIFETIME_SHARE = 0.22
_MAX_BACKLOG_LIMIT = 1 << 20


def compute_slot_share(testbed: Testbed, link: int) -> int:
    """Return the slots of each end that `link` can keep without leaving another link with fewer."""
    shares = []
    for end in testbed.links[link].ends:
        link_count = len(testbed.neighbors[end])
        share = testbed.processors[end].communication_qubits / link_count
        shares.append(0 if link_count >= MIN_HUB_LINK_COUNT and share < MIN_HUB_SLOTS_PER_LINK else int(share))
    return min(shares)


def compute_credit_limit(testbed: Testbed, link: int) -> int:
    """Return how many slots a link may borrow from each end: enough to generate while the used ones are replaced."""
    spec = testbed.links[link]
    measurement_ns = max(
        testbed.processors[end].gate_duration_ns + testbed.processors[end].measurement_duration_ns for end in spec.ends
    )
    replaced_count = (2 * spec.delay_ns + measurement_ns) / spec.mean_generation_ns
    share = max(compute_slot_share(testbed, link), CREDIT_TARGET)
    return min(1 + math.ceil(CREDIT_TARGET * replaced_count - MIN_CREDIT_GAIN), share)


def compute_backlog_limit(testbed: Testbed, link: int) -> int:
    """Return the number of bookings without a pair at which `link` is behind."""
    count = BACKLOG_LIFETIME_SHARE * testbed.lifetime_ns / testbed.links[link].mean_generation_ns
    return max(round(min(count, _MAX_BACKLOG_LIMIT)), 2)


def compute_booking_limit(testbed: Testbed, link: int) -> int:
    """One booking is on its way to the link while the others use its credits."""
    return min(compute_backlog_limit(testbed, link) - 1, compute_credit_limit(testbed, link) + 1)


def count_backbone_slots(slot_count: int) -> int:
    """Return the slots that a processor with `slot_count` lends to the runs that span regions, while it has any."""
    return slot_count // 2


def build_backbone_testbed(testbed: Testbed) -> Testbed:
    """Return `testbed` with the slots that a run has if it spans regions."""
    spec = testbed.spec
    overrides = tuple(
        replace(
            item, communication_qubits=item.communication_qubits and count_backbone_slots(item.communication_qubits)
        )
        for item in spec.processor_overrides
    )
    slot_count = count_backbone_slots(spec.communication_qubits)
    return Testbed(replace(spec, communication_qubits=slot_count, processor_overrides=overrides))
