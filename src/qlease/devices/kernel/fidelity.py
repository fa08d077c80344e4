"""The states of an attempt's pairs, and its storage budget. Only a run with a `coherence_ns` has any."""

import math
from typing import Final

from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.tables import HERALDED, INPUTS_PER_HOP, NEVER_NS, Record, Tables
from qlease.devices.kernel.timing import EndTimes, compute_swapped_ns
from qlease.model import purification
from qlease.model.purification import State

scale_state = jit(purification.scale_state)
purify_states = jit(purification.purify_states)
# An incomplete attempt's budget is checked at most this many times within a mean generation time.
_CHECK_COUNT: Final = 16


@jit
def get_input(tables: Tables, index: int, position: int, number: int) -> Record:
    """The hop's output follows its last input. Without purification, it is the hop's only pair."""
    return tables.inputs[index, position * INPUTS_PER_HOP + number]


@jit
def get_state(pair: Record) -> State:
    return pair.x, pair.y, pair.z


@jit
def set_state(pair: Record, state: State) -> None:
    pair.x, pair.y, pair.z = state


@jit
def decay_state(state: State, storage_ns: int, coherence_ns: int) -> State:
    """The kernel's states are never served, so they can use the host's power."""
    return scale_state(state, math.e ** (-storage_ns / coherence_ns))


@jit
def reset_inputs(tables: Tables, index: int, position: int, werner_parameter: float) -> None:
    for number in range(INPUTS_PER_HOP):
        pair = get_input(tables, index, position, number)
        pair.birth_ns, pair.use = NEVER_NS, 0
        set_state(pair, (werner_parameter, werner_parameter, werner_parameter))


@jit
def compute_fidelity(tables: Tables, index: int, times: EndTimes) -> float:
    weight, storage_ns = _measure_outputs(tables, index, times)
    return (1 + weight * math.exp(-storage_ns / tables.runs[tables.attempts[index].run].coherence_ns)) / 4


@jit
def compute_budget_wait_ns(tables: Tables, index: int, times: EndTimes) -> int:
    """Return for how long the attempt can wait for its other hops, or 0 if it cannot have its run's minimum."""
    attempt = tables.attempts[index]
    run, (weight, storage_ns) = tables.runs[attempt.run], _measure_outputs(tables, index, times)
    if weight < 4 * run.min_fidelity - 1:
        return 0
    spare_ns = run.coherence_ns * math.log(weight / (4 * run.min_fidelity - 1)) - storage_ns
    if spare_ns < 0:
        return 0
    half_count = 0
    for stop in range(attempt.hop_count + 1):
        has_previous = stop > 0 and tables.hops[index, stop - 1].state == HERALDED
        half_count += has_previous != (stop < attempt.hop_count and tables.hops[index, stop].state == HERALDED)
    min_wait_ns = tables.links[tables.hops[index, 0].link].generation_ns // _CHECK_COUNT + 1
    return int(max(min(spare_ns / max(half_count, 1) + 1, NEVER_NS >> 2), min_wait_ns))


@jit
def _measure_outputs(tables: Tables, index: int, times: EndTimes) -> tuple[float, int]:
    """Return the sum of the three values of the swapped state before storage, and the storage time of the outputs.

    A missing output counts as arriving now, and as perfect if it is purified.
    """
    attempt, x, y, z = tables.attempts[index], 1.0, 1.0, 1.0
    now_ns = tables.counters[0].now_ns
    storage_ns = (times.first_ns - now_ns) + (times.last_ns - now_ns)
    for position in range(attempt.hop_count):
        hop = tables.hops[index, position]
        storage_ns += 2 * (now_ns - hop.birth_ns if hop.state == HERALDED else tables.links[hop.link].delay_ns)
        if position:
            storage_ns += 2 * (compute_swapped_ns(tables, index, position) - now_ns)
        if hop.state == HERALDED or not attempt.round_count:
            output = get_input(tables, index, position, (2 << attempt.round_count) - 2)
            x, y, z = x * output.x, y * output.y, z * output.z
    return x + y + z, storage_ns
