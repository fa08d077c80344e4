"""A circuit as NumPy columns, in the form that the cost model and every back end read."""

import dataclasses
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from qlease.model.circuit import PARAMETER_COUNTS, Circuit, Condition, Gate, view_int32

Integers = NDArray[np.signedinteger]
Flags = NDArray[np.bool_]
Floats = NDArray[np.float64]
Amplitudes = NDArray[np.complexfloating]
Bits = NDArray[np.uint8]

# An angle within this distance of a multiple of pi/2 is that multiple: the difference is floating-point rounding.
ANGLE_TOLERANCE = 1e-12
_MAX_UNREDUCED_ANGLE = 2048

# (theta, phi, lambda) of the equivalent U gate, in units of pi/2, up to a global phase.
_FIXED_ANGLES = {
    Gate.X: (2, 0, 2),
    Gate.Y: (2, 0, 0),
    Gate.Z: (0, 0, 2),
    Gate.H: (1, 0, 2),
    Gate.S: (0, 0, 1),
    Gate.SDG: (0, 0, -1),
    Gate.T: (0, 0, 0.5),
    Gate.TDG: (0, 0, -0.5),
    Gate.SX: (1, -1, 1),
    Gate.SXDG: (-1, -1, 1),
    Gate.RX: (0, -1, 1),
}
ANGLE_TABLE = np.array([_FIXED_ANGLES.get(gate, (0, 0, 0)) for gate in (*Gate, Gate.ID)]).T * (np.pi / 2)
_PARAMETER_COUNTS = np.array(PARAMETER_COUNTS)
_COLUMNS = ("gates", "first_qubits", "second_qubits", "clbits", "condition_indices", "source_indices")


@dataclass(frozen=True)
class Operations:
    """One row per operation, in execution order. Absent qubits, bits and conditions are -1.

    `angles[:, row]` is (theta, phi, lambda) of a one-qubit gate, and zero in other rows. `source_indices` is the index
    in the circuit's operations, or -1 for an inserted identity. A delay is an identity.
    """

    qubit_count: int
    clbit_count: int
    gates: Bits
    first_qubits: Integers
    second_qubits: Integers
    clbits: Integers
    condition_indices: Integers
    source_indices: Integers
    angles: Floats
    conditions: tuple[Condition, ...]

    def __len__(self) -> int:
        return len(self.gates)

    @cached_property
    def is_one_qubit_gate(self) -> Flags:
        return self.gates < Gate.CX

    @cached_property
    def is_two_qubit_gate(self) -> Flags:
        return np.asarray((self.gates == Gate.CX) | (self.gates == Gate.CZ))

    @cached_property
    def is_collapse(self) -> Flags:
        """Whether each row is a measurement or a reset."""
        return np.asarray((self.gates == Gate.MEASURE) | (self.gates == Gate.RESET))

    @cached_property
    def is_conditional(self) -> Flags:
        return self.condition_indices >= 0

    @cached_property
    def quarter_turns(self) -> Integers:
        """`angles` in units of pi/2, modulo 4; -1 for an angle that is no multiple of pi/2."""
        # The bound keeps the test meaningful: a large float is too coarse to tell a multiple from its neighbors.
        turns = np.clip(np.rint(self.angles * (2 / np.pi)), -1024, 1024)
        is_multiple = np.abs(self.angles - turns * (np.pi / 2)) <= ANGLE_TOLERANCE
        return np.where(is_multiple, turns.astype(np.int16) & 3, np.int16(-1))

    @cached_property
    def is_clifford(self) -> Flags:
        return np.asarray(self.quarter_turns.min(axis=0) >= 0)

    @cached_property
    def is_pauli(self) -> Flags:
        return np.asarray(self.is_one_qubit_gate & ~(self.quarter_turns & 1).any(axis=0))

    @cached_property
    def creates_superposition(self) -> Flags:
        """Whether each row maps a basis state to a superposition."""
        return np.asarray(self.quarter_turns[0] & 1 == 1)

    @cached_property
    def is_terminal_measurement(self) -> Flags:
        """Whether each row is an unconditional measurement whose qubit and classical bit no later row uses."""
        rows = np.arange(len(self))
        # The extra last element absorbs the rows whose index is -1.
        last_qubit_uses = np.full(self.qubit_count + 1, -1)
        np.maximum.at(last_qubit_uses, self.first_qubits, rows)
        np.maximum.at(last_qubit_uses, self.second_qubits, rows)
        last_clbit_uses = np.full(self.clbit_count + 1, -1)
        np.maximum.at(last_clbit_uses, self.clbits, rows)
        conditional_rows = np.flatnonzero(self.is_conditional)
        last_reads = dict(zip(self.condition_indices[conditional_rows].tolist(), conditional_rows, strict=True))
        for index, row in last_reads.items():
            np.maximum.at(last_clbit_uses, list(self.conditions[index].list_clbits()), row)
        is_last_use = (last_qubit_uses[self.first_qubits] == rows) & (last_clbit_uses[self.clbits] == rows)
        return np.asarray((self.gates == Gate.MEASURE) & ~self.is_conditional & is_last_use)

    def select_rows(self, rows: Integers) -> "Operations":
        """Return these rows."""
        columns = {name: getattr(self, name)[rows] for name in _COLUMNS}
        return dataclasses.replace(self, angles=self.angles.take(rows, axis=1), **columns)

    def drop_unused_qubits(self) -> "Operations":
        """Return the same rows, with the qubits that they use renumbered from 0 in their original order."""
        is_used = np.zeros(self.qubit_count + 1, dtype=bool)
        is_used[self.first_qubits] = is_used[self.second_qubits] = True
        if is_used[:-1].all():
            return self
        new_indices = np.append(np.cumsum(is_used[:-1]) - 1, -1)
        return dataclasses.replace(
            self,
            qubit_count=int(is_used[:-1].sum()),
            first_qubits=new_indices[self.first_qubits],
            second_qubits=new_indices[self.second_qubits],
        )


def load_operations(circuit: Circuit) -> Operations:
    """Return the circuit's operations."""
    gates = np.frombuffer(circuit.gates, dtype=np.uint8)
    return Operations(
        qubit_count=circuit.qubit_count,
        clbit_count=circuit.clbit_count,
        gates=np.where(gates == Gate.DELAY, np.uint8(Gate.ID), gates),
        first_qubits=view_int32(circuit.first_qubits),
        second_qubits=view_int32(circuit.second_qubits),
        clbits=view_int32(circuit.clbits),
        condition_indices=view_int32(circuit.condition_indices),
        source_indices=np.arange(len(gates)),
        angles=compute_angles(gates, np.frombuffer(circuit.parameters, dtype=np.float64)),
        conditions=circuit.conditions,
    )


def insert_identities(operations: Operations, positions: Integers, qubits: Integers, clbits: Integers) -> Operations:
    """Return `operations` with an identity on each of `qubits` before the rows at the ascending `positions`."""
    inserted = {"gates": Gate.ID, "first_qubits": qubits, "clbits": clbits}
    columns = {name: np.insert(getattr(operations, name), positions, inserted.get(name, -1)) for name in _COLUMNS}  # type: ignore[call-overload]
    return dataclasses.replace(operations, angles=np.insert(operations.angles, positions, 0.0, axis=1), **columns)


def _reduce_angles(angles: Floats) -> Floats:
    """Return equivalent angles that are small enough for a sum of two to neither overflow nor lose an addend."""
    return np.where(np.abs(angles) > _MAX_UNREDUCED_ANGLE, np.angle(np.exp(1j * angles)), angles)


def compute_angles(gates: Bits, parameters: Floats) -> Floats:
    """Return `Operations.angles` for `gates` with these concatenated `parameters`."""
    angles: Floats = ANGLE_TABLE.take(gates, axis=1)
    parameter_counts = _PARAMETER_COUNTS[gates]
    rows = np.flatnonzero(parameter_counts)
    offsets = np.cumsum(parameter_counts[rows]) - parameter_counts[rows]
    is_diagonal = (gates[rows] == Gate.RZ) | (gates[rows] == Gate.P)
    angles[2 * is_diagonal, rows] = parameters[offsets]
    is_general = gates[rows] == Gate.U
    rows, offsets = rows[is_general], offsets[is_general]
    theta, phi, lam = parameters[offsets], parameters[offsets + 1], parameters[offsets + 2]
    phi, lam = _reduce_angles(phi), _reduce_angles(lam)
    # If theta is 0 or pi, only lambda + phi or lambda - phi matters, and that alone must be a Clifford angle.
    sign = (theta == 0).astype(np.float64) - (np.abs(theta) == np.pi)
    angles[1, rows] = np.where(sign == 0, phi, 0)
    angles[2, rows] = lam + sign * phi
    angles[:, gates == Gate.DELAY] = 0
    return angles
