"""Starts attempts. One hop is ordered at once. A longer route is *booked* when its links and processors all have room.

A booking claims its slots along the whole route, so no half ever waits for a slot. The attempts between two parts
book in order of their deadlines, and hold nothing until then. Their queue waits for one resource that blocks its head.
"""

from typing import Final

from qlease.devices.kernel.heap import (
    create_node,
    delete_obsolete_roots,
    delete_root,
    merge_heaps,
    push_task,
    schedule_event,
)
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.links import order_pair, wake_waiters
from qlease.devices.kernel.tables import BEGIN_ATTEMPT, BOOK_ROUTE, NEVER_NS, ORDER_PAIR, PLANNED, Record, Tables
from qlease.protocol.reports import ATTEMPT_BITS

# A link takes this many bookings whose pairs are not heralded yet, and one more that is overdue.
BOOKING_WINDOW: Final = 2
# A booking's priority is its start less this, so its links get slots before those with one-hop requests.
_BOOKED_PRIORITY_OFFSET: Final = 1 << 60


@jit
def begin_attempt(tables: Tables, index: int) -> None:
    attempt = tables.attempts[index]
    run = tables.runs[attempt.run]
    row = tables.rows[run.first_row + attempt.first_row]
    route = tables.routes[run.first_route + row.first_route + _spread_number(attempt) % row.route_count]
    if route.hop_count == 1:
        _assign_route(tables, index, route)
        attempt.priority = attempt.deadline_ns
        order_pair(tables, index, 0)
        return
    queue = tables.routes[run.first_route + row.first_route]
    if queue.waiters == 0:
        push_task(tables, 0, BOOK_ROUTE, attempt.run, row.first_route)
    waiter = create_node(tables, attempt.deadline_ns, BEGIN_ATTEMPT, index, 0)
    queue.waiters = merge_heaps(tables.nodes, queue.waiters, waiter)


@jit
def book_next_attempt(tables: Tables, run: int, first_route: int) -> None:
    """Book the most urgent attempt between two parts, or have their queue wait for a resource that blocks it."""
    record = tables.runs[run]
    queue = tables.routes[record.first_route + first_route]
    index = tables.nodes[queue.waiters].owner
    attempt, best_count, best_blocker = tables.attempts[index], NEVER_NS, 0
    route_count = tables.rows[record.first_row + attempt.first_row].route_count
    for offset in range(route_count):
        route = tables.routes[record.first_route + first_route + (_spread_number(attempt) + offset) % route_count]
        if route.hop_count > 1:
            blocker_count, blocker = _find_blocker(tables, attempt, route, best_count)
            if blocker_count == 0:
                queue.waiters = delete_root(tables, queue.waiters)
                _book_route(tables, index, route)
                if queue.waiters:
                    schedule_event(tables, 0, BOOK_ROUTE, run, first_route)
                return
            if blocker_count < best_count:
                best_count, best_blocker = blocker_count, blocker
    waiter = create_node(tables, attempt.deadline_ns, BOOK_ROUTE, run, first_route)
    _set_waiters(tables, best_blocker, merge_heaps(tables.nodes, _get_waiters(tables, best_blocker), waiter))


@jit
def retry_waiter(tables: Tables, resource: int) -> None:
    """Let the most urgent queue that waits for `resource` try again, unless the resource still blocks it."""
    waiter = delete_obsolete_roots(tables, _get_waiters(tables, resource))
    _set_waiters(tables, resource, waiter)
    if waiter == 0:
        return
    run, first_route = tables.nodes[waiter].owner, tables.nodes[waiter].argument
    queue = tables.routes[tables.runs[run].first_route + first_route]
    deadline_ns, first_stop = tables.nodes[queue.waiters].key, tables.runs[run].first_stop + queue.first_stop
    if resource >= 0:
        is_blocked = _is_link_blocked(tables, resource, deadline_ns)
    else:
        ends = (tables.stops[first_stop].processor, tables.stops[first_stop + queue.hop_count].processor)
        is_blocked = _is_processor_blocked(tables, ~resource, 1 if ~resource in ends else 2, deadline_ns)
    if not is_blocked:
        _set_waiters(tables, resource, delete_root(tables, waiter))
        book_next_attempt(tables, run, first_route)
        wake_waiters(tables, resource)


@jit
def clear_booking_queues(tables: Tables, run: int) -> None:
    record = tables.runs[run]
    for index in range(record.first_route, record.first_route + record.route_count):
        while tables.routes[index].waiters:
            tables.routes[index].waiters = delete_root(tables, tables.routes[index].waiters)


@jit
def _spread_number(attempt: Record) -> int:
    """The multiplier spreads any regular pattern of operation numbers over the routes."""
    return int(attempt.key >> ATTEMPT_BITS) * 0x9E3779B1 >> 16


@jit
def count_slots(hop_count: int, position: int) -> int:
    return 2 if 0 < position < hop_count else 1


@jit
def _get_waiters(tables: Tables, resource: int) -> int:
    waiters: int = tables.links[resource].waiters if resource >= 0 else tables.processors[~resource].waiters
    return waiters


@jit
def _set_waiters(tables: Tables, resource: int, waiters: int) -> None:
    if resource >= 0:
        tables.links[resource].waiters = waiters
    else:
        tables.processors[~resource].waiters = waiters


@jit
def _find_blocker(tables: Tables, attempt: Record, route: Record, max_count: int) -> tuple[int, int]:
    """Return the number of resources that block `route`, up to `max_count`, and one of them."""
    first_stop, count, blocker = tables.runs[attempt.run].first_stop + route.first_stop, 0, 0
    for position in range(route.hop_count + 1):
        stop = tables.stops[first_stop + position]
        if position < route.hop_count and _is_link_blocked(tables, stop.link, attempt.deadline_ns):
            count, blocker = count + 1, stop.link
        elif _is_processor_blocked(tables, stop.processor, count_slots(route.hop_count, position), attempt.deadline_ns):
            count, blocker = count + 1, ~stop.processor
        if count >= max_count:
            break
    return count, blocker


@jit
def _has_earlier_request(tables: Tables, index: int, deadline_ns: int) -> bool:
    link = tables.links[index]
    link.one_hop_requests = request = delete_obsolete_roots(tables, link.one_hop_requests)
    return bool(request != 0 and tables.nodes[request].key < deadline_ns)


@jit
def _is_link_blocked(tables: Tables, index: int, deadline_ns: int) -> bool:
    link = tables.links[index]
    is_overdue = deadline_ns < link.booked_deadline_ns - tables.counters[0].overdue_ns
    return bool(link.booked_count >= BOOKING_WINDOW + is_overdue) or _has_earlier_request(tables, index, deadline_ns)


@jit
def _is_processor_blocked(tables: Tables, index: int, slot_count: int, deadline_ns: int) -> bool:
    """The last slot is left to a one-hop request with an earlier deadline."""
    processor = tables.processors[index]
    if processor.claimed_count + slot_count != processor.slot_count:
        return bool(processor.claimed_count + slot_count > processor.slot_count)
    for port in range(processor.first_port, processor.first_port + processor.port_count):
        if _has_earlier_request(tables, tables.ports[port], deadline_ns):
            return True
    return False


@jit
def _assign_route(tables: Tables, index: int, route: Record) -> None:
    """Copy `route` so that it begins at the operation's first qubit."""
    attempt = tables.attempts[index]
    run = tables.runs[attempt.run]
    first_stop, hop_count, offset_ns = run.first_stop + route.first_stop, route.hop_count, 0
    is_reversed = tables.stops[first_stop].processor != tables.rows[run.first_row + attempt.first_row].processor
    attempt.hop_count, attempt.oldest_ns = hop_count, NEVER_NS
    attempt.heralded_count = attempt.outcome = 0
    for position in range(hop_count + 1):
        hop = tables.hops[index, position]
        stop = first_stop + (hop_count - position if is_reversed else position)
        hop.processor, hop.offset_ns, hop.state = tables.stops[stop].processor, offset_ns, PLANNED
        hop.sequence = hop.is_released = 0
        if position < hop_count:
            hop.link = tables.stops[stop - is_reversed].link
            offset_ns += tables.links[hop.link].delay_ns


@jit
def _book_route(tables: Tables, index: int, route: Record) -> None:
    """The route's state crosses it to one end, and the orders cross it again, before any link starts."""
    _assign_route(tables, index, route)
    attempt = tables.attempts[index]
    start_ns = tables.counters[0].now_ns + 2 * tables.hops[index, route.hop_count].offset_ns
    attempt.priority = start_ns - _BOOKED_PRIORITY_OFFSET
    for position in range(route.hop_count + 1):
        hop = tables.hops[index, position]
        tables.processors[hop.processor].claimed_count += count_slots(route.hop_count, position)
        if position < route.hop_count:
            link = tables.links[hop.link]
            link.booked_count += 1
            link.booked_deadline_ns = attempt.deadline_ns
            schedule_event(tables, start_ns - link.delay_ns, ORDER_PAIR, index, position)
