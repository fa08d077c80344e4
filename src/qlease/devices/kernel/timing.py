"""The declared times of an attempt's swaps, measurements and corrections. A missing herald counts as arriving now.

A processor between the ends swaps as soon as it has both halves. An end measures once it can know of every swap and of
the other end's half. With pools, a half is available only when the reservation of the whole route has arrived.
"""

from typing import NamedTuple

from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.tables import HERALDED, NEVER_NS, Record, Tables


class EndTimes(NamedTuple):
    """When each end has measured and has its correction, and when the last bit of a swap is at a coordinator."""

    first_ns: int
    last_ns: int
    first_due_ns: int
    last_due_ns: int
    swap_bits_ns: int


@jit
def get_processor(tables: Tables, index: int, position: int) -> Record:
    return tables.processors[tables.hops[index, position].processor]


@jit
def compute_swapped_ns(tables: Tables, index: int, position: int) -> int:
    start_ns = max(_get_available_ns(tables, index, position - 1), _get_available_ns(tables, index, position))
    return start_ns + int(get_processor(tables, index, position).measurement_ns)


@jit
def compute_end_times(tables: Tables, index: int) -> EndTimes:
    attempt, swap_bits_ns = tables.attempts[index], -NEVER_NS
    hop_count = attempt.hop_count
    if tables.counters[0].commit_ns >= 0:
        attempt.assigned_ns = _compute_assigned_ns(tables, index)
    first_ns, last_ns = _get_available_ns(tables, index, 0), _get_available_ns(tables, index, hop_count - 1)
    if hop_count > 1:
        propagation_ns = tables.hops[index, hop_count].offset_ns
        first_ns, last_ns = max(first_ns, last_ns + propagation_ns), max(last_ns, first_ns + propagation_ns)
        for position in range(1, hop_count):
            swapped_ns, offset_ns = compute_swapped_ns(tables, index, position), tables.hops[index, position].offset_ns
            first_ns = max(first_ns, swapped_ns + offset_ns)
            last_ns = max(last_ns, swapped_ns + propagation_ns - offset_ns)
            swap_bits_ns = max(swap_bits_ns, swapped_ns + get_processor(tables, index, position).delay_ns)
    first, last = get_processor(tables, index, 0), get_processor(tables, index, hop_count)
    first_ns, last_ns = first_ns + first.measurement_ns, last_ns + last.measurement_ns
    first_due_ns = max(first_ns, max(last_ns + last.delay_ns, swap_bits_ns) + first.delay_ns)
    last_due_ns = max(last_ns, max(first_ns + first.delay_ns, swap_bits_ns) + last.delay_ns)
    return EndTimes(first_ns, last_ns, first_due_ns, last_due_ns, swap_bits_ns)


@jit
def _get_herald_ns(tables: Tables, index: int, position: int) -> int:
    hop, now_ns = tables.hops[index, position], tables.counters[0].now_ns
    return int(hop.birth_ns + tables.links[hop.link].delay_ns if hop.state == HERALDED else now_ns)


@jit
def _get_available_ns(tables: Tables, index: int, position: int) -> int:
    if tables.counters[0].commit_ns >= 0:
        return int(tables.attempts[index].assigned_ns)
    return _get_herald_ns(tables, index, position)


@jit
def _compute_assigned_ns(tables: Tables, index: int) -> int:
    """The ends and the links report to a coordinator. Its reservation goes to the nearer end, and along the route."""
    attempt = tables.attempts[index]
    delays_ns = (get_processor(tables, index, 0).delay_ns, get_processor(tables, index, attempt.hop_count).delay_ns)
    reported_ns = attempt.start_ns + max(delays_ns)
    for position in range(attempt.hop_count):
        delay_ns = max(
            get_processor(tables, index, position).delay_ns, get_processor(tables, index, position + 1).delay_ns
        )
        herald_ns = _get_herald_ns(tables, index, position) - tables.links[tables.hops[index, position].link].delay_ns
        reported_ns = max(reported_ns, herald_ns + delay_ns)
    propagation_ns = tables.hops[index, attempt.hop_count].offset_ns
    return int(reported_ns + tables.counters[0].commit_ns + min(delays_ns) + propagation_ns)
