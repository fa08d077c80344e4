"""Where a re-placed program's qubits are at each time, and their relaxation over a wait that spans placements.

A placement ends with the last operation that committed on it, and the next one follows without a pause.
"""

import msgspec
import numpy as np

from qlease.model.results import SamplingJob
from qlease.sampler.circuit.operations import Floats, Integers


class MovedJob(SamplingJob, frozen=True, kw_only=True):
    """A job with several placements. `qubit_processors[i, qubit]` holds until `move_times_ns[i]` (ascending)."""

    qubit_processors: Integers
    move_times_ns: Integers

    def integrate_rates(self, rates: Floats, qubits: Integers, starts_ns: Integers, ends_ns: Integers) -> Floats:
        """Return the integral of `rates[processor]` over each wait. The times are indexed by wait and execution."""
        times_ns, qubit_rates, qubits = self.move_times_ns, rates[self.qubit_processors], qubits[:, None]
        first, last = times_ns.searchsorted(starts_ns), times_ns.searchsorted(ends_ns)
        integrals: Floats = (ends_ns - starts_ns) * qubit_rates[last, qubits]
        # Row i has each qubit's integral from `times_ns[0]` to `times_ns[i]`.
        totals = np.cumsum(np.diff(times_ns, prepend=times_ns[0])[:, None] * qubit_rates[:-1], axis=0)
        moved = np.nonzero(first < last)
        first, last, qubits = first[moved], last[moved], qubits[moved[0], 0]
        integrals[moved] = (
            (times_ns[first] - starts_ns[moved]) * qubit_rates[first, qubits]
            + (totals[last - 1, qubits] - totals[first, qubits])
            + (ends_ns[moved] - times_ns[last - 1]) * qubit_rates[last, qubits]
        )
        return integrals


def add_placements(
    job: SamplingJob, result_epochs: Integers, times_ns: Integers, epoch_processors: dict[int, list[int]]
) -> SamplingJob:
    """Return `job`, as a `MovedJob` if `epoch_processors[epoch][qubit]` changes. The results are in commit order."""
    epochs, starts = np.unique(result_epochs, return_index=True)
    processors = np.array([epoch_processors[epoch] for epoch in epochs], np.int32)
    is_moved = (processors[:-1] != processors[1:]).any(axis=1)
    if not is_moved.any():
        return job
    return MovedJob(
        *msgspec.structs.astuple(job),
        qubit_processors=processors[np.append(is_moved, True)],
        move_times_ns=np.maximum.accumulate(times_ns)[starts[1:] - 1][is_moved],
    )
