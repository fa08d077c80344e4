"""Write the noise model of a run as a Stim circuit, with the program's detectors and observables.

Each site becomes independent errors where that is exact, so that Stim derives a detector error model without
approximation. With several executions, a site has its mean probability.
"""

import functools
import itertools
import operator
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from qlease.model.circuit import PAULI_ERRORS, Circuit, Condition, Gate, Parities, view_int32
from qlease.model.errors import InvalidInputError
from qlease.sampler.backends.stabilizer import list_stim_names
from qlease.sampler.noise.channels import BIT_FLIP, KIND_MASK, ROW_SHIFT, Channels
from qlease.sampler.noise.run_noise import NoiseModel

# A classical bit is the parity of a set of measurement records, in which `_ONE` is the constant 1.
_ONE = -1
_Parity = frozenset[int]


def format_stim_circuit(circuit: Circuit, noise: NoiseModel) -> str:
    """Return Stim source. Raise `InvalidInputError` for a gate or a condition that Stim lacks."""
    return _Writer(circuit, noise).format_circuit()


class _Writer:
    def __init__(self, circuit: Circuit, noise: NoiseModel) -> None:
        self._circuit, self._noise, self._operations = circuit, noise, noise.operations
        self._qubits = np.stack([noise.operations.first_qubits, noise.operations.second_qubits], axis=1).tolist()
        self._bits: defaultdict[int, _Parity] = defaultdict(frozenset)
        self._record_count = 0
        self._register_size = sum(size for _, size in circuit.registers)
        self._inverted_clbits = {
            clbit
            for clbit, condition in circuit.computed_bits
            if condition.operator == "equals" and tuple(condition.clbits) == (clbit,) and not condition.value_bits[0]
        }
        # By row: the lines that follow it, each with the herald bit that it writes or -1, and a measurement's error.
        self._noise_lines: defaultdict[int, list[tuple[str, int]]] = defaultdict(list)
        self._flip_probabilities: defaultdict[int, float] = defaultdict(float)
        # The row of each operation, and of the circuit's end.
        rows = np.append(np.flatnonzero(noise.operations.source_indices >= 0), len(noise.operations))
        # By herald bit, the row before its site.
        site_rows = rows[view_int32(circuit.noise.positions)] - 1
        herald_clbits = view_int32(circuit.noise.herald_clbits)
        self._herald_rows = dict(zip(herald_clbits.tolist(), site_rows.tolist(), strict=True))
        self._pauli_target_lines = {
            int(rows[operation]): f"OBSERVABLE_INCLUDE({index}) {'IXZY'[pauli]}{self._qubits[rows[operation]][0]}"
            for operation, pauli, index, _ in circuit.observables.view_pauli_targets().T.tolist()
        }

    def format_circuit(self) -> str:
        if not self._operations.is_clifford.all():
            raise InvalidInputError("Stim has only Clifford gates")
        for channels in self._noise.channels:
            self._add_channels(channels)
        if self._noise.data_qubits:
            clbits, zero_flips, one_flips = self._noise.data_qubits.list_terminal_flips()
            terminal_rows = np.flatnonzero(self._operations.is_terminal_measurement).tolist()
            assert len(terminal_rows) == len(clbits)
            self._flip_probabilities.update(zip(terminal_rows, (zero_flips + one_flips).mean(axis=1) / 2, strict=True))
        lines = list(self._iterate_operation_lines())
        self._bits |= {clbit: self._convert_condition(condition) for clbit, condition in self._circuit.computed_bits}
        for coordinates, records in self._iterate_parities(self._circuit.detectors):
            lines.append(
                f"DETECTOR({', '.join(map(repr, coordinates))}) {records}" if coordinates else f"DETECTOR {records}"
            )
        for index, (_, records) in enumerate(self._iterate_parities(self._circuit.observables)):
            lines.append(f"OBSERVABLE_INCLUDE({index}) {records}")
        return "\n".join(lines) + "\n"

    def _iterate_operation_lines(self) -> Iterator[str]:
        operations = self._operations
        columns = (operations.gates.tolist(), operations.clbits.tolist(), operations.condition_indices.tolist())
        constant_clbits = self._find_constant_clbits()
        for row, (name, gate, clbit, condition_index) in enumerate(
            zip(list_stim_names(operations), *columns, strict=True)
        ):
            first, second = self._qubits[row]
            if row in self._pauli_target_lines:
                yield self._pauli_target_lines[row]
            elif name == "I":
                pass
            elif condition_index >= 0:
                if name not in ("X", "Y", "Z"):
                    raise InvalidInputError("in Stim, only a Pauli gate can have a condition")
                for record in sorted(self._convert_condition(operations.conditions[condition_index])):
                    yield f"{name} {first}" if record == _ONE else f"C{name} rec[{record - self._record_count}] {first}"
            elif gate == Gate.MEASURE:
                yield from self._iterate_padding(constant_clbits, clbit)
                probability = self._flip_probabilities.get(row)
                target = f"!{first}" if clbit in self._inverted_clbits else first
                yield f"M({float(probability)!r}) {target}" if probability else f"M {target}"
                self._add_record(clbit)
            else:
                yield f"{name} {first}" if second < 0 else f"{name} {first} {second}"
            for line, herald_clbit in sorted(self._noise_lines.get(row, ()), key=operator.itemgetter(1)):
                if herald_clbit >= 0:
                    yield from self._iterate_padding(constant_clbits, herald_clbit)
                    self._add_record(herald_clbit)
                yield line
        yield from self._iterate_padding(constant_clbits, self._register_size - 1)

    def _find_constant_clbits(self) -> list[int]:
        """Return the register bits that no measurement or herald writes, in descending order."""
        written_clbits = set(self._operations.clbits[self._operations.gates == Gate.MEASURE].tolist())
        written_clbits.update(clbit for lines in self._noise_lines.values() for _, clbit in lines)
        return [clbit for clbit in reversed(range(self._register_size)) if clbit not in written_clbits]

    def _iterate_padding(self, constant_clbits: list[int], last_clbit: int) -> Iterator[str]:
        """Pop the `constant_clbits` up to `last_clbit`, unless that is a scratch bit, and yield an `MPAD` for each."""
        while constant_clbits and constant_clbits[-1] <= last_clbit < self._register_size:
            yield f"MPAD {int(constant_clbits.pop() in self._inverted_clbits)}"
            self._record_count += 1

    def _add_record(self, clbit: int) -> None:
        """An inverted record has the final value of `clbit`, so until `computed_bits` the bit is its complement."""
        self._bits[clbit] = frozenset([self._record_count, *([_ONE] if clbit in self._inverted_clbits else [])])
        self._record_count += 1

    def _convert_condition(self, condition: Condition) -> _Parity:
        operands = list(map(self._convert_condition, condition.operands))
        if condition.operator == "equals" and len(condition.clbits) == 1:
            return self._bits[condition.clbits[0]] ^ frozenset([] if condition.value_bits[0] else [_ONE])
        if condition.operator == "not" or (condition.operator == "and" and not operands):
            operands.append(frozenset([_ONE]))
        elif condition.operator != "xor" and (condition.clbits or len(operands) > 1):
            raise InvalidInputError("in Stim, a condition must be a parity of measured bits")
        return functools.reduce(operator.xor, operands, frozenset())

    def _iterate_parities(self, parities: Parities) -> Iterator[tuple[list[float], str]]:
        clbits, coordinates = (
            iter(view_int32(parities.clbits).tolist()),
            iter(np.frombuffer(parities.coordinates).tolist()),
        )
        counts = (view_int32(parities.clbit_counts).tolist(), view_int32(parities.coordinate_counts).tolist())
        for clbit_count, coordinate_count in itertools.zip_longest(*counts, fillvalue=0):
            bits = (self._bits[clbit] for clbit in itertools.islice(clbits, clbit_count))
            records = sorted(functools.reduce(operator.xor, bits, _Parity()) - {_ONE})
            text = " ".join(f"rec[{record - self._record_count}]" for record in records)
            yield list(itertools.islice(coordinates, coordinate_count)), text

    def _add_channels(self, channels: Channels) -> None:
        """Write each site after the last row that it affects. No operation on its qubits lies between those rows.

        A site with a herald keeps its position in the circuit instead, which determines the order of the record.
        """
        distributions: dict[tuple[int, tuple[int, ...]], tuple[tuple[int, float], ...]] = {}
        probabilities = channels.probabilities.mean(axis=1).tolist()
        for targets, table, probability in zip(
            channels.targets.tolist(), channels.tables.tolist(), probabilities, strict=True
        ):
            row, flipped_row, qubits, masks = max(targets) >> ROW_SHIFT, -1, dict[int, int](), []
            for target in targets:
                if target < 0 or (kind := target & KIND_MASK) == BIT_FLIP:
                    flipped_row = max(flipped_row, target >> ROW_SHIFT)
                    masks.append(0)
                else:
                    position = qubits.setdefault(self._qubits[target >> ROW_SHIFT][kind >> 1], len(qubits))
                    masks.append(1 << 2 * position + (kind & 1))
            if row < 0 or not probability:
                continue
            if (key := (table, tuple(masks))) not in distributions:
                distributions[key] = _sum_outcomes(channels, table, masks)
            if flipped_row < 0:
                self._noise_lines[row].append(
                    (_format_template(distributions[key], len(qubits), probability).format(*qubits), -1)
                )
            elif self._operations.gates[flipped_row] == Gate.MEASURE:
                self._flip_probabilities[flipped_row] = probability
            else:
                clbit = int(self._operations.clbits[flipped_row])
                is_inverted = clbit in self._inverted_clbits
                line = _format_herald(dict(distributions[key]), list(qubits), probability, is_inverted)
                self._noise_lines[self._herald_rows[clbit]].append((line, clbit))


def _sum_outcomes(channels: Channels, table: int, masks: list[int]) -> tuple[tuple[int, float], ...]:
    """Return the share of each Pauli string, whose bits 2 i and 2 i + 1 are X and Z on the site's qubit i."""
    shares: defaultdict[int, float] = defaultdict(float)
    for marks, weight in zip(channels.outcomes[table].tolist(), channels.weights[table].tolist(), strict=True):
        shares[functools.reduce(operator.xor, itertools.compress(masks, marks), 0)] += weight
    return tuple(shares.items())


def _format_herald(shares: dict[int, float], qubits: list[int], probability: float, is_inverted: bool) -> str:
    """Only an `MPAD`, which has no `qubits`, can be inverted."""
    if len(qubits) > 1:
        raise InvalidInputError("in Stim, a heralded error acts on one qubit")
    arguments = ", ".join(repr(probability * shares.get(pauli, 0)) for pauli in (0, 1, 3, 2))
    return (
        f"HERALDED_PAULI_CHANNEL_1({arguments}) {qubits[0]}" if qubits else f"MPAD({probability!r}) {int(is_inverted)}"
    )


@functools.lru_cache(maxsize=1024)
def _format_template(shares: tuple[tuple[int, float], ...], qubit_count: int, probability: float) -> str:
    """Return the lines of one site, with a format field for each of its qubits."""
    errors = {pauli: probability * share for pauli, share in shares if pauli and share}
    letters = {pauli: "".join("IXZY"[pauli >> 2 * index & 3] for index in range(qubit_count)) for pauli in errors}
    targets = {
        pauli: " ".join(f"{letter}{{{index}}}" for index, letter in enumerate(text) if letter != "I")
        for pauli, text in letters.items()
    }
    fields, total = " ".join(f"{{{index}}}" for index in range(qubit_count)), min(1.0, sum(errors.values()))
    if len(errors) <= 1:
        return "".join(f"E({total!r}) {text}" for text in targets.values())
    is_uniform = max(errors.values()) - min(errors.values()) <= 1e-12 * total
    eigenvalue = 1 - total * (len(errors) + 1) / len(errors)
    if is_uniform and eigenvalue >= 0 and all(a == b or a ^ b in errors for a in errors for b in errors):
        if len(errors) == 4**qubit_count - 1 and qubit_count <= 2:
            return f"DEPOLARIZE{qubit_count}({total!r}) {fields}"
        # A uniform mixture over a group of Paulis equals one independent error for each of its elements.
        independent_probability = (1 - eigenvalue ** (2 / (len(errors) + 1))) / 2
        return "\n".join(f"E({independent_probability!r}) {text}" for text in targets.values())
    if qubit_count <= 2:
        by_letters = {letters[pauli]: value for pauli, value in errors.items()}
        arguments = ", ".join(repr(by_letters.get(text, 0)) for text in PAULI_ERRORS[qubit_count])
        return f"PAULI_CHANNEL_{qubit_count}({arguments}) {fields}"
    lines, remainder = list[str](), 1.0
    for pauli, value in errors.items():
        name = "ELSE_CORRELATED_ERROR" if lines else "E"
        lines.append(f"{name}({value / max(remainder, value)!r}) {targets[pauli]}")
        remainder -= value
    return "\n".join(lines)
