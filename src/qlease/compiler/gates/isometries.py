"""Decomposes a multiplexed isometry with backward stable factorizations only: QR, cosine-sine and Schur.

`blocks[k]` is the matrix that acts on the first qubits if the remaining ones are in state `k`. Qubit 0 is the least
significant bit. A unitary is one square block, and a state is one block with one column.
"""

from collections.abc import Sequence

import numpy as np
import scipy.linalg
from numpy.typing import NDArray
from qiskit import QuantumCircuit

from qlease.compiler.gates.factor import Matrix

_ROUNDING_ERROR = 1e-14


def count_index_bits(size: int) -> int:
    return (size - 1).bit_length()


def decompose_isometry(blocks: Matrix) -> QuantumCircuit:
    """Return `ry`, `rz` and `cx` gates for `blocks`, including the global phase."""
    circuit = QuantumCircuit(count_index_bits(blocks.shape[0] * blocks.shape[1]))
    _append_isometry(circuit, blocks, list(range(circuit.num_qubits)))
    return circuit


def decompose_minimal_rotation(columns: Matrix) -> QuantumCircuit:
    """Return a circuit whose matrix starts with `columns`, and is about as near to the identity as they are.

    It is a unitary on the input qubits and two Householder reflections, which cancel outside the rotation's planes.
    """
    row_count, column_count = columns.shape
    input_unitary = scipy.linalg.polar(columns[:column_count])[0]
    bisectors = np.linalg.qr(np.eye(row_count, column_count) + columns @ input_unitary.conj().T)[0]
    basis_change = decompose_isometry(bisectors[None])
    reflection, circuit = QuantumCircuit(basis_change.num_qubits), QuantumCircuit(basis_change.num_qubits)
    _append_diagonal(reflection, np.pi * (np.arange(row_count) < column_count), list(range(circuit.num_qubits)))
    _append_isometry(circuit, input_unitary[None], list(range(count_index_bits(column_count))))
    for factor in (reflection, basis_change.inverse(), reflection, basis_change):
        circuit.compose(factor, inplace=True)
    return circuit


def _append_isometry(circuit: QuantumCircuit, blocks: Matrix, qubits: list[int]) -> None:
    block_count, row_count, column_count = blocks.shape
    if row_count == 1:
        _append_diagonal(circuit, np.angle(blocks.ravel()), qubits)
    elif block_count > 1 and row_count == column_count and (row_count > 2 or block_count == 2):
        left, angles, right = map(np.array, zip(*map(_demultiplex_pair, *np.split(blocks, 2)), strict=True))
        _append_isometry(circuit, right, qubits[:-1])
        _append_rotations(circuit, "rz", angles.ravel(), qubits[-1], qubits[:-1])
        _append_isometry(circuit, left, qubits[:-1])
    else:
        left, angles, right = map(np.concatenate, zip(*map(_factor_cosine_sine, blocks), strict=True))
        target_count = count_index_bits(row_count)
        target, input_qubits = (
            qubits[target_count - 1],
            qubits[: count_index_bits(column_count)] + qubits[target_count:],
        )
        _append_isometry(circuit, right, input_qubits)
        _append_rotations(circuit, "ry", angles, target, [qubit for qubit in input_qubits if qubit != target])
        _append_isometry(circuit, left, qubits)


def _demultiplex_pair(first: Matrix, second: Matrix) -> tuple[Matrix, NDArray[np.float64], Matrix]:
    """Return the factors of `block_diag(first, second)`: a unitary, the angles of a multiplexed `rz`, a unitary."""
    triangular, left = scipy.linalg.schur(first @ second.conj().T, output="complex")
    phases = np.angle(triangular.diagonal())
    return left, -phases, np.exp(0.5j * phases)[:, None] * (left.conj().T @ second)


def _factor_cosine_sine(matrix: Matrix) -> tuple[Matrix, NDArray[np.float64], Matrix]:
    """Return the factors of `matrix`: blocks, the angles of a multiplexed `ry` on its last qubit, blocks."""
    row_count, column_count = matrix.shape
    if row_count == column_count:
        left, angles, right = scipy.linalg.cossin(matrix, row_count // 2, row_count // 2, separate=True)
        return np.array(left), 2 * angles, np.array(right)
    bases, triangles = np.linalg.qr(matrix.reshape(2, -1, column_count))
    columns = triangles.reshape(-1, column_count)
    complement = np.linalg.qr(columns, mode="complete")[0][:, column_count:]
    left, angles, right = _factor_cosine_sine(np.hstack([columns, complement]))
    if column_count == 1:
        # `right[0]` is a phase, which costs no gate as a part of `left`.
        return bases @ left * right[0], angles, np.ones_like(right[:1])
    return bases @ left, angles, right[:1]


def _append_diagonal(circuit: QuantumCircuit, phases: NDArray[np.float64], qubits: list[int]) -> None:
    for index, target in enumerate(qubits):
        _append_rotations(circuit, "rz", phases[1::2] - phases[::2], target, qubits[index + 1 :])
        phases = (phases[1::2] + phases[::2]) / 2
    circuit.global_phase += phases[0]


def _append_rotations(
    circuit: QuantumCircuit, gate_name: str, angles: NDArray[np.float64], target: int, controls: Sequence[int]
) -> None:
    """Rotate `target` by `angles[k]` if `controls` are in state `k`."""
    append_rotation = getattr(circuit, gate_name)
    if np.ptp(angles) < _ROUNDING_ERROR:
        if abs(angles[0]) > _ROUNDING_ERROR:
            append_rotation(angles[0], target)
        return
    # The Walsh-Hadamard transform gives the angle for each parity of the controls, which a Gray code enumerates.
    for _ in controls:
        angles = np.concatenate([angles[::2] + angles[1::2], angles[::2] - angles[1::2]]) / 2
    codes = [index ^ (index >> 1) for index in range(len(angles))]
    for code, next_code in zip(codes, [*codes[1:], 0], strict=True):
        if abs(angles[code]) > _ROUNDING_ERROR:
            append_rotation(angles[code], target)
        circuit.cx(controls[count_index_bits(code ^ next_code)], target)
