"""Collects the operations of a rewritten circuit, and turns them into a `Circuit`."""

from array import array
from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from qlease.compiler.rewrite.swaps import WireOperands
from qlease.model.circuit import PARAMETER_COUNTS, Circuit, Condition, Copies, Gate, view_int32

# The gate code of a row that is its source operation.
_SOURCE = 255
_CX, _MEASURE = int(Gate.CX), int(Gate.MEASURE)


class Output:
    """`parts[qubit]` covers the source's qubits, then the added ones. `final_qubits[i]` ends as source qubit i.

    `depths[qubit]` counts the messages between processors on the longest chain up to the qubit's last operation.
    `pair_counts` has the remote gates between each two parts.
    """

    def __init__(self, start_parts: Sequence[int]) -> None:
        self.parts = list(start_parts)
        self.depths = [0] * len(self.parts)
        self.final_qubits: list[int] = []
        self.sources: list[int] = []
        self.pair_counts: Counter[tuple[int, int]] = Counter()
        self._gates = bytearray()
        self._first_qubits: list[int] = []
        self._second_qubits: dict[int, int] = {}
        # For each added classical bit: the row that writes it, the one that reads it, and its depth.
        self._measurement_rows: list[int] = []
        self._correction_rows: dict[int, int] = {}
        self._clbit_depths: list[int] = []
        self._noise_positions, self._noise_qubits = array("i"), array("i")

    def add_qubit(self, part: int) -> int:
        self.parts.append(part)
        self.depths.append(0)
        return len(self.parts) - 1

    def add_gate(self, gate: int, qubit: int, source: int) -> None:
        """Append a one-qubit operation that serves the operation `source`."""
        self._gates.append(gate)
        self._first_qubits.append(qubit)
        self.sources.append(source)

    def add_gates(self, operations: list[int], qubit: int) -> None:
        """Append one-qubit gates of the source."""
        for operation in operations:
            self.add_gate(_SOURCE, qubit, operation)

    def add_operations(self, operations: list[int], qubits: dict[int, int], wiring: WireOperands) -> None:
        """Append operations of the source, with `qubits[wire]` in place of each wire."""
        for operation in operations:
            first, second = qubits[wiring.first_wires[operation]], qubits[wiring.second_wires[operation]]
            if second >= 0:
                self._join_qubits(first, second)
            self.add_gate(_SOURCE, first, operation)

    def add_copy(self, original: int, copy: int, source: int) -> None:
        self._join_qubits(original, copy)
        self.add_gate(_CX, original, source)

    def _join_qubits(self, first: int, second: int) -> None:
        self._second_qubits[len(self.sources)] = second
        depth = max(self.depths[first], self.depths[second])
        first_part, second_part = self.parts[first], self.parts[second]
        if first_part != second_part:
            self.pair_counts[min(first_part, second_part), max(first_part, second_part)] += 1
            depth += 1
        self.depths[first] = self.depths[second] = depth

    def add_measurement(self, qubit: int, source: int) -> int:
        """Measure `qubit` into a new classical bit, and return its index among the added ones."""
        self._measurement_rows.append(len(self.sources))
        self._clbit_depths.append(self.depths[qubit])
        self.add_gate(_MEASURE, qubit, source)
        return len(self._clbit_depths) - 1

    def add_correction(self, gate: int, qubit: int, clbit: int, source: int) -> None:
        """Append a Pauli gate that acts if the added bit `clbit` is 1."""
        self._correction_rows[len(self.sources)] = clbit
        self.depths[qubit] = max(self.depths[qubit], self._clbit_depths[clbit] + 1)
        self.add_gate(gate, qubit, source)

    def add_noise(self, qubits: list[int]) -> None:
        """Append the source's next noise site."""
        self._noise_positions.append(len(self.sources))
        self._noise_qubits.extend(qubits)

    def build_circuit(self, source: Circuit) -> Circuit:
        """Return the rewritten form of `source`."""
        sources = np.array(self.sources, dtype=np.int64)
        gates = np.frombuffer(self._gates, dtype=np.uint8)
        is_source = gates == _SOURCE
        source_gates = np.frombuffer(source.gates, dtype=np.uint8)
        second_qubits = np.full(len(sources), -1, dtype=np.int32)
        second_qubits[list(self._second_qubits)] = list(self._second_qubits.values())
        added_clbits = range(source.clbit_count, source.clbit_count + len(self._measurement_rows))
        clbits = np.where(is_source, view_int32(source.clbits)[sources], np.int32(-1))
        clbits[self._measurement_rows] = added_clbits
        conditions = np.where(is_source, view_int32(source.condition_indices)[sources], np.int32(-1))
        conditions[list(self._correction_rows)] = [
            len(source.conditions) + bit for bit in self._correction_rows.values()
        ]

        counts = np.array(PARAMETER_COUNTS)[source_gates]
        rows = np.zeros(source.operation_count, dtype=np.int64)
        rows[sources[is_source]] = np.flatnonzero(is_source)
        parameter_order = np.argsort(np.repeat(rows, counts), kind="stable")
        points = source.points
        if points is not None:
            angle_indices = np.argsort(parameter_order)[view_int32(points.angle_indices)]
            points = msgspec.structs.replace(points, angle_indices=angle_indices.astype(np.int32).tobytes())
        noise = msgspec.structs.replace(
            source.noise, positions=self._noise_positions.tobytes(), qubits=self._noise_qubits.tobytes()
        )
        return msgspec.structs.replace(
            source,
            qubit_count=len(self.parts),
            clbit_count=added_clbits.stop,
            gates=np.where(is_source, source_gates[sources], gates).tobytes(),
            first_qubits=array("i", self._first_qubits).tobytes(),
            second_qubits=second_qubits.tobytes(),
            clbits=clbits.tobytes(),
            condition_indices=conditions.tobytes(),
            parameters=np.frombuffer(source.parameters, dtype=np.float64)[parameter_order].tobytes(),
            conditions=(*source.conditions, *(Condition("equals", (clbit,), (1,)) for clbit in added_clbits)),
            noise=noise,
            noise_channels=(),
            points=points,
            copies=Copies(source.qubit_count, source.clbit_count),
        )
