"""The link generators, and the lending of slots to them.

A link generates while it has a request and a *credit*, which is one slot of each end. The scheduler learns of a birth
from its herald, and its orders and credits take the link's delay. A pair goes to the most urgent request at its birth.
"""

import math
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
from qlease.devices.kernel.tables import (
    BIRTH,
    BORN,
    CREDIT,
    HERALD,
    NEVER_NS,
    ORDERED,
    REQUEST,
    WAKE_WAITERS,
    Record,
    Tables,
)
from qlease.model.slots import CREDIT_TARGET
from qlease.protocol import report_codec
from qlease.protocol.reports import SEQUENCE_COUNT

_HERALD_KIND: Final = report_codec.RowKind.HERALD
_LOST_HERALD_KIND: Final = report_codec.RowKind.LOST_HERALD


@jit
def draw_uniform(tables: Tables) -> float:
    counters = tables.counters[0]
    counters.random_index += 1
    return float(tables.randoms[counters.random_index - 1])


@jit
def fault_run(tables: Tables, run: int) -> None:
    tables.runs[run].is_faulted = 1
    tables.counters[0].fault_count += 1


@jit
def append_herald(tables: Tables, attempt: Record, kind: int, position: int) -> Record:
    """Return a new row of the controller's report, at the present time. Its other fields are 0."""
    counters = tables.counters[0]
    row = tables.heralds[counters.herald_count]
    counters.herald_count += 1
    row.run, row.key, row.kind, row.position = tables.runs[attempt.run].number, attempt.key, kind, position
    row.time_ns = counters.now_ns + counters.pause_ns
    return row


@jit
def order_pair(tables: Tables, attempt: int, position: int) -> None:
    hop = tables.hops[attempt, position]
    link = tables.links[hop.link]
    hop.state, link.latest_priority = ORDERED, tables.attempts[attempt].priority
    link.demand_count += 1
    # An order and a credit count from the end of the first attempt period after their arrival.
    schedule_event(tables, tables.counters[0].now_ns + link.delay_ns + link.period_ns, REQUEST, attempt, position)
    if link.lent_count < CREDIT_TARGET:
        lend_slots(tables, link.first_end)


@jit
def accept_request(tables: Tables, attempt: int, position: int) -> None:
    hop = tables.hops[attempt, position]
    link = tables.links[hop.link]
    request = create_node(tables, tables.attempts[attempt].priority, REQUEST, attempt, position)
    hop.start_ns = tables.counters[0].now_ns - link.period_ns
    if tables.attempts[attempt].hop_count > 1:
        link.booked_requests = merge_heaps(tables.nodes, link.booked_requests, request)
    else:
        link.one_hop_requests = merge_heaps(tables.nodes, link.one_hop_requests, request)
    _start_generation(tables, hop.link)


@jit
def accept_credit(tables: Tables, index: int) -> None:
    tables.links[index].credit_count += 1
    return_surplus_credits(tables, index)
    _start_generation(tables, index)


@jit
def return_surplus_credits(tables: Tables, index: int) -> None:
    """Free the slots of withdrawn orders. A generation without a credit ends."""
    link = tables.links[index]
    while link.credit_count and link.lent_count > link.demand_count:
        link.credit_count -= 1
        link.lent_count -= 1
        if link.credit_count == 0 and link.is_generating:
            link.is_generating = 0
            link.version += 1
        free_slots(tables, link.first_end, 1)
        free_slots(tables, link.second_end, 1)


@jit
def finish_generation(tables: Tables, index: int, version: int) -> None:
    link, counters = tables.links[index], tables.counters[0]
    if version != link.version:
        return
    link.is_generating, link.birth_ns = 0, counters.now_ns
    request = _find_next_request(tables, link)
    if request == 0:
        return
    attempt_index, position = tables.nodes[request].owner, tables.nodes[request].argument
    attempt, hop = tables.attempts[attempt_index], tables.hops[attempt_index, position]
    is_lost = draw_uniform(tables) < link.loss_probability
    row = append_herald(tables, attempt, _LOST_HERALD_KIND if is_lost else _HERALD_KIND, 2 * position + 1)
    row.link, row.sequence, row.requested_ns = index, hop.sequence, hop.start_ns + counters.pause_ns
    link.herald_count += 1
    if is_lost:
        hop.sequence += 1
        if hop.sequence == SEQUENCE_COUNT:
            fault_run(tables, attempt.run)
            return
    else:
        if request == link.booked_requests:
            link.booked_requests = delete_root(tables, request)
        else:
            link.one_hop_requests = delete_root(tables, request)
        link.credit_count -= 1
        hop.state, hop.start_ns, hop.birth_ns = BORN, link.start_ns, counters.now_ns
        if attempt.oldest_ns == NEVER_NS:
            attempt.oldest_ns, attempt.oldest_pause_ns = counters.now_ns, counters.pause_ns
        herald = tables.nodes[schedule_event(tables, counters.now_ns + link.delay_ns, HERALD, attempt_index, position)]
        herald.version, herald.value = attempt.version, index
    _start_generation(tables, index)


@jit
def free_slots(tables: Tables, processor: int, count: int) -> None:
    tables.processors[processor].free_count += count
    lend_slots(tables, processor)


@jit
def lend_slots(tables: Tables, index: int) -> None:
    """Lend a processor's free slots by urgency. A link that waits for its other end keeps its turn, so none starves."""
    processor, previous = tables.processors[index], (-1, -NEVER_NS, -1)
    kept_count = 0
    while processor.free_count > kept_count:
        best = (CREDIT_TARGET, NEVER_NS, -1)
        for port in range(processor.first_port, processor.first_port + processor.port_count):
            urgency = _compute_urgency(tables, tables.ports[port])
            if previous < urgency < best and urgency[0] < CREDIT_TARGET:
                best = urgency
        if best[2] < 0:
            return
        link, previous = tables.links[best[2]], best
        other = tables.processors[link.first_end + link.second_end - index]
        if _has_slot_for(tables, other, best):
            processor.free_count -= 1
            other.free_count -= 1
            link.lent_count += 1
            schedule_event(tables, tables.counters[0].now_ns + link.delay_ns + link.period_ns, CREDIT, best[2], 0)
        else:
            kept_count += 1


@jit
def wake_waiters(tables: Tables, resource: int) -> None:
    """Have the bookings that wait for `resource` try again. It is a link, or the complement of a processor."""
    if tables.links[resource].waiters if resource >= 0 else tables.processors[~resource].waiters:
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
    """Return a sort key. It begins with `CREDIT_TARGET` if the link needs no credit."""
    link = tables.links[index]
    if link.lent_count >= min(link.demand_count, CREDIT_TARGET):
        return CREDIT_TARGET, NEVER_NS, index
    request = link.booked_requests or link.one_hop_requests
    return link.lent_count, tables.nodes[request].key if request else link.latest_priority, index


@jit
def _find_next_request(tables: Tables, link: Record) -> int:
    link.booked_requests = delete_obsolete_roots(tables, link.booked_requests)
    link.one_hop_requests = delete_obsolete_roots(tables, link.one_hop_requests)
    request: int = link.booked_requests or link.one_hop_requests
    return request


@jit
def _start_generation(tables: Tables, index: int) -> None:
    link = tables.links[index]
    if link.is_generating or link.credit_count == 0 or _find_next_request(tables, link) == 0:
        return
    link.is_generating, link.start_ns = 1, max(tables.counters[0].now_ns - link.period_ns, link.birth_ns)
    failure_count = math.log(1 - draw_uniform(tables)) / link.log_failure
    duration_ns = int(min(math.floor(failure_count + 1) * float(link.period_ns), float(NEVER_NS >> 2)))
    tables.nodes[schedule_event(tables, link.start_ns + duration_ns, BIRTH, index, 0)].value = link.version
