"""Clifford circuits: one reference run on Stim's tableau simulator, and a Pauli frame for each shot.

A shot's state is its frame applied to the reference state. Frames, classical bits and errors are registers with one bit
per shot, so every unconditional operation is a few register XORs. A conditional Pauli changes only the frames. Any
other conditional operation splits the shots into two branches, each with its own reference run.

A damping error of strength 1 is a reset in some of the shots. Each pattern of resets has its own reference run, but
shares the frame updates of its branch.

A Pauli target of an observable reads the frame, which is relative to the reference run. All batches of such a circuit,
and its run without noise, therefore use one seed for the reference. The frames alone make the outcomes random.
"""

import bisect
import itertools
from collections import defaultdict
from dataclasses import dataclass, replace

import numpy as np
import stim

from qlease.model.circuit import Gate
from qlease.sampler.backends.meter import WorkMeter
from qlease.sampler.circuit.conditions import evaluate_condition
from qlease.sampler.circuit.noisy_circuit import Component
from qlease.sampler.circuit.operations import Bits, Integers, Operations
from qlease.sampler.noise.channels import DECAY, SECOND_DAMPING, Errors
from qlease.sampler.planning.costs import count_reset_batch_shots

# The operands of a frame update: the frames of the row's qubits, its classical bit, and for a measurement or a reset
# the reference result and fresh random bits. The first five are in the order of the kinds of error that toggle them.
_X, _Z, _X2, _Z2, _CLBIT, _REFERENCE, _RANDOM = range(7)

# (target, source) XORs of a one-qubit gate, keyed by the Paulis (1 X, 2 Y, 3 Z) to which it maps X and Z.
_ONE_QUBIT_UPDATES = {
    (1, 3): [],
    (2, 3): [(_Z, _X)],
    (1, 2): [(_X, _Z)],
    (2, 1): [(_X, _Z), (_Z, _X)],
    (3, 2): [(_Z, _X), (_X, _Z)],
    (3, 1): [(_X, _Z), (_Z, _X), (_X, _Z)],
}
_ONE_QUBIT_KIND_COUNT = 64


def _build_kinds() -> tuple[list[str], list[list[tuple[int, int]]]]:
    """Return the Stim name and the frame updates of each kind of row.

    Kinds 0 to 63 are the U gates whose quarter turns are the base-4 digits; CX, CZ, MEASURE, RESET, a comment follow.
    """
    names_by_tableau = {
        str(gate.tableau): name
        for name, gate in stim.gate_data().items()
        if gate.is_unitary and gate.is_single_qubit_gate
    }
    y_turn, z_turn = stim.Tableau.from_named_gate("SQRT_Y"), stim.Tableau.from_named_gate("S")
    tableaus = [z_turn**phi * y_turn**theta * z_turn**lam for theta, phi, lam in itertools.product(range(4), repeat=3)]
    names = [names_by_tableau[str(tableau)] for tableau in tableaus]
    updates = [_ONE_QUBIT_UPDATES[tableau.x_output(0)[0], tableau.z_output(0)[0]] for tableau in tableaus]
    updates += [
        [(_X2, _X), (_Z, _Z2)],
        [(_Z2, _X), (_Z, _X2)],
        [(_CLBIT, _CLBIT), (_CLBIT, _X), (_CLBIT, _REFERENCE), (_Z, _RANDOM)],
        [(_X, _X), (_Z, _RANDOM)],
        [],
    ]
    return [*names, "CX", "CZ", "M", "R", "#"], updates


_NAMES, _UPDATES = _build_kinds()
_NO_OPERATION = len(_NAMES) - 1
_NAME_TABLE = np.array([name.ljust(12).encode() for name in _NAMES], dtype="S12")
_UPDATE_COUNTS = np.array([len(updates) for updates in _UPDATES])
_UPDATE_TABLE = np.array([updates + [(0, 0)] * (4 - len(updates)) for updates in _UPDATES])


@dataclass(frozen=True)
class _ReferenceRun:
    """The shots in `shot_mask`, which drew the same `resets`. Each is a row and the qubit that is reset after it."""

    tableau: stim.TableauSimulator
    shot_mask: int
    resets: tuple[tuple[int, int], ...]


@dataclass
class _TableauBranch:
    """The shots in `shot_mask`, which took the same path through the first `split_count` splitting operations."""

    references: list[_ReferenceRun]
    registers: list[int]
    shot_mask: int
    split_count: int = 0

    def split_shots(self, moved_mask: int) -> "_TableauBranch":
        """Move the shots in `moved_mask` to a new branch, and return it."""
        kept, moved = [], []
        for reference in self.references:
            tableau = reference.tableau
            if mask := reference.shot_mask & ~moved_mask:
                kept.append(replace(reference, shot_mask=mask))
            if reference.shot_mask & moved_mask:
                tableau = tableau.copy(copy_rng=True) if mask else tableau
                moved.append(_ReferenceRun(tableau, reference.shot_mask & moved_mask, reference.resets))
        self.references = kept
        self.shot_mask ^= moved_mask
        return _TableauBranch(moved, self.registers[:], moved_mask, self.split_count)


class StabilizerSampler:
    """Samples one component that `is_tableau_suitable`."""

    def __init__(self, component: Component, meter: WorkMeter) -> None:
        self._meter = meter
        self._operations = operations = component.operations
        kinds = _compute_kinds(operations)
        is_conditional_pauli = operations.is_conditional & operations.is_pauli
        self._pauli_rows = np.flatnonzero(is_conditional_pauli).tolist()
        self._pauli_names = [_NAMES[kind] for kind in kinds[is_conditional_pauli].tolist()]
        self._split_rows = np.flatnonzero(operations.is_conditional & ~operations.is_pauli).tolist()
        self._lines = _format_lines(operations, np.where(is_conditional_pauli, _NO_OPERATION, kinds))
        self._circuits: dict[tuple[int, int], stim.Circuit] = {}
        self._is_reset = component.is_damping
        self._has_pauli_targets = bool(component.observed_paulis.any())
        reset_rows, is_second = component.error_rows[self._is_reset], component.error_kinds == SECOND_DAMPING
        reset_qubits = np.where(
            is_second[self._is_reset], operations.second_qubits[reset_rows], operations.first_qubits[reset_rows]
        )
        # By error, the row and the qubit of each reset.
        self._resets = dict(
            zip(
                np.flatnonzero(self._is_reset).tolist(),
                zip(reset_rows.tolist(), reset_qubits.tolist(), strict=True),
                strict=True,
            )
        )

        # Registers: classical bits, Z frames, random bits, X frames, reference results, errors, and for each reset
        # a random half of its shots.
        self._z_offset = operations.clbit_count
        self._x_offset = self._z_offset + operations.qubit_count + int(operations.is_collapse.sum())
        self._reference_offset = self._x_offset + operations.qubit_count
        self._measurement_offsets = np.append(0, np.cumsum(operations.gates == Gate.MEASURE))
        self._error_offset = self._reference_offset + int(self._measurement_offsets[-1])
        self._error_count = len(component.error_rows)
        self._build_updates(kinds, component, reset_qubits)

    def _build_updates(self, kinds: Integers, component: Component, reset_qubits: Integers) -> None:
        """Set the XORs of all rows; those of one row are at `_update_offsets[row]` and up. ~target marks an AND."""
        operations = self._operations
        operands = np.empty((7, len(operations)), dtype=np.intp)
        operands[_X], operands[_Z] = operations.first_qubits + self._x_offset, operations.first_qubits + self._z_offset
        operands[_X2] = operations.second_qubits + self._x_offset
        operands[_Z2] = operations.second_qubits + self._z_offset
        operands[_CLBIT] = operations.clbits
        operands[_REFERENCE] = self._reference_offset + self._measurement_offsets[:-1]
        operands[_RANDOM] = self._z_offset + operations.qubit_count - 1 + np.cumsum(operations.is_collapse)
        counts = _UPDATE_COUNTS[kinds]
        rows = np.repeat(np.arange(len(operations)), counts)
        updates = _UPDATE_TABLE[kinds[rows], np.arange(len(rows)) - (np.cumsum(counts) - counts)[rows]]
        is_decay, error_registers = component.error_kinds == DECAY, self._error_offset + np.arange(self._error_count)
        decay_rows, decays = component.error_rows[is_decay], error_registers[is_decay]
        is_toggle = component.error_kinds < DECAY
        toggled_rows, toggled_kinds = component.error_rows[is_toggle], component.error_kinds[is_toggle]
        # The errors of a conditional Pauli gate occur only in the shots that run it.
        is_masked = np.isin(component.error_rows, self._pauli_rows)
        self._pauli_error_registers: dict[int, list[int]] = {}
        for row, register in zip(
            component.error_rows[is_masked].tolist(), error_registers[is_masked].tolist(), strict=True
        ):
            self._pauli_error_registers.setdefault(row, []).append(register)
        reset_rows, resets = component.error_rows[self._is_reset], error_registers[self._is_reset]
        x_target_rows, z_target_rows = (np.flatnonzero(component.observed_paulis & bit) for bit in (1, 2))
        # A decay keeps the shots in which the bit is 1, and toggles the bit and the X frame in them.
        # A reset clears the X frame of its shots in the same way, and randomizes their Z frame.
        groups = [
            (rows, operands[updates[:, 0], rows], operands[updates[:, 1], rows]),
            (x_target_rows, operands[_CLBIT, x_target_rows], operands[_Z, x_target_rows]),
            (z_target_rows, operands[_CLBIT, z_target_rows], operands[_X, z_target_rows]),
            (decay_rows, ~decays, operands[_CLBIT, decay_rows]),
            (decay_rows, operands[_CLBIT, decay_rows], decays),
            (decay_rows, operands[_X, decay_rows], decays),
            (toggled_rows, operands[toggled_kinds, toggled_rows], error_registers[is_toggle]),
            (reset_rows, ~resets, self._x_offset + reset_qubits),
            (reset_rows, self._x_offset + reset_qubits, resets),
            (
                reset_rows,
                self._z_offset + reset_qubits,
                self._error_offset + self._error_count + np.arange(len(resets)),
            ),
        ]
        rows, targets, sources = map(np.concatenate, zip(*groups, strict=True))
        order = np.argsort(rows, kind="stable")
        self._targets, self._sources = targets[order].tolist(), sources[order].tolist()
        self._update_offsets = np.append(0, np.cumsum(np.bincount(rows, minlength=len(operations))))

    def sample(self, errors: Errors, executions: Integers, clbits: Bits, generator: np.random.Generator) -> None:
        """Set the measured bits in `clbits[clbit, shot]`."""
        size = count_reset_batch_shots(self._operations.qubit_count) if self._resets else clbits.shape[1]
        if size >= clbits.shape[1]:
            self._sample_batch(errors, clbits, generator)
            return
        order = np.argsort(errors.shots)
        indices, shots = errors.indices[order], errors.shots[order]
        for start in range(0, clbits.shape[1], size):
            span = slice(*shots.searchsorted([start, start + size]))
            self._sample_batch(Errors(indices[span], shots[span] - start), clbits[:, start : start + size], generator)

    def _sample_batch(self, errors: Errors, clbits: Bits, generator: np.random.Generator) -> None:
        self._meter.start_simulation()
        shot_count = clbits.shape[1]
        tableau = stim.TableauSimulator(seed=0 if self._has_pauli_targets else int(generator.integers(2**63)))
        tableau.set_num_qubits(self._operations.qubit_count)
        references = [
            _ReferenceRun(tableau.copy(copy_rng=True) if resets else tableau, mask, resets)
            for resets, mask in self._group_shots(errors, shot_count).items()
        ]
        pending = [
            _TableauBranch(references, self._create_registers(errors, shot_count, generator), (1 << shot_count) - 1)
        ]
        measured = np.unique(self._operations.clbits[self._operations.clbits >= 0]).tolist()
        results = [0] * len(measured)
        while pending:
            branch = self._run_branch(pending.pop(), pending)
            self._meter.histories.add_unit(branch.shot_mask.bit_count())
            for index, clbit in enumerate(measured):
                results[index] |= branch.registers[clbit] & branch.shot_mask
        data = b"".join(result.to_bytes((shot_count + 7) // 8, "little") for result in results)
        packed = np.frombuffer(data, dtype=np.uint8).reshape(len(measured), -1)
        clbits[measured] = np.unpackbits(packed, axis=1, count=shot_count, bitorder="little")

    def _group_shots(self, errors: Errors, shot_count: int) -> dict[tuple[tuple[int, int], ...], int]:
        """Return the mask of the shots with each pattern of resets."""
        is_reset, resets_by_shot = self._is_reset[errors.indices], defaultdict(list)
        for index, shot in zip(errors.indices[is_reset].tolist(), errors.shots[is_reset].tolist(), strict=True):
            resets_by_shot[shot].append(self._resets[index])
        masks: dict[tuple[tuple[int, int], ...], int] = defaultdict(int, {(): (1 << shot_count) - 1})
        for shot, resets in resets_by_shot.items():
            masks[tuple(sorted(resets))] |= 1 << shot
            masks[()] ^= 1 << shot
        return {resets: mask for resets, mask in masks.items() if mask}

    def _create_registers(self, errors: Errors, shot_count: int, generator: np.random.Generator) -> list[int]:
        # Z on a qubit in a basis state changes nothing; a random one yields the randomness of later measurements.
        shape = (self._x_offset - self._z_offset, (shot_count + 7) // 8)
        registers = [0] * self._z_offset + _convert_rows(generator.integers(256, size=shape, dtype=np.uint8))
        registers += [0] * (self._error_offset - self._x_offset)
        packed = np.zeros((self._error_count, shape[1]), dtype=np.uint8)
        offsets = errors.indices.astype(np.intp) * shape[1] + (errors.shots >> 3)
        np.bitwise_xor.at(packed.ravel(), offsets, np.uint8(1) << (errors.shots & 7).astype(np.uint8))
        phases = generator.integers(256, size=(len(self._resets), shape[1]), dtype=np.uint8)
        return registers + _convert_rows(packed) + _convert_rows(packed[self._is_reset] & phases)

    def _run_branch(self, branch: _TableauBranch, pending: list[_TableauBranch]) -> _TableauBranch:
        """Run to the end, always with the smaller side of a split, so that `pending` stays logarithmic in the shots."""
        while True:
            start = self._split_rows[branch.split_count - 1] + 1 if branch.split_count else 0
            if branch.split_count == len(self._split_rows):
                self._run_rows(branch, start, len(self._operations))
                return branch
            row = self._split_rows[branch.split_count]
            self._run_rows(branch, start, row)
            branch.split_count += 1
            taken_mask, operations = self._evaluate_row(branch, row), self._operations
            if skipped_value := operations.conditions[operations.condition_indices[row]].skipped_value:
                value_mask = evaluate_condition(skipped_value, branch.registers, branch.shot_mask)
                branch.registers[operations.clbits[row]] = value_mask
            if operations.is_two_qubit_gate[row] and (trace_clbit := operations.clbits[row]) >= 0:
                branch.registers[trace_clbit] = taken_mask
            if taken_mask == branch.shot_mask:
                self._run_rows(branch, row, row + 1)
            elif taken_mask:
                taken = branch.split_shots(taken_mask)
                self._run_rows(taken, row, row + 1)
                branch, larger = sorted((branch, taken), key=lambda side: side.shot_mask.bit_count())
                pending.append(larger)

    def _evaluate_row(self, branch: _TableauBranch, row: int) -> int:
        condition = self._operations.conditions[self._operations.condition_indices[row]]
        return evaluate_condition(condition, branch.registers, branch.shot_mask)

    def _run_rows(self, branch: _TableauBranch, start: int, stop: int) -> None:
        self._run_reference(branch, start, stop)
        for index in range(bisect.bisect_left(self._pauli_rows, start), bisect.bisect_left(self._pauli_rows, stop)):
            row, name = self._pauli_rows[index], self._pauli_names[index]
            self._update_frames(branch.registers, start, row)
            start = row
            taken_mask, qubit = self._evaluate_row(branch, row), self._operations.first_qubits[row]
            for register in self._pauli_error_registers.get(row, ()):
                branch.registers[register] &= taken_mask
            if name in ("X", "Y"):
                branch.registers[self._x_offset + qubit] ^= taken_mask
            if name in ("Y", "Z"):
                branch.registers[self._z_offset + qubit] ^= taken_mask
        self._update_frames(branch.registers, start, stop)

    def _run_reference(self, branch: _TableauBranch, start: int, stop: int) -> None:
        first, last = self._measurement_offsets[start], self._measurement_offsets[stop]
        masks = [0] * (last - first)
        for reference in branch.references:
            tableau, resets = reference.tableau, reference.resets
            resets = resets[bisect.bisect_left(resets, (start,)) : bisect.bisect_left(resets, (stop,))]
            tableau.do_circuit(self._build_circuit(start, stop, resets))
            if masks:
                for index in itertools.compress(itertools.count(), tableau.current_measurement_record()[-len(masks) :]):
                    masks[index] |= reference.shot_mask
        branch.registers[self._reference_offset + first : self._reference_offset + last] = masks

    def _build_circuit(self, start: int, stop: int, resets: tuple[tuple[int, int], ...]) -> stim.Circuit:
        """Return rows `start` to `stop`, with `resets`."""
        if not resets and (start, stop) in self._circuits:
            return self._circuits[start, stop]
        pieces: list[bytes] = []
        first = start
        for row, qubit in resets:
            pieces += (self._lines[first : row + 1].tobytes(), b"R %d\n" % qubit)
            first = row + 1
        circuit = stim.Circuit(b"".join([*pieces, self._lines[first:stop].tobytes()]).decode())
        if not resets:
            self._circuits[start, stop] = circuit
        return circuit

    def _update_frames(self, registers: list[int], start: int, stop: int) -> None:
        first, last = self._update_offsets[start], self._update_offsets[stop]
        for target, source in zip(self._targets[first:last], self._sources[first:last], strict=True):
            if target >= 0:
                registers[target] ^= registers[source]
            else:
                registers[~target] &= registers[source]


class StimSampler:
    """Samples a Clifford component without errors and conditions, where Stim's own sampler needs no Python loop."""

    def __init__(self, operations: Operations) -> None:
        self._circuit = stim.Circuit(_format_lines(operations, _compute_kinds(operations)).tobytes().decode())
        measured_clbits = operations.clbits[operations.gates == Gate.MEASURE]
        self._clbits, last_records = np.unique(measured_clbits[::-1], return_index=True)
        self._records = len(measured_clbits) - 1 - last_records

    def sample(self, errors: Errors, executions: Integers, clbits: Bits, generator: np.random.Generator) -> None:
        sampler = self._circuit.compile_sampler(seed=int(generator.integers(2**63)))
        clbits[self._clbits] = sampler.sample(clbits.shape[1]).T[self._records]


def list_stim_names(operations: Operations) -> list[str]:
    """Return Stim's name of each row of a Clifford circuit."""
    return [_NAMES[kind] for kind in _compute_kinds(operations).tolist()]


def _compute_kinds(operations: Operations) -> Integers:
    theta, phi, lam = operations.quarter_turns
    other_kinds = operations.gates.astype(np.intp) + (_ONE_QUBIT_KIND_COUNT - Gate.CX)
    return np.where(operations.is_one_qubit_gate, 16 * theta + 4 * phi + lam, other_kinds)


def _format_lines(operations: Operations, kinds: Integers) -> Bits:
    """Return Stim source as an array with one fixed-width line per row."""
    width = len(str(operations.qubit_count)) + 1
    labels = [f"{qubit:>{width}}" for qubit in range(operations.qubit_count)]
    qubit_table = np.array([*labels, " " * width], dtype=f"S{width}")
    columns = (_NAME_TABLE[kinds], qubit_table[operations.first_qubits], qubit_table[operations.second_qubits])
    newlines = np.full((len(kinds), 1), ord("\n"), dtype=np.uint8)
    return np.hstack([*(column.view(np.uint8).reshape(len(kinds), -1) for column in columns), newlines])


def _convert_rows(packed: Bits) -> list[int]:
    """Return each row of bytes as a little-endian integer."""
    rows = np.ascontiguousarray(packed).view(f"V{packed.shape[1]}").ravel().tolist()
    return list(map(int.from_bytes, rows, itertools.repeat("little")))  # type: ignore[arg-type]
