"""The steps of an attempt that every claim protocol shares: its route, its slots, its start and its failure."""

from typing import Final

from qlease.devices.kernel.events import schedule_event
from qlease.devices.kernel.fidelity import reset_inputs
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.tables import (
    ABORT,
    BEGIN_EXCLUSION,
    BOOK_ROUTE,
    END_EXCLUSION,
    END_TIME_SLICE,
    NEVER_NS,
    ORDER_PAIRS,
    PLANNED,
    Record,
    Tables,
)
from qlease.protocol.reports import ATTEMPT_BITS

# The priority of a route's requests is its start less this, so its links get slots before those with one-hop requests.
_BOOKED_PRIORITY_OFFSET: Final = 1 << 60


@jit
def create_attempt(tables: Tables, run: int, key: int) -> int:
    counters = tables.counters[0]
    index: int = counters.free_attempt
    attempt = tables.attempts[index]
    counters.free_attempt = attempt.next_free
    counters.free_attempt_count -= 1
    tables.runs[run].attempt_count += 1
    attempt.run, attempt.key = run, key
    attempt.hop_count = attempt.claim_number = attempt.is_claiming = 0
    attempt.has_timed_out = attempt.contended_timeout_count = attempt.is_exclusive = 0
    return index


@jit
def free_attempt(tables: Tables, index: int) -> None:
    attempt, counters = tables.attempts[index], tables.counters[0]
    tables.runs[attempt.run].attempt_count -= 1
    attempt.version += 1
    attempt.operation_version += 1
    attempt.run, attempt.next_free, counters.free_attempt = 0, counters.free_attempt, index
    counters.free_attempt_count += 1


@jit
def get_route(tables: Tables, attempt: Record, offset: int) -> Record:
    """Return the route at `offset` in the attempt's own order of its alternatives."""
    run = tables.runs[attempt.run]
    row = tables.rows[run.first_row + attempt.first_row]
    if row.route_count > 1:
        # The multiplier spreads any regular pattern of operation numbers over the routes.
        number = int(attempt.key >> ATTEMPT_BITS) % int(run.group_operation_count)
        offset = ((number * 0x9E3779B1 >> 16) + offset) % row.route_count
    return tables.routes[run.first_route + row.first_route + offset]


@jit
def get_queue(tables: Tables, attempt: Record) -> Record:
    run = tables.runs[attempt.run]
    return tables.routes[run.first_route + tables.rows[run.first_row + attempt.first_row].first_route]


@jit
def serve_queue(tables: Tables, attempt: Record) -> None:
    """Have the next attempt between the parts of `attempt` booked, after the queues that are already due."""
    queue = get_queue(tables, attempt)
    queue.is_served = queue.waiters != 0
    if queue.is_served:
        first_route = tables.rows[tables.runs[attempt.run].first_row + attempt.first_row].first_route
        schedule_event(tables, 0, BOOK_ROUTE, attempt.run, first_route)


@jit
def reset_attempt(attempt: Record, hop_count: int) -> None:
    attempt.hop_count, attempt.heralded_count, attempt.outcome, attempt.generation_step = hop_count, 0, 0, 0
    attempt.expiry_ns = attempt.oldest_ns = attempt.first_herald_ns = NEVER_NS
    attempt.round_count = attempt.is_contended = 0


@jit
def reset_hop(hop: Record, processor: int, link: int, offset_ns: int) -> None:
    hop.processor, hop.link, hop.offset_ns, hop.state = processor, link, offset_ns, PLANNED
    hop.sequence = hop.is_claimed = hop.is_active = hop.is_booked = hop.is_released = 0


@jit
def assign_route(tables: Tables, index: int, route: Record) -> None:
    """Copy `route` so that it begins at the operation's first qubit."""
    attempt = tables.attempts[index]
    run = tables.runs[attempt.run]
    first_stop, hop_count, offset_ns = run.first_stop + route.first_stop, route.hop_count, 0
    is_reversed = tables.stops[first_stop].processor != tables.rows[run.first_row + attempt.first_row].processor
    reset_attempt(attempt, hop_count)
    attempt.round_count = route.round_count
    if run.is_sequential and hop_count > 1:
        attempt.generation_step = route.generation_step * (-1 if is_reversed else 1) or 1
    for position in range(hop_count + 1):
        stop = first_stop + (hop_count - position if is_reversed else position)
        link = tables.stops[stop - is_reversed].link if position < hop_count else 0
        reset_hop(tables.hops[index, position], tables.stops[stop].processor, link, offset_ns)
        offset_ns += tables.links[link].delay_ns
        if run.coherence_ns and position < hop_count:
            reset_inputs(tables, index, position, tables.stops[stop - is_reversed].werner_parameter)


@jit
def count_claimed_slots(processor: Record, attempt: Record, position: int) -> int:
    return int(processor.claim_limit) if attempt.is_exclusive else count_waiting_halves(processor, attempt, position)


@jit
def count_waiting_halves(processor: Record, route: Record, position: int) -> int:
    """Return the most halves that wait at `position` of a route or an attempt. Purification adapts to `claim_limit`."""
    link_count = 2 if 0 < position < route.hop_count else 1
    return int(max(min(link_count * route.round_count, processor.claim_limit), 1))


@jit
def book_link(tables: Tables, attempt: Record, hop: Record) -> None:
    """A hop that purifies takes its link for longer, while the pairs of other bookings age."""
    hop.is_booked = 1 + attempt.round_count * (attempt.hop_count > 1)
    link = tables.links[hop.link]
    link.booked_count += hop.is_booked
    link.booking_turn = 1 - (1 << attempt.round_count)


@jit
def compute_decision_ns(tables: Tables, index: int) -> int:
    """Return the time in which the route's state reaches its most central processor, and that one's orders return."""
    hop_count = tables.attempts[index].hop_count
    radius_ns = propagation_ns = tables.hops[index, hop_count].offset_ns
    for position in range(1, hop_count):
        offset_ns = tables.hops[index, position].offset_ns
        radius_ns = min(radius_ns, max(offset_ns, propagation_ns - offset_ns))
    return int(2 * radius_ns)


@jit
def schedule_orders(tables: Tables, index: int, start_ns: int) -> None:
    attempt = tables.attempts[index]
    attempt.priority = start_ns - _BOOKED_PRIORITY_OFFSET
    if attempt.has_timed_out:
        attempt.priority -= _compute_retry_lead_ns(tables, index)
    if attempt.is_exclusive:
        start_ns = _schedule_exclusion(tables, index, start_ns)
    schedule_event(tables, start_ns, ORDER_PAIRS, index, 0)
    schedule_event(tables, start_ns + tables.counters[0].time_slice_ns, END_TIME_SLICE, index, 0)


@jit
def _schedule_exclusion(tables: Tables, index: int, start_ns: int) -> int:
    """Return when the recalled credits, and the one-hop pairs that were born by `start_ns`, have freed their slots."""
    end_ns = start_ns
    for position in range(tables.attempts[index].hop_count + 1):
        processor = tables.processors[tables.hops[index, position].processor]
        schedule_event(tables, start_ns, BEGIN_EXCLUSION, index, position)
        for port in range(processor.first_port, processor.first_port + processor.port_count):
            end_ns = max(end_ns, start_ns + _compute_hold_ns(tables, tables.ports[port]) + processor.measurement_ns + 1)
    for position in range(tables.attempts[index].hop_count + 1):
        schedule_event(tables, end_ns + tables.counters[0].overdue_ns, END_EXCLUSION, index, position)
    return end_ns


@jit
def _compute_hold_ns(tables: Tables, index: int) -> int:
    """Return a bound on the time from a one-hop birth to its measurements. With pools, it waits for its reservation."""
    link, commit_ns = tables.links[index], tables.counters[0].commit_ns
    trip_ns = tables.processors[link.first_end].delay_ns + tables.processors[link.second_end].delay_ns
    return int(link.delay_ns + (commit_ns >= 0) * (commit_ns + trip_ns))


@jit
def _compute_retry_lead_ns(tables: Tables, index: int) -> int:
    """Unequal queues on its links spread an attempt's heralds. So after a timeout it passes recent bookings."""
    lead_ns = 0
    for position in range(tables.attempts[index].hop_count):
        link = tables.links[tables.hops[index, position].link]
        lead_ns = max(lead_ns, int(min(float(link.window) * link.generation_ns, tables.counters[0].max_age_ns)))
    return lead_ns


@jit
def fail_attempt(tables: Tables, index: int, outcome: int, time_ns: int) -> None:
    """Abort the attempt when the whole route can know of a failure at `time_ns`."""
    attempt = tables.attempts[index]
    attempt.outcome = outcome
    schedule_event(tables, time_ns + tables.hops[index, attempt.hop_count].offset_ns, ABORT, index, 0)
