"""The noise of a run as channels: wrong corrections, imperfect pairs, the circuit's own noise and the data qubits."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from qlease.model.circuit import Circuit, Noise, view_int32
from qlease.model.results import SamplingJob
from qlease.sampler.circuit.operations import Floats, Integers
from qlease.sampler.noise.channels import BIT_FLIP, NO_ERRORS, ROW_SHIFT, Channels, Errors, build_uniform_channels
from qlease.sampler.noise.frames import list_frame_errors
from qlease.sampler.noise.qubit_noise import DataQubitNoise
from qlease.sampler.noise.sites import ErrorLocator

# By execution: (operation before which the error acts, qubit, Pauli). Bit 0 of the Pauli is X, and bit 1 is Z.
InjectedErrors = Mapping[int, Sequence[tuple[int, int, int]]]


class NoiseModel:
    """The `channels` that act on the executed `operations` of a job.

    The noise of terminal measurements is not among them: `data_qubits` applies it to the measured bits.
    With `is_pauli`, every channel is one that Stim has.
    """

    def __init__(self, job: SamplingJob, injected_errors: InjectedErrors | None = None, is_pauli: bool = False) -> None:
        injected_errors = injected_errors or list_frame_errors(job)
        has_qubit_noise = bool(job.processor_specs) and not job.ideal
        has_idle_errors = bool(job.circuit.noise.site_count or injected_errors or has_qubit_noise)
        # With Pauli targets, a run without noise must have the same rows, so that it has the same reference outcomes.
        locator = ErrorLocator(job.circuit, has_idle_errors or bool(job.circuit.observables.pauli_targets))
        self.operations = locator.operations
        flip_probabilities = _list_declared_flips(job.circuit)
        declared_channels = list(_build_declared_channels(job.circuit.noise, locator))
        self.data_qubits: DataQubitNoise | None = None
        if has_qubit_noise:
            declared_errors = _list_possible_errors(declared_channels)
            self.data_qubits = DataQubitNoise(job, locator, is_pauli, flip_probabilities, declared_errors)
        self.is_twirled = self.data_qubits is not None and self.data_qubits.is_twirled
        channels = [*_build_pair_channels(job, locator), *declared_channels]
        if injected_errors:
            channels.append(_build_injected_channels(injected_errors, job.executions, locator))
        if self.data_qubits:
            channels += self.data_qubits.build_channels()
            measurements = self.data_qubits.inner_measurements
            probabilities = self.data_qubits.compute_flip_probabilities(measurements)
        else:
            measurements = np.flatnonzero(flip_probabilities)
            probabilities = flip_probabilities[measurements, None]
        channels.append(build_uniform_channels(locator.rows[measurements, None] << ROW_SHIFT | BIT_FLIP, probabilities))
        self.channels = [group for group in channels if group.probabilities.any()]
        self.mean_hit_count = sum(float(group.probabilities.mean(axis=1).sum()) for group in self.channels)

    def compute_error_rates(self) -> tuple[Integers, Floats]:
        """Return the errors that can occur, in ascending order, and how often an average shot draws each."""
        if not self.channels:
            return NO_ERRORS.indices, np.zeros(0)
        # The first bin collects the targets of -1.
        size = (len(self.operations) << ROW_SHIFT) + 1
        rates = np.zeros(size)
        for group in self.channels:
            np.add.at(rates, group.targets.ravel() + 1, group.compute_target_rates().ravel())
        indices = np.flatnonzero(rates[1:] > 0)
        return indices, rates[indices + 1]

    def draw_errors(self, executions: Integers, generator: np.random.Generator) -> Errors:
        """Return the errors of one shot of each of `executions`. An index of -1 has no effect."""
        parts = [errors for group in self.channels for errors in group.draw_errors(executions, generator)]
        errors = parts[0] if len(parts) == 1 else Errors(*map(np.concatenate, zip(NO_ERRORS, *parts, strict=True)))
        if self.data_qubits is None:
            return errors
        return self.data_qubits.excitations.remove_decayed_errors(errors, executions, generator)


def _list_possible_errors(channels: list[Channels]) -> Integers:
    """Return the errors that `channels` can cause, with repetitions."""
    errors = (group.targets[(group.compute_target_rates() > 0) & (group.targets >= 0)] for group in channels)
    return np.concatenate([NO_ERRORS.indices, *errors])


def _list_declared_flips(circuit: Circuit) -> Floats:
    """Return the probability of each operation's declared readout error."""
    # The last element serves the operations without a bit.
    probabilities = np.zeros(circuit.clbit_count + 1)
    probabilities[view_int32(circuit.noise.flipped_clbits)] = np.frombuffer(circuit.noise.flip_probabilities)
    return probabilities[view_int32(circuit.clbits)]


def _build_pair_channels(job: SamplingJob, locator: ErrorLocator) -> Iterator[Channels]:
    """Yield the residuals of each end, and the pairs' channel. A Werner pair's three errors are equally likely."""
    numbers, residuals = view_int32(job.operation_numbers), np.frombuffer(job.residuals, dtype=np.uint8)
    sources = [((residuals >> end & 1).astype(np.float64), [end]) for end in (0, 1)] if residuals.any() else []
    if job.pair_errors and not job.ideal:
        yield _build_bell_diagonal_channels(job, locator)
    elif not job.ideal:
        sources.append((1 - np.frombuffer(job.fidelities, dtype=np.float64), [0, 1]))
    for values, ends in sources:
        if len(records := np.flatnonzero(values > 0)):
            executions, operations = np.divmod(numbers[records], job.circuit.operation_count)
            operations, sites = np.unique(operations, return_inverse=True)
            probabilities = np.zeros((len(operations), job.executions))
            probabilities[sites, executions] = values[records]
            yield build_uniform_channels(locator.locate_corrections(operations).take(ends, axis=1), probabilities)


def _build_bell_diagonal_channels(job: SamplingJob, locator: ErrorLocator) -> Channels:
    executions, operations = np.divmod(view_int32(job.operation_numbers), job.circuit.operation_count)
    operations, sites = np.unique(operations, return_inverse=True)
    errors = np.zeros((len(operations), job.executions, 3))
    errors[sites, executions] = np.frombuffer(job.pair_errors).reshape(-1, 3)
    mean_weights, weights = (
        values / np.maximum(values.sum(axis=-1, keepdims=True), 1e-300) for values in (errors.sum(axis=1), errors)
    )
    outcomes = np.tile([[True, False], [False, True], [True, True]], (len(operations), 1, 1))
    targets, tables = locator.locate_corrections(operations), np.arange(len(operations))
    return Channels(targets, errors.sum(axis=2), outcomes, mean_weights, tables, weights)


def _build_declared_channels(noise: Noise, locator: ErrorLocator) -> Iterator[Channels]:
    """Yield the circuit's own sites, grouped by their numbers of qubits and of errors."""
    if not noise.site_count:
        return
    channel_indices, positions = view_int32(noise.channel_indices), view_int32(noise.positions)
    qubit_counts = np.array([channel.qubit_count for channel in noise.channels])[channel_indices]
    qubit_starts = np.cumsum(qubit_counts) - qubit_counts
    indices_by_shape = defaultdict(list)
    for index, channel in enumerate(noise.channels):
        if any(channel.probabilities):
            indices_by_shape[len(channel.errors), channel.qubit_count].append(index)
    for (error_count, qubit_count), indices in indices_by_shape.items():
        sites = np.flatnonzero(np.isin(channel_indices, indices))
        tables = np.searchsorted(indices, channel_indices[sites])
        text = "".join(error for index in indices for error in noise.channels[index].errors)
        letters = np.frombuffer(text.encode(), dtype="S1").reshape(len(indices), error_count, qubit_count)
        # The targets of a site are its herald, then X and Z on each qubit.
        outcomes = np.ones((len(indices), error_count, 1 + 2 * qubit_count), dtype=bool)
        outcomes[:, :, 1::2], outcomes[:, :, 2::2] = np.isin(letters, [b"X", b"Y"]), np.isin(letters, [b"Y", b"Z"])
        targets = np.empty((len(sites), 1 + 2 * qubit_count), dtype=np.int32)
        targets[:, 0] = locator.locate_heralds(view_int32(noise.herald_clbits)[sites])
        qubits = view_int32(noise.qubits)[qubit_starts[sites, None] + np.arange(qubit_count)]
        targets[:, 1:] = locator.locate_paulis(positions[sites, None], qubits).reshape(len(sites), 2 * qubit_count)
        weights = np.array([noise.channels[index].probabilities for index in indices], dtype=np.float64)
        totals = weights.sum(axis=1, keepdims=True)
        first = int(qubit_count > 0 and not (targets[:, 0] >= 0).any())
        targets, outcomes = np.ascontiguousarray(targets[:, first:]), np.ascontiguousarray(outcomes[:, :, first:])
        yield Channels(targets, np.minimum(totals, 1)[tables], outcomes, weights / totals, tables)


def _build_injected_channels(errors: InjectedErrors, execution_count: int, locator: ErrorLocator) -> Channels:
    table = np.array([(execution, *error) for execution in errors for error in errors[execution]], dtype=np.intp)
    executions, positions, qubits, paulis = table.reshape(-1, 4).T
    entries, bits = np.nonzero(paulis[:, None] >> np.arange(2) & 1)
    targets, sites = np.unique(locator.locate_paulis(positions, qubits)[entries, bits], return_inverse=True)
    counts = np.zeros((len(targets), execution_count))
    np.add.at(counts, (sites, executions[entries]), 1)
    return build_uniform_channels(targets[:, None], counts % 2)
