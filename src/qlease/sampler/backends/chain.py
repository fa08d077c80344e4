"""One entangled group of qubits as a matrix-product state in right-canonical form."""

from dataclasses import dataclass

import numpy as np

from qlease.sampler.circuit.operations import Amplitudes, Bits, Floats

# A Schmidt coefficient below this is dropped. Its probability is below the rounding error of double precision.
NEGLIGIBLE_AMPLITUDE = 1e-8
SWAP = np.eye(4, dtype=np.complex128)[[0, 2, 1, 3]]
UNIT_WEIGHTS = np.ones(1)
# Shots times bond dimension of the vectors that are sampled together.
_CHUNK_ELEMENT_COUNT = 1 << 17


def estimate_update_s(left_dimension: float, right_dimension: float) -> float:
    """Return the modelled CPU time of `Chain.update_pair` between bonds of these dimensions."""
    size = left_dimension * right_dimension
    return 2.4e-5 + size * (0.55e-6 + min(left_dimension, right_dimension) * 0.9e-8)


@dataclass
class Chain:
    """`tensors[site]` has axes (left bond, value of `qubits[site]`, right bond), and is replaced instead of modified.

    `weights[site]` holds the Schmidt coefficients of its left bond.
    """

    qubits: list[int]
    tensors: list[Amplitudes]
    weights: list[Floats]

    def select_sites(self, start: int = 0, stop: int | None = None) -> "Chain":
        return Chain(self.qubits[start:stop], self.tensors[start:stop], self.weights[start:stop])

    def insert_chain(self, site: int, other: "Chain") -> None:
        """Insert `other` before `site`. Within this chain it must be one qubit, through which the bond passes."""
        tensors, weights = other.tensors, other.weights
        if 0 < site < len(self.qubits):
            weights = [self.weights[site]]
            tensors = [np.eye(len(weights[0]))[:, None, :] * tensors[0]]
        self.qubits[site:site], self.tensors[site:site], self.weights[site:site] = other.qubits, tensors, weights

    def remove_site(self, site: int, remainder: Amplitudes) -> None:
        """Remove `site`, whose qubit's value is contracted into the matrix `remainder`."""
        del self.qubits[site], self.tensors[site]
        if site:
            del self.weights[site]
            self.tensors[site - 1] = self.tensors[site - 1] @ remainder
        else:
            del self.weights[1]
            self.tensors[0] = np.tensordot(remainder, self.tensors[0], 1)

    def compute_amplitudes(self, site: int) -> Amplitudes:
        """Return the state as a matrix with one row for each value of the qubit at `site`."""
        weighted = self.tensors[site] * self.weights[site][:, None, None]
        return weighted.transpose(1, 0, 2).reshape(2, -1)

    def update_pair(self, site: int, gate: Amplitudes | None) -> float:
        """Apply the 4 x 4 `gate` to `site` and the next, shrink the bond between them, and return the modelled time."""
        first, second = self.tensors[site], self.tensors[site + 1]
        left, middle, right = len(first), len(second), second.shape[2]
        pair = first.reshape(-1, middle).dot(second.reshape(middle, -1))
        if gate is not None:
            pair = (gate @ pair.reshape(left, 4, right)).reshape(2 * left, -1)
        weighted = (pair.reshape(left, -1) * self.weights[site][:, None]).reshape(pair.shape)
        try:
            _, weights, rows = np.linalg.svd(weighted, full_matrices=False)
        except np.linalg.LinAlgError:
            # LAPACK's divide-and-conquer method fails to converge on rare inputs.
            _, weights, rows = np.linalg.svd(np.linalg.qr(weighted, mode="r"), full_matrices=False)
        rank = np.count_nonzero(weights > NEGLIGIBLE_AMPLITUDE)
        rows = rows[:rank]
        # Projecting the unweighted pair avoids a division by small coefficients.
        self.tensors[site] = pair.dot(rows.conj().T).reshape(left, 2, rank)
        self.tensors[site + 1], self.weights[site + 1] = rows.reshape(rank, 2, right), weights[:rank]
        return estimate_update_s(left, right)

    def sample_sites(self, shot_count: int, generator: np.random.Generator) -> Bits:
        """Return independent measurements of every qubit, with a row per site and a column per shot."""
        chunk_size = max(1, _CHUNK_ELEMENT_COUNT // max(map(len, self.tensors)))
        outcomes = np.empty((len(self.qubits), shot_count), dtype=np.uint8)
        for start in range(0, shot_count, chunk_size):
            chunk = outcomes[:, start : start + chunk_size]
            shots = np.arange(chunk.shape[1])
            vectors = np.ones((len(shots), 1), dtype=np.complex128)
            for values, tensor in zip(chunk, self.tensors, strict=True):
                candidates = vectors.dot(tensor.reshape(len(tensor), -1)).reshape(len(shots), 2, -1)
                norms = np.einsum("svb,svb->sv", candidates.view(np.float64), candidates.view(np.float64))
                values[:] = generator.random(len(shots)) * (norms[:, 0] + norms[:, 1]) < norms[:, 1]
                vectors = candidates[shots, values] / np.sqrt(norms[shots, values, None])
        return outcomes


def factor_matrix(matrix: Amplitudes) -> tuple[Amplitudes, Amplitudes] | None:
    """Return a unit vector and a vector whose outer product is `matrix`, or None if its rank exceeds 1."""
    column = matrix[:, np.abs(matrix).argmax() % matrix.shape[1]]
    column = column / np.vdot(column, column).real ** 0.5
    row = column.conj().dot(matrix)
    residual = matrix - column[:, None] * row
    return (column, row) if np.vdot(residual, residual).real <= NEGLIGIBLE_AMPLITUDE**2 else None
