"""The protocols `try-release` and `wound-wait`, in which a claim travels along its route and takes one stop at a time.

At a conflict, `wound-wait` aborts a younger, unfinished claim for each slot, or else waits, so waits form no
cycle. `try-release` aborts and backs off. After its longest backoff it does as `wound-wait`, so it cannot starve.
"""

from typing import Final

from qlease.devices.kernel.events import schedule_event
from qlease.devices.kernel.heap import delete_root, insert_node, is_obsolete
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.links import add_waiter, find_first_waiter
from qlease.devices.kernel.random_numbers import draw_for_run
from qlease.devices.kernel.routes import book_link, count_claimed_slots, fail_attempt, schedule_orders, serve_queue
from qlease.devices.kernel.tables import CLAIM_STOP, NEVER_NS, WOUND_WAIT, Record, Tables
from qlease.model.swapping import MAX_BACKOFF_FACTOR
from qlease.protocol.reports import ATTEMPT_COUNT, Outcome

_NO_BLOCKER: Final = NEVER_NS
_BOOKING_CONFLICT: Final = int(Outcome.BOOKING_CONFLICT)


@jit
def begin_claim(tables: Tables, index: int) -> None:
    """The first end starts the claim when it can know that the last end is ready. A conflict keeps the claim's age."""
    attempt, counters = tables.attempts[index], tables.counters[0]
    if attempt.claim_number == 0:
        counters.claim_count = attempt.claim_number = counters.claim_count + 1
    delay_ns = tables.hops[index, attempt.hop_count].offset_ns
    if not _should_wait(tables, index):
        generation_ns = tables.links[tables.hops[index, 0].link].generation_ns
        delay_ns += int(draw_for_run(tables, attempt.run) * (attempt.key % ATTEMPT_COUNT) * generation_ns)
    attempt.is_claiming = 1
    schedule_event(tables, counters.now_ns + delay_ns, CLAIM_STOP, index, 0)


@jit
def find_claim_blocker(tables: Tables, index: int, position: int) -> int:
    """Return the resource that keeps the claim from the stop at `position`. No claim overtakes an older waiter."""
    attempt, hop = tables.attempts[index], tables.hops[index, position]
    processor, waiter = tables.processors[hop.processor], find_first_waiter(tables, ~hop.processor)
    if attempt.outcome:
        return _NO_BLOCKER
    if position < attempt.hop_count and tables.links[hop.link].booked_count >= tables.links[hop.link].window:
        return int(hop.link)
    is_full = processor.claimed_count + count_claimed_slots(processor, attempt, position) > processor.claim_limit
    return (
        int(~hop.processor) if is_full or (waiter and tables.nodes[waiter].key < attempt.claim_number) else _NO_BLOCKER
    )


@jit
def claim_stop(tables: Tables, index: int, position: int) -> None:
    attempt, hop, now_ns = tables.attempts[index], tables.hops[index, position], tables.counters[0].now_ns
    if attempt.outcome:
        return
    blocker = find_claim_blocker(tables, index, position)
    if blocker == _NO_BLOCKER:
        processor = tables.processors[hop.processor]
        hop.is_claimed = count_claimed_slots(processor, attempt, position)
        processor.claimed_count += hop.is_claimed
        _delete_started_claimants(tables, hop.processor)
        processor.claimants = insert_node(tables, processor.claimants, -attempt.claim_number, CLAIM_STOP, index, 0)
        if position < attempt.hop_count:
            schedule_event(tables, now_ns + tables.links[hop.link].delay_ns, CLAIM_STOP, index, position + 1)
        else:
            _book_links(tables, index, now_ns + hop.offset_ns)
    elif _should_wait(tables, index):
        add_waiter(tables, blocker, attempt.claim_number, CLAIM_STOP, index, position)
        for _ in range(count_claimed_slots(tables.processors[hop.processor], attempt, position) if blocker < 0 else 0):
            abort_younger_claim(tables, hop.processor, attempt.claim_number)
    else:
        fail_attempt(tables, index, _BOOKING_CONFLICT, now_ns)


@jit
def end_claim(tables: Tables, attempt: Record) -> None:
    """Let the next attempt between the same parts claim, because they do so one at a time."""
    if attempt.is_claiming:
        attempt.is_claiming = 0
        serve_queue(tables, attempt)


@jit
def _should_wait(tables: Tables, index: int) -> bool:
    is_wound_wait = tables.counters[0].protocol == WOUND_WAIT
    return bool(is_wound_wait or tables.attempts[index].key % ATTEMPT_COUNT > MAX_BACKOFF_FACTOR)


@jit
def _book_links(tables: Tables, index: int, start_ns: int) -> None:
    attempt = tables.attempts[index]
    end_claim(tables, attempt)
    for position in range(attempt.hop_count):
        book_link(tables, attempt, tables.hops[index, position])
    schedule_orders(tables, index, start_ns)


@jit
def _delete_started_claimants(tables: Tables, index: int) -> None:
    processor = tables.processors[index]
    while processor.claimants:
        holder = tables.attempts[tables.nodes[processor.claimants].owner]
        if holder.is_claiming and not holder.outcome and not is_obsolete(tables, processor.claimants):
            return
        processor.claimants = delete_root(tables, processor.claimants)


@jit
def abort_younger_claim(tables: Tables, index: int, claim_number: int) -> bool:
    """Return whether the processor had an unfinished claim that is younger than `claim_number`."""
    _delete_started_claimants(tables, index)
    youngest = tables.processors[index].claimants
    if youngest and -tables.nodes[youngest].key > claim_number:
        fail_attempt(tables, tables.nodes[youngest].owner, _BOOKING_CONFLICT, tables.counters[0].now_ns)
        return True
    return False
