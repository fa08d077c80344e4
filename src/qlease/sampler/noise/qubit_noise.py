"""The noise of data qubits, from each execution's recorded schedule and the testbed's T1, T2 and error rates.

A qubit relaxes from each of its operations to the next, identities and delays aside. At the start or after a reset,
only its `Excitations` relax, and before a measurement a 1 decays to 0. Any other wait is amplitude damping and
dephasing, or else their Pauli twirl. Gates are followed by a depolarizing channel, and measured bits flip.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from qlease.model.circuit import Gate, view_int32
from qlease.model.fidelity import convert_gate_error
from qlease.model.results import SamplingJob
from qlease.sampler.circuit.operations import Bits, Flags, Floats, Integers
from qlease.sampler.noise.channels import (
    DECAY,
    FIRST_DAMPING,
    KIND_MASK,
    ROW_SHIFT,
    SECOND_X,
    Channels,
    build_uniform_channels,
)
from qlease.sampler.noise.coherence import find_phase_sensitive_operands
from qlease.sampler.noise.excitations import Excitations, compute_initialization_times
from qlease.sampler.noise.placements import MovedJob
from qlease.sampler.noise.sites import ErrorLocator

_Y_ERROR = np.array([[True, True]])


class _Waits(NamedTuple):
    """Each wait ends at operation `ends[i]` on `qubits[i]`. Its duration is given in units of T1 and of T2."""

    ends: Integers
    qubits: Integers
    t1_durations: Floats
    t2_durations: Floats

    def select_waits(self, is_selected: Flags) -> "_Waits":
        return _Waits._make(column[is_selected] for column in self)

    def compute_decay_probabilities(self) -> Floats:
        return np.asarray(-np.expm1(-self.t1_durations))


class _Uses(NamedTuple):
    """The operands of all operations, ordered by qubit and then by operation.

    Since its start or its reset, an `is_initialized` qubit has had only `is_idle` uses, which keep its state.
    """

    operations: Integers
    sides: Integers
    qubits: Integers
    is_first: Flags
    is_idle: Flags
    is_initialized: Flags


class DataQubitNoise:
    """Arrays with an axis for the execution have it last.

    `is_twirled` says whether some relaxation is approximated. With `is_pauli`, only terminal decay is exact.
    """

    def __init__(
        self,
        job: SamplingJob,
        locator: ErrorLocator,
        is_pauli: bool,
        flip_probabilities: Floats,
        declared_errors: Integers,
    ) -> None:
        """The circuit's own noise has `flip_probabilities` for each operation's readout, and `declared_errors`."""
        self._locator = locator
        self._operations = operations = locator.operations.select_rows(locator.rows[:-1])
        self._is_noisy = np.ones(len(operations), dtype=bool)
        self._is_noisy[view_int32(job.circuit.noiseless_operations)] = False
        # Indexed by operation, side and execution.
        self._processors = view_int32(job.processors).reshape(-1, len(operations), 2).transpose(1, 2, 0)
        self._is_remote = operations.is_two_qubit_gate & (self._processors[:, 0, 0] != self._processors[:, 1, 0])
        table = np.array([spec.noise for spec in job.processor_specs]).T
        self._relaxation_rates, self._decoherence_rates, *self._gate_errors, self._readout_errors = table
        is_measurement = (operations.gates == Gate.MEASURE) & self._is_noisy
        is_terminal = locator.operations.is_terminal_measurement[locator.rows[:-1]]
        self.inner_measurements = np.flatnonzero(is_measurement & ~is_terminal)
        self._terminal_operations = terminals = np.flatnonzero(is_terminal)
        self._declared_flips = flip_probabilities[:, None]

        uses = self._list_uses()
        preceding_errors = locator.locate_paulis(uses.operations, uses.qubits)[:, 0]
        is_excited = np.isin(preceding_errors, declared_errors)
        times_ns = self._compute_times(job, uses)
        self.excitations = self._find_excitations(job, uses, times_ns, is_excited, preceding_errors)
        waits = self._find_waits(job, uses, times_ns, is_excited)
        terminal_waits = waits.select_waits(is_terminal[waits.ends])
        self._terminal_decays = np.zeros((len(terminals), waits.t1_durations.shape[1]))
        self._terminal_decays[terminals.searchsorted(terminal_waits.ends)] = (
            terminal_waits.compute_decay_probabilities()
        )
        self._terminal_flips = self.compute_flip_probabilities(terminals)
        self.has_decay = bool(len(self.excitations.errors) or waits.t1_durations[is_measurement[waits.ends]].any())

        # The measurement that releases a copy is not among the operations that the samplers run.
        first_added_clbit = job.circuit.copies.first_clbit if job.circuit.copies else operations.clbit_count
        can_decay = is_measurement & ~operations.is_conditional & (operations.clbits < first_added_clbit)
        can_decay &= ~is_terminal & (not is_pauli)
        self._decay_waits = waits.select_waits(can_decay[waits.ends])
        waits = waits.select_waits(~(can_decay | is_terminal)[waits.ends])
        is_damped = np.asarray(waits.t1_durations.any(axis=1)) & (job.is_relaxation_exact and not is_pauli)
        is_damped &= ~np.isin(waits.qubits, job.twirled_qubits)
        self._twirled_waits = waits.select_waits(~is_damped)
        self._damped_waits = self._add_unobservable_dephasing(waits.select_waits(is_damped))
        self.is_twirled = bool(self._twirled_waits.t1_durations.any())
        x_errors = locator.locate_paulis(self._damped_waits.ends, self._damped_waits.qubits)[:, 0]
        self._damping_errors = (x_errors & ~KIND_MASK) + FIRST_DAMPING + (x_errors & KIND_MASK == SECOND_X)
        self._damping_order = np.argsort(self._damping_errors)
        self._damping_strengths = _compute_damping_strengths(self._damped_waits)

    def build_channels(self) -> Iterator[Channels]:
        """Yield the noise of everything but the terminal measurements and the readout of `inner_measurements`."""
        yield from self._build_twirled_channels()
        yield from self._build_damping_channels()
        targets = self._locator.rows[self._decay_waits.ends, None] << ROW_SHIFT | DECAY
        yield build_uniform_channels(targets, self._decay_waits.compute_decay_probabilities())
        yield from self._build_gate_channels()

    def compute_flip_probabilities(self, measurements: Integers) -> Floats:
        """Return the probability that the testbed's or the circuit's readout error, but not both, flips each bit."""
        flips, declared_flips = (
            self._readout_errors[self._processors[measurements, 0]],
            self._declared_flips[measurements],
        )
        return np.asarray(flips + declared_flips - 2 * flips * declared_flips)

    def find_damping_strengths(self, errors: Integers) -> Floats:
        """Return the probability with which each of the damping `errors` turns a 1 into 0."""
        order = self._damping_order
        return np.asarray(self._damping_strengths[order[self._damping_errors.searchsorted(errors, sorter=order)]])

    def list_terminal_flips(self) -> tuple[Integers, Floats, Floats]:
        """Return the terminal measurements' bits, and the probabilities that a 0 is read as 1, and a 1 as 0."""
        decays, flips = self._terminal_decays, self._terminal_flips
        return self._operations.clbits[self._terminal_operations], flips, decays + flips - 2 * decays * flips

    def apply_terminal_noise(self, clbits: Bits, executions: Integers, generator: np.random.Generator) -> None:
        """Flip the terminal measurements' bits in `clbits[clbit, shot]`."""
        for clbit, *probabilities in zip(*self.list_terminal_flips(), strict=True):
            clbits[clbit] ^= generator.random(len(executions)) < np.array(probabilities)[clbits[clbit], executions]

    def _list_uses(self) -> _Uses:
        operations = self._operations
        operands = np.stack([operations.first_qubits, operations.second_qubits], axis=1)
        rows, sides = np.nonzero(operands >= 0)
        order = np.argsort(operands[rows, sides], kind="stable")
        rows, sides = rows[order], sides[order]
        qubits = operands[rows, sides]
        is_first = np.diff(qubits, prepend=-1) != 0
        is_idle = ((operations.gates == Gate.ID) | ~self._is_noisy)[rows]
        is_reset = ((operations.gates == Gate.RESET) & ~operations.is_conditional)[rows]
        interval_starts = np.maximum.accumulate(np.where(is_first | ~np.roll(is_idle, 1), np.arange(len(rows)), 0))
        return _Uses(rows, sides, qubits, is_first, is_idle, (is_first | np.roll(is_reset, 1))[interval_starts])

    def _find_excitations(
        self, job: SamplingJob, uses: _Uses, times_ns: Integers, is_excited: Flags, errors: Integers
    ) -> Excitations:
        """The X error `errors[i]` precedes use i, and declared noise causes it if `is_excited[i]`."""
        indices = np.flatnonzero(is_excited & uses.is_initialized & self._relaxation_rates.any())
        # An interval ends at its first use that is not idle, or else at the qubit's last use.
        interval_ends = np.flatnonzero(~uses.is_idle | np.roll(uses.is_first, -1))
        indices = indices[np.argsort(errors[indices])]
        ends = interval_ends[interval_ends.searchsorted(indices)]
        starts_ns = self._view_executed_times(job)[uses.operations[indices - 1]]
        if (is_first := uses.is_first[indices]).any():
            initial_times_ns = compute_initialization_times(job, self._operations, self._processors)
            starts_ns[is_first] = initial_times_ns[uses.qubits[indices[is_first]]]
        t1_durations, _ = self._compute_durations(job, uses, ends, starts_ns, times_ns[ends])
        return Excitations(errors[indices], ends, t1_durations)

    def _find_waits(self, job: SamplingJob, uses: _Uses, times_ns: Integers, is_excited: Flags) -> _Waits:
        """Return the waits after which a qubit is still measured, interacts, or is a Pauli target of an observable."""
        operations = self._operations
        # Relaxation does not commute with a declared X error, so a wait also ends at an identity before one.
        is_end = ~uses.is_idle | np.roll(is_excited & ~uses.is_first, -1)
        ends, qubits = uses.operations[is_end], uses.qubits[is_end]
        times_ns = times_ns[is_end]
        is_observed = (operations.gates == Gate.MEASURE) | operations.is_two_qubit_gate
        last_uses = np.full(operations.qubit_count, -1)
        np.maximum.at(last_uses, qubits, np.where(is_observed[ends], ends, -1))
        pauli_targets = job.circuit.observables.view_pauli_targets()[0]
        np.maximum.at(last_uses, operations.first_qubits[pauli_targets], pauli_targets)
        is_reset = ((operations.gates == Gate.RESET) & ~operations.is_conditional)[ends]
        waits = np.flatnonzero(~uses.is_initialized[is_end] & ~is_reset & (ends <= last_uses[qubits]))
        end_uses = np.flatnonzero(is_end)[waits]
        durations = self._compute_durations(job, uses, end_uses, times_ns[waits - 1], times_ns[waits])
        return _Waits(ends[waits], qubits[waits], *durations)

    def _compute_durations(
        self, job: SamplingJob, uses: _Uses, end_uses: Integers, starts_ns: Integers, ends_ns: Integers
    ) -> list[Floats]:
        """Return the durations of the waits before `end_uses`, in units of T1 and in units of T2."""
        ends_ns = np.maximum(ends_ns, starts_ns)
        rate_tables = (self._relaxation_rates, np.maximum(self._decoherence_rates, self._relaxation_rates / 2))
        if isinstance(job, MovedJob):
            return [job.integrate_rates(rates, uses.qubits[end_uses], starts_ns, ends_ns) for rates in rate_tables]
        processors = self._processors[uses.operations[end_uses], uses.sides[end_uses]]
        return [(ends_ns - starts_ns) * rates[processors] for rates in rate_tables]

    def _add_unobservable_dephasing(self, waits: _Waits) -> _Waits:
        """Return `waits` with T2 lowered to T1 wherever that changes no measured bit."""
        if (waits.t2_durations >= waits.t1_durations).all():
            return waits
        sides = (self._operations.second_qubits[waits.ends] == waits.qubits).astype(np.intp)
        is_sensitive = find_phase_sensitive_operands(self._operations)[waits.ends, sides, None]
        minimum_durations = np.where(is_sensitive, 0, waits.t1_durations)
        return waits._replace(t2_durations=np.maximum(waits.t2_durations, minimum_durations))

    def _view_executed_times(self, job: SamplingJob) -> Integers:
        return np.frombuffer(job.executed_times_ns, dtype=np.int64).reshape(-1, len(self._operations)).T

    def _compute_times(self, job: SamplingJob, uses: _Uses) -> Integers:
        """Return when `uses` act. Without `end_leads_ns`, later operations bound the time of an earlier end."""
        operations, rows = self._operations, uses.operations
        table_ns = np.array([(spec.gate_duration_ns, spec.measurement_duration_ns) for spec in job.processor_specs])
        durations_ns = table_ns[self._processors[rows, uses.sides], operations.is_collapse[rows, None].astype(np.intp)]
        is_remote = self._is_remote[rows, None]
        ends_ns = self._view_executed_times(job)[rows]
        if job.end_leads_ns:
            ends_ns -= np.frombuffer(job.end_leads_ns, np.int64).reshape(-1, len(operations), 2)[:, rows, uses.sides].T
        starts_ns = np.where(is_remote | uses.is_idle[:, None], ends_ns, ends_ns - durations_ns)
        # A measurement acts when it starts, because `readout_error` includes the decay while it lasts.
        times_ns = np.where((operations.gates == Gate.MEASURE)[rows, None], starts_ns, ends_ns)
        return np.where(is_remote, _compute_suffix_minima(starts_ns, uses.qubits), times_ns)

    def _build_twirled_channels(self) -> Iterator[Channels]:
        """Yield the twirled relaxation as independent X, Y and Z errors."""
        ends, qubits, t1_durations, t2_durations = self._twirled_waits
        # The twirl shrinks the Bloch vector by exp(-t / T1) along Z and by exp(-t / T2) along X and Y.
        flip_probabilities = -np.expm1(-t1_durations / 2) / 2
        targets = self._locator.locate_paulis(ends, qubits)
        yield build_uniform_channels(targets[:, :1], flip_probabilities)
        yield build_uniform_channels(targets, flip_probabilities, _Y_ERROR)
        yield build_uniform_channels(targets[:, 1:], -np.expm1(np.minimum(t1_durations / 2 - t2_durations, 0)) / 2)

    def _build_damping_channels(self) -> Iterator[Channels]:
        """Yield the exact relaxation: damping in some of the shots, and the Z errors for the remaining dephasing."""
        waits, strengths = self._damped_waits, self._damping_strengths
        probabilities = waits.compute_decay_probabilities() / strengths
        yield build_uniform_channels(self._damping_errors[:, None], probabilities)
        coherences = np.maximum(1 - probabilities * (1 - np.sqrt(1 - strengths)), np.finfo(np.float64).tiny)
        phase_probabilities = np.maximum(1 - np.exp(-waits.t2_durations) / coherences, 0) / 2
        yield build_uniform_channels(self._locator.locate_paulis(waits.ends, waits.qubits)[:, 1:], phase_probabilities)

    def _build_gate_channels(self) -> Iterator[Channels]:
        operations, processors, locator = self._operations, self._processors, self._locator
        one_qubit_errors, two_qubit_errors = map(convert_gate_error, self._gate_errors, (1, 2))
        gates = np.flatnonzero(operations.is_one_qubit_gate & (operations.gates != Gate.ID) & self._is_noisy)
        targets = locator.locate_paulis(gates + 1, operations.first_qubits[gates])
        # An error in the gate's own row is skipped with the gate. The last entry serves the condition index -1.
        is_in_loop = np.array([*(condition.is_in_loop for condition in operations.conditions), False])
        is_skippable = is_in_loop[operations.condition_indices[gates]]
        targets[is_skippable] = locator.rows[gates[is_skippable], None] << ROW_SHIFT | np.arange(2)
        yield build_uniform_channels(targets, one_qubit_errors[processors[gates, 0]])
        gates = np.flatnonzero(operations.is_two_qubit_gate & ~self._is_remote)
        targets = locator.rows[gates, None] << ROW_SHIFT | np.arange(4)
        yield build_uniform_channels(targets, two_qubit_errors[processors[gates, 0]])
        # Each end of a remote gate applies a two-qubit gate to its data qubit and its half, and measures the half.
        # Of the half's X and Z errors, one flips that bit and so the other end's correction. The other has no effect.
        gates = np.flatnonzero(self._is_remote)
        for side in (0, 1):
            flips = locator.locate_corrections(gates)[:, [1 - side]]
            targets = np.hstack([locator.rows[gates, None] << ROW_SHIFT | 2 * side + np.arange(2), flips, flips | -1])
            yield build_uniform_channels(targets, two_qubit_errors[processors[gates, side]])
            yield build_uniform_channels(flips, self._readout_errors[processors[gates, side]])


def _compute_suffix_minima(values: Integers, labels: Integers) -> Integers:
    """Return the minimum of each row of `values` and all later rows with its label. `labels` must be sorted."""
    minima, shift = values.copy(), 1
    while (is_lower := (labels[shift:] == labels[:-shift])[:, None] & (minima[shift:] < minima[:-shift])).any():
        minima[:-shift] = np.where(is_lower, minima[shift:], minima[:-shift])
        shift *= 2
    return minima


def _compute_damping_strengths(waits: _Waits) -> Floats:
    """Return the greatest strength s for which damping with probability p = decay / s leaves enough coherence.

    That mixture has the wait's decay, and the coherence 1 - p (1 - sqrt(1 - s)). If T2 <= T1, s is 1, which is a reset.
    If T2 = 2 T1, p is 1. A low p lets more shots share a simulation.
    """
    decays, coherence_losses = waits.compute_decay_probabilities(), -np.expm1(-waits.t2_durations)
    ratios = np.maximum(np.divide(decays, coherence_losses, out=np.ones_like(decays), where=decays > 0), 1)
    return np.asarray(np.maximum(ratios * (2 - ratios), decays))
