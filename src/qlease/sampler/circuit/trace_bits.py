"""The `estimated_fidelity` of a program whose shots can skip remote gates.

Each conditional remote gate gets a *trace bit*: a classical bit beyond those of the circuit, which a backend sets in
the shots that run the gate. A shot's fidelity is the product of the pair fidelities of the remote gates that it ran.
"""

import dataclasses

import numpy as np

from qlease.model.circuit import view_int32
from qlease.model.results import SamplingJob
from qlease.sampler.circuit.operations import Bits, Integers, Operations


def add_trace_bits(operations: Operations, job: SamplingJob) -> tuple[Operations, Integers]:
    """Return `operations` with a trace bit in each conditional remote gate, and each operation's trace bit or -1.

    Gates share a bit if they have the same condition and no bit is written between them.
    """
    count = job.circuit.operation_count
    # The last element serves the inserted rows, whose source index is -1.
    is_remote = np.zeros(count + 1, dtype=bool)
    is_remote[view_int32(job.operation_numbers) % count] = True
    rows = np.flatnonzero(is_remote[operations.source_indices] & operations.is_conditional)
    trace_clbits = np.full(count, -1)
    if not len(rows):
        return operations, trace_clbits
    write_counts = np.cumsum(operations.clbits >= 0)[rows]
    keys, ranks = np.unique(
        write_counts * len(operations.conditions) + operations.condition_indices[rows], return_inverse=True
    )
    clbits = operations.clbits.copy()
    clbits[rows] = trace_clbits[operations.source_indices[rows]] = operations.clbit_count + ranks
    return dataclasses.replace(operations, clbits=clbits, clbit_count=operations.clbit_count + len(keys)), trace_clbits


class FidelityMean:
    """Accumulates the mean fidelity of the shots of one or several jobs."""

    def __init__(self) -> None:
        self._total = 0.0
        self._shot_count = 0
        self._log_fidelities = np.zeros((0, 0))
        self._trace_clbits: Integers = np.zeros(0, dtype=np.intp)

    def start_job(self, job: SamplingJob, trace_clbits: Integers) -> None:
        """Prepare for the batches of `job`. `trace_clbits` comes from `add_trace_bits`."""
        self._trace_clbits = np.unique(trace_clbits[trace_clbits >= 0])
        if len(self._trace_clbits):
            executions, operations = np.divmod(view_int32(job.operation_numbers), job.circuit.operation_count)
            # Row 0 has the unconditional gates, and row i + 1 those of `_trace_clbits[i]`.
            rows = self._trace_clbits.searchsorted(trace_clbits[operations], side="right")
            self._log_fidelities = np.zeros((len(self._trace_clbits) + 1, job.executions))
            np.add.at(self._log_fidelities, (rows, executions), np.log(np.frombuffer(job.fidelities)))

    def add_batch(self, clbits: Bits, executions: Integers) -> None:
        """Add the shots of `clbits[clbit, shot]`, which belong to `executions`."""
        if len(self._trace_clbits):
            log_fidelities = self._log_fidelities[0, executions]
            for clbit, values in zip(self._trace_clbits, self._log_fidelities[1:], strict=True):
                log_fidelities += clbits[clbit] * values[executions]
            self._total += float(np.exp(log_fidelities).sum())
            self._shot_count += len(executions)

    def compute_mean(self) -> float | None:
        """Return None if no shot could skip a remote gate, so that `compute_execution_mean` holds."""
        return self._total / self._shot_count if self._shot_count else None


def compute_execution_mean(job: SamplingJob) -> float | None:
    """Return the executions' mean product of fidelities, or None where it equals the ledger's geometric mean."""
    if (job.executions == 1 and not job.has_repeats) or not job.fidelities:
        return None
    products = np.ones(job.executions)
    executions = view_int32(job.operation_numbers) // job.circuit.operation_count
    np.multiply.at(products, executions, np.frombuffer(job.fidelities))
    return float(products.mean())
