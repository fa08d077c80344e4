"""The rate of a link with a backlog of requests, which its credits and the slots at its ends can limit."""

from qlease.model.settings import Settings
from qlease.model.slots import compute_credit_limit
from qlease.model.testbed import LinkSpec, Testbed
from qlease.protocol.pooling import compute_margin_ns

# The share of a link's time that can be used with the communication qubits of the reference testbed.
LINK_CAPACITY = 0.96
# More slots than this are taken to limit no link.
_MAX_SLOT_COUNT = 256


def compute_reuse_ns(testbed: Testbed, settings: Settings, link: int) -> int:
    """Return the time for which one pair of `link` holds its slots, beyond its generation."""
    spec = testbed.links[link]
    ends = [testbed.processors[end] for end in spec.ends]
    reuse_ns = 2 * spec.delay_ns + max(end.gate_duration_ns + end.measurement_duration_ns for end in ends)
    if settings.is_pooling:
        reuse_ns += sum(end.one_way_delay_ns for end in ends) + compute_margin_ns(testbed, settings)
    return reuse_ns


def compute_link_factor(testbed: Testbed, settings: Settings, link: int) -> float:
    """Return the factor, at least 1, by which `link` serves a backlog more slowly than at `LINK_CAPACITY`.

    After each pair, a credit is unavailable until its herald has arrived and is answered, and a slot for longer.
    """
    spec, reuse_ns = testbed.links[link], compute_reuse_ns(testbed, settings, link)
    slot_count = min(testbed.processors[end].communication_qubits for end in spec.ends)
    credit_factor = _compute_shortage_factor(spec, compute_credit_limit(testbed, link), 2 * spec.delay_ns)
    return max(LINK_CAPACITY * max(credit_factor, _compute_shortage_factor(spec, slot_count, reuse_ns)), 1.0)


def _compute_shortage_factor(link: LinkSpec, slot_count: int, reuse_ns: float) -> float:
    reuse_ratio = reuse_ns / link.mean_generation_ns
    constant_factor = max((1 + reuse_ratio) / slot_count, 1)
    # With exponential generation times, Erlang's loss formula gives the share of the time without a slot.
    idle_share = 1.0
    for count in range(1, min(slot_count, _MAX_SLOT_COUNT) + 1):
        idle_share = reuse_ratio * idle_share / (count + reuse_ratio * idle_share)
    # The squared coefficient of variation of a geometric distribution interpolates between the two.
    return constant_factor + (1 - link.success_probability) * (1 / (1 - idle_share) - constant_factor)
