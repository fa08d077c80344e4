"""The full state vector, in single precision. A block of gates is one transposition and one BLAS matrix product."""

import copy
from typing import Self

import numpy as np

from qlease.sampler.backends.blocks import Blocks
from qlease.sampler.backends.branching import draw_indices
from qlease.sampler.circuit.operations import Amplitudes, Bits, Integers


class DenseState:
    """Implements `branching.State`. Its steps are those that `build_blocks` returns.

    `_vector` has one axis per qubit, in the order `_qubits`. A block moves its qubits to the front and leaves them
    there, which saves the transposition back.
    """

    def __init__(self, blocks: Blocks, qubit_count: int) -> None:
        self._blocks = blocks
        self._qubits = tuple(range(max(2, qubit_count)))
        self._vector = np.zeros((2,) * len(self._qubits), dtype=np.complex64)
        self._vector.flat[0] = 1
        # Every copy shares these two. A transposition is (axes, resulting qubit order), keyed by block and order.
        self._scratch = np.empty_like(self._vector)
        self._transpositions: dict[tuple[int, tuple[int, ...]], tuple[list[int], tuple[int, ...]]] = {}

    def copy(self) -> Self:
        duplicate = copy.copy(self)
        duplicate._vector = self._vector.copy()
        return duplicate

    def apply_steps(self, start: int, stop: int) -> None:
        size = self._blocks.matrices.shape[1]
        vector, scratch = self._vector, self._scratch
        vector_rows, scratch_rows = vector.reshape(size, -1), scratch.reshape(size, -1)
        for block, matrix in self._blocks.iterate_products(start, stop):
            axes, self._qubits = self._transpositions.get((block, self._qubits)) or self._plan_transposition(block)
            scratch[...] = vector.transpose(axes)
            matrix.dot(scratch_rows, vector_rows)

    def _plan_transposition(self, block: int) -> tuple[list[int], tuple[int, ...]]:
        front = self._blocks.qubits[block]
        qubits = (*front, *[qubit for qubit in self._qubits if qubit not in front])
        transposition = self._transpositions[block, self._qubits] = (list(map(self._qubits.index, qubits)), qubits)
        return transposition

    def _view_halves(self, qubit: int) -> Amplitudes:
        """Return a view whose middle axis is the value of `qubit`."""
        return self._vector.reshape(1 << self._qubits.index(qubit), 2, -1)

    def apply_x(self, qubit: int) -> None:
        halves = self._view_halves(qubit)
        flipped = self._scratch.reshape(halves.shape)
        flipped[...] = halves[:, ::-1]
        halves[...] = flipped

    def apply_z(self, qubit: int) -> None:
        self._view_halves(qubit)[:, 1] *= -1

    def compute_probabilities(self, qubit: int) -> tuple[float, float]:
        halves = self._view_halves(qubit).transpose(1, 0, 2)
        self._scratch.reshape(halves.shape)[...] = halves
        zero, one = self._scratch.reshape(2, -1).view(np.float32)
        return float(zero.dot(zero)), float(one.dot(one))

    def project(self, qubit: int, outcome: int, probability: float) -> None:
        self._view_halves(qubit)[:, 1 - outcome] = 0
        self._vector *= probability**-0.5

    def scale_amplitudes(self, qubit: int, zero_factor: float, one_factor: float) -> None:
        halves = self._view_halves(qubit)
        halves[:, 0] *= zero_factor
        halves[:, 1] *= one_factor

    def sample_qubits(self, qubits: Integers, shot_count: int, generator: np.random.Generator) -> Bits:
        indices = draw_indices(self._vector.ravel(), shot_count, generator)
        shifts = np.argsort(self._qubits[::-1])[qubits]
        return np.asarray(indices >> shifts[:, None] & 1, dtype=np.uint8)
