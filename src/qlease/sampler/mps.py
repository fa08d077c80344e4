"""A matrix-product state that is never truncated, for wide circuits with few entangling gates across each cut."""

import copy
from typing import Self

import numpy as np

from qlease.model.circuit import Gate
from qlease.sampler.operations import Amplitudes, Bits, Integers, Operations
from qlease.sampler.steps import Steps

_IDENTITY = np.eye(2, dtype=np.complex128)
_X = np.array([[0, 1], [1, 0]], dtype=np.complex128)
_Z = np.array([[1, 0], [0, -1]], dtype=np.complex128)
_PROJECTORS = (np.diag([1, 0j]), np.diag([0j, 1]))
# Shots times bond dimension of the vectors that are sampled together.
_CHUNK_ELEMENT_COUNT = 1 << 17


def count_bond_doublings(operations: Operations) -> Integers:
    """Return log2 of an upper bound on the bond dimension after each qubit but the last.

    A gate doubles the bonds between its qubits, unless a control is certainly in a basis state. Pauli errors map basis
    states to basis states, so the bound holds under any errors, outcomes and conditions.
    """
    is_superposed = [False] * operations.qubit_count
    differences = [0] * operations.qubit_count
    is_projection = operations.is_collapse & ~operations.is_conditional
    rows = np.flatnonzero(operations.creates_superposition | operations.is_two_qubit_gate | is_projection)
    columns = (operations.gates, operations.first_qubits, operations.second_qubits)
    cx, cz = int(Gate.CX), int(Gate.CZ)
    for gate, first, second in zip(*(column[rows].tolist() for column in columns), strict=True):
        if second < 0:
            is_superposed[first] = gate < cx
        elif is_superposed[first] and (gate != cz or is_superposed[second]):
            is_superposed[second] = True
            differences[min(first, second)] += 1
            differences[max(first, second)] -= 1
    return np.cumsum(differences)[:-1]


class MatrixProductState:
    """Implements `branching.State`. `_tensors[qubit]` has axes (left bond, value, right bond) and is never modified."""

    def __init__(self, steps: Steps) -> None:
        operations = steps.operations
        columns = (operations.gates, operations.first_qubits, operations.second_qubits)
        self._steps = list(zip(*(column.tolist() for column in columns), steps.matrices, strict=True))
        self._tensors: list[Amplitudes] = [_IDENTITY[0].reshape(1, 2, 1)] * operations.qubit_count

    def copy(self) -> Self:
        duplicate = copy.copy(self)
        duplicate._tensors = self._tensors[:]
        return duplicate

    def apply_steps(self, start: int, stop: int) -> None:
        for gate, first_qubit, second_qubit, matrix in self._steps[start:stop]:
            if gate < Gate.CX:
                self._apply_matrix(first_qubit, matrix)
            elif gate == Gate.CX:
                self._apply_controlled(first_qubit, second_qubit, _X)
            elif gate == Gate.CZ:
                if self._find_basis_value(second_qubit) is not None:
                    first_qubit, second_qubit = second_qubit, first_qubit
                self._apply_controlled(first_qubit, second_qubit, _Z)

    def _apply_matrix(self, qubit: int, matrix: Amplitudes) -> None:
        self._tensors[qubit] = matrix @ self._tensors[qubit]

    def _find_basis_value(self, qubit: int) -> int | None:
        """Return the qubit's value if its tensor is exactly zero for the other value."""
        tensor = self._tensors[qubit]
        if not np.count_nonzero(tensor[:, 1]):
            return 0
        return None if np.count_nonzero(tensor[:, 0]) else 1

    def _apply_controlled(self, control: int, target: int, pauli: Amplitudes) -> None:
        """Apply |0><0| (x) I + |1><1| (x) `pauli`: the bonds between the qubits carry the control's value."""
        value = self._find_basis_value(control)
        if value is not None:
            if value:
                self._apply_matrix(target, pauli)
            return
        for qubit, other, matrices in ((control, target, _PROJECTORS), (target, control, (_IDENTITY, pauli))):
            terms = [matrix @ self._tensors[qubit] for matrix in matrices]
            self._tensors[qubit] = np.concatenate(terms, axis=2 if qubit < other else 0)
        for qubit in range(min(control, target) + 1, max(control, target)):
            tensor = self._tensors[qubit]
            left, _, right = tensor.shape
            doubled = np.zeros((2 * left, 2, 2 * right), dtype=np.complex128)
            doubled[:left, :, :right] = doubled[left:, :, right:] = tensor
            self._tensors[qubit] = doubled

    def apply_x(self, qubit: int) -> None:
        self._apply_matrix(qubit, _X)

    def apply_z(self, qubit: int) -> None:
        self._apply_matrix(qubit, _Z)

    def _orthogonalize(self, center: int) -> None:
        """Make every tensor but `center` an isometry by QR decomposition, which keeps exact zeros for one value."""
        tensors = self._tensors
        for qubit in range(center):
            tensors[qubit], remainder = _factor_tensor(tensors[qubit])
            tensors[qubit + 1] = np.tensordot(remainder, tensors[qubit + 1], 1)
        for qubit in range(len(tensors) - 1, center, -1):
            isometry, remainder = _factor_tensor(tensors[qubit].T)
            tensors[qubit] = isometry.T
            tensors[qubit - 1] = tensors[qubit - 1] @ remainder.T

    def compute_probabilities(self, qubit: int) -> tuple[float, float]:
        self._orthogonalize(qubit)
        zero, one = np.square(np.abs(self._tensors[qubit])).sum(axis=(0, 2)).tolist()
        return zero, one

    def project(self, qubit: int, outcome: int, probability: float) -> None:
        self._apply_matrix(qubit, _PROJECTORS[outcome] * probability**-0.5)

    def sample_qubits(self, qubits: Integers, shot_count: int, generator: np.random.Generator) -> Bits:
        self._orthogonalize(0)
        chunk_size = max(1, _CHUNK_ELEMENT_COUNT // max(len(tensor) for tensor in self._tensors))
        sizes = [min(chunk_size, shot_count - start) for start in range(0, shot_count, chunk_size)]
        return np.hstack([self._sample_prefix(int(qubits.max()) + 1, size, generator)[qubits] for size in sizes])

    def _sample_prefix(self, qubit_count: int, shot_count: int, generator: np.random.Generator) -> Bits:
        """Measure the first `qubit_count` qubits in turn. Every tensor but the first must be an isometry."""
        outcomes = np.empty((qubit_count, shot_count), dtype=np.uint8)
        vectors = np.ones((shot_count, 1), dtype=np.complex128)
        shots = np.arange(shot_count)
        for qubit, tensor in enumerate(self._tensors[:qubit_count]):
            candidates = (vectors @ tensor.reshape(len(tensor), -1)).reshape(shot_count, 2, -1)
            weights = np.einsum("svb,svb->sv", candidates.view(np.float64), candidates.view(np.float64))
            outcomes[qubit] = generator.random(shot_count) * (weights[:, 0] + weights[:, 1]) < weights[:, 1]
            vectors = candidates[shots, outcomes[qubit]] / np.sqrt(weights[shots, outcomes[qubit], None])
        return outcomes


def _factor_tensor(tensor: Amplitudes) -> tuple[Amplitudes, Amplitudes]:
    """Return an isometry and a matrix whose product along the last axis is `tensor`."""
    values = [value for value in (0, 1) if np.count_nonzero(tensor[:, value])]
    factor, remainder = np.linalg.qr(tensor[:, values].reshape(-1, tensor.shape[2]))
    isometry = np.zeros((len(tensor), 2, len(remainder)), dtype=np.complex128)
    isometry[:, values] = factor.reshape(len(tensor), len(values), -1)
    return isometry, remainder
