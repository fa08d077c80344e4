"""Prepare a non-Clifford component for simulation: fuse one-qubit gates and defer terminal measurements."""

from dataclasses import dataclass

import numpy as np

from qlease.sampler.operations import Amplitudes, Integers, Operations


@dataclass(frozen=True)
class Steps:
    """`operations` has one row per step, and `matrices[step]` is the 2 x 2 matrix of a one-qubit step.

    `rows[step]` is the component's row; a run of one-qubit gates takes the row of its last. After the last step, each
    of `terminal_qubits` is measured into the corresponding one of `terminal_clbits`.
    """

    operations: Operations
    rows: Integers
    matrices: Amplitudes
    terminal_qubits: Integers
    terminal_clbits: Integers


def build_steps(operations: Operations) -> Steps:
    """Return the steps of a component."""
    matrices = _compute_matrices(operations)
    is_step = ~operations.is_terminal_measurement
    is_fusible = np.append(operations.is_one_qubit_gate & ~operations.is_conditional, False)
    previous_rows = find_previous_rows(operations)[0]
    previous_rows[~(is_fusible[:-1] & is_fusible[previous_rows])] = -1
    is_step[previous_rows[previous_rows >= 0]] = False
    # Pointer jumping: each pass doubles the number of gates in every partial product.
    rows = np.flatnonzero(previous_rows >= 0)
    while len(rows):
        left, right = matrices[rows], matrices[previous_rows[rows]]
        matrices[rows] = left[:, :, :1] * right[:, :1, :] + left[:, :, 1:] * right[:, 1:, :]
        previous_rows[rows] = previous_rows[previous_rows[rows]]
        rows = rows[previous_rows[rows] >= 0]
    rows = np.flatnonzero(is_step)
    terminal_rows = np.flatnonzero(operations.is_terminal_measurement)
    return Steps(
        operations.select_rows(rows),
        rows,
        matrices[rows],
        operations.first_qubits[terminal_rows],
        operations.clbits[terminal_rows],
    )


def find_previous_rows(operations: Operations) -> Integers:
    """Return, for the first and the second qubit of each row, the previous row on that qubit, or -1."""
    qubits = np.column_stack([operations.first_qubits, operations.second_qubits]).ravel()
    order = np.argsort(qubits.astype(np.min_scalar_type(-operations.qubit_count)), kind="stable")
    previous_rows = np.full(len(qubits), -1)
    is_same_qubit = (qubits[order[1:]] == qubits[order[:-1]]) & (qubits[order[1:]] >= 0)
    previous_rows[order[1:]] = np.where(is_same_qubit, order[:-1] // 2, -1)
    return previous_rows.reshape(-1, 2).T.copy()


def _compute_matrices(operations: Operations) -> Amplitudes:
    """Return each row's U matrix. One that maps basis states to basis states has exact zeros."""
    theta, phi, lam = operations.angles
    cosine = np.where(operations.quarter_turns[0] == 2, 0, np.cos(theta / 2))
    sine = np.where(operations.quarter_turns[0] == 0, 0, np.sin(theta / 2))
    phi_phase, lambda_phase = np.exp(1j * phi), np.exp(1j * lam)
    elements = [cosine, -lambda_phase * sine, phi_phase * sine, phi_phase * lambda_phase * cosine]
    return np.stack(elements, axis=1).reshape(-1, 2, 2)
