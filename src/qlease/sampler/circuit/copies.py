"""Derives from a rewritten circuit an equivalent one without copies, so that a copy costs the sampler no qubit.

The qubits that hold one source qubit are a repetition code. One *wire* of the derived circuit stands for whichever of
them the executed circuit used last, and a Clifford gate follows each switch to another holder. To know that gate, each
holder's axis is conjugated by every executed gate. An error that anticommutes with the conjugated axis flips the
holder against the others, which becomes a bit flip of the wire at each later switch to or from that holder.

The derivation is exact for every Pauli error, and uses nothing of the compiler's plan. If a gate does not map an axis
to a Pauli operator, or a correction is wrong or missing, there is no derived circuit. The sampler then simulates the
executed one, with the wrong answer that it gives.
"""

import contextlib
import dataclasses
import itertools
from dataclasses import dataclass, field

import numpy as np

from qlease.model.circuit import Copies, Gate
from qlease.sampler.circuit.operations import ANGLE_TABLE, Floats, Integers, Operations
from qlease.sampler.circuit.pauli_axes import (
    CONVERSIONS,
    NO_AXIS,
    PAULI_GATES,
    TWO_QUBIT_MAPS,
    X_AXIS,
    Y_AXIS,
    Z_AXIS,
    list_axis_maps,
)
from qlease.sampler.noise.channels import (
    BIT_FLIP,
    FIRST_X,
    FIRST_Z,
    KIND_MASK,
    ROW_SHIFT,
    SECOND_X,
    SECOND_Z,
    Errors,
    expand_ranges,
)

_ID, _CX, _MEASURE, _RESET = map(int, (Gate.ID, Gate.CX, Gate.MEASURE, Gate.RESET))
# By positive axis: the errors that make up its Pauli operator, and those that anticommute with it.
_PAULI_ERRORS = {X_AXIS: (FIRST_X,), Y_AXIS: (FIRST_X, FIRST_Z), Z_AXIS: (FIRST_Z,)}
_FLIPPING_ERRORS = {X_AXIS: (FIRST_Z,), Y_AXIS: (FIRST_X, FIRST_Z), Z_AXIS: (FIRST_X,)}


@dataclass(frozen=True)
class ErrorMap:
    """The executed circuit's error `sources[i]` toggles the derived circuit's `targets[starts[i]:ends[i]]`.

    `sources` is ascending and may repeat. Ranges overlap, which keeps the map linear in the size of the circuit.
    """

    sources: Integers
    starts: Integers
    ends: Integers
    targets: Integers

    def map_errors(self, errors: Errors) -> Errors:
        entries, shots = self._find_entries(errors.indices, errors.shots)
        counts = self.ends[entries] - self.starts[entries]
        return Errors(self.targets[expand_ranges(self.starts[entries], counts)], np.repeat(shots, counts))

    def map_rates(self, indices: Integers, rates: Floats) -> tuple[Integers, Floats]:
        """Return the derived errors that the errors `indices` can cause, in ascending order, and their rates."""
        entries, positions = self._find_entries(indices, np.arange(len(indices)))
        size = len(self.targets) + 1
        counts, sums = (
            np.cumsum(np.bincount(self.starts[entries], weights, size) - np.bincount(self.ends[entries], weights, size))
            for weights in (None, rates[positions])
        )
        is_possible = counts[:-1] > 0
        targets, inverse = np.unique(self.targets[is_possible], return_inverse=True)
        return targets, np.bincount(inverse, np.maximum(sums[:-1][is_possible], 0), len(targets)).astype(np.float64)

    def _find_entries(self, indices: Integers, values: Integers) -> tuple[Integers, Integers]:
        """Return the entries of the errors `indices`, and for each entry its error's element of `values`."""
        firsts = np.searchsorted(self.sources, indices)
        counts = np.searchsorted(self.sources, indices, side="right") - firsts
        return expand_ranges(firsts, counts), np.repeat(values, counts)


def remove_copies(operations: Operations, copies: Copies | None) -> tuple[Operations, ErrorMap | None]:
    """Return the derived circuit and the map of errors, or `operations` and None if there is no copy or derivation."""
    if copies is not None and operations.qubit_count > copies.first_qubit:
        with contextlib.suppress(_NotDerivableError):
            return _Derivation(operations, copies).run()
    return operations, None


class _NotDerivableError(Exception):
    """The executed circuit does not use a copy as a copy."""


@dataclass(slots=True, eq=False)
class _Holder:
    """`factors` maps qubits to the positive axes whose product, with `sign`, is the holder's conjugated axis.

    `switch_errors` has the derived bit flip of each switch to or from it. `flips` lists (executed error that flips the
    holder, the number of switches before it).
    """

    qubit: int
    factors: dict[int, int]
    sign: int = 0
    switch_errors: list[int] = field(default_factory=list)
    flips: list[tuple[int, int]] = field(default_factory=list)


@dataclass(slots=True)
class _Code:
    """The holders of a wire by qubit, and the added classical bits whose corrections are still to come."""

    active: _Holder
    holders: dict[int, _Holder]
    pending_clbits: set[int] = field(default_factory=set)


class _Derivation:
    def __init__(self, operations: Operations, copies: Copies) -> None:
        self._operations, self._copies = operations, copies
        self._axis_maps = list_axis_maps(operations)
        self._wires = {qubit: qubit for qubit in range(copies.first_qubit)} | {-1: -1}
        # For each qubit in |0> that holds nothing: the errors that flip it.
        self._free_qubits: dict[int, list[int]] = {
            qubit: [] for qubit in range(copies.first_qubit, operations.qubit_count)
        }
        self._codes: dict[int, _Code] = {}
        self._holders: list[_Holder] = []
        # For each qubit: the holders that have a factor on it. The last element serves an absent operand.
        self._dependents: list[list[_Holder]] = [[] for _ in range(operations.qubit_count + 1)]
        self._measurement_rows: dict[int, int] = {}
        self._correction_clbits = [
            condition.clbits[0]
            if (condition.operator, condition.value_bits) == ("equals", (1,))
            and condition.clbits[0] >= copies.first_clbit
            else -1
            for condition in operations.conditions
        ] + [-1]
        # The derived rows as (executed row, gate or -1 for the executed one, first wire, second wire).
        self._rows: list[tuple[int, int, int, int]] = []
        self._last_x_errors: dict[int, int] = {}
        # (executed error, derived error), besides those of the rows that keep their gate.
        self._single_errors: list[tuple[int, int]] = []

    def run(self) -> tuple[Operations, ErrorMap]:
        operations = self._operations
        columns = (
            operations.gates,
            operations.first_qubits,
            operations.second_qubits,
            operations.clbits,
            operations.condition_indices,
        )
        rows = zip(*(column.tolist() for column in columns), strict=True)
        for row, (gate, first, second, clbit, condition) in enumerate(rows):
            if first not in self._wires:
                self._add_unused_row(row, gate, first, condition)
            elif second not in self._wires:
                _require_derivable(gate == _CX and condition < 0 and second in self._free_qubits)
                self._add_copy(row, first, second)
            elif clbit >= self._copies.first_clbit:
                _require_derivable(gate == _MEASURE and condition < 0)
                self._release_holder(row, first, clbit)
            elif self._correction_clbits[condition] >= 0:
                self._add_correction(row, gate, first, self._correction_clbits[condition])
            elif self._dependents[first] or self._dependents[second]:
                _require_derivable(gate not in (_MEASURE, _RESET) and condition < 0)
                self._add_gate(row, gate, first, second)
            else:
                self._rows.append((row, -1, self._wires[first], self._wires[second]))
        _require_derivable(not self._codes)
        return self._build_result()

    def _add_unused_row(self, row: int, gate: int, qubit: int, condition: int) -> None:
        _require_derivable(gate in (_ID, _RESET) and condition < 0)
        if gate == _RESET:
            self._free_qubits[qubit] = []
        if qubit in self._free_qubits:
            self._free_qubits[qubit].append(row << ROW_SHIFT | FIRST_X)

    def _add_copy(self, row: int, original: int, copy: int) -> None:
        wire = self._wires[copy] = self._wires[original]
        if wire not in self._codes:
            holder = self._create_holder(original, 0)
            self._codes[wire] = _Code(holder, {original: holder})
        code = self._codes[wire]
        axis = self._activate_holder(row, original)
        _require_derivable(axis & ~1 == Z_AXIS)
        holder = code.holders[copy] = self._create_holder(copy, axis & 1)
        if len(code.holders) > 2:
            holder.flips += ((error, 0) for error, _ in code.active.flips)
        else:
            # Earlier flips of the only holder would flip both, so it continues as a new one.
            self._dependents[original].clear()
            code.active = code.holders[original] = self._create_holder(original, axis & 1)
        holder.flips += ((error, 0) for error in (*self._free_qubits.pop(copy), row << ROW_SHIFT | SECOND_X))
        x_error = self._add_identity(row, original)
        self._single_errors.append((row << ROW_SHIFT | SECOND_Z, x_error | FIRST_Z))

    def _create_holder(self, qubit: int, sign: int) -> _Holder:
        holder = _Holder(qubit, {qubit: Z_AXIS}, sign)
        self._holders.append(holder)
        self._dependents[qubit].append(holder)
        return holder

    def _release_holder(self, row: int, qubit: int, clbit: int) -> None:
        code = self._codes.get(self._wires[qubit])
        if code is None or len(code.holders) < 2 or clbit in self._measurement_rows:
            raise _NotDerivableError
        _require_derivable(self._get_axis(code.holders[qubit]) & ~1 == X_AXIS)
        if code.active.qubit == qubit:
            self._activate_holder(row, next(other for other in code.holders if other != qubit))
        del code.holders[qubit], self._wires[qubit]
        self._dependents[qubit].clear()
        code.pending_clbits.add(clbit)
        self._measurement_rows[clbit] = row

    def _add_correction(self, row: int, gate: int, qubit: int, clbit: int) -> None:
        """The correction cancels the phase that the measurement left, unless the bit was misread."""
        code = self._codes.get(self._wires[qubit])
        if code is None or clbit not in code.pending_clbits:
            raise _NotDerivableError
        axis = self._activate_holder(row, qubit)
        _require_derivable(gate == PAULI_GATES[axis >> 1])
        x_error = self._add_identity(row, qubit)
        misreading = self._measurement_rows[clbit] << ROW_SHIFT | BIT_FLIP
        self._single_errors += ((misreading, x_error | kind) for kind in _PAULI_ERRORS[axis & ~1])
        code.pending_clbits.remove(clbit)
        if len(code.holders) == 1 and not code.pending_clbits:
            del self._codes[self._wires[qubit]]
            self._dependents[qubit].clear()

    def _add_gate(self, row: int, gate: int, first: int, second: int) -> None:
        for qubit in (first, second):
            code = self._codes.get(self._wires[qubit])
            if code is not None and code.active.qubit != qubit:
                self._activate_holder(row, qubit)
        if second < 0:
            for holder in self._dependents[first]:
                axis = self._axis_maps[row][holder.factors[first]]
                _require_derivable(axis != NO_AXIS)
                holder.factors[first] = axis & ~1
                holder.sign ^= axis & 1
        else:
            self._conjugate_factors(gate, first, second)
        self._add_row(row, -1, self._wires[first], self._wires[second])
        self._add_flips(row << ROW_SHIFT, first)
        self._add_flips(row << ROW_SHIFT | SECOND_X, second)

    def _conjugate_factors(self, gate: int, first: int, second: int) -> None:
        holders = dict.fromkeys(self._dependents[first] + self._dependents[second])
        self._dependents[first], self._dependents[second] = [], []
        for holder in holders:
            factors = holder.factors
            *axes, sign = TWO_QUBIT_MAPS[gate, factors.pop(first, NO_AXIS), factors.pop(second, NO_AXIS)]
            holder.sign ^= sign
            for qubit, axis in zip((first, second), axes, strict=True):
                if axis != NO_AXIS:
                    factors[qubit] = axis
                    self._dependents[qubit].append(holder)

    def _add_flips(self, x_error: int, qubit: int) -> None:
        """Record which holders the X error `x_error` on `qubit`, and the Z error next to it, flip."""
        for holder in self._dependents[qubit]:
            for kind in _FLIPPING_ERRORS[holder.factors[qubit]]:
                holder.flips.append((x_error | kind, len(holder.switch_errors)))

    def _get_axis(self, holder: _Holder) -> int:
        """Return the axis of a holder that is outside any block."""
        _require_derivable(len(holder.factors) == 1 and self._dependents[holder.qubit] == [holder])
        return holder.factors[holder.qubit] | holder.sign

    def _activate_holder(self, row: int, qubit: int) -> int:
        """Let the wire of `qubit` stand for it from now on, and return its axis."""
        wire = self._wires[qubit]
        code = self._codes[wire]
        previous, code.active = code.active, code.holders[qubit]
        previous_axis, axis = self._get_axis(previous), self._get_axis(code.active)
        if previous is not code.active:
            flip = self._last_x_errors[wire] | (FIRST_X if previous_axis & ~1 == Z_AXIS else FIRST_Z)
            previous.switch_errors.append(flip)
            code.active.switch_errors.append(flip)
            for gate in CONVERSIONS[previous_axis][axis]:
                self._add_row(row, gate, wire, -1)
        return axis

    def _add_identity(self, row: int, qubit: int) -> int:
        """Replace the executed `row` by an identity that carries the errors of `qubit`, and return its X error."""
        x_error = len(self._rows) << ROW_SHIFT
        self._add_row(row, _ID, self._wires[qubit], -1)
        self._single_errors += ((row << ROW_SHIFT | kind, x_error | kind) for kind in (FIRST_X, FIRST_Z))
        self._add_flips(row << ROW_SHIFT, qubit)
        return x_error

    def _add_row(self, row: int, gate: int, first_wire: int, second_wire: int) -> None:
        self._last_x_errors[first_wire] = len(self._rows) << ROW_SHIFT
        self._last_x_errors[second_wire] = len(self._rows) << ROW_SHIFT | SECOND_X
        self._rows.append((row, gate, first_wire, second_wire))

    def _build_result(self) -> tuple[Operations, ErrorMap]:
        rows, gates, first_wires, second_wires = np.array(self._rows, dtype=np.int32).reshape(-1, 4).T
        is_kept, kept = gates < 0, self._operations.select_rows(rows)
        derived = dataclasses.replace(
            kept,
            qubit_count=self._copies.first_qubit,
            clbit_count=self._copies.first_clbit,
            gates=np.where(is_kept, kept.gates, gates).astype(np.uint8),
            first_qubits=first_wires,
            second_qubits=second_wires,
            clbits=np.where(is_kept, kept.clbits, -1),
            condition_indices=np.where(is_kept, kept.condition_indices, -1),
            source_indices=np.where(is_kept, kept.source_indices, -1),
            angles=np.where(is_kept, kept.angles, ANGLE_TABLE[:, np.maximum(gates, 0)]),
        )
        kept_rows = np.stack((rows[is_kept], np.flatnonzero(is_kept)), axis=1).astype(np.int64)
        kept_errors = (kept_rows[:, None] << ROW_SHIFT | np.arange(KIND_MASK + 1)[:, None]).reshape(-1, 2)
        singles = np.concatenate((kept_errors, np.array(self._single_errors, dtype=np.int64).reshape(-1, 2)))
        ranges, end = [], len(singles)
        for holder in self._holders:
            start, end = end, end + len(holder.switch_errors)
            ranges += [(error, start + count, end) for error, count in holder.flips if start + count < end]
        single_ranges = np.column_stack((singles[:, 0], np.arange(len(singles)), np.arange(len(singles)) + 1))
        table = np.concatenate((single_ranges, np.array(ranges, dtype=np.int64).reshape(-1, 3)))
        sources, starts, ends = table[np.argsort(table[:, 0], kind="stable")].T.copy()
        switch_errors = itertools.chain.from_iterable(holder.switch_errors for holder in self._holders)
        return derived, ErrorMap(sources, starts, ends, np.append(singles[:, 1], np.fromiter(switch_errors, np.int64)))


def _require_derivable(is_derivable: bool) -> None:
    if not is_derivable:
        raise _NotDerivableError
