"""A state as a product of matrix-product states, for wide circuits with little entanglement.

A qubit that is entangled with no other is two complex numbers. Entangled qubits form chains, which merge when a gate
joins them and split wherever a bond shrinks to dimension 1. So the declared order of the qubits hardly matters, a swap
only exchanges two labels, and a gate whose control is in a basis state never moves a qubit along its chain.
"""

import copy
import functools
import itertools
from collections.abc import Sequence
from typing import Self

import numpy as np

from qlease.model.circuit import Gate
from qlease.sampler.backends.blocks import Blocks
from qlease.sampler.backends.chain import NEGLIGIBLE_AMPLITUDE, SWAP, UNIT_WEIGHTS, Chain, factor_matrix
from qlease.sampler.backends.meter import WorkMeter
from qlease.sampler.circuit.operations import Amplitudes, Bits, Integers, Operations

# The modelled CPU time of a block on unentangled qubits, and of one NumPy step on small arrays.
PRODUCT_BLOCK_S = 3.5e-6
_SMALL_STEP_S = 1.2e-5

_IDENTITY = np.eye(2, dtype=np.complex128)
_X = np.array([[0, 1], [1, 0]], dtype=np.complex128)
_Z = np.array([[1, 0], [0, -1]], dtype=np.complex128)
# Of a two-qubit gate's elements, these index the matrices that have rank 1 if it is a product of one-qubit gates, and
# if it is such a product followed by a swap.
_PRODUCT_INDICES = np.arange(16).reshape(2, 2, 2, 2).transpose(0, 2, 1, 3).reshape(4, 4)
_SWAP_INDICES = np.arange(16).reshape(2, 2, 2, 2).transpose(1, 2, 0, 3).reshape(4, 4)
_EXCHANGE_INDICES = np.arange(16).reshape(2, 2, 2, 2).transpose(1, 0, 3, 2).reshape(4, 4)


def count_bond_doublings(operations: Operations) -> Integers:
    """Return log2 of an upper bound on the bond dimension after each qubit but the last, in the declared order.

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


class _BlockHints:
    """What every copy of a state knows about the blocks. It affects only the cost."""

    def __init__(self, blocks: Blocks) -> None:
        self._blocks = blocks

    @functools.cached_property
    def factor_indices(self) -> dict[int, Integers]:
        """`_PRODUCT_INDICES` or `_SWAP_INDICES`, for each block that appears to have that form."""
        blocks = self._blocks
        elements = blocks.matrices[[blocks.matrix_indices[stop - 1] for stop in blocks.offsets[1:]]].reshape(-1, 16)
        found: dict[int, Integers] = {}
        for indices in (_PRODUCT_INDICES, _SWAP_INDICES):
            squares = np.abs(elements[:, indices] @ elements[:, indices.T].conj()) ** 2
            found |= dict.fromkeys(np.flatnonzero(squares.sum(axis=(1, 2)) > 16 - 1e-9).tolist(), indices)
        return found

    @functools.cached_property
    def moving_qubits(self) -> list[int]:
        """For each block, the qubit that is used again first. In a run of gates on one qubit, only that one moves."""
        next_uses: dict[int, int] = {}
        qubits = []
        for block, (first, second) in reversed(list(enumerate(self._blocks.qubits))):
            qubits.append(min(second, first, key=lambda qubit: next_uses.get(qubit, len(self._blocks.qubits))))
            if second >= 0:
                next_uses[first] = next_uses[second] = block
        return qubits[::-1]


class MatrixProductState:
    """Implements `branching.State`. Its steps are those that `build_pair_blocks` returns.

    A block that errors interrupt is `_pending` until its last step, so that it is still applied as one gate.
    """

    def __init__(self, blocks: Blocks, qubit_count: int, meter: WorkMeter) -> None:
        self._blocks, self._hints, self._meter = blocks, _BlockHints(blocks), meter
        self._factors: list[Chain | Sequence[complex]] = [(1, 0)] * qubit_count
        self._pending: Amplitudes | None = None
        self._block = 0

    def copy(self) -> Self:
        duplicate = copy.copy(self)
        chains = {key: chain.select_sites() for key, chain in self._list_chains().items()}
        duplicate._factors = [chains.get(id(factor), factor) for factor in self._factors]
        return duplicate

    def apply_steps(self, start: int, stop: int) -> None:
        blocks = self._blocks
        for self._block, gate in blocks.iterate_products(start, stop):
            if self._pending is not None:
                gate, self._pending = gate.dot(self._pending), None
            if stop < blocks.offsets[self._block + 1]:
                self._pending = gate
            else:
                self._apply_block(gate)
        self._add_work(PRODUCT_BLOCK_S * (self._block + 1 - blocks.step_blocks[start]))

    def apply_x(self, qubit: int) -> None:
        self._apply_matrix(qubit, _X)

    def apply_z(self, qubit: int) -> None:
        self._apply_matrix(qubit, _Z)

    def compute_probabilities(self, qubit: int) -> tuple[float, float]:
        self._apply_pending()
        factor = self._factors[qubit]
        if not isinstance(factor, Chain):
            return abs(factor[0]) ** 2, abs(factor[1]) ** 2
        zero, one = np.square(np.abs(factor.compute_amplitudes(factor.qubits.index(qubit)))).sum(axis=1).tolist()
        return zero, one

    def project(self, qubit: int, outcome: int, probability: float) -> None:
        chain, self._factors[qubit] = self._factors[qubit], (1 - outcome, outcome)
        if isinstance(chain, Chain):
            site = chain.qubits.index(qubit)
            chain.remove_site(site, chain.tensors[site][:, outcome] * probability**-0.5)
            self._restore_canonical_form(chain, site)

    def scale_amplitudes(self, qubit: int, zero_factor: float, one_factor: float) -> None:
        self._apply_pending()
        self._apply_matrix(qubit, np.diag(np.array([zero_factor, one_factor], dtype=np.complex128)))
        if isinstance(chain := self._factors[qubit], Chain):
            self._restore_canonical_form(chain, chain.qubits.index(qubit))

    def sample_qubits(self, qubits: Integers, shot_count: int, generator: np.random.Generator) -> Bits:
        probabilities = [0 if isinstance(factor, Chain) else abs(factor[1]) ** 2 for factor in self._factors]
        outcomes = (generator.random((len(probabilities), shot_count)) < np.array(probabilities)[:, None]).view(
            np.uint8
        )
        for chain in self._list_chains().values():
            outcomes[chain.qubits] = chain.sample_sites(shot_count, generator)
            self._meter.add_work(_SMALL_STEP_S * len(chain.qubits), 1)
            self._meter.record_size(sum(tensor.nbytes for tensor in chain.tensors))
        return outcomes[qubits]

    def _apply_block(self, gate: Amplitudes) -> None:
        """Apply `gate` to the qubits of the current block."""
        first, second = self._blocks.qubits[self._block]
        if second < 0:
            self._apply_matrix(first, gate[::2, ::2])
        elif isinstance(left := self._factors[first], Chain) or isinstance(right := self._factors[second], Chain):
            self._apply_entangled(first, second, gate)
        else:
            (a, b), (c, d) = left, right
            self._set_pair(first, second, gate.dot((a * c, a * d, b * c, b * d)).tolist())

    def _apply_pending(self) -> None:
        if self._pending is not None:
            gate, self._pending = self._pending, None
            self._apply_block(gate)

    def _restore_canonical_form(self, chain: Chain, site: int) -> None:
        """After a non-unitary operation at `site`, recompute the Schmidt coefficients of every bond from it outward."""
        last_pair = len(chain.qubits) - 2
        for pair in itertools.chain(range(min(site - 1, last_pair), -1, -1), range(site, last_pair + 1)):
            self._add_work(chain.update_pair(pair, None))
        self._split_chain(chain, 0, len(chain.qubits))

    def _list_chains(self) -> dict[int, Chain]:
        return {id(factor): factor for factor in self._factors if isinstance(factor, Chain)}

    def _add_work(self, cost_s: float) -> None:
        self._meter.add_work(cost_s, self._block / len(self._blocks.qubits))

    def _apply_matrix(self, qubit: int, matrix: Amplitudes) -> None:
        factor = self._factors[qubit]
        if self._pending is not None:
            shape = (2, 8) if qubit == self._blocks.qubits[self._block][0] else (2, 2, 4)
            self._pending = (matrix @ self._pending.reshape(shape)).reshape(4, 4)
        elif isinstance(factor, Chain):
            site = factor.qubits.index(qubit)
            factor.tensors[site] = matrix @ factor.tensors[site]
        else:
            self._factors[qubit] = matrix.dot(factor).tolist()

    def _set_pair(self, first: int, second: int, amplitudes: list[complex]) -> None:
        """Set the state of two qubits that are entangled with no other."""
        a, b, c, d = amplitudes
        if abs(a * d - b * c) <= NEGLIGIBLE_AMPLITUDE:
            zero_norm, one_norm = abs(a) ** 2 + abs(b) ** 2, abs(c) ** 2 + abs(d) ** 2
            scale = max(zero_norm, one_norm) ** -0.5
            zero, one = (a * scale, b * scale) if zero_norm > one_norm else (c * scale, d * scale)
            self._factors[second] = (zero, one)
            zero, one = zero.conjugate(), one.conjugate()
            scale = (zero_norm + one_norm) ** -0.5
            self._factors[first] = ((a * zero + b * one) * scale, (c * zero + d * one) * scale)
            return
        matrix = np.array([[a, b], [c, d]] if first < second else [[a, c], [b, d]])
        chain = Chain(sorted((first, second)), [_IDENTITY[None], matrix[:, :, None]], [UNIT_WEIGHTS] * 2)
        self._factors[first] = self._factors[second] = chain
        self._add_work(chain.update_pair(0, None))
        self._split_chain(chain, 0, 2)

    def _apply_entangled(self, first: int, second: int, gate: Amplitudes) -> None:
        """Apply a gate of which at least one qubit is in a chain."""
        indices = self._hints.factor_indices.get(self._block)
        if indices is not None and (matrices := factor_matrix(gate.take(indices))):
            self._apply_matrix(first, matrices[0].reshape(2, 2) * 2**0.5)
            self._apply_matrix(second, matrices[1].reshape(2, 2) * 0.5**0.5)
            if indices is _SWAP_INDICES:
                self._exchange_labels(first, second)
            self._add_work(2 * _SMALL_STEP_S)
            return
        left, right = self._factors[first], self._factors[second]
        if isinstance(left, Chain) and isinstance(right, Chain):
            is_adjacent = left is right and abs(left.qubits.index(first) - left.qubits.index(second)) == 1
            if is_adjacent or not (self._extract_qubit(left, first) or self._extract_qubit(right, second)):
                self._apply_routed(first, second, gate)
                return
        if isinstance(self._factors[first], Chain):
            first, second, gate = second, first, gate.take(_EXCHANGE_INDICES)
        vector = self._factors[first]
        assert not isinstance(vector, Chain)
        self._add_work(2 * _SMALL_STEP_S)
        if matrices := factor_matrix(np.matmul(vector, gate.reshape(4, 2, 2)).reshape(2, 4)):
            self._factors[first] = matrices[0].tolist()
            self._apply_matrix(second, matrices[1].reshape(2, 2))
        else:
            self._apply_routed(first, second, gate)

    def _exchange_labels(self, first: int, second: int) -> None:
        factors = self._factors
        pairs = ((factors[first], first, second), (factors[second], second, first))
        sites = [(chain, chain.qubits.index(old), new) for chain, old, new in pairs if isinstance(chain, Chain)]
        for chain, site, qubit in sites:
            chain.qubits[site] = qubit
        factors[first], factors[second] = factors[second], factors[first]

    def _extract_qubit(self, chain: Chain, qubit: int) -> bool:
        """Take `qubit` out of its chain if only the bond passes through it."""
        site = chain.qubits.index(qubit)
        tensor = chain.tensors[site]
        if len(tensor) != tensor.shape[2]:
            return False
        self._add_work(_SMALL_STEP_S + tensor.size * 1e-8)
        if not (vectors := factor_matrix(chain.compute_amplitudes(site))):
            return False
        self._factors[qubit] = vectors[0].tolist()
        chain.remove_site(site, vectors[0].conj() @ tensor)
        self._split_chain(chain, 0, 0)
        return True

    def _apply_routed(self, first: int, second: int, gate: Amplitudes) -> None:
        """Put both qubits into one chain, move one next to the other, and apply the gate there."""
        chain = self._merge_factors(first, second)
        qubits = chain.qubits
        low, high = sorted((qubits.index(first), qubits.index(second)))
        site, is_moving_up = low, high > low + 1 and self._should_move_up(qubits[low])
        for pair in range(low, high - 1) if is_moving_up else range(high - 1, low, -1):
            self._add_work(chain.update_pair(pair, SWAP))
            qubits[pair], qubits[pair + 1] = qubits[pair + 1], qubits[pair]
            site = high - 1 if is_moving_up else low
            self._check_size(chain, pair)
        self._add_work(chain.update_pair(site, gate if qubits[site] == first else gate.take(_EXCHANGE_INDICES)))
        self._check_size(chain, site)
        self._split_chain(chain, low, high + 1)

    def _should_move_up(self, lower_qubit: int) -> bool:
        return self._hints.moving_qubits[self._block] == lower_qubit

    def _check_size(self, chain: Chain, site: int) -> None:
        if chain.tensors[site].nbytes * len(chain.qubits) > 2 * self._meter.peak_bytes:
            self._meter.record_size(sum(tensor.nbytes for tensor in chain.tensors))

    def _merge_factors(self, first: int, second: int) -> Chain:
        """Return one chain that holds both qubits, as near to each other as is possible without moving any."""
        chain, other = self._convert_to_chain(first), self._convert_to_chain(second)
        if chain is other:
            return chain
        if len(other.qubits) > len(chain.qubits):
            chain, other, first, second = other, chain, second, first
        site, other_site = chain.qubits.index(first), other.qubits.index(second)
        append_distance, prepend_distance = len(chain.qubits) - site + other_site, len(other.qubits) - other_site + site
        if len(other.qubits) == 1 and min(append_distance, prepend_distance) > 1:
            chain.insert_chain(site + (second > first), other)
        else:
            is_appended = (append_distance, first) < (prepend_distance, second)
            chain.insert_chain(len(chain.qubits) if is_appended else 0, other)
        for qubit in other.qubits:
            self._factors[qubit] = chain
        return chain

    def _convert_to_chain(self, qubit: int) -> Chain:
        factor = self._factors[qubit]
        if not isinstance(factor, Chain):
            tensor = np.array(factor, dtype=np.complex128).reshape(1, 2, 1)
            factor = self._factors[qubit] = Chain([qubit], [tensor], [UNIT_WEIGHTS])
        return factor

    def _split_chain(self, chain: Chain, start: int, stop: int) -> None:
        """Split `chain` at each bond of dimension 1 between sites `start` and `stop - 1`."""
        cuts = [site for site in range(start + 1, stop) if len(chain.weights[site]) == 1]
        if cuts or len(chain.qubits) == 1:
            for low, high in itertools.pairwise([0, *cuts, len(chain.qubits)]):
                part = chain.select_sites(low, high)
                part.weights[0] = UNIT_WEIGHTS
                for qubit in part.qubits:
                    self._factors[qubit] = part if high > low + 1 else part.tensors[0].ravel().tolist()


class LinearState(MatrixProductState):
    """One chain that starts in the declared order, in which a gate moves its later qubit next to the earlier one.

    Aer orders its qubits so. It suits circuits whose declared order is good and whose gates have a long range, which
    would scatter the qubits of chains that grow gate by gate.
    """

    def __init__(self, blocks: Blocks, qubit_count: int, meter: WorkMeter) -> None:
        super().__init__(blocks, qubit_count, meter)
        if qubit_count > 1:
            tensors = [_IDENTITY[0].reshape(1, 2, 1)] * qubit_count
            self._factors = [Chain(list(range(qubit_count)), tensors, [UNIT_WEIGHTS] * qubit_count)] * qubit_count

    def _should_move_up(self, lower_qubit: int) -> bool:
        return False

    def _extract_qubit(self, chain: Chain, qubit: int) -> bool:
        return False

    def _split_chain(self, chain: Chain, start: int, stop: int) -> None:
        super()._split_chain(chain, 0, 0)
