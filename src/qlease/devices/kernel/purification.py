"""DEJMPS on the links of a route. A hop orders one pair at a time, and starts a round whenever it has two equal inputs.

Both ends then apply a gate, measure one input, and send their parity bits over the link. A failure discards the pairs
of both inputs, and only that hop starts again. The last round's output counts as a pair that was born when it ended.
"""

from typing import Final

from qlease.devices.kernel.events import schedule_event
from qlease.devices.kernel.fidelity import decay_state, get_input, get_state, purify_states, set_state
from qlease.devices.kernel.generation import append_herald, fault_run
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.links import close_order, order_pair
from qlease.devices.kernel.random_numbers import draw_for_run
from qlease.devices.kernel.routes import get_queue
from qlease.devices.kernel.tables import END_ROUND, NEVER_NS, PLANNED, RELEASE_SLOTS, Record, Tables
from qlease.model.purification import INPUT_PAIRS, MAX_PAIR_COUNT, MAX_ROUND_COUNT
from qlease.protocol.report_codec import RowKind
from qlease.protocol.reports import SEQUENCE_COUNT

# The `use` of an input that has slots. A kept input is in its round until the parity bits have arrived.
_WAITING: Final = 1
_IN_ROUND: Final = 2
# With two rounds: the input that waits while the hop makes another like it, and the first pair of that other.
_FIRST_OUTPUT: Final = MAX_PAIR_COUNT
_THIRD_PAIR: Final = 2
_ROUND_INPUT_KIND: Final = RowKind.ROUND_INPUT
_FAILED_ROUND_KIND: Final = RowKind.FAILED_ROUND


@jit
def add_input(tables: Tables, index: int, position: int) -> bool:
    """Take the pair that the hop has heralded. Return whether it is the attempt's oldest."""
    attempt, hop = tables.attempts[index], tables.hops[index, position]
    # The booking lasts until the hop's last round.
    booked_count, hop.is_booked = hop.is_booked, 0
    close_order(tables, hop)
    hop.is_booked, hop.state = booked_count, PLANNED
    number = _THIRD_PAIR if get_input(tables, index, position, _FIRST_OUTPUT).use else 0
    number += get_input(tables, index, position, number).use != 0
    pair, expiry_ns = get_input(tables, index, position, number), attempt.expiry_ns
    pair.start_ns, pair.birth_ns, pair.pause_ns, pair.sequence = hop.start_ns, hop.birth_ns, hop.pause_ns, hop.sequence
    pair.use = _WAITING
    hop.sequence += 1
    if number == 0:
        _record_oldest_pair(tables, attempt, hop, pair)
    if hop.sequence == SEQUENCE_COUNT:
        fault_run(tables, attempt.run)
    elif number % 2:
        _begin_round(tables, index, position, number - 1)
    elif not attempt.outcome:
        order_pair(tables, index, position)
    return bool(attempt.expiry_ns < expiry_ns)


@jit
def finish_round(tables: Tables, index: int, position: int, number: int) -> bool:
    """Handle the parity bits of the round that keeps input `number`. Return whether the hop has its output."""
    attempt, hop, now_ns = tables.attempts[index], tables.hops[index, position], tables.counters[0].now_ns
    kept, measured = get_input(tables, index, position, number), get_input(tables, index, position, number + 1)
    coherence_ns, output_number = tables.runs[attempt.run].coherence_ns, (1 << attempt.round_count) + number // 2
    probability, state = purify_states(
        decay_state(get_state(kept), kept.storage_ns, coherence_ns),
        decay_state(get_state(measured), measured.storage_ns, coherence_ns),
    )
    is_last = output_number == (2 << attempt.round_count) - 2
    if draw_for_run(tables, attempt.run) >= probability:
        _discard_inputs(tables, index, position, number)
        is_last = False
    else:
        output, kept.use = get_input(tables, index, position, output_number), 0
        set_state(output, state)
        output.start_ns, output.pause_ns, output.sequence = kept.start_ns, kept.pause_ns, kept.sequence
        output.birth_ns, output.use = now_ns - tables.links[hop.link].delay_ns, 0 if is_last else _WAITING
        if is_last:
            hop.start_ns, hop.birth_ns, hop.pause_ns = output.start_ns, output.birth_ns, output.pause_ns
            hop.sequence = output.sequence
        elif output_number % 2:
            _begin_round(tables, index, position, output_number - 1)
    if not (is_last or attempt.outcome or get_input(tables, index, position, _FIRST_OUTPUT).use):
        order_pair(tables, index, position)
    if attempt.round_count == MAX_ROUND_COUNT and not attempt.outcome:
        for other in (position, max(position - 1, 0), min(position + 1, attempt.hop_count - 1)):
            _order_third_pair(tables, index, other)
    return bool(is_last)


@jit
def release_inputs(tables: Tables, index: int) -> None:
    """Free the slots of the hops that have no output, at an abort."""
    for position in range(tables.attempts[index].hop_count):
        for number in range(len(INPUT_PAIRS)):
            _release_input(tables, index, position, number, tables.counters[0].now_ns)


@jit
def report_inputs(tables: Tables, index: int) -> None:
    """Tell the ledger which pairs the rounds of a successful attempt took, and for how long they were stored."""
    attempt = tables.attempts[index]
    for position in range(attempt.hop_count):
        for number in range((2 << attempt.round_count) - 2):
            row = append_herald(tables, attempt, _ROUND_INPUT_KIND, 2 * position + 1)
            pair = get_input(tables, index, position, number)
            row.value, row.sequence, row.storage_ns = number, pair.sequence, pair.storage_ns


@jit
def _begin_round(tables: Tables, index: int, position: int, number: int) -> None:
    link = tables.links[tables.hops[index, position].link]
    duration_ns = max(
        tables.processors[link.first_end].measurement_ns, tables.processors[link.second_end].measurement_ns
    )
    measured_ns = tables.counters[0].now_ns + duration_ns
    kept, measured = get_input(tables, index, position, number), get_input(tables, index, position, number + 1)
    kept.storage_ns, measured.storage_ns = 2 * (measured_ns - kept.birth_ns), 2 * (measured_ns - measured.birth_ns)
    kept.use = _IN_ROUND
    _release_input(tables, index, position, number + 1, measured_ns)
    tables.nodes[schedule_event(tables, measured_ns + link.delay_ns, END_ROUND, index, position)].value = number


@jit
def _order_third_pair(tables: Tables, index: int, position: int) -> None:
    """Two hops that each hold two inputs need a fifth slot of their common processor. Without one, they take turns."""
    if get_input(tables, index, position, _FIRST_OUTPUT).use != _WAITING or _is_growing(tables, index, position):
        return
    for stop in range(max(position, 1), min(position + 2, tables.attempts[index].hop_count)):
        has_capacity = tables.processors[tables.hops[index, stop].processor].claim_limit >= 2 * MAX_ROUND_COUNT
        if not has_capacity and _is_growing(tables, index, stop - (stop == position)):
            return
    order_pair(tables, index, position)


@jit
def _is_growing(tables: Tables, index: int, position: int) -> bool:
    """Return whether the hop has an output, and holds or has ordered another input."""
    has_other = tables.hops[index, position].state != PLANNED or get_input(tables, index, position, _THIRD_PAIR).use
    return bool(has_other and get_input(tables, index, position, _FIRST_OUTPUT).use)


@jit
def _discard_inputs(tables: Tables, index: int, position: int, number: int) -> None:
    attempt = tables.attempts[index]
    _release_input(tables, index, position, number, tables.counters[0].now_ns)
    for pair in range(INPUT_PAIRS[number], MAX_PAIR_COUNT if number == _FIRST_OUTPUT else number + 2):
        row = append_herald(tables, attempt, _FAILED_ROUND_KIND, 2 * position + 1)
        row.sequence = get_input(tables, index, position, pair).sequence
        get_queue(tables, attempt).owed_count += 1
        tables.links[tables.hops[index, position].link].booking_turn -= 1
    if INPUT_PAIRS[number] == 0:
        get_input(tables, index, position, 0).birth_ns = NEVER_NS
        attempt.expiry_ns = attempt.oldest_ns = attempt.first_herald_ns = NEVER_NS
        for other in range(attempt.hop_count):
            _record_oldest_pair(tables, attempt, tables.hops[index, other], get_input(tables, index, other, 0))


@jit
def _record_oldest_pair(tables: Tables, attempt: Record, hop: Record, pair: Record) -> None:
    """A hop's first `pair` survives its rounds, so the output has the earliest expiry of its inputs."""
    attempt.first_herald_ns = min(attempt.first_herald_ns, pair.birth_ns + tables.links[hop.link].delay_ns)
    expiry_ns = pair.birth_ns + tables.runs[attempt.run].max_age_ns
    if expiry_ns < attempt.expiry_ns:
        attempt.expiry_ns, attempt.oldest_ns = expiry_ns, pair.birth_ns + pair.pause_ns


@jit
def _release_input(tables: Tables, index: int, position: int, number: int, time_ns: int) -> None:
    pair, counters = get_input(tables, index, position, number), tables.counters[0]
    for stop in range(position, position + 2 * (pair.use != 0)):
        processor = tables.hops[index, stop].processor
        schedule_event(tables, time_ns, RELEASE_SLOTS, processor, 1)
        if counters.is_tracing:
            slot = tables.slots[counters.slot_count]
            counters.slot_count += 1
            slot.processor, slot.start_ns = processor, pair.start_ns + pair.pause_ns
            slot.end_ns = time_ns + counters.pause_ns
    pair.use = 0
