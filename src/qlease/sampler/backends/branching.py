"""Sample a non-Clifford component. Shots share one state until their errors or measurement outcomes differ."""

import bisect
import functools
import itertools
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol, Self

import numpy as np
from threadpoolctl import ThreadpoolController

from qlease.model.circuit import Gate
from qlease.sampler.backends.meter import WorkMeter
from qlease.sampler.backends.steps import Steps
from qlease.sampler.circuit.conditions import evaluate_condition
from qlease.sampler.circuit.noisy_circuit import Component
from qlease.sampler.circuit.operations import Amplitudes, Bits, Floats, Integers
from qlease.sampler.noise.channels import BIT_FLIP, DECAY, FIRST_DAMPING, FIRST_X, FIRST_Z, SECOND_X, SECOND_Z, Errors

# An event is the step that it precedes, a stage and a value, from the highest bits down. In stage 0 the value has one
# bit for each kind of error. Stages 1 and 2 damp the first and the second qubit, and their value is the execution.
_VALUE_BITS = 32
_STAGE_BITS = 2
_ERROR_BITS = _STAGE_BITS + _VALUE_BITS
_NEGLIGIBLE_PROBABILITY = 1e-12

_find_thread_pools = functools.cache(ThreadpoolController)


class State(Protocol):
    """A normalized pure state, built for one `Steps`."""

    def copy(self) -> Self: ...

    def apply_steps(self, start: int, stop: int) -> None:
        """Apply the gates among these steps, whatever their conditions."""

    def apply_x(self, qubit: int) -> None: ...

    def apply_z(self, qubit: int) -> None: ...

    def compute_probabilities(self, qubit: int) -> tuple[float, float]:
        """Return the probabilities of measuring 0 and 1."""

    def project(self, qubit: int, outcome: int, probability: float) -> None:
        """Collapse `qubit` to `outcome`, which has this `probability`."""

    def scale_amplitudes(self, qubit: int, zero_factor: float, one_factor: float) -> None:
        """Multiply the amplitudes by the factor for their value of `qubit`. The factors must keep the norm."""

    def sample_qubits(self, qubits: Integers, shot_count: int, generator: np.random.Generator) -> Bits:
        """Return independent joint measurements, with a row per qubit and a column per shot."""


@dataclass
class _Branch:
    """Shots with the same history before `step`, including their first `event_count` errors."""

    state: State
    shots: list[int]
    clbits: bytearray
    step: int = 0
    event_count: int = 0
    is_last_step_skipped: bool = False

    def split(self, kept_shots: list[int], moved_shots: list[int]) -> "_Branch":
        self.shots = kept_shots
        clbits = self.clbits.copy()
        return _Branch(self.state.copy(), moved_shots, clbits, self.step, self.event_count, self.is_last_step_skipped)

    def split_by_outcome(self, outcomes: list[bool]) -> dict[int, "_Branch"]:
        """Return a branch for each value in `outcomes`, which has one for each shot. If both occur, this one has 0."""
        if all(outcomes) or not any(outcomes):
            return {int(outcomes[0]): self}
        zero_shots = [shot for shot, outcome in zip(self.shots, outcomes, strict=True) if not outcome]
        return {0: self, 1: self.split(zero_shots, list(itertools.compress(self.shots, outcomes)))}


class BranchingSampler:
    """Samples one component by a depth-first traversal of its shots' histories.

    Equal generators give equal mid-circuit outcomes with every type of state, unless the component has damping errors.
    """

    def __init__(self, steps: Steps, component: Component, initial_state: State, meter: WorkMeter) -> None:
        self._meter = meter
        operations = steps.operations
        self._steps = steps
        self._initial_state = initial_state
        row_steps = np.full(len(component.operations), -1)
        row_steps[steps.rows] = np.arange(len(operations))
        # An error that follows a terminal measurement has step -1, and matters only if it flips the bit.
        self._error_steps = row_steps[component.error_rows]
        self._error_masks = 1 << component.error_kinds
        self._error_stages = np.maximum(component.error_kinds - FIRST_DAMPING + 1, 0)
        terminal_clbits = np.where(self._error_steps < 0, component.operations.clbits[component.error_rows], -1)
        self._decayed_clbits, self._flipped_clbits = (
            np.where(component.error_kinds == kind, terminal_clbits, -1) for kind in (DECAY, BIT_FLIP)
        )
        damping_keys = ((self._error_steps + 1) << _STAGE_BITS | self._error_stages)[component.is_damping]
        self._damping_strengths = dict(zip(damping_keys.tolist(), component.damping_strengths, strict=True))
        collapse_steps = np.flatnonzero(operations.is_collapse)
        # By the step of each measurement or reset, its row of random numbers.
        self._draw_rows = dict(zip(collapse_steps[steps.rows[collapse_steps].argsort()].tolist(), itertools.count()))
        self._step_count = len(operations)
        self.random_outcome_count = 0
        # The steps that need more than a gate, and a sentinel.
        self._control_steps = np.flatnonzero(
            np.append(operations.is_conditional | operations.is_collapse, True)
        ).tolist()
        self._gates, self._clbits = operations.gates.tolist(), operations.clbits.tolist()
        self._first_qubits, self._second_qubits = operations.first_qubits.tolist(), operations.second_qubits.tolist()
        self._mid_circuit_clbits = np.unique(operations.clbits[operations.clbits >= 0])

    def sample(self, errors: Errors, executions: Integers, clbits: Bits, generator: np.random.Generator) -> None:
        """Set the measured bits in `clbits[clbit, shot]`, for one shot of each of `executions`."""
        events = self._list_events(errors, executions)
        draws = generator.random((len(self._draw_rows), len(executions)))
        # In this order, a branch's first shot has its earliest remaining error.
        shots = sorted(range(len(events)), key=events.__getitem__)
        pending = [_Branch(self._initial_state.copy(), shots, bytearray(len(clbits)))]
        # BLAS threads only spin on matrices this small, which on a busy machine takes a hundred times longer.
        with _find_thread_pools().limit(limits=1, user_api="blas"):
            while pending:
                branch = pending.pop()
                self._meter.start_simulation()
                while (sibling := self._run_until_split(branch, events, draws, generator)) is not None:
                    # Continuing with the smaller side keeps `pending` logarithmic in the number of shots.
                    branch, larger = sorted((branch, sibling), key=lambda side: len(side.shots))
                    pending.append(larger)
                self._record_bits(branch, clbits, generator)
                self._meter.histories.add_unit(len(branch.shots))
        decayed_clbits = self._decayed_clbits[errors.indices]
        clbits[decayed_clbits[decayed_clbits >= 0], errors.shots[decayed_clbits >= 0]] = 0
        flipped_clbits = self._flipped_clbits[errors.indices]
        np.bitwise_xor.at(clbits, (flipped_clbits[flipped_clbits >= 0], errors.shots[flipped_clbits >= 0]), 1)

    def _list_events(self, errors: Errors, executions: Integers) -> list[list[int]]:
        """Return each shot's errors, encoded with the step that they precede, in ascending order with a sentinel."""
        shot_count, sentinel = len(executions), [self._step_count + 1 << _ERROR_BITS]
        if not len(errors.indices):
            return [sentinel] * shot_count
        keys = errors.shots * (self._step_count + 1) + self._error_steps[errors.indices] + 1
        keys = keys << _STAGE_BITS | self._error_stages[errors.indices]
        order = np.argsort(keys)
        starts = np.flatnonzero(np.diff(keys[order], prepend=-1))
        masks = np.bitwise_xor.reduceat(self._error_masks[errors.indices[order]], starts)
        shots, keys = np.divmod(keys[order[starts]], self._step_count + 1 << _STAGE_BITS)
        is_event = (masks > 0) & (keys >> _STAGE_BITS > 0)
        values = np.where(self._error_stages[errors.indices[order[starts]]] > 0, executions[shots], masks)
        events = (keys << _VALUE_BITS | values)[is_event].tolist()
        offsets = np.searchsorted(shots[is_event], np.arange(shot_count + 1)).tolist()
        return [events[start:stop] + sentinel for start, stop in itertools.pairwise(offsets)]

    def _run_until_split(
        self, branch: _Branch, events: Sequence[list[int]], draws: Floats, generator: np.random.Generator
    ) -> _Branch | None:
        """Advance `branch` until some shots leave it, and return their branch; return None after the last step."""
        while True:
            event = events[branch.shots[0]][branch.event_count]
            control_step = self._control_steps[bisect.bisect_left(self._control_steps, branch.step)]
            stop = min(event >> _ERROR_BITS, control_step)
            if stop > branch.step:
                branch.state.apply_steps(branch.step, stop)
                branch.step, branch.is_last_step_skipped = stop, False
            if event >> _ERROR_BITS == stop:
                sibling = self._apply_event(branch, event, events, generator)
            elif stop < self._step_count:
                sibling = self._run_control_step(branch, draws)
            else:
                return None
            if sibling is not None:
                return sibling

    def _apply_event(
        self, branch: _Branch, event: int, events: Sequence[list[int]], generator: np.random.Generator
    ) -> _Branch | None:
        if events[branch.shots[-1]][branch.event_count] != event:
            count = bisect.bisect_right(branch.shots, event, key=lambda shot: events[shot][branch.event_count])
            return branch.split(branch.shots[:count], branch.shots[count:])
        branch.event_count += 1
        key, value = divmod(event, 1 << _VALUE_BITS)
        if stage := key & (1 << _STAGE_BITS) - 1:
            qubit = (self._first_qubits, self._second_qubits)[stage - 1][branch.step - 1]
            return _damp_qubit(branch, qubit, float(self._damping_strengths[key][value]), generator)
        if not branch.is_last_step_skipped:
            first_qubit, second_qubit = self._first_qubits[branch.step - 1], self._second_qubits[branch.step - 1]
            if event >> DECAY & 1 and branch.clbits[clbit := self._steps.operations.clbits[branch.step - 1]]:
                branch.clbits[clbit] = 0
                branch.state.apply_x(first_qubit)
            if event >> FIRST_X & 1:
                branch.state.apply_x(first_qubit)
            if event >> FIRST_Z & 1:
                branch.state.apply_z(first_qubit)
            if event >> SECOND_X & 1:
                branch.state.apply_x(second_qubit)
            if event >> SECOND_Z & 1:
                branch.state.apply_z(second_qubit)
            if event >> BIT_FLIP & 1:
                branch.clbits[self._steps.operations.clbits[branch.step - 1]] ^= 1
        return None

    def _run_control_step(self, branch: _Branch, draws: Floats) -> _Branch | None:
        operations, step = self._steps.operations, branch.step
        index = operations.condition_indices[step]
        branch.step += 1
        branch.is_last_step_skipped = index >= 0 and not evaluate_condition(operations.conditions[index], branch.clbits)
        if branch.is_last_step_skipped:
            if skipped_value := operations.conditions[index].skipped_value:
                branch.clbits[operations.clbits[step]] = evaluate_condition(skipped_value, branch.clbits)
            return None
        if index >= 0:
            self._meter.taken_rows.add_unit(len(branch.shots))
        if self._gates[step] < Gate.MEASURE:
            branch.state.apply_steps(step, step + 1)
            if (trace_clbit := self._clbits[step]) >= 0:
                branch.clbits[trace_clbit] = 1
            return None
        probabilities = branch.state.compute_probabilities(self._first_qubits[step])
        self.random_outcome_count += min(probabilities) > _NEGLIGIBLE_PROBABILITY
        outcomes = draws[self._draw_rows[step], branch.shots] * sum(probabilities) < probabilities[1]
        sides = branch.split_by_outcome(outcomes.tolist())
        for outcome, side in sides.items():
            self._collapse(side, outcome, probabilities)
        return sides[1] if len(sides) > 1 else None

    def _collapse(self, branch: _Branch, outcome: int, probabilities: tuple[float, float]) -> None:
        step = branch.step - 1
        branch.state.project(self._first_qubits[step], outcome, probabilities[outcome])
        if self._gates[step] == Gate.MEASURE:
            branch.clbits[self._clbits[step]] = outcome
        elif outcome:
            branch.state.apply_x(self._first_qubits[step])

    def _record_bits(self, branch: _Branch, clbits: Bits, generator: np.random.Generator) -> None:
        shots = np.array(branch.shots)
        if len(self._mid_circuit_clbits):
            written = self._mid_circuit_clbits[:, None]
            clbits[written, shots] = np.frombuffer(branch.clbits, dtype=np.uint8)[written]
        if len(self._steps.terminal_qubits):
            outcomes = branch.state.sample_qubits(self._steps.terminal_qubits, len(shots), generator)
            clbits[self._steps.terminal_clbits[:, None], shots] = outcomes


def _damp_qubit(branch: _Branch, qubit: int, strength: float, generator: np.random.Generator) -> _Branch | None:
    """Apply one Kraus operator of amplitude damping in each shot. Return the shots that leave `branch`, if any."""
    zero, one = branch.state.compute_probabilities(qubit)
    sides = branch.split_by_outcome((generator.random(len(branch.shots)) * (zero + one) < strength * one).tolist())
    if 1 in sides:
        sides[1].state.project(qubit, 1, one)
        sides[1].state.apply_x(qubit)
    if 0 in sides and strength == 1:
        sides[0].state.project(qubit, 0, zero)
    elif 0 in sides:
        scale = (zero + (1 - strength) * one) ** -0.5
        sides[0].state.scale_amplitudes(qubit, scale, scale * (1 - strength) ** 0.5)
    return sides[1] if len(sides) > 1 else None


def draw_indices(amplitudes: Amplitudes, shot_count: int, generator: np.random.Generator) -> Integers:
    """Return `shot_count` independent indices, each with a probability proportional to its squared amplitude."""
    cumulative = np.square(amplitudes.real, dtype=np.float64)
    cumulative += np.square(amplitudes.imag)
    np.cumsum(cumulative, out=cumulative)
    return np.asarray(np.searchsorted(cumulative[:-1], generator.random(shot_count) * cumulative[-1], side="right"))
