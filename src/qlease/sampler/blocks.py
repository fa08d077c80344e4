"""Fuse gates into blocks on a few qubits, so that the state vector is traversed once per block instead of per gate."""

import functools
import itertools
from dataclasses import dataclass

import numpy as np

from qlease.model.circuit import Gate
from qlease.sampler.operations import Amplitudes, Flags, Integers, Operations
from qlease.sampler.steps import Steps, find_previous_rows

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
    step and for each error site.
    """

    qubits: list[list[int]]
    offsets: list[int]
    matrices: Amplitudes
    matrix_indices: list[int]


def choose_block_width(qubit_count: int, gate_count: int) -> int:
    """Return the qubits per block: wider blocks are fewer, but each added qubit doubles the arithmetic."""
    width = min(qubit_count, 4 if qubit_count < 14 else 5)
    while width > 2 and gate_count * 16 * 4**width > MAX_BLOCK_MATRIX_BYTES:
        width -= 1
    return max(2, width)


def assign_blocks(operations: Operations, width: int) -> tuple[Integers, list[int]]:
    """Put each row into the earliest block that has room and follows its predecessors.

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


def build_blocks(steps: Steps, site_rows: Integers) -> tuple[Steps, Blocks]:
    """Return equivalent steps in block order, and their blocks. Errors can follow the component's `site_rows`."""
    kept_steps, gate_matrices = _absorb_one_qubit_gates(steps)
    qubit_count = max(2, steps.operations.qubit_count)
    width = choose_block_width(qubit_count, len(kept_steps))
    step_blocks, masks = assign_blocks(steps.operations.select_rows(kept_steps), width)
    order = np.argsort(step_blocks, kind="stable")
    steps, step_blocks = steps.select_steps(kept_steps[order]), step_blocks[order]
    offsets = np.searchsorted(step_blocks, np.arange(len(masks) + 1))

    # A block with too few qubits is padded with the lowest others.
    is_outside = np.array(masks, dtype=np.int64)[:, None] >> np.arange(qubit_count) & 1 == 0
    qubit_orders = np.argsort(is_outside, axis=1, kind="stable")
    positions = np.argsort(qubit_orders, axis=1)
    first_positions = positions[step_blocks, steps.operations.first_qubits]
    second_qubits = steps.operations.second_qubits
    second_positions = np.where(second_qubits < 0, (first_positions + 1) % width, positions[step_blocks, second_qubits])

    is_stored = np.isin(steps.rows, site_rows)
    is_stored[offsets[1:] - 1] = True
    row_orders = _tabulate_row_orders(width)[first_positions, second_positions]
    matrices = _multiply_gates(gate_matrices[order], row_orders, offsets, is_stored)
    matrix_indices = (np.cumsum(is_stored) - 1).tolist()
    return steps, Blocks(qubit_orders[:, :width].tolist(), offsets.tolist(), matrices, matrix_indices)


def _absorb_one_qubit_gates(steps: Steps) -> tuple[Integers, Amplitudes]:
    """Merge unconditional one-qubit gates into the unconditional two-qubit gates that follow them.

    Return the remaining steps and their 4 x 4 matrices, whose index is 2 * second qubit + first qubit.
    """
    operations = steps.operations
    factor_steps = find_previous_rows(operations)
    is_absorbable = np.append(operations.is_one_qubit_gate & ~operations.is_conditional, False)
    factor_steps[~(is_absorbable[factor_steps] & operations.is_two_qubit_gate & ~operations.is_conditional)] = -1
    is_kept = np.ones(len(operations), dtype=bool)
    is_kept[factor_steps[factor_steps >= 0]] = False
    factor_steps[0] = np.where(operations.is_one_qubit_gate, np.arange(len(operations)), factor_steps[0])
    first, second = np.concatenate([steps.matrices, [np.eye(2)]])[factor_steps[:, is_kept]]
    matrices = (second[:, :, None, :, None] * first[:, None, :, None, :]).reshape(-1, 4, 4)
    gates = operations.gates[is_kept]
    matrices[gates == Gate.CX] = matrices[gates == Gate.CX][:, [0, 3, 2, 1]]
    matrices[gates == Gate.CZ, 3] *= -1
    return np.flatnonzero(is_kept), matrices


@functools.cache
def _tabulate_row_orders(width: int) -> Integers:
    """Return, by a gate's first and second position in a block, the block's matrix rows sorted by the gate's index."""
    table = np.zeros((width, width, 2**width), dtype=np.intp)
    rows = np.arange(2**width).reshape((2,) * width)
    for first, second in itertools.permutations(range(width), 2):
        table[first, second] = np.moveaxis(rows, (second, first), (0, 1)).ravel()
    return table


def _multiply_gates(gate_matrices: Amplitudes, row_orders: Integers, offsets: Integers, is_stored: Flags) -> Amplitudes:
    """Return the running product within its block at each step that `is_stored` marks."""
    size = row_orders.shape[1]
    matrix_indices = np.cumsum(is_stored) - 1
    matrices = np.empty((int(is_stored.sum()), size, size), dtype=np.complex128)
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
