"""Checks the Paulis that the devices applied against the by-products that their measurements really left.

The sampler simulates each remote gate as if it were corrected at once. That is right exactly if every deferred
correction was applied before a gate that does not commute with it, and every measured bit was flipped accordingly. This
pass carries the true by-products through the circuit, removes what the devices reported, and returns what is left where
it matters. It shares no graph and no propagation code with the devices, so a defect there changes the counts.

A Python integer holds one component of one qubit's frame for all executions, one bit each.
"""

from collections import defaultdict
from typing import Any

import numpy as np
from numpy.typing import NDArray

from qlease.model.circuit import Gate, view_int32
from qlease.model.clifford import EXCHANGE, FIRST_PHASE, NEEDS_X, NEEDS_Z, SECOND_PHASE, classify_gates
from qlease.model.frame import FLIP
from qlease.model.results import SamplingJob

X, Z = 1, 2

# By execution: (index of the operation that it precedes, qubit, `X` or `Z`).
FrameErrors = dict[int, list[tuple[int, int, int]]]

# Actions beyond those of `classify_gates`. `_APPLIES` is added to that of an operation with a reported frame.
_CX, _CZ, _MEASURE, _RESET, _CONDITIONED = range(32, 37)
_APPLIES = 64
_ACTIONS = np.array(
    [{Gate.CX: _CX, Gate.CZ: _CZ, Gate.MEASURE: _MEASURE, Gate.RESET: _RESET}.get(gate, 0) for gate in Gate], np.uint8
)


def list_frame_errors(job: SamplingJob) -> FrameErrors:
    """Return the Pauli errors that wrong frames have caused, which is none unless the devices have a defect."""
    if not job.has_frame:
        return {}
    circuit, count = job.circuit, job.circuit.operation_count
    gates = np.frombuffer(circuit.gates, np.uint8)
    actions = classify_gates(circuit) | _ACTIONS.take(gates)
    actions[(view_int32(circuit.condition_indices) >= 0) & (gates > Gate.Z)] = _CONDITIONED
    actions[view_int32(job.frame_numbers) % count] |= _APPLIES
    (operations,) = actions.nonzero()
    corrections = _collect_masks(job.operation_numbers, job.corrections, count, 2)[:, operations].tolist()
    frames = _collect_masks(job.frame_numbers, job.frame_values, count, FLIP.bit_length())
    applied = iter(frames[:, actions >= _APPLIES].T.tolist())
    errors: defaultdict[int, list[tuple[int, int, int]]] = defaultdict(list)
    xs, zs = [0] * circuit.qubit_count, [0] * circuit.qubit_count

    def add_errors(executions: int, operation: int, qubit: int, pauli: int) -> int:
        while executions:
            errors[(executions & -executions).bit_length() - 1].append((operation, qubit, pauli))
            executions &= executions - 1
        return 0

    columns = (actions, view_int32(circuit.first_qubits), view_int32(circuit.second_qubits))
    rows = zip(operations.tolist(), *(column[operations].tolist() for column in columns), *corrections, strict=True)
    for operation, action, first, second, first_z, second_pauli in rows:
        flips = 0
        if action >= _APPLIES:
            action -= _APPLIES
            first_x_mask, first_z_mask, second_x_mask, second_z_mask, flips = next(applied)
            xs[first] ^= first_x_mask
            zs[first] ^= first_z_mask
            xs[second] ^= second_x_mask
            zs[second] ^= second_z_mask
        if action == _CX:
            zs[first] ^= zs[second] ^ first_z
            xs[second] ^= xs[first] ^ second_pauli
        elif action == _CZ:
            zs[first] ^= xs[second] ^ first_z
            zs[second] ^= xs[first] ^ second_pauli
        elif action == EXCHANGE:
            xs[first], zs[first] = zs[first], xs[first]
        elif action == FIRST_PHASE:
            zs[first] ^= xs[first]
        elif action == _MEASURE:
            if wrong_bits := xs[first] ^ flips:
                add_errors(wrong_bits, operation, first, X)
                add_errors(wrong_bits, operation + 1, first, X)
        elif action == _RESET:
            xs[first] = zs[first] = 0
        elif action == _CONDITIONED:
            # Whether it acts differs between shots, so no frame can pass it.
            for qubit in {first, second} - {-1}:
                xs[qubit] = add_errors(xs[qubit], operation, qubit, X)
                zs[qubit] = add_errors(zs[qubit], operation, qubit, Z)
        else:
            if action & NEEDS_X and xs[first]:
                xs[first] = add_errors(xs[first], operation, first, X)
            if action & NEEDS_Z and zs[first]:
                zs[first] = add_errors(zs[first], operation, first, Z)
            if action & FIRST_PHASE:
                zs[first] ^= xs[first]
            if action & EXCHANGE:
                xs[first], zs[first] = zs[first], xs[first]
            if action & SECOND_PHASE:
                zs[first] ^= xs[first]
    return errors


def _collect_masks(numbers: bytes, values: bytes, operation_count: int, bit_count: int) -> NDArray[Any]:
    """Return `masks[bit, operation]`: the executions in which that bit of the operation's entry of `values` is set."""
    executions, operations = np.divmod(view_int32(numbers), operation_count)
    bits = np.frombuffer(values, np.uint8) >> np.arange(bit_count)[:, None] & 1
    if not executions.any():
        masks = np.zeros((bit_count, operation_count), np.uint8)
        masks[:, operations] = bits
        return masks
    distinct, rows = np.unique(operations, return_inverse=True)
    table = np.zeros((bit_count, len(distinct), int(executions.max()) + 1), np.uint8)
    table[:, rows, executions] = bits
    wide_masks = np.zeros((bit_count, operation_count), object)
    for bit, packed in enumerate(np.packbits(table, axis=2, bitorder="little")):
        wide_masks[bit, distinct] = np.array([int.from_bytes(mask.tobytes(), "little") for mask in packed], object)
    return wide_masks
