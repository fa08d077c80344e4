"""Split a circuit into parts that share no qubit and no classical bit, so that each is simulated alone."""

import numpy as np

from qlease.sampler.circuit.operations import Flags, Integers, Operations

# Each component has a fixed planning cost, so past this count neighboring non-Clifford components are merged.
MAX_COMPONENT_COUNT = 1024


def split_components(operations: Operations, is_clifford: Flags) -> list[tuple[Integers, Operations]]:
    """Return the rows and the operations of each component that writes a bit. All Clifford components form one.

    `is_clifford` says of each row whether it and its errors are Clifford operations.
    """
    is_measurement = operations.clbits >= 0
    if not is_measurement.any():
        return []
    if is_clifford.all():
        return [(np.arange(len(operations)), operations.drop_unused_qubits())]
    labels = label_qubits(operations)[operations.first_qubits]
    rows = np.flatnonzero(np.isin(labels, labels[is_measurement], kind="table"))
    non_clifford_labels = np.unique(labels[~is_clifford])
    ranks = np.arange(len(non_clifford_labels))
    groups = np.full(labels.max() + 1, -1)
    groups[non_clifford_labels] = ranks * min(len(ranks), MAX_COMPONENT_COUNT) // len(ranks)
    labels = groups[labels]
    rows = rows[np.argsort(labels[rows], kind="stable")]
    boundaries = np.flatnonzero(np.diff(labels[rows])) + 1
    if len(rows) == len(operations) and not len(boundaries):
        return [(np.arange(len(operations)), operations.drop_unused_qubits())]
    return [(part, operations.select_rows(part).drop_unused_qubits()) for part in np.split(rows, boundaries)]


def label_qubits(operations: Operations) -> Integers:
    """Return a component label for each qubit, by union-find over qubits, classical bits and conditions."""
    clbit_offset = operations.qubit_count
    condition_offset = clbit_offset + operations.clbit_count
    node_count = condition_offset + len(operations.conditions)
    parents = list(range(node_count))

    def find_root(node: int) -> int:
        while parents[node] != node:
            parents[node] = parents[parents[node]]
            node = parents[node]
        return node

    for column, offset in (
        (operations.second_qubits, 0),
        (operations.clbits, clbit_offset),
        (operations.condition_indices, condition_offset),
    ):
        rows = np.flatnonzero(column >= 0)
        edges = np.sort(operations.first_qubits[rows].astype(np.int64) * node_count + column[rows] + offset)
        for edge in edges[np.diff(edges, prepend=-1) != 0].tolist():
            parents[find_root(edge // node_count)] = find_root(edge % node_count)
    for index, condition in enumerate(operations.conditions):
        for clbit in condition.list_clbits():
            parents[find_root(clbit_offset + clbit)] = find_root(condition_offset + index)
    return np.array([find_root(qubit) for qubit in range(operations.qubit_count)])
