"""Follows an attempt from its orders and heralds to its measurements, or to its abort and retry.

The steps of an attempt leave together when it succeeds, so an abort sends nothing to an executor.
"""

from typing import Final

from qlease.devices.kernel.dataflow import CORRECTS_AT_ONCE, NEEDS_FRAME, append_step, follow_edges
from qlease.devices.kernel.events import schedule_event
from qlease.devices.kernel.exclusion import choose_exclusion
from qlease.devices.kernel.fidelity import compute_budget_wait_ns, compute_fidelity
from qlease.devices.kernel.frames import add_frame_source
from qlease.devices.kernel.generation import append_herald, fault_run
from qlease.devices.kernel.heap import push_task
from qlease.devices.kernel.hop_claims import end_claim
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.links import close_order, find_first_waiter, needs_booking, order_pair, update_link
from qlease.devices.kernel.pools import report_reservations, store_spare, take_spare
from qlease.devices.kernel.purification import add_input, finish_round, release_inputs, report_inputs
from qlease.devices.kernel.random_numbers import draw_for_run
from qlease.devices.kernel.routes import fail_attempt, free_attempt
from qlease.devices.kernel.slot_loans import change_free_slots
from qlease.devices.kernel.tables import (
    AWAITS_CORRECTION,
    BEGIN_ATTEMPT,
    BORN,
    CALENDAR_RELEASE,
    CUTOFF,
    END_STEP,
    END_TIME_SLICE,
    HERALDED,
    NEVER_NS,
    RELEASE_SLOTS,
    SWAP_STEP,
    Record,
    Tables,
)
from qlease.devices.kernel.timing import EndTimes, compute_end_times, compute_swapped_ns, get_processor
from qlease.protocol.report_codec import RowKind
from qlease.protocol.reports import ATTEMPT_COUNT, SPARE_KEY, Outcome

# Under `calendar-release`, later attempts of an operation are never released, so a long route cannot starve.
RELEASABLE_ATTEMPT_COUNT: Final = 4
_ABORT_KIND: Final = RowKind.ABORT
_BOOKING_CONFLICT: Final = int(Outcome.BOOKING_CONFLICT)
_LOW_FIDELITY: Final = int(Outcome.LOW_FIDELITY)
_ROUTE_TIMEOUT: Final = int(Outcome.ROUTE_TIMEOUT)
_SWAP_FAILURE: Final = int(Outcome.SWAP_FAILURE)
_TOO_OLD: Final = int(Outcome.TOO_OLD)


@jit
def order_pairs(tables: Tables, index: int) -> None:
    """Start the generation of an attempt that has its claims. A hop with a usable spare needs none."""
    attempt, counters = tables.attempts[index], tables.counters[0]
    attempt.start_ns, hop_count = counters.now_ns, attempt.hop_count
    if counters.protocol == CALENDAR_RELEASE and hop_count > 1 and _should_release(tables, index):
        fail_attempt(tables, index, _BOOKING_CONFLICT, counters.now_ns)
    elif attempt.generation_step:
        order_pair(tables, index, 0 if attempt.generation_step > 0 else hop_count - 1)
    else:
        max_age_ns = tables.runs[attempt.run].max_age_ns
        earliest_ns = _compute_due_ns(tables, index) - max_age_ns if counters.commit_ns >= 0 else 0
        earliest_ns = max(earliest_ns, tables.runs[attempt.run].pool_start_ns)
        for position in range(hop_count):
            link = tables.hops[index, position].link
            if counters.commit_ns >= 0 and take_spare(tables, index, position, earliest_ns):
                _add_pair(tables, index, position)
            else:
                order_pair(tables, index, position)
            if counters.commit_ns >= 0:
                update_link(tables, link)


@jit
def handle_herald(tables: Tables, index: int, version: int, position: int, link_index: int) -> None:
    """A herald whose `version` is not its attempt's only frees the slots."""
    link = tables.links[link_index]
    link.lent_count -= 1
    if version != tables.attempts[index].version:
        change_free_slots(tables, link.first_end, 1)
        change_free_slots(tables, link.second_end, 1)
    elif not tables.attempts[index].round_count:
        _add_pair(tables, index, position)
    elif add_input(tables, index, position):
        check_cutoff(tables, index)
    update_link(tables, link_index)


@jit
def handle_parity_bits(tables: Tables, index: int, position: int, number: int) -> None:
    if finish_round(tables, index, position, number):
        link = tables.hops[index, position].link
        _add_pair(tables, index, position)
        update_link(tables, link)


@jit
def end_time_slice(tables: Tables, index: int) -> None:
    """Yield the claims of an attempt without a pair if others wait. Generation has no memory, so that loses nothing."""
    attempt, counters = tables.attempts[index], tables.counters[0]
    if attempt.heralded_count or attempt.outcome:
        return
    for position in range(attempt.hop_count + 1):
        hop = tables.hops[index, position]
        if find_first_waiter(tables, ~hop.processor) or (hop.is_booked and find_first_waiter(tables, hop.link)):
            fail_attempt(tables, index, _ROUTE_TIMEOUT, counters.now_ns)
            return
    schedule_event(tables, counters.now_ns + counters.time_slice_ns, END_TIME_SLICE, index, 0)


@jit
def check_cutoff(tables: Tables, index: int) -> None:
    """Finish a complete attempt. Abort one that cannot be in time or have its fidelity, or else check again later."""
    attempt, counters = tables.attempts[index], tables.counters[0]
    if attempt.outcome or attempt.expiry_ns == NEVER_NS:
        return
    times = compute_end_times(tables, index)
    due_ns = max(times.first_due_ns, times.last_due_ns)
    spare_ns = min(
        attempt.expiry_ns - due_ns, attempt.first_herald_ns + tables.runs[attempt.run].cutoff_ns + 1 - counters.now_ns
    )
    budget_ns = compute_budget_wait_ns(tables, index, times) if tables.runs[attempt.run].min_fidelity else NEVER_NS
    if spare_ns <= 0 or budget_ns == 0:
        attempt.has_timed_out = 1
        attempt.contended_timeout_count += attempt.is_contended
        fail_attempt(tables, index, _ROUTE_TIMEOUT if spare_ns <= 0 else _LOW_FIDELITY, counters.now_ns)
    elif attempt.heralded_count < attempt.hop_count:
        schedule_event(tables, counters.now_ns + min(spare_ns, budget_ns), CUTOFF, index, 0)
    elif attempt.oldest_ns + tables.runs[attempt.run].max_age_ns <= due_ns + counters.pause_ns:
        fail_attempt(tables, index, _TOO_OLD, counters.now_ns)
    else:
        for position in range(1, attempt.hop_count if counters.commit_ns >= 0 else 0):
            _swap_halves(tables, index, position)
        if not attempt.outcome:
            _finish_attempt(tables, index, times)


@jit
def retry_attempt(tables: Tables, index: int) -> None:
    """Handle the time at which the whole route knows of an abort. After its turn, an attempt queues behind others."""
    attempt = tables.attempts[index]
    report_reservations(tables, index)
    append_herald(tables, attempt, _ABORT_KIND, -1).value = attempt.outcome
    withdraw_attempt(tables, index)
    if attempt.outcome != _BOOKING_CONFLICT:
        deadline_ns = tables.counters[0].now_ns + tables.runs[attempt.run].allowance_ns
        attempt.deadline_ns, attempt.claim_number = max(attempt.deadline_ns, deadline_ns), 0
        choose_exclusion(tables, attempt)
    attempt.key += 1
    if attempt.key % ATTEMPT_COUNT == 0:
        fault_run(tables, attempt.run)
    else:
        end_claim(tables, attempt)
        push_task(tables, 0, BEGIN_ATTEMPT, index, 0)


@jit
def drop_spare(tables: Tables, index: int) -> None:
    report_reservations(tables, index)
    withdraw_attempt(tables, index)
    free_attempt(tables, index)


@jit
def withdraw_attempt(tables: Tables, index: int) -> None:
    """Cancel the orders of an attempt and free its slots. A herald that is under way frees its own."""
    attempt = tables.attempts[index]
    for position in range(attempt.hop_count):
        close_order(tables, tables.hops[index, position])
    attempt.version += 1
    if attempt.round_count:
        release_inputs(tables, index)
    if attempt.key == SPARE_KEY:
        tables.links[tables.hops[index, 0].link].spare_count -= 1
    for position in range(attempt.hop_count):
        update_link(tables, tables.hops[index, position].link)
    for position in range(attempt.hop_count + 1 if attempt.hop_count else 0):
        if not tables.hops[index, position].is_released:
            _release_halves(tables, index, position, tables.counters[0].now_ns)
    attempt.hop_count = 0


@jit
def _should_release(tables: Tables, index: int) -> bool:
    """Return whether a link of the route is behind its calendar."""
    attempt = tables.attempts[index]
    if attempt.key % ATTEMPT_COUNT < RELEASABLE_ATTEMPT_COUNT and not attempt.generation_step:
        for position in range(attempt.hop_count):
            link = tables.links[tables.hops[index, position].link]
            if link.booked_requests and min(link.demand_count, link.booked_count - 1) >= link.backlog_limit:
                return True
    return False


@jit
def _compute_due_ns(tables: Tables, index: int) -> int:
    times = compute_end_times(tables, index)
    return max(times.first_due_ns, times.last_due_ns)


@jit
def _add_pair(tables: Tables, index: int, position: int) -> None:
    attempt, hop, counters = tables.attempts[index], tables.hops[index, position], tables.counters[0]
    close_order(tables, hop)
    hop.state = HERALDED
    link = tables.links[hop.link]
    link.booking_turn += link.booking_turn <= 0 and not needs_booking(attempt)
    attempt.heralded_count += 1
    attempt.first_herald_ns = min(attempt.first_herald_ns, counters.now_ns)
    expiry_ns = hop.birth_ns + tables.runs[attempt.run].max_age_ns
    is_oldest = expiry_ns < attempt.expiry_ns
    if is_oldest:
        attempt.expiry_ns, attempt.oldest_ns = expiry_ns, hop.birth_ns + hop.pause_ns
    if attempt.key == SPARE_KEY:
        attempt.start_ns = counters.now_ns
        store_spare(tables, index, attempt.expiry_ns - (_compute_due_ns(tables, index) - counters.now_ns))
        return
    if counters.commit_ns < 0:
        for stop in range(max(position, 1), min(position + 2, attempt.hop_count)):
            if tables.hops[index, stop - 1].state == tables.hops[index, stop].state:
                _swap_halves(tables, index, stop)
    if attempt.generation_step and attempt.heralded_count < attempt.hop_count and not attempt.outcome:
        order_pair(tables, index, position + attempt.generation_step)
    if is_oldest or attempt.heralded_count == attempt.hop_count or tables.runs[attempt.run].min_fidelity:
        check_cutoff(tables, index)


@jit
def _swap_halves(tables: Tables, index: int, position: int) -> None:
    swapped_ns = compute_swapped_ns(tables, index, position)
    _release_halves(tables, index, position, swapped_ns)
    if (
        draw_for_run(tables, tables.attempts[index].run) >= get_processor(tables, index, position).swap_probability
        and not tables.attempts[index].outcome
    ):
        fail_attempt(tables, index, _SWAP_FAILURE, swapped_ns)


@jit
def _release_halves(tables: Tables, index: int, position: int, time_ns: int) -> None:
    """Free the claim of one processor, and the slots of the halves that it has, at `time_ns`."""
    hop_count, stop, counters = tables.attempts[index].hop_count, tables.hops[index, position], tables.counters[0]
    processor = tables.processors[stop.processor]
    processor.swap_claim_count -= stop.has_swap_claim
    if processor.exclusive_attempt == index:
        processor.exclusive_attempt = 0
    stop.is_released, stop.has_swap_claim, half_count = 1, 0, 0
    for hop_index in range(max(position - 1, 0), min(position + 1, hop_count)):
        hop = tables.hops[index, hop_index]
        half_count += hop.state == HERALDED
        if counters.is_tracing and hop.state >= BORN:
            slot = tables.slots[counters.slot_count]
            counters.slot_count += 1
            slot.processor, slot.start_ns = stop.processor, hop.start_ns + hop.pause_ns
            herald_ns = hop.birth_ns + tables.links[hop.link].delay_ns
            # A pause does not lengthen the storage time of a one-hop pair, and so not its hold either.
            pause_ns = hop.pause_ns if hop_count == 1 else counters.pause_ns
            slot.end_ns = (max(time_ns, herald_ns) if hop.state == HERALDED else herald_ns) + pause_ns
    if half_count or stop.is_claimed:
        event = tables.nodes[schedule_event(tables, time_ns, RELEASE_SLOTS, stop.processor, half_count)]
        event.value, event.execution = stop.is_claimed, stop.is_active


@jit
def _finish_attempt(tables: Tables, index: int, times: EndTimes) -> None:
    attempt = tables.attempts[index]
    report_reservations(tables, index)
    if tables.runs[attempt.run].coherence_ns:
        tables.runs[attempt.run].fidelity_sum += compute_fidelity(tables, index, times)
        report_inputs(tables, index)
    for position in range(1, attempt.hop_count):
        _append_share(tables, index, SWAP_STEP, position, compute_swapped_ns(tables, index, position))
    _measure_end(tables, index, 0, times.first_ns, times.first_due_ns, times.swap_bits_ns)
    _measure_end(tables, index, attempt.hop_count, times.last_ns, times.last_due_ns, times.swap_bits_ns)
    run = tables.runs[attempt.run]
    source = tables.rows[run.first_row + attempt.first_row].frame_source
    if source and run.frame_node_count:
        first_ns = times.first_ns + get_processor(tables, index, 0).delay_ns
        last_ns = times.last_ns + get_processor(tables, index, attempt.hop_count).delay_ns
        add_frame_source(tables, attempt.run, attempt.execution, source, 0, max(first_ns, last_ns, times.swap_bits_ns))
    free_attempt(tables, index)


@jit
def _append_share(tables: Tables, index: int, kind: int, position: int, finished_ns: int) -> Record:
    """Return the step of the processor at `position`."""
    attempt = tables.attempts[index]
    step = append_step(tables, attempt.run, kind, attempt.key, tables.hops[index, position].processor, finished_ns)
    step.first_end, step.last_end = tables.hops[index, 0].processor, tables.hops[index, attempt.hop_count].processor
    step.position, step.hop_count = position, attempt.hop_count
    step.oldest_ns = attempt.oldest_ns
    step.frame_source = tables.rows[tables.runs[attempt.run].first_row + attempt.first_row].frame_source
    if position > 0:
        step.previous_sequence = tables.hops[index, position - 1].sequence
        step.storage_ns += finished_ns - tables.hops[index, position - 1].birth_ns
    if position < attempt.hop_count:
        step.next_sequence = tables.hops[index, position].sequence
        step.storage_ns += finished_ns - tables.hops[index, position].birth_ns
    return step


@jit
def _measure_end(tables: Tables, index: int, position: int, measured_ns: int, due_ns: int, swap_bits_ns: int) -> None:
    attempt, pause_ns = tables.attempts[index], tables.counters[0].pause_ns
    run, row_index = tables.runs[attempt.run], attempt.second_row if position else attempt.first_row
    roles = tables.rows[run.first_row + row_index].roles
    awaits_correction = not run.defers_corrections or roles & CORRECTS_AT_ONCE != 0
    step = _append_share(tables, index, END_STEP, position, measured_ns)
    step.ready_ns = (attempt.second_ready_ns if position else attempt.first_ready_ns) + pause_ns
    step.due_ns, step.swap_bits_ns = due_ns + pause_ns, swap_bits_ns + pause_ns
    step.roles = roles | AWAITS_CORRECTION * awaits_correction
    step.input_count = attempt.second_signal_count if position else attempt.first_signal_count
    step.input_count += attempt.hop_count + (roles & NEEDS_FRAME != 0)
    _release_halves(tables, index, position, measured_ns)
    follow_edges(tables, attempt.run, attempt.execution, row_index, 0, due_ns if awaits_correction else measured_ns)
