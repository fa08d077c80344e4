"""The link generators. One generates while it has a request and a *credit*, which is one slot of each end.

A pair goes to the most urgent request that has arrived by its birth. The scheduler never reads `Tables.generators` or
tells `ORDERED` from `BORN`: it learns of a birth, and of a returned credit, from an event one link delay later.
"""

import math
from typing import Final

from qlease.devices.kernel.events import schedule_event
from qlease.devices.kernel.heap import delete_obsolete_roots, merge_heaps, remove_root
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.loans import announce_period, charge_generation, compute_earliest_start_ns, skip_lent_attempt
from qlease.devices.kernel.random_numbers import draw_for_run
from qlease.devices.kernel.slot_loans import compute_slot_start_ns, has_slots_for_birth
from qlease.devices.kernel.tables import BIRTH, BORN, HERALD, NEVER_NS, ORDERED, Record, Tables
from qlease.protocol.report_codec import PENDING_INPUT, RowKind
from qlease.protocol.reports import POOL_SEQUENCE_COUNT, SEQUENCE_COUNT, SPARE_KEY

_HERALD_KIND: Final = RowKind.HERALD
_LOST_HERALD_KIND: Final = RowKind.LOST_HERALD
# The version of a herald that brings back a credit without a pair.
_NO_PAIR: Final = -1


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
def send_request(tables: Tables, hop: Record) -> None:
    hop.state, hop.start_ns = ORDERED, tables.counters[0].now_ns + tables.links[hop.link].delay_ns
    tables.generators[hop.link].request_count += 1


@jit
def send_credit(tables: Tables, index: int) -> None:
    generator, arrival_ns = tables.generators[index], tables.counters[0].now_ns + tables.links[index].delay_ns
    tables.credits[index, (generator.first_credit + generator.credit_count) % tables.credits.shape[1]] = arrival_ns
    generator.credit_count += 1
    if generator.credit_count > generator.request_count:
        _return_credit(tables, index, arrival_ns)
    elif generator.credit_count == 1:
        _start_generation(tables, index)


@jit
def cancel_request(tables: Tables, hop: Record) -> None:
    """Handle the arrival of an abort at the generator of `hop`."""
    if hop.state == ORDERED:
        generator = tables.generators[hop.link]
        generator.request_count -= 1
        if generator.credit_count > generator.request_count:
            _return_credit(tables, hop.link, tables.counters[0].now_ns)


@jit
def recall_credits(tables: Tables, index: int) -> None:
    while tables.generators[index].credit_count:
        _return_credit(tables, index, tables.counters[0].now_ns)


@jit
def finish_generation(tables: Tables, index: int, version: int) -> None:
    link, generator = tables.links[index], tables.generators[index]
    if version != generator.version or (link.booked_requests and _align_attempt(tables, index)):
        return
    generator.birth_ns = tables.counters[0].now_ns
    if tables.counters[0].is_backbone:
        charge_generation(tables, index)
    elif skip_lent_attempt(tables, index):
        _start_generation(tables, index)
        return
    latest_ns = generator.birth_ns - generator.period_ns
    link.booked_requests, request = _find_request(tables, link.booked_requests, latest_ns)
    if request == 0:
        link.one_hop_requests, request = _find_request(tables, link.one_hop_requests, latest_ns)
    if request and has_slots_for_birth(tables, index, tables.attempts[tables.nodes[request].owner]):
        _herald_pair(tables, index, tables.nodes[request].owner, tables.nodes[request].argument)
    if generator.credit_count:
        _start_generation(tables, index)


@jit
def _align_attempt(tables: Tables, index: int) -> bool:
    """Return whether the attempt that would end now is delayed to the phase of a request after a timeout.

    On an idle route every link begins at its order, so heralds can coincide. A busy link has another phase, so it
    restarts its attempt at such an order. Only the successful attempt has an event, so the delay is applied to that.
    """
    link, generator, now_ns = tables.links[index], tables.generators[index], tables.counters[0].now_ns
    link.booked_requests, request = _find_request(tables, link.booked_requests, now_ns - 1)
    owner, position = tables.nodes[request].owner, tables.nodes[request].argument
    if request == 0 or not tables.attempts[owner].has_timed_out:
        return False
    order_ns = tables.hops[owner, position].start_ns
    if tables.attempts[owner].round_count and generator.start_ns > order_ns:
        # Hops that purify also wait for each other's slots on an idle route, and then begin at their credits.
        return False
    delay_ns = (order_ns - now_ns) % generator.period_ns
    if delay_ns:
        _schedule_birth(tables, index, now_ns, now_ns + delay_ns)
    return bool(delay_ns)


@jit
def _herald_pair(tables: Tables, index: int, attempt_index: int, position: int) -> None:
    generator, counters = tables.generators[index], tables.counters[0]
    attempt, hop = tables.attempts[attempt_index], tables.hops[attempt_index, position]
    if counters.commit_ns >= 0:
        hop.sequence = (index + 1) * POOL_SEQUENCE_COUNT + generator.herald_count
    generator.herald_count += 1
    is_lost = draw_for_run(tables, attempt.run) < generator.loss_probability
    row = append_herald(tables, attempt, _LOST_HERALD_KIND if is_lost else _HERALD_KIND, 2 * position + 1)
    row.link, row.sequence, row.requested_ns = index, hop.sequence, hop.start_ns + counters.pause_ns
    row.value = PENDING_INPUT if attempt.round_count else 0
    if counters.commit_ns >= 0:
        row.key, row.position = SPARE_KEY, 1
    if is_lost:
        hop.sequence += 1
        if hop.sequence == SEQUENCE_COUNT:
            fault_run(tables, attempt.run)
        return
    generator.request_count -= 1
    generator.credit_count -= 1
    generator.first_credit += 1
    hop.state, hop.start_ns = BORN, compute_slot_start_ns(tables, index)
    hop.birth_ns, hop.pause_ns = counters.now_ns, counters.pause_ns
    _send_herald(tables, index, counters.now_ns, attempt_index, attempt.version, position)


@jit
def _return_credit(tables: Tables, index: int, time_ns: int) -> None:
    """Give back the latest credit. A generation without a credit ends."""
    generator, counters = tables.generators[index], tables.counters[0]
    generator.credit_count -= 1
    generator.version += generator.credit_count == 0
    if counters.is_backbone and generator.credit_count == 0 and generator.end_ns > counters.now_ns:
        charge_generation(tables, index)
        generator.end_ns = counters.now_ns
        announce_period(tables, index, counters.now_ns, counters.now_ns)
    _send_herald(tables, index, time_ns, 0, _NO_PAIR, 0)


@jit
def _send_herald(tables: Tables, index: int, time_ns: int, attempt: int, version: int, position: int) -> None:
    herald = tables.nodes[schedule_event(tables, time_ns + tables.links[index].delay_ns, HERALD, attempt, position)]
    herald.version, herald.value = version, index


@jit
def _find_request(tables: Tables, heap: int, latest_ns: int) -> tuple[int, int]:
    """Return `heap`, and its most urgent request that has no pair and has arrived by `latest_ns`, or 0."""
    nodes, skipped = tables.nodes, 0
    while heap:
        hop = tables.hops[nodes[heap].owner, nodes[heap].argument]
        if hop.state == ORDERED and hop.start_ns <= latest_ns:
            break
        root, heap = heap, delete_obsolete_roots(tables, remove_root(nodes, heap))
        skipped = merge_heaps(nodes, skipped, root)
    return merge_heaps(nodes, skipped, heap), heap


@jit
def _start_generation(tables: Tables, index: int) -> None:
    generator = tables.generators[index]
    arrival_ns = tables.credits[index, generator.first_credit % tables.credits.shape[1]]
    generator.start_ns = compute_earliest_start_ns(tables, index, max(arrival_ns, generator.birth_ns))
    # Any request may get this pair, and the most urgent one is the likeliest to.
    request = tables.links[index].booked_requests or tables.links[index].one_hop_requests
    run = tables.attempts[tables.nodes[request].owner].run if request else 0
    failure_count = math.log(1 - draw_for_run(tables, run)) / generator.log_failure
    duration_ns = int(min(math.floor(failure_count + 1) * float(generator.period_ns), float(NEVER_NS >> 2)))
    _schedule_birth(tables, index, generator.start_ns, generator.start_ns + duration_ns)


@jit
def _schedule_birth(tables: Tables, index: int, start_ns: int, end_ns: int) -> None:
    generator = tables.generators[index]
    generator.end_ns = end_ns
    if end_ns - generator.period_ns >= tables.counters[0].now_ns:
        generator.first_freed_count = generator.second_freed_count = 0
    tables.nodes[schedule_event(tables, end_ns, BIRTH, index, 0)].value = generator.version
    if tables.counters[0].is_backbone:
        announce_period(tables, index, start_ns, end_ns)
