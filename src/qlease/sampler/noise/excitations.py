"""The relaxation of a qubit that declared noise excites between its initialization or reset and its next gate.

Such a qubit is in a basis state, so a decay cancels exactly the X errors that precede it in that interval. This needs
no amplitude damping in a simulator, and so it is exact in every method.
"""

from typing import NamedTuple

import numpy as np

from qlease.model.circuit import view_int32
from qlease.model.results import SamplingJob
from qlease.sampler.circuit.operations import Floats, Integers, Operations
from qlease.sampler.noise.channels import Errors
from qlease.sampler.noise.placements import MovedJob


class Excitations(NamedTuple):
    """The X error `errors[i]` (ascending) precedes the end of `intervals[i]` by `t1_durations[i, execution]` T1."""

    errors: Integers
    intervals: Integers
    t1_durations: Floats

    def remove_decayed_errors(self, errors: Errors, executions: Integers, generator: np.random.Generator) -> Errors:
        """Return `errors` without those that precede the last decay of their interval in their shot."""
        if not len(self.errors):
            return errors
        rows = np.minimum(self.errors.searchsorted(errors.indices), len(self.errors) - 1)
        hits = np.flatnonzero(self.errors[rows] == errors.indices)
        rows, shots = rows[hits], errors.shots[hits]
        cells, cell_indices = np.unique(self.intervals[rows] * len(executions) + shots, return_inverse=True)
        last_decay_ages = generator.exponential(size=len(cells))[cell_indices]
        decayed = hits[last_decay_ages < self.t1_durations[rows, executions[shots]]]
        return Errors(np.delete(errors.indices, decayed), np.delete(errors.shots, decayed))


def compute_initialization_times(job: SamplingJob, operations: Operations, processors: Integers) -> Integers:
    """Return, by qubit and execution, when a one-qubit gate could have started as the qubit's first operation.

    That is when its processor starts the program or passes a barrier, or else when the qubit finishes the previous
    execution. `processors` is indexed by operation, side and execution.
    """
    count = len(operations)
    executed_ns = np.frombuffer(job.previous_times_ns + job.executed_times_ns, dtype=np.int64).reshape(-1, count).T
    operands = np.stack([operations.first_qubits, operations.second_qubits], axis=1)
    rows, sides = np.nonzero(operands >= 0)
    qubits = operands[rows, sides]
    last_rows = np.zeros(operations.qubit_count, dtype=np.intp)
    np.maximum.at(last_rows, qubits, rows)
    times_ns: Integers = executed_ns[last_rows, :-1]
    if job.end_leads_ns:
        leads_ns = np.frombuffer(job.previous_leads_ns + job.end_leads_ns, dtype=np.int64).reshape(-1, count, 2)
        last_sides = (operands[last_rows, 1] == np.arange(operations.qubit_count)).astype(np.intp)
        times_ns -= leads_ns[:-1, last_rows, last_sides].T
    if job.previous_times_ns:
        return times_ns

    start_count = executed_ns.shape[1] if job.has_barriers else 1
    executed_ns, processors = executed_ns[:, :start_count], processors[:, :, :start_count]
    durations_ns = np.array([(spec.gate_duration_ns, spec.measurement_duration_ns) for spec in job.processor_specs])
    starts_ns = executed_ns - durations_ns[processors[:, 0], operations.is_collapse.astype(np.intp)[:, None]]
    instant_rows = view_int32(job.circuit.noiseless_operations)
    starts_ns[instant_rows] = executed_ns[instant_rows]
    listed_numbers, listed_starts_ns = np.frombuffer(job.start_times_ns, dtype=np.int64).reshape(-1, 2).T
    starts_ns[listed_numbers % count, listed_numbers // count] = listed_starts_ns
    first_rows = np.full(operations.qubit_count, count)
    np.minimum.at(first_rows, qubits, rows)
    is_leading = ~operations.is_conditional
    is_leading[rows[first_rows[qubits] != rows]] = False
    if isinstance(job, MovedJob):
        # A part starts once in an execution, so all its operations count for its first processor.
        processors = job.qubit_processors[0, np.where(operands < 0, operands[:, :1], operands), None]
    # A processor whose operations all have predecessors starts with the execution.
    executions = np.arange(start_count)
    leading_cells = (processors[is_leading], executions)
    processor_starts_ns = np.tile(starts_ns.min(axis=0), (len(job.processor_specs), 1))
    processor_starts_ns[leading_cells] = starts_ns.max(axis=0)
    np.minimum.at(processor_starts_ns, leading_cells, starts_ns[is_leading, None])
    first_times_ns = np.zeros((operations.qubit_count, start_count), dtype=np.int64)
    first_times_ns[qubits] = processor_starts_ns[processors[rows, sides], executions]
    return np.column_stack([first_times_ns, times_ns[:, start_count - 1 :]])
