"""The synthesis of a matrix is exact, also for nearly degenerate input."""

import itertools

import numpy as np
import pytest
import scipy.linalg
from qiskit import QuantumCircuit
from qiskit.quantum_info import Operator, random_hermitian, random_unitary

from qlease.compiler.gates import checked_synthesis
from qlease.compiler.gates.isometries import decompose_isometry
from qlease.model.errors import InvalidInputError


@pytest.mark.parametrize("scale", [0, 1e-12, 1e-8, 1e-4, 1])
@pytest.mark.parametrize("block_count", [1, 2, 4])
def test_isometries_near_a_permutation(block_count, scale):
    generator = np.random.default_rng(1)
    for column_count, size in list(itertools.combinations_with_replacement([1, 2, 4, 8], 2))[1:]:
        exponents = [1j * scale * random_hermitian(size, seed=generator).data for _ in range(block_count)]
        blocks = np.array([generator.permutation(scipy.linalg.expm(item))[:, :column_count] for item in exponents])
        actual = Operator(decompose_isometry(blocks)).data[:, np.arange(block_count * size) % size < column_count]
        assert abs(actual - scipy.linalg.block_diag(*blocks)).max() < 1e-12


def test_matrix_without_an_exact_synthesis_is_refused(monkeypatch):
    monkeypatch.setattr(checked_synthesis, "decompose_isometry", lambda blocks: QuantumCircuit(1))
    with pytest.raises(InvalidInputError, match="no synthesis of a gate with 2 x 2"):
        checked_synthesis.synthesize_blocks(np.diag([1, 1j])[None], lambda: QuantumCircuit(1))


@pytest.mark.parametrize("column_count", [1, 2, 4])
def test_correction_keeps_the_unspecified_columns(column_count):
    matrix = random_unitary(8, seed=1).data
    preferred = decompose_isometry((matrix @ scipy.linalg.expm(1e-7j * random_hermitian(8, seed=2).data))[None])
    actual = Operator(checked_synthesis.synthesize_blocks(matrix[None, :, :column_count], lambda: preferred)).data
    assert abs(actual - matrix)[:, :column_count].max() < 1e-12
    assert abs(actual - matrix).max() < 1e-5


def test_correction_keeps_the_unspecified_diagonal():
    blocks = np.array([random_unitary(2, seed=seed).data for seed in range(4)])
    expected = np.exp(1j * np.arange(8)).reshape(4, 2, 1) * blocks
    preferred = decompose_isometry(expected)
    preferred.rx(1e-6, 0)
    actual = Operator(checked_synthesis.synthesize_blocks(blocks, lambda: preferred, up_to_diagonal=True)).data
    assert abs(actual - scipy.linalg.block_diag(*expected)).max() < 1e-12
