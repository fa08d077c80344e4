"""Fuse gates into blocks on a few qubits, so that the state vector is traversed once per block instead of per gate."""

import functools
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from qlease.model.circuit import Gate
from qlease.sampler.backends.steps import Steps, find_previous_rows
from qlease.sampler.circuit.operations import Amplitudes, Flags, Integers, Operations

MAX_BLOCK_MATRIX_BYTES = 1 << 28
# Products are computed for many blocks at once, one position at a time, so a long block would serialize the work.
_MAX_BLOCK_LENGTH = 48
_MAX_SEARCHED_BLOCKS = 32
# The matrix elements that are multiplied together; they fit the L2 cache.
_CHUNK_ELEMENT_COUNT = 1 << 14


@dataclass(frozen=True)
class Blocks:
    """Block b holds steps `offsets[b]` to `offsets[b + 1]` and acts on `qubits[b]`, most significant first.

    `matrices[matrix_indices[step]]` is the product of a block's steps through `step`. It exists for each block's last
    step and for each step that an error can follow.
    """

    qubits: list[list[int]]
    offsets: list[int]
    matrices: Amplitudes
    matrix_indices: list[int]
    step_blocks: list[int]

    def iterate_products(self, start: int, stop: int) -> Iterator[tuple[int, Amplitudes]]:
        """Yield each block that has steps in `range(start, stop)`, with the product of those."""
        offsets, matrices, indices = self.offsets, self.matrices, self.matrix_indices
        for block in range(self.step_blocks[start], self.step_blocks[stop - 1] + 1):
            matrix = matrices[indices[min(stop, offsets[block + 1]) - 1]]
            if start > offsets[block]:
                # The block resumes after an error, so the product through that error's step is divided out.
                matrix = matrix.dot(matrices[indices[start - 1]].conj().T)
            yield block, matrix


def choose_block_width(qubit_count: int, gate_count: int) -> int:
    """Return the qubits per block: wider blocks are fewer, but each added qubit doubles the arithmetic."""
    width = min(qubit_count, 4 if qubit_count < 14 else 5)
    while width > 2 and gate_count * 8 * 4**width > MAX_BLOCK_MATRIX_BYTES:
        width -= 1
    return max(2, width)


def assign_blocks(operations: Operations, width: int) -> tuple[Integers, list[int]]:
    """Put each row into the earliest block that has capacity and follows its predecessors.

    Return each row's block and each block's qubit mask. A conditional row, a measurement or a reset has its own block,
    and no row moves across it.
    """
    last_blocks = [0] * operations.qubit_count
    masks: list[int] = []
    lengths: list[int] = []
    row_blocks = []
    first_open_block = 0
    second_qubits = np.where(operations.second_qubits < 0, operations.first_qubits, operations.second_qubits)
    columns = (operations.first_qubits, second_qubits, operations.is_conditional | operations.is_collapse)
    for first, second, is_barrier in zip(*(column.tolist() for column in columns), strict=True):
        mask, count = 1 << first | 1 << second, len(masks)
        block = count if is_barrier else max(last_blocks[first], last_blocks[second], first_open_block)
        while block < count and ((masks[block] | mask).bit_count() > width or lengths[block] == _MAX_BLOCK_LENGTH):
            block += 1
        if block == count:
            masks.append(0)
            lengths.append(0)
            first_open_block = count + 1 if is_barrier else max(first_open_block, count - _MAX_SEARCHED_BLOCKS)
        masks[block] |= mask
        lengths[block] += 1
        last_blocks[first] = last_blocks[second] = block
        row_blocks.append(block)
    return np.array(row_blocks, dtype=np.intp), masks


def assign_pair_blocks(operations: Operations) -> tuple[Integers, list[list[int]]]:
    """Merge each run of rows on one pair of qubits. Return each row's block and each block's qubits.

    The second qubit of a block on one qubit is -1. A conditional row, a measurement or a reset has its own block.
    """
    open_blocks = [-1] * operations.qubit_count
    block_qubits: list[list[int]] = []
    lengths: list[int] = []
    row_blocks = []
    columns = (operations.first_qubits, operations.second_qubits, operations.is_conditional | operations.is_collapse)
    for first, second, is_barrier in zip(*(column.tolist() for column in columns), strict=True):
        block, other = open_blocks[first], first if second < 0 else second
        if is_barrier or block < 0 or open_blocks[other] != block or lengths[block] == _MAX_BLOCK_LENGTH:
            block = len(lengths)
            block_qubits.append([first, second])
            lengths.append(0)
            open_blocks[first] = open_blocks[other] = -1 if is_barrier else block
        lengths[block] += 1
        row_blocks.append(block)
    return np.array(row_blocks, dtype=np.intp), block_qubits


def build_blocks(steps: Steps) -> tuple[Steps, Blocks]:
    """Return equivalent steps in block order, and their blocks for a state vector, in single precision."""
    steps, gate_matrices = _absorb_one_qubit_gates(steps)
    qubit_count = max(2, steps.operations.qubit_count)
    width = choose_block_width(qubit_count, len(gate_matrices))
    step_blocks, masks = assign_blocks(steps.operations, width)
    # A block with too few qubits is padded with the lowest others.
    is_outside = np.array(masks, dtype=np.int64)[:, None] >> np.arange(qubit_count) & 1 == 0
    block_qubits = np.argsort(is_outside, axis=1, kind="stable")[:, :width]
    return _multiply_blocks(steps, gate_matrices, step_blocks, block_qubits, np.complex64)


def build_pair_blocks(steps: Steps) -> tuple[Steps, Blocks]:
    """Return equivalent steps in block order, and the blocks of `assign_pair_blocks`."""
    steps, gate_matrices = _absorb_one_qubit_gates(steps)
    step_blocks, block_qubits = assign_pair_blocks(steps.operations)
    return _multiply_blocks(steps, gate_matrices, step_blocks, np.reshape(block_qubits, (-1, 2)), np.complex128)


def _multiply_blocks(
    steps: Steps, gate_matrices: Amplitudes, step_blocks: Integers, block_qubits: Integers, dtype: type
) -> tuple[Steps, Blocks]:
    order = np.argsort(step_blocks, kind="stable")
    steps, step_blocks = steps.select_steps(order), step_blocks[order]
    offsets = np.searchsorted(step_blocks, np.arange(len(block_qubits) + 1))
    width, step_qubits = block_qubits.shape[1], block_qubits[step_blocks]
    first_qubits, second_qubits = steps.operations.first_qubits, steps.operations.second_qubits
    first_positions = (step_qubits == first_qubits[:, None]).argmax(axis=1)
    second_positions = (step_qubits == second_qubits[:, None]).argmax(axis=1)
    second_positions = np.where(second_qubits < 0, (first_positions + 1) % width, second_positions)
    is_stored = steps.can_err.copy()
    is_stored[offsets[1:] - 1] = True
    row_orders = _tabulate_row_orders(width)[first_positions, second_positions]
    matrices = _multiply_gates(gate_matrices[order], row_orders, offsets, is_stored, dtype)
    matrix_indices = (np.cumsum(is_stored) - 1).tolist()
    return steps, Blocks(block_qubits.tolist(), offsets.tolist(), matrices, matrix_indices, step_blocks.tolist())


def _absorb_one_qubit_gates(steps: Steps) -> tuple[Steps, Amplitudes]:
    """Merge unconditional one-qubit gates into the unconditional two-qubit gates that follow them without an error.

    Return the remaining steps and their 4 x 4 matrices, whose index is 2 * second qubit + first qubit.
    """
    operations = steps.operations
    factor_steps = find_previous_rows(operations)
    is_absorbable = np.append(operations.is_one_qubit_gate & ~operations.is_conditional & ~steps.can_err, False)
    factor_steps[~(is_absorbable[factor_steps] & operations.is_two_qubit_gate & ~operations.is_conditional)] = -1
    is_kept = np.ones(len(operations), dtype=bool)
    is_kept[factor_steps[factor_steps >= 0]] = False
    factor_steps[0] = np.where(operations.is_one_qubit_gate, np.arange(len(operations)), factor_steps[0])
    first, second = np.concatenate([steps.matrices, [np.eye(2)]])[factor_steps[:, is_kept]]
    matrices = (second[:, :, None, :, None] * first[:, None, :, None, :]).reshape(-1, 4, 4)
    gates = operations.gates[is_kept]
    matrices[gates == Gate.CX] = matrices[gates == Gate.CX][:, [0, 3, 2, 1]]
    matrices[gates == Gate.CZ, 3] *= -1
    return steps.select_steps(np.flatnonzero(is_kept)), matrices


@functools.cache
def _tabulate_row_orders(width: int) -> Integers:
    """Return, by a gate's first and second position in a block, the block's matrix rows sorted by the gate's index."""
    table = np.zeros((width, width, 2**width), dtype=np.intp)
    rows = np.arange(2**width).reshape((2,) * width)
    for first, second in itertools.permutations(range(width), 2):
        table[first, second] = np.moveaxis(rows, (second, first), (0, 1)).ravel()
    return table


def _multiply_gates(
    gate_matrices: Amplitudes, row_orders: Integers, offsets: Integers, is_stored: Flags, dtype: type
) -> Amplitudes:
    """Return the running product within its block at each step that `is_stored` marks."""
    size = row_orders.shape[1]
    matrix_indices = np.cumsum(is_stored) - 1
    matrices: Amplitudes = np.empty((int(is_stored.sum()), size, size), dtype=dtype)
    lengths = np.diff(offsets)
    longest_first = np.argsort(-lengths, kind="stable")
    chunk_size = _CHUNK_ELEMENT_COUNT // size**2
    for start in range(0, len(lengths), chunk_size):
        blocks = longest_first[start : start + chunk_size]
        products = np.tile(np.eye(size, dtype=np.complex128), (len(blocks), 1, 1))
        product_rows = products.reshape(-1, size)
        for position in range(lengths[blocks[0]]):
            blocks = blocks[lengths[blocks] > position]
            steps = offsets[blocks] + position
            rows = (row_orders[steps] + size * np.arange(len(steps))[:, None]).ravel()
            operands = product_rows.take(rows, axis=0).reshape(len(steps), 4, -1)
            product_rows[rows] = (gate_matrices[steps] @ operands).reshape(-1, size)
            stored = np.flatnonzero(is_stored[steps])
            matrices[matrix_indices[steps[stored]]] = products[stored]
    return matrices
