"""Follows an attempt from its heralds to its measurements, or to its abort and retry.

A processor between the ends swaps as soon as it has both halves. An end measures once it can know of every swap and of
the other end's half. The steps of an attempt leave together when it succeeds, so an abort sends nothing to an executor.
"""

from typing import Final

from qlease.devices.kernel.booking import count_slots
from qlease.devices.kernel.dataflow import CORRECTS_AT_ONCE, NEEDS_FRAME, append_step, follow_edges
from qlease.devices.kernel.frames import add_frame_source
from qlease.devices.kernel.heap import schedule_event
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.links import (
    append_herald,
    draw_uniform,
    fault_run,
    free_slots,
    lend_slots,
    return_surplus_credits,
    wake_waiters,
)
from qlease.devices.kernel.tables import (
    ABORT,
    AWAITS_CORRECTION,
    BEGIN_ATTEMPT,
    BORN,
    CUTOFF,
    END_STEP,
    HERALDED,
    NEVER_NS,
    ORDERED,
    RELEASE_SLOTS,
    SWAP_STEP,
    Record,
    Tables,
)
from qlease.protocol.report_codec import RowKind
from qlease.protocol.reports import ATTEMPT_COUNT, Outcome

_ABORT_KIND: Final = RowKind.ABORT
_ROUTE_TIMEOUT: Final = int(Outcome.ROUTE_TIMEOUT)
_SWAP_FAILURE: Final = int(Outcome.SWAP_FAILURE)
_TOO_OLD: Final = int(Outcome.TOO_OLD)


@jit
def handle_herald(tables: Tables, index: int, version: int, position: int, link_index: int) -> None:
    attempt, link = tables.attempts[index], tables.links[link_index]
    link.demand_count -= 1
    link.lent_count -= 1
    if version != attempt.version:
        tables.processors[link.first_end].free_count += 1
        tables.processors[link.second_end].free_count += 1
    else:
        tables.hops[index, position].state = HERALDED
        attempt.heralded_count += 1
        if attempt.hop_count > 1:
            link.booked_count -= 1
            _swap_if_ready(tables, index, position)
            _swap_if_ready(tables, index, position + 1)
        if attempt.heralded_count == attempt.hop_count or attempt.heralded_count == 1:
            check_cutoff(tables, index)
    _update_link(tables, link_index)


@jit
def check_cutoff(tables: Tables, index: int) -> None:
    """Finish a complete attempt. Abort one that cannot be in time, or else check again when that may be so."""
    attempt, counters = tables.attempts[index], tables.counters[0]
    if attempt.outcome:
        return
    first_ns, last_ns, swap_bits_ns = _compute_measured_times(tables, index)
    first_due_ns, last_due_ns = _compute_due_times(tables, index, first_ns, last_ns, swap_bits_ns)
    spare_ns = attempt.oldest_ns + counters.max_age_ns - max(first_due_ns, last_due_ns)
    if spare_ns <= 0:
        _fail_attempt(tables, index, _ROUTE_TIMEOUT, counters.now_ns)
    elif attempt.heralded_count < attempt.hop_count:
        schedule_event(tables, counters.now_ns + spare_ns, CUTOFF, index, 0)
    elif spare_ns <= counters.pause_ns - attempt.oldest_pause_ns:
        _fail_attempt(tables, index, _TOO_OLD, counters.now_ns)
    else:
        for position in range(1, attempt.hop_count):
            _append_share(tables, index, SWAP_STEP, position, _compute_swapped_ns(tables, index, position))
        _measure_end(tables, index, 0, first_ns, first_due_ns, swap_bits_ns)
        _measure_end(tables, index, attempt.hop_count, last_ns, last_due_ns, swap_bits_ns)
        run = tables.runs[attempt.run]
        source = tables.rows[run.first_row + attempt.first_row].frame_source
        if source and run.frame_node_count:
            first_ns += _get_processor(tables, index, 0).delay_ns
            last_ns += _get_processor(tables, index, attempt.hop_count).delay_ns
            add_frame_source(tables, attempt.run, attempt.execution, source, 0, max(first_ns, last_ns, swap_bits_ns))
        free_attempt(tables, index)


@jit
def retry_attempt(tables: Tables, index: int) -> None:
    """Handle the time at which the whole route knows of an abort."""
    attempt = tables.attempts[index]
    append_herald(tables, attempt, _ABORT_KIND, -1).value = attempt.outcome
    withdraw_attempt(tables, index)
    attempt.key += 1
    if attempt.key % ATTEMPT_COUNT == 0:
        fault_run(tables, attempt.run)
    else:
        schedule_event(tables, 0, BEGIN_ATTEMPT, index, 0)


@jit
def withdraw_attempt(tables: Tables, index: int) -> None:
    """Cancel the orders of an attempt and free its slots. A herald that is under way frees its own."""
    attempt = tables.attempts[index]
    attempt.version += 1
    for position in range(attempt.hop_count):
        hop = tables.hops[index, position]
        link = tables.links[hop.link]
        link.demand_count -= hop.state == ORDERED
        link.booked_count -= attempt.hop_count > 1 and hop.state != HERALDED
        return_surplus_credits(tables, hop.link)
        _update_link(tables, hop.link)
    for position in range(attempt.hop_count + 1 if attempt.hop_count else 0):
        if not tables.hops[index, position].is_released:
            _release_halves(tables, index, position, tables.counters[0].now_ns)
    attempt.hop_count = 0


@jit
def free_attempt(tables: Tables, index: int) -> None:
    attempt, counters = tables.attempts[index], tables.counters[0]
    tables.runs[attempt.run].attempt_count -= 1
    attempt.version += 1
    attempt.operation_version += 1
    attempt.run, attempt.next_free, counters.free_attempt = 0, counters.free_attempt, index
    counters.free_attempt_count += 1


@jit
def release_slots(tables: Tables, processor: int, slot_count: int, claimed_count: int) -> None:
    tables.processors[processor].claimed_count -= claimed_count
    free_slots(tables, processor, slot_count)
    wake_waiters(tables, ~processor)


@jit
def _update_link(tables: Tables, index: int) -> None:
    """Serve whatever waited for a request of this link that is now gone."""
    wake_waiters(tables, index)
    for end in (tables.links[index].first_end, tables.links[index].second_end):
        lend_slots(tables, end)
        wake_waiters(tables, ~end)


@jit
def _get_processor(tables: Tables, index: int, position: int) -> Record:
    return tables.processors[tables.hops[index, position].processor]


@jit
def _get_herald_ns(tables: Tables, index: int, position: int) -> int:
    """Return when a hop's herald arrived, or the present time if it has not."""
    hop = tables.hops[index, position]
    time_ns: int = (
        hop.birth_ns + tables.links[hop.link].delay_ns if hop.state == HERALDED else tables.counters[0].now_ns
    )
    return time_ns


@jit
def _compute_swapped_ns(tables: Tables, index: int, position: int) -> int:
    start_ns = max(_get_herald_ns(tables, index, position - 1), _get_herald_ns(tables, index, position))
    return start_ns + int(_get_processor(tables, index, position).measurement_ns)


@jit
def _compute_measured_times(tables: Tables, index: int) -> tuple[int, int, int]:
    """Return when each end has measured, and when the last bit of a swap is at a coordinator."""
    hop_count, swap_bits_ns = tables.attempts[index].hop_count, -NEVER_NS
    first_ns, last_ns = _get_herald_ns(tables, index, 0), _get_herald_ns(tables, index, hop_count - 1)
    if hop_count > 1:
        propagation_ns = tables.hops[index, hop_count].offset_ns
        first_ns, last_ns = max(first_ns, last_ns + propagation_ns), max(last_ns, first_ns + propagation_ns)
        for position in range(1, hop_count):
            swapped_ns, offset_ns = _compute_swapped_ns(tables, index, position), tables.hops[index, position].offset_ns
            first_ns = max(first_ns, swapped_ns + offset_ns)
            last_ns = max(last_ns, swapped_ns + propagation_ns - offset_ns)
            swap_bits_ns = max(swap_bits_ns, swapped_ns + _get_processor(tables, index, position).delay_ns)
    first, last = _get_processor(tables, index, 0), _get_processor(tables, index, hop_count)
    return first_ns + first.measurement_ns, last_ns + last.measurement_ns, swap_bits_ns


@jit
def _compute_due_times(tables: Tables, index: int, first_ns: int, last_ns: int, swap_bits_ns: int) -> tuple[int, int]:
    """Return when each end has its correction."""
    first_delay_ns = _get_processor(tables, index, 0).delay_ns
    last_delay_ns = _get_processor(tables, index, tables.attempts[index].hop_count).delay_ns
    return (
        max(first_ns, max(last_ns + last_delay_ns, swap_bits_ns) + first_delay_ns),
        max(last_ns, max(first_ns + first_delay_ns, swap_bits_ns) + last_delay_ns),
    )


@jit
def _fail_attempt(tables: Tables, index: int, outcome: int, time_ns: int) -> None:
    attempt = tables.attempts[index]
    attempt.outcome = outcome
    schedule_event(tables, time_ns + tables.hops[index, attempt.hop_count].offset_ns, ABORT, index, 0)


@jit
def _swap_if_ready(tables: Tables, index: int, position: int) -> None:
    attempt = tables.attempts[index]
    if not 0 < position < attempt.hop_count:
        return
    if tables.hops[index, position - 1].state == tables.hops[index, position].state == HERALDED:
        swapped_ns = _compute_swapped_ns(tables, index, position)
        _release_halves(tables, index, position, swapped_ns)
        if draw_uniform(tables) >= _get_processor(tables, index, position).swap_probability and not attempt.outcome:
            _fail_attempt(tables, index, _SWAP_FAILURE, swapped_ns)


@jit
def _release_halves(tables: Tables, index: int, position: int, time_ns: int) -> None:
    """Free the claim of one processor, and the slots of the halves that it has, at `time_ns`."""
    hop_count, stop, counters = tables.attempts[index].hop_count, tables.hops[index, position], tables.counters[0]
    stop.is_released, half_count = 1, 0
    for hop_index in range(max(position - 1, 0), min(position + 1, hop_count)):
        hop = tables.hops[index, hop_index]
        half_count += hop.state == HERALDED
        if counters.is_tracing and hop.state >= BORN:
            slot = tables.slots[counters.slot_count]
            counters.slot_count += 1
            slot.processor, slot.start_ns = stop.processor, hop.start_ns
            slot.end_ns = max(time_ns, hop.birth_ns + tables.links[hop.link].delay_ns)
    event = tables.nodes[schedule_event(tables, time_ns, RELEASE_SLOTS, stop.processor, half_count)]
    event.value = count_slots(hop_count, position) if hop_count > 1 else 0


@jit
def _append_share(tables: Tables, index: int, kind: int, position: int, finished_ns: int) -> Record:
    """Return the step of the processor at `position`."""
    attempt = tables.attempts[index]
    step = append_step(tables, attempt.run, kind, attempt.key, tables.hops[index, position].processor, finished_ns)
    step.first_end, step.last_end = tables.hops[index, 0].processor, tables.hops[index, attempt.hop_count].processor
    step.position, step.hop_count = position, attempt.hop_count
    step.oldest_ns = attempt.oldest_ns + attempt.oldest_pause_ns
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
