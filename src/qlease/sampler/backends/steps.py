"""Prepare a non-Clifford component for simulation: fuse one-qubit gates and defer terminal measurements."""

import dataclasses
from dataclasses import dataclass

import numpy as np

from qlease.sampler.circuit.noisy_circuit import Component
from qlease.sampler.circuit.operations import ANGLE_TOLERANCE, Amplitudes, Flags, Floats, Integers, Operations


@dataclass(frozen=True)
class Steps:
    """`operations` has one row per step, and `matrices[step]` is the 2 x 2 matrix of a one-qubit step.

    `rows[step]` is the component's row, and `can_err[step]` whether an error can follow it. After the last step,
    each of `terminal_qubits` is measured into the corresponding one of `terminal_clbits`.
    """

    operations: Operations
    rows: Integers
    can_err: Flags
    matrices: Amplitudes
    terminal_qubits: Integers
    terminal_clbits: Integers

    def select_steps(self, steps: Integers) -> "Steps":
        """Return these steps, in this order."""
        operations = self.operations.select_rows(steps)
        return dataclasses.replace(
            self,
            operations=operations,
            rows=self.rows[steps],
            can_err=self.can_err[steps],
            matrices=self.matrices[steps],
        )


def build_steps(component: Component) -> Steps:
    """Return one step for each row but the terminal measurements."""
    is_terminal = component.operations.is_terminal_measurement
    terminals = component.operations.first_qubits[is_terminal], component.operations.clbits[is_terminal]
    rows = np.flatnonzero(~is_terminal)
    operations = component.operations.select_rows(rows)
    return Steps(operations, rows, component.can_err[rows], compute_matrices(operations.angles), *terminals)


def fuse_one_qubit_gates(steps: Steps) -> Steps:
    """Replace each run of unconditional gates on one qubit by their product, at the run's last step or error."""
    matrices = steps.matrices.copy()
    is_fusible = np.append(steps.operations.is_one_qubit_gate & ~steps.operations.is_conditional, False)
    previous_steps = find_previous_rows(steps.operations)[0]
    previous_steps[~(is_fusible[:-1] & is_fusible[previous_steps]) | steps.can_err[previous_steps]] = -1
    is_kept = np.ones(len(matrices), dtype=bool)
    is_kept[previous_steps[previous_steps >= 0]] = False
    # Pointer jumping: each pass doubles the number of gates in every partial product.
    active = np.flatnonzero(previous_steps >= 0)
    while len(active):
        left, right = matrices[active], matrices[previous_steps[active]]
        matrices[active] = left[:, :, :1] * right[:, :1, :] + left[:, :, 1:] * right[:, 1:, :]
        previous_steps[active] = previous_steps[previous_steps[active]]
        active = active[previous_steps[active] >= 0]
    return dataclasses.replace(steps, matrices=matrices).select_steps(np.flatnonzero(is_kept))


def find_previous_rows(operations: Operations) -> Integers:
    """Return, for the first and the second qubit of each row, the previous row on that qubit, or -1."""
    qubits = np.column_stack([operations.first_qubits, operations.second_qubits]).ravel()
    order = np.argsort(qubits.astype(np.min_scalar_type(-operations.qubit_count)), kind="stable")
    previous_rows = np.full(len(qubits), -1)
    is_same_qubit = (qubits[order[1:]] == qubits[order[:-1]]) & (qubits[order[1:]] >= 0)
    previous_rows[order[1:]] = np.where(is_same_qubit, order[:-1] // 2, -1)
    return previous_rows.reshape(-1, 2).T.copy()


def compute_matrices(angles: Floats) -> Amplitudes:
    """Return the U matrix of each column of `angles`. One that maps basis states to basis states has exact zeros."""
    theta, phi, lam = angles
    cosine, sine = (
        np.where(np.abs(value) <= ANGLE_TOLERANCE / 2, 0, value) for value in (np.cos(theta / 2), np.sin(theta / 2))
    )
    phi_phase, lambda_phase = np.exp(1j * phi), np.exp(1j * lam)
    elements = [cosine, -lambda_phase * sine, phi_phase * sine, phi_phase * lambda_phase * cosine]
    return np.stack(elements, axis=1).reshape(-1, 2, 2)
