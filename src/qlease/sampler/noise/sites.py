"""Find the row after which an error at a given qubit and operation acts."""

from functools import cached_property

import numpy as np

from qlease.model.circuit import Circuit, Gate, view_int32
from qlease.sampler.circuit.operations import Integers, insert_identities, load_operations
from qlease.sampler.noise.channels import BIT_FLIP, FIRST_Z, ROW_SHIFT, SECOND_X, SECOND_Z


class ErrorLocator:
    """`operations` holds the circuit, and `rows[operation]` is the row of each of its operations.

    An error before an operation is one after the previous row on that qubit. That row must exist and must run in every
    shot, so with `has_idle_errors` an identity precedes each qubit's first operation and follows each conditional one.
    Each herald bit has an identity too, whose `BIT_FLIP` sets the bit.
    """

    def __init__(self, circuit: Circuit, has_idle_errors: bool) -> None:
        self.operations = operations = load_operations(circuit)
        self.rows = np.arange(circuit.operation_count + 1)
        if not has_idle_errors:
            return
        herald_clbits = view_int32(circuit.noise.herald_clbits)
        self._herald_clbits = np.sort(herald_clbits[herald_clbits >= 0])
        qubits = np.stack([operations.first_qubits, operations.second_qubits], axis=1)
        used_qubits = np.flatnonzero(np.bincount(qubits[qubits >= 0]))
        conditional_rows, sides = np.nonzero((qubits >= 0) & operations.is_conditional[:, None])
        leading_qubits = np.append(np.full(len(self._herald_clbits), used_qubits[0]), used_qubits)
        positions = np.append(np.zeros_like(leading_qubits), conditional_rows + 1)
        clbits = np.full(len(positions), -1)
        clbits[: len(self._herald_clbits)] = self._herald_clbits
        identity_qubits = np.append(leading_qubits, qubits[conditional_rows, sides])
        self.operations = insert_identities(operations, positions, identity_qubits, clbits)
        self.rows = self.rows + np.searchsorted(positions, self.rows, side="right")

    def locate_paulis(self, positions: Integers, qubits: Integers) -> Integers:
        """Return, along a new last axis, the X and the Z error on `qubits` just before operations `positions`.

        They are -1 on a qubit that no operation uses, and after a terminal measurement.
        """
        keys, x_errors = self._slots
        first_keys = qubits.astype(np.int64) * (len(self.operations) + 1)
        slots = np.searchsorted(keys, first_keys + self.rows[positions]) - 1
        errors = np.where(keys[slots] >= first_keys, x_errors[slots], np.int32(-1))
        return np.stack([errors, errors | 1], axis=-1)

    def locate_heralds(self, clbits: Integers) -> Integers:
        """Return the error that sets each of the herald `clbits`, or -1 for a bit of -1."""
        return np.where(clbits >= 0, np.searchsorted(self._herald_clbits, clbits) << ROW_SHIFT | BIT_FLIP, -1)

    def locate_corrections(self, operations: Integers) -> Integers:
        """Return the errors of a wrong correction at the first and at the second end of these remote `operations`."""
        rows = self.rows[operations]
        second_kinds = np.where(self.operations.gates[rows] == Gate.CX, SECOND_X, SECOND_Z)
        return np.stack([rows << ROW_SHIFT | FIRST_Z, rows << ROW_SHIFT | second_kinds], axis=1)

    @cached_property
    def _slots(self) -> tuple[Integers, Integers]:
        """Each use of a qubit as an ascending key of (qubit, row), and the X error after it. A sentinel is first."""
        operations = self.operations
        qubits = np.stack([operations.first_qubits, operations.second_qubits], axis=1)
        rows, sides = np.nonzero(qubits >= 0)
        keys = qubits[rows, sides].astype(np.int64) * (len(operations) + 1) + rows
        errors = np.where(operations.is_terminal_measurement[rows], -1, rows << ROW_SHIFT | sides * SECOND_X)
        order = np.argsort(keys)
        return np.append(-1, keys[order]), np.append(-1, errors[order]).astype(np.int32)
