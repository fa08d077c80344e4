"""Sample every point of a parameter sweep at once, with one small state vector for each distinct history.

A history is a point and a pattern of errors. All histories are the last axis of one array, so a gate costs a few NumPy
calls for all of them. That serves narrow circuits without conditions, resets or mid-circuit measurements.
"""

import numpy as np

from qlease.model.circuit import PARAMETER_COUNTS, Circuit, Gate, view_int32
from qlease.sampler.backends.steps import compute_matrices
from qlease.sampler.circuit.noisy_circuit import Component, NoisyCircuit
from qlease.sampler.circuit.operations import Amplitudes, Bits, Floats, Integers, compute_angles
from qlease.sampler.noise.channels import BIT_FLIP, FIRST_Z, SECOND_X, SECOND_Z, Errors

# Wider states are faster with fused gates. An error repeats a whole simulation here, and only the rest of one there.
_MAX_QUBIT_COUNT = 10
_MAX_NOISY_QUBIT_COUNT = 7
# The amplitudes of the histories that are simulated together; they fit the L2 cache.
_CHUNK_AMPLITUDE_COUNT = 1 << 16


def is_ensemble_suitable(circuit: NoisyCircuit) -> bool:
    return all(
        operations.qubit_count <= (_MAX_NOISY_QUBIT_COUNT if len(component.error_rows) else _MAX_QUBIT_COUNT)
        and component.error_kinds.max(initial=0) <= BIT_FLIP
        and not (operations.is_conditional | (operations.is_collapse & ~operations.is_terminal_measurement)).any()
        for component in circuit.components
        for operations in [component.operations]
    )


def estimate_point_s(circuit: NoisyCircuit, shots: int) -> float:
    """Return the CPU time of the simulations of one point."""
    erring_shots = shots * -np.expm1(-circuit.noise.mean_hit_count)
    setup_s = 5e-5 + 5e-5 * len(circuit.noise.channels)
    return setup_s + sum(
        (1 + min(erring_shots, 2.0 ** min(60, len(component.error_rows))))
        * len(component.operations)
        * 2**component.operations.qubit_count
        * 2.5e-9
        for component in circuit.components
    )


class EnsembleSampler:
    """Samples one component of `circuit`, which has points."""

    def __init__(self, circuit: Circuit, component: Component) -> None:
        points, operations = circuit.points, component.operations
        assert points is not None
        self._component, self._operations = component, operations
        self._matrices = compute_matrices(operations.angles).astype(np.complex64)
        self._angles = np.frombuffer(points.angles, dtype=np.float64).reshape(points.count, -1)
        self._parameters = np.frombuffer(circuit.parameters, dtype=np.float64)
        self._columns = np.full(len(self._parameters), -1)
        self._columns[view_int32(points.angle_indices)] = np.arange(self._angles.shape[1])
        counts = np.array(PARAMETER_COUNTS)[np.frombuffer(circuit.gates, dtype=np.uint8)]
        starts = np.cumsum(counts) - counts
        is_swept = np.zeros(circuit.operation_count + 1, dtype=bool)
        is_swept[np.repeat(np.arange(len(counts)), counts)[self._columns >= 0]] = True
        # By row whose angles vary: its gate and the range of its parameters.
        self._swept_rows = {
            row: (circuit.gates[index], slice(starts[index], starts[index] + counts[index]))
            for row, index in enumerate(operations.source_indices.tolist())
            if is_swept[index] and operations.gates[row] != Gate.ID
        }

    def sample(self, points: Integers, errors: Errors, draws: Floats, clbits: Bits) -> None:
        """Set the component's bits in `clbits[clbit, shot]`. Each shot has its point and a uniform random number."""
        component, operations = self._component, self._operations
        is_flip = component.error_kinds[errors.indices] == BIT_FLIP
        indices, shots = errors.indices[~is_flip], errors.shots[~is_flip]
        # Two patterns of errors get the same 63-bit key with a negligible probability.
        keys = points.astype(np.int64)
        error_keys = np.random.default_rng(0).integers(2**63, size=len(component.error_rows))
        np.bitwise_xor.at(keys, shots, error_keys[indices])
        shot_order = np.argsort(keys, kind="stable")
        starts = np.flatnonzero(np.diff(keys[shot_order], prepend=-1))
        first_shots, starts = shot_order[starts], np.append(starts, len(keys))
        histories = np.full(len(keys), -1)
        histories[first_shots] = np.arange(len(first_shots))
        chunk_size = _CHUNK_AMPLITUDE_COUNT >> operations.qubit_count
        outcomes = np.empty(len(keys), dtype=np.intp)
        error_histories = histories[shots]
        for start in range(0, len(first_shots), chunk_size):
            stop = min(start + chunk_size, len(first_shots))
            is_inside = (error_histories >= start) & (error_histories < stop)
            chunk_errors = Errors(indices[is_inside], error_histories[is_inside] - start)
            amplitudes = self._simulate_histories(points[first_shots[start:stop]], chunk_errors)
            cumulative = np.square(np.abs(amplitudes.T), dtype=np.float64).cumsum(axis=1)
            cumulative = cumulative / cumulative[:, -1:] + np.arange(stop - start)[:, None]
            chunk_shots = shot_order[starts[start] : starts[stop]]
            rows = np.repeat(np.arange(stop - start), np.diff(starts[start : stop + 1]))
            cells = np.searchsorted(cumulative.ravel(), rows + draws[chunk_shots], side="right")
            outcomes[chunk_shots] = np.minimum(cells - rows * len(amplitudes), len(amplitudes) - 1)
        for row in np.flatnonzero(operations.gates == Gate.MEASURE).tolist():
            clbits[operations.clbits[row]] = outcomes >> operations.qubit_count - 1 - operations.first_qubits[row] & 1
        flipped_clbits = operations.clbits[component.error_rows[errors.indices[is_flip]]]
        np.bitwise_xor.at(clbits, (flipped_clbits, errors.shots[is_flip]), 1)

    def _simulate_histories(self, points: Integers, errors: Errors) -> Amplitudes:
        """Return a column of amplitudes for each history. `errors.shots` are histories, and qubit 0 is the top bit."""
        component, operations = self._component, self._operations
        state = np.zeros((2,) * operations.qubit_count + (len(points),), dtype=np.complex64)
        state[(0,) * operations.qubit_count] = 1
        keys, counts = np.unique(errors.indices.astype(np.intp) * len(points) + errors.shots, return_counts=True)
        indices, histories = np.divmod(keys[counts & 1 == 1], len(points))
        indices, starts = np.unique(indices, return_index=True)
        pending = list(zip(indices.tolist(), np.split(histories, starts[1:]), strict=False))[::-1]
        distinct_points, point_indices = np.unique(points, return_inverse=True)
        columns = (operations.gates.tolist(), operations.first_qubits.tolist(), operations.second_qubits.tolist())
        for row, (gate, first, second) in enumerate(zip(*columns, strict=True)):
            if gate == Gate.CX:
                halves = np.moveaxis(state, (first, second), (0, 1))[1]
                halves[...] = halves[::-1].copy()
            elif gate == Gate.CZ:
                np.moveaxis(state, (first, second), (0, 1))[1, 1] *= -1
            elif gate != Gate.MEASURE and operations.angles[:, row].any():
                matrix = self._matrices[row]
                if row in self._swept_rows:
                    matrix = self._bind_matrices(row, distinct_points).take(point_indices, axis=2)
                zero, one = np.moveaxis(state, first, 0)
                zero[...], one[...] = matrix[0, 0] * zero + matrix[0, 1] * one, matrix[1, 0] * zero + matrix[1, 1] * one
            while pending and component.error_rows[pending[-1][0]] == row:
                index, erring = pending.pop()
                kind = component.error_kinds[index]
                halves = np.moveaxis(state, second if kind in (SECOND_X, SECOND_Z) else first, 0)
                if kind in (FIRST_Z, SECOND_Z):
                    halves[1][..., erring] *= -1
                elif gate != Gate.MEASURE:
                    halves[..., erring] = halves[::-1][..., erring]
        return state.reshape(-1, len(points))

    def _bind_matrices(self, row: int, points: Integers) -> Amplitudes:
        """Return the matrices of `row`, with `points` along the last axis."""
        gate, span = self._swept_rows[row]
        columns = self._columns[span]
        parameters = np.where(columns >= 0, self._angles[points[:, None], columns], self._parameters[span])
        angles = compute_angles(np.full(len(points), gate, dtype=np.uint8), parameters.ravel())
        return np.ascontiguousarray(compute_matrices(angles).transpose(1, 2, 0), dtype=np.complex64)
