"""A job's circuit as the simulators see it: independent components, each with the errors that can occur in it."""

import itertools
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from qlease.model.circuit import Copies, Parities
from qlease.model.results import SamplingJob
from qlease.sampler.circuit.components import label_qubits, split_components
from qlease.sampler.circuit.copies import remove_copies
from qlease.sampler.circuit.operations import Flags, Floats, Integers, Operations
from qlease.sampler.circuit.trace_bits import add_trace_bits
from qlease.sampler.noise.channels import FIRST_DAMPING, KIND_MASK, NO_ERRORS, ROW_SHIFT, Errors
from qlease.sampler.noise.run_noise import InjectedErrors, NoiseModel

_MAX_BATCH_BYTES = 1 << 25
_MAX_BATCH_SHOTS = 1 << 18
_MIN_BATCH_SHOTS = 16
# The temporary arrays of one drawn error.
_ERROR_BYTES = 80


@dataclass(frozen=True)
class Component:
    """Error i of the component has kind `error_kinds[i]`, and an average shot draws it `error_rates[i]` times.

    It follows row `error_rows[i]` of `operations`. `damping_strengths` has a row for each error that `is_damping`
    marks, and a column for each execution. `observed_paulis` has each row's Pauli of `Parities.pauli_targets`, or 0.
    """

    operations: Operations
    error_rows: Integers
    error_kinds: Integers
    error_rates: Floats
    damping_strengths: Floats
    observed_paulis: Integers

    @cached_property
    def is_damping(self) -> Flags:
        return self.error_kinds >= FIRST_DAMPING

    @cached_property
    def is_clifford(self) -> bool:
        return bool(self.operations.is_clifford.all()) and not self.is_damping.any()

    @cached_property
    def is_tableau_suitable(self) -> bool:
        """Whether the gates are Clifford gates, and each damping error is a reset, as it is where T2 <= T1."""
        return bool(self.operations.is_clifford.all() and (self.damping_strengths == 1).all())

    @cached_property
    def can_err(self) -> Flags:
        """Whether an error can follow each row."""
        return np.bincount(self.error_rows, minlength=len(self.operations)) > 0


class NoisyCircuit:
    """Errors are drawn for the whole executed circuit, so one channel may act on several components."""

    def __init__(self, job: SamplingJob, injected_errors: InjectedErrors | None = None) -> None:
        self.noise = NoiseModel(job, injected_errors)
        indices, rates = self.noise.compute_error_rates()
        data_qubits, dampings = self.noise.data_qubits, _select_dampings(indices)
        strengths = data_qubits.find_damping_strengths(dampings) if data_qubits and len(dampings) else np.zeros((0, 1))
        copies = job.circuit.copies
        # Only Pauli errors can be mapped from a copy to its original.
        if copies and len(dampings) and _is_copy_connected(self.noise.operations, copies, dampings >> ROW_SHIFT):
            copies = None
        operations, self._error_map = remove_copies(self.noise.operations, copies)
        operations, observed_paulis = _add_pauli_targets(operations, job.circuit.observables)
        operations, self.trace_clbits = add_trace_bits(operations, job)
        self.operations = operations
        if self._error_map is not None:
            indices, rates = self._error_map.map_rates(indices, rates)
            # The rows of a component without copies keep their order, so `strengths` still corresponds.
            dampings = _select_dampings(indices)
        self.mean_error_count = float(rates.sum())
        is_clifford = operations.is_clifford.copy()
        is_clifford[dampings >> ROW_SHIFT] = False
        parts = split_components(operations, is_clifford)
        # The position of each row among those of all components; the other rows follow them.
        row_offsets = np.cumsum([0, *(len(rows) for rows, _ in parts)])
        positions = np.full(len(operations), row_offsets[-1])
        for (rows, _), offset in zip(parts, row_offsets, strict=False):
            positions[rows] = offset + np.arange(len(rows))
        order = np.argsort(positions[indices >> ROW_SHIFT], kind="stable")
        indices, rates = indices[order], rates[order]
        error_positions = positions[indices >> ROW_SHIFT]
        self._error_offsets = np.searchsorted(error_positions, row_offsets)
        self._error_indices = indices[: self._error_offsets[-1]]
        spans = itertools.starmap(slice, itertools.pairwise(self._error_offsets))
        self.components = [
            Component(
                part,
                error_positions[span] - offset,
                indices[span] & KIND_MASK,
                rates[span],
                strengths[dampings.searchsorted(_select_dampings(indices[span]))],
                observed_paulis[rows],
            )
            for (rows, part), offset, span in zip(parts, row_offsets, spans, strict=False)
        ]

    @property
    def has_damping(self) -> bool:
        """Whether some component has exact relaxation between gates."""
        return any(component.is_damping.any() for component in self.components)

    @cached_property
    def batch_size(self) -> int:
        """How many shots are sampled together, such that their errors and classical bits fit a fixed memory."""
        operations = self.operations
        register_count = operations.qubit_count + len(self._error_indices)
        bit_count = operations.clbit_count + int(operations.is_collapse.sum())
        shot_bytes = self.mean_error_count * _ERROR_BYTES + bit_count + register_count / 4 + 1
        return max(_MIN_BATCH_SHOTS, min(_MAX_BATCH_SHOTS, int(_MAX_BATCH_BYTES / shot_bytes)))

    def draw_errors(self, executions: Integers, generator: np.random.Generator) -> list[Errors]:
        """Return each component's errors in one shot of each of `executions`, as indices into its `error_rows`."""
        if not len(self._error_indices):
            return [NO_ERRORS] * len(self.components)
        indices, shots = self.noise.draw_errors(executions, generator)
        if self._error_map is not None:
            indices, shots = self._error_map.map_errors(Errors(indices, shots))
        numbers = self._error_numbers[indices]
        if len(self.components) == 1:
            return [Errors(numbers[numbers >= 0], shots[numbers >= 0])]
        order = np.argsort(numbers)
        numbers, shots = numbers[order], shots[order]
        spans = itertools.starmap(slice, itertools.pairwise(np.searchsorted(numbers, self._error_offsets)))
        return [
            Errors(numbers[span] - offset, shots[span])
            for span, offset in zip(spans, self._error_offsets, strict=False)
        ]

    @cached_property
    def _error_numbers(self) -> Integers:
        """By error index, its position among the errors of all components, or -1. The last entry serves index -1."""
        numbers = np.full((len(self.operations) << ROW_SHIFT) + 1, -1, dtype=np.int32)
        numbers[self._error_indices] = np.arange(len(self._error_indices))
        return numbers


def _add_pauli_targets(operations: Operations, observables: Parities) -> tuple[Operations, Integers]:
    """Return `operations` with its observable's bit in the row of each Pauli target, and each row's Pauli or 0."""
    observed_paulis = np.zeros(len(operations), dtype=np.int8)
    if not observables.pauli_targets:
        return operations, observed_paulis
    indices, paulis, _, target_clbits = observables.view_pauli_targets()
    rows, clbits = np.flatnonzero(operations.source_indices >= 0)[indices], operations.clbits.copy()
    observed_paulis[rows], clbits[rows] = paulis, target_clbits
    return replace(operations, clbits=clbits), observed_paulis


def _select_dampings(indices: Integers) -> Integers:
    return indices[indices & KIND_MASK >= FIRST_DAMPING]


def _is_copy_connected(operations: Operations, copies: Copies, rows: Integers) -> bool:
    """Return whether one of `rows` is in a component with a copy."""
    labels = label_qubits(operations)
    return bool(np.isin(labels[operations.first_qubits[rows]], labels[copies.first_qubit :]).any())
