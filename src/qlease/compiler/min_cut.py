"""Balanced partitioning of a circuit's interaction graph."""

from qlease.model.circuit import Circuit


def partition_qubits(circuit: Circuit, capacities: list[int]) -> tuple[int, ...]:
    """Return each qubit's part: consecutive blocks. `capacities` is descending and holds every qubit."""
    parts: list[int] = []
    for part in reversed(range(len(capacities))):
        parts += [part] * min(capacities[part], (circuit.qubit_count - len(parts)) // (part + 1))
    return tuple(reversed(parts))
