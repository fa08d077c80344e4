"""Collects lowered operations and turns them into the columns of a `Circuit`."""

from array import array
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from qlease.compiler import limits
from qlease.compiler.limits import check_limit
from qlease.compiler.noise_table import NoiseTable
from qlease.model.circuit import Circuit, Condition, Gate

# A row packs one operation into an integer: the gate, the first qubit, and the second qubit or the classical bit.
FIRST_SHIFT = 8
SECOND_SHIFT = 32
# Registers may be declared after a scratch bit is allocated, so scratch bits get their final indices in `build`.
_SCRATCH_BASE = limits.MAX_CLBITS


class Template(NamedTuple):
    """A lowered gate. `operations` lists (gate, first operand, second operand or 0); `parameters` has their angles."""

    operations: list[tuple[int, int, int]]
    parameters: list[float]

    def add(self, gate: int, first: int, second: int = 0, parameters: tuple[float, ...] = ()) -> None:
        """Append one operation."""
        self.operations.append((gate, first, second))
        self.parameters.extend(parameters)

    def pack_rows(self, qubits: Sequence[int]) -> list[int]:
        """Return the rows of the template on `qubits`."""
        return [
            gate | qubits[first] << FIRST_SHIFT | qubits[second] << SECOND_SHIFT
            for gate, first, second in self.operations
        ]


def pack_row(gate: int, first: int, second: int = 0) -> int:
    """Return the row of one operation. `second` is the second qubit, or the classical bit of a measurement."""
    return gate | first << FIRST_SHIFT | second << SECOND_SHIFT


def unpack_row(row: int) -> tuple[int, int, int]:
    """Return the arguments of `pack_row`."""
    return row & 0xFF, (row & (1 << SECOND_SHIFT) - 1) >> FIRST_SHIFT, row >> SECOND_SHIFT


class CircuitBuilder:
    """The output of a parser. Hot loops append to `rows` and `parameters` directly, then call `reserve(0)`."""

    def __init__(self) -> None:
        self.qubit_count = 0
        self.clbit_count = 0
        self.registers: list[tuple[str, int]] = []
        self.rows: list[int] = []
        self.parameters: list[float] = []
        self.noise = NoiseTable()
        self.computed_bits: dict[int, Condition] = {}
        self.exhaustion: Condition | None = None
        self.condition: Condition | None = None
        # The rows of each loop on measured bits.
        self.loop_rows: list[slice] = []
        self._condition_start = 0
        self._condition_indices: dict[Condition, int] = {}
        self._conditioned_ranges: list[tuple[int, int, int]] = []
        self.condition_read_count = 0
        self._scratch_count = 0
        self._step_count = 0
        self._iteration_count = 0
        self._reserved_end = 0
        self._unproductive_step_count = 0
        self._credited_row_count = 0
        self._scanned_row_count = 0
        self._last_measured_qubit: int | None = None

    def add_qubits(self, count: int) -> range:
        """Allocate `count` qubits."""
        check_limit(self.qubit_count + count, limits.MAX_QUBITS, "qubits")
        self.qubit_count += count
        return range(self.qubit_count - count, self.qubit_count)

    def add_register(self, name: str, size: int) -> range:
        """Allocate a classical register."""
        self._check_clbits(size)
        self.registers.append((name, size))
        self.clbit_count += size
        return range(self.clbit_count - size, self.clbit_count)

    def add_scratch_bits(self, count: int) -> range:
        """Allocate classical bits that appear in no count."""
        self._check_clbits(count)
        self._scratch_count += count
        return range(_SCRATCH_BASE + self._scratch_count - count, _SCRATCH_BASE + self._scratch_count)

    def _check_clbits(self, count: int) -> None:
        check_limit(self.clbit_count + self._scratch_count + count, limits.MAX_CLBITS, "classical bits")

    def reserve(self, operation_count: float) -> None:
        """Check that `operation_count` more operations fit the limit."""
        if len(self.rows) + operation_count > limits.MAX_OPERATIONS:
            check_limit(len(self.rows) + operation_count, limits.MAX_OPERATIONS, "operations after expansion")
        if len(self.rows) + operation_count > self._reserved_end:
            self._reserved_end = len(self.rows) + int(operation_count)

    def release_capacity(self) -> None:
        """Declare that the reserved operations which are not in `rows` may never be appended."""
        self._reserved_end = 0

    def count_steps(self, step_count: int) -> None:
        """Account for work that loops and definitions multiply. It must keep emitting operations."""
        self.count_bounded_steps(step_count)
        self._unproductive_step_count += step_count
        if self._unproductive_step_count > limits.MAX_UNPRODUCTIVE_STEPS // 16:
            self._check_productivity()

    def _check_productivity(self) -> None:
        """Emitted operations cancel earlier steps only, and reserved ones defer the check until they are emitted."""
        row_count = len(self.rows)
        credit = limits.STEPS_PER_OPERATION * (row_count - self._credited_row_count)
        self._credited_row_count = row_count
        self._unproductive_step_count = step_count = max(self._unproductive_step_count - credit, 0)
        step_count -= limits.STEPS_PER_OPERATION * max(self._reserved_end - row_count, 0)
        check_limit(step_count, limits.MAX_UNPRODUCTIVE_STEPS, "expansion steps that emit too few operations")

    def count_bounded_steps(self, step_count: int) -> None:
        """Account for work that is fast or proportional to the source, and is subject only to the total limit."""
        self._step_count += step_count
        if self._step_count > limits.MAX_EXPANSION_STEPS:
            check_limit(self._step_count, limits.MAX_EXPANSION_STEPS, "expansion steps")

    def count_iterations(self, iteration_count: int) -> None:
        """Account for loop iterations before they run."""
        self._iteration_count += iteration_count
        check_limit(self._iteration_count, limits.MAX_LOOP_ITERATIONS, "loop iterations")

    def get_work(self) -> tuple[int, int]:
        """Return the number of loop iterations and of expansion steps so far."""
        return self._iteration_count, self._step_count

    def get_usage(self) -> tuple[int, int, int, int]:
        """Return the number of operations, of bits that their conditions read, and the values of `get_work`."""
        self.set_condition(self.condition)
        return len(self.rows), self.condition_read_count, *self.get_work()

    def check_work(self, iteration_count: int, step_count: int) -> None:
        """Check that that many more loop iterations and expansion steps fit the limits."""
        check_limit(self._iteration_count + iteration_count, limits.MAX_LOOP_ITERATIONS, "loop iterations")
        check_limit(self._step_count + step_count, limits.MAX_EXPANSION_STEPS, "expansion steps")

    def add(self, gate: int, first: int, second: int = 0) -> None:
        """Append one operation that has no angle."""
        self.reserve(1)
        self.rows.append(pack_row(gate, first, second))

    def add_measurement(self, qubit: int, clbit: int, skipped_value: Condition | None) -> None:
        """Append a measurement. In the shots that skip it, `clbit` takes `skipped_value` unless that is None."""
        condition = self.condition
        self.set_condition(condition and msgspec.structs.replace(condition, skipped_value=skipped_value))
        self.add(Gate.MEASURE, qubit, clbit)
        self.set_condition(condition)

    def add_store(self, value: Condition) -> int | None:
        """Return a new scratch bit that has `value` in every shot, or None if no qubit has been measured.

        A measurement that every shot skips writes it, on the qubit of the last measurement.
        """
        for row in reversed(self.rows[self._scanned_row_count :]):
            gate, qubit, _ = unpack_row(row)
            if gate == Gate.MEASURE:
                self._last_measured_qubit = qubit
                break
        self._scanned_row_count = len(self.rows)
        if self._last_measured_qubit is None:
            return None
        condition, (clbit,) = self.condition, self.add_scratch_bits(1)
        self.set_condition(Condition("or"))
        self.add_measurement(self._last_measured_qubit, clbit, value)
        self.set_condition(condition)
        return clbit

    def add_template(self, template: Template, qubits: Sequence[int]) -> None:
        """Append the operations of `template` on `qubits`."""
        self.reserve(len(template.operations))
        self.rows += template.pack_rows(qubits)
        self.parameters += template.parameters

    def set_condition(self, condition: Condition | None) -> None:
        """Make `condition` the condition of the operations that follow."""
        end = len(self.rows)
        if self.condition is not None and end > self._condition_start:
            self.condition_read_count += (end - self._condition_start) * len(self.condition.list_clbits())
            check_limit(self.condition_read_count, limits.MAX_CONDITION_READS, "classical bits read by conditions")
            index = self._condition_indices.setdefault(self.condition, len(self._condition_indices))
            self._conditioned_ranges.append((self._condition_start, end, index))
        self.condition = condition
        self._condition_start = end

    def build(self) -> Circuit:
        """Return the finished circuit."""
        self.reserve(0)
        self.set_condition(None)
        rows = np.frombuffer(array("q", self.rows), dtype=np.int64)
        gates = rows.astype(np.uint8)
        seconds = (rows >> SECOND_SHIFT).astype(np.int32)
        seconds[seconds >= _SCRATCH_BASE] += self.clbit_count - _SCRATCH_BASE
        conditions = tuple(self._condition_indices)
        condition_indices = np.full(len(rows), -1, dtype=np.int32)
        for start, end, index in self._conditioned_ranges:
            condition_indices[start:end] = index
        if self.loop_rows:
            conditions = self._mark_loop_conditions(conditions, condition_indices)
        return Circuit(
            qubit_count=self.qubit_count,
            clbit_count=self.clbit_count + self._scratch_count,
            registers=tuple(self.registers),
            gates=gates.tobytes(),
            first_qubits=(rows.astype(np.int32) >> FIRST_SHIFT).tobytes(),
            second_qubits=np.where((gates == Gate.CX) | (gates == Gate.CZ), seconds, -1).tobytes(),
            clbits=np.where(gates == Gate.MEASURE, seconds, -1).tobytes(),
            condition_indices=condition_indices.tobytes(),
            parameters=array("d", self.parameters).tobytes(),
            conditions=tuple(map(self._renumber_scratch_bits, conditions)) if self._scratch_count else conditions,
            noise=self.noise.build(),
            computed_bits=tuple(
                (clbit, self._renumber_scratch_bits(condition))
                for clbit, condition in sorted(self.computed_bits.items())
            ),
            exhaustion=self.exhaustion and self._renumber_scratch_bits(self.exhaustion),
        )

    def _mark_loop_conditions(
        self, conditions: tuple[Condition, ...], indices: NDArray[np.int32]
    ) -> tuple[Condition, ...]:
        """Return the conditions with `is_in_loop` for `loop_rows`, and renumber each row's entry of `indices`."""
        is_in_loop, is_conditioned = np.zeros(len(indices), dtype=bool), indices >= 0
        for rows in self.loop_rows:
            is_in_loop[rows] = True
        variants, indices[is_conditioned] = np.unique((2 * indices + is_in_loop)[is_conditioned], return_inverse=True)
        replace = msgspec.structs.replace
        return tuple(replace(conditions[variant // 2], is_in_loop=variant % 2 == 1) for variant in variants.tolist())

    def _renumber_scratch_bits(self, condition: Condition) -> Condition:
        offset = self.clbit_count - _SCRATCH_BASE
        return msgspec.structs.replace(
            condition,
            clbits=tuple(clbit + offset if clbit >= _SCRATCH_BASE else clbit for clbit in condition.clbits),
            operands=tuple(map(self._renumber_scratch_bits, condition.operands)),
            skipped_value=condition.skipped_value and self._renumber_scratch_bits(condition.skipped_value),
        )
