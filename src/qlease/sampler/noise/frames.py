"""Checks the Paulis that the devices applied against the by-products that their measurements really left.

The sampler simulates each remote gate as if it were corrected at once. That is right exactly if every deferred
correction was applied before a gate that does not commute with it, and every measured bit was flipped accordingly. This
pass carries the true by-products through the circuit, removes what the devices reported, and returns what is left where
it matters. It shares no graph and no propagation code with the devices, so a defect there changes the counts.

A Python integer holds one component of one qubit's frame for all executions, one bit each.
"""

from collections import defaultdict

import numpy as np

from qlease.model.circuit import Gate, view_int32
from qlease.model.clifford import EXCHANGE, FIRST_PHASE, NEEDS_X, NEEDS_Z, SECOND_PHASE, classify_gates
from qlease.model.frame import FLIP
from qlease.model.results import SamplingJob

X, Z = 1, 2

# By execution: (index of the operation that it precedes, qubit, `X` or `Z`).
FrameErrors = dict[int, list[tuple[int, int, int]]]

_NO_MASKS = (0,) * 5


def list_frame_errors(job: SamplingJob) -> FrameErrors:
    """Return the Pauli errors that wrong frames have caused, which is none unless the devices have a defect."""
    if not job.has_frame:
        return {}
    circuit, count = job.circuit, job.circuit.operation_count
    corrections = _collect_masks(job.operation_numbers, job.corrections, count, 2)
    applied = _collect_masks(job.frame_numbers, job.frame_values, count, FLIP.bit_length())
    errors: defaultdict[int, list[tuple[int, int, int]]] = defaultdict(list)
    xs, zs = [0] * circuit.qubit_count, [0] * circuit.qubit_count

    def add_errors(executions: int, operation: int, qubit: int, pauli: int) -> int:
        while executions:
            errors[(executions & -executions).bit_length() - 1].append((operation, qubit, pauli))
            executions &= executions - 1
        return 0

    cx, cz, measure, reset, paulis = Gate.CX.value, Gate.CZ.value, Gate.MEASURE.value, Gate.RESET.value, Gate.Z.value
    columns = (view_int32(column).tolist() for column in (circuit.first_qubits, circuit.second_qubits))
    conditions = view_int32(circuit.condition_indices).tolist()
    rows = zip(circuit.gates, classify_gates(circuit).tolist(), *columns, conditions, strict=True)
    for operation, (gate, action, first, second, condition) in enumerate(rows):
        if (masks := applied.get(operation, _NO_MASKS)) is not _NO_MASKS:
            xs[first] ^= masks[0]
            zs[first] ^= masks[1]
            xs[second] ^= masks[2]
            zs[second] ^= masks[3]
        if gate <= paulis:
            continue
        if condition >= 0:
            # Whether it acts differs between shots, so no frame can pass it.
            for qubit in {first, second} - {-1}:
                xs[qubit] = add_errors(xs[qubit], operation, qubit, X)
                zs[qubit] = add_errors(zs[qubit], operation, qubit, Z)
        elif gate == cx or gate == cz:  # noqa: SIM109
            first_z, second_pauli = corrections.get(operation, (0, 0))
            if gate == cx:
                zs[first] ^= zs[second] ^ first_z
                xs[second] ^= xs[first] ^ second_pauli
            else:
                zs[first] ^= xs[second] ^ first_z
                zs[second] ^= xs[first] ^ second_pauli
        elif gate == measure:
            if wrong_bits := xs[first] ^ masks[4]:
                add_errors(wrong_bits, operation, first, X)
                add_errors(wrong_bits, operation + 1, first, X)
        elif gate == reset:
            xs[first] = zs[first] = 0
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


def _collect_masks(numbers: bytes, values: bytes, operation_count: int, bit_count: int) -> dict[int, tuple[int, ...]]:
    """Return, by operation, for each bit of `values` the mask of the executions in which it is set."""
    if not len(numbers):
        return {}
    executions, operations = np.divmod(view_int32(numbers), operation_count)
    if not executions.any():
        masks = [tuple(value >> bit & 1 for bit in range(bit_count)) for value in range(1 << bit_count)]
        return dict(zip(operations.tolist(), map(masks.__getitem__, bytes(values)), strict=True))
    bits = np.frombuffer(values, np.uint8)[:, None] >> np.arange(bit_count) & 1
    distinct, rows = np.unique(operations, return_inverse=True)
    table = np.zeros((len(distinct), bit_count, int(executions.max()) + 1), np.uint8)
    table[rows, :, executions] = bits
    packed = np.packbits(table, axis=2, bitorder="little")
    return {
        operation: tuple(int.from_bytes(mask.tobytes(), "little") for mask in row)
        for operation, row in zip(distinct.tolist(), packed, strict=True)
    }
