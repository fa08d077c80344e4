"""Draw the Pauli errors of each shot: residual corrections, pair noise and the circuit's own channels."""

import numpy as np

from qlease.model.circuit import Gate
from qlease.model.results import SamplingJob
from qlease.sampler.operations import CHANNEL, Bits, Floats, Integers, Operations

# An error is a mask of these bits.
FIRST_X, FIRST_Z, SECOND_X, SECOND_Z = 1, 2, 4, 8

_ONE_QUBIT_ERRORS = np.array([0, FIRST_X, FIRST_X | FIRST_Z, FIRST_Z], dtype=np.uint8)
_TWO_QUBIT_ERRORS = (_ONE_QUBIT_ERRORS[:, None] | _ONE_QUBIT_ERRORS[None, :] << 2).ravel()
_MIN_PROBABILITY = 1e-18
# The (site, shot) cells that are drawn together, which bounds the temporary arrays.
_CHUNK_CELL_COUNT = 1 << 19


class RemoteRecords:
    """A job's residuals and fidelities, with a row per remote operation that can err and a column per execution."""

    def __init__(self, job: SamplingJob) -> None:
        residuals = np.frombuffer(job.residuals, dtype=np.uint8)
        fidelities = np.ones(len(residuals)) if job.ideal else np.frombuffer(job.fidelities, dtype=np.float64)
        can_err = (residuals != 0) | (fidelities < 1)
        numbers = np.frombuffer(job.operation_numbers, dtype=np.int32)[can_err]
        executions, operations = np.divmod(numbers, max(1, job.circuit.operation_count))
        remote_operations, rows = np.unique(operations, return_inverse=True)
        self.rows_by_operation = np.full(job.circuit.operation_count, -1)
        self.rows_by_operation[remote_operations] = np.arange(len(remote_operations))
        self.residuals = np.zeros((len(remote_operations), job.executions), dtype=np.uint8)
        self.residuals[rows, executions] = residuals[can_err]
        self.fidelities = np.ones(self.residuals.shape)
        self.fidelities[rows, executions] = fidelities[can_err]


class ErrorSites:
    """The rows of one component after which an error can occur: `rows` lists the remote gates, then the channels.

    `possible_errors[site]` is the union of the errors that can occur there.
    """

    def __init__(self, operations: Operations, records: RemoteRecords) -> None:
        gate_rows = np.flatnonzero(operations.is_two_qubit_gate)
        record_rows = records.rows_by_operation[operations.source_indices[gate_rows]]
        gate_rows, record_rows = gate_rows[record_rows >= 0], record_rows[record_rows >= 0]
        self._residuals = records.residuals[record_rows]
        self._fidelities = records.fidelities[record_rows]
        second_errors = np.where(operations.gates[gate_rows] == Gate.CX, SECOND_X, SECOND_Z).astype(np.uint8)
        # Indexed by site and residual value.
        self._gate_errors = (second_errors[:, None] * [0, 0, 1, 1] | [0, FIRST_Z, 0, FIRST_Z]).astype(np.uint8)
        channel_rows = np.flatnonzero(operations.gates == CHANNEL)
        self._channel_probabilities = _tabulate_channels(operations, channel_rows)
        channel_errors = np.where(self._channel_probabilities > 0, np.arange(16), 0)
        self.rows: Integers = np.concatenate([gate_rows, channel_rows])
        self.possible_errors = np.concatenate([second_errors | FIRST_Z, np.bitwise_or.reduce(channel_errors, axis=1)])

    def draw_errors(self, executions: Integers, generator: np.random.Generator) -> Bits:
        """Return the error at each site (rows) in each shot (columns). `executions[shot]` is ascending."""
        errors = np.zeros((len(self.rows), len(executions)), dtype=np.uint8)
        gate_errors, channel_errors = np.split(errors, [len(self._residuals)])
        batch_executions, shot_counts = np.unique(executions, return_counts=True)
        chunk_length = max(1, _CHUNK_CELL_COUNT // len(executions))
        for start in range(0, len(gate_errors), chunk_length):
            chunk = slice(start, start + chunk_length)
            sites, cells = _draw_hits(self._fidelities[chunk, batch_executions], shot_counts, generator)
            # The Werner channel: each of the three errors has probability (1 - F) / 3.
            kinds = generator.integers(1, 4, len(sites), dtype=np.uint8)
            gate_errors[chunk].ravel()[cells] = self._gate_errors[chunk].ravel()[4 * sites + kinds]
        sites = np.flatnonzero(self._residuals.any(axis=1))
        residual_errors = np.take_along_axis(self._gate_errors[sites], self._residuals[sites], axis=1)
        gate_errors[sites] ^= residual_errors[:, executions]
        for start in range(0, len(channel_errors), chunk_length):
            chunk = slice(start, start + chunk_length)
            _draw_channel_errors(channel_errors[chunk], self._channel_probabilities[chunk].copy(), generator)
        return errors


def _draw_channel_errors(errors: Bits, probabilities: Floats, generator: np.random.Generator) -> None:
    """Fill in each channel's most probable error, then replace it in the shots that draw another."""
    all_sites, modes = np.arange(len(probabilities)), probabilities.argmax(axis=1)
    errors[:] = modes[:, None]
    sites, cells = _draw_hits(probabilities[all_sites, modes, None], np.array([errors.shape[1]]), generator)
    probabilities[all_sites, modes] = 0
    cumulative = probabilities.cumsum(axis=1)
    thresholds = generator.random(len(sites)) * cumulative[sites, -1]
    drawn = np.zeros(len(sites), dtype=np.uint8)
    for column in cumulative.T[:-1]:
        drawn += column[sites] <= thresholds
    errors.ravel()[cells] = drawn


def _tabulate_channels(operations: Operations, rows: Integers) -> Floats:
    """Return the probability of each of the 16 errors, for each channel row."""
    table = np.zeros((len(rows), 16))
    for is_two_qubit, errors in ((False, _ONE_QUBIT_ERRORS), (True, _TWO_QUBIT_ERRORS)):
        sites = np.flatnonzero((operations.second_qubits[rows] >= 0) == is_two_qubit)
        if len(sites):
            indices = operations.source_indices[rows[sites]].tolist()
            table[sites[:, None], errors[1:]] = [operations.channels[index].probabilities for index in indices]
    table[:, 0] = np.maximum(0, 1 - table.sum(axis=1))
    return table


def _draw_hits(
    miss_probabilities: Floats, shot_counts: Integers, generator: np.random.Generator
) -> tuple[Integers, Integers]:
    """Select each (site, shot) independently; return the sites and the flat indices, possibly with repeats.

    `miss_probabilities[site, group]` applies to a group of `shot_counts[group]` consecutive shots. A Poisson process
    of rate -ln(p) misses a shot with probability exactly p, and costs time per hit instead of per shot.
    """
    rates = -np.log(np.clip(miss_probabilities, _MIN_PROBABILITY, 1))
    hit_counts = generator.poisson(rates * shot_counts)
    sites = np.repeat(np.arange(len(rates)), hit_counts.sum(axis=1))
    first_cells = np.arange(len(rates))[:, None] * shot_counts.sum() + (np.cumsum(shot_counts) - shot_counts)
    group_sizes = np.repeat(np.broadcast_to(shot_counts, rates.shape).ravel(), hit_counts.ravel())
    offsets = (generator.random(len(sites)) * group_sizes).astype(np.int64)
    return sites, np.repeat(first_cells.ravel(), hit_counts.ravel()) + offsets
