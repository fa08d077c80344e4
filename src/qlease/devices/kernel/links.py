"""Orders pairs from the links, and lends them slots. Slots go to links, not to operations.

The root of a link's heap of requests is never obsolete. A request stays in it until its herald.
"""

from qlease.devices.kernel.generation import cancel_request, send_credit, send_request
from qlease.devices.kernel.heap import create_node, delete_obsolete_roots, merge_heaps, push_task
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.slot_loans import change_free_slots, share_unclaimed_slots
from qlease.devices.kernel.tables import FILL_POOL, HERALDED, NEVER_NS, PLANNED, REQUEST, WAKE_WAITERS, Record, Tables


@jit
def needs_booking(route: Record) -> bool:
    """Return whether halves wait for other pairs on a route, or on that of an attempt."""
    return bool(route.hop_count > 1 or route.round_count)


@jit
def order_pair(tables: Tables, attempt: int, position: int) -> None:
    hop = tables.hops[attempt, position]
    link = tables.links[hop.link]
    hop.request = create_node(tables, tables.attempts[attempt].priority, REQUEST, attempt, position)
    is_booked, is_queued = needs_booking(tables.attempts[attempt]), link.booked_requests != 0
    if is_booked:
        link.booked_requests = merge_heaps(tables.nodes, link.booked_requests, hop.request)
    else:
        link.one_hop_requests = merge_heaps(tables.nodes, link.one_hop_requests, hop.request)
    link.demand_count += 1
    send_request(tables, hop)
    if link.lent_count < link.credit_limit:
        lend_slots(tables, link.first_end)
    if is_booked and (is_queued or link.lent_count < min(link.demand_count, link.credit_limit)):
        tables.attempts[attempt].is_contended = 1


@jit
def close_order(tables: Tables, hop: Record) -> None:
    """End the booking and the order of `hop`, at its herald or at an abort."""
    link = tables.links[hop.link]
    link.booked_count -= hop.is_booked
    hop.is_booked = 0
    if PLANNED < hop.state < HERALDED:
        cancel_request(tables, hop)
        link.demand_count -= 1
        tables.nodes[hop.request].version = -1
        link.booked_requests = delete_obsolete_roots(tables, link.booked_requests)
        link.one_hop_requests = delete_obsolete_roots(tables, link.one_hop_requests)


@jit
def update_link(tables: Tables, index: int) -> None:
    """Serve whatever waited for a request of this link that is now gone."""
    link = tables.links[index]
    wake_waiters(tables, index)
    for end in (link.first_end, link.second_end):
        lend_slots(tables, end)
        wake_waiters(tables, ~end)
    if link.pool_count:
        push_task(tables, 0, FILL_POOL, index, 0)


@jit
def release_slots(tables: Tables, index: int, slot_count: int, claimed_count: int, active_count: int) -> None:
    processor = tables.processors[index]
    change_free_slots(tables, index, slot_count)
    processor.claimed_count -= claimed_count
    processor.active_count -= active_count
    share_unclaimed_slots(processor)
    lend_slots(tables, index)
    wake_waiters(tables, ~index)


@jit
def lend_slots(tables: Tables, index: int) -> None:
    """Lend a processor's free slots by urgency. A link that waits for its other end keeps its turn, so none starves."""
    processor, previous = tables.processors[index], (-1, -NEVER_NS, -1)
    kept_count = 0
    while processor.free_count > kept_count:
        best = (NEVER_NS, NEVER_NS, -1)
        for port in range(processor.first_port, processor.first_port + processor.port_count):
            urgency = _compute_urgency(tables, tables.ports[port])
            if previous < urgency < best:
                best = urgency
        if best[2] < 0:
            return
        link, previous = tables.links[best[2]], best
        other = tables.processors[link.first_end + link.second_end - index]
        if _has_slot_for(tables, other, best):
            change_free_slots(tables, link.first_end, -1)
            change_free_slots(tables, link.second_end, -1)
            link.lent_count += 1
            send_credit(tables, best[2])
        else:
            kept_count += 1


@jit
def get_waiters(tables: Tables, resource: int) -> int:
    """Return the heap of those that wait for `resource`, which is a link or the complement of a processor."""
    waiters: int = tables.links[resource].waiters if resource >= 0 else tables.processors[~resource].waiters
    return waiters


@jit
def set_waiters(tables: Tables, resource: int, waiters: int) -> None:
    if resource >= 0:
        tables.links[resource].waiters = waiters
    else:
        tables.processors[~resource].waiters = waiters


@jit
def add_waiter(tables: Tables, resource: int, key: int, kind: int, owner: int, argument: int) -> int:
    waiter = create_node(tables, key, kind, owner, argument)
    set_waiters(tables, resource, merge_heaps(tables.nodes, get_waiters(tables, resource), waiter))
    return waiter


@jit
def find_first_waiter(tables: Tables, resource: int) -> int:
    """Return the node of the most urgent waiter of `resource`, or 0."""
    waiters = delete_obsolete_roots(tables, get_waiters(tables, resource))
    set_waiters(tables, resource, waiters)
    return waiters


@jit
def wake_waiters(tables: Tables, resource: int) -> None:
    if get_waiters(tables, resource):
        push_task(tables, 0, WAKE_WAITERS, resource, 0)


@jit
def _has_slot_for(tables: Tables, processor: Record, urgency: tuple[int, int, int]) -> bool:
    spare_count = processor.free_count
    if 0 < spare_count < processor.port_count:
        for port in range(processor.first_port, processor.first_port + processor.port_count):
            spare_count -= _compute_urgency(tables, tables.ports[port]) < urgency
    return bool(spare_count > 0)


@jit
def _compute_urgency(tables: Tables, index: int) -> tuple[int, int, int]:
    """Return a sort key, which is the highest possible if the link needs no credit."""
    link = tables.links[index]
    if link.lent_count >= min(link.demand_count, link.credit_limit):
        return NEVER_NS, NEVER_NS, index
    has_exclusion = tables.processors[link.first_end].exclusive_attempt or (
        tables.processors[link.second_end].exclusive_attempt
    )
    if has_exclusion and (link.lent_count or not link.booked_requests):
        return NEVER_NS, NEVER_NS, index
    return link.lent_count, tables.nodes[link.booked_requests or link.one_hop_requests].key, index
