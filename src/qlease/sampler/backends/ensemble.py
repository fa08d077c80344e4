"""Sample every point of a parameter sweep at once, with one small state vector for each distinct history.

A history is a point and a pattern of errors. All histories are the last axis of one array, so a gate costs a few NumPy
calls for all of them. That serves narrow circuits without conditions, resets or mid-circuit measurements.
A short, noisy circuit without parameters is a sweep of one point.
"""

import itertools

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
# A single point is faster with fused gates beyond this many rows, or rows times amplitudes (journal/small-programs.md).
_MAX_SINGLE_POINT_ROW_COUNT = 160
_MAX_SINGLE_POINT_UPDATE_COUNT = 1 << 15


def is_ensemble_suitable(circuit: NoisyCircuit) -> bool:
    return all(
        _is_supported(component)
        and component.operations.qubit_count
        <= (_MAX_NOISY_QUBIT_COUNT if len(component.error_rows) else _MAX_QUBIT_COUNT)
        for component in circuit.components
    )


def is_faster_than_branching(component: Component) -> bool:
    """Return whether `SinglePointSampler` applies to `component`, and takes less time than fused gates."""
    row_count = len(component.operations)
    return (
        len(component.error_rows) > 0
        and row_count <= _MAX_SINGLE_POINT_ROW_COUNT
        and row_count << component.operations.qubit_count <= _MAX_SINGLE_POINT_UPDATE_COUNT
        and _is_supported(component)
    )


def _is_supported(component: Component) -> bool:
    operations = component.operations
    is_control = operations.is_conditional | (operations.is_collapse & ~operations.is_terminal_measurement)
    return bool(component.error_kinds.max(initial=0) <= BIT_FLIP and not is_control.any())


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


class SinglePointSampler:
    """Implements `ComponentSampler` for a component that is the same in every shot."""

    def __init__(self, component: Component) -> None:
        self._ensemble = EnsembleSampler(None, component)

    def sample(self, errors: Errors, executions: Integers, clbits: Bits, generator: np.random.Generator) -> None:
        self._ensemble.sample(np.zeros_like(executions), errors, generator.random(len(executions)), clbits)


class EnsembleSampler:
    """Samples one component of `circuit`, with the angles of its points. Without `circuit`, no angle varies."""

    def __init__(self, circuit: Circuit | None, component: Component) -> None:
        self._component, self._operations = component, component.operations
        self._matrices = compute_matrices(component.operations.angles).astype(np.complex64)
        # By row whose angles vary: its gate and the range of its parameters.
        self._swept_rows: dict[int, tuple[int, slice]] = {}
        if circuit is not None:
            self._load_points(circuit)

    def _load_points(self, circuit: Circuit) -> None:
        points, operations = circuit.points, self._operations
        assert points is not None
        self._angles = np.frombuffer(points.angles, dtype=np.float64).reshape(points.count, -1)
        self._parameters = np.frombuffer(circuit.parameters, dtype=np.float64)
        self._columns = np.full(len(self._parameters), -1)
        self._columns[view_int32(points.angle_indices)] = np.arange(self._angles.shape[1])
        counts = np.array(PARAMETER_COUNTS)[np.frombuffer(circuit.gates, dtype=np.uint8)]
        starts = np.cumsum(counts) - counts
        is_swept = np.zeros(circuit.operation_count + 1, dtype=bool)
        is_swept[np.repeat(np.arange(len(counts)), counts)[self._columns >= 0]] = True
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
        # By qubit, a view of the state whose first axis is that qubit's value.
        qubit_views = [np.moveaxis(state, qubit, 0) for qubit in range(operations.qubit_count)]
        keys, counts = np.unique(errors.indices.astype(np.intp) * len(points) + errors.shots, return_counts=True)
        indices, histories = np.divmod(keys[counts & 1 == 1], len(points))
        indices, starts = np.unique(indices, return_index=True)
        spans = itertools.starmap(slice, itertools.pairwise([*starts.tolist(), len(histories)]))
        pending = list(
            zip(component.error_rows[indices].tolist(), component.error_kinds[indices].tolist(), spans, strict=True)
        )[::-1]
        distinct_points, point_indices = np.unique(points, return_inverse=True)
        columns = (operations.gates, operations.first_qubits, operations.second_qubits, operations.angles.any(axis=0))
        rows = zip(*(column.tolist() for column in columns), strict=True)
        for row, (gate, first, second, has_angles) in enumerate(rows):
            if second >= 0:
                halves = qubit_views[first][1].swapaxes(0, second - (second > first))
                if gate == Gate.CX:
                    halves[...] = halves[::-1].copy()
                else:
                    halves[1] *= -1
            elif has_angles and row in self._swept_rows:
                _apply_matrix(self._bind_matrices(row, distinct_points).take(point_indices, axis=2), qubit_views[first])
            elif has_angles:
                matrix, halves = self._matrices[row], qubit_views[first]
                if matrix[0, 1]:
                    _apply_matrix(matrix, halves)
                else:
                    # The other element of a diagonal U matrix is 1 or -1, so this differs by a global phase.
                    halves[1] *= matrix[1, 1] * matrix[0, 0]
            while pending and pending[-1][0] == row:
                _, kind, span = pending.pop()
                halves, erring = qubit_views[second if kind in (SECOND_X, SECOND_Z) else first], histories[span]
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


def _apply_matrix(matrix: Amplitudes, halves: Amplitudes) -> None:
    zero, one = halves
    zero[...], one[...] = matrix[0, 0] * zero + matrix[0, 1] * one, matrix[1, 0] * zero + matrix[1, 1] * one
