"""Starts attempts. One pair is ordered at once. A route with more is *booked* when all of its devices have capacity.

A booking claims a slot for each half that may wait at a processor, and one slot always stays unclaimed. So halves
never wait for slots in a cycle. The attempts between two parts book in order of their deadlines, and hold nothing until
then. Their queue waits for one resource that blocks its head.

An end without purification needs no slot beyond its claim. Where two controllers share a processor, and so each has few
slots, such ends may therefore claim the last one too, as long as no other booking needs it. They may even *overbook* it
by half of its slots, so that the other hops generate while an end waits for a slot. In a cycle of waits, every slot of
some processors would be held by a booking that waits at another of them, and too few are overbooked for that.

Shorter routes could keep some resource of a long one full for ever. So an attempt that a much later one has overtaken
is *overdue*, and may exceed each limit by one booking. That blocks all others, and it starts when its slots are free.
"""

from typing import Final

from qlease.devices.kernel.heap import delete_root, insert_node, push_task
from qlease.devices.kernel.hop_claims import begin_claim, claim_stop, find_claim_blocker
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.links import (
    add_waiter,
    find_first_waiter,
    needs_booking,
    order_pair,
    set_waiters,
    wake_waiters,
)
from qlease.devices.kernel.routes import (
    assign_route,
    book_link,
    compute_decision_ns,
    count_claimed_slots,
    count_waiting_halves,
    get_queue,
    get_route,
    schedule_orders,
    serve_queue,
)
from qlease.devices.kernel.tables import (
    BEGIN_ATTEMPT,
    BOOK_ROUTE,
    CLAIM_STOP,
    GREEDY,
    NEVER_NS,
    ORDER_PAIRS,
    START_ROUTE,
    TRY_RELEASE,
    WINDOW,
    Record,
    Tables,
)

# In place of the number of slots that a booking needs: one, for an end without purification.
_END_SLOT: Final = 0
# The same for an exclusive attempt, which books like an overdue one.
_ALL_SLOTS: Final = -1


@jit
def begin_attempt(tables: Tables, index: int) -> None:
    attempt, counters = tables.attempts[index], tables.counters[0]
    route = get_route(tables, attempt, 0)
    if not needs_booking(route):
        assign_route(tables, index, route)
        attempt.priority = attempt.deadline_ns
        if counters.commit_ns < 0:
            order_pair(tables, index, 0)
        else:
            push_task(tables, 0, ORDER_PAIRS, index, 0)
    elif counters.protocol == GREEDY:
        assign_route(tables, index, route)
        schedule_orders(tables, index, counters.now_ns + compute_decision_ns(tables, index))
    else:
        queue = get_queue(tables, attempt)
        queue.waiters = insert_node(tables, queue.waiters, attempt.deadline_ns, BEGIN_ATTEMPT, index, 0)
        if not queue.is_served:
            serve_queue(tables, attempt)


@jit
def book_next_attempt(tables: Tables, run: int, first_route: int) -> None:
    """Book the most urgent attempt between two parts, or have their queue wait for a resource that blocks it.

    It takes the least contended of the routes with capacity, and among equals the first in its own order.
    A claim that travels along its route finds the capacity itself, so it waits here only for one-hop requests.
    """
    record = tables.runs[run]
    queue = tables.routes[record.first_route + first_route]
    index = tables.nodes[queue.waiters].owner
    attempt, best_count, best_blocker, best_slot_count = tables.attempts[index], NEVER_NS, 0, 0
    attempt.deadline_ns = _get_queue_deadline_ns(tables, run, first_route)
    claims_by_hop = tables.counters[0].protocol >= TRY_RELEASE
    best_offset, best_contention = -1, NEVER_NS
    for offset in range(tables.rows[record.first_row + attempt.first_row].route_count):
        route = get_route(tables, attempt, offset)
        contention = 0 if claims_by_hop else _measure_contention(tables, attempt, route)
        if needs_booking(route) and contention < best_contention:
            blocker_count, blocker, slot_count = _find_blocker(tables, attempt, route, best_count)
            if blocker_count == 0:
                best_offset, best_contention, best_count = offset, contention, 1
                if contention == 0:
                    break
            elif blocker_count < best_count:
                best_count, best_blocker, best_slot_count = blocker_count, blocker, slot_count
    if best_offset >= 0:
        _take_turn(tables, index, get_route(tables, attempt, best_offset))
    else:
        waiter = add_waiter(tables, best_blocker, attempt.deadline_ns, BOOK_ROUTE, run, first_route)
        tables.nodes[waiter].value = best_slot_count


@jit
def retry_waiter(tables: Tables, resource: int) -> None:
    """Let the most urgent waiter of `resource` try again, unless the resource still blocks it."""
    waiter = find_first_waiter(tables, resource)
    if waiter == 0:
        return
    kind, owner, argument = tables.nodes[waiter].kind, tables.nodes[waiter].owner, tables.nodes[waiter].argument
    if kind == BOOK_ROUTE:
        is_blocked = _is_queue_blocked(tables, resource, owner, argument, tables.nodes[waiter].value)
    elif kind == CLAIM_STOP:
        is_blocked = find_claim_blocker(tables, owner, argument) == resource
    else:
        is_blocked = not _has_start_capacity(tables, owner, argument)
    if not is_blocked:
        set_waiters(tables, resource, delete_root(tables, waiter))
        if kind == BOOK_ROUTE:
            book_next_attempt(tables, owner, argument)
        elif kind == CLAIM_STOP:
            claim_stop(tables, owner, argument)
        else:
            _start_route(tables, owner)
        wake_waiters(tables, resource)


@jit
def clear_booking_queues(tables: Tables, run: int) -> None:
    record = tables.runs[run]
    for index in range(record.first_route, record.first_route + record.route_count):
        while tables.routes[index].waiters:
            tables.routes[index].waiters = delete_root(tables, tables.routes[index].waiters)


@jit
def _take_turn(tables: Tables, index: int, route: Record) -> None:
    """Remove the attempt at the head of its queue, and claim `route` for it."""
    attempt, counters = tables.attempts[index], tables.counters[0]
    queue = get_queue(tables, attempt)
    queue.waiters = delete_root(tables, queue.waiters)
    queue.earliest_ns = counters.now_ns + tables.runs[attempt.run].allowance_ns - counters.max_slack_ns
    if queue.owed_count >= route.hop_count:
        _yield_turn(tables, index, route.hop_count)
        return
    queue.owed_count += route.hop_count * ((1 << route.round_count) - 1)
    assign_route(tables, index, route)
    if counters.protocol >= TRY_RELEASE:
        begin_claim(tables, index)
    else:
        _book_route(tables, index)


@jit
def _yield_turn(tables: Tables, index: int, pair_count: int) -> None:
    """Queue the attempt like a new one, in payment for `pair_count` sacrificed pairs. Without others, that is free."""
    attempt = tables.attempts[index]
    queue, deadline_ns = get_queue(tables, attempt), tables.counters[0].now_ns + tables.runs[attempt.run].allowance_ns
    queue.owed_count -= pair_count
    attempt.deadline_ns = max(attempt.deadline_ns, deadline_ns)
    queue.waiters = insert_node(tables, queue.waiters, attempt.deadline_ns, BEGIN_ATTEMPT, index, 0)
    serve_queue(tables, attempt)


@jit
def _get_queue_deadline_ns(tables: Tables, run: int, first_route: int) -> int:
    """A long queue of slow attempts would otherwise keep its resources from every later one."""
    queue = tables.routes[tables.runs[run].first_route + first_route]
    return int(max(tables.nodes[queue.waiters].key, queue.earliest_ns))


@jit
def _is_queue_blocked(tables: Tables, resource: int, run: int, first_route: int, slot_count: int) -> bool:
    deadline_ns = _get_queue_deadline_ns(tables, run, first_route)
    if resource >= 0:
        return _is_link_blocked(tables, resource, deadline_ns)
    return _is_processor_blocked(tables, ~resource, deadline_ns, slot_count)


@jit
def _find_blocker(tables: Tables, attempt: Record, route: Record, max_count: int) -> tuple[int, int, int]:
    """Return the number of resources that block `route`, up to `max_count`, one of them, and the slots needed there."""
    first_stop, count, blocker, blocker_slot_count = tables.runs[attempt.run].first_stop + route.first_stop, 0, 0, 0
    # A turn that will be yielded is that of a route without purification.
    will_purify = route.round_count > 0 and get_queue(tables, attempt).owed_count < route.hop_count
    for position in range(route.hop_count + 1):
        stop = tables.stops[first_stop + position]
        slot_count = count_waiting_halves(tables.processors[stop.processor], route, position) if will_purify else 1
        if attempt.is_exclusive:
            slot_count = _ALL_SLOTS
        elif not _needs_spare_slot(route, position):
            slot_count = _END_SLOT
        if position < route.hop_count and _is_link_blocked(tables, stop.link, attempt.deadline_ns):
            count, blocker = count + 1, stop.link
        elif _is_processor_blocked(tables, stop.processor, attempt.deadline_ns, slot_count):
            count, blocker, blocker_slot_count = count + 1, ~stop.processor, slot_count
        if count >= max_count:
            break
    return count, blocker, blocker_slot_count


@jit
def _measure_contention(tables: Tables, attempt: Record, route: Record) -> int:
    """Return 0 if no link of `route` is booked. A route waits for its slowest hop, so long queues count more."""
    first_stop, contention = tables.runs[attempt.run].first_stop + route.first_stop, 0
    for position in range(route.hop_count):
        booked_count = tables.links[tables.stops[first_stop + position].link].booked_count
        contention += booked_count * (booked_count + 2)
    return contention


@jit
def _needs_spare_slot(route: Record, position: int) -> bool:
    return bool(route.round_count > 0 or 0 < position < route.hop_count)


@jit
def _get_claim_limit(tables: Tables, processor: Record, is_end: bool) -> int:
    is_shared = tables.counters[0].is_backbone != 0 or processor.backbone_slot_count > 0
    if is_end and is_shared and processor.swap_claim_count == 0:
        return int(3 * (processor.claim_limit + 1) // 2)
    return int(processor.claim_limit)


@jit
def _has_earlier_request(tables: Tables, index: int, deadline_ns: int) -> bool:
    request = tables.links[index].one_hop_requests
    return bool(request != 0 and tables.nodes[request].key < deadline_ns)


@jit
def _is_overdue(tables: Tables, resource: Record, deadline_ns: int) -> bool:
    return bool(deadline_ns < resource.booked_deadline_ns - tables.counters[0].overdue_ns)


@jit
def _is_link_blocked(tables: Tables, index: int, deadline_ns: int) -> bool:
    """A route needs its turn on all of its links at once, so it may take every other pair ahead of its deadline."""
    link = tables.links[index]
    if tables.counters[0].protocol == WINDOW and link.booked_count >= link.window + _is_overdue(
        tables, link, deadline_ns
    ):
        return True
    return link.booking_turn <= 0 and _has_earlier_request(tables, index, deadline_ns)


@jit
def _is_processor_blocked(tables: Tables, index: int, deadline_ns: int, slot_count: int) -> bool:
    """Bookings get slots first. So they wait while a one-hop request with an earlier deadline has none.

    An overbooked processor has no idle slot, so overbooking yields to any such request, and to an earlier swap.
    """
    processor = tables.processors[index]
    may_exceed = slot_count == _ALL_SLOTS or _is_overdue(tables, processor, deadline_ns)
    needed_count = 0 if may_exceed else min(max(slot_count, 1), processor.claim_limit)
    claimed_count = 0 if tables.counters[0].protocol >= TRY_RELEASE else processor.claimed_count + needed_count
    if claimed_count > _get_claim_limit(tables, processor, slot_count == _END_SLOT):
        return True
    is_overbooking = claimed_count > processor.claim_limit + 1
    waiter = find_first_waiter(tables, ~index) if is_overbooking else 0
    if waiter and tables.nodes[waiter].value != _END_SLOT and tables.nodes[waiter].key < deadline_ns:
        return True
    takes_all_slots = is_overbooking or slot_count == _ALL_SLOTS
    for port in range(processor.first_port, processor.first_port + processor.port_count):
        link = tables.ports[port]
        if (takes_all_slots or tables.links[link].lent_count == 0) and _has_earlier_request(tables, link, deadline_ns):
            return True
    return False


@jit
def _book_route(tables: Tables, index: int) -> None:
    attempt = tables.attempts[index]
    for position in range(attempt.hop_count + 1):
        hop = tables.hops[index, position]
        processor = tables.processors[hop.processor]
        hop.is_claimed = count_claimed_slots(processor, attempt, position)
        processor.claimed_count += hop.is_claimed
        hop.has_swap_claim = attempt.is_exclusive != 0 or _needs_spare_slot(attempt, position)
        processor.swap_claim_count += hop.has_swap_claim
        processor.booked_deadline_ns = attempt.deadline_ns
        if position < attempt.hop_count:
            book_link(tables, attempt, hop)
            tables.links[hop.link].booked_deadline_ns = attempt.deadline_ns
    _start_route(tables, index)
    serve_queue(tables, attempt)


@jit
def _has_start_capacity(tables: Tables, index: int, position: int) -> bool:
    hop = tables.hops[index, position]
    processor = tables.processors[hop.processor]
    limit = _get_claim_limit(tables, processor, hop.has_swap_claim == 0)
    return bool(processor.active_count + min(hop.is_claimed, processor.claim_limit) <= limit)


@jit
def _start_route(tables: Tables, index: int) -> None:
    """Schedule the orders of a booking, or have it wait for the slots that it has claimed beyond a processor's."""
    attempt, counters = tables.attempts[index], tables.counters[0]
    for position in range(attempt.hop_count + 1):
        if not _has_start_capacity(tables, index, position):
            resource = ~tables.hops[index, position].processor
            add_waiter(tables, resource, attempt.deadline_ns - NEVER_NS, START_ROUTE, index, position)
            return
    for position in range(attempt.hop_count + 1):
        hop = tables.hops[index, position]
        hop.is_active = hop.is_claimed
        tables.processors[hop.processor].active_count += hop.is_active
    start_ns = counters.now_ns + compute_decision_ns(tables, index)
    schedule_orders(
        tables, index, start_ns if counters.protocol == WINDOW else _book_calendars(tables, index, start_ns)
    )


@jit
def _book_calendars(tables: Tables, index: int, start_ns: int) -> int:
    """Return the earliest start from `start_ns` that keeps the spacing of every link, and book it."""
    hop_count = tables.attempts[index].hop_count
    for position in range(hop_count):
        link = tables.links[tables.hops[index, position].link]
        start_ns = max(start_ns, link.calendar_ns - (link.window - 1) * link.spacing_ns)
    for position in range(hop_count):
        link = tables.links[tables.hops[index, position].link]
        link.calendar_ns = max(link.calendar_ns, start_ns) + link.spacing_ns
    return start_ns
